//! Notices, from the counts of its tasks, that a join in place reads its build table too often.

use std::collections::BTreeMap;

use pivotwell_protocol::{Counts, Rows, StageId};

use super::{Alignment, BuildTable};
use crate::checkpoint::Trigger;
use crate::planner::Planner;
use crate::stage::Launched;

/// A slice may read so many times its share of the build table, and so many row groups besides.
const SHARES: f64 = 4.0;
const ROW_GROUPS: f64 = 2.0;
/// Fewer rows than this beyond that cost less than a pivot would.
const FEW_ROWS: f64 = 100_000.0;
/// A slot reads about so many in the time that it takes to start the stages of a shuffle. In a large
/// cluster that is far more than its share of most tables.
pub(super) const ROWS_OF_A_RESTART: f64 = 2_000_000.0;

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

/// Whether a join is given up once its slices have read this `excess` of a table of so many rows.
fn is_wasteful(excess: f64, table_rows: f64) -> bool {
    excess >= FEW_ROWS.max(table_rows / 2.0)
}

impl Alignment {
    /// Whether the join would be given up, if so many `chunks` each read `excess_rows` beyond their share.
    pub fn would_be_given_up(&self, chunks: f64, excess_rows: f64) -> bool {
        let beyond_ends = chunks * (excess_rows - ROW_GROUPS * self.row_group_rows);
        is_wasteful(beyond_ends - (SHARES - 1.0) * self.table_rows, self.table_rows)
    }
}

impl Launched {
    pub fn overfetches(&self, slice: usize, counts: &Counts) -> bool {
        self.fetches.iter().any(|it| it.excess_in(self.portions[slice].rows, counts).is_some())
    }
}

impl Planner {
    /// Takes in the counts of a slice, committed or not, and sets it aside if it alone would hold up
    /// the stage. Says whether a join must now become a shuffle, as one must whose slices have read
    /// half of the table in vain.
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
            let a_slot = table_rows / self.costs.slots() as f64;
            let straggles = now.1 > SHARES * a_slot + ROWS_OF_A_RESTART;
            let is_wasteful = is_wasteful(fetches.excess, table_rows);
            if !straggles && !is_wasteful {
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
            if is_wasteful {
                self.estimates.in_place.scattered.entry(scan.id).or_insert(trigger);
                must_pivot = true;
            } else {
                self.set_aside(id, slice, at, trigger);
            }
        }
        must_pivot | self.must_leave_place(id)
    }
}
