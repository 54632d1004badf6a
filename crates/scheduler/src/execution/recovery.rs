//! What a query does when attempts fail, or workers vanish.
//!
//! The attempts of a worker that has left are made again elsewhere at once. Its outputs are recomputed
//! when a waiting slice needs them, from their lineage: the fragment and the slice that they were
//! committed under. A running reader that has done more work than that takes waits for them. For a worker that is only late, see [`super::late_holders`].
//!
//! A broken link is not seen here, since a read goes round it. An output is called unreadable only
//! when no node that was asked could get it from its holder.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::Planner;
use pivotwell_protocol::profile::{AttemptOutcome, DiscardReason};
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Blocks, Error, ExchangeId, Failure, FileId, Join, JoinId, Order,
    SqlState, StageId, Step, Task, WorkerId,
};

use super::QueryExecution;
use crate::context::Context;
use crate::event::{Action, Location};
use crate::journal::Entry;
use crate::ledger::{Attempt, Loss, Moved, NOBODY, OutputEntry, SliceState, StageEntry, blocks_of};
use crate::workers::{Liveness, Worker};

/// A slice that has failed this often fails its query. The pauses between its tries add up to 15 s.
pub(super) const MAX_FAILURES: u32 = 12;
/// For damage or a broken link they add up to 45 s, as long as a silent holder is waited for.
const MAX_FAILURES_BY_FAULTS: u32 = 18;
const MAX_STARTS: u32 = 8;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const PASSING_BACKOFF: Duration = Duration::from_millis(200);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

impl QueryExecution {
    pub(super) fn failed(&mut self, cx: &mut Context<'_>, id: AttemptId, failure: Failure) {
        let reason = match failure {
            Failure::Unreadable { .. } | Failure::InputMoved => DiscardReason::InputLost,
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
        let excluded_before = self.exclusions.count();
        let error = match failure {
            Failure::Query(error) if error.state == SqlState::OUT_OF_MEMORY => {
                return self.outgrow_memory(cx, &attempt, error);
            }
            Failure::Outgrown(error) => return self.outgrow_disk(cx, &attempt, error),
            Failure::NoSpace(error) => return self.lack_space(cx, &attempt, error),
            Failure::Query(error) => return self.fail(error),
            Failure::Fatal(_) => return self.poison.suspect(&attempt),
            Failure::Refused { join, needed, available } => {
                if self.ledger.slice(attempt.stage, attempt.slice).places.is_none() {
                    self.enter(cx, &Entry::Refused { join, needed, available });
                } else {
                    self.ledger.refuse_broadcast(attempt.stage, join);
                }
                Error::new(SqlState::OUT_OF_MEMORY, failure.to_string())
                    .with_hint("Run fewer queries at once, or raise --worker-memory.")
            }
            Failure::Scattered { join } => {
                if self.ledger.slice(attempt.stage, attempt.slice).places.is_none() {
                    let Attempt { stage, slice, .. } = attempt;
                    self.enter(cx, &Entry::Scattered { stage, slice, join });
                } else {
                    self.ledger.refuse_broadcast(attempt.stage, join);
                }
                Error::internal(failure)
            }
            Failure::Unreadable { exchange, attempt: writer, .. } => {
                // The coordinator's own failure to fetch a result names no committed output.
                let own = (writer == id).then_some(attempt.worker);
                let in_doubt = self.holder_past_excuses(cx, exchange, writer);
                match own.or(in_doubt).or_else(|| self.ledger.holder_of(exchange, writer)) {
                    // Its silence explains the failure, which says nothing of what it holds.
                    Some(holder) if in_doubt.is_none() && cx.is(holder, Liveness::Silent) => {
                        self.do_without_silent(cx, holder);
                    }
                    Some(holder) => {
                        self.ledger.note_unreadable(exchange, writer);
                        self.exclusions.exclude_holder(cx, holder);
                        self.trace.expenses.blame(holder, DiscardReason::Unreadable);
                        self.lose_outputs(cx, holder, Loss::Gone);
                    }
                    None => {}
                }
                unreadable()
            }
            Failure::InputMoved => return,
            Failure::Interrupted(_) => {
                self.charge_cut_off_holders(cx, &attempt);
                unreadable()
            }
            Failure::NoCopy { file, error } => {
                // If others can read the file, the trouble is this worker's.
                let was_found = self.files.was_found(file);
                if was_found && error.state != SqlState::DATA_CORRUPTED {
                    self.exclusions.exclude(cx, attempt.worker);
                }
                self.files.miss(cx, &attempt, file, error.clone());
                self.search_for_files(cx);
                if !was_found {
                    // The search has a deadline of its own.
                    return;
                }
                error
            }
            Failure::Worker(error) => {
                // Waiting makes no room for a table, so each worker is tried only once.
                let is_final = error.state == SqlState::DISK_FULL && self.planner.writes_files();
                if !self.exclusions.exclude(cx, attempt.worker) && is_final {
                    return self.fail(error);
                }
                // The task has waited in vain for the worker's other tasks to end. They will.
                if error.state == SqlState::INSUFFICIENT_RESOURCES {
                    return;
                }
                error
            }
            Failure::TooLarge | Failure::NeedsFiles(_) => Error::internal(failure),
            Failure::Cancelled => Error::internal(format!("{id} was cancelled by nobody")),
        };
        // A failure that rules out one more worker is that worker's, however many of them there are.
        if self.exclusions.has_excluded_all() || self.exclusions.count() == excluded_before {
            if self.awaits_a_restart(cx, &attempt, &error) {
                return;
            }
            let most = if is_fault { MAX_FAILURES_BY_FAULTS } else { MAX_FAILURES };
            self.count_failure(cx, &attempt, error, most);
        }
    }

    /// The silent holder of an output that has failed a read, if too many of its silences have had to
    /// explain that. One that keeps stalling may be silent whenever the news of its damaged file arrives.
    fn holder_past_excuses(
        &mut self,
        cx: &Context<'_>,
        exchange: ExchangeId,
        writer: AttemptId,
    ) -> Option<WorkerId> {
        let outputs = &self.ledger.exchanges().get(&exchange)?.outputs;
        let holder = outputs.iter().find(|it| it.attempt == writer)?.holder;
        let silent = cx.workers.get(holder).filter(|it| it.liveness == Liveness::Silent)?;
        (!self.stalls.excuses(writer, silent.heard_at)).then_some(holder)
    }

    pub(super) fn count_failure(
        &mut self,
        cx: &Context<'_>,
        attempt: &Attempt,
        error: Error,
        most: u32,
    ) {
        let Some(failures) = self.ledger.count_failure(attempt) else { return };
        if failures >= most {
            let detail = error.detail.clone().unwrap_or_else(|| {
                format!("A task failed {failures} times, and this was the last.")
            });
            self.fail(error.with_detail(detail));
        } else if failures > 1 {
            let backoff = LONGEST_BACKOFF.min(FIRST_BACKOFF * (1 << (failures - 2)));
            self.ledger.back_off(attempt.stage, cx.now + backoff);
        }
    }

    /// Asks the disks for the stored files that attempts have missed, or gives the files up.
    pub fn search_for_files(&mut self, cx: &mut Context<'_>) {
        if let Err(error) = self.files.search(cx, self.term.query, &self.ledger) {
            self.fail(error);
        }
    }

    pub fn located(&mut self, cx: &mut Context<'_>, locations: Vec<(FileId, Location)>) {
        self.files.located(cx, locations);
        self.search_for_files(cx);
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

    /// Gives up an attempt that has failed for a passing reason, and tries its stage again after a pause.
    pub fn retry_soon(&mut self, cx: &mut Context<'_>, id: AttemptId, reason: DiscardReason) {
        if let Some(attempt) = self.abandon(cx, id, reason) {
            self.ledger.back_off(attempt.stage, cx.now + PASSING_BACKOFF);
        }
    }

    pub(super) fn abandon_where(
        &mut self,
        cx: &mut Context<'_>,
        reason: DiscardReason,
        doomed: impl Fn(&Self, &Attempt) -> bool,
    ) {
        let attempts = self.ledger.attempts().iter().filter(|(_, attempt)| doomed(self, attempt));
        for id in attempts.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.abandon(cx, id, reason);
        }
    }

    /// Each reader of an output that is gone would only hold a slot until its read failed.
    fn stop_readers(&mut self, cx: &mut Context<'_>, moved: &Moved) {
        for (id, _) in self.readers_of(moved) {
            self.abandon(cx, id, DiscardReason::InputLost);
        }
    }

    /// The running attempts that may still need a `moved` output. Any other fails by itself if it does.
    fn readers_of(&self, moved: &Moved) -> Vec<(AttemptId, Attempt)> {
        let readers = self.ledger.attempts().iter().filter(|&(id, attempt)| {
            let entry = self.ledger.stage(attempt.stage);
            let has_built =
                entry.committed_on.contains(&attempt.worker) && entry.refused.is_empty();
            let needs = |(blocks, is_shared): (&Blocks, bool)| {
                let read = blocks.outputs.start as usize..blocks.outputs.end as usize;
                let positions = moved.get(&blocks.exchange).filter(|_| !(is_shared && has_built));
                positions.is_some_and(|it| it.range(read).next().is_some())
            };
            !self.releases.has_finished(attempt.slice, *id)
                && entry.reads.iter().any(|exchange| moved.contains_key(exchange))
                && blocks_of(
                    &entry.fragment_for(attempt.slice),
                    &entry.stage.slices[attempt.slice].slice,
                )
                .any(needs)
        });
        readers.map(|(&id, &attempt)| (id, attempt)).collect()
    }

    /// Gives up the attempts and outputs of a worker whose stream has ended.
    pub fn worker_left(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        self.trace.fault(cx.now, Some(worker), "left");
        self.trace.expenses.blame(worker, DiscardReason::WorkerLeft);
        self.stalls.forget(worker);
        self.abandon_where(cx, DiscardReason::WorkerLeft, |_, attempt| attempt.worker == worker);
        let moved = self.ledger.lose_outputs(worker, Loss::Gone);
        let others = self.ledger.await_again(&moved);
        self.stop_readers(cx, &others);
        // A reader that has only just begun would keep its place and its memory for little gain.
        let (awaited, mut stages) = (self.ledger.those_of(&moved, |lost, _| lost), BTreeSet::new());
        let soonest = self.time_of_a_writer(&awaited);
        for (id, attempt) in self.readers_of(&awaited) {
            match cx.now - attempt.started_at > soonest {
                true => _ = stages.insert(attempt.stage),
                false => _ = self.abandon(cx, id, DiscardReason::InputLost),
            }
        }
        self.ensure_inputs_of(cx, stages);
        self.tell_moves(cx);
    }

    /// The longest that a usual slice has taken in the stages that wrote these outputs.
    fn time_of_a_writer(&self, outputs: &Moved) -> Duration {
        let writers = outputs.iter().flat_map(|(id, positions)| {
            positions.iter().map(move |&at| self.ledger.exchanges()[id].outputs[at].stage)
        });
        let timings = writers.map(|stage| &self.ledger.stage(stage).timing);
        timings.map(|it| it.busy / it.commits.max(1)).max().unwrap_or_default()
    }

    /// Marks the outputs of `holder` as lost, and stops their readers.
    pub(super) fn lose_outputs(&mut self, cx: &mut Context<'_>, holder: WorkerId, loss: Loss) {
        let moved = self.ledger.lose_outputs(holder, loss);
        self.stop_readers(cx, &moved);
    }

    /// Replaces the copies that a draining worker has of unrepeatable outputs, so that its leaving is not
    /// the first of two faults. That takes two other workers.
    pub fn prepare_for_leaving(&mut self, cx: &Context<'_>, leaver: WorkerId) {
        if self.exclusions.trusted(cx.workers).nth(1).is_some() {
            let takes_work = |id| cx.workers.get(id).is_some_and(|it| it.takes_work());
            let stays = |id| takes_work(id) && !self.exclusions.is_excluded(id);
            self.ledger.hand_over_copies(leaver, stays);
        }
    }

    /// Whether all that a stage reads is there. If not, sets about recomputing it.
    pub(super) fn ensure_inputs(&mut self, cx: &mut Context<'_>, stage: StageId) -> bool {
        let relied_on = self.ledger.relied_on_by(stage);
        for &exchange in relied_on.keys() {
            self.ledger.take_up_standbys(exchange, |holder| cx.is(holder, Liveness::Active));
        }
        let nobody = self.exclusions.trusted(cx.workers).next().is_none();
        let only = self.exclusions.only_trusted(cx.workers);
        // A copier has no lost output recomputed, since no real reader may need that output again.
        if let copier @ StageEntry { copying: Some(_), .. } = self.ledger.stage(stage) {
            return self.ledger.next_copy(copier, only).is_some();
        }
        let (mut lost, mut is_whole) = (Vec::new(), true);
        for (id, outputs) in relied_on {
            let Some(entry) = self.ledger.exchanges().get(&id) else { continue };
            let is_unwritten = entry.unwritten > 0;
            if is_unwritten {
                self.ledger.resume_relay(id);
            }
            if self.ledger.stage(stage).reads_in_parts(id) {
                lost.extend(self.ledger.missed_by(stage, id).into_iter().map(|it| (id, it)));
                continue;
            }
            if is_unwritten {
                return false;
            }
            is_whole &= !self.ledger.has_lost(id, &outputs);
            lost.extend(self.ledger.unattended(id, &outputs).into_iter().map(|it| (id, it)));
        }
        // Later stages go first: once a lost output is being recomputed, it no longer counts as an
        // effect of the lost unrepeatable output that it was made from.
        lost.sort_by_key(|(_, output)| Reverse(output.stage));
        self.recompute(cx, &lost);
        let awaits_restart = cx.workers.is_one_restarting(cx.now);
        is_whole && (nobody || self.ledger.ensure_replicas(stage, only, awaits_restart))
    }

    /// Has the slices that wrote these outputs run again, in this order.
    pub(super) fn recompute(&mut self, cx: &mut Context<'_>, lost: &[(ExchangeId, OutputEntry)]) {
        let (starts, mut given_up) = (self.starts, Moved::new());
        for (exchange, output) in lost {
            let state = &self.ledger.slice(output.stage, output.slice).state;
            if matches!(state, SliceState::Committed { .. }) {
                self.reopen(cx, *exchange, output, &mut given_up);
            }
            if self.starts != starts {
                return;
            }
        }
        let given_up = self.ledger.those_of(&given_up, |_, is_awaited| !is_awaited);
        if !given_up.is_empty() {
            self.stop_readers(cx, &given_up);
        }
    }

    /// Unrepeatable rows that later work depends on are gone for good. So the query starts over, or
    /// fails if its client already has a part of the answer.
    pub(super) fn start_over(&mut self, cx: &mut Context<'_>, lost_with: &str) {
        if self.has_answered() || self.starts == MAX_STARTS {
            return self.state.finish(Err(Error::lost_rows(lost_with)));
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

    /// Discards all work of the query, and has the planner begin again. Row numbers are not reused, so
    /// that a late receipt from the client confirms none of the new rows.
    pub(super) fn void_all(&mut self, cx: &mut Context<'_>) {
        if self.totals.rows_streamed.0 > 0 {
            cx.actions.push(Action::Retract { query: self.term.query });
        }
        self.starts += 1;
        self.state.start_over();
        self.totals.attempts_retried += 1;
        self.releases.start_over();
        self.poison.start_over();
        let dismissed = self.ledger.clear();
        self.dismiss(cx, dismissed, DiscardReason::StartedOver);
        self.trace.expenses.discard_stages(DiscardReason::StartedOver, |_| true);
        self.consult(cx, Planner::start_over);
    }

    /// Whether any replica of a lost output is with a worker that may yet answer.
    fn may_turn_up(&mut self, cx: &mut Context<'_>, output: &OutputEntry) -> bool {
        let standby = output.standby.iter().map(|copy| (copy.attempt, copy.holder));
        let mut hope = false;
        for (attempt, holder) in standby.chain([(output.attempt, output.holder)]) {
            hope |= match holder {
                NOBODY => self.waits_for(cx, attempt),
                _ => cx.is(holder, Liveness::Silent),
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
                false => matches!(slice.state, SliceState::Committed { .. }),
            }
        })
    }

    /// Has the slice that wrote a lost output run again, unless that could change the answer. Adds
    /// the places of the outputs that can no longer be read to `given_up`.
    fn reopen(
        &mut self,
        cx: &mut Context<'_>,
        exchange: ExchangeId,
        output: &OutputEntry,
        given_up: &mut Moved,
    ) {
        let entry = self.ledger.stage(output.stage);
        let is_page = entry.is_result() && exchange == entry.stage.fragment.sink.exchange;
        let may_be_there = !self.ledger.is_unreadable(exchange, output.attempt);
        let is_silent = may_be_there && cx.is(output.holder, Liveness::Silent);
        let is_late = is_silent || may_be_there && self.stalls.keeps_stalling(output.holder);
        if entry.stage.repeats(exchange) && !is_page && is_late {
            return self.ledger.want_second_source(output.stage, output.slice, output.holder);
        }
        let places = entry.slices[output.slice].places.clone().unwrap_or_default();
        let reads_it =
            |reads: &BTreeSet<ExchangeId>| places.iter().any(|place| reads.contains(&place.0));
        let is_interchangeable = entry.stage.repeatable && !entry.is_result();
        if !entry.stage.repeats(exchange) {
            let readers = || {
                self.ledger
                    .stages()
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
            // A replacement may have too few rows for a `LIMIT`, which has spare ones for one loss only.
            let is_risky = self.has_answered()
                && self.stalls.have_recurred()
                && places.iter().any(|place| self.planner.counts_rows_of(place.0));
            let may_be_a_stall = |it: &Worker| self.stalls.may_be_a_stall(it.silence(cx.now));
            if is_silent && (is_risky || cx.workers.get(output.holder).is_some_and(may_be_a_stall))
            {
                return;
            }
            for broadcast in readers().flat_map(|reader| reader.stage.fragment.broadcasts()) {
                self.deployment
                    .send_to_all(cx, &Order::Release { query: self.term.query, broadcast });
            }
            self.abandon_where(cx, DiscardReason::InputLost, |run, it| {
                reads_it(&run.ledger.stage(it.stage).reads)
            });
        }
        self.ledger.reopen(output.stage, output.slice);
        places.iter().for_each(|&(id, at)| _ = given_up.entry(id).or_default().insert(at));
        self.trace.expenses.recompute(output.stage, output.slice, output.holder);
        self.totals.attempts_retried += 1;
        // The old output is kept if it is a page: its holder may only be silent, and a client in the
        // middle of the page needs those very rows.
        if is_interchangeable
            || self.releases.pages().all(|(page, _)| page.attempt != output.attempt)
        {
            self.dismiss(cx, vec![(output.attempt, output.holder)], DiscardReason::InputLost);
        }
    }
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
