//! The workers that look healthy to the coordinator, but that one query avoids.
//!
//! Every verdict expires, since the trouble may have passed. It lasts twice as long each time, so trouble
//! that stays costs ever less, and trouble that all workers have comes to exclude them all at once.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::{StageId, WorkerId};

use crate::context::Context;
use crate::ledger::Attempt;
<<<<<<< main
use crate::slow_holders::{Complaint, Complaints};
||||||| base
use crate::slow_holders::Complaints;
=======
>>>>>>> growth
use crate::workers::{Worker, Workers};

/// A worker is slow if another attempt at its slice took less than one part in this many of its time.
const SLOW_FACTOR: u32 = 4;
<<<<<<< main
const FIRST_EXCLUSION: Duration = Duration::from_secs(2);
/// To try a bad holder again costs far more than one failed task: all that it makes meanwhile.
const FIRST_EXCLUSION_OF_A_HOLDER: Duration = Duration::from_secs(30);
const LONGEST_EXCLUSION: Duration = Duration::from_secs(24 * 3600);
||||||| base
=======
/// A worker is excluded for this long, and for twice as long each further time.
const FIRST_EXCLUSION: Duration = Duration::from_secs(60);
>>>>>>> growth

#[derive(Debug, Default)]
pub struct Exclusions {
    /// Workers with trouble of their own, such as a full or damaged disk. The query does without each
<<<<<<< main
    /// until this time, and until it has more commits than these.
    excluded: BTreeMap<WorkerId, (Duration, u64)>,
    /// How long each worker's latest exclusion was.
    lengths: BTreeMap<WorkerId, Duration>,
    commits: u64,
||||||| base
    /// Workers with trouble of their own, such as a full or damaged disk. The query does without them.
    excluded: BTreeSet<WorkerId>,
=======
    /// until its time.
    excluded: BTreeMap<WorkerId, Duration>,
    /// How long each worker's latest exclusion was, also if it is over.
    lengths: BTreeMap<WorkerId, Duration>,
>>>>>>> growth
    /// Workers that were found slow, and until when they are the query's last resort.
    slow: BTreeMap<WorkerId, Duration>,
    /// Every worker has been excluded once, so the trouble may well be the query's own.
    has_excluded_all: bool,
<<<<<<< main
    complaints: Complaints,
    filled_disks: BTreeSet<WorkerId>,
    /// When each slice first had to wait for room.
    cramped_since: BTreeMap<(StageId, usize), Duration>,
||||||| base
    complaints: Complaints,
=======
>>>>>>> growth
}

impl Exclusions {
    /// Whether `worker` is neither excluded nor slow.
    pub fn favours(&self, worker: WorkerId, now: Duration) -> bool {
        !self.is_excluded(worker) && self.slow.get(&worker).is_none_or(|&until| until <= now)
    }

    pub fn is_excluded(&self, worker: WorkerId) -> bool {
        self.excluded.contains_key(&worker)
    }

    /// How many workers are excluded, or have been.
    pub fn count(&self) -> usize {
        self.lengths.len()
    }

    pub fn expire(&mut self, now: Duration) {
        self.excluded.retain(|_, until| now < *until);
    }

    pub fn has_excluded_all(&self) -> bool {
        self.has_excluded_all
    }

    /// The workers that take work and are not excluded, the least loaded first.
    pub fn trusted<'a>(
        &'a self,
        workers: &'a Workers,
    ) -> impl Iterator<Item = (WorkerId, &'a Worker)> {
        workers.by_load().filter(|&(id, _)| !self.is_excluded(id))
    }

    /// The trusted worker, if there is just one.
    pub fn only_trusted(&self, workers: &Workers) -> Option<WorkerId> {
        let mut trusted = self.trusted(workers).map(|(id, _)| id);
        trusted.next().filter(|_| trusted.next().is_none())
    }

    /// Excludes `worker`, and says whether any other is left. If none is, the trouble was not the
    /// workers' own, and all are tried again in turn.
    pub fn exclude(&mut self, cx: &mut Context<'_>, worker: WorkerId) -> bool {
<<<<<<< main
        self.exclude_for(cx, worker, FIRST_EXCLUSION)
    }

    /// Excludes a worker whose outputs could not be read.
    pub fn exclude_holder(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        self.exclude_for(cx, worker, FIRST_EXCLUSION_OF_A_HOLDER);
    }

    /// As [`Self::exclude`], for a worker whose disk the query has filled. That seldom passes soon.
    pub fn exclude_filled(&mut self, cx: &mut Context<'_>, worker: WorkerId) -> bool {
        self.exclude_for(cx, worker, FIRST_EXCLUSION_OF_A_HOLDER)
    }

    /// Says whether the query had found that worker's disk full before.
    pub fn note_full_disk(&mut self, worker: WorkerId) -> bool {
        !self.filled_disks.insert(worker)
    }

    /// Returns for how long the attempt's slice has been short of room.
    pub fn note_no_room(&mut self, attempt: &Attempt, now: Duration) -> Duration {
        now - *self.cramped_since.entry((attempt.stage, attempt.slice)).or_insert(now)
    }

    fn exclude_for(&mut self, cx: &mut Context<'_>, worker: WorkerId, least: Duration) -> bool {
        let end = match self.excluded.get(&worker) {
            Some(&(end, _)) => end.max(cx.now + least),
            None => cx.now + self.lengthen(worker, least),
        };
        self.excluded.insert(worker, (end, self.commits));
||||||| base
        self.excluded.insert(worker);
=======
        let doubling = if self.is_excluded(worker) { 1 } else { 2 };
        let length = self.lengths.get(&worker).map_or(FIRST_EXCLUSION, |it| *it * doubling);
        self.lengths.insert(worker, length);
        self.excluded.insert(worker, cx.now + length);
>>>>>>> growth
        if self.trusted(cx.workers).next().is_none() {
            cx.workers.readmit(cx.now);
        }
        let any_left = self.trusted(cx.workers).next().is_some();
        if !any_left {
            self.excluded.retain(|&other, _| other == worker);
<<<<<<< main
||||||| base
            (self.excluded, self.has_excluded_all) = ([worker].into(), true);
=======
            self.lengths.retain(|&other, _| other == worker);
>>>>>>> growth
            self.has_excluded_all = true;
        }
        any_left
    }

<<<<<<< main
    fn lengthen(&mut self, worker: WorkerId, least: Duration) -> Duration {
        let length = self.lengths.entry(worker).or_default();
        *length = (*length * 2).clamp(least, LONGEST_EXCLUSION);
        *length
    }

    pub fn note_commit(&mut self) {
        self.commits += 1;
    }

    /// Lifts the verdicts that have had their time, and returns the holders that are no longer slow.
    /// A query that commits nothing keeps its exclusions, so that it runs out of workers and fails.
    pub fn expire(&mut self, now: Duration) -> Vec<WorkerId> {
        self.excluded.retain(|_, &mut (end, commits)| now < end || commits == self.commits);
        let over = self.slow.extract_if(.., |_, until| *until <= now).map(|(worker, _)| worker);
        over.filter(|&worker| self.complaints.pardon(worker)).collect()
    }

    /// Says whether the holder is now avoided.
    pub fn complain(&mut self, cx: &mut Context<'_>, complaint: Complaint) -> bool {
        let holder = complaint.holder;
        let is_slow = self.complaints.add(complaint, cx.workers.count(), cx.now);
        if is_slow {
            self.call_slow(cx, holder);
        }
        is_slow
||||||| base
    /// Notes that `reader` waits far longer for `holder` than for others. Says whether so many do that
    /// the holder is now avoided, for the rest of the query.
    pub fn complain(&mut self, cx: &mut Context<'_>, reader: WorkerId, holder: WorkerId) -> bool {
        let is_slow = self.complaints.add(reader, holder, cx.workers.count(), cx.now);
        if is_slow {
            cx.workers.rest(holder, cx.now);
            self.slow.insert(holder, Duration::MAX);
        }
        is_slow
=======
    /// Makes `worker` the query's last resort for a while.
    pub fn avoid(&mut self, worker: WorkerId, until: Duration) {
        let known = self.slow.entry(worker).or_default();
        *known = until.max(*known);
>>>>>>> growth
    }

    /// The same for a holder that keeps stalling.
    pub fn relieve(&mut self, cx: &mut Context<'_>, holder: WorkerId) -> bool {
        let is_spared = self.trusted(cx.workers).any(|(id, _)| id != holder)
            && self.complaints.relieve(holder, cx.workers.count());
        if is_spared {
            self.call_slow(cx, holder);
        }
        is_spared
    }

    fn call_slow(&mut self, cx: &mut Context<'_>, holder: WorkerId) {
        cx.workers.rest(holder, cx.now);
        let length = self.lengthen(holder, FIRST_EXCLUSION_OF_A_HOLDER);
        self.slow.insert(holder, cx.now + length);
    }

    pub fn is_relieved(&self, holder: WorkerId) -> bool {
        self.complaints.is_relieved(holder)
    }

    /// Avoids the loser of a race for a while, if it lost by far. The two attempts had the same
    /// slice, so their times compare the workers and nothing else.
    pub fn compare(&mut self, winner: &Attempt, loser: &Attempt, now: Duration) {
        let (won_in, lost_in) = (now - winner.started_at, now - loser.started_at);
        if lost_in > won_in * SLOW_FACTOR {
            self.avoid(loser.worker, now + lost_in * SLOW_FACTOR.pow(2));
        }
    }
}
