//! Many workers in one process, which speak the real protocol and only pretend to read.
//!
//! Each has its own sockets, reports and heartbeats. In place of running a task it waits for as long
//! as the task's rows would take, and reports plausible counts. No rows move between workers.
//! `benchmarks/stand_ins.py` uses it to measure a real coordinator of a large cluster.
//!
//! For each line on its standard input it prints its totals as JSON. It exits when that ends.

mod disk;
mod pretence;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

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
use self::worker::Fleet;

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
    /// The copies that they claim to have, as `fill_catalog` lists them.
    #[arg(long)]
    inventory: PathBuf,
    /// For the stand-ins' own folders.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    slots: u32,
    #[arg(long)]
    nanoseconds_a_row: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Flags { coordinator, workers, inventory, dir, slots, nanoseconds_a_row } = Flags::parse();
    control::set_version(concat!(env!("CARGO_PKG_VERSION"), "+", env!("SOURCES_DIGEST")));
    let (pool, peers) =
        (Arc::new(UnboundedMemoryPool::default()), flight::Client::new(Handle::current()));
    let fleet = Arc::new(Fleet {
        time_a_row: Duration::from_nanos(nanoseconds_a_row),
        state: pivotwell_dialect::session_state(),
        results: OutputStore::new(&dir.join("results"), pool, UNLIMITED)?,
        totals: Default::default(),
    });
    let mut inventory = disk::read_inventory(&inventory)?;
    for id in (1..=workers).map(DiskId) {
        let copies = inventory.remove(&id).unwrap_or_default();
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
        let files = Arc::new(PretendedDisk { store, copies: Arc::new(copies) });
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
    while requests.next_line().await?.is_some() {
        println!("{}", serde_json::to_string(&fleet.totals)?);
    }
    Ok(())
}
