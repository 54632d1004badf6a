//! One file of a table. Its holders are not here, so repair changes no snapshot.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::{Bytes, DiskId, FieldId, File, FileId, Rows};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{Deletions, FileShape};

/// A record as the catalog stores it. Postcard encodes by position, so any change to
/// [`FileRecord`] or to a type in it needs a new variant here, and a migration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VersionedFile {
    V1(FileRecord),
}

/// What never changes about a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRecord {
    pub source: FileSource,
    pub size: Bytes,
    pub shape: FileShape,
    pub row_numbers: RowNumbers,
    /// 0 as written. Clustering raises it.
    pub level: u8,
    /// Orders the files of a level: the clustering key's least ordinal, or the first row number.
    pub start: u128,
    pub home: Home,
    /// Set if its rows are *strays*: those that their write found far out of the order of this column.
    /// It is a hint for cutting slices. The file's bounds are as true as any other's.
    pub strays_of: Option<FieldId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileSource {
    /// On the workers' disks. The snapshot's [`StoredTable`](crate::StoredTable) knows which.
    Stored { id: FileId, checksum: u64 },
    /// Described in full by a listing.
    Listed(Arc<File>),
}

/// The numbers that a table gave to a file's rows when they were committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RowNumbers {
    #[default]
    None,
    /// In the order of the rows.
    Runs(Box<[Range<u64>]>),
    /// The rows were reordered, and a hidden column has their numbers.
    InColumn { least: u64, most: u64 },
}

impl RowNumbers {
    /// Empty unless the numbers are kept as runs.
    pub fn runs(&self) -> &[Range<u64>] {
        if let Self::Runs(runs) = self { runs } else { &[] }
    }
}

/// A hint of where a file lies, on which no answer depends. The planner puts files of one
/// [`group`](Self::group) into a slice together, and among those prefers files of one home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct Home(pub u32);

impl Home {
    /// The first disk decides the group, and the second the home within it.
    pub fn of_disks(disks: impl IntoIterator<Item = DiskId>) -> Self {
        let mut hashes = disks.into_iter().map(|disk| xxh3_64(&disk.0.to_le_bytes()) as u32);
        let (first, second) = (hashes.next().unwrap_or(0), hashes.next().unwrap_or(0));
        Self(first << 8 | second & 0xff)
    }

    pub fn group(self) -> u32 {
        self.0 >> 8
    }
}

/// The order of a table's files. No two files of a snapshot have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct FileKey {
    pub level: u8,
    pub start: u128,
    pub added: u64,
    pub ordinal: u32,
}

/// A file, as one snapshot has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileEntry {
    pub record: FileRecord,
    /// The revision that added it.
    pub added: u64,
    /// Tells it from other files of that revision with the same level and start.
    pub ordinal: u32,
    pub deleted: Option<Box<Deletions>>,
}

impl FileRecord {
    /// Of level 0, with no row numbers and no home.
    pub fn new(source: FileSource, size: Bytes, shape: FileShape) -> Self {
        let (row_numbers, level, start, home, strays_of) = Default::default();
        Self { source, size, shape, row_numbers, level, start, home, strays_of }
    }
}

impl FileEntry {
    pub fn key(&self) -> FileKey {
        let &Self { record: FileRecord { level, start, .. }, added, ordinal, .. } = self;
        FileKey { level, start, added, ordinal }
    }

    /// Deleted ones too.
    pub fn rows(&self) -> Rows {
        self.record.shape.rows()
    }

    pub fn listed(&self) -> Option<&Arc<File>> {
        match &self.record.source {
            FileSource::Listed(file) => Some(file),
            FileSource::Stored { .. } => None,
        }
    }

    pub fn stored_id(&self) -> Option<FileId> {
        match &self.record.source {
            FileSource::Listed(file) => file.stored.as_ref().map(|stored| stored.id),
            FileSource::Stored { id, .. } => Some(*id),
        }
    }

    /// The same in all processes of one version of the program. It must not be kept beyond that.
    pub fn digest(&self) -> u128 {
        let mut hasher = Xxh3Default::new();
        self.hash(&mut hasher);
        hasher.digest128()
    }
}
