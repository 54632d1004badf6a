//! Arrow's views of strings, read directly, for loops that visit every row.
//!
//! A view has a length in its low 32 bits. A short string follows in the view itself. Of a long one
//! follow its first four bytes, the number of its buffer, and its offset there.

use std::borrow::Cow;
use std::hint::select_unpredictable;

use arrow::array::{Array, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::Buffer;
use arrow::datatypes::{ByteViewType, ToByteSlice};

use crate::bits::fill_nulls;
use crate::prefetch::{AHEAD, prefetch};
use crate::simd::{long_lengths, same_bytes};

/// The longest string that a view holds in itself.
pub const INLINE_BYTES: usize = MAX_INLINE_VIEW_LEN as usize;

/// The views of an array of strings or bytes, in which each NULL is an empty string.
pub struct Views<'a> {
    pub views: Cow<'a, [u128]>,
    pub buffers: &'a [Buffer],
}

impl<'a> Views<'a> {
    /// `array` must be of a view type.
    pub fn new(array: &'a dyn Array) -> Self {
        let mut all = Self::with_nulls(array);
        if let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) {
            fill_nulls(all.views.to_mut(), nulls, 0);
        }
        all
    }

    /// The same, but a NULL has whatever string lies under it.
    pub fn with_nulls(array: &'a dyn Array) -> Self {
        let (views, buffers): (&[u128], &[Buffer]) = match array.as_string_view_opt() {
            Some(texts) => (texts.views(), texts.data_buffers()),
            None => (array.as_binary_view().views(), array.as_binary_view().data_buffers()),
        };
        Self { views: views.into(), buffers }
    }

    /// Judges the lengths by a sample.
    pub fn lengths(&self) -> Lengths {
        const SAMPLE: usize = 64;
        /// So many of the sample may be exceptions, each of which costs a mispredicted branch.
        const EXCEPTIONS: usize = SAMPLE / 16;
        let Some(last) = self.views.len().checked_sub(1) else {
            return Lengths { are_alike: true, usual_most: 0 };
        };
        let mut sample: [u32; SAMPLE] =
            std::array::from_fn(|at| self.views[at * last / (SAMPLE - 1)] as u32);
        sample.sort_unstable();
        let (least, most) = (sample[EXCEPTIONS / 2], sample[SAMPLE - 1 - EXCEPTIONS / 2]);
        let class = |length: u32| (length > MAX_INLINE_VIEW_LEN, length < 16, length.div_ceil(16));
        Lengths {
            are_alike: most <= MAX_INLINE_VIEW_LEN || class(least) == class(most),
            usual_most: sample[SAMPLE - 1 - EXCEPTIONS] as usize,
        }
    }

    /// The bytes from the start of the string at `row` on, and perhaps many more. It has no branch on
    /// whether the string is short, and needs at least one buffer.
    #[inline(always)]
    pub fn onward(views: &'a [u128], buffers: &'a [Buffer], row: usize) -> &'a [u8] {
        let (view, inline) = (views[row], &views[row..].to_byte_slice()[4..]);
        let is_long = view as u32 > MAX_INLINE_VIEW_LEN;
        let [buffer, offset] = place(view).map(|it| select_unpredictable(is_long, it, 0));
        either(is_long, &buffers[buffer][offset..], inline)
    }
}

/// What a loop over some strings should expect.
pub struct Lengths {
    /// Nearly all are short, or take the same number of 16-byte blocks. So a branch on that is predicted.
    pub are_alike: bool,
    /// Few are longer.
    pub usual_most: usize,
}

/// The number of a long string's buffer, and its offset there.
#[inline(always)]
fn place(view: u128) -> [usize; 2] {
    [(view >> 64) as u32 as usize, (view >> 96) as usize]
}

/// Chooses without a branch.
#[inline(always)]
pub fn either<'a>(takes_first: bool, first: &'a [u8], second: &'a [u8]) -> &'a [u8] {
    let start = select_unpredictable(takes_first, first.as_ptr(), second.as_ptr());
    let length = select_unpredictable(takes_first, first.len(), second.len());
    // SAFETY: these are the parts of one of the two slices.
    unsafe { std::slice::from_raw_parts(start, length) }
}

/// The bytes that tell a string from all others of its length: a short one's view, and a long one's
/// own. So they are more than [`INLINE_BYTES`]. It has no branch, and needs at least one buffer.
#[inline(always)]
pub fn image<'a>(view: &'a u128, buffers: &'a [Buffer]) -> &'a [u8] {
    let length = *view as u32 as usize;
    let is_long = length > INLINE_BYTES;
    let [buffer, offset] = place(*view).map(|it| select_unpredictable(is_long, it, 0));
    let long = &buffers[buffer][offset..offset + select_unpredictable(is_long, length, 0)];
    let image = either(is_long, long, std::slice::from_ref(view).to_byte_slice());
    // SAFETY: it is a long string, or the 16 bytes of a view.
    unsafe { std::hint::assert_unchecked(image.len() > INLINE_BYTES) };
    image
}

/// The eight bytes at `offset`, or the last eight if there are not so many.
#[inline(always)]
pub fn word_at(bytes: &[u8], offset: usize) -> u64 {
    let last = bytes.len().checked_sub(8).expect("there are eight bytes");
    let offset = select_unpredictable(offset < last, offset, last);
    // SAFETY: eight bytes begin at `last`, and at every offset before it.
    u64::from_le_bytes(unsafe { bytes.as_ptr().add(offset).cast::<[u8; 8]>().read() })
}

/// The bytes of the strings that do not fit in their `views`, and the length of the longest string.
pub fn measure(views: &[u128]) -> (usize, usize) {
    let (sum, longest) = long_lengths(views);
    let long = |length: u32| if length > MAX_INLINE_VIEW_LEN { length as usize } else { 0 };
    match (longest as usize).saturating_mul(views.len()) <= u32::MAX as usize {
        true => (sum as usize, longest as usize),
        false => (views.iter().map(|&view| long(view as u32)).sum(), longest as usize),
    }
}

/// The bytes from the start of a long `view`'s string to the end of its buffer.
#[inline(always)]
pub fn pointee(view: u128, buffers: &[Buffer]) -> &[u8] {
    &buffers[(view >> 64) as u32 as usize][(view >> 96) as usize..]
}

/// The view of a string at `offset` in `buffer`. `head` has its length and its first twelve bytes,
/// with anything in the place of those that it lacks.
#[inline(always)]
pub fn view_of(head: u128, buffer: u32, offset: u32) -> u128 {
    /// By length, the bits of a view that are its length and its bytes.
    static INLINE_BITS: [u128; INLINE_BYTES + 1] = {
        let (mut bits, mut length) = ([0; INLINE_BYTES + 1], 0);
        while length <= INLINE_BYTES {
            bits[length] = u128::MAX >> (8 * (INLINE_BYTES - length));
            length += 1;
        }
        bits
    };
    let length = head as u32 as usize;
    let inline = head & INLINE_BITS[length.min(INLINE_BYTES)];
    let long = u128::from(head as u64) | u128::from(buffer) << 64 | u128::from(offset) << 96;
    select_unpredictable(length > INLINE_BYTES, long, inline)
}

/// The same strings in a buffer of their own. Unlike Arrow's `gc`, it fetches their bytes ahead.
pub fn copy_strings<T: ByteViewType>(array: &GenericByteViewArray<T>) -> GenericByteViewArray<T> {
    let Views { views, buffers } = Views::new(array);
    let bytes = measure(&views).0;
    if bytes > i32::MAX as usize || buffers.is_empty() {
        return array.gc();
    }
    let mut data = Vec::with_capacity(bytes);
    let copy = |(at, &view): (usize, &u128)| {
        views.get(at + AHEAD).into_iter().for_each(|&later| prefetch_string(later, buffers));
        if view as u32 <= MAX_INLINE_VIEW_LEN {
            return view;
        }
        let offset = data.len() as u128;
        data.extend_from_slice(&pointee(view, buffers)[..view as u32 as usize]);
        offset << 96 | u128::from(view as u64)
    };
    let views: Vec<_> = views.iter().enumerate().map(copy).collect();
    let buffers = if bytes == 0 { Vec::new() } else { vec![Buffer::from(data)] };
    // SAFETY: each view holds one of the array's strings, or points to a whole copy of one.
    unsafe { GenericByteViewArray::new_unchecked(views.into(), buffers, array.nulls().cloned()) }
}

/// Fetches both ends of the string's blocks of 32 bytes. It needs at least one buffer.
#[inline(always)]
fn prefetch_string(view: u128, buffers: &[Buffer]) {
    let is_long = view as u32 > MAX_INLINE_VIEW_LEN;
    let [buffer, offset] = place(view).map(|it| select_unpredictable(is_long, it, 0));
    prefetch(&buffers[buffer], offset);
    prefetch(&buffers[buffer], offset + ((view as u32).saturating_sub(1) | 31) as usize);
}

/// Whether each string of `left` is that of `right`, whose bytes are fetched ahead of their use.
pub fn equal_strings(left: &Views, right: &Views) -> Vec<bool> {
    if left.buffers.is_empty() || right.buffers.is_empty() {
        // All of one side are short, and a view begins with its length.
        return left.views.iter().zip(&*right.views).map(|(view, other)| view == other).collect();
    }
    match left.lengths().usual_most {
        ..=32 => equal_in_a_block(left, right),
        33..=40 => equal_in_words::<5>(left, right),
        41..=64 => equal_in_words::<8>(left, right),
        _ => equal_in_words::<0>(left, right),
    }
}

/// A string of up to so many words takes no branch on its length, and nothing beyond it is read.
fn equal_in_words<const WORDS: usize>(left: &Views, right: &Views) -> Vec<bool> {
    let (views, others): (&[u128], &[u128]) = (&left.views, &right.views);
    let (buffers, other_buffers) = (left.buffers, right.buffers);
    let equal = |(at, (view, other)): (usize, (&u128, &u128))| {
        others.get(at + AHEAD).into_iter().for_each(|&later| prefetch_string(later, other_buffers));
        let (own, others) = (image(view, buffers), image(other, other_buffers));
        let heads_differ = *view as u64 ^ *other as u64;
        if own.len() > 8 * WORDS {
            return heads_differ == 0 && own == others;
        }
        let differs = |word| word_at(own, 8 * word) ^ word_at(others, 8 * word);
        (0..WORDS).fold(heads_differ, |bits, word| bits | differs(word)) == 0
    };
    views.iter().zip(others).enumerate().map(equal).collect()
}

/// A string of up to 32 bytes takes no branch on its length.
fn equal_in_a_block(left: &Views, right: &Views) -> Vec<bool> {
    let (views, others): (&[u128], &[u128]) = (&left.views, &right.views[..left.views.len()]);
    let (buffers, other_buffers) = (left.buffers, right.buffers);
    let equal = |at: usize| {
        others.get(at + AHEAD).into_iter().for_each(|&later| prefetch_string(later, other_buffers));
        let (length, have_same_head) = (views[at] as u32, views[at] as u64 == others[at] as u64);
        let (own, other) =
            (Views::onward(views, buffers, at), Views::onward(others, other_buffers, at));
        match (own.first_chunk(), other.first_chunk()) {
            (Some(own), Some(other)) if length <= 32 => {
                have_same_head & (same_bytes(own, other).trailing_ones() >= length)
            }
            _ => have_same_head && own[..length as usize] == other[..length as usize],
        }
    };
    (0..views.len()).map(equal).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use arrow::array::BinaryViewArray;

    use super::*;
    use crate::hash::absorb;

    /// Strings of a few letters, with some NULLs. The `seed` also chooses the span of their lengths.
    pub fn ragged(seed: u64, rows: usize) -> BinaryViewArray {
        let random = |row: u64, salt: u64| absorb(absorb(seed, row), salt);
        let (least, spread) = (random(0, 1) % 70 * (seed % 2), random(0, 2) % 90 + 1);
        let text = |row| {
            let outlier = if random(row, 3).is_multiple_of(50) { random(row, 4) % 200 } else { 0 };
            let mut text = vec![0; (least + random(row, 5) % spread + outlier) as usize];
            let changed = random(row, 6) as usize % (text.len() + 1);
            text.get_mut(changed).into_iter().for_each(|it| *it = b'a');
            (!random(row, 7).is_multiple_of(20)).then_some(text)
        };
        (1..=rows as u64).map(text).collect()
    }

    #[test]
    fn strings_of_any_lengths_are_compared_and_measured_exactly() {
        for seed in 0..400 {
            let all = ragged(seed, 1 + seed as usize * 3);
            let mut sorted: Vec<_> = all.iter().map(Option::unwrap_or_default).collect();
            sorted.sort_by_key(|text| (text.len(), *text));
            let [left, right] = [&sorted[1..], &sorted[..sorted.len() - 1]];
            let expected = Vec::from_iter(left.iter().zip(right).map(|(a, b)| a == b));
            let [left, right] = [left, right].map(BinaryViewArray::from_iter_values);
            assert_eq!(equal_strings(&Views::new(&left), &Views::new(&right)), expected);

            let copy = copy_strings(&all.slice(all.len() / 2, all.len() / 3));
            copy.to_data().validate_full().unwrap();
            assert_eq!(copy, all.slice(all.len() / 2, all.len() / 3));

            let Views { views, buffers } = Views::new(&all);
            let longest = sorted[sorted.len() - 1].len();
            assert_eq!(measure(&views), (all.total_buffer_bytes_used(), longest));
            for (row, text) in all.iter().enumerate().filter(|_| !buffers.is_empty()) {
                assert!(Views::onward(&views, buffers, row).starts_with(text.unwrap_or_default()));
            }
        }
    }

    #[test]
    fn strings_of_over_four_gibibytes_in_all_are_measured() {
        assert_eq!(measure(&[1 << 31; 5]), (5 << 31, 1 << 31));
    }
}
