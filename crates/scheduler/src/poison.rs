//! Finds the query that kills what runs it, before it has killed much.
//!
//! A worker names the attempts under which a thread or the process died. Each of their slices is a
//! *suspect*, and gets one more try, with a worker to itself. If that is fatal too, the query fails.
//! While it has a suspect, a query starts no other attempt of that stage and no speculative one. A
//! worker that merely vanishes names nobody, so a kill from outside counts against no query.
//!
//! A crash can also make a query start over, with new slices in place of its suspects. Once that has
//! happened twice, all of its attempts are made alone.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{
    AttemptId, Bytes, Error, Failure, Finished, QueryId, SqlState, StageId, WorkerId,
};

use crate::ledger::{Attempt, Ledger, SliceState};
use crate::workers::{Liveness, Workers};

/// Programs above this size may together take one part in so many of a worker's memory.
const LARGE_PROGRAM_BYTES: usize = 64 << 10;
const PROGRAMS_DIVISOR: u64 = 24;

/// One crash may name any query, and to run alone throughout is too slow for that.
const EVASIONS_FORGIVEN: u32 = 1;

/// An open query, with the size of its program.
pub struct Program<'a> {
    pub query: QueryId,
    pub user: &'a str,
    pub bytes: usize,
}

/// Refuses a query whose program could kill workers before any attempt of it had begun. A worker
/// receives a program outside any sandbox, and holds it for as long as the query runs.
///
/// Users who have more than its user would give way. Returns their queries that must fail for it.
pub fn check_program<'a>(
    new: &Program,
    others: impl Iterator<Item = Program<'a>>,
    workers: &Workers,
) -> Result<Vec<(QueryId, Error)>, Error> {
    let Some(capacity) = (new.bytes > LARGE_PROGRAM_BYTES).then(|| workers.capacity(0)).flatten()
    else {
        return Ok(Vec::new());
    };
    let limit = Bytes(capacity.worker_memory.0 / PROGRAMS_DIVISOR);
    let mut others: Vec<_> = others.filter(|other| other.bytes > LARGE_PROGRAM_BYTES).collect();
    let mut by_user = BTreeMap::<&str, usize>::new();
    others.iter().for_each(|other| *by_user.entry(other.user).or_default() += other.bytes);
    let (taken, own) = (by_user.values().sum::<usize>(), by_user.remove(new.user).unwrap_or(0));
    let too_large = |bytes: usize, why: String| {
        let size = Bytes(bytes as u64);
        let message = format!("the query's expressions and constants, of {size}, are too large");
        Error::new(SqlState::OUT_OF_MEMORY, message)
            .with_detail(format!("A worker has {limit} for those, and {why}."))
            .with_hint("Put large values in a table, or raise --worker-memory.")
    };
    let (mut needed, mut giving_way) = (taken + new.bytes, Vec::new());
    while needed as u64 > limit.0 {
        let richest = by_user.iter_mut().max_by_key(|(_, bytes)| **bytes);
        let largest =
            richest.filter(|(_, bytes)| **bytes > own + new.bytes).and_then(|(user, held)| {
                let own = others.iter().enumerate().filter(|(_, it)| it.user == *user);
                Some((own.max_by_key(|(_, it)| it.bytes)?.0, held))
            });
        let Some((at, held)) = largest else {
            return Err(too_large(
                new.bytes,
                format!("other queries have {}", Bytes(taken as u64)),
            ));
        };
        let Program { query, bytes, .. } = others.swap_remove(at);
        (*held, needed) = (*held - bytes, needed - bytes);
        giving_way
            .push((query, too_large(bytes, "its user had the most when they ran out".into())));
    }
    Ok(giving_way)
}

#[derive(Debug, Default)]
pub struct Poison {
    suspects: BTreeSet<(StageId, usize)>,
    /// The latest attempt that was made alone.
    retry: Option<(AttemptId, WorkerId)>,
    /// How often the query has started over before its suspects were tried.
    evasions: u32,
    /// This attempt and all later ones are made alone.
    alone_from: Option<AttemptId>,
}

/// Which of a stage's waiting slices may start.
#[derive(Debug, PartialEq)]
pub enum Allowed {
    Any,
    Only(usize),
    None,
}

impl Poison {
    pub fn suspect(&mut self, attempt: &Attempt) {
        self.suspects.insert((attempt.stage, attempt.slice));
    }

    /// Returns the error that ends the query, if the attempt was made alone and was fatal. That
    /// holds even if a pivot has dismissed it meanwhile.
    pub fn verdict(&self, id: AttemptId, outcome: &Result<Finished, Failure>) -> Option<Error> {
        let Err(Failure::Fatal(cause)) = outcome else { return None };
        let was_alone = self.retry.is_some_and(|(retry, _)| retry == id)
            || self.alone_from.is_some_and(|first| first <= id);
        let message = format!("the query crashed a worker, and again when run alone: {cause}");
        let hint =
            "It may call a function with arguments that it cannot bear, or read a damaged file.";
        was_alone.then(|| Error { message, ..cause.clone() }.with_hint(hint))
    }

    pub fn allows(
        &self,
        query: QueryId,
        stage: StageId,
        ledger: &Ledger,
        workers: &Workers,
    ) -> Allowed {
        let waiting = &ledger.stage(stage).waiting;
        let mut open = self.open(ledger).filter(|suspect| suspect.0 == stage).peekable();
        if open.peek().is_none() {
            return Allowed::Any;
        }
        let is_retrying = self.retry.is_some_and(|(id, worker)| {
            let worker = workers.get(worker).filter(|it| it.liveness == Liveness::Active);
            ledger.attempts().contains_key(&id)
                || worker.is_some_and(|it| it.running.contains(&(query, id)))
        });
        let next = open.find(|suspect| !is_retrying && waiting.contains(&suspect.1));
        next.map_or(Allowed::None, |suspect| Allowed::Only(suspect.1))
    }

    pub fn has_suspects(&self, ledger: &Ledger) -> bool {
        self.open(ledger).next().is_some()
    }

    /// Says whether an attempt that begins must be made alone.
    pub fn begin(&mut self, id: AttemptId, attempt: &Attempt) -> bool {
        if self.evasions > EVASIONS_FORGIVEN {
            self.alone_from.get_or_insert(id);
            return true;
        }
        let alone = self.suspects.contains(&(attempt.stage, attempt.slice));
        if alone {
            self.retry = Some((id, attempt.worker));
        }
        alone
    }

    /// The query is about to discard all of its stages.
    pub fn start_over(&mut self) {
        self.evasions += u32::from(!std::mem::take(&mut self.suspects).is_empty());
    }

    pub fn acquit(&mut self, stage: StageId, slice: usize) {
        self.suspects.remove(&(stage, slice));
    }

    /// The suspects that the query still needs.
    fn open<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = (StageId, usize)> + 'a {
        self.suspects.iter().copied().filter(|&(stage, slice)| {
            let entry = ledger.stages().get(&stage).and_then(|stage| stage.slices.get(slice));
            entry.is_some_and(|it| {
                matches!(it.state, SliceState::Waiting | SliceState::Running { .. })
            })
        })
    }
}
