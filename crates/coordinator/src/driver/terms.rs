//! The queries that this coordinator believes it owns, from their first row in the history to their
//! last. The catalog may know better, and [`peers`](crate::peers) compares the two.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::task::Context;
use std::time::Instant;

use futures::FutureExt;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, QueryId, Result, Rows, Term, Totals};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::deferred::DeferredJournal;
use super::parking::Parking;
use super::published::PublishedQuery;
use crate::spool::Account;

pub struct Owned {
    pub term: Term,
    pub user: String,
    /// Before any of its files was listed.
    pub began: Instant,
    pub spooled: Arc<Account>,
    /// The size of its program, which holds its constants.
    pub program_bytes: OnceLock<Bytes>,
    /// Set if its lists of files are large.
    pub file_list_bytes: OnceLock<Bytes>,
    pub(super) published: PublishedQuery,
    /// Set once the scheduler is done with it, which may be long before its client is.
    pub final_totals: OnceLock<Totals>,
    /// Of a write or an export: the rows in its files so far. Its scheduler counts only the files.
    pub rows_written: Mutex<Option<Rows>>,
    /// It reads a view that hides rows from its user, so no total that others see may count its work.
    pub hides_rows: AtomicBool,
    /// It can be taken over.
    pub recoverable: bool,
    /// Its client would lose its answer or its transaction if it were sent to another coordinator.
    pub is_tied: AtomicBool,
    pub journal: DeferredJournal,
    pub parking: Mutex<Parking>,
    /// Its session's, which takes them to the client.
    pub warnings: std::sync::OnceLock<crate::session::Warnings>,
    pub stopped: StopReason,
    /// Somebody has asked for its end, which must also reach it before it is with the scheduler.
    pub cancelled: CancellationToken,
}

/// Why a query was stopped from outside its session. Its reader then gets no more rows, and is woken
/// whatever it was waiting for.
#[derive(Default)]
pub struct StopReason {
    error: OnceLock<Error>,
    reader: AtomicWaker,
}

impl StopReason {
    pub fn get(&self) -> Option<&Error> {
        self.error.get()
    }

    /// The first reason stands. Says whether this is the first.
    pub(super) fn set(&self, error: Error) -> bool {
        let is_first = self.error.set(error).is_ok();
        self.reader.wake();
        is_first
    }

    /// Like [`Self::get`], and wakes the reader's task if a reason comes later.
    pub(super) fn watch(&self, cx: &Context<'_>) -> Option<&Error> {
        self.reader.register(cx.waker());
        self.get()
    }
}

impl Owned {
    /// The scheduler's `totals` as the history shows them, where a write has the rows that it wrote.
    pub fn reported(&self, totals: Totals) -> Totals {
        Totals { rows_streamed: self.rows_written.lock().unwrap_or(totals.rows_streamed), ..totals }
    }

    pub async fn until_cancelled<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.cancelled.run_until_cancelled(work).await.ok_or_else(Error::cancelled)?
    }
}

#[derive(Default)]
pub struct Terms {
    all: Mutex<HashMap<QueryId, Arc<Owned>>>,
    /// Those that somebody waits to hear the end of. Each is gone once nobody does.
    watched: Mutex<HashMap<Term, oneshot::Sender<()>>>,
}

impl Terms {
    /// Completes when a worker says that `term` has a successor, also after it has ended here.
    pub fn until_taken(&self, term: Term) -> impl Future<Output = ()> + use<> {
        let ((tell, told), mut watched) = (oneshot::channel(), self.watched.lock());
        watched.retain(|_, tell| !tell.is_closed());
        watched.insert(term, tell);
        told.map(drop)
    }

    /// `later` has begun elsewhere. Returns the term that it has ended, if that still runs here.
    pub(super) fn note_takeover(&self, later: Term) -> Option<Arc<Owned>> {
        let is_over = |it: &Term| it.query == later.query && it.epoch < later.epoch;
        self.watched.lock().retain(|term, _| !is_over(term));
        self.get(later.query).filter(|owned| is_over(&owned.term))
    }

    /// Of two terms of one query, only the later stays.
    pub fn begin(&self, term: Term, user: String, recoverable: bool) -> Arc<Owned> {
        let (spooled, program_bytes, final_totals, stopped, cancelled) = Default::default();
        let owned = Arc::new(Owned {
            term,
            user,
            began: Instant::now(),
            spooled,
            program_bytes,
            file_list_bytes: OnceLock::new(),
            published: PublishedQuery::default(),
            final_totals,
            rows_written: Mutex::default(),
            hides_rows: AtomicBool::new(false),
            recoverable,
            is_tied: AtomicBool::new(term == Term::first(term.query)),
            journal: DeferredJournal::default(),
            parking: Mutex::default(),
            warnings: Default::default(),
            stopped,
            cancelled,
        });
        let mut all = self.all.lock();
        let displaced = match all.get(&term.query) {
            Some(other) if other.term.epoch > term.epoch => Some(owned.clone()),
            _ => all.insert(term.query, owned.clone()),
        };
        displaced.inspect(|earlier| _ = earlier.stopped.set(Error::taken_over()));
        owned
    }

    pub fn end(&self, term: Term) {
        let mut all = self.all.lock();
        if all.get(&term.query).is_some_and(|owned| owned.term == term) {
            all.remove(&term.query);
        }
    }

    pub fn get(&self, query: QueryId) -> Option<Arc<Owned>> {
        self.all.lock().get(&query).cloned()
    }

    pub fn all(&self) -> Vec<Arc<Owned>> {
        self.all.lock().values().cloned().collect()
    }
}
