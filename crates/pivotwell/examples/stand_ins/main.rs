//! Many workers in one process, which speak the real protocol and only pretend to read.
//!
//! Each has its own sockets, reports and heartbeats. In place of running a task it waits for as long
//! as the task's rows would take, and reports plausible counts. No rows move between workers.
//! `benchmarks/rehearsal` uses it to measure a real coordinator of a large cluster.
//!
//! Each line on its standard input sets the pace: the thousandths of its time for which a task waits.
//! It answers with its totals as JSON, and exits when that input ends.

#[path = "../../src/allocator.rs"]
mod allocator;
mod disk;
mod fleet;
mod flow;
mod load;
mod pretence;
mod tables;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use clap::Parser;
use datafusion::execution::memory_pool::UnboundedMemoryPool;
use pivotwell_exchange::OutputStore;
use pivotwell_filestore::FileStore;
use pivotwell_protocol::{Bytes, DiskId, Hello, Mount};
use pivotwell_runtime::disk::Disk;
use pivotwell_transport::flight::{self, Forwarder};
use pivotwell_transport::{control, socket};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::runtime::Handle;

use self::disk::PretendedDisk;
use self::fleet::Fleet;
use self::tables::Tables;

const MEMORY_A_SLOT: Bytes = Bytes::mib(4096);
const UNLIMITED: Bytes = Bytes(1 << 60);

#[derive(Parser)]
struct Flags {
    /// The coordinator's address for workers.
    #[arg(long)]
    coordinator: String,
    /// Their disks have the ids from 1 to this.
    #[arg(long)]
    workers: u64,
    /// Describes the tables that they may be asked to load and to read.
    #[arg(long)]
    tables: PathBuf,
    /// For the stand-ins' own folders.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    slots: u32,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Flags { coordinator, workers, tables, dir, slots } = Flags::parse();
    control::set_version(concat!(env!("CARGO_PKG_VERSION"), "+", env!("SOURCES_DIGEST")));
    let (pool, peers) =
        (Arc::new(UnboundedMemoryPool::default()), flight::Client::new(Handle::current()));
    let fleet = Arc::new(Fleet {
        tables: Arc::new(Tables::read(&tables)?),
        disks: (0..workers).map(|_| Arc::default()).collect(),
        queries: Default::default(),
        pace: 0.into(),
        state: pivotwell_dialect::session_state(),
        results: OutputStore::new(&dir.join("results"), pool, UNLIMITED)?,
        totals: Default::default(),
    });
    for (id, copies) in (1..).map(DiskId).zip(fleet.disks.clone()) {
        let (name, budget) = (format!("stand-in-{}", id.0), Disk::new(UNLIMITED));
        let store = FileStore::open(
            &dir.join(&name),
            &name,
            budget,
            peers.clone(),
            Handle::current(),
            UNLIMITED,
            0,
        )?;
        let listener = socket::listen("127.0.0.1:0").await?;
        let hello = Hello {
            name: name.clone(),
            address: listener.local_addr()?.to_string(),
            version: control::version().into(),
            slots,
            memory_budget: Bytes(MEMORY_A_SLOT.0 * u64::from(slots)),
            disk: Mount { id, ..store.mount() },
            zone: None,
        };
        let files = Arc::new(PretendedDisk { store, copies });
        let peers = peers.clone().sharing(fleet.results.clone(), hello.memory_budget);
        let forwarder =
            Forwarder::of_worker(peers.clone(), fleet.results.clone(), hello.memory_budget);
        tokio::spawn(flight::serve_worker(
            listener,
            fleet.results.clone(),
            files,
            forwarder,
            1,
            usize::MAX,
        ));
        let (coordinator, fleet) = (coordinator.clone(), fleet.clone());
        tokio::spawn(async move {
            if let Err(cause) = worker::serve(&coordinator, hello, fleet, peers).await {
                eprintln!("{name}: {cause:#}");
                std::process::exit(1);
            }
        });
    }
    let mut requests = BufReader::new(tokio::io::stdin()).lines();
    while let Some(pace) = requests.next_line().await? {
        fleet.pace.store(pace.parse()?, Relaxed);
        println!("{}", serde_json::to_string(&fleet.totals)?);
    }
    Ok(())
}
