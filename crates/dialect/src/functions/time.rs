//! Intervals and time zones.

use std::sync::{Arc, LazyLock};

use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, TimeDelta, TimeZone};
use datafusion::arrow::array::timezone::Tz;
use datafusion::arrow::array::{
    ArrayRef, AsArray, Decimal128Array, IntervalMonthDayNanoArray, TimestampMicrosecondArray,
};
use datafusion::arrow::datatypes::{
    DataType, DurationMicrosecondType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    IntervalUnit, TimeUnit, TimestampMicrosecondType,
};
use datafusion::common::Result;
use pivotwell_protocol::{Error, SqlState};

use super::conversion::cast;
use super::numeric::for_each_row;
use super::{Function, as_given, define};
use crate::error::{division_by_zero, raise};
use crate::session::UTC;

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
const NANOSECONDS_A_DAY: i64 = 86_400_000_000_000;
const DAYS_A_MONTH: i32 = 30;

pub const ALL: [&Function; 8] = [
    &INTERVAL_SPAN,
    &JUSTIFY_HOURS,
    &JUSTIFY_DAYS,
    &JUSTIFY_INTERVAL,
    &SCALE_INTERVAL,
    &AGE,
    &TIMEZONE,
    &MAKE_TIMESTAMP,
];

pub fn out_of_range() -> datafusion::common::DataFusionError {
    raise(Error::new(SqlState::DATETIME_FIELD_OVERFLOW, "date/time value out of range"))
}

/// The difference of two timestamps counts whole days as days.
pub fn as_interval(spans: &ArrayRef) -> Result<ArrayRef> {
    if !matches!(spans.data_type(), DataType::Duration(_)) {
        return cast(spans, &INTERVAL);
    }
    let spans = cast(spans, &DataType::Duration(TimeUnit::Microsecond))?;
    let in_days = |microseconds: i64| {
        let a_day = NANOSECONDS_A_DAY / 1_000;
        IntervalMonthDayNano::new(0, (microseconds / a_day) as i32, microseconds % a_day * 1_000)
    };
    Ok(Arc::new(
        spans
            .as_primitive::<DurationMicrosecondType>()
            .unary::<_, IntervalMonthDayNanoType>(in_days),
    ))
}

/// Dates or timestamps, as the clock in UTC shows them.
pub fn moments(values: &ArrayRef) -> Result<Vec<Option<NaiveDateTime>>> {
    let values = cast(values, &TIMESTAMP)?;
    let moment =
        |microseconds| DateTime::from_timestamp_micros(microseconds).ok_or_else(out_of_range);
    let values = values.as_primitive::<TimestampMicrosecondType>().iter();
    values.map(|value| value.map(|value| Ok(moment(value)?.naive_utc())).transpose()).collect()
}

fn map_intervals<T: datafusion::arrow::datatypes::ArrowPrimitiveType>(
    args: &[ArrayRef],
    compute: impl Fn(IntervalMonthDayNano, usize) -> Result<T::Native>,
) -> Result<datafusion::arrow::array::PrimitiveArray<T>> {
    let intervals = as_interval(&args[0])?;
    let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
    for_each_row(args, |row| compute(intervals.value(row), row))
}

/// What intervals are compared by: their nanoseconds, at 30 days a month and 24 hours a day.
pub static INTERVAL_SPAN: Function = LazyLock::new(|| {
    define(
        "interval_span",
        as_given,
        |_| Ok(DataType::Decimal128(38, 0)),
        |args, to| {
            let spans: Decimal128Array = map_intervals(args, |interval, _| {
                Ok(total_days(interval) * i128::from(NANOSECONDS_A_DAY)
                    + i128::from(interval.nanoseconds))
            })?;
            Ok(Arc::new(spans.with_data_type(to.clone())))
        },
    )
});

pub static JUSTIFY_HOURS: Function = LazyLock::new(|| {
    define(
        "justify_hours",
        as_given,
        |_| Ok(INTERVAL),
        |args, _| {
            let justified: IntervalMonthDayNanoArray = map_intervals(args, |interval, _| {
                let a_day = i128::from(NANOSECONDS_A_DAY);
                let total = i128::from(interval.days) * a_day + i128::from(interval.nanoseconds);
                let days = i32::try_from(total / a_day).map_err(|_| out_of_range())?;
                Ok(IntervalMonthDayNano::new(interval.months, days, (total % a_day) as i64))
            })?;
            Ok(Arc::new(justified))
        },
    )
});

static JUSTIFY_DAYS: Function = LazyLock::new(|| {
    define(
        "justify_days",
        as_given,
        |_| Ok(INTERVAL),
        |args, _| {
            let justified: IntervalMonthDayNanoArray = map_intervals(args, |interval, _| {
                in_months(total_days(interval), interval.nanoseconds)
            })?;
            Ok(Arc::new(justified))
        },
    )
});

static JUSTIFY_INTERVAL: Function = LazyLock::new(|| {
    define(
        "justify_interval",
        as_given,
        |_| Ok(INTERVAL),
        |args, _| {
            let justified: IntervalMonthDayNanoArray = map_intervals(args, |interval, _| {
                let a_day = i128::from(NANOSECONDS_A_DAY);
                let total = total_days(interval) * a_day + i128::from(interval.nanoseconds);
                in_months(total / a_day, (total % a_day) as i64)
            })?;
            Ok(Arc::new(justified))
        },
    )
});

fn total_days(interval: IntervalMonthDayNano) -> i128 {
    i128::from(interval.months) * i128::from(DAYS_A_MONTH) + i128::from(interval.days)
}

fn in_months(days: i128, nanoseconds: i64) -> Result<IntervalMonthDayNano> {
    let a_month = i128::from(DAYS_A_MONTH);
    let months = i32::try_from(days / a_month).map_err(|_| out_of_range())?;
    Ok(IntervalMonthDayNano::new(months, (days % a_month) as i32, nanoseconds))
}

/// `scale_interval(interval, times, over)`. Fractions of a month become days, and of a day, time.
pub static SCALE_INTERVAL: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| {
        Some(vec![types.first()?.clone(), DataType::Float64, DataType::Float64])
    };
    define(
        "scale_interval",
        accepts,
        |_| Ok(INTERVAL),
        |args, _| {
            let scaled: IntervalMonthDayNanoArray = map_intervals(args, |interval, row| {
                let [times, over] =
                    [1, 2].map(|at| args[at].as_primitive::<Float64Type>().value(row));
                if over == 0.0 {
                    return Err(raise(division_by_zero()));
                }
                let months = f64::from(interval.months) * times / over;
                let carried_days = (months.fract() * f64::from(DAYS_A_MONTH) * 1e6).round() / 1e6;
                let days = f64::from(interval.days) * times / over + carried_days;
                let nanoseconds = interval.nanoseconds as f64 * times / over
                    + days.fract() * NANOSECONDS_A_DAY as f64;
                if !(months.abs().max(days.abs()) <= i32::MAX.into()
                    && nanoseconds.abs() < i64::MAX as f64)
                {
                    return Err(out_of_range());
                }
                Ok(IntervalMonthDayNano::new(
                    months as i32,
                    days as i32,
                    (nanoseconds / 1e3).round() as i64 * 1_000,
                ))
            })?;
            Ok(Arc::new(scaled))
        },
    )
});

static AGE: Function = LazyLock::new(|| {
    define(
        "age",
        |_| Some(vec![TIMESTAMP; 2]),
        |_| Ok(INTERVAL),
        |args, _| {
            let pairs = moments(&args[0])?.into_iter().zip(moments(&args[1])?);
            let ages: IntervalMonthDayNanoArray = pairs
                .map(|(now, since)| now.zip(since))
                .map(|pair| {
                    pair.map(|(now, since)| {
                        if now < since { age(since, now).wrapping_neg() } else { age(now, since) }
                    })
                })
                .collect();
            Ok(Arc::new(ages))
        },
    )
});

/// Subtracts field by field, and borrows from the month that `earlier` is in.
fn age(later: NaiveDateTime, earlier: NaiveDateTime) -> IntervalMonthDayNano {
    let time = (later.time() - earlier.time()).num_nanoseconds().unwrap_or(0);
    let days = later.day() as i32 - earlier.day() as i32 - i32::from(time < 0);
    let months =
        12 * (later.year() - earlier.year()) + later.month() as i32 - earlier.month() as i32;
    let days_in_month = i32::from(earlier.num_days_in_month());
    IntervalMonthDayNano::new(
        months - i32::from(days < 0),
        days.rem_euclid(days_in_month),
        time.rem_euclid(NANOSECONDS_A_DAY),
    )
}

/// `AT TIME ZONE`: the clock in a zone at an instant, or the instant at which it shows a time.
static TIMEZONE: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| match types {
        [_, DataType::Timestamp(_, None)] => Some(vec![DataType::Utf8View, TIMESTAMP]),
        _ => Some(vec![
            DataType::Utf8View,
            DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
        ]),
    };
    let returns = |types: &[DataType]| {
        Ok(DataType::Timestamp(TimeUnit::Microsecond, (types[1] == TIMESTAMP).then(|| UTC.into())))
    };
    define("timezone", accepts, returns, |args, to| {
        let (zones, moments) = (args[0].as_string_view(), moments(&args[1])?);
        let converted: TimestampMicrosecondArray = for_each_row(args, |row| {
            let (zone, moment) = (zone(zones.value(row))?, moments[row].unwrap_or_default());
            let converted = match *to == TIMESTAMP {
                true => zone.from_utc_datetime(&moment).naive_local(),
                false => instant_of(moment, zone).ok_or_else(out_of_range)?,
            };
            Ok(converted.and_utc().timestamp_micros())
        })?;
        Ok(Arc::new(converted.with_data_type(to.clone())))
    })
});

fn zone(name: &str) -> Result<Tz> {
    let unknown = || {
        Error::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("time zone \"{name}\" not recognized"),
        )
    };
    name.parse().or_else(|_| name.to_uppercase().parse()).map_err(|_| raise(unknown()))
}

/// A time that the clocks repeat is the later one. One that they skip has the offset from before.
fn instant_of(clock: NaiveDateTime, zone: Tz) -> Option<NaiveDateTime> {
    let at = |clock| zone.from_local_datetime(&clock).latest().map(|instant| instant.naive_utc());
    at(clock).or_else(|| {
        at(clock.checked_sub_signed(TimeDelta::days(1))?)?.checked_add_signed(TimeDelta::days(1))
    })
}

static MAKE_TIMESTAMP: Function = LazyLock::new(|| {
    define(
        "make_timestamp",
        |_| Some(vec![DataType::Float64; 6]),
        |_| Ok(TIMESTAMP),
        |args, _| {
            let made: TimestampMicrosecondArray =
                for_each_row(args, |row| {
                    let field = |at: usize| args[at].as_primitive::<Float64Type>().value(row);
                    let whole = |at| u32::try_from(field(at) as i64).ok();
                    let minute =
                        || {
                            NaiveDate::from_ymd_opt(field(0) as i32, whole(1)?, whole(2)?)?
                                .and_hms_opt(whole(3)?, whole(4)?, 0)
                        };
                    let minute = minute()
                        .filter(|_| (0.0..=60.0).contains(&field(5)))
                        .ok_or_else(out_of_range)?;
                    Ok(minute.and_utc().timestamp_micros() + (field(5) * 1e6).round() as i64)
                })?;
            Ok(Arc::new(made))
        },
    )
});
