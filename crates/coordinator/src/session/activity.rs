//! The open sessions of all coordinators: `pg_stat_activity`, and the signals that end their work.
//!
//! Each coordinator tells the others of its sessions, and of the signals that it has for theirs,
//! with its [news](crate::peers::News). So both arrive within two rounds.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use pivotwell_catalog::{DISTINCT_IDS, Users};
use pivotwell_protocol::{Error, Identity, Owner, QueryId, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::interrupt::{Interrupt, WeakInterrupt};

/// The low bits of a process id count a coordinator's sessions. The others say whose they are.
pub const SESSION_BITS: u32 = 31 - DISTINCT_IDS.ilog2();
/// As in PostgreSQL.
const QUERY_BYTES: usize = 1023;
const NAME_BYTES: usize = 63;
/// How long a signal stays in the news.
const TIME_TO_DELIVER: Duration = Duration::from_secs(5);
/// Of the cancel requests in the news, which anybody can send.
const MOST_UNCHECKED: usize = 256;

/// A row of `pg_stat_activity`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionRow {
    pub pid: i32,
    pub user: Owner,
    pub application: String,
    pub began_at: DateTime<Utc>,
    pub is_active: bool,
    pub in_transaction: bool,
    pub has_failed: bool,
    /// Its running statement, or else its last.
    pub query: String,
    pub query_began_at: Option<DateTime<Utc>>,
    pub query_id: Option<QueryId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SignalKind {
    Cancel,
    Terminate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signal {
    /// Tells it from another to the same session, so that each is obeyed once.
    nonce: u64,
    pid: i32,
    kind: SignalKind,
    /// That of a cancel request, which nobody has checked yet.
    secret: Option<i32>,
}

/// The statements of sessions that have closed. A Flight SQL answer waits for another connection.
type LeftBehind = Mutex<Vec<(Identity, WeakInterrupt)>>;

#[derive(Default)]
pub struct Sessions {
    /// By their process ids, with the last number that was given out.
    open: Mutex<(HashMap<i32, Weak<Activity>>, i32)>,
    outgoing: Mutex<Vec<(Signal, Instant)>>,
    obeyed: Mutex<HashSet<Signal>>,
    left_behind: Arc<LeftBehind>,
}

/// One session, as others see it.
pub struct Activity {
    pub pid: i32,
    /// What its client must know to cancel its statement.
    pub secret: i32,
    pub terminated: CancellationToken,
    identity: Identity,
    state: Mutex<State>,
    left_behind: Arc<LeftBehind>,
}

struct State {
    row: SessionRow,
    /// That of its connection, unless each statement has its own.
    connection: Option<Interrupt>,
    statements: Vec<WeakInterrupt>,
    terminated: Option<Error>,
}

pub fn pid_prefix(coordinator: u64) -> i32 {
    (coordinator % DISTINCT_IDS) as i32
}

impl Signal {
    fn new(pid: i32, kind: SignalKind, secret: Option<i32>) -> Self {
        Self { nonce: rand::random(), pid, kind, secret }
    }
}

impl Sessions {
    pub fn open(
        &self,
        coordinator: u64,
        identity: &Identity,
        interrupt: &Interrupt,
    ) -> Arc<Activity> {
        let (all, last) = &mut *self.open.lock();
        let pid = loop {
            *last = *last % ((1 << SESSION_BITS) - 1) + 1;
            let pid = pid_prefix(coordinator) << SESSION_BITS | *last;
            if all.get(&pid).is_none_or(|it| it.strong_count() == 0) {
                break pid;
            }
        };
        let (user, began_at) = (identity.into(), Utc::now());
        let state = State {
            row: SessionRow { pid, user, began_at, ..SessionRow::default() },
            connection: Some(interrupt.clone()),
            statements: Vec::new(),
            terminated: None,
        };
        let activity = Arc::new(Activity {
            pid,
            secret: rand::random(),
            terminated: CancellationToken::new(),
            identity: identity.clone(),
            state: state.into(),
            left_behind: self.left_behind.clone(),
        });
        all.insert(pid, Arc::downgrade(&activity));
        activity
    }

    pub fn all(&self) -> Vec<Arc<Activity>> {
        let all = &mut self.open.lock().0;
        all.retain(|_, it| it.strong_count() > 0);
        all.values().filter_map(Weak::upgrade).collect()
    }

    /// Ends the sessions and the open answers of those who are not among the `users`.
    pub fn end_those_of_dropped(&self, users: impl FnOnce() -> Result<Arc<Users>>) -> Result<()> {
        // Before the users, so that none of their users can be newer than those.
        let sessions = self.all();
        let mut answers = Vec::new();
        self.left_behind.lock().retain(|(user, statement)| {
            statement.upgrade().map(|it| answers.push((user.clone(), it))).is_some()
        });
        let users = users()?;
        for session in sessions {
            users.current(&session.identity).err().inspect(|reason| session.terminate(reason));
        }
        for (user, statement) in answers {
            users.current(&user).err().into_iter().for_each(|reason| statement.close(reason));
        }
        Ok(())
    }

    pub fn rows(&self) -> Vec<SessionRow> {
        let mut rows: Vec<_> = self.all().iter().map(|it| it.row()).collect();
        rows.sort_by_key(|row| row.pid);
        rows
    }

    /// Those for the sessions of other coordinators.
    pub fn outgoing(&self) -> Vec<Signal> {
        let mut outgoing = self.outgoing.lock();
        outgoing.retain(|(_, at)| at.elapsed() < TIME_TO_DELIVER);
        outgoing.iter().map(|(signal, _)| *signal).collect()
    }

    /// Takes all the signals that are in the others' news.
    pub fn obey(&self, signals: HashSet<Signal>) {
        let mut obeyed = self.obeyed.lock();
        for signal in signals.difference(&obeyed) {
            self.deliver(signal);
        }
        *obeyed = signals;
    }

    /// Has another coordinator get it with the news.
    fn send(&self, signal: Signal) {
        let mut outgoing = self.outgoing.lock();
        outgoing.retain(|(earlier, at)| {
            Signal { nonce: signal.nonce, ..*earlier } != signal && at.elapsed() < TIME_TO_DELIVER
        });
        if signal.secret.is_none() || outgoing.len() < MOST_UNCHECKED {
            outgoing.push((signal, Instant::now()));
        }
    }

    /// Obeys a cancel request if its secret is right. Says whether the session is this coordinator's.
    pub fn cancel(&self, pid: i32, secret: i32) -> bool {
        self.deliver(&Signal::new(pid, SignalKind::Cancel, Some(secret)))
    }

    /// Sends a cancel request to the coordinator that has the session.
    pub fn cancel_elsewhere(&self, pid: i32, secret: i32) {
        self.send(Signal::new(pid, SignalKind::Cancel, Some(secret)));
    }

    /// Cancels the running statement and every later one, at whichever coordinator has the session.
    pub fn cancel_for_good(&self, pid: i32, secret: i32) {
        let signal = Signal::new(pid, SignalKind::Terminate, Some(secret));
        if !self.deliver(&signal) {
            self.send(signal);
        }
    }

    /// Says whether the session is this coordinator's.
    fn deliver(&self, &Signal { pid, kind, secret, .. }: &Signal) -> bool {
        let Some(session) = self.open.lock().0.get(&pid).and_then(Weak::upgrade) else {
            return false;
        };
        match kind {
            _ if secret.is_some_and(|secret| secret != session.secret) => {}
            SignalKind::Cancel => session.interrupts().iter().for_each(Interrupt::cancel),
            // Only the session's own client has the secret.
            SignalKind::Terminate if secret.is_some() => session.terminate(&Error::cancelled()),
            SignalKind::Terminate => {
                let message = "terminating connection due to administrator command";
                session.terminate(&Error::new(SqlState::ADMIN_SHUTDOWN, message));
            }
        }
        true
    }
}

impl Activity {
    /// From now on each statement has an interrupt of its own, of which this is the latest.
    pub fn begin_apart(&self, interrupt: &Interrupt) {
        let mut state = self.state.lock();
        state.statements.retain(|it| it.upgrade().is_some());
        state.statements.push(interrupt.downgrade());
        state.connection = None;
        state.terminated.iter().for_each(|reason| interrupt.close(for_good(reason)));
    }

    pub fn note_statement(&self, text: &str) {
        let state = &mut *self.state.lock();
        text[..text.floor_char_boundary(QUERY_BYTES)].clone_into(&mut state.row.query);
        state.row.query_began_at = Some(Utc::now());
        state.row.query_id = None;
    }

    pub fn note_query(&self, query: QueryId) {
        self.state.lock().row.query_id = Some(query);
    }

    pub fn note_session(&self, application: &str, in_transaction: bool, has_failed: bool) {
        let row = &mut self.state.lock().row;
        application[..application.floor_char_boundary(NAME_BYTES)].clone_into(&mut row.application);
        (row.in_transaction, row.has_failed) = (in_transaction, has_failed);
    }

    /// Ends its statements and its cursors, and lets it begin no other.
    pub fn terminate(&self, reason: &Error) {
        let mut state = self.state.lock();
        if state.terminated.is_none() {
            state.terminated = Some(reason.clone());
            state.connection.iter().for_each(|connection| connection.close(reason.clone()));
            let statements = state.statements.iter().filter_map(WeakInterrupt::upgrade);
            statements.for_each(|statement| statement.close(for_good(reason)));
            self.terminated.cancel();
        }
    }

    fn interrupts(&self) -> Vec<Interrupt> {
        let state = self.state.lock();
        let statements = state.statements.iter().filter_map(WeakInterrupt::upgrade);
        statements.chain(state.connection.clone()).collect()
    }

    fn row(&self) -> SessionRow {
        let is_active = self.interrupts().iter().any(Interrupt::is_running);
        SessionRow { is_active, ..self.state.lock().row.clone() }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        let statements = self.state.get_mut().statements.drain(..);
        self.left_behind.lock().extend(statements.map(|it| (self.identity.clone(), it)));
    }
}

/// A Flight SQL client takes a shutdown as a reason to send its statement elsewhere.
fn for_good(reason: &Error) -> Error {
    match reason.state {
        SqlState::ADMIN_SHUTDOWN => Error { state: SqlState::QUERY_CANCELED, ..reason.clone() },
        _ => reason.clone(),
    }
}

impl Sessions {
    /// The sessions of all coordinators that `reader` may see.
    pub(super) fn visible_to(
        &self,
        reader: &Identity,
        elsewhere: Vec<SessionRow>,
    ) -> Vec<SessionRow> {
        let all = self.rows().into_iter().chain(elsewhere);
        all.filter(|row| reader.may_see(&row.user)).collect()
    }

    /// Says whether there is such a session. Only an administrator may signal another user's.
    pub(super) fn signal(
        &self,
        sender: &Identity,
        pid: i32,
        kind: SignalKind,
        elsewhere: Vec<SessionRow>,
    ) -> Result<bool> {
        let own = self.open.lock().0.get(&pid).and_then(Weak::upgrade).map(|it| it.row());
        let found = own.or_else(|| elsewhere.into_iter().find(|row| row.pid == pid));
        let Some(row) = found else { return Ok(false) };
        if !sender.may_see(&row.user) {
            let deed =
                if kind == SignalKind::Cancel { "cancel query" } else { "terminate process" };
            let message = format!("permission denied to {deed}");
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                .with_detail("Only an administrator may do that to another user's session."));
        }
        tracing::info!(pid, ?kind, user = sender.name, "a session was signalled");
        let signal = Signal::new(pid, kind, None);
        if !self.deliver(&signal) {
            self.send(signal);
        }
        Ok(true)
    }
}
