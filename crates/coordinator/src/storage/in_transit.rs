//! Keeps the files of queries that have been taken over, or wait to be.
//!
//! Nobody pins a query's files while it has no owner. So the keeper reads from each journal which
//! revisions of which tables the query began with.

use std::collections::HashMap;

use pivotwell_catalog::Catalog;
use pivotwell_protocol::{QueryId, Result};

use crate::driver::stored_tables_of;

/// The tables of each query, each with its revision.
#[derive(Default)]
pub(super) struct InTransit(HashMap<QueryId, Vec<(i64, u64)>>);

impl InTransit {
    /// It waits for the catalog.
    pub fn catch_up(&mut self, catalog: &Catalog) -> Result<()> {
        let mut known = std::mem::take(&mut self.0);
        for query in catalog.roll()?.queries_in_transit() {
            let tables = match known.remove(&query) {
                None => catalog.start_of_journal(query)?.map(|it| stored_tables_of(&it)),
                known => known,
            };
            self.0.extend(tables.map(|tables| (query, tables)));
        }
        Ok(())
    }

    /// None of these queries reads the table as of an earlier revision.
    pub fn oldest_read(&self, table: i64) -> u64 {
        let reads = self.0.values().flatten().filter(|(read, _)| *read == table);
        reads.map(|(_, revision)| *revision).min().unwrap_or(u64::MAX)
    }
}
