//! The only ways in which a catalog goes on without commits that a disk remembers.
//!
//! It records their ids. Any other commit that it lacks still counts against it.

use std::sync::Arc;

use pivotwell_protocol::{CommitId, EpochId, Holder, Result};
use pivotwell_replication::{Epoch, Epochs, History, LEAP, Origin, Replica};

use crate::history::forget_running_queries;
use crate::manifests::{REVISION, add_epochs, note_disks_changed, note_present, read_epochs};
use crate::replica_records::begin_lineage;
use crate::{Catalog, Durability, Period, Transaction, identity, replica_set, unproven, values};

impl Catalog {
    pub fn commit_history(&self) -> Result<History> {
        self.database().read(read_history)
    }

    /// Declares that this catalog is the cluster's, and gives up those of the `seen` commits that it
    /// lacks. If the disks that were `heard` are no commit quorum, they become the catalog's replicas.
    ///
    /// It takes a new id: here, or as it [settles](Self::settle) if it is a copy.
    pub fn accept_as_latest(
        &self,
        own: EpochId,
        seen: &[CommitId],
        heard: &[Arc<Holder>],
    ) -> Result<()> {
        let present = Vec::from_iter(heard.iter().map(|it| Replica::from(&**it)));
        let is_a_copy = self.origin()? == Origin::Copy;
        self.write_with_commit_id(|db| {
            if !is_a_copy {
                identity::succeed(db, &[])?;
            }
            give_up(db, seen)?;
            let sql = "UPDATE epochs SET closed = 1, doubted = 1 WHERE id <> $1";
            db.execute(sql, &values![own.0 as i64])?;
            note_present(db, heard, db.advance(REVISION, LEAP)?)?;
            note_forced(db)?;
            forget_running_queries(db)?;
            replica_set::load(db)?
                .forced(&present)
                .map_or(Ok(()), |it| replica_set::save(db, &it))?;
            begin_lineage(db)
        })
    }

    /// Gives up commits that were never confirmed, as the replicas have shown in `period`. Their files
    /// are set aside all the same.
    pub fn give_up_unconfirmed(&self, seen: &[CommitId], period: Period) -> Result<()> {
        let own = values![self.0.epoch.lock().0 as i64];
        self.write_with_commit_id(|db| {
            (self.period() == period).then_some(()).ok_or_else(unproven)?;
            give_up(db, seen)?;
            let sql = "UPDATE epochs SET closed = 1, doubted = 1
                WHERE closed = 1 OR id <> $1 AND id IN (SELECT epoch FROM given_up_commits)";
            db.execute(sql, &own).map(drop)
        })
    }

    /// From now on, only an administrator gives up a history that has parted from this one by now. It
    /// has no commit id, which would itself part them.
    pub fn note_doubtful_proof(&self) -> Result<()> {
        self.database().write(Durability::Now, note_forced)
    }
}

pub(crate) fn read_history(db: &Transaction) -> Result<History> {
    let forced_at = db.value("SELECT revision FROM last_forced", &[])?.unwrap_or(u64::MAX);
    Ok(History { epochs: read_epochs(db)?, set: replica_set::load(db)?.clone(), forced_at })
}

/// For a commit in which an administrator's word stands in for a quorum.
pub(crate) fn note_forced(db: &Transaction) -> Result<()> {
    let revision = values![db.advance(REVISION, 1)?];
    db.execute("DELETE FROM last_forced", &[])?;
    db.execute("INSERT INTO last_forced VALUES ($1)", &revision).map(drop)
}

/// The catalog goes on from beyond them, since a disk takes no commit of an earlier revision.
fn give_up(db: &Transaction, seen: &[CommitId]) -> Result<()> {
    let epochs = read_epochs(db)?;
    let lacked = || seen.iter().filter(|it| !epochs.account_for(**it));
    // The files of an epoch that is new to the catalog are set aside.
    let new = lacked().filter(|it| !epochs.0.contains_key(&it.epoch));
    let new = new.map(|it| (it.epoch, Epoch { doubted: true, ..Epoch::default() }));
    add_epochs(db, &Epochs(new.collect()))?;
    db.execute_each(
        "INSERT INTO given_up_commits VALUES ($1, $2)
         ON CONFLICT (epoch) DO UPDATE SET revision = $2 WHERE given_up_commits.revision < $2",
        lacked().map(|it| values![it.epoch.0 as i64, it.revision]),
    )?;
    let latest = lacked().map(|it| it.revision).max().unwrap_or(0);
    db.advance(REVISION, latest.saturating_sub(db.counter(REVISION)?))?;
    // That may be a leap, which gives up the disks that lie behind it.
    note_disks_changed(db)
}
