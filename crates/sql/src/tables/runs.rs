//! Lists the row groups of a very large table in runs, each of which the planner takes for one.
//!
//! A query keeps an entry for each in its plan, its slices and its journal. Workers still rule out single
//! row groups, by the footers.

use std::sync::Arc;

use pivotwell_protocol::{Bytes, Rows, Zone};

/// A table with more has its row groups listed in runs.
pub const MOST_SINGLE_ROW_GROUPS: usize = 1 << 16;
const ROW_GROUPS_A_RUN: usize = 64;
/// The zone of a shorter run would take more than the run saves.
const SHORTEST_RUN: usize = 8;

fn run_length(row_groups: usize) -> usize {
    if row_groups < SHORTEST_RUN { 1 } else { ROW_GROUPS_A_RUN }
}

/// Of one file.
pub fn sizes(row_groups: &[(Rows, Bytes)]) -> Vec<(Rows, Bytes)> {
    let runs = row_groups.chunks(run_length(row_groups.len()));
    runs.map(|run| (run.iter().map(|it| it.0).sum(), run.iter().map(|it| it.1).sum())).collect()
}

/// A file has one zone for each row group, one for them all, or none.
pub fn zones(zones: &Arc<[Zone]>) -> Arc<[Zone]> {
    match run_length(zones.len()) {
        1 => zones.clone(),
        length => zones.chunks(length).map(Zone::around).collect(),
    }
}
