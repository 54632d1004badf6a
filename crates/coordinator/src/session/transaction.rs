//! Transactions and savepoints, and the variables that they scope.
//!
//! Each change to a table commits by itself. So whatever a transaction is asked for beyond that is
//! either checked or refused: one that is read-only refuses changes, one that is repeatable fails
//! rather than read other rows than before, and a rollback fails if it would have to undo a change.

mod modes;
mod snapshot;

use std::sync::Arc;

use pivotwell_protocol::{Error, Result, SqlState};

pub use self::modes::{Control, Isolation, Modes};
pub use self::snapshot::Snapshot;
use super::Charge;
use super::pg_catalog::Assignment;
use super::statement::Command;
use super::variables::Variables;
use super::{Answer, Release, Session};

/// Bounds what a session holds.
const MOST_SAVEPOINTS: usize = 10_000;

pub struct Transaction {
    /// What the variables become when it ends.
    on_commit: Variables,
    on_rollback: Variables,
    savepoints: Vec<Savepoint>,
    /// How many statements have changed a table, a view or a user.
    changes: u64,
    /// From its first query on, it can only be made stricter.
    has_read: bool,
    /// Of one that is repeatable, from its first query on.
    snapshot: Option<Arc<Snapshot>>,
}

#[derive(Clone)]
struct Savepoint {
    name: String,
    variables: Variables,
    on_commit: Variables,
    cursors: Vec<String>,
    changes: u64,
    _charge: Arc<Charge>,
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
}

impl Session {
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
        if local && !self.in_transaction() {
            return Err(no_transaction("SET LOCAL"));
        }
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

    /// Outside a transaction, a local value ends with the statement that set it.
    pub(super) fn apply_assignments(&mut self) -> Result<()> {
        let assignments = std::mem::take(&mut *self.assignments.lock());
        for Assignment { name, value, local } in assignments {
            if !local || self.in_transaction() {
                self.set(&name, value, local)?;
            }
        }
        Ok(())
    }

    /// An open transaction keeps its modes.
    pub(super) fn reset_all(&mut self) -> &'static str {
        self.variables = self.at_startup.clone().within(self.variables.transaction);
        if let Some(transaction) = &mut self.transaction {
            transaction.on_commit = self.variables.clone();
        }
        "RESET"
    }

    /// Fails if the modes forbid the statement that is about to run.
    pub(super) async fn enter(&mut self, command: &Command) -> Result<()> {
        let Modes { isolation, read_only, deferrable: _ } = self.variables.modes();
        if command.writes() && read_only {
            let message = "cannot change or write anything in a read-only transaction";
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message)
                .with_hint("See transaction_read_only and default_transaction_read_only."));
        }
        if command.writes()
            && !matches!(command, Command::Users(_))
            && !self.variables.finds_public()
        {
            return Err(Error::unsupported("changing a table while search_path leaves out public"));
        }
        let Some(transaction) = &mut self.transaction else { return Ok(()) };
        if command.writes() && isolation.is_repeatable() {
            return Err(Error::unsupported(format!("writing in a {isolation} transaction"))
                .with_detail("Each statement that writes commits by itself.")
                .with_hint("Write at the isolation level READ COMMITTED."));
        }
        if command.reads_tables() && !transaction.has_read && isolation.is_repeatable() {
            let catalog = self.engine.catalog().clone();
            let taking = self.engine.threads.run(async move { Snapshot::take(&catalog) });
            transaction.snapshot = Some(Arc::new(self.interrupt.guard(taking).await?));
        }
        transaction.has_read |= command.reads_tables() || command.writes();
        Ok(())
    }

    /// The statement has succeeded. No rollback is expected to remove an exported file.
    pub(super) fn note_success(&mut self, command: &Command) {
        if let Some(transaction) = &mut self.transaction {
            transaction.changes +=
                u64::from(command.writes() && !matches!(command, Command::Export(_)));
        }
    }

    /// The rows that a query must find in the stored tables, if it is bound to any.
    pub(super) fn snapshot(&self) -> Option<Arc<Snapshot>> {
        self.transaction.as_ref()?.snapshot.clone()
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
                return Ok((self.end(commit, chain).await?, vec![Release::Answers]));
            }
            Control::Savepoint(name) => self.save(name).map(|()| "SAVEPOINT")?,
            Control::Release(name) => {
                let (transaction, at) = self.find_savepoint("RELEASE SAVEPOINT", &name)?;
                transaction.savepoints.truncate(at);
                "RELEASE"
            }
            Control::RollBackTo(name) => self.roll_back_to(&name).await.map(|()| "ROLLBACK")?,
        };
        Ok((tag, Vec::new()))
    }

    fn set_modes(&mut self, prefix: &str, modes: Vec<(String, String)>) -> Result<()> {
        modes.into_iter().try_for_each(|(name, value)| {
            self.set(&format!("{prefix}{name}"), Some(value), false).map(drop)
        })
    }

    fn begin(&mut self, modes: Modes) {
        if !self.in_transaction() {
            self.variables.transaction = Some(modes);
            let (on_commit, on_rollback) = (self.variables.clone(), self.variables.clone());
            let (savepoints, changes, has_read, snapshot) = Default::default();
            self.transaction = Some(Transaction {
                on_commit,
                on_rollback,
                savepoints,
                changes,
                has_read,
                snapshot,
            });
        }
    }

    async fn end(&mut self, commit: bool, chain: bool) -> Result<&'static str> {
        if chain && !self.in_transaction() {
            return Err(no_transaction("AND CHAIN"));
        }
        let (modes, mut kept) = (self.variables.modes(), 0);
        if let Some(Transaction { on_commit, on_rollback, changes, .. }) = self.transaction.take() {
            kept = changes;
            self.variables = if commit { on_commit } else { on_rollback }.within(None);
        }
        self.close_cursors(|_, cursor| !cursor.outlives_transaction).await;
        if chain {
            self.begin(modes);
        }
        if commit { Ok("COMMIT") } else { check_undone(kept).map(|()| "ROLLBACK") }
    }

    fn save(&mut self, name: String) -> Result<()> {
        let values = self.variables.all().map(|(_, value)| 2 * value.len());
        let names = self.cursors.keys().chain([&name]).map(String::len);
        let _charge = Arc::new(self.charge_prepared(values.chain(names).sum())?);
        let transaction = self.transaction.as_mut().ok_or_else(|| no_transaction("SAVEPOINT"))?;
        if transaction.savepoints.len() >= MOST_SAVEPOINTS {
            let message = format!("a transaction has at most {MOST_SAVEPOINTS} savepoints");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        transaction.savepoints.push(Savepoint {
            name,
            variables: self.variables.clone(),
            on_commit: transaction.on_commit.clone(),
            cursors: self.cursors.keys().cloned().collect(),
            changes: transaction.changes,
            _charge,
        });
        Ok(())
    }

    async fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let (transaction, at) = self.find_savepoint("ROLLBACK TO SAVEPOINT", name)?;
        transaction.savepoints.truncate(at + 1);
        let saved = transaction.savepoints[at].clone();
        let kept = transaction.changes - saved.changes;
        transaction.on_commit = saved.on_commit;
        self.variables = saved.variables;
        self.close_cursors(|name, _| !saved.cursors.contains(name)).await;
        check_undone(kept)
    }

    fn find_savepoint(&mut self, verb: &str, name: &str) -> Result<(&mut Transaction, usize)> {
        let transaction = self.transaction.as_mut().ok_or_else(|| no_transaction(verb))?;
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
    fn check_change(&self, from: Modes, to: Modes) -> Result<()> {
        let what = match self.has_read || !self.savepoints.is_empty() {
            true if from.isolation != to.isolation => "isolation level",
            true if from.read_only && !to.read_only => "read-write mode",
            _ => return Ok(()),
        };
        let message = format!("transaction {what} must be set before any query");
        Err(Error::new(SqlState::ACTIVE_TRANSACTION, message))
    }
}

fn check_undone(changes: u64) -> Result<()> {
    if changes == 0 {
        return Ok(());
    }
    let message = format!("ROLLBACK cannot take back what {changes} of its statements changed");
    Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_detail("Each statement that changes a table, a view or a user commits by itself."))
}

pub fn no_transaction(what: &str) -> Error {
    let message = format!("{what} can only be used in transaction blocks");
    Error::new(SqlState::NO_ACTIVE_TRANSACTION, message).with_hint("Run BEGIN first.")
}
