//! `infinity` and `-infinity`, which come after and before every date and timestamp.
//!
//! They are held as the greatest integer and its negation, as DuckDB holds them, so they sort, group and join
//! as any other value. In seconds and milliseconds they are what that count of microseconds is cut to, since
//! DataFusion cuts a constant to the unit of the column that it is compared with. Nanoseconds have none.

use pivotwell_protocol::Result;

use crate::{checked_date, out_of_range};

/// In days, and in microseconds.
pub const INFINITY: i64 = i64::MAX;

#[inline]
pub fn is_infinite(moment: i64) -> bool {
    moment.unsigned_abs() == INFINITY.unsigned_abs()
}

/// The days of a date as it is held.
#[inline]
pub fn days_of(date: i32) -> i64 {
    match date.unsigned_abs() == i32::MAX.unsigned_abs() {
        true => i64::from(date.signum()) * INFINITY,
        false => date.into(),
    }
}

/// The microseconds of a timestamp that is held in units of `tick` microseconds.
#[inline]
pub fn micros_of(ticks: i64, tick: i64) -> Result<i64> {
    match ticks.unsigned_abs() == (INFINITY / tick).unsigned_abs() {
        true => Ok(ticks.signum() * INFINITY),
        false => ticks.checked_mul(tick).ok_or_else(|| out_of_range("timestamp")),
    }
}

/// The date that is computed from a moment. An infinite one stays as it is.
#[inline]
pub fn date_from(moment: i64, days: impl FnOnce(i64) -> i64) -> Result<i32> {
    match is_infinite(moment) {
        true => Ok(moment.signum() as i32 * i32::MAX),
        false => checked_date(days(moment)),
    }
}

/// The same for a timestamp.
#[inline]
pub fn timestamp_from(moment: i64, ticks: impl FnOnce(i64) -> Result<i64>) -> Result<i64> {
    if is_infinite(moment) { Ok(moment) } else { ticks(moment) }
}

/// For what has no infinite result, such as a difference.
#[inline]
pub fn finite(moment: i64) -> Result<i64> {
    if is_infinite(moment) { Err(out_of_range("infinite date or timestamp")) } else { Ok(moment) }
}
