//! What may be done when a catalog and a replica, or two replicas, have different histories.
//!
//! Revisions do not order two histories that have parted. So a commit is given up only by its id: by
//! an administrator who accepts a catalog without it, or once it is [certain](History::outvotes) that
//! it was never confirmed.

use pivotwell_protocol::{CommitId, ReplicaStatus};

use crate::{Epochs, Evidence, Origin, ReplicaSet, Verdict, has_leapt, judge};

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
    /// At least one has, with the very disk that the catalog knows. Or most have, with disks that have moved.
    pub has_a_deserter: bool,
    /// The replicas show that the other history may be a trial's, or those that are away still may.
    pub is_upheld: bool,
    /// Only a copy of a replica's disk, or the replicas' absence, speaks for the other history, and they may yet
    /// [disown](History::judge_tentative) it. A restored backup takes it, since that can be restored again.
    pub is_tentative: bool,
}

/// What the disk that has a worker's name can say of a history, with its last commit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Witness {
    Unheard,
    Empty,
    /// A stranger that has been put back from a copy, or renamed.
    Suspect(CommitId),
    /// The catalog does not list it under that name, so it is new or a trial's.
    Stranger(CommitId),
    /// It has the id of the listed disk, and has been copied or renamed since. So has a trial's copy of it.
    Moved {
        last: CommitId,
        can_vouch: bool,
    },
    Listed(CommitId),
}

impl Witness {
    pub fn of(status: &ReplicaStatus, is_listed: bool, catalog: &History) -> Self {
        let can_vouch = !status.is_suspect();
        let was_copied_since = status.copied_at >= catalog.last_revision().max(1);
        match status.last_commit {
            None => Self::Empty,
            Some(last) if is_listed && can_vouch && !was_copied_since => Self::Listed(last),
            Some(last) if is_listed => Self::Moved { last, can_vouch },
            Some(last) if can_vouch => Self::Stranger(last),
            Some(last) => Self::Suspect(last),
        }
    }

    /// If its worker now has another name. The replica itself may have gone on under the old one, and
    /// be the `namesake`: a disk gets a new id when it joins after its copy.
    pub fn under_another_name(
        self,
        namesake: Self,
        is_of_the_history: impl Fn(CommitId) -> bool,
    ) -> Self {
        match (self, namesake) {
            (Self::Moved { .. }, Self::Stranger(last)) if !is_of_the_history(last) => namesake,
            (Self::Moved { last, .. }, _) => Self::Moved { last, can_vouch: false },
            _ => self,
        }
    }

    fn last_commit(self) -> Option<CommitId> {
        match self {
            Self::Unheard | Self::Empty => None,
            Self::Suspect(last)
            | Self::Stranger(last)
            | Self::Moved { last, .. }
            | Self::Listed(last) => Some(last),
        }
    }

    /// Its last commit, if its name cannot have been sent a later one.
    fn vouched_commit(self) -> Option<CommitId> {
        self.last_commit().filter(|_| !self.is_suspect())
    }

    fn is_suspect(self) -> bool {
        matches!(self, Self::Suspect(_) | Self::Moved { can_vouch: false, .. })
    }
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

    /// The latest of the `heads` that this history had before it was forced, if the catalog lacks that.
    /// A recovery goes there first. It may be where a trial began, and so all that the cluster has.
    pub fn step_for(
        &self,
        catalog: &Self,
        heads: impl Iterator<Item = CommitId>,
    ) -> Option<CommitId> {
        let steps = heads.filter(|it| self.is_followed(catalog, Some(*it)));
        steps.filter(|it| self.was_forced_after(it.revision)).max()
    }

    /// How the catalog stands against the history that ends in that [step](Self::step_for), if it may take it.
    pub fn standing_at(
        &self,
        step: &Self,
        catalog: &Self,
        origin: Origin,
        witness: impl Fn(&str) -> Witness,
    ) -> Option<Standing> {
        let end = step.epochs.last_commit()?;
        // A disk that has gone further has been there.
        let so_far = |last| if self.is_followed(step, Some(last)) { end } else { last };
        let standing = step.standing_of(catalog, origin, |worker| match witness(worker) {
            Witness::Listed(last) => Witness::Listed(so_far(last)),
            Witness::Stranger(last) => Witness::Stranger(so_far(last)),
            Witness::Moved { last, can_vouch: true } => {
                Witness::Moved { last: so_far(last), can_vouch: true }
            }
            other => other,
        });
        let takes_nothing = catalog.epochs.last_commit().is_none_or(|last| step.epochs.have(last));
        (takes_nothing && step.may_replace(catalog, standing)).then_some(standing)
    }

    /// How the catalog stands against this history. Every trial of a backup has been forced.
    pub fn standing_of(
        &self,
        catalog: &Self,
        origin: Origin,
        witness: impl Fn(&str) -> Witness,
    ) -> Standing {
        // A commit from before its last acceptance may be one that a trial shares with the cluster.
        let is_late = |it: &CommitId| !has_leapt(it.revision, self.last_revision());
        let is_its = |last: Option<CommitId>| self.is_followed(catalog, last.filter(is_late));
        let follows = |it: &str| is_its(witness(it).last_commit());
        let is_listed = |it: &str| matches!(witness(it), Witness::Listed(_));
        let is_moved = |it: &str| matches!(witness(it), Witness::Moved { .. });
        let is_replaced = |it: &str| follows(it) || witness(it) == Witness::Empty;
        let is_unheard = |it: &str| witness(it) == Witness::Unheard;
        let has_left = |it: &str| is_unheard(it) && !self.set.contains(it);
        let held = |it: &str| witness(it).vouched_commit();
        let set = &catalog.set;
        let moved_on = || set.workers().filter(|it| is_moved(it) && follows(it));
        let has_a_copy_vouched = moved_on().any(|it| held(it).is_some());
        let are_most_moved = set.is_quorum(follows) && moved_on().next().is_some();
        let have_most_moved_on = are_most_moved
            && match origin {
                Origin::Same => false,
                Origin::Standby => has_a_copy_vouched,
                Origin::Copy => has_a_copy_vouched || set.workers().all(is_replaced),
            };
        let has_a_deserter =
            have_most_moved_on || set.workers().any(|it| is_listed(it) && follows(it));
        // Renamed disks may be a rehearsal's, so any other replica may still speak against them.
        let may_be_a_rehearsals = |it: &str| {
            matches!(witness(it), Witness::Moved { can_vouch: false, .. })
                && origin != Origin::Copy
                && !set.workers().all(is_replaced)
        };
        let is_of_strangers = !has_a_deserter
            && match self.was_accepted_since(catalog) {
                true => origin != Origin::Copy || !set.workers().all(is_replaced),
                false => {
                    self.was_forced_after(catalog.last_revision())
                        && !set
                            .could_hide_a_commit(|it| is_replaced(it) && !may_be_a_rehearsals(it))
                }
            };
        let was_cut_out = |it: &str| held(it).is_some() && !follows(it) && !self.set.contains(it);
        let may_have_moved = match has_a_copy_vouched {
            true => set.could_hide_a_commit(|it| !was_cut_out(it)),
            false => are_most_moved && set.workers().all(|it| is_replaced(it) || is_unheard(it)),
        };
        let may_have_left = !self.was_accepted_since(catalog)
            && set.could_hide_a_commit(|it| is_replaced(it) || has_left(it));
        let is_tentative =
            is_of_strangers && origin == Origin::Copy && (may_have_moved || may_have_left);
        let is_unconfirmed = self.was_forced_after(catalog.last_revision())
            && !self.set.could_hide_a_commit(|it| self.may_have_been_forced_on(held(it)));
        Standing {
            has_moved: origin != Origin::Same,
            is_deserted: set.is_quorum(follows) && (has_a_deserter || set.members.is_empty()),
            has_a_deserter,
            is_upheld: is_of_strangers && !is_tentative || is_unconfirmed,
            is_tentative,
        }
    }

    /// Judges a catalog that has this history from a [tentative](Standing::is_tentative) recovery.
    /// `held` gives the commit that each worker can vouch for.
    pub fn judge_tentative(
        &self,
        evidence: &Evidence<'_>,
        held: impl Fn(&str) -> Option<CommitId>,
    ) -> Verdict {
        let may_have_taken_part = |it: &str| self.may_have_been_forced_on(held(it));
        let was_any_left_out = !evidence.reports.keys().all(|it| may_have_taken_part(it));
        let may_have_accepted =
            |it: &str| held(it).is_none_or(|last| !has_leapt(last.revision, self.last_revision()));
        let may_be_confirmed = self.set.could_hide_a_commit(may_have_taken_part)
            && self.set.is_quorum(may_have_accepted);
        match judge(evidence) {
            _ if !may_be_confirmed => Verdict::Disowned,
            Verdict::Waiting | Verdict::Unprovable if was_any_left_out => Verdict::Disowned,
            verdict => verdict,
        }
    }

    fn may_have_been_forced_on(&self, held: Option<CommitId>) -> bool {
        held.is_none_or(|last| !self.was_forced_after(last.revision))
    }

    fn last_revision(&self) -> u64 {
        self.epochs.last_commit().map_or(0, |it| it.revision)
    }

    /// Whether it was forced after that revision, and has a commit from then on.
    fn was_forced_after(&self, revision: u64) -> bool {
        (revision + 1..=self.last_revision()).contains(&self.forced_at)
    }

    fn was_accepted_since(&self, catalog: &Self) -> bool {
        has_leapt(catalog.last_revision(), self.last_revision())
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
            true => !is_upheld && (has_moved || !self.was_accepted_since(catalog)) || is_deserted,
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

    use super::Witness::*;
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
                        is_tentative: false,
                    },
                )
            });
            assert_eq!(found, expected, "{replica:?}");
        }
    }

    /// The witnesses are those of a, b and c.
    fn replaces(
        other: &History,
        catalog: &History,
        origin: Origin,
        witnesses: [Witness; 3],
    ) -> bool {
        let witness = |worker: &str| "abc".find(worker).map_or(Unheard, |at| witnesses[at]);
        other.may_replace(catalog, other.standing_of(catalog, origin, witness))
    }

    fn on_one_worker(worker: &str, mut history: History) -> History {
        history.set.members = vec![Replica { worker: worker.into(), zone: None }];
        history
    }

    #[test]
    fn ops36_an_acceptance_by_strangers_replaces_a_copy_only_if_its_replicas_are_empty() {
        let catalog = history(&[(1, 5, 0)]);
        let trial = on_one_worker("x", history(&[(1, 9, 0), (2, LEAP, 0)]));
        let last = |it: &History| Listed(it.epochs.last_commit().unwrap());
        for (witnesses, expected) in [
            ([last(&catalog), Unheard, Unheard], false),
            ([last(&history(&[(1, 9, 0)])), Unheard, Unheard], false),
            ([Unheard; 3], false),
            ([Empty; 3], true),
            ([last(&trial), Unheard, Unheard], true),
        ] {
            assert_eq!(replaces(&trial, &catalog, Origin::Copy, witnesses), expected);
        }
    }

    #[test]
    fn ops40_a_disk_with_a_replicas_name_does_not_speak_for_that_replica() {
        let catalog = history(&[(1, 5, 0)]);
        let trial = on_one_worker("a", history(&[(1, 5, 0), (2, LEAP, 0)]));
        let [own, tried] = [&catalog, &trial].map(|it| it.epochs.last_commit().unwrap());
        for (origin, witnesses, expected) in [
            (Origin::Copy, [Stranger(tried), Listed(own), Listed(own)], false),
            (Origin::Copy, [Stranger(tried), Stranger(tried), Listed(own)], false),
            (Origin::Copy, [Stranger(tried), Unheard, Unheard], false),
            (Origin::Copy, [Stranger(tried), Stranger(own), Suspect(own)], false),
            (Origin::Copy, [Suspect(tried); 3], true),
            (Origin::Standby, [Stranger(tried); 3], false),
            (Origin::Copy, [Stranger(tried), Empty, Empty], true),
            (Origin::Standby, [Listed(tried), Listed(own), Listed(own)], true),
        ] {
            assert_eq!(replaces(&trial, &catalog, origin, witnesses), expected, "{witnesses:?}");
        }
    }

    #[test]
    fn ops40_ops54_disks_that_have_moved_do_not_outweigh_those_that_have_not() {
        let catalog = history(&[(1, 5, 0)]);
        let other = history(&[(1, 5, 0), (2, LEAP, 0)]);
        let [own, last] = [&catalog, &other].map(|it| it.epochs.last_commit().unwrap());
        let copied_at = |copied_at| {
            let status = ReplicaStatus { last_commit: Some(last), copied_at, ..Default::default() };
            Witness::of(&status, true, &catalog)
        };
        let (copy, renamed) = (copied_at(5), Moved { last, can_vouch: false });
        for (origin, witnesses, expected) in [
            (Origin::Copy, [copy, Listed(own), Listed(own)], false),
            (Origin::Copy, [renamed, Empty, Unheard], false),
            (Origin::Standby, [copy, Unheard, Unheard], false),
            (Origin::Copy, [copy, Unheard, Unheard], true),
            (Origin::Copy, [Stranger(last), Suspect(last), Unheard], false),
            (Origin::Same, [copy; 3], false),
            (Origin::Copy, [copy, Empty, Empty], true),
            (Origin::Copy, [renamed, Suspect(last), Unheard], true),
            (Origin::Copy, [copied_at(4), Unheard, Unheard], true),
        ] {
            assert_eq!(replaces(&other, &catalog, origin, witnesses), expected, "{witnesses:?}");
        }
        let gave_up = history(&[(1, 3, 5), (2, LEAP, 0)]);
        assert!(replaces(&gave_up, &catalog, Origin::Copy, [renamed; 3]));
    }

    #[test]
    fn ops41_a_history_that_copies_have_proven_needs_the_replicas_themselves() {
        let catalog = history(&[(1, 5, 0)]);
        let trial = History { forced_at: 7, ..history(&[(1, 5, 0), (2, 9, 0)]) };
        let [own, tried] = [&catalog, &trial].map(|it| it.epochs.last_commit().unwrap());
        for (witnesses, expected) in [
            ([Listed(own); 3], false),
            ([Suspect(own); 3], false),
            ([Suspect(tried), Stranger(own), Suspect(own)], false),
            ([Listed(tried), Listed(own), Stranger(own)], false),
            ([Suspect(tried), Unheard, Unheard], false),
            ([Listed(tried), Listed(own), Unheard], true),
            ([Suspect(tried); 3], true),
        ] {
            assert_eq!(
                replaces(&trial, &catalog, Origin::Copy, witnesses),
                expected,
                "{witnesses:?}"
            );
        }
        let moved = on_one_worker("x", trial.clone());
        assert!(!replaces(&moved, &catalog, Origin::Same, [Listed(own); 3]));
        assert!(!replaces(&moved, &catalog, Origin::Same, [Unheard; 3]));
        assert!(replaces(&moved, &catalog, Origin::Copy, [Unheard; 3]));
        assert_eq!(trial.step_for(&history(&[(1, 3, 0)]), [own, tried].into_iter()), Some(own));
    }

    #[test]
    fn ops72_renamed_disks_do_not_speak_for_a_replica_that_is_away() {
        let catalog = history(&[(1, 5, 0)]);
        let forced = History { forced_at: 7, ..history(&[(1, 5, 0), (2, 9, 0)]) };
        let last = forced.epochs.last_commit().unwrap();
        let renamed = Moved { last, can_vouch: false };
        for (origin, third, expected) in [
            (Origin::Standby, Unheard, false),
            (Origin::Same, Unheard, false),
            (Origin::Copy, Unheard, true),
            (Origin::Standby, renamed, true),
            (Origin::Standby, Empty, true),
            (Origin::Standby, Listed(last), true),
        ] {
            let witnesses = [renamed, renamed, third];
            assert_eq!(replaces(&forced, &catalog, origin, witnesses), expected, "{witnesses:?}");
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
