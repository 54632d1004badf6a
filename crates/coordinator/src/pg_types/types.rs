//! Which PostgreSQL type stands for each Arrow type. No value loses digits on the way, except
//! that PostgreSQL's clock stops at microseconds.

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use pgwire::api::Type;
use pgwire::messages::data::{FieldDescription, RowDescription};
use pivotwell_dialect::{BaseType, Json, Modifier, SqlType, UUID, is_row};
use pivotwell_protocol::Result;

use crate::session::Parameter;
use pivotwell_protocol::{Error, SqlState};

/// From 1970-01-01, where Arrow counts from, to 2000-01-01, where PostgreSQL does.
pub const EPOCH_DAYS: i64 = 10_957;
pub const MICROS_PER_DAY: i64 = 86_400_000_000;

const UTC_OFFSET: &str = "pivotwell.utc_offset";
const VECTOR: &str = "pivotwell.vector";

/// Each type that we read or write, its array type, and its size if that is fixed.
const TYPES: [(Type, Type, i16); 21] = [
    (Type::BOOL, Type::BOOL_ARRAY, 1),
    (Type::INT2, Type::INT2_ARRAY, 2),
    (Type::INT4, Type::INT4_ARRAY, 4),
    (Type::INT8, Type::INT8_ARRAY, 8),
    (Type::OID, Type::OID_ARRAY, 4),
    (Type::FLOAT4, Type::FLOAT4_ARRAY, 4),
    (Type::FLOAT8, Type::FLOAT8_ARRAY, 8),
    (Type::NUMERIC, Type::NUMERIC_ARRAY, -1),
    (Type::TEXT, Type::TEXT_ARRAY, -1),
    (Type::VARCHAR, Type::VARCHAR_ARRAY, -1),
    (Type::BPCHAR, Type::BPCHAR_ARRAY, -1),
    (Type::BYTEA, Type::BYTEA_ARRAY, -1),
    (Type::UUID, Type::UUID_ARRAY, 16),
    (Type::JSON, Type::JSON_ARRAY, -1),
    (Type::JSONB, Type::JSONB_ARRAY, -1),
    (Type::RECORD, Type::RECORD_ARRAY, -1),
    (Type::DATE, Type::DATE_ARRAY, 4),
    (Type::TIME, Type::TIME_ARRAY, 8),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY, 8),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY, 8),
    (Type::INTERVAL, Type::INTERVAL_ARRAY, 16),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

impl Format {
    /// One format for each of `count` values. No code means text, and one code is for all.
    pub fn expand(codes: &[i16], count: usize) -> Result<Vec<Self>> {
        let format = |code: &i16| match code {
            0 => Ok(Self::Text),
            1 => Ok(Self::Binary),
            _ => Err(Error::new(
                SqlState::PROTOCOL_VIOLATION,
                format!("unsupported format code: {code}"),
            )),
        };
        match codes {
            [] => Ok(vec![Self::Text; count]),
            [code] => Ok(vec![format(code)?; count]),
            _ if codes.len() == count => codes.iter().map(format).collect(),
            _ => Err(Error::new(
                SqlState::PROTOCOL_VIOLATION,
                format!("{} formats were given for {count} values", codes.len()),
            )),
        }
    }
}

/// Nothing is read in place of bytes that are no text.
pub fn check_text(bytes: &[u8]) -> Result<()> {
    let unreadable = str::from_utf8(bytes).err().map(|error| bytes[error.valid_up_to()]);
    unreadable.or(bytes.contains(&0).then_some(0)).map_or(Ok(()), |byte| {
        let message = format!("invalid byte sequence for encoding \"UTF8\": {byte:#04x}");
        Err(Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message))
    })
}

/// The type of a list's elements.
pub fn list_element(data_type: &DataType) -> Option<&DataType> {
    use DataType::*;
    match data_type {
        List(field) | LargeList(field) | ListView(field) | LargeListView(field) => {
            Some(field.data_type())
        }
        FixedSizeList(field, _) => Some(field.data_type()),
        _ => None,
    }
}

/// Whatever PostgreSQL has no type for is sent as text.
pub fn postgres_type(data_type: &DataType) -> Type {
    use DataType::*;
    if let Some(element) = list_element(data_type) {
        let element = postgres_type(element);
        let array = TYPES.iter().find(|(scalar, ..)| *scalar == element);
        return array.map_or(element, |(_, array, _)| array.clone());
    }
    match data_type {
        Boolean => Type::BOOL,
        Int8 | Int16 | UInt8 => Type::INT2,
        Int32 | UInt16 => Type::INT4,
        Int64 | UInt32 => Type::INT8,
        Float16 | Float32 => Type::FLOAT4,
        Float64 => Type::FLOAT8,
        UInt64 | Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => Type::NUMERIC,
        _ if pivotwell_dialect::is_plain_numeric(data_type) => Type::NUMERIC,
        _ if *data_type == UUID => Type::UUID,
        _ if Json::of(data_type) == Some(Json::Text) => Type::JSON,
        _ if Json::of(data_type) == Some(Json::Binary) => Type::JSONB,
        _ if is_row(data_type) => Type::RECORD,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Type::BYTEA,
        Date32 | Date64 => Type::DATE,
        Time32(_) | Time64(_) => Type::TIME,
        Timestamp(_, None) => Type::TIMESTAMP,
        Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        Interval(_) | Duration(_) => Type::INTERVAL,
        Dictionary(_, values) => postgres_type(values),
        RunEndEncoded(_, values) => postgres_type(values.data_type()),
        _ => Type::TEXT,
    }
}

pub fn column_types(schema: &Schema) -> Vec<Type> {
    schema.fields().iter().map(|field| postgres_type(field.data_type())).collect()
}

/// What a client is told of each column: its name, its type and that type's modifier.
#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Columns(Vec<(String, u32, i32)>);

impl Columns {
    pub fn of(schema: &Schema) -> Self {
        let columns = schema.fields().iter().map(|field| {
            let (postgres, modifier) = as_read(field);
            (field.name().clone(), postgres.oid(), modifier)
        });
        Self(columns.collect())
    }

    /// Whether they are true of rows of `schema`. No modifier is true of any value.
    pub fn describe(&self, schema: &Schema) -> bool {
        let is_true = |((name, postgres, modifier), field): (&(String, u32, i32), &FieldRef)| {
            let (own, shown) = as_read(field);
            (name, postgres) == (field.name(), &own.oid())
                && [-1, shown, type_modifier(field.data_type())].contains(modifier)
        };
        self.0.len() == schema.fields().len() && self.0.iter().zip(schema.fields()).all(is_true)
    }
}

/// The element type of an array type.
pub fn array_element(array: &Type) -> Option<Type> {
    if *array == Type::NAME_ARRAY {
        return Some(Type::NAME);
    }
    TYPES.iter().find(|(_, candidate, _)| candidate == array).map(|(scalar, ..)| scalar.clone())
}

/// A NULL of the type that a client has declared a parameter with.
pub fn declared_parameter(postgres: &Type) -> Parameter {
    let item = array_element(postgres).unwrap_or(postgres.clone());
    let text_type = BaseType::called(item.name()).filter(|it| it.is_text());
    Parameter { text_type, ..Parameter::null(arrow_type(postgres)) }
}

/// Refuses a value of a type that we lack. As a text it would take the type of whatever it meets, and a
/// `timetz` would lose its zone. The names of objects in the catalog are looked up from text.
pub fn check_bindable(postgres: &Type) -> Result<()> {
    let item = postgres.name().trim_start_matches('_');
    let is_text = ["text", "varchar", "bpchar", "name", "char", "cstring"].contains(&item);
    if is_text || item.starts_with("reg") || arrow_type(postgres) != Some(DataType::Utf8) {
        return Ok(());
    }
    Err(Error::unsupported(format!("a parameter of type {postgres}"))
        .with_hint("Convert the value to a type that Pivotwell has, or bind it as text."))
}

/// The type that a client is told of a parameter that it has declared none for.
pub fn inferred_type(parameter: &Parameter) -> Type {
    match (parameter.data_type.as_ref().map_or(Type::TEXT, postgres_type), parameter.text_type) {
        (Type::TEXT, Some(BaseType::Char)) => Type::BPCHAR,
        (Type::TEXT, Some(BaseType::Varchar)) => Type::VARCHAR,
        (Type::TEXT, Some(BaseType::Name)) => Type::NAME,
        (Type::TEXT, Some(BaseType::Byte)) => Type::CHAR,
        (Type::TEXT_ARRAY, Some(BaseType::Varchar)) => Type::VARCHAR_ARRAY,
        (Type::TEXT_ARRAY, Some(BaseType::Name)) => Type::NAME_ARRAY,
        (Type::TEXT_ARRAY, Some(BaseType::Char)) => Type::BPCHAR_ARRAY,
        (other, _) => other,
    }
}

/// What a parameter of this type is taken for. `None` leaves that to the query.
fn arrow_type(postgres: &Type) -> Option<DataType> {
    if let Some(element) = array_element(postgres) {
        return Some(DataType::new_list(arrow_type(&element)?, true));
    }
    Some(match *postgres {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 | Type::OID => DataType::Int64,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 => DataType::Float64,
        Type::NUMERIC => DataType::Decimal128(38, 10),
        Type::BYTEA => DataType::Binary,
        Type::UUID => UUID,
        Type::JSON => Json::Text.data_type(),
        Type::JSONB => Json::Binary.data_type(),
        Type::DATE => DataType::Date32,
        Type::TIME => DataType::Time64(TimeUnit::Microsecond),
        Type::TIMESTAMP => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::TIMESTAMPTZ => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Type::INTERVAL => DataType::Interval(arrow::datatypes::IntervalUnit::MonthDayNano),
        Type::UNKNOWN => return None,
        _ => DataType::Utf8,
    })
}

/// The bytes of each value, or -1 if they vary.
pub fn type_size(postgres: &Type) -> i16 {
    TYPES.iter().find(|(scalar, ..)| scalar == postgres).map_or(-1, |row| row.2)
}

/// The precision and scale of a decimal, as PostgreSQL packs them. Other types have -1.
pub fn type_modifier(data_type: &DataType) -> i32 {
    match *data_type {
        DataType::Decimal128(precision, scale @ 0..)
        | DataType::Decimal256(precision, scale @ 0..) => {
            numeric_modifier(precision.into(), scale.into())
        }
        _ => -1,
    }
}

/// The scale has eleven bits, of which the first is its sign.
pub fn numeric_modifier(precision: i16, scale: i16) -> i32 {
    (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + 4
}

/// The same as [`described`], but for a width, by which no text is read.
fn as_read(field: &Field) -> (Type, i32) {
    match described(field) {
        (Type::BPCHAR, _) => (Type::TEXT, -1),
        other => other,
    }
}

/// A column's type and its modifier.
pub fn described(field: &Field) -> (Type, i32) {
    let held = field.data_type();
    match SqlType::marked_on(field).map(|it| (it.base, it.modifier)) {
        Some((BaseType::Char, _)) if held.is_nested() => (Type::TEXT_ARRAY, -1),
        Some((BaseType::Char, Modifier::Length(width))) => {
            (Type::BPCHAR, (width as i32).saturating_add(4))
        }
        Some((BaseType::Char, _)) => (Type::BPCHAR, -1),
        Some((BaseType::Bits, _)) => (Type::BIT, -1),
        Some((BaseType::ZonedTime, _)) => (Type::TIMETZ, -1),
        Some((BaseType::Numeric, Modifier::None)) => (postgres_type(held), -1),
        _ => (postgres_type(held), type_modifier(held)),
    }
}

/// Notes how many seconds the zone of a `time with time zone` is ahead of UTC.
pub fn with_utc_offset(mut field: Field, seconds: i64) -> Field {
    field.metadata_mut().insert(UTC_OFFSET.into(), seconds.to_string());
    field
}

pub fn utc_offset(field: &Field) -> i64 {
    field.metadata().get(UTC_OFFSET).and_then(|it| it.parse().ok()).unwrap_or_default()
}

/// Notes that the texts at these positions are printed vectors. psqlODBC reads a key's columns only from an `int2vector`.
pub fn with_vectors(schema: SchemaRef, positions: &[usize]) -> SchemaRef {
    if positions.is_empty() {
        return schema;
    }
    let mut fields: Vec<_> = schema.fields().iter().map(|it| Field::clone(it)).collect();
    positions
        .iter()
        .for_each(|&at| _ = fields[at].metadata_mut().insert(VECTOR.into(), String::new()));
    Schema::new_with_metadata(fields, schema.metadata().clone()).into()
}

pub fn is_vector(field: &Field) -> bool {
    field.metadata().contains_key(VECTOR)
}

pub fn row_description(schema: &Schema, formats: &[Format]) -> RowDescription {
    let fields = schema.fields().iter().zip(formats).map(|(field, format)| {
        let (postgres, modifier) =
            if is_vector(field) { (Type::INT2_VECTOR, -1) } else { described(field) };
        let size = type_size(&postgres);
        let name = field.name().replace('\0', "");
        FieldDescription::new(name, 0, 0, postgres.oid(), size, modifier, *format as i16)
    });
    RowDescription::new(fields.collect())
}
