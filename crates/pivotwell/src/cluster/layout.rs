//! `cluster.json`: where each node is, and the command that starts it.
//!
//! A command names every flag, with absolute paths and fixed ports, so it does the same from any
//! folder at any later time.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pivotwell_formats::storage::own_files;
use pivotwell_protocol::Bytes;
use serde::{Deserialize, Serialize};

use super::Flags;
use super::ports::Ports;
use crate::machine::{cores, disk_for_workers, memory_for_workers};

const FILE_NAME: &str = "cluster.json";
const CATALOG_URL: &str = "catalog.url";

#[derive(Serialize, Deserialize)]
pub struct Description {
    pub sql: String,
    pub flight: String,
    pub http: String,
    /// Of the first gateway.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway: Option<String>,
    /// Coordinators come first, and then gateways.
    pub nodes: Vec<Node>,
}

#[derive(Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    /// Where other nodes reach it.
    pub address: String,
    pub dir: PathBuf,
    pub command: Vec<String>,
    /// Of a coordinator.
    #[serde(flatten)]
    pub listeners: Option<Listeners>,
}

/// Where clients reach a coordinator.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listeners {
    pub sql: String,
    pub flight: String,
    pub http: String,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum Role {
    Coordinator,
    Gateway,
    Worker,
}

impl Description {
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE_NAME);
        let text = std::fs::read_to_string(&path).with_context(|| {
            format!("no cluster is running in {}: could not read {FILE_NAME}", dir.display())
        })?;
        serde_json::from_str(&text).with_context(|| format!("{} is damaged", path.display()))
    }

    /// Of every coordinator.
    pub fn flight_addresses(&self) -> Vec<String> {
        self.nodes.iter().filter_map(|node| Some(node.listeners.as_ref()?.flight.clone())).collect()
    }

    pub(super) fn publish(&self, dir: &Path) -> Result<()> {
        write_private(dir, FILE_NAME, &(serde_json::to_string_pretty(self)? + "\n")).map(drop)
    }

    pub(super) fn withdraw(dir: &Path) {
        let _ = std::fs::remove_file(dir.join(FILE_NAME));
    }
}

/// Every node, with no process yet.
pub fn lay_out(flags: &Flags, dir: &Path, ports: &mut Ports) -> Result<Description> {
    let coordinators =
        (0..flags.coordinators.get()).map(|number| coordinator(flags, dir, number, ports));
    let mut nodes = coordinators.collect::<Result<Vec<_>>>()?;
    let for_workers = nodes.iter().map(|node| node.address.as_str()).collect::<Vec<_>>().join(",");
    let servers = nodes.iter().filter_map(|node| Some(node.listeners.as_ref()?.sql.as_str()));
    let servers = servers.collect::<Vec<_>>().join(",");
    for number in 0..flags.gateways {
        let address = port_after(flags, 3 * flags.coordinators.get() + number, ports)?;
        let own =
            [("--sql", for_clients(flags, &address.to_string())), ("--server", servers.clone())];
        nodes.push(node(flags, dir, Role::Gateway, number, address, &own)?);
    }
    let gateway = nodes.iter().find(|it| it.role == Role::Gateway).map(|it| it.address.clone());

    let workers = flags.workers.get();
    let slots = flags.worker_slots.map_or((cores().get() / workers).max(1), usize::from);
    let share_of_memory = || memory_for_workers().map(|all| Bytes(all.0 / workers as u64));
    let memory = flags.worker_memory.map_or_else(share_of_memory, Ok)?;
    let share_of_disk = || disk_for_workers(dir).map(|all| Bytes(all.0 / workers as u64));
    for number in 0..workers {
        let stored = || pivotwell_worker::stored_bytes(&dir.join(name(Role::Worker, number)));
        let disk = flags.worker_disk.map_or_else(|| share_of_disk().map(|it| it + stored()), Ok)?;
        let address = ports.reserve(0).context("no port is free")?;
        let own = [
            ("--name", name(Role::Worker, number)),
            ("--listen", address.to_string()),
            ("--coordinator", for_workers.clone()),
            ("--slots", slots.to_string()),
            ("--memory", memory.0.to_string()),
            ("--disk", disk.0.to_string()),
        ];
        nodes.push(node(flags, dir, Role::Worker, number, address, &own)?);
    }
    let listeners = nodes[0].listeners.clone().context("a cluster has no coordinator")?;
    Ok(Description {
        sql: listeners.sql,
        flight: listeners.flight,
        http: listeners.http,
        gateway,
        nodes,
    })
}

/// Each takes the three ports after the last one's, where they are free.
fn coordinator(flags: &Flags, dir: &Path, number: usize, ports: &mut Ports) -> Result<Node> {
    let mut port = |place: usize| match 3 * number + place {
        0 => ports.reserve(flags.port).with_context(|| {
            format!("port {} is taken: give another --port, or 0 for any free one", flags.port)
        }),
        distance => port_after(flags, distance, ports),
    };
    let [sql, flight, http] = [port(0)?, port(1)?, port(2)?].map(|address| address.to_string());
    let for_workers = ports.reserve(0).context("no port is free")?;
    let own = [
        ("--name", name(Role::Coordinator, number)),
        ("--sql", for_clients(flags, &sql)),
        ("--flight", for_clients(flags, &flight)),
        ("--listen", for_workers.to_string()),
        ("--http", for_clients(flags, &http)),
        catalog_flag(flags, dir)?,
    ];
    let node = node(flags, dir, Role::Coordinator, number, for_workers, &own)?;
    Ok(Node { listeners: Some(Listeners { sql, flight, http }), ..node })
}

/// The port at this distance from `--port`, or else any.
fn port_after(flags: &Flags, distance: usize, ports: &mut Ports) -> Result<SocketAddr> {
    let wanted = u16::try_from(usize::from(flags.port) + distance).ok();
    let wanted = wanted.filter(|_| flags.port != 0).unwrap_or(0);
    ports.reserve(wanted).or_else(|_| ports.reserve(0)).context("no port is free")
}

/// Any account can read a process's arguments, so a URL with a password goes into a file.
fn catalog_flag(flags: &Flags, dir: &Path) -> Result<(&'static str, String)> {
    Ok(match &flags.catalog {
        None => ("--catalog", text(&dir.join("catalog.db"))?),
        Some(url) if pivotwell_catalog::has_password(url) => {
            ("--catalog-from", text(&write_private(dir, CATALOG_URL, url)?)?)
        }
        Some(location) => ("--catalog", location.clone()),
    })
}

/// The file appears whole, and is its owner's alone.
fn write_private(dir: &Path, name: &str, text: &str) -> Result<PathBuf> {
    let path = dir.join(name);
    tempfile::NamedTempFile::new_in(dir)
        .and_then(|draft| std::fs::write(&draft, text).and_then(|()| Ok(draft.persist(&path)?)))
        .with_context(|| format!("could not write {}", path.display()))?;
    Ok(path)
}

fn node(
    flags: &Flags,
    cluster_dir: &Path,
    role: Role,
    number: usize,
    address: SocketAddr,
    own_flags: &[(&str, String)],
) -> Result<Node> {
    let name = name(role, number);
    let dir = cluster_dir.join(&name);
    std::fs::create_dir_all(&dir).with_context(|| format!("could not make {}", dir.display()))?;
    let mut all_flags = own_flags.to_vec();
    if role == Role::Coordinator {
        all_flags.extend(flags.listeners.spelled_out()?);
        all_flags.extend(flags.operations.spelled_out());
    }
    if role == Role::Gateway {
        all_flags.extend(flags.listeners.tls.spelled_out()?);
    } else {
        all_flags.push(("--dir", text(&dir)?));
        for path in &flags.allow_path {
            let is_url = path.to_string_lossy().contains("://");
            let path = if is_url { path.clone() } else { std::path::absolute(path)? };
            all_flags.push(("--allow-path", text(&path)?));
        }
        for path in own_files::reserved() {
            all_flags.push(("--reserve", text(&path)?));
        }
        all_flags.push(("--certificates", text(&cluster_dir.join(super::CERTIFICATES))?));
    }
    all_flags.push(("--log", flags.log.log.clone()));
    all_flags.push(("--log-format", flags.log.log_format.to_string()));
    let mut command = vec![text(&std::env::current_exe()?)?, role.to_string()];
    command.extend(all_flags.into_iter().flat_map(|(flag, value)| [flag.to_owned(), value]));
    Ok(Node { name, role, pid: 0, address: address.to_string(), dir, command, listeners: None })
}

fn for_clients(flags: &Flags, address: &str) -> String {
    if flags.public { address.replace("127.0.0.1", "0.0.0.0") } else { address.into() }
}

fn name(role: Role, number: usize) -> String {
    format!("{role}-{number}")
}

fn text(path: &Path) -> Result<String> {
    path.to_str().map(str::to_owned).with_context(|| format!("{} is not UTF-8", path.display()))
}
