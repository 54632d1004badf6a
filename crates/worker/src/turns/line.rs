//! The attempts that wait for a core, and which of them is next. It is told the time, and has no clock.
//!
//! - The query with the least rank comes first.
//! - Queries of one rank share the cores by the time that they have computed, however long their turns are.
//! - A query's stages take turns, so that a small one does not wait for a large one's slice.
//! - Of one stage the oldest attempt comes first. It then ends sooner, and a race for the others wastes nothing.
//! - An attempt that has waited for long goes ahead of all that, but such turns get only a small part of the time.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use pivotwell_protocol::{LONGEST_WAIT_FOR_A_TURN, StageId};

use super::recent_time::Level;

/// After a turn that was given for age, other turns get this many times its length before the next.
const RANKED_TIME_FOR_AGED_TIME: u32 = 4;
const MOST_OWED: Duration = Duration::from_secs(1);

/// A query's rank and level. The least comes first.
pub type Place = (Duration, Level);
/// Tells queries apart.
pub type QueryKey = usize;
/// An attempt's stage, its id, and since when it has waited. Ids rise with time.
pub type Waiter = (StageId, u64, Instant);

struct Waiting {
    place: Place,
    waiters: BTreeSet<Waiter>,
    last_stage: Option<StageId>,
}

#[derive(Default)]
pub struct Line {
    queries: HashMap<QueryKey, Waiting>,
    by_place: BTreeSet<(Place, QueryKey)>,
    by_age: BTreeSet<(Instant, Waiter, QueryKey)>,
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
        let first = Waiting { place, waiters: BTreeSet::new(), last_stage: None };
        self.queries.entry(query).or_insert(first).waiters.insert(waiter);
        self.by_age.insert((waiter.2, waiter, query));
        self.move_to(query, place);
    }

    pub fn leave(&mut self, query: QueryKey, waiter: Waiter) {
        self.by_age.remove(&(waiter.2, waiter, query));
        if let Some(Waiting { place, waiters, .. }) = self.queries.get_mut(&query)
            && waiters.remove(&waiter)
            && waiters.is_empty()
        {
            self.by_place.remove(&(*place, query));
            self.queries.remove(&query);
        }
    }

    /// Moves all the waiting attempts of `query`, if it has any.
    pub fn move_to(&mut self, query: QueryKey, place: Place) {
        if let Some(Waiting { place: own, .. }) = self.queries.get_mut(&query) {
            self.by_place.remove(&(std::mem::replace(own, place), query));
            self.by_place.insert((place, query));
        }
    }

    /// The rank of the query that comes first.
    pub fn first_rank(&self) -> Option<Duration> {
        self.by_place.first().map(|((rank, _), _)| *rank)
    }

    /// Takes the next attempt out of the line. Its turn must be [ended](Self::end_turn).
    pub fn next(&mut self, now: Instant) -> Option<(u64, Reason)> {
        let &(since, oldest, its_query) = self.by_age.first()?;
        let reason = if its_query == self.by_place.first()?.1 { Reason::Rank } else { Reason::Age };
        let has_time_for_age =
            self.owed.is_zero() && self.aged_turn.is_none_or(|began| now - began >= MOST_OWED);
        if now - since < LONGEST_WAIT_FOR_A_TURN || reason == Reason::Age && !has_time_for_age {
            return self.next_by_rank();
        }
        self.aged_turn = (reason == Reason::Age).then_some(now).or(self.aged_turn);
        self.leave(its_query, oldest);
        Some((oldest.1, reason))
    }

    pub fn next_by_rank(&mut self) -> Option<(u64, Reason)> {
        let (query, waiter) = self.first()?;
        self.queries.get_mut(&query)?.last_stage = Some(waiter.0);
        self.leave(query, waiter);
        Some((waiter.1, Reason::Rank))
    }

    fn first(&self) -> Option<(QueryKey, Waiter)> {
        let &(_, query) = self.by_place.first()?;
        let Waiting { waiters, last_stage, .. } = &self.queries[&query];
        let of_next_stage = waiters.iter().find(|it| Some(it.0) > *last_stage);
        Some((query, *of_next_stage.or(waiters.first())?))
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
                line.join(query, place(query, &times[query], now), (StageId(0), id, now));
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
            line.join(query, place(query, &times[query], now), (StageId(0), id, now));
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
    fn the_stages_of_a_query_take_turns_and_each_runs_its_oldest_attempt() {
        let (mut line, now) = (Line::default(), Instant::now());
        let place = (Duration::ZERO, RecentTime::default().level(now));
        let waiter = |id| (StageId(u32::from(id == 3)), id, now);
        (0..4).for_each(|id| line.join(0, place, waiter(id)));
        let order = [(); 4].map(|()| {
            let (id, _) = line.next(now).unwrap();
            line.join(0, place, waiter(id));
            id
        });
        assert_eq!(order, [0, 3, 0, 3]);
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
