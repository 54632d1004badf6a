//! What a stored table has beyond its schema: its copies, its constraints and the ids of its columns.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::common::ScalarValue;
use pivotwell_protocol::{Error, FieldId, Result, SqlState};
use pivotwell_runtime::zones;
use pivotwell_snapshot::FieldIds;
use serde::{Deserialize, Serialize};

use crate::statistics::{decode_batch, encode_batch};

/// A layout as the catalog stores it. Postcard encodes by position, so a change to any type in it
/// needs a new variant here, and a migration.
#[derive(Serialize, Deserialize)]
enum VersionedLayout {
    V1 {
        rules: Vec<ColumnRule>,
        constraints: Constraints,
        fields: Fields,
        clustering: Clustering,
    },
    V2 {
        rules: Vec<ColumnRule>,
        constraints: Constraints,
        fields: Fields,
        clustering: Clustering,
        alterations: Alterations,
    },
    V3 {
        rules: Vec<ColumnRule>,
        constraints: Constraints,
        fields: Fields,
        clustering: Clustering,
        alterations: Alterations,
        checks: Vec<Check>,
    },
    V4 {
        rules: Vec<ColumnRule>,
        constraints: Constraints,
        fields: Fields,
        clustering: Clustering,
        alterations: Alterations,
        checks: Vec<Check>,
        lineage: u64,
    },
}

/// What `CREATE TABLE` fixes, beyond the schema.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub copies: usize,
    /// One for each column.
    pub rules: Vec<ColumnRule>,
    pub constraints: Constraints,
    pub fields: Fields,
    pub clustering: Clustering,
    pub alterations: Alterations,
    pub checks: Vec<Check>,
    /// Drawn at random where the `fields` are numbered anew, and 0 in an older table. An `ALTER` keeps it.
    /// Two versions' ids mean the same columns only if they agree in it.
    pub lineage: u64,
}

/// A condition that is false in no row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    /// In SQL, with the names that the columns have now.
    pub condition: String,
    /// The time zone that it was written in, and the instant.
    pub origin: String,
}

/// What `ALTER TABLE` has changed without writing the table's files again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alterations {
    /// Each raises it. A [`Table`](crate::Table) fits only the layout of its own version.
    pub version: u32,
    /// Files of an earlier version than this have a column that has been dropped.
    pub last_drop: u32,
    /// What an added column is in the files that lack it, unless that is NULL: an Arrow IPC stream of one value.
    pub initial_values: BTreeMap<FieldId, Vec<u8>>,
}

/// What `ALTER TABLE … CLUSTER BY` has set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clustering {
    /// The positions of the columns by which rows are sorted. With none, they are left as they were written.
    pub columns: Vec<usize>,
    /// That of the files which are sorted so. Each change of the columns raises it.
    pub level: u8,
}

/// How a table's files and their bounds name its columns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fields {
    /// One for each column.
    columns: Vec<StoredField>,
    /// The greatest id that any column has had.
    last: FieldId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct StoredField {
    id: FieldId,
    /// Its name in the files of versions that wrote no ids. `None` if no such file has it.
    name_without_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Constraints {
    /// Each has the positions of columns in which no two rows agree, unless one has a NULL.
    pub keys: Vec<Vec<usize>>,
    /// The most characters of each column's values.
    pub lengths: Vec<Option<u32>>,
    pub conversions: Box<Conversions>,
    /// The position of the primary key among the `keys`.
    pub primary: Option<u32>,
    /// What `CONSTRAINT` calls each of the `keys`. An older table has none.
    pub key_names: Vec<Option<String>>,
}

/// How the values that are given become those that are stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversions {
    /// One for each column, or none in a table that is older than they are.
    pub roundings: Vec<Rounding>,
    /// The time zone that its defaults were written in and the instant, unless it is that old too.
    pub zone: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnRule {
    pub required: bool,
    /// An expression, in SQL.
    pub default: Option<String>,
}

/// What a column of numbers, times or intervals does with a value that has more decimals than the column's type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rounding {
    /// It rounds the value, unless it is a plain `numeric`.
    #[default]
    ByType,
    /// Nobody declared its scale, so it refuses the value. Such a column is now made a plain `numeric`.
    Never,
    /// To a declared scale that its type does not show.
    To(i8),
    /// It is a plain `numeric`, since no decimal has the precision and the scale that were declared.
    Within { precision: i16, scale: i16 },
}

impl Layout {
    /// All but its `copies`.
    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let Self { rules, constraints, fields, clustering, alterations, checks, lineage, .. } =
            self.clone();
        super::records::encode(&VersionedLayout::V4 {
            lineage,
            checks,
            rules,
            constraints,
            fields,
            clustering,
            alterations,
        })
    }

    pub(crate) fn decode(copies: usize, encoded: &[u8]) -> Result<Self> {
        Ok(match postcard::from_bytes(encoded).map_err(Error::internal)? {
            VersionedLayout::V1 { rules, constraints, fields, clustering } => {
                Self { copies, rules, constraints, fields, clustering, ..Self::default() }
            }
            VersionedLayout::V2 { rules, constraints, fields, clustering, alterations } => Self {
                copies,
                rules,
                constraints,
                fields,
                clustering,
                alterations,
                ..Self::default()
            },
            VersionedLayout::V3 { rules, constraints, fields, clustering, alterations, checks } => {
                Self {
                    copies,
                    rules,
                    constraints,
                    fields,
                    clustering,
                    alterations,
                    checks,
                    lineage: 0,
                }
            }
            VersionedLayout::V4 {
                rules,
                constraints,
                fields,
                clustering,
                alterations,
                checks,
                lineage,
            } => Self {
                copies,
                rules,
                constraints,
                fields,
                clustering,
                alterations,
                checks,
                lineage,
            },
        })
    }

    pub fn new_lineage() -> u64 {
        rand::random()
    }

    pub fn cluster_by(&mut self, columns: &[usize]) -> Result<()> {
        if self.clustering.columns != columns {
            let level = self.clustering.level.checked_add(1).ok_or_else(|| {
                Error::new(
                    SqlState::PROGRAM_LIMIT_EXCEEDED,
                    "a table's CLUSTER BY can change only 255 times",
                )
                .with_hint("Make the table again, with CREATE OR REPLACE TABLE.")
            })?;
            self.clustering = Clustering { columns: columns.into(), level };
        }
        Ok(())
    }
}

impl Alterations {
    /// `value` has one row and one column.
    pub fn set_initial_value(&mut self, column: FieldId, value: &RecordBatch) -> Result<()> {
        self.initial_values.insert(column, encode_batch(value).map_err(Error::internal)?);
        Ok(())
    }

    pub(crate) fn initial_value(&self, column: FieldId) -> Result<Option<ScalarValue>> {
        let decode =
            |encoded: &Vec<u8>| ScalarValue::try_from_array(decode_batch(encoded)?.column(0), 0);
        self.initial_values.get(&column).map(decode).transpose().map_err(Error::internal)
    }
}

impl Fields {
    /// Of a new table with so many columns.
    pub fn numbered(count: usize) -> Self {
        let last = FieldId(count as u32);
        let columns = (1..=last.0).map(|id| StoredField { id: FieldId(id), name_without_id: None });
        Self { columns: columns.collect(), last }
    }

    pub(crate) fn of_files_without_ids(schema: &Schema) -> Self {
        let mut fields = Self::numbered(schema.fields().len());
        for (column, field) in fields.columns.iter_mut().zip(schema.fields()) {
            column.name_without_id = Some(field.name().clone());
        }
        fields
    }

    /// Of the columns that were at these positions. Any other gets an id that no column has had.
    pub fn altered(&self, sources: impl Iterator<Item = Option<usize>>) -> Self {
        let mut last = self.last;
        let columns = sources.map(|source| match source {
            Some(at) => self.columns[at].clone(),
            None => {
                last.0 += 1;
                StoredField { id: last, name_without_id: None }
            }
        });
        Self { columns: columns.collect(), last }
    }

    /// For a table that is restored from `later`. It gives no id again that has been used since.
    pub fn restored_from(self, later: &Self) -> Self {
        Self { last: self.last.max(later.last), ..self }
    }

    /// For each column, its name in the files that have no ids, if they have it.
    pub fn names_without_ids(&self) -> impl Iterator<Item = Option<&str>> {
        self.columns.iter().map(|column| column.name_without_id.as_deref())
    }

    /// One for each column.
    pub fn ids(&self) -> impl Iterator<Item = FieldId> {
        self.columns.iter().map(|column| column.id)
    }

    /// `schema` is the table's.
    pub fn by_zone_key(&self, schema: &Schema) -> FieldIds {
        let keys = schema.fields().iter().map(|it| zones::key(it.name(), it.data_type()));
        keys.zip(self.ids()).filter_map(|(key, id)| Some((key?, id))).collect()
    }
}
