//! The recorded set of workers that keep a replica of the catalog.

use std::sync::Arc;

use pivotwell_protocol::{Error, Holder, Result, SqlState};
use pivotwell_replication::{Replica, ReplicaSet};

use crate::giving_up::note_forced;
use crate::manifests::rename_with_set;
use crate::{Cached, Catalog, Row, Transaction, values};

pub(crate) const TABLE: &str = "catalog_replicas";
const VERSION: &str = "catalog replicas";

#[derive(Debug, derive_more::Deref)]
pub struct RecordedSet {
    #[deref]
    set: ReplicaSet,
    version: u64,
}

pub(crate) const fn cache() -> Cached<RecordedSet> {
    Cached::new(VERSION, load)
}

impl Catalog {
    /// As of the last [`Self::refresh`], or later.
    pub fn replica_set(&self) -> Result<Arc<RecordedSet>> {
        self.0.replica_set.get(self.database())
    }

    /// Commits `next`. Says whether it has: it does not if the set is no longer the `expected` one.
    pub fn change_replica_set(
        &self,
        expected: &RecordedSet,
        next: &ReplicaSet,
        present: &[Arc<Holder>],
    ) -> Result<bool> {
        self.replace_replica_set(expected, |db| save(db, next, present))
    }

    /// The same at an administrator's word, where `expected` has no quorum.
    pub fn force_replica_set(
        &self,
        expected: &RecordedSet,
        next: &ReplicaSet,
        present: &[Arc<Holder>],
    ) -> Result<bool> {
        self.replace_replica_set(expected, |db| {
            note_forced(db).and_then(|()| save(db, next, present))
        })
    }

    fn replace_replica_set(
        &self,
        expected: &RecordedSet,
        replace: impl Fn(&Transaction) -> Result<()>,
    ) -> Result<bool> {
        let overtaken = Error::new(SqlState::SERIALIZATION_FAILURE, "the replicas have changed");
        let outcome = self.commit_change(|db| match db.counter(VERSION)? == expected.version {
            true => replace(db),
            false => Err(overtaken.clone()),
        });
        match outcome {
            Err(error) if error == overtaken => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }
}

pub(crate) fn load(db: &Transaction) -> Result<RecordedSet> {
    let set = of_rows(&db.rows("SELECT * FROM catalog_replicas", &[])?)?;
    Ok(RecordedSet { set, version: db.counter(VERSION)? })
}

pub(crate) fn of_rows(rows: &[Row]) -> Result<ReplicaSet> {
    let mut set = ReplicaSet::default();
    for row in rows {
        let list = if row.get(1)? { &mut set.previous } else { &mut set.members };
        list.push(Replica { worker: row.get(0)?, zone: row.get(2)? });
    }
    // The database may collate names differently.
    set.members.sort();
    set.previous.sort();
    Ok(set)
}

/// Of the disks that are `present`, some may have stood in for their former names until now.
pub(crate) fn save(db: &Transaction, set: &ReplicaSet, present: &[Arc<Holder>]) -> Result<()> {
    rename_with_set(db, set, present)?;
    db.execute("DELETE FROM catalog_replicas", &[])?;
    for (list, is_previous) in [(&set.members, false), (&set.previous, true)] {
        let rows = list.iter().map(|it| values![it.worker, is_previous, it.zone]);
        db.execute_each("INSERT INTO catalog_replicas VALUES ($1, $2, $3)", rows)?;
    }
    db.advance(VERSION, 1).map(drop)
}

/// For a recovery that has replaced the rows.
pub(crate) fn note_recovery(db: &Transaction) -> Result<()> {
    db.advance(VERSION, 1).map(drop)
}
