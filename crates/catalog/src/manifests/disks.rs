//! The disks, and the check that a commit makes of those that it lists.
//!
//! A write looks at its copies some time before it commits. Whatever happens to a disk is recorded
//! here before any coordinator shows it as `active` or `retired`, or says that no file is short of
//! copies. A commit fails if that has happened to one of its holders since it looked.

use std::collections::BTreeSet;
use std::sync::Arc;

use pivotwell_protocol::{DiskId, Error, Holder, Result, SqlState, WriteId, WrittenFile};

use super::kept::release;
use crate::{Catalog, Transaction, values};

/// Says that a write has seen all its copies, at some time after `revision`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checked {
    pub write: WriteId,
    pub revision: u64,
}

/// The write must look at its copies again, and may then commit.
pub fn disks_changed() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "workers failed while the write was committing")
        .with_hint("Nothing has changed. Run the statement again.")
}

/// For the transaction that commits `files`, before it adds them. It takes them over from the
/// write's own manifest.
pub(crate) fn check(db: &Transaction, checked: Checked, files: &[WrittenFile]) -> Result<()> {
    let sql = "SELECT id FROM disks WHERE retiring = 0 AND changed <= $1";
    let steady = db.map(sql, &values![checked.revision], |row| row.get::<i64>(0))?;
    let steady: BTreeSet<_> = steady.into_iter().map(|id| DiskId(id as u64)).collect();
    let stored = files.iter().filter_map(|written| written.file.stored.as_ref());
    match stored.flat_map(|it| &it.holders).all(|holder| steady.contains(&holder.disk)) {
        true => release(db, checked.write),
        false => Err(disks_changed()),
    }
}

impl Catalog {
    /// Records who has these disks now, and forgets the `gone` ones.
    pub fn note_disks(&self, seen: &[Arc<Holder>], gone: &[DiskId]) -> Result<()> {
        self.revise(|db, revision| {
            db.execute_each(
                "INSERT INTO disks VALUES ($1, $2, $3, 0, $4)
                 ON CONFLICT (id) DO UPDATE SET name = $2, address = $3",
                seen.iter().map(|it| values![it.disk.0 as i64, it.name, it.address, revision]),
            )?;
            let gone = gone.iter().map(|disk| values![disk.0 as i64]);
            db.execute_each("DELETE FROM disks WHERE id = $1", gone).map(drop)
        })
    }

    /// Voids what writes have seen so far of these disks, and of any that their workers had before.
    pub fn note_changes_of(&self, holders: &[Arc<Holder>]) -> Result<()> {
        self.revise(|db, revision| {
            let sql = "UPDATE disks SET changed = $1 WHERE id = $2 OR name = $3";
            let rows = holders.iter().map(|it| values![revision, it.disk.0 as i64, it.name]);
            db.execute_each(sql, rows).map(drop)
        })
    }

    /// Of every disk that the worker has had. Says whether there is any.
    pub fn set_retiring(&self, worker: &str, retiring: bool) -> Result<bool> {
        self.revise(|db, revision| {
            let sql = "UPDATE disks SET retiring = $1, changed = $2 WHERE name = $3";
            Ok(db.execute(sql, &values![retiring, revision, worker])? > 0)
        })
    }
}
