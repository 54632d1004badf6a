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
    /// Its slot time, as of the holder's last change.
    had: f64,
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

    /// Each run, with the slot time that it has had. A worker gives its slots to a query's oldest attempts.
    fn runs_at(&self, now: Duration) -> impl Iterator<Item = (&Run, f64)> {
        let since = now.saturating_sub(self.as_of).as_secs_f64();
        let more = std::iter::repeat_n(since, self.slots as usize).chain(std::iter::repeat(0.0));
        self.runs.iter().zip(more).map(|(run, more)| (run, run.had + more))
    }

    fn advance(&mut self, now: Duration) {
        let since = now.saturating_sub(std::mem::replace(&mut self.as_of, now)).as_secs_f64();
        self.runs.iter_mut().take(self.slots as usize).for_each(|run| run.had += since);
    }

    pub fn begin(&mut self, slice: usize, weight: f64, on: (WorkerId, &Worker), now: Duration) {
        self.advance(now);
        self.slots = on.1.hello.slots.max(1);
        self.runs.push(Run { slice, worker: on.0, weight, had: 0.0, projected: 0.0 });
    }

    /// The attempt of `worker` at `slice` has read this `share` of its rows.
    pub fn note_share(&mut self, slice: usize, worker: WorkerId, share: f64, now: Duration) {
        let is_it = |it: &Run| (it.slice, it.worker) == (slice, worker);
        if let Some(at) = self.runs.iter().position(is_it).filter(|_| share >= TELLING_SHARE) {
            self.advance(now);
            self.runs[at].projected = self.runs[at].had / share.min(1.0);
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
        let (had, before) = (run.had, self.pace.unwrap_or(usual));
        let took = if run.worker == winner { had } else { had + run.left(had, before) };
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
        let pace = self.pace.unwrap_or(usual);
        let (mut begun, mut running, mut weight, mut queued) = (0.0, 0.0, 0.0, 0.0);
        for (at, (run, had)) in self.runs_at(now).enumerate() {
            if at < self.slots as usize {
                running += run.left(had, pace);
                begun += had;
                weight += run.weight;
            } else {
                queued += run.weight;
            }
        }
        let pace = if self.runs.is_empty() { pace } else { (begun + running) / weight };
        running += queued * pace;
        // A wait for other queries' tasks is expected to last as long again as it has.
        let waited = now.saturating_sub(self.waits_since).as_secs_f64() * f64::from(waits);
        let slots = f64::from(worker.hello.slots.max(1));
        let is_crowded_out = self.runs.is_empty() && !worker.is_idle();
        Outlook {
            pace,
            running,
            delay: if is_crowded_out { waited + usual / slots } else { 0.0 },
            slots,
        }
    }

    /// The seconds that the attempt of `worker` at `slice` will still take.
    pub fn left(&self, slice: usize, worker: WorkerId, usual: f64, now: Duration) -> Option<f64> {
        let at = self.runs.iter().position(|it| (it.slice, it.worker) == (slice, worker))?;
        let (pace, slots) = (self.pace.unwrap_or(usual), self.slots as usize);
        if at < slots {
            return self.runs_at(now).nth(at).map(|(run, had)| run.left(had, pace));
        }
        let weight = self.runs[at].weight;
        let before: f64 = self.runs[slots..at].iter().map(|it| it.weight).sum();
        let (mut first_free, mut seconds, mut running) = (f64::INFINITY, 0.0, 0.0);
        for (run, had) in self.runs_at(now).take(slots) {
            first_free = first_free.min(run.left(had, pace));
            (seconds, running) = (seconds + had + run.left(had, pace), running + run.weight);
        }
        Some(first_free + (before / slots as f64 + weight) * seconds / running)
    }
}

impl Run {
    /// The slot time that it still needs, if it has `had` so much and its holder has this `pace`.
    fn left(&self, had: f64, pace: f64) -> f64 {
        let expected = self.projected.max(self.weight * pace);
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
