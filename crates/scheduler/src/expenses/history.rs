//! When a stage's slot time was spent, so that it can be added up to any moment afterwards.
//!
//! The bins widen as the stage goes on, each by 9%, so an hour takes 126 of them.

use std::time::Duration;

use pivotwell_protocol::Spent;

const BINS_A_DOUBLING: f32 = 8.0;
/// Bins are of about even width, and a tenth of this, until so many seconds have passed.
const EVEN_SECONDS: f32 = 0.064;

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    origin: Option<Duration>,
    bins: Vec<Spent>,
}

impl History {
    pub fn begin(&mut self, now: Duration) {
        self.origin.get_or_insert(now);
    }

    /// `spent` is taken to be even over its time. What came before the stage began is left out.
    pub fn add(&mut self, from: Duration, to: Duration, spent: Spent) {
        let (first, last) = (self.seconds(from), self.seconds(to));
        let length = to.saturating_sub(from).as_secs_f32();
        let bins = bin_of(first)..=bin_of(last);
        self.bins.resize(self.bins.len().max(bins.end() + 1), Spent::default());
        if bins.start() == bins.end() && self.origin <= Some(from) {
            self.bins[*bins.end()] += spent;
            return;
        }
        for bin in bins {
            let overlap = last.min(start_of(bin + 1)) - first.max(start_of(bin));
            self.bins[bin] += spent.times(overlap.max(0.0) / length.max(f32::MIN_POSITIVE));
        }
    }

    /// Nothing was added after `end`.
    pub fn until(&self, moment: Duration, end: Duration) -> Spent {
        let (moment, end) = (self.seconds(moment), self.seconds(end));
        let mut sum = Spent::default();
        for (bin, spent) in self.bins.iter().enumerate().take(bin_of(moment) + 1) {
            let (from, to) = (start_of(bin), end.min(start_of(bin + 1)));
            sum += spent.times(if moment >= to { 1.0 } else { (moment - from) / (to - from) });
        }
        sum
    }

    fn seconds(&self, at: Duration) -> f32 {
        at.saturating_sub(self.origin.unwrap_or(at)).as_secs_f32()
    }
}

fn bin_of(seconds: f32) -> usize {
    ((seconds / EVEN_SECONDS + 1.0).log2() * BINS_A_DOUBLING) as usize
}

fn start_of(bin: usize) -> f32 {
    ((bin as f32 / BINS_A_DOUBLING).exp2() - 1.0) * EVEN_SECONDS
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::TimeUse::{Computing, Files};

    use super::*;

    #[test]
    fn an_hour_fits_few_bins_and_adds_up_to_any_moment() {
        let (mut history, second) = (History::default(), Duration::from_secs(1));
        history.begin(100 * second);
        for at in 0..3700 {
            let purpose = if at < 160 { Computing } else { Files };
            history.add(at * second, (at + 1) * second, Spent::of(purpose, second));
        }
        let until = |at: u32| history.until(at * second, 3700 * second);
        assert!(history.bins.len() < 130);
        assert!((until(130)[Computing] - 30.0).abs() < 0.1 && until(130)[Files] == 0.0);
        assert!((until(3700)[Computing] - 60.0).abs() < 0.1);
        assert!((until(1000)[Files] - 840.0).abs() < 1.0);
    }
}
