//! Sums and averages of integers and decimals, in 128 bits.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int64Array, PrimitiveArray, UInt64Array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, DecimalType, Int32Type, Int64Type, UInt64Type,
};
use datafusion::common::Result;
use num_bigint::BigInt;
use pivotwell_runtime::bits::fill_nulls;
use pivotwell_runtime::lanes::{LANES, sum_by_group};
use pivotwell_runtime::narrow::Narrow;

use super::Kind;
use super::accumulate::{Call, Scalable, Total};
use crate::error::{out_of_range, raise};
use crate::functions::{Fault, Number, plain_numerics, to_number};

const STATE: DataType = DataType::Decimal128(38, 0);

/// A hundred billion values of so many digits cannot leave 128 bits.
pub const SAFE_DIGITS: u8 = 27;

/// A lane takes up to `2^LANE_BITS` rows. Its low bits count them, and the others are their sum.
const LANE_BITS: u32 = 11;
const COUNT_BITS: u32 = LANE_BITS + 1;
const WIDEST_IN_A_LANE: u32 = i64::BITS - 1 - LANE_BITS - COUNT_BITS;

/// Values of more than [`SAFE_DIGITS`] have one word of carries, and the others none.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(8))]
pub struct IntegerSum<const CARRIES: usize> {
    sum: i128,
    count: u64,
    /// The true sum is more than `sum` by so many times 2^128.
    carries: [i64; CARRIES],
}

impl<const CARRIES: usize> Default for IntegerSum<CARRIES> {
    fn default() -> Self {
        Self { sum: 0, count: 0, carries: [0; CARRIES] }
    }
}

impl<const CARRIES: usize> IntegerSum<CARRIES> {
    fn carries(&self) -> i64 {
        { self.carries }.iter().sum()
    }

    /// The sum, if it fits.
    fn narrow(&self) -> Option<i128> {
        (self.carries() == 0).then_some(self.sum)
    }

    fn average(&self, input: &DataType) -> Result<Option<Number>> {
        let sum = Number::stored((BigInt::from(self.carries()) << 128) + { self.sum }, input);
        Ok((self.count > 0).then(|| sum.over(&Number::whole(self.count))).transpose()?)
    }
}

fn fits(digits: &i128) -> bool {
    Decimal128Type::is_valid_decimal_precision(*digits, 38)
}

/// Each term is a group, a sum, its count and its carries. Only those of states can overflow the last two.
fn add_all<const CARRIES: usize, const STATES: bool>(
    totals: &mut [IntegerSum<CARRIES>],
    terms: impl Iterator<Item = (usize, i128, u64, i64)>,
) -> Result<usize> {
    let mut overflowed = false;
    for (group, term, count, carries) in terms {
        let total = &mut totals[group];
        let (sum, overflow) = { total.sum }.overflowing_add(term);
        overflowed |= overflow;
        let carry = if overflow { term.signum() as i64 } else { 0 };
        if STATES {
            let carries = carries.checked_add(carry).and_then(|it| it.checked_add(total.carries()));
            if { total.count }.checked_add(count).is_none() || CARRIES > 0 && carries.is_none() {
                return Err(raise(out_of_range("numeric value")));
            }
        }
        let carries = carries + carry;
        let carries = { total.carries }.map(|own| own + carries);
        *total = IntegerSum { sum, count: total.count.wrapping_add(count), carries };
    }
    if overflowed && CARRIES == 0 { Err(raise(out_of_range("numeric value"))) } else { Ok(0) }
}

fn nulls<const CARRIES: usize>(totals: &[IntegerSum<CARRIES>]) -> Option<NullBuffer> {
    let nulls =
        NullBuffer::new(BooleanBuffer::collect_bool(totals.len(), |at| totals[at].count > 0));
    (nulls.null_count() > 0).then_some(nulls)
}

fn results<T: ArrowPrimitiveType, const CARRIES: usize>(
    totals: &[IntegerSum<CARRIES>],
    output: &DataType,
    result: impl Fn(&IntegerSum<CARRIES>) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let values: Option<Vec<_>> = totals.iter().map(result).collect();
    let values = values.ok_or_else(|| match output.is_integer() {
        true => raise(out_of_range("bigint")),
        false => Fault::Overflow.into(),
    })?;
    Ok(Arc::new(
        PrimitiveArray::<T>::new(values.into(), nulls(totals)).with_data_type(output.clone()),
    ))
}

impl<const CARRIES: usize> Total for IntegerSum<CARRIES> {
    /// A sum needs no count: its state is NULL if it has seen nothing.
    fn state_types(kind: Kind) -> Vec<DataType> {
        let count = (kind == Kind::Average).then_some(DataType::UInt64);
        [STATE].into_iter().chain([const { DataType::Int64 }; CARRIES]).chain(count).collect()
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let term = |group, value: i128| {
            if RETRACT { (group, value.wrapping_neg(), u64::MAX, 0) } else { (group, value, 1, 0) }
        };
        // The digits of decimals may come as integers.
        if let Some(short) = values[0].as_primitive_opt::<Int32Type>() {
            let short: &[i32] = short.values();
            let terms = rows.map(|(row, group)| term(group, short[row].into()));
            return add_all::<_, false>(totals, terms);
        }
        if let Some(integers) = values[0].as_primitive_opt::<Int64Type>() {
            let integers: &[i64] = integers.values();
            return add_all::<_, false>(
                totals,
                rows.map(|(row, group)| term(group, integers[row].into())),
            );
        }
        let decimals: &[i128] = values[0].as_primitive::<Decimal128Type>().values();
        add_all::<_, false>(totals, rows.map(|(row, group)| term(group, decimals[row])))
    }

    fn add_to_few(
        totals: &mut [Self],
        values: &[ArrayRef],
        counted: Option<BooleanBuffer>,
        groups: &[usize],
    ) -> Result<bool> {
        let counted = counted.map(NullBuffer::new);
        let are_most_counted = counted.as_ref().is_none_or(|it| it.null_count() <= it.len() / 2);
        let narrow = are_most_counted.then(|| Narrow::of_array(&values[0])).flatten();
        let Some(Narrow { values: mut terms, bits: ..=WIDEST_IN_A_LANE }) = narrow else {
            return Ok(false);
        };
        terms.iter_mut().for_each(|term| *term = *term << COUNT_BITS | 1);
        counted.iter().for_each(|counted| fill_nulls(&mut terms, counted, 0));
        let rows = LANES << LANE_BITS;
        for (terms, groups) in terms.chunks(rows).zip(groups.chunks(rows)) {
            let term = |(group, lanes): (usize, [i64; LANES])| {
                let sum: i64 = lanes.iter().map(|lane| lane >> COUNT_BITS).sum();
                let count = lanes.iter().map(|&lane| lane as u64 % (1 << COUNT_BITS)).sum();
                (group, sum.into(), count, 0)
            };
            let lanes = sum_by_group(terms, groups, totals.len());
            add_all::<_, false>(totals, lanes.into_iter().enumerate().map(term))?;
        }
        Ok(true)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let sums = states[0].as_primitive::<Decimal128Type>();
        let carries =
            states.get(1).filter(|_| CARRIES > 0).map(|it| it.as_primitive::<Int64Type>());
        let counts = states.get(1 + CARRIES).map(|counts| counts.as_primitive::<UInt64Type>());
        let term = |(row, group)| {
            let count = counts.map_or(1, |counts| counts.value(row));
            (group, sums.value(row), count, carries.map_or(0, |carries| carries.value(row)))
        };
        add_all::<_, true>(totals, rows.filter(|&(row, _)| sums.is_valid(row)).map(term))
    }

    fn state(totals: &[Self], call: &Call) -> Vec<ArrayRef> {
        let sums =
            Decimal128Array::new(totals.iter().map(|total| total.sum).collect(), nulls(totals));
        let mut state: Vec<ArrayRef> = vec![Arc::new(sums.with_data_type(STATE))];
        if CARRIES > 0 {
            state.push(Arc::new(Int64Array::from_iter_values(totals.iter().map(Self::carries))));
        }
        if call.kind == Kind::Average {
            state.push(Arc::new(UInt64Array::from_iter_values(
                totals.iter().map(|total| total.count),
            )));
        }
        state
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        match call.output {
            DataType::Int64 => {
                results::<Int64Type, _>(totals, &call.output, |it| it.narrow()?.try_into().ok())
            }
            _ if call.kind == Kind::Average => {
                let averages = totals.iter().map(|total| total.average(&call.input));
                to_number(&plain_numerics(averages)?, &call.output)
            }
            _ => results::<Decimal128Type, _>(totals, &call.output, |it| it.narrow().filter(fits)),
        }
    }

    fn allocated_bytes(&self) -> usize {
        0
    }
}

impl<const CARRIES: usize> Scalable for IntegerSum<CARRIES> {
    fn multiply(&mut self, copies: u64) -> Result<()> {
        let overflow = || raise(out_of_range("numeric value"));
        let count = { self.count }.checked_mul(copies).ok_or_else(overflow)?;
        let (sum, carries) = product(self.sum, self.carries(), copies.into(), CARRIES > 0)?;
        *self = Self { sum, count, carries: [carries; CARRIES] };
        Ok(())
    }
}

/// A `sum` and its `carries`, times `factor`.
fn product(sum: i128, carries: i64, factor: i128, may_carry: bool) -> Result<(i128, i64)> {
    if let Some(product) = sum.checked_mul(factor).filter(|_| carries == 0) {
        return Ok((product, 0));
    }
    let product = ((BigInt::from(carries) << 128) + sum) * factor;
    let carries: BigInt = (&product + (BigInt::from(1) << 127)) >> 128;
    let sum = i128::try_from(product - (&carries << 128)).ok();
    let carries = i64::try_from(carries).ok().filter(|&it| it == 0 || may_carry);
    sum.zip(carries).ok_or_else(|| raise(out_of_range("numeric value")))
}

/// The `states` of sums, each times the digits of its factor. Where either is NULL, so is the state.
pub fn times_factors(states: &[ArrayRef], factors: &ArrayRef) -> Result<Vec<ArrayRef>> {
    let [sums, factors] = [&states[0], factors].map(|it| it.as_primitive::<Decimal128Type>());
    let carries = states.get(1).map(|it| it.as_primitive::<Int64Type>());
    let nulls = NullBuffer::union(sums.nulls(), factors.nulls());
    let products = (0..sums.len()).map(|row| {
        if nulls.as_ref().is_some_and(|it| it.is_null(row)) {
            return Ok((0, 0));
        }
        let carried = carries.map_or(0, |it| it.value(row));
        product(sums.value(row), carried, factors.value(row), carries.is_some())
    });
    let (products, carried): (Vec<_>, Vec<_>) = products.collect::<Result<_>>()?;
    let mut states: Vec<ArrayRef> =
        vec![Arc::new(Decimal128Array::new(products.into(), nulls).with_data_type(STATE))];
    states.extend(carries.map(|_| Arc::new(Int64Array::from(carried)) as ArrayRef));
    Ok(states)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_times_a_factor_carries_beyond_128_bits() {
        let decimals = |it: [Option<i128>; 4]| Arc::new(Decimal128Array::from_iter(it)) as ArrayRef;
        let sums = decimals([Some(3), Some(1 << 126), None, Some(5)]);
        let states = [sums, Arc::new(Int64Array::from(vec![0, 1, 0, 0]))];
        let factors = decimals([Some(-2), Some(-8), Some(1), None]);
        let products = times_factors(&states, &factors).unwrap();
        let sums = Vec::from_iter(products[0].as_primitive::<Decimal128Type>());
        assert_eq!(sums, [Some(-6), Some(0), None, None]);
        assert_eq!(products[1].as_primitive::<Int64Type>().values(), &[0, -10, 0, 0]);
        assert!(times_factors(&states[..1], &factors).is_err());
    }

    #[test]
    fn lanes_hold_the_widest_values_that_they_take() {
        let edge = 1_i128 << WIDEST_IN_A_LANE;
        for (value, fits) in [
            (-edge - 1, false),
            (-edge, true),
            (-1, true),
            (edge - 1, true),
            (edge, false),
            (1 << 64, false),
        ] {
            for (rows, one_in) in [(20_003, usize::MAX), (8192, 3), (101, 7)] {
                let groups = Vec::from_iter((1..=rows).map(|row| usize::from(row % one_in == 0)));
                let counted = BooleanBuffer::collect_bool(rows, |row| row % one_in != one_in - 2);
                let values = [Arc::new(Decimal128Array::from(vec![value; rows])) as ArrayRef];
                let [mut totals, mut expected] = [[IntegerSum::<0>::default(); 3]; 2];
                let added =
                    IntegerSum::add_to_few(&mut totals, &values, Some(counted.clone()), &groups);
                assert_eq!(added.unwrap(), fits);
                let pairs = counted.set_indices().filter(|_| fits).map(|row| (row, groups[row]));
                IntegerSum::add::<false>(&mut expected, &values, pairs).unwrap();
                let parts = |total: IntegerSum<0>| (total.sum, total.count);
                assert_eq!(totals.map(parts), expected.map(parts));
            }
        }
    }
}
