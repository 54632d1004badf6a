//! Notices, from the counts of its tasks, that a join in place reads its build table too often.

use std::collections::BTreeMap;

use pivotwell_protocol::{Counts, JoinId, Rows, StageId};

use super::BuildTable;
use crate::checkpoint::Trigger;
use crate::planner::{Command, Planner};
use crate::stage::Launched;

/// A slice may read so many times its share of the build table, and so many row groups besides.
const SHARES: f64 = 4.0;
const ROW_GROUPS: f64 = 2.0;
/// Fewer rows than this beyond that cost less than a pivot would.
const FEW_ROWS: f64 = 100_000.0;

/// What the slices of one stage have read of one build table.
#[derive(Clone, Debug)]
pub struct Fetches {
    pub table: BuildTable,
    /// The rows of the build table for each row of the stage's own.
    share_a_row: f64,
    /// What any slice may read at the two ends of its keys.
    spare_rows: f64,
    /// For each slice that has read too much: how much, and by how many rows too much.
    excessive: BTreeMap<usize, (Rows, f64)>,
    excess: f64,
}

impl Fetches {
    /// `probe_rows` are all rows of the table that the stage scans a part of.
    pub fn new(table: BuildTable, probe_rows: f64) -> Self {
        let share_a_row = table.scan.rows.len() as f64 / probe_rows.max(1.0);
        let spare_rows = ROW_GROUPS * table.scan.rows.rows_a_row_group();
        Self { table, share_a_row, spare_rows, excessive: BTreeMap::new(), excess: 0.0 }
    }

    /// What a slice of so many `rows` has read by its `counts`, and the excess, if there is one.
    fn excess_in(&self, rows: f64, counts: &Counts) -> Option<(Rows, f64)> {
        let fetched = counts.joins.iter().find(|it| it.join == self.table.join)?.fetched;
        let excess = fetched.0 as f64 - SHARES * rows * self.share_a_row - self.spare_rows;
        (excess > 0.0).then_some((fetched, excess))
    }
}

impl Launched {
    pub fn overfetches(&self, slice: usize, counts: &Counts) -> bool {
        self.fetches.iter().any(|it| it.excess_in(self.portions[slice].rows, counts).is_some())
    }
}

impl Planner {
    /// Takes in the counts of a slice, committed or not. Says whether a join must now become a shuffle:
    /// its slices have read half of the table in vain, or this one alone would hold up the stage.
    pub(crate) fn watch_fetches(&mut self, id: StageId, slice: usize, counts: &Counts) -> bool {
        let mut must_pivot = false;
        for at in 0..self.stages[id.index()].fetches.len() {
            let Launched { fetches, portions, .. } = &mut self.stages[id.index()];
            let fetches = &mut fetches[at];
            let Some(now) = fetches.excess_in(portions[slice].rows, counts) else { continue };
            let known = fetches.excessive.entry(slice).or_default();
            if now.1 > known.1 {
                fetches.excess += now.1 - std::mem::replace(known, now).1;
            }
            let table_rows = fetches.table.scan.rows.len() as f64;
            let straggles = now.1 > SHARES * table_rows / self.costs.slots() as f64;
            if fetches.excess < FEW_ROWS || fetches.excess < table_rows / 2.0 && !straggles {
                continue;
            }
            let fetched: Rows = fetches.excessive.values().map(|it| it.0).sum();
            let rows: f64 = fetches.excessive.keys().map(|&slice| portions[slice].rows).sum();
            let (share, slices) = (rows * fetches.share_a_row, fetches.excessive.len());
            let scan = &fetches.table.scan;
            let name = &self.estimates.tables[scan.table.index()].name;
            let size = |rows| self.estimates.size(rows, scan.fields.iter().map(|field| &field.1));
            let trigger = Trigger {
                reason: format!(
                    "{slices} of its slices have read {fetched} rows of {name}, and their share is {share:.0}"
                ),
                estimated: Some(size(share)),
                observed: size(fetched.0 as f64),
            };
            self.estimates.in_place.scattered.entry(scan.id).or_insert(trigger);
            must_pivot = true;
        }
        must_pivot
    }

    /// A task of the stage has failed with [`Failure::Scattered`](pivotwell_protocol::Failure::Scattered).
    pub fn scattered(&mut self, id: StageId, join: JoinId) -> Vec<Command> {
        self.begin_event();
        let stage = &self.stages[id.index()];
        if let Some(Fetches { table, .. }) = stage.fetches.iter().find(|it| it.table.join == join) {
            let name = &self.estimates.tables[table.scan.table.index()].name;
            let reason = format!(
                "the keys of one slice lie in more files of {name} than its task was told of"
            );
            let columns = table.scan.fields.iter().map(|field| &field.1);
            let observed = self.estimates.size(table.scan.rows.len() as f64, columns);
            let trigger = Trigger { reason, estimated: None, observed };
            self.estimates.in_place.scattered.entry(table.scan.id).or_insert(trigger);
        }
        self.advance()
    }
}
