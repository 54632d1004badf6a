//! The disks, and the check that a commit makes of those that it lists.
//!
//! A write looks at its copies some time before it commits. Whatever happens to a disk is recorded
//! here before any coordinator shows it as `active` or `retired`, or says that no file is short of
//! copies. A commit fails if that has happened to one of its holders since it looked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_protocol::{DiskId, Error, Holder, Result, SqlState, WriteId};
use pivotwell_replication::has_leapt;
use pivotwell_snapshot::WrittenFile;

use super::{ManifestStore, Manifests, REVISION};
use crate::{Actor, Cached, Catalog, Transaction, values};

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

/// A new disk of a retired worker is retired too.
const ADD_DISK: &str = "INSERT INTO disks
    VALUES ($1, $2, $3, (SELECT coalesce(min(retiring), 0) FROM disks WHERE name = $2), $4)";

/// Containers may take a new name at each start.
const MOST_FORMER_WORKERS: u64 = 4096;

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
pub(crate) fn note_present(db: &Transaction, disks: &[Arc<Holder>], revision: u64) -> Result<()> {
    db.execute_each(
        &format!("{ADD_DISK} ON CONFLICT (id) DO UPDATE SET changed = $4"),
        disks.iter().map(|it| values![it.disk.0 as i64, it.name, it.address, revision]),
    )?;
    note_disks_changed(db)
}

/// A retirement stays with both the disk and the name.
fn note_holders(db: &Transaction, seen: &[Arc<Holder>], revision: u64) -> Result<()> {
    let retired = "SELECT DISTINCT name FROM disks WHERE retiring <> 0";
    let retired = || db.map(retired, &[], |row| row.get::<String>(0)).map(BTreeSet::from_iter);
    let before = retired()?;
    db.execute_each(
        &format!(
            "{ADD_DISK} ON CONFLICT (id) DO UPDATE
                     SET name = $2, address = $3, retiring = disks.retiring | excluded.retiring"
        ),
        seen.iter().map(|it| values![it.disk.0 as i64, it.name, it.address, revision]),
    )?;
    for worker in before.difference(&retired()?) {
        mark_retiring(db, worker, true, revision)?;
    }
    note_disks_changed(db)
}

fn forget(db: &Transaction, disks: &[DiskId], revision: u64) -> Result<()> {
    db.execute_each(
        "INSERT INTO former_workers SELECT name, $2 FROM disks WHERE id = $1
         ON CONFLICT (name) DO UPDATE SET forgotten = $2",
        disks.iter().map(|disk| values![disk.0 as i64, revision]),
    )?;
    let sql = "DELETE FROM former_workers
        WHERE name NOT IN (SELECT name FROM former_workers ORDER BY forgotten DESC LIMIT $1)";
    db.execute(sql, &values![MOST_FORMER_WORKERS])?;
    let disks = disks.iter().map(|disk| values![disk.0 as i64]);
    db.execute_each("DELETE FROM disks WHERE id = $1", disks)?;
    note_disks_changed(db)
}

/// Of every disk that the worker has had. If none is listed, a stand-in keeps the mark.
fn mark_retiring(db: &Transaction, worker: &str, retiring: bool, revision: u64) -> Result<()> {
    let sql = "UPDATE disks SET retiring = $1, changed = $2 WHERE name = $3";
    let mark = || db.execute(sql, &values![retiring, revision, worker]);
    if mark()? == 0 && retiring {
        let (disk, name) = (DiskId(rand::random()), worker.to_owned());
        note_present(db, &[Holder { disk, name, ..Holder::default() }.into()], revision)?;
        mark()?;
    }
    note_disks_changed(db)
}

impl Manifests {
    /// Also of a disk that has yet to be listed.
    pub fn is_retiring(&self, holder: &Holder) -> bool {
        match self.disks.get(&holder.disk) {
            Some(known) => known.retiring,
            None => self.has_retired(&holder.name),
        }
    }

    /// Whether the worker has been told to retire.
    pub fn has_retired(&self, worker: &str) -> bool {
        let disks = self.disks.values().filter(|it| it.holder.name == worker);
        disks.map(|it| it.retiring).min() == Some(true)
    }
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
            note_holders(db, seen, revision).and_then(|()| forget(db, gone, revision))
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
    /// Whether the worker has had a disk that is now forgotten.
    pub fn is_former_worker(&self, name: &str) -> Result<bool> {
        let sql = "SELECT count(*) FROM former_workers WHERE name = $1";
        self.database().read(|db| Ok(db.value::<u64>(sql, &values![name])? > Some(0)))
    }

    pub fn set_retiring(&self, worker: &str, retiring: bool, by: &Actor) -> Result<()> {
        self.commit_change(|db| {
            let directory = self.0.directory.within(db)?;
            directory.principal(by)?.require_admin("retire or resume a worker")?;
            mark_retiring(db, worker, retiring, db.advance(REVISION, 1)?)
        })
    }
}
