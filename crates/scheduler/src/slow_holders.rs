//! What the cluster remembers of holders that are slow to serve.
//!
<<<<<<< main
//! A worker may compute as fast as any and still serve slowly. Racing a reader is then no use, since
//! the second attempt calls the same holder. So once many readers of a query have waited for one
//! holder as long as it would take to compute its outputs again elsewhere, that is done.
//! A cluster that can spare it also gives it no tasks for a while, and for longer each time that it
//! proves still slow.
||||||| base
//! A worker may compute as fast as any and still serve slowly. Racing a reader is then no use, since
//! the second attempt calls the same holder. So once many readers of a query are waiting for one
//! holder, its outputs are computed again elsewhere. A cluster that can spare it also gives it no tasks
//! for a while, and for longer each time that it proves still slow.
=======
//! Only a few at a time may be given second sources, over all queries, so that load cannot feed on
//! itself. Those *rest*: a cluster that can spare them gives them no tasks for a while, and for longer
//! each time that they prove still slow.
>>>>>>> growth

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::WorkerId;

/// At most one worker in this many is done without.
pub const SPARED_DIVISOR: usize = 16;
const FIRST_REST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(480);

<<<<<<< main
/// What one query's readers have said.
#[derive(Debug, Default)]
pub struct Complaints {
    /// For each holder, when each reader last waited for it.
    waiting: BTreeMap<WorkerId, BTreeMap<WorkerId, Duration>>,
    /// For each holder, how long all readers together have waited for it.
    waited: BTreeMap<WorkerId, Duration>,
    relieved: BTreeSet<WorkerId>,
}

/// A reader is waiting far longer for one holder than for others.
#[derive(Clone, Copy, Debug)]
pub struct Complaint {
    pub reader: WorkerId,
    pub holder: WorkerId,
    /// How long all readers together would wait while the holder's outputs were computed again.
    pub cost_of_relief: Duration,
}

||||||| base
/// What one query's readers have said.
#[derive(Debug, Default)]
pub struct Complaints {
    /// For each holder, when each reader last waited for it.
    waiting: BTreeMap<WorkerId, BTreeMap<WorkerId, Duration>>,
    relieved: BTreeSet<WorkerId>,
}

=======
>>>>>>> growth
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

<<<<<<< main
impl Complaints {
    /// Says whether the query should now do without the holder.
    pub fn add(
        &mut self,
        Complaint { reader, holder, cost_of_relief }: Complaint,
        workers: usize,
        now: Duration,
    ) -> bool {
        let readers = self.waiting.entry(holder).or_default();
        readers.retain(|_, at| now < *at + AT_ONCE);
        let waited = self.waited.entry(holder).or_default();
        *waited += now - readers.insert(reader, now).unwrap_or(now);
        readers.len() >= (workers / 4).clamp(MANY_READERS.0, MANY_READERS.1)
            && *waited >= cost_of_relief
            && self.relieve(holder, workers)
    }

    /// Says whether that is new, and whether so many `workers` can spare `holder`.
    pub fn relieve(&mut self, holder: WorkerId, workers: usize) -> bool {
        self.relieved.len() < (workers / SPARED_DIVISOR).max(1) && self.relieved.insert(holder)
    }

    pub fn is_relieved(&self, holder: WorkerId) -> bool {
        self.relieved.contains(&holder)
    }

    /// Lets `holder` be judged anew. Says whether the query was doing without it.
    pub fn pardon(&mut self, holder: WorkerId) -> bool {
        self.waited.remove(&holder);
        self.relieved.remove(&holder)
    }
}

||||||| base
impl Complaints {
    /// Notes that `reader` waits for `holder`. Says whether the query should now do without the holder.
    pub fn add(
        &mut self,
        reader: WorkerId,
        holder: WorkerId,
        workers: usize,
        now: Duration,
    ) -> bool {
        let readers = self.waiting.entry(holder).or_default();
        readers.insert(reader, now);
        readers.retain(|_, at| now < *at + AT_ONCE);
        readers.len() >= (workers / 4).clamp(MANY_READERS.0, MANY_READERS.1)
            && self.relieved.len() < (workers / SPARED_DIVISOR).max(1)
            && self.relieved.insert(holder)
    }
}

=======
>>>>>>> growth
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
<<<<<<< main

    fn complaint(reader: u32, seconds: u64) -> Complaint {
        let cost_of_relief = Duration::from_secs(seconds);
        Complaint { reader: WorkerId(reader), holder: WorkerId(99), cost_of_relief }
    }

    #[test]
    fn n29_a_holder_is_relieved_only_when_waiting_has_cost_as_much() {
        let mut complaints = Complaints::default();
        let mut halves = (0..100).map(|half| Duration::from_millis(500 * half));
        let verdict =
            halves.find(|&now| (0..4).any(|reader| complaints.add(complaint(reader, 20), 16, now)));
        assert_eq!(verdict, Some(Duration::from_secs(5)));
    }

    #[test]
    fn a_holder_is_relieved_once_and_only_when_many_wait_at_once() {
        let relieved_by = |seconds_apart: u32| {
            let mut complaints = Complaints::default();
            let at = |reader: u32| Duration::from_secs((reader * seconds_apart).into());
            let mut add = |reader| complaints.add(complaint(reader, 0), 16, at(reader));
            (0..15).filter(|&reader| add(reader)).collect::<Vec<_>>()
        };
        assert_eq!([relieved_by(0), relieved_by(1)], [vec![3], vec![]]);
    }
||||||| base

    #[test]
    fn a_holder_is_relieved_once_and_only_when_many_wait_at_once() {
        let relieved_by = |seconds_apart: u32| {
            let mut complaints = Complaints::default();
            let at = |reader: u32| Duration::from_secs((reader * seconds_apart).into());
            let mut add = |reader| complaints.add(WorkerId(reader), WorkerId(99), 16, at(reader));
            (0..15).filter(|&reader| add(reader)).collect::<Vec<_>>()
        };
        assert_eq!([relieved_by(0), relieved_by(1)], [vec![3], vec![]]);
    }
=======
>>>>>>> growth
}
