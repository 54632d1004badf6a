//! What one query may see of the cluster, and do to it, during one step of the scheduler.

use std::time::Duration;

use pivotwell_protocol::{Order, QueryId, WorkerId};

use crate::event::Action;
use crate::shares::Shares;
use crate::workers::{Liveness, Workers};

const QUERIES_OF_A_CROWD: usize = 16;
const MILLIS_A_TURN: u128 = 50;
const MOST_CROWDING: usize = 8;
const MOST_FOR_THOSE_AHEAD: u32 = 16;

pub struct Context<'a> {
    pub now: Duration,
    /// See [`Limits::reboot_wait`](crate::Limits::reboot_wait).
    pub reboot_wait: Duration,
    pub workers: &'a mut Workers,
    pub shares: &'a Shares,
    pub actions: &'a mut Vec<Action>,
    /// While the query is offered room in a crowd: how many long ones come before it.
    pub long_ahead: u32,
}

impl Context<'_> {
    /// An order for a worker that has left is dropped.
    pub fn send(&mut self, worker: WorkerId, order: Order) {
        if self.workers.get(worker).is_some() {
            self.actions.push(Action::Send { worker, order });
        }
    }

    /// By this factor, a query looks less often for ways to end a stage evenly. Each look costs the one
    /// thread as much among many queries as alone, and there the others use the slots that it leaves free.
    pub fn crowding(&self) -> u32 {
        let crowd = (self.shares.count() / QUERIES_OF_A_CROWD).clamp(1, MOST_CROWDING) as u32;
        crowd * (1 + self.long_ahead / 2).min(MOST_FOR_THOSE_AHEAD)
    }

    /// In a crowd, queries take turns at their reviews, so that no one tick has those of all.
    pub fn is_turn_of(&self, query: QueryId) -> bool {
        let turn = self.now.as_millis() / MILLIS_A_TURN + u128::from(query.0);
        turn.is_multiple_of(self.crowding().into())
    }

    /// A worker that has left is neither active nor silent.
    pub fn is(&self, worker: WorkerId, liveness: Liveness) -> bool {
        self.workers.get(worker).is_some_and(|worker| worker.liveness == liveness)
    }

    /// Empty if the worker has left.
    pub fn address_of(&self, worker: WorkerId) -> String {
        self.workers.get(worker).map(|worker| worker.hello.address.clone()).unwrap_or_default()
    }
}
