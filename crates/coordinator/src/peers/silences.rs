//! How long each coordinator has been silent, by a clock that does not jump.
//!
//! The database's clock is believed only about a coordinator that is seen for the first time. A step
//! in it would otherwise make the living look dead, or the dead look alive.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use chrono::{DateTime, Utc};
use pivotwell_catalog::Coordinator;

#[derive(Default)]
pub struct Silences(HashMap<u64, Renewal>);

struct Renewal {
    stamp: DateTime<Utc>,
    first_seen: Instant,
    age_then: Duration,
}

impl Silences {
    /// Corrects the silence of each coordinator in a roll that was read just `now`.
    pub fn measure(&mut self, coordinators: &mut [Coordinator], now: Instant) {
        let mut known = std::mem::take(&mut self.0);
        for Coordinator { id, renewed_at, silence, .. } in coordinators {
            let seen = |age_then| Renewal { stamp: *renewed_at, first_seen: now, age_then };
            let renewal = match known.remove(id) {
                Some(renewal) if renewal.stamp == *renewed_at => renewal,
                Some(_) => seen(Duration::ZERO),
                None => seen(*silence),
            };
            *silence = renewal.age_then + (now - renewal.first_seen);
            self.0.insert(*id, renewal);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_in_the_databases_clock_neither_kills_nor_revives() {
        let (mut silences, began) = (Silences::default(), Instant::now());
        let mut measure = |second, stamp, by_database| {
            let renewed_at = DateTime::from_timestamp_nanos(stamp);
            let silence = Duration::from_secs(by_database);
            let mut roll = [Coordinator { renewed_at, silence, ..Coordinator::default() }];
            silences.measure(&mut roll, began + Duration::from_secs(second));
            roll[0].silence.as_secs()
        };
        assert_eq!(measure(0, 1, 2), 2);
        assert_eq!(measure(1, 1, 3600), 3);
        assert_eq!(measure(2, 2, 3600), 0);
        assert_eq!(measure(9, 2, 0), 7);
    }
}
