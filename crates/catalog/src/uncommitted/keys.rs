//! What lets a write to a table with keys commit while others keep adding rows.
//!
//! A commit fails if the table has gained rows since its keys were checked, and their
//! [bounds](NewerKeys) do not rule out a clash. Its transaction then takes a *turn* at that table, and
//! checks its keys against the new files. No other write adds files to the table during a turn. Only
//! progress rests on that: a turn lapses by itself, and each commit still checks.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{FileId, Result};
use pivotwell_snapshot::WrittenFile;

use super::{Commit, Uncommitted};
use crate::contents::{Contents, Edit, keys_conflict};
use crate::database::repeated;
use crate::manifests::NewerKeys;
use crate::{Catalog, Durability, Table, Transaction, values};

const LONGEST_TURN: Duration = Duration::from_secs(60);

/// A table to which others have added rows since the transaction checked its keys.
pub struct KeysInDoubt {
    pub table: Arc<Table>,
    /// The committed files that have none of the transaction's keys.
    pub checked: HashSet<FileId>,
}

/// The tables with keys that a transaction adds files to, by their ids, each with the revision of its
/// oldest check. That is `None` if it adds no new key.
type KeyedTables = BTreeMap<i64, (Arc<Table>, Option<u64>)>;

impl Uncommitted {
    fn keyed_tables(&self, after: &Contents) -> KeyedTables {
        let mut keyed = KeyedTables::new();
        for edit in &self.edits {
            let (table, revision) = match edit {
                Edit::KeysChecked { table, revision } => (table, Some(*revision)),
                Edit::KeysKept(table) => (table, None),
                _ => continue,
            };
            if after.written.contains_key(&table.id) {
                let (_, oldest) = keyed.entry(table.id).or_insert_with(|| (table.clone(), None));
                *oldest = oldest.or(revision);
            }
        }
        keyed
    }
}

/// What one transaction of the database has read so far, for a group of commits.
#[derive(Default)]
pub(super) struct KeyChecks {
    newer: NewerKeys,
    /// By the table's id, who has a turn at it.
    turns: BTreeMap<i64, Option<String>>,
}

impl KeyChecks {
    /// Fails if rows that were added since the member's keys were checked may repeat one, or if it is
    /// another's turn. `beside` gives the files that earlier members add to a table.
    pub fn check<'a>(
        &mut self,
        db: &Transaction,
        (member, commit): (&Uncommitted, &Commit),
        after: &Contents,
        beside: impl Fn(i64) -> &'a [&'a WrittenFile],
    ) -> Result<()> {
        for (id, (table, revision)) in member.keyed_tables(after) {
            let turn = match self.turns.entry(id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => unknown.insert(holder_of_turn(db, id)?),
            };
            let may_clash =
                |at| self.newer.may_clash(db, &table, at, &commit.files[&id], beside(id));
            if turn.is_some() && *turn != member.turn || revision.map_or(Ok(false), may_clash)? {
                return Err(keys_conflict());
            }
        }
        Ok(())
    }

    /// For a member that has passed all its checks.
    pub fn end_turn_of(&mut self, db: &Transaction, member: &Uncommitted) -> Result<()> {
        if member.turn.is_some() {
            self.turns.clear();
        }
        end_turn(db, &member.turn)
    }
}

impl Catalog {
    fn keyed_tables(&self) -> KeyedTables {
        let uncommitted = self.1.as_ref().map(|it| it.lock());
        uncommitted.and_then(|it| Some(it.keyed_tables(&it.shown.as_ref()?.1))).unwrap_or_default()
    }

    pub fn keys_in_doubt(&self) -> Result<Vec<KeysInDoubt>> {
        let manifests = self.manifests()?;
        // A recovery brings in files of earlier revisions.
        let is_unbroken =
            self.1.as_ref().is_some_and(|it| it.lock().recoveries == self.recoveries());
        let keyed = self.keyed_tables();
        // Under the names that they have now.
        let doubted = self.tables().into_iter().filter_map(|table| {
            let revision = keyed.get(&table.id)?.1?;
            let manifest = manifests.tables.get(&table.id).filter(|it| it.appended > revision)?;
            let checked = manifest.files.iter().filter(|it| is_unbroken && it.added <= revision);
            Some(KeysInDoubt { table, checked: checked.filter_map(|it| it.stored_id()).collect() })
        });
        Ok(doubted.collect())
    }

    /// No key is in the table twice, with the transaction's rows and those that it had at `checked`.
    pub fn note_keys_checked(&self, checked_table: &Table, checked: u64) {
        for edit in self.1.as_ref().map(|it| it.lock()).iter_mut().flat_map(|it| &mut it.edits) {
            if let Edit::KeysChecked { table, revision } = edit
                && table.id == checked_table.id
            {
                *revision = checked;
            }
        }
    }

    /// At all of the transaction's tables with keys, or at none. Says whether it has its turn.
    pub fn take_turn(&self, term: Duration) -> Result<bool> {
        let (Some(uncommitted), tables) = (&self.1, self.keyed_tables()) else { return Ok(true) };
        let own =
            uncommitted.lock().turn.get_or_insert_with(|| uuid::Uuid::new_v4().to_string()).clone();
        let own = Some(own);
        let is_free = |db: &Transaction| -> Result<bool> {
            tables.keys().try_fold(true, |all, &id| Ok(all && !is_anothers_turn(db, id, &own)?))
        };
        let take = |db: &Transaction| {
            let sql = "INSERT INTO leases VALUES ($1, $2, now_micros() + $3)
                       ON CONFLICT (job) DO UPDATE SET holder = $2, expires_at = excluded.expires_at";
            let rows = tables.keys().map(|&id| values![job(id), own, term.min(LONGEST_TURN)]);
            Ok(is_free(db)? && db.execute_each(sql, rows).map(|_| true)?)
        };
        let database = self.database();
        Ok(database.read(is_free)? && repeated(|| database.write(Durability::Soon, take))?)
    }

    /// For a transaction that has failed to commit.
    pub fn end_turn(&self) -> Result<()> {
        let own = self.1.as_ref().and_then(|it| it.lock().turn.take());
        self.database().write_rows(Durability::Soon, |db| end_turn(db, &own))
    }
}

fn job(table: i64) -> String {
    format!("keys of {table}")
}

/// One that seems to have far longer to run is from before the clock was set back, and is void.
fn holder_of_turn(db: &Transaction, table: i64) -> Result<Option<String>> {
    let sql = "SELECT holder FROM leases
               WHERE job = $1 AND expires_at BETWEEN now_micros() AND now_micros() + $2";
    db.value(sql, &values![job(table), 2 * LONGEST_TURN])
}

fn is_anothers_turn(db: &Transaction, table: i64, own: &Option<String>) -> Result<bool> {
    Ok(holder_of_turn(db, table)?.is_some_and(|holder| Some(&holder) != own.as_ref()))
}

fn end_turn(db: &Transaction, own: &Option<String>) -> Result<()> {
    db.execute_each("DELETE FROM leases WHERE holder = $1", own.iter().map(|it| values![it]))
        .map(drop)
}
