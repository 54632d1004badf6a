//! An open transaction, as far as another coordinator can go on with it.
//!
//! Its changes and its snapshot do not go along. The first statement that would need them fails.

use std::sync::atomic::Ordering::Relaxed;

use chrono::{DateTime, Utc};
use pivotwell_catalog::QueryReads;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::{Control, Kind, Mark, Savepoint};
use crate::session::statement::Command;
use crate::session::variables::{SavedVariables, Variables};
use crate::session::{Session, Statement};

/// A transaction with more is lost when it moves, since all are saved after each statement.
const MOST_SAVED_SAVEPOINTS: usize = 32;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Loss {
    Snapshot,
    Changes,
}

#[derive(Serialize, Deserialize)]
pub struct SavedTransaction {
    pub is_block: bool,
    pub loss: Option<Loss>,
    began: DateTime<Utc>,
    has_failed: bool,
    has_read: bool,
    /// So that it drops no row that its queries have missed, wherever they ran.
    query_reads: QueryReads,
    on_commit: SavedVariables,
    start: SavedMark,
    /// Each with its name and its number.
    savepoints: Vec<(String, u64, SavedMark)>,
}

#[derive(Serialize, Deserialize)]
struct SavedMark {
    variables: SavedVariables,
    on_commit: SavedVariables,
    cursors: u64,
}

impl From<&Mark> for SavedMark {
    fn from(mark: &Mark) -> Self {
        let [variables, on_commit] = [&mark.variables, &mark.on_commit].map(Variables::saved);
        Self { variables, on_commit, cursors: mark.cursors }
    }
}

impl Session {
    pub(in crate::session) fn save_transaction(&self) -> Option<SavedTransaction> {
        let open = self.transaction.as_ref()?;
        let loss =
            match self.has_uncommitted_changes() || open.savepoints.len() > MOST_SAVED_SAVEPOINTS {
                true => Some(Loss::Changes),
                false => open.loss.or(open.snapshot.as_ref().map(|_| Loss::Snapshot)),
            };
        let savepoints = if loss == Some(Loss::Changes) { &[] } else { &open.savepoints[..] };
        Some(SavedTransaction {
            is_block: open.kind == Kind::Block,
            loss,
            began: open.times.transaction,
            has_failed: open.failed.load(Relaxed),
            has_read: open.has_read,
            query_reads: open.tables.catalog().query_reads(),
            on_commit: open.on_commit.saved(),
            start: (&open.start).into(),
            savepoints: savepoints
                .iter()
                .map(|it| (it.name.clone(), it.number, (&it.mark).into()))
                .collect(),
        })
    }

    pub(in crate::session) fn restore_transaction(
        &mut self,
        saved: SavedTransaction,
    ) -> Result<()> {
        let mark = |it: SavedMark| Mark {
            variables: it.variables.0,
            on_commit: it.on_commit.0,
            cursors: it.cursors,
            ..self.mark()
        };
        let mut undone = CancellationToken::new();
        let savepoints = saved.savepoints.into_iter().map(|(name, number, saved)| {
            undone = undone.child_token();
            Ok(Savepoint {
                undone: undone.clone(),
                _charge: self.charge_prepared(name.len())?,
                name,
                number,
                mark: mark(saved),
            })
        });
        let (savepoints, start) = (savepoints.collect::<Result<_>>()?, mark(saved.start));
        self.begin_implicitly();
        if let Some(open) = &mut self.transaction {
            open.kind = if saved.is_block { Kind::Block } else { Kind::Implicit };
            open.failed.store(saved.has_failed, Relaxed);
            open.tables.catalog().set_query_reads(saved.query_reads);
            (open.loss, open.times.transaction, open.has_read) =
                (saved.loss, saved.began, saved.has_read);
            (open.on_commit, open.start, open.savepoints) = (saved.on_commit.0, start, savepoints);
        }
        Ok(())
    }

    /// What the variables become if the open transaction commits.
    pub(in crate::session) fn variables_on_commit(&self) -> &Variables {
        self.transaction.as_ref().map_or(&self.variables, |it| &it.on_commit)
    }

    /// The transaction's changes have committed at an earlier coordinator, and left these `variables`.
    pub(in crate::session) fn note_committed_elsewhere(&mut self, variables: Variables) {
        if let Some(open) = &mut self.transaction {
            open.loss.take_if(|it| *it == Loss::Changes);
            open.on_commit = variables;
        } else {
            self.variables = variables;
        }
    }

    /// Fails if `statement` needs what the transaction has lost in a move.
    pub(super) fn check_nothing_lost(&self, statement: &Statement) -> Result<()> {
        let needs_it = match (self.transaction.as_ref().and_then(|it| it.loss), &statement.command)
        {
            (None, _) | (_, Command::Transaction(Control::End { .. })) => false,
            (Some(Loss::Changes), Command::Transaction(Control::RollBackTo(_))) => true,
            (Some(Loss::Changes), _) => !self.has_failed(),
            (Some(Loss::Snapshot), command) => command.reads_tables() && !self.has_failed(),
        };
        if needs_it { Err(lost_in_a_move()) } else { Ok(()) }
    }

    pub(super) fn check_no_changes_lost(&self) -> Result<()> {
        match self.transaction.as_ref().and_then(|it| it.loss) {
            Some(Loss::Changes) => Err(lost_in_a_move()),
            _ => Ok(()),
        }
    }
}

pub fn lost_in_a_move() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "the transaction was lost with its coordinator")
        .with_detail("None of its changes took effect.")
        .with_hint("Roll it back, and run it again.")
}
