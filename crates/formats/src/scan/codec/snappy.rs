//! Decompresses a whole page of Snappy.
//!
//! A column of numbers compresses to two tiny elements a value, and text to elements whose kinds
//! follow no pattern. So each has a loop of its own for the common element, which moves a whole word
//! and lets the next element overwrite the excess. All others go through [`Cursor::any_element`].

use std::hint::select_unpredictable;
use std::ptr::copy;

use crate::thrift::varint;

/// The most that is read past an element's tag, or written past its end, without a check.
const SLACK: usize = 128;
/// Three bytes yield at most 64.
const GREATEST_RATIO: usize = 22;

/// What a tag says of its element.
#[derive(Clone, Copy)]
struct Tag {
    /// Too great for either loop if the distance has four bytes.
    length: u8,
    high_distance: u16,
    /// Which bits after the tag belong to the distance. None do in a literal.
    low_distance: u32,
}

static TAGS: [Tag; 256] = {
    let mut tags = [Tag { length: u8::MAX, high_distance: 0, low_distance: 0 }; 256];
    let mut tag = 0;
    while tag < 256 {
        let bits = (tag >> 2) as u8;
        let (length, high_distance, low_distance) = match tag & 3 {
            0 => (bits + 1, 0, 0),
            1 => (4 + (bits & 7), (bits as u16 >> 3) << 8, 0xff),
            2 => (bits + 1, 0, 0xffff),
            _ => (u8::MAX, 0, 0),
        };
        tags[tag] = Tag { length, high_distance, low_distance };
        tag += 1;
    }
    tags
};

/// `head`, and after it what `input` holds, unless that is not `length` bytes.
pub fn decompress(head: &[u8], mut input: &[u8], length: usize, is_text: bool) -> Option<Vec<u8>> {
    if varint(&mut input).ok()? != length as u64 || length / GREATEST_RATIO > input.len() {
        return None;
    }
    let mut page = Vec::with_capacity(head.len() + length + SLACK);
    page.extend_from_slice(head);
    let output = page.spare_capacity_mut().as_mut_ptr().cast();
    let mut cursor = Cursor { input, read: 0, output, length, written: 0 };
    let decoded = if is_text { cursor.text() } else { cursor.numbers() };
    decoded.and_then(|()| cursor.rest())?;
    // SAFETY: the cursor has written all `length` bytes.
    unsafe { page.set_len(head.len() + length) };
    Some(page)
}

struct Cursor<'a> {
    input: &'a [u8],
    read: usize,
    /// It has room for `length` and [`SLACK`], and the first `written` bytes are final.
    output: *mut u8,
    length: usize,
    written: usize,
}

impl Cursor<'_> {
    /// Expects a literal of up to four bytes, and then a copy of up to eight.
    #[inline(always)]
    fn numbers(&mut self) -> Option<()> {
        let end = self.input.len().saturating_sub(SLACK);
        while self.read < end && self.written < self.length {
            // SAFETY: both buffers have their slack left, and a copy is checked to start within
            // what is written and to end before its own output.
            unsafe {
                let mut word = self.word();
                if word & 0xf3 == 0 {
                    let count = usize::from(word as u8 >> 2) + 1;
                    copy(self.input.as_ptr().add(self.read + 1), self.output.add(self.written), 4);
                    (self.read, self.written) = (self.read + count + 1, self.written + count);
                    // Twice this tag is eight times one less than its count.
                    word = (word >> 16).wrapping_shr((word as u32).wrapping_mul(2));
                }
                let (count, distance) = element(word);
                if count > distance.min(8) || distance > self.written {
                    self.any_element()?;
                    continue;
                }
                let to = self.output.add(self.written);
                copy(to.sub(distance), to, 8);
                self.read += 1 + (word & 3) as usize;
                self.written += count;
            }
        }
        Some(())
    }

    /// Expects elements of up to 16 bytes, and does not branch on their kind.
    #[inline(always)]
    fn text(&mut self) -> Option<()> {
        let end = self.input.len().saturating_sub(SLACK);
        while self.read < end && self.written < self.length {
            // SAFETY: as for numbers. A literal has no distance.
            unsafe {
                let word = self.word();
                let ((count, distance), is_literal) = (element(word), word & 3 == 0);
                let most = select_unpredictable(is_literal, 16, distance.min(16));
                if count > most || distance > self.written {
                    self.any_element()?;
                    continue;
                }
                let (literal, to) =
                    (self.input.as_ptr().add(self.read + 1), self.output.add(self.written));
                copy(select_unpredictable(is_literal, literal, to.sub(distance)), to, 16);
                let tag = usize::from(word as u8);
                self.read += select_unpredictable(is_literal, (tag >> 2) + 2, (tag & 3) + 1);
                self.written += count;
            }
        }
        Some(())
    }

    #[inline(always)]
    fn rest(&mut self) -> Option<()> {
        while self.read < self.input.len() {
            self.any_element()?;
        }
        (self.written == self.length).then_some(())
    }

    /// # Safety
    /// Eight bytes of input must be left.
    #[inline(always)]
    unsafe fn word(&self) -> u64 {
        u64::from_le(unsafe { self.input.as_ptr().add(self.read).cast::<u64>().read_unaligned() })
    }

    #[inline(always)]
    fn number(&mut self, bytes: usize) -> Option<usize> {
        let digits = self.input.get(self.read..self.read + bytes)?;
        self.read += bytes;
        Some(digits.iter().rfold(0, |number, &digit| number << 8 | usize::from(digit)))
    }

    #[inline(always)]
    fn any_element(&mut self) -> Option<()> {
        let tag = self.number(1)?;
        let (count, distance) = match (tag & 3, tag >> 2) {
            (0, bits @ ..60) => return self.literal(bits + 1),
            (0, bits) => return self.number(bits - 59).and_then(|count| self.literal(count + 1)),
            (1, bits) => (4 + (bits & 7), (bits >> 3) << 8 | self.number(1)?),
            (2, bits) => (bits + 1, self.number(2)?),
            (_, bits) => (bits + 1, self.number(4)?),
        };
        if distance == 0 || distance > self.written || self.written + count > self.length {
            return None;
        }
        // SAFETY: at most 64 bytes are moved, from within what is written. Each move is no wider
        // than the distance, so all that it reads is final.
        unsafe {
            let to = self.output.add(self.written);
            let from = to.sub(distance);
            match distance {
                ..8 => (0..count).for_each(|at| copy(from.add(at), to.add(at), 1)),
                8 => {
                    to.cast::<[u64; 8]>().write_unaligned([from.cast::<u64>().read_unaligned(); 8])
                }
                9..16 => (0..8).for_each(|at| copy(from.add(8 * at), to.add(8 * at), 8)),
                _ => (0..4).for_each(|at| copy(from.add(16 * at), to.add(16 * at), 16)),
            }
        }
        self.written += count;
        Some(())
    }

    #[inline(always)]
    fn literal(&mut self, count: usize) -> Option<()> {
        let bytes = self.input.get(self.read..self.read + count)?;
        if self.written + count > self.length {
            return None;
        }
        // SAFETY: there is room for them.
        unsafe { copy(bytes.as_ptr(), self.output.add(self.written), count) };
        (self.read, self.written) = (self.read + count, self.written + count);
        Some(())
    }
}

/// The length and the distance of the element with which `word` begins.
#[inline(always)]
fn element(word: u64) -> (usize, usize) {
    let tag = TAGS[usize::from(word as u8)];
    let distance = u32::from(tag.high_distance) | (word >> 8) as u32 & tag.low_distance;
    (tag.length.into(), distance as usize)
}
