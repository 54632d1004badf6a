//! Parquet's hybrid of runs and packed groups of eight, in which it keeps codes and NULLs.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use parquet::errors::Result;

use super::page_reader::damaged;
use crate::thrift::varint;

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
        let mut bits = BooleanBufferBuilder::new(0);
        while bits.len() < count {
            match self.take(count - bits.len())? {
                (Run::Repeated(bit), taken) => bits.append_n(taken, bit != 0),
                (Run::Packed { first_bit }, taken) => {
                    bits.append_packed_range(first_bit..first_bit + taken, &self.bytes)
                }
            }
        }
        Ok(bits.finish())
    }

    /// Moves past up to `most` numbers of one run, all of whose bits are in `bytes`.
    #[inline]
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

    fn begin_run(&mut self) -> Result<()> {
        let mut rest = &self.bytes[self.next_run..];
        let head = varint(&mut rest)?;
        let (count, start) = ((head >> 1) as u32 as usize, self.bytes.len() - rest.len());
        if head & 1 == 0 {
            let digits = rest.get(..self.width.div_ceil(8)).ok_or_else(damaged)?;
            let number = digits.iter().rfold(0, |number, &digit| number << 8 | u32::from(digit));
            (self.run, self.left) = (Run::Repeated(number), count);
            self.next_run = start + digits.len();
        } else {
            // Some writers cut the last group short.
            let bytes = (count * self.width).min(rest.len());
            self.left = (8 * bytes).checked_div(self.width).unwrap_or(8 * count);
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
            macro_rules! by_width {
                ($($bits:literal)*) => {
                    match width {
                        $($bits => unpack_groups::<$bits>(&bytes[bit / 8..], &mut numbers[done..]),)*
                        _ => 0,
                    }
                };
            }
            let count = by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20);
            done += count;
            if count > 0 {
                continue;
            }
        }
        let rest = &bytes[bit / 8..];
        let short = || rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        let word = rest.first_chunk().map_or_else(short, |word| u64::from_le_bytes(*word));
        numbers[done] = (word >> (bit % 8) & ((1 << width) - 1)) as u32;
        done += 1;
    }
}

/// Unpacks whole groups for as long as a word can be read past them. Returns how many numbers.
fn unpack_groups<const WIDTH: usize>(bytes: &[u8], numbers: &mut [u32]) -> usize {
    let mut done = 0;
    for (at, group) in numbers.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let Some(packed) = bytes.get(at * WIDTH..at * WIDTH + WIDTH + 4) else { break };
        *group = std::array::from_fn(|index| {
            let bit = index * WIDTH;
            let word = packed[bit / 8..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
            word >> (bit % 8) & ((1 << WIDTH) - 1)
        });
        done += 8;
    }
    done
}
