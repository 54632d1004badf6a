//! Makes one long run of several short ones, a segment at a time.
//!
//! ```text
//!   short runs   a b c d   a b c d   a b c d      each has all buckets, or all keys
//!   segments     a a a   b b b   c c c   d d d    each has a few, and follows the one before
//! ```
//!
//! A reader visits every run, and on disk reads at least a block of each, so runs should be long. But
//! putting a long run in order at once takes large allocations, and misses the cache at every row.
//! A segment is a small [`Run`] of its own, so this does neither.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use pivotwell_protocol::{BUCKETS, BucketRange, PREFIXES_A_BUCKET, SortBoundary, prefix_of};
use pivotwell_runtime::bucket_hash::hash_to_buckets;

use super::flat;
use super::index::CellIndex;
use super::keys::{KeyOrder, Samples};
use super::packed::Stretch;
use super::packer::Packer;
use super::run::Run;
use super::size::Limit;
use super::store::StoredOutput;
use super::unpack::unpack;

/// In unpacked bytes.
const SEGMENT: Limit = Limit { rows: 64 << 10, bytes: 1 << 20 };
/// The memory that making a segment takes: its rows, their order, and their copy in that order.
pub(super) const WORKSPACE_BYTES: usize = 4 * SEGMENT.bytes;

/// Buckets are divided no further, so that the index takes at most half a byte a row.
const FEWEST_ROWS_A_CELL: usize = 16;

/// Yields the segments in order. A single run is yielded as it is.
pub(super) struct Interleaver<'a> {
    output: &'a StoredOutput,
    inputs: Vec<Input>,
    packer: Packer,
}

/// A short run, and those of its rows that are in no segment yet.
struct Input {
    run: Arc<Run>,
    rest: Stretch,
}

impl Input {
    fn rows_below(&self, bucket: u16) -> usize {
        self.run
            .index
            .rows_below(BucketRange::of(bucket).prefixes.start)
            .saturating_sub(self.rest.rows.start)
    }

    fn rows_within(&self, limit: Limit) -> usize {
        limit.fit(self.rest.rows.len(), |rows| self.rest.unpacked_bytes(rows)).0
    }
}

impl<'a> Interleaver<'a> {
    pub fn new(runs: Vec<Arc<Run>>, output: &'a StoredOutput) -> Self {
        let inputs = runs.into_iter().map(|run| Input { rest: run.all_rows(), run }).collect();
        Self { output, inputs, packer: Packer::new(output.stored.clone(), output.order.is_some()) }
    }

    /// As many whole buckets as fit, or else a part of one.
    fn by_buckets(&mut self) -> Result<Run> {
        let fits = |end| {
            let counts = self.inputs.iter().map(|input| (input, input.rows_below(end)));
            let bytes = counts.clone().map(|(input, rows)| input.rest.unpacked_bytes(rows));
            counts.map(|it| it.1).sum::<usize>() <= SEGMENT.rows
                && bytes.sum::<usize>() <= SEGMENT.bytes
        };
        let firsts = self.inputs.iter().map(|it| it.run.index.prefix_at(it.rest.rows.start));
        let start = (firsts.min().unwrap_or_default() / PREFIXES_A_BUCKET) as u16;
        let (mut end, mut too_far) = (start, BUCKETS + 1);
        while end + 1 < too_far {
            let middle = u16::midpoint(end, too_far);
            *(if fits(middle) { &mut end } else { &mut too_far }) = middle;
        }
        let mut counts: Vec<_> = self.inputs.iter().map(|input| input.rows_below(end)).collect();
        if end == start {
            end += 1;
            let each = self.share_of_a_segment();
            let part = |input: &Input| input.rows_below(end).min(input.rows_within(each));
            counts = self.inputs.iter().map(part).collect();
            self.trim_wide_rows(&mut counts);
        }
        let (rows, mut hashes) = (self.gather(&counts)?, Vec::new());
        hash_to_buckets(rows.project(&self.output.keys)?.columns(), rows.num_rows(), &mut hashes)?;
        let prefixes: Vec<_> = hashes.into_iter().map(prefix_of).collect();
        drop(rows);
        let within = BucketRange::from(start..end).prefixes;
        let filled = (within.len() * FEWEST_ROWS_A_CELL / prefixes.len()).next_power_of_two();
        let (index, order) =
            CellIndex::sort(&prefixes, within, self.output.step.max(filled as u32));
        Ok(Run {
            rows: self.packer.pack(Some(order), index.bucketing(self.output.bucketed_key))?,
            index,
        })
    }

    /// Each input offers its share of a segment, and the lowest last key among those ends it.
    fn by_keys(&mut self, order: &KeyOrder) -> Result<Run> {
        let (each, mut offers) = (self.share_of_a_segment(), Vec::new());
        for input in &self.inputs {
            let (rows, count) = (input.run.rows.to_plain()?, input.rows_within(each));
            offers.push(rows.slice(input.rest.rows.start, count));
        }
        let mut bound = order.key_at(&offers[0], offers[0].num_rows() - 1)?;
        let mut lowest = 0;
        for (position, offer) in offers.iter().enumerate().skip(1) {
            let last = order.key_at(offer, offer.num_rows() - 1)?;
            if last < bound {
                (bound, lowest) = (last, position);
            }
        }
        // Rows that tie with the bound come too, but for a lone one, which may be as wide as a segment.
        let beyond = SortBoundary([&bound.0[..], &[0]].concat());
        let below = offers.iter().map(|offer| {
            order.rows_below(offer, if offer.num_rows() > 1 { &beyond } else { &bound })
        });
        let mut counts = below.collect::<Result<Vec<_>, _>>()?;
        counts[lowest] = offers[lowest].num_rows();
        self.gather(&counts)?;
        let sorted = order.sort(&self.packer, &mut Samples::default())?;
        Ok(Run {
            index: CellIndex::single(sorted.len()),
            rows: self.packer.pack(Some(sorted), None)?,
        })
    }

    fn share_of_a_segment(&self) -> Limit {
        let inputs = self.inputs.len();
        Limit { rows: SEGMENT.rows.div_ceil(inputs), bytes: SEGMENT.bytes / inputs }
    }

    /// A share has at least one row, however wide. Leaves out the shares after the segment is full.
    fn trim_wide_rows(&self, counts: &mut [usize]) {
        let mut bytes = 0;
        for (input, count) in self.inputs.iter().zip(counts) {
            *count *= usize::from(bytes < SEGMENT.bytes);
            bytes += input.rest.unpacked_bytes(*count);
        }
    }

    /// Moves so many rows of each input to the packer, and returns them.
    fn gather(&mut self, counts: &[usize]) -> Result<RecordBatch> {
        let taken = self.inputs.iter_mut().zip(counts).filter(|it| *it.1 > 0);
        let taken: Vec<_> = taken.map(|(input, &count)| input.rest.split_to(count)).collect();
        self.inputs.retain(|input| !input.rest.rows.is_empty());
        let stored = &self.output.stored;
        let schema =
            if self.output.order.is_some() { stored } else { &flat::viewed_schema(stored) };
        let rows = unpack(&taken, schema)?;
        self.packer.push(rows.columns().iter(), rows.num_rows())?;
        Ok(rows)
    }
}

impl Iterator for Interleaver<'_> {
    type Item = Result<Arc<Run>>;

    fn next(&mut self) -> Option<Self::Item> {
        let segment = match (&self.inputs[..], &self.output.order) {
            ([], _) => return None,
            ([only], _) if only.rest.rows.start == 0 => return Some(Ok(self.inputs.pop()?.run)),
            (_, Some(order)) => self.by_keys(order),
            (_, None) => self.by_buckets(),
        };
        Some(segment.map(Arc::new))
    }
}
