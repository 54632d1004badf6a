//! The greatest codes in each block of 16 rows, in each block of 16 such blocks, and so on.
//!
//! A search skips a block in which some column's greatest code is below the limit for that column.

use std::ops::Range;

const BLOCK_BITS: usize = 4;
pub const BLOCK: usize = 1 << BLOCK_BITS;

#[derive(Clone)]
pub struct Maxima {
    columns: usize,
    /// The smallest blocks first. The columns of one block lie side by side.
    levels: Vec<Vec<u64>>,
}

/// One row at height 0, and otherwise [`BLOCK`] blocks of the height below.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block {
    pub height: usize,
    pub number: usize,
}

impl Block {
    pub fn holding(position: usize, height: usize) -> Self {
        Self { height, number: position >> (BLOCK_BITS * height) }
    }

    /// The smallest that holds all of `span`, which is not empty. It is never a single row.
    pub fn around(span: &Range<usize>) -> Self {
        let differing_bits = usize::BITS - (span.start ^ (span.end - 1)).leading_zeros();
        Self::holding(span.start, (differing_bits as usize).div_ceil(BLOCK_BITS).max(1))
    }

    pub fn positions(self) -> Range<usize> {
        let bits = BLOCK_BITS * self.height;
        self.number << bits..(self.number + 1) << bits
    }

    /// Its parts that overlap `span`.
    pub fn parts(self, span: &Range<usize>) -> impl Iterator<Item = Self> + use<> {
        let (own, height) = (self.positions(), self.height - 1);
        let first = Self::holding(own.start.max(span.start), height);
        let last = Self::holding(own.end.min(span.end) - 1, height);
        (first.number..=last.number).map(move |number| Self { height, number })
    }
}

impl Maxima {
    /// From the maxima of the blocks of height 1.
    pub fn new(columns: usize, lowest: Vec<u64>) -> Self {
        let mut levels = vec![lowest];
        while let Some(below) = levels.last().filter(|level| level.len() > BLOCK * columns) {
            let blocks = below.chunks(BLOCK * columns);
            let level = blocks.flat_map(|it| (0..columns).map(move |at| greatest(it, at, columns)));
            levels.push(level.collect());
        }
        Self { columns, levels }
    }

    #[inline]
    pub fn of(&self, block: Block) -> &[u64] {
        &self.levels[block.height - 1][block.number * self.columns..][..self.columns]
    }

    #[inline]
    pub fn excludes(&self, block: Block, limits: &[u64]) -> bool {
        self.of(block).iter().zip(limits).any(|(greatest, limit)| greatest < limit)
    }

    /// The first position in `span` whose block may hold a row within `limits`, or one past the span.
    #[inline]
    pub fn skip(&self, span: Range<usize>, limits: &[u64]) -> usize {
        let mut position = span.start;
        while position < span.end {
            let aligned = position.trailing_zeros() as usize / BLOCK_BITS;
            let heights = (1..aligned.clamp(1, self.levels.len()) + 1).rev();
            let mut blocks = heights.map(|height| Block::holding(position, height));
            match blocks.find(|&block| self.excludes(block, limits)) {
                Some(block) => position = block.positions().end,
                None => break,
            }
        }
        position.min(span.end)
    }

    /// Gives a block of height 1 new maxima.
    pub fn lower(&mut self, block: Block, maxima: &[u64]) {
        if self.of(block) == maxima {
            return;
        }
        let (columns, mut number) = (self.columns, block.number);
        self.levels[0][number * columns..][..columns].copy_from_slice(maxima);
        for level in 1..self.levels.len() {
            number /= BLOCK;
            for column in 0..columns {
                let parts = &self.levels[level - 1][number * BLOCK * columns..];
                self.levels[level][number * columns + column] = greatest(parts, column, columns);
            }
        }
    }

    pub fn memory(&self) -> usize {
        self.levels.iter().map(|level| size_of::<u64>() * level.capacity()).sum()
    }
}

/// Of one column, in the first [`BLOCK`] of `blocks`.
fn greatest(blocks: &[u64], column: usize, columns: usize) -> u64 {
    blocks[column..].iter().step_by(columns).take(BLOCK).copied().max().unwrap_or(0)
}
