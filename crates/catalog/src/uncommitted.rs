//! A client's transaction: edits that only its own handle on the catalog shows, until they commit.
//!
//! It holds no lock, and the database knows nothing of it. So it ends, leaving nothing, when its
//! handle is dropped or its process dies. Its commit is one transaction of the database, which first
//! checks what the edits rest on:
//!
//! - Its author still has the right to make them.
//! - Each name that it changes still stands for what the transaction saw.
//! - A table that it drops or replaces has gained or lost no rows since then, or since a write or a
//!   [query](reads) of the transaction read it. Otherwise confirmed rows would go that it never saw.
//! - A table that it replaces without naming `copies` has no more of them than the new one.
//! - A table with keys has gained no rows since they were checked, that could repeat one.
//! - No row that it deletes or updates has been deleted or updated by another.

mod keys;
mod reads;
mod saving;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, QueryId, Result, SqlState, Term, WriteId};
use pivotwell_snapshot::{RowsByFile, WrittenFile};

pub use self::keys::KeysInDoubt;
pub(crate) use self::reads::WriteRead;
pub use self::reads::{QueryReads, Reading, WholeRead};
pub(crate) use self::saving::WaitingCommit;
use crate::contents::{Contents, Edit, Meaning, Written, conflict_for, is_conflict};
use crate::{Actor, Author, Catalog, Checked, LoggedChange, QualifiedName, SessionCommit, Table};

const LOST_RIGHTS: [SqlState; 2] =
    [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::INVALID_AUTHORIZATION];

pub(crate) struct Uncommitted {
    scope: Scope,
    /// The author of the next edits.
    actor: Option<Arc<Actor>>,
    edits: Vec<Edit>,
    query_reads: QueryReads,
    /// What had committed when it last looked, and that with the edits. `None` while it has none.
    shown: Option<(Contents, Contents)>,
    /// How often the catalog had been recovered when it began.
    recoveries: u64,
    /// What it holds its [turns](keys) as, once it has asked for one.
    turn: Option<String>,
    /// Its writes whose rows in the history wait for its commit.
    unsettled: Vec<QueryId>,
    /// Set if its session can move to another coordinator.
    commit_id: Option<SessionCommit>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// It commits as its one statement ends. What that does not read, it may take as it finds it.
    Statement,
    Several,
    /// One change, which a handle outside any transaction makes.
    Change,
}

/// What only a commit's caller knows.
#[derive(Clone, Default)]
pub struct Commit {
    /// `None` for the engine's own.
    pub author: Option<Author>,
    /// Those that made its files. Their epoch must still be open, and their disks unchanged.
    pub writes: Vec<Checked>,
    /// Of the query whose end this commit is.
    pub term: Option<Term>,
    /// The files of [`Catalog::written`], with the holders that they have now.
    pub files: BTreeMap<i64, Vec<WrittenFile>>,
    /// The transactions whose rows its files have, each with its `author` and its `term`. They commit with it, all or none.
    pub gathered: Vec<(Catalog, Option<Author>, Option<Term>)>,
}

impl Uncommitted {
    fn replay(&self, mut contents: Contents) -> Result<Contents> {
        for edit in &self.edits {
            match (contents.apply(edit), self.scope) {
                (Ok(()), _) => {}
                // The statistics of a table that is gone need not be kept.
                (Err(_), Scope::Statement | Scope::Several)
                    if matches!(edit, Edit::Revise { .. }) => {}
                // Running the transaction again would not bring a right back.
                (Err(error), _) if LOST_RIGHTS.contains(&error.state) => return Err(error),
                (Err(error), Scope::Several) if !is_conflict(&error) => {
                    let cause = error.message;
                    return Err(conflict_for(format!("An earlier statement would fail: {cause}.")));
                }
                (Err(error), _) => return Err(error),
            }
        }
        Ok(contents)
    }

    /// Shows the edits over `committed`.
    fn rebase(&mut self, committed: Contents) -> Result<&mut Contents> {
        let shown = match self.shown.take_if(|(base, _)| base.is_same(&committed)) {
            Some(shown) => shown,
            None => (committed.clone(), self.replay(committed)?),
        };
        Ok(&mut self.shown.insert(shown).1)
    }

    /// What the writes first read of the relation that has this `name` now, or in its place, and as of when.
    fn first_read(&self, name: &str, now: &Contents, revision: u64) -> Option<(Meaning, u64)> {
        let (meaning, mut has_kept_name, mut first) = (now.meaning(name), true, None);
        for edit in self.edits.iter().rev().take_while(|it| it.redefined_name() != Some(name)) {
            let (read_name, read, revision) = match edit {
                Edit::Read { table, revision } => {
                    (&table.definition.name, Meaning::Table(table.id), *revision)
                }
                Edit::ReadView(view, read) => (view, read.clone(), revision),
                Edit::Directory(change) => {
                    has_kept_name &= !change.vacates(name);
                    continue;
                }
                _ => continue,
            };
            // It may have been renamed since it was read, and another may have its name.
            let is_meant = read == meaning && read != Meaning::Nothing;
            if is_meant || has_kept_name && read_name == name {
                first = Some((read, revision));
            }
        }
        first
    }

    /// What `edit` rests on, if it is made now, at `revision`.
    fn premises(&self, edit: &Edit, now: &Contents, revision: u64) -> Vec<Edit> {
        let rests_on_now = self.scope == Scope::Several && !now.is_idle(edit);
        if let Some(name) = edit.redefined_name() {
            let seen = rests_on_now.then(|| (now.meaning(name), revision));
            let expect = |(meaning, revision)| Edit::Expect {
                name: name.to_owned(),
                meaning,
                revision: Some(revision),
            };
            return self.first_read(name, now, revision).or(seen).map(expect).into_iter().collect();
        }
        let names = match edit {
            _ if !rests_on_now => &[][..],
            Edit::Directory(change) => change.relations(),
            _ => &[],
        };
        let expect =
            |name: String| Edit::Expect { meaning: now.meaning(&name), name, revision: None };
        names.iter().map(ToString::to_string).map(expect).collect()
    }
}

impl Catalog {
    /// A handle whose changes wait for [`Self::commit`]. Its clones share them.
    pub fn begin(&self, scope: Scope) -> Self {
        let recoveries = self.recoveries();
        let uncommitted = Uncommitted {
            scope,
            actor: None,
            edits: Vec::new(),
            query_reads: QueryReads::default(),
            shown: None,
            recoveries,
            turn: None,
            unsettled: Vec::new(),
            commit_id: None,
        };
        Self(self.0.clone(), Some(Arc::new(Mutex::new(uncommitted))))
    }

    /// The transaction's later edits need the rights of `actor`, now and when it commits.
    pub fn act_as(&self, actor: Actor) {
        self.1.iter().for_each(|it| it.lock().actor = Some(Arc::new(actor.clone())));
    }

    /// The transaction's commit records this, and fails if the session has moved on.
    pub fn identify_commit(&self, commit: SessionCommit) {
        self.1.iter().for_each(|it| it.lock().commit_id = Some(commit.clone()));
    }

    /// A handle outside this one's transaction.
    pub fn outside(&self) -> Self {
        Self(self.0.clone(), None)
    }

    /// As of the last [`Self::refresh`], or later.
    pub fn contents(&self) -> Result<Contents> {
        match self.uncommitted(Contents::clone) {
            Some(contents) => Ok(contents),
            None => self.committed(),
        }
    }

    fn committed(&self) -> Result<Contents> {
        let (shared, database) = (&self.0, self.database());
        Ok(Contents::new(
            shared.tables.all(),
            shared.views.get(database)?,
            shared.directory.get(database)?,
        ))
    }

    /// What `look` finds in the contents, if they have edits.
    pub(crate) fn uncommitted<T>(&self, look: impl FnOnce(&Contents) -> T) -> Option<T> {
        self.1.as_ref()?.lock().shown.as_ref().map(|(_, shown)| look(shown))
    }

    /// Fails if the edits can no longer commit.
    pub(crate) fn catch_up_edits(&self) -> Result<()> {
        let Some(uncommitted) = self.1.as_ref().filter(|it| !it.lock().edits.is_empty()) else {
            return Ok(());
        };
        let committed = self.committed()?;
        uncommitted.lock().rebase(committed).map(drop)
    }

    /// Makes all of the edits or none. Outside a transaction they commit.
    pub(crate) fn edit(&self, edits: impl IntoIterator<Item = Edit>) -> Result<()> {
        let Some(uncommitted) = &self.1 else {
            let own = self.begin(Scope::Change);
            return own.edit(edits).and_then(|()| own.commit(&Commit::default()));
        };
        self.outside().refresh()?;
        let (revision, committed) = (self.revision(), self.committed()?);
        let uncommitted = &mut *uncommitted.lock();
        let before = uncommitted.edits.len();
        uncommitted.rebase(committed)?;
        let Some((base, mut now)) = uncommitted.shown.take() else { return Ok(()) };
        let mut edits = edits.into_iter().peekable();
        let author = uncommitted.actor.clone().filter(|_| edits.peek().is_some()).map(Edit::ActAs);
        let applied = author.into_iter().chain(edits).try_for_each(|edit| {
            let renames = matches!(&edit, Edit::Directory(change) if change.renames());
            let before_rename = renames.then(|| now.tables.clone());
            let premises = uncommitted.premises(&edit, &now, revision);
            // It must not drop what another transaction gives that name later.
            let edit = if now.is_idle(&edit) { Edit::Idle } else { edit };
            for edit in premises.into_iter().chain([edit]) {
                now.apply(&edit)?;
                uncommitted.edits.push(edit);
            }
            // Others go on adding rows under the old name. A later drop must not take those along.
            if let Some(before) = before_rename {
                let renamed = now
                    .tables
                    .iter()
                    .filter(|(name, it)| before.get(*name).is_none_or(|was| was.id != it.id));
                uncommitted
                    .edits
                    .extend(renamed.map(|(_, it)| Edit::Read { table: it.clone(), revision }));
            }
            Ok(())
        });
        if applied.is_err() {
            uncommitted.edits.truncate(before);
            now = uncommitted.replay(base.clone())?;
        }
        uncommitted.shown = (!uncommitted.edits.is_empty()).then_some((base, now));
        applied
    }

    /// Whether its transaction may have another statement after the one at hand.
    pub fn has_several_statements(&self) -> bool {
        self.1.as_ref().is_some_and(|it| it.lock().scope == Scope::Several)
    }

    pub fn has_changes(&self) -> bool {
        self.1.as_ref().is_some_and(|it| !it.lock().edits.iter().all(Edit::is_premise))
    }

    /// Whether none of its statements has found anything to do.
    pub fn is_idle(&self) -> bool {
        self.1.as_ref().is_none_or(|it| it.lock().edits.iter().all(Edit::changes_nothing))
    }

    /// For a statement that would have changed something, had there been anything to do.
    pub fn note_idle_statement(&self) -> Result<()> {
        self.edit([Edit::Idle])
    }

    /// For a drop that finds nothing. Fails if it `is_meant` for a relation that a write of the transaction
    /// has read, and another has taken that away. Both would otherwise have moved its rows.
    pub fn drop_nothing(&self, is_meant: impl Fn(&QualifiedName) -> bool) -> Result<()> {
        let Some(uncommitted) = &self.1 else { return Ok(()) };
        let read = |edit: &Edit| match edit {
            Edit::Read { table, .. } => Some(table.definition.name.clone()),
            Edit::ReadView(name, _) => Some(name.clone()),
            _ => None,
        };
        let mut names = BTreeSet::from_iter(uncommitted.lock().edits.iter().filter_map(read));
        names.retain(|it| is_meant(&QualifiedName::from_text(it)));
        self.edit(names.into_iter().map(Edit::DropNothing))
    }

    /// The transaction commits only if its present actor is still an administrator. The `deed`
    /// completes "only an administrator may".
    pub fn require_admin(&self, deed: &'static str) -> Result<()> {
        self.edit([Edit::RequireAdmin(deed)])
    }

    /// Whether it locks users out, and changes nothing else.
    pub fn only_withdraws_access(&self) -> bool {
        let Some(uncommitted) = self.1.as_ref().map(|it| it.lock()) else { return false };
        let withdraws = |edit: &Edit| match edit {
            Edit::Users(change) => change.withdraws_access(),
            Edit::Directory(change) => change.withdraws_access(),
            _ => false,
        };
        let edits = || uncommitted.edits.iter();
        edits().any(withdraws) && edits().all(|it| withdraws(it) || it.changes_nothing())
    }

    /// What the coordinator's log is to say if it commits.
    pub fn logged_changes(&self) -> Vec<LoggedChange> {
        let Some(uncommitted) = self.1.as_ref().map(|it| it.lock()) else { return Vec::new() };
        let Some((before, after)) = &uncommitted.shown else { return Vec::new() };
        crate::audit::logged_changes(&uncommitted.edits, before, after)
    }

    /// The last that the transaction gives to `user`.
    pub fn new_verifier_of(&self, user: &str) -> Option<String> {
        let edits = &self.1.as_ref()?.lock().edits;
        edits.iter().rev().find_map(|it| it.password_change_of(user))?.verifier.clone()?
    }

    /// A point to [roll back to](Self::roll_back_to).
    pub fn savepoint(&self) -> usize {
        self.1.as_ref().map_or(0, |it| it.lock().edits.len())
    }

    pub fn roll_back_to(&self, savepoint: usize) -> Result<()> {
        let Some(mut uncommitted) = self.1.as_ref().map(|it| it.lock()) else { return Ok(()) };
        if savepoint >= uncommitted.edits.len() {
            return Ok(());
        }
        uncommitted.edits.truncate(savepoint);
        match uncommitted.shown.take().filter(|_| savepoint > 0) {
            Some((base, _)) => uncommitted.rebase(base).map(drop),
            None => Ok(()),
        }
    }

    /// What the transaction has done to the manifest of this table.
    pub fn written_to(&self, table: &Table) -> Option<Written> {
        self.uncommitted(|it| it.written.get(&table.id).cloned())?
    }

    /// The same for all tables, by their ids.
    pub fn written(&self) -> BTreeMap<i64, Written> {
        self.uncommitted(|it| it.written.clone()).unwrap_or_default()
    }

    /// The files of `write`, unless a merge has taken any, or a delete relies on the order of their rows.
    pub fn files_of(&self, write: WriteId) -> Option<Vec<WrittenFile>> {
        let edits = &self.1.as_ref()?.lock().edits;
        let is_used = |edit: &Edit| match edit {
            Edit::Merge { merged, .. } => {
                merged.files().iter().filter_map(|it| it.stored_id()).any(|it| it.write == write)
            }
            Edit::Delete { rows, .. } => rows.keys().any(|it| it.write == write),
            _ => false,
        };
        let files = edits.iter().find_map(|edit| match edit {
            Edit::Append { files, .. } if are_of(write, files) => Some(files),
            _ => None,
        });
        let files = files.filter(|_| !edits.iter().any(is_used))?;
        Some(files.iter().map(|it| (**it).clone()).collect())
    }

    /// `others` have the same rows as [the files of](Self::files_of) `write`, and take their place.
    pub fn replace_files_of(&self, write: WriteId, others: Vec<WrittenFile>) -> Result<()> {
        let Some(mut uncommitted) = self.1.as_ref().map(|it| it.lock()) else { return Ok(()) };
        let files = uncommitted.edits.iter_mut().find_map(|edit| match edit {
            Edit::Append { files, .. } if are_of(write, files) => Some(files),
            _ => None,
        });
        *files.ok_or_else(|| Error::internal("a write has no files to replace"))? =
            others.into_iter().map(Arc::new).collect();
        uncommitted.shown.take().map_or(Ok(()), |(base, _)| uncommitted.rebase(base).map(drop))
    }

    /// For the transaction of a sort: these `rows` of its files have been deleted since it read them.
    pub fn carry_over(&self, table: i64, rows: RowsByFile) -> Result<()> {
        self.edit([Edit::CarryOver { table, rows }])
    }

    /// The committed rows that the transaction deletes from `table` are now these `rows`, since a sort has moved them.
    pub fn relocate_deletes(&self, table: i64, rows: RowsByFile) -> Result<()> {
        self.edit([Edit::Relocate { table, rows }])
    }

    /// For a write that is about to end before its transaction does.
    pub fn note_uncommitted(&self, write: Term) {
        if let Some(uncommitted) = self.1.as_ref().filter(|_| !self.is_idle()) {
            uncommitted.lock().unsettled.push(write.query);
            self.record(write, crate::QueryChange::Uncommitted(*self.0.epoch.lock()), drop);
        }
    }
}

fn are_of(write: WriteId, files: &[Arc<WrittenFile>]) -> bool {
    files.first().and_then(|it| it.file.stored.as_ref()).is_some_and(|it| it.id.write == write)
}
