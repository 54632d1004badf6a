//! Commits clients' transactions: checks what their edits rest on, and saves the difference.
//!
//! Small writes that arrive while another commits share the next transaction of the database, and so
//! its round trips, its sync and its commit id. Each is checked as if it committed after the one before
//! it, and one that is refused leaves nothing behind.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_protocol::{EpochId, Error, Result, SqlState, WriteId};
use pivotwell_snapshot::WrittenFile;

use super::keys::KeyChecks;
use super::{Commit, Uncommitted};
use crate::contents::{Contents, Edit, Meaning, Written, conflict, not_gathered};
use crate::manifests::{
    DeletionLogs, VersionsOfCommit, forget_dropped_tables, has_more_copies, has_rows_since,
    release, revise_in, save_written,
};
use crate::{Catalog, Transaction};

/// A write with more commits by itself, so that small ones do not wait in its group.
const MOST_FILES_IN_A_GROUPED_COMMIT: usize = 64;

pub(crate) type WaitingCommit = (Arc<Mutex<Uncommitted>>, Commit);

/// What the members of a group that have passed their checks add to each table.
#[derive(Default)]
struct Additions<'a> {
    by_table: BTreeMap<i64, (Written, Vec<&'a WrittenFile>)>,
    /// Those that have files among them. Any other keeps its manifest, since a query may read it.
    writes: BTreeSet<WriteId>,
    keys: KeyChecks,
    deletions: DeletionLogs,
    versions: VersionsOfCommit,
}

impl Commit {
    /// An epoch begins only once the one before it is closed, so the first write decides.
    fn epoch(&self) -> Option<EpochId> {
        self.writes.first().map(|checked| checked.write.epoch)
    }
}

impl Catalog {
    /// Makes all of the edits last, or none.
    pub fn commit(&self, commit: &Commit) -> Result<()> {
        let uncommitted = self.1.as_ref().ok_or_else(|| Error::internal("nothing is to commit"))?;
        if !commit.gathered.is_empty() {
            return self.commit_gathered(uncommitted, commit);
        }
        let files: usize = commit.files.values().map(Vec::len).sum();
        if files > MOST_FILES_IN_A_GROUPED_COMMIT || !uncommitted.lock().only_changes_rows() {
            return self.commit_together(&[(uncommitted, commit)]).remove(0);
        }
        self.0.inserts.submit((uncommitted.clone(), commit.clone()), |group| {
            let group = Vec::from_iter(group.iter().map(|(edits, commit)| (&**edits, commit)));
            let by_epoch = group.chunk_by(|(_, a), (_, b)| a.epoch() == b.epoch());
            by_epoch.flat_map(|members| self.commit_together(members)).collect()
        })
    }

    fn commit_gathered(&self, uncommitted: &Mutex<Uncommitted>, commit: &Commit) -> Result<()> {
        let files = BTreeMap::from_iter(commit.files.keys().map(|table| (*table, Vec::new())));
        let members = commit.gathered.iter().map(|(catalog, author, term)| {
            let edits = catalog.1.as_deref().ok_or_else(not_gathered)?;
            let (author, term, files) = (author.clone(), *term, files.clone());
            Ok((edits, Commit { author, term, files, ..Commit::default() }))
        });
        let members = members.collect::<Result<Vec<_>>>()?;
        let group = [(uncommitted, commit)]
            .into_iter()
            .chain(members.iter().map(|(edits, it)| (*edits, it)));
        self.commit_together(&Vec::from_iter(group)).remove(0)
    }

    /// Returns the outcome of each. If there are several, they have one epoch and only change rows.
    fn commit_together(&self, group: &[(&Mutex<Uncommitted>, &Commit)]) -> Vec<Result<()>> {
        let locked = Vec::from_iter(group.iter().map(|(edits, commit)| (edits.lock(), *commit)));
        let members = Vec::from_iter(locked.iter().map(|(edits, commit)| (&**edits, *commit)));
        let has_saved = Cell::new(None);
        let save = |db: &Transaction| {
            let outcomes = self.save(db, &members);
            has_saved.set(Some(outcomes.is_ok()));
            outcomes
        };
        let outcomes = match self.commit_change(save) {
            Ok(outcomes) => outcomes,
            // Nothing has committed. The fault may be one member's, and must not fail the others.
            Err(error)
                if has_saved.get() == Some(false)
                    && !error.is_catalog_away()
                    && group.len() > 1
                    && group[0].1.gathered.is_empty() =>
            {
                drop(locked);
                return group.chunks(1).flat_map(|one| self.commit_together(one)).collect();
            }
            Err(error) => return vec![Err(error); group.len()],
        };
        // The change stands. If it cannot be read back now, the next statement's refresh does so.
        if let Err(error) = self.0.tables.catch_up(self.database()) {
            tracing::warn!(%error, "a change to a table could not be read back");
        }
        outcomes
    }

    fn save(&self, db: &Transaction, group: &[(&Uncommitted, &Commit)]) -> Result<Vec<Result<()>>> {
        let revision = group[0].1.epoch().map(|epoch| revise_in(db, epoch)).transpose()?;
        let shared = &self.0;
        let (tables, views) = (shared.tables.within(db)?.1, shared.views.within(db)?);
        let before = Contents::new(tables, views, shared.directory.within(db)?);
        let (mut after, mut additions, mut outcomes) =
            (before.clone(), Additions::default(), vec![]);
        for &(uncommitted, commit) in group {
            let start =
                Contents::new(after.tables.clone(), after.views.clone(), after.directory.clone());
            let outcome = match uncommitted.replay_for(commit, &start) {
                Ok(next) => {
                    match self.admit(db, uncommitted, commit, [&start, &next], &mut additions) {
                        // Only a check gives 40001. After another error the database may have rolled back.
                        Err(error) if error.state != SqlState::SERIALIZATION_FAILURE => {
                            return Err(error);
                        }
                        admitted => admitted.map(|()| after = next),
                    }
                }
                Err(refusal) => Err(refusal),
            };
            outcomes.push(outcome);
        }
        if !group[0].1.gathered.is_empty() && outcomes.iter().any(Result::is_err) {
            return Err(not_gathered());
        } else if let [Err(refusal)] = &outcomes[..] {
            return Err(refusal.clone());
        }
        crate::tables::save(db, &before.tables, &after.tables)?;
        crate::views::save(db, &before.views, &after.views)?;
        crate::directory::store::save(db, &before.directory, &after.directory)?;
        crate::counts::save(db, &after.auto_analyze)?;
        crate::loaded_files::save(db, &after.loads)?;
        // Their files move from their own manifests to the tables'.
        release(db, additions.writes)?;
        let written = additions.by_table.iter().map(|(table, it)| (*table, &it.0, &it.1[..]));
        let ended =
            additions.versions.end(db, &shared.manifests, [&before, &after], written, revision)?;
        for (&table, (written, files)) in &additions.by_table {
            let revision = revision.ok_or_else(lacks_files)?;
            save_written(db, revision, table, written, files, &mut additions.deletions)?;
        }
        revision.map(|revision| additions.deletions.save(db, revision)).transpose()?;
        let mut edits = group.iter().flat_map(|(uncommitted, _)| &uncommitted.edits);
        if let Some(revision) = revision.filter(|_| edits.any(Edit::restores_cluster)) {
            forget_dropped_tables(db, revision)?;
        }
        ended.begin_next(db, &after)?;
        Ok(outcomes)
    }

    /// Checks one member, whose edits lead from `before` to `after`. If it is refused, it has changed nothing.
    fn admit<'a>(
        &self,
        db: &Transaction,
        uncommitted: &Uncommitted,
        commit: &'a Commit,
        [before, after]: [&Contents; 2],
        additions: &mut Additions<'a>,
    ) -> Result<()> {
        uncommitted.commit_id.iter().try_for_each(|it| it.term.check(db))?;
        uncommitted.check_premises(db)?;
        uncommitted.check_query_reads(db, before, after)?;
        let mut deleted = Vec::new();
        for (table, written) in after.written.iter().filter(|it| !it.1.deleted.is_empty()) {
            let [own, committed] = written.deleted_by_origin();
            let committed = additions.deletions.locate(db, committed, u64::MAX)?.all_found()?;
            deleted.extend([(*table, own), (*table, committed)]);
        }
        let beside = |table| additions.by_table.get(&table).map_or(&[][..], |(_, files)| files);
        additions.keys.check(db, (uncommitted, commit), after, beside)?;
        self.0.manifests.check_disks(db, &commit.writes, commit.files.values().flatten())?;
        commit.term.iter().try_for_each(|it| crate::recorder::finish_write(db, *it))?;

        crate::recorder::unsettled::settle(db, &uncommitted.unsettled)?;
        additions.keys.end_turn_of(db, uncommitted)?;
        let stored = commit.files.values().flatten().filter_map(WrittenFile::stored_id);
        additions.writes.extend(stored.map(|id| id.write));
        additions.versions.note_edits(&uncommitted.edits);
        for (table, rows) in deleted {
            additions.versions.note_deleted(table, &rows);
            additions.deletions.delete(rows);
        }
        uncommitted.commit_id.iter().try_for_each(|it| it.save(db, self.member().0))?;
        crate::audit::save(db, &uncommitted.edits)?;
        for (table, written) in &after.written {
            let (all, files) =
                additions.by_table.entry(*table).or_insert_with(|| (written.clone(), Vec::new()));
            all.changes_rows |= written.changes_rows;
            all.note_files_of(written.files_version);
            files.extend(&commit.files[table]);
        }
        Ok(())
    }
}

impl Uncommitted {
    /// What its edits make of `before`. It asks the database nothing, so a refusal fails no other member.
    fn replay_for(&self, commit: &Commit, before: &Contents) -> Result<Contents> {
        commit.author.iter().try_for_each(|it| it.check(&before.directory.users, &self.edits))?;
        let after = self.replay(before.clone())?;
        let has_its_files = |(table, written): (&i64, &Written)| {
            commit.files.get(table).is_some_and(|secured| secured.len() == written.files.len())
        };
        if after.written.iter().all(has_its_files) { Ok(after) } else { Err(lacks_files()) }
    }

    /// The premises that are left out are checked in the database, which lacks a group's earlier members.
    fn only_changes_rows(&self) -> bool {
        self.edits.iter().all(|edit| match edit {
            Edit::Append { .. } | Edit::Delete { .. } => true,
            Edit::Expect { .. } | Edit::MostCopies { .. } => false,
            _ => edit.is_premise(),
        })
    }

    /// Fails if a table has gained rows that the edits rest on its not having, or has been given more
    /// copies since a replacement of it was planned.
    fn check_premises(&self, db: &Transaction) -> Result<()> {
        let mut redefined = BTreeSet::new();
        for edit in &self.edits {
            match edit {
                Edit::Expect { name, meaning: Meaning::Table(id), revision: Some(revision) }
                    if has_rows_since(db, *id, *revision)? =>
                {
                    return Err(conflict(name));
                }
                Edit::MostCopies { name, copies }
                    if !redefined.contains(name.as_str())
                        && has_more_copies(db, name, *copies)? =>
                {
                    return Err(conflict(name));
                }
                _ => redefined.extend(edit.redefined_table()),
            }
        }
        Ok(())
    }
}

fn lacks_files() -> Error {
    Error::internal("a commit lacks the files of its writes")
}
