//! `CREATE [OR REPLACE] TABLE` in an attached catalog: the Iceberg schema and partitioning that it means.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use iceberg::spec::{
    ListType, MapType, NestedField, NestedFieldRef, PartitionSpec, PrimitiveType, Schema,
    StructType, TableMetadata, Transform, Type, UnboundPartitionField,
};
use itertools::Itertools;
use pivotwell_catalog::QualifiedName;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_runtime::batch::is_json;
use pivotwell_runtime::numerics::{USUAL_DECIMAL, is_plain_numeric};
use reqwest::{Method, StatusCode};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::arrival::is_described_by;
use super::target::{Deed, IcebergTarget};
use crate::tables::Tables;

/// Partition fields have their ids from after this on.
const BEFORE_PARTITION_IDS: i32 = 999;

#[derive(Serialize, Deserialize)]
pub struct NewIcebergTable {
    pub name: QualifiedName,
    /// Those that are not nullable are required.
    pub columns: SentSchema,
    /// Each a column, with a transform as the format spells it.
    pub partitioning: Vec<(String, String)>,
    /// Its maker may replace the table of this name.
    pub replaces: bool,
}

impl Tables {
    /// Changes nothing that anybody can see.
    pub async fn stage_iceberg_table(&self, new: NewIcebergTable) -> Result<IcebergTarget> {
        let directory = self.off_the_runtime(|it| it.catalog.directory()).await?;
        let attached = directory.namespace_of(&new.name.schema);
        let (catalog, parts) = attached.ok_or_else(|| pivotwell_catalog::conflict("a schema"))?;
        let mut definition = catalog.table(parts, &new.name.name);
        definition.name = new.name.to_string();
        let (rest, path) = self.whereabouts(&definition)?;
        let old = if new.replaces { rest.load_exactly(&path).await? } else { None };
        // The right to replace it is checked again before the commit, and must be that on this table.
        if let Some((known, old)) = self.0.catalog.table(&definition.name).zip(old.as_ref())
            && !is_described_by(&known.definition, old)
        {
            self.successor_of(&known).await?;
        }
        let schema = Arc::new(schema_of(&new, old.as_ref())?);
        let spec = spec_of(&new, &schema, old.as_ref())?;
        if let Some(base) = old {
            let deed = Deed::Replace;
            return IcebergTarget { definition, rest, path, base, schema, spec, deed }.checked();
        }
        let request = json!({
            "name": path.name,
            "schema": schema,
            "partition-spec": spec,
            "stage-create": true,
            "properties": {"format-version": "2"},
        });
        let url = rest.tables_url(&path.namespace).await?;
        let answer = rest.ask(Method::POST, &url, Some(&request)).await?;
        if answer.status == StatusCode::CONFLICT {
            return Err(exists(&definition.name));
        }
        // The catalog has given the columns ids of its own.
        let base = rest.metadata_in(&answer, &path)?;
        let schema = base.current_schema().clone();
        let spec = PartitionSpec::clone(base.default_partition_spec());
        IcebergTarget { definition, rest, path, base, schema, spec, deed: Deed::Create }.checked()
    }
}

pub(super) fn exists(table: &str) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("table \"{table}\" already exists"))
}

/// A column of the `old` table keeps its id if it keeps its name and its type. No other id is used twice.
fn schema_of(new: &NewIcebergTable, old: Option<&TableMetadata>) -> Result<Schema> {
    let mut ids = Ids(old.map_or(0, TableMetadata::last_column_id));
    let column = |field: &Arc<Field>| {
        let what = format!("column \"{}\" of type {} in Iceberg", field.name(), field.data_type());
        let own = ids.type_of(field.data_type()).ok_or_else(|| Error::unsupported(what))?;
        let before = old.and_then(|it| it.current_schema().as_struct().field_by_name(field.name()));
        let id = before.filter(|it| *it.field_type == own).map_or_else(|| ids.next(), |it| it.id);
        Ok(Arc::new(NestedField::new(id, field.name(), own, !field.is_nullable())))
    };
    let fields = new.columns.0.fields().iter().map(column).collect::<Result<Vec<_>>>()?;
    let schemas = || old.into_iter().flat_map(TableMetadata::schemas_iter);
    let same = schemas().find(|it| it.as_struct().fields() == fields).map(|it| Schema::clone(it));
    let id = schemas().map(|it| it.schema_id() + 1).max().unwrap_or(0);
    let build = || Schema::builder().with_schema_id(id).with_fields(fields).build();
    same.map_or_else(build, Ok).map_err(invalid)
}

fn spec_of(
    new: &NewIcebergTable,
    schema: &Arc<Schema>,
    old: Option<&TableMetadata>,
) -> Result<PartitionSpec> {
    let specs = || old.into_iter().flat_map(TableMetadata::partition_specs_iter);
    let last_id = old.map_or(BEFORE_PARTITION_IDS, TableMetadata::last_partition_id);
    let mut spec = PartitionSpec::builder(schema.clone())
        .with_spec_id(specs().map(|it| it.spec_id() + 1).max().unwrap_or(0))
        .with_last_assigned_field_id(last_id.max(BEFORE_PARTITION_IDS));
    for (column, transform) in &new.partitioning {
        let message = format!("partition column \"{column}\" does not exist");
        let source = schema.as_struct().field_by_name(column);
        let source_id = source.ok_or_else(|| Error::new(SqlState::UNDEFINED_COLUMN, message))?.id;
        let name = match transform.split('[').next().unwrap_or_default() {
            "identity" => column.clone(),
            "truncate" => format!("{column}_trunc"),
            other => format!("{column}_{other}"),
        };
        let transform: Transform = transform.parse().map_err(invalid)?;
        let mut earlier = specs().flat_map(|it| it.fields());
        let earlier = earlier.find(|it| (it.source_id, it.transform) == (source_id, transform));
        let field_id = earlier.map(|it| it.field_id);
        let field = UnboundPartitionField { source_id, field_id, name, transform };
        spec = spec.add_unbound_field(field).map_err(invalid)?;
    }
    let spec = spec.build().map_err(invalid)?;
    Ok(specs().find(|it| it.fields() == spec.fields()).map_or(spec, |it| PartitionSpec::clone(it)))
}

fn invalid(cause: iceberg::Error) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, "Iceberg allows no such table")
        .with_detail(cause.message())
}

/// The last that was given out.
struct Ids(i32);

impl Ids {
    fn next(&mut self) -> i32 {
        self.0 += 1;
        self.0
    }

    fn field(&mut self, name: &str, of: &Field, is_required: bool) -> Option<NestedFieldRef> {
        let own = self.type_of(of.data_type())?;
        Some(NestedField::new(self.next(), name, own, is_required).into())
    }

    fn type_of(&mut self, own: &DataType) -> Option<Type> {
        use {DataType::*, PrimitiveType as To};
        Some(Type::Primitive(match own {
            _ if is_plain_numeric(own) => return self.type_of(&USUAL_DECIMAL),
            _ if is_json(own) || own.is_string() || own.is_null() => To::String,
            _ if *own == pivotwell_dialect::UUID => To::Uuid,
            Boolean => To::Boolean,
            Int8 | Int16 | Int32 | UInt8 | UInt16 => To::Int,
            Int64 | UInt32 | UInt64 => To::Long,
            Float32 => To::Float,
            Float64 => To::Double,
            &Decimal128(precision, scale @ 0..) => {
                To::Decimal { precision: precision.into(), scale: scale as u32 }
            }
            Date32 => To::Date,
            Time32(_) | Time64(_) => To::Time,
            Timestamp(TimeUnit::Nanosecond, _) => return None,
            Timestamp(_, None) => To::Timestamp,
            Timestamp(_, Some(_)) => To::Timestamptz,
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => To::Binary,
            List(item) | LargeList(item) | FixedSizeList(item, _) => {
                return Some(Type::List(ListType::new(self.field("element", item, false)?)));
            }
            Struct(fields) if !fields.is_empty() => {
                let fields = fields.iter().map(|it| self.field(it.name(), it, false));
                return Some(Type::Struct(StructType::new(fields.collect::<Option<_>>()?)));
            }
            Map(entries, _) => {
                let Struct(both) = entries.data_type() else { return None };
                let (key, value) = both.iter().collect_tuple()?;
                let (key, value) =
                    (self.field("key", key, true)?, self.field("value", value, false)?);
                return Some(Type::Map(MapType::new(key, value)));
            }
            _ => return None,
        }))
    }
}
