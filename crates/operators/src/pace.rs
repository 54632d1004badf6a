//! Keeps long work from holding on to its thread, so that a cancellation is noticed at once.

use std::time::{Duration, Instant};

const TURN: Duration = Duration::from_millis(2);

pub struct Pace {
    since: Instant,
}

impl Default for Pace {
    fn default() -> Self {
        Self::new()
    }
}

impl Pace {
    pub fn new() -> Self {
        Self { since: Instant::now() }
    }

    /// Yields to the runtime if this turn is over.
    pub async fn tick(&mut self) {
        if self.since.elapsed() >= TURN {
            tokio::task::yield_now().await;
            self.since = Instant::now();
        }
    }
}
