//! Turns a test of a column's year, or of its date or clock in a zone, into bounds on the column.
//!
//! Statistics cannot be read through a function, so without this no file would be skipped.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, lit};
use pivotwell_calendar::{Civil, DAY, Field, Zone, checked_timestamp, is_infinite};

use super::is_instant;
use crate::functions::time::CAST_TIME;

/// `None` if `test` is no comparison of such a function with a constant.
pub fn on_the_column(test: &Expr, zone: &Zone, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(pair) = test else { return None };
    let (call, op, constant) = match (pair.left.as_ref(), pair.right.as_ref()) {
        (Expr::ScalarFunction(call), Expr::Literal(constant, _)) => (call, pair.op, constant),
        (Expr::Literal(constant, _), Expr::ScalarFunction(call)) => {
            (call, pair.op.swap()?, constant)
        }
        _ => return None,
    };
    let (column, clocks) = clocks_with(call, constant, zone)?;
    let data_type = column.get_type(schema).ok().filter(|_| !column.is_volatile())?;
    let [first, beyond] = clocks.map(|clock| least_from(clock, &data_type, zone).map(lit));
    let (column, first, beyond) = (|| column.clone(), first?, beyond?);
    Some(match op {
        Operator::Lt => column().lt(first),
        Operator::GtEq => column().gt_eq(first),
        Operator::LtEq => column().lt(beyond),
        Operator::Gt => column().gt_eq(beyond),
        Operator::Eq => column().gt_eq(first).and(column().lt(beyond)),
        _ => return None,
    })
}

/// A call's subject, the first clock time at which the call gives the constant, and the first after.
fn clocks_with<'a>(
    call: &'a ScalarFunction,
    constant: &ScalarValue,
    zone: &Zone,
) -> Option<(&'a Expr, [i64; 2])> {
    let midnight = |days: i64| checked_timestamp(days, 0).ok();
    if call.func == *CAST_TIME {
        let (first, length) = match *constant {
            ScalarValue::Date32(days) => (midnight(days?.into())?, DAY),
            ScalarValue::TimestampMicrosecond(Some(at), _) if is_infinite(at) => return None,
            ScalarValue::TimestampMicrosecond(clock, None) => (clock?, 1),
            ScalarValue::TimestampMicrosecond(instant, Some(_)) => {
                let clock = zone.clock_at(instant?);
                (only_instant_at(clock, zone).map(|_| clock)?, 1)
            }
            _ => return None,
        };
        return Some((&call.args[0], [first, first.checked_add(length)?]));
    }
    let ("extract" | "date_part", [field, subject, ..]) = (call.name(), &call.args[..]) else {
        return None;
    };
    let year = match *constant {
        _ if Field::named(field.as_literal()?.try_as_str()??).ok()? != Field::Year => return None,
        ScalarValue::Decimal128(Some(year @ 1..10_000), _, 0) => year as i64,
        ScalarValue::Float64(Some(year @ 1.0..1e4)) if year.fract() == 0.0 => year as i64,
        _ => return None,
    };
    let new_year = |year| midnight(Civil { year, month: 1, day: 1 }.days());
    Some((subject, [new_year(year)?, new_year(year + 1)?]))
}

/// The least value of a type that is not before a clock time.
fn least_from(clock: i64, data_type: &DataType, zone: &Zone) -> Option<ScalarValue> {
    match data_type {
        DataType::Date32 => {
            let days = clock.checked_add(DAY - 1)?.div_euclid(DAY);
            Some(ScalarValue::Date32(Some(days.try_into().ok()?)))
        }
        DataType::Timestamp(unit, tag) => {
            let micros = if is_instant(data_type) { only_instant_at(clock, zone)? } else { clock };
            let (ticks, tag) =
                (|tick: i64| Some(micros.checked_add(tick - 1)?.div_euclid(tick)), tag.clone());
            Some(match unit {
                TimeUnit::Second => ScalarValue::TimestampSecond(Some(ticks(1_000_000)?), tag),
                TimeUnit::Millisecond => {
                    ScalarValue::TimestampMillisecond(Some(ticks(1_000)?), tag)
                }
                TimeUnit::Microsecond => ScalarValue::TimestampMicrosecond(Some(micros), tag),
                TimeUnit::Nanosecond => {
                    ScalarValue::TimestampNanosecond(Some(micros.checked_mul(1_000)?), tag)
                }
            })
        }
        _ => None,
    }
}

/// `None` so near a change of the clocks that later instants can show earlier times.
fn only_instant_at(clock: i64, zone: &Zone) -> Option<i64> {
    let instant = zone.instant_at(clock);
    let offset = |after: i64| zone.offset_at(instant.saturating_add(after));
    let jump = (offset(DAY) - offset(-DAY)).abs();
    let is_steady = offset(-jump) == offset(0) && offset(jump) == offset(0);
    (is_steady && zone.clock_at(instant) == clock).then_some(instant)
}
