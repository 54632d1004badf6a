//! `generate_series` of `numeric`s.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ListArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use pivotwell_protocol::SqlState;

use super::{Number, Numbers, plain_numeric, plain_numerics};
use crate::functions::{Function, as_given, define, failure};

/// How many steps lead from the first item to the last. It is -1 if there are no items.
pub fn steps_of_series([start, stop, step]: [Number; 3]) -> Result<i64> {
    if step.is_zero() {
        return Err(failure(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let span = stop.minus(start);
    if !span.is_zero() && span.is_negative() != step.is_negative() {
        return Ok(-1);
    }
    Ok(span.whole_quotient(step)?.digits.try_into().unwrap_or(i64::MAX))
}

/// `__numeric_series(start, stop, step)` is the list of the items.
pub static NUMERIC_SERIES: Function = LazyLock::new(|| {
    let returns = |_: &[DataType]| Ok(DataType::new_list(plain_numeric(), true));
    define("__numeric_series", as_given, returns, |args, _| {
        const OFFSET_AND_SIGNS: usize = 8;
        let columns = args.iter().map(Numbers::of).collect::<Result<Vec<_>>>()?;
        let (mut series, mut bytes) = (vec![], 0_usize);
        for row in 0..args[0].len() {
            if args.iter().any(|arg| arg.is_null(row)) {
                series.push(None);
                continue;
            }
            let bounds = [columns[0].get(row)?, columns[1].get(row)?, columns[2].get(row)?];
            let digits = bounds.iter().map(|it| it.length().max(it.scale) as usize).sum::<usize>();
            let [start, _, step] = bounds.clone();
            let count = steps_of_series(bounds)?.saturating_add(1) as usize;
            bytes = bytes.saturating_add(count.saturating_mul(digits + OFFSET_AND_SIGNS));
            series.push(Some((start, step, count)));
        }
        crate::size::check(series.len(), bytes)?;
        let items = series.iter().flatten().flat_map(|(start, step, count)| {
            let next = |item: &Number| Some(item.clone().plus(step.clone()));
            std::iter::successors(Some(start.clone()), next).take(*count)
        });
        Ok(Arc::new(ListArray::try_new(
            Field::new_list_field(plain_numeric(), true).into(),
            OffsetBuffer::from_lengths(series.iter().map(|it| it.as_ref().map_or(0, |it| it.2))),
            plain_numerics(items.map(|item| Ok(Some(item))))?,
            Some(series.iter().map(Option::is_some).collect()),
        )?))
    })
});
