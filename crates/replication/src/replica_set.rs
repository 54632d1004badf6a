//! Which disks keep a replica of the catalog, which of them make a commit quorum, and how the set
//! changes.
//!
//! The catalog records the set, so a quorum does not shrink when workers fail. A commit is confirmed
//! once most replicas have it, in two zones if the set has two.
//!
//! The set changes in two commits. The first records the new members beside the previous ones, and
//! every commit then needs a quorum of each. The second drops the previous ones, once a quorum of
//! each has the first. So whichever set an old catalog records, a quorum of that set knows that it
//! is old.

use std::collections::BTreeSet;

use pivotwell_protocol::{DiskId, Holder};

/// The most members that a set is given.
pub const MOST_REPLICAS: usize = 5;
/// A member that is away is not dropped from a set of this size, unless another takes its place. A
/// set of two needs both, so it would tolerate no more failures, and could not use the one that returns.
const FEWEST_BY_ABSENCE: usize = 3;
/// Only an administrator's word leaves the catalog's last commits on one disk.
const FEWEST_BY_DRAINING: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Replica {
    /// The name by which administrators know it. It identifies nothing.
    pub worker: String,
    pub disk: DiskId,
    /// A worker without a zone is in one of its own.
    pub zone: Option<String>,
}

/// Both lists are sorted. A cluster that has never had a worker has no members.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ReplicaSet {
    pub members: Vec<Replica>,
    /// Empty unless the set is changing.
    pub previous: Vec<Replica>,
}

/// A worker, as the coordinator that may change the set sees it.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub replica: Replica,
    pub availability: Availability,
    /// Its replica has the catalog's last commit, as read after the set.
    pub is_up_to_date: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Availability {
    Serving,
    /// It stays a member, and does not become one. So does a worker that is no candidate at all.
    Away,
    /// It has been away for so long that it should be replaced.
    Overdue,
    /// It has been told to stop. It leaves the set, unless that would leave one member or zone.
    Draining,
    Retiring,
}

impl ReplicaSet {
    /// All that a commit is sent to. One that is in both lists comes twice.
    pub fn replicas(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.members.iter().chain(&self.previous)
    }

    pub fn disks(&self) -> impl Iterator<Item = DiskId> + Clone {
        self.replicas().map(|it| it.disk)
    }

    /// For messages.
    pub fn names(&self) -> Vec<String> {
        BTreeSet::from_iter(self.replicas().map(|it| it.worker.clone())).into_iter().collect()
    }

    pub fn contains(&self, disk: DiskId) -> bool {
        self.disks().any(|member| member == disk)
    }

    /// Whether a commit is confirmed once these disks have it.
    pub fn is_quorum(&self, has_it: impl Fn(DiskId) -> bool) -> bool {
        self.lists().all(|list| is_quorum_of(list, &has_it))
    }

    /// Whether a commit that a catalog with this set lacks could be on these disks alone, and yet
    /// have been confirmed.
    pub fn could_hide_a_commit(&self, is_unknown: impl Fn(DiskId) -> bool) -> bool {
        self.members.is_empty() || self.lists().any(|list| is_quorum_of(list, &is_unknown))
    }

    fn lists(&self) -> impl Iterator<Item = &[Replica]> {
        [&self.members[..], &self.previous].into_iter().filter(|list| !list.is_empty())
    }

    /// The last members that have been confirmed.
    fn settled(&self) -> &[Replica] {
        if self.previous.is_empty() { &self.members } else { &self.previous }
    }

    /// The members that it should have. Fill them before asking for the [next](Self::next) set.
    pub fn wanted(&self, candidates: &[Candidate]) -> Vec<Replica> {
        let (mut preferred, mut overdue, mut draining) = (Vec::new(), Vec::new(), Vec::new());
        for member in self.settled() {
            let candidate = candidates.iter().find(|it| it.replica.disk == member.disk);
            let member = candidate.map_or(member, |it| &it.replica);
            match candidate.map_or(Availability::Away, |it| it.availability) {
                Availability::Serving | Availability::Away => preferred.push(member),
                Availability::Overdue => overdue.push(member),
                Availability::Draining => draining.push(member),
                Availability::Retiring => {}
            }
        }
        let serving = candidates.iter().filter(|it| it.availability == Availability::Serving);
        let is_new = |it: &&Replica| self.settled().iter().all(|old| old.disk != it.disk);
        preferred.extend(serving.map(|it| &it.replica).filter(is_new));
        let mut wanted = spread(preferred);
        let short = FEWEST_BY_ABSENCE.saturating_sub(wanted.len());
        wanted.extend(overdue.into_iter().take(short).cloned());
        if let Some(zone) = wanted.first().map(|it| it.zone.clone()).filter(Option::is_some)
            && count_zones(&wanted) == 1
            && let Some(apart) = draining.iter().copied().find(|it| it.zone != zone)
        {
            wanted.truncate(MOST_REPLICAS - 1);
            wanted.push(apart.clone());
        }
        let short = FEWEST_BY_DRAINING.saturating_sub(wanted.len());
        if !wanted.is_empty() {
            wanted.extend(draining.into_iter().take(short).cloned());
        }
        wanted.sort();
        wanted
    }

    /// What to record in its place, if the catalog still has this set by then.
    pub fn next(&self, candidates: &[Candidate]) -> Option<Self> {
        let is_up_to_date =
            |disk| candidates.iter().any(|it| it.replica.disk == disk && it.is_up_to_date);
        if !self.previous.is_empty() && self.is_quorum(is_up_to_date) {
            return Some(Self { members: self.members.clone(), previous: Vec::new() });
        }
        // A new member with an empty disk could not vouch for the catalog after a restart.
        let is_ready = |it: &&Candidate| {
            it.is_up_to_date || self.settled().iter().any(|old| old.disk == it.replica.disk)
        };
        let members = self.wanted(&Vec::from_iter(candidates.iter().filter(is_ready).cloned()));
        let next = Self { members, previous: self.settled().to_vec() };
        (!next.members.is_empty() && next.members != self.members && next.is_quorum(is_up_to_date))
            .then_some(next)
    }

    /// Whether the draining workers must stay until the set has changed: those that serve are no quorum
    /// without them, and would be one of the next set, with the help of those that are `coming`.
    pub fn awaits_handover(
        &self,
        candidates: &[Candidate],
        coming: impl Fn(DiskId) -> bool,
    ) -> bool {
        let mut hoped = candidates.to_vec();
        for it in hoped.iter_mut().filter(|it| coming(it.replica.disk)) {
            if matches!(it.availability, Availability::Away | Availability::Overdue) {
                it.availability = Availability::Serving;
            }
        }
        let serves = |all: &[Candidate], disk: DiskId| {
            let mut serving = all.iter().filter(|it| it.availability == Availability::Serving);
            serving.any(|it| it.replica.disk == disk)
        };
        let next = Self { members: self.wanted(&hoped), previous: Vec::new() };
        !self.is_quorum(|it| serves(candidates, it))
            && !next.members.is_empty()
            && next.is_quorum(|it| serves(&hoped, it))
    }

    /// The set to go on with, if an administrator says that this worker is gone for good.
    pub fn without(&self, worker: &str) -> Option<Self> {
        let mut rest = self.clone();
        rest.members.retain(|it| it.worker != worker);
        rest.previous.retain(|it| it.worker != worker);
        (rest.lists().count() == self.lists().count() && rest != *self).then_some(rest)
    }

    /// The set to go on with, if some of its workers have come back with other disks, and so it has no
    /// quorum. To start a worker under a replica's name is the administrator's word that its disk is gone.
    pub fn with_successors(&self, successor: impl Fn(&Replica) -> Option<Replica>) -> Self {
        // The recorded names may be out of date, so two members may have the same one.
        let mut successors = Vec::<(DiskId, Replica)>::new();
        for old in self.replicas() {
            let is_free = |new: &Replica| successors.iter().all(|(_, it)| it.disk != new.disk);
            successors.extend(successor(old).filter(is_free).map(|new| (old.disk, new)));
        }
        let follow = |list: &[Replica]| {
            let next = |old: &Replica| successors.iter().find(|it| it.0 == old.disk);
            let all = list.iter().map(|old| next(old).map_or(old, |it| &it.1).clone());
            BTreeSet::from_iter(all).into_iter().collect()
        };
        Self { members: follow(&self.members), previous: follow(&self.previous) }
    }

    /// The set to go on with, if an administrator says that only the `present` workers are left.
    /// `None` if they are a quorum of this one, or there are none.
    pub fn forced(&self, present: &[Replica]) -> Option<Self> {
        let is_present = |disk| present.iter().any(|it| it.disk == disk);
        let mut preferred = Vec::from_iter(present);
        preferred.sort_by_key(|it| (!self.contains(it.disk), &it.worker));
        let mut members = spread(preferred);
        members.sort();
        let is_enough = !self.members.is_empty() && self.is_quorum(is_present);
        (!members.is_empty() && !is_enough).then_some(Self { members, previous: Vec::new() })
    }
}

impl From<&Holder> for Replica {
    fn from(holder: &Holder) -> Self {
        Self { worker: holder.name.clone(), disk: holder.disk, zone: holder.zone.clone() }
    }
}

impl Replica {
    /// An earlier version recorded only its name, and the catalog lists no single disk under that. Until
    /// the set changes, it has a small number, and the disk that has the name speaks for it.
    pub fn is_only_a_name(&self) -> bool {
        self.disk.0 <= u16::MAX.into()
    }

    fn failure_domain(&self) -> Result<&str, DiskId> {
        self.zone.as_deref().ok_or(self.disk)
    }
}

fn is_quorum_of(list: &[Replica], has_it: impl Fn(DiskId) -> bool) -> bool {
    let holders = Vec::from_iter(list.iter().filter(|it| has_it(it.disk)));
    2 * holders.len() > list.len() && count_zones(holders) >= count_zones(list).min(2)
}

fn count_zones<'a>(replicas: impl IntoIterator<Item = &'a Replica>) -> usize {
    BTreeSet::from_iter(replicas.into_iter().map(Replica::failure_domain)).len()
}

/// Takes each next member from the zone that has fewest so far, and the first of equals.
fn spread(mut preferred: Vec<&Replica>) -> Vec<Replica> {
    let mut taken = Vec::<Replica>::new();
    while taken.len() < MOST_REPLICAS {
        let in_its_zone = |at: &usize| {
            taken.iter().filter(|it| it.failure_domain() == preferred[*at].failure_domain()).count()
        };
        let Some(next) = (0..preferred.len()).min_by_key(in_its_zone) else { break };
        taken.push(preferred.remove(next).clone());
    }
    taken
}

#[cfg(test)]
mod tests {
    use super::Availability::*;
    use super::*;

    fn disk(name: &str) -> DiskId {
        DiskId(u64::from_str_radix(name, 36).unwrap())
    }

    fn among(names: &str) -> impl Fn(DiskId) -> bool {
        move |id| names.split_whitespace().any(|it| disk(it) == id)
    }

    /// A worker's zone is its name's first letter, unless that is `w`.
    fn replicas(names: &str) -> Vec<Replica> {
        let replica = |name: &str| Replica {
            worker: name.into(),
            disk: disk(name),
            zone: Some(name[..1].to_owned()).filter(|zone| zone != "w"),
        };
        names.split_whitespace().map(replica).collect()
    }

    fn set(members: &str, previous: &str) -> ReplicaSet {
        ReplicaSet { members: replicas(members), previous: replicas(previous) }
    }

    fn candidates(groups: &[(&str, Availability)]) -> Vec<Candidate> {
        let of_group = |&(names, availability): &(&str, Availability)| {
            let is_up_to_date = matches!(availability, Serving | Draining | Retiring);
            let replicas = replicas(names).into_iter();
            replicas.map(move |replica| Candidate { replica, availability, is_up_to_date })
        };
        groups.iter().flat_map(of_group).collect()
    }

    #[test]
    fn a_quorum_is_most_members_in_two_zones_and_of_both_lists() {
        for (members, previous, holders, expected) in [
            ("", "", "", true),
            ("w1", "", "", false),
            ("w1 w2", "", "w1", false),
            ("w1 w2 w3", "", "w1 w3", true),
            ("w1 w2 w3 w4", "", "w1 w2 w9", false),
            ("a1 a2 a3", "", "a1 a2", true),
            ("a1 a2 a3 b1 b2", "", "a1 a2 a3", false),
            ("a1 a2 a3 b1 b2", "", "a1 a2 b2", true),
            ("w3 w4 w5", "w1 w2 w3", "w3 w4 w5", false),
            ("w3 w4 w5", "w1 w2 w3", "w2 w3 w4", true),
        ] {
            let is_quorum = set(members, previous).is_quorum(among(holders));
            assert_eq!(is_quorum, expected, "{holders} of {members} and {previous}");
        }
    }

    #[test]
    fn ops12_a_drain_waits_only_for_a_handover_that_is_needed_and_can_come() {
        for (members, previous, workers, coming, expected) in [
            ("w1 w2", "", &[("w1", Draining), ("w2", Serving), ("w3", Away)][..], "w3", true),
            ("w1 w2", "", &[("w1", Draining), ("w2", Overdue), ("w3", Serving)], "w2", true),
            ("w2 w3", "w1 w2", &[("w1", Draining), ("w2 w3", Serving)], "", true),
            ("a1 b1", "", &[("a1", Draining), ("b1", Serving), ("a2", Away)], "a2", true),
            ("a1 b1", "", &[("a1", Draining), ("b1", Serving), ("b2", Away)], "b2", false),
            ("w1 w2", "", &[("w1", Draining), ("w2", Serving), ("w3", Overdue)], "", false),
            ("w1 w2 w3", "", &[("w1", Draining), ("w2 w3", Serving), ("w4", Away)], "w4", false),
            ("w1 w2 w3", "", &[("w1 w2 w3", Draining)], "", false),
        ] {
            let awaits =
                set(members, previous).awaits_handover(&candidates(workers), among(coming));
            assert_eq!(awaits, expected, "{members} with {workers:?}");
        }
    }

    #[test]
    fn the_set_follows_the_workers_and_then_stays() {
        for (before, workers, after) in [
            ("", &[("w1", Serving)][..], "w1"),
            ("w1", &[("w1 w2 w3 w4 w5 w6", Serving)], "w1 w2 w3 w4 w5"),
            ("a1 a2 a3 a4 a5", &[("a1 a2 a3 a4 a5 a6 b1", Serving)], "a1 a2 a3 a4 b1"),
            ("w1 w2 w3 w4", &[("w1 w2 w3", Serving), ("w4", Away)], "w1 w2 w3 w4"),
            ("w1 w2 w3 w4", &[("w1 w2 w3", Serving), ("w4", Overdue)], "w1 w2 w3"),
            ("w1 w2 w3", &[("w1 w2", Serving), ("w3", Overdue)], "w1 w2 w3"),
            ("w1 w2 w3", &[("w1 w2 w4", Serving), ("w3", Overdue)], "w1 w2 w4"),
            ("w1 w2 w3", &[("w1 w4 w5", Serving), ("w2 w3", Overdue)], "w1 w2 w3"),
            ("a1 a2 a3 b1", &[("a1 a2 a3", Serving), ("b1", Overdue)], "a1 a2 a3 b1"),
            ("w1 w2", &[("w1", Serving), ("w2", Retiring)], "w1"),
            ("w1", &[("w1", Retiring)], "w1"),
            ("w1 w2 w3", &[("w1", Serving), ("w2 w3", Draining)], "w1 w2"),
            ("w1 w2", &[("w1", Serving), ("w2", Draining)], "w1 w2"),
            ("w1 w2", &[("w1 w3", Serving), ("w2", Draining)], "w1 w3"),
            ("a1 a2 b1 b2", &[("a1 a2", Serving), ("b1 b2", Draining)], "a1 a2 b1"),
            ("a1 a2 b1", &[("a1 a2", Serving), ("b1", Retiring)], "a1 a2"),
        ] {
            let steps =
                std::iter::successors(Some(set(before, "")), |it| it.next(&candidates(workers)));
            let steps = Vec::from_iter(steps.take(4));
            assert!(steps.len() < 4, "{steps:?}");
            assert_eq!(steps.last(), Some(&set(after, "")));
        }
    }

    #[test]
    fn a_change_whose_new_members_have_failed_is_taken_back() {
        let workers = candidates(&[("w1", Serving), ("w2", Away)]);
        let back = set("w1 w2", "w1").next(&workers).unwrap();
        assert_eq!(back.next(&workers), Some(set("w1", "")));
    }

    #[test]
    fn a_renamed_disk_keeps_its_place_and_a_namesake_has_none() {
        let (before, mut workers) = (set("w1 w2", ""), candidates(&[("w1 w2", Serving)]));
        workers[0].replica.worker = "w9".into();
        let renamed = before.next(&workers).unwrap().next(&workers).unwrap();
        assert_eq!(renamed.names(), ["w2", "w9"]);
        assert!(renamed.is_quorum(among("w1 w2")));
        workers[1].replica.disk = disk("w7");
        assert_eq!(before.next(&workers), None);
    }

    #[test]
    fn a_successor_never_counts_twice() {
        let next = set("w1 w2 w3", "w1 w2").with_successors(|_| replicas("w7").pop());
        assert_eq!(next, set("w2 w3 w7", "w2 w7"));
    }

    #[test]
    fn an_administrator_changes_the_set_only_if_it_has_no_quorum() {
        let zones = set("a1 a2 a3 b1 b2", "");
        assert_eq!(zones.forced(&replicas("a1 a2 b1")), None);
        assert_eq!(zones.forced(&replicas("a1 a2 a3 a4")), Some(set("a1 a2 a3 a4", "")));
        assert_eq!(zones.forced(&[]), None);
        assert_eq!(zones.without("b1"), Some(set("a1 a2 a3 b2", "")));
        assert_eq!(set("w1", "").without("w1"), None);
    }
}
