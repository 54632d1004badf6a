//! Where the rows of each prefix lie in a run.
//!
//! Rows are in the order of their *cells*. A cell is a bucket, or a part of one if the run has many readers.
//! Each run has its own width of cells, which no plan knows of: where a selection ends inside a cell, the
//! holder hashes that cell's keys again.

use std::ops::Range;

use pivotwell_protocol::{BucketRange, PREFIXES, PREFIXES_A_BUCKET, prefix_step};
use pivotwell_runtime::prefetch::prefetch;
use serde::{Deserialize, Serialize};

use super::bucketed_keys::Bucketing;

/// With more, the counters of a sort would not stay in the cache.
const MOST_CELLS: usize = 16 << 10;
/// Cells are narrower than their readers need if they still have so many rows, since each halving saves
/// a bit of each [key](super::bucketed_keys).
const ROWS_A_NARROW_CELL: usize = 32;
/// The place of a cell in its index is usually guessed to within so many.
const GUESSED_WITHIN: usize = 32;
/// A reader wastes up to one step at each end of its range.
const STEPS_A_READER: usize = 4;

/// The most prefixes that a cell, or a page on disk, should have for so many `readers`.
pub(super) fn step_for(readers: u32) -> u32 {
    prefix_step(STEPS_A_READER * readers as usize)
}

/// The whole buckets from the lowest of these `prefixes` to the highest, or all if they span over half.
/// A run of one worker's range can then have narrow cells.
pub(super) fn buckets_of(prefixes: &[u32]) -> BucketRange {
    let (low, high) =
        prefixes.iter().fold((PREFIXES, 0), |(low, high), &it| (it.min(low), it.max(high)));
    let prefixes = if high - low < PREFIXES / 2 { low..high + 1 } else { 0..PREFIXES };
    BucketRange { prefixes }.touched().into()
}

#[derive(Serialize, Deserialize)]
pub(super) struct CellIndex {
    /// The prefixes of a cell. It is a power of two.
    width: u32,
    /// The first prefix of each cell that has rows, in order, with the position after its last row.
    cells: Vec<(u32, u32)>,
}

impl CellIndex {
    /// All rows have the prefix 0.
    pub fn single(rows: usize) -> Self {
        Self { width: 1, cells: vec![(0, rows as u32)] }
    }

    /// A stable counting sort of rows with these `prefixes`, which all lie `within` some whole buckets.
    /// Cells are no wider than `step`, if they may be. Returns the index, and the rows' positions in order.
    pub fn sort(prefixes: &[u32], within: Range<u32>, step: u32) -> (Self, Vec<u32>) {
        let narrowest = within.len().div_ceil(MOST_CELLS).next_power_of_two() as u32;
        let filled =
            (within.len() * ROWS_A_NARROW_CELL / prefixes.len().max(1)).next_power_of_two();
        let width = step.min(filled as u32).max(narrowest).min(PREFIXES_A_BUCKET);
        let (first, shift) = (within.start, width.ilog2());
        let cell_of = |prefix: u32| ((prefix - first) >> shift) as usize;
        let next = &mut vec![0u32; cell_of(within.end)][..];
        prefixes.iter().for_each(|&prefix| next[cell_of(prefix)] += 1);
        let (mut cells, mut end) = (Vec::new(), 0);
        for (cell, slot) in (0..).zip(&mut *next).filter(|(_, count)| **count > 0) {
            end += std::mem::replace(slot, end);
            cells.push((first + cell * width, end));
        }
        cells.shrink_to_fit();
        let mut order = vec![0; prefixes.len()];
        for (row, &prefix) in (0..).zip(prefixes) {
            let slot = &mut next[cell_of(prefix)];
            // Stores that miss the cache wait for each other, and prefetches do not.
            prefetch(&order, *slot as usize);
            order[*slot as usize] = row;
            *slot += 1;
        }
        (Self { width, cells }, order)
    }

    /// Of rows in this order, whose only key is in this `column`.
    pub fn bucketing(&self, column: Option<usize>) -> Option<Bucketing> {
        column.map(|column| Bucketing { column, cell_bits: self.width.ilog2() as u8 })
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.cells.as_slice())
    }

    /// The first prefix and the rows of each cell.
    pub fn iter(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        self.cells.iter().scan(0, |start, &(prefix, end)| {
            Some((prefix, std::mem::replace(start, end as usize)..end as usize))
        })
    }

    /// From the start of the first cell to the end of the last.
    pub fn prefixes(&self) -> Range<u32> {
        let (first, last) = (self.cells.first(), self.cells.last());
        first.map_or(0, |first| first.0)..last.map_or(0, |last| last.0 + self.width)
    }

    /// The first prefix of the cell that has `row`.
    pub fn prefix_at(&self, row: usize) -> u32 {
        self.cells[self.cell_at(row)].0
    }

    fn cell_at(&self, row: usize) -> usize {
        self.cells.partition_point(|&(_, end)| end as usize <= row)
    }

    /// The rows of the cells that begin below `prefix`.
    pub fn rows_below(&self, prefix: u32) -> usize {
        self.cells[..self.cells_below(prefix)].last().map_or(0, |&(_, end)| end as usize)
    }

    /// A reader visits each run once, so each step of a binary search would miss the cache. Hashes are even,
    /// and the search begins around a guess.
    fn cells_below(&self, prefix: u32) -> usize {
        let (cells, all, is_below) =
            (&self.cells, self.prefixes(), |it: &(u32, u32)| it.0 < prefix);
        let share = u64::from(prefix.clamp(all.start, all.end) - all.start) * cells.len() as u64;
        let guess = (share / all.len().max(1) as u64) as usize;
        let mut near =
            guess.saturating_sub(GUESSED_WITHIN)..cells.len().min(guess + GUESSED_WITHIN);
        if near.start > 0 && !is_below(&cells[near.start - 1]) {
            near = 0..near.start;
        } else if cells.get(near.end).is_some_and(is_below) {
            near = near.end..cells.len();
        }
        near.start + cells[near].partition_point(is_below)
    }

    /// The rows of the cells that have any of the `wanted` prefixes, and of those that have no others.
    pub fn locate(&self, wanted: &Range<u32>) -> (Range<usize>, Range<usize>) {
        if wanted.is_empty() {
            return (0..0, 0..0);
        }
        let around = |prefix: u32| match (self.rows_below(prefix), prefix % self.width) {
            (rows, 0) => rows..rows,
            (rows, inside) => self.rows_below(prefix - inside)..rows,
        };
        let (first, last) = (around(wanted.start), around(wanted.end));
        (first.start..last.end, first.end..last.start.max(first.end))
    }

    /// `rows` must not be empty.
    pub fn slice(&self, rows: &Range<usize>) -> Self {
        let cells = self.cells[self.cell_at(rows.start)..=self.cell_at(rows.end - 1)].iter();
        let clip = |end: u32| end.min(rows.end as u32) - rows.start as u32;
        Self { width: self.width, cells: cells.map(|&(prefix, end)| (prefix, clip(end))).collect() }
    }
}
