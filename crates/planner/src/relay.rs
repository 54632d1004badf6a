//! Relays: stages that only copy rows or merge states, so that many readers need not each call many holders.
//!
//! ```text
//!   a shuffle of small blocks                 a broadcast from many holders
//!
//!   h h h h h h h h h   holders               h h h h h h h h h   holders
//!   \_|_/ \_|_/ \_|_/                         \_|_/ \_|_/ \_|_/
//!    a b   a b   a b    relays                  r     r     r     relays
//!   each reader calls the a's or the b's      readers pass those on, along their routes
//! ```
//!
//! The plan knows nothing of them. They are put before a stage as it is handed to the scheduler, and
//! the stage then names their outputs in place of the blocks that they copy. Whatever it leaves
//! undone is planned again from those blocks. A relay's output has its place before it is written,
//! and is recomputed like any other.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    ALL_BUCKETS, Aggregate, Blocks, BucketRange, ColumnId, ExchangeId, Fragment, Layout, Operator,
    Piece, Selection, Sink, Size, Slice, Source, StageId, Step, most_peers,
};

use crate::estimates::in_buckets;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::Origin;
use crate::planner::Planner;
use crate::slicing::{by_holder, divide, pack};
use crate::stage::{PlannedSlice, Stage};

/// Times here are counted in calls. One takes as long as it takes to move this much.
const BYTES_OF_A_CALL: f64 = 65_536.0;
/// What it costs to wait for one more stage.
const CALLS_OF_A_STAGE: f64 = 8.0;
/// A relay must promise this gain, since it is sure to add work.
const GAIN: f64 = 2.0;
/// So few workers may as well all call each other.
const FEW_WORKERS: usize = 16;
/// Fewer bytes of states are merged by one task sooner than by a tree of them.
const BYTES_WORTH_A_TREE: f64 = 128.0 * BYTES_OF_A_CALL;
/// Clear of the stages that the plan has, and of the scheduler's own.
const FIRST_STAGE: u32 = 1 << 30;

/// How some blocks lie.
struct Held {
    holders: f64,
    bytes: f64,
}

impl Planner {
    /// Whether workers pass a broadcast of `exchange` on, along their [`Route`](pivotwell_protocol::Route)s.
    pub fn spreads(&self, exchange: ExchangeId) -> bool {
        self.costs.capacity.workers as usize > FEW_WORKERS
            || self.chaos.is_some() && exchange.0 % 3 != 2
    }

    /// Launches the relays that pay for `stage`, and has it read from them.
    pub(crate) fn relay_inputs(&mut self, stage: &mut Stage, pipeline: &Pipeline) {
        let forced = self.chaos.as_ref().is_some_and(|chaos| chaos.relays(stage.id));
        let workers = self.costs.capacity.workers as usize;
        if workers <= FEW_WORKERS && !forced {
            return;
        }
        let buckets: Vec<_> = stage.slices.iter().map(|it| it.slice.buckets.clone()).collect();
        let fragment = Arc::make_mut(&mut stage.fragment);
        for step in &mut fragment.steps {
            let Step::Join(join) = step else { continue };
            for filter in join.build.in_place.iter_mut().flat_map(|it| &mut it.scan.runtime_filters)
            {
                let relayed = self.gather(&filter.side, &[filter.key], forced);
                filter.side = relayed.unwrap_or_else(|| filter.side.clone());
            }
            let (side, columns) = (&join.build.side, &join.build.columns);
            let relayed = match join.build.broadcast {
                Some(_) => self.gather(side, columns, forced),
                None => self.regroup(side, columns, &buckets, forced),
            };
            join.build.side = relayed.unwrap_or_else(|| side.clone());
        }
        match (&mut fragment.source, &pipeline.source.origin) {
            (Source::Scan(scan), _) => {
                for filter in &mut scan.runtime_filters {
                    let relayed = self.gather(&filter.side, &[filter.key], forced);
                    filter.side = relayed.unwrap_or_else(|| filter.side.clone());
                }
            }
            (Source::Exchange { columns }, Origin::Sealed { parts, .. }) => {
                let calls_all = match pipeline.cut {
                    Cut::Buckets => true,
                    // A relay would need second copies of what a lone such slice does not.
                    Cut::Whole | Cut::Anywhere => buckets.len() == 1 && stage.repeatable,
                    Cut::HotBuckets | Cut::Keys | Cut::Rows => false,
                };
                let relayed = calls_all.then(|| {
                    let merged = self.merge_states(parts, columns, fragment.steps.first(), forced);
                    merged.or_else(|| self.regroup(parts, columns, &buckets, forced))
                });
                let Some(relayed) = relayed.flatten() else { return };
                for planned in &mut stage.slices {
                    let buckets = planned.slice.buckets.clone();
                    let relayed = slice_of(in_buckets(&relayed, buckets.clone()), buckets);
                    *planned = PlannedSlice { rows: planned.rows, ..relayed };
                }
            }
            (Source::Exchange { .. }, Origin::Table(_)) | (Source::Lookup(_), _) => {}
        }
    }

    /// For tasks that each read some `buckets` of `parts`: a grid of relays, each of which merges one
    /// range of buckets from one group of holders.
    fn regroup(
        &mut self,
        parts: &[Blocks],
        columns: &[ColumnId],
        buckets: &[BucketRange],
        forced: bool,
    ) -> Option<Vec<Blocks>> {
        let Held { holders, bytes } = self.held(parts)?;
        let groups = holders.sqrt().ceil();
        let at_once = buckets.len().min(self.costs.slots()) as f64;
        let ranges = join_up(buckets, (at_once / groups).ceil() as u64);
        let waves = (buckets.len() as f64 / at_once).ceil();
        // The slices of a hot bucket all read the same relays.
        let rereads = (buckets.len() / join_up(buckets, buckets.len() as u64).len().max(1)) as f64;
        let copying = rereads * bytes / (groups * ranges.len() as f64) / BYTES_OF_A_CALL;
        let relayed = holders / groups + copying + CALLS_OF_A_STAGE + waves * groups;
        let too_many = holders as usize > most_peers(self.costs.capacity.worker_memory);
        if GAIN * relayed > waves * holders && !too_many && !forced {
            return None;
        }
        let keys = match self.estimates.parts_layout(parts) {
            _ if buckets.iter().all(|range| *range == ALL_BUCKETS) => Vec::new(),
            Some(Layout::Hashed(keys)) => keys.clone(),
            _ => return None,
        };
        let groups = self.stripes(parts, groups);
        let cells = ranges
            .iter()
            .flat_map(|range| groups.iter().map(|group| in_buckets(group, range.clone())));
        let exchange = self.relay(cells.collect(), columns, keys);
        let column = |(index, range): (usize, BucketRange)| Blocks {
            selection: Selection::Buckets(range),
            ..whole(exchange, index * groups.len()..(index + 1) * groups.len())
        };
        Some(ranges.into_iter().enumerate().map(column).collect())
    }

    /// For an aggregate without keys: each holder merges its own states, and then a few merge those.
    fn merge_states(
        &mut self,
        parts: &[Blocks],
        columns: &[ColumnId],
        reader: Option<&Step>,
        forced: bool,
    ) -> Option<Vec<Blocks>> {
        let Some(Step::Apply(Operator::FinalAggregate(aggregate))) = reader else { return None };
        let Aggregate { keys, sets, calls } = aggregate;
        let shrinks = keys.is_empty() && sets.is_none() && calls.iter().all(|it| it.is_bounded);
        if !shrinks || calls.is_empty() || self.held(parts)?.bytes < BYTES_WORTH_A_TREE && !forced {
            return None;
        }
        let held =
            by_holder(&self.estimates, parts, f64::MAX).into_iter().map(|(holder, units)| {
                let blocks = units.into_iter().map(|unit| unit.1).collect();
                PlannedSlice { near: Some(holder), ..slice_of(blocks, ALL_BUCKETS) }
            });
        let mut merge = |slices: Vec<PlannedSlice>| {
            let step = Step::Apply(Operator::PartialAggregate(aggregate.clone()));
            (slices.len(), self.launch_relay(slices, vec![step], columns, Vec::new()))
        };
        let (holders, exchange) = merge(held.collect());
        let groups = divide(0..holders as u64, holders.isqrt() as u64).map(|group| {
            slice_of(vec![whole(exchange, group.start as usize..group.end as usize)], ALL_BUCKETS)
        });
        let (count, exchange) = merge(groups.collect());
        Some(vec![whole(exchange, 0..count)])
    }

    /// For workers that each read all of `parts`: a few outputs, since each holder costs every worker a call.
    fn gather(
        &mut self,
        parts: &[Blocks],
        columns: &[ColumnId],
        forced: bool,
    ) -> Option<Vec<Blocks>> {
        self.regroup(parts, columns, &[ALL_BUCKETS], forced)
    }

    /// `None` if there is nothing that a relay could copy.
    fn held(&self, parts: &[Blocks]) -> Option<Held> {
        let held = by_holder(&self.estimates, parts, f64::MAX);
        let bytes = held.values().flatten().map(|unit| unit.0).reduce(|all, more| all + more)?;
        let by_keys = parts.iter().any(|part| matches!(part.selection, Selection::Keys { .. }));
        (!by_keys).then_some(Held { holders: held.len() as f64, bytes })
    }

    /// About `count` shares of `parts` that take equally long to fetch, each from few holders.
    fn stripes(&self, parts: &[Blocks], count: f64) -> Vec<Vec<Blocks>> {
        let bytes = self.estimates.parts_size(parts).bytes.0 as f64;
        let mut held = by_holder(&self.estimates, parts, (bytes / count).max(BYTES_OF_A_CALL));
        held.values_mut().for_each(|units| units[0].0 += BYTES_OF_A_CALL);
        let target = held.values().flatten().map(|unit| unit.0).sum::<f64>() / count;
        pack(held.into_values().flatten(), target)
    }

    /// Launches a stage whose outputs are `inputs`, in order, hashed by `keys`.
    fn relay(
        &mut self,
        inputs: Vec<Vec<Blocks>>,
        columns: &[ColumnId],
        keys: Vec<ColumnId>,
    ) -> ExchangeId {
        let slices = inputs.into_iter().map(|blocks| slice_of(blocks, ALL_BUCKETS)).collect();
        self.launch_relay(slices, Vec::new(), columns, keys)
    }

    fn launch_relay(
        &mut self,
        slices: Vec<PlannedSlice>,
        steps: Vec<Step>,
        columns: &[ColumnId],
        keys: Vec<ColumnId>,
    ) -> ExchangeId {
        let mut columns = columns.to_vec();
        for key in &keys {
            if !columns.contains(key) {
                columns.push(*key);
            }
        }
        self.hand_over_relay(slices, steps, [columns.clone(), columns], Layout::Hashed(keys))
    }

    pub(crate) fn hand_over_relay(
        &mut self,
        slices: Vec<PlannedSlice>,
        steps: Vec<Step>,
        [columns_read, columns]: [Vec<ColumnId>; 2],
        layout: Layout,
    ) -> ExchangeId {
        let exchange = self.estimates.add_exchange(layout.clone(), Size::default());
        let source = Source::Exchange { columns: columns_read };
        let sink = Sink { exchange, columns, layout, sketch: Vec::new() };
        self.hand_over(Stage {
            scan: None,
            build_tables: Default::default(),
            id: StageId(FIRST_STAGE + exchange.0),
            usual: Duration::ZERO,
            version: self.version,
            fragment: Arc::new(Fragment { source, steps, sink, multiways: Vec::new() }),
            slices,
            ordered: false,
            repeatable: true,
            steady_marks: false,
            owns_source: false,
            is_relay: true,
        });
        exchange
    }
}

pub fn whole(exchange: ExchangeId, outputs: Range<usize>) -> Blocks {
    let outputs = outputs.start as u32..outputs.end as u32;
    Blocks { exchange, outputs, selection: Selection::Buckets(ALL_BUCKETS) }
}

pub fn slice_of(blocks: Vec<Blocks>, buckets: BucketRange) -> PlannedSlice {
    let pieces = blocks.into_iter().map(Piece::Blocks).collect();
    PlannedSlice {
        slice: Slice { pieces, buckets },
        positions: Default::default(),
        near: None,
        rows: 1.0,
    }
}

/// Up to `count` ranges, each spanning some neighbours among `ranges`, which are equal or disjoint.
fn join_up(ranges: &[BucketRange], count: u64) -> Vec<BucketRange> {
    let mut ranges = Vec::from_iter(ranges.iter().map(|range| &range.prefixes));
    ranges.sort_by_key(|range| range.start);
    ranges.dedup();
    divide(0..ranges.len() as u64, count)
        .map(|run| ranges[run.start as usize].start..ranges[run.end as usize - 1].end)
        .map(|prefixes| BucketRange { prefixes })
        .collect()
}
