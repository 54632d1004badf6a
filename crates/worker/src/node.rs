//! What all of a worker's incarnations share: its threads, memory, files and outputs.
//!
//! Three sets of threads keep three kinds of work from starving each other. The caller's runtime
//! talks to coordinators, `network` moves outputs, and `compute` has one thread for each slot.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{DiskManager, SessionState, TaskContext};
use parking_lot::Mutex;
use pivotwell_containment::{Executor, Options};
use pivotwell_exchange::{Bookkeeping, ExchangeReader, OutputStore};
use pivotwell_executor::compile::Destinations;
use pivotwell_filestore::{BackupPlaces, FileStore};
use pivotwell_formats::scan::{Files, Kept};
use pivotwell_formats::storage::{Buckets, Export, Folders, Storage};
use pivotwell_protocol::{
    Bytes, Error, Hello, Holder, QueryId, Result, SqlState, Target, Task, Wear, most_peers,
};
use pivotwell_runtime::disk::{Disk, empty_folder};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::holdings::Evictions;
use pivotwell_transport::{control, flight};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::Config;
use crate::attempt::ProgramCache;
use crate::broadcast::BroadcastCache;
use crate::coordinators::Coordinators;
use crate::memory::{Budget, Governor, Pool};
use crate::metrics::Metrics;
use crate::terms::Terms;
use crate::thread_priority;
use crate::turns::{OVERTAKING_TURNS, Turns};
use crate::wear::WearGauge;

const SLOTS_PER_NETWORK_THREAD: usize = 2;

pub struct Node {
    pub hello: Hello,
    pub state: SessionState,
    pub governor: Arc<Governor>,
    pub disk: Arc<Disk>,
    spills: PathBuf,
    shelves: Mutex<Vec<Weak<BroadcastCache>>>,
    programs: Mutex<Vec<Weak<ProgramCache>>>,
    /// Each query adds its own reader of the stored files.
    pub files: Files,
    pub stored: FileStore,
    pub destinations: Targets,
    pub store: OutputStore,
    pub reader: ExchangeReader,
    pub compute: Executor,
    pub wear: WearGauge,
    pub peers: flight::Client,
    pub coordinators: Coordinators,
    pub terms: Terms,
    /// For all coordinators together.
    pub attempts_running: AtomicUsize,
    pub turns: Arc<Turns>,
    pub metrics: Metrics,
}

impl Node {
    /// `address` is where other nodes reach this one.
    pub fn new(config: &Config, address: String, network: &Threads) -> Result<Self> {
        let budget = Budget::new(config.memory, config.slots);
        pivotwell_dialect::size::set_limits(budget.batch(), budget.row());
        let (pool, disk) = (Arc::new(Pool::new(budget)), Disk::new(config.disk));
        let (outputs, spills) = (config.dir.join("outputs"), config.dir.join("spills"));
        let books = Bookkeeping::new(Bytes(budget.pool as u64));
        let store =
            OutputStore::on_disk(&outputs, pool.clone(), budget.outputs(), disk.clone(), books)?;
        empty_folder(&spills).map_err(|cause| {
            Error::new(SqlState::IO_ERROR, format!("cannot prepare {}: {cause}", spills.display()))
        })?;
        let mut state = pivotwell_dialect::session_state();
        state.config_mut().options_mut().execution.sort_spill_reservation_bytes = budget.batch();
        let remote = flight::Client::new(network.handle.clone()).keeping(most_peers(config.memory));
        let remote = remote.counting(network.traffic.clone()).sharing(store.clone(), config.memory);
        let (peers, sockets) = (remote.clone(), network.handle.clone());
        let stored = FileStore::open(
            &config.dir,
            &config.name,
            disk.clone(),
            peers,
            sockets,
            config.repair_rate,
            budget.recent_reads(),
        )?;
        let folders = Arc::new(Folders::new(&config.allow_paths));
        let buckets = Arc::new(Buckets::new(&config.allow_paths)?);
        stored.allow_backups(BackupPlaces::new(folders.clone(), buckets.clone(), config.memory));
        let kept = MemoryConsumer::new("kept bytes").register(&(pool.clone() as _));
        let kept = Kept::new(kept, budget.kept());
        let storages: Vec<Arc<dyn Storage>> = vec![folders.clone(), buckets.clone()];
        let turns = Turns::new(budget.slots);
        Ok(Self {
            destinations: Targets {
                own: Arc::new(Holder {
                    disk: stored.mount().id,
                    name: config.name.clone(),
                    address: address.clone(),
                    zone: config.zone.clone(),
                }),
                stored: stored.clone(),
                folders,
                buckets,
                network: network.handle.clone(),
            },
            files: Files::new(storages, network.handle.clone(), budget.footers(), kept),
            compute: compute_threads(budget, turns.clone())?,
            wear: WearGauge::default(),
            turns,
            reader: ExchangeReader::new(store.clone(), &address, Arc::new(remote.clone())),
            peers: remote,
            hello: Hello {
                name: config.name.clone(),
                address,
                version: control::version().into(),
                slots: config.slots as u32,
                memory_budget: config.memory,
                disk: stored.mount(),
                zone: config.zone.clone(),
            },
            stored,
            state,
            governor: Arc::new(Governor::new(pool, store.clone())),
            disk,
            spills,
            metrics: Metrics::default(),
            shelves: Mutex::default(),
            programs: Mutex::default(),
            coordinators: Coordinators::default(),
            attempts_running: AtomicUsize::new(0),
            terms: Terms::default(),
            store,
        })
    }

    /// Those for memory and those for disk together.
    pub fn evictions(&self) -> Evictions {
        let (memory, disk) = (self.store.bookkeeping().evictions(), self.disk.evictions());
        Evictions { begun: memory.begun + disk.begun, ended: memory.ended + disk.ended }
    }

    /// What an attempt of `query` runs in: its share of the memory and of the disk.
    pub fn context(
        &self,
        query: QueryId,
        pool: Arc<dyn MemoryPool>,
        batch_rows: usize,
        spilled: Arc<AtomicU64>,
    ) -> datafusion::common::Result<Arc<TaskContext>> {
        let files = DiskManager::builder()
            .with_temp_file_factory(self.disk.spills(query, &self.spills, spilled))
            .with_max_spill_merge_fan_in(self.governor.budget.merge_fan_in());
        let mut runtime = RuntimeEnv::clone(self.state.runtime_env());
        (runtime.memory_pool, runtime.disk_manager) = (pool, Arc::new(files.build()?));
        let mut options = self.state.config().clone();
        if batch_rows != options.batch_size() {
            options = options.with_batch_size(batch_rows);
        }
        // A compiled plan looks up no function.
        let (scalar, higher, aggregate, window) = Default::default();
        let (name, runtime) = (query.to_string(), Arc::new(runtime));
        Ok(Arc::new(TaskContext::new(
            None, name, options, scalar, higher, aggregate, window, runtime,
        )))
    }

    pub fn new_broadcast_cache(&self) -> Arc<BroadcastCache> {
        let broadcast_cache = Arc::new(BroadcastCache::new(self.governor.clone()));
        let mut shelves = self.shelves.lock();
        shelves.retain(|broadcast_cache| broadcast_cache.strong_count() > 0);
        shelves.push(Arc::downgrade(&broadcast_cache));
        broadcast_cache
    }

    pub fn new_program_cache(&self) -> Arc<ProgramCache> {
        let (cache, mut programs) = (Arc::default(), self.programs.lock());
        programs.retain(|cache| cache.strong_count() > 0);
        programs.push(Arc::downgrade(&cache));
        cache
    }

    /// Drops what is kept only to save work: footers, fetched bytes, idle broadcasts, and
    /// decoded programs.
    pub fn drop_caches(&self) {
        self.files.forget();
        self.stored.drop_cache();
        let shelves: Vec<_> = self.shelves.lock().iter().filter_map(Weak::upgrade).collect();
        shelves.iter().for_each(|broadcast_cache| broadcast_cache.clear());
        let programs: Vec<_> = self.programs.lock().iter().filter_map(Weak::upgrade).collect();
        programs.iter().for_each(|program| program.clear());
    }

    pub fn wear(&self) -> Wear {
        self.wear.read(self.compute.lost(), &self.governor.budget)
    }

    /// Frees memory or deletes files, which can take too long for the caller's thread.
    pub fn tidy(&self, tidy: impl FnOnce(&OutputStore) + Send + 'static) {
        let store = self.store.clone();
        tokio::task::spawn_blocking(move || tidy(&store));
    }
}

fn compute_threads(budget: Budget, turns: Arc<Turns>) -> Result<Executor> {
    let options = Options {
        name: "compute",
        cores: budget.slots,
        spare: OVERTAKING_TURNS,
        stack_bytes: budget.stack(),
        before_turn: thread_priority::observe,
        on_width: Box::new(move |width| turns.set_width(width)),
    };
    Executor::start(options).map_err(no_threads)
}

fn no_threads(cause: std::io::Error) -> Error {
    Error::new(SqlState::SYSTEM_ERROR, format!("cannot start threads: {cause}"))
}

/// Where this worker's tasks can put files.
#[derive(Clone)]
pub struct Targets {
    own: Arc<Holder>,
    stored: FileStore,
    folders: Arc<Folders>,
    buckets: Arc<Buckets>,
    network: Handle,
}

impl Targets {
    pub fn of(&self, task: &Task) -> Arc<Destinations> {
        let (disks, place, home) = (task.disks.clone().unwrap_or_default(), task.place, task.home);
        let Self { own, stored, folders, buckets, network } = self.clone();
        Arc::new(move |target| match target {
            Target::Table(table) => Ok(stored.destination(table, own.clone(), &disks, place, home)),
            Target::Folder(folder) => {
                Ok(Arc::new(Export::new(folder, &folders, &buckets, &network).map_err(raise)?))
            }
        })
    }
}

/// A runtime that can be dropped inside another.
pub struct Threads {
    pub handle: Handle,
    traffic: Arc<flight::Traffic>,
    runtime: Option<Runtime>,
}

impl Threads {
    pub fn network(slots: usize) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.thread_name("network").worker_threads(slots.div_ceil(SLOTS_PER_NETWORK_THREAD));
        let traffic = Arc::<flight::Traffic>::default();
        let timed = traffic.clone();
        builder.on_thread_park(move || timed.note_socket_time());
        let runtime = builder.enable_all().build().map_err(no_threads)?;
        Ok(Self { handle: runtime.handle().clone(), traffic, runtime: Some(runtime) })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
