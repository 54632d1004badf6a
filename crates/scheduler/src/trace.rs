//! What a query remembers for its [`Profile`]. Nothing is decided by it.
//!
//! It grows with the query's stages, workers and running attempts, and never with the attempts that
//! have ended: of those it keeps an even sample, another of the failures, and each stage's slowest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::{Planner, Stage, Versions};
use pivotwell_protocol::profile::{
    AttemptOutcome, AttemptSpan, Breakdown, Fault, Profile, Progress, StageSpan, Timeline,
};
use pivotwell_protocol::{AttemptId, PlanVersion, StageId, WorkerId};

use crate::expenses::Expenses;
use crate::ledger::Attempt;

const MAX_SAMPLED: usize = 512;
const MAX_FAULTS: usize = 64;
pub(crate) const MAX_STAGES: usize = 200;

#[derive(Clone, Debug, Default)]
pub struct Trace {
    /// When the planner was first consulted.
    began: Option<Duration>,
    pub(crate) versions: Arc<Versions>,
    stages: BTreeMap<StageId, StageTrace>,
    names: BTreeMap<WorkerId, String>,
    running: BTreeMap<AttemptId, Attempt>,
    ended: Sample,
    failed: Sample,
    faults: Vec<(Duration, Option<WorkerId>, String)>,
    faults_in_all: u64,
    pub(crate) expenses: Expenses,
}

#[derive(Clone, Debug, Default)]
struct StageTrace {
    version: PlanVersion,
    launched: Duration,
    ended: Duration,
    slices: u64,
    /// Recomputations too.
    commits: u64,
    attempts: u64,
    slowest: Option<Span>,
}

#[derive(Clone, Copy, Debug)]
struct Span {
    id: AttemptId,
    attempt: Attempt,
    ended: Duration,
    outcome: AttemptOutcome,
}

/// Every `2^halvings`-th of all that it has been offered.
#[derive(Clone, Debug, Default)]
struct Sample {
    spans: Vec<Span>,
    offered: u64,
    halvings: u32,
}

impl Sample {
    fn offer(&mut self, span: Span) {
        if self.offered.trailing_zeros() >= self.halvings {
            if self.spans.len() == MAX_SAMPLED {
                self.spans = self.spans.iter().copied().step_by(2).collect();
                self.halvings += 1;
            }
            self.spans.push(span);
        }
        self.offered += 1;
    }
}

impl Span {
    fn length(&self) -> Duration {
        self.ended.saturating_sub(self.attempt.started_at)
    }
}

impl Trace {
    /// To be called before each call of the planner.
    pub(crate) fn begin(&mut self, now: Duration, planner: &Planner) {
        if self.began.is_none() {
            self.began = Some(now);
            Arc::make_mut(&mut self.versions).observe(planner, &[]);
        }
    }

    pub(crate) fn launched(&mut self, now: Duration, stage: &Stage) {
        if self.stages.len() < MAX_STAGES {
            let (version, slices) = (stage.version, stage.slices.len() as u64);
            let trace =
                StageTrace { version, launched: now, ended: now, slices, ..Default::default() };
            self.stages.insert(stage.id, trace);
        }
    }

    pub(crate) fn add_slices(&mut self, stage: StageId, count: usize) {
        self.stages.entry(stage).and_modify(|it| it.slices += count as u64);
    }

    /// What was replayed is shown at the start.
    pub(crate) fn taken_over(&mut self, now: Duration) {
        self.began = self.began.map(|_| now);
        self.fault(now, None, "taken over from an earlier coordinator");
    }

    pub(crate) fn began(&mut self, id: AttemptId, attempt: Attempt, worker: &str) {
        self.names.entry(attempt.worker).or_insert_with(|| worker.to_owned());
        self.running.insert(id, attempt);
        self.stages.entry(attempt.stage).and_modify(|stage| stage.attempts += 1);
    }

    /// Only the first word of an attempt's end counts.
    pub(crate) fn ended(&mut self, now: Duration, id: AttemptId, outcome: AttemptOutcome) {
        let Some(attempt) = self.running.remove(&id) else { return };
        let span = Span { id, attempt, ended: now, outcome };
        match outcome {
            AttemptOutcome::Failed => self.failed.offer(span),
            _ => self.ended.offer(span),
        }
        if let Some(stage) = self.stages.get_mut(&attempt.stage) {
            stage.ended = now;
            stage.commits += u64::from(outcome == AttemptOutcome::Committed);
            if stage.slowest.is_none_or(|slowest| slowest.length() < span.length()) {
                stage.slowest = Some(span);
            }
        }
    }

    /// The trouble of a worker that never worked for the query is none of its own.
    pub(crate) fn fault(&mut self, now: Duration, worker: Option<WorkerId>, what: impl ToString) {
        if worker.is_none_or(|worker| self.names.contains_key(&worker)) {
            self.faults_in_all += 1;
            if self.faults.len() < MAX_FAULTS {
                self.faults.push((now, worker, what.to_string()));
            }
        }
    }

    /// The query is over, so whatever still runs is needless.
    pub(crate) fn close(&mut self, now: Duration) {
        self.expenses.close(now);
        while let Some((&id, _)) = self.running.first_key_value() {
            self.ended(now, id, AttemptOutcome::Dismissed);
        }
    }

    pub fn has_faults(&self) -> bool {
        self.faults_in_all > 0
    }

    pub fn age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.began.unwrap_or(now))
    }

    fn seconds(&self, at: Duration) -> f64 {
        self.age(at).as_micros() as f64 / 1e6
    }

    fn stage_spans(&self, planner: &Planner) -> Vec<StageSpan> {
        let stages = self.stages.iter().map(|(&id, stage)| {
            let StageTrace { version, slices, commits, attempts, .. } = *stage;
            let progress = Progress { slices_done: commits.min(slices), slices_known: slices };
            let (launched, ended) = (self.seconds(stage.launched), self.seconds(stage.ended));
            let title = planner.describe_stage(id);
            StageSpan { id, version, title, launched, ended, progress, attempts }
        });
        stages.collect()
    }

    pub fn breakdown(&self, planner: &Planner) -> Breakdown {
        let longest =
            self.stages.values().map(|it| it.slowest.map_or(Duration::ZERO, |it| it.length()));
        let spans = self.stage_spans(planner);
        self.expenses.breakdown(planner, self.began.unwrap_or_default(), spans.iter().zip(longest))
    }

    /// `None` if the query never started.
    pub fn profile(&self, planner: &Planner, now: Duration) -> Option<Profile> {
        self.began?;
        let seconds = |at| self.seconds(at);
        let attempts = self.spans(now).map(|Span { attempt, ended, outcome, .. }| AttemptSpan {
            stage: attempt.stage,
            slice: attempt.slice,
            worker: self.names.get(&attempt.worker).cloned().unwrap_or_default(),
            began: seconds(attempt.started_at),
            ended: seconds(ended),
            outcome,
        });
        let faults = self.faults.iter().map(|(at, worker, what)| Fault {
            at: seconds(*at),
            worker: worker.and_then(|worker| self.names.get(&worker)).cloned(),
            what: what.clone(),
        });
        let timeline = Timeline {
            seconds: seconds(now),
            stages: self.stage_spans(planner),
            attempts: attempts.collect(),
            attempts_in_all: self.ended.offered + self.failed.offered + self.running.len() as u64,
            faults: faults.collect(),
            faults_in_all: self.faults_in_all,
        };
        let plans = self.versions.graphs(planner);
        Some(Profile {
            progress: planner.slices(),
            plans,
            timeline,
            breakdown: self.breakdown(planner),
        })
    }

    /// In the order in which they began.
    fn spans(&self, now: Duration) -> impl Iterator<Item = Span> {
        let step = self.running.len().div_ceil(MAX_SAMPLED).max(1);
        let running = self.running.iter().step_by(step).map(|(&id, &attempt)| Span {
            id,
            attempt,
            ended: now,
            outcome: AttemptOutcome::Running,
        });
        let slowest = self.stages.values().filter_map(|stage| stage.slowest);
        let sampled = self.ended.spans.iter().chain(&self.failed.spans).copied();
        let all = sampled.chain(slowest).chain(running).map(|span| (span.id, span));
        all.collect::<BTreeMap<_, _>>().into_values()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_attempts_leave_an_even_sample_and_every_rare_failure() {
        let mut trace = Trace::default();
        for number in 0..1_000_000 {
            let (id, at) = (AttemptId(number), Duration::from_millis(number.into()));
            let worker = WorkerId(number % 1000);
            trace.began(id, Attempt { stage: StageId(0), slice: 0, worker, started_at: at }, "w");
            let failed = number % 100_000 == 7;
            let outcome = if failed { AttemptOutcome::Failed } else { AttemptOutcome::Committed };
            trace.ended(at, id, outcome);
        }
        let spans: Vec<_> = trace.spans(Duration::ZERO).collect();
        assert!(spans.len() <= MAX_SAMPLED + 10 && trace.running.is_empty());
        assert_eq!(spans.iter().filter(|it| it.outcome == AttemptOutcome::Failed).count(), 10);
        assert!(spans.windows(2).all(|pair| pair[1].id.0 - pair[0].id.0 < 4000));
    }
}
