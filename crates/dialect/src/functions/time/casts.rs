//! Casts from and to dates, times and intervals. Constants and columns both come here.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, IntervalMonthDayNanoArray, ListArray,
    StringViewBuilder,
};
use datafusion::arrow::compute::nullif;
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit,
};
use datafusion::common::Result;
use pivotwell_calendar::{
    DAY, INFINITY, Interval, SECOND, Zone, checked_timestamp, date_from, days_of, is_infinite,
    micros_of, print, read_interval, read_time, read_timestamp, round_timestamp, timestamp_from,
};
use pivotwell_protocol::{Error, Result as Checked, SqlState};

use super::call::{in_arrow, interval_of, zone_named};
use super::{INTERVAL, Kind, TIME, type_name};
use crate::error::raise;
use crate::functions::conversion::cast;
use crate::functions::{Function, as_given, define};

pub const ALL: [&Function; 2] = [&CAST_TIME, &TRY_CAST_TIME];

/// `cast_time(value, like, zone, …)` has the type of `like`. With a fifth argument, it reads the day first.
pub static CAST_TIME: Function = LazyLock::new(|| {
    define("cast_time", as_given, type_of_like, |args, to| in_zone(args, to, false))
});

/// Yields NULL where [`CAST_TIME`] fails.
pub static TRY_CAST_TIME: Function = LazyLock::new(|| {
    define("try_cast_time", as_given, type_of_like, |args, to| in_zone(args, to, true))
});

fn type_of_like(types: &[DataType]) -> Result<DataType> {
    let missing =
        || raise(Error::new(SqlState::UNDEFINED_FUNCTION, "cast_time takes more arguments"));
    types.get(1).cloned().ok_or_else(missing)
}

fn in_zone(args: &[ArrayRef], to: &DataType, is_attempt: bool) -> Result<ArrayRef> {
    let zone = args.get(2).and_then(|zone| zone.as_string_view_opt()?.iter().next().flatten());
    let mut zone = zone_named(zone.unwrap_or("UTC"))?;
    zone.day_first = args.len() > 4;
    cast_time(&args[0], to, &zone, is_attempt)
}

pub fn cast_time(
    values: &ArrayRef,
    to: &DataType,
    zone: &Zone,
    is_attempt: bool,
) -> Result<ArrayRef> {
    if let (Some(lists), DataType::List(item)) = (values.as_list_opt::<i32>(), to) {
        let items = cast_time(lists.values(), item.data_type(), zone, is_attempt)?;
        let (offsets, nulls) = (lists.offsets().clone(), lists.nulls().cloned());
        return Ok(Arc::new(ListArray::try_new(item.clone(), offsets, items, nulls)?));
    }
    let rows = Rows { values, to, is_attempt };
    let (from, utc) = (values.data_type(), Zone::UTC);
    let zone_of = |kind| if kind == Kind::Instant { zone } else { &utc };
    match (Kind::of(from), Kind::of(to)) {
        _ if from.is_null() || from == to => cast(values, to),
        (Some(Kind::Text), Some(kind)) => rows.read(kind, zone),
        (_, Some(Kind::Text)) => cast(&print_time(values, Some(zone))?, to),
        (Some(Kind::Date), Some(Kind::Date)) | (Some(Kind::Time), Some(Kind::Time)) => {
            cast(values, to)
        }
        (Some(Kind::Date), Some(kind @ (Kind::Clock | Kind::Instant))) => {
            let days = days(values)?;
            let midnight =
                |days| checked_timestamp(0, zone_of(kind).instant_at(checked_timestamp(days, 0)?));
            rows.wholes(|row| in_unit(timestamp_from(days.value(row), midnight)?, 0, to))
        }
        (Some(own @ (Kind::Clock | Kind::Instant)), Some(kind))
            if matches!(kind, Kind::Date | Kind::Time | Kind::Clock | Kind::Instant) =>
        {
            let (ticks, per_second) = (wholes(values)?, ticks_a_second(from));
            let converted = rows.wholes(|row| {
                let (micros, nanoseconds) = in_micros(ticks.value(row), per_second);
                let clock = || zone_of(own).clock_at(micros);
                match kind {
                    Kind::Date if is_infinite(micros) => date_from(micros, |_| 0).map(i64::from),
                    Kind::Date => Ok(clock().div_euclid(DAY)),
                    Kind::Time => in_unit(clock().rem_euclid(DAY), 0, to),
                    _ if kind == own || is_infinite(micros) => in_unit(micros, nanoseconds, to),
                    _ => in_unit(
                        checked_timestamp(0, zone_of(kind).instant_at(clock()))?,
                        nanoseconds,
                        to,
                    ),
                }
            })?;
            let has_no_time = |ticks| is_infinite(in_micros(ticks, per_second).0);
            match kind {
                Kind::Time => {
                    Ok(nullif(&converted, &BooleanArray::from_unary(&ticks, has_no_time))?)
                }
                _ => Ok(converted),
            }
        }
        (Some(own @ (Kind::Time | Kind::Span)), Some(Kind::Time | Kind::Span)) => {
            if let DataType::Interval(_) = from {
                let spans = cast(values, &INTERVAL)?;
                let spans = spans.as_primitive::<IntervalMonthDayNanoType>();
                return rows.spans(|row| Ok(interval_of(spans.value(row))));
            }
            let (ticks, per_second) = (wholes(values)?, ticks_a_second(from));
            rows.spans(|row| match in_micros(ticks.value(row), per_second).0 {
                micros if own == Kind::Time => Ok(Interval { micros, ..Interval::default() }),
                micros => Ok(Interval::elapsed(micros)),
            })
        }
        _ => {
            let message = format!("cannot cast type {} to {}", type_name(from), type_name(to));
            Err(raise(Error::new(SqlState::CANNOT_COERCE, message)))
        }
    }
}

/// The integers that dates or times are held as.
fn wholes(values: &ArrayRef) -> Result<Int64Array> {
    let held = if values.data_type().primitive_width() == Some(4) {
        DataType::Int32
    } else {
        DataType::Int64
    };
    Ok(cast(&cast(values, &held)?, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

fn days(dates: &ArrayRef) -> Result<Int64Array> {
    Ok(cast(dates, &DataType::Date32)?.as_primitive::<Date32Type>().unary(days_of))
}

fn ticks_a_second(data_type: &DataType) -> i64 {
    use DataType::{Duration, Time32, Time64, Timestamp};
    match data_type {
        Timestamp(unit, _) | Time32(unit) | Time64(unit) | Duration(unit) => match unit {
            TimeUnit::Second => 1,
            TimeUnit::Millisecond => 1_000,
            TimeUnit::Microsecond => SECOND,
            TimeUnit::Nanosecond => 1_000 * SECOND,
        },
        _ => SECOND,
    }
}

/// With the nanoseconds that are left over.
#[inline]
fn in_micros(ticks: i64, per_second: i64) -> (i64, i64) {
    match per_second {
        SECOND => (ticks, 0),
        ..SECOND => {
            let farthest = ticks.signum() * (INFINITY - 1);
            (micros_of(ticks, SECOND / per_second).unwrap_or(farthest), 0)
        }
        _ => (ticks.div_euclid(1_000), ticks.rem_euclid(1_000)),
    }
}

#[inline]
fn in_unit(micros: i64, nanoseconds: i64, to: &DataType) -> Checked<i64> {
    match ticks_a_second(to) {
        SECOND => Ok(micros),
        per_second @ ..SECOND if is_infinite(micros) => Ok(micros / (SECOND / per_second)),
        per_second @ ..SECOND => {
            Ok(round_timestamp(micros, SECOND / per_second) / (SECOND / per_second))
        }
        _ => (i128::from(micros) * 1_000 + i128::from(nanoseconds)).try_into().map_err(|_| {
            Error::new(SqlState::DATETIME_FIELD_OVERFLOW, "timestamp out of range for nanoseconds")
        }),
    }
}

struct Rows<'a> {
    values: &'a ArrayRef,
    to: &'a DataType,
    is_attempt: bool,
}

impl Rows<'_> {
    fn each<T>(
        &self,
        convert: impl Fn(usize) -> Checked<T>,
    ) -> impl Iterator<Item = Result<Option<T>>> {
        let nulls = self.values.logical_nulls();
        (0..self.values.len()).map(move |row| {
            let is_known = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            match is_known.then(|| convert(row)).transpose() {
                Err(_) if self.is_attempt => Ok(None),
                converted => converted.map_err(raise),
            }
        })
    }

    fn wholes(&self, convert: impl Fn(usize) -> Checked<i64>) -> Result<ArrayRef> {
        let mut values: ArrayRef = Arc::new(self.each(convert).collect::<Result<Int64Array>>()?);
        if Kind::of(self.to) == Some(Kind::Date) || self.to.primitive_width() == Some(4) {
            values = cast(&values, &DataType::Int32)?;
        }
        if *self.to == DataType::Date64 {
            values = cast(&values, &DataType::Date32)?;
        }
        cast(&values, self.to)
    }

    /// An interval gives a time its hours within a day, and a file's duration its whole length.
    fn spans(&self, span: impl Fn(usize) -> Checked<Interval>) -> Result<ArrayRef> {
        match self.to {
            DataType::Interval(_) => {
                let spans = self.each(|row| in_arrow(span(row)?));
                cast(
                    &(Arc::new(spans.collect::<Result<IntervalMonthDayNanoArray>>()?) as _),
                    self.to,
                )
            }
            DataType::Duration(_) => self.wholes(|row| match span(row)? {
                span @ Interval { months: 0, .. } => {
                    in_unit(Interval::new(0, 0, span.length())?.micros, 0, self.to)
                }
                _ => Err(Error::unsupported("writing an interval with months as a duration")),
            }),
            _ => self.wholes(|row| in_unit(span(row)?.micros.rem_euclid(DAY), 0, self.to)),
        }
    }

    fn read(&self, kind: Kind, zone: &Zone) -> Result<ArrayRef> {
        let texts = cast(self.values, &DataType::Utf8View)?;
        let (texts, to) = (texts.as_string_view(), self.to);
        let written = |row| read_timestamp(texts.value(row), kind.name(), zone.day_first);
        match kind {
            Kind::Span => self.spans(|row| read_interval(texts.value(row), None)),
            Kind::Time => self.wholes(|row| in_unit(read_time(texts.value(row))?, 0, to)),
            Kind::Date => self.wholes(|row| written(row)?.date().map(i64::from)),
            _ => self.wholes(|row| {
                let written = written(row)?;
                let micros =
                    if kind == Kind::Instant { written.instant(zone) } else { written.clock() };
                in_unit(micros?, written.nanoseconds, to)
            }),
        }
    }
}

/// Without a zone, an instant is shown in the one that its type names.
pub fn print_time(values: &ArrayRef, zone: Option<&Zone>) -> Result<ArrayRef> {
    type Write = Box<dyn Fn(usize, &mut Vec<u8>)>;
    let write: Write = match values.data_type() {
        from @ DataType::Timestamp(_, tag) => {
            let own = tag
                .as_deref()
                .map(|tag| zone.cloned().or(Zone::from_arrow(tag)).unwrap_or_default());
            let (ticks, per_second) = (wholes(values)?, ticks_a_second(from));
            Box::new(move |row, out| {
                print::timestamp(in_micros(ticks.value(row), per_second).0, own.as_ref(), out)
            })
        }
        DataType::Date32 | DataType::Date64 => {
            let days = days(values)?;
            Box::new(move |row, out| print::date(days.value(row), out))
        }
        DataType::Time32(_) | DataType::Time64(_) => {
            let times = cast(&cast(values, &TIME)?, &DataType::Time64(TimeUnit::Microsecond))?;
            let times = times.as_primitive::<Time64MicrosecondType>().clone();
            Box::new(move |row, out| print::time(times.value(row).unsigned_abs(), out))
        }
        _ => {
            let spans = cast_time(values, &INTERVAL, &Zone::UTC, false)?;
            let spans = spans.as_primitive::<IntervalMonthDayNanoType>().clone();
            Box::new(move |row, out| print::interval(interval_of(spans.value(row)), out))
        }
    };
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(values.len()), vec![]);
    for row in 0..values.len() {
        text.clear();
        let known = values.is_valid(row).then(|| write(row, &mut text));
        texts.append_option(known.map(|()| String::from_utf8_lossy(&text)));
    }
    Ok(Arc::new(texts.finish()))
}
