//! Gathers concurrent small inserts into one query, one file and one commit.
//!
//! Under load, an `INSERT … VALUES` that commits by itself computes its rows as it is planned, and runs no query.
//! Its commit waits in its table's queue. One task takes all that wait, writes their rows, and commits them with
//! their transactions, so each one's rights and history are checked as usual. Nobody waits for a group to fill.
//!
//! A group commits whole or not at all. If it does not, each member runs again alone, and so gets only its own error.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use parking_lot::Mutex;
use pivotwell_catalog::{
    AsOf, Author, Catalog, Change, Layout, Scope, Table, is_conflict, not_gathered,
};
use pivotwell_protocol::{Error, Result, SqlState, Term};
use tokio::sync::oneshot;

use super::writes::{Staged, Writing};
use super::{Engine, Interrupt, Session};
use crate::storage::lost_file;

/// With fewer statements writing at once, each writes its own file, and has its own profile.
const LEAST_WRITERS: usize = 5;
/// Of one insert, in memory. A larger one is worth a file of its own.
pub(super) const MOST_INSERT_BYTES: usize = 1 << 20;
/// The rows of a group travel in its query's program.
const MOST_GROUP_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Gathering {
    /// Each statement that writes and commits by itself holds a clone.
    writers: Arc<()>,
    /// By table. A table has an entry while a task serves it. Each member is a session's, which bounds it.
    queues: Mutex<HashMap<i64, Vec<Member>>>,
}

/// The rows of an insert that has written no file.
pub(super) struct ComputedRows {
    pub table: Arc<Table>,
    pub layout: Layout,
    pub rows: RecordBatch,
}

struct Member {
    rows: RecordBatch,
    user: String,
    transaction: (Catalog, Option<Author>, Option<Term>),
    /// Set by whoever is first: its session to withdraw it, or the task to commit it.
    is_decided: Arc<AtomicBool>,
    outcome: oneshot::Sender<Result<()>>,
}

impl Gathering {
    /// A statement counts as writing while it holds the first value. The second says whether to gather it.
    pub(super) fn count_writer(&self) -> (Arc<()>, bool) {
        (self.writers.clone(), Arc::strong_count(&self.writers) > LEAST_WRITERS)
    }

    /// With none left, the table's task must end.
    fn next_group(&self, table: i64) -> Option<Vec<Member>> {
        let (mut queues, mut bytes) = (self.queues.lock(), 0);
        let mut group = queues.remove(&table).filter(|waiting| !waiting.is_empty())?;
        let fitting = group.iter().take_while(|member| {
            bytes += member.rows.get_array_memory_size();
            bytes <= MOST_GROUP_BYTES
        });
        let count = fitting.count().max(1);
        queues.insert(table, group.split_off(count));
        Some(group)
    }
}

impl Session {
    /// Commits a transaction whose one statement has these `computed` rows.
    pub(super) async fn commit_gathered(
        &self,
        computed: ComputedRows,
        author: Option<Author>,
        term: Option<Term>,
    ) -> Result<()> {
        let ComputedRows { table, layout, rows } = computed;
        let ((outcome, mut ended), is_decided) = (oneshot::channel(), Arc::<AtomicBool>::default());
        let (user, transaction) =
            (self.identity.name.clone(), (self.tables().catalog().clone(), author, term));
        let member = Member { rows, user, transaction, is_decided: is_decided.clone(), outcome };
        match self.engine.gathering.queues.lock().entry(table.id) {
            Entry::Occupied(queue) => queue.into_mut().push(member),
            Entry::Vacant(place) => {
                place.insert(vec![member]);
                tokio::spawn(self.engine.clone().serve_queue(table, layout));
            }
        }
        let ended = match self.interrupt.guard(async { Ok((&mut ended).await) }).await {
            Ok(ended) => ended,
            Err(interruption) if !is_decided.swap(true, AcqRel) => return Err(interruption),
            Err(_) => ended.await,
        };
        ended.map_err(|_| {
            Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "a commit has no outcome")
        })?
    }
}

impl Engine {
    async fn serve_queue(self: Arc<Self>, table: Arc<Table>, layout: Layout) {
        while let Some(group) = self.gathering.next_group(table.id) {
            let (engine, table, layout) = (self.clone(), table.clone(), layout.clone());
            // In a task of its own, so that the queue is still served after a panic.
            let _ = tokio::spawn(async move {
                let outcome = engine.commit_group(table, layout, &group).await;
                group.into_iter().for_each(|member| _ = member.outcome.send(outcome.clone()));
            })
            .await;
        }
    }

    async fn commit_group(
        self: &Arc<Self>,
        table: Arc<Table>,
        layout: Layout,
        group: &[Member],
    ) -> Result<()> {
        let tables = self.tables.begin(Scope::Statement);
        let (catalog, batches) =
            (tables.catalog().clone(), Vec::from_iter(group.iter().map(|it| it.rows.clone())));
        let text =
            format!("-- write the rows of {} inserts into {}", group.len(), table.definition.name);
        let mut writer = self.own_writer(tables.clone(), &text, Interrupt::default()).await?;
        // Admission must not queue it behind compactions.
        writer.user.clone_from(&group[0].user);
        let as_of = AsOf { revision: catalog.revision(), ..AsOf::default() };
        let planning = self.threads.finish(async move {
            let rows =
                concat_batches(batches[0].schema_ref(), &batches).map_err(Error::internal)?;
            let rows = tables.gathered_rows(table.clone(), layout.clone(), rows).await?;
            Ok(Some(Writing::of_rows(Change::Append(table), layout, rows)))
        });
        let staged = writer.run_as_of(as_of, planning.await).await;
        let Staged { write, unrecorded, .. } = staged.map_err(|_| not_gathered())?;
        let mut committing = self.storage.committing(catalog, Vec::from_iter(write));
        committing.gathered = group.iter().map(|member| member.transaction.clone()).collect();
        let outcome = match group.iter().any(|member| member.is_decided.swap(true, AcqRel)) {
            true => Err(not_gathered()),
            false => committing.commit(None, Some(unrecorded.record.owned.term)).await,
        };
        let error = outcome.clone().err();
        tokio::spawn(async move { unrecorded.record(error.as_ref()).await });
        outcome
            .map_err(|it| if is_conflict(&it) || it == lost_file() { not_gathered() } else { it })
    }
}
