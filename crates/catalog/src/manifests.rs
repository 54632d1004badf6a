//! The manifests of stored tables: which files each has, and which disks hold their copies.
//!
//! Every change raises one revision, and memory shows all manifests as of one revision. So a query
//! that takes [`Manifests`] once reads one snapshot of all its tables. Only what has changed since is
//! read to catch up, and the new manifests share all else with the old.

mod catching_up;
mod changes;
mod clustering;
mod deletions;
mod disks;
mod epochs;
mod kept;
mod layout;
mod newer_keys;
mod past;
pub(crate) mod records;
mod retention;
mod row_numbers;
#[cfg(test)]
pub(crate) mod tests;
mod undropping;
mod versions;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use parking_lot::{Mutex, RwLock};
use pivotwell_protocol::{FileId, Result};
use pivotwell_replication::{FileIndex, SmallFiles};
use pivotwell_snapshot::FileTree;

pub use self::changes::{Altered, AsOf, Change, Relisting, WriteSource};
pub(crate) use self::changes::{
    has_more_copies, has_rows_since, mark_dropped, revise_in, save_written,
};
pub(crate) use self::deletions::DeletionLogs;
pub use self::deletions::LocatedRows;
pub use self::disks::{Checked, KnownDisks, disks_changed};
pub(crate) use self::disks::{DISKS_CHANGED, note_disks_changed, note_present};
pub use self::epochs::SignOfLife;
pub(crate) use self::epochs::{CommitIds, add_epochs, read_epochs};
pub use self::kept::is_uncommitted;
pub(crate) use self::kept::{
    begin_backup, check_kept, close_open_backups, end_backup, last_backup, purged_since, release,
};
pub use self::layout::{
    Alterations, Check, Clustering, ColumnRule, Constraints, Conversions, Fields, Layout, Rounding,
};
pub(crate) use self::newer_keys::NewerKeys;
pub use self::past::{PastName, PastTable};
pub use self::retention::{Retained, Room};
pub use self::undropping::DroppedTable;
pub(crate) use self::undropping::forget_dropped_tables;
pub(crate) use self::versions::VersionsOfCommit;
use crate::{Cached, Catalog, Database, Table, conflict, is_conflict};

pub(crate) const REVISION: &str = "storage";

/// Cloning it copies pointers.
#[derive(Clone, Debug, Default)]
pub struct Manifests {
    pub revision: u64,
    /// By the id of the table. Dropped ones are here until their files may go.
    pub tables: OrdMap<i64, Arc<Manifest>>,
    /// Of all manifests, replaced files too.
    pub files: FileIndex,
    pub disks: Arc<KnownDisks>,
    /// For each backup whose files are kept, the revisions that it may have.
    backups: Vec<RangeInclusive<u64>>,
}

#[derive(Clone, Debug, Default)]
pub struct Manifest {
    /// Of its table. Another may have it by now.
    pub name: String,
    pub layout: Layout,
    pub changed: u64,
    /// The revision at which rows were last added or deleted. A compaction does neither.
    pub appended: u64,
    pub dropped: Option<u64>,
    /// The [number](row_numbers) that the next row to be committed gets.
    pub next_row: u64,
    /// Those that hold the table's rows.
    pub files: FileTree,
    /// Those of `files` that a compaction may take.
    pub small_files: SmallFiles,
    /// Those of `files` that have so many deleted rows that they are worth writing again.
    pub sparse_files: OrdSet<FileId>,
    /// The files that have been replaced, each after the revision at which it was. Those that a backup
    /// names are apart, so that a search for spent files need not pass over them.
    replaced: OrdSet<(u64, FileId)>,
    backed_up: OrdSet<(u64, FileId)>,
    /// So are those that earlier versions of the table may need.
    history: OrdSet<(u64, FileId)>,
    pub retained: Retained,
}

/// The part of the catalog that has the manifests. It makes the changes that are no client's commit.
pub struct ManifestStore {
    database: Database,
    shown: RwLock<Arc<Manifests>>,
    catching_up: Mutex<()>,
    disks: Cached<KnownDisks>,
    default_retention: RwLock<Duration>,
}

impl Manifest {
    /// Whether it has no file at all, not even a replaced one.
    pub fn is_empty(&self) -> bool {
        self.files.summary().files == 0 && self.all_replaced().next().is_none()
    }

    fn all_replaced(&self) -> impl Iterator<Item = &(u64, FileId)> {
        self.replaced.iter().chain(&self.history).chain(&self.backed_up)
    }
}

impl ManifestStore {
    pub(crate) fn new(database: Database) -> Self {
        let (shown, catching_up, default_retention) = Default::default();
        Self { database, shown, catching_up, disks: disks::cache(), default_retention }
    }

    /// Those that were read last. It never waits for the database.
    pub fn last_read(&self) -> Arc<Manifests> {
        self.shown.read().clone()
    }

    fn current(&self) -> Result<Arc<Manifests>> {
        let (wanted, shown) = (self.database.observed(REVISION), self.last_read());
        if shown.revision >= wanted {
            return Ok(shown);
        }
        let (_in_turn, shown) = (self.catching_up.lock(), self.last_read());
        if shown.revision >= wanted {
            return Ok(shown);
        }
        let latest = Arc::new(self.database.read(|db| self.catch_up(db, &shown))?);
        *self.shown.write() = latest.clone();
        Ok(latest)
    }
}

impl Catalog {
    /// All manifests that are read from now on are of this revision, or of a later one.
    pub fn revision(&self) -> u64 {
        self.database().observed(REVISION)
    }

    /// `None` if it is no stored table. Fails with 40001 if it has been altered since `table` was read.
    pub fn layout(&self, table: &Table) -> Result<Option<Layout>> {
        let mut layout = self.latest_layout(table.id)?;
        if layout.as_ref().is_some_and(|it| it.alterations.version < table.layout_version) {
            layout = self.database().observe().and_then(|_| self.latest_layout(table.id))?;
        }
        match layout {
            Some(it) if it.alterations.version != table.layout_version => {
                Err(conflict(&table.definition.name))
            }
            layout => Ok(layout),
        }
    }

    pub(crate) fn latest_layout(&self, table: i64) -> Result<Option<Layout>> {
        let own = self.uncommitted(|it| {
            it.written
                .get(&table)
                .and_then(|it| it.layout.as_ref().or(it.altered.as_ref()))
                .cloned()
        });
        match own.flatten() {
            None => Ok(self.manifests()?.tables.get(&table).map(|it| it.layout.clone())),
            own => Ok(own),
        }
    }

    /// The table of this name, if there is one, and its [layout](Self::layout), both as of one moment.
    pub fn table_with_layout(&self, name: &str) -> Result<Option<(Arc<Table>, Option<Layout>)>> {
        const MOST_TRIES: usize = 100;
        for _ in 0..MOST_TRIES {
            let Some(table) = self.table(name) else { return Ok(None) };
            match self.layout(&table) {
                Err(error) if is_conflict(&error) && table.definition.check_readable().is_ok() => {
                    self.refresh()?
                }
                Err(error) if is_conflict(&error) => return Ok(Some((table, None))),
                layout => return Ok(Some((table, layout?))),
            }
        }
        Err(conflict(name))
    }

    /// No older than this process's last change, or its last [`Self::refresh`].
    pub fn manifests(&self) -> Result<Arc<Manifests>> {
        self.manifest_store().current()
    }

    /// The size of one replica of each file of the tables with these ids, the transaction's files too.
    pub fn stored_bytes(
        &self,
        tables: impl Iterator<Item = i64>,
    ) -> Result<pivotwell_protocol::Bytes> {
        let (manifests, written) = (self.manifests()?, self.written());
        let sizes = tables.flat_map(|id| {
            let own = written.get(&id).into_iter().flat_map(|it| &it.files).map(|it| it.file.size);
            own.chain(manifests.tables.get(&id).map(|it| it.files.summary().size))
        });
        Ok(sizes.sum())
    }

    pub fn manifest_store(&self) -> &ManifestStore {
        &self.0.manifests
    }
}
