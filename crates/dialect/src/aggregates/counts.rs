//! Counts that raise an error where DataFusion's wrap round. Only rows with weights get that far.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;

use super::Kind;
use super::accumulate::{Call, Total};
use crate::error::{out_of_range, raise};

#[derive(Clone, Debug, Default)]
pub struct Count(i64);

impl Total for Count {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::Int64]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        // `rows` has the NULLs of types that keep no mask of their own, such as that of a bare NULL.
        let masks = values.iter().map(|it| it.logical_nulls());
        let nulls = masks.fold(None, |all, it| NullBuffer::union(all.as_ref(), it.as_ref()));
        rows.filter(|&(row, _)| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)))
            .for_each(|(_, group)| totals[group].0 += if RETRACT { -1 } else { 1 });
        Ok(0)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let counts: &[i64] = states[0].as_primitive::<Int64Type>().values();
        let mut overflowed = false;
        for (row, group) in rows {
            let (sum, overflow) = totals[group].0.overflowing_add(counts[row]);
            (totals[group].0, overflowed) = (sum, overflowed | overflow);
        }
        if overflowed { Err(raise(out_of_range("bigint"))) } else { Ok(0) }
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        vec![Arc::new(Int64Array::from_iter_values(totals.iter().map(|total| total.0)))]
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        Ok(Self::state(totals, call).remove(0))
    }

    fn allocated_bytes(&self) -> usize {
        0
    }
}
