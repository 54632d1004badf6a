//! What a cluster remembers: its tables, their statistics, and the history of its queries with
//! their adaptations. It is one database, SQLite or PostgreSQL, which all coordinators share.
//!
//! A change to a table is on disk before it is confirmed. A change to the history is in the
//! operating system's hands before it is confirmed, so it survives the death of the process, and
//! reaches the disk a moment later. No crash of either kind makes a query id come round again.

mod audit;
mod backup;
mod cached;
mod column_types;
mod contents;
mod counts;
mod database;
mod directory;
pub mod encoding;
mod gateway_sessions;
mod giving_up;
mod grouping;
mod history;
mod home;
mod identity;
mod journals;
mod late_commits;
mod lease;
mod listings;
mod loaded_files;
mod manifests;
mod migrations;
mod ownership;
mod passes;
mod recorder;
mod replica_keys;
mod replica_records;
mod replica_set;
mod reset_at_start;
mod samples;
mod statistics;
mod tables;
#[cfg(test)]
mod testing;
mod uncommitted;
mod unreadable;
mod users;
mod views;

use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pivotwell_protocol::{EpochId, Error, Result};

use cached::Cached;
use database::{Database, Durability, Row, ToValue, Transaction, Value};

pub use audit::{Audit, AuditEntry, LoggedChange};
pub use backup::{
    BackedUpCatalog, Export, ExportedFile, RestoredFiles, RestoredTable, back_up, restore,
};
pub use column_types::is_equal_as_stored;
pub use contents::{
    Contents, Refill, Written, check_name_length, conflict, is_conflict, keys_conflict,
    not_gathered, row_conflict, rows_sorted,
};
pub use counts::{Count, Health};
pub use database::address::has_password;
pub use database::{PATIENCE, Period, hurry_this_thread, missing_commit, unproven};
pub use database::{SQLITE_WRITER_COMMAND, patiently, serve_as_sqlite_writer};
pub use directory::{
    Acl, Actor, AttachedCatalog, Condition, ConditionSource, ConditionText, Directory,
    DirectoryChange, DirectoryUpdate, Grant, GrantAction, GrantChange, Index, MapUpdate, Namespace,
    Need, Object, PlannedCondition, Policy, PolicyChange, PolicyParts, PolicyRows, Principal,
    Privilege, QualifiedName, RelationEntry, RelationId, RelationKind, RoleId, RowSecurity,
    SchemaEntry, SchemaId, TEMPORARY_ALIAS, UsedRight, ViewLinks, WrittenName, is_temporary,
};
pub use gateway_sessions::{CommitStatus, SessionCommit, SessionTerm};
pub use history::{
    AdaptationRecord, QueryFilter, QueryRecord, QueryState, Retention, SavedProfile, Shown,
};
pub use identity::{Adoption, Restored};
pub use loaded_files::{FileVersions, LoadHistory};
pub use manifests::{
    Alterations, Altered, AsOf, Change, Check, Checked, Clustering, ColumnRule, Constraints,
    Conversions, DroppedTable, Fields, Layout, LocatedRows, Manifest, ManifestStore, Manifests,
    PastName, PastTable, Relisting, Retained, Room, Rounding, SignOfLife, WriteSource,
    disks_changed, is_uncommitted,
};
pub use ownership::{Coordinator, DISTINCT_IDS, LEASE, Member, Roll, Unfinished};
pub use passes::{RecordedPasses, shared_session};
pub use recorder::QueryChange;
pub use replica_records::{RecordBytes, ReplicaContents, ReplicaRecord};
pub use replica_set::RecordedSet;
pub use statistics::{ColumnStatistics, Statistics};
pub use tables::{Table, TableDefinition, duplicate_table, undefined as undefined_table};
pub use uncommitted::{Commit, KeysInDoubt, QueryReads, Reading, Scope, WholeRead};
pub use users::{Author, PUBLIC, SIGNS_ON, User, UserChange, UserOptions, Users};
pub use views::{FullNames, Reads, View, Views};

/// A handle on the catalog. Clones share it. Every call but [`Self::record`] blocks.
///
/// A change commits at once, unless the handle is [a transaction's](Self::begin).
#[derive(Clone)]
pub struct Catalog(Arc<Shared>, Option<Arc<Mutex<uncommitted::Uncommitted>>>);

struct Shared {
    database: Database,
    tables: tables::Registry,
    manifests: ManifestStore,
    inserts: grouping::Grouping<uncommitted::WaitingCommit>,
    commit_ids: Mutex<manifests::CommitIds>,
    views: Cached<Views>,
    directory: Cached<Directory>,
    unsaved_logins: Mutex<Vec<AuditEntry>>,
    replica_set: Cached<RecordedSet>,
    query_ids: Mutex<history::QueryIds>,
    recorder: recorder::Recorder,
    member: OnceLock<(u64, Member)>,
    is_shared: AtomicBool,
    /// The last that this process has opened.
    epoch: Mutex<EpochId>,
    reset_at_start: Mutex<Option<reset_at_start::ResetAtStart>>,
}

impl Catalog {
    /// Opens a `postgres://` URL, or a SQLite file, which is made if need be.
    pub fn open(location: impl AsRef<OsStr>) -> Result<Self> {
        let database = Database::open(&location.as_ref().to_string_lossy())?;
        let tables = tables::Registry::load(&database)?;
        let query_ids = Mutex::new(history::QueryIds::reserve(&database)?);
        let (recorder, member) = (recorder::Recorder::start(database.clone())?, OnceLock::new());
        let shared = Arc::new(Shared {
            manifests: ManifestStore::new(database.clone()),
            database,
            tables,
            inserts: Default::default(),
            commit_ids: Mutex::default(),
            views: views::cache(),
            directory: directory::store::cache(),
            unsaved_logins: Mutex::default(),
            replica_set: replica_set::cache(),
            query_ids,
            recorder,
            member,
            is_shared: AtomicBool::new(false),
            epoch: Mutex::default(),
            reset_at_start: Mutex::default(),
        });
        Ok(Self(shared, None))
    }

    /// Says that other coordinators use the database too. This program must have the subcommand
    /// [`SQLITE_WRITER_COMMAND`].
    pub fn share(&self) {
        self.0.is_shared.store(true, Relaxed);
        self.0.database.share();
    }

    pub fn is_shared(&self) -> bool {
        self.0.is_shared.load(Relaxed)
    }

    /// Those that SQLite may keep it in. Nothing else in this process may open them.
    pub fn files(&self) -> Vec<PathBuf> {
        self.0.database.files()
    }

    /// Why this process can go on with it no longer, though a new one could.
    pub fn fault(&self) -> Option<Error> {
        self.0.database.fault()
    }

    /// Leaves all of a SQLite catalog in its one file. No write succeeds afterwards.
    pub fn close(&self) {
        self.0.database.close();
    }

    fn database(&self) -> &Database {
        &self.0.database
    }

    /// Catches up with what other coordinators have changed. It is one small read if that is
    /// nothing, so each statement begins with it.
    pub fn refresh(&self) -> Result<()> {
        self.0.database.observe()?;
        self.0.tables.catch_up(&self.0.database)?;
        self.catch_up_edits()
    }
}

impl std::fmt::Debug for Catalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Catalog").field(&self.0.database.place()).finish()
    }
}
