//! Sums and averages of decimals of more than 38 digits, which only files can hold.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Decimal256Array};
use datafusion::arrow::datatypes::{DataType, Decimal256Type, DecimalType, i256};
use datafusion::common::{Result, internal_err};
use num_bigint::{BigInt, Sign};

use super::Kind;
use super::accumulate::{Call, Total};
use super::exact::{read_count, write_count};
use super::floats::written;
use crate::functions::Fault;

#[derive(Clone, Debug, Default)]
pub struct WideSum {
    sum: BigInt,
    count: u64,
}

/// The digits of a sum, which are on the heap.
const SUM_BYTES: usize = 64;

impl WideSum {
    /// Returns how many bytes that has allocated.
    fn plus(&mut self, sum: BigInt, count: u64) -> usize {
        let before = self.allocated_bytes();
        self.sum += sum;
        self.count = self.count.wrapping_add(count);
        self.allocated_bytes().saturating_sub(before)
    }
}

/// The digits of the average, at the scale of the call's output. A half goes away from zero.
pub fn average(sum: BigInt, count: u64, call: &Call) -> BigInt {
    let scale = |of: &DataType| match *of {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => i32::from(scale),
        _ => 0,
    };
    let shift = (scale(&call.output) - scale(&call.input)).unsigned_abs();
    let (sign, doubled) = (sum * BigInt::from(10).pow(shift) * 2_u8 / count).into_parts();
    BigInt::from_biguint(sign, (doubled + 1_u8) / 2_u8)
}

fn narrowed(digits: &BigInt) -> Option<i256> {
    let own = digits.to_signed_bytes_le();
    let mut bytes = [if digits.sign() == Sign::Minus { u8::MAX } else { 0 }; 32];
    bytes.get_mut(..own.len())?.copy_from_slice(&own);
    Some(i256::from_le_bytes(bytes))
        .filter(|it| Decimal256Type::is_valid_decimal_precision(*it, Decimal256Type::MAX_PRECISION))
}

impl Total for WideSum {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::LargeBinary]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let values = values[0].as_primitive::<Decimal256Type>();
        let add = |(row, group): (usize, usize)| {
            let value = BigInt::from_signed_bytes_le(&values.value(row).to_le_bytes());
            if RETRACT {
                totals[group].plus(-value, u64::MAX)
            } else {
                totals[group].plus(value, 1)
            }
        };
        Ok(rows.map(add).sum())
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let states = states[0].as_binary::<i64>();
        let merge = |(row, group): (usize, usize)| {
            let mut state = states.value(row);
            let count = read_count(&mut state)?;
            Ok(totals[group].plus(BigInt::from_signed_bytes_le(state), count))
        };
        rows.map(merge).sum()
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        written(totals, |total, out| {
            write_count(total.count, out);
            out.extend(total.sum.to_signed_bytes_le());
        })
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        let result = |total: &Self| match (total.count, call.kind) {
            (0, _) => Ok(None),
            (count, Kind::Average) => {
                Ok(Some(narrowed(&average(total.sum.clone(), count, call)).ok_or(Fault::Overflow)?))
            }
            (_, Kind::Sum) => Ok(Some(narrowed(&total.sum).ok_or(Fault::Overflow)?)),
            (_, other) => internal_err!("{other:?} of a wide decimal"),
        };
        let results: Decimal256Array = totals.iter().map(result).collect::<Result<_>>()?;
        Ok(Arc::new(results.with_data_type(call.output.clone())))
    }

    fn allocated_bytes(&self) -> usize {
        if self.count > 0 { SUM_BYTES } else { 0 }
    }
}
