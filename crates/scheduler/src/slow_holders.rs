//! What the cluster remembers of holders that are slow to serve.
//!
//! Only a few at a time may be given second sources, over all queries, so that load cannot feed on
//! itself. Those *rest*: a cluster that can spare them gives them no tasks for a while, and for longer
//! each time that they prove still slow.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::WorkerId;

/// At most one worker in this many is done without.
pub const SPARED_DIVISOR: usize = 16;
const FIRST_REST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(480);

/// The workers that have been found slow, each with the length and the end of its latest rest.
#[derive(Debug, Default)]
pub struct Rests(BTreeMap<WorkerId, (Duration, Duration)>);

impl Rests {
    /// Says whether `worker`, one of `workers`, can be spared.
    pub fn begin(&mut self, worker: WorkerId, workers: usize, now: Duration) -> bool {
        self.0.retain(|_, (_, end)| now < *end + LONGEST_REST);
        let resting = self.0.values().filter(|(_, end)| now < *end).count();
        let can_be_spared = !self.is_resting(worker, now) && resting < workers / SPARED_DIVISOR;
        if can_be_spared {
            let length = self.0.get(&worker).map_or(FIRST_REST, |it| LONGEST_REST.min(it.0 * 2));
            self.0.insert(worker, (length, now + length));
        }
        can_be_spared
    }

    pub fn is_resting(&self, worker: WorkerId, now: Duration) -> bool {
        self.0.get(&worker).is_some_and(|&(_, end)| now < end)
    }

    pub fn rested(&self, now: Duration) -> Vec<WorkerId> {
        self.0.keys().copied().filter(|&worker| !self.is_resting(worker, now)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_stays_slow_is_tried_ever_more_rarely() {
        let mut rests = Rests::default();
        let tries = (0..500).filter(|&now| rests.begin(WorkerId(7), 240, Duration::from_secs(now)));
        assert_eq!(tries.collect::<Vec<_>>(), [0, 30, 90, 210, 450]);
    }

    #[test]
    fn only_a_small_share_of_a_large_cluster_rests() {
        for (workers, resting) in [(6, 0), (64, 4)] {
            let mut rests = Rests::default();
            let begun = (0..6).filter(|&it| rests.begin(WorkerId(it), workers, Duration::ZERO));
            assert_eq!(begun.count(), resting);
        }
    }
}
