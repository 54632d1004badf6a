//! Runs queries on the workers: the sockets, the clock and the disk around the pure scheduler.
//!
//! ```text
//! sessions --submit--+                    +--> orders, to each worker's stream
//! workers --reports--+--> one thread: ----+--> saves, to the catalog's recorder
//! a timer --ticks----+    Scheduler::step +--> result slices, through the spool to the session
//! ```
//!
//! Everything goes through one queue, so a tick never overtakes a heartbeat that came before it.
//! The thread never waits: what takes time is answered by a later message.

mod actor;
mod analysis;
mod deferred;
mod dispatch;
mod eviction;
mod file_lists;
mod file_locations;
mod ordering;
mod origin;
mod parking;
mod profile_cache;
mod published;
mod running;
mod terms;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, QueryChange, patiently};
use pivotwell_formats::storage::Tails;
use pivotwell_planner::query::Query;
use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::{
    Bookmark, Bytes, Costs, Error, QueryId, Report, Result, Save, Settings, Term, Totals,
    UserLimits, Wear, Weights, WorkerId,
};
use pivotwell_scheduler::{Elsewhere, Event, Limits, Liveness, Replayed, Scheduler, Wait};
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::system::{WorkerRow, WorkerState};
use pivotwell_transport::control::{self, Host, WorkerLink};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use tokio::net::TcpListener;

use crate::metrics::Labelled;
use crate::spool::Spool;
use actor::{Actor, Message};
pub use eviction::{SpoolUse, start_eviction};
pub use file_locations::{FileDirectory, FurtherHolders};
pub use ordering::Ordering;
use origin::Origin;
pub use origin::stored_tables_of;
pub use parking::{Parking, ParkingTerms};
use profile_cache::ProfileCache;
use published::Published;
pub use running::{Receipts, RunningQuery};
pub use terms::{Owned, Terms};

/// How long a statement waits for the catalog to record something, where it cannot be interrupted.
pub const TIME_TO_RECORD: Duration = Duration::from_secs(45);
/// Each coordinator numbers its workers from a base of its own, since journals hold their ids.
const WORKER_ID_BITS: u32 = 20;
const TICK: Duration = Duration::from_millis(50);
const STEP_SECONDS: [f64; 12] =
    [0.0001, 0.001, 0.003, 0.01, 0.02, 0.03, 0.05, 0.1, 0.3, 1.0, 3.0, 10.0];
/// Results beyond this much, for all clients together, wait on disk.
const SPOOL_MEMORY: Bytes = Bytes::mib(128);
/// The planner recurses as deep as its plans are.
const STACK_BYTES: usize = 256 << 20;
/// What a plan is made for while no worker has joined.
const SMALLEST_CLUSTER: Capacity =
    Capacity { workers: 1, slots: 1, worker_memory: Bytes::mib(256), queries: 0 };

pub struct DriverLimits {
    pub scheduler: Limits,
    /// The memory that open queries may take for the lists of their external files.
    pub room_for_file_lists: Bytes,
    pub catalog_wait: Duration,
}

#[derive(Clone)]
pub struct Driver {
    /// What workers are told as they join.
    pub host: control::SharedHost,
    pub terms: Arc<Terms>,
    pub file_locations: Arc<file_locations::FileLocations>,
    pub spool: Spool,
    /// Locked while a query is admitted.
    room_for_file_lists: Arc<Mutex<Bytes>>,
    spool_use_elsewhere: Arc<Mutex<Vec<SpoolUse>>>,
    /// How long a running query waits for the catalog.
    pub catalog_wait: Duration,
    tails: Arc<Tails>,
    catalog: Catalog,
    scheduler: Arc<Mutex<Scheduler>>,
    published: Arc<Published>,
    limits: Limits,
    mailbox: mpsc::Sender<Message>,
    profile_cache: Arc<ProfileCache>,
    /// By kind.
    pub pivots: Labelled,
    /// The processor time of each step, and of each drawing of a running query. All other queries wait for it.
    pub steps: Histogram,
    pub events: Counter,
}

impl Driver {
    /// `id` is this coordinator's, in the catalog.
    pub fn start(
        catalog: Catalog,
        id: u64,
        DriverLimits { scheduler: limits, room_for_file_lists, catalog_wait }: DriverLimits,
        spool_dir: PathBuf,
        tails: Arc<Tails>,
        workers: TcpListener,
    ) -> Result<Self> {
        let (mailbox, messages) = mpsc::channel();
        catalog.cluster_id().and_then(|_| catalog.refresh())?;
        let host = control::SharedHost::from(Host {
            name: catalog.name(),
            cluster: catalog.replica_set()?.cluster.clone(),
            adopts: catalog.restored()? >= Some(pivotwell_catalog::Restored::ToAdopt),
        });
        let links = control::accept(workers, host.clone());
        let driver = Self {
            host,
            terms: Arc::default(),
            file_locations: Arc::default(),
            spool: Spool::new(spool_dir, SPOOL_MEMORY)?,
            room_for_file_lists: Arc::new(room_for_file_lists.into()),
            spool_use_elsewhere: Arc::default(),
            catalog_wait,
            tails,
            catalog,
            scheduler: Arc::new(Mutex::new(Scheduler::new(limits))),
            published: Arc::default(),
            limits,
            mailbox,
            profile_cache: Arc::new(ProfileCache::new()),
            pivots: Labelled::default(),
            steps: Histogram::new(STEP_SECONDS),
            events: Counter::default(),
        };
        let actor = Actor::new(driver.clone()).map_err(Error::internal)?;
        let thread = std::thread::Builder::new().name("scheduler".into()).stack_size(STACK_BYTES);
        // Without this thread the coordinator would be up and do nothing, so it crashes, and says so.
        let run = move || {
            if catch_unwind(AssertUnwindSafe(|| actor.run(&messages))).is_err() {
                std::process::abort();
            }
        };
        thread.spawn(run).map_err(Error::internal)?;
        tokio::spawn(
            driver.clone().accept(links, WorkerId(((id % 2048) as u32) << WORKER_ID_BITS)),
        );
        tokio::spawn(driver.clone().tick());
        Ok(driver)
    }

    /// Makes plan version 1 on the caller's thread, and hands the query to the scheduler. One that
    /// can be taken over is in the catalog by the time that this returns.
    pub fn submit(
        &self,
        query: QueryId,
        user: String,
        lowered: Lowered,
        settings: Settings,
        ordering: &Ordering,
    ) -> Result<RunningQuery> {
        let owned = self.terms.get(query).ok_or_else(Error::cancelled)?;
        let (capacity, program) = (self.capacity(), lowered.program.encode());
        self.admit_program(&owned, Bytes(program.len() as u64))?;
        self.admit_file_lists(&owned, &lowered.query)?;
        if lowered.has_unwatched_sums {
            settings.double_counting.allow_unwatched()?;
        }
        let outline = lowered.outline;
        if outline.is_some() {
            self.catalog.conceal(query)?;
        }
        let mut origin = Origin {
            query: lowered.query,
            settings,
            capacity,
            program,
            outline: outline.clone(),
            parking: owned.parking.lock().terms.clone(),
        };
        let (saved, saving) = mpsc::channel();
        let mut is_saving = false;
        if owned.recoverable {
            origin.save_listings(query, &self.catalog)?;
            let journal = Some((0, origin.encode(&lowered.schema)?));
            let save = Save { journal, ..Save::default() };
            if let Some(save) = owned.journal.defer(save, &self.catalog, owned.term) {
                self.catalog.record(owned.term, QueryChange::Save(save), move |outcome| {
                    drop(saved.send(outcome))
                });
                is_saving = true;
            }
        }
        let ((planner, program), recoverable) = (origin.plan(ordering)?, owned.recoverable);
        let (running, deliveries) = RunningQuery::new(
            self.clone(),
            owned.clone(),
            lowered.schema,
            planner.clone(),
            outline,
            Bookmark::default(),
        );
        let event =
            Event::Submitted { query, user, planner: Box::new(planner), program, recoverable };
        self.post(Message::Submit { owned, event, deliveries });
        if is_saving {
            let saved = patiently(TIME_TO_RECORD, |time| saving.recv_timeout(time).ok());
            saved.ok_or_else(|| self.catalog.away())??;
        }
        Ok(running)
    }

    /// Replays a journal on the caller's thread, and hands the query to the scheduler. `client` is
    /// what the client has, if it is here, and `costs` are those under its earlier owners.
    pub fn replay(
        &self,
        owned: Arc<Owned>,
        user: String,
        journal: &[bytes::Bytes],
        client: Option<Bookmark>,
        costs: Costs,
    ) -> Result<RunningQuery> {
        let (origin, saves) = journal.split_first().ok_or_else(|| Error::internal("no journal"))?;
        let (mut origin, schema) = Origin::decode(origin)?;
        self.file_locations.attach(&mut origin.query)?;
        let outline = origin.outline.clone();
        owned.parking.lock().terms = origin.parking.clone();
        let (planner, program) = origin.plan(&Ordering::default())?;
        let replayed = Replayed::new(
            owned.term,
            rand::random(),
            Box::new(planner.clone()),
            program,
            saves,
            client,
        )?;
        let replayed = replayed.having_cost(costs);
        let from = client.unwrap_or_default();
        let (running, deliveries) =
            RunningQuery::new(self.clone(), owned.clone(), schema, planner, outline, from);
        let event = Event::TakenOver { user, query: Box::new(replayed) };
        self.post(Message::Submit { owned, event, deliveries });
        Ok(running)
    }

    /// Ends a term from outside its session, whose next read gets the error.
    pub fn stop(&self, owned: &Owned, error: Error) {
        if owned.stopped.set(error.clone()) {
            owned.spooled.revoke(&error);
            self.tell_as(owned.term, Event::Stopped { query: owned.term.query, error });
        }
    }

    /// Also ends its row in the history, since its client may not read again for long.
    pub fn cancel(&self, owned: &Owned) {
        let totals = self.last_totals(owned);
        let _ = self
            .catalog
            .record_now(owned.term, QueryChange::End { totals, error: Some(Error::cancelled()) });
        self.stop(owned, Error::cancelled());
        owned.cancelled.cancel();
    }

    /// Like [`Self::cancel`], but for a reason of the coordinator's own, and without waiting.
    pub fn fail(&self, owned: &Owned, error: Error) {
        let totals = self.last_totals(owned);
        if owned.stopped.get().is_none() {
            let end = QueryChange::End { totals, error: Some(error.clone()) };
            self.catalog.record(owned.term, end, drop);
            self.stop(owned, error);
        }
    }

    fn last_totals(&self, owned: &Owned) -> Totals {
        let totals = *owned.published.totals.lock();
        owned.reported(totals.or(owned.final_totals.get().copied()).unwrap_or_default())
    }

    pub fn set_user_limits(&self, for_all: UserLimits, by_user: BTreeMap<String, UserLimits>) {
        self.scheduler.lock().set_user_limits(for_all, by_user);
    }

    pub fn set_weights(&self, for_all: Weights, by_user: BTreeMap<String, Weights>) {
        self.scheduler.lock().set_weights(for_all, by_user);
    }

    /// Those of its queries that have given up their places: they are parked, or their clients do not read.
    pub fn parked(&self) -> Vec<QueryId> {
        let mut all: Vec<_> = self.terms.all().iter().map(|it| it.term.query).collect();
        all.sort();
        self.latest(&self.published.parked, |scheduler| {
            all.into_iter().filter(|&query| scheduler.is_parked(query)).collect()
        })
    }

    pub fn explain(&self, query: Query, settings: Settings, ordering: &Ordering) -> Result<String> {
        let capacity = self.capacity();
        ordering.run(|| Planner::new(query, settings, capacity).explain())
    }

    /// Refuses a query before it is planned, if the scheduler would refuse it afterwards.
    pub fn check_room_for(&self, user: &str) -> Result<()> {
        if !self.published.is_queue_full.load(std::sync::atomic::Ordering::Relaxed) {
            return Ok(());
        }
        self.if_free(|scheduler| scheduler.check_room_for(user)).unwrap_or(Ok(()))
    }

    pub(crate) fn capacity(&self) -> Capacity {
        self.published.capacity.lock().unwrap_or(SMALLEST_CLUSTER)
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Returns how many queries have been admitted here, or `None` if the scheduler is too busy to hear.
    pub fn share_limits(&self, elsewhere: Elsewhere) -> Option<usize> {
        self.if_free(|scheduler| scheduler.share_limits(elsewhere))
    }

    /// Has the workers work for all of these, given by name and address.
    pub fn introduce(&self, coordinators: BTreeMap<String, String>) {
        self.post(Message::Coordinators(coordinators));
    }

    /// If one of these workers drains, it is not let go. One that only restarts is, after a few seconds.
    pub fn keep_catalog_replicas(&self, workers: BTreeSet<String>) {
        self.scheduler.lock().keep_catalog_replicas(workers);
    }

    /// The names of those that drain in order to exit, and not to restart.
    pub fn leaving_workers(&self) -> BTreeSet<String> {
        let scheduler = self.scheduler.lock();
        let leaving = scheduler.workers().filter(|it| it.draining && it.wear == Wear::None);
        leaving.map(|it| it.hello.name.clone()).collect()
    }

    pub fn lost_workers(&self) -> BTreeSet<String> {
        self.scheduler.lock().lost_workers()
    }

    pub fn active_workers(&self) -> usize {
        self.latest(&self.published.active_workers, |scheduler| {
            scheduler.workers().filter(|it| it.liveness == Liveness::Active).count()
        })
    }

    pub fn workers(&self) -> Vec<WorkerRow> {
        let scheduler = self.scheduler.lock();
        let rows = scheduler.workers().map(|worker| WorkerRow {
            name: worker.hello.name.clone(),
            address: worker.hello.address.clone(),
            zone: worker.hello.zone.clone(),
            state: match worker.liveness {
                Liveness::Active if worker.draining => WorkerState::Draining,
                Liveness::Active if worker.cut_off => WorkerState::CutOff,
                Liveness::Active if worker.resting => WorkerState::Slow,
                Liveness::Active => WorkerState::Active,
                Liveness::Silent => WorkerState::Silent,
            },
            slots: worker.hello.slots,
            memory_budget: worker.hello.memory_budget,
            memory_peak: worker.memory_peak,
            memory_resident: worker.memory_resident,
            running_tasks: worker.running.len() as u32 + worker.running_for_others,
            broken_links: worker.broken_links,
            disk: worker.hello.disk,
            ..WorkerRow::default()
        });
        rows.collect()
    }

    /// Of a query that the scheduler has. They may be one tick old.
    pub fn totals(&self, query: QueryId) -> Option<Totals> {
        let owned = self.terms.get(query)?;
        let totals = *owned.published.totals.lock();
        Some(owned.reported(totals?))
    }

    pub fn wait(&self, query: QueryId) -> Option<Wait> {
        self.latest(&self.terms.get(query)?.published.wait, |scheduler| scheduler.wait(query))
    }

    pub fn queued(&self) -> usize {
        self.latest(&self.published.queued, Scheduler::queued)
    }

    /// How long ago the scheduler began its last step. It is due to step at every tick.
    pub fn lag(&self, patience: Duration) -> Duration {
        let stepped = self.scheduler.try_lock_for(patience).map(|scheduler| scheduler.now());
        stepped.map_or(patience, |at| self.profile_cache.epoch.elapsed().saturating_sub(at))
    }

    fn post(&self, message: Message) {
        // The scheduler's thread ends only with the process.
        let _ = self.mailbox.send(message);
    }

    fn tell(&self, event: Event) {
        self.post(Message::Event(event));
    }

    /// Has no effect once the term is over, even if the query runs here under another.
    fn tell_as(&self, term: Term, event: Event) {
        self.post(Message::For { term, event });
    }

    async fn accept(self, mut links: BoxStream<'static, WorkerLink>, mut next: WorkerId) {
        while let Some(WorkerLink { hello, orders, reports }) = links.next().await {
            let worker = next.advance();
            tracing::info!(%worker, name = hello.name, address = hello.address, "a worker joined");
            let (mut reports, hang_up) = futures::stream::abortable(reports);
            let outbox = self.open_outbox(worker, hello.disk.id, orders);
            self.post(Message::Link { worker, outbox, hang_up });
            self.tell(Event::Reported { worker, report: Report::Hello(hello) });
            let driver = self.clone();
            tokio::spawn(async move {
                while let Some(report) = reports.next().await {
                    if let Report::Taken(later) = report
                        && let Some(owned) = driver.terms.note_takeover(later)
                    {
                        driver.stop(&owned, Error::taken_over());
                    }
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
