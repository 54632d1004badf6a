//! A query's row in the history, from before it is planned until it ends.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_catalog::{QueryChange, WholeRead};
use pivotwell_protocol::{Error, Owner, QueryId, Result, Rows, SqlState, Term, Totals};
use tokio::sync::oneshot;

use super::{Engine, Interrupt};
use crate::clock;
use crate::driver::{Owned, TIME_TO_RECORD};

/// How long the news of an error waits for its row.
const TIME_TO_RECORD_ERROR: Duration = Duration::from_secs(3);
/// The history is read a thousand rows at a time, so each must be small.
const LONGEST_TEXT_BYTES: usize = 64 << 10;

/// The user and the application that the history shows.
pub(super) const AUTHOR: &str = "pivotwell";

/// Where a query that runs in a sandbox leaves its row in the history, once it has one.
pub type LateRecord = Arc<Mutex<Option<Record>>>;

/// Ends exactly once. One that is dropped before then ends as cancelled.
pub struct Record {
    engine: Arc<Engine>,
    pub id: QueryId,
    pub owned: Arc<Owned>,
    /// Set as a query is planned. It counts only if the query finishes.
    pub whole_read: Arc<OnceLock<WholeRead>>,
    began: Instant,
    ended: bool,
}

impl Record {
    /// A `recoverable` query can be taken over.
    pub async fn begin(
        engine: &Arc<Engine>,
        application: &str,
        user: impl Into<Owner>,
        sql: &str,
        recoverable: bool,
    ) -> Result<Self> {
        let (owner, began) = (engine.clone(), Instant::now());
        let Owner { name, account } = user.into();
        let [application, user, sql] = [application, &name, sql].map(shortened);
        let writing = engine.threads.finish(async move {
            let author = Owner { name: user.clone(), account };
            let group = owner.quotas.group_of(&user);
            let term = owner.catalog().begin_query_for(group, &application, author, &sql)?;
            tracing::info!(query = %term.query, user, application, "query began");
            let mut record = Self::of(&owner, term, user, recoverable);
            record.began = began;
            Ok(record)
        });
        writing.await
    }

    /// For a term that the catalog has just given to this coordinator.
    pub fn of(engine: &Arc<Engine>, term: Term, user: String, recoverable: bool) -> Self {
        engine.metrics.queries_running.inc();
        let owned = engine.driver.terms.begin(term, user, recoverable);
        Self {
            engine: engine.clone(),
            id: term.query,
            owned,
            whole_read: Arc::default(),
            began: Instant::now(),
            ended: false,
        }
    }

    /// For an export. Fails if the catalog has given it up, as after a long pause of its coordinator.
    pub async fn begin_publishing(&self) -> Result<()> {
        let (done, written) = oneshot::channel();
        let (catalog, change) = (self.engine.catalog(), QueryChange::Publishing);
        catalog.record(self.owned.term, change, |outcome| drop(done.send(outcome)));
        match clock::timeout(TIME_TO_RECORD, written).await {
            Some(outcome) => outcome.unwrap_or_else(|_| Err(Error::taken_over())),
            None => Err(catalog.away()),
        }
    }

    /// Returns once the row is complete. If this fails, the history does not say that the query has
    /// finished, and so neither may anybody else.
    pub async fn end(self, totals: Totals, error: Option<&Error>) -> Result<()> {
        self.end_unless(totals, error, None).await
    }

    async fn end_unless(
        mut self,
        totals: Totals,
        error: Option<&Error>,
        interrupt: Option<&Interrupt>,
    ) -> Result<()> {
        let patience = interrupt.map_or(TIME_TO_RECORD, |_| self.engine.driver.catalog_wait);
        let patience = if error.is_some() { TIME_TO_RECORD_ERROR } else { patience };
        // A cancel that comes after the last row counts only if the catalog keeps the client waiting.
        let interrupted = async {
            clock::sleep(TIME_TO_RECORD_ERROR).await;
            interrupt?.guard(std::future::pending::<Result<()>>()).await.err()
        };
        let (engine, owned) = (self.engine.clone(), self.owned.clone());
        // A coordinator that is cut off from the catalog hears of that only from the workers.
        let taken = engine.driver.terms.until_taken(owned.term);
        let written = clock::timeout(patience, self.write(totals, error.cloned()));
        let outcome = tokio::select! {
            biased;
            outcome = written => outcome,
            () = taken => return Err(Error::taken_over()),
            Some(reason) = interrupted, if error.is_none() => {
                engine.catalog().deny_end(owned.term, reason.clone());
                return Err(reason);
            }
        };
        match outcome {
            Some(Ok(Ok(()))) => {
                self.whole_read.get().filter(|_| error.is_none()).inspect(|it| it.finish());
                Ok(())
            }
            Some(Ok(Err(refusal))) => Err(owned.stopped.get().cloned().unwrap_or(refusal)),
            Some(Err(_)) => Err(Error::taken_over()),
            None => Err(engine.catalog().away()),
        }
    }

    /// Like [`Self::end`], for a query whose client is given the error if this fails. The history
    /// then gets that error too, in the place of the end that is still on its way.
    /// With an `interrupt`, it waits for the catalog as long as a running query does.
    pub async fn end_answer(
        self,
        totals: Totals,
        error: Option<&Error>,
        interrupt: Option<&Interrupt>,
    ) -> Result<()> {
        let (catalog, term) = (self.engine.catalog().clone(), self.owned.term);
        self.end_unless(totals, error, interrupt).await.inspect_err(|failure| {
            if error.is_none() && failure.is_catalog_away() {
                catalog.deny_end(term, failure.clone());
            }
        })
    }

    /// For an export that has been published. That stands, whatever the history can be told.
    pub async fn end_published(self, totals: Totals) {
        let (done, written) = oneshot::channel();
        let (catalog, term) = (self.engine.catalog(), self.owned.term);
        catalog.record(term, QueryChange::Published, |outcome| drop(done.send(outcome)));
        let _ = tokio::join!(clock::timeout(TIME_TO_RECORD, written), self.end(totals, None));
    }

    /// Writes nothing if only the term has ended, and not the query.
    fn write(&mut self, totals: Totals, error: Option<Error>) -> oneshot::Receiver<Result<()>> {
        self.ended = true;
        let totals = self.owned.reported(totals);
        self.engine.driver.terms.end(self.owned.term);
        let goes_on = error.iter().chain(self.owned.stopped.get()).any(Error::is_taken_over);
        let state = match &error {
            _ if goes_on => "taken_over",
            None => "finished",
            Some(error) if error.state == SqlState::QUERY_CANCELED => "cancelled",
            Some(_) => "failed",
        };
        let (query, seconds) = (self.id, self.began.elapsed().as_secs_f64());
        let message = error.as_ref().map(|error| error.message.as_str());
        tracing::info!(%query, state, seconds, rows = totals.rows_streamed.0, error = message, "query ended");
        let is_write = self.owned.rows_written.lock().is_some();
        let to_clients = if is_write { Rows(0) } else { totals.rows_streamed };
        self.engine.metrics.query_ended(
            state,
            seconds,
            &Totals { rows_streamed: to_clients, ..totals },
            self.owned.hides_rows.load(Relaxed),
        );
        let (done, written) = oneshot::channel();
        if !goes_on {
            let (catalog, end) = (self.engine.catalog(), QueryChange::End { totals, error });
            catalog.record(self.owned.term, end, |outcome| drop(done.send(outcome)));
        }
        written
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        if !self.ended {
            drop(self.write(Totals::default(), Some(abandoned())));
        }
    }
}

fn shortened(text: &str) -> String {
    match text.len() > LONGEST_TEXT_BYTES {
        true => format!("{}…", &text[..text.floor_char_boundary(LONGEST_TEXT_BYTES)]),
        false => text.into(),
    }
}

pub fn abandoned() -> Error {
    Error::new(SqlState::QUERY_CANCELED, "the client closed the result before its end")
}
