//! Runs queries on the workers: the sockets, the clock and the disk around the pure scheduler.
//!
//! ```text
//! sessions --submit--+                    +--> orders, to each worker's stream
//! workers --reports--+--> one thread: ----+--> pivots, to the catalog
//! a timer --ticks----+    Scheduler::step +--> result slices, through the spool to the session
//! ```
//!
//! Everything goes through one queue, so a tick never overtakes a heartbeat that came before it.

mod actor;
mod album;
mod running;

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use pivotwell_catalog::Catalog;
use pivotwell_planner::query::Query;
use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::{Bytes, Error, QueryId, Report, Result, Settings, Totals, WorkerId};
use pivotwell_scheduler::{Event, Limits, Liveness, Scheduler, Wait};
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::system::WorkerRow;
use pivotwell_transport::control::{self, WorkerLink};
use tokio::net::TcpListener;

use crate::metrics::Labelled;
use crate::spool::Spool;
use actor::{Actor, Message};
use album::Album;
pub use running::RunningQuery;

const TICK: Duration = Duration::from_millis(50);
/// Results beyond this much, for all clients together, wait on disk.
const SPOOL_MEMORY: Bytes = Bytes::mib(128);
/// The planner recurses as deep as its plans are.
const STACK_BYTES: usize = 256 << 20;
/// What a plan is made for while no worker has joined.
const SMALLEST_CLUSTER: Capacity =
    Capacity { workers: 1, slots: 1, worker_memory: Bytes::mib(256) };

#[derive(Clone)]
pub struct Driver {
    scheduler: Arc<Mutex<Scheduler>>,
    mailbox: mpsc::Sender<Message>,
    album: Arc<Album>,
    /// By kind.
    pub pivots: Labelled,
}

impl Driver {
    pub fn start(catalog: Catalog, spool_dir: PathBuf, workers: TcpListener) -> Result<Self> {
        let (mailbox, messages) = mpsc::channel();
        let driver = Self {
            scheduler: Arc::new(Mutex::new(Scheduler::new(Limits::default()))),
            mailbox,
            album: Arc::new(Album::new()),
            pivots: Labelled::default(),
        };
        let actor = Actor::new(driver.clone(), catalog, Spool::new(spool_dir, SPOOL_MEMORY)?);
        let thread = std::thread::Builder::new().name("scheduler".into()).stack_size(STACK_BYTES);
        thread.spawn(move || actor.run(&messages)).map_err(Error::internal)?;
        tokio::spawn(driver.clone().accept(workers));
        tokio::spawn(driver.clone().tick());
        Ok(driver)
    }

    /// Makes plan version 1 on the caller's thread, and hands the query to the scheduler.
    pub fn submit(
        &self,
        id: QueryId,
        user: String,
        lowered: Lowered,
        settings: Settings,
    ) -> RunningQuery {
        let planner = self.plan(lowered.query, settings);
        let (running, deliveries) =
            RunningQuery::new(self.clone(), id, lowered.schema, planner.clone());
        let program = lowered.program.encode();
        self.post(Message::Submit {
            query: id,
            user,
            planner: Box::new(planner),
            program,
            deliveries,
        });
        running
    }

    pub fn explain(&self, query: &Query, settings: &Settings) -> String {
        self.plan(query.clone(), settings.clone()).explain()
    }

    fn plan(&self, query: Query, settings: Settings) -> Planner {
        let capacity = self.scheduler.lock().capacity();
        Planner::new(query, settings, capacity.unwrap_or(SMALLEST_CLUSTER))
    }

    pub fn workers(&self) -> Vec<WorkerRow> {
        let scheduler = self.scheduler.lock();
        let rows = scheduler.workers().map(|worker| WorkerRow {
            name: worker.hello.name.clone(),
            address: worker.hello.address.clone(),
            state: match worker.liveness {
                Liveness::Active if worker.draining => "draining".into(),
                Liveness::Active => "active".into(),
                Liveness::Silent => "silent".into(),
            },
            slots: worker.hello.slots,
            memory_budget: worker.hello.memory_budget,
            memory_peak: worker.memory_peak,
            memory_resident: worker.memory_resident,
            running_tasks: worker.running.len() as u32,
            disk: worker.hello.disk,
            ..WorkerRow::default()
        });
        rows.collect()
    }

    pub fn totals(&self, query: QueryId) -> Option<Totals> {
        self.scheduler.lock().totals(query)
    }

    pub fn wait(&self, query: QueryId) -> Option<Wait> {
        self.scheduler.lock().wait(query)
    }

    pub fn cancel(&self, query: QueryId) {
        self.tell(Event::Cancelled { query });
    }

    pub fn queued(&self) -> usize {
        self.scheduler.lock().queued()
    }

    /// How long ago the scheduler began its last step. It is due to step at every tick.
    pub fn lag(&self, patience: Duration) -> Duration {
        let stepped = self.scheduler.try_lock_for(patience).map(|scheduler| scheduler.now());
        stepped.map_or(patience, |at| self.album.epoch.elapsed().saturating_sub(at))
    }

    fn post(&self, message: Message) {
        // The scheduler's thread ends only with the process.
        let _ = self.mailbox.send(message);
    }

    fn tell(&self, event: Event) {
        self.post(Message::Event(event));
    }

    async fn accept(self, listener: TcpListener) {
        let mut links = control::accept(listener);
        let mut next = WorkerId::default();
        while let Some(WorkerLink { hello, orders, reports }) = links.next().await {
            let worker = next.advance();
            tracing::info!(%worker, name = hello.name, address = hello.address, "a worker joined");
            let (mut reports, hang_up) = futures::stream::abortable(reports);
            self.post(Message::Link { worker, orders, hang_up });
            self.tell(Event::Reported { worker, report: Report::Hello(hello) });
            let driver = self.clone();
            tokio::spawn(async move {
                while let Some(report) = reports.next().await {
                    driver.tell(Event::Reported { worker, report });
                }
                driver.tell(Event::Disconnected { worker });
            });
        }
    }

    async fn tick(self) {
        let mut timer = tokio::time::interval(TICK);
        timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            timer.tick().await;
            self.tell(Event::Tick);
        }
    }
}
