//! Races the scans whose sizes are in doubt, for one small slice each, before any join is begun.
//!
//! A sample reads only the filters' and the join keys' columns at a few places spread over its
//! table, and stores nothing. For the price of one short round, every later choice rests on counts:
//! of the table, of its filters together, and of its keys.
//!
//! What runtime filters leave of a table depends on how often each of their keys occurs in it,
//! which no statistic tells. So a long scan that has got some is sampled again, in a *trial*, if
//! its size has yet to decide anything.

use std::ops::RangeInclusive;

use pivotwell_protocol::{Bytes, ColumnId, Layout, Sink, Size, StageId};
use pivotwell_snapshot::Positions;

use crate::checkpoint::{Projection, Trigger};
use crate::graph::Graph;
use crate::order::cyclic_core;
use crate::pipeline::Pipeline;
use crate::plan::{Columns, Origin, Plan, Scan, Source};
use crate::planner::Planner;
use crate::slicing::Portion;
use crate::stage::Launched;
use crate::table_rows::{FIRST_ROWS, TableRows};

const PLACES: usize = 8;
/// A table of up to this many rows is counted whole.
const SMALL_TABLE: u64 = PLACES as u64 * FIRST_ROWS;
/// Where no scan is longer than this, a wrong plan costs less than the samples would.
const WORTH_SAMPLING: u64 = 100_000;
/// Unless the rows that only the catalog has counted are so wide that they have this size in all.
const BYTES_WORTH_SAMPLING: Bytes = Bytes::mib(8);
/// A scan is long if it has so many rows for each slot that one more round is little beside it.
const LONG_SCAN_ROWS_A_SLOT: f64 = 200_000.0;
const SLOTS_OF_A_LONG_SCAN: RangeInclusive<usize> = 4..=64;
/// A row that the filters let through costs this much more than one that they drop.
const STORED_OVER_SCANNED: f64 = 4.0;
/// A round takes this much longer if it waits for a bucket.
const FAR_ROUND: f64 = 8.0;

impl Planner {
    /// Whether the first samples or the first slices are still out. Nothing else starts until they are back.
    pub(crate) fn is_opening(&self) -> bool {
        self.running_samples().any(|sample| !sample.fragment.is_narrowed())
            || self.first_slices.iter().any(|id| self.stages[id.index()].running)
    }

    fn running_samples(&self) -> impl Iterator<Item = &Launched> {
        self.samples
            .iter()
            .map(|sample| &self.stages[sample.index()])
            .filter(|sample| sample.running)
    }

    /// Whether `source` is a long scan that has not begun, so that more may yet be learned of it.
    pub(crate) fn is_long_scan(&self, source: &Source) -> bool {
        self.settings.sampling
            && matches!(&source.origin, Origin::Table(scan)
            if source.stage.is_none() && scan.rows.len() as f64 >= self.long_rows(scan))
    }

    fn long_rows(&self, scan: &Scan) -> f64 {
        if self.chaos.as_ref().is_some_and(|chaos| chaos.samples(scan.id)) {
            return 1.0;
        }
        let slots =
            self.costs.slots().clamp(*SLOTS_OF_A_LONG_SCAN.start(), *SLOTS_OF_A_LONG_SCAN.end());
        LONG_SCAN_ROWS_A_SLOT * slots as f64 * if scan.rows.are_far() { FAR_ROUND } else { 1.0 }
    }

    /// Whether `source` has to wait for a trial. One is launched once all its filters have come.
    pub(crate) fn awaits_trial(&mut self, source: &Source, held_back: bool) -> bool {
        let Origin::Table(scan) = &source.origin else { return false };
        if self.running_samples().any(|sample| sample.scan == Some(scan.id)) {
            return true;
        }
        let (most, long) = (self.estimates.scans[scan.id.0].untried, self.long_rows(scan));
        if !self.settings.sampling
            || scan.share < 1.0
            || most.is_none_or(|most| most * STORED_OVER_SCANNED < long)
            || (self.estimates.sift(scan).len() as f64) < long
        {
            return false;
        }
        if !held_back {
            self.estimates.scans[scan.id.0].untried = None;
            self.launch_sample(scan.clone(), Vec::new());
        }
        true
    }

    pub(crate) fn launch_samples(&mut self) {
        let mut scans: Vec<Scan> = Vec::new();
        for plan in &self.plans {
            plan.visit(&mut |node| {
                if let Plan::Source(Source { origin: Origin::Table(scan), .. }) = node {
                    scans.push(scan.clone());
                }
            });
        }
        let mut joins: Vec<_> = self.plans.iter().flat_map(Plan::joins).collect();
        // A fetch of late columns scans a table whose first scan is sampled anyway.
        for fetch in joins.extract_if(.., |join| self.estimates.fetched_table(join).is_some()) {
            scans.retain(|scan| scan.fields.iter().all(|field| field.1 != fetch.keys[0].probe));
        }
        let keys = joins.iter().flat_map(|join| &join.keys);
        let keys = keys.flat_map(|key| [key.probe, key.build]);
        let join_keys: Columns = keys.map(|column| self.estimates.root(column)).collect();
        let is_uncounted = scans.iter().any(|scan| !self.estimates.is_counted(scan.table));
        let has_choices = !joins.is_empty() || is_uncounted && self.may_fetch_late();
        if !has_choices || !self.are_worth_sampling(&scans) {
            return;
        }
        let may_fan_out = self.keys_that_may_fan_out();
        for scan in scans {
            let columns = scan.fields.iter().map(|field| field.1);
            let keys: Vec<_> = columns.filter(|column| join_keys.contains(column)).collect();
            let analyzed =
                keys.iter().all(|key| self.estimates.columns[key.index()].distinct.is_some());
            let known = self.estimates.scans[scan.id.0].exact
                && analyzed
                && !keys.iter().any(|key| may_fan_out.contains(key))
                && !self.estimates.doubts(scan.table);
            if !known && !scan.rows.is_empty() {
                self.launch_sample(scan, keys);
            }
        }
    }

    fn are_worth_sampling(&self, scans: &[Scan]) -> bool {
        // A dictionary hides a column's bytes from the footer, and the catalog may not know its width.
        let bytes = |scan: &Scan| {
            let columns = scan.fields.iter().map(|field| &field.1);
            let by_width = self.estimates.size(scan.rows.len() as f64, columns).bytes;
            by_width.max(scan.rows.extent().decoded_size)
        };
        let uncounted = scans.iter().filter(|scan| !self.estimates.is_counted(scan.table));
        scans.iter().any(|scan| scan.rows.len() > WORTH_SAMPLING)
            || uncounted.map(bytes).sum::<Bytes>() > BYTES_WORTH_SAMPLING
    }

    fn launch_sample(&mut self, scan: Scan, keys: Vec<ColumnId>) {
        // Only the row groups that can hold a match are tried, and they stand for all.
        let wanted = scan.rows.with(self.estimates.sift(&scan));
        let (all, left) = (scan.rows.len() as f64, wanted.len() as f64);
        if scan.runtime_filters.is_empty() && scan.spans.is_empty() {
            let estimates = &mut self.estimates.scans[scan.id.0];
            estimates.selectivity = estimates.selectivity.min(left / all);
        }
        let portions = places(&wanted).into_iter().map(Portion::of_positions).map(|it| Portion {
            rows: if left == it.rows { all } else { it.rows / left * all },
            ..it
        });
        let portions = portions.collect();
        let source = Source { origin: Origin::Table(scan), stage: None, fan_out: None };
        let pipeline = Pipeline::new(&source, &keys.iter().copied().collect(), &self.estimates);
        let exchange = self.estimates.add_exchange(Layout::Discarded, Size::default());
        let fragment = pipeline.fragment(Sink {
            exchange,
            columns: keys.clone(),
            layout: Layout::Discarded,
            sketch: keys,
            required: Vec::new(),
        });
        let stage = self.launch(&pipeline, fragment, portions, None);
        self.samples.push(stage);
    }

    pub(crate) fn observe_sample_stage(&mut self, id: StageId) {
        let stage = &self.stages[id.index()];
        let Some(scan) = stage.scan.filter(|_| stage.slices_left == 0) else { return };
        let (passed, read, exchange) =
            (stage.counts.source, stage.input_rows, stage.fragment.sink.exchange);
        let believed = self.estimates.scan_rows(scan);
        let estimates = &self.estimates.scans[scan.0];
        let (table, columns) = (estimates.table, estimates.columns.clone());
        let share_read = read / self.estimates.listed_rows(table).0 as f64;
        let passing = match passed.0 {
            // The rows that pass may lie together, between the places that were read.
            0 if share_read < 1.0 => (estimates.selectivity * estimates.runtime_selectivity)
                .min(0.5 / stage.portions.len() as f64),
            passed => passed as f64 / read,
        };
        let (is_trial, places) = (stage.fragment.is_narrowed(), stage.portions.len());
        let is_filtered = is_trial || estimates.filtered;
        let share = share_read.min(1.0);
        self.estimates.count_table(table);
        let estimates = &mut self.estimates.scans[scan.0];
        estimates.sampled = (passed.0 > 0).then_some((passing, places));
        if is_trial {
            estimates.observe_narrowed(passing);
        } else {
            estimates.selectivity = passing;
            estimates.counted = estimates.counted.max(passed);
            estimates.exact |= share_read >= 1.0;
        }
        let rows = self.estimates.scan_rows(scan);
        let size = |rows| self.estimates.size(rows, &columns);
        let projection = match is_filtered {
            true => Projection { whole: size(rows), counted: size(passed.0 as f64), share },
            // The footers have counted all that it will yield.
            false => size(rows).into(),
        };
        self.compare(size(believed), projection, |planner| {
            let (name, percent) = (&planner.estimates.tables[table.index()].name, 100.0 * share_read);
            let filters = if is_trial { " through its runtime filters" } else { "" };
            format!("{percent:.1}% of {name} yielded {passed} rows{filters}, so all of it has about {rows:.0} and not {believed:.0}")
        });
        self.estimates.observe_sample(table, exchange, share);
        self.observe_keys(exchange);
        if share_read >= 1.0 {
            self.observe_spans(exchange);
        }
        let is_last = self.running_samples().all(|sample| sample.slices_left == 0);
        if is_trial || !is_last || self.surprise.is_some() {
            return;
        }
        let reason = match self.has_open_cycle() {
            true => "the samples show that keys repeat all round a cycle of joins",
            false if self.sums_a_fan_out() => "the samples show that a join fans out",
            false => return,
        };
        let observed = self.estimates.size(passed.0 as f64, &columns);
        self.surprise = Some(Trigger { reason: reason.into(), estimated: None, observed }.into());
    }

    /// A column with no statistics is taken for a key, so only samples reveal such a cycle.
    fn has_open_cycle(&self) -> bool {
        let mut joins = self.plans.iter().flat_map(Plan::joins).filter(|join| !join.intersects);
        joins.any(|join| {
            !self.estimates.effort.is_spent()
                && cyclic_core(&Graph::new(join, &self.estimates)) != 0
        })
    }
}

/// The starts of evenly spaced row groups, a slice each.
fn places(rows: &TableRows) -> Vec<Positions> {
    if rows.len() <= SMALL_TABLE && rows.fit_one_order() {
        return vec![rows.positions().clone()];
    }
    let groups = rows.extent().row_groups;
    let count = groups.div_ceil(4).clamp(PLACES / 2, PLACES).min(groups) as u128;
    let chosen = (0..count).map(|place| (2 * place + 1) * u128::from(rows.len()) / (2 * count));
    let mut places: Vec<_> = chosen.map(|row| rows.start_of_row_group(row as u64)).collect();
    places.dedup();
    places
}
