//! Keeps a scan from waiting on the catalog's word alone.
//!
//! A build side runs first, so a table that is wrongly taken to be huge would be the last to be
//! counted. Footers and samples usually tell the truth before anything runs. Without either, only
//! work does. So as soon as a stage turns out to be long, or the catalog wrong, the first slice of every
//! scan that waits is run. Those are not samples: their rows are kept, and joined like all others.

use pivotwell_protocol::{Layout, StageId, Strategy};

use crate::cost::{self, RESTART};
use crate::plan::{Columns, Origin, Plan, Scan, ScanId, Source};
use crate::planner::Planner;

impl Planner {
    /// Says whether what runs has had to make way. A slice of the stage `id` has just committed,
    /// and may have shown the catalog to be `refuted`.
    pub(crate) fn begin_waiting_scans(&mut self, id: StageId, refuted: bool) -> bool {
        let stage = &self.stages[id.index()];
        let bytes = |scan: ScanId| {
            let table = &self.estimates.tables[self.estimates.scans[scan.0].table.index()];
            let all = table.files.files().summary();
            all.decoded_size.0 as f64 * stage.forecast.rows_in_all() / all.rows.0.max(1) as f64
        };
        let work = || stage.expected_work + cost::scan(1.0, stage.scan.map_or(0.0, bytes));
        let is_long = || stage.slices_left > 0 && work() > RESTART * self.costs.slots() as f64;
        let waits = |plan: &Plan| self.has_waiting_scan(plan);
        let has_joins = || self.plans.iter().any(|plan| !plan.joins().is_empty());
        if self.settings.sampling
            || self.is_opening()
            || self.open_audit(&self.plans).is_some()
            || !self.plans.iter().any(waits)
            || !has_joins()
            || !refuted && !is_long()
        {
            return false;
        }
        let running: Vec<_> = self.running().map(|(id, _)| id).collect();
        self.halt_all(running);
        let needed = self.needed_of_roots();
        let mut plans = std::mem::take(&mut self.plans);
        plans.iter_mut().zip(needed).for_each(|(plan, needed)| self.begin_scans_in(plan, &needed));
        self.plans = plans;
        true
    }

    fn has_waiting_scan(&self, plan: &Plan) -> bool {
        let mut inputs = plan.children().into_iter().take(staged_inputs(plan));
        self.waiting_scan(plan).is_some() || inputs.any(|input| self.has_waiting_scan(input))
    }

    fn waiting_scan<'a>(&self, plan: &'a Plan) -> Option<&'a Scan> {
        let Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. }) = plan else {
            return None;
        };
        // The length of a series is certain, and a limit may rely on its being read in one piece.
        let is_known = self.estimates.is_counted(scan.table)
            || self.estimates.tables[scan.table.index()].sorted_by.is_some();
        (!is_known && !scan.rows.is_empty()).then_some(scan)
    }

    fn begin_scans_in(&mut self, plan: &mut Plan, needed: &Columns) {
        let Some(scan) = self.waiting_scan(plan) else {
            let below = self.estimates.needed_of_children(plan, needed);
            let staged = staged_inputs(plan);
            let children = plan.children_mut().into_iter().zip(below).take(staged);
            return children.for_each(|(child, needed)| self.begin_scans_in(child, &needed));
        };
        let (first, rest) = divided(scan);
        let columns = plan.columns().intersection(needed).copied().collect();
        let mut filling = self.new_filling(first, Layout::Hashed(Vec::new()), columns);
        self.fill(&mut filling, false);
        self.first_slices.extend(filling.input.iter().flat_map(Plan::driving_stages));
        *plan = Plan::union([Plan::Filling(Box::new(filling))].into_iter().chain(rest));
    }
}

/// How many of the first children of `plan` are run by stages. The build side of a join in place is not.
fn staged_inputs(plan: &Plan) -> usize {
    match plan {
        Plan::Join(join) if join.strategy == Strategy::InPlace => 1,
        _ => usize::MAX,
    }
}

/// The first rows of `scan`, and the others if there are any.
fn divided(scan: &Scan) -> (Plan, Option<Plan>) {
    let head = scan.rows.start_of_row_group(0);
    let rest = scan.rows.positions().without(&head);
    let part = |positions| {
        let rows = scan.rows.with(positions);
        let share = scan.share * rows.len() as f64 / scan.rows.len() as f64;
        Plan::source(Origin::Table(Scan { rows, share, ..scan.clone() }))
    };
    (part(head), (!rest.is_empty()).then(|| part(rest)))
}
