//! `pivotwell coordinator` and `pivotwell worker`: one node in this process.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::{Args, ValueEnum};
use pivotwell_formats::storage::own_files;
use pivotwell_protocol::Bytes;
use pivotwell_transport::certificates::{self, Membership};
use pivotwell_transport::socket;
use pivotwell_worker::stored_bytes;
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

use crate::listeners::ListenerFlags;
use crate::machine::{
    allow_many_open_files, cores, disk_for_workers, host_name, memory_for_workers,
};
use crate::operations::OperationFlags;
use crate::signals::Requests;

#[derive(Args)]
pub struct CoordinatorFlags {
    /// Unique among the coordinators. Keep it through restarts. [default: the host's name and the
    /// port of --listen]
    #[arg(long, env = "PIVOTWELL_NAME")]
    name: Option<String>,
    /// The host at which workers and clients reach the ports that are open on all addresses.
    /// [default: the host's name]
    #[arg(long, env = "PIVOTWELL_ADVERTISE", value_name = "HOST")]
    advertise: Option<String>,
    /// Where clients connect, with the PostgreSQL protocol.
    #[arg(long, env = "PIVOTWELL_SQL", value_name = "IP:PORT", default_value = "127.0.0.1:5433")]
    sql: SocketAddr,
    /// Where clients connect, with Flight SQL.
    #[arg(long, env = "PIVOTWELL_FLIGHT", value_name = "IP:PORT")]
    #[arg(default_value = "127.0.0.1:5434")]
    flight: SocketAddr,
    /// Where workers connect.
    #[arg(long, env = "PIVOTWELL_LISTEN", value_name = "IP:PORT")]
    #[arg(default_value = "127.0.0.1:5436")]
    listen: SocketAddr,
    #[command(flatten)]
    listeners: ListenerFlags,
    /// Where the console, /health and /metrics are served.
    #[arg(long, env = "PIVOTWELL_HTTP", value_name = "IP:PORT", default_value = "127.0.0.1:5435")]
    http: SocketAddr,
    #[command(flatten)]
    operations: OperationFlags,
    /// A folder for results that clients have yet to read. It may be emptied between runs.
    #[arg(long, env = "PIVOTWELL_DIR", default_value = "pivotwell-data/coordinator-0")]
    dir: PathBuf,
    /// Where the tables, their statistics and the query history are kept: a SQLite file, or a
    /// postgres:// URL. Coordinators that share it are one cluster.
    #[arg(long, env = "PIVOTWELL_CATALOG", value_name = "FILE|URL", hide_env_values = true)]
    #[arg(default_value = "pivotwell-data/catalog.db")]
    catalog: String,
    /// A file with the catalog's URL, for one that has a password. It takes precedence over --catalog.
    #[arg(long, env = "PIVOTWELL_CATALOG_FROM", value_name = "FILE")]
    catalog_from: Option<PathBuf>,
    /// How long a worker may be away before the copies that it holds are made again.
    #[arg(
        long,
        env = "PIVOTWELL_REPAIR_AFTER_SECONDS",
        value_name = "SECONDS",
        default_value_t = 10
    )]
    repair_after_seconds: u32,
    /// How many workers `pivotwell cluster` starts with it.
    #[arg(long, env = "PIVOTWELL_CLUSTER_WORKERS", hide = true)]
    cluster_workers: Option<usize>,
    /// A folder, an s3://bucket/prefix or an Iceberg catalog that SQL may reach. May repeat.
    #[arg(long, env = "PIVOTWELL_ALLOW_PATH", value_name = "PATH", value_delimiter = ',')]
    allow_path: Vec<PathBuf>,
    /// How long it may go on after SIGTERM, for open statements and transactions.
    #[arg(long, env = "PIVOTWELL_DRAIN_SECONDS", value_name = "SECONDS", default_value_t = 25)]
    drain_seconds: u32,
    #[command(flatten)]
    node: NodeFlags,
}

fn parse_worker_name(name: &str) -> pivotwell_protocol::Result<String> {
    pivotwell_catalog::check_name_length(name).map(|()| name.to_owned())
}

#[derive(Args)]
pub struct WorkerFlags {
    /// Its name in system.workers, unique in the cluster. [default: the host's name and the port]
    #[arg(long, env = "PIVOTWELL_NAME", value_parser = parse_worker_name)]
    name: Option<String>,
    /// Its rack or its machine. The copies of a stored file go to different zones. [default: a zone
    /// of its own]
    #[arg(long, env = "PIVOTWELL_ZONE", value_name = "NAME")]
    zone: Option<String>,
    /// Where to serve other nodes.
    #[arg(long, env = "PIVOTWELL_LISTEN", value_name = "HOST:PORT")]
    #[arg(default_value = "127.0.0.1:7001")]
    listen: String,
    /// Where other nodes reach it, if not at --listen.
    #[arg(long, env = "PIVOTWELL_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    // Off by default. It gains a probe and metrics for each worker, and neither its gain nor its
    // cost was measured. It is off because it opens one more port, and no one port suits several
    // workers on a machine. Turn it on where a supervisor or a monitor asks each worker. No journal
    // entry decides this, but journal/bugs/x23-time-and-metrics-tell-of-hidden-rows.md tells what
    // metrics can give away.
    /// Where to serve /health, /ready and /metrics. Beyond loopback it is HTTPS. [default: nowhere]
    #[arg(long, env = "PIVOTWELL_WORKER_HTTP", value_name = "HOST:PORT")]
    http: Option<String>,
    /// The --listen address of a coordinator. May repeat. It learns of the others by itself.
    #[arg(long, env = "PIVOTWELL_COORDINATOR", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:5436")]
    coordinator: Vec<String>,
    /// A folder of its own, for its copies of stored tables and for exchanges and spills.
    /// [default: pivotwell-data/NAME]
    #[arg(long, env = "PIVOTWELL_DIR")]
    dir: Option<PathBuf>,
    /// How many cores it may keep busy.
    #[arg(long, env = "PIVOTWELL_SLOTS", visible_alias = "worker-slots", default_value_t = cores())]
    slots: NonZeroUsize,
    /// The bound on the whole process's resident memory. [default: 3/4 of the machine's]
    #[arg(long, env = "PIVOTWELL_MEMORY", visible_alias = "worker-memory", value_name = "SIZE")]
    memory: Option<Bytes>,
    /// The bound on all its files. [default: its tables, and 3/4 of what is free at its start]
    #[arg(long, env = "PIVOTWELL_DISK", visible_alias = "worker-disk", value_name = "SIZE")]
    disk: Option<Bytes>,
    /// How much it repairs and checks in a second while it has queries to run.
    #[arg(long, env = "PIVOTWELL_REPAIR_RATE", value_name = "SIZE", default_value = "32MiB")]
    repair_rate: Bytes,
    /// A folder, an s3://bucket/prefix or an Iceberg catalog that SQL may reach. May repeat.
    #[arg(long, env = "PIVOTWELL_ALLOW_PATH", value_name = "PATH", value_delimiter = ',')]
    allow_path: Vec<PathBuf>,
    /// How long it may go on after SIGTERM, for the queries that need it.
    #[arg(long, env = "PIVOTWELL_DRAIN_SECONDS", value_name = "SECONDS", default_value_t = 25)]
    drain_seconds: u32,
    #[command(flatten)]
    node: NodeFlags,
}

#[derive(Args)]
struct NodeFlags {
    // Off by default for a node that is started by itself, since all nodes must be given the same
    // folder. It gains nodes on other machines, and keeps this machine's other users out. It cost
    // about 0.5 s of processor for each GB shuffled (journal/membership.md). Turn it on unless the
    // machine is yours alone. `pivotwell cluster` always does.
    /// A folder made by `pivotwell certificates`. Without it, the node listens on loopback only.
    #[arg(long, env = "PIVOTWELL_CERTIFICATES", value_name = "DIR")]
    certificates: Option<PathBuf>,
    /// A file of the cluster's that SQL must not reach.
    #[arg(long, hide = true)]
    reserve: Vec<PathBuf>,
    #[command(flatten)]
    log: LogFlags,
}

#[derive(Args, Clone)]
pub struct LogFlags {
    /// What to log: a level, or directives such as "info,pivotwell_worker=debug".
    #[arg(long, env = "PIVOTWELL_LOG", value_name = "FILTER", default_value = "info")]
    pub log: String,
    #[arg(long, env = "PIVOTWELL_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum, derive_more::Display)]
#[display(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

pub async fn run_coordinator(flags: CoordinatorFlags) -> Result<()> {
    let (draining, time_to_drain) =
        (CancellationToken::new(), Duration::from_secs(flags.drain_seconds.into()));
    let stop = Requests::new()?.drain(&draining, time_to_drain);
    prepare(&flags.node)?;
    own_files::reserve(flags.catalog_from.clone());
    own_files::COORDINATOR.claim(&flags.dir)?;
    let config = pivotwell_server::Config {
        name: flags.name.unwrap_or_else(|| default_name(&flags.listen.to_string())),
        advertise: flags.advertise.or_else(host_name).unwrap_or("localhost".into()),
        limits: flags.operations.limits(),
        file_list_memory: Bytes(crate::machine::memory().map_or(u64::MAX, |it| it.0) / 2),
        catalog_wait: flags.operations.catalog_wait(),
        statement_memory: flags.operations.statement_memory,
        sql: flags.sql,
        flight: flags.flight,
        listeners: flags.listeners.config()?,
        workers: flags.listen,
        http: flags.http,
        console: flags.operations.console(),
        cluster_workers: flags.cluster_workers,
        repair_after: Duration::from_secs(flags.repair_after_seconds.into()),
        retention: flags.operations.retention(),
        table_retention: flags.operations.retention,
        auto_analyze: flags.operations.auto_analyze,
        dir: flags.dir,
        catalog: flags
            .catalog_from
            .map_or(Ok(flags.catalog), |it| crate::listeners::read_password(&it))?,
        allow_paths: flags.allow_path,
        draining: draining.clone(),
    };
    let mut stop = std::pin::pin!(stop);
    match pivotwell_server::run(config, Box::pin(&mut stop)).await {
        Err(error) if error.is_catalog_away() => {
            tracing::warn!(%error, "cannot start yet, or go on");
            let told_to_stop = tokio::time::timeout(
                Duration::from_millis(200),
                draining.run_until_cancelled(stop),
            )
            .await;
            told_to_stop.map(drop).map_err(|_| start_afresh())
        }
        outcome => Ok(outcome?),
    }
}

/// Replaces this process by a new one with its id and its command, which leaves nothing half started.
fn start_afresh() -> anyhow::Error {
    let mut arguments = std::env::args_os();
    let again = std::env::current_exe().map(|program| {
        let name = arguments.next().unwrap_or_default();
        std::process::Command::new(program).arg0(name).args(arguments).exec()
    });
    anyhow!("could not start again: {}", again.unwrap_or_else(|cause| cause))
}

pub async fn run_worker(flags: WorkerFlags) -> Result<()> {
    let requests = Requests::new()?;
    prepare(&flags.node)?;
    pivotwell_containment::restart::enable()?;
    let name = flags.name.unwrap_or_else(|| default_name(&flags.listen));
    let dir = flags.dir.unwrap_or_else(|| PathBuf::from("pivotwell-data").join(&name));
    own_files::WORKER.claim(&dir)?;
    let own_disk = || disk_for_workers(&dir).map(|free| free + stored_bytes(&dir));
    let config = pivotwell_worker::Config {
        disk: flags.disk.map_or_else(own_disk, Ok)?,
        repair_rate: flags.repair_rate,
        dir,
        name,
        zone: flags.zone.filter(|zone| !zone.is_empty()),
        listen: flags.listen,
        advertise: flags.advertise,
        http: flags.http,
        coordinators: flags.coordinator,
        slots: flags.slots.get(),
        memory: flags.memory.map_or_else(memory_for_workers, Ok)?,
        allow_paths: flags.allow_path,
    };
    let drain = CancellationToken::new();
    let stop = requests.drain(&drain, Duration::from_secs(flags.drain_seconds.into()));
    tokio::select! {
        () = stop => Ok(()),
        outcome = pivotwell_worker::run(config, drain.cancelled()) => Ok(outcome?),
    }
}

impl LogFlags {
    pub fn start(&self) -> Result<()> {
        let filter = EnvFilter::try_new(&self.log).context("--log is not a filter")?;
        let logger = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(crate::log::standard_error()?);
        // A node whose log has no reader or no room goes on working.
        let logger = logger.log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => logger.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// Readies the process to be a node.
fn prepare(flags: &NodeFlags) -> Result<()> {
    flags.log.start()?;
    pivotwell_transport::control::set_version(concat!(
        env!("CARGO_PKG_VERSION"),
        "+",
        env!("SOURCES_DIGEST")
    ));
    allow_many_open_files();
    own_files::reserve(flags.reserve.clone());
    if let Some(dir) = &flags.certificates {
        own_files::reserve(certificates::FOR_NODES.map(|file| dir.join(file)));
        socket::secure(Membership::load(dir)?)?;
    }
    Ok(())
}

fn default_name(listen: &str) -> String {
    let host = host_name().unwrap_or("localhost".into());
    format!("{host}-{}", listen.rsplit(':').next().unwrap_or_default())
}
