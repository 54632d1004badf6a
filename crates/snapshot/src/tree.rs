//! An immutable tree of a table's files, whose nodes sum up their rows and bounds.
//!
//! **The tree's shape depends only on its entries, never on the edits that led to them.** A hash of
//! each key decides whether nodes end after it. So a search that gives up after some number of
//! nodes has the same result on every coordinator, and the planner stays replayable. The libraries
//! of persistent maps offer neither this nor sums in nodes.

mod builder;
mod own_keys;
mod search;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{Bytes, Rows};

use self::builder::Builder;
pub use self::search::FilePiece;
use crate::{FileEntry, FileKey, PackedBounds};

/// Cloning it copies a pointer.
#[derive(Clone, Default)]
pub struct FileTree(Arc<Node>);

/// Of a set of files.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub files: u64,
    /// Those whose footers were not read, so that their rows are a guess.
    pub unmeasured_files: u64,
    pub files_with_deletions: u64,
    pub stray_files: u64,
    pub row_groups: u64,
    /// Deleted ones too.
    pub rows: Rows,
    pub deleted: Rows,
    pub size: Bytes,
    pub decoded_size: Bytes,
    /// The latest revision that added any of them.
    pub last_added: u64,
    /// The wrapping sum of each [`FileEntry::digest`].
    pub digest: u128,
    pub bounds: PackedBounds,
}

#[derive(Debug, Default, PartialEq)]
struct Node {
    summary: Summary,
    last: FileKey,
    /// 0 for a leaf, which has only `entries`. Any other node has only `children`.
    height: usize,
    entries: Box<[Arc<FileEntry>]>,
    children: Box<[Arc<Node>]>,
    /// For each entry or child: how many of the node's rows there are up to its end.
    ends: Box<[u64]>,
}

impl FileTree {
    pub fn summary(&self) -> &Summary {
        &self.0.summary
    }

    /// The tree without the `removed` files and with the `added` ones, which take the place of any
    /// that have their keys. It makes new nodes only on the paths to those.
    pub fn apply(&self, removed: &[FileKey], added: Vec<Arc<FileEntry>>) -> Self {
        let added = added.into_iter().map(|entry| (entry.key(), Some(entry)));
        let edits: BTreeMap<_, _> = removed.iter().map(|&key| (key, None)).chain(added).collect();
        Self(Builder::edit(&self.0, edits))
    }

    pub fn get(&self, key: FileKey) -> Option<&Arc<FileEntry>> {
        let mut node = &self.0;
        while node.height > 0 {
            node = node.children.get(node.children.partition_point(|it| it.last < key))?;
        }
        let found = node.entries.binary_search_by_key(&key, |entry| entry.key());
        found.ok().map(|at| &node.entries[at])
    }
}

impl FromIterator<Arc<FileEntry>> for FileTree {
    fn from_iter<I: IntoIterator<Item = Arc<FileEntry>>>(entries: I) -> Self {
        Self::default().apply(&[], entries.into_iter().collect())
    }
}

impl std::fmt::Debug for FileTree {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} rows in {} files", self.summary().rows, self.summary().files)
    }
}

impl Summary {
    pub fn live_rows(&self) -> Rows {
        Rows(self.rows.0 - self.deleted.0)
    }

    /// Of one file, without its bounds.
    fn counts_of(entry: &FileEntry) -> Self {
        let shape = &entry.record.shape;
        let lists_deletions = entry.listed().is_some_and(|file| !file.deleted.is_empty());
        Self {
            files: 1,
            unmeasured_files: entry.listed().is_some_and(|it| it.nominal_rows.is_some()).into(),
            files_with_deletions: (lists_deletions || entry.deleted.is_some()).into(),
            stray_files: entry.record.strays_of.is_some().into(),
            row_groups: shape.row_groups(),
            rows: shape.rows(),
            deleted: entry.deleted.as_ref().map_or(Rows(0), |deleted| deleted.rows),
            size: entry.record.size,
            decoded_size: shape.decoded_size(),
            last_added: entry.added,
            digest: entry.digest(),
            bounds: PackedBounds::default(),
        }
    }

    fn add_counts(&mut self, other: &Self) {
        self.files += other.files;
        self.unmeasured_files += other.unmeasured_files;
        self.files_with_deletions += other.files_with_deletions;
        self.stray_files += other.stray_files;
        self.row_groups += other.row_groups;
        self.rows += other.rows;
        self.deleted += other.deleted;
        self.size += other.size;
        self.decoded_size.0 = self.decoded_size.0.saturating_add(other.decoded_size.0);
        self.last_added = self.last_added.max(other.last_added);
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

fn running_totals(rows: impl Iterator<Item = Rows>) -> Box<[u64]> {
    let mut total = 0;
    let totals = rows.map(|rows| {
        total += rows.0;
        total
    });
    totals.collect()
}

impl Node {
    fn leaf(entries: Vec<Arc<FileEntry>>) -> Self {
        let filled = entries.iter().filter(|entry| entry.rows().0 > 0);
        let bounds = PackedBounds::union(filled.map(|entry| entry.record.shape.bounds()));
        let mut summary = Summary { bounds, ..Summary::default() };
        entries.iter().for_each(|entry| summary.add_counts(&Summary::counts_of(entry)));
        let last = entries.last().map(|entry| entry.key()).unwrap_or_default();
        let ends = running_totals(entries.iter().map(|entry| entry.rows()));
        Self { summary, last, ends, entries: entries.into(), ..Self::default() }
    }

    fn branch(children: Vec<Arc<Self>>, height: usize) -> Self {
        let filled = children.iter().filter(|child| child.summary.rows.0 > 0);
        let bounds = PackedBounds::union(filled.map(|child| &child.summary.bounds));
        let mut summary = Summary { bounds, ..Summary::default() };
        children.iter().for_each(|child| summary.add_counts(&child.summary));
        let last = children.last().map(|child| child.last).unwrap_or_default();
        let ends = running_totals(children.iter().map(|child| child.summary.rows));
        Self { summary, last, height, ends, children: children.into(), ..Self::default() }
    }
}
