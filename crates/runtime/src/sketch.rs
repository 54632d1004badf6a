//! Summarizes a column as it streams by: its NULLs, its distinct values and its heavy hitters.
//!
//! Every value reaches the distinct count. Heavy hitters come from a bounded random sample, which
//! costs next to nothing for each row and finds any value that is frequent enough to matter.

use arrow::array::{Array, ArrayRef};
use datafusion::common::Result;
use pivotwell_protocol::{ColumnId, Distinct, MAX_HEAVY_HITTERS, Rows, Sketch, Span};

use crate::bits::set_offsets;
use crate::gather::gather;
use crate::hash::hash_rows;
use crate::hash_sample::HashSample;
use crate::zones;

/// Beyond this many texts, finding their extremes would cost more than it is likely to save.
const MOST_TEXTS_FOR_A_SPAN: u64 = 10_000;

/// A heavy hitter is sampled this often, and has this share of the values, at least.
const MIN_SIGHTINGS: usize = 8;
const MIN_SHARE_DIVISOR: usize = 128;

/// A value with this share is heavy even if all the others are as frequent.
const SURE_SHARE_DIVISOR: usize = 8;

pub struct Sketcher {
    column: ColumnId,
    nulls: u64,
    distinct: Distinct,
    span: Span,
    sample: HashSample,
    hashes: Vec<u64>,
}

impl Sketcher {
    pub fn new(column: ColumnId) -> Self {
        Self {
            column,
            nulls: 0,
            distinct: Distinct::default(),
            span: Span::NONE,
            sample: HashSample::default(),
            hashes: Vec::new(),
        }
    }

    pub fn update(&mut self, array: &ArrayRef) -> Result<()> {
        let mut hashes = std::mem::take(&mut self.hashes);
        hash_rows(std::slice::from_ref(array), array.len(), &mut hashes)?;
        let updated = self.update_hashed(array, &hashes);
        self.hashes = hashes;
        updated
    }

    /// For a caller that already has the [`hash_rows`] of `array` alone.
    pub fn update_hashed(&mut self, array: &ArrayRef, hashes: &[u64]) -> Result<()> {
        match array.logical_nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => {
                self.nulls += nulls.null_count() as u64;
                self.insert(&gather(hashes, &set_offsets(nulls.inner()), |hash| hash));
            }
            None => self.insert(hashes),
        }
        let costly = array.data_type().is_string() && self.sample.values() > MOST_TEXTS_FOR_A_SPAN;
        self.span = self.span.and(if costly { Span::ALL } else { zones::of_array(array)? });
        Ok(())
    }

    fn insert(&mut self, hashes: &[u64]) {
        hashes.iter().for_each(|&hash| self.distinct.insert(hash));
        self.sample.insert(hashes);
    }

    pub fn finish(self) -> Sketch {
        let (values, sample) = (self.sample.values(), self.sample.into_sorted());
        let sampled = sample.len();
        let average = sampled as f64 / self.distinct.estimate().max(1.0);
        let threshold = ((2.0 * average) as usize)
            .clamp(sampled / MIN_SHARE_DIVISOR, sampled / SURE_SHARE_DIVISOR)
            .max(MIN_SIGHTINGS);
        let scale = |sightings: usize| Rows(sightings as u64 * values / sampled as u64);
        let mut heavy: Vec<_> = (sample.chunk_by(|a, b| a == b))
            .filter(|same| same.len() >= threshold)
            .map(|same| (same[0], scale(same.len())))
            .collect();
        heavy.sort_by_key(|&(_, rows)| std::cmp::Reverse(rows));
        heavy.truncate(MAX_HEAVY_HITTERS);
        let Self { column, distinct, span, .. } = self;
        Sketch { column, nulls: Rows(self.nulls), distinct, span, heavy }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    fn sketch(values: impl Iterator<Item = Option<i64>>) -> Sketch {
        let mut sketcher = Sketcher::new(ColumnId(0));
        for chunk in values.collect::<Vec<_>>().chunks(1000) {
            sketcher.update(&(Arc::new(Int64Array::from(chunk.to_vec())) as ArrayRef)).unwrap();
        }
        sketcher.finish()
    }

    fn hash(value: i64) -> u64 {
        let mut hashes = Vec::new();
        hash_rows(&[Arc::new(Int64Array::from(vec![value]))], 1, &mut hashes).unwrap();
        hashes[0]
    }

    #[test]
    fn finds_heavy_hitters_that_are_periodic_or_come_late() {
        let sketch = sketch((0..1_000_000).map(|row| match row {
            900_000.. => Some(-2),
            _ if row % 4 == 0 => Some(-1),
            _ if row % 4 == 1 => None,
            _ => Some(row),
        }));
        assert_eq!(sketch.nulls, Rows(225_000));
        assert!((sketch.distinct.estimate() / 450_000.0 - 1.0).abs() < 0.1);
        let [(first, periodic), (second, late)] = sketch.heavy[..] else { panic!("{sketch:?}") };
        assert_eq!((first, second), (hash(-1), hash(-2)));
        assert!(periodic.0.abs_diff(225_000) < 25_000 && late.0.abs_diff(100_000) < 5000);
    }

    #[test]
    fn no_value_of_an_even_column_stands_out() {
        for distinct in [20, 100, 100_000] {
            assert_eq!(sketch((0..100_000).map(|row| Some(row % distinct))).heavy, []);
        }
        assert_eq!(sketch([None, None].into_iter()).heavy, []);
    }

    #[test]
    fn a_slice_that_holds_only_the_hot_key_reports_it() {
        assert_eq!(sketch((0..50_000).map(|_| Some(9))).heavy, [(hash(9), Rows(50_000))]);
    }
}
