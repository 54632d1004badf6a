//! Decodes `DELTA_BINARY_PACKED`, in which stored tables keep integers that have many values.
//!
//! ```text
//!   page:  values a block | miniblocks a block | values | first value | block | block | ...
//!   block: least difference | a width for each miniblock | miniblock | miniblock | ...
//! ```
//!
//! Eight differences of `width` bits fill `width` bytes. So eight are unpacked and summed at a time,
//! straight into the batch: by AVX2, or else by a loop in which every shift is a constant. All arithmetic
//! wraps around in 64 bits, whose low half is also right for a column of 32.

use std::ops::Range;

use bytes::Bytes;
use pivotwell_runtime::simd::{
    RunningSum as Sum, skip_sums, unpack_sums_32, unpack_sums_64, unpack_wide_sums,
};

use super::{Result, damaged};
use crate::thrift::{signed, varint, varint_of_slice};

const GROUP: usize = 8;
const USUAL_MINIBLOCKS: usize = 4;
const WIDEST: usize = 64;
/// Unpacking loads whole words, so it needs this many bytes after the last group.
const PADDING: usize = 16;

pub(super) struct Differences {
    bytes: Bytes,
    /// Where the next group, or the next block, begins.
    position: usize,
    groups_a_miniblock: usize,
    miniblocks_a_block: usize,
    /// The values that have been neither read nor skipped.
    left: usize,
    sum: Sum,
    /// Where the widths of this block's later miniblocks are.
    widths: Range<usize>,
    width: usize,
    groups_left: usize,
    /// A group of which only the values before `held_from` have been given out.
    held: [i64; GROUP],
    held_from: usize,
}

pub(super) trait Integer: Copy {
    fn truncated(value: i64) -> Self;

    /// Returns how many of the groups it did.
    fn unpack_vectors(
        packed: &[u8],
        width: usize,
        sum: &mut Sum,
        to: &mut [[Self; GROUP]],
    ) -> usize;
}

impl Integer for i64 {
    #[inline(always)]
    fn truncated(value: i64) -> Self {
        value
    }

    #[inline(always)]
    fn unpack_vectors(
        packed: &[u8],
        width: usize,
        sum: &mut Sum,
        to: &mut [[Self; GROUP]],
    ) -> usize {
        match unpack_sums_64(packed, width, sum, to) {
            0 => unpack_wide_sums(packed, width, sum, to),
            done => done,
        }
    }
}

impl Integer for i32 {
    #[inline(always)]
    fn truncated(value: i64) -> Self {
        value as i32
    }

    #[inline(always)]
    fn unpack_vectors(
        packed: &[u8],
        width: usize,
        sum: &mut Sum,
        to: &mut [[Self; GROUP]],
    ) -> usize {
        unpack_sums_32(packed, width, sum, to)
    }
}

/// A value that is skipped.
impl Integer for () {
    #[inline(always)]
    fn truncated(_: i64) {}

    #[inline(always)]
    fn unpack_vectors(packed: &[u8], width: usize, sum: &mut Sum, to: &mut [[(); GROUP]]) -> usize {
        skip_sums(packed, width, sum, to.len())
    }
}

impl Differences {
    pub fn new(bytes: Bytes) -> Result<Self> {
        let mut rest = &bytes[..];
        // Some writers give a page of only NULLs no header.
        let [block, miniblocks, count, first] = match rest.is_empty() {
            true => [GROUP as u64, 1, 0, 0],
            false => {
                [varint(&mut rest)?, varint(&mut rest)?, varint(&mut rest)?, varint(&mut rest)?]
            }
        };
        let each = block.checked_div(miniblocks).ok_or_else(damaged)? as usize;
        if each == 0 || !each.is_multiple_of(GROUP) {
            return Err(damaged());
        }
        Ok(Self {
            position: bytes.len() - rest.len(),
            groups_a_miniblock: each / GROUP,
            miniblocks_a_block: miniblocks as usize,
            left: count as usize,
            sum: Sum { last_value: signed(first), least_difference: 0 },
            widths: 0..0,
            width: 0,
            groups_left: 0,
            held: [signed(first); GROUP],
            held_from: GROUP - 1,
            bytes,
        })
    }

    pub fn read<T: Integer>(&mut self, values: &mut [T]) -> Result<()> {
        self.left = self.left.checked_sub(values.len()).ok_or_else(damaged)?;
        let given = self.give_held(values);
        let (groups, rest) = values[given..].as_chunks_mut();
        self.read_groups(groups)?;
        if !rest.is_empty() {
            let mut group = [[0; GROUP]];
            self.read_groups(&mut group)?;
            ([self.held], self.held_from) = (group, 0);
            self.give_held(rest);
        }
        Ok(())
    }

    /// Each value depends on all before it, so the differences of skipped ones are summed too.
    pub fn skip(&mut self, count: usize) -> Result<()> {
        self.read(&mut vec![(); count])
    }

    fn give_held<T: Integer>(&mut self, values: &mut [T]) -> usize {
        let held = &self.held[self.held_from..];
        values.iter_mut().zip(held).for_each(|(value, &held)| *value = T::truncated(held));
        let count = held.len().min(values.len());
        self.held_from += count;
        count
    }

    fn read_groups<T: Integer>(&mut self, mut groups: &mut [[T; GROUP]]) -> Result<()> {
        while !groups.is_empty() {
            if self.groups_left == 0 && self.widths.is_empty() {
                let done = match (self.miniblocks_a_block, self.groups_a_miniblock) {
                    (USUAL_MINIBLOCKS, 4) => self.read_blocks::<T, 4>(groups),
                    (USUAL_MINIBLOCKS, 8) => self.read_blocks::<T, 8>(groups),
                    _ => 0,
                };
                groups = &mut groups[done..];
                if groups.is_empty() {
                    break;
                }
            }
            if self.groups_left == 0 {
                self.begin_miniblock()?;
            }
            let width = self.width;
            let packed = self.bytes.get(self.position..).ok_or_else(damaged)?;
            let mut count = groups.len().min(self.groups_left);
            if packed.len() >= count * width + PADDING {
                match T::unpack_vectors(packed, width, &mut self.sum, &mut groups[..count]) {
                    0 => unpacker(width)(packed, &mut self.sum, &mut groups[..count]),
                    done => count = done,
                }
            } else if packed.is_empty() && width > 0 {
                return Err(damaged());
            } else {
                // Near the end of the page. Some writers cut the last group short.
                let (mut padded, length) = ([0; WIDEST + PADDING], width.min(packed.len()));
                padded[..length].copy_from_slice(&packed[..length]);
                count = 1;
                unpacker(width)(&padded, &mut self.sum, &mut groups[..count]);
            }
            self.position += count * width;
            self.groups_left -= count;
            groups = &mut groups[count..];
        }
        Ok(())
    }

    /// Reads whole blocks of the usual shapes, with `N` groups a miniblock, in unrolled loops whose state
    /// stays in registers. Stops before a block that vectors cannot read, and returns the groups read.
    #[inline(never)]
    fn read_blocks<T: Integer, const N: usize>(&mut self, groups: &mut [[T; GROUP]]) -> usize {
        let (bytes, mut done) = (&self.bytes[..], 0);
        let (mut position, mut last_value) = (self.position, self.sum.last_value);
        let blocks = groups.as_chunks_mut::<N>().0.as_chunks_mut::<USUAL_MINIBLOCKS>().0;
        'blocks: for block in blocks {
            let Some(mut rest) = bytes.get(position..) else { break };
            let Ok(least) = varint_of_slice(&mut rest) else { break };
            let Some((widths, mut packed)) = rest.split_first_chunk::<USUAL_MINIBLOCKS>() else {
                break;
            };
            let mut sum = Sum { last_value, least_difference: signed(least) };
            for (miniblock, &width) in block.iter_mut().zip(widths) {
                let width = usize::from(width);
                if packed.len() < N * width + PADDING
                    || T::unpack_vectors(packed, width, &mut sum, miniblock) < N
                {
                    break 'blocks;
                }
                packed = &packed[N * width..];
            }
            (position, last_value) = (bytes.len() - packed.len(), sum.last_value);
            done += USUAL_MINIBLOCKS * N;
        }
        (self.position, self.sum.last_value) = (position, last_value);
        done
    }

    #[inline(always)]
    fn begin_miniblock(&mut self) -> Result<()> {
        if self.widths.is_empty() {
            let mut rest = self.bytes.get(self.position..).ok_or_else(damaged)?;
            self.sum.least_difference = signed(varint_of_slice(&mut rest)?);
            if rest.len() < self.miniblocks_a_block {
                return Err(damaged());
            }
            let start = self.bytes.len() - rest.len();
            self.position = start + self.miniblocks_a_block;
            self.widths = start..self.position;
        }
        self.width = self.bytes[self.widths.start].into();
        self.widths.start += 1;
        self.groups_left = self.groups_a_miniblock;
        if self.width > WIDEST { Err(damaged()) } else { Ok(()) }
    }
}

type Unpack<T> = fn(&[u8], &mut Sum, &mut [[T; GROUP]]);

fn unpacker<T: Integer>(width: usize) -> Unpack<T> {
    macro_rules! by_width {
        ($($bits:literal)*) => {
            match width {
                $($bits => unpack::<T, $bits>,)*
                _ => unpack::<T, WIDEST>,
            }
        };
    }
    by_width!(
        0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32
        33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63
    )
}

/// `packed` has all of the groups, and [`PADDING`] after them.
fn unpack<T: Integer, const WIDTH: usize>(packed: &[u8], sum: &mut Sum, groups: &mut [[T; GROUP]]) {
    let (mut value, least) = (sum.last_value, sum.least_difference);
    let mask = ((1_u128 << WIDTH) - 1) as u64;
    for (at, group) in groups.iter_mut().enumerate() {
        let packed = &packed[at * WIDTH..][..WIDTH + PADDING];
        for (index, decoded) in group.iter_mut().enumerate() {
            let (from, shift) = (&packed[index * WIDTH / 8..], index * WIDTH % 8);
            let word = match WIDTH + shift <= 64 {
                true => from.first_chunk().map_or(0, |it| u64::from_le_bytes(*it) >> shift),
                false => from.first_chunk().map_or(0, |it| u128::from_le_bytes(*it) >> shift) as _,
            };
            value = value.wrapping_add(least.wrapping_add((word & mask) as i64));
            *decoded = T::truncated(value);
        }
    }
    sum.last_value = value;
}
