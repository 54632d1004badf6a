//! How far one holder has got with a stage, and when it will probably end.
//!
//! Work is counted in the *weights* of slices, and time in seconds. A holder's pace is measured on the
//! coordinator's clock, so it takes in all that slows the holder: its machine, its readers, and the
//! tasks of other queries and of other coordinators.

use std::time::Duration;

use pivotwell_protocol::WorkerId;

use crate::workers::Worker;

/// How far one slice moves the pace of a worker of one slot.
const LEARNING: f64 = 0.4;
/// One slice may have been unlike the others, so it shows at most these factors over the usual pace.
const FASTEST: f64 = 0.4;
const SLOWEST: f64 = 16.0;
/// An attempt that is overdue is expected to need this many times as long again as it is overdue.
const OVERRUN: f64 = 2.0;
/// An attempt's progress tells its pace once it has read this share of its rows.
const TELLING_SHARE: f64 = 0.05;

#[derive(Debug, Default)]
pub struct Progress {
    runs: Vec<Run>,
    slots: u32,
    /// The time that one attempt would have had a slot for by `as_of`, had it run all along.
    clock: f64,
    as_of: Duration,
    /// The seconds that it has lately taken for a weight of one.
    pace: Option<f64>,
    /// Since when it has had slices to run, and has run none. Only then does it mean anything.
    pub waits_since: Duration,
}

#[derive(Debug)]
struct Run {
    slice: usize,
    worker: WorkerId,
    weight: f64,
    /// On the holder's clock.
    began: f64,
    /// The seconds that it needs in all, going by its last heartbeat.
    projected: f64,
}

/// What can be expected of a holder at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// The seconds of a slot for a weight of one.
    pub pace: f64,
    /// The slot time that its running attempts still need.
    running: f64,
    /// How long other queries will keep it from beginning.
    delay: f64,
    slots: f64,
}

impl Progress {
    pub fn is_running(&self) -> bool {
        !self.runs.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.runs.len() >= self.slots.max(1) as usize
    }

    fn clock_at(&self, now: Duration) -> f64 {
        let share = f64::from(self.slots) / self.runs.len().max(self.slots.max(1) as usize) as f64;
        self.clock + now.saturating_sub(self.as_of).as_secs_f64() * share
    }

    fn advance(&mut self, now: Duration) {
        (self.clock, self.as_of) = (self.clock_at(now), now);
    }

    pub fn begin(&mut self, slice: usize, weight: f64, on: (WorkerId, &Worker), now: Duration) {
        self.advance(now);
        self.slots = on.1.hello.slots.max(1);
        self.runs.push(Run { slice, worker: on.0, weight, began: self.clock, projected: 0.0 });
    }

    /// The attempt of `worker` at `slice` has read this `share` of its rows.
    pub fn note_share(&mut self, slice: usize, worker: WorkerId, share: f64, now: Duration) {
        let clock = self.clock_at(now);
        let mut runs = self.runs.iter_mut().filter(|it| (it.slice, it.worker) == (slice, worker));
        if let Some(run) = runs.next().filter(|_| share >= TELLING_SHARE) {
            run.projected = (clock - run.began) / share.min(1.0);
        }
    }

    /// Learns from its attempt at `slice`, if it has one, which `winner` has committed. `usual` is the
    /// pace that was expected of it. Returns the slot time of the attempt, if it has won.
    pub fn end(
        &mut self,
        slice: usize,
        winner: WorkerId,
        usual: f64,
        now: Duration,
    ) -> Option<f64> {
        let at = self.runs.iter().position(|run| run.slice == slice)?;
        self.advance(now);
        let run = self.runs.remove(at);
        self.waits_since = now;
        let (had, before) = (self.clock - run.began, self.pace.unwrap_or(usual));
        let took = if run.worker == winner { had } else { had + run.left(self.clock, before) };
        let pace = (took / run.weight).clamp(usual * FASTEST, usual * SLOWEST);
        let learning = LEARNING / f64::from(self.slots).sqrt();
        self.pace = Some(before * (pace / before).powf(learning));
        (run.worker == winner).then_some(had)
    }

    /// The attempts at `slice` have been given up: those of `worker`, or else all.
    pub fn forget(&mut self, slice: usize, worker: Option<WorkerId>) {
        self.runs.retain(|it| it.slice != slice || worker.is_some_and(|id| id != it.worker));
    }

    /// `usual` is the pace that is expected of `worker` until it has shown its own.
    pub fn outlook(&self, worker: &Worker, usual: f64, waits: bool, now: Duration) -> Outlook {
        let (pace, clock) = (self.pace.unwrap_or(usual), self.clock_at(now));
        let (mut running, mut had, mut weight) = (0.0, 0.0, 0.0);
        for run in &self.runs {
            running += run.left(clock, pace);
            had += clock - run.began;
            weight += run.weight;
        }
        // A wait for other queries' tasks is expected to last as long again as it has.
        let waited = now.saturating_sub(self.waits_since).as_secs_f64() * f64::from(waits);
        let slots = f64::from(worker.hello.slots.max(1));
        let is_crowded_out = self.runs.is_empty() && !worker.is_idle();
        Outlook {
            pace: if self.runs.is_empty() { pace } else { (had + running) / weight },
            running,
            delay: if is_crowded_out { waited + usual / slots } else { 0.0 },
            slots,
        }
    }

    /// The seconds that the attempt of `worker` at `slice` will still take.
    pub fn left(&self, slice: usize, worker: WorkerId, usual: f64, now: Duration) -> Option<f64> {
        let run = self.runs.iter().find(|it| (it.slice, it.worker) == (slice, worker))?;
        let crowding = (self.runs.len() as f64 / f64::from(self.slots)).max(1.0);
        Some(run.left(self.clock_at(now), self.pace.unwrap_or(usual)) * crowding)
    }
}

impl Run {
    /// The slot time that it still needs, if its holder has this `pace`.
    fn left(&self, clock: f64, pace: f64) -> f64 {
        let (had, expected) = (clock - self.began, self.projected.max(self.weight * pace));
        (expected - had).max(had.min(OVERRUN * (had - expected)))
    }
}

impl Outlook {
    /// In how many seconds it would have ended slices of this much `weight`, of which the `last` is one.
    pub fn end(&self, weight: f64, last: f64) -> f64 {
        // The other slots are then about halfway through their own last slices.
        let before = self.running + (weight - last - (self.slots - 1.0) * last / 2.0) * self.pace;
        self.delay + before.max(0.0) / self.slots + last * self.pace
    }

    /// Of a holder that has room for a task now.
    pub fn without_delay(self) -> Self {
        Self { delay: 0.0, ..self }
    }

    /// The weight that it gets through in a second.
    pub fn speed(&self) -> f64 {
        self.slots / self.pace
    }

    #[cfg(test)]
    pub fn idle(pace: f64) -> Self {
        Self { pace, running: 0.0, delay: 0.0, slots: 1.0 }
    }
}
