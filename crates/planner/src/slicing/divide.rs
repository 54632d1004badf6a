//! Divides a slice that has turned out too long, so that a fault costs only seconds of work, and a stage
//! ends evenly.
//!
//! A stage is cut by its rows and bytes, which say nothing of what its expressions cost. The scheduler
//! measures that, and asks for a waiting slice to be divided. The first part keeps the slice's number, and
//! the others join the stage. Together they cover exactly what the slice did, so this is no pivot.

use std::ops::Range;

use pivotwell_protocol::{BucketRange, Layout, Selection, StageId};
use pivotwell_snapshot::{FilePiece, FileTree, Positions};

use super::{Portion, by_position, divide, pack, weight};
use crate::estimates::{Estimates, in_buckets};
use crate::pipeline::Cut;
use crate::planner::{Command, Planner};
use crate::slicing::room_for_slices;
use crate::stage::Launched;

/// A part of fewer rows costs more to start than to run, or mostly decodes what its neighbours do.
const FEWEST_ROWS: f64 = 2048.0;
/// Parts of a range of buckets end at multiples of a step, of which each has at least so many.
const STEPS_A_PART: u64 = 4;

impl Launched {
    /// Whether its slices can be divided at all, and each part then has only its share of the work.
    fn is_divisible(&self, estimates: &Estimates) -> bool {
        let sink = &self.fragment.sink;
        let shares_tables = || {
            let follows = |id| {
                self.fetches.iter().any(|it| it.table.join == id && it.table.follows_the_slice())
            };
            self.joins().all(|join| {
                join.build.broadcast.is_some() || self.scan.is_some() && follows(join.id)
            })
        };
        // What reads a lone slice may rely on all rows having met there. Pages and limits go by slices.
        self.running
            && self.slices_in_all() > 1
            && matches!(sink.layout, Layout::Hashed(_) | Layout::Sorted(_))
            && estimates.exchange(sink.exchange).enough.is_none()
            && match self.cut {
                Cut::Buckets => true,
                Cut::Anywhere => shares_tables(),
                Cut::HotBuckets | Cut::Keys | Cut::Rows | Cut::Whole => false,
            }
    }
}

impl Planner {
    /// Whether the scheduler is to divide slices for no reason.
    pub fn divides_at_random(&self) -> bool {
        self.chaos.is_some()
    }

    /// Whether [`Self::divide`] would divide a slice that has not committed. It changes nothing. A stage
    /// that `is_relayed` reads other outputs than the planner's, so only its buckets can be divided.
    pub fn may_divide(&self, id: StageId, slice: usize, ways: usize, is_relayed: bool) -> bool {
        let parts = self.estimates.effort.free_of_charge(|| self.parts_of(id, slice, ways));
        parts.len() > 1 && (!is_relayed || parts[0].buckets != parts[1].buckets)
    }

    /// Divides a slice that has not committed, and has no attempt, into at most so many parts.
    pub fn divide(&mut self, id: StageId, slice: usize, ways: usize) -> Vec<Command> {
        let mut parts = self.estimates.effort.free_of_charge(|| self.parts_of(id, slice, ways));
        if parts.len() < 2 {
            return Vec::new();
        }
        let (stage, first) = (&mut self.stages[id.index()], parts.remove(0));
        let planned = first.planned();
        stage.forecast.shrink(slice, planned.rows);
        stage.portions[slice] = first;
        stage.straggler.take_if(|it| *it == slice);
        let parts = [planned].into_iter().chain(stage.add(parts)).collect();
        vec![Command::Divide { stage: id, slice, parts }]
    }

    fn parts_of(&self, id: StageId, slice: usize, ways: usize) -> Vec<Portion> {
        let Some(stage) = self.stages.get(id.index()) else { return Vec::new() };
        if self.is_looking_up() || !stage.is_divisible(&self.estimates) {
            return Vec::new();
        }
        let whole = &stage.portions[slice];
        let fewest_rows = if self.divides_at_random() { 1.0 } else { FEWEST_ROWS };
        let most = (whole.planned().rows / fewest_rows) as usize;
        let ways = ways.min(most).min(room_for_slices(&self.stages, &self.costs)) as u64;
        let has_keys = whole.blocks.iter().any(|it| matches!(it.selection, Selection::Keys { .. }));
        let mut parts = match stage.cut {
            _ if ways < 2 || has_keys => return Vec::new(),
            _ if whole.blocks.is_empty() => {
                whole.of_parts(self.divide_positions(stage, &whole.read, ways))
            }
            Cut::Buckets => whole.divide_buckets(ways, &self.estimates),
            _ => whole.divide_outputs(ways, &self.estimates),
        };
        // The sizes of parts are rounded, and the stage's rows must still add up.
        let rows = parts.iter().map(|part| part.rows).sum::<f64>().max(1.0);
        parts.iter_mut().for_each(|part| part.rows *= whole.rows / rows);
        parts
    }

    /// Parts that shared a row group would each decode it, and read its partners in a join in place. For such
    /// a join they also follow the order of the keys, so that strays stay with the rows that they lie among.
    fn divide_positions(&self, stage: &Launched, read: &Positions, ways: u64) -> Vec<Positions> {
        let table = stage.scan.map(|scan| self.estimates.scans[scan.0].table);
        let files = table.map(|table| self.estimates.tables[table.index()].files.files());
        let groups = files.map_or_else(Vec::new, |files| match stage.fetches.first() {
            Some(first) => row_groups(files, first.table.probe_order(files, read)),
            None => row_groups(files, read.ranges().collect()),
        });
        if stage.fetches.is_empty() && (groups.len() as u64) < ways {
            return read.split(divide(0..read.len(), ways).map(|it| it.end - it.start)).collect();
        }
        let (mut parts, mut before) = (vec![Vec::new(); ways as usize], 0);
        for group in groups {
            let rows = group.end - group.start;
            parts[((before + rows / 2) * ways / read.len()) as usize].push(group);
            before += rows;
        }
        parts.into_iter().filter(|it| !it.is_empty()).map(Positions::from_iter).collect()
    }
}

/// The positions in `ranges`, in that order, with a range for each row group.
fn row_groups(files: &FileTree, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let pieces = ranges.into_iter().flat_map(|range| files.pieces([range].into_iter()));
    let groups = pieces.flat_map(|FilePiece { entry, file_position: first, positions }| {
        let groups =
            entry.record.shape.row_groups_in(positions.start - first..positions.end - first);
        groups
            .map(move |it| positions.start.max(first + it.start)..positions.end.min(first + it.end))
    });
    groups.filter(|it| !it.is_empty()).collect()
}

impl Portion {
    fn of_parts(&self, parts: Vec<Positions>) -> Vec<Self> {
        let mut parts = Vec::from_iter(parts.into_iter().map(Self::of_positions));
        if let Some(first) = parts.first_mut() {
            first.skipped = Positions::clone(&self.skipped);
            first.rows += self.skipped.len() as f64;
        }
        parts
    }

    fn divide_buckets(&self, ways: u64, estimates: &Estimates) -> Vec<Self> {
        let own = &self.buckets.prefixes;
        let step = 1 << (own.len() as u64 / (ways * STEPS_A_PART)).max(1).ilog2();
        let steps = u64::from(own.start) / step..u64::from(own.end).div_ceil(step);
        let ranges = divide(steps, ways).filter_map(|steps| {
            let prefixes = (steps.start * step) as u32..(steps.end * step) as u32;
            self.buckets.overlap(&BucketRange { prefixes })
        });
        let part = |buckets: BucketRange| {
            Self::of_blocks(in_buckets(&self.blocks, buckets.clone()), buckets, estimates)
        };
        ranges.map(|buckets| Self { near: self.near, ..part(buckets) }).collect()
    }

    fn divide_outputs(&self, ways: u64, estimates: &Estimates) -> Vec<Self> {
        let target = (weight(estimates.parts_size(&self.blocks)) / ways as f64).max(1.0);
        let parts = pack(by_position(estimates, &self.blocks, target).into_iter(), target);
        let part = |blocks| Self::of_blocks(blocks, self.buckets.clone(), estimates);
        parts.into_iter().map(|blocks| Self { near: self.near, ..part(blocks) }).collect()
    }
}
