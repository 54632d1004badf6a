//! One incarnation: all that a worker does for one coordinator over one control stream.
//!
//! One task owns this state and does no heavy work, so orders are obeyed at once and heartbeats
//! go out however busy the compute threads are.
//!
//! - Every `Run` gets exactly one `Ended`, and only after the attempt's work has stopped.
//! - An attempt that is cancelled before it is reported is reported as cancelled.
//! - When the stream breaks, nothing of it is left by the time that the worker connects again.
//! - A worker that drains says so once, goes on as before, and does not connect again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt};
use pivotwell_operators::exchange::OutputStore;
use pivotwell_protocol::{
    AttemptId, Error, ExchangeId, Failure, Finished, Heartbeat, Manifest, Order, Pace, QueryId,
    Report, Result, SqlState, Task,
};
use pivotwell_sql::compile::Progress;
use pivotwell_transport::{control, socket};
use tokio::sync::mpsc;
use tokio::task::{self, JoinError, JoinSet};
use tokio::time::{Interval, MissedTickBehavior};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::CancellationToken;

use crate::attempt::{Attempt, OpenQuery};
use crate::memory;
use crate::node::Node;

const FIRST_RETRY: Duration = Duration::from_millis(5);
const LONGEST_RETRY: Duration = Duration::from_millis(250);
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

/// A coordinator that leaves this many reports unread is taken for dead.
const MAX_UNSENT_REPORTS: usize = 1 << 16;
/// Heartbeats are left out while this many reports wait, since they would be stale on arrival.
const HEARTBEAT_BACKLOG: usize = 64;

type Outcome = Result<Finished, Failure>;

/// Works for `coordinator` in one incarnation after another, until one ends while `draining`.
pub async fn serve(node: Arc<Node>, coordinator: String, draining: CancellationToken) {
    let mut delay = FIRST_RETRY;
    let mut last_refusal = None;
    while !draining.is_cancelled() {
        let (reports, unsent) = mpsc::channel(MAX_UNSENT_REPORTS);
        let joining = control::join(&coordinator, node.hello.clone(), ReceiverStream::new(unsent));
        let silent = |_| Err(Error::new(SqlState::CONNECTION_FAILURE, "it does not answer"));
        let joining = tokio::time::timeout(JOIN_TIMEOUT, joining);
        let Some(joined) = draining.run_until_cancelled(joining).await else { return };
        match joined.unwrap_or_else(silent) {
            Ok(orders) => {
                tracing::info!(coordinator, "joined");
                node.metrics.coordinators.inc();
                let mut incarnation = Incarnation::new(node.clone(), reports);
                let reason = incarnation.obey(orders, &draining).await;
                node.metrics.coordinators.dec();
                if !draining.is_cancelled() {
                    tracing::warn!(coordinator, %reason, "lost the coordinator");
                }
                incarnation.end().await;
                (delay, last_refusal) = (FIRST_RETRY, None);
            }
            Err(refusal) if last_refusal.as_ref() != Some(&refusal) => {
                tracing::warn!(coordinator, %refusal, "cannot join yet");
                last_refusal = Some(refusal);
            }
            Err(_) => {}
        }
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(LONGEST_RETRY);
    }
}

struct Incarnation {
    node: Arc<Node>,
    reports: mpsc::Sender<Report>,
    queries: HashMap<QueryId, Query>,
    attempts: JoinSet<Outcome>,
    running: HashMap<task::Id, Running>,
    heartbeats: Interval,
}

struct Query {
    open: Arc<OpenQuery>,
    manifests: Arc<HashMap<ExchangeId, Arc<Manifest>>>,
    closed: CancellationToken,
}

struct Running {
    query: QueryId,
    attempt: AttemptId,
    progress: Arc<Progress>,
    cancelled: CancellationToken,
}

impl Incarnation {
    fn new(node: Arc<Node>, reports: mpsc::Sender<Report>) -> Self {
        let (queries, attempts, running) = Default::default();
        Self { node, reports, queries, attempts, running, heartbeats: heartbeats(Pace::default()) }
    }

    /// Returns why the stream broke.
    async fn obey(
        &mut self,
        mut orders: impl Stream<Item = Result<Order>> + Unpin,
        draining: &CancellationToken,
    ) -> Error {
        let mut drain = std::pin::pin!(draining.cancelled().fuse());
        loop {
            let handled = tokio::select! {
                order = orders.next() => match order {
                    Some(order) => order.and_then(|order| self.take(order)),
                    None => Err(Error::new(SqlState::CONNECTION_FAILURE, "it closed the stream")),
                },
                Some(ended) = self.attempts.join_next_with_id() => self.report_end(ended),
                _ = self.heartbeats.tick() => self.beat(),
                () = &mut drain => self.send(Report::Draining),
            };
            if let Err(reason) = handled {
                return reason;
            }
        }
    }

    fn take(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Open { query, program } => {
                self.queries.entry(query).or_insert_with(|| Query {
                    open: Arc::new(OpenQuery::new(program, &self.node)),
                    manifests: Arc::default(),
                    closed: CancellationToken::new(),
                });
            }
            Order::Seal { query, manifest } => {
                if let Some(query) = self.queries.get_mut(&query) {
                    Arc::make_mut(&mut query.manifests).insert(manifest.exchange, manifest);
                }
            }
            Order::Pace(pace) => {
                self.heartbeats = heartbeats(pace);
                socket::set_patience(pace.patience);
            }
            Order::Run(task) => return self.start(task),
            Order::Cancel { query, attempt } => self.cancel(query, attempt),
            Order::Release { query, broadcast } => {
                let released = self.queries.get(&query).map(|it| it.open.shelf.release(broadcast));
                self.node.tidy(move |_| drop(released));
            }
            Order::Close { query: id } => {
                if let Some(query) = self.queries.remove(&id) {
                    query.closed.cancel();
                    self.node.tidy(move |store| query.discard(id, store));
                }
            }
        }
        Ok(())
    }

    fn start(&mut self, task: Task) -> Result<()> {
        let (id, attempt) = (task.query, task.attempt);
        let Some(query) = self.queries.get(&id) else {
            let outcome = Err(Failure::Query(Error::internal(format!("{id} is not open"))));
            return self.send(Report::Ended { query: id, attempt, outcome });
        };
        let (progress, cancelled) = (Arc::<Progress>::default(), query.closed.child_token());
        let work = Attempt {
            task,
            query: query.open.clone(),
            manifests: query.manifests.clone(),
            progress: progress.clone(),
            cancelled: cancelled.clone(),
        };
        let handle = self.attempts.spawn_on(work.run(self.node.clone()), &self.node.compute);
        self.running.insert(handle.id(), Running { query: id, attempt, progress, cancelled });
        Ok(())
    }

    fn cancel(&self, query: QueryId, attempt: AttemptId) {
        match self.running.values().find(|it| (it.query, it.attempt) == (query, attempt)) {
            Some(running) => running.cancelled.cancel(),
            None => self.node.tidy(move |store| store.discard_attempt(query, attempt)),
        }
    }

    fn report_end(&mut self, ended: Result<(task::Id, Outcome), JoinError>) -> Result<()> {
        let (id, mut outcome) =
            ended.unwrap_or_else(|lost| (lost.id(), Err(Failure::Query(Error::internal(lost)))));
        let Some(Running { query, attempt, cancelled, .. }) = self.running.remove(&id) else {
            return Ok(());
        };
        if cancelled.is_cancelled() {
            self.node.tidy(move |store| store.discard_attempt(query, attempt));
            outcome = Err(Failure::Cancelled);
        }
        self.node.metrics.attempt_ended(query, attempt, &outcome);
        self.send(Report::Ended { query, attempt, outcome })
    }

    fn beat(&self) -> Result<()> {
        if self.reports.max_capacity() - self.reports.capacity() >= HEARTBEAT_BACKLOG {
            return Ok(());
        }
        let running = self.running.values().map(|it| (it.query, it.attempt, it.progress.counts()));
        let (memory_resident, memory_peak) = memory::resident_and_peak();
        self.send(Report::Heartbeat(Heartbeat {
            memory_peak,
            memory_resident,
            running: running.collect(),
        }))
    }

    fn send(&self, report: Report) -> Result<()> {
        let unread = |_| Error::new(SqlState::CONNECTION_FAILURE, "it takes no more reports");
        self.reports.try_send(report).map_err(unread)
    }

    /// The next incarnation may open the same queries, so this waits until all is gone.
    async fn end(self) {
        let Self { node, reports, queries, mut attempts, running, .. } = self;
        drop(reports);
        queries.values().for_each(|query| query.closed.cancel());
        while attempts.join_next().await.is_some() {}
        let store = node.store.clone();
        let discard = move || {
            running.values().for_each(|it| store.discard_attempt(it.query, it.attempt));
            queries.into_iter().for_each(|(id, query)| query.discard(id, &store));
        };
        if let Err(cause) = task::spawn_blocking(discard).await {
            tracing::error!(%cause, "could not discard an incarnation's outputs");
        }
    }
}

fn heartbeats(pace: Pace) -> Interval {
    let mut heartbeats = tokio::time::interval(pace.beat);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    heartbeats
}

impl Query {
    fn discard(self, id: QueryId, store: &OutputStore) {
        store.discard_query(id);
    }
}
