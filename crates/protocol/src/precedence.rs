//! Which query's attempt a worker computes next. Real and simulated workers share this rule.

use std::time::Duration;

/// An attempt that has waited this long gets one turn whatever its precedence. So it notices a
/// cancellation, and reads on before its sources give it up.
pub const LONGEST_WAIT_FOR_A_TURN: Duration = Duration::from_millis(200);
/// How far a query can fall back unknown to its coordinator, which soon learns what its attempts take.
const LATEST: Duration = Duration::from_secs(10);
/// How fast a query falls back, by the square of the seconds that it computes unknown to its
/// coordinator. An attempt that never ends has reached [`LATEST`] after 0.6 s.
const FALLING_BACK: f64 = 50.0;

/// A worker may be several times slower than the usual one, and have two of a query's tasks for each slot.
const EXPECTED_AT_MOST: u32 = 8;

/// A query's standing on one worker.
#[derive(Clone, Copy, Debug, Default)]
pub struct Precedence {
    due: Duration,
    /// What it may compute before that is a surprise to its coordinator.
    foreseen: Duration,
    computed: Duration,
}

impl Precedence {
    /// Both are those of the query's latest [task](crate::Task::due).
    pub fn new(due: Duration, expected: Duration) -> Self {
        Self { due, foreseen: expected.saturating_mul(EXPECTED_AT_MOST), computed: Duration::ZERO }
    }

    /// Takes an [`Order::Due`](crate::Order::Due), which knows nothing of what has been computed.
    pub fn revise(&mut self, due: Duration) {
        self.due = due;
    }

    /// One of the query's attempts has had a turn, on a worker with so many slots.
    pub fn charge(&mut self, turn: Duration, slots: u32) {
        self.computed = (self.computed + turn / slots.max(1)).min(LATEST);
    }

    /// The least computes first. A coordinator learns what a task costs only when it ends, so a
    /// query that was taken for short loses its place here.
    pub fn rank(&self) -> Duration {
        let surprise = self.computed.saturating_sub(self.foreseen);
        let overrun =
            self.computed + surprise.mul_f64(FALLING_BACK * surprise.as_secs_f64().powi(2));
        self.due.max(overrun.min(LATEST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_of_a_minute_goes_ahead_of_one_of_an_hour() {
        let [minute, hour] =
            [60, 3600].map(|it| Precedence::new(Duration::from_secs(it), Duration::ZERO));
        assert!(minute.rank() < hour.rank());
    }

    #[test]
    fn a_task_that_takes_about_as_long_as_expected_keeps_its_place() {
        let mut first = Precedence::new(Duration::from_secs(3), Duration::from_millis(300));
        first.charge(Duration::from_secs(1), 1);
        assert_eq!(first.rank(), Duration::from_secs(3));
    }

    #[test]
    fn a_task_that_was_taken_for_short_soon_ranks_with_the_longest() {
        let (mut endless, report) =
            (Precedence::default(), Precedence::new(LATEST, Duration::ZERO));
        endless.charge(Duration::from_millis(100), 1);
        assert!(endless.rank() < report.rank());
        endless.charge(Duration::from_millis(500), 1);
        assert_eq!(endless.rank(), report.rank());
    }
}
