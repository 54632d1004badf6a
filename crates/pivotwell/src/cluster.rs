//! `pivotwell cluster`: a whole cluster on this machine, one process a node.
//!
//! The nodes are ordinary `coordinator` and `worker` processes that know nothing of this one. It
//! starts them, says where they are, and stops them. It restarts none, and outlives them all.
//!
//! ```text
//!   DIR/cluster.json    there from when every worker is active until the cluster stops
//!   DIR/catalog.db      tables and history
//!   DIR/certificates/   by which the nodes know each other
//!   DIR/logs/NAME.log
//!   DIR/NAME/           a node's own folder
//! ```

mod layout;
mod ports;
mod process;

use std::fs::{File, TryLockError};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::future::join_all;
use nix::sys::signal::Signal;
use pivotwell_formats::storage::own_files;
use pivotwell_protocol::Bytes;
use pivotwell_transport::certificates;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};

pub use layout::Description;
use layout::Role;
use ports::Ports;
use process::Process;

use crate::listeners::ListenerFlags;
use crate::machine::allow_many_open_files;
use crate::node::{LogFlags, LogFormat};
use crate::operations::OperationFlags;
use crate::signals::stop_requested;

pub const DEFAULT_PORT: u16 = 5433;

const CERTIFICATES: &str = "certificates";
const DEFAULT_WORKERS: NonZeroUsize = NonZeroUsize::new(4).unwrap();
const TIME_TO_START: Duration = Duration::from_secs(120);
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(10);

#[derive(Args)]
pub struct Flags {
    /// The folder for the catalog, the logs and each node's files.
    #[arg(long, env = "PIVOTWELL_DIR", default_value = "pivotwell-data")]
    dir: PathBuf,
    #[arg(long, env = "PIVOTWELL_WORKERS", value_name = "COUNT", default_value_t = DEFAULT_WORKERS)]
    workers: NonZeroUsize,
    /// How many cores a worker may keep busy. [default: its share of the machine's]
    #[arg(long, env = "PIVOTWELL_WORKER_SLOTS", value_name = "COUNT")]
    worker_slots: Option<NonZeroUsize>,
    /// The bound on each worker's resident memory. [default: its share of 3/4 of the machine's]
    #[arg(long, env = "PIVOTWELL_WORKER_MEMORY", value_name = "SIZE")]
    worker_memory: Option<Bytes>,
    /// The bound on each worker's files. [default: its share of 3/4 of what is free]
    #[arg(long, env = "PIVOTWELL_WORKER_DISK", value_name = "SIZE")]
    worker_disk: Option<Bytes>,
    /// Each takes queries, and takes over those of one that fails.
    #[arg(long, env = "PIVOTWELL_COORDINATORS", value_name = "COUNT", default_value = "1")]
    coordinators: NonZeroUsize,
    /// PostgreSQL connections that go through one outlive their coordinator.
    #[arg(long, env = "PIVOTWELL_GATEWAYS", value_name = "COUNT", default_value_t = 0)]
    gateways: usize,
    /// A postgres:// URL, to keep the catalog there. [default: the file DIR/catalog.db]
    #[arg(long, env = "PIVOTWELL_CATALOG", value_name = "URL", hide_env_values = true)]
    catalog: Option<String>,
    /// The PostgreSQL port. 0 picks a free one.
    #[arg(long, env = "PIVOTWELL_PORT", default_value_t = DEFAULT_PORT)]
    port: u16,
    /// A folder, an s3://bucket/prefix or an Iceberg catalog that SQL may reach. May repeat.
    #[arg(long, env = "PIVOTWELL_ALLOW_PATH", value_name = "PATH", value_delimiter = ',')]
    #[arg(default_value = ".")]
    allow_path: Vec<PathBuf>,
    // Off by default. It gains reach and no speed, so nothing was measured. It is off because a new
    // cluster has no users, and trusts whoever connects. Turn it on once there are a certificate
    // and a user, and analysts work on other machines. journal/logins.md tells how they are then
    // checked.
    /// Let clients connect from other machines too. It takes a certificate and a user.
    #[arg(long, env = "PIVOTWELL_PUBLIC")]
    public: bool,
    #[command(flatten)]
    listeners: ListenerFlags,
    #[command(flatten)]
    operations: OperationFlags,
    #[command(flatten)]
    log: LogFlags,
}

impl Flags {
    /// A cluster of the usual size on free ports, whatever the environment says.
    pub fn temporary(dir: PathBuf, data: PathBuf) -> Self {
        Self {
            dir,
            workers: DEFAULT_WORKERS,
            worker_slots: None,
            worker_memory: None,
            worker_disk: None,
            coordinators: NonZeroUsize::MIN,
            gateways: 0,
            catalog: None,
            port: 0,
            allow_path: vec![data],
            public: false,
            listeners: ListenerFlags::default(),
            operations: OperationFlags::default(),
            log: LogFlags { log: "info".into(), log_format: LogFormat::Text },
        }
    }
}

pub async fn run(flags: Flags) -> Result<()> {
    let stop = stop_requested()?;
    let mut cluster = Cluster::prepare(&flags)?;
    let outcome = tokio::select! {
        biased;
        () = stop => Ok(()),
        outcome = async {
            cluster.start().await?;
            cluster.announce();
            cluster.report_deaths().await
        } => outcome,
    };
    cluster.stop().await;
    outcome
}

pub struct Cluster {
    dir: PathBuf,
    description: Description,
    /// In the order of the description's nodes.
    processes: Vec<Process>,
    _ports: Ports,
    _ownership: File,
}

impl Cluster {
    /// Claims the folder and the ports, and starts nothing.
    pub fn prepare(flags: &Flags) -> Result<Self> {
        allow_many_open_files();
        let dir = std::path::absolute(&flags.dir).context("--dir is not a path")?;
        let ownership = claim(&dir)?;
        Description::withdraw(&dir);
        ensure_certificates(&dir.join(CERTIFICATES))?;
        let mut ports = Ports::default();
        let description = layout::lay_out(flags, &dir, &mut ports)?;
        Ok(Self { dir, description, processes: Vec::new(), _ports: ports, _ownership: ownership })
    }

    /// Starts the nodes, waits until every worker is active, and writes `cluster.json`.
    pub async fn start(&mut self) -> Result<()> {
        // Workers come second, so that their first attempt to connect succeeds.
        self.spawn(Role::Coordinator)?;
        self.wait_for_workers(0).await?;
        self.spawn(Role::Gateway)?;
        let workers = self.spawn(Role::Worker)?;
        self.wait_for_workers(workers).await?;
        self.description.publish(&self.dir)
    }

    pub async fn stop(&mut self) {
        Description::withdraw(&self.dir);
        let mut revived = process::find_others(&self.description.nodes, &self.processes);
        join_all(self.processes.iter_mut().chain(&mut revived).map(Process::stop)).await;
    }

    pub fn sql_address(&self) -> &str {
        &self.description.sql
    }

    /// Ends a node as a crash would.
    pub fn kill(&mut self, name: &str) {
        let nodes = self.description.nodes.iter().zip(&mut self.processes);
        for (_, process) in nodes.filter(|(node, _)| node.name == name) {
            process.signal(Signal::SIGKILL);
        }
    }

    fn spawn(&mut self, role: Role) -> Result<usize> {
        let before = self.processes.len();
        // Not a part of the command, since it is true only of this start: workers may be added by hand.
        let workers = self.description.nodes.iter().filter(|it| it.role == Role::Worker).count();
        let variables = [("PIVOTWELL_CLUSTER_WORKERS", workers.to_string())];
        for node in self.description.nodes.iter_mut().filter(|node| node.role == role) {
            let process =
                Process::spawn(&node.command, &variables, &log_file(&self.dir, &node.name))
                    .with_context(|| format!("could not start {}", node.name))?;
            node.pid = process.pid();
            self.processes.push(process);
        }
        Ok(self.processes.len() - before)
    }

    async fn wait_for_workers(&mut self, wanted: usize) -> Result<()> {
        let deadline = Instant::now() + TIME_TO_START;
        loop {
            let listeners =
                self.description.nodes.iter().filter_map(|node| node.listeners.as_ref());
            let coordinators = listeners.clone().count();
            let asking =
                join_all(listeners.map(|listeners| active_workers(&listeners.http, coordinators)));
            let asking = async { asking.await.into_iter().min().flatten() };
            let active = tokio::time::timeout(Duration::from_secs(1), asking).await.ok().flatten();
            if let Some((name, status)) = self.next_death() {
                let log = log_file(&self.dir, &name);
                bail!("{name} could not start ({status}). {} ends:\n{}", log.display(), tail(&log));
            }
            if active >= Some(wanted) && self.gateways_listen().await {
                return Ok(());
            }
            if Instant::now() > deadline {
                let logs = self.dir.join("logs");
                bail!("the nodes were not ready within {TIME_TO_START:?}: see {}", logs.display());
            }
            tokio::time::sleep(TIME_BETWEEN_LOOKS).await;
        }
    }

    /// Those that have been started.
    async fn gateways_listen(&self) -> bool {
        let started =
            self.description.nodes.iter().filter(|it| it.role == Role::Gateway && it.pid != 0);
        join_all(started.map(|it| TcpStream::connect(&it.address))).await.iter().all(Result::is_ok)
    }

    fn announce(&self) {
        let Description { sql, gateway, http, nodes, .. } = &self.description;
        let sql = gateway.as_ref().unwrap_or(sql);
        say(&format!(
            "Pivotwell is ready, with {} workers. Connect with either of:\n\n  \
             pivotwell sql --cluster {}\n  psql postgresql://{sql}/pivotwell\n\n\
             The console is at http://{http}/. Ctrl-C stops the cluster.",
            nodes.iter().filter(|node| node.role == Role::Worker).count(),
            self.dir.display(),
        ));
    }

    async fn report_deaths(&mut self) -> Result<()> {
        let mut child_changed = signal(SignalKind::child())?;
        loop {
            while let Some((name, status)) = self.next_death() {
                say(&format!("{name} has ended ({status}). cluster.json has its command."));
            }
            child_changed.recv().await;
        }
    }

    fn next_death(&mut self) -> Option<(String, std::process::ExitStatus)> {
        let mut nodes = self.description.nodes.iter().zip(&mut self.processes);
        nodes.find_map(|(node, process)| process.newly_ended().map(|it| (node.name.clone(), it)))
    }
}

/// Takes the lock that keeps a second cluster out of `dir`. It ends with the process.
fn claim(dir: &Path) -> Result<File> {
    own_files::CLUSTER.claim(dir)?;
    let lock = std::fs::create_dir_all(dir.join("logs"))
        .and_then(|()| File::open(dir.join(own_files::CLUSTER.mark)))
        .with_context(|| format!("could not write to {}", dir.display()))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => {
            bail!("{} is in use by another cluster: stop it, or give another --dir", dir.display())
        }
        Err(TryLockError::Error(error)) => bail!("could not lock {}: {error}", dir.display()),
    }
}

/// A start that was cut short may have left some of the files, which are of no use alone. They are
/// set aside, since they may as well be the user's.
fn ensure_certificates(dir: &Path) -> Result<()> {
    if certificates::exist(dir) {
        return Ok(());
    }
    for name in certificates::FOR_NODES.into_iter().filter(|name| dir.join(name).exists()) {
        let free = tempfile::Builder::new().prefix(&format!("{name}.unused-")).tempfile_in(dir);
        free.and_then(|free| std::fs::rename(dir.join(name), free.keep()?.1))
            .with_context(|| format!("could not write to {}", dir.display()))?;
    }
    Ok(certificates::create(dir)?)
}

/// Asks `/health`, which unlike a query leaves no trace in the history. A coordinator is not ready
/// until it knows of all the `coordinators`, since its queries could not be taken over.
async fn active_workers(http: &str, coordinators: usize) -> Option<usize> {
    let mut stream = TcpStream::connect(http).await.ok()?;
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await.ok()?;
    let health: serde_json::Value =
        serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
    let count = |what: &str| health[what].as_u64().map(|count| count as usize);
    count("active_workers").filter(|_| count("coordinators") >= Some(coordinators))
}

fn log_file(dir: &Path, name: &str) -> PathBuf {
    dir.join("logs").join(format!("{name}.log"))
}

fn tail(log: &Path) -> String {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

/// Unlike `eprintln!`, it does not mind if nobody is listening any more.
fn say(text: &str) {
    let _ = std::io::Write::write_all(&mut std::io::stderr(), format!("{text}\n").as_bytes());
}
