//! Integers in as few bits as their neighbours allow, of which any stretch can be read alone.
//!
//! Each is stored as its distance from the least of its group, after a factor that all share is
//! divided out: times in whole seconds have one. The arithmetic wraps, so any 64 bits come back.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const WORD_BYTES: usize = size_of::<u64>();
/// A wider number could straddle a word, and so takes a whole one.
const WIDEST_PACKED: u32 = u64::BITS - u8::BITS;

#[derive(Serialize, Deserialize)]
pub(super) struct Numbers {
    factor: i64,
    group_rows: usize,
    groups: Vec<Group>,
    /// Each group begins at a byte, and a spare word follows the last.
    bits: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Group {
    least: i64,
    width: u32,
}

impl Group {
    fn of(values: &[i64]) -> Self {
        let (least, most) =
            values.iter().fold((i64::MAX, i64::MIN), |span, &it| (span.0.min(it), span.1.max(it)));
        let width = u64::BITS - most.abs_diff(least).leading_zeros();
        Self { least, width: if width > WIDEST_PACKED { u64::BITS } else { width } }
    }

    fn bytes(self, rows: usize) -> usize {
        (rows * self.width as usize).div_ceil(8)
    }

    /// `bits` must have a word to spare.
    fn write(self, values: &[i64], bits: &mut [u8]) {
        let (mut word, mut filled, mut at) = (0, 0, 0);
        for value in values {
            word |= (value.wrapping_sub(self.least) as u64) << filled;
            bits[at..at + WORD_BYTES].copy_from_slice(&word.to_le_bytes());
            filled += self.width;
            at += filled as usize / 8;
            word = word.unbounded_shr(filled & !7);
            filled &= 7;
        }
    }
}

impl Numbers {
    pub fn pack(mut values: Vec<i64>, group_rows: usize) -> Self {
        let factor = divide_out_factor(&mut values);
        let groups: Vec<_> = values.chunks(group_rows).map(Group::of).collect();
        let pairs = || groups.iter().zip(values.chunks(group_rows));
        let length = pairs().map(|(group, values)| group.bytes(values.len())).sum::<usize>();
        let mut bits: Vec<_> = std::iter::repeat_n(0, length + WORD_BYTES).collect();
        let mut start = 0;
        for (group, values) in pairs() {
            group.write(values, &mut bits[start..]);
            start += group.bytes(values.len());
        }
        Self { factor, group_rows, groups, bits: bits.into() }
    }

    /// Appends the numbers at `rows` to `out`.
    pub fn unpack<T>(&self, rows: &Range<usize>, out: &mut Vec<T>, convert: impl Fn(i64) -> T) {
        let mut start = 0;
        for (first, group) in (0..rows.end).step_by(self.group_rows).zip(&self.groups) {
            let (bits, width) = (&self.bits[start..], group.width as usize);
            let mask = !u64::MAX.unbounded_shl(group.width);
            let within = rows.start.saturating_sub(first)..self.group_rows.min(rows.end - first);
            out.extend(within.map(|row| {
                let word = bits[row * width / 8..].first_chunk().expect("a word is spare");
                let distance = u64::from_le_bytes(*word) >> (row * width % 8) & mask;
                convert(group.least.wrapping_add(distance as i64).wrapping_mul(self.factor))
            }));
            start += group.bytes(self.group_rows);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bits.len() + size_of_val(self.groups.as_slice())
    }
}

/// Divides the values by their greatest common divisor, and returns that.
fn divide_out_factor(values: &mut [i64]) -> i64 {
    let (mut divisor, mut unchecked) = (Divisor::new(0), values.iter());
    while let Some(&other) = unchecked.find(|&&value| !divisor.divides(value)) {
        let (mut common, mut rest) = (other.unsigned_abs(), divisor.factor as u64);
        while rest != 0 {
            (common, rest) = (rest, common % rest);
        }
        match i64::try_from(common) {
            Ok(factor @ 2..) => divisor = Divisor::new(factor),
            _ => return 1,
        }
    }
    values.iter_mut().for_each(|value| *value = divisor.quotient(*value));
    divisor.factor
}

/// Exact division as a multiplication, by the inverse of the factor's odd part.
struct Divisor {
    factor: i64,
    twos: u32,
    inverse: i64,
}

impl Divisor {
    fn new(factor: i64) -> Self {
        let twos = factor.trailing_zeros() % i64::BITS;
        let odd = factor >> twos;
        // Each of Newton's steps doubles the three bits that are right to begin with.
        let step = |x: i64, _| x.wrapping_mul(2_i64.wrapping_sub(odd.wrapping_mul(x)));
        Self { factor, twos, inverse: (0..5).fold(odd, step) }
    }

    fn quotient(&self, multiple: i64) -> i64 {
        (multiple >> self.twos).wrapping_mul(self.inverse)
    }

    fn divides(&self, value: i64) -> bool {
        self.quotient(value).checked_mul(self.factor) == Some(value)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_stretch_of_any_numbers_comes_back() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for case in 0..20_000 {
            let (count, shift) = (random.random_range(1..200), case % 65);
            let base = [0, i64::MIN, i64::MAX, random.random()][case as usize % 4];
            let factor = [1, 1, 0, -6, 1_000_000, 1 << 62, i64::MIN][case as usize % 7];
            let draw = |_| base.wrapping_add(random.random::<u64>().unbounded_shr(shift) as i64);
            let values: Vec<_> = (0..count).map(draw).map(|it| it.wrapping_mul(factor)).collect();
            let numbers = Numbers::pack(values.clone(), [7, 64, count][case as usize % 3]);
            let start = random.random_range(0..count);
            for rows in [0..count, start..random.random_range(start..=count)] {
                let mut back = Vec::new();
                numbers.unpack(&rows, &mut back, |it| it);
                assert_eq!(back, values[rows]);
            }
        }
    }

    #[test]
    fn whole_seconds_of_one_day_take_seventeen_bits() {
        let micros = (0..8000).map(|row| (1_700_000_000 + row * 7919 % 86_400) * 1_000_000);
        assert_eq!(Numbers::pack(micros.collect(), 8000).bits.len(), 17_000 + WORD_BYTES);
    }
}
