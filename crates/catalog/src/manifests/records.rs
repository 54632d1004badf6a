//! The rows of `stored_files`.
//!
//! A file's `record` never changes. What a later revision changes about its entry is in its `amendments`
//! and its `deletions`, so the row gives the entry as of any recent revision, as a takeover needs it.

use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::{Bytes, DiskId, Error, FieldId, FileId, Result};
use pivotwell_replication::{Placement, StoredFile};
use pivotwell_snapshot::{
    FileEntry, FileRecord, FileShape, FileSource, Home, RowNumbers, VersionedFile, WrittenFile,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::deletions::DeletionLog;
use crate::{Row, Transaction, values};

/// The rows of one table that have changed since a revision, for [`read_file`].
pub(super) const CHANGED_FILES: &str =
    "SELECT added, ordinal, changed, replaced, holders, record, amendments, deletions, is_history
     FROM stored_files WHERE table_id = $1 AND changed > $2";
/// A query that began before all of these can no longer be taken over, and fails with 40001.
const AMENDMENTS_KEPT: usize = 256;

/// Postcard encodes by position, so a change to any type in it needs a new variant here.
#[derive(Serialize, Deserialize)]
enum VersionedAmendments {
    /// The oldest first.
    V1(Vec<Amendment>),
}

/// What a file's entry has from the revision `since` on.
#[derive(Serialize, Deserialize)]
struct Amendment {
    since: u64,
    home: Home,
    /// Always `None`. It takes one byte of the stored form.
    reserved: Option<()>,
}

pub(crate) struct NewFile {
    pub id: FileId,
    pub checksum: u64,
    pub size: Bytes,
    pub shape: FileShape,
    /// Of its rows, in their order. Empty until they have any.
    pub numbers: Vec<Range<u64>>,
    pub level: u8,
    pub layout_version: u32,
    pub holders: Vec<DiskId>,
    pub strays_of: Option<FieldId>,
}

impl NewFile {
    pub fn of(WrittenFile { file, shape, strays_of, .. }: &WrittenFile) -> Result<Self> {
        let stored = file.stored.as_ref().ok_or_else(|| Error::internal("a file is not stored"))?;
        Ok(Self {
            id: stored.id,
            checksum: stored.checksum,
            size: file.size,
            level: 0,
            layout_version: 0,
            shape: shape.clone(),
            strays_of: *strays_of,
            numbers: stored.row_numbers.clone(),
            holders: stored.holders.iter().map(|holder| holder.disk).collect(),
        })
    }

    pub fn encode_record(self) -> Result<Vec<u8>> {
        let Self { id, checksum, size, level, shape, numbers, holders, strays_of, .. } = self;
        encode(&VersionedFile::V1(FileRecord {
            level,
            start: numbers.first().map_or(0, |run| run.start.into()),
            row_numbers: match numbers.is_empty() {
                true => RowNumbers::None,
                false => RowNumbers::Runs(numbers.into()),
            },
            home: Home::of_disks(holders),
            strays_of,
            ..FileRecord::new(FileSource::Stored { id, checksum }, size, shape)
        }))
    }
}

/// A row of [`CHANGED_FILES`], with its entry as of `revision`.
pub(super) fn read_file(
    row: &Row,
    table: i64,
    copies: usize,
    revision: u64,
) -> Result<(FileId, StoredFile)> {
    let VersionedFile::V1(record) = decode(row, 5)?;
    let mut entry = FileEntry { record, added: row.get(0)?, ordinal: row.get(1)?, deleted: None };
    if let Some(last) = amendments(row, 6)?.into_iter().rfind(|it| it.since <= revision) {
        entry.record.home = last.home;
    }
    entry.deleted = DeletionLog::decode(row, 7)?.into_vector_at(revision)?;
    let id = entry.stored_id().ok_or_else(|| Error::internal("a listed file is not stored"))?;
    let placement = Arc::new(Placement { copies, holders: decode(row, 4)? });
    let (entry, changed, replaced) = (Arc::new(entry), row.get(2)?, row.get(3)?);
    Ok((id, StoredFile { table, entry, placement, changed, replaced, is_history: row.get(8)? }))
}

/// The file's `amendments`, with a home that follows its new `holders` from `revision` on.
pub(super) fn rehomed(
    db: &Transaction,
    file: FileId,
    holders: &[DiskId],
    revision: u64,
) -> Result<Vec<u8>> {
    let sql = "SELECT amendments FROM stored_files WHERE id = $1";
    let rows = db.map(sql, &values![file.to_string()], |row| amendments(row, 0))?;
    let mut all = Vec::from_iter(rows.into_iter().flatten());
    all.push(Amendment {
        since: revision,
        home: Home::of_disks(holders.iter().copied()),
        reserved: None,
    });
    all.drain(..all.len().saturating_sub(AMENDMENTS_KEPT));
    encode(&VersionedAmendments::V1(all))
}

fn amendments(row: &Row, column: usize) -> Result<Vec<Amendment>> {
    match row.values()[column].is_null() {
        true => Ok(Vec::new()),
        false => decode(row, column).map(|VersionedAmendments::V1(all)| all),
    }
}

pub(crate) fn file_id(row: &Row, column: usize) -> Result<FileId> {
    let id = row.get::<String>(column)?;
    id.parse().map_err(|()| Error::internal(format!("{id} is not the id of a file")))
}

pub(crate) fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(Error::internal)
}

pub(crate) fn decode<T: DeserializeOwned>(row: &Row, column: usize) -> Result<T> {
    postcard::from_bytes(&row.get::<bytes::Bytes>(column)?).map_err(Error::internal)
}
