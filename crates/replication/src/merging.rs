//! Which small files to merge, so that many small inserts do not slow a table down for good.
//!
//! Only files of like size are merged, so a row is written again once for each eightfold growth.

use imbl::OrdMap;
use pivotwell_protocol::{Bytes, FileId, Rows};
use pivotwell_snapshot::FileKey;

/// A file with this many rows, or this size, costs a scan nothing for being a file of its own.
const ENOUGH_ROWS: Rows = Rows(1 << 16);
const ENOUGH_BYTES: Bytes = Bytes::mib(1);
const GROWTH: u64 = 8;
const MOST_AT_ONCE: usize = 128;

/// The small files of one table, by their class of size and then in the table's order.
#[derive(Clone, Debug, Default)]
pub struct SmallFiles(OrdMap<u32, OrdMap<FileKey, FileId>>);

impl SmallFiles {
    /// Does nothing if the file is large enough.
    pub fn insert(&mut self, key: FileKey, id: FileId, rows: Rows, size: Bytes) {
        if is_small(rows, size) {
            self.0.entry(class_of(rows)).or_default().insert(key, id);
        }
    }

    pub fn remove(&mut self, key: FileKey, rows: Rows) {
        if let Some(alike) = self.0.get_mut(&class_of(rows)) {
            alike.remove(&key);
        }
    }

    /// The files that are to become one. It may be none.
    pub fn to_merge(&self) -> Vec<FileId> {
        self.groups_to_merge().next().unwrap_or_default()
    }

    /// All such groups, those of the smallest files first. No two share a file.
    pub fn groups_to_merge(&self) -> impl Iterator<Item = Vec<FileId>> {
        self.0.values().flat_map(|alike| {
            let mut files = alike.values().copied();
            let groups =
                std::iter::repeat_with(move || Vec::from_iter(files.by_ref().take(MOST_AT_ONCE)));
            groups.take_while(|group| group.len() >= GROWTH as usize)
        })
    }
}

fn class_of(rows: Rows) -> u32 {
    rows.0.max(1).ilog(GROWTH)
}

/// [`SmallFiles::to_merge`], for files that are in no manifest yet.
pub fn to_merge(files: impl Iterator<Item = (FileId, Rows, Bytes)>) -> Vec<FileId> {
    let mut small = SmallFiles::default();
    for (ordinal, (id, rows, size)) in (0..).zip(files) {
        small.insert(FileKey { ordinal, ..FileKey::default() }, id, rows, size);
    }
    small.to_merge()
}

/// The same among a transaction's own files, whose rows are numbered by their order. The merged file
/// comes last, so only the last files can become one.
pub fn last_to_merge(files: &[(FileId, Rows, Bytes)]) -> Vec<FileId> {
    let last = files.rsplit(|&(_, rows, size)| !is_small(rows, size)).next().unwrap_or_default();
    let first = to_merge(last.iter().copied()).first().copied();
    last.iter().map(|it| it.0).skip_while(|id| Some(*id) != first).collect()
}

fn is_small(rows: Rows, size: Bytes) -> bool {
    rows < ENOUGH_ROWS && size < ENOUGH_BYTES
}
