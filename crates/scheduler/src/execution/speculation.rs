//! Races a query's stragglers with speculative attempts, and learns from who wins.
//!
//! Which attempts are late is decided in [`crate::stragglers`].

use std::time::Duration;

use pivotwell_protocol::{AttemptId, Counts};

use super::QueryExecution;
use crate::context::Context;
use crate::ledger::{Attempt, SliceState};
use crate::shares::Length;
use crate::stragglers::LAST_WAVE;
use crate::workers::{Liveness, Worker};

/// A speculative attempt takes the core of a query only if that is due this many times later.
const FAR_LATER: u32 = 16;
/// Shorter tasks, and stages with fewer commits, tell nothing of a worker.
const SHORTEST_TELLING: Duration = Duration::from_millis(10);
const FEWEST_TELLING: u32 = 3;
/// A query that runs more attempts has them examined in turns. Its slices are long anyway.
const EXAMINED_A_TICK: usize = 2048;

impl QueryExecution {
    /// Compares the worker of an attempt that is about to commit with the others, and the workers
    /// of the other attempts at its slice with that one.
    pub(super) fn judge(&mut self, cx: &mut Context<'_>, won: &Attempt, counts: &Counts) {
        let entry = self.ledger.stage(won.stage);
        let growth = entry.slices[won.slice].weight.max(1.0);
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
            || self.journal.has_unsaved_pivot()
            || self.poison.has_suspects(&self.ledger)
        {
            return;
        }
        // A running attempt may already have read an output that has since been lost. A speculative
        // attempt could not read it.
        let is_whole = |id| self.ledger.exchanges().get(id).is_none_or(|it| it.lost.is_empty());
        let raceable = |&(&id, it): &(&AttemptId, &Attempt)| {
            !self.releases.is_unfetched(it.slice, id)
                && self.ledger.stage(it.stage).reads.iter().all(is_whole)
        };
        let mut due = self.ledger.attempts().range(self.next_to_examine..);
        let examined = due.by_ref().take(EXAMINED_A_TICK);
        let late = examined.filter(raceable).filter_map(|(_, attempt)| {
            let lateness = self.ledger.stage(attempt.stage).lateness(attempt, cx);
            Some((lateness.or_else(|| self.time_on_a_quiet_worker(cx, attempt))?, *attempt))
        });
        let mut late: Vec<_> = late.collect();
        self.next_to_examine = due.next().map(|(&id, _)| id).unwrap_or_default();
        late.sort_by(|a, b| b.0.total_cmp(&a.0));
        let is_short = cx.shares.length(self.term.query, cx.workers.slots()) != Length::Long;
        for (_, attempt) in late {
            // A replica on the worker that has the original would be lost with it.
            let original =
                self.ledger.original_holder(self.ledger.stage(attempt.stage), attempt.slice);
            let wanted = |id, it: &Worker| {
                id != attempt.worker
                    && Some(id) != original
                    && !(is_short && it.is_quiet(cx.now))
                    && self.exclusions.favours(id, cx.now)
                    && it.slowness.factor() < LAST_WAVE
            };
            let due = |query| cx.shares.rank(query, cx.workers.slots()).0;
            let gives_way = |query| due(query) / FAR_LATER > due(self.term.query);
            let has_room = |it: &Worker| {
                it.is_idle() || it.running_for_others == 0 && it.has_room(0, gives_way)
            };
            let holder = self
                .ledger
                .holders_of(cx, &attempt)
                .find(|&(id, it)| wanted(id, it) && has_room(it));
            let holder = holder.map(|(id, _)| id);
            if let Some(worker) =
                holder.or_else(|| self.free_worker(cx, wanted, has_room, Some(attempt.worker)))
                && Some(worker) != original
            {
                self.dispatch(cx, attempt.stage, attempt.slice, worker);
            }
        }
    }
}
