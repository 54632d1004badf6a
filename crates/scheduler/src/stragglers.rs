//! Keeps a stage from waiting for its slowest worker.
//!
//! The cluster remembers how each worker's tasks have compared with the others of their stages. A slow
//! worker is not given a slice that it would end after all the others. An attempt that will end late
//! all the same gets a speculative attempt as soon as that is likely to win. The speculative attempt
//! takes an idle slot, or that of a query which is due far later, so racing costs a crowded cluster little.

use std::time::Duration;

use pivotwell_protocol::{Bytes, Counts};

use crate::ledger::{Attempt, Slice, StageEntry};
use crate::run::{Context, Run};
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
const LAST_WAVE: f64 = 1.5;
/// Before its first commit, a stage is raced only if its slices should take less than this, and the
/// cluster has so many slots for each.
const CHEAP_SLICE: Duration = Duration::from_millis(50);
const SLOTS_FOR_A_GUESS: usize = 24;
/// A speculative attempt takes the core of a query only if that is due this many times later.
const FAR_LATER: u32 = 16;
/// Shorter tasks, and stages with fewer commits, tell nothing of a worker.
const SHORTEST_TELLING: Duration = Duration::from_millis(10);
const FEWEST_TELLING: u32 = 3;

/// What a stage's committed attempts took together.
#[derive(Debug, Default)]
pub struct Timing {
    pub commits: u32,
    /// Of their slices.
    pub weight: f64,
    pub took: Duration,
    /// The time that they had a core for.
    pub busy: Duration,
    pub shuffled: Bytes,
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

    fn observe(&mut self, factor: f64) {
        self.0 += Self::LEARNING * (factor.clamp(0.5, 6.0).ln() - self.0);
    }
}

impl StageEntry {
    /// Whether `worker` would end a slice before the stage ends without it.
    pub fn suits(&self, worker: &Worker, slots: u32) -> bool {
        worker.slowness.factor() < self.waiting.len() as f64 / f64::from(slots) + LAST_WAVE
    }

    /// The part of `total`, which is over the committed slices, that one like `slice` would have had.
    fn usual(&self, slice: usize, total: f64) -> Option<f64> {
        (total > 0.0).then(|| total * self.slices[slice].weight / self.timing.weight)
    }

    /// The most that a slice should take, if none has committed and it is too small for a needless
    /// speculative attempt to matter.
    fn guess(&self, slice: usize, cx: &Context<'_>) -> Option<f64> {
        let expected = cx.workers.cost_calibration.expect(self.stage.usual);
        let cheap = expected < CHEAP_SLICE && !self.stage.slices[slice].slice.is_far();
        let few = self.slices.len() * SLOTS_FOR_A_GUESS <= cx.workers.slots() as usize;
        (cheap && few && self.is_planned()).then_some(CHEAP_SLICE.as_secs_f64())
    }

    /// The seconds that an attempt is expected still to take, if a speculative attempt would finish
    /// well before it.
    fn lateness(&self, attempt: &Attempt, cx: &Context<'_>) -> Option<f64> {
        let (slice, age) = (&self.slices[attempt.slice], cx.now - attempt.started_at);
        let alone = matches!(&slice.state, Slice::Running { attempts } if attempts.len() == 1);
        let usual = self.usual(attempt.slice, self.timing.took.as_secs_f64());
        let usual = usual.or_else(|| self.guess(attempt.slice, cx))?;
        if !alone || age < SHORTEST_STRAGGLER.max(Duration::from_secs_f64(usual * WARMING_UP)) {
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

impl Run {
    /// Compares the worker of an attempt that is about to commit with the others, and the workers
    /// of the other attempts at its slice with that one.
    pub fn judge(&mut self, cx: &mut Context<'_>, won: &Attempt, counts: &Counts) {
        let entry = &self.ledger.stages[&won.stage];
        cx.workers.cost_calibration.observe(entry.stage.usual, counts.busy);
        if entry.timing.commits >= FEWEST_TELLING
            && let Some(usual) = entry.usual(won.slice, entry.timing.busy.as_secs_f64())
            && usual > SHORTEST_TELLING.as_secs_f64()
        {
            let factor = counts.busy.as_secs_f64() / usual;
            cx.workers.update(won.worker, |worker| worker.slowness.observe(factor));
        }
        let Slice::Running { attempts } = &entry.slices[won.slice].state else { return };
        for lost in attempts.iter().map(|other| &self.ledger.attempts[other]) {
            self.exclusions.compare(won, lost, cx.now);
            if lost.started_at < won.started_at {
                let factor = (cx.now - lost.started_at).div_duration_f64(cx.now - won.started_at);
                cx.workers.update(lost.worker, |worker| worker.slowness.observe(factor));
            }
        }
    }

    /// Starts a speculative attempt for each of the slices that will end last.
    pub fn race_stragglers(&mut self, cx: &mut Context<'_>) {
        if self.files.hold_up_the_query()
            || self.journal.has_unsaved_pivot()
            || self.poison.has_suspects(&self.ledger)
        {
            return;
        }
        // A running attempt may already have read an output that has since been lost. A speculative
        // attempt could not read it.
        let is_whole = |id| self.ledger.exchanges.get(id).is_none_or(|it| it.lost.is_empty());
        let raceable = |it: &&Attempt| self.ledger.stages[&it.stage].reads.iter().all(is_whole);
        let late = self.ledger.attempts.values().filter(raceable).filter_map(|attempt| {
            Some((self.ledger.stages[&attempt.stage].lateness(attempt, cx)?, *attempt))
        });
        let mut late: Vec<_> = late.collect();
        late.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (_, attempt) in late {
            let wanted = |id, it: &Worker| {
                id != attempt.worker
                    && self.exclusions.favours(id, cx.now)
                    && it.slowness.factor() < LAST_WAVE
            };
            let due = |query| cx.shares.rank(query, cx.workers.slots()).0;
            let gives_way = |query| due(query) / FAR_LATER > due(self.id);
            let has_room = |it: &Worker| {
                it.is_idle() || it.running_for_others == 0 && it.has_room(0, gives_way)
            };
            let holder =
                self.holders_of(cx, &attempt).find(|&(id, it)| wanted(id, it) && has_room(it));
            let holder = holder.map(|(id, _)| id);
            if let Some(worker) =
                holder.or_else(|| self.free_worker(cx, wanted, has_room, Some(attempt.worker)))
            {
                self.dispatch(cx, attempt.stage, attempt.slice, worker);
            }
        }
    }
}
