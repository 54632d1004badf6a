//! Casts that round or print differently in PostgreSQL than in Arrow.

use std::fmt::{Display, LowerExp};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use datafusion::common::Result;

use super::decimal::{Decimal, UNCONSTRAINED};
use super::time::print_time;
use super::{Function, as_given, define};

pub const ALL: [&Function; 1] = [&TO_TEXT];

/// A cast that fails instead of yielding NULL.
pub fn cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() })?)
}

pub fn prints_differently(data_type: &DataType) -> bool {
    data_type.is_temporal()
        || [DataType::Float32, DataType::Float64, UNCONSTRAINED].contains(data_type)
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
                &DataType::Decimal128(_, scale) => {
                    let print =
                        |digits| Decimal { digits, scale: scale.into() }.trimmed().to_string();
                    values.as_primitive::<Decimal128Type>().iter().map(|v| v.map(print)).collect()
                }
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
