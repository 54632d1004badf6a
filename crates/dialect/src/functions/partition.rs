//! The partition of an Iceberg table that a value belongs to.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray, new_null_array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, TimeUnit};
use datafusion::common::{DataFusionError, Result, exec_err};
use datafusion::logical_expr::{Expr, lit};
use iceberg::spec::{Datum, PrimitiveLiteral, PrimitiveType, Transform};
use iceberg::transform::create_transform_function;
use itertools::Itertools;

use super::{Function, TEXT, define};

/// The `value` after a `transform`, as the format spells that. It is a `bigint` if it `is_whole`: a count of days or
/// of microseconds, a float's bits as a double, a truth. Otherwise it is text: a decimal's digits, or bytes in hex.
pub fn iceberg_partition(value: Expr, transform: &str, is_whole: bool) -> Expr {
    let like = if is_whole { lit(0_i64) } else { lit("") };
    ICEBERG_PARTITION.call(vec![value, lit(transform), like])
}

pub static ICEBERG_PARTITION: Function = LazyLock::new(|| {
    define(
        "__iceberg_partition",
        |types| Some(vec![types.first()?.clone(), TEXT, result_like(types.get(2)?)]),
        |types| Ok(types.last().map_or(TEXT, result_like)),
        |args, to| {
            let Some(transform) = args[1].as_string_view().iter().next().flatten() else {
                return Ok(new_null_array(to, args[0].len()));
            };
            let transform: Transform = transform.parse().map_err(failed)?;
            let function = create_transform_function(&transform).map_err(failed)?;
            let key = |value: Datum| match (transform, value.literal()) {
                (Transform::Identity, _) => Ok(value),
                // The library lacks this one.
                (Transform::Truncate(most), PrimitiveLiteral::Binary(bytes)) => {
                    Ok(Datum::binary(bytes.iter().copied().take(most as usize)))
                }
                _ => function.transform_literal_result(&value).map_err(failed),
            };
            let keys = datums(&args[0])?.into_iter().map(|it| it.map(key).transpose());
            keys.process_results(|keys| match to {
                DataType::Int64 => Arc::new(Int64Array::from_iter(keys.map(|it| whole(&it?)))) as _,
                _ => Arc::new(StringViewArray::from_iter(keys.map(|it| text(&it?)))) as _,
            })
        },
    )
});

fn result_like(example: &DataType) -> DataType {
    if example.is_integer() { DataType::Int64 } else { TEXT }
}

/// The library has another version of Arrow than ours, so it is given one value at a time.
fn datums(values: &ArrayRef) -> Result<Vec<Option<Datum>>> {
    use DataType::*;
    fn all<T>(
        values: impl IntoIterator<Item = Option<T>>,
        datum: impl Fn(T) -> iceberg::Result<Datum>,
    ) -> Result<Vec<Option<Datum>>> {
        values.into_iter().map(|it| it.map(&datum).transpose()).try_collect().map_err(failed)
    }
    let counts = |datum: fn(i64) -> Datum| {
        all(cast(values, &Int64)?.as_primitive::<Int64Type>(), |it| Ok(datum(it)))
    };
    match values.data_type() {
        Boolean | Int32 => counts(|it| Datum::int(it as i32)),
        Date32 => counts(|it| Datum::date(it as i32)),
        // A time is hashed as its count is.
        Int64 | Time64(TimeUnit::Microsecond) => counts(Datum::long),
        // Days and hours are those of UTC.
        Timestamp(TimeUnit::Microsecond, _) => counts(Datum::timestamp_micros),
        Timestamp(TimeUnit::Nanosecond, _) => counts(Datum::timestamp_nanos),
        Float32 | Float64 => all(cast(values, &Float64)?.as_primitive::<Float64Type>(), |it| {
            Ok(Datum::long(if it.is_nan() { f64::NAN } else { it }.to_bits() as i64))
        }),
        Decimal128(..) => all(values.as_primitive::<Decimal128Type>(), |it| {
            let widest = PrimitiveType::Decimal { precision: 38, scale: 0 };
            Datum::try_from_bytes(&it.to_be_bytes(), widest)
        }),
        Utf8 | Utf8View => {
            all(cast(values, &Utf8View)?.as_string_view(), |it| Ok(Datum::string(it)))
        }
        Binary | BinaryView | FixedSizeBinary(_) => {
            all(cast(values, &Binary)?.as_binary::<i32>(), |it| Ok(Datum::binary(it.to_vec())))
        }
        other => exec_err!("no partition has a value of type {other}"),
    }
}

fn whole(key: &Datum) -> Option<i64> {
    match *key.literal() {
        PrimitiveLiteral::Int(number) => Some(number.into()),
        PrimitiveLiteral::Long(number) => Some(number),
        _ => None,
    }
}

fn text(key: &Datum) -> Option<String> {
    match key.literal() {
        PrimitiveLiteral::String(text) => Some(text.clone()),
        PrimitiveLiteral::Int128(digits) => Some(digits.to_string()),
        PrimitiveLiteral::Binary(bytes) => Some(format!("{:02x}", bytes.iter().format(""))),
        _ => None,
    }
}

fn failed(cause: iceberg::Error) -> DataFusionError {
    DataFusionError::Execution(cause.to_string())
}
