//! Decides whether the catalog has every confirmed commit.
//!
//! A database can lose commits when it is restored or fails over, and cannot be relied on to say so.
//! So a coordinator answers nothing after it starts, reaches a new run of the database, or has been
//! out of touch with it, until the catalog is proven current: the replicas whose state is unknown
//! must be too few to have been a [commit quorum](ReplicaSet::is_quorum).
//!
//! The workers must be asked after that event, and the catalog read after they have answered.

use std::collections::BTreeMap;

use pivotwell_protocol::ReplicaStatus;

use crate::{Epochs, ReplicaSet};

/// What a worker's disk says of the catalog.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Report {
    Silent,
    /// It holds no commit id that it was told under this name, so it may lack any.
    Empty,
    /// The catalog has its last commit, but its folder has been put back from a copy.
    PutBack,
    /// The catalog has its last commit.
    Agrees,
    /// It remembers a commit that the catalog lacks.
    Ahead,
}

/// What the commit id in the coordinator's own folder says of the catalog.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LocalRecord {
    /// The catalog has it. It is untouched, and no other coordinator is known to have committed.
    Complete,
    /// There is none, or other coordinators have committed too.
    Partial,
    /// The folder may have been rolled back, and so may the catalog with it.
    Suspect,
    /// The catalog lacks it.
    Ahead,
}

pub struct Evidence<'a> {
    /// As the catalog records it.
    pub set: &'a ReplicaSet,
    /// Of all workers that the catalog lists or that have joined, by name.
    pub reports: &'a BTreeMap<String, Report>,
    pub local_record: LocalRecord,
    /// The catalog has been restored, copied or failed over since it was last proven.
    pub has_moved: bool,
    pub has_stored_tables: bool,
    /// The silent workers have had a moment to answer.
    pub has_waited: bool,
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
            Some(_) if status.was_renamed => Self::Empty,
            Some(_) if status.was_put_back => Self::PutBack,
            Some(_) => Self::Agrees,
        }
    }

    /// What a disk says for a name that it had before. Another disk may have had that name since, and
    /// taken later commits, so it is no better than a copy that has been put back.
    pub fn for_former_name(status: &ReplicaStatus, epochs: &Epochs) -> Self {
        Self::of(
            &ReplicaStatus { was_renamed: false, was_put_back: true, ..status.clone() },
            epochs,
        )
    }
}

pub fn judge(evidence: &Evidence<'_>) -> Verdict {
    let &Evidence { set, reports, local_record, has_moved, has_stored_tables, has_waited } =
        evidence;
    if local_record == LocalRecord::Ahead || reports.values().any(|it| *it == Report::Ahead) {
        return Verdict::Stale;
    }
    let report = |worker: &str| reports.get(worker).copied().unwrap_or(Report::Silent);
    let is_a_replica_silent = set.workers().any(|it| report(it) == Report::Silent);
    let is_unknown = |worker: &str| match report(worker) {
        Report::Silent | Report::Empty => true,
        // A whole cluster may have been copied. Once all have answered, none is left to know better.
        Report::PutBack => is_a_replica_silent,
        Report::Agrees | Report::Ahead => false,
    };
    if !set.could_hide_a_commit(is_unknown) {
        return Verdict::Current;
    }
    let is_any_silent = is_a_replica_silent || reports.values().any(|it| *it == Report::Silent);
    let is_current_without_replicas = match local_record {
        _ if has_moved => false,
        _ if set.members.is_empty() => true,
        LocalRecord::Complete => has_waited || !is_any_silent,
        // All nodes of such a cluster may have scratch disks, and it must start by itself.
        LocalRecord::Partial => !is_any_silent && !has_stored_tables,
        LocalRecord::Suspect | LocalRecord::Ahead => false,
    };
    match (is_current_without_replicas, is_any_silent) {
        (true, _) => Verdict::Current,
        (false, true) => Verdict::Waiting,
        (false, false) => Verdict::Unprovable,
    }
}

#[cfg(test)]
mod tests {
    use super::LocalRecord::{Complete, Partial, Suspect};
    use super::Report::*;
    use super::Verdict::*;
    use super::*;
    use crate::Replica;

    #[test]
    fn the_catalog_is_current_only_if_no_quorum_could_know_better() {
        for (reports, local_record, has_moved, has_stored_tables, expected) in [
            (&[Agrees, Agrees, Silent][..], Partial, true, true, Current),
            (&[Agrees, Silent], Suspect, true, true, Current),
            (&[Agrees, Agrees, Ahead], Complete, false, true, Stale),
            (&[Agrees, Agrees, Agrees], LocalRecord::Ahead, false, true, Stale),
            (&[Agrees, Empty, Silent], Partial, false, false, Waiting),
            (&[Agrees, PutBack, Silent], Partial, false, true, Waiting),
            (&[PutBack, PutBack, PutBack], Suspect, true, true, Current),
            (&[Silent, Silent, Silent], Complete, false, true, Current),
            (&[Silent, Silent, Silent], Complete, true, true, Waiting),
            (&[Agrees, Empty, Empty], Partial, false, true, Unprovable),
            (&[Empty, Empty, Empty], Partial, false, false, Current),
            (&[Empty, Empty, Empty], Partial, true, false, Unprovable),
            (&[Empty, Empty, Empty], Suspect, false, false, Unprovable),
            (&[], Partial, false, false, Current),
            (&[], Partial, true, false, Unprovable),
        ] {
            let named = reports.iter().enumerate().map(|(at, it)| (at.to_string(), *it));
            let reports = &BTreeMap::from_iter(named);
            let members = reports.keys().map(|it| Replica { worker: it.clone(), zone: None });
            let set = &ReplicaSet { members: members.collect(), previous: Vec::new() };
            let has_waited = true;
            let evidence =
                Evidence { set, reports, local_record, has_moved, has_stored_tables, has_waited };
            assert_eq!(judge(&evidence), expected, "{reports:?} {local_record:?} {has_moved}");
        }
    }
}
