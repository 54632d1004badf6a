//! From a statement to its commit, and what is done if another transaction was first.
//!
//! Nothing that can fail comes after a commit. So an error means that nothing has changed, unless it
//! says that the catalog's answer was lost.

use std::sync::{Arc, Weak};
use std::time::Instant;

use futures::FutureExt;
use pivotwell_catalog::Scope;
use pivotwell_protocol::{Error, Result, SqlState, Term};

use super::log::log_changes;
use super::remaking::Suspects;
use super::retry::Try;
use super::{Kind, Transaction};
use crate::session::commit::{self, MOST_TRIES, back_off};
use crate::session::statement::Command;
use crate::session::writes::Unrecorded;
use crate::session::{Outcome, Parameter, Session, Statement};
use crate::storage::{CommitResult, Retry, Write};

/// How far a transaction had come before a statement.
pub struct Edits {
    count: usize,
    /// With its position.
    last_write: Option<(usize, Weak<Write>)>,
}

impl Session {
    /// Runs a statement in the open transaction, or in a new one. One that makes the only change
    /// of its transaction runs again if what it rests on has changed.
    pub(in crate::session) async fn run_and_commit(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
        is_last: bool,
    ) -> Result<Outcome> {
        let is_control = matches!(statement.command, Command::Transaction(_));
        // Its own commit also serves the statements before it that found nothing to do.
        let is_first_change = !self.has_uncommitted_changes()
            || statement.is_transactional_write() && self.tables().catalog().is_idle();
        let is_alone = is_last && !is_control && !self.in_transaction() && is_first_change;
        match &mut self.transaction {
            Some(open) => open.times.statement = chrono::Utc::now(),
            None => self.begin_implicitly(),
        }
        if !is_control && !self.has_failed() {
            self.remake_lost_files(Suspects::Unreachable).await?;
        }
        let writes_alone = is_alone && matches!(statement.command, Command::Write { .. });
        let (_writer, is_busy) = writes_alone.then(|| self.engine.gathering.count_writer()).unzip();
        let gathers = is_busy.is_some_and(|it| self.variables.gather_inserts.or(it));
        let earlier_writes = self.transaction.as_ref().map_or(0, |it| it.uncommitted.terms.len());
        let mut tries = 0;
        loop {
            let began = Instant::now();
            tries += 1;
            if let Some(transaction) = self.transaction.as_mut().filter(|_| is_alone) {
                transaction.kind = Kind::Statement;
                let reads = transaction.tables.catalog().query_reads();
                transaction.tables = self.engine.tables.begin(Scope::Statement);
                transaction.tables.catalog().set_query_reads(reads);
                transaction.writes.clear();
                transaction.may_gather = gathers && tries == 1 && !statement.may_act;
                transaction.computed = None;
            }
            self.assignments = Default::default();
            let before = self.edits_so_far();
            let mut outcome = match self.run(statement, parameters.clone()).await {
                Ok(outcome) => self.apply_assignments(&statement.command, outcome).await,
                failed => failed,
            };
            if outcome.is_ok() && statement.is_transactional_write() && !self.has_published {
                outcome = self.commit_even_if_idle().await.and(outcome);
            }
            let write = self.unrecorded.take();
            let is_done = matches!(outcome, Ok(Outcome::Done(_)));
            let commits = is_done && is_last && !self.in_transaction();
            if commits {
                let term = write.as_ref().map(|it| it.record.owned.term);
                outcome = self.check_returned(outcome).await;
                outcome = match self.note_reply(&outcome).await {
                    Ok(()) if outcome.is_err() => outcome,
                    Ok(()) => self.try_to_commit(term).await.and(outcome),
                    Err(error) => Err(error),
                };
            } else if is_done && statement.command.is_undone_by_rollback() {
                // A request to cancel may have come while it could not be interrupted.
                outcome = self.interrupt.guard(std::future::ready(outcome)).await;
            }
            let creates = write.as_ref().is_some_and(|it| it.creates);
            match write {
                Some(write) if Retry::after(&outcome) == Some(Retry::NotGathered) => {
                    if let Some(transaction) = &mut self.transaction {
                        transaction.ungathered = Some(write.record);
                    }
                }
                // A commit has itself told the history that the query finished.
                Some(write) if commits => drop(write.record(outcome.as_ref().err()).await),
                Some(write) => {
                    let recorded = self.record_uncommitted(write, outcome.as_ref().err()).await;
                    outcome = outcome.and_then(|it| recorded.map(|()| it));
                }
                None => {}
            }
            // It was found as the statement's tables were pinned, so nothing has run yet.
            if !is_control && !commits && Retry::after(&outcome) == Some(Retry::RowsSorted) {
                self.context().follow_sorted_rows().await?;
                continue;
            }
            let is_stale = Retry::after(&outcome) == Some(Retry::StaleCatalog);
            let is_undone = is_stale && !is_alone && !commits && self.undo_since(before)?;
            let awaited_room = is_alone && self.await_room(&outcome, tries).await?;
            let tried = Try {
                statement,
                number: tries,
                is_alone,
                is_undone,
                awaited_room,
                commits,
                creates,
            };
            if !outcome.as_ref().is_err_and(|error| tried.may_run_again(error)) {
                return outcome;
            }
            if let Some(transaction) = &mut self.transaction {
                transaction.uncommitted.roll_back_to(earlier_writes).await;
            }
            back_off(&self.interrupt, began.elapsed(), tries).await?;
        }
    }

    /// Tells the history how a write has ended that has not committed.
    async fn record_uncommitted(&mut self, write: Unrecorded, error: Option<&Error>) -> Result<()> {
        if let Some(transaction) = self.transaction.as_mut().filter(|_| error.is_none()) {
            transaction.uncommitted.terms.push(write.record.owned.term);
            transaction.tables.catalog().note_uncommitted(write.record.owned.term);
        }
        write.record_or_fail(error).await
    }

    /// For a statement that makes several writes, after each but the last.
    pub(in crate::session) async fn record_step(&mut self) -> Result<()> {
        let Some(write) = self.unrecorded.take() else { return Ok(()) };
        self.record_uncommitted(write, None).await
    }

    pub(in crate::session) fn edits_so_far(&self) -> Edits {
        let writes = self.transaction.as_ref().map_or(&[][..], |it| &it.writes);
        let last_write = writes.last().map(|it| (writes.len() - 1, Arc::downgrade(it)));
        Edits { count: self.tables().catalog().savepoint(), last_write }
    }

    /// Takes back what the last statement has changed, unless it has let go of earlier files.
    pub(in crate::session) fn undo_since(
        &mut self,
        Edits { count, last_write }: Edits,
    ) -> Result<bool> {
        let Some(Transaction { tables, writes, .. }) = &mut self.transaction else {
            return Ok(false);
        };
        let kept = match last_write {
            None => 0,
            Some((at, last)) if writes.get(at).map(Arc::as_ptr) == Some(last.as_ptr()) => at + 1,
            Some(_) => return Ok(false),
        };
        tables.roll_back_to(count)?;
        writes.truncate(kept);
        Ok(true)
    }

    /// After a first try that found the disks full, waits for the files that a silent coordinator
    /// has kept from being deleted. Returns whether there was one.
    async fn await_room(&self, outcome: &Result<Outcome>, tries: u32) -> Result<bool> {
        let is_full = outcome.as_ref().is_err_and(|it| it.state == SqlState::DISK_FULL);
        match is_full && tries == 1 {
            true => self.interrupt.guard(self.engine.storage.await_held_files().map(Ok)).await,
            false => Ok(false),
        }
    }

    /// A statement that finds nothing to do, as with `IF EXISTS`, vouches for another's change.
    async fn commit_even_if_idle(&self) -> Result<()> {
        let catalog = self.tables().catalog().clone();
        match catalog.has_changes() {
            true => Ok(()),
            false => self.engine.threads.finish(async move { catalog.note_idle_statement() }).await,
        }
    }

    /// Ends the transaction, also if it cannot commit.
    pub(super) async fn commit(&mut self) -> Result<()> {
        let outcome = self.try_to_commit(None).await;
        self.end_transaction(false).await;
        outcome
    }

    /// Ends the transaction only if it commits. `term` is that of a query that ends with it.
    async fn try_to_commit(&mut self, term: Option<Term>) -> Result<()> {
        self.check_leaves_no_setting()?;
        self.check_no_changes_lost()?;
        let has_changes = self.tables().catalog().has_changes();
        if has_changes {
            self.identify_commit()?;
        }
        // Only a commit that is known to have failed lets the history call these rolled back.
        let writes = self.transaction.as_mut().map(|it| std::mem::take(&mut it.uncommitted.terms));
        let logged = self.tables().catalog().logged_changes();
        let result = match has_changes {
            true => self.commit_with_all_files(term).await.unwrap_or_else(Into::into),
            false => CommitResult::Committed,
        };
        let is_in_doubt = matches!(result, CommitResult::InDoubt(_));
        // A query commits nothing, so it leaves the doubt about an earlier commit as it is.
        self.commit_is_in_doubt = is_in_doubt || self.commit_is_in_doubt && !has_changes;
        match result {
            CommitResult::Committed | CommitResult::InDoubt(_) => {
                self.has_effects |= has_changes;
                log_changes(logged, &self.identity.name, is_in_doubt);
            }
            CommitResult::Refused(_) | CommitResult::Retry(..) => {
                if let Some(transaction) = &mut self.transaction {
                    transaction.uncommitted.terms = writes.unwrap_or_default();
                }
            }
        }
        result.into_result()?;
        self.admission.follow(self.tables().catalog().new_verifier_of(&self.identity.name));
        self.end_transaction(true).await;
        if has_changes {
            // The next round takes up new limits if this cannot.
            let engine = self.engine.clone();
            let catching_up =
                async move { engine.catalog().directory().map(|it| engine.quotas.catch_up(&it)) };
            let _ = self.engine.threads.finish(catching_up).await;
        }
        Ok(())
    }

    async fn commit_with_all_files(&mut self, term: Option<Term>) -> Result<CommitResult> {
        self.remake_lost_files(Suspects::Unreachable).await?;
        let mut result = self.commit_changes(term).await;
        for _ in 0..MOST_TRIES {
            match result.retry() {
                Some(Retry::RowsSorted) => self.context().follow_sorted_rows().await?,
                Some(Retry::LostFile) if self.remake_lost_files(Suspects::All).await? => {}
                _ => break,
            }
            result = self.commit_changes(term).await;
        }
        Ok(result)
    }

    async fn commit_changes(&mut self, term: Option<Term>) -> CommitResult {
        let computed = self.transaction.as_mut().and_then(|open| {
            open.snapshot = None;
            open.computed.take()
        });
        commit::commit(&self.context(), self.admission.author(&self.identity), term, computed).await
    }
}
