//! Copies a query's outputs ahead of the loss of their holder, where that costs less than the loss would.
//!
//! A draining worker is sure to leave, so it hands over all that is still needed. Any other may be lost
//! at the rate that the cluster has lately seen, so an exchange is copied if it is small for the work
//! behind it. That begins while it is written, or a long stage might lose its outputs as fast as it makes
//! them. No reader waits for these copies, and none is made while the disks are filling up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::{ExchangeId, WorkerId};

use super::QueryExecution;
use crate::context::Context;
use crate::workers::Worker;

/// Nothing is copied for a younger query, which will probably end before its holders leave.
const YOUNGEST_QUERY: Duration = Duration::from_secs(1);
/// In seconds, or else this share of the time between two faults.
const TIME_BETWEEN_REVIEWS: f64 = 1.0;
const SHARE_OF_CALM: f64 = 0.05;
/// The slot time of a copy at both of its ends, for each byte and for each output.
const COPYING_A_BYTE: Duration = Duration::from_nanos(10);
const COPYING_AN_OUTPUT: Duration = Duration::from_millis(3);

#[derive(Debug, Default)]
pub struct Precautions {
    review_at: Duration,
    /// When each draining worker last handed an output over. Older attempts may still read it there.
    handed_over_at: BTreeMap<WorkerId, Duration>,
}

impl QueryExecution {
    pub(super) fn needed_exchanges(&self) -> BTreeSet<ExchangeId> {
        self.ledger.needed_exchanges(self.planner.exchanges_in_plan())
    }

    /// To be called at each tick, with the workers that are `draining` and the number of all `queries`.
    pub fn take_precautions(&mut self, cx: &Context<'_>, draining: &[WorkerId], queries: usize) {
        let is_review_due = cx.now >= self.precautions.review_at && cx.is_turn_of(self.term.query);
        if self.age(cx.now) < YOUNGEST_QUERY || !is_review_due && draining.is_empty() {
            return;
        }
        let mut needed = self.needed_exchanges();
        needed.retain(|&exchange| self.ledger.can_copy(exchange));
        let workers = self.exclusions.trusted(cx.workers).count() as u32;
        for &leaving in draining.iter().filter(|_| workers > 0) {
            for &exchange in &needed {
                let stays = |id| cx.workers.get(id).is_some_and(Worker::takes_work);
                if self.ledger.hand_over(exchange, leaving, stays) {
                    self.precautions.handed_over_at.insert(leaving, cx.now);
                }
                self.ledger.want_replicas(exchange, |output| output.holder == leaving);
            }
        }
        if is_review_due {
            let calm = SHARE_OF_CALM / cx.workers.faults_a_second(cx.now);
            self.precautions.review_at =
                cx.now + Duration::from_secs_f64(calm.min(TIME_BETWEEN_REVIEWS));
            let has_target = workers as usize + draining.len() > 1;
            self.ledger.retire_copies(|exchange| has_target && needed.contains(&exchange));
            if workers < 2 || cx.workers.are_disks_filling() {
                return;
            }
            let slots = cx.workers.slots().div_ceil(queries as u32);
            for (exchange, loss) in self.ledger.costs_of_a_loss(workers, slots) {
                if needed.contains(&exchange)
                    && !self.ledger.is_written_by_a_relay(exchange)
                    && self.is_worth_copying(cx, exchange, loss, workers)
                {
                    self.ledger.want_replicas(exchange, |_| true);
                }
            }
        }
    }

    /// A query is expected to go on for as long as it has run, with an equal share of the slots. With copies,
    /// each loss of one of the `workers` still costs new ones, for its outputs and for its replicas.
    fn is_worth_copying(
        &self,
        cx: &Context<'_>,
        exchange: ExchangeId,
        loss: Duration,
        workers: u32,
    ) -> bool {
        let Some((bytes, outputs)) = self.ledger.size_so_far(exchange) else { return false };
        let copying = COPYING_A_BYTE.mul_f64(bytes.0 as f64) + COPYING_AN_OUTPUT * outputs as u32;
        // Time in the queue, or behind a client that does not read, says nothing of the work to come.
        let losses = cx.workers.expected_losses(self.age(cx.now).min(self.service), cx.now);
        loss.saturating_sub(2 * copying / workers).mul_f64(losses) > copying
    }

    /// Whether the query would have to repeat any work if the draining `worker` left now.
    pub(super) fn would_miss(&self, worker: WorkerId) -> bool {
        let handed_over_at = self.precautions.handed_over_at.get(&worker).copied();
        let mut needed = self.needed_exchanges();
        for attempt in self.ledger.attempts().values() {
            let reads = &self.ledger.stage(attempt.stage).reads;
            if attempt.worker == worker
                || Some(attempt.started_at) <= handed_over_at && !reads.is_empty()
            {
                return true;
            }
            needed.extend(reads);
        }
        needed.into_iter().any(|exchange| self.ledger.has_rows_on(exchange, worker))
    }
}
