//! Puts a query's expenses into words, when somebody looks.

use std::cmp::Reverse;
use std::time::Duration;

use pivotwell_planner::Planner;
use pivotwell_protocol::profile::{
    Breakdown, Discards, StageCosts, StageSpan, StepCosts, WorkerCosts,
};
use pivotwell_protocol::{Rows, Spent, StageId, StepUsage, TimeUse};

use super::finishes::within;
use super::{Expenses, StageExpenses};
use crate::ledger::is_copier;

/// Of more steps than this, the cheapest are shown as one.
const MAX_STEPS: usize = 500;
/// A key is named if it has so many of a stage's rows, and one in so many.
const FEWEST_HOT_ROWS: Rows = Rows(1000);
const HOT_SHARE_DIVISOR: u64 = 20;
const MOST_KEYS_NAMED: usize = 3;

impl Expenses {
    pub fn hottest_key(&self, planner: &Planner, stage: StageId) -> Option<String> {
        self.stages.get(&stage)?.name_hot_keys(planner, stage).into_iter().next()
    }

    /// `stages` are those of the timeline, each with the time of its longest attempt. Their times
    /// count from `began`.
    pub fn breakdown<'a>(
        &self,
        planner: &Planner,
        began: Duration,
        stages: impl Iterator<Item = (&'a StageSpan, Duration)>,
    ) -> Breakdown {
        let stages = stages.filter_map(|(span, longest)| {
            let own = self.stages.get(&span.id)?;
            Some(StageCosts {
                id: span.id,
                title: span.title.clone(),
                seconds: span.ended - span.launched,
                cpu_seconds: own.steps.iter().map(|step| step.cpu).sum::<Duration>().as_secs_f64(),
                attempts: span.attempts,
                longest_attempt_seconds: longest.as_secs_f64(),
                hot_keys: own.name_hot_keys(planner, span.id),
                finishes: self.finishes(
                    span.id,
                    began,
                    began + Duration::from_secs_f64(span.launched),
                ),
            })
        });
        let discards = self.discarded.iter().map(|(&reason, it)| Discards {
            reason,
            attempts: it.attempts,
            outputs: it.outputs,
            cpu_seconds: it.cpu.as_secs_f64(),
        });
        Breakdown {
            stages: stages.collect(),
            steps: self.steps(planner),
            workers: self.workers(),
            discards: discards.collect(),
        }
    }

    fn steps(&self, planner: &Planner) -> Vec<StepCosts> {
        let mut steps: Vec<(StageId, usize, String, &StepUsage)> = Vec::new();
        let (copiers, stages): (Vec<_>, Vec<_>) =
            self.stages.iter().partition(|it| is_copier(*it.0));
        for (&id, stage) in stages {
            let titled = planner.describe_steps(id).into_iter().zip(&stage.steps).enumerate();
            let ran = titled.filter(|(_, (_, step))| !step.time.is_zero());
            steps.extend(ran.filter_map(|(at, (title, step))| Some((id, at, title?, step))));
        }
        steps.sort_by_key(|step| Reverse(step.3.time));
        steps.truncate(MAX_STEPS);
        steps.sort_by_key(|step| (step.0, step.1));

        let shown: Duration = steps.iter().map(|step| step.3.cpu).sum();
        let traffic: Duration = self.workers.values().map(|it| it.traffic.cpu).sum();
        let copying: Duration =
            copiers.iter().flat_map(|it| &it.1.steps).map(|step| step.cpu).sum();
        let rest = self.costs.cpu.saturating_sub(shown + traffic + copying + self.inherited_cpu);
        let unstaged = [
            ("Send rows between nodes", traffic),
            ("Copy rows that cannot be computed again", copying),
            ("Other steps", rest),
            ("Work before the takeover", self.inherited_cpu),
        ];
        let unstaged =
            unstaged.into_iter().filter(|it| !it.1.is_zero()).map(|(title, cpu)| StepCosts {
                title: title.into(),
                seconds: cpu.as_secs_f64(),
                cpu_seconds: cpu.as_secs_f64(),
                ..StepCosts::default()
            });
        let staged = steps.into_iter().map(|(stage, at, title, step)| {
            let is_start = at + 1 == self.stages[&stage].steps.len();
            StepCosts {
                stage: Some(stage),
                title,
                seconds: step.time.as_secs_f64(),
                cpu_seconds: step.cpu.as_secs_f64(),
                rows: (!is_start).then_some(step.output.rows),
                bytes: (!is_start).then_some(step.output.bytes),
                memory_peak: step.memory_peak,
                spilled: step.spilled,
            }
        });
        staged.chain(unstaged).collect()
    }

    pub(super) fn workers(&self) -> Vec<WorkerCosts> {
        let workers = self.workers.iter().map(|(id, it)| {
            let expected = it.efforts.iter().map(|(stage, own)| {
                let all = self.stages[stage].effort;
                all.time.as_secs_f64() * own.rows as f64 / all.rows.max(1) as f64
            });
            let joined = self.joined.get(id).copied().unwrap_or_default();
            let present = it.left.unwrap_or(self.working).saturating_sub(joined);
            let mut spent = Spent::default();
            it.efforts.values().for_each(|effort| spent += effort.spent);
            // Each of the stages that ran meanwhile has counted it.
            spent[TimeUse::Sending] = it.traffic.cpu.as_secs_f32();
            WorkerCosts {
                name: it.name.clone(),
                attempts: it.attempts,
                attempt_seconds: it
                    .efforts
                    .values()
                    .map(|it| it.time)
                    .sum::<Duration>()
                    .as_secs_f64(),
                expected_seconds: expected.fold(0.0, |sum, seconds| sum + seconds),
                cpu_seconds: it.cpu.as_secs_f64(),
                idle_seconds: (present * it.slots).saturating_sub(it.busy).as_secs_f64(),
                memory_peak: it.memory_peak,
                bytes_sent: it.traffic.sent,
                bytes_received: it.traffic.received,
                peers: it.traffic.peers,
                detours: it.traffic.detours,
                files: it.traffic.files,
                spent: within(spent, present * it.slots),
            }
        });
        let mut workers: Vec<_> = workers.collect();
        let excess = |it: &WorkerCosts| it.attempt_seconds - it.expected_seconds;
        workers.sort_by(|a, b| excess(b).total_cmp(&excess(a)));
        workers
    }
}

impl StageExpenses {
    fn name_hot_keys(&self, planner: &Planner, id: StageId) -> Vec<String> {
        let (Some(columns), [.., sink, _start]) =
            (planner.describe_output_key(id), &self.steps[..])
        else {
            return Vec::new();
        };
        let all = sink.output.rows.0.max(1);
        let least = FEWEST_HOT_ROWS.max(Rows(all / HOT_SHARE_DIVISOR));
        let mut hot: Vec<_> = self.hot_keys.iter().filter(|(_, rows)| **rows >= least).collect();
        hot.sort_by_key(|(_, rows)| Reverse(**rows));
        let name = |(key, rows): (_, &Rows)| {
            format!("{columns} = {key} ({:.0}%)", 100.0 * rows.0 as f64 / all as f64)
        };
        hot.into_iter().take(MOST_KEYS_NAMED).map(name).collect()
    }
}
