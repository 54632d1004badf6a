//! A session, shared by the calls of its connection.
//!
//! Statements start one at a time, and any number of their answers may then be read at once. So
//! each statement has an [`Interrupt`] of its own.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Identity, QueryId, Result, Rows};
use tokio::sync::OwnedMutexGuard;

use super::Server;
use super::contract::{Progress, malformed};
use super::results::Delivery;
use crate::door::Seat;
use crate::memory::Meter;
use crate::session::{Activity, Done, Interrupt, LatestQuery, Outcome, Parameter, Session};

pub struct Guest {
    /// As it was at the login.
    pub identity: Identity,
    pub activity: Arc<Activity>,
    pub meter: Meter,
    server: Server,
    session: Arc<tokio::sync::Mutex<Session>>,
    /// What other calls ask of the session while a statement holds it.
    latest: Mutex<(Interrupt, LatestQuery)>,
    settings: Mutex<Vec<(String, String)>>,
    /// The value that each variable last had in a header.
    headers: Mutex<HashMap<String, String>>,
    /// The tokens that have been found good on this connection.
    tokens: Mutex<HashSet<String>>,
    _seat: Seat,
}

impl Guest {
    /// `changed` has what was `SET` on an earlier connection.
    pub fn new(
        server: &Server,
        identity: Identity,
        at_startup: Vec<(String, String)>,
        changed: Vec<(String, String)>,
    ) -> Result<Self> {
        let engine = &server.engine;
        let _seat = engine.doors.seat()?;
        let headers = Mutex::new(at_startup.iter().cloned().collect());
        let mut session = Session::new(engine.clone(), identity.clone(), at_startup)?;
        for (name, value) in changed {
            session.set(&name, Some(value), false)?;
        }
        let settings = Mutex::new(session.changed_variables());
        let meter = session.meter().clone();
        let (activity, session) = (session.activity().clone(), Arc::new(session.into()));
        engine.metrics.connections.inc();
        Ok(Self {
            identity,
            activity,
            meter,
            server: server.clone(),
            session,
            latest: Mutex::default(),
            settings,
            headers,
            tokens: Mutex::default(),
            _seat,
        })
    }

    /// Sets the variables whose headers are new or have changed. Clients repeat their headers with
    /// every call, and that does not undo a `SET`.
    pub async fn obey(&self, mut headers: Vec<(String, String)>) -> Result<()> {
        headers.retain(|(name, value)| self.headers.lock().get(name) != Some(value));
        for (name, value) in headers {
            self.with_session(|session| session.set(&name, Some(value.clone()), false)).await?;
            self.headers.lock().insert(name, value);
        }
        Ok(())
    }

    pub fn remember(&self, token: &str) {
        self.tokens.lock().insert(token.into());
    }

    pub fn was_shown(&self, token: &str) -> bool {
        self.tokens.lock().contains(token)
    }

    pub fn settings(&self) -> Vec<(String, String)> {
        self.settings.lock().clone()
    }

    pub async fn with_session<T>(&self, change: impl FnOnce(&mut Session) -> T) -> T {
        let session = &mut *self.session.lock().await;
        let outcome = change(session);
        *self.settings.lock() = session.changed_variables();
        outcome
    }

    /// Runs `work` as a new statement. A caller that goes away cancels it, and it still ends in
    /// order.
    pub async fn as_statement<T, Work>(
        self: &Arc<Self>,
        work: impl FnOnce(OwnedMutexGuard<Session>) -> Work,
    ) -> Result<(T, Interrupt)>
    where
        T: Send + 'static,
        Work: Future<Output = Result<T>> + Send + 'static,
    {
        let mut session = self.session.clone().lock_owned().await;
        if self.server.engine.peers.has_others() {
            session.make_resumable();
        }
        let (interrupt, query) = session.begin_apart();
        *self.latest.lock() = (interrupt.clone(), query);
        let (unwanted, work) = (self.server.shutdown.child_token(), work(session));
        let _wanted = unwanted.clone().drop_guard();
        let shutdown = self.server.shutdown.clone();
        let running = self.server.results.tasks.spawn(async move {
            let mut work = std::pin::pin!(work);
            if let Some(outcome) = unwanted.run_until_cancelled(&mut work).await {
                return outcome
                    .inspect_err(|_| interrupt.end())
                    .map(|outcome| (outcome, interrupt));
            }
            // A client may try again elsewhere after a shutdown, and never after a cancellation.
            match shutdown.is_cancelled() {
                true => interrupt.close(Error::shutting_down()),
                false => interrupt.cancel(),
            }
            work.await.map(|outcome| (outcome, interrupt))
        });
        let outcome = running.await.map_err(Error::internal)?;
        if let Ok(session) = self.session.try_lock() {
            *self.settings.lock() = session.changed_variables();
        }
        outcome
    }

    /// Runs each statement of `sql`. The outcome is the last one's.
    pub async fn run(
        self: &Arc<Self>,
        sql: String,
        parameters: Vec<Parameter>,
    ) -> Result<(Outcome, Interrupt)> {
        let work = |mut session: OwnedMutexGuard<Session>| async move {
            let mut outcome = Outcome::Done(Done { tag: String::new(), releases: Vec::new() });
            let statements = session.parse_with_marks(&sql).await?;
            let wanted = statements.iter().map(|it| it.parameter_count()).max().unwrap_or(0);
            if parameters.len() != wanted {
                let given = parameters.len();
                return Err(malformed(format!("{given} values were bound to {wanted} parameters")));
            }
            for (number, statement) in statements.into_iter().enumerate() {
                if number > 0 {
                    // Each has the timeout that those before it have left.
                    session.interrupt().guard(finish(outcome)).await?;
                    session.end_statement();
                    session.begin_statement();
                }
                outcome = session.execute(&statement, parameters.clone()).await?;
            }
            match &mut outcome {
                Outcome::Done(_) => session.end_statement(),
                // It waits for a reader, like a cursor.
                Outcome::Rows(answer) => match session.charge_cursor(0) {
                    Ok(cursor) => answer.count_as(cursor).await,
                    Err(error) => {
                        answer.fail(&error).await;
                        return Err(error);
                    }
                },
            }
            Ok(outcome)
        };
        self.as_statement(work).await
    }

    /// Runs `sql` for its effect, and returns how many rows it touched, if it says.
    pub async fn update(
        self: &Arc<Self>,
        sql: String,
        parameters: Vec<Parameter>,
    ) -> Result<Option<i64>> {
        let (outcome, interrupt) = self.run(sql, parameters).await?;
        let tag = finish(outcome).await;
        interrupt.end();
        Ok(tag?.rsplit(' ').next().and_then(|count| count.parse().ok()))
    }

    /// Takes a query from another coordinator. A caller that goes away does not cancel it, and may
    /// come for it again.
    pub async fn resume(&self, query: QueryId, rows: u64) -> Result<Arc<Delivery>> {
        let (mut session, results) =
            (self.session.clone().lock_owned().await, self.server.results.clone());
        let resuming = tokio::spawn(async move {
            let (interrupt, _) = session.begin_apart();
            let answer = session.resume(query, Rows(rows)).await?;
            Ok(results
                .add(session.identity(), session.meter().clone(), answer, interrupt, rows)
                .await)
        });
        resuming.await.map_err(Error::internal)?
    }

    /// Makes an answer that was begun elsewhere this connection's latest statement.
    pub fn adopt(&self, interrupt: Interrupt, query: LatestQuery) {
        self.activity.begin_apart(&interrupt);
        *self.latest.lock() = (interrupt, query);
    }

    pub fn interrupt(&self) {
        self.latest.lock().0.cancel();
    }

    pub async fn progress(&self) -> Result<Progress> {
        let query = self.latest.lock().1.get();
        let Some(query) = query else { return Ok(Progress::default()) };
        let Some(pivots) = self.server.engine.pivots(query).await? else {
            return Ok(Progress { query: Some(query), ..Progress::default() });
        };
        let slices = self.server.engine.driver.progress(query);
        let (slices_done, slices_known) =
            slices.map_or((0, 0), |it| (it.slices_done, it.slices_known));
        let waiting_for = self.server.engine.driver.wait(query).map(|wait| wait.to_string());
        Ok(Progress { query: Some(query), waiting_for, slices_done, slices_known, pivots })
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.server.engine.metrics.connections.dec();
    }
}

/// Reads past the rows, if there are any, and returns the tag.
async fn finish(outcome: Outcome) -> Result<String> {
    match outcome {
        Outcome::Done(done) => Ok(done.tag),
        Outcome::Rows(mut answer) => {
            let mut rows = 0;
            while let Some(batch) = answer.next(u64::MAX).await? {
                rows += batch.num_rows() as u64;
                tokio::task::consume_budget().await;
            }
            Ok(answer.tag(rows))
        }
    }
}
