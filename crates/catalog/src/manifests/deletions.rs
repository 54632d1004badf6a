//! The column `stored_files.deletions`: a file's deletion vector, and where compaction has moved its rows.
//!
//! A statement names the rows that it deletes by file and position. Deletes and compactions commit in
//! either order without waiting for each other:
//!
//! - A compaction that commits second deletes, in its new files, the rows that were deleted meanwhile.
//! - A delete that commits second follows its rows to the new files.
//!
//! A sort does not keep the order of rows, so either must then first find them with a query.
//!
//! A row is deleted at most once. A second delete of it fails with 40001, so no update is lost.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use pivotwell_protocol::{Error, FileId, Result, Rows, SqlState};
use pivotwell_snapshot::{Deletions, FileEntry, RowSet, RowsByFile, VersionedFile};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ManifestStore;
use super::records::{decode, encode, file_id};
use crate::contents::{row_conflict, rows_sorted};
use crate::{Row, Transaction, values};

/// A query that began before so many deletes from one file can no longer be taken over.
const RECENT_DELETES_KEPT: usize = 256;
const FILES_READ_AT_ONCE: usize = 128;

/// Stored with its checksum after it. Postcard encodes by position, so a change to any type in it needs a
/// new variant here.
#[derive(Serialize, Deserialize)]
enum VersionedLog<Log> {
    V1(Log),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct DeletionLog {
    all: Option<Box<Deletions>>,
    /// What the latest revisions have added to `all`, the oldest first.
    recent: Vec<(u64, Box<Deletions>)>,
    moved: Option<Move>,
}

/// What a compaction has done with the rows of a file that it replaced.
#[derive(Serialize, Deserialize)]
enum Move {
    InOrder(MovedRows),
    /// Into the files that the same revision added. Those have each row's former position among all that were
    /// sorted, and this is that of the file's first row.
    Sorted {
        first_position: u64,
    },
}

#[derive(Default)]
pub struct LocatedRows {
    pub found: RowsByFile,
    /// The others: by the revision of the sort that has moved them, their former positions.
    pub sorted: BTreeMap<u64, RowSet>,
}

#[derive(Clone, Serialize, Deserialize)]
struct MovedRows {
    /// Those that were deleted when it read the file.
    dropped: Option<Box<Deletions>>,
    /// Where the others are now, in their order.
    to: Vec<(FileId, Range<u64>)>,
}

struct FileState {
    rows: Rows,
    replaced: Option<u64>,
    log: DeletionLog,
    layout_version: u32,
    /// A compaction has just copied all of its rows as they are, with their numbers.
    is_copied_whole: bool,
}

/// The logs that one transaction of the database has read, and the deletes that it has yet to save.
#[derive(Default)]
pub(crate) struct DeletionLogs {
    files: BTreeMap<FileId, FileState>,
    unsaved: RowsByFile,
}

impl DeletionLog {
    pub fn decode(row: &Row, column: usize) -> Result<Self> {
        let Some(stored) = row.get::<Option<bytes::Bytes>>(column)? else {
            return Ok(Self::default());
        };
        let checked = stored.split_last_chunk().filter(|it| xxh3_64(it.0).to_le_bytes() == *it.1);
        let (encoded, _) = checked.ok_or_else(|| {
            Error::new(SqlState::DATA_CORRUPTED, "a deletion vector in the catalog is damaged")
                .with_hint("Restore a backup, and run ALTER SYSTEM RECOVER CATALOG.")
        })?;
        postcard::from_bytes(encoded).map(|VersionedLog::V1(log)| log).map_err(Error::internal)
    }

    fn encode(&self) -> Result<Vec<u8>> {
        let mut encoded = encode(&VersionedLog::V1(self))?;
        encoded.extend(xxh3_64(&encoded).to_le_bytes());
        Ok(encoded)
    }

    /// Right only if `recent` reaches back to `revision`, which the snapshot's digest shows.
    pub fn into_vector_at(self, revision: u64) -> Result<Option<Box<Deletions>>> {
        let later = &self.recent[self.recent.partition_point(|(since, _)| *since <= revision)..];
        if later.is_empty() {
            return Ok(self.all);
        }
        let mut positions = self.positions()?;
        for (_, added) in later {
            positions -= Deletions::positions(Some(added))?;
        }
        Ok(Deletions::of(&positions))
    }

    fn positions(&self) -> Result<RowSet> {
        Deletions::positions(self.all.as_deref())
    }
}

impl LocatedRows {
    /// Fails with [`rows_sorted`] unless all were found.
    pub fn all_found(self) -> Result<RowsByFile> {
        if self.sorted.is_empty() { Ok(self.found) } else { Err(rows_sorted()) }
    }
}

impl FileState {
    fn has_no_live_row(&self) -> bool {
        self.log.all.as_ref().is_some_and(|deleted| deleted.rows == self.rows)
    }
}

impl MovedRows {
    /// Adds the new places of `rows`, of which none was dropped, to `places`.
    fn follow(&self, rows: &RowSet, places: &mut RowsByFile) -> Result<()> {
        let dropped = Deletions::positions(self.dropped.as_deref())?;
        let (mut dropped, mut dropped_before) = (dropped.iter().peekable(), 0);
        let among_kept = rows.iter().map(|row| {
            dropped_before += dropped.peeking_take_while(|at| *at < row).count() as u64;
            row - dropped_before
        });
        let (mut among_kept, mut first) = (among_kept.peekable(), 0);
        for (file, range) in &self.to {
            let end = first + (range.end - range.start);
            if among_kept.peek().is_some_and(|row| *row < end) {
                let here = among_kept.peeking_take_while(|row| *row < end);
                places.entry(*file).or_default().extend(here.map(|row| range.start + row - first));
            }
            first = end;
        }
        among_kept.next().map_or(Ok(()), |_| Err(row_conflict()))
    }
}

impl DeletionLogs {
    /// Where these `rows` of committed files are as of `revision`. Fails with 40001 if one has been deleted.
    pub fn locate(
        &mut self,
        db: &Transaction,
        mut rows: RowsByFile,
        revision: u64,
    ) -> Result<LocatedRows> {
        let mut located = LocatedRows::default();
        while !rows.is_empty() {
            self.read(db, rows.keys().copied())?;
            for (id, wanted) in std::mem::take(&mut rows) {
                let file = self.files.get(&id).ok_or_else(row_conflict)?;
                let deleted = file.log.positions()?;
                if !self
                    .unsaved
                    .get(&id)
                    .into_iter()
                    .chain([&deleted])
                    .all(|it| it.is_disjoint(&wanted))
                {
                    return Err(row_conflict());
                }
                match (file.replaced.filter(|at| *at <= revision), &file.log.moved) {
                    (None, _) => *located.found.entry(id).or_default() |= wanted,
                    (Some(_), None) => return Err(row_conflict()),
                    (Some(_), Some(Move::InOrder(moved))) => moved.follow(&wanted, &mut rows)?,
                    (Some(at), Some(Move::Sorted { first_position })) => located
                        .sorted
                        .entry(at)
                        .or_default()
                        .extend(wanted.iter().map(|row| first_position + row)),
                }
            }
        }
        Ok(located)
    }

    /// `rows` have been [located](Self::locate), or are in files that this transaction adds.
    pub fn delete(&mut self, rows: RowsByFile) {
        rows.into_iter().for_each(|(id, rows)| *self.unsaved.entry(id).or_default() |= rows);
    }

    /// Takes the `old` files, as a compaction has read them, out of their table. The `new` ones have their
    /// live rows, in the same order, and the columns of this `layout_version`.
    pub(super) fn replace(
        &mut self,
        db: &Transaction,
        revision: u64,
        old: &[Arc<FileEntry>],
        layout_version: u32,
        new: impl Iterator<Item = (FileId, Rows)>,
    ) -> Result<()> {
        self.read(db, old.iter().filter_map(|entry| entry.stored_id()))?;
        let mut unassigned = new.map(|(id, rows)| (id, 0..rows.0)).peekable();
        for entry in old {
            let (mut left, mut to) = (entry.live_rows().0, Vec::new());
            while left > 0
                && let Some((successor, free)) = unassigned.peek_mut()
            {
                let taken = free.start..free.end.min(free.start + left);
                (left, free.start) = (left - (taken.end - taken.start), taken.end);
                to.push((*successor, taken));
                unassigned.next_if(|(_, free)| free.is_empty());
            }
            let moved = MovedRows { dropped: entry.deleted.clone(), to };
            let file = self.take_out(entry, revision, Move::InOrder(moved.clone()))?;
            file.is_copied_whole = file.log.all.is_none()
                && file.layout_version == layout_version
                && !entry.record.row_numbers.runs().is_empty();
            let deleted_meanwhile = file.log.positions()? - entry.deleted_positions()?;
            moved.follow(&deleted_meanwhile, &mut self.unsaved)?;
        }
        Ok(())
    }

    /// The same for a sort. It fails unless all rows that were deleted meanwhile have been `carried_over`.
    pub(super) fn replace_by_sorted(
        &mut self,
        db: &Transaction,
        revision: u64,
        old: &[Arc<FileEntry>],
        carried_over: u64,
    ) -> Result<()> {
        self.read(db, old.iter().filter_map(|entry| entry.stored_id()))?;
        let count = |deleted: &Option<Box<Deletions>>| deleted.as_ref().map_or(0, |it| it.rows.0);
        let (mut first_position, mut deleted_meanwhile) = (0, 0);
        for entry in old {
            let log = &self.take_out(entry, revision, Move::Sorted { first_position })?.log;
            deleted_meanwhile += count(&log.all).abs_diff(count(&entry.deleted));
            first_position += entry.rows().0;
        }
        // A vector only grows, so equal counts mean equal rows.
        if deleted_meanwhile == carried_over { Ok(()) } else { Err(rows_sorted()) }
    }

    /// Marks a file as replaced. It fails if another compaction has moved its rows.
    fn take_out(&mut self, entry: &FileEntry, revision: u64, how: Move) -> Result<&mut FileState> {
        let file = entry.stored_id().and_then(|id| Some((id, self.files.get_mut(&id)?)));
        let is_untaken = |file: &FileState| {
            file.log.moved.is_none() && (file.replaced.is_none() || file.has_no_live_row())
        };
        let (id, file) = file.filter(|(_, file)| is_untaken(file)).ok_or_else(|| {
            Error::new(SqlState::SERIALIZATION_FAILURE, "the files have been merged")
        })?;
        file.log.moved = Some(how);
        file.replaced.get_or_insert(revision);
        self.unsaved.entry(id).or_default();
        Ok(file)
    }

    /// For after the new files have been added. A file that has lost its last row leaves its table.
    pub fn save(mut self, db: &Transaction, revision: u64) -> Result<()> {
        let unsaved = std::mem::take(&mut self.unsaved);
        self.read(db, unsaved.keys().copied())?;
        let rows = unsaved.into_iter().map(|(id, rows)| {
            let file = self.files.remove(&id).filter(|it| rows.max() < Some(it.rows.0));
            let mut file = file.ok_or_else(|| Error::internal("a deleted row is in no file"))?;
            if let Some(added) = Deletions::of(&rows) {
                let log = &mut file.log;
                log.all = Deletions::of(&(log.positions()? | rows));
                log.recent.push((revision, added));
                log.recent.drain(..log.recent.len().saturating_sub(RECENT_DELETES_KEPT));
            }
            let replaced = file.replaced.or(file.has_no_live_row().then_some(revision));
            let is_history = replaced.is_some() && !file.is_copied_whole;
            Ok(values![file.log.encode()?, replaced, revision, id.to_string(), is_history])
        });
        let sql =
            "UPDATE stored_files SET deletions = $1, replaced = $2, changed = $3, is_history = $5
                   WHERE id = $4";
        for some in &rows.chunks(FILES_READ_AT_ONCE) {
            db.execute_each(sql, some.collect::<Result<Vec<_>>>()?)?;
        }
        Ok(())
    }

    /// Files that have been purged stay unknown.
    fn read(&mut self, db: &Transaction, ids: impl Iterator<Item = FileId>) -> Result<()> {
        let unknown = ids.filter(|id| !self.files.contains_key(id));
        for some in
            unknown.flat_map(|id| values![id.to_string()]).collect_vec().chunks(FILES_READ_AT_ONCE)
        {
            let places = (1..=some.len()).map(|at| format!("${at}")).join(", ");
            let sql = format!(
                "SELECT id, record, replaced, deletions, layout_version FROM stored_files
                 WHERE id IN ({places})"
            );
            self.files.extend(db.map(&sql, some, |row| {
                let VersionedFile::V1(record) = decode(row, 1)?;
                let (replaced, log) = (row.get(2)?, DeletionLog::decode(row, 3)?);
                let (rows, layout_version) = (record.shape.rows(), row.get(4)?);
                Ok((
                    file_id(row, 0)?,
                    FileState { rows, replaced, log, layout_version, is_copied_whole: false },
                ))
            })?);
        }
        Ok(())
    }
}

impl ManifestStore {
    /// Where `rows` are as of `revision`, after compactions. Fails with 40001 if one has been deleted.
    pub fn locate_rows(&self, rows: RowsByFile, revision: u64) -> Result<LocatedRows> {
        if rows.is_empty() {
            return Ok(LocatedRows::default());
        }
        self.database.read(|db| DeletionLogs::default().locate(db, rows.clone(), revision))
    }
}
