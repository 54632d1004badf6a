//! Refuses what a file calls a date or a time, and is none.
//!
//! DuckDB writes `infinity` and `-infinity` as the greatest integer and its negation. In nanoseconds
//! those are also times of 2262 and 1677, and pandas means them so, so there the writer decides.
//! Other writers may mean a far date, so only in a stored table are they taken for infinite.
//! fastparquet writes a length of time as a time of day, which may then lie outside the day.

use std::ops::Range;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, DataType, TimeUnit};
use pivotwell_protocol::{Error, SqlState};

use super::files::OpenFile;
use super::julian::{FIRST_DAY_OF_STANDARD_ZONES, in_a_day};
use crate::footer::is_written_by;
use pivotwell_operators::kernels::micros_a_tick;

/// The values of a date or a time, in its own unit, that a scan accepts from any writer.
pub fn never_refused(data_type: &DataType) -> Option<Range<i64>> {
    Some(match *data_type {
        DataType::Date32 => (1 - i32::MAX).into()..i32::MAX.into(),
        DataType::Time32(unit) | DataType::Time64(unit) => 0..in_a_day(unit) + 1,
        DataType::Timestamp(unit, _) => {
            FIRST_DAY_OF_STANDARD_ZONES * in_a_day(unit)..i64::MAX / micros_a_tick(data_type)
        }
        _ => return None,
    })
}

/// The `values` of a column that is `wanted` in some type may be in their stored form.
pub(super) fn refuse(
    values: &ArrayRef,
    wanted: &DataType,
    name: &str,
    file: &OpenFile,
) -> Result<(), Error> {
    refuse_any(values, wanted, name, file).or_else(|error| {
        // A dictionary also has the values of rows that are not read.
        let coded = values.as_any_dictionary_opt().ok_or(error)?;
        let own = take(coded.values(), coded.keys(), None).map_err(Error::internal)?;
        refuse_any(&own, wanted, name, file)
    })
}

fn refuse_any(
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
    if file.handle.file().stored.is_none() && has_infinity(&data, is_by_duckdb) {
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
    if may_hold(values.data_type()) && has_infinity(&values.to_data(), false) {
        return Err(Error::unsupported("giving an infinite date or timestamp as Arrow or Parquet")
            .with_hint("Cast it to text, or select it only where isfinite() of it is true."));
    }
    Ok(())
}

fn has_infinity(data: &ArrayData, is_by_duckdb: bool) -> bool {
    match data.data_type() {
        DataType::Date32 => has(data, |day: i32| (day == i32::MAX) | (day == -i32::MAX)),
        DataType::Timestamp(TimeUnit::Nanosecond, _) if !is_by_duckdb => false,
        own @ DataType::Timestamp(..) => {
            let [duckdbs, ours] = [i64::MAX, i64::MAX / micros_a_tick(own)].map(i64::unsigned_abs);
            has(data, |at: i64| (at.unsigned_abs() == duckdbs) | (at.unsigned_abs() == ours))
        }
        _ => data.child_data().iter().any(|part| has_infinity(part, is_by_duckdb)),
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
