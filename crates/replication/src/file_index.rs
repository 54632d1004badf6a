//! Where the catalog lists the copies of each stored file, of all tables together.
//!
//! Few sets of disks share a file, so files are grouped by their [`Placement`]. Whatever a disk's
//! failure means for one file of a group, it means for all. So a question about all files costs as much
//! as there are groups. A clone shares everything, and a change copies only the paths to what it touches.

use std::collections::HashMap;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use pivotwell_protocol::{Bytes, DiskId, FileId, Health, WriteId, copy_digest};
use pivotwell_snapshot::FileEntry;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Placement {
    /// How many copies the file should have.
    pub copies: usize,
    /// Scans prefer the first.
    pub holders: Box<[DiskId]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredFile {
    /// The id of its manifest.
    pub table: i64,
    pub entry: Arc<FileEntry>,
    pub placement: Arc<Placement>,
    /// The revision that last touched it.
    pub changed: u64,
    /// Since this revision another file has its rows. It is kept for earlier queries, and for a backup.
    pub replaced: Option<u64>,
    /// It has been replaced, and is also kept for as long as earlier versions of its table are.
    pub is_history: bool,
}

#[derive(Clone, Debug, Default)]
pub struct FileIndex {
    files: OrdMap<FileId, StoredFile>,
    groups: OrdMap<Arc<Placement>, PlacementGroup>,
    listed: OrdMap<DiskId, FileTotals>,
    /// The next two leave out files that have been replaced.
    unreplaced: OrdMap<DiskId, FileTotals>,
    unreplaced_by_table: OrdMap<(i64, DiskId), FileTotals>,
    /// Of all the copies that there should be.
    wanted_bytes: u64,
}

/// The files that have one [`Placement`].
#[derive(Clone, Debug, Default)]
pub struct PlacementGroup {
    /// The random part of an id comes first, so any run of these is a fair sample of all tables.
    files: OrdSet<(u64, WriteId)>,
    /// By table, and by whether they have been replaced.
    totals: OrdMap<(i64, bool), FileTotals>,
}

/// Of a set of files. The sums wrap, so that one value can also stand for a removal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileTotals {
    pub files: u64,
    pub bytes: Bytes,
    /// What a disk that had just these would report.
    pub digest: u64,
}

impl StoredFile {
    pub fn size(&self) -> Bytes {
        self.entry.record.size
    }

    pub fn holders(&self) -> &[DiskId] {
        &self.placement.holders
    }
}

impl FileTotals {
    fn add(&mut self, other: Self) {
        self.files = self.files.wrapping_add(other.files);
        self.bytes.0 = self.bytes.0.wrapping_add(other.bytes.0);
        self.digest = self.digest.wrapping_add(other.digest);
    }

    fn negated(self) -> Self {
        let [files, bytes, digest] = [self.files, self.bytes.0, self.digest].map(u64::wrapping_neg);
        Self { files, bytes: Bytes(bytes), digest }
    }
}

/// Adds `change` to the totals under `key`, and forgets those once they are of no files.
fn tally<K: Ord + Copy>(all: &mut OrdMap<K, FileTotals>, key: K, change: FileTotals) {
    let totals = all.entry(key).or_default();
    totals.add(change);
    if totals.files == 0 {
        all.remove(&key);
    }
}

impl PlacementGroup {
    /// How many files each table has here: the table, whether they have been replaced, and their number.
    pub fn counts(&self) -> impl Iterator<Item = (i64, bool, u64)> {
        self.totals.iter().map(|(&(table, is_replaced), totals)| (table, is_replaced, totals.files))
    }

    /// All of its files, beginning at a place that `turn` picks.
    pub fn files_from(&self, turn: u64) -> impl Iterator<Item = FileId> {
        let first = (turn, WriteId::default());
        let all = self.files.range(first..).chain(self.files.range(..first));
        all.map(|&(part, write)| FileId { write, part })
    }
}

/// Files that differ only in their ids and sizes, by their placement, their table and whether they have
/// been replaced. Totals are changed once for each batch.
#[derive(Default)]
struct Batches(HashMap<(Arc<Placement>, i64, bool), Batch>);

struct Batch {
    /// One allocation for all files of a group.
    placement: Arc<Placement>,
    ids: Vec<(u64, WriteId)>,
    totals: FileTotals,
}

impl FileIndex {
    pub fn get(&self, id: FileId) -> Option<&StoredFile> {
        self.files.get(&id)
    }

    pub fn written_by(&self, write: WriteId) -> impl Iterator<Item = &StoredFile> {
        let [first, last] = [0, u64::MAX].map(|part| FileId { write, part });
        self.files.range(first..=last).map(|(_, file)| file)
    }

    pub fn groups(&self) -> impl Iterator<Item = (&Placement, &PlacementGroup)> {
        self.groups.iter().map(|(placement, group)| (&**placement, group))
    }

    /// Of all files that have a copy listed on the disk, kept ones too.
    pub fn listed_on(&self, disk: DiskId) -> FileTotals {
        self.listed.get(&disk).copied().unwrap_or_default()
    }

    pub fn files_on(&self, disk: DiskId) -> impl Iterator<Item = FileId> {
        let groups = self.groups().filter(move |(placement, _)| placement.holders.contains(&disk));
        groups.flat_map(|(_, group)| group.files_from(0))
    }

    /// For each disk, of the files that are neither replaced nor in one of the `dropped` tables.
    pub fn in_use(&self, dropped: impl Iterator<Item = i64>) -> OrdMap<DiskId, FileTotals> {
        let mut in_use = self.unreplaced.clone();
        for table in dropped {
            let all_disks = (table, DiskId(0))..=(table, DiskId(u64::MAX));
            for (&(_, disk), totals) in self.unreplaced_by_table.range(all_disks) {
                tally(&mut in_use, disk, totals.negated());
            }
        }
        in_use
    }

    /// Of all the copies that there should be.
    pub fn wanted_bytes(&self) -> Bytes {
        Bytes(self.wanted_bytes)
    }

    /// Each file that differs, as it is here and in `later`. It costs what has changed between the two.
    pub fn changes_until<'a>(
        &'a self,
        later: &'a Self,
    ) -> impl Iterator<Item = (FileId, Option<&'a StoredFile>, Option<&'a StoredFile>)> {
        self.files.diff(&later.files).map(|change| match change {
            DiffItem::Add(id, new) => (*id, None, Some(new)),
            DiffItem::Update { old, new } => (*old.0, Some(old.1), Some(new.1)),
            DiffItem::Remove(id, old) => (*id, Some(old), None),
        })
    }

    /// Those that it lacks are passed over.
    pub fn remove(&mut self, ids: impl IntoIterator<Item = FileId>) {
        let mut batches = Batches::default();
        for id in ids {
            if let Some(file) = self.files.remove(&id) {
                batches.add(id, &file, self);
            }
        }
        for ((_, table, is_replaced), batch) in batches.0 {
            let group = self.count(&batch.placement, table, is_replaced, batch.totals.negated());
            batch.ids.iter().for_each(|id| _ = group.files.remove(id));
            if group.files.is_empty() {
                self.groups.remove(&batch.placement);
            }
        }
    }

    /// Each takes the place of any with its id. No id may come twice.
    pub fn insert(&mut self, mut files: Vec<(FileId, StoredFile)>) {
        let mut batches = Batches::default();
        // The files are still in the order in which they lie in memory.
        for (id, file) in &mut files {
            file.placement = batches.add(*id, file, self).clone();
        }
        // Neighbouring keys share their paths, which are then in the processor's cache.
        files.sort_unstable_by_key(|(id, _)| *id);
        let known = files.iter().map(|(id, _)| *id).filter(|id| self.files.contains_key(id));
        self.remove(Vec::from_iter(known));
        self.files.extend(files);
        for ((_, table, is_replaced), mut batch) in batches.0 {
            batch.ids.sort_unstable();
            self.count(&batch.placement, table, is_replaced, batch.totals).files.extend(batch.ids);
        }
    }

    fn count(
        &mut self,
        placement: &Arc<Placement>,
        table: i64,
        is_replaced: bool,
        change: FileTotals,
    ) -> &mut PlacementGroup {
        for &disk in &placement.holders {
            tally(&mut self.listed, disk, change);
            if !is_replaced {
                tally(&mut self.unreplaced, disk, change);
                tally(&mut self.unreplaced_by_table, (table, disk), change);
            }
        }
        let wanted = change.bytes.0.wrapping_mul(placement.copies as u64);
        self.wanted_bytes = self.wanted_bytes.wrapping_add(wanted);
        let group = self.groups.entry(placement.clone()).or_default();
        tally(&mut group.totals, (table, is_replaced), change);
        group
    }
}

impl Batches {
    fn add(&mut self, id: FileId, file: &StoredFile, index: &FileIndex) -> &Arc<Placement> {
        let key = (file.placement.clone(), file.table, file.replaced.is_some());
        let batch = self.0.entry(key).or_insert_with(|| {
            let known = index.groups.get_key_value(&file.placement);
            let placement = known.map_or(&file.placement, |(known, _)| known).clone();
            Batch { placement, ids: Vec::new(), totals: FileTotals::default() }
        });
        let digest = copy_digest(id, file.size(), Health::Good);
        batch.totals.add(FileTotals { files: 1, bytes: file.size(), digest });
        batch.ids.push((id.part, id.write));
        &batch.placement
    }
}
