//! Casts among dates and timestamps that need no zone. Arrow's fail for those that are infinite.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::physical_expr::expressions::Literal;
use pivotwell_calendar::{
    DAY, SECOND, checked_timestamp, date_from, days_of, is_infinite, micros_of, timestamp_from,
};

/// Whether [`convert`] is the cast between these types.
pub(super) fn converts(from: &DataType, to: &DataType) -> bool {
    let is_in_utc = |it: &DataType| match it {
        DataType::Timestamp(unit, zone) if *unit != TimeUnit::Nanosecond => {
            zone.as_deref().is_none_or(|zone| matches!(zone, "UTC" | "+00:00"))
        }
        other => *other == DataType::Date32,
    };
    let is_wanted = matches!(to, DataType::Date32 | DataType::Timestamp(TimeUnit::Microsecond, _));
    let are_instants = [from, to].iter().all(|it| matches!(it, DataType::Timestamp(_, Some(_))));
    let is_widened = micros_a_tick(from) > 1 && are_instants;
    is_wanted && from != to && (is_in_utc(from) && is_in_utc(to) || is_widened)
}

pub(super) fn is_infinite_constant(expr: &super::Expr) -> bool {
    matches!(expr.downcast_ref::<Literal>().map(Literal::value),
        Some(&ScalarValue::TimestampMicrosecond(Some(at), _)) if is_infinite(at))
}

pub fn micros_a_tick(moment: &DataType) -> i64 {
    match moment {
        DataType::Timestamp(TimeUnit::Second, _) => SECOND,
        DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000,
        _ => 1,
    }
}

pub(super) fn convert(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let fail = |error| DataFusionError::External(Box::new(error));
    let micros: TimestampMicrosecondArray = match values.as_primitive_opt::<Date32Type>() {
        Some(dates) => {
            let midnight = |date| match i64::from(date).checked_mul(DAY) {
                Some(micros) => Ok(micros),
                None => timestamp_from(days_of(date), |days| checked_timestamp(days, 0)),
            };
            dates.try_unary(midnight).map_err(fail)?
        }
        None => {
            let ticks = cast(values, &DataType::Int64)?;
            match (ticks.as_primitive::<Int64Type>(), micros_a_tick(values.data_type())) {
                (micros, 1) => micros.reinterpret_cast(),
                (ticks, tick) => ticks.try_unary(|at| micros_of(at, tick)).map_err(fail)?,
            }
        }
    };
    if *to == DataType::Date32 {
        let date = |at| date_from(at, |at| at.div_euclid(DAY));
        return Ok(Arc::new(micros.try_unary::<_, Date32Type, _>(date).map_err(fail)?));
    }
    Ok(Arc::new(micros.with_data_type(to.clone())))
}
