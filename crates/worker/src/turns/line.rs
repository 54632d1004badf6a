//! The attempts that wait for a core, and which of them is next. It is told the time, and has no clock.
//!
//! - The query with the least rank comes first.
//! - Queries of one rank share the cores by the time that they have computed, however long their turns are.
//! - A query's own attempts take turns.
//! - An attempt that has waited for long goes ahead of all that, but such turns get only a small part of the time.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use pivotwell_protocol::LONGEST_WAIT_FOR_A_TURN;

use super::recent_time::Level;

/// After a turn that was given for age, other turns get this many times its length before the next.
const RANKED_TIME_FOR_AGED_TIME: u32 = 4;
const MOST_OWED: Duration = Duration::from_secs(1);

/// A query's rank and level. The least comes first.
pub type Place = (Duration, Level);
/// Tells queries apart.
pub type QueryKey = usize;
/// Since when an attempt has waited, and its id.
pub type Waiter = (Instant, u64);

#[derive(Default)]
pub struct Line {
    queries: HashMap<QueryKey, (Place, BTreeSet<Waiter>)>,
    by_place: BTreeSet<(Place, QueryKey)>,
    by_age: BTreeSet<(Waiter, QueryKey)>,
    /// The time that turns by rank are owed.
    owed: Duration,
    /// When a turn that was given for age began, if it has not ended.
    aged_turn: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    Rank,
    Age,
}

impl Line {
    pub fn join(&mut self, query: QueryKey, place: Place, waiter: Waiter) {
        self.queries.entry(query).or_insert((place, BTreeSet::new())).1.insert(waiter);
        self.by_age.insert((waiter, query));
        self.move_to(query, place);
    }

    pub fn leave(&mut self, query: QueryKey, waiter: Waiter) {
        self.by_age.remove(&(waiter, query));
        if let Some((place, waiters)) = self.queries.get_mut(&query)
            && waiters.remove(&waiter)
            && waiters.is_empty()
        {
            self.by_place.remove(&(*place, query));
            self.queries.remove(&query);
        }
    }

    /// Moves all the waiting attempts of `query`, if it has any.
    pub fn move_to(&mut self, query: QueryKey, place: Place) {
        if let Some((own, _)) = self.queries.get_mut(&query) {
            self.by_place.remove(&(std::mem::replace(own, place), query));
            self.by_place.insert((place, query));
        }
    }

    /// Takes the next attempt out of the line. Its turn must be [ended](Self::end_turn).
    pub fn next(&mut self, now: Instant) -> Option<(u64, Reason)> {
        let (&(oldest, its_query), &(_, first)) = (self.by_age.first()?, self.by_place.first()?);
        let is_by_age = its_query != first
            && self.owed.is_zero()
            && self.aged_turn.is_none_or(|began| now - began >= MOST_OWED)
            && now - oldest.0 >= LONGEST_WAIT_FOR_A_TURN;
        let (query, waiter, reason) = match is_by_age {
            true => (its_query, oldest, Reason::Age),
            false => (first, *self.queries[&first].1.first()?, Reason::Rank),
        };
        self.aged_turn = is_by_age.then_some(now).or(self.aged_turn);
        self.leave(query, waiter);
        Some((waiter.1, reason))
    }

    pub fn end_turn(&mut self, reason: Reason, turn: Duration) {
        self.aged_turn.take_if(|_| reason == Reason::Age);
        self.owed = match reason {
            Reason::Rank => self.owed.saturating_sub(turn),
            Reason::Age => MOST_OWED.min(self.owed + turn * RANKED_TIME_FOR_AGED_TIME),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::super::recent_time::RecentTime;
    use super::*;

    /// Each query has a rank in seconds, a number of endless attempts, and turns of so many microseconds. Returns
    /// the percent of one core that each gets, and the longest wait of any attempt.
    fn shares<const N: usize>(queries: [(u64, u64, u64); N]) -> ([u64; N], Duration) {
        let mut times = queries.map(|_| RecentTime::default());
        let (mut line, mut computed) = (Line::default(), [Duration::ZERO; N]);
        let place = |query: usize, time: &RecentTime, now| {
            (Duration::from_secs(queries[query].0), time.level(now))
        };
        let began = Instant::now() + Duration::from_secs(1);
        let (mut now, mut since, mut longest_wait) = (began, HashMap::new(), Duration::ZERO);
        for (query, &(_, attempts, _)) in queries.iter().enumerate() {
            for attempt in 0..attempts {
                let id = attempt * N as u64 + query as u64;
                line.join(query, place(query, &times[query], now), (now, id));
            }
        }
        while now - began < Duration::from_secs(20) {
            let (id, reason) = line.next(now).unwrap();
            let query = id as usize % N;
            let turn = Duration::from_micros(queries[query].2);
            longest_wait = longest_wait.max(now - since.insert(id, now + turn).unwrap_or(began));
            times[query].begin_turn();
            (now, computed[query]) = (now + turn, computed[query] + turn);
            times[query].end_turn(turn, now);
            line.end_turn(reason, turn);
            line.join(query, place(query, &times[query], now), (now, id));
        }
        let percent = |time: Duration| (100.0 * time.div_duration_f64(now - began)).round() as u64;
        (computed.map(percent), longest_wait)
    }

    #[test]
    fn queries_of_one_rank_get_equal_time_whatever_their_turns_and_attempts() {
        let (percents, _) = shares([(10, 1, 300), (10, 1, 40_000), (10, 6, 2000), (10, 2, 20_000)]);
        assert!(percents.iter().all(|it| (23..=27).contains(it)), "{percents:?}");
    }

    #[test]
    fn costly_turns_of_later_queries_take_a_fifth_and_none_starves() {
        let mut queries = [(60, 1, 50_000); 9];
        queries[0] = (3, 2, 300);
        let (percents, longest_wait) = shares(queries);
        assert!(percents[0] >= 79, "{percents:?}");
        assert!(longest_wait < Duration::from_millis(2100), "{longest_wait:?}");
    }
}
