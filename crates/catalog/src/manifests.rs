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
pub(crate) mod records;
mod row_numbers;
#[cfg(test)]
pub(crate) mod tests;

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use parking_lot::{Mutex, RwLock};
use pivotwell_protocol::{FileId, Result};
use pivotwell_replication::{FileIndex, SmallFiles};
use pivotwell_snapshot::FileTree;

pub use self::changes::{AsOf, Change, Relisting};
pub(crate) use self::changes::{
    has_more_copies, has_rows_since, mark_dropped, revise_in, save_written,
};
<<<<<<< main
pub(crate) use self::disks::check as check_disks;
pub use self::disks::{Checked, disks_changed};
pub(crate) use self::disks::{note_present, rename_with_set};
||||||| base
pub(crate) use self::disks::check as check_disks;
pub use self::disks::{Checked, disks_changed};
=======
pub(crate) use self::deletions::DeletionLogs;
pub use self::deletions::LocatedRows;
pub use self::disks::{Checked, KnownDisks, disks_changed};
pub(crate) use self::disks::{DISKS_CHANGED, note_disks_changed};
>>>>>>> growth
pub use self::epochs::SignOfLife;
pub(crate) use self::epochs::{CommitIds, add_epochs, read_epochs};
pub use self::kept::is_uncommitted;
<<<<<<< main
pub(crate) use self::kept::{
    begin_backup, check_kept, close_open_backups, end_backup, last_backup,
};
use crate::{Catalog, Row, Transaction, values};
||||||| base
pub(crate) use self::kept::{begin_backup, end_backup};
use crate::{Catalog, Row, Transaction, values};
=======
pub(crate) use self::kept::{begin_backup, end_backup, purged_since, release};
pub use self::layout::{
    Clustering, ColumnRule, Constraints, Conversions, Fields, Layout, Rounding,
};
pub(crate) use self::newer_keys::NewerKeys;
use crate::{Cached, Catalog, Database};
>>>>>>> growth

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
}

/// The part of the catalog that has the manifests. It makes the changes that are no client's commit.
pub struct ManifestStore {
    database: Database,
    shown: RwLock<Arc<Manifests>>,
    catching_up: Mutex<()>,
    disks: Cached<KnownDisks>,
}

<<<<<<< main
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Constraints {
    /// Each has the positions of columns in which no two rows agree, unless one has a NULL.
    pub keys: Vec<Vec<usize>>,
    /// The most characters of each column's values.
    pub lengths: Vec<Option<u32>>,
    pub conversions: Box<Conversions>,
    /// The position of the primary key among the `keys`.
    pub primary: Option<u32>,
    /// What `CONSTRAINT` calls each of the `keys`. An older table has none.
    pub key_names: Vec<Option<String>>,
}

/// How the values that are given become those that are stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversions {
    /// One for each column, or none in a table that is older than they are.
    pub roundings: Vec<Rounding>,
    /// The time zone that its defaults were written in and the instant, unless it is that old too.
    pub zone: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnRule {
    pub required: bool,
    /// An expression, in SQL.
    pub default: Option<String>,
}

/// What a column of numbers, times or intervals does with a value that has more decimals than the column's type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rounding {
    /// It rounds the value, unless it is a plain `numeric`.
    #[default]
    ByType,
    /// Nobody declared its scale, so it refuses the value. Such a column is now made a plain `numeric`.
    Never,
    /// To a declared scale that its type does not show.
    To(i8),
    /// It is a plain `numeric`, since no decimal has the precision and the scale that were declared.
    Within { precision: i16, scale: i16 },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub id: FileId,
    pub description: Description,
    /// Of a file that a merge has made: the numbers that its rows had before.
    pub inherited: Vec<Range<u64>>,
    pub holders: Vec<DiskId>,
    pub added: u64,
    pub changed: u64,
    /// Another file has its rows. It is kept for the queries that began before, and for a backup.
    pub replaced: Option<u64>,
}

/// All that planning needs of a file, so that no coordinator reads its footer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub size: Bytes,
    pub checksum: u64,
    /// The rows of each row group, and its uncompressed size.
    pub row_groups: Vec<(Rows, Bytes)>,
    pub zones: Arc<[Zone]>,
}

#[derive(Clone, Debug)]
pub struct KnownDisk {
    pub holder: Arc<Holder>,
    pub retiring: bool,
    /// The catalog was accepted without it, and it has not joined since.
    pub is_given_up: bool,
}

#[derive(Default)]
pub(crate) struct Mirror(Mutex<Arc<Manifests>>);

||||||| base
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Constraints {
    /// Each has the positions of columns in which no two rows agree, unless one has a NULL.
    pub keys: Vec<Vec<usize>>,
    /// The most characters of each column's values.
    pub lengths: Vec<Option<u32>>,
    pub conversions: Box<Conversions>,
    /// The position of the primary key among the `keys`.
    pub primary: Option<u32>,
}

/// How the values that are given become those that are stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversions {
    /// One for each column, or none in a table that is older than they are.
    pub roundings: Vec<Rounding>,
    /// The time zone that its defaults were written in and the instant, unless it is that old too.
    pub zone: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnRule {
    pub required: bool,
    /// An expression, in SQL.
    pub default: Option<String>,
}

/// What a column of numbers, times or intervals does with a value that has more decimals than the column's type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rounding {
    /// It rounds the value, unless it is a plain `numeric`.
    #[default]
    ByType,
    /// Nobody declared its scale, so it refuses the value. Such a column is now made a plain `numeric`.
    Never,
    /// To a declared scale that its type does not show.
    To(i8),
    /// It is a plain `numeric`, since no decimal has the precision and the scale that were declared.
    Within { precision: i16, scale: i16 },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub id: FileId,
    pub description: Description,
    /// Of a file that a merge has made: the numbers that its rows had before.
    pub inherited: Vec<Range<u64>>,
    pub holders: Vec<DiskId>,
    pub added: u64,
    pub changed: u64,
    /// Another file has its rows. It is kept for the queries that began before, and for a backup.
    pub replaced: Option<u64>,
}

/// All that planning needs of a file, so that no coordinator reads its footer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub size: Bytes,
    pub checksum: u64,
    /// The rows of each row group, and its uncompressed size.
    pub row_groups: Vec<(Rows, Bytes)>,
    pub zones: Arc<[Zone]>,
}

#[derive(Clone, Debug)]
pub struct KnownDisk {
    pub holder: Arc<Holder>,
    pub retiring: bool,
    /// The catalog was accepted without it, and it has not joined since.
    pub is_given_up: bool,
}

#[derive(Default)]
pub(crate) struct Mirror(Mutex<Arc<Manifests>>);

=======
>>>>>>> growth
impl Manifest {
    /// Of the files that were replaced by `revision` and are still kept: how many wait only for their last
    /// reader, and how many a backup names.
    pub fn count_replaced(&self, revision: u64) -> [usize; 2] {
        [&self.replaced, &self.backed_up]
            .map(|it| it.iter().take_while(|it| it.0 <= revision).count())
    }

    /// Whether it has no file at all, not even a replaced one.
    pub fn is_empty(&self) -> bool {
        self.files.summary().files == 0 && self.replaced.is_empty() && self.backed_up.is_empty()
    }
}

impl ManifestStore {
    pub(crate) fn new(database: Database) -> Self {
        let (shown, catching_up) = Default::default();
        Self { database, shown, catching_up, disks: disks::cache() }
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

    /// `None` if it is no stored table.
    pub fn layout(&self, table: &crate::Table) -> Result<Option<Layout>> {
        let own = self.uncommitted(|it| {
            it.written.get(&table.id).map(|it| (it.layout.clone(), it.cluster_by.clone()))
        });
        let (mut layout, cluster_by) = own.flatten().unwrap_or_default();
        if layout.is_none() {
            layout = self.manifests()?.tables.get(&table.id).map(|it| it.layout.clone());
        }
        layout
            .as_mut()
            .zip(cluster_by)
            .map(|(layout, columns)| layout.cluster_by(&columns))
            .transpose()?;
        Ok(layout)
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

    /// As they were last read, which may be long ago.
    pub fn last_manifests(&self) -> Arc<Manifests> {
        Arc::clone(&self.0.manifests.0.lock())
    }
}
<<<<<<< main

fn catch_up(db: &Transaction, old: &Manifests) -> Result<Manifests> {
    let sql =
        "SELECT id, changed, purged, dropped, copies, rules, name, appended FROM stored_tables";
    let mut tables = BTreeMap::new();
    for row in db.map(sql, &[], |row| Ok(row.clone()))? {
        let (id, changed, purged): (i64, u64, u64) = (row.get(0)?, row.get(1)?, row.get(2)?);
        let known = old.tables.get(&id).filter(|_| purged <= old.revision);
        if let Some(known) = known.filter(|known| known.changed == changed) {
            tables.insert(id, Arc::clone(known));
            continue;
        }
        let (since, mut entries) =
            known.map(|it| (it.changed, it.entries.clone())).unwrap_or_default();
        entries.extend(db.map(
            "SELECT added, ordinal, id, description, holders, changed, replaced FROM stored_files
             WHERE table_id = $1 AND changed > $2",
            &values![id, since],
            read_entry,
        )?);
        // Its table is unreadable too then, and its files are still looked after.
        let copies = row.get(4)?;
        let layout = read_layout(copies, &row.get::<bytes::Bytes>(5)?)
            .unwrap_or_else(|_| Layout { copies, ..Layout::default() });
        let (name, dropped, appended) = (row.get(6)?, row.get(3)?, row.get(7)?);
        tables.insert(id, Arc::new(Manifest { name, layout, changed, appended, dropped, entries }));
    }
    let revision = db.counter(REVISION)?;
    let disks = db.map("SELECT id, name, address, retiring, changed FROM disks", &[], |row| {
        let disk = DiskId(row.get::<i64>(0)? as u64);
        let holder = Arc::new(Holder { disk, name: row.get(1)?, address: row.get(2)?, zone: None });
        // It is 0 after an upgrade.
        let changed: u64 = row.get(4)?;
        let is_given_up = changed > 0 && pivotwell_replication::has_leapt(changed, revision);
        Ok((disk, KnownDisk { holder, retiring: row.get(3)?, is_given_up }))
    })?;
    let backups = db.map("SELECT earliest, latest FROM backups", &[], |row| {
        Ok(row.get(0)?..=row.get::<Option<u64>>(1)?.unwrap_or(u64::MAX))
    })?;
    Ok(Manifests { revision, tables, disks: disks.into_iter().collect(), backups })
}

/// Each part follows the earlier ones, unless the row is older than that part is.
fn next<T: Default + DeserializeOwned>(rest: &[u8]) -> postcard::Result<(T, &[u8])> {
    if rest.is_empty() { Ok((T::default(), rest)) } else { postcard::take_from_bytes(rest) }
}

pub(crate) fn read_layout(copies: usize, encoded: &[u8]) -> postcard::Result<Layout> {
    let (rules, rest): (Vec<ColumnRule>, _) = postcard::take_from_bytes(encoded)?;
    let ((keys, lengths), rest): ((Vec<Vec<usize>>, _), _) = next(rest)?;
    let (conversions, rest) = next(rest)?;
    // An older row does not say which key is primary. The first that allows no NULL behaves as one.
    let (primary, rest) = match rest {
        [] => {
            let first = (0..).zip(&keys).find(|key| key.1.iter().all(|&at| rules[at].required));
            (first.map(|it| it.0), rest)
        }
        rest => postcard::take_from_bytes(rest)?,
    };
    let (key_names, _) = next(rest)?;
    let constraints = Constraints { keys, lengths, conversions, primary, key_names };
    Ok(Layout { copies, rules, constraints })
}

fn read_entry(row: &Row) -> Result<((u64, u64), Arc<Entry>)> {
    let (id, described) = (row.get::<String>(2)?, row.get::<bytes::Bytes>(3)?);
    let (description, rest) = postcard::take_from_bytes(&described).map_err(Error::internal)?;
    let entry = Entry {
        id: id.parse().map_err(|()| Error::internal(format!("{id} is not the id of a file")))?,
        description,
        inherited: next(rest).map_err(Error::internal)?.0,
        holders: decode(row, 4)?,
        added: row.get(0)?,
        changed: row.get(5)?,
        replaced: row.get(6)?,
    };
    Ok(((row.get(0)?, row.get(1)?), Arc::new(entry)))
}

fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(Error::internal)
}

fn decode<T: DeserializeOwned>(row: &Row, column: usize) -> Result<T> {
    postcard::from_bytes(&row.get::<bytes::Bytes>(column)?).map_err(Error::internal)
}
||||||| base

fn catch_up(db: &Transaction, old: &Manifests) -> Result<Manifests> {
    let sql =
        "SELECT id, changed, purged, dropped, copies, rules, name, appended FROM stored_tables";
    let mut tables = BTreeMap::new();
    for row in db.map(sql, &[], |row| Ok(row.clone()))? {
        let (id, changed, purged): (i64, u64, u64) = (row.get(0)?, row.get(1)?, row.get(2)?);
        let known = old.tables.get(&id).filter(|_| purged <= old.revision);
        if let Some(known) = known.filter(|known| known.changed == changed) {
            tables.insert(id, Arc::clone(known));
            continue;
        }
        let (since, mut entries) =
            known.map(|it| (it.changed, it.entries.clone())).unwrap_or_default();
        entries.extend(db.map(
            "SELECT added, ordinal, id, description, holders, changed, replaced FROM stored_files
             WHERE table_id = $1 AND changed > $2",
            &values![id, since],
            read_entry,
        )?);
        let layout =
            read_layout(row.get(4)?, &row.get::<bytes::Bytes>(5)?).map_err(Error::internal)?;
        let (name, dropped, appended) = (row.get(6)?, row.get(3)?, row.get(7)?);
        tables.insert(id, Arc::new(Manifest { name, layout, changed, appended, dropped, entries }));
    }
    let revision = db.counter(REVISION)?;
    let disks = db.map("SELECT id, name, address, retiring, changed FROM disks", &[], |row| {
        let disk = DiskId(row.get::<i64>(0)? as u64);
        let holder = Arc::new(Holder { disk, name: row.get(1)?, address: row.get(2)?, zone: None });
        // It is 0 after an upgrade.
        let changed: u64 = row.get(4)?;
        let is_given_up = changed > 0 && pivotwell_replication::has_leapt(changed, revision);
        Ok((disk, KnownDisk { holder, retiring: row.get(3)?, is_given_up }))
    })?;
    let backups = db.map("SELECT earliest, latest FROM backups", &[], |row| {
        Ok(row.get(0)?..=row.get::<Option<u64>>(1)?.unwrap_or(u64::MAX))
    })?;
    Ok(Manifests { revision, tables, disks: disks.into_iter().collect(), backups })
}

/// Each part follows the earlier ones, unless the row is older than that part is.
fn next<T: Default + DeserializeOwned>(rest: &[u8]) -> postcard::Result<(T, &[u8])> {
    if rest.is_empty() { Ok((T::default(), rest)) } else { postcard::take_from_bytes(rest) }
}

pub(crate) fn read_layout(copies: usize, encoded: &[u8]) -> postcard::Result<Layout> {
    let (rules, rest): (Vec<ColumnRule>, _) = postcard::take_from_bytes(encoded)?;
    let ((keys, lengths), rest): ((Vec<Vec<usize>>, _), _) = next(rest)?;
    let (conversions, rest) = next(rest)?;
    // An older row does not say which key is primary. The first that allows no NULL behaves as one.
    let primary = match rest {
        [] => {
            (0..).zip(&keys).find(|key| key.1.iter().all(|&at| rules[at].required)).map(|it| it.0)
        }
        rest => postcard::from_bytes(rest)?,
    };
    let constraints = Constraints { keys, lengths, conversions, primary };
    Ok(Layout { copies, rules, constraints })
}

fn read_entry(row: &Row) -> Result<((u64, u64), Arc<Entry>)> {
    let (id, described) = (row.get::<String>(2)?, row.get::<bytes::Bytes>(3)?);
    let (description, rest) = postcard::take_from_bytes(&described).map_err(Error::internal)?;
    let entry = Entry {
        id: id.parse().map_err(|()| Error::internal(format!("{id} is not the id of a file")))?,
        description,
        inherited: next(rest).map_err(Error::internal)?.0,
        holders: decode(row, 4)?,
        added: row.get(0)?,
        changed: row.get(5)?,
        replaced: row.get(6)?,
    };
    Ok(((row.get(0)?, row.get(1)?), Arc::new(entry)))
}

fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(Error::internal)
}

fn decode<T: DeserializeOwned>(row: &Row, column: usize) -> Result<T> {
    postcard::from_bytes(&row.get::<bytes::Bytes>(column)?).map_err(Error::internal)
}
=======
>>>>>>> growth
