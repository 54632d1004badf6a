//! The functions of `avx2.rs`, which describes them, for any processor.

use std::mem::MaybeUninit;

use arrow::buffer::BooleanBuffer;

use super::{RunningSum, UUID_DIGITS};
use crate::gather::gather;
use crate::views::INLINE_BYTES;

pub fn unpack(packed: &[u8], width: usize, groups: &mut [[u32; 8]]) -> usize {
    for (at, group) in groups.iter_mut().enumerate() {
        let Some(packed) = packed.get(at * width..(at + 1) * width + 16) else { return at };
        *group = std::array::from_fn(|index| {
            let bit = index * width;
            let word = packed[bit / 8..].first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
            (word >> (bit % 8) & ((1 << width) - 1)) as u32
        });
    }
    groups.len()
}

pub fn unpack_sums_32(_: &[u8], _: usize, _: &mut RunningSum, _: &mut [[i32; 8]]) -> usize {
    0
}

pub fn unpack_sums_64(_: &[u8], _: usize, _: &mut RunningSum, _: &mut [[i64; 8]]) -> usize {
    0
}

pub fn skip_sums(_: &[u8], _: usize, _: &mut RunningSum, _: usize) -> usize {
    0
}

pub fn unpack_wide_sums(_: &[u8], _: usize, _: &mut RunningSum, _: &mut [[i64; 8]]) -> usize {
    0
}

pub fn compress<T: Copy>(
    values: &[T],
    mask: impl Iterator<Item = u64>,
    out: &mut [MaybeUninit<T>],
) -> usize {
    let mut count = 0;
    for (values, mut word) in values.chunks(64).zip(mask) {
        while word != 0 {
            out[count].write(values[word.trailing_zeros() as usize]);
            (count, word) = (count + 1, word & (word - 1));
        }
    }
    count
}

pub fn spread<T: Copy + Default>(dense: &[T], present: &BooleanBuffer) -> Vec<T> {
    let mut next = 0;
    let value = |is_present: bool| {
        let value = dense.get(next).or(dense.last()).filter(|_| is_present || size_of::<T>() <= 8);
        next += usize::from(is_present);
        value.copied().unwrap_or_default()
    };
    present.iter().map(value).collect()
}

pub fn extract_bits(bits: u64, mut mask: u64) -> u64 {
    (0..mask.count_ones()).fold(0, |all, at| {
        let bit = bits >> mask.trailing_zeros() & 1;
        mask &= mask - 1;
        all | bit << at
    })
}

pub fn deposit_bits(bits: u64, mut mask: u64) -> u64 {
    (0..mask.count_ones()).fold(0, |all, at| {
        let bit = (bits >> at & 1) << mask.trailing_zeros();
        mask &= mask - 1;
        all | bit
    })
}

pub fn bits_in_vectors<const N: usize>(
    bitmap: &[[u8; 32]; N],
    last: u32,
    places: &[u32; 64],
) -> u64 {
    bits_at(&bitmap.as_flattened()[..=last as usize / 8], places)
}

/// One multiplication gathers eight bytes into eight bits.
#[inline(always)]
pub fn pack_booleans(booleans: &[bool; 64]) -> u64 {
    booleans.as_chunks::<8>().0.iter().rfold(0, |word, eight| {
        let bytes = u64::from_le_bytes(eight.map(u8::from));
        word << 8 | bytes.wrapping_mul(0x0102_0408_1020_4080) >> 56
    })
}

pub fn bits_at(bitmap: &[u8], places: &[u32; 64]) -> u64 {
    let bit = |place: usize| bitmap[place / 8] >> (place % 8) & 1 == 1;
    pack_booleans(&places.map(|place| bit((place as usize).min(8 * bitmap.len() - 1))))
}

pub fn gather_32<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    gather(values, rows, |it| it)
}

#[inline(always)]
pub fn empty_or_tagged(slots: &[u32; 8], mask: u32, tag: u32) -> u8 {
    slots.iter().rfold(0, |bits, &slot| bits << 1 | u8::from((slot == 0) | (slot & mask == tag)))
}

#[inline(always)]
pub fn places_of_byte(bytes: &[u8; 32], wanted: u8) -> u32 {
    bytes.iter().rfold(0, |bits, &byte| bits << 1 | u32::from(byte == wanted))
}

#[inline(always)]
pub fn same_bytes(left: &[u8; 32], right: &[u8; 32]) -> u32 {
    left.iter().zip(right).rfold(0, |bits, (left, right)| bits << 1 | u32::from(left == right))
}

const UUID_DASHES: [usize; 4] = [8, 13, 18, 23];

pub fn uuid_word(text: &[u8; 36]) -> (u128, bool) {
    let mut digits = *text;
    UUID_DASHES.iter().zip(&text[32..]).for_each(|(&at, &digit)| digits[at] = digit);
    let values =
        digits.map(|digit| digit.wrapping_add(9 * u8::from(digit as i8 > b'9' as i8)) % 16);
    let word = u128::from_le_bytes(std::array::from_fn(|at| values[at] | values[at + 16] << 4));
    (word, uuid_text(word) == *text)
}

pub fn uuid_text(word: u128) -> [u8; 36] {
    let value = |at: usize| word.to_le_bytes()[at % 16] >> (at / 16 % 2 * 4) & 0x0f;
    let mut text = std::array::from_fn(|at| UUID_DIGITS[usize::from(value(at))]);
    for (last, dash) in (32..).zip(UUID_DASHES) {
        text[last] = std::mem::replace(&mut text[dash], b'-');
    }
    text
}

pub fn long_lengths(views: &[u128]) -> (u32, u32) {
    views.iter().map(|&view| view as u32).fold((0, 0), |(sum, longest), length| {
        (sum.wrapping_add(length * u32::from(length as usize > INLINE_BYTES)), longest.max(length))
    })
}
