//! Gathers concurrent small inserts into one query, one file and one commit.
//!
//! Under load, an `INSERT … VALUES` that commits by itself computes its rows as it is planned, and runs no query.
//! Its commit waits in its table's queue. One task takes all that wait, writes their rows, and commits them with
//! their transactions, so each one's rights and history are checked as usual. Nobody waits for a group to fill.
//!
//! A group commits whole or not at all. If it does not, each member runs again alone, and so gets only its own error.

mod queues;

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};

use arrow::compute::concat_batches;
use pivotwell_catalog::{AsOf, Author, Change, Layout, Scope, Table, not_gathered};
use pivotwell_protocol::{Error, Result, SqlState, Term};
use tokio::sync::oneshot;

use self::queues::Member;
pub use self::queues::{ComputedRows, Gathering, MOST_INSERT_BYTES};
use super::context::Context;
use super::writes::{Staged, Writing};
use super::{Engine, Interrupt};
use crate::storage::{CommitResult, Retry};

impl Context<'_> {
    /// Commits a transaction whose one statement has these `computed` rows.
    pub(super) async fn commit_gathered(
        &self,
        computed: ComputedRows,
        author: Option<Author>,
        term: Option<Term>,
    ) -> CommitResult {
        let ComputedRows { table, layout, rows } = computed;
        let ((outcome, mut ended), is_decided) = (oneshot::channel(), Arc::<AtomicBool>::default());
        let (user, transaction) =
            (self.identity.name.clone(), (self.tables.catalog().clone(), author, term));
        let member = Member { rows, user, transaction, is_decided: is_decided.clone(), outcome };
        match self.engine.gathering.queues.lock().entry(table.version()) {
            Entry::Occupied(queue) => queue.into_mut().push(member),
            Entry::Vacant(place) => {
                place.insert(vec![member]);
                tokio::spawn(self.engine.clone().serve_queue(table, layout));
            }
        }
        let ended = match self.interrupt.guard(async { Ok((&mut ended).await) }).await {
            Ok(ended) => ended,
            Err(interruption) if !is_decided.swap(true, AcqRel) => return interruption.into(),
            Err(_) => ended.await,
        };
        ended.unwrap_or_else(|_| {
            Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "a commit has no outcome").into()
        })
    }
}

impl Engine {
    async fn serve_queue(self: Arc<Self>, table: Arc<Table>, layout: Layout) {
        while let Some(group) = self.gathering.next_group(table.version()) {
            let (engine, table, layout) = (self.clone(), table.clone(), layout.clone());
            // In a task of its own, so that the queue is still served after a panic.
            let _ = tokio::spawn(async move {
                let outcome =
                    engine.commit_group(table, layout, &group).await.unwrap_or_else(Into::into);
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
    ) -> Result<CommitResult> {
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
            true => not_gathered().into(),
            false => committing.commit(None, Some(unrecorded.record.owned.term)).await,
        };
        let error = outcome.clone().into_result().err();
        tokio::spawn(async move { unrecorded.record(error.as_ref()).await });
        Ok(if outcome.retry().is_some_and(|it| it != Retry::StaleCatalog) {
            not_gathered().into()
        } else {
            outcome
        })
    }
}
