//! A new file, as its writer describes it.

use std::sync::Arc;

use pivotwell_protocol::{Bytes, FieldId, File, FileId, InputPlace, Rows};
use serde::{Deserialize, Serialize};

use crate::{FileEntry, FileRecord, FileShape, FileSource, Home};

/// Stands for the revision of files that their transaction has yet to commit.
pub const UNCOMMITTED: u64 = u64::MAX;

/// One row of the result of a query that has a [`Target`](pivotwell_protocol::Target): a whole file,
/// synced on its holders. Those may be fewer than its table asks for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WrittenFile {
    pub file: File,
    pub shape: FileShape,
    /// For each column, the bytes of its values once decoded.
    pub value_bytes: Vec<Bytes>,
    /// See [`FileRecord::strays_of`].
    pub strays_of: Option<FieldId>,
    /// Of the slice that it was written from.
    pub place: InputPlace,
}

impl WrittenFile {
    pub fn rows(&self) -> Rows {
        self.shape.rows()
    }

    pub fn stored_id(&self) -> Option<FileId> {
        self.file.stored.as_ref().map(|stored| stored.id)
    }

    /// As its own transaction reads it: after the committed files, in the order of `ordinal`.
    pub fn uncommitted_entry(&self, ordinal: u32) -> Arc<FileEntry> {
        let holders = self.file.stored.iter().flat_map(|stored| &stored.holders);
        let source = FileSource::Listed(Arc::new(self.file.clone()));
        let record = FileRecord {
            start: u128::MAX,
            strays_of: self.strays_of,
            home: Home::of_disks(holders.map(|holder| holder.disk)),
            ..FileRecord::new(source, self.file.size, self.shape.clone())
        };
        Arc::new(FileEntry { record, added: UNCOMMITTED, ordinal, deleted: None })
    }
}
