//! An Iceberg table's columns. They are found in files by their ids, so they may be renamed, added,
//! dropped, reordered and widened without a file being rewritten.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema as Columns, SchemaRef, TimeUnit};
use iceberg::scan::FileScanTask;
use iceberg::spec::{
    Datum, Literal, NestedField, PrimitiveLiteral, PrimitiveType, Schema, TableMetadata, Transform,
    Type,
};
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use pivotwell_operators::scan::MAPPED_NAMES;
use pivotwell_protocol::{Error, Result};

use super::unreadable;
use crate::tables::hive::Constants;
use crate::tables::schema::{DECLARED, column_type};

pub fn of(schema: &Schema) -> SchemaRef {
    Arc::new(Columns::new(schema.as_struct().fields().iter().map(|it| column(it)).collect_vec()))
}

pub fn with_ids(schema: &Schema, table: &TableMetadata) -> Result<SchemaRef> {
    let mapping = table.table_properties().default_name_mapping().map_err(unreadable)?;
    let fields = schema.as_struct().fields().iter().map(|field| {
        let mut metadata = HashMap::from([
            (PARQUET_FIELD_ID_META_KEY.to_owned(), field.id.to_string()),
            (DECLARED.to_owned(), String::new()),
        ]);
        if let Some(mapping) = &mapping {
            let own = mapping.fields().iter().filter(|it| it.field_id() == Some(field.id));
            metadata.insert(MAPPED_NAMES.to_owned(), own.flat_map(|it| it.names()).join("\n"));
        }
        column(field).with_metadata(metadata)
    });
    Ok(Arc::new(Columns::new(fields.collect_vec())))
}

/// Fields inside a column are found by their names, which must then never have changed hands.
pub fn check(schema: &Schema, table: &TableMetadata) -> Result<()> {
    if let Some(field) =
        schema.field_id_to_fields().values().find(|it| it.initial_default.is_some())
    {
        return Err(Error::unsupported(format!(
            "the initial default of column \"{}\"",
            field.name
        )));
    }
    for column in schema.as_struct().fields() {
        let now = inner_names(&column.field_type);
        let earlier = table.schemas_iter().filter_map(|schema| schema.field_by_id(column.id));
        for (id, name) in earlier.flat_map(|earlier| inner_names(&earlier.field_type)) {
            if now.iter().any(|(own_id, own_name)| (*own_id == id) != (*own_name == name)) {
                let what = format!("a renamed or replaced field inside \"{}\"", column.name);
                return Err(Error::unsupported(what).with_detail(format!("It was called {name}.")));
            }
        }
    }
    Ok(())
}

/// The path to each field inside a value, by its id.
fn inner_names(outer: &Type) -> BTreeMap<i32, String> {
    let fields = match outer {
        Type::Struct(fields) => fields.fields().iter().collect(),
        Type::List(list) => vec![&list.element_field],
        Type::Map(map) => vec![&map.key_field, &map.value_field],
        _ => Vec::new(),
    };
    let paths = fields.into_iter().flat_map(|field| {
        let inner = inner_names(&field.field_type).into_iter();
        let inner = inner.map(|(id, path)| (id, format!("{}.{path}", field.name)));
        inner.chain([(field.id, field.name.clone())])
    });
    paths.collect()
}

/// Files that were taken over from Hive lack the columns by which they are partitioned. Such a table
/// has a mapping of names.
pub fn constants(task: &FileScanTask, schema: &Schema) -> Result<Constants> {
    let (Some(_), Some(spec), Some(values)) =
        (task.name_mapping(), task.partition_spec(), task.partition())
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
        (Value::Int(number), Kind::Int | Kind::Long) => number.to_string(),
        (Value::Long(number), Kind::Long) => number.to_string(),
        (Value::Int128(digits), Kind::Decimal { scale, .. }) => format!("{digits}e-{scale}"),
        (Value::Boolean(truth), _) => truth.to_string(),
        (Value::String(text), _) => text,
        _ => return None,
    })
}

fn column(field: &NestedField) -> Field {
    Field::new(&field.name, column_type(&arrow_type(&field.field_type)), true)
}

fn arrow_type(own: &Type) -> DataType {
    let inner = |it: &NestedField| Field::new(&it.name, arrow_type(&it.field_type), true);
    match own {
        Type::Primitive(primitive) => primitive_type(primitive),
        Type::Struct(fields) => {
            DataType::Struct(fields.fields().iter().map(|it| inner(it)).collect())
        }
        Type::List(list) => DataType::new_list(arrow_type(&list.element_field.field_type), true),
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
        Uuid | Fixed(_) | Binary => DataType::Binary,
    }
}
