//! `BeginTransaction` and `EndTransaction`, and which transaction a call belongs to.
//!
//! A session has one at a time, and each has an id of its own. An id is checked in the same turn in
//! which its call runs, so calls that share a connection cannot slip into each other's transactions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use pivotwell_coordinator::session::{Session, lost_transaction};
use pivotwell_protocol::{Error, Result, SqlState};

use super::call::Call;
use super::client::Client;
use super::flight_session::{FlightSession, Turn};
use super::pass::{Ending, lost_settings};

const MOST_FAILURES: usize = 16;

/// The transaction in which a call's statements run.
#[derive(Clone, Copy, Default)]
pub enum Scope {
    /// Whichever is open.
    #[default]
    Open,
    /// Their own, or one that SQL has begun, but never that of `BeginTransaction`.
    Unnamed,
    /// `None` is an id that no coordinator has given out.
    Named(Option<u64>),
}

impl Scope {
    pub fn of(id: Option<&[u8]>) -> Self {
        id.filter(|it| !it.is_empty()).map_or(Self::Unnamed, |it| Self::Named(parse_id(it)))
    }

    /// Whether the session's transaction, or its lack of one, is the call's.
    pub fn fits(self, session: &Session) -> bool {
        match self {
            Self::Open => true,
            Self::Unnamed => session.drivers_block().is_none(),
            Self::Named(id) => id.is_some() && id == session.drivers_block(),
        }
    }
}

/// Those that a session has given out.
pub struct Ids {
    first: u64,
    count: u64,
    /// The latest blocks whose end has failed, each with its error.
    failures: VecDeque<(u64, Error)>,
}

impl Ids {
    pub fn new() -> Self {
        Self { first: rand::random(), count: 0, failures: VecDeque::new() }
    }

    fn next(&mut self) -> u64 {
        self.count += 1;
        self.first.wrapping_add(self.count - 1)
    }

    fn note_failure(&mut self, id: u64, error: &Error) {
        self.failures.push_front((id, error.clone()));
        self.failures.truncate(MOST_FAILURES);
    }

    fn first_failure(&self, id: Option<u64>) -> Option<Error> {
        self.failures.iter().rfind(|it| Some(it.0) == id).map(|it| it.1.clone())
    }

    pub fn contains(&self, id: Option<u64>) -> bool {
        id.is_some_and(|id| id.wrapping_sub(self.first) < self.count)
    }
}

/// Needs no catalog. ADBC calls it as a part of `commit()`, whose success must not be followed by an error.
pub async fn begin(flight_session: &Arc<FlightSession>, is_adbc: bool) -> Result<Bytes> {
    flight_session.is_uninformed.store(false, Relaxed);
    flight_session.may_be_in_block.store(false, Relaxed);
    let mut session = flight_session.turn().await;
    // ADBC has one at a time, so it does not know of this one.
    let is_forgotten =
        is_adbc && session.drivers_block().is_some() && !session.has_uncommitted_changes();
    if session.in_transaction() && !session.is_block_dead() && !is_forgotten {
        return Err(already_open());
    }
    session.forget_block().await;
    let id = flight_session.transaction_ids.lock().next();
    session.begin_for_driver(id);
    Ok(format!("{id:016x}").into())
}

pub async fn end(
    flight_session: &Arc<FlightSession>,
    call: Call,
    id: &[u8],
    commit: bool,
    client: Client,
) -> Result<()> {
    let (id, shared, is_adbc) = (parse_id(id), flight_session.clone(), client.is_adbc());
    let work = |mut session: Turn| async move {
        let was_barred = session.is_barred();
        let is_open = Scope::Named(id).fits(&session) || was_barred;
        let failure = shared.transaction_ids.lock().first_failure(id);
        let is_own = shared.transaction_ids.lock().contains(id);
        // Nothing may happen to a transaction that the call does not name. ADBC has no other.
        let is_bystander = !is_open && !is_adbc;
        let ending = async {
            let interrupt = session.interrupt().clone();
            let decide =
                |id, wanted| interrupt.guard(shared.record.decide(id, wanted, client.has_pass));
            let can_commit = commit && is_open && !session.has_failed();
            if let Some(failure) = failure.as_ref().filter(|it| it.is_in_doubt()) {
                return Err(failure.clone());
            }
            if let Some(id) = id.filter(|_| !is_own && !can_commit && failure.is_none())
                && decide(id, Ending::Rollback).await? == Ending::Commit
            {
                return Err(lost_transaction().in_doubt("the transaction may have committed"));
            }
            if !is_open {
                return match (is_own, commit) {
                    (_, false) if is_bystander && failure.is_some() => Ok(()),
                    (true, _) => Err(ended()),
                    (false, true) => Err(lost_transaction()),
                    (false, false) if is_bystander => Ok(()),
                    (false, false) => {
                        session.forget_block().await;
                        Ok(())
                    }
                };
            }
            if let Some(id) = id.filter(|_| can_commit)
                && (session.has_uncommitted_changes() || shared.record.may_be_split(id).await?)
                && decide(id, Ending::Commit).await? == Ending::Rollback
            {
                return Err(lost_transaction().with_detail(
                    "Some of its changes, or its rollback, were sent on another connection.",
                ));
            }
            session.unchain();
            if commit {
                return call.update(&mut session, "COMMIT", vec![Vec::new()]).await.map(drop);
            }
            // A driver cannot go on after a rollback that fails, so its next statement is told instead.
            let has_lost_settings = session.has_lost_settings();
            session.dismiss_loss_if(|_| true);
            let outcome = call.update(&mut session, "ROLLBACK", vec![Vec::new()]).await;
            if has_lost_settings {
                session.tell_of_loss(lost_settings(false));
            }
            outcome.map(drop)
        };
        let outcome = ending.await;
        if let Some(error) = outcome.as_ref().err().filter(|_| !is_bystander) {
            id.inspect(|&id| shared.transaction_ids.lock().note_failure(id, error));
            // Others name their transactions, and a pool hands their connection on as it is.
            match is_adbc || was_barred {
                true => session.bar_driver().await,
                false => session.forget_block().await,
            }
        }
        outcome
    };
    flight_session.as_statement(Scope::Open, work).await.map(|((), interrupt)| interrupt.end())
}

/// For an `EndTransaction` that has run, and whose client is given an error all the same.
pub async fn bar(flight_session: &Arc<FlightSession>) {
    let mut session = flight_session.turn().await;
    if !session.in_transaction() {
        session.bar_driver().await;
    }
}

fn parse_id(id: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(id).ok()?, 16).ok()
}

pub fn ended() -> Error {
    Error::new(SqlState::IN_FAILED_TRANSACTION, "the transaction has already ended")
        .with_hint("Begin another, and prepare its statements in that.")
}

pub fn already_open() -> Error {
    Error::new(SqlState::ACTIVE_TRANSACTION, "there is already a transaction in progress")
        .with_detail("A connection has one at a time.")
        .with_hint("End it first, or use another connection.")
}
