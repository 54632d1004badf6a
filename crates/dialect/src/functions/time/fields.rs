//! `extract`, which is exact, `date_part`, which is a float, and `date_trunc`.

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::common::{Result, plan_err};
use pivotwell_calendar::{
    Civil, DAY, Field, SECOND, checked_timestamp, is_infinite, timestamp_from,
};
use pivotwell_protocol::{Error, Result as Checked};

use super::Kind;
use super::call::Call;
use crate::error::raise;

const JULIAN_DECIMALS: i8 = 20;

pub fn exact_type(field: Option<&str>, of: Kind) -> Result<DataType> {
    let Some(field) = field else { return plan_err!("the field of extract must be a constant") };
    Ok(match (Field::named(field).map_err(raise)?, of) {
        (Field::Epoch, Kind::Date) => DataType::Decimal128(15, 0),
        (Field::Epoch, _) => DataType::Decimal128(22, 6),
        (Field::Julian, Kind::Clock | Kind::Instant) => DataType::Decimal128(30, JULIAN_DECIMALS),
        (Field::Second, _) => DataType::Decimal128(8, 6),
        (Field::Millisecond, _) => DataType::Decimal128(8, 3),
        _ => DataType::Decimal128(10, 0),
    })
}

/// Has `finish` make the result from each row's field and its value, and `infinity` from the sign of
/// a value that is infinite.
#[inline(always)]
fn with_values<T: ArrowNativeType>(
    call: &Call,
    infinity: fn(i64) -> Checked<T>,
    finish: impl Fn(Field, i128, usize) -> T,
) -> Result<ArrayRef> {
    let mut lacking = call.infinite_rows(1);
    let others = of_finite_values(call, finish)?;
    if lacking.is_empty() {
        return Ok(others);
    }
    let others = others.to_data();
    let (fields, value) = (call.option(0, Field::named)?, call.whole(1));
    lacking.retain(|&row| !fields.at(row).is_unbounded());
    call.without(&lacking).map(|row| match is_infinite(value(row)) {
        true => infinity(value(row).signum()),
        false => Ok(others.buffer::<T>(0)[row]),
    })
}

/// An infinite value counts as 1970.
#[inline(always)]
fn of_finite_values<T: ArrowNativeType>(
    call: &Call,
    finish: impl Fn(Field, i128, usize) -> T,
) -> Result<ArrayRef> {
    let (fields, kind) = (call.option(0, Field::named)?, call.kinds[1]);
    let finish = |row: usize, value: Option<i128>| -> Checked<T> {
        let field = *fields.at(row);
        Ok(finish(field, value.ok_or_else(|| field.unsupported(kind.name()))?, row))
    };
    if kind == Kind::Span {
        let span = call.span(1);
        return call.map(|row| finish(row, fields.at(row).of_interval(span(row))));
    }
    let (given, zone) = (call.whole(1), call.zone_of(1));
    let value = |row| if is_infinite(given(row)) { 0 } else { given(row) };
    match (kind, fields.constant()) {
        (Kind::Date, Some(Field::Year)) => {
            call.map(|row| finish(row, Field::Year.of_date(value(row)).map(Into::into)))
        }
        (Kind::Date, Some(Field::Month)) => {
            call.map(|row| finish(row, Some(Civil::of(value(row)).month.into())))
        }
        (Kind::Date, _) => call.map(|row| {
            let field = fields.at(row);
            // To `date_part` a date is its midnight.
            let at_midnight = || field.of_time(0).filter(|_| call.result.is_floating());
            finish(row, field.of_date(value(row)).or_else(at_midnight).map(Into::into))
        }),
        (Kind::Time, _) => {
            call.map(|row| finish(row, fields.at(row).of_time(value(row)).map(Into::into)))
        }
        _ => call.map(|row| finish(row, fields.at(row).of_timestamp(value(row), zone))),
    }
}

pub fn extract(call: &Call) -> Result<ArrayRef> {
    let refusal = |_| {
        Err(Error::unsupported("extracting an infinite numeric")
            .with_hint("date_part gives it as a double, and isfinite tells which rows have one."))
    };
    if !matches!(call.result, DataType::Decimal128(_, JULIAN_DECIMALS)) {
        return with_values(call, refusal, |_, value, _| value);
    }
    let (one, day) = (10_i128.pow(JULIAN_DECIMALS as u32), i128::from(DAY));
    with_values(call, refusal, |_, micros, _| {
        micros / day * one + (micros % day * one + day / 2) / day
    })
}

/// Adds its parts in PostgreSQL's order, so as to round as it does.
pub fn date_part(call: &Call) -> Result<ArrayRef> {
    let seconds = |micros: i64| (micros / SECOND) as f64 + (micros % SECOND) as f64 / 1e6;
    let span = (call.kinds[1] == Kind::Span).then(|| call.span(1));
    let is_date = call.kinds[1] == Kind::Date;
    let infinity = |sign| Ok(sign as f64 * f64::INFINITY);
    with_values(call, infinity, |field, value, row| match (field, &span) {
        (Field::Epoch, Some(span)) => {
            let span = span(row);
            span.micros as f64 / 1e6
                + 31_557_600.0 * f64::from(span.months / 12)
                + 2_592_000.0 * f64::from(span.months % 12)
                + 86_400.0 * f64::from(span.days)
        }
        (Field::Epoch, _) if !is_date => value as i64 as f64 / 1e6,
        (Field::Julian, _) if !is_date => {
            let day = i128::from(DAY);
            (value / day) as f64 + seconds((value % day) as i64) / 86_400.0
        }
        (Field::Second, _) => seconds(value as i64),
        (Field::Millisecond, _) => {
            let micros = value as i64;
            (micros / SECOND) as f64 * 1e3 + (micros % SECOND) as f64 / 1e3
        }
        _ => value as i64 as f64,
    })
}

pub fn date_trunc(call: &Call) -> Result<ArrayRef> {
    let (fields, kind) = (call.option(0, unit)?, call.kinds[1]);
    let unsupported = |row: usize| fields.at(row).unsupported(kind.name());
    if kind == Kind::Span {
        let span = call.span(1);
        return call.spans(|row| {
            fields.at(row).truncate_interval(span(row)).ok_or_else(|| unsupported(row))
        });
    }
    let zones = (call.kinds.len() > 2).then(|| call.option(2, pivotwell_calendar::Zone::find));
    let (value, zones, own) = (call.whole(1), zones.transpose()?, call.calendar_of(1));
    call.map(|row| {
        let zone = zones.as_ref().map_or(own, |zones| zones.at(row));
        timestamp_from(value(row), |at| {
            checked_timestamp(0, fields.at(row).truncate(at, zone).ok_or_else(|| unsupported(row))?)
        })
    })
}

/// A field such as `dow` is no unit at all.
fn unit(name: &str) -> Checked<Field> {
    let is_unit = |field: &Field| !(Field::DayOfWeek..=Field::Epoch).contains(field);
    Some(Field::named(name)?).filter(is_unit).ok_or_else(|| Field::unknown(name))
}
