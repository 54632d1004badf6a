//! What each function takes and gives. Of two overloads that fit equally well, the first is meant.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, ListArray, TimestampMicrosecondArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{ArrowNativeType, Field};
use datafusion::common::Result;
use pivotwell_calendar::{
    Civil, DAY, HOUR, INFINITY, Interval, MINUTE, SECOND, Template, Zone, checked_timestamp,
    date_from, finite, make_date, make_time, read_timestamp, timestamp_from,
};
use pivotwell_protocol::{Error, Result as Checked, SqlState};

use super::Kind::{self, *};
use super::Overload;
use super::call::Call;
use super::fields::{date_part, date_trunc, extract};
use super::{percent, units};
use crate::error::raise;

const fn of(
    name: &'static str,
    takes: &'static [Kind],
    gives: Kind,
    kernel: fn(&Call) -> Result<ArrayRef>,
) -> Overload {
    Overload { name, takes, gives, kernel }
}

#[rustfmt::skip]
pub const OVERLOADS: &[Overload] = &[
    of("time_add", &[Span, Span], Span, add_spans::<1>),
    of("time_add", &[Date, Int], Date, add_days::<1>),
    of("time_add", &[Int, Date], Date, add_days::<1>),
    of("time_add", &[Time, Span], Time, shift::<1>),
    of("time_add", &[Span, Time], Time, shift::<1>),
    of("time_add", &[Date, Time], Clock, at_time),
    of("time_add", &[Time, Date], Clock, at_time),
    of("time_add", &[Date, Span], Clock, shift::<1>),
    of("time_add", &[Span, Date], Clock, shift::<1>),
    of("time_add", &[Clock, Span], Clock, shift::<1>),
    of("time_add", &[Span, Clock], Clock, shift::<1>),
    of("time_add", &[Instant, Span], Instant, shift::<1>),
    of("time_add", &[Span, Instant], Instant, shift::<1>),
    of("time_subtract", &[Span, Span], Span, add_spans::<-1>),
    of("time_subtract", &[Date, Date], Int, days_between),
    of("time_subtract", &[Time, Time], Span, time_between),
    of("time_subtract", &[Clock, Clock], Span, time_between),
    of("time_subtract", &[Instant, Instant], Span, time_between),
    of("time_subtract", &[Date, Int], Date, add_days::<-1>),
    of("time_subtract", &[Time, Span], Time, shift::<-1>),
    of("time_subtract", &[Date, Span], Clock, shift::<-1>),
    of("time_subtract", &[Clock, Span], Clock, shift::<-1>),
    of("time_subtract", &[Instant, Span], Instant, shift::<-1>),
    of("time_multiply", &[Span, Float], Span, |call| scale(call, Interval::times)),
    of("time_multiply", &[Float, Span], Span, |call| scale(call, Interval::times)),
    of("time_divide", &[Span, Float], Span, |call| scale(call, Interval::divided_by)),
    of("time_shift", &[Clock, Span], Clock, shift::<1>),
    of("time_shift", &[Instant, Span], Instant, shift::<1>),
    of("time_shift", &[Date, Span], Date, shift_date),
    of("time_boundaries", &[Text, Clock, Clock], Count, |call| units::count(call, units::boundaries)),
    of("time_boundaries", &[Text, Instant, Instant], Count, |call| units::count(call, units::boundaries)),
    of("date_sub", &[Text, Clock, Clock], Count, |call| units::count(call, units::whole)),
    of("date_sub", &[Text, Instant, Instant], Count, |call| units::count(call, units::whole)),
    of("time_difference", &[Text, Clock, Clock], Count, |call| units::count(call, units::agreed)),
    of("time_difference", &[Text, Instant, Instant], Count, |call| units::count(call, units::agreed)),
    of("time_negate", &[Span], Span, |call| change(call, Interval::negated)),
    of("time_round", &[Span, Int], Span, round),
    of("time_round", &[Time, Int], Time, round),
    of("justify_hours", &[Span], Span, |call| change(call, Interval::justify_hours)),
    of("justify_days", &[Span], Span, |call| change(call, Interval::justify_days)),
    of("justify_interval", &[Span], Span, |call| change(call, Interval::justify)),
    of("time_finite", &[Date], Date, |call| only_finite(call, |days| days as i32)),
    of("time_finite", &[Clock], Clock, |call| only_finite(call, |micros| micros)),
    of("time_finite", &[Instant], Instant, |call| only_finite(call, |micros| micros)),
    of("age", &[Instant, Instant], Span, age),
    of("age", &[Clock, Clock], Span, age),
    of("extract", &[Text, Instant], Exact, extract),
    of("extract", &[Text, Clock], Exact, extract),
    of("extract", &[Text, Date], Exact, extract),
    of("extract", &[Text, Time], Exact, extract),
    of("extract", &[Text, Span], Exact, extract),
    of("date_part", &[Text, Instant], Float, date_part),
    of("date_part", &[Text, Clock], Float, date_part),
    of("date_part", &[Text, Date], Float, date_part),
    of("date_part", &[Text, Time], Float, date_part),
    of("date_part", &[Text, Span], Float, date_part),
    of("date_trunc", &[Text, Instant], Instant, date_trunc),
    of("date_trunc", &[Text, Clock], Clock, date_trunc),
    of("date_trunc", &[Text, Span], Span, date_trunc),
    of("date_trunc", &[Text, Instant, Text], Instant, date_trunc),
    of("date_bin", &[Span, Instant, Instant], Instant, date_bin),
    of("date_bin", &[Span, Clock, Clock], Clock, date_bin),
    of("date_bin", &[Span, Instant], Instant, date_bin),
    of("date_bin", &[Span, Clock], Clock, date_bin),
    of("time_bucket", &[Span, Instant], Instant, time_bucket),
    of("time_bucket", &[Span, Clock], Clock, time_bucket),
    of("time_bucket", &[Span, Date], Date, time_bucket),
    of("timezone", &[Text, Instant], Clock, at_time_zone),
    of("timezone", &[Text, Clock], Instant, at_time_zone),
    of("timezone", &[Span, Instant], Clock, at_offset),
    of("timezone", &[Span, Clock], Instant, at_offset),
    of("make_date", &[Int, Int, Int], Date, |call| call.map(made_date(call))),
    of("make_time", &[Int, Int, Float], Time, |call| call.times(made_time(call, 0))),
    of("make_timestamp", &[Int, Int, Int, Int, Int, Float], Clock, make_timestamp),
    of("make_timestamptz", &[Int, Int, Int, Int, Int, Float], Instant, make_timestamp),
    of("make_timestamptz", &[Int, Int, Int, Int, Int, Float, Text], Instant, make_timestamp),
    of("time_make_interval", &[Int, Int, Int, Int, Int, Int, Float], Span, make_interval),
    of("time_to_char", &[Instant, Text], Text, to_char),
    of("time_to_char", &[Clock, Text], Text, to_char),
    of("time_to_char", &[Span, Text], Text, to_char),
    of("time_strftime", &[Clock, Text], Text, percent::strftime),
    of("strptime", &[Text, Text], Clock, percent::strptime),
    of("date_parse", &[Text, Text], Clock, percent::date_parse),
    of("time_to_date", &[Text, Text], Date, by_template),
    of("time_to_timestamp", &[Text, Text], Instant, by_template),
    of("time_to_timestamp", &[Float], Instant, from_epoch),
    of("time_to_timestamp", &[Text], Instant, from_epoch),
    of("time_generate_series", &[Instant, Instant, Span], Series, series),
    of("time_generate_series", &[Clock, Clock, Span], Series, series),
];

/// Where the operand of this kind is, and where the other.
fn sides(call: &Call, kind: Kind) -> (usize, usize) {
    if call.kinds[0] == kind { (0, 1) } else { (1, 0) }
}

fn signed<const SIGN: i64>(span: Interval) -> Checked<Interval> {
    if SIGN < 0 { span.negated() } else { Ok(span) }
}

fn only_finite<T: ArrowNativeType>(call: &Call, as_held: fn(i64) -> T) -> Result<ArrayRef> {
    let value = call.whole(0);
    call.map(|row| finite(value(row)).map(as_held))
}

fn add_spans<const SIGN: i64>(call: &Call) -> Result<ArrayRef> {
    let (left, right) = (call.span(0), call.span(1));
    call.spans(|row| left(row).plus(signed::<SIGN>(right(row))?))
}

/// To so many decimals of a second.
fn round(call: &Call) -> Result<ArrayRef> {
    let decimals = call.whole(1);
    let rounded = |micros, row| round_micros(micros, decimals(row).unsigned_abs());
    if call.kinds[0] == Time {
        let time = call.whole(0);
        return call.times(|row| Ok(rounded(time(row), row)));
    }
    let span = call.span(0);
    call.spans(|row| Ok(Interval { micros: rounded(span(row).micros, row), ..span(row) }))
}

/// Halves go away from zero.
pub fn round_micros(micros: i64, decimals: u64) -> i64 {
    let unit = 10_i64.pow(6 - decimals.min(6) as u32);
    micros.saturating_add(micros.signum() * (unit / 2)) / unit * unit
}

fn add_days<const SIGN: i64>(call: &Call) -> Result<ArrayRef> {
    let (date, count) = sides(call, Date);
    let (date, count) = (call.whole(date), call.whole(count));
    call.map(|row| {
        date_from(date(row), |days| days.saturating_add(count(row).saturating_mul(SIGN)))
    })
}

fn shift<const SIGN: i64>(call: &Call) -> Result<ArrayRef> {
    let (span, start) = sides(call, Span);
    let (span, value, zone) = (call.span(span), call.whole(start), call.calendar_of(start));
    match call.kinds[start] {
        Time => call.times(|row| Ok((value(row) + span(row).micros % DAY * SIGN).rem_euclid(DAY))),
        Date => call.map(|row| {
            let midnight = timestamp_from(value(row), |days| checked_timestamp(days, 0))?;
            signed::<SIGN>(span(row))?.after(midnight, zone)
        }),
        _ => call.map(|row| signed::<SIGN>(span(row))?.after(value(row), zone)),
    }
}

/// `dateadd` of days or longer units, after which a date is still one.
fn shift_date(call: &Call) -> Result<ArrayRef> {
    let (date, span) = (call.whole(0), call.span(1));
    call.map(|row| {
        let midnight = timestamp_from(date(row), |days| checked_timestamp(days, 0))?;
        date_from(span(row).after(midnight, &Zone::UTC)?, |micros| micros.div_euclid(DAY))
    })
}

fn at_time(call: &Call) -> Result<ArrayRef> {
    let (date, time) = sides(call, Date);
    let (date, time) = (call.whole(date), call.whole(time));
    call.map(|row| timestamp_from(date(row), |days| checked_timestamp(days, time(row))))
}

fn days_between(call: &Call) -> Result<ArrayRef> {
    let (end, start) = (call.whole(0), call.whole(1));
    call.map(|row| Ok((finite(end(row))? - finite(start(row))?) as i32))
}

fn time_between(call: &Call) -> Result<ArrayRef> {
    let (end, start, has_days) = (call.whole(0), call.whole(1), call.kinds[0] != Time);
    call.spans(|row| {
        let passed =
            Interval::new(0, 0, i128::from(finite(end(row))?) - i128::from(finite(start(row))?))?;
        Ok(if has_days { Interval::elapsed(passed.micros) } else { passed })
    })
}

fn scale(call: &Call, scaled: fn(Interval, f64) -> Checked<Interval>) -> Result<ArrayRef> {
    let (span, factor) = sides(call, Span);
    let (span, factor) = (call.span(span), call.float(factor));
    call.spans(|row| scaled(span(row), factor(row)))
}

fn change(call: &Call, changed: fn(Interval) -> Checked<Interval>) -> Result<ArrayRef> {
    let span = call.span(0);
    call.spans(|row| changed(span(row)))
}

fn age(call: &Call) -> Result<ArrayRef> {
    let (now, since, zone) = (call.whole(0), call.whole(1), call.calendar_of(0));
    call.spans(|row| Interval::age(now(row), since(row), zone))
}

/// Without an origin, steps are counted from 1970.
fn date_bin(call: &Call) -> Result<ArrayRef> {
    let (step, value) = (call.span(0), call.whole(1));
    let origin = (call.kinds.len() > 2).then(|| call.whole(2));
    call.map(|row| step(row).bin(value(row), origin.as_ref().map_or(0, |origin| origin(row))))
}

/// As in DuckDB, steps are counted in UTC from Monday, 2000-01-03, and months from the start of that year.
fn time_bucket(call: &Call) -> Result<ArrayRef> {
    const MONDAY_IN_2000: i64 = 10_959 * DAY;
    let (step, value) = (call.span(0), call.whole(1));
    let start = |step: Interval, at: i64| match step {
        Interval { months: months @ 1.., days: 0, micros: 0 } => timestamp_from(at, |at| {
            let day = Civil::of(at.div_euclid(DAY));
            let passed = (day.year - 2000) * 12 + day.month - 1;
            let first = passed - passed.rem_euclid(months.into());
            let year = 2000 + first.div_euclid(12);
            // `make_date` has no year 0.
            let year = if year > 0 { year } else { year - 1 };
            checked_timestamp(make_date(year, first.rem_euclid(12) + 1, 1)?.into(), 0)
        }),
        Interval { months: 0, days: 0, .. } | Interval { months: 0, micros: 0, .. } => {
            step.bin(at, MONDAY_IN_2000)
        }
        _ => Err(Error::unsupported("a bucket that is not only of months, of days or of time")),
    };
    if call.kinds[1] != Date {
        return call.map(|row| start(step(row), value(row)));
    }
    call.map(|row| {
        let midnight = timestamp_from(value(row), |days| checked_timestamp(days, 0))?;
        date_from(start(step(row), midnight)?, |at| at.div_euclid(DAY))
    })
}

/// The clock in a zone at an instant, or the instant at which it shows a time.
fn at_time_zone(call: &Call) -> Result<ArrayRef> {
    let (zones, value) = (call.option(0, Zone::find)?, call.whole(1));
    let convert = if call.kinds[1] == Instant { Zone::clock_at } else { Zone::instant_at };
    call.map(|row| {
        timestamp_from(value(row), |at| checked_timestamp(0, convert(zones.at(row), at)))
    })
}

fn at_offset(call: &Call) -> Result<ArrayRef> {
    let (east, value) = (call.span(0), call.whole(1));
    let tick = if call.kinds[1] == Instant { SECOND } else { -SECOND };
    call.map(|row| match east(row) {
        Interval { months: 0, days: 0, micros } => timestamp_from(value(row), |at| {
            checked_timestamp(0, at.saturating_add(micros / SECOND * tick))
        }),
        _ => Err(invalid("an interval time zone must not include months or days")),
    })
}

fn invalid(message: &str) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn made_date(call: &Call) -> impl Fn(usize) -> Checked<i32> {
    let [year, month, day] = [0, 1, 2].map(|at| call.whole(at));
    move |row| make_date(year(row), month(row), day(row))
}

fn made_time(call: &Call, first: usize) -> impl Fn(usize) -> Checked<i64> {
    let (hour, minute, seconds) = (call.whole(first), call.whole(first + 1), call.float(first + 2));
    move |row| make_time(hour(row), minute(row), seconds(row))
}

fn make_timestamp(call: &Call) -> Result<ArrayRef> {
    // An offset counts east here, as it does in the text of a timestamp.
    let zone = |name: &str| match name.as_bytes() {
        [b'+' | b'-', b'0'..=b'9', ..] => {
            read_timestamp(&format!("1970-01-01 00:00 {name}"), "time zone", false)
                .and_then(|midnight| Ok(Zone::east(-midnight.instant(&Zone::UTC)?)))
        }
        [b'0'..=b'9', ..] => Err(invalid("a numeric time zone must begin with \"-\" or \"+\"")),
        _ => Zone::find(name),
    };
    let zones = (call.kinds.len() > 6).then(|| call.option(6, zone)).transpose()?;
    let (date, time) = (made_date(call), made_time(call, 3));
    call.map(|row| {
        let zone = zones.as_ref().map_or(call.session_zone(), |zones| zones.at(row));
        checked_timestamp(0, zone.instant_at(checked_timestamp(date(row)?.into(), time(row)?)?))
    })
}

fn make_interval(call: &Call) -> Result<ArrayRef> {
    let (parts, seconds) = ([0, 1, 2, 3, 4, 5].map(|at| call.whole(at)), call.float(6));
    call.spans(|row| {
        let [years, months, weeks, days, hours, minutes] =
            parts.each_ref().map(|part| i128::from(part(row)));
        let micros = hours * i128::from(HOUR) + minutes * i128::from(MINUTE);
        Interval::new(
            12 * years + months,
            7 * weeks + days,
            micros.saturating_add(in_micros(seconds(row))),
        )
    })
}

/// NaN is out of every range.
fn in_micros(seconds: f64) -> i128 {
    if seconds.is_nan() { i128::MAX } else { (seconds * 1e6).round_ties_even() as i128 }
}

fn to_char(call: &Call) -> Result<ArrayRef> {
    let templates = call.option(1, |text| Ok(Template::new(text)))?;
    if call.kinds[0] == Span {
        let span = call.span(0);
        return call.texts(|row, out| templates.at(row).format_interval(span(row), out));
    }
    let (value, zone) = (call.whole(0), call.zone_of(0));
    call.without(&call.infinite_rows(0))
        .texts(|row, out| templates.at(row).format(value(row), zone, out))
}

fn by_template(call: &Call) -> Result<ArrayRef> {
    let (text, templates) = (call.text(0), call.option(1, |text| Ok(Template::new(text)))?);
    let written = |row: usize| templates.at(row).parse(text(row));
    match *call.result == Date.data_type() {
        true => call.map(|row| written(row)?.date()),
        false => call.map(|row| written(row)?.instant(call.session_zone())),
    }
}

/// A text that is no number is read as a timestamp.
fn from_epoch(call: &Call) -> Result<ArrayRef> {
    // PostgreSQL rounds the seconds since 2000.
    const DAYS_TO_2000: i64 = 10_957;
    let instant = |seconds: f64| {
        if seconds.is_infinite() {
            return Ok(seconds.signum() as i64 * INFINITY);
        }
        let micros = in_micros(seconds - (DAYS_TO_2000 * DAY / SECOND) as f64);
        checked_timestamp(DAYS_TO_2000, micros.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    };
    if call.kinds[0] == Float {
        let seconds = call.float(0);
        return call.map(|row| instant(seconds(row)));
    }
    let text = call.text(0);
    call.map(|row| match text(row).trim().parse() {
        Ok(seconds) => instant(seconds),
        Err(_) => read_timestamp(text(row), Instant.name(), false)?.instant(call.session_zone()),
    })
}

/// Each value is a step after the one before, so a month's last day does not come back.
fn series(call: &Call) -> Result<ArrayRef> {
    let (start, end, step) = (call.whole(0), call.whole(1), call.span(2));
    let (mut values, mut lengths) = (vec![], vec![0; call.rows]);
    for row in (0..call.rows).filter(|&row| call.is_known(row)) {
        let (mut value, end, step) = (start(row), end(row), step(row));
        if step.length() == 0 {
            return Err(raise(invalid("step size cannot equal zero")));
        }
        let steps = ((i128::from(end) - i128::from(value)) / step.length()).clamp(0, 1 << 50);
        crate::size::check(call.rows, size_of::<i64>() * (values.len() + steps as usize))?;
        while value == end || (value < end) == (step.length() > 0) {
            values.push(finite(value).map_err(raise)?);
            lengths[row] += 1;
            crate::size::check(call.rows, size_of::<i64>() * values.len())?;
            value = step.after(value, call.calendar_of(0)).map_err(raise)?;
        }
    }
    let item = Arc::new(Field::new_list_field(call.kinds[0].data_type(), true));
    let values = TimestampMicrosecondArray::from(values).with_data_type(item.data_type().clone());
    let offsets = OffsetBuffer::from_lengths(lengths);
    Ok(Arc::new(ListArray::try_new(item, offsets, Arc::new(values), call.nulls.clone())?))
}
