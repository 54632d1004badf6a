//! The workers that look healthy to the coordinator, but that one query avoids.
//!
//! Every verdict expires, since the trouble may have passed. It lasts twice as long each time, so trouble
//! that stays costs ever less, and trouble that all workers have comes to exclude them all at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::{StageId, WorkerId};

use crate::context::Context;
use crate::ledger::Attempt;
use crate::workers::{Worker, Workers};

/// A worker is slow if another attempt at its slice took less than one part in this many of its time.
const SLOW_FACTOR: u32 = 4;
const FIRST_EXCLUSION: Duration = Duration::from_secs(2);
/// To try a bad holder again costs far more than one failed task: all that it makes meanwhile.
const FIRST_EXCLUSION_OF_A_HOLDER: Duration = Duration::from_secs(30);
const LONGEST_EXCLUSION: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Default)]
pub struct Exclusions {
    /// Workers with trouble of their own, such as a full or damaged disk. The query does without each
    /// until this time, and until it has more commits than these.
    excluded: BTreeMap<WorkerId, (Duration, u64)>,
    /// How long each worker's latest exclusion was.
    lengths: BTreeMap<WorkerId, Duration>,
    commits: u64,
    /// Workers that are avoided, and until when they are the query's last resort.
    avoided: BTreeMap<WorkerId, Duration>,
    /// The same of those that have lost a race by far, but not for the files that they hold.
    slow: BTreeMap<WorkerId, Duration>,
    /// Every worker has been excluded once, so the trouble may well be the query's own.
    has_excluded_all: bool,
    filled_disks: BTreeSet<WorkerId>,
    /// When each slice first had to wait for room.
    cramped_since: BTreeMap<(StageId, usize), Duration>,
}

impl Exclusions {
    /// Whether `worker` is neither excluded, avoided nor slow.
    pub fn favours(&self, worker: WorkerId, now: Duration) -> bool {
        self.allows(worker, now) && self.slow.get(&worker).is_none_or(|&until| until <= now)
    }

    /// Whether `worker` is neither excluded nor avoided.
    pub fn allows(&self, worker: WorkerId, now: Duration) -> bool {
        !self.is_excluded(worker) && self.avoided.get(&worker).is_none_or(|&until| until <= now)
    }

    pub fn is_excluded(&self, worker: WorkerId) -> bool {
        self.excluded.contains_key(&worker)
    }

    pub fn count(&self) -> usize {
        self.excluded.len()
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
        if self.trusted(cx.workers).next().is_none() {
            cx.workers.readmit(cx.now);
        }
        let any_left = self.trusted(cx.workers).next().is_some();
        if !any_left {
            self.excluded.retain(|&other, _| other == worker);
            self.has_excluded_all = true;
        }
        any_left
    }

    fn lengthen(&mut self, worker: WorkerId, least: Duration) -> Duration {
        let length = self.lengths.entry(worker).or_default();
        *length = (*length * 2).clamp(least, LONGEST_EXCLUSION);
        *length
    }

    pub fn note_commit(&mut self) {
        self.commits += 1;
    }

    /// Lifts the exclusions that have had their time. A query that commits nothing keeps them, so that
    /// it runs out of workers and fails.
    pub fn expire(&mut self, now: Duration) {
        self.excluded.retain(|_, &mut (end, commits)| now < end || commits == self.commits);
    }

    /// Makes `worker` the query's last resort for a while.
    pub fn avoid(&mut self, worker: WorkerId, until: Duration) {
        let known = self.avoided.entry(worker).or_default();
        *known = until.max(*known);
    }

    /// Avoids a holder that keeps stalling, for longer each time. Returns until when.
    pub fn avoid_holder(&mut self, holder: WorkerId, now: Duration) -> Duration {
        let until = now + self.lengthen(holder, FIRST_EXCLUSION_OF_A_HOLDER);
        self.avoid(holder, until);
        until
    }

    /// Avoids the loser of a race for a while, if it lost by far. The two attempts had the same
    /// slice, so their times compare the workers and nothing else.
    pub fn compare(&mut self, winner: &Attempt, loser: &Attempt, now: Duration) {
        let (won_in, lost_in) = (now - winner.started_at, now - loser.started_at);
        if lost_in > won_in * SLOW_FACTOR {
            let known = self.slow.entry(loser.worker).or_default();
            *known = (now + lost_in * SLOW_FACTOR.pow(2)).max(*known);
        }
    }
}
