//! An Iceberg table that a statement is planned to write, as its catalog had it then.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema as Columns, SchemaRef};
use iceberg::spec::{
    FormatVersion, NestedFieldRef, PartitionSpec, PrimitiveType, Schema, StructType, TableMetadata,
    Transform, Type,
};
use pivotwell_catalog::{ColumnRule, Layout, Table, TableDefinition};
use pivotwell_protocol::{Error, Format, Result};
use serde::{Deserialize, Serialize};

use super::arrival::is_described_by;
use super::rest::{RestCatalog, TablePath};
use super::{columns, unreadable};
use crate::tables::Tables;

pub struct IcebergTarget {
    /// Its name here, and the columns that it is to have.
    pub definition: TableDefinition,
    pub(super) rest: Arc<RestCatalog>,
    pub(super) path: TablePath,
    /// That of a new table is only staged.
    pub(super) base: TableMetadata,
    pub(super) schema: Arc<Schema>,
    pub(super) spec: PartitionSpec,
    pub(super) deed: Deed,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Deed {
    Create,
    Append,
    /// Replaces the rows.
    Overwrite,
    /// And the columns and the partitioning too.
    Replace,
}

/// How to compute one field of a row's partition. See [`pivotwell_dialect::iceberg_partition`].
#[derive(Clone, Serialize, Deserialize)]
pub struct PartitionKey {
    pub column: usize,
    pub transform: String,
    pub is_whole: bool,
}

impl Tables {
    /// `None` unless the `table` is Iceberg's. It comes with its id, which is new if another has taken its name.
    pub async fn iceberg_target(
        &self,
        table: &Table,
        overwrites: bool,
    ) -> Result<Option<(IcebergTarget, i64)>> {
        let Format::Iceberg(name) = &table.definition.format else { return Ok(None) };
        if name.snapshot.is_some() {
            return Err(Error::unsupported("writing to a table that is held at one snapshot"));
        }
        let (rest, path) = self.whereabouts(&table.definition)?;
        let base = rest.load_exactly(&path).await?.ok_or_else(|| rest.no_table(&path))?;
        if !is_described_by(&table.definition, &base) {
            let successor = self.successor_of(table).await?;
            return Box::pin(self.iceberg_target(&successor, overwrites)).await;
        }
        let (schema, spec) = (base.current_schema().clone(), base.default_partition_spec().clone());
        let deed = if overwrites { Deed::Overwrite } else { Deed::Append };
        let (definition, spec) = (table.definition.clone(), PartitionSpec::clone(&spec));
        let target =
            IcebergTarget { definition, rest, path, base, schema, spec, deed }.checked()?;
        Ok(Some((target, table.id)))
    }

    pub(super) fn whereabouts(
        &self,
        table: &TableDefinition,
    ) -> Result<(Arc<RestCatalog>, TablePath)> {
        let Format::Iceberg(name) = &table.format else {
            return Err(Error::internal("a table is not Iceberg's"));
        };
        let rest = self.0.rest_catalogs.get(&table.location, &name.warehouse, &self.0.places)?;
        Ok((rest, TablePath::of(name)?))
    }
}

impl IcebergTarget {
    /// Refuses what a write would not honour, and gives the definition its columns.
    pub(super) fn checked(mut self) -> Result<Self> {
        let version = self.base.format_version();
        if version != FormatVersion::V2 {
            return Err(Error::unsupported(format!(
                "writing to an Iceberg table of format {version}"
            ))
            .with_hint("Pivotwell writes version 2 of the format."));
        }
        if self.base.properties().keys().any(|it| it.starts_with("encryption.")) {
            return Err(Error::unsupported("encryption"));
        }
        let is_odd = |it: &NestedFieldRef| {
            it.write_default.is_some() || matches!(*it.field_type, Type::Variant(_))
        };
        if self.schema.field_id_to_fields().values().any(is_odd) {
            return Err(Error::unsupported("writing to a table with a default or a variant"));
        }
        self.definition.schema = columns::of(&self.schema);
        self.partition_keys().map(|_| self)
    }

    /// Whether the statement makes the table, whose maker then owns it.
    pub fn is_new(&self) -> bool {
        self.deed == Deed::Create
    }

    /// Whether the statement is a `CREATE`.
    pub fn is_defined_anew(&self) -> bool {
        matches!(self.deed, Deed::Create | Deed::Replace)
    }

    /// Whether it takes the place of rows.
    pub fn overwrites(&self) -> bool {
        matches!(self.deed, Deed::Overwrite | Deed::Replace)
    }

    pub fn layout(&self) -> Layout {
        let fields = self.schema.as_struct().fields().iter();
        let rules = fields.map(|it| ColumnRule { required: it.required, ..Default::default() });
        let fields = pivotwell_catalog::Fields::numbered(rules.len());
        Layout { rules: rules.collect(), fields, ..Layout::default() }
    }

    pub(super) fn partition_type(&self) -> Result<StructType> {
        self.spec.partition_type(&self.schema).map_err(unreadable)
    }

    /// One for each field of the partitioning that is not always NULL.
    pub fn partition_keys(&self) -> Result<Vec<PartitionKey>> {
        use PrimitiveType::{Binary, Decimal, Fixed, String, Uuid};
        let (types, columns) = (self.partition_type()?, self.schema.as_struct().fields());
        let fields = self.spec.fields().iter().zip(types.fields());
        let keys = fields.filter(|it| it.0.transform != Transform::Void).map(|(field, result)| {
            let column = columns.iter().position(|it| it.id == field.source_id);
            let column = column.filter(|_| field.transform != Transform::Unknown);
            let what = format!("writing to a table with the partition field \"{}\"", field.name);
            Ok(PartitionKey {
                column: column.ok_or_else(|| Error::unsupported(what))?,
                transform: field.transform.to_string(),
                is_whole: !matches!(
                    *result.field_type,
                    Type::Primitive(String | Decimal { .. } | Uuid | Fixed(_) | Binary)
                ),
            })
        });
        keys.collect()
    }

    /// The files' columns, then the keys of their partitions. It comes with the positions of those.
    pub(super) fn written_columns(&self) -> Result<(SchemaRef, Vec<usize>)> {
        let mut fields = columns::as_written(self.schema.as_struct()).to_vec();
        let first = fields.len();
        fields.extend(self.partition_keys()?.iter().map(|key| {
            let data_type = if key.is_whole { DataType::Int64 } else { DataType::Utf8View };
            Arc::new(Field::new("", data_type, true))
        }));
        let keys = (first..fields.len()).collect();
        Ok((Arc::new(Columns::new(fields)), keys))
    }
}
