//! Keeps workers' turns in the order of the queries' ranks, which change while tasks run.

use std::collections::BTreeMap;

use pivotwell_protocol::{Order, QueryId, WorkerId};

use crate::event::Action;
use crate::shares::Shares;
use crate::workers::Workers;

/// For each worker whose tasks compete for its cores: its queries, in the order that it was last told.
#[derive(Debug, Default)]
pub struct DueOrders(BTreeMap<WorkerId, Vec<QueryId>>);

impl DueOrders {
    /// Tells the workers for which that order has changed.
    pub fn tick(&mut self, workers: &Workers, shares: &Shares, actions: &mut Vec<Action>) {
        let mut told = std::mem::take(&mut self.0);
        for (worker, it) in
            workers.by_load().filter(|it| it.1.running.len() > it.1.hello.slots as usize)
        {
            let mut queries = Vec::from_iter(it.running.iter().map(|task| task.0));
            queries.dedup();
            // The tasks of an ended query need a turn to notice that.
            queries.retain(|&query| shares.user(query).is_some());
            let rank = |&query: &QueryId| shares.rank(query, workers.slots());
            queries.sort_by_cached_key(rank);
            if queries.len() > 1 && told.remove(&worker).as_ref() != Some(&queries) {
                let order = Order::Due(queries.iter().map(|it| (*it, rank(it).0)).collect());
                actions.push(Action::Send { worker, order });
            }
            self.0.insert(worker, queries);
        }
    }
}
