//! Finds the most frequent keys of a hashed output together with their values, for the profile.
//!
//! The planner's [sketch](crate::sketch) knows only hashes, and only of single columns. Here about one
//! row in [`STRIDE`] votes for its key in a small table, where each place keeps its majority. A key's
//! value is copied only once it leads by far, so the cost does not depend on the keys' width.

use arrow::array::ArrayRef;
use datafusion::common::ScalarValue;
use pivotwell_protocol::Rows;

const STRIDE: usize = 64;
const PLACES: usize = 128;
/// A hot key has been seen this often, and in one of so many samples.
const MIN_SIGHTINGS: u32 = 8;
const MIN_SHARE_DIVISOR: u32 = 50;
/// So many keys are reported. So many values may be copied, and one more for each further stretch.
const MOST_KEYS: usize = 8;
const SAMPLES_A_COPY: usize = 128;

#[derive(Default)]
pub struct HotKeys {
    /// Empty until a row is sampled.
    places: Vec<Place>,
    samples: usize,
    copies: usize,
    /// How many rows come before the next one to sample.
    skip: usize,
}

#[derive(Clone, Default)]
struct Place {
    hash: u64,
    /// The key's sightings less those of the others that came to this place.
    lead: u32,
    sightings: u32,
    values: Option<Vec<ScalarValue>>,
}

impl HotKeys {
    /// `hashes` has the hash of each row of `keys`.
    pub fn update(&mut self, keys: &[ArrayRef], hashes: &[u64]) {
        let mut row = self.skip;
        while let Some(&hash) = hashes.get(row) {
            self.vote(hash, keys, row);
            // Uneven steps, so that a key which comes periodically is neither missed nor inflated.
            row += 1 + (self.samples.wrapping_mul(0x9e37_79b9) >> 16) % (2 * STRIDE - 1);
        }
        self.skip = row - hashes.len();
    }

    fn vote(&mut self, hash: u64, keys: &[ArrayRef], row: usize) {
        self.places.resize(PLACES, Place::default());
        self.samples += 1;
        let place = &mut self.places[hash as usize % PLACES];
        if place.hash != hash {
            if place.lead > 0 {
                place.lead -= 1;
                return;
            }
            *place = Place { hash, ..Place::default() };
        }
        (place.lead, place.sightings) =
            (place.lead.saturating_add(1), place.sightings.saturating_add(1));
        if place.values.is_none()
            && place.is_hot(self.samples)
            && self.copies < MOST_KEYS + self.samples / SAMPLES_A_COPY
        {
            self.copies += 1;
            let value =
                |key: &ArrayRef| ScalarValue::try_from_array(key, row).map(ScalarValue::compacted);
            place.values = keys.iter().map(value).collect::<Result<_, _>>().ok();
        }
    }

    /// Each with about how many of the output's `rows` have it, the most frequent first.
    pub fn finish(self, rows: Rows) -> Vec<(Vec<ScalarValue>, Rows)> {
        let hot = self.places.into_iter().filter(|place| place.is_hot(self.samples));
        let scaled =
            |sightings| Rows((rows.0 as f64 * f64::from(sightings) / self.samples as f64) as u64);
        let mut hot: Vec<_> =
            hot.filter_map(|it| Some((it.values?, scaled(it.sightings)))).collect();
        hot.sort_by_key(|&(_, rows)| std::cmp::Reverse(rows));
        hot.truncate(MOST_KEYS);
        hot
    }
}

impl Place {
    fn is_hot(&self, samples: usize) -> bool {
        self.sightings >= MIN_SIGHTINGS.max(samples as u32 / MIN_SHARE_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;
    use crate::hash::hash_rows;

    const ROWS: i64 = 1 << 20;

    /// Each hot key with its share in percent, and how many values were copied.
    fn hot(key: impl Fn(i64) -> Option<i64>) -> (Vec<(String, u64)>, usize) {
        let (mut hot, mut hashes) = (HotKeys::default(), Vec::new());
        for first in (0..ROWS).step_by(1024) {
            let keys = [Arc::new((first..first + 1024).map(&key).collect::<Int64Array>()) as _];
            hash_rows(&keys, 1024, &mut hashes).unwrap();
            hot.update(&keys, &hashes);
        }
        let copies = hot.copies;
        let percent = |rows: Rows| (rows.0 as f64 * 20.0 / ROWS as f64).round() as u64 * 5;
        let found = hot.finish(Rows(ROWS as u64)).into_iter();
        (found.map(|(values, rows)| (values[0].to_string(), percent(rows))).collect(), copies)
    }

    #[test]
    fn keys_are_named_whether_they_are_periodic_null_or_late() {
        let (found, _) = hot(|row| match row {
            _ if row > ROWS / 10 * 9 => Some(-2),
            _ if row % 2 == 0 => Some(-1),
            _ if row % 6 == 1 => None,
            _ => Some(row),
        });
        assert_eq!(found, [("-1".into(), 45), ("NULL".into(), 15), ("-2".into(), 10)]);
    }

    #[test]
    fn even_keys_are_not_hot_and_cost_few_copies() {
        for (found, copies) in [hot(Some), hot(|row| Some(row % 200)), hot(|row| Some(row / 2000))]
        {
            assert!(found.is_empty() && copies < 50, "{found:?} {copies}");
        }
    }
}
