//! Finds the holders that take far longer than the others to answer one reader.
//!
//! A reader asks all holders for the same buckets, so their replies compare the holders and little
//! else. One that has more rows is allowed more time. Only time in which the reader was reading
//! counts, so that neither a wait for a core nor a busy consumer is held against a holder.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pivotwell_protocol::QueryId;

use super::wire::Request;

/// A reader that waits is woken more often than this. In a longer gap it was doing something else.
const LONGEST_GAP: Duration = Duration::from_millis(75);
const SHORTEST_LAG: Duration = Duration::from_millis(600);
const LAG_FACTOR: f64 = 4.0;
const FEWEST_TO_COMPARE: u32 = 3;

#[derive(Default)]
pub(super) struct SlowSources {
    /// The time spent reading, as of the instant.
    clock: Duration,
    read_at: Option<Instant>,
    open: BTreeMap<String, Open>,
    /// Of the replies that have ended: how many, their time, and their holders' rows.
    ended: u32,
    took: Duration,
    rows: f64,
}

struct Open {
    query: QueryId,
    asked_at: Duration,
    rows: f64,
}

impl SlowSources {
    pub fn advance(&mut self, now: Instant) {
        let gap = self.read_at.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.clock += gap.min(LONGEST_GAP);
    }

    pub fn asked(&mut self, request: &Request) {
        let rows = request.most_rows().0 as f64;
        let open = Open { query: request.query, asked_at: self.clock, rows };
        self.open.insert(request.holder.clone(), open);
    }

    pub fn ended(&mut self, holder: &str) {
        if let Some(open) = self.open.remove(holder) {
            self.ended += 1;
            self.took += self.clock - open.asked_at;
            self.rows += open.rows;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (QueryId, &str)> {
        let lags = |open: &Open| {
            let age = self.clock - open.asked_at;
            let share = (open.rows / self.rows).max(1.0 / f64::from(self.ended));
            age > SHORTEST_LAG && age.as_secs_f64() > LAG_FACTOR * share * self.took.as_secs_f64()
        };
        let comparable = self.open.iter().filter(|_| self.ended >= FEWEST_TO_COMPARE);
        comparable.filter(move |(_, open)| lags(open)).map(|(holder, it)| (it.query, &**holder))
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{AttemptId, ExchangeId, Rows};

    use super::*;

    /// Three holders of a thousand rows have answered in 0.1 s. Says whether a fourth with `rows` lags
    /// after twenty gaps.
    fn lags(rows: u64, gaps: [Duration; 20]) -> bool {
        let (mut slow_sources, mut now) = (SlowSources::default(), Instant::now());
        let mut pass = |slow_sources: &mut SlowSources, gap| {
            now += gap;
            slow_sources.advance(now);
        };
        for (holder, rows) in [("a", 1000), ("b", 1000), ("c", 1000), ("d", rows)] {
            slow_sources.asked(&Request::whole(
                holder,
                QueryId(0),
                AttemptId(0),
                ExchangeId(0),
                Rows(rows),
            ));
        }
        (0..3).for_each(|_| pass(&mut slow_sources, Duration::from_millis(50)));
        ["a", "b", "c"].into_iter().for_each(|holder| slow_sources.ended(holder));
        gaps.into_iter().for_each(|gap| pass(&mut slow_sources, gap));
        slow_sources.iter().eq([(QueryId(0), "d")])
    }

    #[test]
    fn a_holder_lags_only_if_neither_its_rows_nor_the_reader_explain_the_time() {
        let (waits, mut descheduled) = ([Duration::from_millis(50); 20], [Duration::ZERO; 20]);
        descheduled[0] = Duration::from_secs(10);
        assert_eq!(
            [lags(1000, waits), lags(8000, waits), lags(1000, descheduled)],
            [true, false, false]
        );
    }
}
