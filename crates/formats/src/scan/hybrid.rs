//! Parquet's hybrid of runs and packed groups of eight, in which it keeps codes and NULLs.

use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use parquet::errors::Result;
use pivotwell_runtime::simd;

use super::page_reader::damaged;
use crate::thrift::varint_of_slice;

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

    /// Numbers of one bit.
    pub fn bits(mut self, count: usize) -> Result<BooleanBuffer> {
        let (mut words, mut done) = (Vec::<u64>::new(), 0);
        while done < count {
            let (run, taken) = self.take(count - done)?;
            let (start, end) = (done, done + taken);
            if 64 * words.len() < end {
                // A damaged header may overstate `count`, so memory grows only with the runs.
                words.resize((2 * end).max(1 << 15).min(count).div_ceil(64), 0);
            }
            while done < end {
                let (word, shift) = (done / 64, done % 64);
                let most = (end - done).min(64 - shift);
                let (bits, step) = match run {
                    Run::Repeated(bit) if most == 64 => {
                        words[word..end / 64].fill(if bit == 0 { 0 } else { u64::MAX });
                        (0, end / 64 * 64 - done)
                    }
                    Run::Repeated(bit) => (u64::from(bit != 0) * ((1 << most) - 1), most),
                    Run::Packed { first_bit } => {
                        let step = most.min(32);
                        (number_at(&self.bytes, first_bit + done - start, step).into(), step)
                    }
                };
                words[word] |= bits << shift;
                done += step;
            }
        }
        Ok(BooleanBuffer::new(words.into(), 0, count))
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
    let rest = &bytes[bit / 8..];
    let short = || rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    let word = rest.first_chunk().map_or_else(short, |word| u64::from_le_bytes(*word));
    (word >> (bit % 8) & ((1 << width) - 1)) as u32
}
