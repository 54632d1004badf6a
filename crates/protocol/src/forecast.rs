//! What a running query is expected still to take, as its user is told.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The share of the whole plan's work that is done. It falls if that work turns out larger.
    pub progress: f64,
    /// With the query's share of the cluster. `None` while it depends on somebody else, such as a client
    /// that does not read.
    pub seconds_left: Option<f64>,
    pub reason: Option<String>,
    /// How many times as long the whole query is as its first plan was expected to be.
    pub growth: f64,
}

impl Forecast {
    /// Such as "about 9 min left".
    pub fn time_left(&self) -> Option<String> {
        let left = Duration::try_from_secs_f64(self.seconds_left?).unwrap_or(Duration::MAX);
        Some(format!("about {} left", time_in_words(left)))
    }
}

/// With no more digits than a forecast deserves.
pub fn time_in_words(time: Duration) -> String {
    match time.as_secs_f64() {
        seconds @ ..0.95 => format!("{:.0} ms", seconds * 1e3),
        seconds @ ..99.5 => format!("{seconds:.0} s"),
        seconds @ ..5970.0 => format!("{:.0} min", seconds / 60.0),
        seconds @ ..172_800.0 => format!("{:.1} h", seconds / 3600.0),
        seconds => format!("{:.0} days", seconds / 86_400.0),
    }
}

pub fn count_in_words(count: f64) -> String {
    let units = [(1e12, "trillion"), (1e9, "billion"), (1e6, "million")];
    match units.into_iter().find(|unit| count >= unit.0) {
        Some((size, name)) => format!("{:.1} {name}", count / size),
        None => format!("{count:.0}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_and_counts_are_rounded_to_their_unit() {
        let times = [0.25, 1.2, 540.0, 9000.0, 1e6].map(Duration::from_secs_f64).map(time_in_words);
        assert_eq!(times, ["250 ms", "1 s", "9 min", "2.5 h", "12 days"]);
        assert_eq!([900.0, 44.9e9].map(count_in_words), ["900", "44.9 billion"]);
    }
}
