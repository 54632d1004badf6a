//! One incarnation: all that a worker does for one coordinator over one control stream.
//!
//! One task owns this state and does no heavy work, so orders are obeyed at once and heartbeats
//! go out however busy the compute threads are.
//!
//! - Every `Run` gets exactly one `Ended`, and only after the attempt's work has stopped or its
//!   thread has been given up. A process that must restart reports only those that may be the cause.
//! - An attempt that is cancelled before it is reported is reported as cancelled, unless it was fatal.
//! - When the stream breaks, nothing of it is left by the time that the worker connects again, but
//!   for the outputs of queries that can be taken over.
//! - A worker that drains says so once, goes on as before, and does not connect again.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::{FutureExt, Stream, StreamExt};
use pivotwell_containment::Sandbox;
use pivotwell_exchange::BookkeepingEntry;
use pivotwell_executor::compile::Progress;
use pivotwell_executor::program::Program;
use pivotwell_protocol::{
    AttemptId, Error, ExchangeId, Failure, Finished, Heartbeat, Manifest, Order, Owners, Pace,
    QueryId, Report, Result, Route, SqlState, StageId, Task, Term, Usage,
};
use pivotwell_transport::flight::QueryTraffic;
use pivotwell_transport::socket;
use tokio::sync::mpsc;
use tokio::task::{self, JoinError, JoinSet};
use tokio::time::{Interval, MissedTickBehavior};
use tokio_util::sync::CancellationToken;

use crate::attempt::{Attempt, OpenQuery};
use crate::memory;
use crate::node::Node;
use crate::wear::Pin;

/// A coordinator that leaves this many reports unread is taken for dead.
pub const MAX_UNSENT_REPORTS: usize = 1 << 16;
/// Heartbeats are left out while this many reports wait, since they would be stale on arrival.
const HEARTBEAT_BACKLOG: usize = 64;
/// A worker that has slept through so many heartbeats may have been missed.
const BEATS_OF_A_PAUSE: u32 = 15;
/// How often heartbeats say what running attempts have used. It is the most that a profile lacks of
/// an attempt that is lost with its worker, or still runs when its query ends.
const TIME_BETWEEN_USAGES: Duration = Duration::from_millis(200);

type Outcome = Result<Finished, Failure>;

/// Obeys `orders` until the stream breaks, and returns why it did.
pub async fn live(
    node: Arc<Node>,
    orders: impl Stream<Item = Result<Order>> + Unpin,
    reports: mpsc::Sender<Report>,
    draining: &CancellationToken,
) -> Error {
    node.metrics.coordinators.inc();
    let mut incarnation = Incarnation::new(node.clone(), reports);
    let reason = incarnation.obey(orders, draining).await;
    node.metrics.coordinators.dec();
    node.stored.note_lost_coordinator();
    incarnation.end().await;
    reason
}

struct Incarnation {
    node: Arc<Node>,
    reports: mpsc::Sender<Report>,
    queries: HashMap<QueryId, Query>,
    attempts: JoinSet<Outcome>,
    running: HashMap<task::Id, Running>,
    pace: Pace,
    heartbeats: Interval,
    beats: u64,
    pin: Option<Pin>,
    /// When this coordinator was last told of the worker's links.
    links_told: Option<Instant>,
    usage_told: Instant,
    /// The terms that have displaced another, which may be this coordinator's.
    displaced: mpsc::UnboundedReceiver<Term>,
}

struct Query {
    term: Term,
    recoverable: bool,
    hides_rows: bool,
    open: Arc<OpenQuery>,
    manifests: Arc<HashMap<ExchangeId, Arc<Manifest>>>,
    manifest_entries: HashMap<ExchangeId, BookkeepingEntry>,
    closed: CancellationToken,
    traffic: Arc<QueryTraffic>,
}

impl Query {
    fn usage<'a>(&self, attempts: impl IntoIterator<Item = &'a Running>) -> Usage {
        let attempts = attempts.into_iter().map(|it| {
            let mut usage = it.progress.usage();
            usage.spent += self.open.waits.report(it.attempt);
            (it.attempt, it.stage, usage)
        });
        let (traffic, memory_peak) = (self.traffic.report(), self.open.memory.peak());
        Usage { attempts: attempts.collect(), traffic, memory_peak }
    }
}

struct Running {
    query: QueryId,
    attempt: AttemptId,
    stage: StageId,
    hides_rows: bool,
    progress: Arc<Progress>,
    cancelled: CancellationToken,
    sandbox: Arc<Sandbox>,
}

impl Incarnation {
    fn new(node: Arc<Node>, reports: mpsc::Sender<Report>) -> Self {
        let (queries, attempts, running, links_told) = Default::default();
        let (heartbeats, displaced) = (heartbeats(Pace::default()), node.terms.listen());
        Self {
            node,
            reports,
            queries,
            attempts,
            running,
            pace: Pace::default(),
            heartbeats,
            beats: 0,
            pin: None,
            links_told,
            usage_told: Instant::now(),
            displaced,
        }
    }

    /// Returns why the stream broke.
    async fn obey(
        &mut self,
        mut orders: impl Stream<Item = Result<Order>> + Unpin,
        draining: &CancellationToken,
    ) -> Error {
        let mut drain = std::pin::pin!(draining.cancelled().fuse());
        let mut awake_at = Instant::now();
        loop {
            let handled = tokio::select! {
                order = orders.next() => match order {
                    Some(order) => order.and_then(|order| self.take(order)),
                    None => Err(Error::new(SqlState::CONNECTION_FAILURE, "it closed the stream")),
                },
                Some(ended) = self.attempts.join_next_with_id() => self.report_end(ended),
                Some(later) = self.displaced.recv() => self.give_way(later),
                _ = self.heartbeats.tick() => self.beat(),
                () = &mut drain => self.send(Report::Draining),
            };
            let slept = std::mem::replace(&mut awake_at, Instant::now()).elapsed();
            if slept > self.heartbeats.period() * BEATS_OF_A_PAUSE {
                self.node.stored.note_absence();
            }
            if let Err(reason) = handled {
                return reason;
            }
        }
    }

    fn take(&mut self, order: Order) -> Result<()> {
        self.notice_displacement()?;
        match order {
            Order::Open { term, program, recoverable, payer, owners, route, smallest_budget } => {
                let smallest = memory::Budget::new(smallest_budget.max(memory::SMALLEST_BUDGET), 1);
                pivotwell_dialect::size::set_portable_row_limit(smallest.row());
                let user = payer.user.clone();
                self.node.store.bookkeeping().enroll(term.query, payer.clone());
                self.node.disk.enroll(term.query, payer);
                return self.open(term, owners, program, user, route, recoverable);
            }
            Order::Seal { query: id, manifest, route } => {
                if let Some(query) = self.queries.get_mut(&id) {
                    let entry = self.node.store.bookkeeping().charge_manifest(id, &manifest);
                    query.manifest_entries.insert(manifest.exchange, entry);
                    query.open.sources.set_route(manifest.exchange, route);
                    Arc::make_mut(&mut query.manifests).insert(manifest.exchange, manifest);
                }
            }
            Order::Moved { query, moves } => {
                if let Some(query) = self.queries.get(&query) {
                    query.open.sources.add_moves(moves);
                }
            }
            Order::Await(holders) => self.node.peers.await_holders(holders),
            Order::Pace(pace) => {
                (self.pace, self.heartbeats) = (pace, heartbeats(pace));
                socket::set_patience(pace.patience);
                if pace != Pace::default() {
                    crate::thread_priority::ask_for();
                }
            }
            Order::Coordinators(listed) => self.node.coordinators.list(listed),
            Order::Pin(pinned) => self.pin = pinned.then(|| self.node.wear.pin()),
            Order::Restart => self.node.wear.order_restart(),
            Order::Detours(workers) => self.node.peers.set_detours(workers),
            Order::Probe(peer) => self.node.peers.probe(vec![peer]),
            Order::Due(ranks) => {
                for (query, due) in ranks {
                    self.queries.get(&query).inspect(|query| query.open.due.revise(due));
                }
                self.node.turns.reorder();
            }
            Order::Run(task) => return self.start(task),
            Order::Cancel { query, attempt } => self.cancel(query, attempt),
            Order::Discard { query, attempt, exchange } => {
                if self.queries.contains_key(&query) {
                    self.node.tidy(move |store| store.discard_output(query, attempt, exchange));
                }
            }
            Order::Release { query, broadcast } => {
                let released =
                    self.queries.get(&query).map(|it| it.open.broadcast_cache.release(broadcast));
                self.node.tidy(move |_| drop(released));
            }
            Order::Close { query } => self.close(query, true),
            Order::Leave { query } => self.close(query, false),
        }
        Ok(())
    }

    fn open(
        &mut self,
        term: Term,
        owners: Owners,
        program: bytes::Bytes,
        user: String,
        route: Route,
        recoverable: bool,
    ) -> Result<()> {
        let closed = CancellationToken::new();
        if recoverable && let Some(refusal) = self.node.terms.open(term, owners, closed.clone()) {
            return self.send(refusal);
        }
        let hides_rows = Program::hides_rows(&program);
        let (open, manifests) = (
            Arc::new(OpenQuery::new(term.query, program, user, route, &self.node)),
            Arc::default(),
        );
        let traffic = self.node.peers.traffic.open(term.query);
        let query = Query {
            term,
            recoverable,
            hides_rows,
            open,
            manifests,
            manifest_entries: HashMap::new(),
            closed,
            traffic,
        };
        let earlier = self.queries.insert(term.query, query);
        if let Some(earlier) = earlier {
            self.node.tidy(move |_| drop(earlier));
        }
        if term.epoch == 0 {
            return Ok(());
        }
        let attempts = self.node.store.finished_before(term.query, term.first_attempt());
        self.send(Report::Holding { term, attempts })
    }

    /// Unless it has `ended`, a query that can be taken over keeps its outputs.
    fn close(&mut self, id: QueryId, ended: bool) {
        let Some(query) = self.queries.remove(&id) else { return };
        query.closed.cancel();
        self.node.disk.forget(id);
        self.node.store.bookkeeping().forget(id);
        self.node.terms.leave(query.term, ended);
        self.node.tidy(move |store| {
            if ended || !query.recoverable {
                store.discard_through(id, query.term.last_attempt());
            }
            drop(query);
        });
    }

    fn notice_displacement(&mut self) -> Result<()> {
        while let Ok(later) = self.displaced.try_recv() {
            self.give_way(later)?;
        }
        Ok(())
    }

    fn give_way(&mut self, later: Term) -> Result<()> {
        if self.queries.get(&later.query).is_some_and(|own| own.term.epoch >= later.epoch) {
            return Ok(());
        }
        self.close(later.query, false);
        self.send(Report::Taken(later))
    }

    fn start(&mut self, mut task: Task) -> Result<()> {
        self.node.files.take_tails(&mut task.slice);
        let (id, attempt, stage) = (task.query, task.attempt, task.stage);
        let Some(query) = self.queries.get(&id) else {
            let outcome = Err(Failure::Query(Error::internal(format!("{id} is not open"))));
            return self.send(Report::Ended { query: id, attempt, outcome, usage: Box::default() });
        };
        query.open.stored.note_hot(task.build_files.iter().flat_map(|it| it.hot_files()));
        let progress = Arc::new(Progress::new(&task.fragment));
        let cancelled = query.closed.child_token();
        let sandbox = Sandbox::new(None);
        let work = Attempt {
            task,
            query: query.open.clone(),
            manifests: query.manifests.clone(),
            progress: progress.clone(),
            cancelled: cancelled.clone(),
            sandbox: sandbox.clone(),
        };
        let handle = self.attempts.spawn(work.run(self.node.clone(), query.closed.clone()));
        self.node.attempts_running.fetch_add(1, Relaxed);
        let hides_rows = query.hides_rows;
        self.running.insert(
            handle.id(),
            Running { query: id, attempt, stage, hides_rows, progress, cancelled, sandbox },
        );
        Ok(())
    }

    fn cancel(&self, query: QueryId, attempt: AttemptId) {
        match self.running.values().find(|it| (it.query, it.attempt) == (query, attempt)) {
            Some(running) => running.cancelled.cancel(),
            None if self.queries.contains_key(&query) => {
                self.node.tidy(move |store| store.discard_attempt(query, attempt));
            }
            None => {}
        }
    }

    fn report_end(&mut self, ended: Result<(task::Id, Outcome), JoinError>) -> Result<()> {
        self.notice_displacement()?;
        let (id, mut outcome) =
            ended.unwrap_or_else(|lost| (lost.id(), Err(Failure::Query(Error::internal(lost)))));
        let Some(running) = self.running.remove(&id) else { return Ok(()) };
        let usage = self.queries.get(&running.query).map(|query| query.usage([&running]));
        let Running { query, attempt, hides_rows, cancelled, .. } = running;
        self.node.attempts_running.fetch_sub(1, Relaxed);
        if cancelled.is_cancelled() && !matches!(outcome, Err(Failure::Fatal(_))) {
            self.node.tidy(move |store| store.discard_attempt(query, attempt));
            outcome = Err(Failure::Cancelled);
        }
        self.node.metrics.attempt_ended(query, attempt, &outcome, hides_rows);
        self.send(Report::Ended {
            query,
            attempt,
            outcome,
            usage: usage.unwrap_or_default().into(),
        })
    }

    fn beat(&mut self) -> Result<()> {
        if self.reports.max_capacity() - self.reports.capacity() >= HEARTBEAT_BACKLOG {
            return Ok(());
        }
        self.beats += 1;
        let usage = self.usage();
        let links = self.node.peers.link_news(&mut self.links_told);
        let running = self.in_turn().map(|it| (it.query, it.attempt, it.progress.counts()));
        let (memory_resident, memory_peak) = memory::resident_and_peak();
        let stalled = self.running.values().filter(|it| it.sandbox.has_stalled());
        let readers = self.queries.values().flat_map(|it| it.open.sources.stalled_readers());
        let mut evicted = self.node.disk.evicted();
        evicted.retain(|(query, _)| self.queries.contains_key(query));
        evicted.iter().for_each(|&(query, _)| self.node.disk.pardon(query));
        let in_all = self.node.attempts_running.load(Relaxed);
        self.send(Report::Heartbeat(Heartbeat {
            running_for_others: in_all.saturating_sub(self.running.len()) as u32,
            memory_peak,
            memory_resident,
            stalled: stalled.map(|it| it.query).collect(),
            wear: self.node.wear(),
            pinned: self.node.wear.is_pinned(),
            running: running.collect(),
            links,
            scratch: self.node.disk.scratch(),
            evicted,
            evicted_from_memory: self.node.store.bookkeeping().evicted(),
            stalled_readers: readers.collect(),
            usage,
        }))
    }

    /// The attempts that this heartbeat tells of.
    fn in_turn(&self) -> impl Iterator<Item = &Running> {
        let all = self.running.values();
        all.filter(|it| self.pace.tells_of(self.beats, it.attempt, self.running.len()))
    }

    /// A worker may serve a query's outputs long after its own last attempt, so each heartbeat has
    /// the traffic.
    fn usage(&mut self) -> Vec<(QueryId, Usage)> {
        let mut running = HashMap::<_, Vec<_>>::new();
        if self.usage_told.elapsed() >= TIME_BETWEEN_USAGES
            || self.pace.has_turns_for(self.running.len())
        {
            self.usage_told = Instant::now();
            self.in_turn().for_each(|it| running.entry(it.query).or_default().push(it));
        }
        let all = self
            .queries
            .iter()
            .map(|(id, query)| (*id, query.usage(running.remove(id).unwrap_or_default())));
        all.filter(|(_, it)| !it.attempts.is_empty() || it.traffic != Default::default()).collect()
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
        node.attempts_running.fetch_sub(running.len(), Relaxed);
        queries.values().for_each(|query| node.terms.leave(query.term, false));
        let store = node.store.clone();
        let discard = move || {
            running.values().for_each(|it| store.discard_attempt(it.query, it.attempt));
            queries
                .into_iter()
                .filter(|it| !it.1.recoverable)
                .for_each(|it| store.discard_query(it.0));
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
