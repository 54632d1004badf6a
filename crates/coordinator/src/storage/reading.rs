//! Gives a query the files of its stored tables, as of one revision.
//!
//! A listing is pinned for as long as anything in this process holds one of its files. So no query
//! has to be told to let go, however it ends.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pivotwell_catalog::{Entry, Manifest, Manifests, Table, is_uncommitted};
use pivotwell_planner::query::ListedFile;
use pivotwell_protocol::{
    DiskId, Error, File, Holder, Result, SqlState, Stored, WriteId, count_zones,
};
use pivotwell_sql::tables::{FileCounts, StoredFiles, runs};

use super::Storage;
use super::disk_registry::{DiskRegistry, Member};

const FOR_ANY_DISK: Duration = Duration::from_secs(45);

#[derive(Default)]
pub(super) struct Listings {
    /// By table.
    latest: HashMap<i64, (Version, Arc<Vec<ListedFile>>)>,
    pins: Vec<Pin>,
}

/// The manifest's revision and the disk registry's version.
type Version = (u64, u64);

struct Pin {
    table: i64,
    revision: u64,
    files: Vec<Weak<File>>,
}

impl StoredFiles for Storage {
    fn pin(&self, tables: Vec<Arc<Table>>) -> BoxFuture<'_, Result<Vec<Arc<Vec<ListedFile>>>>> {
        async move {
            self.await_disks().await?;
            self.blocking(move |storage| storage.list(&tables)).await
        }
        .boxed()
    }

    fn check(&self) -> BoxFuture<'_, Result<()>> {
        self.await_disks().boxed()
    }

    fn count(&self, table: &Table) -> Result<FileCounts> {
        let manifests = self.0.catalog.manifests()?;
        let manifest = manifest_of(&manifests, table)?;
        Ok(FileCounts {
            files: manifest.files().count() as u64,
            copies: Some(manifest.layout.copies as u64),
            bytes: Some(manifest.files().map(|entry| entry.description.size).sum()),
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
        let known = self.0.catalog.last_manifests();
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
        let (mut counts, staying_workers) = (BTreeMap::new(), manifests.staying_workers());
        for manifest in manifests.tables.values() {
            let is_short = |entry: &&Entry| {
                let copies = manifest.copies_of(entry, staying_workers);
                let holders = entry.holders.iter().filter_map(|disk| members.get(disk));
                let serving = holders.filter(|it| it.serves()).map(|it| &*it.holder);
                match serving.clone().count() {
                    // A table that has lost a file can be dropped, and must then stop counting.
                    0 => entry.replaced.or(manifest.dropped).is_none(),
                    left => left < copies || has_zones && count_zones(serving) < zones.min(copies),
                }
            };
            let short = manifest.entries().filter(is_short).count() as u64;
            if short > 0 {
                *counts.entry(manifest.name.clone()).or_default() += short;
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

    fn list(&self, tables: &[Arc<Table>]) -> Result<Vec<Arc<Vec<ListedFile>>>> {
        let mut listings = self.0.listings.lock();
        let manifests = self.0.catalog.manifests()?;
        let listed = tables.iter().map(|table| {
            let (manifest, disk_registry) =
                (manifest_of(&manifests, table)?, self.0.disk_registry.borrow());
            let version = (manifest.changed, disk_registry.version);
            if let Some((_, files)) = listings.latest.get(&table.id).filter(|it| it.0 == version) {
                return Ok(files.clone());
            }
            let files =
                Arc::new(list(&table.definition.name, manifest, &manifests, &disk_registry));
            let held = files.iter().map(|listed| Arc::downgrade(&listed.file)).collect();
            listings.pins.push(Pin { table: table.id, revision: manifest.changed, files: held });
            listings.latest.insert(table.id, (version, files.clone()));
            Ok(files)
        });
        listed.collect()
    }

    /// The revision before which nothing will be listed, and the tables that are read as of an
    /// earlier one.
    pub(super) fn pins(&self) -> Result<(u64, BTreeMap<i64, u64>)> {
        let mut listings = self.0.listings.lock();
        let manifests = self.0.catalog.manifests()?;
        let changed = |table: &i64| manifests.tables.get(table).map(|manifest| manifest.changed);
        listings.latest.retain(|table, (version, _)| changed(table) == Some(version.0));
        listings.pins.retain(|pin| pin.files.iter().any(|file| file.strong_count() > 0));
        let mut pinned = BTreeMap::new();
        for pin in listings.pins.iter().rev().filter(|it| changed(&it.table) != Some(it.revision)) {
            pinned.insert(pin.table, pin.revision);
        }
        for (table, added) in self.commits_of_open_writes(&manifests) {
            pinned.entry(table).and_modify(|it| *it = added.min(*it)).or_insert(added);
        }
        Ok((manifests.revision, pinned))
    }

    /// The tables that have files of open writes, each with the revision that added the first. A query
    /// that outlives its transaction keeps that one's writes open, and has no other pin on their files.
    fn commits_of_open_writes(&self, manifests: &Manifests) -> Vec<(i64, u64)> {
        let open: BTreeSet<_> = {
            let writes = self.0.writes.lock();
            writes.open.keys().map(|&number| WriteId { epoch: writes.epoch, number }).collect()
        };
        let tables =
            manifests.tables.iter().filter(|it| !open.is_empty() && !is_uncommitted(*it.0));
        let commits = tables.filter_map(|(&table, manifest)| {
            Some((table, manifest.entries().find(|entry| open.contains(&entry.id.write))?.added))
        });
        commits.collect()
    }

    /// Has running queries told of each file whose holders have changed since it was `pinned`.
    pub(super) fn publish_moves(&self, pinned: &BTreeMap<i64, u64>) -> Result<()> {
        let (manifests, mut moved) = (self.0.catalog.manifests()?, HashMap::new());
        let disk_registry = self.0.disk_registry.borrow();
        for (table, &revision) in pinned {
            let entries = manifests.tables.get(table).into_iter().flat_map(|it| it.entries());
            let changed = entries.filter(|entry| entry.changed > revision);
            moved.extend(
                changed.map(|entry| (entry.id, holders_of(entry, &manifests, &disk_registry))),
            );
        }
        self.0.driver.file_locations.replace(moved);
        Ok(())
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

/// Each file's first holder is the one that is to scan it: of those that serve, the one that has
/// been given least of this table.
fn list(
    table: &str,
    manifest: &Manifest,
    all: &Manifests,
    disk_registry: &DiskRegistry,
) -> Vec<ListedFile> {
    let mut given = HashMap::<DiskId, u64>::new();
    let row_groups: usize = manifest.files().map(|it| it.description.row_groups.len()).sum();
    let in_runs = row_groups > runs::MOST_SINGLE_ROW_GROUPS;
    let listed = manifest.numbered_files().map(|(entry, numbers)| {
        let mut file = file_of(table, entry, all, disk_registry);
        if let Some(Stored { holders, row_numbers, .. }) = &mut file.stored {
            *row_numbers = numbers;
            holders
                .sort_by_key(|it| (!disk_registry.serves(it.disk), given.get(&it.disk).copied()));
            if let Some(first) = holders.first() {
                *given.entry(first.disk).or_default() += file.size.0;
            }
        }
        let (row_groups, zones) = match &entry.description {
            it if in_runs => (runs::sizes(&it.row_groups), runs::zones(&it.zones)),
            it => (it.row_groups.clone(), it.zones.clone()),
        };
        ListedFile { file: Arc::new(file), row_groups, zones }
    });
    listed.collect()
}

pub(super) fn holders_of(
    entry: &Entry,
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
    entry.holders.iter().map(holder).collect()
}

pub(super) fn file_of(
    table: &str,
    entry: &Entry,
    all: &Manifests,
    disk_registry: &DiskRegistry,
) -> File {
    let (holders, checksum) = (holders_of(entry, all, disk_registry), entry.description.checksum);
    File {
        location: entry.id.location(table),
        size: entry.description.size,
        stored: Some(Stored { id: entry.id, checksum, holders, row_numbers: Vec::new() }),
        ..File::default()
    }
}
