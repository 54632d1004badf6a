//! The summaries of this coordinator's latest loads.
//!
//! A summary describes a table for as long as that has exactly the rows that the load wrote. It is kept only in
//! memory: without it, `ANALYZE` reads the table.

use std::collections::VecDeque;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_formats::write::summary::Summary;
use pivotwell_protocol::{Rows, WriteId};
use pivotwell_snapshot::FileTree;

/// Each takes a few MiB at most.
const MOST_LOADS: usize = 32;
/// A smaller table is read again in next to no time, with finer sketches.
const FEWEST_ROWS: Rows = Rows(1_000_000);

#[derive(Default)]
pub struct Loads(Mutex<VecDeque<(WriteId, Arc<Summary>)>>);

impl Loads {
    pub fn remember(&self, write: WriteId, summary: Summary) {
        if summary.rows >= FEWEST_ROWS {
            let mut loads = self.0.lock();
            loads.push_front((write, Arc::new(summary)));
            loads.truncate(MOST_LOADS);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// The summary of the load that wrote all `files`, if they still have all of its rows.
    pub fn summary_of(&self, files: &FileTree) -> Option<Arc<Summary>> {
        let writes = files.iter().map(|entry| entry.stored_id().map(|id| id.write));
        let write = writes.dedup().exactly_one().ok()??;
        let summary = self.0.lock().iter().find(|load| load.0 == write)?.1.clone();
        (summary.rows == files.summary().live_rows()).then_some(summary)
    }
}
