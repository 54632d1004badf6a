//! Keeps a stage from waiting for its slowest worker.
//!
//! The cluster remembers how each worker's tasks have compared with the others of their stages. A slow
//! worker is not given a slice that it would end after all the others. An attempt that will end late
//! all the same gets a speculative attempt as soon as that is likely to win. The speculative attempt
//! takes an idle slot, or that of a query which is due far later, so racing costs a crowded cluster
//! little.

use std::time::Duration;

use pivotwell_protocol::{Bytes, WorkerId};

use crate::context::Context;
use crate::divisions::Divisions;
use crate::ledger::{Attempt, SliceState, StageEntry};
use crate::workers::Worker;

/// No attempt is raced before it has run this long.
const SHORTEST_STRAGGLER: Duration = Duration::from_millis(60);
/// A straggler is raced only if it has this many times more to go than a new attempt would take.
const SPECULATION_SPEEDUP: f64 = 1.25;
/// An attempt that has taken this many times the usual is raced, however close to its end it seems.
const OVERDUE: f64 = 2.0;
/// How much of the usual time must pass before an attempt's progress says anything.
const WARMING_UP: f64 = 0.25;
/// A slice that waits is expected to end this many usual times after the last one has been sent.
pub const LAST_WAVE: f64 = 1.5;
/// Before its first commit, a stage is raced only if its slices should take less than this, and the
/// cluster has so many slots for each.
const CHEAP_SLICE: Duration = Duration::from_millis(50);
const SLOTS_FOR_A_GUESS: usize = 24;
/// What a stage's committed attempts took together.
#[derive(Debug, Default)]
pub struct Timing {
    pub commits: u32,
    /// The sum of their slices' weights.
    pub weight: f64,
    pub took: Duration,
    /// The time that they had a core for.
    pub busy: Duration,
    pub shuffled: Bytes,
    pub divisions: Divisions,
}

/// The logarithm of how many times longer than the others a worker has lately needed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slowness(f64);

impl Slowness {
    /// One task moves it little, since its slice may have been the cause.
    const LEARNING: f64 = 0.2;
    /// A worker that is given nothing could not show that it has recovered.
    const FADING: Duration = Duration::from_secs(60);

    pub fn factor(self) -> f64 {
        self.0.exp()
    }

    /// Workers that differ little are in the same class.
    pub fn class(self) -> u64 {
        (self.0 * 4.0).max(0.0) as u64
    }

    pub fn fade(&mut self, time: Duration) {
        self.0 *= 1.0 - time.div_duration_f64(Self::FADING).min(1.0);
    }

    pub fn observe(&mut self, factor: f64) {
        self.0 += Self::LEARNING * (factor.clamp(0.5, 6.0).ln() - self.0);
    }
}

impl StageEntry {
    /// Whether `worker` would end `slice` before the stage ends without it. Its slowness counts for more
    /// on a large slice, and on one that has to share a slot.
    pub fn suits(&self, worker: &Worker, slice: usize, slots: u32) -> bool {
        let length = self.slices[slice].weight.max(1.0) * if worker.is_idle() { 1.0 } else { 2.0 };
        let lag = (worker.slowness.factor() - 1.0) * length;
        1.0 + lag < self.backlog() as f64 / f64::from(slots) + LAST_WAVE
    }

    /// The part of `total`, which is over the committed slices, that one like `slice` would have had.
    pub fn usual(&self, slice: usize, total: f64) -> Option<f64> {
        (total > 0.0).then(|| total * self.slices[slice].weight / self.timing.weight)
    }

    /// The slot time that `slice` should take on a usual worker.
    pub fn expected(&self, slice: usize, cx: &Context<'_>) -> Duration {
        let measured = self.usual(slice, self.timing.busy.as_secs_f64());
        let measured = measured.and_then(|it| Duration::try_from_secs_f64(it).ok());
        measured.unwrap_or_else(|| cx.workers.cost_calibration.expect(self.stage.usual))
    }

    /// The most that a slice should take, if none has committed and it is too small for a needless
    /// speculative attempt to matter.
    fn guess(&self, cx: &Context<'_>) -> Option<f64> {
        let expected = cx.workers.cost_calibration.expect(self.stage.usual);
        let cheap = expected < CHEAP_SLICE && !self.stage.is_far();
        let few = self.slices.len() * SLOTS_FOR_A_GUESS <= cx.workers.slots() as usize;
        (cheap && few && self.is_planned()).then_some(CHEAP_SLICE.as_secs_f64())
    }

    fn may_be_raced(&self, attempt: &Attempt, now: Duration) -> bool {
        let state = &self.slices[attempt.slice].state;
        matches!(state, SliceState::Running { attempts } if attempts.len() == 1)
            && now - attempt.started_at >= SHORTEST_STRAGGLER
    }

    /// The seconds that an attempt is expected still to take, if a speculative attempt would finish
    /// well before it. `is_usable` says whether the query may run tasks on a worker.
    pub fn lateness(
        &self,
        attempt: &Attempt,
        cx: &Context<'_>,
        is_usable: impl Fn(WorkerId, &Worker) -> bool,
    ) -> Option<f64> {
        if !self.may_be_raced(attempt, cx.now) {
            return None;
        }
        // The paces of a scan's holders are known, so a race between them can begin in mid-stage.
        if self.timing.commits > 0 && self.locality.is_held(attempt.slice) {
            let holders = self.holders(cx, is_usable);
            if let Some((left, other)) = holders.race_between(attempt) {
                let gains = left > other * SPECULATION_SPEEDUP && holders.outlasts_stage(left);
                return gains.then_some(left);
            }
        }
        // The first attempts to commit are the quickest, so they do not show what is usual.
        let commits = self.timing.commits as usize;
        if commits > 0 && self.slices.len() - self.waiting.len() > 2 * commits {
            return None;
        }
        let (slice, age) = (&self.slices[attempt.slice], cx.now - attempt.started_at);
        let usual = self.usual(attempt.slice, self.timing.took.as_secs_f64());
        let usual = usual.or_else(|| self.guess(cx))?;
        if age.as_secs_f64() < usual * WARMING_UP {
            return None;
        }
        let age = age.as_secs_f64();
        let whole = match self.usual(attempt.slice, self.timing.shuffled.0 as f64) {
            Some(bytes) if slice.shuffled.0 > 0 => age * bytes / slice.shuffled.0 as f64,
            _ => usual * cx.workers.get(attempt.worker)?.slowness.factor(),
        };
        let left = (whole - age).max(if age > usual * OVERDUE { age } else { 0.0 });
        (left > usual * SPECULATION_SPEEDUP).then_some(left)
    }
}
