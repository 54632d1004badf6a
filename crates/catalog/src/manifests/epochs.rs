//! What each coordinator is reading and writing, as far as deleting files is concerned.

use std::collections::BTreeSet;

use pivotwell_protocol::{CommitId, EpochId, Error, Result};
use pivotwell_replication::{Activity, Epoch, Epochs};

use super::REVISION;
use super::records::{decode, encode};
use crate::database::{SYNCS, repeated, unproven};
use crate::replica_records::begin_lineage;
use crate::{Catalog, Durability, Transaction, late_commits, values};

/// When a coordinator last reported, and last renewed its lease.
const SIGN_OF_LIFE: &str = "heard_at
    + coalesce((SELECT max(renewed_at) FROM coordinators WHERE epoch = epochs.id), 0)";

/// An open epoch, and a number that changes whenever its coordinator reports or renews its lease.
/// It is no time, since the database's clock can be set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignOfLife {
    pub epoch: EpochId,
    sign: i64,
}

/// The ids of this process's commits.
#[derive(Default)]
pub(crate) struct CommitIds {
    /// The last that it has tried to commit, or revision 0 of a new epoch. `None` if it has no epoch.
    tried: Option<CommitId>,
    /// The last that is known to have committed.
    last: Option<CommitId>,
}

impl Catalog {
    pub fn open_epoch(&self, epoch: EpochId) -> Result<()> {
        let activity = encode(&Activity::default())?;
        *self.0.epoch.lock() = epoch;
        self.database().write_rows(Durability::Now, |db| {
            let sql =
                "INSERT INTO epochs VALUES ($1, 0, now_micros(), 0, 0, $2) ON CONFLICT DO NOTHING";
            db.execute(sql, &values![epoch.0 as i64, activity]).map(drop)
        })?;
        self.0.commit_ids.lock().tried = Some(CommitId { revision: 0, epoch });
        Ok(())
    }

    /// Commits a change that a client will be told of, with a commit id that an older catalog lacks.
    /// It is refused in a catalog that may be stale, which could then no longer be recovered.
    pub(crate) fn commit_change<T>(&self, change: impl Fn(&Transaction) -> Result<T>) -> Result<T> {
        self.write_with_commit_id(|db| {
            self.proven_period().ok_or_else(unproven).and_then(|_| change(db))
        })
    }

    pub(crate) fn write_with_commit_id<T>(
        &self,
        change: impl Fn(&Transaction) -> Result<T>,
    ) -> Result<T> {
        let has_committed = |db: &Transaction, (_, commit): &(T, Option<CommitId>)| {
            let commit = commit.ok_or_else(|| Error::internal("it has left no commit id"))?;
            let sql = "SELECT committed FROM epochs WHERE id = $1";
            Ok(db.value(sql, &values![commit.epoch.0 as i64])? >= Some(commit.revision))
        };
        let write = |db: &Transaction| Ok((change(db)?, self.add_commit_id(db)?));
        let (value, commit) = self.database().write_for_certain(write, has_committed)?;
        let mut commit_ids = self.0.commit_ids.lock();
        commit_ids.last = commit_ids.last.max(commit);
        Ok(value)
    }

    /// An epoch's ids go on only from the last that was tried. That one may have reached a disk before
    /// the database lost it, and a later id of its epoch would claim that the catalog has it.
    fn add_commit_id(&self, db: &Transaction) -> Result<Option<CommitId>> {
        let Some(tried) = self.0.commit_ids.lock().tried else {
            // Without an id, a replica could not tell a catalog that lacks this change.
            return late_commits::request(db).and_then(|_| begin_lineage(db)).map(|()| None);
        };
        let mut id = CommitId { revision: db.advance(REVISION, 1)?, epoch: tried.epoch };
        let sql =
            "UPDATE epochs SET committed = $1 WHERE id = $2 AND committed = $3 AND doubted = 0";
        if db.execute(sql, &values![id.revision, id.epoch.0 as i64, tried.revision])? == 0 {
            id.epoch = EpochId(rand::random());
            let epoch = Epoch { committed: id.revision, ..Epoch::default() };
            add_epochs(db, &Epochs([(id.epoch, epoch)].into()))?;
        }
        self.0.commit_ids.lock().tried = Some(id);
        Ok(Some(id))
    }

    /// Of this process's last change to a table, a view or a user.
    pub fn last_commit(&self) -> Option<CommitId> {
        self.0.commit_ids.lock().last
    }

    /// Says whether the epoch is still open.
    pub fn report_activity(&self, epoch: EpochId, activity: &Activity) -> Result<bool> {
        let activity = encode(activity)?;
        self.database().write_rows(Durability::Soon, |db| {
            let sql = "UPDATE epochs SET heard_at = now_micros(), activity = $1
                       WHERE id = $2 AND closed = 0";
            Ok(db.execute(sql, &values![activity, epoch.0 as i64])? > 0)
        })
    }

    pub fn signs_of_life(&self) -> Result<Vec<SignOfLife>> {
        let sql = format!("SELECT id, {SIGN_OF_LIFE} FROM epochs WHERE closed = 0");
        self.database().glance(&sql, &[], |row| {
            Ok(SignOfLife { epoch: EpochId(row.get::<i64>(0)? as u64), sign: row.get(1)? })
        })
    }

    /// Those of coordinators that have been followed by another of the same name.
    pub fn succeeded_epochs(&self) -> Result<Vec<EpochId>> {
        let sql = "SELECT epoch FROM coordinators WHERE gone = 1
                   AND name IN (SELECT name FROM coordinators WHERE gone = 0)";
        self.database().glance(sql, &[], |row| Ok(EpochId(row.get::<i64>(0)? as u64)))
    }

    /// Closes the epochs of which these are still the `last` signs. That has no commit id, so it
    /// justifies no deletion before [`Self::commit_closures`].
    pub fn close_silent_epochs(&self, last: &[SignOfLife]) -> Result<()> {
        let sql = format!("UPDATE epochs SET closed = 1 WHERE id = $1 AND {SIGN_OF_LIFE} = $2");
        self.database().write_rows(Durability::Soon, |db| {
            db.execute_each(&sql, last.iter().map(|it| values![it.epoch.0 as i64, it.sign]))?;
            self.roll_back_writes_of(db, last.iter().map(|it| it.epoch))
        })
    }

    /// Makes a commit at which these epochs are closed. Once a quorum has it, no catalog in which they are
    /// open can confirm a write of theirs, be it a standby that lags or a second primary.
    pub fn commit_closures(&self, closed: &BTreeSet<EpochId>) -> Result<()> {
        self.commit_change(|db| {
            let epochs = read_epochs(db)?;
            let is_closed = |id| epochs.0.get(id).is_some_and(|it| it.closed);
            closed.iter().all(is_closed).then_some(()).ok_or_else(unproven)
        })
    }

    pub fn epochs(&self) -> Result<Epochs> {
        self.database().read(read_epochs)
    }

    /// Returns once all that has been read so far would outlast a loss of power.
    pub fn make_durable(&self) -> Result<()> {
        repeated(|| self.database().write(Durability::Now, |db| db.advance(SYNCS, 1).map(drop)))
    }
}

pub(crate) fn read_epochs(db: &Transaction) -> Result<Epochs> {
    let sql = "SELECT id, committed, closed, doubted, activity, coalesce(revision, 0)
               FROM epochs LEFT JOIN given_up_commits ON epoch = id";
    let epochs = db.map(sql, &[], |row| {
        let (committed, closed, doubted) = (row.get(1)?, row.get(2)?, row.get(3)?);
        let (activity, given_up) = (decode(row, 4)?, row.get(5)?);
        let epoch = Epoch { committed, given_up, closed, doubted, activity };
        Ok((EpochId(row.get::<i64>(0)? as u64), epoch))
    })?;
    Ok(Epochs(epochs.into_iter().collect()))
}

/// Takes in the epochs of a catalog that was further than this one. What they had begun is over.
pub(crate) fn add_epochs(db: &Transaction, epochs: &Epochs) -> Result<()> {
    let no_activity = encode(&Activity::default())?;
    db.execute_each(
        "INSERT INTO epochs VALUES ($1, $2, 0, 1, $3, $4)
         ON CONFLICT (id) DO UPDATE SET committed = $2, closed = 1, doubted = $3
         WHERE epochs.committed < $2 OR epochs.doubted < $3",
        epochs.0.iter().map(|(id, it)| values![id.0 as i64, it.committed, it.doubted, no_activity]),
    )
    .map(drop)
}
