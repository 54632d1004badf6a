//! The coordinator: sockets and clocks around the scheduler.
//!
//! ```text
//! client -> door -> postgres or flight -> session -> driver -> workers
//!                           |             |     |       |
//!                           |        sandboxes  |       |
//!                        logins ------------ catalog ---+
//! ```

mod blocking;
mod clock;
mod crash;
mod driver;
mod healing;
mod housekeeping;
mod http;
mod logins;
mod memory;
mod metrics;
mod peers;
mod postgres;
mod sandbox;
mod session;
mod storage;

pub mod door;
pub mod flight;
pub mod spool;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_catalog::{Catalog, Member};
pub use pivotwell_catalog::{Retention, SCRIBE_COMMAND, serve_as_scribe};
use pivotwell_operators::storage::own_files;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
pub use pivotwell_scheduler::Limits;
use pivotwell_sql::tables::Tables;
use pivotwell_transport::{control, socket};
use tokio_util::sync::CancellationToken;

use door::{DoorConfig, Doors};
use driver::Driver;
pub use http::{ConsoleConfig, ConsoleFile};
use logins::Logins;
pub use postgres::TextColumn;
pub use sandbox::SANDBOX_COMMAND;
use sandbox::Sandboxes;
use session::Engine;
pub use session::serve_as_sandbox;
use storage::Storage;

#[derive(Clone, Debug)]
pub struct Config {
    /// Unique among the coordinators, and the same after a restart.
    pub name: String,
    /// The host at which others reach it, where it listens on all addresses.
    pub advertise: String,
    /// Of the whole cluster.
    pub limits: Limits,
    /// What one statement may take to be planned, or to run without tables.
    pub statement_memory: Bytes,
    /// Where clients connect, with the PostgreSQL protocol.
    pub sql: SocketAddr,
    /// Where clients connect, with Flight SQL.
    pub flight: SocketAddr,
    pub doors: DoorConfig,
    /// Where workers connect.
    pub workers: SocketAddr,
    pub http: SocketAddr,
    pub console: ConsoleConfig,
    pub retention: Retention,
    /// Whether a table that queries find to be wrong is analyzed, unless it says otherwise.
    pub auto_analyze: bool,
    /// Holds results until their clients have read them. Of all in it, only the last commit's stamp is kept.
    pub dir: PathBuf,
    /// A `postgres://` URL, or the path of a SQLite file.
    pub catalog: String,
    /// How long a worker may be away before the copies that it holds are made again.
    pub repair_after: Duration,
    /// SQL reaches no file or bucket outside these.
    pub allow_paths: Vec<PathBuf>,
}

/// Serves until `shutdown` completes, or until the catalog has to be opened by a new process.
pub async fn run(config: Config, shutdown: impl Future<Output = ()>) -> Result<()> {
    let doors = Doors::new(&config.doors)?;
    let (sql, flight) = (doors.open(config.sql)?, doors.open(config.flight)?);
    let http = doors.open(config.http)?;
    let workers = socket::listen(&config.workers.to_string()).await?;

    let sandboxes = Sandboxes::start(config.statement_memory)?;
    let catalog = Catalog::open(&config.catalog)?;
    own_files::reserve(catalog.files());
    let logins = Logins::new(catalog.clone());
    logins.prepare(&config.doors, &[config.sql, config.flight, config.http]).await?;
    let id = catalog.join(config.member())?;
    // Before it has an epoch. The catalog may be old, and a stamp would part it from its archives.
    if let Err(error) = session::record_missing_reads(&catalog) {
        tracing::warn!(%error, "cannot record the columns that older views read");
    }
    let base = pivotwell_dialect::session_state();
    let tables = Tables::new(catalog.clone(), base, &config.allow_paths)?;
    tables.analyze_automatically(config.auto_analyze);
    let driver = Driver::start(
        catalog.clone(),
        id,
        config.limits,
        config.dir.join("spool"),
        tables.tails(),
        workers,
    )?;
    let storage =
        Storage::start(catalog.clone(), driver.clone(), &config.dir, config.repair_after)?;
    let engine = Arc::new(Engine::new(tables.clone(), driver, storage, doors, logins, sandboxes)?);
    peers::start(engine.clone(), id)?;
    crash::announce_crashes(&engine)?;
    driver::start_eviction(&engine)?;
    tokio::spawn(engine.clone().merge_small_files());
    tokio::spawn(healing::run(engine.clone(), tables));
    tracing::info!(sql = %config.sql, workers = %config.workers, http = %config.http, "listening");

    let stopping = CancellationToken::new();
    let flight_sql = flight::Server::new(engine.clone(), stopping.clone());
    let web = http::serve(http, engine.clone(), catalog.clone(), config.console);
    let serving = async {
        tokio::join!(
            housekeeping::run(
                engine.driver.clone(),
                catalog.clone(),
                config.retention,
                stopping.clone()
            ),
            postgres::serve(sql, engine.clone(), flight_sql.clone(), stopping.clone()),
            flight_sql.serve(flight),
            stopping.run_until_cancelled(web),
            async {
                shutdown.await;
                peers::retire(&engine);
                stopping.cancel();
            }
        );
        peers::leave(&engine).await;
    };
    let outcome = tokio::select! {
        () = serving => Ok(()),
        fault = fault_of(&catalog) => Err(Error { state: SqlState::CANNOT_CONNECT_NOW, ..fault }),
    };
    catalog.close();
    outcome
}

async fn fault_of(catalog: &Catalog) -> Error {
    const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
    loop {
        match catalog.fault() {
            Some(fault) => return fault,
            None => tokio::time::sleep(BETWEEN_LOOKS).await,
        }
    }
}

impl Config {
    fn member(&self) -> Member {
        let reached_at = |address: SocketAddr| match address.ip().is_unspecified() {
            true => format!("{}:{}", self.advertise, address.port()),
            false => address.to_string(),
        };
        let [address, sql, flight, http] =
            [self.workers, self.sql, self.flight, self.http].map(reached_at);
        Member {
            name: self.name.clone(),
            version: control::version().into(),
            address,
            sql,
            flight,
            http,
        }
    }
}
