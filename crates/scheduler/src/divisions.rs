//! What a stage has measured of its slices and of their parts, and so whether dividing them pays.
//!
//! Some of a task's time does not shrink with its slice. If that is most of it, parts only multiply the work,
//! and each would seem to need dividing again. So the slices are timed apart by how often they were divided.

use std::time::Duration;

/// A slice is divided at most so many times over.
const DEEPEST: usize = 3;
/// Dividing has failed once parts take so many times the time for their size that their wholes do.
const WASTEFUL: f64 = 1.5;
/// The most parts of a slice, before and after parts have been seen to take only their share.
const FIRST_WAYS: usize = 8;
const MOST_WAYS: usize = 64;

#[derive(Debug, Default)]
pub struct Divisions {
    /// The seconds and the weight of the committed slices, by how often they were divided.
    by_depth: [(f64, f64); DEEPEST + 1],
    /// The most seconds, for a weight of one, that an attempt has reported before its end.
    pub longest_unfinished: f64,
}

impl Divisions {
    pub fn note_commit(&mut self, depth: usize, busy: Duration, weight: f64) {
        let sums = &mut self.by_depth[depth.min(DEEPEST)];
        *sums = (sums.0 + busy.as_secs_f64(), sums.1 + weight);
    }

    fn paces(&self) -> impl Iterator<Item = f64> {
        self.by_depth.iter().filter(|sums| sums.1 > 0.0).map(|(seconds, weight)| seconds / weight)
    }

    /// The seconds for a weight of one, going by the largest slices that have committed.
    pub fn pace(&self) -> Option<f64> {
        self.paces().next()
    }

    /// Into how many parts a slice may be divided that has been so `depth` times.
    pub fn most_ways(&self, depth: usize) -> usize {
        let of_parts = self.paces().skip(1).max_by(f64::total_cmp);
        match of_parts.zip(self.pace()) {
            _ if depth >= DEEPEST => 1,
            Some((parts, wholes)) if parts > WASTEFUL * wholes => 1,
            Some(_) => MOST_WAYS,
            None => FIRST_WAYS,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a whole slice of 8 s, and an eighth of one that took so long.
    fn ways_after(seconds: u64) -> usize {
        let mut divisions = Divisions::default();
        divisions.note_commit(0, Duration::from_secs(8), 1.0);
        assert_eq!(divisions.most_ways(0), FIRST_WAYS);
        divisions.note_commit(1, Duration::from_secs(seconds), 0.125);
        assert_eq!(divisions.pace(), Some(8.0));
        divisions.most_ways(0)
    }

    #[test]
    fn dividing_goes_on_only_if_parts_take_about_their_share() {
        assert_eq!([1, 8].map(ways_after), [MOST_WAYS, 1]);
    }
}
