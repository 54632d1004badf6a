//! What a query does when attempts fail, or workers vanish.
//!
//! A second attempt is harmless, so nothing waits for a verdict on a worker. Its attempts are made
//! again elsewhere at once, and its outputs are recomputed when a waiting slice needs them, by the
//! fragment that they were committed under.
//!
//! A broken link is not seen here, since a read goes round it. An output is called unreadable only
//! when no node that was asked could get it from its holder.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::Planner;
use pivotwell_protocol::profile::{AttemptOutcome, DiscardReason};
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Blocks, Error, ExchangeId, Failure, Join, JoinId, Order, SqlState,
    StageId, Step, Task, WorkerId,
};

use crate::event::Action;
use crate::journal::Entry;
use crate::ledger::{Attempt, OutputEntry, Slice, StageEntry};
use crate::manifests::blocks_of;
use crate::release::Releases;
use crate::run::{Context, Run};
use crate::takeover::NOBODY;
use crate::workers::Liveness;

/// A slice that has failed this often fails its query. The pauses between its tries add up to 15 s.
const MAX_FAILURES: u32 = 12;
/// For damage or a broken link they add up to 45 s, as long as a silent holder is waited for.
const MAX_FAILURES_BY_FAULTS: u32 = 18;
const MAX_STARTS: u32 = 8;
const SLOW_FACTOR: u32 = 4;
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

/// Workers that look healthy to the coordinator, but have failed this query.
#[derive(Debug, Default)]
pub struct Exclusions {
    /// Workers with trouble of their own, such as a full or damaged disk. The query does without them.
    pub excluded: BTreeSet<WorkerId>,
    /// Workers that were overtaken by far, and until when they are given no more of the query.
    slow: BTreeMap<WorkerId, Duration>,
    /// Every worker has been excluded once, so the trouble may well be the query's own.
    has_excluded_all: bool,
}

impl Exclusions {
    pub fn favours(&self, worker: WorkerId, now: Duration) -> bool {
        !self.excluded.contains(&worker) && self.slow.get(&worker).is_none_or(|&until| until <= now)
    }

    /// For the rest of the query, unless no other worker is left.
    pub fn avoid(&mut self, worker: WorkerId) {
        self.slow.insert(worker, Duration::MAX);
    }

    /// Two attempts had the same slice, so their times compare the workers and nothing else.
    pub fn compare(&mut self, winner: &Attempt, loser: &Attempt, now: Duration) {
        let (won_in, lost_in) = (now - winner.started_at, now - loser.started_at);
        if lost_in > won_in * SLOW_FACTOR {
            let until = self.slow.entry(loser.worker).or_default();
            *until = (now + lost_in * SLOW_FACTOR.pow(2)).max(*until);
        }
    }
}

/// For each exchange, the positions of the outputs that are no longer where its readers were told.
type Moved = BTreeMap<ExchangeId, BTreeSet<usize>>;

impl Run {
    pub fn failed(&mut self, cx: &mut Context<'_>, id: AttemptId, failure: Failure) {
        let reason = match failure {
            Failure::Unreadable { .. } => DiscardReason::InputLost,
            _ => DiscardReason::Failed,
        };
        let Some(attempt) = self.abandon(cx, id, reason) else { return };
        self.trace.fault(cx.now, Some(attempt.worker), &failure);
        let unreadable = || {
            Error::new(SqlState::IO_ERROR, failure.to_string())
                .with_hint("Check the network between the nodes, and their disks.")
        };
        let is_fault = match &failure {
            Failure::Unreadable { .. } | Failure::Interrupted(_) => true,
            Failure::Worker(error) => error.state == SqlState::DATA_CORRUPTED,
            _ => false,
        };
        let excluded_before = self.exclusions.excluded.len();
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
            Failure::Unreadable { exchange, attempt: writer, .. } => {
                // The coordinator's own failure to fetch a result names no committed output.
                let own = (writer == id).then_some(attempt.worker);
                if let Some(holder) = own.or_else(|| self.holder_of(exchange, writer)) {
                    self.exclude(cx, holder);
                    self.trace.expenses.blame(holder, DiscardReason::Unreadable);
                    self.lose_outputs(cx, holder);
                }
                unreadable()
            }
            Failure::Interrupted(_) => unreadable(),
            Failure::NoCopy { file, error } => {
                // If others can read the file, the trouble is this worker's.
                let was_found = self.files.was_found(file);
                if was_found && error.state != SqlState::DATA_CORRUPTED {
                    self.exclude(cx, attempt.worker);
                }
                self.miss(cx, &attempt, file, error.clone());
                if !was_found {
                    // The search has a deadline of its own.
                    return;
                }
                error
            }
            Failure::Worker(error) => {
                // Waiting makes no room for a table, so each worker is tried only once.
                let is_final = error.state == SqlState::DISK_FULL && self.planner.writes_files();
                if !self.exclude(cx, attempt.worker) && is_final {
                    return self.fail(error);
                }
                // The task has waited in vain for the worker's other tasks to end. They will.
                if error.state == SqlState::INSUFFICIENT_RESOURCES {
                    return;
                }
                error
            }
            Failure::Cancelled => Error::internal(format!("{id} was cancelled by nobody")),
        };
        // A failure that rules out one more worker is that worker's, however many of them there are.
        if self.exclusions.has_excluded_all || self.exclusions.excluded.len() == excluded_before {
            let most = if is_fault { MAX_FAILURES_BY_FAULTS } else { MAX_FAILURES };
            self.count_failure(cx, &attempt, error, most);
        }
    }

    /// Says whether any worker was left. If not, the trouble was not theirs, and all are tried again
    /// in turn.
    fn exclude(&mut self, cx: &mut Context<'_>, worker: WorkerId) -> bool {
        self.exclusions.excluded.insert(worker);
        if self.trusted(cx).next().is_none() {
            cx.workers.readmit(cx.now);
        }
        let any_left = self.trusted(cx).next().is_some();
        if !any_left {
            (self.exclusions.excluded, self.exclusions.has_excluded_all) = ([worker].into(), true);
        }
        any_left
    }

    /// `None` if the output is known to be lost, or has been replaced. A complaint about it is then
    /// only late, and blames nobody.
    fn holder_of(&self, exchange: ExchangeId, writer: AttemptId) -> Option<WorkerId> {
        let entry = self.ledger.exchanges.get(&exchange)?;
        let position = entry.outputs.iter().position(|it| it.attempt == writer && it.rows.0 > 0)?;
        (!entry.lost.contains(&position)).then_some(entry.outputs[position].holder)
    }

    fn count_failure(&mut self, cx: &Context<'_>, attempt: &Attempt, error: Error, most: u32) {
        let Some(stage) = self.ledger.stages.get_mut(&attempt.stage) else { return };
        let failures = &mut stage.slices[attempt.slice].failures;
        *failures += 1;
        if *failures >= most {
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
    pub fn abandon(
        &mut self,
        cx: &mut Context<'_>,
        id: AttemptId,
        reason: DiscardReason,
    ) -> Option<Attempt> {
        let attempt = self.ledger.withdraw(id)?;
        self.trace.ended(cx.now, id, AttemptOutcome::Failed);
        self.totals.attempts_retried += 1;
        self.dismiss(cx, vec![(id, attempt.worker)], reason);
        Some(attempt)
    }

    fn abandon_where(
        &mut self,
        cx: &mut Context<'_>,
        reason: DiscardReason,
        doomed: impl Fn(&Self, &Attempt) -> bool,
    ) {
        let attempts = self.ledger.attempts.iter().filter(|(_, attempt)| doomed(self, attempt));
        for id in attempts.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.abandon(cx, id, reason);
        }
    }

    /// Those that still need a moved output would only hold a slot until a deadline. Any other reader
    /// goes on, and if it needs one after all it fails by itself.
    fn stop_readers(&mut self, cx: &mut Context<'_>, moved: &Moved) {
        let doomed = self.ledger.attempts.iter().filter(|&(id, attempt)| {
            let entry = &self.ledger.stages[&attempt.stage];
            let has_built =
                entry.committed_on.contains(&attempt.worker) && entry.refused.is_empty();
            let needs = |(blocks, is_shared): (&Blocks, bool)| {
                let read = blocks.outputs.start as usize..blocks.outputs.end as usize;
                // Each worker has one of a relay's copies at the positions of the first.
                let is_copied = || self.ledger.exchanges[&blocks.exchange].copies > 1;
                let positions = moved.get(&blocks.exchange).filter(|_| !(is_shared && has_built));
                positions.is_some_and(|it| is_copied() || it.range(read).next().is_some())
            };
            !self.collecting.contains_key(id)
                && entry.reads.iter().any(|exchange| moved.contains_key(exchange))
                && blocks_of(&entry.stage.fragment, &entry.stage.slices[attempt.slice].slice)
                    .any(needs)
        });
        for id in doomed.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.abandon(cx, id, DiscardReason::InputLost);
        }
    }

    /// The worker has gone, fallen silent, been cut off or been found slow to serve.
    pub fn do_without(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        let (what, reason) = match cx.workers.get(worker) {
            Some(it) if it.liveness == Liveness::Silent => {
                ("fell silent", DiscardReason::WorkerSilent)
            }
            Some(it) if it.cut_off => ("was cut off from its peers", DiscardReason::WorkerCutOff),
            Some(_) => ("was slow to serve its outputs", DiscardReason::WorkerSlow),
            None => ("left", DiscardReason::WorkerLeft),
        };
        self.trace.fault(cx.now, Some(worker), what);
        self.trace.expenses.blame(worker, reason);
        self.abandon_where(cx, reason, |_, attempt| attempt.worker == worker);
        self.lose_outputs(cx, worker);
    }

    /// What a holder that still answers has, and nobody could compute again, is still read from it.
    pub fn lose_outputs(&mut self, cx: &mut Context<'_>, holder: WorkerId) {
        let answers =
            is(cx, holder, Liveness::Active) && !self.exclusions.excluded.contains(&holder);
        let silent = answers || holder == NOBODY || is(cx, holder, Liveness::Silent);
        let mut moved = Moved::new();
        let lengths = self.ledger.exchanges.iter().map(|(&id, entry)| (id, entry.outputs.len()));
        for (id, length) in lengths.collect::<Vec<_>>() {
            for position in 0..length {
                let replaced = self.ledger.fall_back((id, position), holder, silent);
                let exchange = self.ledger.exchanges.entry(id).or_default();
                let output = &exchange.outputs[position];
                if replaced
                    || output.holder == holder
                        && output.rows.0 > 0
                        && (!answers || self.ledger.stages[&output.stage].stage.repeats(id))
                        && exchange.lost.insert(position)
                {
                    moved.entry(id).or_default().insert(position);
                }
            }
        }
        self.stop_readers(cx, &moved);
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
        let relied_on = self.ledger.relied_on_by(stage);
        for &exchange in relied_on.keys() {
            self.ledger.take_up_copies(exchange, |holder| is(cx, holder, Liveness::Active));
        }
        let (nobody, only) = (self.trusted(cx).next().is_none(), self.only_trusted(cx));
        // Only a real reader needs an output back. The query may be done with it.
        if let copier @ StageEntry { copying: Some(_), .. } = &self.ledger.stages[&stage] {
            return self.ledger.next_copy(copier, only).is_some();
        }
        let mut lost = Vec::new();
        for (id, outputs) in relied_on {
            let Some(entry) = self.ledger.exchanges.get(&id) else { continue };
            if entry.unwritten > 0 {
                self.ledger.resume_relay(id);
                return false;
            }
            let missing = entry.lost.iter().map(|&position| &entry.outputs[position]);
            lost.extend(missing.filter(|it| outputs.contains(it)).map(|it| (id, it.clone())));
        }
        // What was made from a lost output has had no effect if it is lost too, and is made anew first.
        lost.sort_by_key(|(_, output)| Reverse(output.stage));
        let starts = self.starts;
        for (exchange, output) in &lost {
            if self.starts == starts
                && matches!(
                    self.ledger.slice(output.stage, output.slice).state,
                    Slice::Committed { .. }
                )
            {
                self.recompute(cx, *exchange, output);
            }
        }
        let awaits_restart = cx.workers.is_one_restarting(cx.now);
        lost.is_empty() && (nobody || self.ledger.ensure_copies(stage, only, awaits_restart))
    }

    /// Rows that later work depends on are gone for good, so all of it is done again if the client
    /// has none of it yet.
    pub fn start_over(&mut self, cx: &mut Context<'_>, lost_with: &str) {
        if self.has_answered() || self.starts == MAX_STARTS {
            self.ending = Some(Err(Error::lost_rows(lost_with)));
            return;
        }
        self.trace.fault(
            cx.now,
            None,
            format_args!("started over: rows were lost with {lost_with}"),
        );
        self.enter(cx, &Entry::StartedOver);
    }

    /// The rows of a write are the list of its files, of which nothing counts before its commit.
    fn has_answered(&self) -> bool {
        self.totals.rows_streamed.0 > 0 && !self.planner.writes_files()
    }

    /// Rows go on being numbered where they were, so that a late receipt is for none of the new ones.
    pub fn void_all(&mut self, cx: &mut Context<'_>) {
        if self.totals.rows_streamed.0 > 0 {
            cx.actions.push(Action::Retract { query: self.id });
        }
        (self.starts, self.ending) = (self.starts + 1, None);
        self.totals.attempts_retried += 1;
        self.releases = Releases::default();
        let dismissed = self.ledger.clear();
        self.dismiss(cx, dismissed, DiscardReason::StartedOver);
        self.trace.expenses.discard_stages(DiscardReason::StartedOver, |_| true);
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

    /// Whether anything that stands may have been made from what the stage has read.
    fn has_had_effect(&self, reader: &StageEntry) -> bool {
        reader.slices.iter().any(|slice| {
            match reader.stage.repeatable || reader.stage.steady_marks {
                // Its own output may be lost too, and what was made from that may stand.
                true => self.ledger.has_committed(slice),
                // It would not be made again if anything had been made from it.
                false => matches!(slice.state, Slice::Committed { .. }),
            }
        })
    }

    pub fn recompute(&mut self, cx: &mut Context<'_>, exchange: ExchangeId, output: &OutputEntry) {
        let entry = &self.ledger.stages[&output.stage];
        let places = entry.slices[output.slice].places.clone().unwrap_or_default();
        let reads_it =
            |reads: &BTreeSet<ExchangeId>| places.iter().any(|place| reads.contains(&place.0));
        if !entry.stage.repeats(exchange) {
            let readers = || {
                self.ledger
                    .stages
                    .values()
                    .filter(|reader| reader.copying.is_none() && reads_it(&reader.reads))
            };
            let relied_on = readers().any(|reader| self.has_had_effect(reader));
            if relied_on || entry.is_result() {
                // Rows that the client has can be continued only from the very same output.
                if !self.has_answered() || !self.may_turn_up(cx, output) {
                    self.start_over(cx, &output.address);
                }
                return;
            }
            for broadcast in readers().flat_map(|reader| reader.stage.fragment.broadcasts()) {
                self.opened.iter().for_each(|&worker| {
                    cx.send(worker, Order::Release { query: self.id, broadcast })
                });
            }
            self.abandon_where(cx, DiscardReason::InputLost, |run, it| {
                reads_it(&run.ledger.stages[&it.stage].reads)
            });
        }
        // A slice's outputs commit together, so they are replaced together.
        for &(exchange, position) in &places {
            self.ledger.exchanges.entry(exchange).or_default().lost.insert(position);
            self.ledger.forget_copy(exchange, position);
        }
        self.stop_readers(cx, &places.iter().map(|&(id, at)| (id, [at].into())).collect());
        self.ledger.set(output.stage, output.slice, Slice::Waiting);
        self.trace.expenses.recompute(output.stage, output.slice, output.holder);
        // Its worker may only be silent, and a client that is in the middle of a page needs that very one.
        if self.releases.pages().all(|(page, _)| page.attempt != output.attempt) {
            self.dismiss(cx, vec![(output.attempt, output.holder)], DiscardReason::InputLost);
        }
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
