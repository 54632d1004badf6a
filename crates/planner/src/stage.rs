//! A stage as it is handed to the scheduler, and as the planner follows it afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    Counts, ExchangeId, FileRows, Fragment, InputPlace, Join, JoinCounts, JoinId, PlanVersion,
    Rows, Slice, StageId, Stripe, WorkerId,
};
use pivotwell_snapshot::{FilePiece, Positions, TableSnapshot};

use crate::cost::LARGEST_TASK;
use crate::forecast::Forecast;
use crate::in_place::{BuildTables, Fetches, SetAside};
use crate::pipeline::Cut;
use crate::plan::ScanId;
use crate::slicing::{Cutter, Portion};
use crate::table_rows::TableRows;

/// A stage is extrapolated once its sample has this many slices, or half of all.
pub const SLICES_TO_EXTRAPOLATE: usize = 8;

#[derive(Clone, Debug)]
pub struct Stage {
    pub id: StageId,
    pub version: PlanVersion,
    pub fragment: Arc<Fragment>,
    /// Disjoint, and in the order in which they should run. They cover the source once all are cut.
    pub slices: Vec<PlannedSlice>,
    /// Set if its source is a table.
    pub scan: Option<StageScan>,
    pub build_tables: BuildTables,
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
    /// It only copies rows for a later stage, which must wait for it. The output of each slice has that
    /// slice's position. The planner is not told of its commits.
    pub is_relay: bool,
    pub routing: crate::Routing,
}

#[derive(Clone, Debug)]
pub struct StageScan {
    pub table: Arc<TableSnapshot>,
    /// Every read of the table waits for an object store.
    pub is_far: bool,
    /// About how many more slices can be asked of [`Planner::cut_more`](crate::Planner::cut_more).
    pub uncut: usize,
    /// Of a large load: one for each slice. Otherwise none.
    pub stripes: Arc<[Stripe]>,
    /// Of a lookup, whose first part scans `table`: what each other part scans.
    pub(crate) later_parts: Vec<TableRows>,
}

impl StageScan {
    pub(crate) fn of_lookup(first: &TableRows, later_parts: Vec<TableRows>) -> Self {
        let (table, stripes) = (first.table().clone(), Arc::default());
        Self { table, is_far: false, uncut: 0, stripes, later_parts }
    }

    /// Of a lookup: the files of each part but the first, in the order of the parts.
    pub fn files_of_later_parts(&self) -> Vec<FileRows> {
        let mut files = Vec::new();
        for part in &self.later_parts {
            files.extend(Self::of_lookup(part, Vec::new()).files(part.positions().ranges()));
        }
        files
    }

    /// The files at these positions, with their present holders.
    pub fn files(
        &self,
        positions: impl Iterator<Item = Range<u64>>,
    ) -> impl Iterator<Item = FileRows> {
        self.table.files().pieces(positions).map(file_rows(&self.table))
    }
}

/// Gives pieces of `table` as a worker is told of them, with their files' present holders.
pub(crate) fn file_rows(table: &TableSnapshot) -> impl FnMut(FilePiece<'_>) -> FileRows {
    let mut name = table.namer();
    move |FilePiece { entry, file_position, positions }| {
        let rows = positions.start - file_position..positions.end - file_position;
        FileRows { file: name(entry), rows, file_position }
    }
}

impl Stage {
    pub fn is_far(&self) -> bool {
        self.scan.as_ref().is_some_and(|scan| scan.is_far)
    }

    pub fn place_of(&self, slice: usize) -> InputPlace {
        let start = self.slices[slice].positions.nth(0).unwrap_or(slice as u64);
        let stripe = self.scan.as_ref().and_then(|scan| scan.stripes.get(slice).copied());
        InputPlace { stage: self.id.0, start, stripe }
    }

    /// Translates the workers that it prefers into the ids that a later coordinator knows them by.
    pub fn rename_workers(&mut self, current_id: impl Fn(WorkerId) -> WorkerId) {
        self.slices.iter_mut().for_each(|slice| slice.near = slice.near.map(&current_id));
        if let Some(homes) = &mut self.routing.homes {
            let rename = |team: &Vec<WorkerId>| team.iter().copied().map(&current_id).collect();
            homes.teams = homes.teams.iter().map(rename).collect();
        }
    }

    pub fn uncut(&self) -> usize {
        self.scan.as_ref().map_or(0, |scan| scan.uncut)
    }

    /// Whether what a slice wrote to `exchange` can be computed again after it has been read.
    pub fn repeats(&self, exchange: ExchangeId) -> bool {
        self.repeatable || self.steady_marks && exchange != self.fragment.sink.exchange
    }
}

#[derive(Clone, Debug)]
pub struct PlannedSlice {
    /// What it reads of exchanges.
    pub slice: Slice,
    /// What it reads of its stage's table.
    pub positions: Positions,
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
    /// Its slices are the order of the answer.
    pub is_ordered: bool,
    /// Two attempts at a slice could bring different numbers of rows to a limit.
    pub count_varies: bool,
    /// The slices that have been cut.
    pub portions: Vec<Portion>,
    pub committed: Vec<bool>,
    pub commits: usize,
    /// It has the rest of a long scan, and is `None` once nothing is uncut.
    pub cutter: Option<Box<Cutter>>,
    /// Those that have not committed, with an estimate for what is uncut. It is 0 only at the end.
    pub slices_left: usize,
    /// The input rows of all slices, cut or not, and of the committed ones.
    pub input_rows: f64,
    pub committed_input_rows: f64,
    /// Summed over the committed slices.
    pub counts: Counts,
    pub sample: Sample,
    pub forecast: Forecast,
    /// One for each table that it joins in place.
    pub fetches: Vec<Fetches>,
    pub set_aside: SetAside,
    /// The work that it was expected to take in all, when the plan was last weighed.
    pub expected_work: f64,
    /// A slice whose last report showed it to hold the stage up.
    pub straggler: Option<usize>,
    /// It was seen to write far more than expected. More such slices may follow, so it is watched closely.
    pub overflowed: bool,
    /// The rows that a join which fans out had made when the plan was last looked at for that.
    pub pairs_weighed: f64,
    pub scan: Option<ScanId>,
    /// What its source was expected to yield at launch, and what it was expected to write.
    pub estimated_source_rows: f64,
    pub planned_rows: f64,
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
    /// The source and written rows of the slices that have committed out of turn. `None` for one that
    /// never will.
    ahead: BTreeMap<usize, Option<(Rows, Rows)>>,
    /// The first slice that it waits for.
    next: usize,
}

impl Launched {
    pub fn commit(&mut self, slice: usize, counts: &Counts) {
        self.committed[slice] = true;
        self.commits += 1;
        if let Some(cutter) = &mut self.cutter {
            cutter.sizing.observe(self.portions[slice].read.len(), counts.busy);
        }
        self.count_slices_left();
        self.committed_input_rows += self.portions[slice].rows;
        self.add_to_sample(slice, Some((counts.source, counts.written)));
        self.counts.source += counts.source;
        self.counts.written += counts.written;
        self.counts.joins.resize(counts.joins.len(), JoinCounts::default());
        for (sum, join) in self.counts.joins.iter_mut().zip(&counts.joins) {
            sum.probed += join.probed;
            sum.yielded += join.yielded;
            sum.fetched += join.fetched;
        }
    }

    pub fn leave_out_of_sample(&mut self, slice: usize) {
        self.add_to_sample(slice, None);
    }

    fn add_to_sample(&mut self, slice: usize, counted: Option<(Rows, Rows)>) {
        let sample = &mut self.sample;
        sample.ahead.insert(slice, counted);
        while let Some(counted) = sample.ahead.remove(&sample.next) {
            if let Some((source, written)) = counted {
                sample.input_rows += self.portions[sample.next].rows;
                sample.source += source;
                sample.written += written;
                sample.slices += 1;
            }
            sample.next += 1;
        }
    }

    /// Adds the slices that `cut` gets of its cutter.
    pub fn extend(&mut self, cut: impl FnOnce(&mut Cutter) -> Vec<Portion>) -> Vec<PlannedSlice> {
        let portions = self.cutter.as_deref_mut().map(cut).unwrap_or_default();
        self.cutter.take_if(|cutter| cutter.is_done());
        self.add(portions)
    }

    pub fn add(&mut self, portions: Vec<Portion>) -> Vec<PlannedSlice> {
        let slices: Vec<_> = portions.iter().map(Portion::planned).collect();
        self.forecast.extend(slices.iter().map(|slice| slice.rows), self.uncut_rows());
        self.portions.extend(portions);
        self.committed.resize(self.portions.len(), false);
        self.count_slices_left();
        slices
    }

    fn count_slices_left(&mut self) {
        self.slices_left = self.slices_underway() + self.uncut_slices();
    }

    /// Those that have been cut, and have not committed.
    pub fn slices_underway(&self) -> usize {
        self.portions.len() - self.commits
    }

    pub fn uncut_slices(&self) -> usize {
        self.cutter.as_deref().map_or(0, Cutter::slices_left)
    }

    fn uncut_rows(&self) -> f64 {
        self.cutter.as_deref().map_or(0.0, Cutter::rows_to_read)
    }

    /// With an estimate for what is uncut.
    pub fn slices_in_all(&self) -> usize {
        self.commits + self.slices_left
    }

    /// Whether its sample can stand for all of it.
    pub fn is_telling(&self) -> bool {
        self.sample.slices >= SLICES_TO_EXTRAPOLATE.min(self.slices_in_all().div_ceil(2))
    }

    /// The rows that it is on course to write in all.
    pub fn projected_rows(&self) -> f64 {
        let projected =
            self.sample.written.0 as f64 * self.input_rows / self.sample.input_rows.max(1.0);
        projected.max(self.counts.written.0 as f64 + self.forecast.remainder().written)
    }

    /// What a halt would throw away. Slices that have not reported are taken to be half done.
    pub fn uncommitted_work(&self, slots: usize) -> f64 {
        let running = self.slices_left.min(slots) as f64 / self.slices_in_all() as f64;
        let has_run = self.slices_committed() > 0;
        let guessed = if has_run { self.expected_work * running / 2.0 } else { 0.0 };
        self.forecast.uncommitted_work().max(guessed.min(LARGEST_TASK * slots as f64 / 2.0))
    }

    pub fn slices_committed(&self) -> usize {
        self.commits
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
