//! Adds a statement's files to its transaction.
//!
//! A long transaction merges its own files, since each of its queries and checks of keys reads them all.

use std::sync::Arc;

use pivotwell_catalog::Table;
use pivotwell_protocol::Result;

use crate::session::commands::restore_backup;
use crate::session::commands::write::{self, Made, Progress};
use crate::session::merging::Merge;
use crate::session::statement::backup::RestoreBackup;
use crate::session::writes::Staged;
use crate::session::{Done, Parameter, Session, Statement};

/// A transaction with fewer small files leaves them to be merged after its commit.
const OWN_FILES_WORTH_A_MERGE: usize = 32;

impl Session {
    pub(in crate::session) async fn write(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
    ) -> Result<Done> {
        let open = self.transaction.as_mut().map(|it| (it.may_gather, it.ungathered.take()));
        let (may_gather, record) = open.unwrap_or_default();
        let progress =
            write::run(&self.context(), statement, parameters, may_gather, record).await?;
        let Made { done, staged, appended, computed } = match progress {
            Progress::Made(made) => *made,
            Progress::ForIceberg(writer, write) => {
                return Box::pin(self.write_to_iceberg(statement, *writer, *write)).await;
            }
        };
        if let Some((write, rows)) = staged.write.as_ref().zip(staged.repeatable) {
            self.keep_recipe(write, rows);
        }
        if let Some(transaction) = &mut self.transaction {
            transaction.writes.extend(staged.write);
            transaction.computed = computed;
        }
        self.unrecorded = Some(staged.unrecorded);
        if let Some(table) = appended
            && let Err(error) = self.merge_own_files(table).await
        {
            tracing::debug!(%error, "a transaction's files could not be merged");
        }
        Ok(done)
    }

    pub(in crate::session) async fn restore_backup(
        &mut self,
        statement: &Statement,
        restore: RestoreBackup,
    ) -> Result<Done> {
        let restored = restore_backup::run(&self.context(), statement, restore).await?;
        if let Some(transaction) = &mut self.transaction {
            transaction.writes.extend(restored.writes);
        }
        self.unrecorded = Some(restored.unrecorded);
        Ok(restored.done)
    }

    /// Of those that the open transaction has added to `table`. If it fails, they stay as they are.
    async fn merge_own_files(&mut self, table: Arc<Table>) -> Result<()> {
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
        let describing = async move {
            let layout = catalog.layout(&table)?.unwrap_or_default();
            Ok(Merge { table, layout, files: merged, sorts: false })
        };
        let merge = self.context().off_thread(describing).await?;
        let (Staged { write, unrecorded, .. }, _) =
            self.engine.stage_merge(tables, merge, self.interrupt.clone()).await?;
        if let Some(transaction) = &mut self.transaction {
            transaction.writes.extend(write);
            transaction.release_merged_writes();
        }
        unrecorded.record(None).await
    }
}
