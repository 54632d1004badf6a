//! `substr`, `split_part` and `trim` with constant arguments. They make new views and copy no text.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use datafusion::common::ScalarValue;
use pivotwell_runtime::simd::places_of_byte;
use pivotwell_runtime::views::{INLINE_BYTES, Views, pointee, view_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Part {
    Characters {
        skip: u32,
        count: Option<u32>,
    },
    /// What follows so many delimiters, up to the next. The delimiter is ASCII.
    Field {
        delimiter: u8,
        skip: u32,
    },
    WithoutSpaces,
}

impl Part {
    /// The part that this function gives of its first argument, if the others are these `constants`.
    pub fn of_call(function: &str, constants: &[&ScalarValue]) -> Option<Self> {
        let number = |constant: &ScalarValue| match constant {
            ScalarValue::Int64(number) => u32::try_from((*number)?).ok(),
            _ => None,
        };
        let before = |place| number(place)?.checked_sub(1);
        Some(match (function, constants) {
            ("substr", &[start]) => Self::Characters { skip: before(start)?, count: None },
            ("substr", &[start, count]) => {
                Self::Characters { skip: before(start)?, count: Some(number(count)?) }
            }
            ("split_part", &[delimiter, field]) => {
                let &[delimiter] = delimiter.try_as_str()??.as_bytes() else { return None };
                Self::Field { delimiter, skip: before(field)? }
            }
            ("btrim", []) => Self::WithoutSpaces,
            _ => return None,
        })
    }

    pub fn of_each(self, texts: &ArrayRef) -> ArrayRef {
        let texts = texts.as_string_view();
        match self {
            Self::Characters { skip, count } => cut(texts, |text, _| {
                let start = bytes_of_characters(text, skip as usize);
                let end = |count| start + bytes_of_characters(&text[start..], count as usize);
                start..count.map_or(text.len(), end)
            }),
            Self::Field { delimiter, skip } => {
                cut(texts, |text, onward| field(text, onward, delimiter, skip))
            }
            Self::WithoutSpaces => cut(texts, |text, _| {
                let end = text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1);
                text.iter().position(|&byte| byte != b' ').unwrap_or(0)..end
            }),
        }
    }
}

/// `part` gets each text, and the same with whatever follows it in memory. It must cut between characters.
#[inline(always)]
fn cut(texts: &StringViewArray, part: impl Fn(&[u8], &[u8]) -> Range<usize>) -> ArrayRef {
    let Views { views, buffers } = Views::new(texts);
    let mut inline = [0; 48];
    let parts = views.iter().map(|&view| {
        let length = view as u32 as usize;
        let onward = if length <= INLINE_BYTES {
            inline[..16].copy_from_slice(&(view >> 32).to_le_bytes());
            &inline[..]
        } else {
            pointee(view, buffers)
        };
        let part = part(&onward[..length], onward);
        let rest = &onward[part.start..];
        let short = || rest.iter().rfold(0, |word, &byte| word << 8 | u128::from(byte));
        let bytes = rest.first_chunk().map_or_else(short, |&bytes| u128::from_le_bytes(bytes));
        let offset = ((view >> 96) as u32).wrapping_add(part.start as u32);
        view_of(bytes << 32 | part.len() as u128, (view >> 64) as u32, offset)
    });
    let (parts, nulls) = (parts.collect(), texts.nulls().cloned());
    // SAFETY: each view is of whole characters of a text in these buffers.
    Arc::new(unsafe { StringViewArray::new_unchecked(parts, buffers.to_vec(), nulls) })
}

/// How many bytes the first `count` characters have, or all if there are fewer.
#[inline(always)]
fn bytes_of_characters(text: &[u8], count: usize) -> usize {
    let front = &text[..count.min(text.len())];
    if front.is_ascii() {
        return front.len();
    }
    let mut starts = (0..text.len()).filter(|&at| text[at] & 0xc0 != 0x80);
    starts.nth(count).unwrap_or(text.len())
}

#[inline(always)]
fn field(text: &[u8], onward: &[u8], delimiter: u8, skip: u32) -> Range<usize> {
    let Some(window) = onward.first_chunk().filter(|window| text.len() <= window.len()) else {
        let (mut ends, mut start) = (memchr::memchr_iter(delimiter, text), 0);
        if let Some(earlier) = skip.checked_sub(1) {
            start = ends.nth(earlier as usize).map_or(text.len(), |end| end + 1);
        }
        return start..ends.next().unwrap_or(text.len());
    };
    let last = 1_u64 << text.len();
    let (mut ends, mut start) = (u64::from(places_of_byte(window, delimiter)) % last + last, 0);
    if ends.count_ones() <= skip {
        return 0..0;
    }
    for _ in 0..skip {
        start = ends.trailing_zeros() as usize + 1;
        ends &= ends - 1;
    }
    start..ends.trailing_zeros() as usize
}
