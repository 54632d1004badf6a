//! Tables, views and users at one moment, and the edits that lead from one moment to the next.
//!
//! An edit means what [`Contents::apply`] does in memory, and nothing else. A transaction applies
//! its edits to see them. Its commit applies them again, to what the database holds by then, and
//! saves the difference.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{Error, FileId, Result, SqlState, WrittenFile};

use crate::tables::{duplicate_table, replaced, undefined};
use crate::views::taken;
use crate::{Layout, Table, UserChange, Users, View, Views};

const CONFLICT: &str = "could not serialize access due to concurrent update";
const KEYS_CONFLICT: &str = "another write added rows while the keys were checked";
/// Names are indexed, and an entry of PostgreSQL's indexes may have 2,704 bytes.
const MAX_NAME_BYTES: usize = 1024;

/// Cheap to clone while it has no edits.
#[derive(Clone)]
pub struct Contents {
    pub tables: Arc<BTreeMap<String, Arc<Table>>>,
    pub views: Arc<Views>,
    pub users: Arc<Users>,
    /// What the edits add to stored tables. This and the next are by the table's id.
    pub(crate) written: BTreeMap<i64, Written>,
    pub(crate) auto_analyze: BTreeMap<i64, bool>,
}

/// What a transaction does to the manifest of one table.
#[derive(Clone, Default)]
pub struct Written {
    /// Set if it makes the table.
    pub layout: Option<Layout>,
    pub files: Vec<Arc<WrittenFile>>,
    /// Committed files whose rows the new ones have.
    pub(crate) merged: Vec<FileId>,
    /// It has rows that the table lacked, as a merge has not.
    pub(crate) adds_rows: bool,
}

/// What a name stands for.
#[derive(Clone, PartialEq)]
pub(crate) enum Meaning {
    Nothing,
    Table(i64),
    View(Arc<View>),
}

pub(crate) type Revise = Box<dyn Fn(&Table) -> Result<Table> + Send + Sync>;

pub(crate) type Premise = Box<dyn Fn(&Contents) -> Result<()> + Send + Sync>;

pub(crate) enum Edit {
    /// A stored table has a layout.
    CreateTable {
        table: Arc<Table>,
        layout: Option<Layout>,
        replace: bool,
    },
    DropTable {
        name: String,
        if_exists: bool,
    },
    /// `grow` gives the table the statistics that it has with the files.
    Append {
        table: Arc<Table>,
        files: Vec<Arc<WrittenFile>>,
        grow: Revise,
    },
    Merge {
        table: i64,
        files: Vec<Arc<WrittenFile>>,
        merged: Vec<FileId>,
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
        view: Arc<View>,
        replace: bool,
    },
    DropView {
        name: String,
        if_exists: bool,
    },
    Users(UserChange),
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
    /// No key was in the table twice, with the rows that it had at `revision`.
    KeysChecked {
        table: Arc<Table>,
        revision: u64,
    },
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
            Self::Read { .. }
                | Self::ReadView(..)
                | Self::Expect { .. }
                | Self::MostCopies { .. }
                | Self::Require(_)
                | Self::KeysChecked { .. }
        )
    }

    pub fn changes_nothing(&self) -> bool {
        self.is_premise() || matches!(self, Self::Idle)
    }

    /// The name whose table it makes or removes.
    pub fn redefined_table(&self) -> Option<&str> {
        match self {
            Self::CreateTable { table, .. } => Some(&table.definition.name),
            Self::DropTable { name, .. } => Some(name),
            _ => None,
        }
    }

    /// The same, of a table or a view.
    pub fn redefined_name(&self) -> Option<&str> {
        match self {
            Self::CreateView { view, .. } => Some(&view.name),
            Self::DropView { name, .. } => Some(name),
            _ => self.redefined_table(),
        }
    }
}

impl Contents {
    pub(crate) fn new(
        tables: Arc<BTreeMap<String, Arc<Table>>>,
        views: Arc<Views>,
        users: Arc<Users>,
    ) -> Self {
        Self { tables, views, users, written: BTreeMap::new(), auto_analyze: BTreeMap::new() }
    }

    /// Whether both were taken from the same copies in memory.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.tables, &other.tables)
            && Arc::ptr_eq(&self.views, &other.views)
            && Arc::ptr_eq(&self.users, &other.users)
    }

    pub(crate) fn meaning(&self, name: &str) -> Meaning {
        let view = || self.views.get(name).cloned().map_or(Meaning::Nothing, Meaning::View);
        self.tables.get(name).map_or_else(view, |table| Meaning::Table(table.id))
    }

    /// Whether `edit` drops something that is not there, and need not be.
    pub(crate) fn is_idle(&self, edit: &Edit) -> bool {
        match edit {
            Edit::DropTable { name, if_exists: true } => !self.tables.contains_key(name),
            Edit::DropView { name, if_exists: true } => !self.views.contains_key(name),
            _ => false,
        }
    }

    /// A longer name that an earlier version has accepted stays in use, and can be replaced.
    fn check_length(&self, name: &str) -> Result<()> {
        match self.meaning(name) {
            Meaning::Nothing => check_name_length(name),
            _ => Ok(()),
        }
    }

    /// After an error it may have applied a part.
    pub(crate) fn apply(&mut self, edit: &Edit) -> Result<()> {
        match edit {
            Edit::CreateTable { table, layout, replace } => {
                let name = &table.definition.name;
                self.check_length(name)?;
                if self.views.contains_key(name) {
                    return Err(taken(name));
                }
                if self.remove_table(name) && !replace {
                    return Err(duplicate_table(name));
                }
                Arc::make_mut(&mut self.tables).insert(name.clone(), table.clone());
                if layout.is_some() {
                    self.written.entry(table.id).or_default().layout = layout.clone();
                }
            }
            Edit::DropTable { name, if_exists } => match self.remove_table(name) {
                true => Users::forget_grants(&mut self.users, name),
                false if *if_exists => {}
                false => return Err(undefined(name)),
            },
            Edit::Append { table, files, grow } => {
                let name = &table.definition.name;
                if self.tables.get(name).is_some_and(|current| current.id != table.id) {
                    return Err(conflict(name));
                }
                self.revise(table, grow)?;
                let written = self.written.entry(table.id).or_default();
                written.files.extend_from_slice(files);
                written.adds_rows |= !files.is_empty();
            }
            Edit::Merge { table, files, merged } => {
                let written = self.written.entry(*table).or_default();
                let mut committed = merged.clone();
                written.files.retain(|it| {
                    let id = it.file.stored.as_ref().map(|stored| stored.id);
                    let place = committed.iter().position(|merged| Some(*merged) == id);
                    place.map(|place| committed.swap_remove(place)).is_none()
                });
                written.merged.extend(committed);
                written.files.extend_from_slice(files);
            }
            Edit::Revise { table, revise } => self.revise(table, revise)?,
            Edit::AutoAnalyze { table, wanted } => _ = self.auto_analyze.insert(*table, *wanted),
            Edit::CreateView { view, replace } => {
                let name = &view.name;
                self.check_length(name)?;
                if self.tables.contains_key(name) {
                    return Err(taken(name));
                }
                let views = Arc::make_mut(&mut self.views);
                if views.insert(name.clone(), view.clone()).is_some() && !replace {
                    return Err(taken(name).with_hint("Drop it first, or use CREATE OR REPLACE."));
                }
            }
            Edit::DropView { name, .. } if self.views.contains_key(name) => {
                Arc::make_mut(&mut self.views).remove(name);
                Users::forget_grants(&mut self.users, name);
            }
            Edit::DropView { name, if_exists: false } => {
                let message = format!("view \"{name}\" does not exist");
                return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
            }
            Edit::Users(change) => {
                let exists = |it: &str| self.tables.contains_key(it) || self.views.contains_key(it);
                Arc::make_mut(&mut self.users).apply(change, exists)?;
            }
            Edit::Expect { name, meaning, .. } if self.meaning(name) != *meaning => {
                return Err(conflict(name));
            }
            Edit::Require(premise) => premise(self)?,
            Edit::DropView { .. }
            | Edit::Idle
            | Edit::Expect { .. }
            | Edit::MostCopies { .. }
            | Edit::Read { .. }
            | Edit::ReadView(..)
            | Edit::KeysChecked { .. } => {}
        }
        Ok(())
    }

    /// Says whether there was one.
    fn remove_table(&mut self, name: &str) -> bool {
        let Some(id) = self.tables.get(name).map(|table| table.id) else { return false };
        Arc::make_mut(&mut self.tables).remove(name);
        self.written.remove(&id);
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
