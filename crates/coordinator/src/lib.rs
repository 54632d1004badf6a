//! The coordinator: sockets and clocks around the scheduler.

pub mod spool;

use std::net::SocketAddr;
use std::path::PathBuf;

use pivotwell_protocol::{Error, Result, SqlState};
use tokio::net::TcpListener;

#[derive(Clone, Debug)]
pub struct Config {
    /// Where clients connect, with the PostgreSQL protocol.
    pub sql: SocketAddr,
    /// Where workers connect.
    pub workers: SocketAddr,
    pub http: SocketAddr,
    /// Holds results until their clients have read them. Nothing in it outlives the process.
    pub dir: PathBuf,
    /// The catalog's database file.
    pub catalog: PathBuf,
    /// SQL reaches no file or bucket outside these.
    pub allow_paths: Vec<String>,
}

/// Serves until `shutdown` completes.
pub async fn run(config: Config, shutdown: impl Future<Output = ()>) -> Result<()> {
    let _sql = listen("SQL clients", config.sql).await?;
    let _workers = listen("workers", config.workers).await?;
    let _http = listen("HTTP", config.http).await?;
    shutdown.await;
    Ok(())
}

async fn listen(purpose: &str, address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.map_err(|error| {
        let message = format!("could not listen for {purpose} on {address}: {error}");
        Error::new(SqlState::SYSTEM_ERROR, message)
            .with_hint("Stop the program that has the port, or choose another port.")
    })
}
