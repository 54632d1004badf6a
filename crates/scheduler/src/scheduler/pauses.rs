//! Keeps the queries at the back of a crowd from filling the scheduling thread with searches for room.
//!
//! Some worker of a large cluster nearly always has a place, and each query would search its holders for a
//! slice to put there. So a query pauses between two searches, the longer the more long ones are ahead of
//! it. All searches together then grow with the logarithm of the crowd. Lookups never pause.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::QueryId;

/// In a smaller cluster a search is cheap, and the next event may be too far off to end a pause in time.
const FEWEST_SLOTS: u32 = 128;
/// With fewer queries, a slot that one leaves idle may well stay so.
const FEWEST_QUERIES: usize = 8;
/// A query is long if it still needs the whole cluster for this time. Shorter ones add up to a long one.
const LONG: Duration = Duration::from_millis(400);
const PAUSE_FOR_EACH: Duration = Duration::from_millis(4);

pub fn is_crowded(slots: u32, queries: usize) -> bool {
    slots >= FEWEST_SLOTS && queries >= FEWEST_QUERIES
}

/// How many long queries the line has had so far.
#[derive(Debug, Default)]
pub struct Ahead(f64);

impl Ahead {
    /// Adds one that `wants` so much slot time, of so many open `queries`. Returns those before it.
    pub fn add(&mut self, wants: Duration, slots: u32, queries: usize) -> u32 {
        let before = self.0 as u32;
        if is_crowded(slots, queries) {
            self.0 += wants.div_duration_f64(LONG * slots).min(1.0);
        }
        before
    }
}

/// When the pause of each query began.
#[derive(Debug, Default)]
pub struct Pauses(BTreeMap<QueryId, Duration>);

impl Pauses {
    /// If so, the next begins. It goes by those who are `ahead` now, so one that moves up is soon asked.
    pub fn is_over(&mut self, query: QueryId, ahead: u32, now: Duration) -> bool {
        if ahead == 0 {
            return true;
        }
        let is_over = self.0.get(&query).is_none_or(|&since| now >= since + PAUSE_FOR_EACH * ahead);
        if is_over {
            self.0.insert(query, now);
        }
        is_over
    }

    pub fn end(&mut self, query: QueryId) {
        self.0.remove(&query);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often so many queries that each want this much of the cluster are asked in 1,000 steps of 1 ms.
    fn searches(queries: u64, wants: Duration, slots: u32) -> usize {
        let mut pauses = Pauses::default();
        let steps = (0..1000).map(Duration::from_millis).map(|now| {
            let mut passed = Ahead::default();
            let ahead = |query| (query, passed.add(wants * slots, slots, queries as usize));
            (0..queries).map(ahead).filter(|it| pauses.is_over(QueryId(it.0), it.1, now)).count()
        });
        steps.sum()
    }

    #[test]
    fn only_a_crowd_of_long_queries_on_a_large_cluster_is_asked_less_often() {
        let (long, short) = (Duration::from_secs(2), Duration::from_millis(1));
        assert!((2000..3000).contains(&searches(200, long, 1000)));
        assert_eq!([searches(200, short, 1000), searches(200, long, 16)], [200_000; 2]);
        assert_eq!(searches(4, long, 1000), 4000);
    }
}
