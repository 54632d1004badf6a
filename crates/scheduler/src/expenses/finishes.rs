//! When a stage's workers finished, what their slots did until then, and why the last was last.

use std::time::Duration;

use pivotwell_protocol::profile::{DiscardReason, Finishes, LastWorker, TailCause, TimeSpent};
use pivotwell_protocol::{Spent, StageId, TimeUse, WorkerId};

use super::{Effort, Expenses, StageExpenses};

/// Workers that end within this share of their stage's time have ended together.
const SHORTEST_TAIL: f32 = 0.05;
/// A cause is named only if it explains this share of the time from the median worker to the last.
const LEAST_EXPLAINED: f32 = 0.25;
/// The uses that a faster machine shortens.
const WORKING: [TimeUse; 3] = [TimeUse::Computing, TimeUse::Core, TimeUse::Disk];

/// The attempt that committed last in its stage, or an older one that this outran.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastAttempt {
    pub worker: WorkerId,
    pub slice: usize,
    pub started_at: Duration,
    pub rows: u64,
    pub spent: Spent,
    /// Why its slice had to run again.
    pub fault: Option<DiscardReason>,
}

/// By how many seconds something delayed the last worker.
struct Delay {
    seconds: f32,
    cause: TailCause,
    detail: String,
}

impl Expenses {
    /// `began` is when the query did, and `launched` when the stage was.
    pub(super) fn finishes(
        &self,
        id: StageId,
        began: Duration,
        launched: Duration,
    ) -> Option<Finishes> {
        let (stage, now) = (self.stages.get(&id)?, self.now());
        let workers = self.workers.iter().filter_map(|(&worker, it)| {
            let own = it.efforts.get(&id)?;
            Some((if own.running > 0 { now } else { own.ended }, worker, it.slots))
        });
        let mut workers: Vec<_> = workers.collect();
        workers.sort_unstable();
        let &(last, last_worker, _) = workers.last()?;
        let [half, most] =
            [50, 90].map(|share| workers[(workers.len() * share).div_ceil(100) - 1].0);
        let slots: u32 = workers.iter().map(|it| it.2).sum();
        let spent = stage.history.until(most, last);

        let tail = last.saturating_sub(half).as_secs_f32();
        let has_tail = tail > SHORTEST_TAIL * last.saturating_sub(launched).as_secs_f32();
        // In a stage that was cut short, the last commit may be long past.
        let attempt = stage.last.filter(|it| self.workers[&it.worker].efforts[&id].ended == last);
        let worker = attempt.map_or(last_worker, |it| it.worker);
        let last_worker = has_tail.then(|| {
            let Delay { cause, detail, .. } = self.delay(id, worker, attempt, slots, tail, last);
            LastWorker { name: self.workers[&worker].name.clone(), cause, detail }
        });
        let seconds = |at: Duration| at.saturating_sub(began).as_micros() as f64 / 1e6;
        Some(Finishes {
            workers: workers.len() as u32,
            launched: seconds(launched),
            half: seconds(half),
            most: seconds(most),
            last: seconds(last),
            spent: within(spent, most.saturating_sub(launched) * slots),
            last_worker,
        })
    }

    /// Compares the worker with the average one, and its last attempt with the average attempt.
    /// The largest difference is the cause.
    fn delay(
        &self,
        id: StageId,
        worker: WorkerId,
        attempt: Option<LastAttempt>,
        slots: u32,
        tail: f32,
        last: Duration,
    ) -> Delay {
        if let Some(reason) = attempt.and_then(|it| it.fault) {
            let detail = format!("it ran a slice again ({reason})");
            return Delay { seconds: tail, cause: TailCause::Fault, detail };
        }
        let (stage, worker) = (&self.stages[&id], &self.workers[&worker]);
        let Effort { rows, spent, .. } = worker.efforts[&id];
        let per_slot = 1.0 / worker.slots.max(1) as f32;
        let of_worker = stage.delays("it", rows as f32 * per_slot, spent.times(per_slot), slots);
        let of_attempt = attempt.into_iter().flat_map(|it| {
            // Sending is measured only for the worker, and may be why the attempt lacked a core.
            let (mut own, all) = (it.spent, spent[TimeUse::Core].max(f32::MIN_POSITIVE));
            own[TimeUse::Core] *= counted_once(spent)[TimeUse::Core] / all;
            stage.delays("its last attempt", it.rows as f32, own, stage.commits)
        });
        let late = Delay {
            seconds: LEAST_EXPLAINED * tail,
            cause: TailCause::Waiting,
            detail: match attempt {
                Some(it) => {
                    let before = last.saturating_sub(it.started_at);
                    format!("it was given its last slice only {before:.1?} before the end")
                }
                None => "it was still running".to_owned(),
            },
        };
        of_worker.chain(of_attempt).fold(late, |a, b| if b.seconds > a.seconds { b } else { a })
    }
}

impl StageExpenses {
    /// Of one of `parts` slots or attempts, among which the stage's work was divided.
    fn delays(
        &self,
        who: &'static str,
        rows: f32,
        spent: Spent,
        parts: u32,
    ) -> impl Iterator<Item = Delay> {
        let working = |spent: &Spent| WORKING.iter().map(|&it| spent[it]).sum::<f32>();
        let share = 1.0 / parts.max(1) as f32;
        let (mean, mean_rows) = (self.effort.spent.times(share), self.effort.rows as f32 * share);
        let (spent, mean) = (counted_once(spent), counted_once(mean));
        let expected = working(&mean) * rows / mean_rows.max(1.0);
        let time = |seconds: f32| Duration::try_from_secs_f32(seconds).unwrap_or_default();
        let more_work = Delay {
            seconds: expected - working(&mean),
            cause: TailCause::MoreWork,
            detail: format!("{who} had {:.1} times the average rows", rows / mean_rows.max(1.0)),
        };
        let [took, computed, usual] =
            [working(&spent), spent[TimeUse::Computing], expected].map(time);
        let slower = Delay {
            seconds: working(&spent) - expected,
            cause: TailCause::SlowerMachine,
            detail: format!(
                "{who} took {took:.1?}, {computed:.1?} of it computing, for rows that take {usual:.1?}"
            ),
        };
        let waits =
            spent.iter().filter(|it| !WORKING.contains(&it.0)).map(move |(purpose, own)| {
                let [took, usual] = [own, mean[purpose]].map(time);
                let words = purpose.in_words();
                let detail = format!("{who} spent {took:.1?} {words}, and the average {usual:.1?}");
                let is_work = purpose == TimeUse::Sending;
                let cause = if is_work { TailCause::MoreWork } else { TailCause::Waiting };
                Delay { seconds: own - mean[purpose], cause, detail }
            });
        [more_work, slower].into_iter().chain(waits)
    }
}

/// Where sending took the core from an attempt, both have counted that time.
fn counted_once(mut spent: Spent) -> Spent {
    spent[TimeUse::Core] -= spent[TimeUse::Core].min(spent[TimeUse::Sending]);
    spent
}

/// Makes `spent` add up to the `available` slot time.
pub(super) fn within(spent: Spent, available: Duration) -> TimeSpent {
    let mut spent = counted_once(spent);
    let (available, total) = (available.as_secs_f32(), spent.total());
    match total > available {
        true => spent = spent.times(available / total),
        false => spent[TimeUse::NoWork] += available - total,
    }
    let rounded = spent.iter().map(|(purpose, it)| (purpose, (f64::from(it) * 1e4).round() / 1e4));
    rounded.filter(|it| it.1 > 0.0).collect()
}
