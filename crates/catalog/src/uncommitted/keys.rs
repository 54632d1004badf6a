//! What lets a write to a table with keys commit while others keep adding rows.
//!
//! A commit fails if the table has gained rows since its keys were checked. Its transaction then takes a
//! *turn* at that table, and checks its keys against the new files. No other write to the table commits
//! during a turn. Only progress rests on that: a turn lapses by itself, and each commit still checks.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{FileId, Result};

use super::Uncommitted;
use crate::contents::{Contents, Edit, keys_conflict};
use crate::database::repeated;
use crate::manifests::has_rows_since;
use crate::{Catalog, Durability, Table, Transaction, values};

const LONGEST_TURN: Duration = Duration::from_secs(60);

/// A table to which others have added rows since the transaction checked its keys.
pub struct KeysInDoubt {
    pub table: Arc<Table>,
    /// The committed files that have none of the transaction's keys.
    pub checked: HashSet<FileId>,
}

impl Uncommitted {
    /// The tables with keys that it adds rows to, by their ids, each with the revision of its oldest check.
    fn keyed_tables(&self, after: &Contents) -> BTreeMap<i64, (Arc<Table>, u64)> {
        let checks = self.edits.iter().rev().filter_map(|edit| match edit {
            Edit::KeysChecked { table, revision } => Some((table.id, (table.clone(), *revision))),
            _ => None,
        });
        checks.filter(|(id, _)| after.written.contains_key(id)).collect()
    }

    /// For its commit, which also ends its turn.
    pub(super) fn check_keys(&self, db: &Transaction, after: &Contents) -> Result<()> {
        for (id, (_, revision)) in self.keyed_tables(after) {
            if has_rows_since(db, id, revision)? || is_anothers_turn(db, id, &self.turn)? {
                return Err(keys_conflict());
            }
        }
        end_turn(db, &self.turn)
    }
}

impl Catalog {
    fn keyed_tables(&self) -> BTreeMap<i64, (Arc<Table>, u64)> {
        let uncommitted = self.1.as_ref().map(|it| it.lock());
        uncommitted.and_then(|it| Some(it.keyed_tables(&it.shown.as_ref()?.1))).unwrap_or_default()
    }

    pub fn keys_in_doubt(&self) -> Result<Vec<KeysInDoubt>> {
        let manifests = self.manifests()?;
        // A recovery brings in files of earlier revisions.
        let is_unbroken =
            self.1.as_ref().is_some_and(|it| it.lock().recoveries == self.recoveries());
        let doubted = self.keyed_tables().into_values().filter_map(|(table, revision)| {
            let manifest = manifests.tables.get(&table.id).filter(|it| it.appended > revision)?;
            let checked = manifest.files().filter(|it| is_unbroken && it.added <= revision);
            Some(KeysInDoubt { table, checked: checked.map(|it| it.id).collect() })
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
fn is_anothers_turn(db: &Transaction, table: i64, own: &Option<String>) -> Result<bool> {
    let sql = "SELECT holder FROM leases
               WHERE job = $1 AND expires_at BETWEEN now_micros() AND now_micros() + $2";
    let holder = db.value::<String>(sql, &values![job(table), 2 * LONGEST_TURN])?;
    Ok(holder.is_some() && holder != *own)
}

fn end_turn(db: &Transaction, own: &Option<String>) -> Result<()> {
    db.execute_each("DELETE FROM leases WHERE holder = $1", own.iter().map(|it| values![it]))
        .map(drop)
}
