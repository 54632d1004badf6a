//! Refuses what a file calls a date or a time, and is none.
//!
//! DuckDB writes `infinity` and `-infinity` as the greatest integer and its negation. In nanoseconds
//! those are also times of 2262 and 1677, and pandas means them so, so there the writer decides.
//! Other writers may mean a far date, so only in a stored table are they taken for infinite, and below a
//! view that hides rows, where the error would tell of a hidden one.
//! fastparquet writes a length of time as a time of day, which may then lie outside the day.

use arrow::array::{Array, ArrayData, ArrayRef};
use arrow::datatypes::{ArrowNativeType, DataType, TimeUnit};
use pivotwell_protocol::{Error, SqlState};

use super::files::OpenFile;
use super::julian::in_a_day;
use crate::footer::is_written_by;
use pivotwell_operators::kernels::micros_a_tick;

/// The `values` of a column that is `wanted` in some type may be in their stored form.
pub(super) fn refuse(
    values: &ArrayRef,
    wanted: &DataType,
    name: &str,
    file: &OpenFile,
) -> Result<(), Error> {
    if !may_hold(values.data_type()) {
        return Ok(());
    }
    let (data, location) = (values.to_data(), &file.handle.file().location);
    let is_by_duckdb = is_written_by(file.footer.metadata().file_metadata(), "DuckDB");
    let is_refused = |kind: &DataType| match kind {
        DataType::Timestamp(TimeUnit::Nanosecond, _) => is_by_duckdb,
        // A plan holds these as DuckDB writes them.
        DataType::Date32 | DataType::Timestamp(TimeUnit::Microsecond, _) => {
            !file.binding.stored.admits_infinity
        }
        _ => true,
    };
    if file.handle.file().stored.is_none() && has_infinity(&data, &is_refused) {
        let what = format!("an infinite date or timestamp in column \"{name}\" of {location}");
        return Err(Error::unsupported(what).with_hint("Write NULL or a far date in its place."));
    }
    if !holds_lengths(wanted) && leaves_the_day(&data) {
        let message = format!("column \"{name}\" of {location} has a time outside the day");
        return Err(Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
            .with_hint("If it is a length of time, declare the column as INTERVAL."));
    }
    Ok(())
}

fn holds_lengths(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => holds_lengths(item.data_type()),
        other => matches!(other, DataType::Interval(_)) || other.is_integer(),
    }
}

fn may_hold(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => may_hold(values),
        other => other.is_temporal() || other.is_nested(),
    }
}

/// Arrow and Parquet have no infinity, and their readers would take it for a far date.
pub fn refuse_to_export(values: &ArrayRef) -> Result<(), Error> {
    let can_be = |kind: &DataType| !matches!(kind, DataType::Timestamp(TimeUnit::Nanosecond, _));
    if may_hold(values.data_type()) && has_infinity(&values.to_data(), &can_be) {
        return Err(Error::unsupported("giving an infinite date or timestamp as Arrow or Parquet")
            .with_hint("Cast it to text, or select it only where isfinite() of it is true."));
    }
    Ok(())
}

/// Among the dates and timestamps whose type `counts`.
fn has_infinity(data: &ArrayData, counts: &dyn Fn(&DataType) -> bool) -> bool {
    match data.data_type() {
        own if own.is_temporal() && !counts(own) => false,
        DataType::Date32 => has(data, |day: i32| (day == i32::MAX) | (day == -i32::MAX)),
        own @ DataType::Timestamp(..) => {
            let [duckdbs, ours] = [i64::MAX, i64::MAX / micros_a_tick(own)].map(i64::unsigned_abs);
            has(data, |at: i64| (at.unsigned_abs() == duckdbs) | (at.unsigned_abs() == ours))
        }
        _ => data.child_data().iter().any(|part| has_infinity(part, counts)),
    }
}

/// `24:00` is a time.
fn leaves_the_day(data: &ArrayData) -> bool {
    match *data.data_type() {
        DataType::Time32(unit) => has(data, |at: i32| !(0..=in_a_day(unit)).contains(&at.into())),
        DataType::Time64(unit) => has(data, |at: i64| !(0..=in_a_day(unit)).contains(&at)),
        _ => data.child_data().iter().any(leaves_the_day),
    }
}

/// The first pass has no branch, and so is vectorized.
fn has<T: ArrowNativeType>(data: &ArrayData, is_it: impl Fn(T) -> bool) -> bool {
    let values = &data.buffer::<T>(0)[..data.len()];
    values.iter().fold(false, |found, &value| found | is_it(value))
        && values.iter().enumerate().any(|(at, &value)| is_it(value) && data.is_valid(at))
}
