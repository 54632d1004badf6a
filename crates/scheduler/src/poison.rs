//! Finds the query that kills what runs it, before it has killed much.
//!
//! A worker names the attempts under which a thread or the process died. Each of their slices is a
//! *suspect*, and gets one more try, with a worker to itself. If that is fatal too, the query fails.
//! While it has a suspect, a query starts no other attempt of that stage and no speculative one. A
//! worker that merely vanishes names nobody, so a kill from outside counts against no query.

use std::collections::BTreeSet;

use pivotwell_protocol::{AttemptId, Error, StageId};

use crate::ledger::{Attempt, Ledger, Slice};

#[derive(Debug, Default)]
pub struct Poison {
    suspects: BTreeSet<(StageId, usize)>,
    /// The latest attempt that was made alone.
    retry: Option<AttemptId>,
}

/// Which of a stage's waiting slices may start.
#[derive(Debug, PartialEq)]
pub enum Allowed {
    Any,
    Only(usize),
    None,
}

impl Poison {
    /// Notes that an attempt was fatal. Returns the error that ends the query, if it was made alone.
    pub fn convict(&mut self, id: AttemptId, attempt: &Attempt, cause: Error) -> Option<Error> {
        self.suspects.insert((attempt.stage, attempt.slice));
        (self.retry == Some(id)).then(|| {
            let message = format!("the query crashed a worker, and again when run alone: {cause}");
            Error { message, ..cause }.with_hint(
                "It calls a function with arguments that it cannot bear, or reads a damaged file. \
                 Other queries were not harmed.",
            )
        })
    }

    pub fn allows(&self, ledger: &Ledger, stage: StageId) -> Allowed {
        let waiting = &ledger.stages[&stage].waiting;
        let mut open = self.open(ledger).filter(|suspect| suspect.0 == stage).peekable();
        if open.peek().is_none() {
            return Allowed::Any;
        }
        let is_retrying = self.retry.is_some_and(|id| ledger.attempts.contains_key(&id));
        let next = open.find(|suspect| !is_retrying && waiting.contains(&suspect.1));
        next.map_or(Allowed::None, |suspect| Allowed::Only(suspect.1))
    }

    pub fn has_suspects(&self, ledger: &Ledger) -> bool {
        self.open(ledger).next().is_some()
    }

    /// Says whether an attempt that begins must be made alone.
    pub fn begin(&mut self, id: AttemptId, attempt: &Attempt) -> bool {
        let alone = self.suspects.contains(&(attempt.stage, attempt.slice));
        if alone {
            self.retry = Some(id);
        }
        alone
    }

    pub fn acquit(&mut self, stage: StageId, slice: usize) {
        self.suspects.remove(&(stage, slice));
    }

    /// The suspects that the query still needs.
    fn open<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = (StageId, usize)> + 'a {
        self.suspects.iter().copied().filter(|&(stage, slice)| {
            let entry = ledger.stages.get(&stage).and_then(|stage| stage.slices.get(slice));
            entry.is_some_and(|it| matches!(it.state, Slice::Waiting | Slice::Running { .. }))
        })
    }
}
