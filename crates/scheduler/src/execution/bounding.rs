//! Bounds the time of attempts, and so what a fault can cost.
//!
//! A lost holder holds up every attempt that reads from it, and ends some. So a slice that would take longer than the
//! cluster's faults allow is divided before it starts, going by the slot time that others of its stage
//! have had. Where faults are frequent, a running attempt that turns out far too long is given up for that.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_planner::{Tie, counted_work};
use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{AttemptId, Counts, StageId, WorkerId};

use super::QueryExecution;
use crate::context::Context;
use crate::journal::Entry;
use crate::ledger::{SliceState, StageEntry, blocks_of};
use crate::workers::Worker;

/// In seconds. A slice is meant to take this share of the time between two faults that would end it.
const SHARE_OF_CALM: f64 = 0.05;
const SHORTEST_AIM: f64 = 0.25;
const LONGEST_AIM: f64 = 4.0;
const LONGEST_AIM_OF_A_SCAN: f64 = 15.0;
/// Among so few workers, the loss of one holds a scan up as much as it does any other stage.
const FEW_WORKERS: usize = 3;
/// Each part visits all the outputs that its slice would have, which should take a small share of its time.
const AIM_FOR_AN_OUTPUT: f64 = 20e-6;
/// It is divided if it is expected to take so many times as long.
const TOLERANCE: f64 = 2.0;
/// A slice that is only known to take longer than some time is taken to need so many times that.
const UNFINISHED: f64 = 4.0;
/// Under `pivot_chaos`, one first attempt in so many is preceded by a division.
const ONE_AT_RANDOM_IN: usize = 5;

/// The slot time that the running attempts have reported.
#[derive(Debug, Default)]
pub struct Underway {
    each: BTreeMap<AttemptId, Advance>,
    all: Duration,
}

/// How far an attempt has got, or several have.
#[derive(Clone, Copy, Debug, Default)]
pub struct Advance {
    pub had: Duration,
    /// The part of that before its first row.
    pub starting: Duration,
    pub read: f64,
    /// Its [`counted_work`].
    pub work: f64,
    /// How many attempts have been added.
    pub count: f64,
}

impl Advance {
    pub fn add(&mut self, other: Self, times: u32) {
        self.had += other.had * times;
        self.starting += other.starting * times;
        self.read += other.read * f64::from(times);
        self.work += other.work * f64::from(times);
        self.count += f64::from(times);
    }
}

impl Underway {
    pub fn all(&self) -> Duration {
        self.all
    }

    pub fn end(&mut self, attempt: AttemptId) {
        self.all -= self.each.remove(&attempt).unwrap_or_default().had;
    }

    pub fn of(&self, attempt: AttemptId) -> Advance {
        self.each.get(&attempt).copied().unwrap_or_default()
    }

    /// They come right after the slot time of the same heartbeat.
    pub fn note_counts(&mut self, attempt: AttemptId, counts: &Counts) {
        let Some(it) = self.each.get_mut(&attempt) else { return };
        (it.read, it.work) = (counts.scanned.max(counts.source).0 as f64, counted_work(counts));
        if it.work == 0.0 {
            it.starting = it.had;
        }
    }
}

impl StageEntry {
    /// The seconds that `slice` should take.
    fn aim(&self, cx: &Context<'_>, slice: usize) -> f64 {
        let calm = SHARE_OF_CALM / cx.workers.faults_a_second(cx.now);
        if self.stage.scan.is_some() || self.tie() == Some(Tie::Input) {
            // It is lost only with its own worker, and each further slice is one more output to gather.
            let workers = cx.workers.count().div_ceil(FEW_WORKERS) as f64;
            return (calm * workers).clamp(SHORTEST_AIM, LONGEST_AIM_OF_A_SCAN);
        }
        let blocks = blocks_of(&self.stage.fragment, &self.stage.slices[slice].slice);
        let outputs: usize =
            blocks.filter(|(_, is_shared)| !is_shared).map(|it| it.0.outputs.len()).sum();
        calm.clamp(SHORTEST_AIM, LONGEST_AIM).max(AIM_FOR_AN_OUTPUT * outputs as f64)
    }

    /// The seconds that `slice` would take, as far as has been measured.
    fn measured(&self, slice: usize) -> f64 {
        let (own, divisions) = (&self.slices[slice], &self.timing.divisions);
        match divisions.pace() {
            Some(pace) => (pace * own.weight).max(own.unfinished.as_secs_f64()),
            None => UNFINISHED * divisions.longest_unfinished * own.weight,
        }
    }

    fn most_ways(&self, slice: usize) -> usize {
        self.timing.divisions.most_ways(self.slices[slice].depth)
    }

    fn is_divisible(&self, slice: usize) -> bool {
        self.is_planned() && self.refused.is_empty() && self.slices[slice].places.is_none()
    }
}

impl QueryExecution {
    /// A running attempt has had a slot for so much `more` time.
    pub(super) fn note_slot_time(&mut self, id: AttemptId, more: Duration) {
        if let Some(&attempt) = self.ledger.attempts().get(&id) {
            let had = &mut self.underway.each.entry(id).or_default().had;
            *had += more;
            self.underway.all += more;
            self.ledger.note_unfinished(&attempt, *had);
        }
    }

    /// Divides a waiting slice if it would take `worker` too long. Says whether it did, or will once the
    /// planner is back.
    pub(super) fn divide_if_long(
        &mut self,
        cx: &mut Context<'_>,
        stage: StageId,
        (slice, worker): (usize, WorkerId),
    ) -> bool {
        let entry = self.ledger.stage(stage);
        if !entry.is_divisible(slice) || entry.slices[slice].state != SliceState::Waiting {
            return false;
        }
        let (measured, aim) = (entry.measured(slice), entry.aim(cx, slice));
        let is_drawn = self.planner.divides_at_random()
            && entry.slices[slice].depth == 0
            && (slice + stage.index() + entry.slices.len()).is_multiple_of(ONE_AT_RANDOM_IN);
        let ways = match measured > TOLERANCE * aim {
            true => ((measured / aim) as usize).min(entry.most_ways(slice)),
            false if is_drawn => 2 + slice % 2,
            false => entry.holders(cx, |_, _: &Worker| true).ways_to_end_in_time(slice, worker),
        };
        let divides =
            ways > 1 && self.planner.may_divide(stage, slice, ways, self.ledger.is_relayed(entry));
        if divides && !self.is_planner_away() {
            self.enter(cx, &Entry::Divided { stage, slice, ways });
        }
        divides
    }

    /// To be called at each tick. Gives up the attempts that a fault would probably end anyway, so that
    /// their slices are divided.
    pub fn bound_attempts(&mut self, cx: &mut Context<'_>) {
        if SHARE_OF_CALM / cx.workers.faults_a_second(cx.now) >= LONGEST_AIM
            || !cx.is_turn_of(self.term.query)
        {
            return;
        }
        let overlong = self.underway.each.iter().filter(|&(id, Advance { had, .. })| {
            let Some(attempt) = self.ledger.attempts().get(id) else { return false };
            let (entry, had) = (self.ledger.stage(attempt.stage), had.as_secs_f64());
            if had <= TOLERANCE * SHORTEST_AIM {
                return false;
            }
            let aim = entry.aim(cx, attempt.slice);
            // Once others have committed, it is known whether this one is nearly done.
            let is_far_from_done = || {
                entry.timing.commits == 0 && entry.slices[attempt.slice].depth == 0
                    || entry.measured(attempt.slice) > UNFINISHED * had
            };
            aim < LONGEST_AIM
                && had > TOLERANCE * aim
                && entry.is_divisible(attempt.slice)
                && entry.most_ways(attempt.slice) > 1
                && is_far_from_done()
                && self.planner.may_divide(
                    attempt.stage,
                    attempt.slice,
                    2,
                    self.ledger.is_relayed(entry),
                )
        });
        for id in overlong.map(|(&id, _)| id).collect::<Vec<_>>() {
            if let Some(attempt) = self.ledger.withdraw(id) {
                self.dismiss(cx, vec![(id, attempt.worker)], DiscardReason::Pivot);
            }
        }
    }
}
