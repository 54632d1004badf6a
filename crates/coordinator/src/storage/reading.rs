//! Gives a query the files of its stored tables, as of one revision.
//!
//! All queries share one snapshot of a table until it changes. A snapshot is pinned for as long as
//! anything in this process holds it. So no query has to be told to let go, however it ends.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use chrono::{DateTime, Utc};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::MutexGuard;
use pivotwell_catalog::{Manifest, Manifests, Table, is_uncommitted};
use pivotwell_protocol::{
    DiskId, Error, File, FileId, Holder, Result, SqlState, Stored, WriteId, count_zones,
};
use pivotwell_replication::{Placement, copies_when_kept};
use pivotwell_scheduler::Location;
use pivotwell_snapshot::{FileEntry, FileSource, SnapshotName, StoredTable, TableSnapshot};
use pivotwell_sql::tables::{FileCounts, StoredFiles};

use super::Storage;
use super::disk_registry::{DiskRegistry, Member};
use crate::driver::{FileDirectory, FurtherHolders};

const FOR_ANY_DISK: Duration = Duration::from_secs(45);

#[derive(Default)]
pub(super) struct Snapshots {
    /// By table, each with the revision of its manifest.
    latest: HashMap<i64, (u64, Arc<Pin>)>,
    /// Each with its table and its revision.
    pins: Vec<(i64, u64, Weak<Pin>)>,
    /// The revisions as of which backups read all tables.
    backups: Vec<Weak<u64>>,
}

struct Pin {
    storage: Storage,
    /// Its manifest's. Seeded samples go by it, so it does not follow a renaming.
    table_name: String,
}

impl StoredTable for Pin {
    fn namer(&self) -> Box<dyn FnMut(&FileEntry) -> File + '_> {
        let mut listed = self.storage.listed_holders();
        Box::new(move |entry| {
            file_of(&self.table_name, entry, entry.stored_id().map(&mut listed).unwrap_or_default())
        })
    }
}

impl FileDirectory for Storage {
    fn locate(&self, files: Vec<FileId>) -> BoxFuture<'_, Vec<(FileId, Location)>> {
        self.ask_disks_for(files).boxed()
    }

    fn writable(&self) -> Vec<Arc<Holder>> {
        self.0.disk_registry.borrow().writable()
    }

    fn further_holders(&self) -> FurtherHolders<'_> {
        let manifests = self.0.catalog.manifest_store().last_read();
        Box::new(move |file| {
            let listed = manifests.files.get(file.id).map_or(&[][..], |it| it.holders());
            let unknown =
                listed.iter().filter(|&&disk| file.holders.iter().all(|it| it.disk != disk));
            let serving = unknown.filter_map(|disk| {
                let disk_registry = self.0.disk_registry.borrow();
                Some(disk_registry.members.get(disk).filter(|it| it.serves())?.holder.clone())
            });
            serving.collect()
        })
    }

    fn attach(&self, snapshot: &mut TableSnapshot) -> Result<()> {
        let catalog = &self.0.catalog;
        let (table, revision) = match snapshot.name().clone() {
            SnapshotName::Inline => return Ok(()),
            SnapshotName::Listed { digest } => {
                return snapshot.attach(catalog.listing(digest)?, None);
            }
            SnapshotName::Stored { table, revision, .. }
            | SnapshotName::Past { table, revision, .. } => (table, revision),
        };
        catalog.refresh()?;
        let manifest = catalog.manifests()?.tables.get(&table).cloned().unwrap_or_default();
        let pin = self.add_pin(&mut self.0.snapshots.lock(), table, &manifest, revision);
        let store = catalog.manifest_store();
        let files = match snapshot.name() {
            SnapshotName::Past { seen, .. } => {
                store.past_files_again(table, &manifest, [revision, *seen])?
            }
            SnapshotName::Stored { own, .. } => {
                store.files_as_of(table, &manifest, revision)?.apply(&[], own.to_vec())
            }
            SnapshotName::Inline | SnapshotName::Listed { .. } => return Ok(()),
        };
        snapshot.attach(files, Some(pin))
    }
}

impl StoredFiles for Storage {
    fn pin(&self, tables: Vec<Arc<Table>>) -> BoxFuture<'_, Result<Vec<TableSnapshot>>> {
        async move {
            self.await_disks().await?;
            self.blocking(move |storage| storage.snapshots_of(&tables)).await
        }
        .boxed()
    }

    fn pin_past(
        &self,
        table: i64,
        revision: u64,
        time: DateTime<Utc>,
    ) -> BoxFuture<'_, Result<Option<TableSnapshot>>> {
        async move {
            self.await_disks().await?;
            self.blocking(move |storage| storage.past_snapshot(table, revision, time)).await
        }
        .boxed()
    }

    fn check(&self) -> BoxFuture<'_, Result<()>> {
        self.await_disks().boxed()
    }

    fn count(&self, table: &Table) -> Result<FileCounts> {
        let manifests = self.0.catalog.manifests()?;
        // The transaction that asks may have brought it back.
        let manifest = manifests
            .tables
            .get(&table.id)
            .map_or_else(|| manifest_of(&manifests, table), |it| Ok(it))?;
        let relation = self.0.catalog.directory()?.entry_of(table).map(|it| it.id);
        let versions = manifests.tables.iter().filter(|(id, it)| {
            **id == table.id || relation.is_some() && it.retained.relation == relation
        });
        let (ids, versions): (Vec<i64>, Vec<_>) = versions.unzip();
        let retained = versions.into_iter().flat_map(|it| manifests.retained_files(it));
        Ok(FileCounts {
            retained_since: self.0.catalog.manifest_store().retained_since(&manifests, &ids)?,
            retained_bytes: Some(retained.map(|(_, file)| file.size()).sum()),
            files: manifest.files.summary().files,
            copies: Some(manifest.layout.copies as u64),
            bytes: Some(manifest.files.summary().size),
            unsorted_rows: (!manifest.layout.clustering.columns.is_empty())
                .then(|| manifest.unsorted_rows()),
            ..FileCounts::default()
        })
    }

    fn under_replicated(&self) -> Result<BTreeMap<String, u64>> {
        let members = self.record_disks()?;
        if members.values().any(|member| !member.serves()) {
            self.list_open_writes()?;
        }
        Ok(self.count_short(&members, &*self.0.catalog.manifests()?))
    }
}

impl Storage {
    /// Of all tables. While the catalog is away, it goes by the files that were last read there.
    pub fn files_under_replicated(&self) -> u64 {
        if let Ok(counts) = self.under_replicated() {
            return counts.values().sum();
        }
        let members = self.0.disk_registry.borrow().members.clone();
        let known = self.0.catalog.manifest_store().last_read();
        // A disk that has gone since may have a file that was committed after that reading.
        let is_in_doubt = known.revision < self.0.catalog.revision()
            && members.values().any(|it| it.changes > it.changes_recorded);
        self.count_short(&members, &known).values().sum::<u64>().max(is_in_doubt.into())
    }

    fn count_short(
        &self,
        members: &BTreeMap<DiskId, Member>,
        manifests: &Manifests,
    ) -> BTreeMap<String, u64> {
        let zones = {
            let disk_registry = self.0.disk_registry.borrow();
            let writable = count_zones(disk_registry.writable().iter().map(Arc::as_ref));
            writable.max(disk_registry.zones_needed)
        };
        let has_zones = members.values().any(|member| member.holder.zone.is_some());
        let (tables, mut counts) = (self.0.catalog.tables(), BTreeMap::new());
        // A manifest keeps the name that its table had first.
        let names: HashMap<_, _> = tables.iter().map(|it| (it.id, &it.definition.name)).collect();
        let staying_workers = manifests.staying_workers();
        for (&Placement { copies, ref holders }, group) in manifests.files.groups() {
            let holders = holders.iter().filter_map(|disk| members.get(disk));
            let serving = holders.filter(|it| it.serves()).map(|it| &*it.holder);
            let left = serving.clone().count();
            let is_short_of = |copies: usize| {
                left < copies || has_zones && count_zones(serving.clone()) < zones.min(copies)
            };
            if !is_short_of(copies) {
                continue;
            }
            for (table, is_replaced, files) in group.counts() {
                let Some(manifest) = manifests.tables.get(&table) else { continue };
                // A table that has lost a file can be dropped, and must then stop counting.
                if !is_replaced && manifest.dropped.is_none()
                    || left > 0 && is_short_of(copies_when_kept(copies, staying_workers))
                {
                    let name = names.get(&table).copied().unwrap_or(&manifest.name);
                    *counts.entry(name.clone()).or_default() += files;
                }
            }
        }
        counts
    }

    /// Returns once enough disks have spoken for the catalog to be believed.
    pub(super) async fn await_disks(&self) -> Result<()> {
        if self.0.driver.file_locations.reporting_since().is_none() {
            // Its epoch may have been closed, and nothing must be begun in that one.
            self.blocking(Self::report).await?;
        }
        let any =
            |disk_registry: &DiskRegistry| disk_registry.members.values().any(Member::is_heard);
        if !self.await_disk_registry(FOR_ANY_DISK, any).await {
            let message = format!("no worker has joined in {} s", FOR_ANY_DISK.as_secs());
            return Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
                .with_hint("Start a worker, and look at system.workers."));
        }
        self.await_catalog().await
    }

    fn snapshots_of(&self, tables: &[Arc<Table>]) -> Result<Vec<TableSnapshot>> {
        let (mut snapshots, manifests) = self.lock_snapshots()?;
        let pinned = tables.iter().map(|table| {
            let manifest = manifest_of(&manifests, table)?;
            let revision = manifest.changed;
            let shared = snapshots.latest.remove(&table.id).filter(|(of, _)| *of == revision);
            let pin = shared.map_or_else(
                || self.add_pin(&mut snapshots, table.id, manifest, revision),
                |(_, pin)| pin,
            );
            snapshots.latest.insert(table.id, (revision, pin.clone()));
            let name = SnapshotName::Stored { table: table.id, revision, own: Arc::default() };
            let fields = manifest.layout.fields.by_zone_key(&table.definition.schema);
            Ok(TableSnapshot::stored(name, manifest.files.clone(), fields, pin))
        });
        pinned.collect()
    }

    /// Its pin is older than the horizon that this coordinator has reported. So the pin is reported first, and
    /// the version is looked up after that: either it is gone by then, or the keeper knows of the pin.
    fn past_snapshot(
        &self,
        table: i64,
        revision: u64,
        time: DateTime<Utc>,
    ) -> Result<Option<TableSnapshot>> {
        let (catalog, (mut snapshots, manifests)) = (&self.0.catalog, self.lock_snapshots()?);
        let Some(manifest) = manifests.tables.get(&table) else { return Ok(None) };
        let pin = self.add_pin(&mut snapshots, table, manifest, revision);
        drop(snapshots);
        self.report().and_then(|()| catalog.refresh())?;
        Ok(catalog.past_files(table, &*catalog.manifests()?, time)?.map(
            |(files, [revision, seen])| {
                TableSnapshot::stored(
                    SnapshotName::Past { table, revision, seen },
                    files,
                    Default::default(),
                    pin,
                )
            },
        ))
    }

    /// The manifests are taken under the lock, so that none is pinned that is older than a horizon
    /// which has been reported.
    fn lock_snapshots(&self) -> Result<(MutexGuard<'_, Snapshots>, Arc<Manifests>)> {
        self.0.catalog.manifests()?;
        Ok((self.0.snapshots.lock(), self.0.catalog.manifest_store().last_read()))
    }

    fn add_pin(&self, to: &mut Snapshots, table: i64, of: &Manifest, revision: u64) -> Arc<Pin> {
        let pin = Arc::new(Pin { storage: self.clone(), table_name: of.name.clone() });
        to.pins.push((table, revision, Arc::downgrade(&pin)));
        pin
    }

    /// No file that a table has from now on is deleted, for as long as the result is held.
    pub async fn keep_all_files(&self) -> Result<Arc<u64>> {
        if self.0.driver.file_locations.reporting_since().is_none() {
            self.blocking(Self::report).await?;
        }
        let keeping = self.blocking(|storage| {
            let (mut snapshots, manifests) = storage.lock_snapshots()?;
            let revision = Arc::new(manifests.revision);
            snapshots.backups.push(Arc::downgrade(&revision));
            Ok(revision)
        });
        keeping.await
    }

    /// The revision before which nothing will be pinned, and the tables that are read as of an
    /// earlier one.
    pub(super) fn pins(&self) -> Result<(u64, BTreeMap<i64, u64>)> {
        let (mut snapshots, manifests) = self.lock_snapshots()?;
        let changed = |table: &i64| manifests.tables.get(table).map(|manifest| manifest.changed);
        snapshots.latest.retain(|table, (revision, _)| changed(table) == Some(*revision));
        snapshots.pins.retain(|(.., pin)| pin.strong_count() > 0);
        let mut pinned = BTreeMap::new();
        for &(table, revision, _) in snapshots.pins.iter().filter(|it| changed(&it.0) != Some(it.1))
        {
            let oldest = pinned.entry(table).or_insert(revision);
            *oldest = revision.min(*oldest);
        }
        for (table, added) in self.commits_of_open_writes(&manifests) {
            pinned.entry(table).and_modify(|it| *it = added.min(*it)).or_insert(added);
        }
        snapshots.backups.retain(|it| it.strong_count() > 0);
        let backups = snapshots.backups.iter().filter_map(Weak::upgrade);
        Ok((backups.fold(manifests.revision, |oldest, it| oldest.min(*it)), pinned))
    }

    /// The tables that have files of open writes, each with the revision that added the first. A query
    /// that outlives its transaction keeps that one's writes open, and has no other pin on their files.
    fn commits_of_open_writes(&self, manifests: &Manifests) -> Vec<(i64, u64)> {
        let open: BTreeSet<_> = {
            let writes = self.0.writes.lock();
            writes.open.keys().map(|&number| WriteId { epoch: writes.epoch, number }).collect()
        };
        let commits = open.into_iter().filter_map(|write| {
            manifests.files.written_by(write).find(|file| !is_uncommitted(file.table))
        });
        commits.map(|file| (file.table, file.entry.added)).collect()
    }

    /// Gives those of each file as the catalog was last read, those that serve first. A task names hundreds
    /// of files, most of which lie where the one before does.
    pub(super) fn listed_holders(&self) -> impl FnMut(FileId) -> Vec<Arc<Holder>> {
        let manifests = self.0.catalog.manifest_store().last_read();
        let (mut disks, mut holders) = (Vec::new(), Vec::new());
        move |id| {
            let Some(file) = manifests.files.get(id) else { return Vec::new() };
            if disks != file.holders() {
                let disk_registry = self.0.disk_registry.borrow();
                file.holders().clone_into(&mut disks);
                holders = holders_of(&disks, &manifests, &disk_registry);
                holders.sort_by_key(|holder| !disk_registry.serves(holder.disk));
            }
            holders.clone()
        }
    }
}

pub(super) fn manifest_of<'a>(manifests: &'a Manifests, table: &Table) -> Result<&'a Manifest> {
    let manifest = manifests.tables.get(&table.id).filter(|it| it.dropped.is_none());
    manifest.map(Arc::as_ref).ok_or_else(|| {
        let message =
            format!("table \"{}\" was dropped as this statement began", table.definition.name);
        Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run the statement again.")
    })
}

pub(super) fn holders_of(
    disks: &[DiskId],
    all: &Manifests,
    disk_registry: &DiskRegistry,
) -> Vec<Arc<Holder>> {
    let holder = |&disk: &DiskId| match (disk_registry.members.get(&disk), all.disks.get(&disk)) {
        (Some(member), _) => member.holder.clone(),
        (None, Some(known)) => known.holder.clone(),
        (None, None) => {
            Arc::new(Holder { disk, name: format!("disk {disk}"), ..Holder::default() })
        }
    };
    disks.iter().map(holder).collect()
}

/// What a worker needs to read a file from these holders. `None` if no manifest has it.
pub(super) fn file_on(id: FileId, holders: Vec<Arc<Holder>>, all: &Manifests) -> Option<File> {
    let file = all.files.get(id)?;
    Some(file_of(&all.tables.get(&file.table)?.name, &file.entry, holders))
}

fn file_of(table: &str, FileEntry { record, .. }: &FileEntry, holders: Vec<Arc<Holder>>) -> File {
    match record.source {
        FileSource::Listed(ref file) => File::clone(file),
        FileSource::Stored { id, checksum } => {
            let row_numbers = record.row_numbers.runs().to_vec();
            let stored = Some(Stored { id, checksum, holders, row_numbers });
            File { location: id.location(table), size: record.size, stored, ..File::default() }
        }
    }
}
