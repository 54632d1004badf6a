//! Merges the small files of stored tables, one merge at a time.
//!
//! A merge is a write like any other, whose commit also takes the old files out of the manifest.
//! Of two that take the same file, one fails.
//!
//! A long transaction merges its own files, since each of its queries and checks of keys reads them all.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_catalog::{Change, Entry, Layout, Scope, Table};
use pivotwell_planner::query::Filing;
use pivotwell_protocol::{FileId, Result};
use pivotwell_sql::tables::Tables;

use super::history::Record;
use super::writes::{Staged, Writer, Writing};
use super::{Engine, Interrupt, Session};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// A transaction with fewer small files leaves them to be merged after its commit.
const OWN_FILES_WORTH_A_MERGE: usize = 32;
/// The user and the application that the history shows.
pub(super) const AUTHOR: &str = "pivotwell";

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
        for table in
            catalog.tables().into_iter().filter(|it| it.definition.check_readable().is_ok())
        {
            let Some(manifest) = manifests.tables.get(&table.id) else { continue };
            let readable = manifest.files().filter(|entry| !entry.holders.is_empty());
            let sizes = readable.map(|Entry { id, description, .. }| {
                (*id, description.row_groups.iter().map(|group| group.0).sum(), description.size)
            });
            let is_new = known.get(&table.id) != Some(&manifest.changed);
            match is_new.then(|| pivotwell_replication::to_merge(sizes)).filter(|it| !it.is_empty())
            {
                Some(files) => merges.push((table, manifest.layout.clone(), files)),
                None => drop(tidy.insert(table.id, manifest.changed)),
            }
        }
        Ok((merges, tidy))
    }

    async fn merge(self: &Arc<Self>, merge: Merge) -> Result<()> {
        let tables = self.tables.begin(Scope::Statement);
        let catalog = tables.catalog().clone();
        let Staged { write, unrecorded, .. } =
            self.stage_merge(tables, merge, Interrupt::default()).await?;
        let committing = self.storage.committing(catalog, Vec::from_iter(write));
        let outcome = committing.commit(None, Some(unrecorded.record.owned.term)).await;
        let _ = unrecorded.record(outcome.as_ref().err()).await;
        outcome
    }

    /// Adds it to the transaction that has these `tables`.
    async fn stage_merge(
        self: &Arc<Self>,
        tables: Tables,
        (table, layout, merged): Merge,
        interrupt: Interrupt,
    ) -> Result<Staged> {
        let text = format!("-- merge {} small files of {}", merged.len(), table.definition.name);
        let record = Record::begin(self, AUTHOR, AUTHOR, &text, false).await?;
        let source = tables.clone();
        let planning = self.threads.finish(async move {
            let mut rows = source.rows_of(table.clone(), &merged).await?;
            rows.query.filing = Some(Filing::OneFile);
            let change = Change::Merge { table, merged };
            Ok(Some(Writing {
                change,
                layout,
                rows: Some(rows),
                if_not_exists: false,
                read: Vec::new(),
                views: Vec::new(),
            }))
        });
        let (engine, settings) = (self.clone(), Default::default());
        let writer = Writer { engine, tables, record, user: AUTHOR.into(), settings, interrupt };
        writer.run(planning.await).await
    }
}

impl Session {
    /// Of those that the open transaction has added to `table`. If it fails, they stay as they are.
    pub(super) async fn merge_own_files(&mut self, table: Arc<Table>) -> Result<()> {
        if self.transaction.as_ref().is_none_or(|it| it.writes.len() < OWN_FILES_WORTH_A_MERGE) {
            return Ok(());
        }
        let (tables, catalog) = (self.tables().clone(), self.tables().catalog().clone());
        let own = catalog.written_to(&table).unwrap_or_default().files;
        let sizes = own
            .iter()
            .filter_map(|it| Some((it.file.stored.as_ref()?.id, it.rows(), it.file.size)));
        let merged = pivotwell_replication::last_to_merge(&Vec::from_iter(sizes));
        if merged.len() < OWN_FILES_WORTH_A_MERGE {
            return Ok(());
        }
        let describing =
            async move { Ok((table.clone(), catalog.layout(&table)?.unwrap_or_default(), merged)) };
        let merge = self.off_thread(describing).await?;
        let Staged { write, unrecorded, .. } =
            self.engine.stage_merge(tables, merge, self.interrupt.clone()).await?;
        if let Some(transaction) = &mut self.transaction {
            transaction.writes.extend(write);
            transaction.release_merged_writes();
        }
        unrecorded.record(None).await
    }
}
