//! The disks, and the check that a commit makes of those that it lists.
//!
//! A write looks at its copies some time before it commits. Whatever happens to a disk is recorded
//! here before any coordinator shows it as `active` or `retired`, or says that no file is short of
//! copies. A commit fails if that has happened to one of its holders since it looked.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{DiskId, Error, Holder, Result, SqlState, WriteId};
use pivotwell_replication::has_leapt;
use pivotwell_snapshot::WrittenFile;

use super::{ManifestStore, REVISION};
use crate::{Cached, Catalog, Transaction, values};

/// The counter that has the revision at which a row of `disks` last changed.
pub(crate) const DISKS_CHANGED: &str = "disks changed";

pub type KnownDisks = BTreeMap<DiskId, KnownDisk>;

#[derive(Clone, Debug)]
pub struct KnownDisk {
    pub holder: Arc<Holder>,
    pub retiring: bool,
    /// The catalog was accepted without it, and it has not joined since.
    pub is_given_up: bool,
    /// The revision at which something last happened to it. It is 0 after an upgrade.
    changed: u64,
}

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

pub(super) const fn cache() -> Cached<KnownDisks> {
    Cached::new(DISKS_CHANGED, load)
}

fn load(db: &Transaction) -> Result<KnownDisks> {
    let revision = db.counter(REVISION)?;
    let disks = db.map("SELECT id, name, address, retiring, changed FROM disks", &[], |row| {
        let (disk, changed) = (DiskId(row.get::<i64>(0)? as u64), row.get(4)?);
        let holder = Arc::new(Holder { disk, name: row.get(1)?, address: row.get(2)?, zone: None });
        let is_given_up = changed > 0 && has_leapt(changed, revision);
        Ok((disk, KnownDisk { holder, retiring: row.get(3)?, is_given_up, changed }))
    });
    disks.map(BTreeMap::from_iter)
}

/// For each transaction that changes `disks`, once it has raised the revision.
pub(crate) fn note_disks_changed(db: &Transaction) -> Result<()> {
    let behind = db.counter(REVISION)?.saturating_sub(db.counter(DISKS_CHANGED)?);
    db.advance(DISKS_CHANGED, behind).map(drop)
}

/// Lists these disks, as changed at `revision`.
pub(super) fn note_present(db: &Transaction, disks: &[Arc<Holder>], revision: u64) -> Result<()> {
    db.execute_each(
        "INSERT INTO disks VALUES ($1, $2, $3, 0, $4) ON CONFLICT (id) DO UPDATE SET changed = $4",
        disks.iter().map(|it| values![it.disk.0 as i64, it.name, it.address, revision]),
    )?;
    note_disks_changed(db)
}

impl ManifestStore {
    /// For the transaction that commits `files`, before it adds them.
    pub(crate) fn check_disks<'a>(
        &self,
        db: &Transaction,
        writes: &[Checked],
        files: impl Iterator<Item = &'a WrittenFile>,
    ) -> Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        let disks = self.disks.within(db)?;
        let checked: BTreeMap<_, _> = writes.iter().map(|it| (it.write, it.revision)).collect();
        for stored in files.filter_map(|written| written.file.stored.as_ref()) {
            let since = checked.get(&stored.id.write);
            let is_steady = |it: &KnownDisk| !it.retiring && Some(&it.changed) <= since;
            if !stored.holders.iter().all(|holder| disks.get(&holder.disk).is_some_and(is_steady)) {
                return Err(disks_changed());
            }
        }
        Ok(())
    }

    /// Records who has these disks now, and forgets the `gone` ones.
    pub fn note_disks(&self, seen: &[Arc<Holder>], gone: &[DiskId]) -> Result<()> {
        self.revise(|db, revision| {
            db.execute_each(
                "INSERT INTO disks VALUES ($1, $2, $3, 0, $4)
                 ON CONFLICT (id) DO UPDATE SET name = $2, address = $3",
                seen.iter().map(|it| values![it.disk.0 as i64, it.name, it.address, revision]),
            )?;
            let gone = gone.iter().map(|disk| values![disk.0 as i64]);
            db.execute_each("DELETE FROM disks WHERE id = $1", gone)?;
            note_disks_changed(db)
        })
    }

    /// Voids what writes have seen so far of these disks, and of any that their workers had before.
    pub fn note_changes_of(&self, holders: &[Arc<Holder>]) -> Result<()> {
        self.revise(|db, revision| {
            let sql = "UPDATE disks SET changed = $1 WHERE id = $2 OR name = $3";
            let rows = holders.iter().map(|it| values![revision, it.disk.0 as i64, it.name]);
            db.execute_each(sql, rows)?;
            note_disks_changed(db)
        })
    }
}

impl Catalog {
    /// Of every disk that the worker has had. Says whether there is any.
    pub fn set_retiring(&self, worker: &str, retiring: bool) -> Result<bool> {
        self.commit_change(|db| {
            let sql = "UPDATE disks SET retiring = $1, changed = $2 WHERE name = $3";
            let changed = db.execute(sql, &values![retiring, db.advance(REVISION, 1)?, worker])?;
            note_disks_changed(db).map(|()| changed > 0)
        })
    }
}
