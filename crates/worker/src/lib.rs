//! A worker: a Ballista executor with our engine plugged in, and the loop that takes its orders.

use std::path::PathBuf;

use pivotwell_protocol::{Bytes, Result};
use pivotwell_transport::socket;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    /// The `host:port` on which to serve outputs.
    pub listen: String,
    /// Where other nodes reach `listen`, if not at the address that it binds.
    pub advertise: Option<String>,
    /// The `host:port` on which each coordinator accepts workers.
    pub coordinators: Vec<String>,
    /// For outputs and spills.
    pub dir: PathBuf,
    /// How many threads compute.
    pub slots: usize,
    /// The bound on the whole process's resident memory.
    pub memory: Bytes,
    /// No file outside these is read.
    pub allow_paths: Vec<PathBuf>,
}

/// Works for the coordinators until `shutdown` completes. It fails only if it cannot start.
pub async fn run(config: Config, shutdown: impl Future<Output = ()>) -> Result<()> {
    let _listener = socket::listen(&config.listen).await?;
    shutdown.await;
    Ok(())
}
