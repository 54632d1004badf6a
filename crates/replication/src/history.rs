//! What may be done when a catalog and a replica, or two replicas, have different histories.
//!
//! Revisions do not order two histories that have parted. So a commit is given up only by its id: by
//! an administrator who accepts a catalog without it, or once it is [certain](History::outvotes) that
//! it was never confirmed.
//!
//! All that is compared here has the catalog's [cluster id](pivotwell_protocol::ClusterIds), or one that
//! it has adopted. The folders of a backup's trial have another, and never join.

use pivotwell_protocol::{CommitId, DiskId};

use crate::{Epochs, ReplicaSet};

/// The commits of a catalog or of a replica.
#[derive(Clone, Debug, Default)]
pub struct History {
    pub epochs: Epochs,
    pub set: ReplicaSet,
    /// The revision at which an administrator's word, or that of doubtful disks, last stood in for a quorum.
    pub forced_at: u64,
}

/// Why a recovery takes none of the histories that a catalog lacks.
#[derive(Debug, PartialEq)]
pub enum Refusal {
    /// The disks at hand have not gone on with any of them. They may be clones of the cluster's.
    Disowned,
    /// They have parted from each other, and only an administrator can choose.
    Several,
}

impl History {
    /// Whether it has, or has given up, every commit of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.epochs.last_commit().is_none_or(|last| self.epochs.account_for(last))
    }

    /// Whether a disk whose last commit is `held` has followed this history beyond `other`.
    pub fn is_followed(&self, other: &Self, held: Option<CommitId>) -> bool {
        held.is_some_and(|it| self.epochs.have(it) && !other.epochs.have(it))
    }

    /// Whether the commits that only `other` has were never confirmed, and never will be. `held` gives
    /// each disk's last commit, if it can vouch for that.
    ///
    /// A replica follows one history only. So of two that have parted at most one gets a quorum, unless
    /// either has been [forced](Self::forced_at) since.
    pub fn outvotes(&self, other: &Self, held: impl Fn(DiskId) -> Option<CommitId>) -> bool {
        let shared = self.epochs.0.iter().filter_map(|(id, own)| {
            other.epochs.0.get(id).map(|theirs| theirs.committed.min(own.committed))
        });
        let parted_at = shared.max().unwrap_or(0);
        let follows = |disk| self.is_followed(other, held(disk));
        self.forced_at.max(other.forced_at) <= parted_at
            && self.set.is_quorum(follows)
            && !other.set.could_hide_a_commit(|disk| !follows(disk))
    }

    /// Whether a recovery may put this history in the place of the catalog's. It takes commits only from
    /// one that `has_moved`, by a restore or a failover, and only those that it has given up by their ids.
    pub fn may_replace(&self, catalog: &Self, has_moved: bool) -> bool {
        catalog.epochs.last_commit().is_none_or(|last| self.epochs.have(last))
            || has_moved && self.covers(catalog)
    }

    /// The position of the one that a recovery of this catalog should take: no other covers or outvotes it.
    /// There must be some, and no two may end in the same commit.
    pub fn choose(
        &self,
        all: &[&Self],
        has_moved: bool,
        held: impl Fn(DiskId) -> Option<CommitId>,
    ) -> Result<usize, Refusal> {
        let owned = (0..all.len()).filter(|&at| !all[at].is_disowned(self, has_moved, &held));
        let owned = Vec::from_iter(owned);
        let is_beaten = |at: usize| {
            let mut others = owned.iter().filter(|other| **other != at).map(|other| all[*other]);
            others.any(|it| it.covers(all[at]) || it.outvotes(all[at], &held))
        };
        match Vec::from_iter(owned.iter().copied().filter(|&at| !is_beaten(at)))[..] {
            _ if owned.is_empty() => Err(Refusal::Disowned),
            [only] => Ok(only),
            _ => Err(Refusal::Several),
        }
    }

    /// A cluster that is cloned by snapshots of all its disks keeps every id, but starts on doubtful disks.
    /// So a history that has been forced since the catalog's needs the disks at hand: enough of its own
    /// for a quorum may have taken part, and one of a catalog that is still in its place has. So has one
    /// of any catalog whose replicas are a quorum without it, since a trial's id may have been adopted.
    fn is_disowned(
        &self,
        catalog: &Self,
        has_moved: bool,
        held: impl Fn(DiskId) -> Option<CommitId>,
    ) -> bool {
        let took_part = |disk| held(disk).map(|last| last.revision >= self.forced_at);
        let is_deserted = catalog.set.members.is_empty()
            || catalog.set.disks().any(|it| took_part(it) == Some(true));
        let has_stayed = catalog.set.is_quorum(|it| took_part(it) == Some(false));
        (catalog.last_revision() + 1..=self.last_revision()).contains(&self.forced_at)
            && !(self.set.could_hide_a_commit(|it| took_part(it) != Some(false))
                && (has_moved && !has_stayed || is_deserted))
    }

    fn last_revision(&self) -> u64 {
        self.epochs.last_commit().map_or(0, |it| it.revision)
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::EpochId;

    use super::*;
    use crate::{Epoch, LEAP, Replica};

    /// Each epoch with its last commit, and the last that was given up. It is on the disks 0, 1 and 2.
    fn history(epochs: &[(u64, u64, u64)]) -> History {
        let epochs = epochs.iter().map(|&(id, committed, given_up)| {
            (EpochId(id), Epoch { committed, given_up, ..Epoch::default() })
        });
        let epochs = Epochs(epochs.collect());
        let forced_at = epochs.last_commit().map_or(0, |it| it.revision / LEAP * LEAP);
        History { epochs, set: set_of(0..3), forced_at }
    }

    fn set_of(disks: std::ops::Range<u64>) -> ReplicaSet {
        let replica = |it| Replica { worker: String::new(), disk: DiskId(it), zone: None };
        ReplicaSet { members: disks.map(replica).collect(), previous: Vec::new() }
    }

    /// What the first disks hold. The others are away.
    fn on<'a>(disks: &'a [&History]) -> impl Fn(DiskId) -> Option<CommitId> + 'a {
        |disk| disks.get(disk.0 as usize)?.epochs.last_commit()
    }

    #[test]
    fn ops1_a_recovery_takes_only_what_an_acceptance_saw_and_only_from_a_copy() {
        let catalog = history(&[(1, 9, 0)]);
        for (replica, expected) in [
            (&[(1, 9, 0), (2, 12, 0)][..], [true, true]),
            (&[(1, 5, 0), (2, 12, 0)], [false, false]),
            (&[(1, 5, 0), (2, 3 * LEAP, 0)], [false, false]),
            (&[(1, 5, 8), (2, LEAP, 0)], [false, false]),
            (&[(1, 5, 9), (2, LEAP, 0)], [false, true]),
        ] {
            let found = [false, true].map(|it| history(replica).may_replace(&catalog, it));
            assert_eq!(found, expected, "{replica:?}");
        }
    }

    #[test]
    fn a_clone_is_not_taken_beside_the_disks_that_it_was_made_from() {
        let (backup, real) = (history(&[(1, 5, 0)]), history(&[(1, 9, 0)]));
        let clone = History { forced_at: 10, ..history(&[(1, 9, 0), (2, 12, 0)]) };
        assert_eq!(backup.choose(&[&clone, &real], true, on(&[&clone, &real, &real])), Ok(1));
        let refused = Err(Refusal::Disowned);
        assert_eq!(real.choose(&[&clone], false, on(&[&clone, &real, &real])), refused);
        assert_eq!(real.choose(&[&clone], false, on(&[&clone, &clone, &real])), Ok(0));

        let elsewhere = History { set: set_of(7..9), ..clone };
        assert_eq!(real.choose(&[&elsewhere], false, on(&[])), refused);
        assert_eq!(real.choose(&[&elsewhere], true, on(&[])), Ok(0));
        assert_eq!(real.choose(&[&elsewhere], true, on(&[&real, &real])), refused);
        assert_eq!(backup.choose(&[&elsewhere, &real], true, on(&[&real, &real])), Ok(1));
    }

    #[test]
    fn a_history_is_outvoted_only_by_a_quorum_and_only_if_neither_was_forced() {
        let (own, other) = (history(&[(1, 5, 0), (2, 6, 0)]), history(&[(1, 7, 0)]));
        let (one, two) = ([&own], [&own, &own]);
        assert!(own.outvotes(&other, on(&two)));
        assert!(!own.outvotes(&other, on(&one)));
        assert!(!own.outvotes(&History { forced_at: 6, ..other.clone() }, on(&two)));
        assert!(!History { forced_at: 6, ..own.clone() }.outvotes(&other, on(&two)));
        let (catalog, earlier) = (history(&[(1, 2, 0)]), history(&[(1, 4, 0)]));
        assert_eq!(catalog.choose(&[&other, &own, &earlier], true, on(&two)), Ok(1));
        assert_eq!(catalog.choose(&[&other, &own], true, on(&one)), Err(Refusal::Several));
    }
}
