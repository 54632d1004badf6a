//! Starts a coordinator, and serves its clients: PostgreSQL, Flight SQL and HTTP.
//!
//! ```text
//! client -> listener -> postgres or flight -> session -> driver -> workers
//!                           |             |     |       |
//!                           |        sandboxes  |       |
//!                        logins ------------ catalog ---+
//! ```

pub mod flight;
mod http;
mod postgres;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use pivotwell_catalog::{Catalog, Member};
pub use pivotwell_catalog::{Retention, SQLITE_WRITER_COMMAND, serve_as_sqlite_writer};
use pivotwell_coordinator::{crash, driver, housekeeping, peers, session};
use pivotwell_formats::storage::own_files;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
pub use pivotwell_scheduler::Limits;
use pivotwell_sql::tables::Tables;
use pivotwell_transport::{control, socket};
use tokio_util::sync::CancellationToken;

pub use http::{ConsoleConfig, ConsoleFile};
use pivotwell_coordinator::driver::{Driver, DriverLimits};
use pivotwell_coordinator::logins::Logins;
pub use pivotwell_coordinator::pg_types::TextColumn;
pub use pivotwell_coordinator::sandbox::SANDBOX_COMMAND;
use pivotwell_coordinator::sandbox::Sandboxes;
use pivotwell_coordinator::session::Engine;
pub use pivotwell_coordinator::session::serve_as_sandbox;
use pivotwell_coordinator::storage::Storage;
use pivotwell_listener::{ListenerConfig, Listeners};

#[derive(Clone, Debug)]
pub struct Config {
    /// Unique among the coordinators, and the same after a restart.
    pub name: String,
    /// The host at which others reach it, where it listens on all addresses.
    pub advertise: String,
    /// Of the whole cluster.
    pub limits: Limits,
    /// How long a running query waits for the catalog.
    pub catalog_wait: Duration,
    /// What one statement may take to be planned, or to run without tables.
    pub statement_memory: Bytes,
    /// What all open queries may take for the lists of their files.
    pub file_list_memory: Bytes,
    /// Where clients connect, with the PostgreSQL protocol.
    pub sql: SocketAddr,
    /// Where clients connect, with Flight SQL.
    pub flight: SocketAddr,
    pub listeners: ListenerConfig,
    /// Where workers connect.
    pub workers: SocketAddr,
    pub http: SocketAddr,
    pub console: ConsoleConfig,
    pub retention: Retention,
    /// Whether a table that queries find to be wrong is analyzed, unless it says otherwise.
    pub auto_analyze: bool,
    /// Of the stored tables that have none of their own.
    pub table_retention: Duration,
    /// Holds results until their clients have read them. Of all in it, only the last commit's id is kept.
    pub dir: PathBuf,
    /// A `postgres://` URL, or the path of a SQLite file.
    pub catalog: String,
    /// How long a worker may be away before the copies that it holds are made again.
    pub repair_after: Duration,
    /// How many workers `pivotwell cluster` starts with it. Any more of an earlier start are gone.
    pub cluster_workers: Option<usize>,
    /// SQL reaches no file or bucket outside these.
    pub allow_paths: Vec<PathBuf>,
    /// Once this is cancelled, it takes no new work, and stops when it has none left.
    pub draining: CancellationToken,
}

/// Serves until `shutdown` completes, or until the catalog has to be opened by a new process.
///
/// An `async fn` is compiled by each crate that awaits it. This one holds the whole coordinator, so
/// it is boxed and not generic, and is compiled only here.
pub fn run(config: Config, shutdown: LocalBoxFuture<'_, ()>) -> LocalBoxFuture<'_, Result<()>> {
    Box::pin(serve(config, shutdown))
}

async fn serve(config: Config, shutdown: impl Future<Output = ()>) -> Result<()> {
    let listeners = Listeners::new(&config.listeners)?;
    let (sql, flight) = (listeners.open(config.sql)?, listeners.open(config.flight)?);
    let http = listeners.open(config.http)?;
    let workers = socket::listen(&config.workers.to_string()).await?;

    let sandboxes = Sandboxes::start(config.statement_memory)?;
    let catalog = Catalog::open(&config.catalog)?;
    own_files::reserve(catalog.files());
    let logins = Logins::new(catalog.clone()).with_provider(config.listeners.oidc.clone())?;
    logins.prepare(&config.listeners, &[config.sql, config.flight, config.http]).await?;
    catalog.manifest_store().set_default_retention(config.table_retention);
    let id = catalog.join(config.member())?;
    // Before it has an epoch. The catalog may be old, and a commit id would part it from its replicas.
    if let Err(error) = session::upgrade_views(&catalog).await {
        tracing::warn!(%error, "cannot upgrade the views of an earlier version");
    }
    let base = pivotwell_dialect::session_state();
    let tables = Tables::new(catalog.clone(), base, &config.allow_paths)?;
    tables.analyze_automatically(config.auto_analyze);
    let driver = Driver::start(
        catalog.clone(),
        id,
        DriverLimits {
            scheduler: config.limits,
            room_for_file_lists: config.file_list_memory,
            catalog_wait: config.catalog_wait,
        },
        config.dir.join("spool"),
        tables.tails(),
        workers,
    )?;
    if catalog.needs_new_backup()? {
        tracing::warn!(
            "make a new backup: RECOVER CATALOG cannot use those from before the upgrade"
        );
    }
    let storage = Storage::start(
        catalog.clone(),
        driver.clone(),
        &config.dir,
        config.repair_after,
        config.cluster_workers,
    )?;
    let engine =
        Arc::new(Engine::new(tables.clone(), driver, storage, listeners, logins, sandboxes)?);
    peers::start(engine.clone(), id)?;
    crash::announce_crashes(&engine)?;
    driver::start_eviction(&engine)?;
    housekeeping::start_table_maintenance(&engine, tables);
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
                tokio::select! {
                    () = shutdown => {}
                    () = config.draining.cancelled().then(|()| peers::drain(&engine)) => {}
                }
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
