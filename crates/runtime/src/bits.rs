//! Loops between values and bitmaps that have no branch on a row's bit.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::ArrowNativeType;

use crate::simd::{bits_at, bits_in_vectors, compress, deposit_bits, extract_bits, pack_booleans};

/// The tests of 64 values go into bytes first, in a loop that can be vectorised.
#[inline(always)]
pub fn where_true<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    word_by_word(values, test, pack_booleans)
}

/// The bit of `bitmap` at each value's `place`. A place beyond its end gets its last bit.
#[inline(always)]
pub fn where_set<T: Copy>(values: &[T], bitmap: &[u8], place: impl Fn(T) -> u32) -> BooleanBuffer {
    let (mut small, last) = ([[0; 32]; 4], (8 * bitmap.len() - 1) as u32);
    small.as_flattened_mut().iter_mut().zip(bitmap).for_each(|(own, &byte)| *own = byte);
    word_by_word(values, place, |places| match bitmap.len() {
        ..=32 => bits_in_vectors(&[small[0]], last, places),
        33..=128 => bits_in_vectors(&small, last, places),
        _ => bits_at(bitmap, places),
    })
}

#[inline(always)]
fn word_by_word<T: Copy, U: Copy + Default>(
    values: &[T],
    convert: impl Fn(T) -> U,
    word_of: impl Fn(&[U; 64]) -> u64,
) -> BooleanBuffer {
    let (whole, rest) = values.as_chunks::<64>();
    let (mut words, mut converted) = (Vec::with_capacity(whole.len() + 1), [U::default(); 64]);
    for chunk in whole {
        converted.iter_mut().zip(chunk).for_each(|(to, &from)| *to = convert(from));
        words.push(word_of(&converted));
    }
    if !rest.is_empty() {
        converted.iter_mut().zip(rest).for_each(|(to, &from)| *to = convert(from));
        words.push(word_of(&converted) & ((1 << rest.len()) - 1));
    }
    BooleanBuffer::new(words.into(), 0, values.len())
}

/// The positions of the set bits.
pub fn set_offsets(mask: &BooleanBuffer) -> Vec<u32> {
    /// For each byte, the positions of its set bits.
    static SET_BITS: [[u32; 8]; 256] = {
        let (mut table, mut step) = ([[0; 8]; 256], 0_usize);
        while step < 256 * 8 {
            let (byte, bit) = (step / 8, step % 8);
            if byte >> bit & 1 == 1 {
                table[byte][(byte % (1 << bit)).count_ones() as usize] = bit as u32;
            }
            step += 1;
        }
        table
    };
    let count = mask.count_set_bits();
    let (mut offsets, mut found) = (Vec::with_capacity(count + 72), 0);
    let (room, is_sparse) = (offsets.spare_capacity_mut(), count * 20 < mask.len());
    // Offsets are stored four or eight at a time, and the next ones overwrite those that were spare. So
    // no branch depends on single bits.
    let mut add = |mut word: u64, first: u32| {
        let (room, mut at) = (&mut room[found..found + 72], 0);
        found += word.count_ones() as usize;
        if !is_sparse {
            for (byte, shift) in word.to_le_bytes().into_iter().zip([0, 8, 16, 24, 32, 40, 48, 56])
            {
                let eight = SET_BITS[usize::from(byte)].map(|bit| first + shift + bit);
                room[at..at + 8].write_copy_of_slice(&eight);
                at += byte.count_ones() as usize;
            }
            return;
        }
        for four in room.as_chunks_mut::<4>().0 {
            for offset in four {
                offset.write(first + word.trailing_zeros());
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                return;
            }
        }
    };
    for (at, word) in mask.bit_chunks().iter_padded().enumerate() {
        add(word, 64 * at as u32);
    }
    // SAFETY: each word has written an offset for each of its set bits.
    unsafe { offsets.set_len(found) };
    offsets
}

/// Gives `filler` to each of `values` that is NULL.
#[inline]
pub fn fill_nulls<T: Copy>(values: &mut [T], nulls: &NullBuffer, filler: T) {
    for (values, valid) in values.chunks_mut(64).zip(nulls.inner().bit_chunks().iter_padded()) {
        let mut absent = !valid & u64::MAX >> (64 - values.len());
        while absent != 0 {
            values[absent.trailing_zeros() as usize] = filler;
            absent &= absent - 1;
        }
    }
}

/// `vec![0; count]` may have the allocator give the pages back, and then fault on each of them.
pub fn zeroed(count: usize) -> Vec<u32> {
    let mut numbers = Vec::with_capacity(count);
    numbers.resize(count, std::hint::black_box(0));
    numbers
}

/// Those of `values` whose bit in `mask` is set.
pub fn values_where<T: ArrowNativeType>(values: &[T], mask: &BooleanBuffer) -> Vec<T> {
    let mut kept = Vec::with_capacity(mask.count_set_bits() + 64);
    let count = compress(values, mask.bit_chunks().iter_padded(), kept.spare_capacity_mut());
    // SAFETY: so many have been written.
    unsafe { kept.set_len(count) };
    kept
}

/// Those of `bits` whose bit in `mask` is set.
pub fn bits_where(bits: &BooleanBuffer, mask: &BooleanBuffer) -> BooleanBuffer {
    let (mut words, mut count) = (vec![0; mask.len() / 64 + 2], 0);
    for (bits, mask) in bits.bit_chunks().iter_padded().zip(mask.bit_chunks().iter_padded()) {
        let moved = u128::from(extract_bits(bits, mask)) << (count % 64);
        words[count / 64] |= moved as u64;
        words[count / 64 + 1] = (moved >> 64) as u64;
        count += mask.count_ones() as usize;
    }
    BooleanBuffer::new(words.into(), 0, count)
}

/// `mask`, in which each set bit is replaced by the next of `bits`. It undoes [`bits_where`].
pub fn bits_into(bits: &BooleanBuffer, mask: &BooleanBuffer) -> BooleanBuffer {
    let (dense, mut taken) = (Vec::from_iter(bits.bit_chunks().iter_padded().chain([0])), 0);
    let word = |mask: u64| {
        let both = u128::from(dense[taken / 64 + 1]) << 64 | u128::from(dense[taken / 64]);
        let word = deposit_bits((both >> (taken % 64)) as u64, mask);
        taken += mask.count_ones() as usize;
        word
    };
    BooleanBuffer::new(
        Vec::from_iter(mask.bit_chunks().iter_padded().map(word)).into(),
        0,
        mask.len(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::absorb;

    #[test]
    fn masks_select_and_restore_as_bit_by_bit() {
        for seed in 0..3000_u64 {
            let bits = |salt: u64, share: u64| {
                let all = BooleanBuffer::collect_bool(500, |at| {
                    absorb(seed << 20 | salt, at as u64) % 6 < share
                });
                all.slice((seed * salt) as usize % 70, seed as usize % 400)
            };
            let (own, mask) = (bits(1, 3), bits(2, seed % 7));
            let picked = bits_where(&own, &mask);
            assert_eq!(
                picked,
                BooleanBuffer::from_iter(mask.set_indices().map(|at| own.value(at)))
            );
            assert_eq!(bits_into(&picked, &mask), &own & &mask);

            let offsets = set_offsets(&mask);
            assert_eq!(values_where(&Vec::from_iter(0..mask.len() as u32), &mask), offsets);
            let long = |at: u32| u64::from(at) << 33 | 5;
            let all = Vec::from_iter((0..mask.len() as u32).map(long));
            assert!(values_where(&all, &mask).into_iter().eq(offsets.iter().copied().map(long)));

            let bitmap = Vec::from_iter((0..=seed % 200).map(|at| absorb(seed << 20, at) as u8));
            let places =
                Vec::from_iter((0..200).map(|at| absorb(seed << 40, at) as u32 >> (at % 32)));
            let bit = |place: usize| bitmap[place / 8] >> (place % 8) & 1 == 1;
            let expected = places.iter().map(|&it| bit((it as usize).min(8 * bitmap.len() - 1)));
            assert_eq!(where_set(&places, &bitmap, |it| it), BooleanBuffer::from_iter(expected));
        }
    }
}
