//! An Iceberg table's columns. They and the fields inside them are found in files by their ids, so
//! they may be renamed, added, dropped, reordered and widened without a file being rewritten.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema as Columns, SchemaRef, TimeUnit};
use iceberg::scan::FileScanTask;
use iceberg::spec::{
    Literal, MappedField, NestedField, PrimitiveLiteral, PrimitiveType, Schema, StructType,
    TableMetadata, Transform, Type,
};
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use pivotwell_calendar::print;
use pivotwell_formats::scan::MAPPED_NAMES;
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

/// Those with these ids, each as [`with_ids`] has it. One that has been dropped has its last type.
pub fn by_ids(ids: &[i32], schema: &Schema, table: &TableMetadata) -> Result<SchemaRef> {
    let newest_first = table.schemas_iter().sorted_by_key(|it| -it.schema_id()).collect_vec();
    let column = |id: &i32| {
        let mut schemas = [schema].into_iter().chain(newest_first.iter().map(|it| &***it));
        let (schema, at) = schemas.find_map(|schema| {
            Some((schema, schema.as_struct().fields().iter().position(|it| it.id == *id)?))
        })?;
        Some(with_ids(schema, table).map(|it| it.fields()[at].clone()))
    };
    match ids.iter().map(column).collect::<Option<Result<Vec<_>>>>() {
        Some(columns) if !ids.is_empty() => Ok(Arc::new(Columns::new(columns?))),
        _ => Err(Error::unsupported("an equality delete by anything but whole columns")),
    }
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

/// As a file must have them: with their ids, and with no room for NULL where they are required.
pub fn as_written(fields: &StructType) -> Fields {
    fn written(field: &NestedField) -> Field {
        let data_type = match &*field.field_type {
            Type::Primitive(PrimitiveType::Fixed(size)) => DataType::FixedSizeBinary(*size as i32),
            Type::Struct(fields) => DataType::Struct(as_written(fields)),
            Type::List(list) => DataType::List(written(&list.element_field).into()),
            Type::Map(map) => {
                let (key, value) = (written(&map.key_field), written(&map.value_field));
                Field::new_map("", "key_value", key, value, false, true).data_type().clone()
            }
            other => arrow_type(other, None),
        };
        with_id(field, None).with_data_type(data_type).with_nullable(!field.required)
    }
    fields.fields().iter().map(|it| written(it)).collect()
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

/// A file may lack the columns by which it is partitioned, as those do that were taken over from Hive.
pub fn constants(task: &FileScanTask, schema: &Schema) -> Constants {
    let (Some(spec), Some(values)) = (task.partition_spec(), task.partition()) else {
        return Constants::default();
    };
    let fields = spec.fields().iter().zip(values.iter());
    let identities = fields.filter(|(field, _)| field.transform == Transform::Identity);
    let constants = identities.filter_map(|(field, value)| {
        let column = schema.as_struct().field_by_id(field.source_id)?;
        let (value, kind) =
            (value.and_then(Literal::as_primitive_literal), column.field_type.as_primitive_type()?);
        Some((column.name.clone(), value.map(|value| text(value, kind))))
    });
    constants.collect()
}

/// What a cast reads as `value`, which is in its manifest's [normal form](super::normal_form).
fn text(value: PrimitiveLiteral, of: &PrimitiveType) -> String {
    use {PrimitiveLiteral as Value, PrimitiveType as Kind};
    let hex = |bytes: &[u8]| format!("\\x{:02x}", bytes.iter().format(""));
    let mut out = Vec::new();
    match (value, of) {
        // A date may have been widened to a timestamp.
        (Value::Int(days), Kind::Date | Kind::Timestamp | Kind::TimestampNs) => {
            print::date(days.into(), &mut out)
        }
        (Value::Long(micros), Kind::Time) => print::time(micros.unsigned_abs(), &mut out),
        (Value::Long(micros), Kind::Timestamp | Kind::Timestamptz) => {
            print::timestamp(micros, None, &mut out)
        }
        (Value::Long(nanos), Kind::TimestampNs | Kind::TimestamptzNs) => {
            return chrono::DateTime::from_timestamp_nanos(nanos).naive_utc().to_string();
        }
        (Value::Int128(bits), Kind::Uuid) => {
            return uuid::Uuid::from_u128(bits as u128).to_string();
        }
        (Value::Int128(bits), Kind::Fixed(size)) => {
            return hex(&bits.to_be_bytes()[16usize.saturating_sub(*size as usize)..]);
        }
        (Value::Int128(digits), Kind::Decimal { scale, .. }) => {
            return format!("{digits}e-{scale}");
        }
        (Value::Int(number), _) => return number.to_string(),
        (Value::Long(number), _) => return number.to_string(),
        (Value::Double(number), _) => return number.to_string(),
        (Value::Boolean(truth), _) => return truth.to_string(),
        (Value::Binary(bytes), _) => return hex(&bytes),
        (Value::String(text), _) => return text,
        // Its cast fails, if a file needs it.
        (other, _) => return format!("\\{other:?}"),
    }
    String::from_utf8_lossy(&out).into_owned()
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
