//! Parquet's hybrid of runs and packed groups of eight, in which it keeps codes and NULLs.

use std::hint::select_unpredictable;

use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use parquet::errors::Result;
use pivotwell_runtime::simd;

use super::page_reader::damaged;
use crate::thrift::varint_of_slice;

/// So many bits lie within one word, wherever they begin.
const STEP_BITS: usize = 56;

pub(super) struct Hybrid {
    bytes: Bytes,
    width: usize,
    next_run: usize,
    run: Run,
    /// The numbers that are left of `run`.
    left: usize,
}

#[derive(Clone, Copy)]
enum Run {
    Repeated(u32),
    Packed { first_bit: usize },
}

impl Hybrid {
    pub fn new(bytes: Bytes, width: u8) -> Result<Self> {
        if width > 32 {
            return Err(damaged());
        }
        Ok(Self { bytes, width: width.into(), next_run: 0, run: Run::Repeated(0), left: 0 })
    }

    /// Plain booleans, which are like one packed run without its head.
    pub fn of_bits(bytes: Bytes) -> Self {
        let (next_run, left) = (bytes.len(), 8 * bytes.len());
        Self { bytes, width: 1, next_run, run: Run::Packed { first_bit: 0 }, left }
    }

    /// Reads only the numbers at these ascending `offsets`, and stops after the last of them.
    pub fn pick(&mut self, offsets: &[u32], numbers: &mut [u32]) -> Result<()> {
        let (end, width) = (offsets.last().map_or(0, |&last| last as usize + 1), self.width);
        let (mut passed, mut picked) = (0, 0);
        while passed < end {
            let (run, count) = self.take(end - passed)?;
            let within = offsets[picked..].iter().map(|&offset| offset as usize - passed);
            for (at, number) in within.take_while(|&at| at < count).zip(&mut numbers[picked..]) {
                *number = match run {
                    Run::Repeated(number) => number,
                    Run::Packed { first_bit } => {
                        number_at(&self.bytes, first_bit + at * width, width)
                    }
                };
                picked += 1;
            }
            passed += count;
        }
        Ok(())
    }

    pub fn skip(&mut self, mut count: usize) -> Result<()> {
        while count > 0 {
            count -= self.take(count)?.1;
        }
        Ok(())
    }

    pub fn read(&mut self, mut numbers: &mut [u32]) -> Result<()> {
        while !numbers.is_empty() {
            let (run, count) = self.take(numbers.len())?;
            let (front, rest) = numbers.split_at_mut(count);
            match run {
                Run::Repeated(number) => front.fill(number),
                Run::Packed { first_bit } => unpack(&self.bytes, first_bit, self.width, front),
            }
            numbers = rest;
        }
        Ok(())
    }

    /// All `count` numbers of a page, which have one bit.
    pub fn bits(mut self, count: usize) -> Result<BooleanBuffer> {
        let mut out = BitWriter::default();
        while out.count < count {
            let (run, taken) = self.take(count - out.count)?;
            // A damaged header may overstate `count`, so memory grows only with the runs.
            let room = (2 * (out.count + taken)).max(1 << 15).min(count);
            if out.bytes.len() < (out.count + taken).div_ceil(8) + 8 {
                out.bytes.resize(room.div_ceil(8) + 8, 0);
            }
            for done in (0..taken).step_by(STEP_BITS) {
                let bits = match run {
                    Run::Repeated(bit) => u64::from(bit != 0).wrapping_neg(),
                    Run::Packed { first_bit } => word_at(&self.bytes, first_bit + done),
                };
                out.push(bits, STEP_BITS.min(taken - done));
            }
            if self.left == 0 {
                let end = count.min(8 * (out.bytes.len() - 8));
                self.next_run = out.push_short_runs(&self.bytes, self.next_run, end);
            }
        }
        Ok(BooleanBuffer::new(out.bytes.into(), 0, count))
    }

    /// Moves past up to `most` numbers of one run, all of whose bits are in `bytes`.
    #[inline(always)]
    fn take(&mut self, most: usize) -> Result<(Run, usize)> {
        while self.left == 0 {
            self.begin_run()?;
        }
        let (run, count) = (self.run, most.min(self.left));
        self.left -= count;
        if let Run::Packed { first_bit } = &mut self.run {
            *first_bit += count * self.width;
        }
        Ok((run, count))
    }

    #[inline(always)]
    fn begin_run(&mut self) -> Result<()> {
        let mut rest = &self.bytes[self.next_run..];
        let head = varint_of_slice(&mut rest)?;
        let (count, start) = ((head >> 1) as u32 as usize, self.bytes.len() - rest.len());
        if head & 1 == 0 {
            let digits = rest.get(..self.width.div_ceil(8)).ok_or_else(damaged)?;
            let number = digits.iter().rfold(0, |number, &digit| number << 8 | u32::from(digit));
            (self.run, self.left) = (Run::Repeated(number), count);
            self.next_run = start + digits.len();
        } else {
            // Some writers cut the last group short.
            let bytes = (count * self.width).min(rest.len());
            self.left =
                if bytes == count * self.width { 8 * count } else { 8 * bytes / self.width };
            (self.run, self.next_run) = (Run::Packed { first_bit: 8 * start }, start + bytes);
        }
        Ok(())
    }
}

fn unpack(bytes: &[u8], first_bit: usize, width: usize, numbers: &mut [u32]) {
    let mut done = 0;
    while done < numbers.len() {
        let bit = first_bit + done * width;
        if bit.is_multiple_of(8) && numbers.len() - done >= 8 {
            let groups = numbers[done..].as_chunks_mut().0;
            let count = 8 * simd::unpack(&bytes[bit / 8..], width, groups);
            done += count;
            if count > 0 {
                continue;
            }
        }
        numbers[done] = number_at(bytes, bit, width);
        done += 1;
    }
}

#[inline(always)]
fn number_at(bytes: &[u8], bit: usize, width: usize) -> u32 {
    (word_at(bytes, bit) & ((1 << width) - 1)) as u32
}

/// At least [`STEP_BITS`] from `bit` on, with zeros after the end.
#[inline(always)]
fn word_at(bytes: &[u8], bit: usize) -> u64 {
    let rest = &bytes[bit / 8..];
    let short = || rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    rest.first_chunk().map_or_else(short, |word| u64::from_le_bytes(*word)) >> (bit % 8)
}

/// Appends bits to `bytes`, which must have eight to spare.
#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    count: usize,
    /// The bits of the last byte, if it is not full.
    pending: u64,
}

impl BitWriter {
    /// Appends the lowest `count` of `bits`, at most [`STEP_BITS`].
    #[inline(always)]
    fn push(&mut self, bits: u64, count: usize) {
        let held = self.count % 8;
        let word = self.pending | (bits & ((1 << count) - 1)) << held;
        self.bytes[self.count / 8..][..8].copy_from_slice(&word.to_le_bytes());
        (self.pending, self.count) = (word >> ((held + count) & !7), self.count + count);
    }

    /// Appends the runs from `position` on while they are short and end by the bit `end`, and returns the
    /// position of the next. Scattered NULLs make many such, so no branch depends on their kind or length.
    #[inline(never)]
    fn push_short_runs(&mut self, runs: &[u8], mut position: usize, end: usize) -> usize {
        let mut own = std::mem::take(self);
        while let Some(&word) = runs.get(position..).and_then(<[u8]>::first_chunk) {
            let word = u64::from_le_bytes(word);
            let (is_packed, length) = (word & 1 == 1, usize::from(word as u8 >> 1));
            let count = select_unpredictable(is_packed, 8 * length, length);
            if count > STEP_BITS || own.count + count > end {
                break;
            }
            let repeated = u64::from(word & 0xff00 != 0).wrapping_neg();
            own.push(select_unpredictable(is_packed, word >> 8, repeated), count);
            position += 1 + select_unpredictable(is_packed, length, 1);
        }
        *self = own;
        position
    }
}
