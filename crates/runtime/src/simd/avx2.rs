//! This file is compiled only if the whole program may use AVX2 and BMI2. That alone makes every intrinsic
//! safe that takes no pointer.

use std::arch::x86_64::*;
use std::mem::MaybeUninit;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

use super::{RunningSum, UUID_DIGITS, portable};
use crate::gather::gather;
use crate::views::INLINE_BYTES;

/// A number of up to so many bits lies within four bytes, wherever it begins.
const WIDEST: usize = 25;

/// By width: the four bytes that hold each of eight numbers, and the bit at which it begins in them.
/// The upper half of the vector is loaded from the byte at which the fifth number begins.
static LAYOUTS: [([u32; 8], [u32; 8]); WIDEST + 1] = {
    let (mut layouts, mut step) = ([([0; 8], [0; 8]); WIDEST + 1], 0);
    while step < 8 * (WIDEST + 1) {
        let (width, lane) = (step / 8, step % 8);
        let byte = lane * width / 8 - if lane < 4 { 0 } else { width / 2 };
        layouts[width].0[lane] = 0x0302_0100 + 0x0101_0101 * byte as u32;
        layouts[width].1[lane] = (lane * width % 8) as u32;
        step += 1;
    }
    layouts
};

/// Calls `store` with each group and its eight numbers, for as long as both loads stay in `packed`.
#[inline(always)]
fn for_each_group<T>(
    packed: &[u8],
    width: usize,
    groups: &mut [T],
    mut store: impl FnMut(&mut T, __m256i),
) -> usize {
    let (Some((bytes, shifts)), Some(last_start)) =
        (LAYOUTS.get(width), packed.len().checked_sub(width / 2 + 16))
    else {
        return 0;
    };
    // SAFETY: the last group starts at `last_start` or before, and its loads end `width / 2 + 16`
    // bytes after its start.
    unsafe {
        let (bytes, shifts) = (load(bytes), load(shifts));
        let mask = _mm256_set1_epi32((1 << width) - 1);
        let unpack = |(at, group): (usize, &mut T)| {
            let low = packed.as_ptr().add(at * width);
            let halves = _mm256_loadu2_m128i(low.add(width / 2).cast(), low.cast());
            let words = _mm256_srlv_epi32(_mm256_shuffle_epi8(halves, bytes), shifts);
            store(group, _mm256_and_si256(words, mask));
        };
        // The first loop is unrolled where the caller has a constant number of groups.
        if groups.len() * width <= last_start {
            groups.iter_mut().enumerate().for_each(unpack);
            return groups.len();
        }
        groups[..=last_start / width].iter_mut().enumerate().for_each(unpack);
        last_start / width + 1
    }
}

#[inline(always)]
fn load(lanes: &[u32; 8]) -> __m256i {
    // SAFETY: the array has 32 bytes.
    unsafe { _mm256_loadu_si256(lanes.as_ptr().cast()) }
}

/// Unpacks groups of eight numbers of `width` bits, lowest bit first. Returns how many it did.
#[inline]
pub fn unpack(packed: &[u8], width: usize, groups: &mut [[u32; 8]]) -> usize {
    // SAFETY: a group has 32 bytes.
    for_each_group(packed, width, groups, |group, numbers| unsafe {
        _mm256_storeu_si256(group.as_mut_ptr().cast(), numbers)
    })
}

/// Each lane plus all lanes before it.
#[inline(always)]
fn prefix_sums(numbers: __m256i) -> __m256i {
    // SAFETY: none takes a pointer.
    unsafe {
        let pairs = _mm256_add_epi32(numbers, _mm256_slli_si256::<4>(numbers));
        let fours = _mm256_add_epi32(pairs, _mm256_slli_si256::<8>(pairs));
        let totals = _mm256_shuffle_epi32::<0xff>(fours);
        _mm256_add_epi32(fours, _mm256_permute2x128_si256::<0x08>(totals, totals))
    }
}

/// Like [`unpack`], for differences, which it sums. Only the low half of `sum` stays right.
#[inline(always)]
pub fn unpack_sums_32(
    packed: &[u8],
    width: usize,
    sum: &mut RunningSum,
    groups: &mut [[i32; 8]],
) -> usize {
    // SAFETY: a group has 32 bytes.
    unsafe {
        let least = _mm256_set1_epi32(sum.least_difference as i32);
        let mut last = _mm256_set1_epi32(sum.last_value as i32);
        let count = for_each_group(packed, width, groups, |group, numbers| {
            let sums = prefix_sums(_mm256_add_epi32(numbers, least));
            _mm256_storeu_si256(group.as_mut_ptr().cast(), _mm256_add_epi32(last, sums));
            last = _mm256_add_epi32(last, _mm256_permutevar8x32_epi32(sums, _mm256_set1_epi32(7)));
        });
        sum.last_value = _mm256_cvtsi256_si32(last).into();
        count
    }
}

/// Like [`unpack`], for differences, which it sums. Eight numbers of [`WIDEST`] bits add up in 32.
#[inline(always)]
pub fn unpack_sums_64(
    packed: &[u8],
    width: usize,
    sum: &mut RunningSum,
    groups: &mut [[i64; 8]],
) -> usize {
    let times = |factor: i64| sum.least_difference.wrapping_mul(factor);
    // SAFETY: a group has 64 bytes.
    unsafe {
        let low_steps = _mm256_setr_epi64x(times(1), times(2), times(3), times(4));
        let high_steps = _mm256_add_epi64(low_steps, _mm256_set1_epi64x(times(4)));
        let mut last = _mm256_set1_epi64x(sum.last_value);
        let count = for_each_group(packed, width, groups, |group, numbers| {
            let sums = prefix_sums(numbers);
            let low = _mm256_cvtepu32_epi64(_mm256_castsi256_si128(sums));
            let high = _mm256_cvtepu32_epi64(_mm256_extracti128_si256::<1>(sums));
            let (low, high) =
                (_mm256_add_epi64(low, low_steps), _mm256_add_epi64(high, high_steps));
            _mm256_storeu_si256(group.as_mut_ptr().cast(), _mm256_add_epi64(last, low));
            _mm256_storeu_si256(group.as_mut_ptr().add(4).cast(), _mm256_add_epi64(last, high));
            last = _mm256_add_epi64(last, _mm256_permute4x64_epi64::<0xff>(high));
        });
        sum.last_value = _mm256_extract_epi64::<0>(last);
        count
    }
}

/// As [`unpack_sums_64`], for differences that are too wide for it, such as those of timestamps.
#[inline(always)]
pub fn unpack_wide_sums(
    packed: &[u8],
    width: usize,
    sum: &mut RunningSum,
    groups: &mut [[i64; 8]],
) -> usize {
    /// Two numbers of up to so many bits lie within sixteen bytes, and each within eight.
    const WIDEST: usize = 56;
    /// By width, for each half of a group: the bytes that hold its four numbers, and their first bits.
    static LAYOUTS: [[([u32; 8], [u32; 8]); 2]; WIDEST + 1] = {
        let (mut layouts, mut step) = ([[([0; 8], [0; 8]); 2]; WIDEST + 1], 0);
        while step < 8 * (WIDEST + 1) {
            let (width, number) = (step / 8, step % 8);
            let byte = (number * width / 8 - (number & !1) * width / 8) as u32;
            let (half, lane) = (&mut layouts[width][number / 4], number % 4 * 2);
            half.0[lane] = 0x0302_0100 + 0x0101_0101 * byte;
            half.0[lane + 1] = 0x0706_0504 + 0x0101_0101 * byte;
            half.1[lane] = (number * width % 8) as u32;
            step += 1;
        }
        layouts
    };
    let Some(halves) = LAYOUTS.get(width).filter(|_| packed.len() >= groups.len() * width + 16)
    else {
        return 0;
    };
    // SAFETY: each load begins within the groups' bytes, which sixteen more follow. A group has 64 bytes.
    unsafe {
        let (mask, least) =
            (_mm256_set1_epi64x((1 << width) - 1), _mm256_set1_epi64x(sum.least_difference));
        let mut last = _mm256_set1_epi64x(sum.last_value);
        for (at, group) in groups.iter_mut().enumerate() {
            for (half, (bytes, shifts)) in halves.iter().enumerate() {
                let pair = |first: usize| {
                    packed.as_ptr().add(at * width + (4 * half + first) * width / 8).cast()
                };
                let words = _mm256_shuffle_epi8(_mm256_loadu2_m128i(pair(2), pair(0)), load(bytes));
                let numbers = _mm256_and_si256(_mm256_srlv_epi64(words, load(shifts)), mask);
                let steps = _mm256_add_epi64(numbers, least);
                let pairs = _mm256_add_epi64(steps, _mm256_slli_si256::<8>(steps));
                let low = _mm256_permute4x64_epi64::<0x55>(pairs);
                let sums = _mm256_add_epi64(
                    pairs,
                    _mm256_blend_epi32::<0x0f>(low, _mm256_setzero_si256()),
                );
                _mm256_storeu_si256(
                    group.as_mut_ptr().add(4 * half).cast(),
                    _mm256_add_epi64(last, sums),
                );
                last = _mm256_add_epi64(last, _mm256_permute4x64_epi64::<0xff>(sums));
            }
        }
        sum.last_value = _mm256_extract_epi64::<0>(last);
    }
    groups.len()
}

/// Like [`unpack_sums_64`], for values that are skipped: it only moves `sum` past them.
#[inline(always)]
pub fn skip_sums(packed: &[u8], width: usize, sum: &mut RunningSum, groups: usize) -> usize {
    // The numbers of so many groups add up in 32 bits.
    let groups = &mut [(); 1 << (32 - 3 - WIDEST)][..groups.min(1 << (32 - 3 - WIDEST))];
    // SAFETY: none takes a pointer.
    unsafe {
        let mut lanes = _mm256_setzero_si256();
        let add = |_: &mut (), numbers| lanes = _mm256_add_epi32(lanes, numbers);
        let count = for_each_group(packed, width, groups, add);
        let total = _mm256_extract_epi32::<7>(prefix_sums(lanes)) as u32;
        let least = sum.least_difference.wrapping_mul(8 * count as i64);
        sum.last_value = sum.last_value.wrapping_add(least).wrapping_add(total.into());
        count
    }
}

/// For each mask of the values in a vector, of which each takes `lanes`: the permutation that moves those
/// with a set bit to the front, or with `spreads` back from there. It marks the others' lanes by their sign.
const fn permutations<const MASKS: usize>(lanes: usize, spreads: bool) -> [[u32; 8]; MASKS] {
    let (mut table, mut step) = ([[0; 8]; MASKS], 0);
    while step < MASKS * 8 {
        let (mask, lane) = (step / 8, step % 8);
        let is_set = mask >> (lane / lanes) & 1 == 1;
        let dense = (mask % (1 << (lane / lanes))).count_ones() as usize * lanes + lane % lanes;
        if spreads {
            table[mask][lane] = dense as u32 | (!is_set as u32) << 31;
        } else if is_set {
            table[mask][dense] = lane as u32;
        }
        step += 1;
    }
    table
}

/// The row of [`permutations`] for the lowest bits of `mask`, and values of 4, 8 or 16 bytes.
#[inline(always)]
fn permutation<T, const SPREADS: bool>(mask: u64) -> __m256i {
    load(match size_of::<T>() {
        4 => &(const { &permutations::<256>(1, SPREADS) })[mask as usize % 256],
        8 => &(const { &permutations::<16>(2, SPREADS) })[mask as usize % 16],
        _ => &(const { &permutations::<4>(4, SPREADS) })[mask as usize % 4],
    })
}

/// Writes those of `values` whose bit in `mask` is set to the front of `out`, and returns their count.
/// It may overwrite the rest of `out` with other values.
#[inline]
pub fn compress<T: ArrowNativeType>(
    values: &[T],
    mask: impl Iterator<Item = u64>,
    out: &mut [MaybeUninit<T>],
) -> usize {
    let (a_vector, mut count) = (32 / size_of::<T>(), 0);
    for (values, mut word) in values.chunks(64).zip(mask) {
        let room = &mut out[count..];
        if values.len() < 64 || room.len() < 64 || ![4, 8, 16].contains(&size_of::<T>()) {
            count += portable::compress(values, [word].into_iter(), room);
            continue;
        }
        count += word.count_ones() as usize;
        let mut next = room.as_mut_ptr();
        for at in 0..64 / a_vector {
            // SAFETY: each step moves `next` by at most a vector, so all stores stay within 64 values.
            unsafe {
                let loaded = _mm256_loadu_si256(values.as_ptr().add(at * a_vector).cast());
                let moved = _mm256_permutevar8x32_epi32(loaded, permutation::<T, false>(word));
                _mm256_storeu_si256(next.cast(), moved);
                next = next.add((word % (1 << a_vector)).count_ones() as usize);
            }
            word >>= a_vector;
        }
    }
    count
}

/// A value for each bit of `present`: the next of `dense` if the bit is set. Otherwise a value of up to
/// eight bytes repeats a neighbour, so that the range of all is that of `dense`, and a wider one is zero.
pub fn spread<T: ArrowNativeType>(dense: &[T], present: &BooleanBuffer) -> Vec<T> {
    if ![4, 8, 16].contains(&size_of::<T>()) {
        return portable::spread(dense, present);
    }
    let (a_vector, last) = (32 / size_of::<T>(), dense.last().copied().unwrap_or_default());
    let words = present.len().div_ceil(64);
    let (mut values, mut rest) = (Vec::<T>::with_capacity(64 * words), dense);
    let (mut out, mut padded) = (values.as_mut_ptr(), [T::default(); 64]);
    for mut word in present.bit_chunks().iter_padded().take(words) {
        let source = match rest.first_chunk() {
            Some(source) => source,
            None => {
                padded.fill(last);
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            }
        };
        let mut next = source.as_ptr();
        rest = &rest[word.count_ones() as usize..];
        for _ in 0..64 / a_vector {
            let bits = (word % (1 << a_vector)) as u8;
            // SAFETY: each step moves `next` by at most a vector, so all loads stay within the 64
            // values of `source`. Each word stores 64 values, for which `values` has room.
            unsafe {
                let lanes = permutation::<T, true>(word);
                let moved = _mm256_permutevar8x32_epi32(_mm256_loadu_si256(next.cast()), lanes);
                let kept = match size_of::<T>() {
                    16 => _mm256_andnot_si256(_mm256_srai_epi32::<31>(lanes), moved),
                    _ => moved,
                };
                _mm256_storeu_si256(out.cast(), kept);
                (next, out) = (next.add(bits.count_ones() as usize), out.add(a_vector));
            }
            word >>= a_vector;
        }
    }
    // SAFETY: the words have covered every bit.
    unsafe { values.set_len(present.len()) };
    values
}

/// The first boolean becomes the lowest bit.
#[inline(always)]
pub fn pack_booleans(booleans: &[bool; 64]) -> u64 {
    booleans.as_chunks::<32>().0.iter().rfold(0, |word, half| {
        // SAFETY: a half has 32 bytes.
        let bits = unsafe {
            _mm256_movemask_epi8(_mm256_slli_epi16::<7>(_mm256_loadu_si256(half.as_ptr().cast())))
        };
        word << 32 | u64::from(bits as u32)
    })
}

/// The bit of `bitmap` at each of `places`. A place beyond its end gets its last bit.
#[inline(always)]
pub fn bits_at(bitmap: &[u8], places: &[u32; 64]) -> u64 {
    if !(4..1 << 29).contains(&bitmap.len()) {
        return portable::bits_at(bitmap, places);
    }
    let (last_bit, last_word) = (8 * bitmap.len() - 1, bitmap.len() - 4);
    // SAFETY: no word that is gathered begins after `last_word`.
    let eight = |places: &[u32; 8]| unsafe {
        let places = _mm256_min_epu32(load(places), _mm256_set1_epi32(last_bit as i32));
        let aligned = _mm256_slli_epi32::<2>(_mm256_srli_epi32::<5>(places));
        let starts = _mm256_min_epu32(aligned, _mm256_set1_epi32(last_word as i32));
        let words = _mm256_i32gather_epi32::<1>(bitmap.as_ptr().cast(), starts);
        let shifts = _mm256_sub_epi32(places, _mm256_slli_epi32::<3>(starts));
        let signs = _mm256_slli_epi32::<31>(_mm256_srlv_epi32(words, shifts));
        _mm256_movemask_ps(_mm256_castsi256_ps(signs)) as u64
    };
    places.as_chunks().0.iter().rfold(0, |word, places| word << 8 | eight(places))
}

/// As [`bits_at`], for a bitmap of one vector or four, whose `last` bit is given. It needs no gather.
#[inline(always)]
pub fn bits_in_vectors<const N: usize>(
    bitmap: &[[u8; 32]; N],
    last: u32,
    places: &[u32; 64],
) -> u64 {
    // SAFETY: each part of the bitmap has 32 bytes.
    let eight = |places: &[u32; 8]| unsafe {
        let places = _mm256_min_epu32(load(places), _mm256_set1_epi32(last as i32));
        let words_of = |part: usize| {
            let words = _mm256_loadu_ps(bitmap[part % N].as_ptr().cast());
            _mm256_permutevar8x32_ps(words, _mm256_srli_epi32::<5>(places))
        };
        let [is_odd, is_high] = [_mm256_slli_epi32::<23>(places), _mm256_slli_epi32::<22>(places)];
        let either = |low, high, mask| _mm256_blendv_ps(low, high, _mm256_castsi256_ps(mask));
        let half = |first| either(words_of(first), words_of(first + 1), is_odd);
        let words = if N == 1 { words_of(0) } else { either(half(0), half(2), is_high) };
        let shifts = _mm256_andnot_si256(places, _mm256_set1_epi32(31));
        let signs = _mm256_sllv_epi32(_mm256_castps_si256(words), shifts);
        _mm256_movemask_ps(_mm256_castsi256_ps(signs)) as u64
    };
    places.as_chunks().0.iter().rfold(0, |word, places| word << 8 | eight(places))
}

/// Those of `bits` that are under `mask`, moved to the low end.
#[inline(always)]
pub fn extract_bits(bits: u64, mask: u64) -> u64 {
    // SAFETY: it takes no pointer, and the processor has BMI2.
    unsafe { _pext_u64(bits, mask) }
}

/// The lowest of `bits`, moved to the places of `mask`.
#[inline(always)]
pub fn deposit_bits(bits: u64, mask: u64) -> u64 {
    // SAFETY: it takes no pointer, and the processor has BMI2.
    unsafe { _pdep_u64(bits, mask) }
}

/// The value at each of `rows`, for values of 32 bits. A row beyond the end gets the last value.
pub fn gather_32<T: ArrowNativeType>(values: &[T], rows: &[u32]) -> Vec<T> {
    let last = i32::try_from(values.len().wrapping_sub(1));
    let (Ok(last), 4) = (last, size_of::<T>()) else { return gather(values, rows, |it| it) };
    let ((groups, rest), mut gathered) = (rows.as_chunks(), Vec::<T>::with_capacity(rows.len()));
    // SAFETY: no position is beyond `last`, and eight values are written for each of `groups`.
    unsafe {
        let out = gathered.as_mut_ptr().cast::<__m256i>();
        for (at, group) in groups.iter().enumerate() {
            let positions = _mm256_min_epu32(load(group), _mm256_set1_epi32(last));
            let eight = _mm256_i32gather_epi32::<4>(values.as_ptr().cast(), positions);
            _mm256_storeu_si256(out.add(at), eight);
        }
        gathered.set_len(8 * groups.len());
    }
    gathered.extend(rest.iter().map(|&row| values[row.min(last as u32) as usize]));
    gathered
}

/// A bit for each of `slots` that is zero, or whose bits under `mask` are `tag`.
#[inline(always)]
pub fn empty_or_tagged(slots: &[u32; 8], mask: u32, tag: u32) -> u8 {
    // SAFETY: none takes a pointer.
    unsafe {
        let tags = _mm256_and_si256(load(slots), _mm256_set1_epi32(mask as i32));
        let tagged = _mm256_cmpeq_epi32(tags, _mm256_set1_epi32(tag as i32));
        let empty = _mm256_cmpeq_epi32(load(slots), _mm256_setzero_si256());
        _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_or_si256(tagged, empty))) as u8
    }
}

/// A bit for each of `bytes` that is `wanted`.
#[inline(always)]
pub fn places_of_byte(bytes: &[u8; 32], wanted: u8) -> u32 {
    // SAFETY: the array has 32 bytes.
    unsafe {
        let bytes = _mm256_loadu_si256(bytes.as_ptr().cast());
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes, _mm256_set1_epi8(wanted as i8))) as u32
    }
}

/// A bit for each place at which the two have the same byte.
#[inline(always)]
pub fn same_bytes(left: &[u8; 32], right: &[u8; 32]) -> u32 {
    // SAFETY: the arrays have 32 bytes.
    unsafe {
        let [left, right] = [left, right].map(|it| _mm256_loadu_si256(it.as_ptr().cast()));
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(left, right)) as u32
    }
}

/// A mask of the places of a UUID's four dashes, and its digits by their values.
#[inline(always)]
fn uuid_constants() -> (__m256i, __m256i) {
    // SAFETY: there are 16 digits.
    unsafe {
        let digits = _mm256_broadcastsi128_si256(_mm_loadu_si128(UUID_DIGITS.as_ptr().cast()));
        (load(&[0, 0, 0xff, 0xff00, 0xff_0000, 0xff00_0000, 0, 0]), digits)
    }
}

/// The bits of a UUID, in an order of their own, and whether `text` is one. The last four digits take
/// the places of the dashes. Each byte then gets a digit of the first half and one of the second.
#[inline(always)]
pub fn uuid_word(text: &[u8; 36]) -> (u128, bool) {
    let (dashes, alphabet) = uuid_constants();
    // SAFETY: the loads end with the text, and a vector of 128 bits is any `u128`.
    unsafe {
        let head = _mm256_loadu_si256(text.as_ptr().cast());
        let tail = _mm256_set1_epi32(text.as_ptr().add(32).cast::<i32>().read_unaligned());
        let digits = _mm256_blendv_epi8(head, tail, dashes);
        let are_letters = _mm256_cmpgt_epi8(digits, _mm256_set1_epi8(b'9' as i8));
        let values = _mm256_add_epi8(digits, _mm256_and_si256(are_letters, _mm256_set1_epi8(9)));
        let values = _mm256_and_si256(values, _mm256_set1_epi8(0x0f));
        let are_digits = _mm256_cmpeq_epi8(_mm256_shuffle_epi8(alphabet, values), digits);
        let are_dashes = _mm256_cmpeq_epi8(head, _mm256_set1_epi8(b'-' as i8));
        let are_right = _mm256_andnot_si256(_mm256_xor_si256(are_dashes, dashes), are_digits);
        let high = _mm_slli_epi16::<4>(_mm256_extracti128_si256::<1>(values));
        let word = _mm_or_si128(_mm256_castsi256_si128(values), high);
        (std::mem::transmute::<__m128i, u128>(word), _mm256_movemask_epi8(are_right) == -1)
    }
}

/// The inverse of [`uuid_word`].
#[inline(always)]
pub fn uuid_text(word: u128) -> [u8; 36] {
    let ((dashes, alphabet), mut text) = (uuid_constants(), [0; 36]);
    // SAFETY: the stores end with the text, and any `u128` is a vector of 128 bits.
    unsafe {
        let word = std::mem::transmute::<u128, __m128i>(word);
        let values = _mm256_set_m128i(_mm_srli_epi16::<4>(word), word);
        let digits =
            _mm256_shuffle_epi8(alphabet, _mm256_and_si256(values, _mm256_set1_epi8(0x0f)));
        let head = _mm256_blendv_epi8(digits, _mm256_set1_epi8(b'-' as i8), dashes);
        let moved =
            _mm256_shuffle_epi8(digits, load(&[0xffff_0d08, 0, 0, 0, 0x0702_ffff, 0, 0, 0]));
        let tail =
            _mm_or_si128(_mm256_castsi256_si128(moved), _mm256_extracti128_si256::<1>(moved));
        _mm256_storeu_si256(text.as_mut_ptr().cast(), head);
        text.as_mut_ptr().add(32).cast::<i32>().write_unaligned(_mm_cvtsi128_si32(tail));
    }
    text
}

/// The sum, which may wrap around, of the lengths of the `views` that point to their strings. Also the
/// greatest length of all.
pub fn long_lengths(views: &[u128]) -> (u32, u32) {
    let (fours, rest) = views.as_chunks::<4>();
    let (sum, longest) = portable::long_lengths(rest);
    // SAFETY: four views have 64 bytes, and a vector is any eight numbers.
    let [sums, most] = unsafe {
        let (mut sums, mut most) = (_mm256_setzero_si256(), _mm256_setzero_si256());
        for four in fours {
            let [first, second] = [0, 2].map(|it| _mm256_loadu_si256(four.as_ptr().add(it).cast()));
            // Lanes 0, 1, 4 and 5 are lengths.
            let lengths = _mm256_unpacklo_epi32(first, second);
            let longer = _mm256_max_epu32(lengths, _mm256_set1_epi32(INLINE_BYTES as i32 + 1));
            let long = _mm256_and_si256(lengths, _mm256_cmpeq_epi32(longer, lengths));
            (sums, most) = (_mm256_add_epi32(sums, long), _mm256_max_epu32(most, lengths));
        }
        std::mem::transmute::<[__m256i; 2], [[u32; 8]; 2]>([sums, most])
    };
    let add = |all: (u32, u32), at: usize| (all.0.wrapping_add(sums[at]), all.1.max(most[at]));
    [0, 1, 4, 5].into_iter().fold((sum, longest), add)
}
