//! The one thread that steps the scheduler and carries out its actions, in order.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use futures::stream::AbortHandle;
use parking_lot::MutexGuard;
use pivotwell_catalog::QueryChange;
use pivotwell_protocol::{
    Adaptation, AttemptId, Error, Failure, Order, QueryId, Report, Save, SqlState, Term, WorkerId,
};
use pivotwell_runtime::meter::thread_time;
use pivotwell_scheduler::{Action, Event, Scheduler};
use tokio::sync::mpsc::UnboundedSender;

use super::dispatch::{Dispatcher, Outbox, Outgoing};
use super::running::Delivery;
use super::{Driver, Owned, STACK_BYTES, TICK};
use crate::spool::Collected;

/// The slots that these set free stand idle until the last of them has been taken up.
const MOST_REPORTS_A_STEP: usize = 128;
/// More than there are cores, so that a short query's planning need not wait for the end of long ones'.
const MOST_PLANNING_THREADS: usize = 32;

/// The channels in here are unbounded in type only: the scheduler bounds the tasks that a worker
/// has, and the result that waits for a client.
pub enum Message {
    Event(Event),
    Link {
        worker: WorkerId,
        outbox: Outbox,
        hang_up: AbortHandle,
    },
    /// The event brings the query to the scheduler.
    Submit {
        owned: Arc<Owned>,
        event: Event,
        deliveries: UnboundedSender<Delivery>,
    },
    /// For all workers, also those that join later.
    Coordinators(BTreeMap<String, String>),
    For {
        term: Term,
        event: Event,
    },
    Fetched {
        term: Term,
        attempt: AttemptId,
        outcome: Result<Collected, Failure>,
    },
}

pub struct Actor {
    driver: Driver,
    runtime: tokio::runtime::Handle,
    /// Only its pool of threads is used, for [`Action::Plan`] and [`Action::Free`].
    planners: tokio::runtime::Runtime,
    started: Instant,
    links: HashMap<WorkerId, (Outbox, AbortHandle)>,
    dispatcher: Dispatcher,
    /// The last step has left slots that it could have filled.
    has_more_to_place: bool,
    /// Its processor time.
    last_step: Duration,
    clients: HashMap<QueryId, Client>,
    coordinators: BTreeMap<String, String>,
}

struct Client {
    owned: Arc<Owned>,
    deliveries: UnboundedSender<Delivery>,
    /// Slices that have been fetched, and not yet released.
    collected: HashMap<AttemptId, Collected>,
    queued: bool,
    /// How many of its saves are not durable yet, and for how many ticks none has become so.
    saving: (usize, u32),
}

impl Actor {
    pub fn new(driver: Driver) -> std::io::Result<Self> {
        let planners = tokio::runtime::Builder::new_current_thread()
            .thread_name("planner")
            .thread_stack_size(STACK_BYTES)
            .max_blocking_threads(MOST_PLANNING_THREADS)
            .build()?;
        let (runtime, started) = (tokio::runtime::Handle::current(), driver.profile_cache.epoch);
        let (links, clients, coordinators) = Default::default();
        let (dispatcher, has_more_to_place) = (Dispatcher::start(), false);
        Ok(Self {
            driver,
            runtime,
            planners,
            started,
            links,
            dispatcher,
            has_more_to_place,
            last_step: Duration::ZERO,
            clients,
            coordinators,
        })
    }

    pub fn run(mut self, messages: &mpsc::Receiver<Message>) {
        let mut next = None;
        while let Some(message) = next.take().or_else(|| self.receive(messages)) {
            match message {
                Message::Event(report @ Event::Reported { .. }) => {
                    next = self.step_reports(report, messages)
                }
                Message::Event(Event::Tick) => self.tick(),
                Message::Event(event) => self.step(event),
                Message::Link { worker, outbox, hang_up } => {
                    self.links.insert(worker, (outbox, hang_up));
                    self.introduce_to(worker);
                }
                Message::Coordinators(listed) if listed != self.coordinators => {
                    self.coordinators = listed;
                    let workers: Vec<_> = self.links.keys().copied().collect();
                    workers.into_iter().for_each(|worker| self.introduce_to(worker));
                }
                Message::Coordinators(_) => {}
                Message::Submit { owned, event, deliveries } => {
                    self.submit(owned, event, deliveries)
                }
                Message::For { term, event } => {
                    let Some(client) = self.client(term) else { continue };
                    if matches!(event, Event::Saved { .. }) {
                        client.saving = (client.saving.0 - 1, 0);
                    }
                    self.step(event);
                }
                Message::Fetched { term, attempt, outcome } => {
                    let Some(client) = self.client(term) else { continue };
                    let outcome =
                        outcome.map(|slice| drop(client.collected.insert(attempt, slice)));
                    self.step(Event::Collected { query: term.query, attempt, outcome });
                }
            }
        }
    }

    /// Goes on filling slots for as long as no message waits.
    fn receive(&mut self, messages: &mpsc::Receiver<Message>) -> Option<Message> {
        while self.has_more_to_place {
            match messages.try_recv() {
                Ok(message) => return Some(message),
                Err(_) => self.step_all([]),
            }
        }
        messages.recv().ok()
    }

    fn introduce_to(&mut self, worker: WorkerId) {
        self.send(worker, Outgoing::Order(Order::Coordinators(self.coordinators.clone())));
        self.dispatcher.flush();
    }

    fn client(&mut self, term: Term) -> Option<&mut Client> {
        self.clients.get_mut(&term.query).filter(|client| client.owned.term == term)
    }

    fn submit(&mut self, owned: Arc<Owned>, event: Event, deliveries: UnboundedSender<Delivery>) {
        // Its reader finds out why as soon as `deliveries` is dropped.
        if owned.stopped.get().is_some() {
            return;
        }
        let query = owned.term.query;
        if self.clients.contains_key(&query) {
            self.step(Event::Stopped { query, error: Error::taken_over() });
        }
        // An earlier owner may have left it queued.
        let (queued, (collected, saving)) = (owned.term.epoch > 0, Default::default());
        let budget = Some(owned.parking.lock().terms.budget).filter(|it| *it != Default::default());
        self.clients.insert(query, Client { owned, deliveries, collected, queued, saving });
        self.step_all(
            [event].into_iter().chain(budget.map(|budget| Event::Budgeted { query, budget })),
        );
        let scheduler = self.driver.scheduler.lock();
        self.publish(&scheduler, [query]);
        let is_queued = scheduler.is_queued(query) && !scheduler.is_parked(query);
        drop(scheduler);
        if is_queued {
            self.set_queued(query, true);
        }
    }

    fn tick(&mut self) {
        let saving = self.clients.iter_mut().filter(|(_, client)| client.saving.0 > 0);
        let stuck = saving.filter_map(|(&query, client)| {
            client.saving.1 += 1;
            (TICK * client.saving.1 > self.driver.catalog_wait).then_some(query)
        });
        for query in stuck.collect::<Vec<_>>() {
            self.step(Event::Stopped { query, error: self.driver.catalog.away() });
        }
        self.step(Event::Tick);
        self.publish(&self.driver.scheduler.lock(), self.clients.keys().copied());
    }

    fn publish(&self, scheduler: &Scheduler, queries: impl IntoIterator<Item = QueryId>) {
        for query in queries {
            if let Some((client, totals)) = self.clients.get(&query).zip(scheduler.totals(query)) {
                *client.owned.published.totals.lock() = Some(totals);
            }
        }
    }

    /// Steps `first` together with the reports that wait right behind it. Returns the message that
    /// came after them, if it has taken one.
    fn step_reports(
        &mut self,
        first: Event,
        messages: &mpsc::Receiver<Message>,
    ) -> Option<Message> {
        let (mut load, mut reports, mut other) = (weight(&first), vec![first], None);
        while other.is_none() && load < MOST_REPORTS_A_STEP {
            match messages.try_recv() {
                Ok(Message::Event(report @ Event::Reported { .. })) => {
                    load += weight(&report);
                    reports.push(report);
                }
                Ok(message) => other = Some(message),
                Err(_) => break,
            }
        }
        self.step_all(reports);
        other
    }

    fn step(&mut self, event: Event) {
        self.step_all([event]);
    }

    fn step_all(&mut self, events: impl IntoIterator<Item = Event>) {
        let (began, mut scheduler) = (thread_time(), self.driver.scheduler.lock());
        let now = self.started.elapsed();
        self.driver.published.begin_step(now);
        let events = events.into_iter().inspect(|_| _ = self.driver.events.inc());
        scheduler.note_own_time(self.last_step);
        let actions = scheduler.step_briefly(now, events);
        // No client gets rows that its query's totals do not count yet.
        let changed = actions.iter().filter_map(|action| match action {
            Action::Release { query, .. } | Action::Save { query, .. } => Some(*query),
            _ => None,
        });
        self.publish(&scheduler, changed);
        self.driver.published.end_step(&scheduler);
        self.has_more_to_place = scheduler.has_more_to_place();
        MutexGuard::unlock_fair(scheduler);
        actions.into_iter().for_each(|action| self.carry_out(action));
        self.dispatcher.flush();
        self.last_step = thread_time() - began;
        self.driver.steps.observe(self.last_step.as_secs_f64());
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Send { worker, order } => self.send(worker, Outgoing::Order(order)),
            Action::SendScan { worker, task } => self.send(worker, Outgoing::Scan(task)),
            Action::Plan(planning) => {
                let mailbox = self.driver.mailbox.clone();
                self.planners
                    .spawn_blocking(move || drop(mailbox.send(Message::Event(planning.run()))));
            }
            Action::Free(remains) => drop(self.planners.spawn_blocking(move || drop(remains))),
            Action::Disconnect { worker } => {
                tracing::info!(%worker, "a worker left");
                self.links.remove(&worker).inspect(|(_, hang_up)| hang_up.abort());
            }
            Action::Start { query } => self.set_queued(query, false),
            Action::Park { query, cause, notice } => {
                tracing::info!(%query, %cause, "parked");
                if let Some(Client { owned, queued, .. }) = self.clients.get_mut(&query) {
                    (owned.parking.lock().parked, *queued) = (Some((cause, notice)), false);
                    self.driver.catalog.record(owned.term, QueryChange::Parked, drop);
                }
            }
            Action::Requeue { query } => self.set_queued(query, true),
            Action::Save { query, save } => self.save(query, save),
            Action::Collect { query, attempt, exchange, holder, rows, inline } => {
                let Some(owned) = self.clients.get(&query).map(|it| it.owned.clone()) else {
                    return;
                };
                let (driver, spool) =
                    (self.driver.clone(), self.driver.spool.charging(&owned.spooled));
                self.runtime.spawn(async move {
                    let outcome = loop {
                        match spool
                            .collect(&holder, query, attempt, exchange, rows, inline.clone())
                            .await
                        {
                            Err(Failure::Query(error))
                                if error.state == SqlState::DISK_FULL
                                    && driver.make_room(&owned, &error) => {}
                            outcome => break outcome,
                        }
                    };
                    driver.post(Message::Fetched { term: owned.term, attempt, outcome });
                });
            }
            Action::Release { query, attempt, rows_streamed, checkpoint } => {
                if let Some(client) = self.clients.get_mut(&query) {
                    let slice = client.collected.remove(&attempt);
                    client.deliver(Delivery::Slice { slice, through: rows_streamed, checkpoint });
                }
            }
            Action::Retract { query } => {
                self.clients.get(&query).inspect(|client| client.deliver(Delivery::Retraction));
            }
            Action::Locate { query, files } => {
                let Some(term) = self.clients.get(&query).map(|it| it.owned.term) else {
                    return;
                };
                let driver = self.driver.clone();
                self.runtime.spawn(async move {
                    let files = driver.file_locations.locate(files).await;
                    driver.tell_as(term, Event::Located { query, files });
                });
            }
            Action::Discard { query, attempt } => {
                self.clients.get_mut(&query).and_then(|client| client.collected.remove(&attempt));
            }
            Action::End { query, outcome, totals, planner, trace } => {
                if let Some(client) = self.clients.remove(&query) {
                    let is_own = !outcome.as_ref().is_err_and(Error::is_taken_over);
                    let epoch = is_own.then_some(client.owned.term.epoch);
                    let warnings = planner.warnings();
                    if outcome.is_ok() && !warnings.is_empty() {
                        client
                            .owned
                            .warnings
                            .get()
                            .inspect(|it| it.lock().extend(warnings.clone()));
                        let change = QueryChange::Warned(warnings);
                        self.driver.catalog.record(client.owned.term, change, drop);
                    }
                    let (ended, _evicted) =
                        self.driver.profile_cache.add(query, epoch, planner, trace);
                    client.owned.final_totals.get_or_init(|| totals);
                    *client.owned.published.totals.lock() = None;
                    // It may have been ended for others, whom it must not keep waiting for its reader.
                    if let Err(error) = outcome.clone()
                        && error.state == SqlState::DISK_FULL
                    {
                        let (driver, owned) = (self.driver.clone(), client.owned.clone());
                        self.runtime.spawn_blocking(move || driver.fail(&owned, error));
                    }
                    let totals = totals.into();
                    client.deliver(Delivery::End { outcome, totals, ended, _evicted });
                }
            }
        }
    }

    fn send(&mut self, worker: WorkerId, outgoing: Outgoing) {
        if let Outgoing::Order(Order::Pace(pace)) = &outgoing {
            // The coordinator fetches results from the same workers.
            pivotwell_transport::socket::set_patience(pace.patience);
        }
        if let Some((outbox, _)) = self.links.get(&worker) {
            self.dispatcher.add(outbox, outgoing);
        }
    }

    /// What cannot be saved fails its query, before any work or any row follows from it.
    fn save(&mut self, query: QueryId, save: Save) {
        let Some(client) = self.clients.get_mut(&query) else { return };
        for (_, Adaptation { version, kind, reason, .. }) in &save.pivots {
            tracing::info!(%query, %version, %kind, reason, "pivot");
            if !client.owned.hides_rows.load(Relaxed) {
                self.driver.pivots.get_or_create(&[("kind", kind.to_string())]).inc();
            }
        }
        client.saving.0 += 1;
        let save = Save { totals: client.owned.reported(save.totals), ..save };
        let (driver, term) = (self.driver.clone(), client.owned.term);
        let Some(save) = client.owned.journal.defer(save, &driver.catalog, term) else {
            return driver.tell_as(term, Event::Saved { query });
        };
        self.driver.catalog.record(term, QueryChange::Save(save), move |outcome| {
            let stopped = |error| Event::Stopped { query, error };
            driver.tell_as(term, outcome.map_or_else(stopped, |()| Event::Saved { query }));
        });
    }

    fn set_queued(&mut self, query: QueryId, queued: bool) {
        let Some(client) = self.clients.get_mut(&query).filter(|client| client.queued != queued)
        else {
            return;
        };
        (client.queued, client.owned.parking.lock().parked) = (queued, None);
        self.driver.catalog.record(client.owned.term, QueryChange::Queued(queued), drop);
    }
}

/// A heartbeat costs as much as several other reports if it tells of many attempts.
fn weight(report: &Event) -> usize {
    const ATTEMPTS_FOR_A_REPORT: usize = 8;
    match report {
        Event::Reported { report: Report::Heartbeat(heartbeat), .. } => {
            1 + heartbeat.running.len() / ATTEMPTS_FOR_A_REPORT
        }
        _ => 1,
    }
}

impl Client {
    fn deliver(&self, delivery: Delivery) {
        // A client that has gone has also cancelled its query.
        let _ = self.deliveries.send(delivery);
    }
}
