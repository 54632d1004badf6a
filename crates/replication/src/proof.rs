//! Decides whether the catalog has every confirmed commit.
//!
//! A database can lose commits when it is restored or fails over, and cannot be relied on to say so.
//! So a coordinator answers nothing after it starts, reaches a new run of the database, or has been
//! out of touch with it, until the catalog is proven current: the replicas whose state is unknown
//! must be too few to have been a [commit quorum](ReplicaSet::is_quorum).
//!
//! The workers must be asked after that event, and the catalog read after they have answered.

use std::collections::BTreeMap;

use pivotwell_protocol::{CommitId, DiskId, ReplicaStatus};

use crate::{Epochs, Replica, ReplicaSet, has_leapt};

/// What a worker's disk says of the catalog.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Report {
    /// It has not answered since the coordinator started.
    Unheard,
    /// It has, but does not now.
    Silent,
    /// `pivotwell cluster` has been started without it, which is the word that it is gone.
    Removed,
    /// It holds no commit id, or its worker has another disk now. So it may have had any commit.
    Empty,
    /// The catalog has its last commit, but its folder has been put back from a copy.
    PutBack,
    /// The catalog has its last commit, but its worker has been stopped or out of touch since it was
    /// last told. Meanwhile it may have been given up, or its disk rolled back by a snapshot.
    WasAway,
    /// The catalog has its last commit.
    Agrees,
    /// It remembers a commit that the catalog lacks.
    Ahead,
}

/// What the commit id in the coordinator's own folder says of the catalog.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LocalRecord {
    /// The catalog has it. The folder is untouched, and its machine has not restarted.
    Intact,
    /// There is none, or it may have been rolled back along with the catalog.
    Lost,
    /// The catalog lacks it.
    Ahead,
}

pub struct Evidence<'a> {
    /// As the catalog records it.
    pub set: &'a ReplicaSet,
    /// Of all disks that the catalog lists or that have joined.
    pub reports: &'a BTreeMap<DiskId, Report>,
    pub local_record: LocalRecord,
    pub origin: Origin,
    pub has_commits: bool,
}

/// Where the database comes from, as seen from the one in which the catalog was last proven.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// As far as it shows. It may have been rolled back in place.
    Same,
    Standby,
    /// A backup, a dump or a copy of the file, of any age.
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Current,
    /// A node remembers a commit that the catalog lacks.
    Stale,
    /// The workers that are silent could settle it.
    Waiting,
    /// Too many disks have been emptied. Only an administrator can say to go on.
    Unprovable,
}

impl Report {
    pub fn of(status: &ReplicaStatus, epochs: &Epochs) -> Self {
        match status.last_commit {
            _ if epochs.first_unknown(status).is_some() => Self::Ahead,
            None => Self::Empty,
            Some(_) if status.has_forgotten => Self::Empty,
            Some(_) if status.was_put_back => Self::PutBack,
            Some(_) if status.was_away => Self::WasAway,
            Some(_) => Self::Agrees,
        }
    }

    fn is_silent(self) -> bool {
        matches!(self, Self::Unheard | Self::Silent)
    }

    /// What this report of `disk` comes to for the `replica` whose worker has that disk now.
    pub fn in_place_of(self, replica: &Replica, disk: DiskId) -> Self {
        let is_its_own = disk == replica.disk || replica.is_only_a_name();
        if is_its_own || self.is_silent() { self } else { Self::Empty }
    }
}

impl LocalRecord {
    /// The record holds no data, so any later acceptance overrules it, also one that did not see it.
    pub fn is_ahead(recorded: CommitId, epochs: &Epochs) -> bool {
        let is_overruled = |last: CommitId| has_leapt(recorded.revision, last.revision);
        !epochs.account_for(recorded) && !epochs.last_commit().is_some_and(is_overruled)
    }
}

impl Evidence<'_> {
    fn is_vouched_for(&self) -> bool {
        self.local_record == LocalRecord::Intact && self.origin != Origin::Copy
    }

    /// Whether a proof needs disks that may have been rolled back. If it is wrong, they will have followed
    /// two histories, so the catalog must not [outvote](crate::History::outvotes) the other.
    pub fn rests_on_doubtful_disks(&self) -> bool {
        let is_doubtful = |disk| match self.reports.get(&disk) {
            Some(Report::Agrees) => false,
            Some(Report::WasAway) => !self.is_vouched_for(),
            _ => true,
        };
        !self.set.members.is_empty() && self.set.could_hide_a_commit(is_doubtful)
    }

    /// Whether the catalog would be current if the disks that are ahead were empty.
    pub fn holds_without_those_ahead(&self) -> bool {
        let mut reports = self.reports.clone();
        reports.values_mut().filter(|it| **it == Report::Ahead).for_each(|it| *it = Report::Empty);
        judge(&Evidence { reports: &reports, ..*self }) == Verdict::Current
    }
}

pub fn judge(evidence: &Evidence<'_>) -> Verdict {
    let &Evidence { set, reports, local_record, origin, has_commits } = evidence;
    if local_record == LocalRecord::Ahead || reports.values().any(|it| *it == Report::Ahead) {
        return Verdict::Stale;
    }
    let report = |disk| reports.get(&disk).copied().unwrap_or(Report::Unheard);
    // Once all have answered, none is left to know better.
    let are_all_heard = set.disks().all(|it| report(it) != Report::Unheard);
    let is_vouched_for = evidence.is_vouched_for();
    let is_unknown = |disk| match report(disk) {
        Report::Unheard | Report::Silent => true,
        Report::Empty => has_commits || origin != Origin::Same,
        Report::Removed => !is_vouched_for,
        Report::PutBack => set.disks().any(|it| report(it).is_silent()),
        Report::WasAway => !are_all_heard && !is_vouched_for,
        // A worker cannot tell a coordinator that is down from one that has gone on out of its reach.
        Report::Agrees => !are_all_heard && origin == Origin::Copy,
        Report::Ahead => false,
    };
    let is_current = match set.members.is_empty() {
        true => origin == Origin::Same && (is_vouched_for || !has_commits),
        false => !set.could_hide_a_commit(is_unknown),
    };
    let mut all = set.disks().map(report).chain(reports.values().copied());
    match is_current {
        true => Verdict::Current,
        false if all.any(Report::is_silent) => Verdict::Waiting,
        false => Verdict::Unprovable,
    }
}

/// Whether a proof still holds, by what the replicas have said since a statement began.
///
/// If all have answered, it also holds though most have been emptied, so that they are filled again.
pub fn renews(set: &ReplicaSet, report: impl Fn(DiskId) -> Report) -> bool {
    let is_silent = |it| report(it).is_silent();
    let is_unknown = |it| is_silent(it) || matches!(report(it), Report::Empty | Report::PutBack);
    set.disks().all(|it| report(it) != Report::Ahead)
        && !(set.disks().any(is_silent) && set.could_hide_a_commit(is_unknown))
}

#[cfg(test)]
mod tests {
    use super::LocalRecord::{Intact, Lost};
    use super::Origin::*;
    use super::Report::*;
    use super::Verdict::*;
    use super::*;

    fn named(reports: &[Report]) -> (ReplicaSet, BTreeMap<DiskId, Report>) {
        let named = reports.iter().enumerate().map(|(at, it)| (DiskId(at as u64), *it));
        let reports = BTreeMap::from_iter(named);
        let members =
            reports.keys().map(|&disk| Replica { worker: disk.to_string(), disk, zone: None });
        (ReplicaSet { members: members.collect(), previous: Vec::new() }, reports)
    }

    #[test]
    fn the_catalog_is_current_only_if_no_quorum_could_know_better() {
        for (reports, local_record, origin, has_commits, expected) in [
            (&[Agrees, Agrees, Unheard][..], Lost, Standby, true, Current),
            (&[Agrees, Unheard], Lost, Same, true, Current),
            (&[Agrees, Agrees, Unheard], Intact, Copy, true, Waiting),
            (&[Agrees, Agrees, Empty], Lost, Copy, true, Current),
            (&[Agrees, Agrees, Ahead], Intact, Same, true, Stale),
            (&[Agrees, Agrees, Agrees], LocalRecord::Ahead, Same, true, Stale),
            (&[Agrees, Empty, Unheard], Intact, Same, true, Waiting),
            (&[Agrees, PutBack, Unheard], Intact, Same, true, Waiting),
            (&[PutBack, PutBack, PutBack], Lost, Copy, true, Current),
            (&[WasAway, WasAway, Unheard], Intact, Standby, true, Current),
            (&[WasAway, WasAway, Unheard], Intact, Copy, true, Waiting),
            (&[WasAway, Agrees, Unheard], Lost, Same, true, Waiting),
            (&[WasAway, WasAway, Silent], Lost, Copy, true, Current),
            (&[WasAway, WasAway, Empty], Lost, Copy, true, Current),
            (&[WasAway, Removed, Removed], Intact, Same, true, Current),
            (&[WasAway, Removed, Removed], Intact, Copy, true, Unprovable),
            (&[Unheard, Unheard, Unheard], Intact, Same, true, Waiting),
            (&[Agrees, Empty, Empty], Intact, Same, true, Unprovable),
            (&[Empty, Empty, Empty], Lost, Same, true, Unprovable),
            (&[Empty, Empty, Empty], Lost, Same, false, Current),
            (&[], Lost, Same, false, Current),
            (&[], Intact, Same, true, Current),
            (&[], Lost, Same, true, Unprovable),
            (&[], Lost, Copy, false, Unprovable),
        ] {
            let (set, reports) = &named(reports);
            let evidence = Evidence { set, reports, local_record, origin, has_commits };
            assert_eq!(judge(&evidence), expected, "{reports:?} {local_record:?} {origin:?}");
        }
    }

    #[test]
    fn ops25_a_proof_that_needs_a_disk_from_a_copy_is_doubtful() {
        for (reports, local_record, expected) in [
            (&[PutBack, PutBack, Empty][..], Intact, true),
            (&[PutBack, Agrees, Agrees], Intact, false),
            (&[WasAway, WasAway, Empty], Lost, true),
            (&[WasAway, WasAway, Unheard], Intact, false),
        ] {
            let (set, reports) = &named(reports);
            let evidence = Evidence { set, reports, local_record, origin: Same, has_commits: true };
            assert_eq!((judge(&evidence), evidence.rests_on_doubtful_disks()), (Current, expected));
        }
    }

    #[test]
    fn gap3_a_proof_lapses_once_the_silent_replicas_could_be_a_quorum() {
        for (reports, expected) in [
            (&[Agrees, WasAway, Silent][..], true),
            (&[Agrees, Silent], true),
            (&[Agrees, Silent, Silent], false),
            (&[Agrees, Empty, Silent], false),
            (&[Agrees, Agrees, Ahead], false),
            (&[Empty, Empty, Empty], true),
            (&[], true),
        ] {
            let (set, reports) = named(reports);
            assert_eq!(renews(&set, |it| reports[&it]), expected, "{reports:?}");
        }
    }
}
