//! `bit_xor` and `regr_count`. DataFusion's ignore `DISTINCT`, and its `bit_xor` cannot tell an
//! empty frame from one whose bits cancel.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, UInt64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type, UInt64Type};
use datafusion::common::Result;

use super::Kind;
use super::accumulate::{Call, Total};

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    rows: u64,
    xor: i64,
}

impl Total for Tally {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::UInt64, DataType::Int64]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let bits = match values {
            [integers] => Some(bits_of(integers)?),
            _ => None,
        };
        for (row, group) in rows {
            let total = &mut totals[group];
            total.rows = total.rows.wrapping_add_signed(if RETRACT { -1 } else { 1 });
            total.xor ^= bits.as_ref().map_or(0, |bits| bits.value(row));
        }
        Ok(0)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let (counts, bits) =
            (states[0].as_primitive::<UInt64Type>(), states[1].as_primitive::<Int64Type>());
        for (row, group) in rows {
            totals[group].rows += counts.value(row);
            totals[group].xor ^= bits.value(row);
        }
        Ok(0)
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        vec![
            Arc::new(UInt64Array::from_iter_values(totals.iter().map(|total| total.rows))),
            Arc::new(Int64Array::from_iter_values(totals.iter().map(|total| total.xor))),
        ]
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        if call.kind == Kind::CountPairs {
            return Ok(Self::state(totals, call).swap_remove(0));
        }
        let bits: Int64Array = totals.iter().map(|it| (it.rows > 0).then_some(it.xor)).collect();
        Ok(match call.output {
            DataType::UInt64 => Arc::new(bits.unary::<_, UInt64Type>(i64::cast_unsigned)),
            _ => cast(&bits, &call.output)?,
        })
    }

    fn allocated_bytes(&self) -> usize {
        0
    }
}

fn bits_of(integers: &ArrayRef) -> Result<Int64Array> {
    Ok(match integers.as_primitive_opt::<UInt64Type>() {
        Some(unsigned) => unsigned.unary(u64::cast_signed),
        None => cast(integers, &DataType::Int64)?.as_primitive().clone(),
    })
}
