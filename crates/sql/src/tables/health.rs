//! Notes how many rows queries find in tables, and says whose statistics should be made anew.
//!
//! A query counts a table when it lists all of its files. It only leaves a note in memory, so that
//! it never waits for the catalog.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use chrono::Utc;
use parking_lot::Mutex;
use pivotwell_catalog::{Count, Health, Table};
use pivotwell_protocol::{QueryId, Result, Rows};

use super::Tables;

/// The least time between two automatic analyses of a table, whether or not the first succeeded.
const REST: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Notes {
    /// Held while counts are on their way to the catalog, so that a reader waits for them.
    storing: Mutex<()>,
    /// By the table's id.
    unstored: Mutex<HashMap<i64, Count>>,
    /// Whether any has been made since this was last asked.
    are_new: AtomicBool,
    analyzes_by_default: AtomicBool,
}

impl Tables {
    /// For the tables that have not been told otherwise.
    pub fn analyze_automatically(&self, wanted: bool) {
        self.0.notes.analyzes_by_default.store(wanted, Relaxed);
    }

    pub fn note_counts(&self, query: QueryId, counted: &[(Arc<Table>, Rows)]) {
        let at = Utc::now();
        let count =
            |table: &Table, rows| Count { rows, believed: table.statistics.rows, at, query };
        let counts = counted.iter().map(|(table, rows)| (table.id, count(table, *rows)));
        self.0.notes.unstored.lock().extend(counts);
        self.0.notes.are_new.store(true, Relaxed);
    }

    /// Stores the counts, and says whether any is new since the last call. It waits for the catalog.
    pub fn take_up_counts(&self) -> Result<bool> {
        let are_new = self.0.notes.are_new.swap(false, Relaxed);
        self.store_counts().map(|()| are_new)
    }

    fn store_counts(&self) -> Result<()> {
        let _storing = self.0.notes.storing.lock();
        let counts = std::mem::take(&mut *self.0.notes.unstored.lock());
        if counts.is_empty() { Ok(()) } else { self.0.catalog.record_counts(&counts) }
    }

    /// Every table, with whether it is analyzed automatically. It waits for the catalog.
    pub(crate) fn health(&self) -> Result<Vec<(Arc<Table>, Health)>> {
        self.store_counts()?;
        let (mut all, usual) = (self.0.catalog.health()?, &self.0.notes.analyzes_by_default);
        all.iter_mut().for_each(|(_, it)| _ = it.auto_analyze.get_or_insert(usual.load(Relaxed)));
        Ok(all)
    }

    /// The most wrong table that the caller is now to analyze, if any. It waits for the catalog.
    pub fn claim_wrong_table(&self) -> Result<Option<Arc<Table>>> {
        let wrong = self.health()?.into_iter().filter_map(|(table, health)| {
            let count = health.count.filter(|count| count.shows_wrong(&table))?;
            (health.auto_analyze == Some(true)).then_some((count.error_factor(&table), table))
        });
        let mut wrong: Vec<_> = wrong.collect();
        wrong.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (_, table) in wrong {
            if self.0.catalog.claim_analysis(&table, REST)? {
                return Ok(Some(table));
            }
        }
        Ok(None)
    }
}
