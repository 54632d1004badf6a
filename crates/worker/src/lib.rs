//! A worker: it takes orders from coordinators, and runs their attempts within its budget.
//!
//! ```text
//!   coordinator -> incarnation -> attempt -> broadcast (built once) -> compile -> engine
//!                                                                                   |
//!   other nodes <------------------- Flight <------------------- output store <-----+
//! ```
//!
//! Only its stored files outlive a worker. All else can be computed again, and is gone at each start.

mod attempt;
mod broadcast;
mod coordinators;
mod engine;
mod incarnation;
mod memory;
mod metrics;
mod node;
mod once;
mod terms;
#[cfg(test)]
mod tests;
mod thread_priority;
mod turns;
mod waits;
mod wear;

use std::fs::{File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_containment::restart;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use pivotwell_transport::{flight, monitoring, socket};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub use pivotwell_filestore::stored_bytes;

use crate::metrics::Monitor;
use crate::node::{Node, Threads};

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    /// The rack or the machine that it would fail with.
    pub zone: Option<String>,
    /// The `host:port` on which to serve outputs.
    pub listen: String,
    /// Where other nodes reach `listen`, if not at the address that it binds.
    pub advertise: Option<String>,
    /// The `host:port` on which to serve health and metrics.
    pub http: Option<String>,
    /// The `host:port` on which each coordinator accepts workers.
    pub coordinators: Vec<String>,
    /// For stored files, outputs and spills.
    pub dir: PathBuf,
    /// How many threads compute.
    pub slots: usize,
    /// The bound on the whole process's resident memory.
    pub memory: Bytes,
    /// The bound on the files in `dir`.
    pub disk: Bytes,
    /// How much it repairs and checks in a second, while it has queries to run.
    pub repair_rate: Bytes,
    /// No file outside these is read.
    pub allow_paths: Vec<PathBuf>,
}

/// Works for the coordinators until `drain` completes, and then for as long as they need it.
/// Dropping the future stops it at once. A coordinator that is away is no error: the worker goes
/// on calling it. One thread is enough for the caller's runtime, since computing and moving
/// outputs get threads of their own.
pub async fn run(mut config: Config, drain: impl Future<Output = ()>) -> Result<()> {
    config.check()?;
    let _lock = lock_folder(&config.dir).await?;
    let slots = memory::Budget::new(config.memory, config.slots).slots;
    if slots < config.slots {
        tracing::warn!("{} is enough for only {slots} of {} slots", config.memory, config.slots);
        config.slots = slots;
    }
    let network = Threads::network(config.slots)?;
    // A socket is served by the runtime that opened it.
    let listen = config.listen.clone();
    let listener = network.handle.spawn(async move { socket::listen(&listen).await });
    let listener = listener.await.map_err(Error::internal)??;
    let address = config.address(listener.local_addr().map_err(Error::internal)?)?;

    let node = Arc::new(Node::new(&config, address, &network)?);
    let (outputs, files) = (node.store.clone(), Arc::new(node.stored.clone()));
    let detours = flight::Forwarder::of_worker(node.peers.clone(), outputs.clone(), config.memory);
    let most_idle = pivotwell_protocol::most_peers(config.memory);
    let serving = flight::serve_worker(listener, outputs, files, detours, config.slots, most_idle);
    let serving = network.handle.spawn(serving);
    tracing::info!(name = config.name, address = node.hello.address, "the worker is ready");
    let draining = CancellationToken::new();
    // It ends with this function.
    let mut monitors = JoinSet::new();
    if let Some(address) = &config.http {
        let monitor = Monitor { node: node.clone(), draining: draining.clone() };
        monitors.spawn(monitoring::serve(socket::listen(address).await?, Arc::new(monitor)));
    }
    let working = coordinators::serve(node.clone(), &config.coordinators, draining.clone());
    let leaving = CancellationToken::new();
    let told_to_drain = async {
        drain.await;
        tracing::info!("draining");
        restart::disable();
        leaving.cancel();
        draining.cancel();
        std::future::pending().await
    };
    let outcome = tokio::select! {
        () = node.wear.drain_for_restart(&draining) => Ok(()),
        outcome = working => outcome.inspect(|()| tracing::info!("drained")),
        outcome = told_to_drain => outcome,
        never = terms::sweep(node.clone()) => match never {},
        ended = serving => Err(Error::internal(format!("outputs are no longer served: {ended:?}"))),
    };
    if node.wear.is_restarting() && !leaving.is_cancelled() {
        restart::now();
    }
    outcome
}

/// Keeps every other worker out of `dir`, until this process ends or restarts. The folder itself is
/// locked, so that holds also if it is emptied. A process that was just killed is waited for.
async fn lock_folder(dir: &Path) -> Result<File> {
    const TRIES: u32 = 100;
    const BETWEEN_TRIES: Duration = Duration::from_millis(50);
    let unusable =
        |cause| Error::new(SqlState::IO_ERROR, format!("cannot lock {}: {cause}", dir.display()));
    let folder = std::fs::create_dir_all(dir).and_then(|()| File::open(dir)).map_err(unusable)?;
    for _ in 0..TRIES {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::WouldBlock) => tokio::time::sleep(BETWEEN_TRIES).await,
            Err(TryLockError::Error(cause)) => return Err(unusable(cause)),
        }
    }
    let message = format!("{} is in use by another worker", dir.display());
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Give each worker a --dir of its own."))
}

impl Config {
    fn check(&self) -> Result<()> {
        let invalid = |message| Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        if self.slots == 0 || self.coordinators.is_empty() {
            return invalid("a worker needs at least one slot and one coordinator".to_owned());
        }
        if self.memory < memory::SMALLEST_BUDGET {
            let (given, least) = (self.memory, memory::SMALLEST_BUDGET);
            return invalid(format!("a worker needs at least {least} of memory, not {given}"));
        }
        self.coordinators.iter().try_for_each(|address| socket::connect(address).map(drop))
    }

    fn address(&self, bound: SocketAddr) -> Result<String> {
        match &self.advertise {
            Some(address) => Ok(address.clone()),
            None if bound.ip().is_unspecified() => {
                let message = format!("other nodes cannot reach this worker at {bound}");
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                    .with_hint("Give the address that they can reach with --advertise."))
            }
            None => Ok(bound.to_string()),
        }
    }
}
