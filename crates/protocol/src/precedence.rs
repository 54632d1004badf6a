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

/// A query's standing on one worker.
#[derive(Clone, Copy, Debug, Default)]
pub struct Precedence {
    due: Duration,
    computed: Duration,
}

impl Precedence {
    /// `due` is that of the query's latest [task](crate::Task::due).
    pub fn new(due: Duration) -> Self {
        Self { due, computed: Duration::ZERO }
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
        let overrun =
            self.computed.mul_f64(1.0 + FALLING_BACK * self.computed.as_secs_f64().powi(2));
        self.due.max(overrun.min(LATEST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_of_a_minute_goes_ahead_of_one_of_an_hour() {
        let [minute, hour] = [60, 3600].map(|it| Precedence::new(Duration::from_secs(it)));
        assert!(minute.rank() < hour.rank());
    }

    #[test]
    fn a_task_that_was_taken_for_short_soon_ranks_with_the_longest() {
        let (mut endless, report) = (Precedence::default(), Precedence::new(LATEST));
        endless.charge(Duration::from_millis(100), 1);
        assert!(endless.rank() < report.rank());
        endless.charge(Duration::from_millis(500), 1);
        assert_eq!(endless.rank(), report.rank());
    }
}
