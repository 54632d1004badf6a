//! Workers that the coordinator hears, but that their peers could not reach.
//!
//! A query learns of one by waiting for it in vain, and then does without it. A large cluster
//! nearly always has one, so what a query has learned is handed on to later ones for a while, and for
//! longer each time that it proves still true. It costs only that worker's share of the slots, and a
//! small cluster, which would miss that share, sets nobody aside.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::WorkerId;

const FIRST_TERM: Duration = Duration::from_secs(30);
const LONGEST_TERM: Duration = Duration::from_secs(480);
/// At most one worker in this many is set aside.
const DIVISOR: usize = 16;

/// For each worker, its latest term and when that ends.
#[derive(Debug, Default)]
pub struct Quarantine(BTreeMap<WorkerId, (Duration, Duration)>);

impl Quarantine {
    pub fn members(&self, now: Duration) -> impl Iterator<Item = WorkerId> {
        self.0.iter().filter(move |(_, (_, until))| now < *until).map(|(&worker, _)| worker)
    }

    /// A query has found `worker`, one of `workers`, to be cut off.
    pub fn add(&mut self, worker: WorkerId, workers: usize, now: Duration) {
        self.0.retain(|_, (_, until)| now < *until + LONGEST_TERM);
        let earlier = self.0.get(&worker);
        let serving = earlier.is_some_and(|(_, until)| now < *until);
        if !serving && self.members(now).count() < workers / DIVISOR {
            let term = earlier.map_or(FIRST_TERM, |(term, _)| LONGEST_TERM.min(*term * 2));
            self.0.insert(worker, (term, now + term));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_stays_cut_off_is_tried_ever_more_rarely() {
        let (mut quarantine, mut tries) = (Quarantine::default(), Vec::new());
        for now in (0..500).map(Duration::from_secs) {
            if quarantine.members(now).next().is_none() {
                tries.push(now.as_secs());
            }
            quarantine.add(WorkerId(7), 240, now);
        }
        assert_eq!(tries, [0, 30, 90, 210, 450]);
    }

    #[test]
    fn only_a_small_share_of_a_large_cluster_is_set_aside() {
        for (workers, set_aside) in [(6, 0), (64, 4)] {
            let mut quarantine = Quarantine::default();
            (0..6).for_each(|worker| quarantine.add(WorkerId(worker), workers, Duration::ZERO));
            assert_eq!(quarantine.members(Duration::ZERO).count(), set_aside);
        }
    }
}
