//! Measures how evenly a query's work was spread, and how much of it left its holders.

use std::time::Duration;

use super::{Cluster, Kind, Meter};

#[derive(Clone, Copy, Debug)]
pub struct Tail {
    pub took: Duration,
    /// Over the time that it would take if every machine did useful work throughout.
    pub over_ideal: f64,
    /// When half of the machines that scanned had ended their last scan, when 90% had, and when all had.
    pub half: Duration,
    pub nine_tenths: Duration,
    pub last: Duration,
    /// The share of the scanned rows that were read from another machine.
    pub remote: f64,
}

impl Tail {
    /// From 90% of the machines to the last, as a share of the stage.
    pub fn share(&self) -> f64 {
        (self.last - self.nine_tenths).div_duration_f64(self.last)
    }
}

/// What the machines have done between two readings of their meters.
pub struct Interval(Vec<(Meter, Meter)>);

impl Interval {
    pub fn since(before: Vec<Meter>, cluster: &Cluster) -> Self {
        Self(before.into_iter().zip(cluster.meters()).collect())
    }

    fn each(&self, of: fn(&Meter) -> f64) -> impl Iterator<Item = f64> {
        self.0.iter().map(move |(before, after)| of(after) - of(before))
    }

    fn sum(&self, of: fn(&Meter) -> f64) -> f64 {
        self.each(of).sum()
    }

    pub fn remote(&self) -> f64 {
        self.sum(|it| it.remote_rows) / self.sum(|it| it.stored_rows)
    }

    /// The share of the cluster's capacity that went into useful work.
    pub fn efficiency(&self) -> f64 {
        self.sum(|it| it.useful_work) / self.sum(|it| it.capacity)
    }

    /// The bytes that the busiest sender has sent, and the mean of all.
    pub fn most_and_mean_sent(&self) -> (f64, f64) {
        let sent = |it: &Meter| it.sent.0 as f64;
        (self.each(sent).fold(0.0, f64::max), self.sum(sent) / self.0.len() as f64)
    }
}

impl Cluster {
    /// Runs a query alone.
    pub fn tail_of(&mut self, kind: Kind) -> Tail {
        let (began, before) = (self.now, self.meters());
        let took = self.alone(kind).took;
        let interval = Interval::since(before, self);
        let ends = interval.0.iter().filter_map(|it| it.1.scanned_until.checked_sub(began));
        let mut ends: Vec<_> = ends.collect();
        ends.sort();
        let [half, nine_tenths, last] = [50, 90, 100].map(|it| ends[(ends.len() - 1) * it / 100]);
        let (over_ideal, remote) = (1.0 / interval.efficiency(), interval.remote());
        Tail { took, over_ideal, half, nine_tenths, last, remote }
    }
}
