//! Sums and averages of floats, correctly rounded.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, LargeBinaryArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;

use super::Kind;
use super::accumulate::{Call, Scalable, Total};
use super::exact::{Exact, Term, read_count, write_count};
use crate::error::{out_of_range, raise};
use crate::functions::{lost_float, to_number};

#[derive(Clone, Debug, Default)]
pub struct FloatSum {
    finite: Exact,
    count: u64,
    /// How many values were infinite upwards, and downwards. NaN counts as both.
    infinite: Option<Box<[u64; 2]>>,
}

impl FloatSum {
    #[cold]
    fn add_infinite(&mut self, counts: [u64; 2]) -> usize {
        let before = self.allocated_bytes();
        let own = self.infinite.get_or_insert_default();
        **own = [own[0].wrapping_add(counts[0]), own[1].wrapping_add(counts[1])];
        self.allocated_bytes() - before
    }

    fn result(&self, kind: Kind) -> Option<f64> {
        Some(match self.infinite.as_ref().map(|counts| counts.map(|count| count > 0)) {
            _ if self.count == 0 => return None,
            Some([true, true]) => f64::NAN,
            Some([true, false]) => f64::INFINITY,
            Some([false, true]) => f64::NEG_INFINITY,
            _ => self.finite.over(if kind == Kind::Average { self.count } else { 1 }),
        })
    }
}

/// One binary value for each total.
pub fn written<T>(totals: &[T], write: impl Fn(&T, &mut Vec<u8>)) -> Vec<ArrayRef> {
    let (mut bytes, mut offsets) =
        (Vec::with_capacity(16 * totals.len()), Vec::with_capacity(totals.len() + 1));
    offsets.push(0);
    for total in totals {
        write(total, &mut bytes);
        offsets.push(bytes.len() as i64);
    }
    vec![Arc::new(LargeBinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), None))]
}

impl Total for FloatSum {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::LargeBinary]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let values: &[f64] = values[0].as_primitive::<Float64Type>().values();
        let step = if RETRACT { u64::MAX } else { 1 };
        let mut allocated = 0;
        for (row, group) in rows {
            let (total, value) = (&mut totals[group], values[row]);
            total.count = total.count.wrapping_add(step);
            allocated += match Term::of(value) {
                Some(term) => total.finite.add(term.negated_if(RETRACT)),
                None => total.add_infinite(
                    [f64::NEG_INFINITY, f64::INFINITY]
                        .map(|opposite| step * u64::from(value != opposite)),
                ),
            };
        }
        Ok(allocated)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let states = states[0].as_binary::<i64>();
        let mut allocated = 0;
        for (row, group) in rows {
            let (total, state) = (&mut totals[group], &mut states.value(row));
            let count = total.count.checked_add(read_count(state)?);
            total.count = count.ok_or_else(|| raise(out_of_range("bigint")))?;
            allocated += total.finite.add_written(state)?;
            if !state.is_empty() {
                allocated += total.add_infinite([read_count(state)?, read_count(state)?]);
            }
        }
        Ok(allocated)
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        written(totals, |total, out| {
            write_count(total.count, out);
            total.finite.write(out);
            total
                .infinite
                .iter()
                .flat_map(|counts| **counts)
                .for_each(|count| write_count(count, out));
        })
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        let result = |total: &Self| match total.result(call.kind) {
            Some(sum) if sum.is_infinite() && total.infinite.is_none() => Err(lost_float(sum)),
            result => Ok(result),
        };
        let results: ArrayRef =
            Arc::new(totals.iter().map(result).collect::<Result<Float64Array>>()?);
        if call.kind == Kind::SumReal { to_number(&results, &call.output) } else { Ok(results) }
    }

    fn allocated_bytes(&self) -> usize {
        self.finite.allocated_bytes() + self.infinite.as_deref().map_or(0, size_of_val)
    }
}

impl Scalable for FloatSum {
    /// Outside a sliding window it matters only whether there were infinities, so their counts stay.
    fn multiply(&mut self, copies: u64) -> Result<()> {
        self.count = self.count.checked_mul(copies).ok_or_else(|| raise(out_of_range("bigint")))?;
        self.finite.multiply(copies);
        Ok(())
    }

    fn normalize(&mut self) {
        self.finite.normalize();
    }
}
