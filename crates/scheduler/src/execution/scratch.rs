//! What one query can do to make room on the workers' disks.
//!
//! The scheduler decides which query does what.

use std::collections::BTreeSet;

use pivotwell_protocol::ExchangeId;
use pivotwell_protocol::profile::DiscardReason;

use super::QueryExecution;
use crate::context::Context;
use crate::ledger::DROPPED;

impl QueryExecution {
    /// Deletes the exchanges that only a recomputation would read. Says whether there were any.
    pub fn drop_consumed_exchanges(&mut self, cx: &mut Context<'_>) -> bool {
        let mut kept = self.needed_exchanges();
        let stages = self.ledger.attempts().values().map(|it| self.ledger.stage(it.stage));
        kept.extend(stages.flat_map(|entry| &entry.reads));
        self.drop_outputs(cx, &kept)
    }

    /// Gives up all that can be computed again, and starts nothing until it is resumed.
    pub fn suspend(&mut self, cx: &mut Context<'_>) {
        self.is_suspended = true;
        // The workers that it has avoided for their full disks will have room when it goes on.
        self.exclusions = Default::default();
        self.trace.fault(cx.now, None, "was suspended, to make room on the disks");
        self.abandon_where(cx, DiscardReason::DiskFull, |_, _| true);
        self.drop_outputs(cx, &BTreeSet::new());
    }

    pub fn resume(&mut self) {
        self.is_suspended = false;
    }

    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// A query that is held back keeps its outputs, and starts nothing.
    pub fn hold_back(&mut self, is_held_back: bool) {
        self.is_held_back = is_held_back;
    }

    pub fn is_held_back(&self) -> bool {
        self.is_held_back
    }

    /// Deletes the replicas of outputs that can be computed again. Says whether there were any.
    pub fn drop_spare_copies(&mut self, cx: &mut Context<'_>) -> bool {
        let dropped = self.ledger.drop_spare_copies();
        let any = !dropped.is_empty();
        self.dismiss(cx, dropped, DiscardReason::DiskFull);
        any
    }

    /// Others must not fail for the sake of a query that may never go on. Says whether it had any.
    pub fn drop_if_parked(&mut self, cx: &mut Context<'_>) -> bool {
        self.is_parked() && self.is_at_rest() && self.drop_outputs(cx, &BTreeSet::new())
    }

    fn drop_outputs(&mut self, cx: &mut Context<'_>, kept: &BTreeSet<ExchangeId>) -> bool {
        let dropped = self.ledger.drop_outputs(kept);
        let any = !dropped.is_empty();
        self.trace.expenses.blame(DROPPED, DiscardReason::DiskFull);
        self.dismiss(cx, dropped, DiscardReason::DiskFull);
        any
    }
}
