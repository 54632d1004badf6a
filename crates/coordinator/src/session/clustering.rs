//! Lets a sort for `CLUSTER BY` and a delete of the same table both commit, in either order.
//!
//! A delete names rows by their positions, which a sort changes. So the commit that comes second is refused, looks
//! the rows up in the sorted files by their former positions, and is tried again.

use std::collections::BTreeMap;
use std::iter::once;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use pivotwell_catalog::{LocatedRows, Table, row_conflict, rows_sorted};
use pivotwell_protocol::Result;
use pivotwell_snapshot::{FilePiece, FileTree, RowSet, RowsByFile};
use pivotwell_sql::tables::Tables;
use tokio::sync::OwnedRwLockReadGuard;

use super::context::Context;
use super::{Engine, Interrupt};
use crate::storage::{CommitResult, Retry};

/// A sort that deletes have overtaken so often makes those of its own coordinator wait.
const TRIES_BEFORE_LOCKING: usize = 3;
const MOST_TRIES: usize = 200;
/// They travel in the program of one query.
const ROWS_LOOKED_UP_AT_ONCE: usize = 2 << 20;

impl Engine {
    /// The transaction of `tables` has sorted the `old` files. `commit` tries to commit it.
    pub(super) async fn commit_sort(
        self: &Arc<Self>,
        tables: &Tables,
        table: &Arc<Table>,
        old: &FileTree,
        commit: impl Fn() -> BoxFuture<'static, CommitResult>,
    ) -> Result<()> {
        let written = tables.catalog().written_to(table).unwrap_or_default().files;
        let sorted: FileTree =
            written.iter().zip(0..).map(|(it, at)| it.uncommitted_entry(at)).collect();
        let lock = self.compactions.delete_locks.lock().entry(table.id).or_default().clone();
        let trying = async {
            let (mut carried_over, mut _exclusive) = (RowSet::new(), None);
            for tries in 0..MOST_TRIES {
                match commit().await {
                    CommitResult::Retry(Retry::RowsSorted, _) => {}
                    result => return result.into_result(),
                }
                if tries == TRIES_BEFORE_LOCKING {
                    _exclusive = Some(lock.write().await);
                }
                let (engine, old) = (self.clone(), old.clone());
                let deleted = self.threads.run(async move { engine.deleted_since(&old) }).await?;
                let (new, idle) = (&deleted - &carried_over, Interrupt::default());
                let rows = self.look_up_rows(table, &sorted, &new, idle).await?;
                let (catalog, id) = (tables.catalog().clone(), table.id);
                self.threads.run(async move { catalog.carry_over(id, rows) }).await?;
                carried_over = deleted;
            }
            Err(rows_sorted())
        };
        let outcome = trying.await;
        self.compactions.delete_locks.lock().remove(&table.id);
        outcome
    }

    /// The positions in `files` that have been deleted since they were read. It waits for the catalog.
    fn deleted_since(&self, files: &FileTree) -> Result<RowSet> {
        self.catalog().refresh()?;
        let (manifests, mut positions) = (self.catalog().manifests()?, RowSet::new());
        for FilePiece { entry, file_position, .. } in files.pieces(once(files.positions())) {
            let now = entry
                .stored_id()
                .and_then(|id| manifests.files.get(id))
                .ok_or_else(row_conflict)?;
            let rows = now.entry.deleted_positions()? - entry.deleted_positions()?;
            positions.extend(rows.iter().map(|row| file_position + row));
        }
        Ok(positions)
    }

    /// The rows of the `sorted` files that had these `former` positions. Fails with 40001 if one has been deleted.
    async fn look_up_rows(
        self: &Arc<Self>,
        table: &Arc<Table>,
        sorted: &FileTree,
        former: &RowSet,
        interrupt: Interrupt,
    ) -> Result<RowsByFile> {
        let mut found = RowSet::new();
        for first in (0..former.len() as usize).step_by(ROWS_LOOKED_UP_AT_ONCE) {
            let some = Vec::from_iter(
                former.iter().skip(first).take(ROWS_LOOKED_UP_AT_ONCE).map(|at| at as i64),
            );
            let text = format!(
                "-- find {} deleted rows in the sorted files of {}",
                some.len(),
                table.definition.name
            );
            let (tables, table, files) = (self.tables.clone(), table.clone(), sorted.clone());
            let query = self
                .threads
                .run(async move { tables.rows_formerly_at(&table, files, some).await })
                .await?;
            let writer = self.own_writer(self.tables.clone(), &text, interrupt.clone()).await?;
            let mut running = writer.submit(query).await?;
            let batches = interrupt.guard((&mut running).try_collect::<Vec<_>>()).await;
            let _ = writer.record.end(running.totals(), batches.as_ref().err()).await;
            for batch in batches? {
                found.extend(
                    batch
                        .column(0)
                        .as_primitive::<Int64Type>()
                        .values()
                        .iter()
                        .map(|at| *at as u64),
                );
            }
        }
        if found.len() == former.len() { sorted.rows_by_file(&found) } else { Err(row_conflict()) }
    }
}

impl Context<'_> {
    /// Waits while a sort of a table that the transaction deletes from is about to commit.
    pub(super) async fn lock_for_deletes(&self) -> Result<Vec<OwnedRwLockReadGuard<()>>> {
        let locks = BTreeMap::from_iter(self.engine.compactions.delete_locks.lock().clone());
        let mut guards = Vec::new();
        for (table, lock) in locks {
            if self.tables.catalog().written().get(&table).is_some_and(|it| !it.deleted.is_empty())
            {
                guards.push(self.interrupt.guard(async { Ok(lock.read_owned().await) }).await?);
            }
        }
        Ok(guards)
    }

    /// Has the transaction's deletes name their rows by where sorts have moved them.
    pub(super) async fn follow_sorted_rows(&self) -> Result<()> {
        let catalog = self.tables.catalog();
        for table in catalog.tables() {
            let [_, mut rows] = catalog.written_to(&table).unwrap_or_default().deleted_by_origin();
            while !rows.is_empty() {
                let (catalog, id) = (catalog.clone(), table.id);
                let locating = self.off_thread(async move {
                    let store = catalog.manifest_store();
                    let LocatedRows { found, sorted } = store.locate_rows(rows, u64::MAX)?;
                    if sorted.is_empty() {
                        return catalog.relocate_deletes(id, found).map(|()| Default::default());
                    }
                    let files =
                        |(revision, former)| Ok((store.files_added_at(id, revision)?, former));
                    let sorts = sorted.into_iter().map(files).collect::<Result<Vec<_>>>()?;
                    // The holders of the sorted files must be known.
                    catalog.outside().refresh().map(|()| (found, sorts))
                });
                let sorts;
                (rows, sorts) = locating.await?;
                for (files, former) in sorts {
                    for (file, found) in self
                        .engine
                        .look_up_rows(&table, &files, &former, self.interrupt.clone())
                        .await?
                    {
                        *rows.entry(file).or_default() |= found;
                    }
                }
            }
        }
        Ok(())
    }
}
