//! What may be done when a catalog and a replica, or two replicas, have different histories.
//!
//! Revisions do not order two histories that have parted. So a commit is given up only by its id: by
//! an administrator who accepts a catalog without it, or once it is [certain](History::outvotes) that
//! it was never confirmed.

use pivotwell_protocol::CommitId;

use crate::{Epochs, ReplicaSet, has_leapt};

/// The commits of a catalog or of a replica.
#[derive(Clone, Debug, Default)]
pub struct History {
    pub epochs: Epochs,
    pub set: ReplicaSet,
    /// The revision at which an administrator's word, or that of doubtful disks, last stood in for a quorum.
    pub forced_at: u64,
}

/// What speaks against a catalog that is to be recovered.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    /// It has been restored, copied or failed over since it was last proven.
    pub has_moved: bool,
    /// A quorum of its own replicas has gone over to the other history.
    pub is_deserted: bool,
    /// At least one has.
    pub has_a_deserter: bool,
    /// None has, and one that is away or has a commit may still hold to the catalog's.
    pub is_upheld: bool,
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
    /// each worker's last commit.
    ///
    /// A replica follows one history only. So of two that have parted at most one gets a quorum, unless
    /// either has been [forced](Self::forced_at) since.
    pub fn outvotes(&self, other: &Self, held: impl Fn(&str) -> Option<CommitId>) -> bool {
        let shared = self.epochs.0.iter().filter_map(|(id, own)| {
            other.epochs.0.get(id).map(|theirs| theirs.committed.min(own.committed))
        });
        let parted_at = shared.max().unwrap_or(0);
        let follows = |worker: &str| self.is_followed(other, held(worker));
        self.forced_at.max(other.forced_at) <= parted_at
            && self.set.is_quorum(follows)
            && !other.set.could_hide_a_commit(|worker| !follows(worker))
    }

    /// How the catalog stands against this history.
    pub fn standing_of(
        &self,
        catalog: &Self,
        has_moved: bool,
        held: impl Fn(&str) -> Option<CommitId>,
        is_empty: impl Fn(&str) -> bool,
    ) -> Standing {
        // A commit from before its last acceptance may be one that a trial shares with the cluster.
        let last = self.epochs.last_commit().map_or(0, |it| it.revision);
        let held = |worker: &str| held(worker).filter(|it| !has_leapt(it.revision, last));
        let (set, follows) = (&catalog.set, |worker: &str| self.is_followed(catalog, held(worker)));
        let has_a_deserter = set.workers().any(follows);
        let is_upheld = !has_a_deserter && !set.workers().all(is_empty);
        Standing { has_moved, is_deserted: set.is_quorum(follows), has_a_deserter, is_upheld }
    }

    fn was_accepted_since(&self, catalog: &Self) -> bool {
        let [then, now] =
            [catalog, self].map(|it| it.epochs.last_commit().map_or(0, |it| it.revision));
        has_leapt(then, now)
    }

    /// If only strangers have this history, it may be the trial of a backup, beside which the cluster
    /// has gone on. So the catalog's own replicas must take part in its proof.
    pub fn set_after_recovery(&self, catalog: &Self, standing: Standing) -> ReplicaSet {
        let mut set = self.set.clone();
        if !standing.has_a_deserter && self.was_accepted_since(catalog) && set.previous.is_empty() {
            set.previous.clone_from(&catalog.set.members);
        }
        set
    }

    /// Whether a recovery may put this history in the place of the catalog's.
    ///
    /// One in which another copy of the catalog was accepted may be the trial of a backup. It does not
    /// replace the catalog that is in use or that its replicas uphold, and takes commits only from a copy.
    pub fn may_replace(&self, catalog: &Self, standing: Standing) -> bool {
        let Standing { has_moved, is_deserted, is_upheld, .. } = standing;
        let Some(last) = catalog.epochs.last_commit() else { return true };
        match self.epochs.have(last) {
            true => !self.was_accepted_since(catalog) || has_moved && !is_upheld || is_deserted,
            false => self.covers(catalog) && has_moved && is_deserted,
        }
    }

    /// The positions of those that no other covers or outvotes. If there are several, only an
    /// administrator can choose. No two of `all` may end in the same commit.
    pub fn foremost(all: &[&Self], held: impl Fn(&str) -> Option<CommitId>) -> Vec<usize> {
        let is_beaten = |at: usize| {
            let mut others = all.iter().enumerate().filter(|(other, _)| *other != at);
            others.any(|(_, it)| it.covers(all[at]) || it.outvotes(all[at], &held))
        };
        (0..all.len()).filter(|&at| !is_beaten(at)).collect()
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::EpochId;

    use super::*;
    use crate::{Epoch, LEAP, Replica};

    /// Each epoch with its last commit, and the last that was given up.
    fn history(epochs: &[(u64, u64, u64)]) -> History {
        let epochs = epochs.iter().map(|&(id, committed, given_up)| {
            (EpochId(id), Epoch { committed, given_up, ..Epoch::default() })
        });
        let epochs = Epochs(epochs.collect());
        let members = ["a", "b", "c"].map(|it| Replica { worker: it.into(), zone: None }).into();
        let forced_at = epochs.last_commit().map_or(0, |it| it.revision / LEAP * LEAP);
        History { epochs, set: ReplicaSet { members, previous: Vec::new() }, forced_at }
    }

    #[test]
    fn ops1_a_recovery_takes_only_what_an_acceptance_saw_and_only_from_a_copy() {
        let catalog = history(&[(1, 9, 0)]);
        for (replica, expected) in [
            (&[(1, 9, 0), (2, 12, 0)][..], [true; 4]),
            (&[(1, 5, 0), (2, 12, 0)], [false; 4]),
            (&[(1, 5, 0), (2, 3 * LEAP, 0)], [false; 4]),
            (&[(1, 5, 8), (2, LEAP, 0)], [false; 4]),
            (&[(1, 5, 9), (2, LEAP, 0)], [false, false, false, true]),
            (&[(1, 9, 0), (2, LEAP, 0)], [false, true, true, true]),
        ] {
            let found = [(false, false), (false, true), (true, false), (true, true)].map(|it| {
                history(replica).may_replace(
                    &catalog,
                    Standing {
                        has_moved: it.0,
                        is_deserted: it.1,
                        has_a_deserter: it.1,
                        is_upheld: false,
                    },
                )
            });
            assert_eq!(found, expected, "{replica:?}");
        }
    }

    #[test]
    fn ops36_an_acceptance_by_strangers_replaces_a_copy_only_if_its_replicas_are_empty() {
        let (catalog, trial) = (history(&[(1, 5, 0)]), history(&[(1, 9, 0), (2, LEAP, 0)]));
        for (held, are_empty, expected) in [
            (catalog.epochs.last_commit(), false, false),
            (history(&[(1, 9, 0)]).epochs.last_commit(), false, false),
            (None, false, false),
            (None, true, true),
            (trial.epochs.last_commit(), false, true),
        ] {
            let standing =
                trial.standing_of(&catalog, true, |it| held.filter(|_| it == "a"), |_| are_empty);
            assert_eq!(trial.may_replace(&catalog, standing), expected);
        }
    }

    #[test]
    fn a_history_is_outvoted_only_by_a_quorum_and_only_if_neither_was_forced() {
        let (own, other) = (history(&[(1, 5, 0), (2, 6, 0)]), history(&[(1, 7, 0)]));
        let on = |workers: &'static str| {
            let last = own.epochs.last_commit();
            move |worker: &str| last.filter(|_| workers.contains(worker))
        };
        assert!(own.outvotes(&other, on("ab")));
        assert!(!own.outvotes(&other, on("a")));
        assert!(!own.outvotes(&History { forced_at: 6, ..other.clone() }, on("ab")));
        assert!(!History { forced_at: 6, ..own.clone() }.outvotes(&other, on("ab")));
        assert_eq!(History::foremost(&[&other, &own, &history(&[(1, 4, 0)])], on("ab")), [1]);
        assert_eq!(History::foremost(&[&other, &own], on("a")), [0, 1]);
    }
}
