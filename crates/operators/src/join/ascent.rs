//! Forecasts the keys of a chunk of a join in place from its first batches, if those are dense and ascend.
//!
//! A wrong forecast costs only build rows that are read in vain. Sparse batches, as of strays, take no part.

use arrow::array::{Array, ArrayRef};
use pivotwell_protocol::Span;

use super::key_spans::KeySpans;

/// A chunk with at least so many keys for each value in their spans would let most build rows pass,
/// so they are not tested one by one.
pub(super) const DENSE: f64 = 0.75;
/// Holding a chunk and testing its keys costs about as much as reading so many columns of all build rows.
const FILTER_IN_COLUMNS: f64 = 2.0;
const LEAST_DENSITY: f64 = 1.0 / 3.0;
/// The rate of ascent is known after so many dense batches.
const BATCHES: usize = 4;

pub(super) struct Ascent {
    least_density: f64,
    /// Of each dense batch: the highest of its spans, and its rows.
    steps: Vec<(Span, usize)>,
    rows: usize,
    /// Those that are not NULL.
    keys: usize,
}

impl Ascent {
    pub fn new(build_columns: usize) -> Self {
        let least_density =
            (1.0 - FILTER_IN_COLUMNS / build_columns as f64).clamp(LEAST_DENSITY, DENSE);
        Self { least_density, steps: Vec::new(), rows: 0, keys: 0 }
    }

    /// Takes in a batch's `keys`, and their `spans`.
    pub fn observe(&mut self, keys: &ArrayRef, spans: &[Span]) {
        let count = keys.len() - keys.null_count();
        (self.rows, self.keys) = (self.rows + keys.len(), self.keys + count);
        if count as f64 >= self.least_density * room_with_narrow_gaps(spans) {
            self.steps.extend(spans.last().map(|&highest| (highest, keys.len())));
        }
    }

    pub fn is_known(&self) -> bool {
        self.steps.len() >= BATCHES
    }

    /// Spans for the keys so far, which lie in `held`, and for those of so many `more_rows`. They are
    /// disjoint, in ascending order, and within the `allowed` spans, which are so too.
    pub fn forecast(
        self,
        held: &KeySpans,
        more_rows: usize,
        allowed: &[Span],
    ) -> Option<Vec<Span>> {
        let [(first, _), .., (last, _)] = self.steps[..] else { return None };
        if !self.steps.is_sorted_by(|a, b| a.0.most < b.0.most) {
            return None;
        }
        let later_rows: usize = self.steps[1..].iter().map(|step| step.1).sum();
        let ahead = (last.most - first.most) as f64 * more_rows as f64 / later_rows as f64;
        let mut spans = held.clone();
        spans.extend([Span { least: first.least, most: last.most.saturating_add(ahead as u128) }]);
        let spans = spans.finish();
        let keys = self.keys as f64 * (1.0 + more_rows as f64 / self.rows as f64);
        let shared = spans.iter().flat_map(|&own| {
            let meeting = allowed.iter().filter(move |allowed| allowed.meets(own));
            meeting
                .map(move |it| Span { least: it.least.max(own.least), most: it.most.min(own.most) })
        });
        (keys >= self.least_density * room_with_narrow_gaps(&spans)).then(|| shared.collect())
    }
}

/// How many values lie in `spans`, or in gaps between them too narrow for a scan to skip.
pub(super) fn room_with_narrow_gaps(spans: &[Span]) -> f64 {
    const VALUES_OF_A_PAGE: f64 = 20_000.0;
    let gaps = spans.windows(2).map(|pair| (pair[1].least - pair[0].most) as f64);
    spans.iter().map(|span| span.room()).chain(gaps.map(|gap| gap.min(VALUES_OF_A_PAGE))).sum()
}
