//! The queries that have a slice to start, and the order in which they are offered room.
//!
//! Each step needs that order. A query's rank changes at once only by its own events, and otherwise drifts.
//! So among many queries, the others' ranks may be a few milliseconds old.
//!
//! A hundred lookups of one hot row may wait for its two holders, while all other workers are idle. Such a
//! query is not asked again until one of its holders has fewer tasks than when it found no room there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use pivotwell_protocol::{QueryId, WorkerId};

use crate::shares::Rank;
use crate::workers::Workers;

const FEW_QUERIES: usize = 16;
/// All are ranked again after this long for each, which is under a hundredth of the scheduler's time.
const PAUSE_FOR_A_QUERY: Duration = Duration::from_micros(25);
/// Ranks drift, and a stranger may take a slice that has waited. No event tells of either.
const LONGEST_UNASKED: Duration = Duration::from_millis(30);

#[derive(Debug, Default)]
pub struct Line {
    queries: BTreeMap<QueryId, Waiting>,
    ranked_at: Duration,
}

#[derive(Debug, Default)]
struct Waiting {
    rank: Option<Rank>,
    /// The tasks that it may send beside full slots.
    beside_slots: usize,
    /// The only workers that it has a use for, each with the tasks that it had when it had no room.
    full_holders: Vec<(WorkerId, usize)>,
    unasked_until: Duration,
}

impl Line {
    /// Also for one that is in line, and has had an event.
    pub fn enter(&mut self, query: QueryId, beside_slots: usize) {
        self.queries.insert(query, Waiting { beside_slots, ..Waiting::default() });
    }

    pub fn await_holders(&mut self, query: QueryId, full: Vec<(WorkerId, usize)>, now: Duration) {
        if let Some(it) = self.queries.get_mut(&query) {
            (it.full_holders, it.unasked_until) = (full, now + LONGEST_UNASKED);
        }
    }

    pub fn has_only_full_holders(&self, query: QueryId, workers: &Workers, now: Duration) -> bool {
        let is_full = |&(id, tasks): &(WorkerId, usize)| {
            workers.get(id).is_some_and(|it| it.takes_work() && it.running.len() >= tasks)
        };
        let waiting = self.queries.get(&query);
        waiting.is_some_and(|it| now < it.unasked_until && it.full_holders.iter().all(is_full))
    }

    pub fn leave(&mut self, query: QueryId) {
        self.queries.remove(&query);
    }

    pub fn most_beside_slots(&self) -> usize {
        self.queries.values().map(|it| it.beside_slots).max().unwrap_or(1)
    }

    pub fn order(
        &mut self,
        now: Duration,
        rank: impl Fn(QueryId) -> Rank,
    ) -> BinaryHeap<Reverse<Rank>> {
        let count = self.queries.len();
        if count <= FEW_QUERIES || now >= self.ranked_at + PAUSE_FOR_A_QUERY * count as u32 {
            self.ranked_at = now;
            self.queries.values_mut().for_each(|it| it.rank = None);
        }
        let ranked =
            self.queries.iter_mut().map(|(&query, it)| *it.rank.get_or_insert_with(|| rank(query)));
        ranked.map(Reverse).collect()
    }
}
