//! What one query can do to make room on the workers' disks.
//!
//! The scheduler decides which query does what.

use std::collections::BTreeSet;

use pivotwell_protocol::ExchangeId;
use pivotwell_protocol::profile::DiscardReason;

use super::QueryExecution;
use crate::admission::Wait;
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
    pub fn hold_back(&mut self, cx: &mut Context<'_>, reason: Option<Wait>) {
        self.held_back = reason;
        if reason == Some(Wait::Memory) {
            self.release_broadcasts(cx);
        }
    }

    pub fn held_back(&self) -> Option<Wait> {
        self.held_back
    }

    /// A worker frees each once no attempt uses it, and builds it again for the next that does.
    pub(super) fn release_broadcasts(&mut self, cx: &mut Context<'_>) {
        let running = self.ledger.attempts().values().map(|it| &it.stage);
        let stages = std::collections::BTreeSet::from_iter(running.chain(self.ledger.wanting()));
        let fragments = stages.into_iter().map(|&id| &self.ledger.stage(id).stage.fragment);
        let broadcasts =
            std::collections::BTreeSet::from_iter(fragments.flat_map(|it| it.broadcasts()));
        for broadcast in broadcasts {
            let order = pivotwell_protocol::Order::Release { query: self.term.query, broadcast };
            self.deployment.send_to_all(cx, &order);
        }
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
