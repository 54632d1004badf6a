//! Keeps the files of queries that have been taken over, or wait to be.
//!
//! Only a query's first owner pins its files. For the others, the keeper reads from each journal
//! which files the query began with.

use std::collections::{HashMap, HashSet};

use pivotwell_catalog::{Catalog, Manifest};
use pivotwell_protocol::{FileId, QueryId, Result};

use crate::driver::stored_files_of;

#[derive(Default)]
pub(super) struct InTransit(HashMap<QueryId, HashSet<FileId>>);

impl InTransit {
    /// It waits for the catalog.
    pub fn catch_up(&mut self, catalog: &Catalog) -> Result<()> {
        let mut known = std::mem::take(&mut self.0);
        for query in catalog.roll()?.queries_in_transit() {
            let files = match known.remove(&query) {
                None => catalog.start_of_journal(query)?.map(|it| stored_files_of(&it)),
                known => known,
            };
            self.0.extend(files.map(|files| (query, files)));
        }
        Ok(())
    }

    /// The last revision at which the table had all of its files that these queries read.
    pub fn oldest_read(&self, manifest: &Manifest) -> u64 {
        let gone =
            manifest.entries().filter_map(|it| Some((it.id, it.replaced.or(manifest.dropped)?)));
        let read = gone.filter(|(file, _)| self.0.values().any(|files| files.contains(file)));
        read.map(|(_, left)| left.saturating_sub(1)).min().unwrap_or(u64::MAX)
    }
}
