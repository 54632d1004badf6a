//! The coordinator's part in stored tables: the clocks, the calls and the catalog around the keeper.
//!
//! ```text
//!   a query -> reading: one snapshot, pinned      rounds: disks -> replication -> catalog, disks
//!   a write -> writing: check, commit, tell       disk_registry: who has which disk
//! ```
//!
//! The catalog has replicas on a few disks. [`catalog_replicas`] confirms each commit on a quorum of them,
//! [`replica_changes`] moves them, [`proof`] tells whether the catalog is current, and [`renewal`]
//! whether it still is. If it is not, [`recovery`] brings it up to date, or [`giving_up`] goes on without.
//!
//! Every coordinator reconciles the disks that join it, and says in the catalog what it is reading
//! and writing. The one that has the lease also copies and deletes.

mod backups;
mod catalog_replicas;
mod commit_result;
mod committing;
mod deserters;
mod disk_registry;
mod giving_up;
mod in_transit;
mod late_commits;
mod local_record;
mod locating;
mod maintenance;
mod proof;
mod reading;
mod recovery;
mod renewal;
mod replica_changes;
mod roster;
mod rounds;
mod shared_making;
mod writing;
mod zones;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, Period, ReplicaRecord, SignOfLife, unproven};
use pivotwell_protocol::{EpochId, FileId, QueryId, Result};
use pivotwell_replication::{Activity, Discrepancies, MOST_REPLICAS, Transfer};
use pivotwell_transport::flight::Client;
use tokio::sync::{Notify, Semaphore, watch};

pub use self::backups::BackedUpFile;
pub use self::commit_result::{CommitResult, Retry};
use self::disk_registry::{DiskRegistry, Member};
use self::in_transit::InTransit;
use self::local_record::LocalRecordFile;
use self::proof::Finding;
pub use self::proof::Proof;
use self::reading::Snapshots;
use self::shared_making::SharedMaking;
use self::writing::Unlisted;
pub use self::writing::{Write, lost_file};
use crate::blocking::blocking;
use crate::driver::Driver;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const LEASE: (&str, Duration) = ("stored files", Duration::from_secs(4));
/// How long a statement waits for the catalog's replicas: for a proof, before its commit, and after it.
const FOR_A_QUORUM: Duration = Duration::from_secs(45);

/// Cheap to clone.
#[derive(Clone)]
pub struct Storage(Arc<Shared>);

struct Shared {
    catalog: Catalog,
    driver: Driver,
    workers: Client,
    started: Instant,
    /// How long a disk may be away before its copies are made again.
    repair_after: Duration,
    /// How many workers `pivotwell cluster` has started with this coordinator.
    cluster_workers: Option<usize>,
    disk_registry: watch::Sender<DiskRegistry>,
    /// Held from a look at the workers until the disk registry shows it.
    looking: Mutex<()>,
    roster: Mutex<roster::Roster>,
    local_record: LocalRecordFile,
    /// How many attempts at a proof have begun, and the number and outcome of the last that has ended.
    attempts: AtomicU64,
    findings: watch::Sender<(u64, Result<Finding>)>,
    proof_wanted: Notify,
    /// Too few replicas answered the last renewal.
    has_lapsed: AtomicBool,
    deserters: Mutex<deserters::Deserters>,
    /// The last period that was proven, and the queries that were running by then.
    earlier_queries: Mutex<Option<(Period, BTreeSet<QueryId>)>>,
    /// The last that was made for a commit. Held while another is.
    last_record: Mutex<Option<Arc<ReplicaRecord>>>,
    /// Among a million files, making one takes seconds.
    replica_snapshot: SharedMaking<ReplicaRecord>,
    /// Bounds the snapshots in memory after an upgrade, whose first set has every disk.
    senders: Semaphore,
    /// The latest revision of its own that this coordinator has confirmed.
    confirmed: Mutex<u64>,
    review_wanted: Notify,
    writes: Mutex<Writes>,
    snapshots: Mutex<Snapshots>,
    in_transit: Mutex<InTransit>,
    /// Held from the making of a report until it is stored, so that none overtakes a later one.
    reporting: Mutex<()>,
    has_lease: AtomicBool,
    discrepancies: Mutex<Discrepancies>,
    underway: Mutex<BTreeSet<Transfer>>,
    /// When each was last begun.
    salvaged: Mutex<BTreeMap<Transfer, Instant>>,
    /// The last of each other coordinator, and when it was first seen.
    signs_of_life: Mutex<HashMap<SignOfLife, Instant>>,
    /// When another coordinator was last seen to be silent.
    last_silence: Mutex<Option<Instant>>,
    /// The files that are in no table, and when the keeper first found each.
    uncommitted_files: Mutex<HashMap<FileId, Instant>>,
    round_wanted: Notify,
}

#[derive(Default)]
struct Writes {
    epoch: EpochId,
    next: u64,
    open: BTreeMap<u64, Unlisted>,
}

impl Storage {
    pub fn start(
        catalog: Catalog,
        driver: Driver,
        dir: &Path,
        repair_after: Duration,
        cluster_workers: Option<usize>,
    ) -> Result<Self> {
        let (writes, snapshots, reporting, has_lease, underway, round_wanted) = Default::default();
        catalog.require_proof();
        let storage = Self(Arc::new(Shared {
            local_record: LocalRecordFile::open(dir, catalog.clone())?,
            attempts: AtomicU64::default(),
            findings: watch::Sender::new((0, Err(unproven()))),
            proof_wanted: Notify::new(),
            has_lapsed: AtomicBool::default(),
            deserters: Mutex::default(),
            earlier_queries: Mutex::default(),
            last_record: Mutex::default(),
            replica_snapshot: SharedMaking::new(),
            senders: Semaphore::new(2 * MOST_REPLICAS),
            confirmed: Mutex::default(),
            review_wanted: Notify::new(),
            catalog,
            driver,
            workers: Client::new(tokio::runtime::Handle::current()),
            started: Instant::now(),
            repair_after,
            cluster_workers,
            disk_registry: watch::Sender::default(),
            looking: Mutex::default(),
            roster: Mutex::default(),
            writes,
            snapshots,
            in_transit: Mutex::default(),
            reporting,
            has_lease,
            discrepancies: Mutex::default(),
            underway,
            salvaged: Mutex::default(),
            signs_of_life: Mutex::default(),
            last_silence: Mutex::default(),
            uncommitted_files: Mutex::default(),
            round_wanted,
        }));
        storage.begin_epoch()?;
        storage.0.driver.file_locations.directory.get_or_init(|| Box::new(storage.clone()));
        tokio::spawn(storage.clone().keep_reporting());
        tokio::spawn(storage.clone().keep_proving());
        tokio::spawn(storage.clone().keep_replicas());
        tokio::spawn(storage.clone().make_late_commits());
        tokio::spawn(storage.clone().follow_workers());
        tokio::spawn(storage.clone().run_rounds());
        Ok(storage)
    }

    /// Whether this coordinator is the one that repairs, merges and deletes.
    pub fn is_keeper(&self) -> bool {
        self.0.has_lease.load(Relaxed) && self.is_proven()
    }

    fn begin_epoch(&self) -> Result<()> {
        let epoch = EpochId(rand::random());
        self.0.catalog.open_epoch(epoch)?;
        *self.0.writes.lock() = Writes { epoch, ..Writes::default() };
        Ok(())
    }

    fn epoch(&self) -> EpochId {
        self.0.writes.lock().epoch
    }

    async fn keep_reporting(self) {
        loop {
            let leased = self.blocking(|storage| {
                storage.report()?;
                storage.look_for_a_standby();
                storage.give_up_silent_coordinators()?;
                let reaches_disks =
                    storage.0.disk_registry.borrow().members.values().any(Member::serves);
                Ok(reaches_disks && storage.0.catalog.lease(LEASE.0, LEASE.1)?)
            });
            self.0.has_lease.store(leased.await.unwrap_or(false), Relaxed);
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }

    /// Tells the catalog which files this coordinator may still need.
    fn report(&self) -> Result<()> {
        let _in_turn = self.0.reporting.lock();
        self.0.catalog.refresh()?;
        let (horizon, pinned) = self.pins()?;
        let (epoch, next_write, open) = {
            let writes = self.0.writes.lock();
            (writes.epoch, writes.next, writes.open.keys().copied().collect())
        };
        let activity = Activity { next_write, open, horizon, pinned };
        if !self.0.catalog.report_activity(epoch, &activity)? {
            tracing::warn!("this coordinator was taken for dead, and its writes were given up");
            self.begin_epoch()?;
        }
        self.0.driver.file_locations.note_report();
        Ok(())
    }

    /// Runs work that waits for the catalog, to its end whether or not anyone waits.
    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let storage = self.clone();
        blocking(move || work(&storage)).await
    }
}
