//! The workers that look healthy to the coordinator, but that one query avoids.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::WorkerId;

use crate::context::Context;
use crate::ledger::Attempt;
use crate::workers::{Worker, Workers};

/// A worker is slow if another attempt at its slice took less than one part in this many of its time.
const SLOW_FACTOR: u32 = 4;
/// A worker is excluded for this long, and for twice as long each further time.
const FIRST_EXCLUSION: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Exclusions {
    /// Workers with trouble of their own, such as a full or damaged disk. The query does without each
    /// until its time.
    excluded: BTreeMap<WorkerId, Duration>,
    /// How long each worker's latest exclusion was, also if it is over.
    lengths: BTreeMap<WorkerId, Duration>,
    /// Workers that were found slow, and until when they are the query's last resort.
    slow: BTreeMap<WorkerId, Duration>,
    /// Every worker has been excluded once, so the trouble may well be the query's own.
    has_excluded_all: bool,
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
        let doubling = if self.is_excluded(worker) { 1 } else { 2 };
        let length = self.lengths.get(&worker).map_or(FIRST_EXCLUSION, |it| *it * doubling);
        self.lengths.insert(worker, length);
        self.excluded.insert(worker, cx.now + length);
        if self.trusted(cx.workers).next().is_none() {
            cx.workers.readmit(cx.now);
        }
        let any_left = self.trusted(cx.workers).next().is_some();
        if !any_left {
            self.excluded.retain(|&other, _| other == worker);
            self.lengths.retain(|&other, _| other == worker);
            self.has_excluded_all = true;
        }
        any_left
    }

    /// Makes `worker` the query's last resort for a while.
    pub fn avoid(&mut self, worker: WorkerId, until: Duration) {
        let known = self.slow.entry(worker).or_default();
        *known = until.max(*known);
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
