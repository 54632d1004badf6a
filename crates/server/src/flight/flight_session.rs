//! A session, shared by the calls of its connection.
//!
//! Statements start one at a time, and any number of their answers may then be read at once. So
//! each statement has an [`Interrupt`] of its own.

use std::collections::{BTreeMap, HashSet};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use pivotwell_protocol::{Bookmark, Error, Identity, QueryId, Result};
use pivotwell_sql::tables::Tables;
use tokio::sync::OwnedMutexGuard;

use super::Server;
use super::call::{Call, Ran};
use super::client::Client;
use super::contract::{Progress, ResultId};
use super::ingest::Ingestion;
use super::pass::{Carried, Record, Reply};
use super::results::{Delivery, Start};
use super::transactions::{Ids, Scope, ended};
use pivotwell_coordinator::session::{
    Account, Activity, ArrowNumeric, Aside, Interrupt, LatestQuery, Parameter, Session,
    lost_transaction,
};
use pivotwell_listener::Seat;

pub struct FlightSession {
    /// As it was at the login.
    pub identity: Identity,
    pub activity: Arc<Activity>,
    pub account: Arc<Account>,
    pub server: Server,
    session: Arc<tokio::sync::Mutex<Session>>,
    /// What other calls ask of the session while a statement holds it.
    latest: Mutex<(Interrupt, LatestQuery)>,
    pub transaction_ids: Mutex<Ids>,
    /// See [`Carried::is_uninformed`].
    pub is_uninformed: AtomicBool,
    /// See [`Carried::may_be_in_block`]. It holds until a call shows whether the client is.
    pub may_be_in_block: AtomicBool,
    /// A call has shown that the client has no block from an earlier session.
    pub knows_block: AtomicBool,
    /// As the last call left them.
    left: Mutex<(Carried, Tables, ArrowNumeric)>,
    pub record: Record,
    /// The value that each variable last had in a header.
    headers: Mutex<BTreeMap<String, String>>,
    /// The tokens that have been found good on this connection.
    tokens: Mutex<HashSet<String>>,
    _seat: Seat,
}

/// The session, while one call has it.
pub struct Turn {
    session: OwnedMutexGuard<Session>,
    pub flight_session: Arc<FlightSession>,
    /// A driver's block of which the call is no part.
    aside: Option<Aside>,
}

impl Turn {
    pub fn is_beside_block(&self) -> bool {
        self.aside.is_some()
    }
}

impl Deref for Turn {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

impl DerefMut for Turn {
    fn deref_mut(&mut self) -> &mut Session {
        &mut self.session
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(aside) = self.aside.take() {
            self.session.take_block_back(aside);
        }
        *self.flight_session.left.lock() =
            (Carried::of(self), self.tables().clone(), self.arrow_numeric());
    }
}

impl FlightSession {
    /// `carried` is what the client had in an earlier session.
    pub fn new(
        server: &Server,
        identity: Identity,
        mut at_startup: Vec<(String, String)>,
        mut carried: Carried,
        record: Record,
        client: Client,
    ) -> Result<Self> {
        let engine = &server.engine;
        let _seat = engine.listeners.seat(&identity)?;
        // A session that stands in for another begins as that did, and then obeys the new headers.
        if carried.first_values.is_some() {
            at_startup.clear();
        }
        carried.headers.extend(at_startup.iter().cloned());
        let headers = Mutex::new(carried.headers.clone());
        let mut session = Session::new(engine.clone(), identity.clone(), at_startup)?;
        (session.sends_arrow, session.tries_others) = (true, client.tries_others());
        let is_uninformed = carried.is_uninformed.into();
        let may_be_in_block = (carried.may_be_in_block && !carried.is_in_drivers_block()).into();
        carried.restore(&mut session)?;
        let left =
            Mutex::new((Carried::of(&session), session.tables().clone(), session.arrow_numeric()));
        let account = session.account().clone();
        let (activity, session) = (session.activity().clone(), Arc::new(session.into()));
        engine.metrics.connections.inc();
        Ok(Self {
            identity,
            activity,
            account,
            server: server.clone(),
            session,
            latest: Mutex::default(),
            transaction_ids: Ids::new().into(),
            is_uninformed,
            may_be_in_block,
            knows_block: false.into(),
            left,
            record,
            headers,
            tokens: Mutex::default(),
            _seat,
        })
    }

    /// Sets the variables whose headers are new or have changed. Clients repeat their headers with
    /// every call, and that does not undo a `SET`.
    pub async fn obey(self: &Arc<Self>, mut headers: Vec<(String, String)>) -> Result<()> {
        headers.retain(|(name, value)| self.headers.lock().get(name) != Some(value));
        for (name, value) in headers {
            self.with_session(|session| session.set_for_good(&name, Some(value.clone()))).await?;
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

    /// The pass for the reply to a call that has just been served.
    pub async fn carried(self: &Arc<Self>, reply: Reply) -> Result<Carried> {
        match self.record.update(|| self.state(), reply).await {
            Err(error) if self.state().transaction.is_some() => self.failing(Err(error)).await,
            carried => carried.map_err(|error| {
                error
                    .in_doubt("the statement has run, but the session's new state was not recorded")
            }),
        }
    }

    fn state(&self) -> Carried {
        let headers = self.headers.lock().clone();
        let is_uninformed = self.is_uninformed.load(Relaxed);
        let may_be_in_block = self.may_be_in_block.load(Relaxed);
        let left = self.left.lock().0.clone();
        Carried { headers, is_uninformed, may_be_in_block, ..left }
    }

    /// For a call that begins or ends a block, or that would name one if its client had any.
    pub fn note_block_known(&self) {
        self.may_be_in_block.store(false, Relaxed);
        self.knows_block.store(true, Relaxed);
    }

    pub fn in_transaction(&self) -> bool {
        self.left.lock().0.transaction.is_some()
    }

    /// With the changes of its open transaction.
    pub fn tables(&self) -> Tables {
        self.left.lock().1.clone()
    }

    pub fn arrow_numeric(&self) -> ArrowNumeric {
        self.left.lock().2
    }

    pub async fn turn(self: &Arc<Self>) -> Turn {
        let mut session = self.session.clone().lock_owned().await;
        session.settle_settings();
        Turn { session, flight_session: self.clone(), aside: None }
    }

    pub async fn with_session<T>(self: &Arc<Self>, change: impl FnOnce(&mut Session) -> T) -> T {
        change(&mut *self.turn().await)
    }

    /// An error that the client is told of fails its transaction.
    pub async fn failing<T>(self: &Arc<Self>, outcome: Result<T>) -> Result<T> {
        self.failing_in(Scope::Open, outcome).await
    }

    /// Like [`Self::failing`], for a call whose transaction is known.
    pub async fn failing_in<T>(self: &Arc<Self>, scope: Scope, outcome: Result<T>) -> Result<T> {
        if let Err(error) = &outcome {
            let mut session = self.turn().await;
            if scope.fits(&session) {
                session.dismiss_loss_if(|loss| loss == error);
                session.fail().await;
            }
        }
        outcome
    }

    pub async fn fail(self: &Arc<Self>) {
        self.turn().await.fail().await;
    }

    /// Runs `work` as a new statement. A caller that goes away cancels it, and it still ends in
    /// order.
    pub async fn as_statement<T, Work>(
        self: &Arc<Self>,
        scope: Scope,
        work: impl FnOnce(Turn) -> Work,
    ) -> Result<(T, Interrupt)>
    where
        T: Send + 'static,
        Work: Future<Output = Result<T>> + Send + 'static,
    {
        let mut session = self.turn().await;
        match scope {
            _ if scope.fits(&session) => {}
            Scope::Named(id) if self.transaction_ids.lock().contains(id) => return Err(ended()),
            Scope::Named(_) => return Err(lost_transaction()),
            _ => session.aside = session.set_block_aside(),
        }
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
        running.await.map_err(Error::internal)?
    }

    /// Runs each statement of `sql`. The outcome is the last one's.
    pub async fn run(
        self: &Arc<Self>,
        sql: String,
        parameters: Vec<Parameter>,
        call: Call,
    ) -> Result<(Ran, Interrupt)> {
        let scope = call.scope;
        let work =
            |mut session: Turn| async move { call.run(&mut session, &sql, parameters).await };
        self.as_statement(scope, work).await
    }

    /// Runs `sql` for its effect, once with each list of parameters, and all in one transaction.
    /// Returns how many rows it touched, if it says.
    pub async fn update(
        self: &Arc<Self>,
        sql: String,
        runs: Vec<Vec<Parameter>>,
        call: Call,
    ) -> Result<Option<i64>> {
        let scope = call.scope;
        let work = |mut session: Turn| async move { call.update(&mut session, &sql, runs).await };
        let (touched, interrupt) = self.as_statement(scope, work).await?;
        interrupt.end();
        Ok(touched)
    }

    /// Returns how many rows it stored.
    pub async fn ingest(self: &Arc<Self>, ingestion: Ingestion, call: Call) -> Result<u64> {
        let scope = call.scope;
        let work = |mut session: Turn| async move { call.ingest(&mut session, ingestion).await };
        let (rows, interrupt) = self.as_statement(scope, work).await?;
        interrupt.end();
        Ok(rows)
    }

    /// Takes a query from another coordinator. A caller that goes away does not cancel it, and may
    /// come for it again.
    pub async fn resume(&self, query: QueryId, from: Bookmark) -> Result<Arc<Delivery>> {
        let (mut session, results) =
            (self.session.clone().lock_owned().await, self.server.results.clone());
        let resuming = tokio::spawn(async move {
            let (interrupt, _) = session.begin_apart();
            let earlier = results.find(session.identity(), ResultId::Query(query));
            let is_counted = earlier.is_some_and(|it| it.interrupt.is_running());
            let resumed = session.resume(query, from, is_counted).await;
            let answer = resumed.inspect_err(|_| interrupt.end())?;
            Ok(results
                .add(
                    session.identity(),
                    session.meter().clone(),
                    answer,
                    interrupt,
                    Start::Row(from.rows.0),
                    session.arrow_numeric(),
                )
                .await)
        });
        resuming.await.map_err(Error::internal)?
    }

    /// Makes an answer that was begun elsewhere this connection's latest statement.
    pub fn adopt(&self, interrupt: Interrupt, query: LatestQuery) {
        self.activity.begin_apart(&interrupt);
        let mut latest = self.latest.lock();
        // If it was begun here after all, its warnings come here.
        let query = if latest.1.get() == query.get() { latest.1.clone() } else { query };
        *latest = (interrupt, query);
    }

    pub fn interrupt(&self) {
        self.latest.lock().0.cancel();
    }

    pub async fn progress(&self) -> Result<Progress> {
        let query = self.latest.lock().1.get();
        let Some(query) = query else { return Ok(Progress::default()) };
        let parked = self.server.engine.driver.parking(query).and_then(|it| Some(it.parked?.1));
        let Some(pivots) = self.server.engine.pivots(query).await? else {
            return Ok(Progress { query: Some(query), parked, ..Progress::default() });
        };
        let slices = self.server.engine.driver.progress(query);
        let (slices_done, slices_known) =
            slices.map_or((0, 0), |it| (it.slices_done, it.slices_known));
        let waiting_for = self.server.engine.driver.wait(query).map(|wait| wait.to_string());
        let (query, forecast) = (Some(query), self.server.engine.driver.forecast(query));
        let warnings = self.latest.lock().1.take_warnings();
        Ok(Progress {
            query,
            waiting_for,
            slices_done,
            slices_known,
            forecast,
            parked,
            warnings,
            pivots,
        })
    }
}

impl Drop for FlightSession {
    fn drop(&mut self) {
        self.server.engine.metrics.connections.dec();
    }
}
