//! How much a query has lately computed on this worker. Queries of one rank share its cores by that.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

const HALF_LIFE: Duration = Duration::from_secs(1);

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Default)]
pub struct RecentTime {
    /// Of ended turns, in seconds, as of so many half-lives after the epoch.
    ended: (f64, f64),
    /// Each running turn is taken to be as long as the last one that ended.
    running: u32,
    last_turn: Duration,
}

/// The logarithm of a recent time, as of the epoch. All times fade alike, so levels that were read at different
/// moments can be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(i64);

impl RecentTime {
    pub fn begin_turn(&mut self) {
        self.running += 1;
    }

    pub fn end_turn(&mut self, turn: Duration, now: Instant) {
        let now = half_lives(now);
        self.ended = (self.ended_at(now) + turn.as_secs_f64(), now);
        (self.running, self.last_turn) = (self.running - 1, turn);
    }

    pub fn level(&self, now: Instant) -> Level {
        let now = half_lives(now);
        let seconds = self.ended_at(now) + (self.last_turn * self.running).as_secs_f64();
        Level(((seconds.log2() + now) * 1e6) as i64)
    }

    fn ended_at(&self, now: f64) -> f64 {
        self.ended.0 * (self.ended.1 - now).exp2()
    }
}

fn half_lives(now: Instant) -> f64 {
    now.saturating_duration_since(*EPOCH).div_duration_f64(HALF_LIFE)
}
