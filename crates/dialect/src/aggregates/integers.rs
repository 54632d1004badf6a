//! Sums and averages of integers and decimals, in 128 bits.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, PrimitiveArray, UInt64Array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, DecimalType, Int64Type, UInt64Type,
};
use datafusion::common::Result;

use super::Kind;
use super::accumulate::{Call, Total};
use crate::error::{out_of_range, raise};
use crate::functions::{Decimal, Fault};

const STATE: DataType = DataType::Decimal128(38, 0);

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(8))]
pub struct IntegerSum {
    sum: i128,
    count: u64,
}

fn add_all(
    totals: &mut [IntegerSum],
    terms: impl Iterator<Item = (usize, i128, u64)>,
) -> Result<usize> {
    let mut overflowed = false;
    for (group, sum, count) in terms {
        let total = &mut totals[group];
        let (sum, overflow) = { total.sum }.overflowing_add(sum);
        overflowed |= overflow;
        *total = IntegerSum { sum, count: total.count.wrapping_add(count) };
    }
    if overflowed { Err(raise(out_of_range("numeric value"))) } else { Ok(0) }
}

fn nulls(totals: &[IntegerSum]) -> Option<NullBuffer> {
    let nulls =
        NullBuffer::new(BooleanBuffer::collect_bool(totals.len(), |at| totals[at].count > 0));
    (nulls.null_count() > 0).then_some(nulls)
}

fn results<T: ArrowPrimitiveType>(
    totals: &[IntegerSum],
    output: &DataType,
    result: impl Fn(i128, u64) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let values: Option<Vec<_>> =
        totals.iter().map(|total| result(total.sum, total.count.max(1))).collect();
    let values = values.ok_or_else(|| match output.is_integer() {
        true => raise(out_of_range("bigint")),
        false => Fault::Overflow.into(),
    })?;
    Ok(Arc::new(
        PrimitiveArray::<T>::new(values.into(), nulls(totals)).with_data_type(output.clone()),
    ))
}

impl Total for IntegerSum {
    /// A sum needs no count: its state is NULL if it has seen nothing.
    fn state_types(kind: Kind) -> Vec<DataType> {
        if kind == Kind::Average { vec![STATE, DataType::UInt64] } else { vec![STATE] }
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let term = |group, value: i128| {
            if RETRACT { (group, value.wrapping_neg(), u64::MAX) } else { (group, value, 1) }
        };
        if let Some(integers) = values[0].as_primitive_opt::<Int64Type>() {
            let integers: &[i64] = integers.values();
            return add_all(totals, rows.map(|(row, group)| term(group, integers[row].into())));
        }
        let decimals: &[i128] = values[0].as_primitive::<Decimal128Type>().values();
        add_all(totals, rows.map(|(row, group)| term(group, decimals[row])))
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let sums = states[0].as_primitive::<Decimal128Type>();
        let counts = states.get(1).map(|counts| counts.as_primitive::<UInt64Type>());
        let term =
            |(row, group)| (group, sums.value(row), counts.map_or(1, |counts| counts.value(row)));
        add_all(totals, rows.filter(|&(row, _)| sums.is_valid(row)).map(term))
    }

    fn state(totals: &[Self], call: &Call) -> Vec<ArrayRef> {
        let sums =
            Decimal128Array::new(totals.iter().map(|total| total.sum).collect(), nulls(totals));
        let mut state: Vec<ArrayRef> = vec![Arc::new(sums.with_data_type(STATE))];
        if call.kind == Kind::Average {
            state.push(Arc::new(UInt64Array::from_iter_values(
                totals.iter().map(|total| total.count),
            )));
        }
        state
    }

    fn finish(totals: &[Self], call: &Call) -> Result<ArrayRef> {
        match call.output {
            DataType::Int64 => {
                results::<Int64Type>(totals, &call.output, |sum, _| sum.try_into().ok())
            }
            DataType::Decimal128(_, scale) if call.kind == Kind::Average => {
                results::<Decimal128Type>(totals, &call.output, |sum, count| {
                    let sum = Decimal::stored(sum, &call.input);
                    let average = sum.over_at(Decimal::whole(count), scale.into()).ok()?;
                    average.digits_at(scale.into()).ok()
                })
            }
            _ => results::<Decimal128Type>(totals, &call.output, |sum, _| {
                Decimal128Type::is_valid_decimal_precision(sum, 38).then_some(sum)
            }),
        }
    }

    fn allocated_bytes(&self) -> usize {
        0
    }
}
