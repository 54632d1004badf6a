//! Tables, views and the directory at one moment, and the edits that lead from one moment to the next.
//!
//! An edit means what [`Contents::apply`] does in memory, and nothing else. A transaction applies
//! its edits to see them. Its commit applies them again, to what the database holds by then, and
//! saves the difference. Applying an edit checks its author's rights, so the commit checks them too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{Error, FileId, Result, SqlState};
use pivotwell_snapshot::{FileEntry, RowsByFile, TableSnapshot, UNCOMMITTED, WrittenFile};

use crate::backup::RestoredCluster;
use crate::loaded_files::{FileLoad, LoadHistory, Loads};
use crate::tables::{replaced, undefined};
use crate::uncommitted::WriteRead;
use crate::{
    Actor, Directory, DirectoryChange, DroppedTable, FullNames, Layout, Need, Principal, Privilege,
    QualifiedName, RelationId, RelationKind, RoleId, Table, UserChange, View, Views,
};

const CONFLICT: &str = "could not serialize access due to concurrent update";
const KEYS_CONFLICT: &str = "another write added rows while the keys were checked";
/// Names are indexed, and an entry of PostgreSQL's indexes may have 2,704 bytes.
const MAX_NAME_BYTES: usize = 1024;

/// Cheap to clone while it has no edits.
#[derive(Clone)]
pub struct Contents {
    pub tables: Arc<BTreeMap<String, Arc<Table>>>,
    pub views: Arc<Views>,
    pub directory: Arc<Directory>,
    /// The author of the edits at hand. `None` is the cluster itself.
    author: Option<Arc<Principal>>,
    /// The table that the edits at hand have made. Whoever may make it may fill it.
    just_made: Option<i64>,
    /// What the author of the edits at hand should be told.
    pub(crate) warning: Option<Error>,
    /// What the edits add to stored tables. This and the next two are by the table's id.
    pub(crate) written: BTreeMap<i64, Written>,
    pub(crate) loads: BTreeMap<i64, Loads>,
    pub(crate) auto_analyze: BTreeMap<i64, bool>,
    /// `None` stands for the cluster's default.
    pub(crate) retention: BTreeMap<RelationId, Option<Duration>>,
}

/// What a transaction does to the manifest of one table.
#[derive(Clone, Default)]
pub struct Written {
    /// Set if it makes the table.
    pub layout: Option<Layout>,
    pub files: Vec<Arc<WrittenFile>>,
    /// In committed files and in its own. Compaction may have moved some since.
    pub deleted: Arc<RowsByFile>,
    /// Committed files whose live rows the new ones have, in the order of the table.
    pub(crate) merged: Vec<Arc<FileEntry>>,
    /// Set if the new files have those rows sorted, and not in their old order: the level of the files.
    pub(crate) sorted: Option<u8>,
    /// Of restored files that had been sorted.
    pub(crate) levels: Arc<BTreeMap<FileId, u8>>,
    /// Set if it alters a table that it does not make.
    pub(crate) altered: Option<Layout>,
    /// Set if it brings the table back.
    pub undropped: Option<Arc<DroppedTable>>,
    /// The earliest version of the layout with which any of its files was written.
    pub(crate) files_version: Option<u32>,
    /// It changes what queries find, as a compaction does not.
    pub(crate) changes_rows: bool,
}

impl Written {
    pub(crate) fn note_files_of(&mut self, layout_version: Option<u32>) {
        self.files_version = self.files_version.into_iter().chain(layout_version).min();
    }

    /// The rows that it deletes from its own files, and those from committed ones.
    pub fn deleted_by_origin(&self) -> [RowsByFile; 2] {
        let own = BTreeSet::from_iter(self.files.iter().filter_map(|it| it.stored_id()));
        RowsByFile::clone(&self.deleted)
            .into_iter()
            .partition(|(file, _)| own.contains(file))
            .into()
    }
}

/// What a name stands for.
#[derive(Clone, PartialEq)]
pub(crate) enum Meaning {
    Nothing,
    Table(i64),
    /// With its [`View::id`].
    View(String),
}

impl Meaning {
    /// Nothing, unless it is a view's name.
    pub(crate) fn of_view(name: &str, directory: &Directory) -> Self {
        directory.view_body(name).cloned().map_or(Self::Nothing, Self::View)
    }
}

/// Why a table is given new contents.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Refill {
    Truncate,
    /// Its rows are written again, under other columns or keys.
    Alter,
    Restore,
    Refresh,
}

impl Refill {
    pub fn tag(self) -> &'static str {
        match self {
            Self::Truncate => "TRUNCATE TABLE",
            Self::Alter => "ALTER TABLE",
            Self::Restore => "RESTORE TABLE",
            Self::Refresh => "REFRESH MATERIALIZED VIEW",
        }
    }

    pub fn need(self) -> Need {
        match self {
            Self::Truncate => Need::Privilege(Privilege::Truncate),
            Self::Alter | Self::Restore | Self::Refresh => Need::Ownership,
        }
    }
}

pub(crate) type Revise = Box<dyn Fn(&Table) -> Result<Table> + Send + Sync>;

pub(crate) type Premise = Box<dyn Fn(&Contents) -> Result<()> + Send + Sync>;

pub(crate) enum Edit {
    /// Says who makes the edits after it.
    ActAs(Arc<Actor>),
    /// A stored table has a layout.
    CreateTable {
        table: Arc<Table>,
        layout: Option<Layout>,
        replace: bool,
    },
    /// `table` takes the place of the table of the [version](Table::version) `old`, and keeps its grants and its indexes.
    Refill {
        old: (i64, u32),
        table: Arc<Table>,
        layout: Layout,
        reason: Refill,
    },
    DropTable {
        name: String,
        if_exists: bool,
    },
    /// A drop of this name that finds nothing, whatever has the name by now. It has a drop's premises.
    DropNothing(String),
    /// `grow` gives the table the statistics that it has with the files.
    Append {
        table: Arc<Table>,
        files: Vec<Arc<WrittenFile>>,
        /// What its statement needs, on some column at least.
        privileges: Vec<Privilege>,
        grow: Revise,
    },
    /// It follows the `Append` of the files' rows.
    Load {
        table: i64,
        load: Arc<FileLoad>,
    },
    /// It follows the `Refill` that has made the table.
    InheritLoads {
        table: i64,
        from: LoadHistory,
    },
    /// An `Append` follows it, which checks its author's rights and that the table is still there.
    Delete {
        table: i64,
        rows: RowsByFile,
        /// Keeps the records of replaced files, which say where compaction has moved the rows.
        _pin: TableSnapshot,
    },
    Merge {
        table: Arc<Table>,
        files: Vec<Arc<WrittenFile>>,
        merged: TableSnapshot,
        sorted: Option<u8>,
    },
    /// These rows of a sort's new files have been deleted from its old ones.
    CarryOver {
        table: i64,
        rows: RowsByFile,
    },
    /// Takes the place of what earlier edits delete from committed files.
    Relocate {
        table: i64,
        rows: RowsByFile,
    },
    /// `table` gets the next version of its layout, and what `revise` makes of it. Its files stay.
    Alter {
        table: Arc<Table>,
        layout: Box<Layout>,
        revise: Revise,
        /// False if every query finds what it found before.
        changes_columns: bool,
    },
    Undrop {
        table: Arc<Table>,
        dropped: Arc<DroppedTable>,
    },
    /// Takes the place of all contents, which must be empty.
    RestoreCluster(Box<RestoredCluster>),
    /// All that a table has which an earlier edit has made from a backup.
    RestoreFiles {
        table: i64,
        written: Box<Written>,
    },
    Retention {
        table: Arc<Table>,
        retention: Option<Duration>,
    },
    /// Of its statistics, or of the columns that its files have. No answer rests on it.
    Revise {
        table: Arc<Table>,
        revise: Revise,
    },
    AutoAnalyze {
        table: i64,
        wanted: bool,
    },
    CreateView {
        name: String,
        view: Arc<View>,
        full_names: FullNames,
        replace: bool,
    },
    DropView {
        name: String,
        if_exists: bool,
    },
    Users(UserChange),
    Directory(DirectoryChange),
    /// A statement has found nothing to do. Its success rests on earlier commits, which no replica may
    /// have yet, so it commits and is confirmed like any other.
    Idle,
    /// A statement that wrote has read this table, as of `revision` or later.
    Read {
        table: Arc<Table>,
        revision: u64,
    },
    /// The same, of the view of this name, with what the name meant before the statement.
    ReadView(String, Meaning),
    /// Shows a later drop that others have put another table in the place of one that was read.
    WriteRead(WriteRead),
    /// What later edits rest on. With a `revision`, the table must also have gained no rows since.
    Expect {
        name: String,
        meaning: Meaning,
        revision: Option<u64>,
    },
    /// The table of this name, which the next edit replaces, has no more than `copies`.
    MostCopies {
        name: String,
        copies: usize,
    },
    /// Anything else that the edits around it rest on.
    Require(Premise),
    /// The statement at hand does this deed, which only an administrator may.
    RequireAdmin(&'static str),
    /// No key was in the table twice, with the rows that it had at `revision`.
    KeysChecked {
        table: Arc<Table>,
        revision: u64,
    },
    /// Its new rows in this table have the keys of rows that it deletes, and so need no check.
    KeysKept(Arc<Table>),
}

/// For any name that the catalog is to keep, so that it fits both kinds of database.
pub fn check_name_length(name: &str) -> Result<()> {
    (name.len() <= MAX_NAME_BYTES).then_some(()).ok_or_else(|| {
        let message =
            format!("a name may have {MAX_NAME_BYTES} bytes, and this has {}", name.len());
        Error::new(SqlState::NAME_TOO_LONG, message)
    })
}

/// Another transaction has changed what this one rests on.
pub fn conflict(name: &str) -> Error {
    conflict_for(format!("Another transaction has changed \"{name}\"."))
}

/// It may commit once its keys have been checked again.
pub fn keys_conflict() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, KEYS_CONFLICT)
        .with_hint("Nothing has changed. Run the transaction again.")
}

/// A sort and a delete have met. Whichever comes second may commit once it has looked the rows up in the sorted files.
pub fn rows_sorted() -> Error {
    conflict_for("The table was sorted while rows were deleted from it.".into())
}

/// Inserts that were to share a file have not committed, and each is to run again by itself.
pub fn not_gathered() -> Error {
    conflict_for("The insert could not share a file with others.".into())
}

pub fn row_conflict() -> Error {
    conflict_for("Another transaction has updated or deleted one of the same rows.".into())
}

pub(crate) fn conflict_for(detail: String) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, CONFLICT)
        .with_detail(detail)
        .with_hint("Nothing has changed. Run the transaction again.")
}

pub fn is_conflict(error: &Error) -> bool {
    error.state == SqlState::SERIALIZATION_FAILURE
        && [CONFLICT, KEYS_CONFLICT].contains(&&*error.message)
}

impl Edit {
    /// Whether it only notes what the others rest on.
    pub fn is_premise(&self) -> bool {
        matches!(
            self,
            Self::ActAs(_)
                | Self::Read { .. }
                | Self::ReadView(..)
                | Self::WriteRead(_)
                | Self::Expect { .. }
                | Self::MostCopies { .. }
                | Self::Require(_)
                | Self::RequireAdmin(_)
                | Self::KeysChecked { .. }
                | Self::KeysKept(_)
        )
    }

    pub fn restores_cluster(&self) -> bool {
        matches!(self, Self::RestoreCluster(_))
    }

    pub fn changes_nothing(&self) -> bool {
        self.is_premise() || matches!(self, Self::Idle)
    }

    /// The name whose table it makes or removes.
    pub fn redefined_table(&self) -> Option<&str> {
        match self {
            Self::CreateTable { table, .. } | Self::Refill { table, .. } => {
                Some(&table.definition.name)
            }
            Self::DropTable { name, .. } => Some(name),
            _ => None,
        }
    }

    /// The same, of a table or a view.
    pub fn redefined_name(&self) -> Option<&str> {
        match self {
            Self::CreateView { name, .. } | Self::DropView { name, .. } => Some(name),
            Self::DropNothing(name) => Some(name),
            _ => self.redefined_table(),
        }
    }
}

impl Contents {
    pub(crate) fn new(
        tables: Arc<BTreeMap<String, Arc<Table>>>,
        views: Arc<Views>,
        directory: Arc<Directory>,
    ) -> Self {
        let (author, just_made, warning, written, auto_analyze, retention) = Default::default();
        Self {
            tables,
            views,
            directory,
            author,
            just_made,
            warning,
            written,
            loads: BTreeMap::new(),
            auto_analyze,
            retention,
        }
    }

    /// Whether both were taken from the same copies in memory.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.tables, &other.tables)
            && Arc::ptr_eq(&self.views, &other.views)
            && Arc::ptr_eq(&self.directory, &other.directory)
    }

    pub(crate) fn meaning(&self, name: &str) -> Meaning {
        let view = || Meaning::of_view(name, &self.directory);
        self.tables.get(name).map_or_else(view, |table| Meaning::Table(table.id))
    }

    /// Whether `edit` drops something that is not there, and need not be.
    pub(crate) fn is_idle(&self, edit: &Edit) -> bool {
        match edit {
            Edit::DropTable { name, if_exists: true } => !self.tables.contains_key(name),
            Edit::DropView { name, if_exists: true } => self.directory.view_body(name).is_none(),
            Edit::DropNothing(_) => true,
            _ => false,
        }
    }

    /// The query of the view with this full name.
    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.views.get(self.directory.view_body(name)?)
    }

    /// Fails unless `who` may make the edit. It has no wildcard, so a new edit must say what it needs.
    fn authorize(&self, who: &Principal, edit: &Edit) -> Result<()> {
        let on = |table: &Table, need| {
            let relation = self.directory.relation(&table.definition.full_name())?;
            self.directory.authorize(who, relation, need)
        };
        match edit {
            Edit::Append { table, .. } if self.just_made == Some(table.id) => Ok(()),
            Edit::Append { table, privileges, .. } => {
                privileges.iter().try_for_each(|it| on(table, Need::OnSomeColumn(*it)))
            }
            Edit::Delete { .. } | Edit::Load { .. } | Edit::InheritLoads { .. } => Ok(()),
            Edit::Revise { table, .. }
            | Edit::Alter { table, .. }
            | Edit::Retention { table, .. } => on(table, Need::Ownership),
            Edit::AutoAnalyze { table, .. } => self
                .tables
                .values()
                .filter(|it| it.id == *table)
                .try_for_each(|it| on(it, Need::Ownership)),
            Edit::CreateTable { table, .. } if !table.definition.is_stored() => {
                who.require_admin("create an external table")
            }
            Edit::RequireAdmin(deed) => who.require_admin(deed),
            Edit::RestoreCluster(_) | Edit::RestoreFiles { .. } => {
                who.require_admin("restore a backup")
            }
            // The directory checks these as it changes.
            Edit::CreateTable { .. }
            | Edit::Refill { .. }
            | Edit::Undrop { .. }
            | Edit::DropTable { .. }
            | Edit::CreateView { .. }
            | Edit::DropView { .. }
            | Edit::Users(_)
            | Edit::Directory(_) => Ok(()),
            // These change nothing that a user sees.
            Edit::Merge { .. }
            | Edit::CarryOver { .. }
            | Edit::Relocate { .. }
            | Edit::Idle
            | Edit::DropNothing(_)
            | Edit::ActAs(_)
            | Edit::ReadView(..)
            | Edit::WriteRead(_)
            | Edit::Read { .. }
            | Edit::Expect { .. }
            | Edit::MostCopies { .. }
            | Edit::Require(_)
            | Edit::KeysChecked { .. }
            | Edit::KeysKept(_) => Ok(()),
        }
    }

    /// After an error it may have applied a part.
    pub(crate) fn apply(&mut self, edit: &Edit) -> Result<()> {
        let cluster = || Arc::new(self.directory.principal_of(RoleId::CLUSTER));
        let who = &*self.author.get_or_insert_with(cluster).clone();
        self.authorize(who, edit)?;
        match edit {
            Edit::ActAs(actor) => {
                self.author = Some(Arc::new(self.directory.principal(actor)?));
                (self.just_made, self.warning) = (None, None);
            }
            Edit::CreateTable { table, layout, replace } => {
                let (name, kind) = (table.definition.full_name(), RelationKind::Table(table.id));
                self.directory_mut().create_relation(who, &name, kind, *replace)?;
                self.directory.check_belongs(&table.definition)?;
                self.add_table(table, layout.as_ref());
            }
            Edit::Refill { old, table, layout, reason } => {
                self.expect_version(&table.definition.name, *old)?;
                self.directory_mut().refill(
                    who,
                    &table.definition.full_name(),
                    reason.need(),
                    table.id,
                )?;
                let loads = self.loads.remove(&old.0).unwrap_or_default();
                if *reason == Refill::Alter {
                    let inherited = loads.inherited.or(Some(LoadHistory::latest(old.0)));
                    self.loads.insert(table.id, Loads { inherited, ..loads });
                }
                self.add_table(table, Some(layout));
            }
            Edit::DropTable { name, if_exists } => {
                let full = QualifiedName::from_text(name);
                match self.remove_table(name) && self.directory.relation(&full).is_ok() {
                    true => self.directory_mut().drop_relation(who, &full)?,
                    false if *if_exists => {}
                    false => return Err(undefined(name)),
                }
            }
            Edit::Append { table, files, grow, .. } => {
                let name = &table.definition.name;
                if self.tables.get(name).is_some_and(|current| current.id != table.id) {
                    return Err(conflict(name));
                }
                self.revise(table, grow)?;
                let written = self.written.entry(table.id).or_default();
                written.files.extend_from_slice(files);
                written.changes_rows |= !files.is_empty();
                written.note_files_of(files.first().map(|_| table.layout_version));
            }
            Edit::Load { table, .. } if !self.written.contains_key(table) => {
                return Err(conflict("the table of this COPY"));
            }
            Edit::Load { table, load } => {
                self.loads.entry(*table).or_default().own.push(load.clone())
            }
            Edit::InheritLoads { table, from } => {
                self.loads.entry(*table).or_default().inherited = Some(*from);
            }
            Edit::Relocate { table, rows } => {
                let written = self.written.entry(*table).or_default();
                let [own, _] = written.deleted_by_origin();
                written.deleted = Arc::new(own.into_iter().chain(rows.clone()).collect());
            }
            Edit::Alter { table, layout, revise, changes_columns } => {
                self.expect_version(&table.definition.name, table.version())?;
                self.revise(table, revise)?;
                let written = self.written.entry(table.id).or_default();
                written.changes_rows |= changes_columns;
                match &mut written.layout {
                    Some(new) => new.clone_from(layout),
                    None => written.altered = Some(Layout::clone(layout)),
                }
            }
            Edit::Undrop { table, dropped } => {
                if self.tables.values().any(|it| it.id == table.id) {
                    return Err(conflict(&table.definition.name));
                }
                let name = table.definition.full_name();
                self.directory_mut().undrop(who, &name, &dropped.entry, table.id)?;
                self.directory.check_belongs(&table.definition)?;
                Arc::make_mut(&mut self.tables).insert(name.to_string(), table.clone());
                self.written.entry(table.id).or_default().undropped = Some(dropped.clone());
            }
            Edit::RestoreCluster(restored) => {
                self.check_empty()?;
                self.directory_mut().restore(&restored.directory);
                (self.tables, self.views) = (restored.tables.clone(), restored.views.clone());
                self.forget_unnamed_views();
            }
            Edit::RestoreFiles { table, written } => {
                self.written.insert(*table, Written::clone(written));
            }
            Edit::Retention { table, retention } => {
                let relation = self.directory.relation(&table.definition.full_name())?;
                self.retention.insert(relation.id, *retention);
            }
            Edit::Delete { table, rows, .. } | Edit::CarryOver { table, rows } => {
                let written = self.written.entry(*table).or_default();
                for (file, rows) in rows {
                    *Arc::make_mut(&mut written.deleted).entry(*file).or_default() |= rows;
                }
                written.changes_rows |= matches!(edit, Edit::Delete { .. });
            }
            Edit::Merge { table, files, merged, sorted } => {
                let written = self.written.entry(table.id).or_default();
                written.note_files_of(Some(table.layout_version));
                let (own, committed): (Vec<_>, Vec<_>) =
                    merged.files().iter().cloned().partition(|it| it.added == UNCOMMITTED);
                let is_merged = |id| own.iter().any(|entry| entry.stored_id() == id);
                written.files.retain(|it| !is_merged(it.stored_id()));
                Arc::make_mut(&mut written.deleted).retain(|id, _| !is_merged(Some(*id)));
                written.sorted = *sorted;
                written.merged.extend(committed);
                written.files.extend_from_slice(files);
            }
            Edit::Revise { table, revise } => self.revise(table, revise)?,
            Edit::AutoAnalyze { table, wanted } => _ = self.auto_analyze.insert(*table, *wanted),
            Edit::CreateView { name, view, full_names, replace } => {
                let name = QualifiedName::from_text(name);
                self.directory_mut().create_view(who, &name, &view.id, full_names, *replace)?;
                Arc::make_mut(&mut self.views).insert(view.id.clone(), view.clone());
                self.forget_unnamed_views();
            }
            Edit::DropView { name, .. } if self.view(name).is_some() => {
                self.directory_mut().drop_relation(who, &QualifiedName::from_text(name))?;
                self.forget_unnamed_views();
            }
            Edit::DropView { name, if_exists: false } => {
                let message = format!("view \"{name}\" does not exist");
                return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
            }
            Edit::Users(change) => self.directory_mut().change_users(who, change)?,
            Edit::Directory(change) => {
                self.warning = self.directory_mut().apply(who, change)?.or(self.warning.take());
                if change.renames() {
                    self.follow_renames();
                } else if matches!(change, DirectoryChange::DropDependents { .. }) {
                    self.forget_unnamed_views();
                }
            }
            Edit::Expect { name, meaning, .. } if self.meaning(name) != *meaning => {
                return Err(conflict(name));
            }
            Edit::Require(premise) => premise(self)?,
            Edit::DropView { .. }
            | Edit::Idle
            | Edit::DropNothing(_)
            | Edit::RequireAdmin(_)
            | Edit::Expect { .. }
            | Edit::MostCopies { .. }
            | Edit::Read { .. }
            | Edit::ReadView(..)
            | Edit::WriteRead(_)
            | Edit::KeysChecked { .. }
            | Edit::KeysKept(_) => {}
        }
        Ok(())
    }

    fn expect_version(&self, name: &str, version: (i64, u32)) -> Result<()> {
        let is_same = self.tables.get(name).is_some_and(|it| it.version() == version);
        is_same.then_some(()).ok_or_else(|| conflict(name))
    }

    fn directory_mut(&mut self) -> &mut Directory {
        Arc::make_mut(&mut self.directory)
    }

    /// In place of any table of its name.
    fn add_table(&mut self, table: &Arc<Table>, layout: Option<&Layout>) {
        self.remove_table(&table.definition.name);
        Arc::make_mut(&mut self.tables).insert(table.definition.name.clone(), table.clone());
        self.just_made = Some(table.id);
        if layout.is_some() {
            self.written.entry(table.id).or_default().layout = layout.cloned();
        }
    }

    /// Gives each table the name that the directory has for it.
    fn follow_renames(&mut self) {
        let names = self.directory.relations().filter_map(|it| match it.kind {
            RelationKind::Table(id) => Some((id, self.directory.name_of(it).to_string())),
            _ => None,
        });
        let mut names = BTreeMap::from_iter(names);
        let renamed = self.tables.values().cloned().map(|mut table| {
            if let Some(name) = names.remove(&table.id).filter(|it| *it != table.definition.name) {
                Arc::make_mut(&mut table).definition.name = name;
            }
            (table.definition.name.clone(), table)
        });
        self.tables = Arc::new(renamed.collect());
    }

    fn forget_unnamed_views(&mut self) {
        let named = BTreeSet::from_iter(self.directory.view_bodies());
        if self.views.keys().any(|id| !named.contains(id)) {
            Arc::make_mut(&mut self.views).retain(|id, _| named.contains(id));
        }
    }

    /// Says whether there was one.
    fn remove_table(&mut self, name: &str) -> bool {
        let Some(id) = self.tables.get(name).map(|table| table.id) else { return false };
        Arc::make_mut(&mut self.tables).remove(name);
        self.written.remove(&id);
        self.loads.remove(&id);
        true
    }

    fn revise(&mut self, table: &Table, revise: &Revise) -> Result<()> {
        let name = &table.definition.name;
        let current = self.tables.get(name).ok_or_else(|| undefined(name))?;
        if current.id != table.id {
            return Err(replaced(name));
        }
        let revised = Arc::new(revise(current)?);
        Arc::make_mut(&mut self.tables).insert(name.clone(), revised);
        Ok(())
    }
}
