//! The catalog's own maintenance, and what an administrator can ask for.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use pivotwell_catalog::{Actor, LEASE, Manifests, is_uncommitted};
use pivotwell_protocol::{
    Bytes, CommitId, DiskId, EpochId, Error, FileId, FileReply, FileRequest, Health, Inventory,
    InventoryScope, Result, SqlState,
};
use pivotwell_replication::{Epochs, Fate, ReplicaSet};

use super::Storage;

/// After this long without a report, a coordinator's writes are given up and its pins lapse.
const SILENT_COORDINATOR: Duration = Duration::from_secs(10);
/// From the end of a coordinator's silence until the files that it held are off the disks.
const FOR_DELETING: Duration = Duration::from_secs(6);
/// Commits wait for one purge, and queries for its being read back. So a large table goes in many.
const FILES_A_PURGE: usize = 1024;
/// So that a large table which has been dropped holds up no repair.
const MOST_PURGED_A_ROUND: usize = 16 * FILES_A_PURGE;
/// Of a disk's room for tables, their earlier versions leave so much free.
const RESERVE_PERCENT: u64 = 10;

impl Storage {
    /// The keeper first forgets the files that nothing needs any more, which makes them orphans.
    /// Returns the manifests after that.
    pub(super) fn prepare_round(&self, keeper: bool) -> Result<Arc<Manifests>> {
        let catalog = &self.0.catalog;
        catalog.refresh()?;
        let (manifests, own) = (catalog.manifests()?, self.epoch());
        if !keeper
            || !self.0.disk_registry.borrow().members.values().any(|member| member.reconciled)
        {
            return Ok(manifests);
        }
        // A table shows here no later than its manifest does.
        catalog.refresh()?;
        let named: BTreeSet<_> = catalog.tables().iter().map(|table| table.id).collect();
        if manifests.tables.iter().any(|(id, it)| it.dropped.is_none() && !named.contains(id)) {
            catalog.note_dropped(own)?;
            self.report()?;
        }
        // Whoever reads a version has reported a pin before that was forgotten. So the epochs are read after
        // the manifests that say which versions are.
        let (earlier, epochs, manifests) =
            (catalog.manifests()?, catalog.epochs()?, catalog.manifests()?);
        let mut in_transit = self.0.in_transit.lock();
        in_transit.catch_up(catalog)?;
        // The replicas must first know which backups are still kept.
        let knows_backups = catalog.late_commit_wanted().is_none();
        let (mut ended, mut may_purge) = (Vec::new(), MOST_PURGED_A_ROUND);
        for (&table, manifest) in &manifests.tables {
            if is_uncommitted(table)
                && let Some(first) = manifest.files.iter().find_map(|entry| entry.stored_id())
            {
                ended.extend((epochs.fate(first) != Fate::Wait).then_some(first.write));
                continue;
            }
            let oldest_read =
                epochs.oldest_read(table).min(in_transit.oldest_read(table)).min(earlier.revision);
            let retained_from = earlier.tables.get(&table).and_then(|it| it.retained.oldest_ended);
            let purge = |files: &[_]| catalog.manifest_store().purge(table, oldest_read, files);
            if manifest.is_empty()
                && retained_from.is_none()
                && manifest.dropped.is_some_and(|at| at <= oldest_read)
            {
                purge(&[])?;
            } else if knows_backups {
                let spent = Vec::from_iter(
                    manifests.spent_files(manifest, oldest_read, retained_from).take(may_purge),
                );
                may_purge -= spent.len();
                for some in spent.chunks(FILES_A_PURGE) {
                    purge(some).and_then(|()| catalog.manifests())?;
                }
            }
        }
        if may_purge == 0 {
            self.0.round_wanted.notify_one();
        }
        if !ended.is_empty() {
            catalog.manifest_store().release(&ended)?;
        }
        catalog.manifests()
    }

    /// What the earlier versions of tables may take of each disk that has answered: all that the tables leave,
    /// less a reserve for the writes to come.
    pub fn room_for_versions(&self, manifests: &Manifests) -> BTreeMap<DiskId, Bytes> {
        self.room_beside_tables(manifests, RESERVE_PERCENT)
    }

    /// How much more all disks could store if no table had an earlier version.
    pub fn room_without_versions(&self, manifests: &Manifests) -> Bytes {
        self.room_beside_tables(manifests, 0).into_values().sum()
    }

    fn room_beside_tables(
        &self,
        manifests: &Manifests,
        reserve_percent: u64,
    ) -> BTreeMap<DiskId, Bytes> {
        let dropped = manifests
            .tables
            .iter()
            .filter(|(id, it)| it.dropped.is_some() && !is_uncommitted(**id));
        let in_use = manifests.files.in_use(dropped.map(|(id, _)| *id));
        let disk_registry = self.0.disk_registry.borrow();
        let rooms = disk_registry.members.iter().filter(|(_, it)| it.serves()).filter_map(
            |(disk, member)| {
                let capacity = member.room?.0 + manifests.files.listed_on(*disk).bytes.0;
                let taken =
                    in_use.get(disk).map_or(0, |it| it.bytes.0) + capacity / 100 * reserve_percent;
                Some((*disk, Bytes(capacity.saturating_sub(taken))))
            },
        );
        rooms.collect()
    }

    /// How much more all disks can store, as they last said.
    pub fn room(&self) -> Bytes {
        self.0.disk_registry.borrow().members.values().filter_map(|it| it.room).sum()
    }

    /// Every coordinator times the others' silences, by its own clock, and the keeper ends them.
    pub(super) fn give_up_silent_coordinators(&self) -> Result<()> {
        let (catalog, own) = (&self.0.catalog, self.epoch());
        let others = catalog.signs_of_life()?.into_iter().filter(|it| it.epoch != own);
        let mut seen = self.0.signs_of_life.lock();
        *seen = others.map(|it| (it, seen.get(&it).copied().unwrap_or(Instant::now()))).collect();
        // While the database is away nobody can report, and that is held against nobody.
        let Some(listening_since) = self.0.driver.file_locations.reporting_since() else {
            return Ok(());
        };
        let silences =
            seen.iter().map(|(sign, since)| (*sign, listening_since.max(*since).elapsed()));
        if silences.clone().any(|(_, silence)| silence > LEASE / 2) {
            *self.0.last_silence.lock() = Some(Instant::now());
        }
        let lapsed = Vec::from_iter(silences.filter(|(_, silence)| *silence > LEASE));
        if lapsed.is_empty() || !self.is_keeper() {
            return Ok(());
        }
        // One that has been started again is not paused, and until it is given up no file can go.
        let succeeded = catalog.succeeded_epochs()?;
        let silent = lapsed.into_iter().filter_map(|(sign, silence)| {
            (silence > SILENT_COORDINATOR || succeeded.contains(&sign.epoch)).then_some(sign)
        });
        match Vec::from_iter(silent) {
            silent if silent.is_empty() => Ok(()),
            silent => catalog.close_silent_epochs(&silent),
        }
    }

    /// No replaced file is deleted while a coordinator is silent. If one is, or just was, this waits
    /// until those files should be gone, and returns true.
    pub async fn await_held_files(&self) -> bool {
        let is_held = || self.0.last_silence.lock().is_some_and(|it| it.elapsed() < FOR_DELETING);
        let (mut was_held, began) = (false, Instant::now());
        // One that has only just stopped is not yet known to be silent.
        let is_unheard = || self.0.signs_of_life.lock().values().any(|since| *since < began);
        while (is_held() || is_unheard()) && began.elapsed() < SILENT_COORDINATOR + FOR_DELETING {
            was_held |= is_held();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        was_held
    }

    /// For a round that is about to delete `strays`. A coordinator that was taken for dead may live, and
    /// commit some of them to another copy of the database. So this commits first, and returns that
    /// commit, which a quorum must have before any file goes. Such files stay while no quorum serves,
    /// and while more of them keep coming, which shows that their coordinator lives.
    pub(super) fn fence_writers(
        &self,
        strays: &mut Vec<(DiskId, FileId)>,
        epochs: &Epochs,
        manifests: &Manifests,
        set: &ReplicaSet,
    ) -> Result<Option<CommitId>> {
        let was_given_up = |file: FileId| {
            let (write, activity) = (file.write, || &epochs.0[&file.write.epoch].activity);
            epochs.fate(file) == Fate::Delete
                && (write.number >= activity().next_write
                    || activity().open.contains(&write.number))
        };
        let held = manifests.tables.iter().filter(|(id, _)| is_uncommitted(**id));
        let held = held.flat_map(|(_, it)| it.files.iter()).filter_map(|entry| entry.stored_id());
        let writing = self.epochs_with_new_files(strays.iter().map(|it| it.1).chain(held));
        let has_quorum = self.0.disk_registry.borrow().serves_a_quorum(set);
        strays.retain(|&(_, it)| {
            !was_given_up(it) || has_quorum && !writing.contains(&it.write.epoch)
        });
        let given_up = strays.iter().filter(|(_, file)| was_given_up(*file));
        match BTreeSet::from_iter(given_up.map(|(_, file)| file.write.epoch)) {
            closed if closed.is_empty() => Ok(None),
            closed => {
                self.0.catalog.commit_closures(&closed).map(|()| self.0.catalog.last_commit())
            }
        }
    }

    /// Those of which one of these `uncommitted` files has only lately been found.
    fn epochs_with_new_files(&self, uncommitted: impl Iterator<Item = FileId>) -> HashSet<EpochId> {
        let mut found = self.0.uncommitted_files.lock();
        *found =
            uncommitted.map(|it| (it, found.get(&it).copied().unwrap_or(Instant::now()))).collect();
        let new = found.iter().filter(|(_, at)| at.elapsed() < SILENT_COORDINATOR);
        new.map(|(file, _)| file.write.epoch).collect()
    }

    /// The checks before [`Self::set_retiring`]. Says whether it has given up the worker's replica, after
    /// which it is too late to cancel.
    pub async fn prepare_retiring(
        &self,
        worker: String,
        retiring: bool,
        by: Actor,
    ) -> Result<bool> {
        let checking = self.blocking(move |storage| {
            storage.0.catalog.refresh()?;
            storage.check_is_worker(&worker)?;
            if !retiring {
                return Ok(false);
            }
            storage.check_can_do_without(&worker)?;
            storage.0.catalog.directory()?.principal(&by)?.require_admin("retire a worker")?;
            storage.give_up_replica(&worker)
        });
        checking.await
    }

    /// From now on the worker is given no copies, and those that it has move to the others. Or else
    /// it takes its share again.
    pub async fn set_retiring(&self, worker: String, retiring: bool, by: Actor) -> Result<()> {
        self.blocking(move |storage| {
            let catalog = &storage.0.catalog;
            catalog.refresh()?;
            if retiring {
                storage.check_can_do_without(&worker)?;
            }
            catalog.set_retiring(&worker, retiring, &by)?;
            // What `system.workers` shows rests on the manifests as they were last read.
            drop(catalog.manifests());
            storage.0.disk_registry.send_modify(|disk_registry| {
                for member in
                    disk_registry.members.values_mut().filter(|it| it.holder.name == worker)
                {
                    // It is not retired before a round has counted what it holds.
                    (member.retiring, member.is_needed) = (retiring, true);
                }
            });
            storage.0.round_wanted.notify_one();
            Ok(())
        })
        .await?;
        self.confirm_changes().await
    }

    /// The catalog forgets a disk that is gone and holds no file, though its worker may still be a replica.
    fn check_is_worker(&self, name: &str) -> Result<()> {
        let is_known = self.0.catalog.manifests()?.disks.values().any(|it| it.holder.name == name)
            || self.0.catalog.replica_set()?.replicas().any(|it| it.worker == name)
            || self.0.catalog.is_former_worker(name)?
            || self.0.disk_registry.borrow().members.values().any(|it| it.holder.name == name);
        is_known.then_some(()).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_OBJECT, format!("there is no worker \"{name}\""))
                .with_hint("SELECT name FROM system.workers lists the workers.")
        })
    }

    fn check_can_do_without(&self, worker: &str) -> Result<()> {
        let manifests = self.0.catalog.manifests()?;
        let staying =
            self.0.disk_registry.borrow().writable().iter().filter(|it| it.name != worker).count();
        let copies = |id| manifests.tables.get(&id).map_or(0, |manifest| manifest.layout.copies);
        let Some(table) = self.0.catalog.tables().into_iter().find(|it| copies(it.id) > staying)
        else {
            return Ok(());
        };
        let (name, copies) = (&table.definition.name, copies(table.id));
        let message =
            format!("too few workers would be left for the {copies} copies of \"{name}\"");
        Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, message).with_hint("Add a worker first."))
    }

    /// The tables that have files which no live worker has a copy of, with the number of those.
    pub async fn incomplete_tables(&self) -> Result<BTreeMap<String, usize>> {
        let manifests = self.blocking(|storage| storage.0.catalog.manifests()).await?;
        let members = self.0.disk_registry.borrow().members.clone();
        let asking = members.values().filter(|member| member.live).map(|member| {
            let request = FileRequest::Inventory { fence: false, scope: InventoryScope::All };
            self.0.workers.ask(&member.holder, request)
        });
        let mut found = HashSet::new();
        for answer in join_all(asking).await {
            if let Ok(FileReply::Inventory(Inventory { copies, .. })) = answer {
                found.extend(copies.iter().filter(|it| it.2 != Health::Damaged).map(|it| it.0));
            }
        }
        let tables = self.0.catalog.tables().into_iter().filter_map(|table| {
            let files = manifests.tables.get(&table.id)?.files.iter();
            let missing =
                files.filter_map(|it| it.stored_id()).filter(|id| !found.contains(id)).count();
            (missing > 0).then(|| (table.definition.name.clone(), missing))
        });
        Ok(tables.collect())
    }
}
