//! What all of a worker's incarnations share: its threads, memory, files and outputs.
//!
//! Three sets of threads keep three kinds of work from starving each other. The caller's runtime
//! talks to coordinators, `network` moves outputs, and `compute` has one thread for each slot.

use std::path::Path;
use std::sync::Arc;

use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder};
use pivotwell_operators::exchange::{ExchangeReader, OutputStore};
use pivotwell_operators::scan::Files;
use pivotwell_protocol::{Error, Hello, Result, SqlState};
use pivotwell_transport::{control, flight};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::Config;
use crate::engine::Engine;
use crate::memory::{self, Pool};

/// Plans and expressions are walked by recursion, and a query can make them deep.
const COMPUTE_STACK_BYTES: usize = 64 << 20;
const SLOTS_PER_NETWORK_THREAD: usize = 2;

/// Each spill file that is being merged holds a batch in memory.
const SPILL_MERGE_FAN_IN: usize = 32;

pub struct Node {
    pub hello: Hello,
    pub state: SessionState,
    pub engine: Engine,
    pub pool: Arc<Pool>,
    pub files: Arc<Files>,
    pub store: OutputStore,
    pub reader: ExchangeReader,
    pub compute: Handle,
}

impl Node {
    /// `address` is where other nodes reach this one.
    pub fn new(
        config: &Config,
        address: String,
        compute: &Threads,
        network: &Threads,
    ) -> Result<Self> {
        let pool = Arc::new(Pool::new(config.memory, config.slots));
        let store =
            OutputStore::new(&config.dir.join("outputs"), pool.clone(), pool.output_share())?;
        let state = session_state(&config.dir.join("spills"), &pool)?;
        let footer_bytes = memory::footer_cache_bytes(config.memory);
        let remote = flight::Client::new(network.handle.clone());
        Ok(Self {
            engine: Engine::new(config, &state),
            files: Arc::new(Files::new(config.allow_paths.clone(), footer_bytes)),
            reader: ExchangeReader::new(store.clone(), &address, Arc::new(remote)),
            compute: compute.handle.clone(),
            hello: Hello {
                name: config.name.clone(),
                address,
                version: control::VERSION.into(),
                slots: config.slots as u32,
                memory_budget: config.memory,
            },
            state,
            pool,
            store,
        })
    }

    /// Frees memory or deletes files, which can take too long for the caller's thread.
    pub fn tidy(&self, tidy: impl FnOnce(&OutputStore) + Send + 'static) {
        let store = self.store.clone();
        tokio::task::spawn_blocking(move || tidy(&store));
    }
}

/// The dialect's functions, with this worker's memory and an empty folder to spill into.
fn session_state(spills: &Path, pool: &Arc<Pool>) -> Result<SessionState> {
    let emptied = match std::fs::remove_dir_all(spills) {
        Err(cause) if cause.kind() != std::io::ErrorKind::NotFound => Err(cause),
        _ => std::fs::create_dir_all(spills),
    };
    emptied.map_err(|cause| {
        Error::new(SqlState::IO_ERROR, format!("cannot prepare {}: {cause}", spills.display()))
    })?;
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_pool(pool.clone())
        .with_temp_file_path(spills)
        .with_max_temp_directory_size(u64::MAX)
        .with_max_spill_merge_fan_in(SPILL_MERGE_FAN_IN)
        .build_arc()
        .map_err(pivotwell_dialect::to_error)?;
    let mut state = pivotwell_dialect::session_state();
    state.config_mut().options_mut().execution.sort_spill_reservation_bytes = pool.merge_headroom();
    Ok(SessionStateBuilder::new_from_existing(state).with_runtime_env(runtime).build())
}

/// A runtime that can be dropped inside another.
pub struct Threads {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl Threads {
    pub fn compute(slots: usize) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.thread_name("compute").worker_threads(slots).thread_stack_size(COMPUTE_STACK_BYTES);
        // A poll here takes milliseconds, so new attempts and deadlines are looked for after each.
        Self::start(builder.global_queue_interval(2).event_interval(1))
    }

    pub fn network(slots: usize) -> Result<Self> {
        let threads = slots.div_ceil(SLOTS_PER_NETWORK_THREAD);
        Self::start(Builder::new_multi_thread().thread_name("network").worker_threads(threads))
    }

    fn start(builder: &mut Builder) -> Result<Self> {
        let runtime = builder.enable_all().build().map_err(|cause| {
            Error::new(SqlState::SYSTEM_ERROR, format!("cannot start threads: {cause}"))
        })?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
