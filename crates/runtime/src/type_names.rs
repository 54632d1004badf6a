//! SQL's names for Arrow's types, for messages.

use arrow::datatypes::DataType;

use crate::batch::is_json;
use crate::numerics::is_plain_numeric;

/// What PostgreSQL calls a type, for a message.
pub fn type_name(data_type: &DataType) -> String {
    use DataType::*;
    let name = match data_type {
        Null => "unknown",
        Boolean => "boolean",
        Int8 | UInt8 | Int16 => "smallint",
        UInt16 | Int32 => "integer",
        UInt32 | Int64 => "bigint",
        Float16 | Float32 => "real",
        Float64 => "double precision",
        Date32 | Date64 => "date",
        Time32(_) | Time64(_) => "time",
        Timestamp(_, None) => "timestamp",
        Timestamp(..) => "timestamp with time zone",
        Interval(_) | Duration(_) => "interval",
        Dictionary(_, values) => return type_name(values),
        List(item) | LargeList(item) => return type_name(item.data_type()) + "[]",
        number if number.is_numeric() || is_plain_numeric(number) => "numeric",
        Struct(only) if is_json(data_type) => only[0].name().trim_start_matches('_'),
        FixedSizeBinary(16) => "uuid",
        Struct(_) => "record",
        Map(..) => "map",
        text if text.is_string() => "text",
        bytes if bytes.is_binary() => "bytea",
        other => return other.to_string(),
    };
    name.into()
}
