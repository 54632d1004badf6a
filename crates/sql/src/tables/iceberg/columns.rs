//! An Iceberg table's columns. They and the fields inside them are found in files by their ids, so
//! they may be renamed, added, dropped, reordered and widened without a file being rewritten.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema as Columns, SchemaRef, TimeUnit};
use iceberg::scan::FileScanTask;
use iceberg::spec::{
    Datum, Literal, MappedField, NestedField, PrimitiveLiteral, PrimitiveType, Schema,
    TableMetadata, Transform, Type,
};
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use pivotwell_operators::scan::MAPPED_NAMES;
use pivotwell_protocol::{Error, Result};

use super::unreadable;
use crate::tables::hive::Constants;
use crate::tables::schema::column_type;

pub fn of(schema: &Schema) -> SchemaRef {
    let fields = schema.as_struct().fields().iter().map(|field| {
        Field::new(&field.name, column_type(&arrow_type(&field.field_type, None)), true)
    });
    Arc::new(Columns::new(fields.collect_vec()))
}

pub fn with_ids(schema: &Schema, table: &TableMetadata) -> Result<SchemaRef> {
    let mapping = table.table_properties().default_name_mapping().map_err(unreadable)?;
    let mut names = HashMap::new();
    let mut unseen = mapping.iter().flat_map(|it| it.fields()).collect::<Vec<&MappedField>>();
    while let Some(field) = unseen.pop() {
        names.extend(field.field_id().map(|id| (id, field.names().join("\n"))));
        unseen.extend(field.fields().iter().map(AsRef::as_ref));
    }
    let names = mapping.is_some().then_some(&names);
    let fields = schema.as_struct().fields().iter().map(|field| {
        let field = with_id(field, names);
        match field.data_type().is_nested() {
            true => field,
            false => field.clone().with_data_type(column_type(field.data_type())),
        }
    });
    Ok(Arc::new(Columns::new(fields.collect_vec())))
}

/// By id, the names of fields in files that have no ids, if the table has any such.
type MappedNames<'a> = Option<&'a HashMap<i32, String>>;

fn with_id(field: &NestedField, names: MappedNames) -> Field {
    let id = (PARQUET_FIELD_ID_META_KEY.to_owned(), field.id.to_string());
    let mapped =
        names.map(|it| (MAPPED_NAMES.to_owned(), it.get(&field.id).cloned().unwrap_or_default()));
    Field::new(&field.name, arrow_type(&field.field_type, names), true)
        .with_metadata([id].into_iter().chain(mapped).collect())
}

pub fn check(schema: &Schema) -> Result<()> {
    if let Some(field) =
        schema.field_id_to_fields().values().find(|it| it.initial_default.is_some())
    {
        return Err(Error::unsupported(format!(
            "the initial default of column \"{}\"",
            field.name
        )));
    }
    Ok(())
}

/// Files that were taken over from Hive lack the columns by which they are partitioned. Such a table
/// has a mapping of names.
pub fn constants(task: &FileScanTask, schema: &Schema, has_mapping: bool) -> Result<Constants> {
    let (true, Some(spec), Some(values)) = (has_mapping, task.partition_spec(), task.partition())
    else {
        return Ok(Constants::default());
    };
    let fields = spec.fields().iter().zip(values.iter());
    let identities = fields.filter(|(field, _)| field.transform == Transform::Identity);
    let constants = identities.filter_map(|(field, value)| {
        let column = schema.as_struct().field_by_id(field.source_id)?;
        let text = value.map(|value| {
            let what = format!("a partition by \"{}\" over files with no field ids", column.name);
            text(value, &column.field_type).ok_or_else(|| Error::unsupported(what))
        });
        Some(text.transpose().map(|text| (column.name.clone(), text)))
    });
    constants.collect()
}

fn text(value: &Literal, of: &Type) -> Option<String> {
    use {PrimitiveLiteral as Value, PrimitiveType as Kind};
    Some(match (value.as_primitive_literal()?, of.as_primitive_type()?) {
        (Value::Int(days), Kind::Date) => Datum::date(days).to_string(),
        (Value::Long(micros), Kind::Timestamp | Kind::Timestamptz) => {
            Datum::timestamp_micros(micros).to_string()
        }
        (Value::Double(number), Kind::Float | Kind::Double) => number.to_string(),
        (Value::Int128(bits), Kind::Uuid) => uuid::Uuid::from_u128(bits as u128).to_string(),
        (Value::Long(number), Kind::Int | Kind::Long) => number.to_string(),
        (Value::Int128(digits), Kind::Decimal { scale, .. }) => format!("{digits}e-{scale}"),
        (Value::Boolean(truth), _) => truth.to_string(),
        (Value::String(text), _) => text,
        _ => return None,
    })
}

fn arrow_type(own: &Type, names: MappedNames) -> DataType {
    let inner = |field: &NestedField| with_id(field, names);
    match own {
        Type::Primitive(primitive) => primitive_type(primitive),
        Type::Struct(fields) => {
            DataType::Struct(fields.fields().iter().map(|it| inner(it)).collect())
        }
        Type::List(list) => DataType::List(inner(&list.element_field).into()),
        Type::Map(map) => {
            let (key, value) =
                (inner(&map.key_field).with_nullable(false), inner(&map.value_field));
            Field::new_map("", "key_value", key, value, false, true).data_type().clone()
        }
        _ => DataType::Binary,
    }
}

fn primitive_type(own: &PrimitiveType) -> DataType {
    use PrimitiveType::*;
    use TimeUnit::{Microsecond, Nanosecond};
    match *own {
        Boolean => DataType::Boolean,
        Int => DataType::Int32,
        Long => DataType::Int64,
        Float => DataType::Float32,
        Double => DataType::Float64,
        Decimal { precision, scale } => DataType::Decimal128(precision as u8, scale as i8),
        Date => DataType::Date32,
        Time => DataType::Time64(Microsecond),
        Timestamp => DataType::Timestamp(Microsecond, None),
        Timestamptz => DataType::Timestamp(Microsecond, Some("UTC".into())),
        TimestampNs => DataType::Timestamp(Nanosecond, None),
        TimestamptzNs => DataType::Timestamp(Nanosecond, Some("UTC".into())),
        String => DataType::Utf8,
        Uuid => pivotwell_dialect::UUID,
        Fixed(_) | Binary => DataType::Binary,
    }
}
