//! How long each unfinished query has run, without trust in any wall clock.
//!
//! A coordinator times each query from when it first sees it, and tells the others. So one that starts
//! later learns what it missed. No age is ever too high, so the highest is the best.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use pivotwell_protocol::QueryId;

pub type Ages = HashMap<QueryId, Duration>;

/// For each query, the earliest moment at which it is known to have run.
#[derive(Default)]
pub struct QueryStarts(HashMap<QueryId, Instant>);

impl QueryStarts {
    /// Forgets all but the `unfinished`. The ages that were `told` were measured before `now`.
    pub fn note(
        &mut self,
        unfinished: impl Iterator<Item = QueryId>,
        told: &[&Ages],
        now: Instant,
    ) {
        let start_of = |query| {
            let starts = told.iter().filter_map(|ages| now.checked_sub(*ages.get(&query)?));
            starts.chain(self.0.get(&query).copied()).min().unwrap_or(now)
        };
        self.0 = unfinished.map(|query| (query, start_of(query))).collect();
    }

    pub fn ages(&self, now: Instant) -> Ages {
        self.0.iter().map(|(&query, &start)| (query, now - start)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rec35_an_age_is_learnt_once_and_ends_with_its_query() {
        let (query, seconds, now) = (QueryId(1), Duration::from_secs, Instant::now());
        let told = Ages::from([(query, seconds(20)), (QueryId(2), seconds(90))]);
        let mut starts = QueryStarts::default();
        for round in 0..5 {
            let now = now + seconds(round);
            let echo = starts.ages(now);
            starts.note([query].into_iter(), &[&told, &echo], now);
            assert_eq!(starts.ages(now), Ages::from([(query, seconds(20 + round))]));
        }
        starts.note([].into_iter(), &[&told], now);
        assert_eq!(starts.ages(now), Ages::new());
    }
}
