//! The workers that look healthy to the coordinator, but that one query avoids.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::WorkerId;

use crate::context::Context;
use crate::ledger::Attempt;
use crate::slow_holders::Complaints;
use crate::workers::{Worker, Workers};

/// A worker is slow if another attempt at its slice took less than one part in this many of its time.
const SLOW_FACTOR: u32 = 4;

#[derive(Debug, Default)]
pub struct Exclusions {
    /// Workers with trouble of their own, such as a full or damaged disk. The query does without them.
    excluded: BTreeSet<WorkerId>,
    /// Workers that were found slow, and until when they are the query's last resort.
    slow: BTreeMap<WorkerId, Duration>,
    /// Every worker has been excluded once, so the trouble may well be the query's own.
    has_excluded_all: bool,
    complaints: Complaints,
}

impl Exclusions {
    /// Whether `worker` is neither excluded nor slow.
    pub fn favours(&self, worker: WorkerId, now: Duration) -> bool {
        !self.is_excluded(worker) && self.slow.get(&worker).is_none_or(|&until| until <= now)
    }

    pub fn is_excluded(&self, worker: WorkerId) -> bool {
        self.excluded.contains(&worker)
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
        self.excluded.insert(worker);
        if self.trusted(cx.workers).next().is_none() {
            cx.workers.readmit(cx.now);
        }
        let any_left = self.trusted(cx.workers).next().is_some();
        if !any_left {
            (self.excluded, self.has_excluded_all) = ([worker].into(), true);
        }
        any_left
    }

    /// Notes that `reader` waits far longer for `holder` than for others. Says whether so many do that
    /// the holder is now avoided, for the rest of the query.
    pub fn complain(&mut self, cx: &mut Context<'_>, reader: WorkerId, holder: WorkerId) -> bool {
        let is_slow = self.complaints.add(reader, holder, cx.workers.count(), cx.now);
        if is_slow {
            cx.workers.rest(holder, cx.now);
            self.slow.insert(holder, Duration::MAX);
        }
        is_slow
    }

    /// Avoids the loser of a race for a while, if it lost by far. The two attempts had the same
    /// slice, so their times compare the workers and nothing else.
    pub fn compare(&mut self, winner: &Attempt, loser: &Attempt, now: Duration) {
        let (won_in, lost_in) = (now - winner.started_at, now - loser.started_at);
        if lost_in > won_in * SLOW_FACTOR {
            let until = self.slow.entry(loser.worker).or_default();
            *until = (now + lost_in * SLOW_FACTOR.pow(2)).max(*until);
        }
    }
}
