//! Arrow's views of strings, read directly, for loops that visit every row.
//!
//! A view has a length in its low 32 bits. A short string follows in the view itself. Of a long one
//! follow its first four bytes, the number of its buffer, and its offset there.

use std::borrow::Cow;

use arrow::array::{Array, AsArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::Buffer;

use crate::bits::fill_nulls;
use crate::prefetch::{AHEAD, prefetch};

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
        let (views, buffers): (&[u128], &[Buffer]) = match array.as_string_view_opt() {
            Some(texts) => (texts.views(), texts.data_buffers()),
            None => (array.as_binary_view().views(), array.as_binary_view().data_buffers()),
        };
        let mut views = Cow::from(views);
        if let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) {
            fill_nulls(views.to_mut(), nulls, 0);
        }
        Self { views, buffers }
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
    std::hint::select_unpredictable(length > INLINE_BYTES, long, inline)
}

/// Whether each string of `left` is that of `right`, whose bytes are fetched ahead of their use.
pub fn equal_strings(left: &Views, right: &Views) -> Vec<bool> {
    let mut equal = vec![false; left.views.len()];
    let (views, others): (&[u128], &[u128]) = (&left.views, &right.views);
    for (at, (equal, (&view, &other))) in equal.iter_mut().zip(views.iter().zip(others)).enumerate()
    {
        if let Some(&later) = others.get(at + AHEAD)
            && let Some(buffer) = right.buffers.get((later >> 64) as u32 as usize)
        {
            prefetch(buffer, (later >> 96) as usize);
            prefetch(buffer, (later >> 96) as usize + later as u32 as usize);
        }
        // A view starts with its length and four bytes, and a short one holds the rest as well.
        let length = view as u32 as usize;
        *equal = match length <= INLINE_BYTES || view as u64 != other as u64 {
            true => view == other,
            false => same_bytes(
                &pointee(view, left.buffers)[..length],
                &pointee(other, right.buffers)[..length],
            ),
        };
    }
    equal
}

/// For strings of one length, of at least eight bytes. Usual keys take overlapping words and no call.
#[inline(always)]
fn same_bytes(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn same_ends<const BYTES: usize>(left: &[u8], right: &[u8]) -> bool {
        (left.first_chunk::<BYTES>() == right.first_chunk())
            & (left.last_chunk::<BYTES>() == right.last_chunk())
    }
    match left.len() {
        ..=16 => same_ends::<8>(left, right),
        17..=32 => same_ends::<16>(left, right),
        33..=64 => same_ends::<32>(left, right),
        65..=128 => same_ends::<64>(left, right),
        _ => left == right,
    }
}
