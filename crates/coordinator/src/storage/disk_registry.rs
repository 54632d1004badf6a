//! Which worker has which disk, and whether what is on it has been compared with the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pivotwell_catalog::Catalog;
use pivotwell_protocol::{
    Bytes, CommitId, DiskId, Holder, Mount, ReplicaStatus, Result, count_zones,
};
use pivotwell_replication::{Epochs, History, ReplicaSet};
use pivotwell_sql::system::{WorkerRow, WorkerState};

use super::Storage;
use crate::clock;

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const LOOK_INTERVAL_A_WORKER: Duration = Duration::from_micros(200);

/// One answer may just be late. A disk that has missed so many has failed.
pub(super) const MOST_MISSED_INVENTORIES: u32 = 2;

/// Every disk that has joined this coordinator.
#[derive(Default)]
pub(super) struct DiskRegistry {
    pub members: BTreeMap<DiskId, Member>,
    /// Changes whenever a disk comes, goes or moves.
    pub version: u64,
    /// The latest with which the disks have been compared.
    pub epochs: Epochs,
    /// How many zones a file's copies must be in, as of the last round.
    pub zones_needed: usize,
    /// As of the last review, for reports that must not wait for the database.
    pub replica_set: ReplicaSet,
}

#[derive(Clone)]
pub(super) struct Member {
    pub holder: Arc<Holder>,
    pub run: u64,
    /// Its worker is connected, and not silent.
    pub live: bool,
    /// Its worker is connected, and silent.
    pub silent: bool,
    pub draining: bool,
    /// In how many rounds in a row its live worker has given no inventory.
    pub inventories_missed: u32,
    /// The last that it missed says nothing of the disk, since the call did not get through.
    pub is_unreachable: bool,
    /// How often it has begun a run or stopped serving, and of how many of these the catalog knows.
    pub changes: u64,
    pub changes_recorded: u64,
    /// The catalog lists no copy that was missing when this run of its worker began.
    pub reconciled: bool,
    /// How much more it can store, as it last said.
    pub room: Option<Bytes>,
    /// The catalog lists it, and so would know it under another name. Only a proven one adds a disk.
    pub is_listed: bool,
    /// It has said what it knows of the catalog, in any run since this coordinator started.
    pub has_spoken: bool,
    /// It remembers this commit, and the catalog does not.
    pub ahead: Option<CommitId>,
    /// What it knew of the catalog when it last said so.
    pub replica: ReplicaStatus,
    /// The head of its replica when that was last read, and its history unless it was unreadable.
    pub history: Option<(CommitId, Option<Arc<History>>)>,
    /// Held while its replica is brought up to a commit.
    pub sending: Arc<tokio::sync::Mutex<()>>,
    /// Held while it is asked for a proof, so that questions to a slow disk do not pile up.
    pub asking: Arc<tokio::sync::Mutex<()>>,
    /// It was there when this coordinator accepted the catalog.
    pub saw_acceptance: bool,
    /// When it last failed to write its replica, unless it has succeeded since.
    pub replica_failed_at: Option<Instant>,
    /// It has been considered for the catalog's replicas since its worker last started or began to drain.
    pub is_reviewed: bool,
    /// Since when it has not been live, or has given no inventory.
    pub missed_since: Option<Instant>,
    pub failed_at: Option<Instant>,
    pub retiring: bool,
    /// The catalog lists a copy on it, be it only of a kept file, or it is a catalog replica, or its
    /// worker may have a file's last copy.
    pub is_needed: bool,
    /// The copies that it has of the files that hold tables' rows.
    pub files: u64,
    pub bytes: Bytes,
}

impl DiskRegistry {
    pub fn ahead(&self) -> impl Iterator<Item = (&Holder, CommitId)> {
        self.members.values().filter_map(|member| Some((&*member.holder, member.ahead?)))
    }

    /// Notes which disks remember a commit that the catalog does not account for. `epochs` must have
    /// been read after the `answers` came. A disk stays ahead until the catalog does account for it.
    pub fn compare<'a>(
        &mut self,
        answers: impl Fn(DiskId) -> Option<&'a ReplicaStatus>,
        epochs: &Epochs,
        catalog: &Catalog,
    ) {
        if epochs.last_commit() >= self.epochs.last_commit() {
            self.epochs = epochs.clone();
        }
        let epochs = &self.epochs;
        for (&disk, member) in &mut self.members {
            member.has_spoken |= answers(disk).is_some();
            let found = answers(disk).filter(|it| epochs.first_unknown(it).is_some());
            if found.is_some() && member.ahead.is_none() {
                let worker = &member.holder.name;
                tracing::error!(worker, "the catalog is older than this worker's files");
                catalog.withdraw_proof();
            }
            if let Some(status) = found {
                member.replica = status.clone();
            }
            if found.is_some() || member.ahead.is_some() {
                let earlier = member.ahead.filter(|it| !epochs.account_for(*it));
                member.ahead = epochs.first_unknown(&member.replica).max(earlier);
            }
            epochs.vet(&mut member.replica);
        }
    }

    pub fn serves(&self, disk: DiskId) -> bool {
        self.members.get(&disk).is_some_and(Member::serves)
    }

    pub fn has_seen(&self, worker: &str) -> bool {
        self.members.values().any(|it| it.holder.name == worker)
    }

    pub fn has_heard(&self, disk: DiskId) -> bool {
        self.members.get(&disk).is_some_and(Member::is_heard)
    }

    /// The disks that may be given new copies, in the order of their ids.
    pub fn writable(&self) -> Vec<Arc<Holder>> {
        let writable =
            self.members.values().filter(|it| it.serves() && !it.draining && !it.retiring);
        writable.map(|member| member.holder.clone()).collect()
    }

    /// Whether its workers are in several zones, and those of only one may be given copies.
    pub fn lacks_a_zone(&self) -> bool {
        self.members.values().any(|it| it.holder.zone.is_some())
            && count_zones(self.writable().iter().map(Arc::as_ref)) < self.zones_needed
    }

    /// Says whether anything has changed.
    fn follow(&mut self, workers: Vec<WorkerRow>) -> bool {
        let (silent, mut live): (BTreeMap<_, _>, BTreeMap<_, _>) = (workers.into_iter())
            .map(|worker| (worker.disk.id, worker))
            .partition(|(_, worker)| worker.state == WorkerState::Silent);
        let before = self.version;
        for (disk, member) in &mut self.members {
            let worker = live.get(disk);
            member.silent = worker.is_none() && silent.contains_key(disk);
            if worker.is_none_or(|worker| worker.disk.run == member.run) {
                let now =
                    (worker.is_some(), worker.is_some_and(|it| it.state == WorkerState::Draining));
                self.version += u64::from(now != (member.live, member.draining));
                if member.live && worker.is_none() {
                    (member.changes, member.inventories_missed) = (member.changes + 1, 0);
                }
                member.is_reviewed &= member.draining || !now.1;
                (member.live, member.draining) = now;
                if live.remove(disk).is_none() {
                    member.missed_since.get_or_insert_with(Instant::now);
                }
            }
        }
        for (disk, WorkerRow { name, address, zone, disk: mount, .. }) in live {
            let earlier = self.members.get(&disk);
            let member = Member {
                holder: Arc::new(Holder { disk, name, address, zone }),
                run: mount.run,
                live: true,
                silent: false,
                draining: false,
                inventories_missed: 0,
                is_unreachable: false,
                changes: earlier.map_or(0, |it| it.changes) + 1,
                changes_recorded: 0,
                reconciled: false,
                room: None,
                is_listed: false,
                has_spoken: earlier.is_some_and(|it| it.has_spoken),
                ahead: earlier.and_then(|it| it.ahead),
                replica: ReplicaStatus::default(),
                history: None,
                sending: Arc::default(),
                asking: Arc::default(),
                saw_acceptance: false,
                replica_failed_at: None,
                is_reviewed: false,
                missed_since: Some(
                    earlier.and_then(|it| it.missed_since).unwrap_or(Instant::now()),
                ),
                failed_at: None,
                retiring: false,
                is_needed: false,
                files: 0,
                bytes: Bytes(0),
            };
            self.members.insert(disk, member);
            self.version += 1;
        }
        self.version != before
    }
}

impl Member {
    pub fn serves(&self) -> bool {
        self.live && self.reconciled && !self.has_failed()
    }

    /// Its worker is connected, and the disk is expected to serve soon.
    pub fn is_coming(&self) -> bool {
        self.silent || self.live && !self.is_heard() && !self.has_failed()
    }

    pub fn has_failed(&self) -> bool {
        self.inventories_missed >= MOST_MISSED_INVENTORIES
    }

    pub fn is_heard(&self) -> bool {
        self.reconciled || self.ahead.is_some()
    }

    /// Of the disks that one worker has had, the current one has the greatest.
    pub fn recency(&self) -> impl Ord + use<> {
        (self.live, self.missed_since)
    }

    /// Whether its replica of the catalog has the commit.
    pub fn has(&self, commit: CommitId) -> bool {
        self.ahead.is_none() && self.replica.has(commit)
    }

    pub fn can_replicate(&self) -> bool {
        self.serves() && self.ahead.is_none() && self.replica_failed_at.is_none()
    }

    /// Whether its worker may be shown as having joined. A backup made from then on names it as a replica.
    fn has_joined(&self) -> bool {
        self.reconciled && self.is_reviewed || self.ahead.is_some()
    }

    fn state(&self, unreachable: WorkerState) -> WorkerState {
        match self {
            Self { ahead: Some(_), .. } => WorkerState::Ahead,
            _ if self.has_failed() && !self.retiring && self.is_unreachable => unreachable,
            _ if self.has_failed() && !self.retiring => WorkerState::DiskFailed,
            _ if !self.has_joined() => WorkerState::Joining,
            Self { retiring: true, is_needed: false, .. } => WorkerState::Retired,
            Self { retiring: true, .. } => WorkerState::Retiring,
            _ => WorkerState::Active,
        }
    }
}

impl Storage {
    pub(super) async fn follow_workers(self) {
        loop {
            let workers = self.blocking(|it| Ok(it.workers().len() as u32)).await.unwrap_or(0);
            tokio::time::sleep(LOOK_INTERVAL + LOOK_INTERVAL_A_WORKER * workers).await;
        }
    }

    /// The scheduler's workers. It brings the disk registry up to date, so that no commit counts on a
    /// worker that the caller has already reported as gone.
    pub fn look_at_workers(&self) -> Vec<WorkerRow> {
        let _in_turn = self.0.looking.lock();
        let workers = self.0.driver.workers();
        if self
            .0
            .disk_registry
            .send_if_modified(|disk_registry| disk_registry.follow(workers.clone()))
        {
            self.0.round_wanted.notify_one();
            self.0.review_wanted.notify_one();
        }
        workers
    }

    /// Tells the catalog which disks have changed, so that no write commits on what it saw of them
    /// before. Returns the members, as of which that holds.
    pub(super) fn record_disks(&self) -> Result<BTreeMap<DiskId, Member>> {
        let members = self.0.disk_registry.borrow().members.clone();
        let changed = members.values().filter(|it| it.changes > it.changes_recorded);
        let changed: Vec<_> = changed.map(|member| member.holder.clone()).collect();
        if !changed.is_empty() {
            self.0.catalog.manifest_store().note_changes_of(&changed)?;
            self.0.disk_registry.send_modify(|disk_registry| {
                for (disk, member) in &mut disk_registry.members {
                    let recorded = members.get(disk).map_or(0, |it| it.changes);
                    member.changes_recorded = member.changes_recorded.max(recorded);
                }
            });
        }
        Ok(members)
    }

    /// Those that have answered in their workers' present runs, and have not failed since.
    pub(super) fn heard_disks(&self) -> Vec<Arc<Holder>> {
        let disk_registry = self.0.disk_registry.borrow();
        let members = disk_registry.members.values();
        let heard = members.filter(|it| it.live && it.is_heard() && !it.has_failed());
        heard.map(|it| it.holder.clone()).collect()
    }

    /// The rows of `system.workers`.
    pub fn workers(&self) -> Vec<WorkerRow> {
        let mut roster = self.0.roster.lock();
        let mut workers = self.look_at_workers();
        let disk_registry = self.0.disk_registry.borrow();
        let is_cut_off = |worker: &&WorkerRow| {
            let member = disk_registry.members.get(&worker.disk.id);
            worker.state == WorkerState::CutOff
                || member.is_some_and(|it| it.has_failed() && it.is_unreachable)
        };
        // If most cannot be called, the fault is hardly theirs.
        let unreachable = match 2 * workers.iter().filter(is_cut_off).count() > workers.len() {
            true => WorkerState::Silent,
            false => WorkerState::CutOff,
        };
        for worker in &mut workers {
            let Some(member) = disk_registry.members.get(&worker.disk.id) else { continue };
            (worker.stored_files, worker.stored_bytes) = (member.files, member.bytes);
            if worker.state == WorkerState::Active {
                worker.state = member.state(unreachable);
            }
        }
        drop(disk_registry);
        let known = self.0.catalog.manifest_store().last_read();
        roster.update(workers, |worker| known.has_retired(worker), chrono::Utc::now())
    }

    /// The names of the workers that have gone without a drain, and are neither back nor retired.
    /// Of the time before this coordinator started, it knows only those that the catalog still counts on.
    pub fn lost_workers(&self) -> BTreeSet<String> {
        let (known, mut lost) =
            (self.0.catalog.manifest_store().last_read(), self.0.driver.lost_workers());
        let disk_registry = self.0.disk_registry.borrow();
        let unseen = known
            .disks
            .iter()
            .filter(|(disk, it)| !it.is_given_up && !disk_registry.members.contains_key(disk));
        let replicas = disk_registry.replica_set.replicas();
        let replicas = replicas.filter(|it| !disk_registry.members.contains_key(&it.disk));
        let counted_on =
            unseen.map(|(_, it)| &*it.holder.name).chain(replicas.map(|it| &*it.worker));
        let absent = counted_on.filter(|it| !disk_registry.has_seen(it) && !self.is_removed(it));
        lost.extend(absent.map(str::to_owned));
        lost.retain(|it| !known.has_retired(it));
        lost
    }

    /// Whether what is on the disk has been compared with the catalog.
    pub fn has_heard_of(&self, disk: Mount) -> bool {
        self.0
            .disk_registry
            .borrow()
            .members
            .get(&disk.id)
            .is_some_and(|it| it.run == disk.run && it.has_joined())
    }

    /// Waits until `ready`, for no longer than `patience`. Says whether it is.
    pub(super) async fn await_disk_registry(
        &self,
        patience: Duration,
        ready: impl FnMut(&DiskRegistry) -> bool,
    ) -> bool {
        let mut disk_registry = self.0.disk_registry.subscribe();
        clock::timeout(patience, async { disk_registry.wait_for(ready).await.is_ok() }).await
            == Some(true)
    }
}
