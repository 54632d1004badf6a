//! Refuses `infinity` and `-infinity`, which DuckDB writes as the greatest integer and its negation.
//!
//! In nanoseconds those are times of 2262 and 1677, and pandas means them so.

use arrow::array::{Array, ArrayData, ArrayRef};
use arrow::datatypes::{ArrowNativeType, DataType, TimeUnit};
use pivotwell_protocol::Error;

/// The `values` may be in their stored form.
pub(super) fn refuse(values: &ArrayRef, name: &str, location: &str) -> Result<(), Error> {
    if !may_hold(values.data_type()) || !holds(&values.to_data()) {
        return Ok(());
    }
    let what = format!("an infinite date or timestamp in column \"{name}\" of {location}");
    Err(Error::unsupported(what).with_hint("Write NULL or a far date in its place."))
}

fn may_hold(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => may_hold(values),
        other => other.is_temporal() || other.is_nested(),
    }
}

fn holds(data: &ArrayData) -> bool {
    match data.data_type() {
        DataType::Date32 => has_either(data, i32::MAX, -i32::MAX),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => false,
        DataType::Timestamp(..) => has_either(data, i64::MAX, -i64::MAX),
        _ => data.child_data().iter().any(holds),
    }
}

/// The first pass has no branch, and so is vectorized.
fn has_either<T: ArrowNativeType>(data: &ArrayData, one: T, other: T) -> bool {
    let values = &data.buffer::<T>(0)[..data.len()];
    let is_either = |value: T| (value == one) | (value == other);
    values.iter().fold(false, |found, &value| found | is_either(value))
        && values.iter().enumerate().any(|(at, &value)| is_either(value) && data.is_valid(at))
}
