//! A sum that forgets.

use std::time::Duration;

/// Each term counts for half as much after every so many seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fading<const HALF_LIFE_SECONDS: u32> {
    sum: f64,
    as_of: Duration,
}

impl<const HALF_LIFE_SECONDS: u32> Fading<HALF_LIFE_SECONDS> {
    pub fn at(self, now: Duration) -> f64 {
        let elapsed = now.saturating_sub(self.as_of).as_secs_f64();
        self.sum * (-elapsed / f64::from(HALF_LIFE_SECONDS)).exp2()
    }

    pub fn add(&mut self, term: f64, now: Duration) {
        *self = Self { sum: self.at(now) + term, as_of: now };
    }

    /// What would have to be added each second to keep the sum as it is.
    pub fn rate(self, now: Duration) -> f64 {
        self.at(now) * std::f64::consts::LN_2 / f64::from(HALF_LIFE_SECONDS)
    }
}
