//! Merges the small files of stored tables, one merge at a time.
//!
//! A merge is a write like any other, whose commit also takes the old files out of the manifest.
//! Of two that take the same file, one fails.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_catalog::{Change, Entry, Layout, Scope, Table};
use pivotwell_planner::query::Filing;
use pivotwell_protocol::{FileId, Result};

use super::Engine;
use super::history::Record;
use super::writes::{Staged, Writer, Writing};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// The user and the application that the history shows.
const AUTHOR: &str = "pivotwell";

type Merge = (Arc<Table>, Layout, Vec<FileId>);

impl Engine {
    pub async fn merge_small_files(self: Arc<Self>) {
        // The revision at which each table was found to have nothing to merge.
        let mut tidy = HashMap::new();
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            if !self.storage.is_keeper() {
                continue;
            }
            let (engine, known) = (self.clone(), std::mem::take(&mut tidy));
            let Ok((merges, now_tidy)) =
                self.threads.finish(async move { engine.merges(known) }).await
            else {
                continue;
            };
            tidy = now_tidy;
            let mut failed = false;
            for merge in merges {
                failed |= self.merge(merge).await.is_err();
            }
            if failed {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    fn merges(&self, known: HashMap<i64, u64>) -> Result<(Vec<Merge>, HashMap<i64, u64>)> {
        let catalog = self.catalog();
        let (manifests, mut merges, mut tidy) = (catalog.manifests()?, Vec::new(), HashMap::new());
        for table in catalog.tables() {
            let Some(manifest) = manifests.tables.get(&table.id) else { continue };
            let readable = manifest.files().filter(|entry| !entry.holders.is_empty());
            let sizes = readable.map(|Entry { id, description, .. }| {
                (*id, description.row_groups.iter().map(|group| group.0).sum(), description.size)
            });
            let is_new = known.get(&table.id) != Some(&manifest.changed);
            match is_new.then(|| pivotwell_keeper::to_merge(sizes)).filter(|it| !it.is_empty()) {
                Some(files) => merges.push((table, manifest.layout.clone(), files)),
                None => drop(tidy.insert(table.id, manifest.changed)),
            }
        }
        Ok((merges, tidy))
    }

    async fn merge(self: &Arc<Self>, (table, layout, merged): Merge) -> Result<()> {
        let text = format!("-- merge {} small files of {}", merged.len(), table.definition.name);
        let record = Record::begin(self, AUTHOR, AUTHOR, &text, false).await?;
        let tables = self.tables.clone();
        let planning = self.threads.finish(async move {
            let mut rows = tables.rows_of(table.clone(), &merged).await?;
            rows.query.filing = Some(Filing::OneFile);
            let change = Change::Merge { table, merged };
            Ok(Some(Writing {
                change,
                layout,
                rows: Some(rows),
                if_not_exists: false,
                read: Vec::new(),
            }))
        });
        let (settings, interrupt) = Default::default();
        let (engine, tables) = (self.clone(), self.tables.begin(Scope::Statement));
        let catalog = tables.catalog().clone();
        let writer = Writer { engine, tables, record, user: AUTHOR.into(), settings, interrupt };
        let Staged { write, unrecorded, .. } = writer.run(planning.await).await?;
        let committing = self.storage.committing(catalog, Vec::from_iter(write));
        let outcome = committing.commit(Some(unrecorded.record.owned.tenure)).await;
        let _ = unrecorded.record(outcome.as_ref().err()).await;
        outcome
    }
}
