//! Packed strings, of which any stretch can be measured, copied or turned into views alone.
//!
//! The strings lie end to end. Where each begins is stored as its distance from where it would begin
//! if all were equally long. That takes about a byte and a half, and nothing for keys of a fixed width.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::array::MAX_INLINE_VIEW_LEN;
use arrow::buffer::Buffer;
use pivotwell_runtime::prefetch::{AHEAD, prefetch};
use pivotwell_runtime::views::{INLINE_BYTES, Views, measure};
use serde::{Deserialize, Serialize};

use super::numbers::{Numbers, extremes};

/// Short strings are copied in blocks of up to this size, so their buffers have as much to spare.
pub(super) const SPARE_BYTES: usize = 64;

/// Says where some strings lie in a buffer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Texts {
    /// For each string and for the end: its position in the buffer, less [`Self::even_start`].
    deviations: Numbers,
    /// The mean length, in units of 1 / 65,536 of a byte.
    slope: usize,
    /// How many strings came before the first, when they were packed.
    skipped: usize,
}

impl Texts {
    #[inline(always)]
    fn even_start(self, row: usize) -> i64 {
        (((self.skipped + row) * self.slope) >> 16) as i64
    }

    /// Where the strings of `rows` lie in `bytes`.
    pub fn span(self, bytes: &[u8], rows: &Range<usize>) -> Range<usize> {
        let start = |row| (self.deviations.get(bytes, row) + self.even_start(row)) as usize;
        start(rows.start)..start(rows.end)
    }

    pub fn packed_bytes(self, bytes: &[u8], rows: &Range<usize>) -> usize {
        self.span(bytes, rows).len() + self.deviations.packed_bytes(rows.len() + 1)
    }

    /// Appends the strings of `rows` to `out`, still packed.
    pub fn copy(self, bytes: &[u8], rows: &Range<usize>, out: &mut Vec<u8>) -> Self {
        let span = self.span(bytes, rows);
        let moved_by = out.len() as i64 - span.start as i64;
        out.extend_from_slice(&bytes[span]);
        let deviations = self.deviations.copy(bytes, &(rows.start..rows.end + 1), out);
        Self { deviations: deviations.plus(moved_by), skipped: self.skipped + rows.start, ..self }
    }

    pub fn unpack<'a>(self, bytes: &'a [u8], rows: &Range<usize>) -> Strings<'a> {
        let (first, mut starts) = (self.span(bytes, rows).start, Vec::new());
        let relative = self.deviations.plus(-(first as i64));
        relative.unpack(bytes, &(rows.start..rows.end + 1), &mut starts, |it| it as u32);
        for (start, row) in starts.iter_mut().zip(rows.start..) {
            *start = start.wrapping_add(self.even_start(row) as u32);
        }
        Strings { starts, bytes: &bytes[first..] }
    }
}

/// Strings that lie end to end, each between two of the `starts`.
pub(super) struct Strings<'a> {
    pub starts: Vec<u32>,
    pub bytes: &'a [u8],
}

impl Strings<'_> {
    /// The start and the length of each.
    fn places(&self) -> impl Iterator<Item = (u32, u32)> {
        self.starts.iter().zip(&self.starts[1..]).map(|(&start, &end)| (start, end - start))
    }

    /// The bytes of those that do not fit in their views.
    pub fn long_bytes(&self) -> usize {
        let long = |(_, length)| length * u32::from(length > MAX_INLINE_VIEW_LEN);
        self.places().map(long).sum::<u32>() as usize
    }

    /// Appends a view of each to `views`, and the long ones to `data`, which is to be buffer 0.
    pub fn append_views(&self, views: &mut Vec<u128>, data: &mut Vec<u8>) {
        let (bytes, first) = (self.bytes, self.starts[0]);
        let all = &bytes[first as usize..self.starts[self.starts.len() - 1] as usize];
        let long_bytes = self.long_bytes();
        if long_bytes == 0 || long_bytes == all.len() {
            let moved_by = (data.len() as u32).wrapping_sub(first);
            data.extend_from_slice(&all[..long_bytes]);
            return views.extend(self.places().map(|(start, length)| {
                view(&bytes[start as usize..], length, start.wrapping_add(moved_by))
            }));
        }
        let mut texts = Appender::new(data, long_bytes);
        views.extend(self.places().map(|(start, length)| {
            let (rest, offset) = (&bytes[start as usize..], texts.end as u32);
            texts.append::<32>(rest, select_unpredictable(length > MAX_INLINE_VIEW_LEN, length, 0));
            view(rest, length, offset)
        }));
    }
}

/// The view of the first `length` bytes of `rest`. If they are many, they lie at `offset` of buffer 0.
#[inline(always)]
fn view(rest: &[u8], length: u32, offset: u32) -> u128 {
    /// By length, which of a string's first bits its view keeps.
    const KEPT: [u128; INLINE_BYTES + 2] = {
        let (mut masks, mut length) = ([u32::MAX as u128; INLINE_BYTES + 2], 0);
        while length <= INLINE_BYTES {
            masks[length] = (1 << (8 * length)) - 1;
            length += 1;
        }
        masks
    };
    #[cold]
    fn padded(rest: &[u8]) -> u128 {
        u128::from_le_bytes(std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0)))
    }
    let word = rest.first_chunk().map_or_else(|| padded(rest), |it| u128::from_le_bytes(*it));
    let kept = word & KEPT[(length as usize).min(INLINE_BYTES + 1)];
    let offset = select_unpredictable(length > MAX_INLINE_VIEW_LEN, offset, 0);
    u128::from(offset) << 96 | kept << 32 | u128::from(length)
}

/// Appends strings to a vector, whose length is set when this is dropped.
struct Appender<'a> {
    out: &'a mut Vec<u8>,
    /// Copies of the vector's parts, which can stay in registers.
    start: *mut u8,
    capacity: usize,
    end: usize,
}

impl<'a> Appender<'a> {
    /// For strings of at most so many `bytes` in all.
    fn new(out: &'a mut Vec<u8>, bytes: usize) -> Self {
        out.reserve(bytes + SPARE_BYTES);
        Self { start: out.as_mut_ptr(), capacity: out.capacity(), end: out.len(), out }
    }

    /// Appends the first `length` bytes of `rest`. Copying a whole block saves a call and its branches.
    #[inline(always)]
    fn append<const BLOCK: usize>(&mut self, rest: &[u8], length: u32) {
        let length = length as usize;
        assert!(self.end + length + BLOCK <= self.capacity, "there is room for the strings");
        // SAFETY: the vector has room for the longer of the two copies, and `rest` is not its own.
        unsafe {
            let to = self.start.add(self.end);
            match rest.first_chunk::<BLOCK>() {
                Some(block) if length <= BLOCK => to.cast::<[u8; BLOCK]>().write(*block),
                _ => to.copy_from_nonoverlapping(rest[..length].as_ptr(), length),
            }
        }
        self.end += length;
    }
}

impl Drop for Appender<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        // SAFETY: each byte up to `end` was there before, or has been appended.
        unsafe { self.out.set_len(self.end) }
    }
}

/// Collects strings, to be packed in any order. They must stay under 4 GiB.
pub(super) struct TextsBuilder {
    starts: Vec<u32>,
    bytes: Vec<u8>,
    longest: usize,
}

impl Default for TextsBuilder {
    fn default() -> Self {
        Self { starts: vec![0], bytes: Vec::new(), longest: 0 }
    }
}

impl TextsBuilder {
    pub fn push(&mut self, text: &[u8]) {
        self.bytes.extend_from_slice(text);
        self.starts.push(self.bytes.len() as u32);
        self.longest = self.longest.max(text.len());
    }

    pub fn push_views(&mut self, Views { views, buffers }: &Views) {
        let (long_bytes, longest) = measure(views);
        self.longest = self.longest.max(longest);
        let no_texts = [Buffer::default()];
        let buffers = if buffers.is_empty() { &no_texts } else { *buffers };
        let is_short = |view: &&u128| **view as u32 <= MAX_INLINE_VIEW_LEN;
        let bytes = long_bytes + views.iter().filter(is_short).count() * longest.min(INLINE_BYTES);
        match longest {
            ..=16 => self.push_in_blocks::<16>(views, buffers, bytes),
            17..=32 => self.push_in_blocks::<32>(views, buffers, bytes),
            _ => self.push_in_blocks::<SPARE_BYTES>(views, buffers, bytes),
        }
    }

    fn push_in_blocks<const BLOCK: usize>(
        &mut self,
        views: &[u128],
        buffers: &[Buffer],
        most_bytes: usize,
    ) {
        let first = self.starts.len();
        self.starts.resize(first + views.len(), 0);
        let mut texts = Appender::new(&mut self.bytes, most_bytes);
        for (row, end) in self.starts[first..].iter_mut().enumerate() {
            texts.append::<BLOCK>(Views::onward(views, buffers, row), views[row] as u32);
            *end = texts.end as u32;
        }
    }

    pub fn longest(&self) -> usize {
        self.longest
    }

    /// The bytes that it uses, and those that it has allocated.
    pub fn bytes(&self) -> (usize, usize) {
        let allocated = self.bytes.capacity() + size_of::<u32>() * self.starts.capacity();
        (self.bytes.len() + size_of_val(self.starts.as_slice()), allocated)
    }

    /// Appends the strings to `out` in this `order`, which has each of them once, and forgets them.
    pub fn pack(&mut self, order: &[u32], out: &mut Vec<u8>) -> Texts {
        let slope = (self.bytes.len() << 16) / order.len().max(1);
        self.bytes.extend([0; SPARE_BYTES]);
        let deviations = match self.longest {
            ..=16 => self.gather::<16>(order, slope, out),
            17..=32 => self.gather::<32>(order, slope, out),
            33..=48 => self.gather::<48>(order, slope, out),
            _ => self.gather::<SPARE_BYTES>(order, slope, out),
        };
        let (least, most) = extremes(&deviations);
        let distance = |deviation: i64| (deviation - least) as u64;
        let deviations = Numbers::pack_unsigned(distance(most), &deviations, distance, out);
        self.starts.truncate(1);
        self.bytes.clear();
        self.longest = 0;
        Texts { deviations: deviations.plus(least), slope, skipped: 0 }
    }

    fn gather<const BLOCK: usize>(
        &self,
        order: &[u32],
        slope: usize,
        out: &mut Vec<u8>,
    ) -> Vec<i64> {
        let (starts, source) = (&self.starts[..], &self.bytes[..]);
        let mut texts = Appender::new(out, source.len() - SPARE_BYTES);
        let (mut deviations, mut even) = (Vec::with_capacity(order.len() + 1), 0);
        deviations.push(texts.end as i64);
        // A string's place is fetched ahead, and then its bytes.
        let rows = (0..order.len()).map(|at| {
            if let Some(later) = order.get(at..at + AHEAD) {
                prefetch(starts, later[AHEAD - 1] as usize);
                let start = starts[later[AHEAD / 2] as usize] as usize;
                prefetch(source, start);
                prefetch(source, start + BLOCK - 1);
            }
            order[at] as usize
        });
        for row in rows {
            let (end, start) = (starts[row + 1], starts[row]);
            texts.append::<BLOCK>(&source[start as usize..], end - start);
            even += slope;
            deviations.push(texts.end as i64 - (even >> 16) as i64);
        }
        deviations
    }
}
