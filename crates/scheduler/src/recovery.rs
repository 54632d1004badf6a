//! What a query does when attempts fail, workers vanish or links break.
//!
//! A second attempt is harmless, so nothing waits for a verdict on a worker. Its attempts are made
//! again elsewhere at once, and its outputs are recomputed when a waiting slice needs them, by the
//! fragment that they were committed under.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::Planner;
use pivotwell_protocol::picture::AttemptOutcome;
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Error, ExchangeId, Failure, Join, JoinId, Order, SqlState, StageId,
    Step, Task, WorkerId,
};

use crate::journal::Entry;
use crate::ledger::{Attempt, OutputEntry, Slice};
use crate::release::Releases;
use crate::run::{Context, Run};
use crate::takeover::NOBODY;
use crate::workers::Liveness;

/// A slice that has failed this often fails its query.
const MAX_FAILURES: u32 = 12;
const MAX_STARTS: u32 = 8;
const SLOW_FACTOR: u32 = 4;
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

/// Workers that look healthy to the coordinator, but have failed this query.
#[derive(Debug, Default)]
pub struct Suspicions {
    /// A reader, and a holder that it could not read from. A worker's own trouble names it twice.
    broken: BTreeSet<(WorkerId, WorkerId)>,
    /// Few workers that between them touch every broken link. The query does without them.
    pub shunned: BTreeSet<WorkerId>,
    /// Workers that were overtaken by far, and until when they are given no more of the query.
    slow: BTreeMap<WorkerId, Duration>,
}

impl Suspicions {
    pub fn shunning(workers: impl Iterator<Item = WorkerId>) -> Self {
        let mut suspicions = Self::default();
        workers.for_each(|worker| suspicions.add(worker, worker));
        suspicions
    }

    /// The workers that it shuns for their links to others.
    pub fn cut_off(&self) -> impl Iterator<Item = WorkerId> {
        self.shunned.iter().copied().filter(|&worker| !self.broken.contains(&(worker, worker)))
    }

    pub fn favours(&self, worker: WorkerId, now: Duration) -> bool {
        !self.shunned.contains(&worker) && self.slow.get(&worker).is_none_or(|&until| until <= now)
    }

    /// Two attempts had the same slice, so their times compare the workers and nothing else.
    pub fn compare(&mut self, winner: &Attempt, loser: &Attempt, now: Duration) {
        let (won_in, lost_in) = (now - winner.started_at, now - loser.started_at);
        if lost_in > won_in * SLOW_FACTOR {
            self.slow.insert(loser.worker, now + lost_in * SLOW_FACTOR.pow(2));
        }
    }

    /// When every worker has failed, the trouble was not theirs, and all are tried again in turn.
    fn forgive_all_but(&mut self, worker: WorkerId) {
        self.broken.retain(|(reader, holder)| reader != holder);
        self.add(worker, worker);
    }

    fn add(&mut self, reader: WorkerId, holder: WorkerId) {
        self.broken.insert((reader, holder));
        self.shunned =
            self.broken.iter().filter(|link| link.0 == link.1).map(|link| link.0).collect();
        loop {
            let mut blame = BTreeMap::<WorkerId, u32>::new();
            for (reader, holder) in self
                .broken
                .iter()
                .filter(|link| !self.shunned.contains(&link.0) && !self.shunned.contains(&link.1))
            {
                *blame.entry(*reader).or_default() += 2;
                *blame.entry(*holder).or_default() += 3;
            }
            let Some((worst, _)) = blame.into_iter().max_by_key(|entry| entry.1) else { return };
            self.shunned.insert(worst);
        }
    }
}

impl Run {
    pub fn failed(&mut self, cx: &mut Context<'_>, id: AttemptId, failure: Failure) {
        let Some(attempt) = self.abandon(cx, id) else { return };
        self.trace.fault(cx.now, Some(attempt.worker), &failure);
        let error = match failure {
            Failure::Query(error) => return self.fail(error),
            Failure::Fatal(_) => return self.poison.suspect(&attempt),
            Failure::Refused { join, needed, available } => {
                if self.ledger.slice(attempt.stage, attempt.slice).places.is_none() {
                    self.enter(cx, &Entry::Refused { join, needed, available });
                } else if let Some(stage) = self.ledger.stages.get_mut(&attempt.stage) {
                    stage.refused.insert(join);
                }
                Error::new(SqlState::OUT_OF_MEMORY, failure.to_string())
                    .with_hint("Run fewer queries at once, or raise --worker-memory.")
            }
            Failure::Unreadable { exchange, ref holder, .. } => {
                self.unreadable(cx, attempt.worker, exchange, holder);
                Error::new(SqlState::IO_ERROR, failure.to_string())
                    .with_hint("Check the network between the nodes, and their disks.")
            }
            Failure::Worker(error) => {
                self.suspicions.add(attempt.worker, attempt.worker);
                if self.trusted(cx).next().is_none() {
                    // Waiting makes no room for a table, so each worker is tried only once.
                    if error.state == SqlState::DISK_FULL && self.planner.writes_files() {
                        return self.fail(error);
                    }
                    self.suspicions.forgive_all_but(attempt.worker);
                }
                error
            }
            Failure::Cancelled => Error::internal(format!("{id} was cancelled by nobody")),
        };
        self.count_failure(cx, &attempt, error);
    }

    fn count_failure(&mut self, cx: &Context<'_>, attempt: &Attempt, error: Error) {
        let Some(stage) = self.ledger.stages.get_mut(&attempt.stage) else { return };
        let failures = &mut stage.slices[attempt.slice].failures;
        *failures += 1;
        if *failures >= MAX_FAILURES {
            let detail = error.detail.clone().unwrap_or_else(|| {
                format!("A task failed {failures} times, and this was the last.")
            });
            self.fail(error.with_detail(detail));
        } else if *failures > 1 {
            let backoff = LONGEST_BACKOFF.min(FIRST_BACKOFF * (1 << (*failures - 2)));
            stage.not_before = stage.not_before.max(cx.now + backoff);
        }
    }

    /// Gives up an attempt, so that its slice is tried again.
    fn abandon(&mut self, cx: &mut Context<'_>, id: AttemptId) -> Option<Attempt> {
        let attempt = self.ledger.withdraw(id)?;
        self.trace.ended(cx.now, id, AttemptOutcome::Failed);
        self.totals.attempts_retried += 1;
        self.dismiss(cx, vec![(id, attempt.worker)]);
        Some(attempt)
    }

    fn abandon_where(&mut self, cx: &mut Context<'_>, doomed: impl Fn(&Self, &Attempt) -> bool) {
        let attempts = self.ledger.attempts.iter().filter(|(_, attempt)| doomed(self, attempt));
        for id in attempts.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.abandon(cx, id);
        }
    }

    fn unreadable(
        &mut self,
        cx: &mut Context<'_>,
        reader: WorkerId,
        exchange: ExchangeId,
        address: &str,
    ) {
        let outputs = self.ledger.exchanges.get(&exchange).map_or(&[][..], |entry| &entry.outputs);
        let holders =
            outputs.iter().filter(|output| output.address == address && output.rows.0 > 0);
        // The coordinator's own failure to fetch a result names no committed output.
        let holder = holders.map(|output| output.holder).max().unwrap_or(reader);
        self.suspicions.add(reader, holder);
        // If the reader is to blame, another can read instead, provided that there is one.
        if self.suspicions.shunned.contains(&holder) || self.trusted(cx).next().is_none() {
            self.lose_outputs(cx, holder);
        }
    }

    /// The worker has gone or fallen silent.
    pub fn do_without(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        let what = if cx.workers.get(worker).is_some() { "fell silent" } else { "left" };
        self.trace.fault(cx.now, Some(worker), what);
        self.abandon_where(cx, |_, attempt| attempt.worker == worker);
        self.lose_outputs(cx, worker);
    }

    /// Whoever is reading them would only hold a slot until a deadline, and so is stopped too.
    pub fn lose_outputs(&mut self, cx: &mut Context<'_>, holder: WorkerId) {
        let silent = holder == NOBODY || is(cx, holder, Liveness::Silent);
        let mut damaged = BTreeSet::new();
        let lengths = self.ledger.exchanges.iter().map(|(&id, entry)| (id, entry.outputs.len()));
        for (id, length) in lengths.collect::<Vec<_>>() {
            for position in 0..length {
                let replaced = self.ledger.fall_back((id, position), holder, silent);
                let exchange = self.ledger.exchanges.entry(id).or_default();
                let output = &exchange.outputs[position];
                if replaced
                    || output.holder == holder
                        && output.rows.0 > 0
                        && exchange.lost.insert(position)
                {
                    damaged.insert(id);
                }
            }
        }
        self.abandon_where(cx, |run, attempt| {
            !run.ledger.stages[&attempt.stage].reads.is_disjoint(&damaged)
        });
    }

    /// A silent worker has spoken. What it holds, and nobody has begun to recompute, is good again.
    pub fn welcome_back(&mut self, worker: WorkerId) {
        let stages = &self.ledger.stages;
        let stands = |output: &OutputEntry| {
            let state = &stages[&output.stage].slices[output.slice].state;
            output.holder == worker && matches!(state, Slice::Committed { .. })
        };
        for exchange in self.ledger.exchanges.values_mut() {
            exchange.lost.retain(|&position| !stands(&exchange.outputs[position]));
        }
    }

    /// Whether all that a stage reads is there. If not, sets about recomputing it.
    pub fn ensure_inputs(&mut self, cx: &mut Context<'_>, stage: StageId) -> bool {
        for exchange in self.ledger.stages[&stage].reads.clone() {
            self.ledger.take_up_copies(exchange, |holder| is(cx, holder, Liveness::Active));
        }
        let exchanges =
            self.ledger.stages[&stage].reads.iter().filter_map(|id| self.ledger.exchanges.get(id));
        if exchanges.clone().any(|entry| entry.unwritten > 0) {
            return false;
        }
        let lost: Vec<_> = exchanges
            .flat_map(|entry| entry.lost.iter().map(|&position| entry.outputs[position].clone()))
            .collect();
        // Only a real reader needs an output back. The query may be done with it.
        if self.ledger.stages[&stage].copying.is_some() && !lost.is_empty() {
            return false;
        }
        let starts = self.starts;
        for output in &lost {
            if self.starts == starts
                && matches!(
                    self.ledger.slice(output.stage, output.slice).state,
                    Slice::Committed { .. }
                )
            {
                self.recompute(cx, output);
            }
        }
        lost.is_empty() && (self.trusted(cx).nth(1).is_none() || self.ledger.ensure_copies(stage))
    }

    /// Rows that later work depends on are gone for good, so all of it is done again if the client
    /// has none of it yet.
    pub fn start_over(&mut self, cx: &mut Context<'_>, lost_with: &str) {
        if self.totals.rows_streamed.0 > 0 || self.starts == MAX_STARTS {
            self.ending = Some(Err(unrepeatable(lost_with)));
            return;
        }
        self.trace.fault(
            cx.now,
            None,
            format_args!("started over: rows were lost with {lost_with}"),
        );
        self.enter(cx, &Entry::StartedOver);
    }

    pub fn void_all(&mut self, cx: &mut Context<'_>) {
        (self.starts, self.ending) = (self.starts + 1, None);
        self.totals.attempts_retried += 1;
        self.releases = Releases::default();
        let dismissed = self.ledger.clear();
        self.dismiss(cx, dismissed);
        self.consult(cx, Planner::start_over);
    }

    /// Whether any copy of a lost output is with a worker that may yet answer.
    fn may_turn_up(&mut self, cx: &mut Context<'_>, output: &OutputEntry) -> bool {
        let aside = output.aside.iter().map(|copy| (copy.attempt, copy.holder));
        let mut hope = false;
        for (attempt, holder) in aside.chain([(output.attempt, output.holder)]) {
            hope |= match holder {
                NOBODY => self.waits_for(cx, attempt),
                _ => is(cx, holder, Liveness::Silent),
            };
        }
        hope
    }

    pub fn recompute(&mut self, cx: &mut Context<'_>, output: &OutputEntry) {
        let entry = &self.ledger.stages[&output.stage];
        let places = entry.slices[output.slice].places.clone().unwrap_or_default();
        let reads_it =
            |reads: &BTreeSet<ExchangeId>| places.iter().any(|place| reads.contains(&place.0));
        if !entry.stage.repeatable {
            let readers = || {
                self.ledger
                    .stages
                    .values()
                    .filter(|reader| reader.copying.is_none() && reads_it(&reader.reads))
            };
            // A slice whose own output is lost too still counts: what was made from that may stand.
            let relied_on =
                readers().flat_map(|reader| &reader.slices).any(|slice| slice.places.is_some());
            if relied_on || entry.is_result() {
                // Rows that the client has can be continued only from the very same output.
                if self.totals.rows_streamed.0 == 0 || !self.may_turn_up(cx, output) {
                    self.start_over(cx, &output.address);
                }
                return;
            }
            for broadcast in readers().flat_map(|reader| reader.stage.fragment.broadcasts()) {
                self.opened.iter().for_each(|&worker| {
                    cx.send(worker, Order::Release { query: self.id, broadcast })
                });
            }
        }
        // A slice's outputs commit together, so they are replaced together.
        for &(exchange, position) in &places {
            self.ledger.exchanges.entry(exchange).or_default().lost.insert(position);
            self.ledger.forget_copy(exchange, position);
        }
        self.abandon_where(cx, |run, attempt| reads_it(&run.ledger.stages[&attempt.stage].reads));
        self.ledger.set(output.stage, output.slice, Slice::Waiting);
        self.dismiss(cx, vec![(output.attempt, output.holder)]);
        self.totals.attempts_retried += 1;
    }
}

fn is(cx: &Context<'_>, worker: WorkerId, liveness: Liveness) -> bool {
    cx.workers.get(worker).is_some_and(|worker| worker.liveness == liveness)
}

/// Has each task build the `refused` sides for itself, where it can spill. The output is the same.
pub fn without_broadcasts(mut task: Task, refused: &BTreeSet<JoinId>) -> Task {
    if task.fragment.joins().all(|join| !refused.contains(&join.id)) {
        return task;
    }
    let buckets = std::mem::replace(&mut task.slice.buckets, ALL_BUCKETS);
    for step in &mut Arc::make_mut(&mut task.fragment).steps {
        let Step::Join(Join { id, build, .. }) = step else { continue };
        if build.broadcast.is_none() {
            build.side = build.side.iter().filter_map(|blocks| blocks.within(&buckets)).collect();
        }
        build.broadcast.take_if(|_| refused.contains(id));
    }
    task
}

fn unrepeatable(holder: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, format!("rows that cannot be computed again were lost with {holder}"))
        .with_detail("They came from a LIMIT, a window with ties or a volatile function, and later work depends on them.")
        .with_hint("Run the query again.")
}
