//! A task that is too much for one worker's memory or disk may still fit another's.

use std::time::Duration;

use pivotwell_protocol::{Error, SqlState, Wear};

use super::QueryExecution;
use super::recovery::MAX_FAILURES;
use crate::context::Context;
use crate::ledger::Attempt;
use crate::workers::DEAD_AFTER;

/// Each try fills a disk, so a slice that is too large for all of them must not try them all.
const MOST_DISKS_FILLED: u32 = 3;
/// Something else may have filled a file system. It has as long to pass as any other trouble of a worker.
const LONGEST_WAIT_FOR_SPACE: Duration = Duration::from_secs(15);
const TIME_BETWEEN_TRIES: Duration = Duration::from_secs(2);

impl QueryExecution {
    /// Goes on with the workers that have more memory, if there are any.
    pub(super) fn outgrow_memory(&mut self, cx: &mut Context<'_>, attempt: &Attempt, error: Error) {
        let own = cx.workers.get(attempt.worker).map(|it| it.hello.memory_budget);
        let (larger, others): (Vec<_>, Vec<_>) = (self.exclusions.trusted(cx.workers))
            .map(|(id, worker)| (id, worker.hello.memory_budget))
            .partition(|&(_, budget)| own.is_some_and(|own| budget > own));
        if larger.is_empty() {
            let is_one_away = cx.workers.expected_back(cx.now).any(|budget| Some(budget) > own);
            return self.wait_or_fail(cx, attempt, error, is_one_away);
        }
        for (worker, _) in others {
            self.exclusions.exclude(cx, worker);
        }
    }

    /// Puts off a task that lacked the memory which lost threads hold, if a fresh worker is on its way.
    /// That can take longer than all of a task's tries.
    pub(super) fn awaits_a_restart(
        &mut self,
        cx: &Context<'_>,
        attempt: &Attempt,
        error: &Error,
    ) -> bool {
        let waits = error.state == SqlState::OUT_OF_MEMORY
            && cx.workers.get(attempt.worker).is_some_and(|it| it.wear == Wear::Heavy)
            && cx.workers.is_one_restarting(cx.now);
        if waits {
            self.ledger.back_off(attempt.stage, cx.now + TIME_BETWEEN_TRIES);
        }
        waits
    }

    /// Goes on without that worker, if there is another.
    pub(super) fn outgrow_disk(&mut self, cx: &mut Context<'_>, attempt: &Attempt, error: Error) {
        // A disk that was full already says nothing of this slice's size.
        let was_full = self.exclusions.note_full_disk(attempt.worker);
        match self.exclusions.exclude_filled(cx, attempt.worker) {
            true if was_full => {}
            true => self.count_failure(cx, attempt, error, MOST_DISKS_FILLED),
            false => {
                let is_one_away = cx.workers.expected_back(cx.now).next().is_some();
                self.wait_or_fail(cx, attempt, error, is_one_away)
            }
        }
    }

    /// No worker that takes work has the room. One that `is_away` may have.
    fn wait_or_fail(&mut self, cx: &Context<'_>, attempt: &Attempt, error: Error, is_away: bool) {
        // In a large cluster some worker is always away.
        match is_away && self.exclusions.note_no_room(attempt, cx.now) < DEAD_AFTER {
            true => self.ledger.back_off(attempt.stage, cx.now + TIME_BETWEEN_TRIES),
            false => self.fail(error),
        }
    }

    /// The same if the file system is full before the budget is, but only once that has lasted.
    pub(super) fn lack_space(&mut self, cx: &mut Context<'_>, attempt: &Attempt, error: Error) {
        if self.give_up_relays(cx) {
            return;
        }
        let was_full = self.exclusions.note_full_disk(attempt.worker);
        let most = match self.exclusions.note_no_room(attempt, cx.now) < LONGEST_WAIT_FOR_SPACE {
            true => MAX_FAILURES,
            false => MOST_DISKS_FILLED,
        };
        if !(self.exclusions.exclude(cx, attempt.worker) && was_full) {
            self.count_failure(cx, attempt, error, most);
        }
    }
}
