//! The files that one query reads of one table, and the name by which a journal refers to them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{Error, FieldId, File, Result, SqlState, ZoneKey};
use serde::{Deserialize, Serialize};

use crate::{FileEntry, FileTree};

/// Cloning it copies pointers.
///
/// Only an inline snapshot is serialized with its files. Any other is serialized as its name, and
/// is *detached* when it is read back: the planner refuses it until it has been attached.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "SentSnapshot", into = "SentSnapshot")]
pub struct TableSnapshot {
    name: SnapshotName,
    /// Of the files that it must have.
    digest: u128,
    fields: FieldIds,
    files: FileTree,
    stored: Option<Arc<dyn StoredTable>>,
}

/// Tells another coordinator where to find a snapshot's files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum SnapshotName {
    /// They travel with it.
    #[default]
    Inline,
    /// External files, which the catalog keeps under the digest of their tree.
    Listed { digest: u128 },
    /// Those of a stored table at a revision, and the `own` files of the query's transaction.
    Stored { table: i64, revision: u64, own: Arc<[Arc<FileEntry>]> },
    /// Those that hold a stored table's rows of an earlier `revision`, as they were chosen at the revision `seen`.
    Past { table: i64, revision: u64, seen: u64 },
}

/// Completes the entries of [`FileSource::Stored`](crate::FileSource::Stored). A snapshot holds it
/// for as long as any query may read the files, so it can also serve as their pin.
pub trait StoredTable: Send + Sync {
    /// Gives files as a worker is told of them, with the holders that they have now. It is called on the
    /// scheduling thread, and must not wait. The planner hands the holders on and decides nothing by them.
    fn namer(&self) -> Box<dyn FnMut(&FileEntry) -> File + '_>;
}

/// The id under which a snapshot's bounds have each column, by its present name and type.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FieldIds(Arc<BTreeMap<u64, FieldId>>);

impl FieldIds {
    pub fn get(&self, key: ZoneKey) -> Option<FieldId> {
        self.0.get(&key.0).copied()
    }

    /// For files that have no ids of their own. All ids must come from here.
    pub fn get_or_add(&mut self, key: ZoneKey) -> FieldId {
        let next = FieldId(self.0.len() as u32);
        self.get(key).unwrap_or_else(|| *Arc::make_mut(&mut self.0).entry(key.0).or_insert(next))
    }
}

impl FromIterator<(ZoneKey, FieldId)> for FieldIds {
    fn from_iter<I: IntoIterator<Item = (ZoneKey, FieldId)>>(fields: I) -> Self {
        Self(Arc::new(fields.into_iter().map(|(key, id)| (key.0, id)).collect()))
    }
}

impl TableSnapshot {
    /// All `files` must be of [`FileSource::Listed`](crate::FileSource::Listed).
    pub fn inline(files: FileTree, fields: FieldIds) -> Self {
        Self { digest: files.summary().digest, fields, files, ..Self::default() }
    }

    pub fn stored(
        name: SnapshotName,
        files: FileTree,
        fields: FieldIds,
        table: Arc<dyn StoredTable>,
    ) -> Self {
        Self { name, stored: Some(table), ..Self::inline(files, fields) }
    }

    /// With the entries that the query's transaction has added or deleted from. It must have none yet.
    pub fn with_own(mut self, added: Vec<Arc<FileEntry>>) -> Self {
        if added.is_empty() {
            return self;
        } else if let SnapshotName::Stored { own, .. } = &mut self.name {
            *own = added.as_slice().into();
        }
        let files = self.files.apply(&[], added);
        self.with_files(files)
    }

    /// With only these files. If it has a name, it can then not be attached.
    pub fn with_files(self, files: FileTree) -> Self {
        Self { digest: files.summary().digest, files, ..self }
    }

    pub fn with_fields(self, fields: FieldIds) -> Self {
        Self { fields, ..self }
    }

    /// For an inline snapshot whose files have been saved. It is serialized without them from now on.
    pub fn name_by_digest(&mut self) {
        self.name = SnapshotName::Listed { digest: self.digest };
    }

    /// Of an earlier version: the id of its table, and what lives as long as the snapshot or any clone of it.
    pub fn past_pin(&self) -> Option<(i64, std::sync::Weak<dyn StoredTable>)> {
        let SnapshotName::Past { table, .. } = self.name else { return None };
        Some((table, Arc::downgrade(self.stored.as_ref()?)))
    }

    pub fn name(&self) -> &SnapshotName {
        &self.name
    }

    pub fn files(&self) -> &FileTree {
        &self.files
    }

    pub fn fields(&self) -> &FieldIds {
        &self.fields
    }

    pub fn is_detached(&self) -> bool {
        self.digest != self.files.summary().digest
    }

    /// Gives a snapshot that was read back the files which its name stands for. It fails if they are
    /// not those that it had, as after the catalog was restored.
    pub fn attach(&mut self, files: FileTree, table: Option<Arc<dyn StoredTable>>) -> Result<()> {
        if files.summary().digest != self.digest {
            let message = "the files that the query began with are no longer known";
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Run the query again."));
        }
        (self.files, self.stored) = (files, table);
        Ok(())
    }

    /// Gives what a worker needs to read each of its files. It is for one task, since holders change.
    pub fn namer(&self) -> impl FnMut(&FileEntry) -> Arc<File> {
        let mut stored = self.stored.as_ref().map(|table| table.namer());
        move |entry| {
            let mut file = entry.listed().cloned().unwrap_or_else(|| {
                Arc::new(stored.as_mut().expect("stored files come with their table")(entry))
            });
            if let Some(deleted) = &entry.deleted {
                Arc::make_mut(&mut file).deleted = deleted.bitmap.clone();
            }
            file
        }
    }
}

impl std::fmt::Debug for TableSnapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.files.fmt(f)
    }
}

#[derive(Serialize, Deserialize)]
struct SentSnapshot {
    name: SnapshotName,
    digest: u128,
    fields: FieldIds,
    entries: Vec<Arc<FileEntry>>,
}

impl From<TableSnapshot> for SentSnapshot {
    fn from(TableSnapshot { name, digest, fields, files, .. }: TableSnapshot) -> Self {
        let entries = match name {
            SnapshotName::Inline => files.iter().cloned().collect(),
            SnapshotName::Listed { .. }
            | SnapshotName::Stored { .. }
            | SnapshotName::Past { .. } => Vec::new(),
        };
        Self { name, digest, fields, entries }
    }
}

impl From<SentSnapshot> for TableSnapshot {
    fn from(SentSnapshot { name, digest, fields, entries }: SentSnapshot) -> Self {
        Self { name, digest, fields, files: entries.into_iter().collect(), stored: None }
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Bytes, Rows};

    use super::*;

    struct NoHolders;

    impl StoredTable for NoHolders {
        fn namer(&self) -> Box<dyn FnMut(&FileEntry) -> File + '_> {
            Box::new(|_| File::default())
        }
    }

    fn read_back(snapshot: &TableSnapshot) -> TableSnapshot {
        postcard::from_bytes(&postcard::to_stdvec(snapshot).unwrap()).unwrap()
    }

    #[test]
    fn a_named_snapshot_travels_without_its_files_and_takes_back_only_the_same() {
        let [own, other] = [5, 6].map(|rows| TableSnapshot::of_computed(Rows(rows), Bytes(9)));
        assert!(!read_back(&own).is_detached());
        let name = SnapshotName::Stored { table: 1, revision: 2, own: Arc::default() };
        let (files, table) = (own.files().clone(), Arc::new(NoHolders));
        let named = TableSnapshot::stored(name, files.clone(), FieldIds::default(), table.clone());
        let mut named = read_back(&named);
        assert!(named.attach(other.files().clone(), None).is_err() && named.is_detached());
        assert!(named.attach(files, Some(table)).is_ok() && !named.is_detached());
    }
}
