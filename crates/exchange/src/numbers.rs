//! Bit-packed integers, of which any stretch can be read or copied alone.
//!
//! Each is stored as its distance from the least, after a factor that all share is divided out:
//! times in whole seconds have one. The arithmetic wraps, so any 64 bits come back.

use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::util::bit_chunk_iterator::UnalignedBitChunk;
use pivotwell_runtime::gather::gather;
use pivotwell_runtime::hash::inverse;
use pivotwell_runtime::simd;
use serde::{Deserialize, Serialize};

const WORD_BYTES: usize = size_of::<u64>();
/// A wider number could straddle a word, and so takes a whole one.
const WIDEST_PACKED: usize = 56;

/// `i32` or `i64`.
pub(super) trait Number: Copy + Default + Ord + Into<i64> + TryFrom<i64> {}
impl Number for i32 {}
impl Number for i64 {}

/// Says where some numbers lie in a buffer, which has at least a spare word after them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Numbers {
    least: i64,
    factor: i64,
    width: usize,
    first_bit: usize,
}

impl Numbers {
    /// Appends `values` to `out` in this `order`. It leaves `values` divided by their factor.
    pub fn pack<T: Number>(values: &mut [T], order: &[u32], out: &mut Vec<u8>) -> Self {
        let factor = divide_out_factor(values);
        let (least, most) = extremes(values);
        let distance = |value: T| value.into().wrapping_sub(least) as u64;
        let distances = Self::pack_in_order(most.abs_diff(least), values, order, distance, out);
        Self { least: least.wrapping_mul(factor), factor, ..distances }
    }

    /// As [`Self::pack_unsigned`], for the items at the positions in `order`.
    pub fn pack_in_order<T: Copy>(
        most: u64,
        items: &[T],
        order: &[u32],
        number: impl Fn(T) -> u64,
        out: &mut Vec<u8>,
    ) -> Self {
        /// So many fill whole bytes. They are gathered in a loop of their own, which prefetches.
        const AT_A_TIME: usize = 2048;
        let all = Self::pack_unsigned(most, &[], &number, out);
        for part in order.chunks(AT_A_TIME).filter(|_| most > 0) {
            Self::pack_unsigned(most, &gather(items, part, |item| item), &number, out);
        }
        all
    }

    /// Appends the `number` of each item to `out`. None is above `most`.
    pub fn pack_unsigned<T: Copy>(
        most: u64,
        items: &[T],
        number: impl Fn(T) -> u64,
        out: &mut Vec<u8>,
    ) -> Self {
        let needed = (u64::BITS - most.leading_zeros()) as usize;
        let width = if needed > WIDEST_PACKED { 64 } else { needed };
        let start = out.len();
        let end = start + (items.len() * width).div_ceil(8);
        out.resize(end + 2 * WORD_BYTES, 0);
        match width {
            0 => {}
            1..=7 => write::<8, T>(items, number, width, &mut out[start..]),
            8..=14 => write::<4, T>(items, number, width, &mut out[start..]),
            15..=28 => write::<2, T>(items, number, width, &mut out[start..]),
            _ => write::<1, T>(items, number, width, &mut out[start..]),
        }
        out.truncate(end);
        Self { least: 0, factor: 1, width, first_bit: 8 * start }
    }

    /// The same numbers, each with `addend` added.
    pub fn plus(self, addend: i64) -> Self {
        Self { least: self.least.wrapping_add(addend), ..self }
    }

    #[inline]
    pub fn get(self, bytes: &[u8], row: usize) -> i64 {
        let bit = self.first_bit + row * self.width;
        self.value(*bytes[bit / 8..].first_chunk().expect("a word is spare"), bit)
    }

    /// Appends the numbers at `rows` to `out`.
    pub fn unpack<T: Clone>(
        self,
        bytes: &[u8],
        rows: &Range<usize>,
        out: &mut Vec<T>,
        convert: impl Fn(i64) -> T,
    ) {
        if self.width == 0 {
            return out.resize(out.len() + rows.len(), convert(self.least));
        }
        assert!(self.bits(rows).end / 8 + WORD_BYTES <= bytes.len(), "a word is spare");
        let read = |numbers: Self, row: usize| {
            let bit = numbers.first_bit + row * numbers.width;
            // SAFETY: `bit` is below the end of the rows' bits, after which a word is spare.
            let word = unsafe { bytes.as_ptr().add(bit / 8).cast::<[u8; WORD_BYTES]>().read() };
            numbers.value(word, bit)
        };
        // The first arm compiles to loops without the multiplication.
        match self.factor {
            1 => Self { factor: 1, ..self }.unpack_all(bytes, rows.clone(), out, convert, read),
            _ => self.unpack_all(bytes, rows.clone(), out, convert, read),
        }
    }

    /// Narrow numbers are unpacked eight at a time, from the first that begins a byte.
    #[inline(always)]
    fn unpack_all<T>(
        self,
        bytes: &[u8],
        mut rows: Range<usize>,
        out: &mut Vec<T>,
        convert: impl Fn(i64) -> T,
        read: impl Fn(Self, usize) -> i64,
    ) {
        const GROUPS: usize = 32;
        let begins_a_byte = |&row: &usize| self.bits(&(row..row)).start.is_multiple_of(8);
        if let Some(aligned) = rows.clone().take(8).find(begins_a_byte)
            && rows.len() >= GROUPS
            && self.width <= 32
        {
            out.extend((rows.start..aligned).map(|row| convert(read(self, row))));
            rows.start = aligned;
            let mut groups = [[0; 8]; GROUPS];
            loop {
                let (packed, wanted) = (&bytes[self.bits(&rows).start / 8..], rows.len() / 8);
                let count = simd::unpack(packed, self.width, &mut groups[..wanted.min(GROUPS)]);
                let distances = groups[..count].as_flattened().iter();
                out.extend(distances.map(|&distance| convert(self.at_distance(distance.into()))));
                rows.start += 8 * count;
                if count < GROUPS {
                    break;
                }
            }
        }
        out.extend(rows.map(|row| convert(read(self, row))));
    }

    /// Appends the numbers at `rows`, which are all 0 or 1, to `out`.
    pub fn unpack_bits(self, bytes: &[u8], rows: &Range<usize>, out: &mut BooleanBufferBuilder) {
        match self.width {
            0 => out.append_n(rows.len(), self.least != 0),
            _ => out.append_packed_range(self.bits(rows), bytes),
        }
    }

    /// Whether the numbers at `rows`, which are all 0 or 1, are all 1.
    pub fn are_all_set(self, bytes: &[u8], rows: &Range<usize>) -> bool {
        match self.width {
            0 => self.least != 0,
            _ => {
                UnalignedBitChunk::new(bytes, self.bits(rows).start, rows.len()).count_ones()
                    == rows.len()
            }
        }
    }

    /// Appends the numbers at `rows` to `out`, still packed.
    pub fn copy(self, bytes: &[u8], rows: &Range<usize>, out: &mut Vec<u8>) -> Self {
        let bits = self.bits(rows);
        let first_bit = 8 * out.len() + bits.start % 8;
        out.extend_from_slice(&bytes[bits.start / 8..bits.end.div_ceil(8)]);
        Self { first_bit, ..self }
    }

    pub fn packed_bytes(self, rows: usize) -> usize {
        (rows * self.width).div_ceil(8)
    }

    fn bits(self, rows: &Range<usize>) -> Range<usize> {
        let bit = |row: usize| self.first_bit.saturating_add(row.saturating_mul(self.width));
        bit(rows.start)..bit(rows.end)
    }

    #[inline(always)]
    fn value(self, word: [u8; WORD_BYTES], bit: usize) -> i64 {
        let mask = !u64::MAX.unbounded_shl(self.width as u32);
        self.at_distance(u64::from_le_bytes(word) >> (bit % 8) & mask)
    }

    #[inline(always)]
    fn at_distance(self, distance: u64) -> i64 {
        self.least.wrapping_add((distance as i64).wrapping_mul(self.factor))
    }
}

/// The bits that each of `values` takes, if they share no factor.
pub(super) fn width_of<T: Number>(values: &[T]) -> usize {
    let (least, most) = extremes(values);
    (u64::BITS - most.abs_diff(least).leading_zeros()) as usize
}

/// The least and the greatest of `values`, or zeros.
pub(super) fn extremes<T: Number>(values: &[T]) -> (i64, i64) {
    let first = values.first().copied().unwrap_or_default();
    let (least, most) =
        values.iter().fold((first, first), |span, &it| (span.0.min(it), span.1.max(it)));
    (least.into(), most.into())
}

/// Joins `AT_ONCE` numbers before each store. `bits` must have two words to spare.
fn write<const AT_ONCE: usize, T: Copy>(
    items: &[T],
    number: impl Fn(T) -> u64,
    width: usize,
    bits: &mut [u8],
) {
    let join = |items: &[T]| {
        items.iter().rfold(0_u64, |all, &item| all.wrapping_shl(width as u32) | number(item))
    };
    let (groups, rest) = items.as_chunks::<AT_ONCE>();
    let (mut word, mut filled, mut at) = (0, 0, 0);
    for group in groups {
        word |= join(group) << filled;
        bits[at..at + WORD_BYTES].copy_from_slice(&word.to_le_bytes());
        filled += AT_ONCE * width;
        at += filled / 8;
        word = word.unbounded_shr(filled as u32 & !7);
        filled &= 7;
    }
    bits[at..at + WORD_BYTES].copy_from_slice(&(word | join(rest) << filled).to_le_bytes());
}

/// The greatest common divisor of `values`.
pub(super) fn common_factor<T: Number>(values: &[T]) -> i64 {
    let (mut divisor, mut unchecked) = (Divisor::new(0), values.iter());
    while let Some(&other) = unchecked.find(|&&value| !divisor.divides(value.into())) {
        let (mut common, mut rest) = (other.into().unsigned_abs(), divisor.factor as u64);
        while rest != 0 {
            (common, rest) = (rest, common % rest);
        }
        match i64::try_from(common) {
            Ok(factor @ 2..) => divisor = Divisor::new(factor),
            _ => return 1,
        }
    }
    divisor.factor
}

/// Divides the values by their greatest common divisor, and returns that.
fn divide_out_factor<T: Number>(values: &mut [T]) -> i64 {
    let divisor = Divisor::new(common_factor(values));
    // A quotient fits wherever its multiple did.
    if divisor.factor != 1 {
        values.iter_mut().for_each(|value| {
            *value = divisor.quotient((*value).into()).try_into().unwrap_or_default()
        });
    }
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
        Self { factor, twos, inverse: inverse((factor >> twos) as u64) as i64 }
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
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_stretch_of_any_numbers_comes_back() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for case in 0..20_000 {
            let (count, shift) = (
                random.random_range(
                    1..[200, 700, 5000][case as usize % 9 / 8 + case as usize % 99 / 98],
                ),
                case % 65,
            );
            let base = [0, i64::MIN, i64::MAX, random.random()][case as usize % 4];
            let factor = [1, 1, 0, -6, 1_000_000, 1 << 62, i64::MIN][case as usize % 7];
            let draw = |_| base.wrapping_add(random.random::<u64>().unbounded_shr(shift) as i64);
            let mut given: Vec<_> =
                (0..count).map(draw).map(|it| it.wrapping_mul(factor)).collect();
            let mut order: Vec<_> = (0..count as u32).collect();
            order.shuffle(&mut random);
            let values: Vec<_> = order.iter().map(|&row| given[row as usize]).collect();
            let mut bytes = vec![7; 3];
            let numbers = Numbers::pack(&mut given, &order, &mut bytes);
            bytes.extend([u8::MAX; WORD_BYTES]);
            let start = random.random_range(0..count);
            assert_eq!(numbers.get(&bytes, start), values[start]);
            for rows in [0..count, start..random.random_range(start..=count)] {
                let (mut back, mut copied) = (Vec::new(), vec![7]);
                numbers.unpack(&bytes, &rows, &mut back, |it| it);
                let copy = numbers.copy(&bytes, &rows, &mut copied);
                copied.extend([u8::MAX; WORD_BYTES]);
                copy.unpack(&copied, &(0..rows.len()), &mut back, |it| it);
                assert_eq!(back, values[rows].repeat(2));
            }
        }
    }

    #[test]
    fn whole_seconds_of_one_day_take_seventeen_bits() {
        let micros = (0..8000_i64).map(|row| (1_700_000_000 + row * 7919 % 86_400) * 1_000_000);
        let mut bytes = Vec::new();
        Numbers::pack(&mut Vec::from_iter(micros), &Vec::from_iter(0..8000), &mut bytes);
        assert_eq!(bytes.len(), 17_000);
    }
}
