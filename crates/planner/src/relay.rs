//! Relays: stages that only copy rows or merge states, so that many readers need not each call many holders.
//!
//! ```text
//!   outputs --> packs ----------+--------------------------+--> fetches --> slices at their homes
//!               one holder's,   +--> along a row of the ---+
//!               not copied           grid, to each column  +--------------> slices in their columns
//! ```
//!
//! Any level may be left out. A *fetch* brings a worker its range once, for all of its slots. The grid is
//! for an input of which a pair of workers has too little to be worth a call.
//!
//! The plan knows nothing of relays. They are put before a stage as it is handed to the scheduler, and
//! the stage then names their outputs in place of the blocks that they copy. Whatever it leaves
//! undone is planned again from those blocks. A relay's output has its place before it is written,
//! and is recomputed like any other.

mod grid;
mod levels;
mod lots;
mod route;
mod routing;
mod shuffle;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    ALL_BUCKETS, Aggregate, Blocks, BucketRange, ColumnId, ExchangeId, Fragment, Layout, Operator,
    Piece, Selection, Sink, Size, Slice, Source, StageId, Step,
};

pub(crate) use self::grid::Grid;
use self::levels::Levels;
use self::lots::lots_of;
pub use self::routing::{Bypass, Homes, Routing, Tie};
use self::shuffle::{Input, deal};
use crate::pipeline::{Cut, Pipeline};
use crate::plan::Origin;
use crate::planner::Planner;
use crate::stage::{PlannedSlice, Stage};

/// Fewer bytes of states are merged by one task sooner than by a tree of them.
const BYTES_WORTH_A_TREE: f64 = 8.0 * route::BYTES_OF_A_CALL;
/// Clear of the stages that the plan has, and of the scheduler's own.
const FIRST_STAGE: u32 = 1 << 30;
/// Slices keep to the holders of their rows only if none of those has so many times a worker's share.
const MOST_SHARES_AT_HOME: f64 = 8.0;
/// The ranges of a lone reader.
const WHOLE: [(BucketRange, f64); 1] = [(ALL_BUCKETS, 1.0)];

/// The levels that chaos has a stage's inputs pass, though they would not pay.
#[derive(Clone, Copy)]
pub struct Forced {
    pub packs: bool,
    pub by_grid: bool,
    pub fetches: bool,
}

impl Planner {
    /// Whether workers pass a broadcast of `exchange` on, along their [`Route`](pivotwell_protocol::Route)s.
    pub fn spreads(&self, exchange: ExchangeId) -> bool {
        self.costs.has_relays() || self.chaos.is_some() && exchange.0 % 3 != 2
    }

    /// Launches the relays that pay for `stage`, and has it read from them.
    pub(crate) fn relay_inputs(&mut self, stage: &mut Stage, pipeline: &Pipeline) {
        let forced = self.chaos.as_ref().and_then(|chaos| chaos.relays(stage.id));
        if !self.costs.has_relays() && forced.is_none() {
            return;
        }
        let fragment = Arc::make_mut(&mut stage.fragment);
        let mut filters = Vec::new();
        for step in &mut fragment.steps {
            let Step::Join(join) = step else { continue };
            if join.build.broadcast.is_some() {
                self.gather(&mut join.build.side, &join.build.columns, forced);
            }
            filters
                .extend(join.build.in_place.iter_mut().flat_map(|it| &mut it.scan.runtime_filters));
        }
        if let Source::Scan(scan) = &mut fragment.source {
            filters.extend(&mut scan.runtime_filters);
        }
        for filter in filters {
            self.gather(&mut filter.side, &[filter.key], forced);
        }
        let Origin::Sealed { parts, .. } = &pipeline.source.origin else {
            return self.relay_shuffle(stage, None, forced);
        };
        // A relay of a build side would not keep it sorted.
        if stage.slices.iter().any(|it| it.slice.build_keys.is_some()) {
            return;
        }
        let calls_all = match pipeline.cut {
            Cut::Buckets => true,
            // A relay would need second copies of what a lone such slice does not.
            Cut::Whole | Cut::Anywhere => stage.slices.len() == 1 && stage.repeatable,
            Cut::HotBuckets | Cut::Keys | Cut::Rows => false,
        };
        let is_merged = calls_all && self.merge_states(stage, parts, forced);
        self.relay_shuffle(stage, (calls_all && !is_merged).then_some(parts), forced);
        if matches!(pipeline.cut, Cut::Anywhere | Cut::HotBuckets) && stage.slices.len() > 1 {
            self.keep_at_holders(stage, parts, forced.is_some());
        }
    }

    /// For a stage that was cut where its `parts` lie. An idle stranger would have each slice's holder send it
    /// all of its rows, which can be more work than the slice, and would soon have called every worker.
    fn keep_at_holders(&self, stage: &mut Stage, parts: &[Blocks], is_forced: bool) {
        let mut homes = BTreeMap::new();
        for planned in &stage.slices {
            let Some(home) = planned.near else { return };
            *homes.entry(home).or_insert(0.0) += planned.rows;
        }
        let workers = self.costs.capacity.workers as usize;
        let share = homes.values().sum::<f64>() / workers.min(stage.slices.len()) as f64;
        if !is_forced && homes.values().any(|&rows| rows > MOST_SHARES_AT_HOME * share) {
            return;
        }
        let holders = self.estimates.scatter(parts).holders;
        stage.routing.homes = Some(Homes {
            inputs: vec![Vec::new(); stage.slices.len()],
            teams: Grid::new(&self.estimates, parts.iter(), workers).teams_by_row(),
            tie: if homes.len() < holders { Tie::None } else { Tie::Input },
        });
    }

    /// For an aggregate without keys: each holder merges its own states, and then each row of the grid.
    fn merge_states(
        &mut self,
        stage: &mut Stage,
        parts: &[Blocks],
        forced: Option<Forced>,
    ) -> bool {
        let Fragment { source: Source::Exchange { columns }, steps, .. } = &*stage.fragment else {
            return false;
        };
        let (Some(Step::Apply(Operator::FinalAggregate(aggregate))), [only]) =
            (steps.first(), &mut stage.slices[..])
        else {
            return false;
        };
        let Aggregate { keys, sets, calls } = aggregate;
        let shrinks = keys.is_empty() && sets.is_none() && calls.iter().all(|it| it.is_bounded);
        let is_large = self.estimates.parts_size(parts).bytes.0 as f64 >= BYTES_WORTH_A_TREE;
        let pays = shrinks && !calls.is_empty() && (is_large || forced.is_some());
        let input = pays.then(|| Input::new(&self.estimates, (None, parts, columns), &WHOLE));
        let Some(Input { columns, keys, .. }) = input.flatten() else { return false };
        let grid = Grid::new(&self.estimates, parts.iter(), self.costs.capacity.workers as usize);
        let lots = lots_of(parts, &self.estimates, &grid);
        let division = deal(&grid, &WHOLE, std::slice::from_ref(&lots), 1);
        let steps = vec![Step::Apply(Operator::PartialAggregate(aggregate.clone()))];
        let mut levels = Levels { grid: &grid, lots, columns, keys, steps };
        levels.at_holders(self);
        levels.along_rows(self, &division.of_columns);
        *only = PlannedSlice { rows: only.rows, ..slice_of(levels.parts(), ALL_BUCKETS) };
        true
    }

    /// For workers that each read all of `side`: an output for each row of the grid, since each holder
    /// costs every worker a call.
    fn gather(&mut self, side: &mut Vec<Blocks>, columns: &[ColumnId], forced: Option<Forced>) {
        let Some(input) = Input::new(&self.estimates, (None, side, columns), &WHOLE) else {
            return;
        };
        let capacity = self.costs.capacity;
        if forced.is_some() || self.costs.routes(&[self.estimates.scatter(side)], 1)[0].by_grid {
            let grid = Grid::new(&self.estimates, side.iter(), capacity.workers as usize);
            let lots = lots_of(side, &self.estimates, &grid);
            let division = deal(&grid, &WHOLE, std::slice::from_ref(&lots), 1);
            let mut levels = self.pack(input, lots, &grid, 1, forced);
            levels.along_rows(self, &division.of_columns);
            *side = levels.parts();
        }
    }

    pub(crate) fn hand_over_relay(
        &mut self,
        slices: Vec<PlannedSlice>,
        steps: Vec<Step>,
        [columns_read, columns]: [Vec<ColumnId>; 2],
        layout: Layout,
        routing: Routing,
    ) -> ExchangeId {
        let exchange = self.estimates.add_exchange(layout.clone(), Size::default());
        let source = Source::Exchange { columns: columns_read };
        let sink = Sink::new(exchange, columns, layout);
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
            routing,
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
        slice: Slice::new(pieces, buckets),
        positions: Default::default(),
        near: None,
        rows: 1.0,
    }
}
