//! Casts that round or print differently in PostgreSQL than in Arrow.

use std::fmt::LowerExp;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::Result;

use super::decimal::Decimal;
use super::number::{is_plain_numeric, numeric_texts};
use super::time::print_time;
use super::{Function, as_given, define};

pub const ALL: [&Function; 1] = [&TO_TEXT];

/// A cast that fails instead of yielding NULL.
pub fn cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() })?)
}

pub fn prints_differently(data_type: &DataType) -> bool {
    data_type.is_temporal()
        || is_plain_numeric(data_type)
        || [DataType::Float32, DataType::Float64].contains(data_type)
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
                plain if is_plain_numeric(plain) => (&numeric_texts(values)?).into(),
                _ => return print_time(values, None),
            };
            Ok(Arc::new(text))
        },
    )
});

/// The shortest digits that read back exactly, with an exponent from `10^plain` up.
pub fn float_text<F: ryu::Float + LowerExp + Into<f64>>(value: F, plain: i32) -> String {
    let sign = if value.into().is_sign_negative() { "-" } else { "" };
    let Some(mut shortest) = shortest(value) else {
        return if value.into().is_nan() { "NaN".into() } else { format!("{sign}Infinity") };
    };
    shortest.digits = shortest.digits.abs();
    let exponent = shortest.length() - 1 - shortest.scale;
    if shortest.digits == 0 || (-4..plain).contains(&exponent) {
        let zeros = "0".repeat(shortest.scale.min(0).unsigned_abs() as usize);
        return format!("{sign}{}{zeros}", shortest.trimmed());
    }
    let mantissa = Decimal { scale: shortest.length() - 1, ..shortest }.trimmed();
    format!("{sign}{mantissa}e{exponent:+03}")
}

/// Digits that lie just halfway to the next float read back right only by a tie, so PostgreSQL
/// prints more. Only a float that skips integers has such digits.
fn shortest<F: ryu::Float + LowerExp + Into<f64>>(value: F) -> Option<Decimal> {
    let read = |text: &str| Decimal::parse(text).map(|read| read.value);
    let shortest = read(ryu::Buffer::new().format(value))?;
    let bits = if size_of::<F>() == 4 { f32::MANTISSA_DIGITS } else { f64::MANTISSA_DIGITS };
    let exact = value.into().abs() as u128;
    let half_gap = (1_u128 << (u128::BITS - exact.leading_zeros()).saturating_sub(bits)) / 2;
    let is_halfway = |digits: &Decimal| {
        half_gap > 0
            && digits.digits_at(0).is_ok_and(|it| it.unsigned_abs().abs_diff(exact) >= half_gap)
    };
    let longer =
        (1..=f64::DIGITS as usize + 1).filter_map(|places| read(&format!("{value:.places$e}")));
    std::iter::once(shortest).chain(longer).find(|digits| !is_halfway(digits)).or(Some(shortest))
}
