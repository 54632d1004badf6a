//! Compaction: merges small files, rewrites those with many deleted rows, and sorts tables with `CLUSTER BY`.
//!
//! A compaction is a write like any other, whose commit also takes the old files out of the manifest, and
//! carries over the deletes that were made meanwhile. Of two that take the same file, one fails.

mod compactions;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use pivotwell_catalog::{Change, Layout, Manifest, Scope, Table};
use pivotwell_planner::query::Filing;
use pivotwell_protocol::{FileId, Result};
use pivotwell_snapshot::TableSnapshot;
use pivotwell_sql::tables::Tables;

pub use self::compactions::Compactions;
use super::history::{AUTHOR, Record};
use super::writes::{Staged, Writer, Writing};
use super::{Engine, Interrupt};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// Each is one task.
const COMPACTIONS_AT_ONCE: usize = 8;

/// Files of one table, whose live rows are to be written again.
pub(super) struct Merge {
    pub table: Arc<Table>,
    pub layout: Layout,
    pub files: Vec<FileId>,
    /// Whether the rows are sorted by the table's `CLUSTER BY`. Otherwise they keep their order, in one file.
    pub sorts: bool,
}

/// Gives the groups of a table's files that are each to be written again together.
type Choice = fn(&Manifest) -> Vec<Vec<FileId>>;

impl Engine {
    /// Large files have loops of their own, so that small ones do not pile up while one is rewritten.
    pub async fn compact_files(self: Arc<Self>) {
        let small = |manifest: &Manifest| {
            manifest.small_files.groups_to_merge().take(COMPACTIONS_AT_ONCE).collect()
        };
        let sparse = |manifest: &Manifest| {
            manifest.sparse_files.iter().take(COMPACTIONS_AT_ONCE).map(|id| vec![*id]).collect()
        };
        let unsorted = |manifest: &Manifest| vec![manifest.files_to_sort()];
        futures::join!(
            self.keep_compacting(small, 2, false),
            self.keep_compacting(sparse, 1, false),
            self.keep_compacting(unsorted, 1, true)
        );
    }

    /// A group is left alone if fewer than `least` of its files are unclaimed.
    async fn keep_compacting(self: &Arc<Self>, choose: Choice, least: usize, sorts: bool) {
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            if !self.storage.is_keeper() {
                continue;
            }
            let engine = self.clone();
            let claiming = self.threads.finish(async move { engine.claim(choose, least, sorts) });
            let Ok(merges) = claiming.await else { continue };
            let claimed: HashSet<_> = merges.iter().flat_map(|it| it.files.clone()).collect();
            let outcome = self.merge_all(merges, &Interrupt::default()).await;
            self.compactions.claimed.lock().retain(|file| !claimed.contains(file));
            if outcome.is_err() {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    fn claim(&self, choose: Choice, least: usize, sorts: bool) -> Result<Vec<Merge>> {
        let (manifests, mut merges) = (self.catalog().manifests()?, Vec::new());
        let tables = self.catalog().tables().into_iter();
        for table in tables.filter(|it| it.definition.check_readable().is_ok()) {
            let manifest = manifests.tables.get(&table.id);
            let Some(manifest) =
                manifest.filter(|it| it.layout.alterations.version == table.layout_version)
            else {
                continue;
            };
            let groups = choose(manifest);
            if self.would_cost_versions(&manifests, manifest, groups.iter().flatten()) {
                continue;
            }
            for mut files in groups {
                let mut claimed = self.compactions.claimed.lock();
                files.retain(|file| !claimed.contains(file));
                if files.len() >= least {
                    claimed.extend(&files);
                    merges.push(Merge {
                        table: table.clone(),
                        layout: manifest.layout.clone(),
                        files,
                        sorts,
                    });
                }
            }
        }
        Ok(merges)
    }

    /// Each commits by itself. One that fails does not stop the others.
    pub(super) async fn merge_all(
        self: &Arc<Self>,
        merges: Vec<Merge>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let merging =
            futures::stream::iter(merges).map(|merge| self.merge(merge, interrupt.clone()));
        merging
            .buffer_unordered(COMPACTIONS_AT_ONCE)
            .fold(Ok(()), async |all, one| all.and(one))
            .await
    }

    async fn merge(self: &Arc<Self>, merge: Merge, interrupt: Interrupt) -> Result<()> {
        interrupt.guard(async { Ok(()) }).await?;
        let tables = self.tables.begin(Scope::Statement);
        let (table, sorts) = (merge.table.clone(), merge.sorts);
        let (Staged { write, unrecorded, .. }, old) =
            self.stage_merge(tables.clone(), merge, interrupt).await?;
        let (catalog, term) = (tables.catalog(), Some(unrecorded.record.owned.term));
        let commit = || {
            self.storage
                .committing(catalog.clone(), Vec::from_iter(write.clone()))
                .commit(None, term)
                .boxed()
        };
        let outcome = match sorts {
            true => self.commit_sort(&tables, &table, old.files(), commit).await,
            false => commit().await.into_result(),
        };
        let _ = unrecorded.record(outcome.as_ref().err()).await;
        outcome
    }

    /// Adds it to the transaction that has these `tables`. Also returns the old files, as it has read them.
    pub(super) async fn stage_merge(
        self: &Arc<Self>,
        tables: Tables,
        Merge { table, layout, files, sorts }: Merge,
        interrupt: Interrupt,
    ) -> Result<(Staged, TableSnapshot)> {
        let text = match (files.len(), &table.definition.name) {
            (count, name) if sorts => format!("-- sort {count} files of {name}"),
            (1, name) => format!("-- write a file of {name} again, without its deleted rows"),
            (count, name) => format!("-- merge {count} small files of {name}"),
        };
        let writer = self.own_writer(tables.clone(), &text, interrupt).await?;
        let planning = self.threads.finish(async move {
            let mut rows = match sorts {
                true => {
                    tables
                        .clustered_rows_of(table.clone(), &files, &layout.clustering.columns)
                        .await?
                }
                false => tables.rows_of(table.clone(), &files).await?,
            };
            rows.query.filing = (!sorts).then_some(Filing::OneFile);
            let (merged, sorted) = (
                rows.snapshot_of(&table.definition.name),
                sorts.then_some(layout.clustering.level),
            );
            let change = Change::Merge { table, merged: merged.clone(), sorted };
            Ok((Writing::of_rows(change, layout, rows), merged))
        });
        let planned = planning.await;
        let old = planned.as_ref().map(|(_, old)| old.clone()).unwrap_or_default();
        Ok((writer.run(planned.map(|(writing, _)| Some(writing))).await?, old))
    }

    /// For a query that the cluster makes by itself, which the history shows with this `text`.
    pub(super) async fn own_writer(
        self: &Arc<Self>,
        tables: Tables,
        text: &str,
        interrupt: Interrupt,
    ) -> Result<Writer> {
        let record = Record::begin(self, AUTHOR, AUTHOR, text, false).await?;
        let (engine, settings) = (self.clone(), Default::default());
        Ok(Writer { engine, tables, record, user: AUTHOR.into(), settings, interrupt, limit: None })
    }
}
