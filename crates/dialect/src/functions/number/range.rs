//! The key of a `RANGE` frame over numbers that 128 bits cannot hold.
//!
//! DataFusion gives a frame's offsets the type of its key, and takes only numbers and texts for that. So
//! this key is a text that sorts as the number does and ends in its digits, and the offsets stay as written.

use std::sync::LazyLock;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewArray, StringViewArray};
use datafusion::common::Result;

use super::{Number, Numbers, numeric_keys, plain_numerics};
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
                Ok(Some(format!("{} {}", hex(keys.value(row.at)), numbers.get(row.at)?.trimmed())))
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
    let (sign, shift) =
        (Number::whole(sign), read_number(offset)?.times(&Number::whole(direction)));
    let moved = |key: &str| {
        let digits = key.rsplit(' ').next().unwrap_or(key);
        Ok(read_number(digits)?.times(&sign).plus(shift.clone()))
    };
    let keys = cast(keys, &TEXT)?;
    numeric_keys(&plain_numerics(keys.as_string_view().iter().map(|it| it.map(moved).transpose()))?)
}
