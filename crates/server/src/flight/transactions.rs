//! `BeginTransaction` and `EndTransaction`, and which transaction a call belongs to.
//!
//! A session has one at a time, and each has an id of its own. An id is checked in the same turn in
//! which its call runs, so calls that share a connection cannot slip into each other's transactions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use pivotwell_coordinator::session::{Session, Statement, lost_transaction};
use pivotwell_protocol::{Error, Result, SqlState};

use super::call::Call;
use super::client::Client;
use super::flight_session::{FlightSession, Turn};
use super::pass::{EndRequest, Ending, Mode, lost_settings};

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
        id.filter(|it| !it.is_empty())
            .map_or(Self::Unnamed, |it| Self::Named(Id::parse(it).map(|it| it.block)))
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

/// What a client knows a block by. It also tells which records of the block may have been lost since.
#[derive(Clone, Copy)]
struct Id {
    block: u64,
    /// See [`Record::endings_seen`](super::pass::Record::endings_seen).
    endings_before: [u64; 2],
    /// Those of the catalog.
    recoveries: u64,
}

impl Id {
    /// An earlier release's has only the first number.
    fn parse(id: &[u8]) -> Option<Self> {
        let mut numbers = str::from_utf8(id).ok()?.split('.');
        let mut next = || u64::from_str_radix(numbers.next().unwrap_or("0"), 16).ok();
        Some(Self { block: next()?, endings_before: [next()?, next()?], recoveries: next()? })
    }

    fn encode(self) -> Bytes {
        let Self { block, endings_before: [of_user, of_login], recoveries } = self;
        format!("{block:016x}.{of_user:x}.{of_login:x}.{recoveries:x}").into()
    }

    fn request(self, wanted: Ending, has_pass: bool) -> EndRequest {
        let began_after = self.endings_before[usize::from(has_pass)];
        EndRequest { id: self.block, wanted, is_sql: false, began_after }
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

/// As a part of ADBC's `commit()`, whose success must not be followed by an error, it needs no catalog.
pub async fn begin(flight_session: &Arc<FlightSession>, client: Client) -> Result<Bytes> {
    let (record, is_adbc) = (&flight_session.record, client.is_adbc());
    flight_session.is_uninformed.store(false, Relaxed);
    let mut session = flight_session.turn().await;
    // ADBC has one at a time, so it does not know of this one.
    let is_forgotten =
        is_adbc && session.drivers_block().is_some() && !session.has_uncommitted_changes();
    if session.in_transaction() && !session.is_block_dead() && !is_forgotten {
        return Err(already_open());
    }
    let block = flight_session.transaction_ids.lock().next();
    record.leave_mode(client, Mode::Autocommit).await?;
    if client.may_omit_transaction() {
        record.open_block(block, client.has_pass).await?;
    }
    let (endings_before, recoveries) =
        (record.endings_seen().await, flight_session.server.engine.catalog().recoveries());
    flight_session.note_block_known();
    session.forget_block().await;
    session.begin_for_driver(block);
    Ok(Id { block, endings_before, recoveries }.encode())
}

/// ADBC has shown that it has no block, so nobody would commit the one that its old pass has brought.
pub async fn forget_inherited_block(flight_session: &Arc<FlightSession>) {
    let mut session = flight_session.turn().await;
    if has_empty_inherited_block(&session) {
        session.forget_block().await;
    }
}

/// Whether its block has come with a pass, and has no changes. The driver may have ended that since.
pub fn has_empty_inherited_block(session: &Turn) -> bool {
    let id = session.drivers_block();
    id.is_some()
        && !session.flight_session.transaction_ids.lock().contains(id)
        && !session.has_uncommitted_changes()
}

/// Holds a `COMMIT` or a `ROLLBACK` in the driver's block `id` to the rules of `EndTransaction`.
pub async fn check_end_in_sql(
    session: &Turn,
    id: u64,
    statement: &Statement,
    has_pass: bool,
) -> Result<()> {
    let shared = &session.flight_session;
    let request = |wanted| EndRequest { id, wanted, is_sql: true, began_after: u64::MAX };
    if statement.is_commit() && !(session.has_failed() && session.has_uncommitted_changes()) {
        return agree_to_commit(session, request(Ending::Commit), has_pass).await;
    }
    if statement.is_rollback() && !shared.transaction_ids.lock().contains(Some(id)) {
        let deciding = shared.record.decide(request(Ending::Rollback), has_pass);
        if session.interrupt().guard(deciding).await? == Ending::Commit {
            shared.record.note_outcome_known().await;
            return Err(may_have_committed(lost_transaction()));
        }
    }
    Ok(())
}

async fn agree_to_commit(session: &Turn, request: EndRequest, has_pass: bool) -> Result<()> {
    let record = &session.flight_session.record;
    let is_refused = async {
        Ok((session.has_uncommitted_changes() || record.may_be_split(request.id).await?)
            && record.decide(request, has_pass).await? == Ending::Rollback)
    };
    if session.interrupt().guard(is_refused).await? {
        return Err(lost_transaction().with_detail(
            "Some of its changes, or its rollback, were sent on another connection.",
        ));
    }
    Ok(())
}

/// For a block that another session has begun.
async fn agree_to_roll_back(shared: &FlightSession, id: Id, client: Client) -> Result<()> {
    let (request, engine) = (id.request(Ending::Rollback, client.has_pass), &shared.server.engine);
    if shared.record.decide(request, client.has_pass).await? == Ending::Commit {
        return Err(may_have_committed(lost_transaction()));
    }
    // A recovery brings back a commit, and not its record.
    engine.storage.await_proof().await.map_err(may_have_committed)?;
    if engine.catalog().recoveries() != id.recoveries {
        return Err(may_have_committed(lost_transaction()));
    }
    Ok(())
}

pub async fn end(
    flight_session: &Arc<FlightSession>,
    call: Call,
    id: &[u8],
    commit: bool,
    client: Client,
) -> Result<()> {
    let (named, shared, is_adbc) = (Id::parse(id), flight_session.clone(), client.is_adbc());
    let id = named.map(|it| it.block);
    let work = |mut session: Turn| async move {
        let was_barred = session.is_barred();
        let is_open = Scope::Named(id).fits(&session) || was_barred;
        let failure = shared.transaction_ids.lock().first_failure(id);
        let is_own = shared.transaction_ids.lock().contains(id);
        // Nothing may happen to a transaction that the call does not name. ADBC has no other.
        let is_bystander = !is_open && !is_adbc;
        let ending = async {
            let interrupt = session.interrupt().clone();
            let can_commit = commit && is_open && !session.has_failed();
            if let Some(failure) = failure.as_ref().filter(|it| it.is_in_doubt()) {
                return Err(failure.clone());
            }
            if let Some(id) = named.filter(|_| !is_own && !can_commit && failure.is_none()) {
                interrupt.guard(agree_to_roll_back(&shared, id, client)).await?;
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
            if let Some(id) = named.filter(|_| can_commit) {
                let request = id.request(Ending::Commit, client.has_pass);
                agree_to_commit(&session, request, client.has_pass).await?;
            }
            // It may be a change to autocommit. A block with changes is in the record already.
            if commit && !session.has_uncommitted_changes() {
                interrupt.guard(shared.record.leave_mode(client, Mode::InBlock)).await?;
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
        if let Some(id) = id {
            shared.record.close_block(id, client.has_pass).await;
        }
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

fn may_have_committed(cause: Error) -> Error {
    cause.in_doubt("the transaction may have committed")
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
