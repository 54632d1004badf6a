//! The recorded set of disks that keep a replica of the catalog.

use std::sync::Arc;

use pivotwell_protocol::{ClusterIds, DiskId, Error, Result, SqlState};
use pivotwell_replication::{Replica, ReplicaSet};

use crate::giving_up::note_forced;
use crate::{Cached, Catalog, Row, Transaction, identity, values};

pub(crate) const TABLE: &str = "catalog_replicas";
const VERSION: &str = "catalog replicas";

#[derive(Debug, derive_more::Deref)]
pub struct RecordedSet {
    #[deref]
    set: ReplicaSet,
    /// What a disk must belong to before it is told of a commit.
    pub cluster: ClusterIds,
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
    pub fn change_replica_set(&self, expected: &RecordedSet, next: &ReplicaSet) -> Result<bool> {
        self.replace_replica_set(expected, |db| save(db, next))
    }

    /// The same at an administrator's word, where `expected` has no quorum.
    pub fn force_replica_set(&self, expected: &RecordedSet, next: &ReplicaSet) -> Result<bool> {
        self.replace_replica_set(expected, |db| note_forced(db).and_then(|()| save(db, next)))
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
    Ok(RecordedSet { set, cluster: identity::load(db)?, version: db.counter(VERSION)? })
}

pub(crate) fn of_rows(rows: &[Row]) -> Result<ReplicaSet> {
    let mut set = ReplicaSet::default();
    for row in rows {
        let list = if row.get(1)? { &mut set.previous } else { &mut set.members };
        let disk = DiskId(row.get::<i64>(3)? as u64);
        list.push(Replica { worker: row.get(0)?, disk, zone: row.get(2)? });
    }
    // The database may collate names differently.
    set.members.sort();
    set.previous.sort();
    Ok(set)
}

pub(crate) fn save(db: &Transaction, set: &ReplicaSet) -> Result<()> {
    db.execute("DELETE FROM catalog_replicas", &[])?;
    for (list, is_previous) in [(&set.members, false), (&set.previous, true)] {
        let rows = list.iter().map(|it| values![it.worker, is_previous, it.zone, it.disk.0 as i64]);
        db.execute_each("INSERT INTO catalog_replicas VALUES ($1, $2, $3, $4)", rows)?;
    }
    note_change(db)
}

/// For whatever replaces its rows, or the cluster's ids.
pub(crate) fn note_change(db: &Transaction) -> Result<()> {
    db.advance(VERSION, 1).map(drop)
}
