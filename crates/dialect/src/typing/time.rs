//! Calls, constants and window frames of dates, times and intervals.
//!
//! Whatever depends on the session's zone is left as a cast or a call, for [`crate::local_time`].

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{
    DataType, Field, TimeUnit, TimestampNanosecondType as Nanoseconds,
};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{ScalarFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    Expr, ExprSchemable, ScalarUDF, WindowFrameBound, WindowFrameUnits, cast,
};
use pivotwell_calendar::{DAY, Interval, Zone, read_interval};
use pivotwell_protocol::{Error, SqlState};

use super::expr::convert;
use crate::error::raise;
use crate::functions::time::{
    INTERVAL, INTERVAL_SPAN, Overload, PERIOD_END, PERIOD_TYPE, TIME, TIMESTAMP, cast_time,
    function, is_overloaded, timestamptz,
};
use crate::local_time::{innermost, is_instant};

/// Converts the arguments to those of the overload that they mean.
pub fn call(function: Arc<ScalarUDF>, args: Vec<Expr>, schema: &DFSchema) -> Result<Expr> {
    let types = args.iter().map(|arg| arg.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let overload = Overload::find(function.name(), &types)?;
    let args = args.into_iter().zip(&types).enumerate();
    let converted = args.map(|(at, (arg, from))| convert(arg, from, &overload.parameter(at, from)));
    Ok(function.call(converted.collect()))
}

/// `Err` gives back a call that has nothing to do with time.
pub fn of_time(
    mut written: ScalarFunction,
    schema: &DFSchema,
) -> Result<Result<Expr, ScalarFunction>> {
    let first = |is: fn(&DataType) -> bool| {
        written.args.first().is_some_and(|arg| arg.get_type(schema).is_ok_and(|it| is(&it)))
    };
    let has_time_step = || {
        let step = written.args.get(2).and_then(|it| it.get_type(schema).ok());
        matches!(step, Some(DataType::Interval(_)))
    };
    let own = match written.name() {
        _ if is_overloaded(&written.func) => written.func.clone(),
        "now" => return Ok(Ok(cast(Expr::ScalarFunction(written), timestamptz()))),
        _ if written.func == *PERIOD_END => match written.args[1].get_type(schema)? {
            INTERVAL => function("time_add"),
            _ => return Ok(Ok(written.args[1].clone())),
        },
        _ if written.func == *PERIOD_TYPE => {
            let types = written.args.iter().filter_map(|it| it.get_type(schema).ok());
            let times = types.filter(|it| it.is_temporal() && *it != INTERVAL);
            let common = times.reduce(|all, own| super::common_type(&all, &own).unwrap_or(all));
            let bound = match common {
                None | Some(DataType::Date32 | DataType::Timestamp(_, Some(_))) => timestamptz(),
                Some(DataType::Timestamp(..)) => DataType::Timestamp(TimeUnit::Microsecond, None),
                Some(other) => other,
            };
            return Ok(Ok(Expr::Literal(ScalarValue::try_from(bound)?, None)));
        }
        "by_template" if !first(crate::functions::is_number) => function("time_to_char"),
        "generate_series" if first(DataType::is_temporal) || has_time_step() => {
            function("time_generate_series")
        }
        name if matches!(name, "to_unixtime" | "range") || name.starts_with("to_timestamp_") => {
            let is_range = name == "range";
            for arg in &mut written.args {
                *arg = checked_for_datafusion(std::mem::take(arg), is_range, schema)?;
            }
            return Ok(Err(written));
        }
        _ => return Ok(Err(written)),
    };
    call(own, written.args, schema).map(Ok)
}

/// DataFusion takes infinity for a far time, and its `range` is NULL for a time that nanoseconds lack.
fn checked_for_datafusion(arg: Expr, in_nanoseconds: bool, schema: &DFSchema) -> Result<Expr> {
    match &arg.get_type(schema)? {
        DataType::Timestamp(TimeUnit::Nanosecond, _) => Ok(arg),
        from @ DataType::Timestamp(_, zone) if in_nanoseconds => {
            Ok(convert(arg, from, &DataType::Timestamp(TimeUnit::Nanosecond, zone.clone())))
        }
        DataType::Date32 | DataType::Timestamp(..) => {
            call(function("time_finite"), vec![arg], schema)
        }
        _ => Ok(arg),
    }
}

/// A cast of a constant that involves time. `None` if it must wait for the zone or the `DateStyle`, or fails.
pub fn folded(constant: &ScalarValue, to: &DataType) -> Option<ScalarValue> {
    let from = constant.data_type();
    if is_instant(innermost(&from)) != is_instant(innermost(to)) && !constant.is_null() {
        return None;
    }
    let read = |day_first| {
        let mut zone = Zone::UTC;
        zone.day_first = day_first;
        let cast = cast_time(&constant.to_array().ok()?, to, &zone, false);
        ScalarValue::try_from_array(&cast.ok()?, 0).ok()
    };
    let text = constant.try_as_str().flatten().map(str::as_bytes);
    let year_leads =
        text.and_then(|it| it.get(..4)).is_some_and(|it| it.iter().all(u8::is_ascii_digit));
    read(false).filter(|it| year_leads || read(true).as_ref() == Some(it))
}

/// Whether casts of a constant, which wait for the zone, are sure to give a timestamp of nanoseconds.
pub fn fits_in_any_zone(casts: &Expr) -> bool {
    fn in_utc(expr: &Expr) -> Option<ArrayRef> {
        match expr {
            Expr::Cast(node) => {
                cast_time(&in_utc(&node.expr)?, node.field.data_type(), &Zone::UTC, false).ok()
            }
            other => other.as_literal()?.to_array().ok(),
        }
    }
    let nanos = in_utc(casts).and_then(|it| it.as_primitive_opt::<Nanoseconds>()?.iter().next()?);
    nanos.is_some_and(|it| it.unsigned_abs() < (i64::MAX - 2 * DAY * 1_000).unsigned_abs())
}

/// A file's duration is an interval.
pub fn as_interval(column: &Column, field: &Field) -> Option<Expr> {
    let own = field.data_type();
    let is_other = matches!(own, DataType::Duration(_) | DataType::Interval(_)) && *own != INTERVAL;
    is_other.then(|| cast(column.clone().into(), INTERVAL))
}

/// The offset of a `RANGE` over time is an interval. DataFusion adds it in the key's own type, so a
/// date becomes a timestamp, and a time or an interval becomes its length.
pub fn range(window: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    let frame = &mut window.window_frame;
    let [key] = &mut window.order_by[..] else { return Ok(()) };
    let from = key.expr.get_type(schema)?;
    let is_length =
        matches!(from, DataType::Time32(_) | DataType::Time64(_) | DataType::Interval(_));
    let mut has_offset = false;
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        if let WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) = bound
            && let Some(text) = offset.try_as_str().flatten()
            && frame.units == WindowFrameUnits::Range
            && from.is_temporal()
        {
            let mut span = offset_of(text).map_err(raise)?;
            if is_length && from != INTERVAL {
                span = Interval { micros: span.micros, ..Interval::default() };
            }
            if span.length() < 0 {
                let message = "invalid preceding or following size in window function";
                return Err(raise(Error::new(SqlState::INVALID_FRAME_SIZE, message)));
            }
            if is_length {
                *offset = span.length().to_string().into();
            }
            has_offset = true;
        }
    }
    if has_offset {
        let value = std::mem::take(&mut key.expr);
        key.expr = match &from {
            DataType::Interval(_) => INTERVAL_SPAN.call(vec![value]),
            _ if is_length => {
                INTERVAL_SPAN.call(vec![cast(convert(value, &from, &TIME), INTERVAL)])
            }
            _ if is_instant(&from) => convert(value, &from, &timestamptz()),
            _ => convert(value, &from, &TIMESTAMP),
        };
    }
    Ok(())
}

/// The planner leaves an offset as text. That of an interval has been spelled with its units.
fn offset_of(text: &str) -> pivotwell_protocol::Result<Interval> {
    if text.parse::<f64>().is_ok() {
        let message = "a RANGE over dates or times cannot have a number as its offset";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint(format!("Write an interval, such as INTERVAL '{text} days'.")));
    }
    read_interval(text, None)
}
