//! Sums, averages and variances of plain `numeric`s, and of decimals of more than 38 digits.
//!
//! The values of each scale are summed apart. So no row is rescaled, and a sliding window's sum loses the
//! decimals of the rows that have left it.

use std::sync::LazyLock;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err};
use num_bigint::BigInt;

use super::Kind;
use super::accumulate::{Call, Scalable, Total};
use super::exact::{read_count, write_count};
use super::floats::written;
use crate::error::{out_of_range, raise};
use crate::functions::{
    Extended, Function, Number, Numbers, as_given, define, numbers, plain_numeric, plain_numerics,
    to_number,
};

#[derive(Clone, Debug, Default)]
pub struct NumericSum<const SQUARES: bool> {
    parts: Vec<Part>,
    /// The most that it has held on the heap.
    bytes: usize,
}

/// These are counted in parts of their own, at the scales -1, -2 and -3.
const SPECIALS: [f64; 3] = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY];

/// Of the values of one scale.
#[derive(Clone, Debug, Default)]
struct Part {
    scale: i32,
    count: u64,
    /// Of their digits, and of the squares of those.
    sums: [BigInt; 2],
}

impl<const SQUARES: bool> NumericSum<SQUARES> {
    /// Returns how many bytes that has allocated.
    fn plus(&mut self, more: Part) -> usize {
        match self.parts.iter_mut().find(|part| part.scale == more.scale) {
            Some(part) => {
                part.count = part.count.wrapping_add(more.count);
                part.sums.iter_mut().zip(more.sums).for_each(|(sum, term)| *sum += term);
            }
            None => {
                self.parts.reserve_exact(1);
                self.parts.push(more);
            }
        }
        // A big integer can have twice the room that it needs, and has at least four words.
        let room = |sum: &BigInt| sum.bits() as usize / 4 + 32;
        let sums = self.parts.iter().flat_map(|part| &part.sums[..=usize::from(SQUARES)]);
        let held = self.parts.capacity() * size_of::<Part>() + sums.map(room).sum::<usize>();
        let more = held.saturating_sub(self.bytes);
        self.bytes += more;
        more
    }

    fn result(&self, kind: Kind) -> Result<Option<Extended>> {
        let parts = || self.parts.iter().filter(|part| part.count > 0);
        let count: u64 = parts().map(|part| part.count).sum();
        let total = |at: usize, times: i32| {
            let term = |part: &Part| Number::new(part.sums[at].clone(), times * part.scale);
            parts().map(term).fold(Number::default(), Number::plus)
        };
        let specials = parts().filter_map(|part| SPECIALS.get(!part.scale as usize).copied());
        if let Some(sum) = specials.reduce(|sum, more| sum + more) {
            return Ok(match kind {
                Kind::Of(statistic) => statistic.freedom(count).map(|_| f64::NAN.into()),
                _ => Some(sum.into()),
            });
        }
        let finite = match kind {
            _ if count == 0 => None,
            Kind::Sum | Kind::SumBigint => Some(total(0, 1)),
            Kind::Squares => Some(total(1, 2)),
            Kind::Average => Some(total(0, 1).over(&Number::whole(count))?),
            Kind::Of(statistic) => statistic.of_numbers(count, total(0, 1), total(1, 2))?,
            other => return internal_err!("{other:?} of a numeric"),
        };
        Ok(finite.map(Into::into))
    }
}

impl<const SQUARES: bool> Total for NumericSum<SQUARES> {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::LargeBinary]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let values = Numbers::of(&values[0])?;
        let add = |(row, group): (usize, usize)| {
            let Number { digits, scale } = match values.special(row) {
                Some(special) => {
                    let at = SPECIALS.iter().position(|it| *it == special).unwrap_or(0);
                    Number { digits: BigInt::ZERO, scale: !(at as i32) }
                }
                None => values.get(row)?,
            };
            let square = if SQUARES { &digits * &digits } else { BigInt::ZERO };
            Ok(totals[group].plus(match RETRACT {
                true => Part { scale, count: u64::MAX, sums: [-digits, -square] },
                false => Part { scale, count: 1, sums: [digits, square] },
            }))
        };
        rows.map(add).sum()
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let (states, mut allocated) = (states[0].as_binary::<i64>(), 0);
        for (row, group) in rows {
            let state = &mut states.value(row);
            while !state.is_empty() {
                let (scale, count) = (read_count(state)? as i32, read_count(state)?);
                let mut counts = totals[group].parts.iter().map(|part| part.count);
                counts
                    .try_fold(count, u64::checked_add)
                    .ok_or_else(|| raise(out_of_range("bigint")))?;
                let sums = [read_sum(state)?, read_sum(state)?];
                allocated += totals[group].plus(Part { scale, count, sums });
            }
        }
        Ok(allocated)
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        written(totals, |total, out| {
            for part in &total.parts {
                write_count(part.scale as u64, out);
                write_count(part.count, out);
                for bytes in part.sums.iter().map(BigInt::to_signed_bytes_le) {
                    write_count(bytes.len() as u64, out);
                    out.extend(bytes);
                }
            }
        })
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        to_number(&plain_numerics(totals.iter().map(|it| it.result(call.kind)))?, &call.output)
    }

    fn allocated_bytes(&self) -> usize {
        self.bytes
    }
}

impl Scalable for NumericSum<false> {
    fn multiply(&mut self, copies: u64) -> Result<()> {
        for part in &mut self.parts {
            let count = part.count.checked_mul(copies);
            part.count = count.ok_or_else(|| raise(out_of_range("bigint")))?;
            part.sums[0] *= copies;
        }
        Ok(())
    }

    fn normalize(&mut self) {
        self.parts.sort_by_key(|part| part.scale);
    }
}

/// `__zero_like(value)` is a 0 with as many decimals.
pub static ZERO_LIKE: Function = LazyLock::new(|| {
    define(
        "__zero_like",
        as_given,
        |_| Ok(plain_numeric()),
        |args, to| {
            let zero = |[value]: [Number; 1]| Ok(Number { digits: BigInt::ZERO, ..value });
            numbers(args, to, zero, |_| Ok(Number::default().into()))
        },
    )
});

/// `__spread(aggregate, count, sum, sum of squares)` is the variance or the deviation with that name.
pub static SPREAD: Function =
    LazyLock::new(|| define("__spread", as_given, |_| Ok(plain_numeric()), spreads));

fn spreads(args: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let [name, counts, sums, squares] = args else { return internal_err!("a spread lacks a part") };
    let (counts, sums, squares) = (Numbers::of(counts)?, Numbers::of(sums)?, Numbers::of(squares)?);
    plain_numerics((0..name.len()).map(|row| {
        let name = name.as_string_opt::<i32>().map(|names| names.value(row));
        let Some(statistic) = name.and_then(super::spread_named) else {
            return internal_err!("a spread has no name");
        };
        let count = counts.get(row)?.digits.try_into().unwrap_or(0);
        Ok(match statistic.freedom(count) {
            None => None,
            Some(_) if sums.special(row).is_some() => Some(Extended::Special(f64::NAN)),
            Some(_) => {
                statistic.of_numbers(count, sums.get(row)?, squares.get(row)?)?.map(Into::into)
            }
        })
    }))
}

fn read_sum(state: &mut &[u8]) -> Result<BigInt> {
    let length = read_count(state)? as usize;
    match state.split_off(..length) {
        Some(bytes) => Ok(BigInt::from_signed_bytes_le(bytes)),
        None => internal_err!("the state of a sum is cut short"),
    }
}
