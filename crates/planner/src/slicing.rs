//! Cuts a pipeline's source into slices: enough to keep every slot busy, and none too small to be
//! worth its messages. The sizes are true ones, so a plan never fixes a width beforehand.

mod cutter;
mod divide;
mod scan;
mod shuffle;
mod sizing;
mod strays;
mod stripes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use pivotwell_protocol::{
    ALL_BUCKETS, Blocks, BucketRange, Bytes, Fragment, Layout, Piece, Selection, Size, Slice,
    Stripe, WorkerId,
};
use pivotwell_snapshot::Positions;

pub use self::cutter::{CutLimits, Cutter};
pub use self::sizing::STRETCH_TO_ONE_WAVE;
use self::sizing::{Sizing, shortest_in_a_crowd};
use crate::cost::{self, Costs, LARGEST_TASK, SMALLEST_TASK};
use crate::estimates::Estimates;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::Origin;
use crate::query::Filing;
use crate::relay::Grid;
use crate::stage::{Launched, PlannedSlice};

/// Slices for each slot. More even out the end of a stage, but each slice of a shuffle calls on
/// every worker.
const SHUFFLE_WAVES: usize = 3;
/// The most of its inputs that one task should have to hold.
const LARGEST_BUCKET_SLICE: Bytes = Bytes::mib(24);
/// A slice of an answer lies whole on its worker, and then on the coordinator.
const LARGEST_PAGE: Bytes = Bytes::mib(64);
/// Slices take the coordinator's memory. So a query may be only so many slices
/// ahead of those that it has committed, and more in a large cluster.
const SLICES_AHEAD: usize = 131_072;
const SLICES_AHEAD_A_SLOT: usize = 32;
/// One that finds so many queries running gets half of that, and one that finds twice as many a third.
const QUERIES_THAT_HALVE: usize = 4;
const FEWEST_ALLOWED: usize = 16;
/// A result slice is held back until it is complete, so these are cut finer.
const RESULT_WORK_FACTOR: f64 = 4.0;
/// Small files are slow to write and to scan, so slices that become files are this much larger.
const FILE_WORK: Range<f64> = 20.0 * SMALLEST_TASK..8.0 * LARGEST_TASK;
const FILE_WAVES: usize = 2;
/// A write that would make more files makes them larger, by the square root of the excess, and by so much
/// at most. That gives about 100 MB for a terabyte, and 500 MB from 30 TB on.
const FILES_BEFORE_GROWTH: f64 = 2048.0;
const MOST_FILE_GROWTH: f64 = 24.0;
/// Files grow only while each slot still writes so many, so that all end together.
const WAVES_OF_GROWN_FILES: f64 = 8.0;
pub const MOST_SLICES_FOR_FAN_OUT: usize = 50_000;
/// Up to this many workers each get a slice for what they hold, however little that is.
const MOST_SLICES_FOR_LOCALITY: usize = 16;
const SHARES: u32 = 4096;
/// In the steps of [`Effort`](crate::effort::Effort).
const STEPS_TO_LIST_AN_OUTPUT: usize = 3;
/// A slice costs the planner as much as it does to list so many outputs, so that is always afforded.
const OUTPUTS_LISTED_A_SLICE: usize = 4;

/// A slice, in the planner's terms.
#[derive(Clone, Debug)]
pub struct Portion {
    pub read: Positions,
    /// It covers these too, but no row of them can pass.
    pub skipped: Positions,
    pub blocks: Vec<Blocks>,
    pub buckets: BucketRange,
    pub near: Option<WorkerId>,
    pub stripe: Option<Stripe>,
    /// Before any filter.
    pub rows: f64,
}

pub struct Slicer<'a> {
    pub estimates: &'a Estimates,
    pub costs: &'a Costs,
    pub pipeline: &'a Pipeline,
    pub fragment: &'a Fragment,
    /// Cut into at least this many, however small they get.
    pub at_least: usize,
    /// But into no more than this many at once, or than the source has outputs or memory for.
    pub at_most: usize,
    /// Set by chaos, to have even a small scan cut on demand, and a small shuffle inside its buckets.
    pub forced_limits: Option<CutLimits>,
}

impl Portion {
    pub fn of_positions(read: Positions) -> Self {
        let (rows, (skipped, blocks, near)) = (read.len() as f64, Default::default());
        Self { read, skipped, blocks, buckets: ALL_BUCKETS, near, stripe: None, rows }
    }

    fn of_blocks(blocks: Vec<Blocks>, buckets: BucketRange, estimates: &Estimates) -> Self {
        let rows = estimates.parts_size(&blocks).rows.0 as f64;
        Self { blocks, buckets, rows, ..Self::of_positions(Positions::default()) }
    }

    /// The positions that it reads or skips.
    pub fn covered(&self) -> impl Iterator<Item = Range<u64>> {
        self.read.ranges().chain(self.skipped.ranges())
    }

    pub fn planned(&self) -> PlannedSlice {
        let pieces = self.blocks.iter().cloned().map(Piece::Blocks).collect();
        PlannedSlice {
            slice: Slice::new(pieces, self.buckets.clone()),
            positions: self.read.clone(),
            near: self.near,
            rows: self.rows - self.skipped.len() as f64,
        }
    }
}

impl Slicer<'_> {
    /// At least one slice, even of an empty source. Of a long scan, also what cuts the others.
    pub fn cut(&self) -> (Vec<Portion>, Option<Cutter>) {
        let parts = match &self.pipeline.source.origin {
            Origin::Table(scan) => return self.cut_scan(scan),
            Origin::Sealed { parts, .. } => parts,
        };
        let mut portions = match self.pipeline.cut {
            Cut::Whole => vec![Portion::of_blocks(parts.clone(), ALL_BUCKETS, self.estimates)],
            Cut::Anywhere | Cut::Rows => {
                self.where_they_lie(parts, ALL_BUCKETS, self.count(0.0, SHUFFLE_WAVES))
            }
            Cut::Buckets => self.by_buckets(parts),
            Cut::HotBuckets => self.within_buckets(parts),
            Cut::Keys => self.by_keys(parts),
        };
        if portions.is_empty() {
            portions.push(Portion::of_positions(Positions::default()));
        }
        (portions, None)
    }

    /// The pipeline's work, with the writing of its output.
    fn work(&self) -> f64 {
        let Pipeline { input_rows, work, flow, .. } = self.pipeline;
        let writing = cost::write(*flow, self.estimates.width(&self.fragment.sink.columns));
        input_rows * (work + self.output_factor() * writing)
    }

    fn output_factor(&self) -> f64 {
        if self.fragment.sink.layout == Layout::Result { RESULT_WORK_FACTOR } else { 1.0 }
    }

    /// Set if the slices become files.
    fn filing(&self) -> Option<Filing> {
        self.estimates.filing.filter(|_| self.fragment.sink.layout == Layout::Result)
    }

    /// By what factor the slices are larger than usual. Every coordinator keeps a record of each file.
    fn file_growth(&self) -> f64 {
        let files = self.filing().map_or(0.0, |_| self.work() / FILE_WORK.end);
        let even = files / (WAVES_OF_GROWN_FILES * self.costs.slots() as f64);
        (files / FILES_BEFORE_GROWTH).sqrt().min(even).clamp(1.0, MOST_FILE_GROWTH)
    }

    /// How many slices the pipeline's work, and `extra` besides, is worth.
    fn count(&self, extra: f64, waves: usize) -> usize {
        let (work, factor) = (extra + self.work(), self.output_factor());
        // An estimate of fan-out may be far off, so it can only add so many until it was counted.
        let slots = self.costs.slots();
        let counted = factor * self.pipeline.source.fan_out.unwrap_or(0.0) / LARGEST_TASK;
        let guessed = (counted as usize).min(MOST_SLICES_FOR_FAN_OUT).max(slots * 8);
        let certain = extra + cost::scan(self.pipeline.input_rows, 100.0);
        let (task, waves) = match self.filing() {
            Some(Filing::OneFile) => return 1,
            Some(Filing::AFileASlice | Filing::Stored) => {
                (FILE_WORK.start..FILE_WORK.end * self.file_growth(), FILE_WAVES)
            }
            None => (SMALLEST_TASK..LARGEST_TASK, waves),
        };
        let long = (work / task.end).min((certain / task.end).max(guessed as f64));
        let count = ((work / task.start) as usize).min((slots * waves).max(long as usize));
        let at_least = self.at_least.max(self.fewest_pages(self.pipeline.input_rows));
        let most = self.costs.widest(work).min(self.most_in_a_crowd(work / 1e9));
        count.min(most).max(at_least).min(self.at_most).max(1)
    }

    /// How many slices so many `seconds` of work may have beside the other queries. The estimate may be far
    /// too low, so each worker still gets one. Pages and files go by their sizes.
    fn most_in_a_crowd(&self, seconds: f64) -> usize {
        let shortest = shortest_in_a_crowd(seconds, self.costs.capacity);
        match shortest > 0.0 && self.fragment.sink.layout != Layout::Result {
            true => {
                ((seconds / shortest) as usize).max(self.costs.capacity.workers as usize).max(1)
            }
            false => usize::MAX,
        }
    }

    /// How many slices an answer from so many input `rows` needs for its size. Fan-out is left out, since
    /// it is cut for once it has been counted.
    fn fewest_pages(&self, rows: f64) -> usize {
        let sink = &self.fragment.sink;
        if sink.layout != Layout::Result || self.estimates.filing.is_some() {
            return 0;
        }
        let bytes = rows * self.pipeline.flow.min(1.0) * self.estimates.width(&sink.columns);
        (bytes / LARGEST_PAGE.0 as f64) as usize
    }

    /// Slices that each read the outputs of one worker, unless far more workers hold them than there
    /// should be slices, or there is no fuel to list them.
    fn where_they_lie(&self, parts: &[Blocks], buckets: BucketRange, count: usize) -> Vec<Portion> {
        let target = (weight(self.estimates.parts_size(parts)) / count as f64).max(1.0);
        let of_blocks = |blocks| Portion::of_blocks(blocks, buckets.clone(), self.estimates);
        // Each of a thousand hot buckets may lie in every output, and they cannot all list them.
        let outputs: usize = parts.iter().map(|part| part.outputs.len()).sum();
        let is_affordable = outputs <= OUTPUTS_LISTED_A_SLICE * count
            || self.estimates.effort.has_fuel_for(STEPS_TO_LIST_AN_OUTPUT * outputs);
        if buckets != ALL_BUCKETS && !is_affordable {
            let units = by_position(self.estimates, parts, target);
            return spread(pack(units.into_iter(), target).into_iter().map(of_blocks).collect());
        }
        let held = by_holder(self.estimates, parts, target);
        if count == 1 && held.len() > 1 {
            return vec![of_blocks(parts.to_vec())];
        }
        if held.len() > MOST_SLICES_FOR_LOCALITY.max(2 * count) {
            // A slice reads within one row of the grid, where its worker has connections anyway.
            let workers = self.costs.capacity.workers as usize;
            let grid = Grid::new(self.estimates, parts.iter(), workers);
            let mut rows = BTreeMap::<_, Vec<_>>::new();
            for (holder, units) in held {
                let units = units.into_iter().map(|(weight, it)| (weight, (holder, it)));
                rows.entry(grid.row_of(holder)).or_default().extend(units);
            }
            let slices = rows.into_values().flat_map(|units| pack(units.into_iter(), target));
            let portion = |(number, units): (usize, Vec<_>)| {
                let (holders, blocks): (Vec<_>, _) = units.into_iter().unzip();
                Portion { near: Some(holders[number % holders.len()]), ..of_blocks(blocks) }
            };
            return spread(slices.enumerate().map(portion).collect());
        }
        let slices = held.into_iter().flat_map(|(holder, units)| {
            pack(units.into_iter(), target).into_iter().map(move |blocks| (holder, blocks))
        });
        let portion = |(holder, blocks)| Portion { near: Some(holder), ..of_blocks(blocks) };
        spread(slices.map(portion).collect())
    }

    fn by_keys(&self, parts: &[Blocks]) -> Vec<Portion> {
        let of_blocks = |blocks| Portion::of_blocks(blocks, ALL_BUCKETS, self.estimates);
        // The ranges of a divided window have been cut already.
        if let [Blocks { selection: Selection::Keys { .. }, .. }, ..] = parts {
            return parts.iter().map(|range| of_blocks(vec![range.clone()])).collect();
        }
        let ranges = key_ranges(self.estimates, parts, self.count(0.0, SHUFFLE_WAVES));
        let rows = self.estimates.parts_size(parts).rows.0 as f64 / ranges.len() as f64;
        let portion = |selection: Selection| {
            let blocks =
                parts.iter().map(|it| Blocks { selection: selection.clone(), ..it.clone() });
            Portion { rows, ..of_blocks(blocks.collect()) }
        };
        ranges.into_iter().map(portion).collect()
    }
}

/// About `count` even ranges that cover the sorted `parts`, or more if those would be too large to hold.
pub fn key_ranges(estimates: &Estimates, parts: &[Blocks], count: usize) -> Vec<Selection> {
    let size = estimates.parts_size(parts);
    let count = count.max((size.bytes.0 / LARGEST_BUCKET_SLICE.0) as usize);
    let mut samples: Vec<_> =
        parts.iter().flat_map(|part| &estimates.exchange(part.exchange).samples).collect();
    // Each exchange has its own in order, which a stable sort only merges.
    samples.sort_by(|a, b| a.0.cmp(b.0));
    estimates.effort.burn(samples.len() / 4);
    let rows = size.rows.0 as f64 / count as f64;
    let runs = pack(samples.into_iter().map(|(key, weight)| (*weight, key)), rows.max(1.0));
    let mut bounds: Vec<_> = runs.iter().skip(1).map(|run| Some(run[0].clone())).collect();
    bounds.dedup();
    let starts = [None].into_iter().chain(bounds.clone());
    starts
        .zip(bounds.into_iter().chain([None]))
        .map(|(from, to)| Selection::Keys { from, to })
        .collect()
}

/// How many slices a query's next stage may have: half of the room that its `stages` have left.
pub fn room_for_slices(stages: &[Launched], costs: &Costs) -> usize {
    let crowding = QUERIES_THAT_HALVE + costs.capacity.queries as usize;
    let share =
        (SLICES_AHEAD + SLICES_AHEAD_A_SLOT * costs.slots()) * QUERIES_THAT_HALVE / crowding;
    let (earned, taken) = stages.iter().fold((0, 0), |sums, stage| {
        (sums.0 + stage.slices_committed(), sums.1 + stage.slices_underway())
    });
    ((share + earned).saturating_sub(taken).min(share) / 2).max(FEWEST_ALLOWED)
}

fn weight(size: Size) -> f64 {
    size.bytes.0.max(size.rows.0) as f64
}

/// The outputs in `parts` that can have rows, with their weights. Those far above `largest` are divided.
pub fn by_holder(
    estimates: &Estimates,
    parts: &[Blocks],
    largest: f64,
) -> BTreeMap<WorkerId, Vec<(f64, Blocks)>> {
    let mut held: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for part in parts {
        estimates.effort.burn(STEPS_TO_LIST_AN_OUTPUT * part.outputs.len());
        let exchange = estimates.exchange(part.exchange);
        let outputs = part.outputs.clone().map(|at| (at, &exchange.outputs[at as usize]));
        for (position, output) in outputs.filter(|(_, output)| exchange.must_read(output)) {
            let blocks = Blocks { outputs: position..position + 1, ..part.clone() };
            let size = exchange.size_of(&blocks);
            let ways = ((weight(size) / largest).round() as u64).clamp(1, size.rows.0.max(1));
            let pieces = split(estimates, blocks, size, ways);
            let each = weight(size) / pieces.len() as f64;
            held.entry(output.holder).or_default().extend(pieces.into_iter().map(|it| (each, it)));
        }
    }
    held
}

/// `parts` as ranges of outputs that each weigh about `target`, with their weights. This takes steps
/// for each range, and none for each output.
fn by_position(estimates: &Estimates, parts: &[Blocks], target: f64) -> Vec<(f64, Blocks)> {
    let (mut units, mut pending) = (Vec::new(), Vec::from_iter(parts.iter().rev().cloned()));
    while let Some(blocks) = pending.pop() {
        let size = estimates.parts_size(std::slice::from_ref(&blocks));
        let ways = ((weight(size) / target).round() as u64).clamp(1, size.rows.0.max(1));
        if ways > 1 && blocks.outputs.len() > 1 {
            let Range { start, end } = blocks.outputs;
            let ranges = Vec::from_iter(divide(start.into()..end.into(), ways));
            let ranges = ranges.into_iter().rev().map(|it| it.start as u32..it.end as u32);
            pending.extend(ranges.map(|outputs| Blocks { outputs, ..blocks.clone() }));
        } else {
            let pieces = split(estimates, blocks, size, ways);
            let each = weight(size) / pieces.len() as f64;
            units.extend(pieces.into_iter().map(|it| (each, it)));
        }
    }
    units
}

/// Divides one output by bucket where that is even, and else by the content of whole rows. Partial
/// groups are only ever divided by bucket: made again, their states would fall into other shares.
fn split(estimates: &Estimates, blocks: Blocks, size: Size, ways: u64) -> Vec<Blocks> {
    if ways == 1 {
        return vec![blocks];
    }
    let own = blocks.selection.buckets();
    let buckets = own.touched();
    let hot = estimates.hot_buckets(std::slice::from_ref(&blocks));
    let even =
        buckets.len() as u64 >= ways && hot.values().all(|hot| hot.rows.0 * ways <= size.rows.0);
    let is_partial = estimates.exchange(blocks.exchange).is_partial;
    let by_shares = |all: Range<u32>| {
        let parts = divide(all.start.into()..all.end.into(), ways);
        parts.map(|part| Selection::Shares {
            buckets: own.clone(),
            shares: part.start as u32..part.end as u32,
            of: SHARES,
        })
    };
    let selections: Vec<_> = match &blocks.selection {
        Selection::Shares { shares, .. } => by_shares(shares.clone()).collect(),
        _ if even || is_partial => divide(buckets.start.into()..buckets.end.into(), ways)
            .filter_map(|part| own.overlap(&(part.start as u16..part.end as u16).into()))
            .map(Selection::Buckets)
            .collect(),
        _ => by_shares(0..SHARES).collect(),
    };
    selections.into_iter().map(|selection| Blocks { selection, ..blocks.clone() }).collect()
}

/// Up to `ways` ranges of about the same length that cover `range`.
pub fn divide(range: Range<u64>, ways: u64) -> impl Iterator<Item = Range<u64>> {
    let at = move |way: u64| {
        range.start
            + (u128::from(range.end - range.start) * u128::from(way) / u128::from(ways)) as u64
    };
    (0..ways).map(move |way| at(way)..at(way + 1)).filter(|part| !part.is_empty())
}

/// Groups neighbours so that each group weighs about `target`. No group is empty.
pub fn pack<T>(units: impl Iterator<Item = (f64, T)>, target: f64) -> Vec<Vec<T>> {
    let mut groups: Vec<Vec<T>> = Vec::new();
    let mut filled = 0.0;
    for (weight, unit) in units {
        match groups.last_mut() {
            Some(group) if filled + weight / 2.0 <= target || weight == 0.0 => group.push(unit),
            _ => {
                groups.push(vec![unit]);
                filled = 0.0;
            }
        }
        filled += weight;
    }
    groups
}

/// Reorders slices so that every prefix is spread over the whole source, and so is a fair sample.
fn spread(portions: Vec<Portion>) -> Vec<Portion> {
    let mut numbered: Vec<_> = portions.into_iter().enumerate().collect();
    numbered.sort_by_key(|(position, _)| position.reverse_bits());
    numbered.into_iter().map(|(_, portion)| portion).collect()
}
