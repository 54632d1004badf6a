//! Casts that round or print differently in PostgreSQL than in Arrow.

use std::fmt::{Display, LowerExp};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array, StringViewArray};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, DecimalType, Float32Type, Float64Type,
};
use datafusion::common::{Result, internal_err};

use super::numeric::{QUOTIENT_SCALE, for_each_row, scaled_quotient};
use super::time::print_time;
use super::{Function, as_given, define};
use crate::error::{out_of_range, raise};

pub const ALL: [&Function; 4] = [&ROUND_TO_BIGINT, &FLOAT_TO_DECIMAL, &TO_NUMERIC, &TO_TEXT];

/// A cast that fails instead of yielding NULL.
pub fn cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() })?)
}

/// Floats round half to even, and decimals half away from zero.
pub static ROUND_TO_BIGINT: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| match types {
        [DataType::Decimal128(..)] => Some(types.to_vec()),
        _ => Some(vec![DataType::Float64]),
    };
    define(
        "round_to_bigint",
        accepts,
        |_| Ok(DataType::Int64),
        |args, _| {
            let fit = |whole: i128| i64::try_from(whole).map_err(|_| raise(out_of_range("bigint")));
            let rounded: Int64Array = match args[0].as_primitive_opt::<Decimal128Type>() {
                Some(decimals) => {
                    let one = 10_i128.pow(decimals.scale().max(0).unsigned_abs().into());
                    let shift = -i32::from(decimals.scale().min(0));
                    for_each_row(args, |row| {
                        fit(scaled_quotient(decimals.value(row), shift, one)?)
                    })?
                }
                None => for_each_row(args, |row| {
                    match args[0].as_primitive::<Float64Type>().value(row) {
                        nan if nan.is_nan() => fit(i128::MAX),
                        float => fit(float.round_ties_even() as i128),
                    }
                })?,
            };
            Ok(Arc::new(rounded))
        },
    )
});

/// `float_to_decimal(value, like)` has the type of `like`.
pub static FLOAT_TO_DECIMAL: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| match types {
        [float, like @ DataType::Decimal128(..)] if float.is_floating() => {
            Some(vec![float.clone(), like.clone()])
        }
        _ => None,
    };
    define(
        "float_to_decimal",
        accepts,
        |types| Ok(types[1].clone()),
        |args, to| float_to_decimal(&args[0], to),
    )
});

/// Keeps the digits that a float of this width can be trusted for, so 2.675 stays 2.675.
fn float_to_decimal(floats: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let &DataType::Decimal128(precision, scale) = to else {
        return internal_err!("{to} is not a decimal");
    };
    let decimals = if floats.data_type() == &DataType::Float64 { 14 } else { 5 };
    let doubles = cast(floats, &DataType::Float64)?;
    let convert = |float: f64| {
        let text = format!("{float:.decimals$e}");
        let (digits, exponent) = text.split_once('e')?;
        let digits: i128 = digits.replace('.', "").parse().ok()?;
        let shift = exponent.parse::<i32>().ok()? - decimals as i32 + i32::from(scale);
        let divisor = 10_i128.pow(shift.clamp(-20, 0).unsigned_abs());
        let value = scaled_quotient(digits, shift.max(0), divisor).ok()?;
        Decimal128Type::is_valid_decimal_precision(value, precision).then_some(value)
    };
    let converted: Decimal128Array = for_each_row(std::slice::from_ref(&doubles), |row| {
        convert(doubles.as_primitive::<Float64Type>().value(row))
            .ok_or_else(|| raise(out_of_range("numeric value")))
    })?;
    Ok(Arc::new(converted.with_data_type(to.clone())))
}

/// A cast to `numeric` without a scale, which keeps the one that the value has.
pub static TO_NUMERIC: Function = LazyLock::new(|| {
    define(
        "to_numeric",
        as_given,
        |types| Ok(numeric_type(&types[0])),
        |args, _| as_numeric(&args[0]),
    )
});

fn numeric_type(of: &DataType) -> DataType {
    match of {
        decimal if decimal.is_decimal() => decimal.clone(),
        whole if whole.is_integer() => DataType::Decimal128(20, 0),
        _ => DataType::Decimal128(38, QUOTIENT_SCALE),
    }
}

pub fn as_numeric(values: &ArrayRef) -> Result<ArrayRef> {
    let to = numeric_type(values.data_type());
    if values.data_type().is_floating() { float_to_decimal(values, &to) } else { cast(values, &to) }
}

pub fn prints_differently(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Float32 | DataType::Float64) || data_type.is_temporal()
}

pub static TO_TEXT: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| {
        as_given(types).filter(|types| matches!(&types[..], [only] if prints_differently(only)))
    };
    define(
        "to_text",
        accepts,
        |_| Ok(DataType::Utf8View),
        |args, _| {
            let values = &args[0];
            let text: StringViewArray = match values.data_type() {
                DataType::Float32 => values
                    .as_primitive::<Float32Type>()
                    .iter()
                    .map(|v| Some(float_text(v?, 6)))
                    .collect(),
                DataType::Float64 => values
                    .as_primitive::<Float64Type>()
                    .iter()
                    .map(|v| Some(float_text(v?, 15)))
                    .collect(),
                _ => return print_time(values, None),
            };
            Ok(Arc::new(text))
        },
    )
});

/// The shortest digits that read back exactly, with an exponent from `10^digits` up.
fn float_text<F: Copy + Display + LowerExp>(value: F, digits: i32) -> String {
    let scientific = format!("{value:e}");
    match scientific
        .split_once('e')
        .and_then(|(mantissa, exponent)| Some((mantissa, exponent.parse::<i32>().ok()?)))
    {
        Some((_, exponent)) if (-4..digits).contains(&exponent) => value.to_string(),
        Some((mantissa, exponent)) => format!("{mantissa}e{exponent:+03}"),
        None => scientific.replace("inf", "Infinity"),
    }
}
