//! The key of a `RANGE` frame over numbers that 128 bits cannot hold.
//!
//! DataFusion gives a frame's offsets the type of its key, and takes only numbers and texts for that. So
//! this key is a text that sorts as the number does and ends in its digits, and the offsets stay as written.

use std::sync::LazyLock;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewArray, StringViewArray};
use datafusion::common::Result;

use super::{Extended, Number, Numbers, numeric_keys, plain_numerics};
use crate::functions::arguments::{TEXT, strictly};
use crate::functions::bytes::hex;
use crate::functions::casts::read_number;
use crate::functions::conversion::cast;
use crate::functions::{Function, as_given, define};

/// Of a plain `numeric`.
pub static RANGE_KEY: Function = LazyLock::new(|| {
    define(
        "__range_key",
        as_given,
        |_| Ok(TEXT),
        |args, _| {
            let (keys, numbers) = (numeric_keys(&args[0])?, Numbers::of(&args[0])?);
            strictly::<StringViewArray, _>(args, |row| {
                let value = match numbers.extended(row.at)? {
                    Extended::Finite(number) => number.trimmed().into(),
                    special => special,
                };
                Ok(Some(format!("{} {value}", hex(keys.value(row.at)))))
            })
        },
    )
});

/// Bytes that compare as `sign * key + direction * offset` does.
pub fn moved_range_keys(
    keys: &ArrayRef,
    sign: i128,
    direction: i128,
    offset: &str,
) -> Result<BinaryViewArray> {
    let shift = read_number(offset)?.times(&Number::whole(direction));
    let moved = |key: &str| {
        let digits = key.rsplit(' ').next().unwrap_or(key);
        Ok(match Extended::special(digits) {
            Some(special) => Extended::Special(special * sign as f64),
            None => read_number(digits)?.times(&Number::whole(sign)).plus(shift.clone()).into(),
        })
    };
    let keys = cast(keys, &TEXT)?;
    let keys = keys.as_string_view();
    let moved = numeric_keys(&plain_numerics(keys.iter().map(|it| it.map(moved).transpose()))?)?;
    // NaN has no negation, so in descending order it is put below all others.
    let is_first = |key: Option<&str>| sign < 0 && key.is_some_and(|it| it.ends_with("NaN"));
    Ok(keys
        .iter()
        .zip(&moved)
        .map(|(key, own)| if is_first(key) { Some(&[0][..]) } else { own })
        .collect())
}
