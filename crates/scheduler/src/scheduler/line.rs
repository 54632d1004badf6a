//! The queries that have a slice to start, and the order in which they are offered room.
//!
//! Each step needs that order. A query's rank changes at once only by its own events, and otherwise drifts.
//! So among many queries, the others' ranks may be a few milliseconds old.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use pivotwell_protocol::QueryId;

use crate::shares::Rank;

const FEW_QUERIES: usize = 16;
/// All are ranked again after this long for each, which is under a hundredth of the scheduler's time.
const PAUSE_FOR_A_QUERY: Duration = Duration::from_micros(25);

#[derive(Debug, Default)]
pub struct Line {
    /// Each with its rank, if that is known, and the tasks that it may send beside full slots.
    queries: BTreeMap<QueryId, (Option<Rank>, usize)>,
    ranked_at: Duration,
}

impl Line {
    /// Also for one that is in line, and has had an event.
    pub fn enter(&mut self, query: QueryId, beside_slots: usize) {
        self.queries.insert(query, (None, beside_slots));
    }

    pub fn leave(&mut self, query: QueryId) {
        self.queries.remove(&query);
    }

    pub fn most_beside_slots(&self) -> usize {
        self.queries.values().map(|it| it.1).max().unwrap_or(1)
    }

    pub fn order(
        &mut self,
        now: Duration,
        rank: impl Fn(QueryId) -> Rank,
    ) -> BinaryHeap<Reverse<Rank>> {
        let count = self.queries.len();
        if count <= FEW_QUERIES || now >= self.ranked_at + PAUSE_FOR_A_QUERY * count as u32 {
            self.ranked_at = now;
            self.queries.values_mut().for_each(|it| it.0 = None);
        }
        let ranked =
            self.queries.iter_mut().map(|(&query, it)| *it.0.get_or_insert_with(|| rank(query)));
        ranked.map(Reverse).collect()
    }
}
