//! A bounded random sample of a stream of hashes, which finds the frequent ones at next to no cost a row.

use std::cmp::Reverse;

use pivotwell_protocol::{HotBucket, Rows, bucket_of};

/// When the sample is this large, half of it is dropped and sampling slows by half.
const MAX_SAMPLE: usize = 4096;
/// A hot key has at least one in so many of its bucket's rows.
const HOT_KEY_DIVISOR: usize = 16;
const MOST_HOT_KEYS: usize = 64;

#[derive(Default)]
pub struct HashSample {
    values: u64,
    /// One value, chosen at random, from every 2^`halvings` in a row.
    sample: Vec<u64>,
    halvings: u32,
    /// How many values come before the next one to sample.
    next_sampled: u64,
    random: u64,
}

impl HashSample {
    pub fn insert(&mut self, hashes: &[u64]) {
        let first = self.values;
        self.values += hashes.len() as u64;
        while self.next_sampled < self.values {
            self.sample.push(hashes[(self.next_sampled - first) as usize]);
            if self.sample.len() == MAX_SAMPLE {
                for kept in 0..MAX_SAMPLE / 2 {
                    let chosen = 2 * kept + self.random_below(2) as usize;
                    self.sample[kept] = self.sample[chosen];
                }
                self.sample.truncate(MAX_SAMPLE / 2);
                self.halvings += 1;
            }
            let stride = 1 << self.halvings;
            self.next_sampled = self.sample.len() as u64 * stride + self.random_below(stride);
        }
    }

    /// Repeatable, so that the same rows give the same sample. `bound` is a power of two.
    fn random_below(&mut self, bound: u64) -> u64 {
        self.random += 1;
        crate::hash::absorb(self.random, 0) & (bound - 1)
    }

    /// How many have been inserted.
    pub fn values(&self) -> u64 {
        self.values
    }

    pub fn into_sorted(mut self) -> Vec<u64> {
        self.sample.sort_unstable();
        self.sample
    }

    /// The hashes that have much of one of these buckets, which are in ascending order.
    pub fn hot_keys(mut self, buckets: &[HotBucket]) -> Vec<(u64, Rows)> {
        let find = |hash| buckets.binary_search_by_key(&bucket_of(hash), |it| it.bucket).ok();
        self.sample.retain(|&hash| find(hash).is_some());
        let mut keys = Vec::new();
        for bucket in self.into_sorted().chunk_by(|&a, &b| bucket_of(a) == bucket_of(b)) {
            let rows = find(bucket[0]).map_or(0, |at| buckets[at].size.rows.0);
            let fewest = (bucket.len() / HOT_KEY_DIVISOR).max(2);
            for key in bucket.chunk_by(|a, b| a == b).filter(|key| key.len() >= fewest) {
                keys.push((key[0], Rows(rows * key.len() as u64 / bucket.len() as u64)));
            }
        }
        keys.sort_by_key(|&(_, rows)| Reverse(rows));
        keys.truncate(MOST_HOT_KEYS);
        keys
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::Size;

    use super::*;

    #[test]
    fn two_hot_keys_of_one_bucket_are_told_from_its_other_rows() {
        let hash = |row: u64| [1, 1, 1, 2, 1000 + row, u64::MAX][row as usize % 6];
        let mut sample = HashSample::default();
        sample.insert(&Vec::from_iter((0..600_000).map(hash)));
        let size = Size { rows: Rows(500_000), ..Size::default() };
        let keys = sample.hot_keys(&[HotBucket { bucket: 0, size }]);
        let rounded = keys.iter().map(|&(hash, rows)| (hash, (rows.0 + 50_000) / 100_000));
        assert_eq!(Vec::from_iter(rounded), [(1, 3), (2, 1)]);
    }
}
