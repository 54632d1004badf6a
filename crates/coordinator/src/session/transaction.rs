//! Transactions and savepoints, and what they scope: changes, variables and cursors.
//!
//! Every statement runs in one. Outside `BEGIN` it is implicit, and ends with the client's text,
//! pipeline or call. Its changes wait in its own handle on the catalog, and its files in its open
//! writes. Dropping the two is all that a rollback does.
//!
//! An error ends an implicit transaction. It fails a block, which then runs nothing until it is
//! rolled back, whole or to a savepoint.

mod commit;
mod drivers;
mod log;
mod modes;
mod origin;
mod remaking;
mod retry;
mod saved;
mod snapshot;
mod uncommitted;
mod writes;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chrono::{DateTime, Utc};
use pivotwell_catalog::Scope;
use pivotwell_dialect::StartTimes;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::Tables;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

pub use self::drivers::Aside;
pub use self::modes::{Control, Isolation, Modes, no_transaction};
pub use self::origin::Origin;
pub use self::saved::{SavedTransaction, lost_in_a_move};
pub use self::snapshot::Snapshot;
use self::uncommitted::UncommittedWrites;
use super::context::TransactionState;
use super::statement::Command;
use super::variables::{Assignment, Variables};
use super::{Answer, Charge, Cursor, Outcome, Release, Session, Statement};
use crate::storage::Write;

/// Bounds what a session holds.
const MOST_SAVEPOINTS: usize = 10_000;

pub struct Transaction {
    kind: Kind,
    times: StartTimes,
    /// With its changes.
    tables: Tables,
    /// They keep its files from being deleted.
    pub(super) writes: Vec<Arc<Write>>,
    /// Whether its one statement may leave its rows to be [gathered](super::gathering), and then those rows.
    pub(super) may_gather: bool,
    pub(super) computed: Option<super::gathering::ComputedRows>,
    /// The row in the history of a statement whose group has failed. Its next try goes on with it.
    pub(super) ungathered: Option<super::history::Record>,
    recipes: Vec<Arc<remaking::Recipe>>,
    uncommitted: UncommittedWrites,
    /// An answer that is read later sets it too.
    failed: Arc<AtomicBool>,
    /// It stands for a block that has ended with an earlier session.
    is_lost: bool,
    /// What it has left behind at an earlier coordinator.
    loss: Option<saved::Loss>,
    /// The id by which a driver knows the block. See [`Session::begin_for_driver`].
    drivers_id: Option<u64>,
    /// Whatever ends it begins the next.
    is_chained: bool,
    /// What the variables become when it commits.
    on_commit: Variables,
    /// What a rollback goes back to.
    start: Mark,
    savepoints: Vec<Savepoint>,
    /// From its first query on, it can only be made stricter.
    has_read: bool,
    /// An administrator has changed something in it, and must still be one to go on.
    needs_admin: bool,
    /// Of one that is repeatable, from its first query on.
    snapshot: Option<Arc<Snapshot>>,
    /// The statement at hand is not the one that took the snapshot, and is held to it.
    is_bound: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Implicit, and known to end with the statement at hand, before which it had no changes.
    Statement,
    Implicit,
    /// From `BEGIN` on.
    Block,
}

/// A point in a transaction.
#[derive(Clone)]
struct Mark {
    variables: Variables,
    on_commit: Variables,
    /// How many the session had declared.
    cursors: u64,
    edits: usize,
    writes: usize,
    uncommitted: usize,
}

struct Savepoint {
    name: String,
    /// See [`Session::savepoints_made`].
    number: u64,
    mark: Mark,
    /// Cancelled by a rollback to it, or to one before it.
    undone: CancellationToken,
    _charge: Charge,
}

/// Settings that have committed while the last query of their call could still fail.
pub struct Provisional {
    failed: Arc<AtomicBool>,
    before: Variables,
}

/// What another session can know of a block whose own session is gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Remains {
    /// This is all that there was to it, so another can stand in for it.
    Whole {
        began: DateTime<Utc>,
        /// Each with its value, and whether that is local.
        settings: Vec<(String, String, bool)>,
        has_read: bool,
        has_failed: bool,
        is_lenient: bool,
    },
    Lost {
        /// It was a driver's, so whatever ends it begins the next.
        is_chained: bool,
    },
}

impl Remains {
    pub fn lost(&self) -> Self {
        Self::Lost { is_chained: self.is_drivers() }
    }

    pub fn is_drivers(&self) -> bool {
        matches!(self, Self::Whole { is_lenient: true, .. } | Self::Lost { is_chained: true })
    }
}

impl Command {
    fn reads_tables(&self) -> bool {
        use Command::*;
        matches!(self, Query(_) | Explain { .. } | Declare { .. } | CopyOut { .. } | Execute { .. })
    }

    /// Statistics change no answer, so `ANALYZE` is no write, as in PostgreSQL.
    fn writes(&self) -> bool {
        !self.is_for_everyone() && !matches!(self, Self::Analyze)
    }

    /// It changes something beyond its session, and does not wait for a commit.
    pub(super) fn acts_at_once(&self) -> bool {
        matches!(self, Self::Export(_) | Self::Maintenance(_) | Self::Backup { .. })
    }

    fn is_undone_by_rollback(&self) -> bool {
        !self.is_for_everyone() && !self.acts_at_once()
    }

    fn leaves_a_failed_block(&self) -> bool {
        matches!(self, Self::Transaction(Control::End { .. } | Control::RollBackTo(_)))
    }
}

impl Statement {
    /// Whether it changes something that a rollback would restore.
    pub fn is_transactional_write(&self) -> bool {
        self.command.writes() && self.command.is_undone_by_rollback()
    }

    /// Whether it changes tables, statistics, users or files, at once or with its transaction.
    pub fn makes_changes(&self) -> bool {
        !self.command.is_for_everyone()
    }

    pub fn acts_at_once(&self) -> bool {
        self.command.acts_at_once()
    }

    /// Whether it ends a transaction, or makes or uses a savepoint.
    pub fn needs_transaction(&self) -> bool {
        use Control::{End, Release, RollBackTo, Savepoint};
        matches!(
            self.command,
            Command::Transaction(End { .. } | Savepoint(_) | Release(_) | RollBackTo(_))
        )
    }

    pub fn is_rollback(&self) -> bool {
        matches!(self.command, Command::Transaction(Control::End { commit: false, .. }))
    }

    pub fn is_commit(&self) -> bool {
        matches!(self.command, Command::Transaction(Control::End { commit: true, .. }))
    }
}

impl Session {
    /// Whether a block is open.
    pub fn in_transaction(&self) -> bool {
        self.block().is_some()
    }

    /// Whether the transaction may have another statement after the one at hand.
    pub(super) fn outlasts_statement(&self) -> bool {
        self.transaction.as_ref().is_some_and(|it| it.kind != Kind::Statement)
    }

    pub fn has_failed(&self) -> bool {
        self.block().is_some_and(|it| it.failed.load(Relaxed))
    }

    /// Or may have had some, if it was lost.
    pub fn has_uncommitted_changes(&self) -> bool {
        self.block().is_some_and(|it| it.is_lost) || self.tables().catalog().has_changes()
    }

    /// Commits an implicit transaction, since the client's text, pipeline or call has ended.
    pub async fn conclude(&mut self) -> Result<()> {
        if self.transaction.is_none() || self.in_transaction() {
            return Ok(());
        }
        self.commit().await
    }

    /// For a call that is about to conclude with its rows unread.
    pub fn keep_settings_provisional(&mut self) {
        let implicit = self.transaction.as_ref().filter(|it| it.kind != Kind::Block);
        self.provisional = implicit.map(|it| Provisional {
            failed: it.failed.clone(),
            before: it.start.variables.clone(),
        });
    }

    /// Takes the last call's settings back if its query has failed by now.
    pub fn settle_settings(&mut self) {
        if let Some(last) = self.provisional.take().filter(|it| it.failed.load(Relaxed)) {
            self.variables = last.before;
            self.note_state();
        }
    }

    /// For each error that the client is told of.
    pub async fn fail(&mut self) {
        match self.block() {
            Some(block) => block.failed.store(true, Relaxed),
            None => self.end_transaction(false).await,
        }
        self.note_state();
    }

    /// Rolls back the open transaction, and begins no other.
    pub async fn abandon_transaction(&mut self) {
        self.end_transaction(false).await;
    }

    /// See [`Self::restrict_to_one_call`].
    fn check_leaves_no_setting(&self) -> Result<()> {
        let restricted = self.transaction.as_ref().filter(|_| self.is_stateless);
        match restricted.and_then(|it| it.on_commit.changed_since(&it.start.variables).pop()) {
            Some((name, _)) => {
                Err(needs_session_token(&format!("changing \"{name}\" for later calls")))
            }
            None => Ok(()),
        }
    }

    fn has_nothing_to_protect(&self) -> bool {
        self.drivers_block().is_some() && !self.has_uncommitted_changes()
    }

    /// Fails unless `statement` may run now. `None` stands for one that has begun already.
    pub fn check_usable(&self, statement: Option<&Statement>) -> Result<()> {
        statement.map_or(Ok(()), |it| self.check_nothing_lost(it))?;
        let may_run = |command: &Command| {
            command.leaves_a_failed_block()
                || command.is_for_everyone() && self.has_nothing_to_protect()
        };
        if self.has_failed() && !statement.is_some_and(|it| may_run(&it.command)) {
            return Err(self.loss.clone().unwrap_or_else(aborted));
        }
        Ok(())
    }

    /// Of the open block, should this session end now.
    pub fn remains(&self) -> Option<Remains> {
        let block = self.block()?;
        if self.has_uncommitted_changes()
            || !(block.savepoints.is_empty() && self.cursors.is_empty())
            || block.snapshot.is_some()
        {
            return Some(Remains::Lost { is_chained: block.is_chained });
        }
        let mut settings = Vec::new();
        for (before, after, local) in [
            (&block.start.variables, &block.on_commit, false),
            (&block.on_commit, &self.variables, true),
        ] {
            let changed = after.all().zip(before.all()).filter(|(now, then)| now != then);
            settings.extend(changed.map(|((name, value), _)| (name.to_owned(), value, local)));
        }
        let (has_read, is_lenient) = (block.has_read, block.drivers_id.is_some());
        let (began, has_failed) = (block.times.transaction, self.has_failed());
        Some(Remains::Whole { began, settings, has_read, has_failed, is_lenient })
    }

    /// For a client that was in a block when its last session ended. A driver knows it by `id`.
    pub fn take_over(&mut self, id: u64, remains: Remains) -> Result<()> {
        self.begin(self.variables.modes());
        let block = self.block_for("a pass")?;
        (block.drivers_id, block.is_chained) =
            (remains.is_drivers().then_some(id), remains.is_drivers());
        let Remains::Whole { began, settings, has_read, has_failed, .. } = remains else {
            block.failed.store(true, Relaxed);
            block.is_lost = true;
            self.loss = Some(lost_transaction());
            return Ok(());
        };
        block.failed.store(has_failed, Relaxed);
        block.times.transaction = began;
        for (name, value, local) in settings {
            self.set(&name, Some(value), local)?;
        }
        self.block_for("a pass").map(|block| block.has_read = has_read)
    }

    /// The next statement fails with `error`, and does not run.
    pub fn tell_of_loss(&mut self, error: Error) {
        (self.loss, self.may_lack_block) = (Some(error), !self.in_transaction());
    }

    /// For when the client has been told of its loss otherwise, or need not be.
    pub fn dismiss_loss_if(&mut self, is_told: impl FnOnce(&Error) -> bool) {
        self.loss.take_if(|it| is_told(it));
    }

    /// Whether the client has yet to be told that it has lost more than a transaction.
    pub fn has_lost_settings(&self) -> bool {
        self.loss.as_ref().is_some_and(|it| *it != lost_transaction())
    }

    /// What the variables are if nothing more commits.
    pub(super) fn committed_variables(&self) -> &Variables {
        self.transaction.as_ref().map_or(&self.variables, |it| &it.start.variables)
    }

    /// With the open transaction's changes.
    pub fn tables(&self) -> &Tables {
        self.transaction.as_ref().map_or(&self.engine.tables, |it| &it.tables)
    }

    pub(super) fn origin(&self) -> Option<Origin> {
        let origin = |it: &Transaction| Origin {
            failed: it.failed.clone(),
            undone: it.savepoints.last().map(|last| last.undone.clone()),
            _writes: it.writes.clone(),
        };
        self.transaction.as_ref().map(origin)
    }

    fn block(&self) -> Option<&Transaction> {
        self.transaction.as_ref().filter(|it| it.kind == Kind::Block)
    }

    pub(super) fn show(&self, name: Option<&str>) -> Result<Answer> {
        let columns = match name {
            Some(name) => {
                self.variables.show(name).map(|(name, value)| vec![(name, vec![value])])?
            }
            None => {
                let all = self.variables.all().map(|(name, value)| (name.to_owned(), value));
                let (names, values) = all.unzip();
                vec![("name", names), ("setting", values)]
            }
        };
        Ok(Answer::of_text("SHOW", columns))
    }

    pub fn set(&mut self, name: &str, value: Option<String>, local: bool) -> Result<&'static str> {
        let tag = if value.is_some() { "SET" } else { "RESET" };
        let value = value.map_or_else(|| self.at_startup.show(name).map(|(_, value)| value), Ok)?;
        let mut changed = self.variables.clone();
        changed.set(name, &value)?;
        if let Some(transaction) = &mut self.transaction {
            transaction.check_change(self.variables.modes(), changed.modes())?;
            if !local {
                transaction.on_commit.set(name, &value)?;
            }
        }
        self.variables = changed;
        Ok(tag)
    }

    /// For a client's option of its connection, which no rollback takes back.
    pub fn set_for_good(&mut self, name: &str, value: Option<String>) -> Result<()> {
        self.set(name, value, false)?;
        let (name, value) = self.variables.show(name)?;
        if let Some(Transaction { start, savepoints, .. }) = &mut self.transaction {
            for mark in savepoints.iter_mut().map(|it| &mut it.mark).chain([start]) {
                for variables in [&mut mark.variables, &mut mark.on_commit] {
                    // A transaction's modes end with it.
                    let modes = variables.transaction;
                    variables.set(name, &value)?;
                    variables.transaction = modes;
                }
            }
        }
        Ok(())
    }

    /// The statement `SET`. A local value would end with the statement that sets it.
    pub(super) fn set_by_statement(
        &mut self,
        name: &str,
        value: Option<String>,
        local: bool,
    ) -> Result<&'static str> {
        if local && !self.outlasts_statement() {
            return Err(no_transaction("SET LOCAL"));
        }
        self.set(name, value, local)
    }

    /// Does what `set_config` has asked in the statement that had this `outcome`.
    async fn apply_assignments(
        &mut self,
        command: &Command,
        mut outcome: Outcome,
    ) -> Result<Outcome> {
        let mut assignments = std::mem::take(&mut *self.assignments.lock());
        let mut cursor = match command {
            Command::Declare { name, .. } | Command::Fetch { name, count: 1.., .. } => {
                self.cursors.get_mut(name)
            }
            _ => None,
        };
        if assignments.iter().any(|it| it.if_any_row) {
            let has_a_row = match (&mut outcome, &mut cursor) {
                (Outcome::Rows(answer), _) | (_, Some(Cursor { answer, .. })) => {
                    answer.has_a_row().await?
                }
                _ => self.unrecorded.as_ref().is_some_and(|it| it.rows.0 > 0),
            };
            let runs = !matches!(command, Command::Explain { analyze: false, .. });
            assignments.retain(|it| !it.if_any_row || has_a_row && runs);
        }
        // `DECLARE` leaves its calls to the first `FETCH`, which has none of its own.
        if let Some(cursor) = cursor {
            std::mem::swap(&mut assignments, &mut cursor.assignments);
        }
        for Assignment { name, value, local, .. } in assignments {
            self.set(&name, value, local)?;
        }
        Ok(outcome)
    }

    /// An open transaction keeps its modes.
    pub(super) fn reset_all(&mut self) -> &'static str {
        self.variables = self.at_startup.clone().keeping_state_of(&self.variables);
        if let Some(transaction) = &mut self.transaction {
            transaction.on_commit = self.variables.clone();
        }
        "RESET"
    }

    /// Fails if the transaction's state or its modes forbid the statement that is about to run.
    pub(super) async fn enter(&mut self, statement: &Statement) -> Result<()> {
        let command = &statement.command;
        let ends = matches!(command, Command::Transaction(Control::End { .. }));
        // A driver's next block has the same id, and a query does not show that its client means that one.
        // Nor does a query by itself, if the session may have outlived a connection.
        let is_lone = self.sends_arrow && !matches!(command, Command::Transaction(_));
        let stays_in_doubt =
            (self.drivers_block().is_some() || is_lone) && !ends && command.is_for_everyone();
        let was_in_doubt = !stays_in_doubt && std::mem::take(&mut self.commit_is_in_doubt);
        if let Some(loss) = self.loss.take() {
            if ends {
                self.end(false, false).await?;
            }
            return Err(loss);
        }
        if was_in_doubt && ends {
            let message = "the last transaction has ended, and may have committed";
            return Err(Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message));
        }
        self.check_usable(Some(statement))?;
        if !matches!(command, Command::Transaction(_)) {
            self.context().check_still_admin().await?;
        }
        let Modes { isolation, read_only, deferrable: _ } = self.variables.modes();
        if command.writes() && read_only {
            let message = "cannot change or write anything in a read-only transaction";
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message)
                .with_hint("See transaction_read_only and default_transaction_read_only."));
        }
        let Some(transaction) = &mut self.transaction else { return Ok(()) };
        transaction.needs_admin |= self.identity.admin && !command.is_for_everyone();
        if command.writes() && isolation.is_repeatable() && transaction.kind == Kind::Block {
            return Err(Error::unsupported(format!("writing in a {isolation} transaction"))
                .with_hint("Write at the isolation level READ COMMITTED."));
        }
        transaction.snapshot.take_if(|_| command.writes());
        transaction.is_bound = transaction.snapshot.is_some();
        if command.reads_tables() && !transaction.is_bound && isolation.is_repeatable() {
            let catalog = transaction.tables.catalog().clone();
            let taking = self.engine.threads.run(async move { Snapshot::take(&catalog) });
            transaction.snapshot = Some(Arc::new(self.interrupt.guard(taking).await?));
        }
        transaction.has_read |= command.reads_tables() || command.writes();
        Ok(())
    }

    pub(super) fn transaction_state(&self) -> TransactionState<'_> {
        let Some(open) = &self.transaction else { return TransactionState::default() };
        let outlasts_statement = self.outlasts_statement();
        TransactionState {
            times: open.times,
            is_block: self.in_transaction(),
            outlasts_statement,
            has_changes: self.has_uncommitted_changes(),
            needs_admin: open.needs_admin,
            writes: &open.writes,
            snapshot: open.snapshot.clone().filter(|_| open.is_bound),
            listings: open
                .snapshot
                .as_ref()
                .filter(|_| outlasts_statement)
                .map(|it| it.listings.clone()),
        }
    }

    pub(super) async fn control(
        &mut self,
        control: Control,
    ) -> Result<(&'static str, Vec<Release>)> {
        let tag = match control {
            Control::Begin(modes) => {
                self.begin(self.variables.modes());
                self.set_modes("", modes).map(|()| "BEGIN")?
            }
            Control::SetModes(modes) => self.set_modes("", modes).map(|()| "SET")?,
            Control::SetDefaultModes(modes) => self.set_modes("default_", modes).map(|()| "SET")?,
            Control::End { commit, chain } => {
                return Ok((self.end(commit, chain).await?, vec![Release::Answers(None)]));
            }
            Control::Savepoint(name) => self.save(name).map(|()| "SAVEPOINT")?,
            Control::Release(name) => {
                let (transaction, at) = self.find_savepoint("RELEASE SAVEPOINT", &name)?;
                transaction.savepoints.truncate(at);
                "RELEASE"
            }
            Control::RollBackTo(name) => {
                let number = self.roll_back_to(&name).await?;
                return Ok(("ROLLBACK", vec![Release::AnswersSince(number)]));
            }
        };
        Ok((tag, Vec::new()))
    }

    fn set_modes(&mut self, prefix: &str, modes: Vec<(String, String)>) -> Result<()> {
        modes.into_iter().try_for_each(|(name, value)| {
            self.set(&format!("{prefix}{name}"), Some(value), false).map(drop)
        })
    }

    fn begin_implicitly(&mut self) {
        if self.transaction.is_none() {
            self.transaction = Some(Transaction {
                kind: Kind::Implicit,
                times: StartTimes::default(),
                tables: self.engine.tables.begin(Scope::Several),
                writes: Vec::new(),
                may_gather: false,
                computed: None,
                ungathered: None,
                recipes: Vec::new(),
                uncommitted: UncommittedWrites::new(self.engine.clone()),
                failed: Arc::default(),
                is_lost: false,
                loss: None,
                drivers_id: None,
                is_chained: false,
                on_commit: self.variables.clone(),
                start: self.mark(),
                savepoints: Vec::new(),
                has_read: false,
                needs_admin: false,
                snapshot: None,
                is_bound: false,
            });
        }
    }

    /// What an implicit transaction has done so far becomes a part of the block.
    fn begin(&mut self, modes: Modes) {
        self.may_lack_block = false;
        self.begin_implicitly();
        if let Some(transaction) = self.transaction.as_mut().filter(|it| it.kind != Kind::Block) {
            transaction.kind = Kind::Block;
            (transaction.has_read, transaction.snapshot) = (false, None);
            self.variables.transaction = Some(modes);
            transaction.on_commit.transaction = Some(modes);
        }
    }

    async fn end(&mut self, commit: bool, chain: bool) -> Result<&'static str> {
        if chain && !self.in_transaction() {
            return Err(no_transaction("AND CHAIN"));
        }
        if std::mem::take(&mut self.may_lack_block) && commit {
            return Err(lost_transaction());
        }
        let commits = commit && (!self.has_failed() || self.has_nothing_to_protect());
        let modes = self.variables.modes();
        let drivers_id = self.block().filter(|it| it.is_chained).and_then(|it| it.drivers_id);
        let outcome = if commits { self.commit().await } else { Ok(()) };
        self.end_transaction(false).await;
        if chain && outcome.is_ok() || drivers_id.is_some() {
            self.begin(if chain { modes } else { self.variables.modes() });
        }
        if let Some(id) = drivers_id {
            self.begin_for_driver(id);
        }
        outcome.map(|()| if commits { "COMMIT" } else { "ROLLBACK" })
    }

    /// Whatever it has not committed is gone.
    pub(super) async fn end_transaction(&mut self, committed: bool) {
        let Some(Transaction { on_commit, start, mut uncommitted, .. }) = self.transaction.take()
        else {
            return;
        };
        self.variables = if committed { on_commit } else { start.variables }.within(None);
        self.note_state();
        uncommitted.roll_back_to(0).await;
        let stays = |it: &Cursor| committed || it.number <= start.cursors;
        self.close_cursors(|it| !(it.outlives_transaction && stays(it))).await;
    }

    fn mark(&self) -> Mark {
        let transaction = self.transaction.as_ref();
        Mark {
            variables: self.variables.clone(),
            on_commit: transaction.map_or(&self.variables, |it| &it.on_commit).clone(),
            cursors: self.cursors_declared,
            edits: self.tables().catalog().savepoint(),
            writes: transaction.map_or(0, |it| it.writes.len()),
            uncommitted: transaction.map_or(0, |it| it.uncommitted.terms.len()),
        }
    }

    /// The number of the session's latest savepoint. It tells what began before a savepoint from
    /// what began after it.
    pub fn savepoints_made(&self) -> u64 {
        self.savepoints_made
    }

    fn save(&mut self, name: String) -> Result<()> {
        let values = self.variables.all().map(|(_, value)| 2 * value.len());
        let (_charge, mark) =
            (self.charge_prepared(values.chain([name.len()]).sum())?, self.mark());
        self.savepoints_made += 1;
        let number = self.savepoints_made;
        let transaction = self.block_for("SAVEPOINT")?;
        if transaction.savepoints.len() >= MOST_SAVEPOINTS {
            let message = format!("a transaction has at most {MOST_SAVEPOINTS} savepoints");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let undone = undone_with(&transaction.savepoints);
        transaction.savepoints.push(Savepoint { name, number, mark, undone, _charge });
        Ok(())
    }

    /// Returns the savepoint's number.
    async fn roll_back_to(&mut self, name: &str) -> Result<u64> {
        let (transaction, at) = self.find_savepoint("ROLLBACK TO SAVEPOINT", name)?;
        transaction.savepoints.truncate(at + 1);
        let afresh = undone_with(&transaction.savepoints[..at]);
        std::mem::replace(&mut transaction.savepoints[at].undone, afresh).cancel();
        let Savepoint { number, ref mark, .. } = transaction.savepoints[at];
        let mark = mark.clone();
        transaction.tables.roll_back_to(mark.edits)?;
        transaction.writes.truncate(mark.writes);
        transaction.failed.store(false, Relaxed);
        transaction.on_commit = mark.on_commit;
        transaction.uncommitted.roll_back_to(mark.uncommitted).await;
        self.variables = mark.variables;
        self.close_cursors(|it| it.number > mark.cursors).await;
        Ok(number)
    }

    fn block_for(&mut self, verb: &str) -> Result<&mut Transaction> {
        let block = self.transaction.as_mut().filter(|it| it.kind == Kind::Block);
        block.ok_or_else(|| no_transaction(verb))
    }

    fn find_savepoint(&mut self, verb: &str, name: &str) -> Result<(&mut Transaction, usize)> {
        let transaction = self.block_for(verb)?;
        let at =
            transaction.savepoints.iter().rposition(|it| it.name == name).ok_or_else(|| {
                Error::new(
                    SqlState::INVALID_SAVEPOINT,
                    format!("savepoint \"{name}\" does not exist"),
                )
            })?;
        Ok((transaction, at))
    }
}

impl Transaction {
    /// Lets go of the writes that have no file in use, unless a savepoint needs them.
    pub(super) fn release_merged_writes(&mut self) {
        let written = self.tables.catalog().written();
        let files = written.values().flat_map(|it| &it.files);
        let needed: HashSet<_> =
            files.filter_map(|it| Some(it.file.stored.as_ref()?.id.write)).collect();
        let saved = self.savepoints.last().map_or(0, |it| it.mark.writes);
        self.writes.extract_if(saved.., |write| !needed.contains(&write.id())).for_each(drop);
    }

    fn check_change(&self, from: Modes, to: Modes) -> Result<()> {
        let what = match self.kind == Kind::Block && (self.has_read || !self.savepoints.is_empty())
        {
            true if from.isolation != to.isolation => "isolation level",
            true if from.read_only && !to.read_only => "read-write mode",
            _ => return Ok(()),
        };
        let message = format!("transaction {what} must be set before any query");
        Err(Error::new(SqlState::ACTIVE_TRANSACTION, message))
    }
}

/// For a savepoint that follows the `earlier` ones.
fn undone_with(earlier: &[Savepoint]) -> CancellationToken {
    earlier.last().map_or_else(CancellationToken::new, |it| it.undone.child_token())
}

fn aborted() -> Error {
    let message = "current transaction is aborted, commands ignored until end of transaction block";
    Error::new(SqlState::IN_FAILED_TRANSACTION, message)
}

pub fn lost_transaction() -> Error {
    Error::new(SqlState::IN_FAILED_TRANSACTION, "the transaction has ended with its session")
        .with_detail("It was rolled back, unless a COMMIT had been sent.")
        .with_hint("Send ROLLBACK, and run it again.")
}

pub fn needs_session_token(what: &str) -> Error {
    Error::unsupported(format!("{what} from a client that shows no pass"))
        .with_detail("It would be lost without an error if the client reconnected. It was undone.")
        .with_hint(
            "Connect with a user name, or send the authorization header of a reply with later \
             calls. Or send a setting as a header, or use SET LOCAL in the same text.",
        )
}
