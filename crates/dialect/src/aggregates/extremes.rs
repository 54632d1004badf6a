//! The least and the greatest of some floats. NaN is above every number, wherever it comes.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, not_impl_err};

use super::Kind;
use super::accumulate::{Call, Total};

#[derive(Clone, Debug, Default)]
pub struct Extreme<const GREATEST: bool>(Option<f64>);

impl<const GREATEST: bool> Total for Extreme<GREATEST> {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::Float64]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        if RETRACT {
            return not_impl_err!("an extreme cannot slide");
        }
        let values = cast(&values[0], &DataType::Float64)?;
        let values: &[f64] = values.as_primitive::<Float64Type>().values();
        for (row, group) in rows {
            let value = if values[row].is_nan() { f64::NAN } else { values[row] };
            let extreme = totals[group].0.get_or_insert(value);
            if value.total_cmp(extreme).is_gt() == GREATEST {
                *extreme = value;
            }
        }
        Ok(0)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        Self::add::<false>(totals, states, rows.filter(|&(row, _)| states[0].is_valid(row)))
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        vec![Arc::new(totals.iter().map(|total| total.0).collect::<Float64Array>())]
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        Ok(cast(&Self::state(totals, call)[0], &call.output)?)
    }

    fn allocated_bytes(&self) -> usize {
        0
    }
}
