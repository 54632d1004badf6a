//! Races a query's stragglers with speculative attempts, and learns from who wins.
//!
//! Which attempts are late is decided in [`crate::stragglers`].

use std::time::Duration;

use pivotwell_protocol::{AttemptId, Counts, WorkerId};

use super::QueryExecution;
use crate::context::Context;
use crate::ledger::{Attempt, SliceEntry, SliceState};
use crate::serve_credit::Loan;
use crate::shares::Length;
use crate::stragglers::LAST_WAVE;
use crate::workers::{Liveness, Worker};

/// A speculative attempt takes the core of a query only if that is due this many times later.
const FAR_LATER: u32 = 16;
/// A race is urgent once the first attempt is this many times longer from its end than a usual one takes.
/// On a holder, it then takes the core of any query which is due later.
const FAR_BEHIND: f64 = 2.0;
/// Shorter tasks, and stages with fewer commits, tell nothing of a worker.
const SHORTEST_TELLING: Duration = Duration::from_millis(10);
const FEWEST_TELLING: u32 = 3;
/// A query that runs more attempts has them examined in turns. Its slices are long anyway.
const EXAMINED_A_TICK: usize = 2048;
/// In a crowd, so does a long query, and a short one that runs more than this.
const FEW_ATTEMPTS: usize = 32;
/// Only so many of the latest of those are raced at one tick. Finding a racer may take a look at each worker.
const RACED_A_TICK: usize = 128;

impl QueryExecution {
    /// Compares the worker of an attempt that is about to commit with the others, and the workers
    /// of the other attempts at its slice with that one.
    pub(super) fn judge(&mut self, cx: &mut Context<'_>, won: &Attempt, counts: &Counts) {
        let rows = self.ledger.stage(won.stage).stage.slices[won.slice].positions.len();
        if let Some(locality) = self.ledger.locality_mut(won.stage) {
            locality.note_commit(won, rows as f64, cx.now);
        }
        let entry = self.ledger.stage(won.stage);
        let SliceEntry { weight, depth, .. } = entry.slices[won.slice];
        let growth = if depth > 0 { weight } else { weight.max(1.0) };
        cx.workers.cost_calibration.observe(entry.stage.usual, counts.busy.div_f64(growth));
        if entry.timing.commits >= FEWEST_TELLING
            && let Some(usual) = entry.usual(won.slice, entry.timing.busy.as_secs_f64())
            && usual > SHORTEST_TELLING.as_secs_f64()
        {
            let factor = counts.busy.as_secs_f64() / usual;
            cx.workers.update(won.worker, |worker| worker.slowness.observe(factor));
        }
        let SliceState::Running { attempts } = &entry.slices[won.slice].state else { return };
        for lost in attempts.iter().map(|other| &self.ledger.attempts()[other]) {
            // A worker that has stalled is as fast as before when it wakes.
            if cx.is(lost.worker, Liveness::Silent) {
                continue;
            }
            self.exclusions.compare(won, lost, cx.now);
            if lost.started_at < won.started_at {
                let factor = (cx.now - lost.started_at).div_duration_f64(cx.now - won.started_at);
                cx.workers.update(lost.worker, |worker| worker.slowness.observe(factor));
            }
        }
    }

    /// In seconds, if `attempt` is the only one at its slice, and its worker is silent. For a short query
    /// it is enough that the worker has gone quiet.
    fn time_on_a_quiet_worker(&self, cx: &Context<'_>, attempt: &Attempt) -> Option<f64> {
        let state = &self.ledger.slice(attempt.stage, attempt.slice).state;
        let is_short = || cx.shares.length(self.term.query, cx.workers.slots()) != Length::Long;
        let is_at_risk = cx.workers.get(attempt.worker)?.is_quiet(cx.now)
            && matches!(state, SliceState::Running { attempts } if attempts.len() == 1)
            && (cx.is(attempt.worker, Liveness::Silent) || is_short());
        is_at_risk.then(|| (cx.now - attempt.started_at).as_secs_f64())
    }

    /// Starts a speculative attempt for each of the slices that will end last.
    pub fn race_stragglers(&mut self, cx: &mut Context<'_>) {
        if self.files.hold_up_the_query()
            || self.is_parked()
            || self.journal.has_unsaved_pivot()
            || !self.put_off.is_empty()
            || self.poison.has_suspects(&self.ledger)
        {
            return;
        }
        let raceable = |&(&id, it): &(&AttemptId, &Attempt)| {
            !self.releases.is_unfetched(it.slice, id)
                && self.ledger.could_read_again(it.stage, it.slice)
        };
        let length = cx.shares.length(self.term.query, cx.workers.slots());
        let mut due = self.ledger.attempts().range(self.next_to_examine..);
        let crowding = cx.crowding() as usize;
        let is_wide = self.ledger.attempts().len() > FEW_ATTEMPTS;
        let ticks = if length == Length::Long || is_wide { crowding } else { 1 };
        let examined = due
            .by_ref()
            .take(self.ledger.attempts().len().div_ceil(ticks).min(EXAMINED_A_TICK / crowding));
        let late = examined.filter(raceable).filter_map(|(_, attempt)| {
            let entry = self.ledger.stage(attempt.stage);
            let is_usable = |id, it: &Worker| self.may_use(cx, length, id, it);
            let lateness = entry.lateness(attempt, cx, is_usable);
            let lateness = lateness.filter(|&left| entry.may_leave_home(attempt, left));
            Some((lateness.or_else(|| self.time_on_a_quiet_worker(cx, attempt))?, *attempt))
        });
        let mut late: Vec<_> = late.collect();
        self.next_to_examine = due.next().map(|(&id, _)| id).unwrap_or_default();
        late.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (left, attempt) in late.into_iter().take(RACED_A_TICK / crowding) {
            if let Some((worker, loan)) = self.racer_for(cx, &attempt, left, length) {
                self.dispatch(cx, attempt.stage, attempt.slice, worker, loan);
            }
        }
    }

    /// Who is to race `attempt`, which has so many seconds `left`, with the consent that it needs.
    fn racer_for(
        &self,
        cx: &Context<'_>,
        attempt: &Attempt,
        left: f64,
        length: Length,
    ) -> Option<(WorkerId, Option<Loan>)> {
        let entry = self.ledger.stage(attempt.stage);
        // A replica on the worker that has the original would be lost with it.
        let original = self.ledger.original_holder(entry, attempt.slice);
        let wanted = |id, it: &Worker| {
            id != attempt.worker
                && Some(id) != original
                && entry.homes.as_ref().is_none_or(|homes| homes.are_teammates(id, attempt.worker))
                && !(length != Length::Long && it.is_quiet(cx.now))
                && self.exclusions.favours(id, cx.now)
                && it.slowness.factor() < LAST_WAVE
        };
        let due = |query| cx.shares.rank(query, cx.workers.slots()).0;
        // Tasks that have been set aside may have all the usual places. A lookup's are beside busy slots.
        let places = if length == Length::Long { length } else { Length::Short };
        let has_room_from = |it: &Worker, later: u32| {
            let gives_way = |query| due(query) / later > due(self.term.query);
            it.is_idle() || it.running_for_others == 0 && it.has_room_for(places, 0, gives_way)
        };
        let stranger = || {
            let has_room = |it: &Worker| has_room_from(it, FAR_LATER);
            let free = self.free_worker(cx, wanted, has_room, Some(attempt.worker));
            free.filter(|&it| Some(it) != original)
        };
        let holders = entry.holders(cx, |id, it: &Worker| self.may_use(cx, length, id, it));
        if !entry.locality.is_held(attempt.slice) || holders.is_slight() {
            return Some((stranger()?, None));
        }
        let usual = entry.usual(attempt.slice, entry.timing.took.as_secs_f64());
        let is_quiet = cx.workers.get(attempt.worker).is_some_and(|it| it.is_quiet(cx.now));
        let is_urgent = is_quiet || usual.is_none_or(|usual| left > FAR_BEHIND * usual);
        let later = if is_urgent { 1 } else { FAR_LATER };
        // The holder's own slices can be passed on, and the attempt's cannot.
        let goes_first = |it: &Worker| {
            let beside_slots = 1 + it.hello.slots as usize / 2;
            it.running.iter().all(|task| task.0 == self.term.query)
                && is_urgent
                && holders.outlasts_stage(left)
                && it.has_room(1 + beside_slots, |_| false)
        };
        let has_room = |it: &Worker| has_room_from(it, later) || goes_first(it);
        if let Some((holder, _)) = holders.others(attempt).find(|(_, it)| has_room(it)) {
            return Some((holder, None));
        }
        let (id, age) = (stranger().filter(|_| is_urgent)?, cx.now - attempt.started_at);
        let (loan, _) =
            holders.borrow(attempt.slice, cx.workers.get(id)?, Some(attempt.worker), age)?;
        Some((id, Some(loan)))
    }
}
