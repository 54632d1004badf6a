//! What a query does about a worker that is late, whether silent, slow to serve or cut off.
//!
//! There is one rule: spend on doing without the worker about as much as waiting for it has cost. So a
//! short pause costs only its own time, and a long one at most about twice that of a loss. Nothing is
//! deleted while it is read, and no reader is stopped. Outputs get second sources, and running readers turn to those.
//!
//! A holder that answers pays for each second source with the slot time that its readers have lost. A
//! silent one needs no such account: its second sources run only while it is silent and holds the
//! query up, and are called off when it speaks.
//!
//! Cost alone would not end a query whose workers stall in turn: its attempts may never grow older than
//! a stall, and its exchanges may never be whole. So each false alarm lengthens the query's *grace*, for
//! which a silent worker's work is simply waited for. A worker that hardly does anything but stall has no
//! grace, and its second sources go on when it speaks.

use std::collections::BTreeSet;
use std::time::Duration;

use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{AttemptId, Blocks, Piece, Selection, StageId, StalledReader, WorkerId};

use super::QueryExecution;
use crate::context::Context;
use crate::ledger::{Attempt, Loss, Outputs};
use crate::shares::Length;
use crate::workers::Liveness;

/// A silent holder holds a query up once one in so many of its attempts wait for nothing else.
const STALLED_DIVISOR: usize = 4;
/// A reader that waits for a silent holder keeps memory that the second sources may need. So it is
/// given up once it has waited this many times as long as it had worked.
const LONGEST_WAIT_FACTOR: u32 = 3;
/// How long a query places no task on a worker that it avoids, as after paying for a second source.
const AVOIDED_FOR: Duration = Duration::from_secs(30);
/// Reads of a holder that the coordinator hears are left to fail after this, unless it is being relieved.
const LONGEST_WAIT_UNRELIEVED: Duration = Duration::from_secs(8);

impl QueryExecution {
    /// Takes a heartbeat's word that a reader on `worker` can only wait.
    pub fn reader_stalled(
        &mut self,
        cx: &mut Context<'_>,
        worker: WorkerId,
        reader: &StalledReader,
    ) {
        let Some(id) = cx.workers.at(&reader.holder) else { return };
        self.await_if_worth_it(cx, id, reader.stall.waited);
        let (Some(holder), Some(on)) = (cx.workers.get(id), cx.workers.get(worker)) else { return };
        // A holder that has said nothing for most of the stall is about to be found silent.
        let answers = cx.now < holder.heard_at + holder.pace.beat + reader.stall.waited / 2;
        if !answers && holder.liveness == Liveness::Active {
            return self.bypass_quiet_holder(cx, id, reader);
        }
        let is_late = reader.stall.is_lagging || reader.stall.waited >= holder.pace.patience;
        let is_slow = is_late && !cx.workers.is_busy_serving(holder, cx.now);
        if !answers || holder.is_catching_up(cx.now) || !(is_slow || holder.cut_off) {
            return;
        }
        let lost = on.pace.beat.mul_f64(cx.workers.slots_a_task());
        let own = on.running.iter().filter(|(query, _)| *query == self.term.query);
        let waiting = on.stalled_readers.iter().filter(|it| it.query == self.term.query).count();
        let has_other_work = own.clone().count() >= waiting + on.hello.slots as usize;
        let stalled = own.filter(|(_, attempt)| reader.attempt.is_none_or(|it| it == *attempt));
        for attempt in stalled.filter_map(|(_, attempt)| self.ledger.attempts().get(attempt)) {
            let is_hot = || {
                self.reads_a_share(attempt)
                    || self.ledger.serves_hot_bucket(id, attempt, cx.workers.count())
            };
            // A relay waits beside the slots, and costs nothing while the query keeps those busy.
            let is_hidden = has_other_work && self.ledger.stage(attempt.stage).stage.is_relay;
            if holder.cut_off || !is_hidden && !is_hot() {
                self.stalls.charge(id, (attempt.stage, worker), lost, cx.now);
            }
        }
    }

    /// A large cluster takes seconds to find a holder silent. A short query has its few outputs made again
    /// as soon as `reader` has waited for as long as they took.
    fn bypass_quiet_holder(&mut self, cx: &Context<'_>, holder: WorkerId, reader: &StalledReader) {
        let slots = cx.workers.get(holder).map_or(1, |it| it.hello.slots);
        let is_worth_it = cx.shares.length(self.term.query, cx.workers.slots()) != Length::Long
            && reader.stall.waited * slots >= self.ledger.work_on(holder)
            && !self.stalls.is_in_grace(holder, reader.stall.waited);
        let attempt = reader.attempt.and_then(|id| self.ledger.attempts().get(&id));
        let Some(attempt) = attempt.filter(|_| is_worth_it) else { return };
        for (stage, slice) in self.read_from(holder, &BTreeSet::from([attempt.stage])) {
            self.trace.expenses.blame(holder, DiscardReason::WorkerSilent);
            self.ledger.want_second_source(stage, slice, holder);
        }
    }

    /// A read from a holder whose link is full can meet seconds of silence. If it failed, all of that
    /// holder's outputs would be lost, so it goes on trying while that would cost more.
    fn await_if_worth_it(&self, cx: &mut Context<'_>, id: WorkerId, waited: Duration) {
        let Some(holder) = cx.workers.get(id) else { return };
        let is_worth_it = waited * holder.hello.slots < self.ledger.work_on(id)
            && waited < LONGEST_WAIT_UNRELIEVED
            || self.ledger.has_second_sources_for(id) && waited < AVOIDED_FOR;
        if is_worth_it && waited >= holder.pace.patience / 4 {
            cx.workers.await_holder(id);
        }
    }

    /// To send one share of a hot bucket, a holder sifts the whole bucket. Neither its rows nor its bytes
    /// show that work, so such a reader cannot tell a slow holder from a busy one.
    fn reads_a_share(&self, attempt: &Attempt) -> bool {
        let pieces = &self.ledger.stage(attempt.stage).stage.slices[attempt.slice].slice.pieces;
        pieces.iter().any(|piece| {
            matches!(piece, Piece::Blocks(Blocks { selection: Selection::Shares { .. }, .. }))
        })
    }

    /// Reads of cut-off holders go through the coordinator, which interrupts them when it has no room.
    pub(super) fn charge_cut_off_holders(&mut self, cx: &Context<'_>, interrupted: &Attempt) {
        let Attempt { stage, worker, started_at, .. } = *interrupted;
        for (holder, _) in cx.workers.iter().filter(|(_, it)| it.cut_off) {
            self.stalls.charge(holder, (stage, worker), cx.now - started_at, cx.now);
        }
    }

    /// To be called at each tick.
    pub fn tend_late_holders(&mut self, cx: &mut Context<'_>) {
        self.exclusions.expire(cx.now);
        if !cx.workers.silent().is_empty() {
            self.tend_silent_workers(cx);
        }
        for (holder, stages) in self.stalls.take_due() {
            self.relieve(cx, holder, &stages);
        }
        for holder in self.stalls.take_forgiven(cx.now) {
            if cx.is(holder, Liveness::Active) && !self.stalls.keeps_stalling(holder) {
                self.call_off_second_sources(cx, holder);
            }
        }
        for holder in self.stalls.take_pardoned(cx.now) {
            if cx.is(holder, Liveness::Active) {
                self.welcome_back(cx, holder);
            }
        }
        let replaced = self.ledger.drop_replaced();
        self.dismiss(cx, replaced, DiscardReason::InputLost);
        self.tell_moves(cx);
    }

    pub(super) fn tell_moves(&mut self, cx: &mut Context<'_>) {
        if let moves @ [_, ..] = self.ledger.moves() {
            for attempt in self.ledger.attempts().values() {
                self.deployment.tell_moves(cx, attempt.worker, self.term.query, moves);
            }
        }
    }

    fn tend_silent_workers(&mut self, cx: &mut Context<'_>) {
        let stalled = self.stalled_by_silence(cx);
        let attempts = self.ledger.attempts().values();
        let heard = attempts.filter(|it| cx.is(it.worker, Liveness::Active)).count();
        let is_held_up = !stalled.is_empty() && stalled.len() * STALLED_DIVISOR >= heard;
        for id in cx.workers.silent().clone() {
            let Some(worker) = cx.workers.get(id) else { continue };
            let (heard_at, silence) = (worker.heard_at, worker.silence(cx.now));
            if self.deployment.workers().contains(&id) {
                self.stalls.note_silent(id);
            }
            if self.stalls.is_in_grace(id, silence) {
                continue;
            }
            if is_held_up || silence * worker.hello.slots >= self.ledger.work_on(id) {
                self.do_without_silent(cx, id);
            }
            self.abandon_where(cx, DiscardReason::WorkerSilent, |_, attempt| {
                attempt.worker == id && silence >= heard_at.saturating_sub(attempt.started_at)
            });
        }
        let mut stages = BTreeSet::new();
        for (id, holder, waited) in stalled {
            let attempt = self.ledger.attempts().get(&id);
            let Some(attempt) = attempt.filter(|_| self.stalls.does_without(holder)) else {
                continue;
            };
            let worked = (cx.now - attempt.started_at).saturating_sub(waited);
            if waited >= worked * LONGEST_WAIT_FACTOR {
                self.abandon(cx, id, DiscardReason::InputLost);
            } else {
                stages.insert(attempt.stage);
            }
        }
        self.ensure_inputs_of(cx, stages);
    }

    pub(super) fn ensure_inputs_of(&mut self, cx: &mut Context<'_>, stages: BTreeSet<StageId>) {
        for stage in stages {
            // The query may have started over for the sake of another of them.
            if self.ledger.stages().contains_key(&stage) {
                self.ensure_inputs(cx, stage);
            }
        }
    }

    /// The attempts that wait for a silent holder, each with the holder and the time.
    fn stalled_by_silence(&self, cx: &Context<'_>) -> Vec<(AttemptId, WorkerId, Duration)> {
        let stalled = self.ledger.attempts().iter().filter_map(|(&id, attempt)| {
            let on = cx.workers.get(attempt.worker).filter(|it| it.liveness == Liveness::Active)?;
            let mut own = on.stalled_readers.iter().filter(|it| it.query == self.term.query);
            own.find_map(|reader| {
                let holder =
                    cx.workers.at(&reader.holder).filter(|&it| cx.is(it, Liveness::Silent))?;
                let is_own = reader
                    .attempt
                    .map_or_else(|| self.may_await_broadcast(attempt, holder), |it| it == id);
                is_own.then_some((id, holder, reader.stall.waited))
            })
        });
        stalled.collect()
    }

    /// Whether the attempt may be one of those that wait for a broadcast from the silent `holder`. One
    /// that has begun since the query does without that holder, such as a second source, is not.
    fn may_await_broadcast(&self, attempt: &Attempt, holder: WorkerId) -> bool {
        let fragment = &self.ledger.stage(attempt.stage).stage.fragment;
        let is_lost = |side: &Blocks| self.ledger.has_lost(side.exchange, &Outputs::All);
        fragment.broadcasts().next().is_some()
            && (!self.stalls.does_without(holder) || fragment.sides().any(is_lost))
    }

    /// Makes `worker` the query's last resort for a while.
    pub fn avoid(&mut self, worker: WorkerId, now: Duration) {
        self.exclusions.avoid(worker, now + AVOIDED_FOR);
    }

    /// From now on no new reader waits for the silent `holder`. Its outputs are read from their
    /// replicas, or get second sources when they are needed.
    pub(super) fn do_without_silent(&mut self, cx: &Context<'_>, holder: WorkerId) {
        if self.stalls.do_without(holder) {
            self.trace.fault(cx.now, Some(holder), "fell silent");
            self.trace.expenses.blame(holder, DiscardReason::WorkerSilent);
            self.ledger.lose_outputs(holder, Loss::Silent);
        }
    }

    /// `worker` has spoken after this `silence`.
    pub fn end_silence(&mut self, cx: &mut Context<'_>, worker: WorkerId, silence: Duration) {
        self.stalls.note_false_alarm(worker, silence);
        if !self.stalls.keeps_stalling(worker) {
            self.ledger.discount_pause(worker, silence, cx.now);
        }
        self.welcome_back(cx, worker);
    }

    /// A worker that was late is back, or has claimed its outputs after a takeover.
    pub(super) fn welcome_back(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        self.stalls.welcome_back(worker);
        self.ledger.restore_outputs(worker);
        match self.stalls.keeps_stalling(worker) {
            true => drop(self.ledger.lose_outputs(worker, Loss::Avoided)),
            false => self.call_off_second_sources(cx, worker),
        }
    }

    /// They have lost the race with their first sources, so no slice counts as retried.
    fn call_off_second_sources(&mut self, cx: &mut Context<'_>, holder: WorkerId) {
        let needless = self.ledger.call_off_second_sources(holder);
        self.dismiss(cx, needless, DiscardReason::Outrun);
    }

    /// `worker` has spoken again, and has `lost` so much time to one stall after another. Once that is as
    /// much as recomputing would take, the query does without it for a while.
    pub fn weigh_stalls(&mut self, cx: &mut Context<'_>, worker: WorkerId, lost: Duration) {
        if !self.deployment.workers().contains(&worker)
            || self.stalls.keeps_stalling(worker)
            || !self.stalls.can_spare_one_of(cx.workers.count())
            || self.exclusions.trusted(cx.workers).all(|(id, _)| id == worker)
            || lost < self.time_to_recompute(worker, cx.workers.slots())
        {
            return;
        }
        cx.workers.rest(worker, cx.now);
        self.stalls.note_stalling(worker, self.exclusions.avoid_holder(worker, cx.now));
        self.trace.fault(cx.now, Some(worker), "was slow to serve its outputs");
        self.trace.expenses.blame(worker, DiscardReason::WorkerSlow);
        let since = cx.now.saturating_sub(lost);
        self.abandon_where(cx, DiscardReason::WorkerSlow, |_, attempt| {
            attempt.worker == worker && lost >= since.saturating_sub(attempt.started_at)
        });
        self.ledger.lose_outputs(worker, Loss::Avoided);
        let running = self.ledger.attempts().values().map(|it| it.stage).collect();
        self.ensure_inputs_of(cx, running);
    }

    /// About how long so many `slots` would take for the share that `holder` has had in each stage.
    fn time_to_recompute(&self, holder: WorkerId, slots: u32) -> Duration {
        let stages = self.ledger.stages().values().filter(|it| it.committed_on.contains(&holder));
        let times = stages.filter(|stage| !stage.is_result()).map(|stage| {
            let slices = stage.timing.commits.div_ceil(stage.committed_on.len() as u32);
            stage.timing.took / stage.timing.commits.max(1) * slices.div_ceil(slots.max(1))
        });
        times.sum()
    }

    /// The slices that `stages` read from `holder`, and that can have a second source.
    fn read_from(&self, holder: WorkerId, stages: &BTreeSet<StageId>) -> Vec<(StageId, usize)> {
        let stages = stages.iter().filter_map(|stage| self.ledger.stages().get(stage));
        let reads: BTreeSet<_> = stages.flat_map(|entry| &entry.reads).collect();
        let slices = reads.into_iter().flat_map(|&id| self.ledger.replaceable(id, holder));
        let slices = BTreeSet::from_iter(slices).into_iter();
        slices.flat_map(|it| self.ledger.with_members(it, holder)).collect()
    }

    /// Asks for second sources of what `stages` read from `holder`, as far as its account pays for them.
    fn relieve(&mut self, cx: &mut Context<'_>, holder: WorkerId, stages: &BTreeSet<StageId>) {
        let Some(is_cut_off) = cx.workers.get(holder).map(|it| it.cut_off) else { return };
        for (stage, slice) in self.read_from(holder, stages) {
            let entry = self.ledger.stage(stage);
            let cost = entry.usual(slice, entry.timing.busy.as_secs_f64()).unwrap_or_default();
            let account = self.stalls.account(holder);
            if !account.can_pay(cost, cx.now) || !(is_cut_off || cx.workers.rest(holder, cx.now)) {
                return;
            }
            if account.pay(cost, cx.now) {
                let (what, reason) = match is_cut_off {
                    true => ("was cut off from its peers", DiscardReason::WorkerCutOff),
                    false => ("was slow to serve its outputs", DiscardReason::WorkerSlow),
                };
                self.trace.fault(cx.now, Some(holder), what);
                self.trace.expenses.blame(holder, reason);
            }
            self.avoid(holder, cx.now);
            self.ledger.want_second_source(stage, slice, holder);
        }
    }
}
