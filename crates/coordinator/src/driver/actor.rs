//! The one thread that steps the scheduler and carries out its actions, in order.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use futures::stream::AbortHandle;
use pivotwell_catalog::Catalog;
use pivotwell_planner::Planner;
use pivotwell_protocol::{Adaptation, AttemptId, Failure, Order, QueryId, Result, WorkerId};
use pivotwell_scheduler::{Action, Event};
use tokio::sync::mpsc::UnboundedSender;

use super::Driver;
use super::running::Delivery;
use crate::spool::{Collected, Spool};

/// The channels in here are unbounded in type only: the scheduler bounds the tasks that a worker
/// has, and the result that waits for a client.
pub enum Message {
    Event(Event),
    Link {
        worker: WorkerId,
        orders: UnboundedSender<Order>,
        hang_up: AbortHandle,
    },
    Submit {
        query: QueryId,
        user: String,
        planner: Box<Planner>,
        program: bytes::Bytes,
        deliveries: UnboundedSender<Delivery>,
    },
    Fetched {
        query: QueryId,
        attempt: AttemptId,
        outcome: Result<Collected, Failure>,
    },
}

pub struct Actor {
    driver: Driver,
    catalog: Catalog,
    spool: Spool,
    runtime: tokio::runtime::Handle,
    started: Instant,
    links: HashMap<WorkerId, (UnboundedSender<Order>, AbortHandle)>,
    clients: HashMap<QueryId, Client>,
}

struct Client {
    deliveries: UnboundedSender<Delivery>,
    /// Slices that have been fetched, and not yet released.
    collected: HashMap<AttemptId, Collected>,
    queued: bool,
}

impl Actor {
    pub fn new(driver: Driver, catalog: Catalog, spool: Spool) -> Self {
        let (runtime, started) = (tokio::runtime::Handle::current(), driver.album.epoch);
        Self {
            driver,
            catalog,
            spool,
            runtime,
            started,
            links: HashMap::new(),
            clients: HashMap::new(),
        }
    }

    pub fn run(mut self, messages: &mpsc::Receiver<Message>) {
        for message in messages {
            match message {
                Message::Event(event) => self.step(event),
                Message::Link { worker, orders, hang_up } => {
                    drop(self.links.insert(worker, (orders, hang_up)))
                }
                Message::Submit { query, user, planner, program, deliveries } => {
                    self.clients.insert(
                        query,
                        Client { deliveries, collected: HashMap::new(), queued: false },
                    );
                    self.step(Event::Submitted { query, user, planner, program });
                    if self.driver.scheduler.lock().is_queued(query) {
                        self.set_queued(query, true);
                    }
                }
                Message::Fetched { query, attempt, outcome } => {
                    let Some(client) = self.clients.get_mut(&query) else { continue };
                    let outcome =
                        outcome.map(|slice| drop(client.collected.insert(attempt, slice)));
                    self.step(Event::Collected { query, attempt, outcome });
                }
            }
        }
    }

    fn step(&mut self, event: Event) {
        let actions = self.driver.scheduler.lock().step(self.started.elapsed(), event);
        actions.into_iter().for_each(|action| self.carry_out(action));
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Send { worker, order } => self.send(worker, order),
            Action::Disconnect { worker } => {
                tracing::info!(%worker, "a worker left");
                self.links.remove(&worker).inspect(|(_, hang_up)| hang_up.abort());
            }
            Action::Start { query } => self.set_queued(query, false),
            Action::Record { query, adaptation } => self.record(query, adaptation),
            Action::Collect { query, attempt, exchange, holder, rows, inline } => {
                let (driver, spool) = (self.driver.clone(), self.spool.clone());
                self.runtime.spawn(async move {
                    let outcome =
                        spool.collect(&holder, query, attempt, exchange, rows, inline).await;
                    driver.post(Message::Fetched { query, attempt, outcome });
                });
            }
            Action::Release { query, attempt, rows_streamed } => {
                self.log(query, |catalog| catalog.record_streamed(query, rows_streamed));
                if let Some(client) = self.clients.get_mut(&query) {
                    let slice = client.collected.remove(&attempt);
                    client.deliver(Delivery::Slice { attempt, slice });
                }
            }
            Action::Discard { query, attempt } => {
                self.clients.get_mut(&query).and_then(|client| client.collected.remove(&attempt));
            }
            Action::End { query, outcome, totals, planner, trace } => {
                let planner = Arc::<Planner>::from(planner);
                self.driver.album.add(query, planner.clone(), trace);
                if let Some(client) = self.clients.remove(&query) {
                    client.deliver(Delivery::End { outcome, totals, planner });
                }
            }
        }
    }

    fn send(&mut self, worker: WorkerId, order: Order) {
        let order = match order {
            // Its client has been told that it failed. The worker must still answer the task, or
            // the slot would never come free, so the scheduler is answered in its place.
            Order::Run(task) if !self.clients.contains_key(&task.query) => {
                let (query, attempt, outcome) = (task.query, task.attempt, Err(Failure::Cancelled));
                let report = pivotwell_protocol::Report::Ended { query, attempt, outcome };
                return self.driver.tell(Event::Reported { worker, report });
            }
            Order::Pace(pace) => {
                // The coordinator fetches results from the same workers.
                pivotwell_transport::socket::set_patience(pace.patience);
                order
            }
            order => order,
        };
        if let Some((orders, _)) = self.links.get(&worker) {
            // If the stream has ended, the scheduler is about to hear of it.
            let _ = orders.send(order);
        }
    }

    fn record(&mut self, query: QueryId, adaptation: Adaptation) {
        let Adaptation { version, kind, reason, .. } = &adaptation;
        tracing::info!(%query, %version, %kind, reason, "pivot");
        self.driver.pivots.get_or_create(&[("kind", kind.to_string())]).inc();
        self.log(query, |catalog| catalog.record_adaptations(query, &[adaptation]));
    }

    /// What cannot be logged fails its query, before any work or any row follows from it.
    fn log(&mut self, query: QueryId, write: impl FnOnce(&Catalog) -> Result<()>) {
        if let Err(error) = write(&self.catalog) {
            self.clients.remove(&query).inspect(|client| client.deliver(Delivery::Broken(error)));
            self.driver.tell(Event::Cancelled { query });
        }
    }

    fn set_queued(&mut self, query: QueryId, queued: bool) {
        let Some(client) = self.clients.get_mut(&query).filter(|client| client.queued != queued)
        else {
            return;
        };
        client.queued = queued;
        if let Err(error) = self.catalog.set_queued(query, queued) {
            tracing::warn!(%query, %error, "the history could not be updated");
        }
    }
}

impl Client {
    fn deliver(&self, delivery: Delivery) {
        // A client that has gone has also cancelled its query.
        let _ = self.deliveries.send(delivery);
    }
}
