//! Adds up what a query costs: by step, by worker, and by the reason for which work was discarded.
//!
//! Nothing is decided by it, and it is not journaled. A report costs one addition for each step of its
//! fragment. The memory grows with the query's stages and workers, its running attempts and the outputs
//! that are waiting to be computed again, and never with the attempts that have ended.

mod breakdown;
mod finishes;
mod history;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{
    AttemptId, AttemptUsage, Bytes, Costs, Hello, Rows, Size, Spent, StageId, StepUsage, TimeUse,
    TrafficUsage, Usage, WorkerId,
};

use self::finishes::LastAttempt;
use self::history::History;
use crate::ledger::Attempt;
use crate::trace::MAX_STAGES;

/// All stages after the first [`MAX_STAGES`] are counted as this one, with no steps. No plan
/// has so many, and relays and copiers have higher ids.
const LATER_STAGES: StageId = StageId(u32::MAX / 8);
const MAX_AWAITED: usize = 1 << 14;
const MAX_HOT_KEYS: usize = 32;
/// A worker with anything to report does so at least this often.
const LONGEST_REPORT: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, Default)]
pub struct Expenses {
    /// All but the idle time, which is `slot_time` less `busy`.
    costs: Costs,
    /// The part of the processor time that earlier owners of the query counted.
    inherited_cpu: Duration,
    slot_time: Duration,
    busy: Duration,
    /// For how long the query has been [`Activity::Working`].
    working: Duration,
    /// The last step: its time, the cluster's slots, and what the query did after it.
    last_step: Option<(Duration, u32, Activity)>,
    stages: BTreeMap<StageId, StageExpenses>,
    /// The stages that have an attempt running.
    open_stages: BTreeSet<StageId>,
    workers: BTreeMap<WorkerId, WorkerExpenses>,
    /// Of each worker that joined during the query: `working` at that moment.
    joined: BTreeMap<WorkerId, Duration>,
    undecided: BTreeMap<AttemptId, Undecided>,
    /// The dismissed attempts whose last report has yet to come.
    awaited: BTreeMap<AttemptId, DiscardReason>,
    /// Why each holder's outputs were last called lost.
    blamed: BTreeMap<WorkerId, DiscardReason>,
    /// The slices that had committed and are to run again.
    recomputing: BTreeMap<(StageId, usize), DiscardReason>,
    /// The slices that have lost an attempt to a fault, and have yet to commit.
    retried: BTreeMap<(StageId, usize), DiscardReason>,
    discarded: BTreeMap<DiscardReason, Discarded>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Activity {
    Working,
    Queued,
    WaitingForClient,
}

#[derive(Clone, Debug, Default)]
struct StageExpenses {
    steps: Vec<StepUsage>,
    /// The committed outputs that stand, and the processor time of their first attempts.
    outputs: u64,
    outputs_cpu: Duration,
    effort: Effort,
    commits: u32,
    history: History,
    last: Option<LastAttempt>,
    hot_keys: BTreeMap<String, Rows>,
}

/// The time that attempts took, and the rows that the committed ones among them handled.
#[derive(Clone, Copy, Debug, Default)]
struct Effort {
    time: Duration,
    rows: u64,
    spent: Spent,
    running: u32,
    /// When the latest of them ended.
    ended: Duration,
}

#[derive(Clone, Debug, Default)]
struct WorkerExpenses {
    name: String,
    slots: u32,
    /// The query's `working` time when the worker left.
    left: Option<Duration>,
    attempts: u64,
    cpu: Duration,
    busy: Duration,
    memory_peak: Bytes,
    traffic: TrafficUsage,
    reported_at: Duration,
    efforts: BTreeMap<StageId, Effort>,
}

/// An attempt that may still commit.
#[derive(Clone, Debug)]
struct Undecided {
    attempt: Attempt,
    cpu: Duration,
    scanned: Bytes,
    spent: Spent,
    reported_at: Duration,
    last_report: AttemptUsage,
}

#[derive(Clone, Copy, Debug, Default)]
struct Discarded {
    attempts: u64,
    outputs: u64,
    cpu: Duration,
}

impl Expenses {
    pub fn costs(&self) -> Costs {
        Costs { idle: self.costs.idle + self.slot_time.saturating_sub(self.busy), ..self.costs }
    }

    /// The share of its slot time in which it has computed.
    pub fn computing_share(&self) -> f64 {
        let cpu = self.costs.cpu.saturating_sub(self.inherited_cpu);
        if self.busy > cpu { cpu.div_duration_f64(self.busy) } else { 1.0 }
    }

    /// Goes on from what the query's earlier owners had recorded.
    pub fn inherit(&mut self, costs: Costs) {
        (self.costs, self.inherited_cpu) = (costs, costs.cpu);
    }

    /// Counts the time since the last step. Until the next one, the query does `activity`.
    pub fn pass_time(&mut self, now: Duration, slots: u32, activity: Activity) {
        let Some((before, slots, was)) = self.last_step.replace((now, slots, activity)) else {
            return;
        };
        let passed = now.saturating_sub(before);
        match was {
            Activity::Working => {
                self.working += passed;
                self.slot_time += passed * slots;
            }
            Activity::Queued => self.costs.queued += passed,
            Activity::WaitingForClient => {}
        }
    }

    pub fn worker_joined(&mut self, worker: WorkerId) {
        self.joined.insert(worker, self.working);
    }

    /// The outputs of `holder` that have to be computed again from now on are put down to `reason`.
    pub fn blame(&mut self, holder: WorkerId, reason: DiscardReason) {
        self.blamed.insert(holder, reason);
        if let Some(worker) =
            self.workers.get_mut(&holder).filter(|_| reason == DiscardReason::WorkerLeft)
        {
            worker.left = Some(self.working);
        }
    }

    pub fn began(&mut self, id: AttemptId, attempt: Attempt, on: &Hello) {
        let new =
            || WorkerExpenses { name: on.name.clone(), slots: on.slots, ..Default::default() };
        self.workers.entry(attempt.worker).or_insert_with(new).attempts += 1;
        let stage = match self.stages.len() < MAX_STAGES {
            true => attempt.stage,
            false => self.counted_as(attempt.stage),
        };
        self.stages.entry(stage).or_default().history.begin(attempt.started_at);
        self.open_stages.insert(stage);
        self.change_efforts(&attempt, |effort| effort.running += 1);
        let ((cpu, scanned, spent, last_report), reported_at) =
            (Default::default(), attempt.started_at);
        self.undecided
            .insert(id, Undecided { attempt, cpu, scanned, spent, reported_at, last_report });
    }

    pub fn used(&mut self, now: Duration, worker: WorkerId, usage: Usage) {
        let Usage { attempts, traffic, memory_peak } = usage;
        let (mut cpu, mut busy) = (traffic.cpu, Duration::ZERO);
        let mut by_stage = BTreeMap::<_, f32>::new();
        for (id, stage, usage) in attempts {
            busy += usage.busy;
            *by_stage.entry(stage).or_default() += self.count_slot_time(now, id, &usage);
            cpu += self.used_by_attempt(id, stage, usage);
        }
        self.busy += busy;
        self.costs.cpu += cpu;
        self.costs.detours += traffic.detours;
        self.costs.memory_peak = self.costs.memory_peak.max(memory_peak);
        if let Some(own) = self.workers.get_mut(&worker) {
            own.cpu += cpu;
            own.busy += busy;
            own.memory_peak = own.memory_peak.max(memory_peak);
            own.traffic += traffic;
            let since = std::mem::replace(&mut own.reported_at, now);
            let (since, all) =
                (since.max(now.saturating_sub(LONGEST_REPORT)), by_stage.values().sum::<f32>());
            for id in &self.open_stages {
                let Some((effort, stage)) = own.efforts.get_mut(id).zip(self.stages.get_mut(id))
                else {
                    continue;
                };
                let mut beside = Spent::of(TimeUse::Sending, traffic.cpu);
                effort.spent += beside;
                stage.effort.spent += beside;
                beside[TimeUse::OtherStages] = all - by_stage.get(id).unwrap_or(&0.0);
                if beside.total() > 0.0 {
                    stage.history.add(since, now, beside);
                }
            }
        }
    }

    /// Returns the seconds of slot time in the report.
    fn count_slot_time(&mut self, now: Duration, id: AttemptId, usage: &AttemptUsage) -> f32 {
        let mut spent = usage.spent;
        spent += Spent::of(TimeUse::Computing, usage.steps.iter().map(|step| step.cpu).sum());
        if let Some(undecided) = self.undecided.get_mut(&id) {
            undecided.spent += spent;
            let (attempt, since) =
                (undecided.attempt, std::mem::replace(&mut undecided.reported_at, now));
            self.change_efforts(&attempt, |effort| effort.spent += spent);
            let stage = self.stages.entry(self.counted_as(attempt.stage));
            stage.and_modify(|it| it.history.add(since, now, spent));
        }
        spent.total()
    }

    /// Returns the processor time in the report.
    fn used_by_attempt(&mut self, id: AttemptId, stage: StageId, usage: AttemptUsage) -> Duration {
        if self.awaited.get(&id) != Some(&DiscardReason::Outrun) {
            self.costs.bytes_scanned += usage.scanned;
        }
        if let Some(StageExpenses { steps, .. }) = self.stages.get_mut(&stage) {
            steps.resize(steps.len().max(usage.steps.len()), StepUsage::default());
            for (sum, step) in steps.iter_mut().zip(&usage.steps) {
                sum.time += step.time;
                sum.cpu += step.cpu;
                sum.spilled += step.spilled;
                sum.memory_peak = sum.memory_peak.max(step.memory_peak);
            }
        }
        let cpu = usage.steps.iter().map(|step| step.cpu).sum();
        if let Some(undecided) = self.undecided.get_mut(&id) {
            undecided.scanned += usage.scanned;
            let restarted = usage.restarted.min(undecided.cpu + cpu);
            (undecided.cpu, undecided.last_report) = (undecided.cpu + cpu - restarted, usage);
            if !restarted.is_zero() {
                self.discard(
                    DiscardReason::OutOfMemory,
                    Discarded { cpu: restarted, ..Default::default() },
                );
            }
        } else if let Some(&reason) = self.awaited.get(&id) {
            self.discard(reason, Discarded { cpu, ..Default::default() });
        }
        cpu
    }

    /// The worker will say no more of this attempt.
    pub fn reported(&mut self, id: AttemptId) {
        self.awaited.remove(&id);
    }

    /// `scanned` is how many rows its scan put to its filters.
    pub fn committed(&mut self, now: Duration, id: AttemptId, scanned: Rows) {
        let Some(Undecided { attempt, cpu, spent, last_report, .. }) = self.undecided.remove(&id)
        else {
            return;
        };
        let yielded: Size = last_report.steps.iter().map(|step| step.output).sum();
        let (rows, Attempt { worker, slice, started_at, .. }) =
            (1 + scanned.0 + yielded.rows.0, attempt);
        self.count_end(now, &attempt);
        self.count_effort(now, &attempt, rows);
        let repeated = self.recomputing.remove(&(attempt.stage, slice));
        let fault = self.retried.remove(&(attempt.stage, slice)).or(repeated);
        let stage = self.stages.entry(self.counted_as(attempt.stage)).or_default();
        stage.outputs += 1;
        stage.commits += 1;
        stage.last = Some(LastAttempt { worker, slice, started_at, rows, spent, fault });
        if let Some(reason) = repeated {
            return self.discard(reason, Discarded { cpu, ..Default::default() });
        }
        stage.outputs_cpu += cpu;
        stage
            .steps
            .iter_mut()
            .zip(last_report.steps)
            .for_each(|(sum, step)| sum.output += step.output);
        last_report.hot_keys.into_iter().for_each(|(key, rows)| stage.count_hot_key(key, rows));
    }

    /// Has no effect on an attempt that has committed, or has been dismissed before.
    pub fn dismissed(&mut self, now: Duration, id: AttemptId, reason: DiscardReason) {
        use DiscardReason::{Displaced, Outrun, Pivot, QueryEnded, WorkerSilent, WorkerSlow};
        let Some(Undecided { attempt, cpu, scanned, spent, .. }) = self.undecided.remove(&id)
        else {
            return;
        };
        self.count_end(now, &attempt);
        // The winner of the race has scanned the same bytes, and they count once.
        if reason == Outrun {
            self.costs.bytes_scanned.0 = self.costs.bytes_scanned.0.saturating_sub(scanned.0);
            // The stage has waited for the attempt that was raced, more than for the winner.
            let Attempt { stage, slice, worker, started_at } = attempt;
            if let Some(last) = self.stages.get_mut(&stage).and_then(|it| it.last.as_mut())
                && last.slice == slice
                && started_at < last.started_at
            {
                *last = LastAttempt { worker, started_at, spent, ..*last };
            }
        } else if !matches!(reason, Pivot | QueryEnded | Displaced | DiscardReason::Parked) {
            self.retried.insert((attempt.stage, attempt.slice), reason);
            if self.retried.len() > MAX_AWAITED {
                self.retried.pop_first();
            }
        }
        self.discard(reason, Discarded { attempts: 1, outputs: 0, cpu });
        // The slowest workers may never commit anything.
        if matches!(reason, Outrun | WorkerSilent | WorkerSlow) {
            self.count_effort(now, &attempt, 0);
        }
        self.awaited.insert(id, reason);
        if self.awaited.len() > MAX_AWAITED {
            self.awaited.pop_first();
        }
    }

    /// A committed slice, whose output was with `holder`, is to run again. It is the new attempt whose
    /// time counts as discarded, so no time need be kept for each output.
    pub fn recompute(&mut self, stage: StageId, slice: usize, holder: WorkerId) {
        let reason = self.blamed.get(&holder).copied().unwrap_or(DiscardReason::Takeover);
        self.recomputing.insert((stage, slice), reason);
        self.stages
            .entry(self.counted_as(stage))
            .and_modify(|it| it.outputs = it.outputs.saturating_sub(1));
        self.discard(reason, Discarded { outputs: 1, ..Default::default() });
    }

    /// All that the `chosen` stages have committed is given up.
    pub fn discard_stages(&mut self, reason: DiscardReason, chosen: impl Fn(StageId) -> bool) {
        self.recomputing.retain(|&(stage, _), _| !chosen(stage));
        let mut all = Discarded::default();
        for (_, stage) in self.stages.iter_mut().filter(|(id, _)| chosen(**id)) {
            all.outputs += std::mem::take(&mut stage.outputs);
            all.cpu += std::mem::take(&mut stage.outputs_cpu);
        }
        if all.outputs > 0 || !all.cpu.is_zero() {
            self.discard(reason, all);
        }
    }

    pub fn close(&mut self, now: Duration) {
        self.pass_time(now, 0, Activity::WaitingForClient);
        while let Some((&id, _)) = self.undecided.first_key_value() {
            self.dismissed(now, id, DiscardReason::QueryEnded);
        }
        (self.awaited, self.blamed, self.recomputing, self.retried) = Default::default();
    }

    fn counted_as(&self, stage: StageId) -> StageId {
        if self.stages.contains_key(&stage) { stage } else { LATER_STAGES }
    }

    fn now(&self) -> Duration {
        self.last_step.map_or(Duration::ZERO, |step| step.0)
    }

    fn count_end(&mut self, now: Duration, attempt: &Attempt) {
        self.change_efforts(attempt, |it| (it.running, it.ended) = (it.running - 1, now));
        let stage = self.counted_as(attempt.stage);
        if self.stages[&stage].effort.running == 0 {
            self.open_stages.remove(&stage);
        }
    }

    fn count_effort(&mut self, now: Duration, attempt: &Attempt, rows: u64) {
        self.change_efforts(attempt, |effort| {
            effort.time += now.saturating_sub(attempt.started_at);
            effort.rows += rows;
        });
    }

    /// Those of the attempt's stage: on its worker, and on all.
    fn change_efforts(&mut self, attempt: &Attempt, change: impl Fn(&mut Effort)) {
        let stage = self.counted_as(attempt.stage);
        let of_worker =
            self.workers.get_mut(&attempt.worker).map(|it| it.efforts.entry(stage).or_default());
        let of_all = &mut self.stages.entry(stage).or_default().effort;
        of_worker.into_iter().chain([of_all]).for_each(change);
    }

    fn discard(&mut self, reason: DiscardReason, more: Discarded) {
        let sum = self.discarded.entry(reason).or_default();
        sum.attempts += more.attempts;
        sum.outputs += more.outputs;
        sum.cpu += more.cpu;
        self.costs.outputs_discarded += more.outputs;
        self.costs.cpu_discarded += more.cpu;
    }
}

impl StageExpenses {
    /// When there are too many keys the rarest is forgotten, so a count is never too high.
    fn count_hot_key(&mut self, key: String, rows: Rows) {
        *self.hot_keys.entry(key).or_default() += rows;
        if self.hot_keys.len() > MAX_HOT_KEYS
            && let Some(rarest) = self.hot_keys.iter().min_by_key(|it| it.1).map(|it| it.0.clone())
        {
            self.hot_keys.remove(&rarest);
        }
    }
}
