//! The health of the links between workers, as all of them have reported it.
//!
//! A worker takes a detour round a broken link by itself, so one link is no reason to do anything
//! here. Where no third worker connects two, their traffic goes through the coordinator, which cannot
//! carry much. So a worker that is in that state with many peers is cut off: it gets no tasks until
//! its links have healed, and goes on serving what it holds.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{LinkHealth, WorkerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// So many peers are many in any cluster. In a small one, half of them are.
const MANY_PEERS: usize = 8;
/// Blame a worker only if two peers cannot reach it. With one, either end may be broken.
const FEWEST_PEERS: usize = 2;
/// How many others each worker is told of, to try as detours.
const DETOURS: usize = 16;

#[derive(Debug, Default)]
pub struct Links {
    /// By the worker that has reported it, and the one that it called.
    broken: BTreeMap<(WorkerId, WorkerId), LinkHealth>,
}

impl Links {
    /// Says whether that was news.
    pub fn report(&mut self, from: WorkerId, to: WorkerId, health: LinkHealth) -> bool {
        match health {
            LinkHealth::Direct => self.broken.remove(&(from, to)).is_some(),
            _ => self.broken.insert((from, to), health) != Some(health),
        }
    }

    pub fn is_broken(&self, from: WorkerId, to: WorkerId) -> bool {
        self.broken.contains_key(&(from, to))
    }

    /// What was said of a worker while it was away says nothing of its links. Whatever is still true
    /// is reported again.
    pub fn forget_calls_to(&mut self, worker: WorkerId) {
        self.broken.retain(|&(_, to), _| to != worker);
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.broken.retain(|&(from, to), _| from != worker && to != worker);
    }

    /// How many peers `worker` does not reach directly.
    pub fn broken_from(&self, worker: WorkerId) -> usize {
        self.broken.range((worker, WorkerId(0))..=(worker, WorkerId(u32::MAX))).count()
    }

    /// Those of `workers` to do without, and never more than half. The worst is taken first and its
    /// links then count for nobody, so that of two groups the smaller is taken.
    pub fn cut_off(&self, workers: &BTreeSet<WorkerId>) -> BTreeSet<WorkerId> {
        let mut unreachable = BTreeMap::<WorkerId, BTreeSet<WorkerId>>::new();
        let links =
            self.broken.iter().filter(|(it, _)| workers.contains(&it.0) && workers.contains(&it.1));
        for (&(from, to), health) in links {
            // Unless other nodes have shown which end is at fault, the link counts against both.
            if matches!(health, LinkHealth::Unreachable | LinkHealth::SelfIsolated) {
                unreachable.entry(from).or_default().insert(to);
            }
            if matches!(health, LinkHealth::Unreachable | LinkHealth::PeerIsolated) {
                unreachable.entry(to).or_default().insert(from);
            }
        }
        let many = (workers.len() / 2).clamp(FEWEST_PEERS, MANY_PEERS);
        let mut cut_off = BTreeSet::new();
        while cut_off.len() < workers.len() / 2
            && let Some((&worst, peers)) = unreachable.iter().max_by_key(|(_, peers)| peers.len())
            && peers.len() >= many
        {
            unreachable.remove(&worst);
            unreachable.values_mut().for_each(|peers| _ = peers.remove(&worst));
            cut_off.insert(worst);
        }
        cut_off
    }
}

/// The detours of `worker`, among the sorted `usable`. Those that it `had` stay if they can, so that
/// one change of the cluster is news to few workers.
pub fn choose_detours(worker: WorkerId, had: &[WorkerId], usable: &[WorkerId]) -> Vec<WorkerId> {
    let mut chosen: Vec<_> =
        had.iter().copied().filter(|it| usable.binary_search(it).is_ok()).collect();
    let draw = |turn| xxh3_64_with_seed(&worker.0.to_le_bytes(), turn) as usize % usable.len();
    let drawn = (0..usable.len().min(DETOURS) as u64).map(|turn| usable[draw(turn)]);
    for other in drawn.chain(usable.iter().copied()) {
        if chosen.len() == DETOURS {
            break;
        }
        if other != worker && !chosen.contains(&other) {
            chosen.push(other);
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut_off(workers: u32, health: LinkHealth, is_cut: impl Fn(u32, u32) -> bool) -> Vec<u32> {
        let mut links = Links::default();
        let pairs = (0..workers).flat_map(|from| (0..workers).map(move |to| (from, to)));
        for (from, to) in pairs.filter(|&(from, to)| from != to && is_cut(from, to)) {
            links.report(WorkerId(from), WorkerId(to), health);
        }
        links.cut_off(&(0..workers).map(WorkerId).collect()).into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn links_that_have_detours_cost_no_worker() {
        assert_eq!(cut_off(240, LinkHealth::Detoured, |from, to| (from + to) % 3 == 0), [0; 0]);
    }

    #[test]
    fn a_few_pairs_without_a_detour_cost_no_worker() {
        assert_eq!(cut_off(240, LinkHealth::Unreachable, |from, to| from / 4 == to / 4), [0; 0]);
        assert_eq!(cut_off(2, LinkHealth::Unreachable, |_, _| true), [0; 0]);
    }

    #[test]
    fn of_two_groups_the_smaller_is_cut_off() {
        let apart = |size| move |from, to| (from < size) != (to < size);
        assert_eq!(cut_off(16, LinkHealth::Unreachable, apart(3)), [0, 1, 2]);
        assert_eq!(cut_off(240, LinkHealth::Unreachable, apart(12)), Vec::from_iter(0..12));
    }

    #[test]
    fn a_worker_is_not_blamed_for_peers_that_nobody_reaches() {
        assert_eq!(cut_off(3, LinkHealth::PeerIsolated, |from, _| from == 2), [0; 0]);
        assert_eq!(cut_off(16, LinkHealth::PeerIsolated, |_, to| to < 2), [0, 1]);
    }

    #[test]
    fn half_of_the_cluster_is_always_left() {
        assert_eq!(cut_off(20, LinkHealth::Unreachable, |_, _| true).len(), 10);
    }

    #[test]
    fn detours_are_spread_over_the_cluster_and_outlast_its_changes() {
        let all: Vec<_> = (0..1000).map(WorkerId).collect();
        let mut uses = BTreeMap::<WorkerId, usize>::new();
        for &worker in &all {
            let chosen = choose_detours(worker, &[], &all);
            assert!(chosen.len() == DETOURS && !chosen.contains(&worker));
            chosen.iter().for_each(|&it| *uses.entry(it).or_default() += 1);
            let fewer: Vec<_> = all.iter().copied().filter(|&it| it != chosen[0]).collect();
            assert_eq!(choose_detours(worker, &chosen, &fewer)[..DETOURS - 1], chosen[1..]);
        }
        assert!(uses.values().filter(|&&count| count > 3 * DETOURS).count() <= 2, "{uses:?}");
    }
}
