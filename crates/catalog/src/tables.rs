//! Tables and their statistics.
//!
//! Lookups are answered from memory and never wait for the database. A change is made there first,
//! and then read back like any other coordinator's, so memory shows only what has committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use chrono::{DateTime, SubsecRound, Utc};
use parking_lot::{Mutex, RwLock};
use pivotwell_protocol::{Error, Format, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::statistics::{decode_schema, encode_schema};
use crate::{Catalog, Database, Row, Statistics, Transaction, values};

/// The counter that every change to a table advances. It also gives out their ids.
const VERSION: &str = "tables";

/// What creating a table fixes for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableDefinition {
    pub name: String,
    /// A folder or a file. A stored table has none.
    pub location: String,
    #[serde(with = "crate::encoding::schema")]
    pub schema: SchemaRef,
    /// The statement gave the schema, so the files' values are cast to it.
    pub declared: bool,
    pub format: Format,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// Tells this table from every earlier and later one of the same name.
    pub id: i64,
    pub definition: TableDefinition,
    pub statistics: Statistics,
    pub analyzed_at: Option<DateTime<Utc>>,
}

pub(crate) struct Registry {
    by_name: RwLock<BTreeMap<String, Arc<Table>>>,
    /// The counter's value that `by_name` shows. Held while it catches up.
    version: Mutex<u64>,
}

impl TableDefinition {
    /// Of a table whose files the workers keep.
    pub fn stored(name: String, schema: SchemaRef) -> Self {
        Self { name, location: String::new(), schema, declared: false, format: Format::default() }
    }

    pub fn is_stored(&self) -> bool {
        self.location.is_empty()
    }
}

impl Registry {
    pub fn load(database: &Database) -> Result<Self> {
        let registry = Self { by_name: RwLock::default(), version: Mutex::new(0) };
        registry.catch_up(database)?;
        Ok(registry)
    }

    /// Reads only the tables that have changed, since samples are large.
    pub fn catch_up(&self, database: &Database) -> Result<()> {
        let mut shown = self.version.lock();
        if *shown >= database.observed(VERSION) {
            return Ok(());
        }
        let (version, ids, changed) = database.read(|db| {
            let ids: Vec<i64> = db.map("SELECT id FROM tables ORDER BY id", &[], |it| it.get(0))?;
            Ok((db.counter(VERSION)?, ids, select(db, "version > $1", &values![*shown])?))
        })?;
        let mut by_name = self.by_name.write();
        by_name.retain(|_, table| ids.binary_search(&table.id).is_ok());
        by_name.extend(changed.into_iter().map(|it| (it.definition.name.clone(), Arc::new(it))));
        *shown = version;
        Ok(())
    }
}

impl Catalog {
    pub fn table(&self, name: &str) -> Option<Arc<Table>> {
        self.0.tables.by_name.read().get(name).cloned()
    }

    /// Like [`Self::table`], for a table that must exist.
    pub fn existing_table(&self, name: &str) -> Result<Arc<Table>> {
        self.table(name).ok_or_else(|| undefined(name))
    }

    /// Every table, by name.
    pub fn tables(&self) -> Vec<Arc<Table>> {
        self.0.tables.by_name.read().values().cloned().collect()
    }

    /// Fails with [`SqlState::DUPLICATE_TABLE`] if the name is taken, unless told to `replace`.
    pub fn create_table(
        &self,
        definition: TableDefinition,
        statistics: Statistics,
        replace: bool,
    ) -> Result<Arc<Table>> {
        let id = self
            .change_tables(|db, version| insert(db, version, &definition, &statistics, replace))?;
        Ok(Arc::new(Table { id, definition, statistics, analyzed_at: None }))
    }

    /// Drops all of the tables or none. A missing one is an error, unless `if_exists`.
    pub fn drop_tables(&self, names: &[String], if_exists: bool) -> Result<()> {
        self.change_tables(|db, _| {
            for name in BTreeSet::from_iter(names) {
                let dropped = db.execute("DELETE FROM tables WHERE name = $1", &values![name])?;
                if dropped == 0 && !if_exists {
                    return Err(undefined(name));
                }
                if dropped > 0 {
                    crate::users::forget_grants(db, name)?;
                }
            }
            db.execute(
                "DELETE FROM table_counts WHERE table_id NOT IN (SELECT id FROM tables)",
                &[],
            )?;
            Ok(())
        })
    }

    /// Stores what `ANALYZE` has just found, and the time.
    pub fn record_analysis(&self, table: &Table, statistics: Statistics) -> Result<()> {
        let analyzed_at = Some(Utc::now().trunc_subsecs(6));
        self.update(table, |current| Table {
            statistics: statistics.clone(),
            analyzed_at,
            ..current.clone()
        })
    }

    /// Replaces the table's latest statistics with what `revise` makes of them.
    pub fn revise_statistics(
        &self,
        table: &Table,
        revise: impl Fn(&Statistics) -> Statistics,
    ) -> Result<()> {
        self.update(table, |now| Table { statistics: revise(&now.statistics), ..now.clone() })
    }

    /// Gives `table` the columns and statistics of `revised`, when another system has changed them.
    pub fn revise_columns(&self, table: &Table, revised: &Table) -> Result<()> {
        self.update(table, |_| revised.clone())
    }

    fn update(&self, table: &Table, change: impl Fn(&Table) -> Table) -> Result<()> {
        self.change_tables(|db, version| update(db, version, table, &change))
    }

    /// Commits `change`, which is given the version to write into the rows that it touches.
    pub(crate) fn change_tables<T>(
        &self,
        change: impl Fn(&Transaction, u64) -> Result<T>,
    ) -> Result<T> {
        let database = self.database();
        let value = self.write_stamped(|db| {
            let value = change(db, db.advance(VERSION, 1)?)?;
            crate::views::check_names(db).map(|()| value)
        })?;
        // The change stands. If it cannot be read back now, the next statement's refresh does so.
        if let Err(error) = self.0.tables.catch_up(database) {
            tracing::warn!(%error, "a change to a table could not be read back");
        }
        Ok(value)
    }
}

/// Returns the new table's id.
pub(crate) fn insert(
    db: &Transaction,
    version: u64,
    definition: &TableDefinition,
    statistics: &Statistics,
    replace: bool,
) -> Result<i64> {
    let TableDefinition { name, location, schema, declared, format } = definition;
    let format = postcard::to_stdvec(format).map_err(Error::internal)?;
    let schema = encode_schema(schema)?;
    let encoded = statistics.encode().map_err(Error::internal)?;
    if db.execute("DELETE FROM tables WHERE name = $1", &values![name])? > 0 && !replace {
        return Err(duplicate_table(name));
    }
    db.execute(
        "INSERT INTO tables (id, version, name, location, schema, declared, statistics, format)
         VALUES ($1, $1, $2, $3, $4, $5, $6, $7)",
        &values![version, name, location, schema, declared, encoded, format],
    )?;
    Ok(version as i64)
}

pub(crate) fn update(
    db: &Transaction,
    version: u64,
    table: &Table,
    change: impl Fn(&Table) -> Table,
) -> Result<()> {
    let name = &table.definition.name;
    let current = select(db, "name = $1", &values![name])?.pop();
    let current = current.ok_or_else(|| undefined(name))?;
    if current.id != table.id || current.definition != table.definition {
        let message = format!("table \"{name}\" was replaced while this statement ran");
        return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Run the statement again."));
    }
    let changed = change(&current);
    let schema = encode_schema(&changed.definition.schema)?;
    let encoded = changed.statistics.encode().map_err(Error::internal)?;
    db.execute(
        "UPDATE tables SET statistics = $1, analyzed_at = $2, version = $3, schema = $4 WHERE id = $5",
        &values![encoded, changed.analyzed_at, version, schema, changed.id],
    )
    .map(drop)
}

pub fn duplicate_table(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("table \"{name}\" already exists"))
        .with_hint("Drop it first, or use CREATE OR REPLACE.")
}

fn undefined(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("table \"{name}\" does not exist"))
        .with_hint("SELECT name FROM system.tables lists the tables.")
}

fn select(db: &Transaction, condition: &str, parameters: &[crate::Value]) -> Result<Vec<Table>> {
    let columns = "id, name, location, schema, declared, statistics, analyzed_at, format";
    db.map(&format!("SELECT {columns} FROM tables WHERE {condition}"), parameters, read_table)
}

fn read_table(row: &Row) -> Result<Table> {
    // An older row ends before the fields that were added since, and zeros decode as their defaults.
    let padded = row.get::<Option<Vec<u8>>>(7)?.map(|bytes| [&bytes[..], &[0; 8]].concat());
    let format = padded.map(|bytes| postcard::from_bytes(&bytes));
    Ok(Table {
        id: row.get(0)?,
        definition: TableDefinition {
            name: row.get(1)?,
            location: row.get(2)?,
            schema: decode_schema(&row.get::<Vec<u8>>(3)?)?,
            declared: row.get(4)?,
            format: format.transpose().map_err(Error::internal)?.unwrap_or_default(),
        },
        statistics: Statistics::decode(&row.get::<Vec<u8>>(5)?).map_err(Error::internal)?,
        analyzed_at: row.get(6)?,
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
    use datafusion::common::ScalarValue;
    use pivotwell_protocol::{Bytes, Rows};

    use super::*;
    use crate::ColumnStatistics;

    fn sample() -> RecordBatch {
        let cities = StringViewArray::from(vec![Some("Rotterdam by the sea"), None]);
        RecordBatch::try_from_iter([("City", Arc::new(cities) as ArrayRef)]).unwrap()
    }

    fn create(catalog: &Catalog, name: &str, replace: bool) -> Result<Arc<Table>> {
        let (name, location) = (name.to_owned(), "/data/depots".to_owned());
        let definition = TableDefinition {
            name,
            location,
            schema: sample().schema(),
            declared: false,
            format: Format::default(),
        };
        catalog.create_table(definition, Statistics::default(), replace)
    }

    #[test]
    fn tables_and_statistics_survive_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("catalog.db");
        let catalog = Catalog::open(&path).unwrap();
        let depots = create(&catalog, "depots", false).unwrap();
        create(&catalog, "dropped", false).unwrap();
        catalog.drop_tables(&["dropped".into()], false).unwrap();
        let range = Some((ScalarValue::new_utf8view("Aachen"), ScalarValue::new_utf8view("Zug")));
        let column = ColumnStatistics { null_share: 0.5, distinct: Some(7.0), range, width: 26.0 };
        let statistics = Statistics {
            rows: Rows(10),
            bytes: Bytes(260),
            columns: vec![column],
            sample: Some(sample()),
        };
        catalog.record_analysis(&depots, statistics.clone()).unwrap();
        let before = catalog.tables();
        drop(catalog);

        let after = Catalog::open(&path).unwrap().tables();
        assert_eq!(after, before);
        assert_eq!(after[0].statistics, statistics);
        assert!(after[0].analyzed_at.is_some());
    }

    #[test]
    fn a_drop_that_names_a_missing_table_drops_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = Catalog::open(folder.path().join("catalog.db")).unwrap();
        create(&catalog, "depots", false).unwrap();
        let names = ["depots".to_owned(), "missing".to_owned()];
        let error = catalog.drop_tables(&names, false).unwrap_err();
        assert_eq!((error.state, catalog.tables().len()), (SqlState::UNDEFINED_TABLE, 1));
        catalog.drop_tables(&names, true).unwrap();
        assert!(catalog.tables().is_empty());
    }

    #[test]
    fn the_analysis_of_a_replaced_table_is_not_given_to_its_successor() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = Catalog::open(folder.path().join("catalog.db")).unwrap();
        let first = create(&catalog, "depots", false).unwrap();
        assert_eq!(create(&catalog, "depots", false).unwrap_err().state, SqlState::DUPLICATE_TABLE);
        create(&catalog, "depots", true).unwrap();
        let error = catalog.record_analysis(&first, Statistics::default()).unwrap_err();
        assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE);
    }
}
