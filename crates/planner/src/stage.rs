//! A stage as it is handed to the scheduler, and as the planner follows it afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    Counts, ExchangeId, Fragment, Join, JoinCounts, JoinId, PlanVersion, Rows, Slice, StageId,
    WorkerId,
};

use crate::cost::LARGEST_TASK;
use crate::forecast::Forecast;
use crate::pipeline::Cut;
use crate::plan::ScanId;
use crate::slicing::Portion;

/// A stage is extrapolated once its sample has this many slices, or half of all.
const SLICES_TO_EXTRAPOLATE: usize = 8;

#[derive(Clone, Debug)]
pub struct Stage {
    pub id: StageId,
    pub version: PlanVersion,
    pub fragment: Arc<Fragment>,
    /// Disjoint, covering the source, and in the order in which they should run.
    pub slices: Vec<PlannedSlice>,
    /// The estimated slot time of one slice.
    pub usual: Duration,
    /// The result is the slices' outputs in this order.
    pub ordered: bool,
    /// Two attempts at a slice give outputs that mean the same: the same rows, or of partial groups
    /// the same sum for each key. Nothing may rely on their order, or on how often a mark occurs.
    pub repeatable: bool,
    /// It writes the result, and marks that repeat even if its rows do not. A page is released only
    /// once, so a slice can be run again just for its marks.
    pub steady_marks: bool,
    /// No other stage reads its source, or ever will.
    pub owns_source: bool,
    pub relay: Option<Relay>,
}

impl Stage {
    /// Whether what a slice wrote to `exchange` can be computed again after it has been read.
    pub fn repeats(&self, exchange: ExchangeId) -> bool {
        self.repeatable || self.steady_marks && exchange != self.fragment.sink.exchange
    }
}

/// Of a stage that only copies rows for a later one, which must wait for it. The output of each
/// slice has that slice's position. The planner is not told of its commits.
#[derive(Clone, Copy, Debug)]
pub struct Relay {
    /// The slices are one list, repeated this often. Readers name positions in the list, and any
    /// copy will do.
    pub copies: usize,
}

#[derive(Clone, Debug)]
pub struct PlannedSlice {
    pub slice: Slice,
    /// The worker that holds its input.
    pub near: Option<WorkerId>,
    /// About how many it reads from its source. Only the ratios within a stage matter.
    pub rows: f64,
}

#[derive(Clone, Debug)]
pub struct Launched {
    pub version: PlanVersion,
    pub fragment: Arc<Fragment>,
    pub cut: Cut,
    /// Two attempts at a slice could bring different numbers of rows to a limit.
    pub count_varies: bool,
    pub portions: Vec<Portion>,
    pub committed: Vec<bool>,
    pub slices_left: usize,
    /// The input rows of all slices, and of the committed ones.
    pub input_rows: f64,
    pub committed_input_rows: f64,
    /// Summed over the committed slices.
    pub counts: Counts,
    pub sample: Sample,
    pub forecast: Forecast,
    /// The work that it was expected to take in all, when the plan was last weighed.
    pub expected_work: f64,
    /// A slice whose last report showed it to hold the stage up.
    pub straggler: Option<usize>,
    /// It was seen to write far more than expected. More such slices may follow, so it is watched closely.
    pub overflowed: bool,
    pub scan: Option<ScanId>,
    pub estimated_source_rows: f64,
    /// For each join step, its estimated rows out for each probe row: at launch, and now.
    pub planned_fanouts: Vec<f64>,
    pub fanouts: Vec<f64>,
    pub running: bool,
}

/// The longest run of committed slices from the first. Slices are launched in an order that makes it
/// a fair sample. All that have committed are not one: those with few rows end first.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    pub slices: usize,
    pub input_rows: f64,
    pub source: Rows,
    pub written: Rows,
    /// The source and written rows of the slices that have committed out of turn.
    ahead: BTreeMap<usize, (Rows, Rows)>,
}

impl Launched {
    pub fn commit(&mut self, slice: usize, counts: &Counts) {
        self.committed[slice] = true;
        self.slices_left -= 1;
        self.committed_input_rows += self.portions[slice].rows;
        let sample = &mut self.sample;
        sample.ahead.insert(slice, (counts.source, counts.written));
        while let Some((source, written)) = sample.ahead.remove(&sample.slices) {
            sample.input_rows += self.portions[sample.slices].rows;
            sample.source += source;
            sample.written += written;
            sample.slices += 1;
        }
        self.counts.source += counts.source;
        self.counts.written += counts.written;
        self.counts.joins.resize(counts.joins.len(), JoinCounts::default());
        for (sum, join) in self.counts.joins.iter_mut().zip(&counts.joins) {
            sum.probed += join.probed;
            sum.yielded += join.yielded;
        }
    }

    /// Whether its sample can stand for all of it.
    pub fn is_telling(&self) -> bool {
        self.sample.slices >= SLICES_TO_EXTRAPOLATE.min(self.portions.len().div_ceil(2))
    }

    /// The rows that it is on course to write in all.
    pub fn projected_rows(&self) -> f64 {
        let projected =
            self.sample.written.0 as f64 * self.input_rows / self.sample.input_rows.max(1.0);
        projected.max(self.counts.written.0 as f64 + self.forecast.remainder().written)
    }

    /// What a halt would throw away. Slices that have not reported are taken to be half done.
    pub fn uncommitted_work(&self, slots: usize) -> f64 {
        let running = self.slices_left.min(slots) as f64 / self.portions.len() as f64;
        let has_run = self.slices_committed() > 0;
        let guessed = if has_run { self.expected_work * running / 2.0 } else { 0.0 };
        self.forecast.uncommitted_work().max(guessed.min(LARGEST_TASK * slots as f64 / 2.0))
    }

    pub fn slices_committed(&self) -> usize {
        self.portions.len() - self.slices_left
    }

    pub fn share_done(&self) -> f64 {
        if self.slices_left == 0 {
            1.0
        } else {
            self.committed_input_rows / self.input_rows.max(1.0)
        }
    }

    pub fn joins(&self) -> impl Iterator<Item = &Join> {
        self.fragment.joins()
    }

    pub fn runs_through(&self, join: JoinId) -> bool {
        self.joins().any(|step| step.id == join)
    }
}
