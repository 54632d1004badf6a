//! Relays: stages that only copy rows or merge states, so that many readers need not each call many holders.
//!
//! ```text
//!   a shuffle of small blocks             a broadcast
//!
//!   h h h h h h h h h   holders           h h h h h h h h h   holders
//!   \_|_/ \_|_/ \_|_/                     \_______/ \_____/
//!    a b   a b   a b    relays                1        2      stripes of even size
//!   each reader calls the a's or the b's     1 2   1 2   1 2  copies, a few readers each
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
    ALL_BUCKETS, Aggregate, Blocks, ColumnId, ExchangeId, Fragment, Layout, Operator, Piece,
    Selection, Sink, Size, Slice, Source, StageId, Step, most_peers,
};

use crate::estimates::in_buckets;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::Origin;
use crate::planner::Planner;
use crate::slicing::{by_holder, divide, pack};
use crate::stage::{PlannedSlice, Relay, Stage};

/// Times here are counted in calls. One takes as long as it takes to move this much.
const BYTES_OF_A_CALL: f64 = 65_536.0;
/// What it costs to wait for one more stage.
const CALLS_OF_A_STAGE: f64 = 8.0;
/// A relay must promise this gain, since it is sure to add work.
const GAIN: f64 = 2.0;
/// So few workers may as well all call each other.
const FEW_WORKERS: usize = 16;
const STRIPE_BYTES: f64 = 4.0 * BYTES_OF_A_CALL;
/// Fewer bytes of states are merged by one task sooner than by a tree of them.
const BYTES_WORTH_A_TREE: f64 = 128.0 * BYTES_OF_A_CALL;
/// Clear of the stages that the plan has, and of the scheduler's own.
const FIRST_STAGE: u32 = 1 << 30;

/// How some blocks lie.
struct Held {
    holders: f64,
    bytes: f64,
    most_on_one: f64,
}

impl Planner {
    /// Launches the relays that pay for `stage`, and has it read from them.
    pub(crate) fn relay_inputs(&mut self, stage: &mut Stage, pipeline: &Pipeline) {
        let forced = self.chaos.as_ref().is_some_and(|chaos| chaos.relays(stage.id));
        let workers = self.costs.capacity.workers as usize;
        if workers <= FEW_WORKERS && !forced {
            return;
        }
        let readers = stage.slices.len().min(workers);
        let buckets: Vec<_> = stage.slices.iter().map(|it| it.slice.buckets.clone()).collect();
        let fragment = Arc::make_mut(&mut stage.fragment);
        for step in &mut fragment.steps {
            let Step::Join(join) = step else { continue };
            let (side, columns) = (&join.build.side, &join.build.columns);
            let relayed = match join.build.broadcast {
                Some(_) => self.spread(side, columns, readers, forced),
                None => self.regroup(side, columns, &buckets, forced),
            };
            join.build.side = relayed.unwrap_or_else(|| side.clone());
        }
        match (&mut fragment.source, &pipeline.source.origin) {
            (Source::Scan(scan), _) => {
                for filter in &mut scan.runtime_filters {
                    let relayed = self.spread(&filter.side, &[filter.key], readers, forced);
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
            (Source::Exchange { .. }, Origin::Table(_)) => {}
        }
    }

    /// For tasks that each read some `buckets` of `parts`: a grid of relays, each of which merges one
    /// range of buckets from one group of holders.
    fn regroup(
        &mut self,
        parts: &[Blocks],
        columns: &[ColumnId],
        buckets: &[Range<u16>],
        forced: bool,
    ) -> Option<Vec<Blocks>> {
        let Held { holders, bytes, .. } = self.held(parts)?;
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
        let exchange = self.relay(cells.collect(), columns, keys, 1);
        let column = |(index, range): (usize, Range<u16>)| Blocks {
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
            (slices.len(), self.launch_relay(slices, vec![step], columns, Vec::new(), 1))
        };
        let (holders, exchange) = merge(held.collect());
        let groups = divide(0..holders as u64, holders.isqrt() as u64).map(|group| {
            slice_of(vec![whole(exchange, group.start as usize..group.end as usize)], ALL_BUCKETS)
        });
        let (count, exchange) = merge(groups.collect());
        Some(vec![whole(exchange, 0..count)])
    }

    /// For `readers` that each read all of `parts`: copies in stripes, so that however large the side
    /// or the cluster, no worker sends it more than a few times.
    fn spread(
        &mut self,
        parts: &[Blocks],
        columns: &[ColumnId],
        readers: usize,
        forced: bool,
    ) -> Option<Vec<Blocks>> {
        let Held { holders, bytes, most_on_one } = self.held(parts)?;
        let (readers, calls) = (readers as f64, |bytes: f64| 1.0 + bytes / BYTES_OF_A_CALL);
        let served = readers.sqrt().ceil().max(if forced { 1.0 } else { FEW_WORKERS as f64 });
        let copies = (readers / served).ceil();
        let stripes = (bytes / STRIPE_BYTES).ceil().clamp(1.0, served);
        let hop = CALLS_OF_A_STAGE + (served * calls(bytes / stripes)).max(holders.sqrt());
        let direct = (holders + calls(bytes)).max(readers * calls(most_on_one));
        // Each pair that calls also keeps a connection, which waiting a little longer avoids.
        let crowded = holders.min(readers) > GAIN * served.max(stripes);
        if GAIN * hop > direct && !crowded && !forced {
            return None;
        }
        let uneven = holders > served || copies * calls(most_on_one) > hop;
        let sources = if uneven || forced {
            let pieces = self.stripes(parts, stripes.max(holders.sqrt()));
            let count = pieces.len();
            let evened = self.relay(pieces, columns, Vec::new(), 1);
            if readers <= served {
                return Some(vec![whole(evened, 0..count)]);
            }
            let runs = divide(0..count as u64, stripes as u64);
            runs.map(|run| vec![whole(evened, run.start as usize..run.end as usize)]).collect()
        } else {
            self.stripes(parts, stripes)
        };
        let count = sources.len();
        Some(vec![whole(self.relay(sources, columns, Vec::new(), copies as usize), 0..count)])
    }

    /// `None` if there is nothing that a relay could copy.
    fn held(&self, parts: &[Blocks]) -> Option<Held> {
        let held = by_holder(&self.estimates, parts, f64::MAX);
        let sizes = held.values().map(|units| units.iter().map(|unit| unit.0).sum::<f64>());
        let (bytes, most_on_one) = (sizes.clone().sum(), sizes.reduce(f64::max)?);
        let by_keys = parts.iter().any(|part| matches!(part.selection, Selection::Keys { .. }));
        (!by_keys).then_some(Held { holders: held.len() as f64, bytes, most_on_one })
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
        copies: usize,
    ) -> ExchangeId {
        let slices = inputs.iter().cycle().take(copies * inputs.len());
        let slices = slices.map(|blocks| slice_of(blocks.clone(), ALL_BUCKETS)).collect();
        self.launch_relay(slices, Vec::new(), columns, keys, copies)
    }

    fn launch_relay(
        &mut self,
        slices: Vec<PlannedSlice>,
        steps: Vec<Step>,
        columns: &[ColumnId],
        keys: Vec<ColumnId>,
        copies: usize,
    ) -> ExchangeId {
        let mut columns = columns.to_vec();
        for key in &keys {
            if !columns.contains(key) {
                columns.push(*key);
            }
        }
        let layout = Layout::Hashed(keys);
        let exchange = self.estimates.add_exchange(layout.clone(), Size::default());
        let source = Source::Exchange { columns: columns.clone() };
        let sink = Sink { exchange, columns, layout, sketch: Vec::new() };
        self.hand_over(Stage {
            id: StageId(FIRST_STAGE + exchange.0),
            usual: Duration::ZERO,
            version: self.version,
            fragment: Arc::new(Fragment { source, steps, sink, multiways: Vec::new() }),
            slices,
            ordered: false,
            repeatable: true,
            steady_marks: false,
            owns_source: false,
            relay: Some(Relay { copies }),
        });
        exchange
    }
}

fn whole(exchange: ExchangeId, outputs: Range<usize>) -> Blocks {
    let outputs = outputs.start as u32..outputs.end as u32;
    Blocks { exchange, outputs, selection: Selection::Buckets(ALL_BUCKETS) }
}

fn slice_of(blocks: Vec<Blocks>, buckets: Range<u16>) -> PlannedSlice {
    let pieces = blocks.into_iter().map(Piece::Blocks).collect();
    PlannedSlice { slice: Slice { pieces, buckets }, near: None, rows: 1.0 }
}

/// Up to `count` ranges, each spanning some neighbours among `ranges`, which are equal or disjoint.
fn join_up(ranges: &[Range<u16>], count: u64) -> Vec<Range<u16>> {
    let mut ranges = ranges.to_vec();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup();
    divide(0..ranges.len() as u64, count)
        .map(|run| ranges[run.start as usize].start..ranges[run.end as usize - 1].end)
        .collect()
}
