//! From a statement to its commit, and what is done if another transaction was first.
//!
//! Nothing that can fail comes after a commit. So an error means that nothing has changed, unless it
//! says that the catalog's answer was lost.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use itertools::Itertools;
use pivotwell_catalog::{
    KeysInDoubt, Scope, Table, conflict, is_conflict, keys_conflict, not_gathered, unproven,
};
use pivotwell_dialect::quote_identifier;
use pivotwell_protocol::{Error, Result, SqlState, Term};

use super::Kind;
use super::log::log_changes;
use super::remaking::Suspects;
use crate::session::clustering::is_rows_sorted;
use crate::session::context::APPLICATION;
use crate::session::history::AUTHOR;
use crate::session::statement::Command;
use crate::session::stored_limit::StoredLimit;
use crate::session::{Outcome, Parameter, Session, Statement};
use crate::storage::lost_file;

/// Of a write to a table with keys, to which others keep adding rows.
const MOST_TRIES: u32 = 100;
/// Of one that replaces a table with what it reads of it, and so writes all of it each time.
const MOST_TRIES_TO_REPLACE: u32 = 8;
/// How long other writes to a table wait at first for one that checks its keys again.
const SHORTEST_TURN: Duration = Duration::from_secs(2);
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);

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
                transaction.may_gather = is_busy == Some(true) && tries == 1 && !statement.may_act;
                transaction.computed = None;
            }
            self.assignments = Default::default();
            let mut outcome = match self.run(statement, parameters.clone()).await {
                Ok(outcome) => self.apply_assignments(&statement.command, outcome).await,
                failed => failed,
            };
            if outcome.is_ok() && statement.is_transactional_write() {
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
                Some(write) if outcome.as_ref().is_err_and(|it| *it == not_gathered()) => {
                    if let Some(transaction) = &mut self.transaction {
                        transaction.ungathered = Some(write.record);
                    }
                }
                // A commit has itself told the history that the query finished.
                Some(write) if commits => drop(write.record(outcome.as_ref().err()).await),
                Some(write) => {
                    if let Some(transaction) = self.transaction.as_mut().filter(|_| outcome.is_ok())
                    {
                        transaction.uncommitted.terms.push(write.record.owned.term);
                        transaction.tables.catalog().note_uncommitted(write.record.owned.term);
                    }
                    let recorded = write.record_or_fail(outcome.as_ref().err()).await;
                    outcome = outcome.and_then(|it| recorded.map(|()| it));
                }
                None => {}
            }
            let most_tries = if creates { MOST_TRIES_TO_REPLACE } else { MOST_TRIES };
            // If another has taken its name, it may be content with that.
            let came_second = |it: &Error| commits && it.state == SqlState::DUPLICATE_TABLE;
            let is_in_vain = |error: &Error| match *error == lost_file() {
                // Before a commit, only this statement's own files are looked at.
                true => (is_alone || !commits && !is_control) && tries < MOST_TRIES,
                // Its rows went into a file or were only counted, so the client has none of them.
                false if error.is_lost_rows() => {
                    matches!(statement.command, Command::Export(_) | Command::Explain { .. })
                        && tries < MOST_TRIES
                }
                // It has had no effect, and its client has none of its rows.
                false if *error == unproven() => {
                    let only_reads =
                        matches!(statement.command, Command::Query(_) | Command::Explain { .. });
                    let is_undone = is_alone && !commits && statement.is_transactional_write();
                    (only_reads || is_undone) && tries < most_tries
                }
                false => {
                    is_alone && (is_conflict(error) || came_second(error)) && tries < most_tries
                }
            };
            // It was found as the statement's tables were pinned, so nothing has run yet.
            if !is_control && !commits && outcome.as_ref().is_err_and(is_rows_sorted) {
                self.context().follow_sorted_rows().await?;
                continue;
            }
            if !outcome.as_ref().is_err_and(is_in_vain) {
                return outcome;
            }
            self.back_off(began.elapsed(), tries).await?;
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
        let outcome = if has_changes { self.commit_with_all_files(term).await } else { Ok(()) };
        let state = outcome.as_ref().err().map(|error| error.state);
        self.commit_is_in_doubt = state == Some(SqlState::TRANSACTION_RESOLUTION_UNKNOWN);
        self.has_effects |= has_changes && outcome.is_ok() || self.commit_is_in_doubt;
        let has_failed = outcome.is_err() && !self.commit_is_in_doubt;
        if !has_failed {
            log_changes(logged, &self.identity.name, self.commit_is_in_doubt);
        }
        if let Some(transaction) = self.transaction.as_mut().filter(|_| has_failed) {
            transaction.uncommitted.terms = writes.unwrap_or_default();
        }
        outcome?;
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

    async fn commit_with_all_files(&mut self, term: Option<Term>) -> Result<()> {
        self.remake_lost_files(Suspects::Unreachable).await?;
        let mut outcome = self.commit_changes(term).await;
        for _ in 0..MOST_TRIES {
            if outcome.as_ref().is_err_and(is_rows_sorted) {
                self.context().follow_sorted_rows().await?;
            } else if outcome != Err(lost_file()) || !self.remake_lost_files(Suspects::All).await? {
                break;
            }
            outcome = self.commit_changes(term).await;
        }
        outcome
    }

    async fn commit_changes(&mut self, term: Option<Term>) -> Result<()> {
        let _no_sort_commits = self.context().lock_for_deletes().await?;
        let Some(transaction) = &mut self.transaction else { return Ok(()) };
        transaction.snapshot = None;
        let (catalog, writes) = (transaction.tables.catalog().clone(), transaction.writes.clone());
        // Locking a user out must not wait for workers. It takes effect now, and is confirmed later.
        if !catalog.only_withdraws_access() {
            self.interrupt.guard(self.engine.storage.await_commit_quorum()).await?;
            let (is_admin, catalog, engine) =
                (self.identity.admin, catalog.clone(), self.engine.clone());
            let checking =
                async move { StoredLimit::check_commit(is_admin, &catalog, &engine.quotas) };
            self.interrupt.guard(self.engine.threads.run(checking)).await?;
        }
        let committing = || self.engine.storage.committing(catalog.clone(), writes.clone());
        let author = Some(self.admission.author(&self.identity));
        if let Some(computed) = transaction.computed.take() {
            return self.context().commit_gathered(computed, author, term).await;
        }
        let mut first = committing();
        if transaction.kind != Kind::Statement {
            self.context().check_still_admin().await?;
            self.interrupt.guard(first.secure()).await?;
        }
        let mut outcome = first.commit(author.clone(), term).await;
        if outcome != Err(keys_conflict()) {
            return outcome;
        }
        let (mut turn, mut tries) = (SHORTEST_TURN, 1);
        while outcome == Err(keys_conflict()) && tries < MOST_TRIES {
            let trying = async {
                let mut committing = committing();
                self.interrupt.guard(committing.secure()).await?;
                self.await_turn(turn).await?;
                let began = Instant::now();
                self.check_keys_in_doubt().await?;
                let outcome = committing.commit(author.clone(), term).await;
                (turn, tries) = (turn.max(2 * began.elapsed()), tries + 1);
                outcome
            };
            outcome = trying.await;
        }
        if outcome.is_err() {
            // Otherwise it lapses.
            let _ = self.engine.threads.finish(async move { catalog.end_turn() }).await;
        }
        outcome
    }

    /// Once it returns, no other write to the transaction's tables with keys commits for `term`.
    async fn await_turn(&self, term: Duration) -> Result<()> {
        loop {
            let catalog = self.tables().catalog().clone();
            if self.engine.threads.finish(async move { catalog.take_turn(term) }).await? {
                return Ok(());
            }
            self.back_off(BETWEEN_LOOKS, 2).await?;
        }
    }

    async fn check_keys_in_doubt(&self) -> Result<()> {
        let catalog = self.tables().catalog().clone();
        let asking = async move { catalog.refresh().and_then(|()| catalog.keys_in_doubt()) };
        for KeysInDoubt { table, checked } in self.context().off_thread(asking).await? {
            let _left_out = self.tables().leave_out(checked);
            self.check_keys(&table).await?;
        }
        Ok(())
    }

    /// Fails if a key is twice among the transaction's rows and those that have committed by now.
    async fn check_keys(&self, table: &Arc<Table>) -> Result<()> {
        let (catalog, known) = (self.tables().catalog().clone(), table.clone());
        let context = self.context();
        let asking = context.off_thread(async move {
            catalog.refresh()?;
            Ok((catalog.revision(), catalog.layout(&known)?.unwrap_or_default()))
        });
        let ((revision, layout), name) = (asking.await?, &table.definition.name);
        for key in &layout.constraints.keys {
            let columns = key.iter().map(|&at| table.definition.schema.field(at).name());
            let columns = columns.map(|name| quote_identifier(name)).collect_vec();
            let (list, known) = (columns.join(", "), columns.join(" IS NOT NULL AND "));
            let sql = format!(
                "SELECT 1 FROM {} WHERE {known} IS NOT NULL \
                 GROUP BY {list} HAVING count(*) > 1 LIMIT 1",
                table.definition.sql_name()
            );
            let text = format!("-- check the keys of {name}");
            let checking = context.rows_of(&sql, &text, Some(table.id));
            if APPLICATION.scope(AUTHOR, checking).await?.is_empty() {
                continue;
            }
            let detail =
                format!("Another transaction has added the same key ({list}) to \"{name}\".");
            let message = "duplicate key value violates unique constraint";
            return Err(match self.in_transaction() {
                true => conflict(name).with_detail(detail),
                // It runs again, and may then make other rows.
                false if !self.outlasts_statement() => conflict(name).with_detail(detail),
                false => Error::new(SqlState::UNIQUE_VIOLATION, message).with_detail(detail),
            });
        }
        self.tables().catalog().note_keys_checked(table, revision);
        Ok(())
    }

    /// Those who came second wait for different times, so that one of them is first next time.
    async fn back_off(&self, one_try: Duration, tries: u32) -> Result<()> {
        let pause = one_try.mul_f64(rand::random::<f64>() * f64::from(tries.min(8)));
        self.interrupt.guard(tokio::time::sleep(pause).map(Ok)).await
    }
}
