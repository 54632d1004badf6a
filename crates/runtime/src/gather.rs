//! Copies values from scattered positions, without a check of each position.

use arrow::datatypes::ArrowNativeType;

use crate::prefetch::{AHEAD, CACHED_BYTES, prefetch};

/// As [`gather`], for values of 32 bits.
pub fn gather_32<T: ArrowNativeType>(values: &[T], rows: &[u32]) -> Vec<T> {
    match size_of_val(values) <= CACHED_BYTES {
        true => crate::simd::gather_32(values, rows),
        false => gather(values, rows, |it| it),
    }
}

/// Whether nearly all of a sample of `places` lie near the one before them, so that prefetching is no use.
#[inline]
pub fn are_local<T: Copy>(places: &[T], distance: impl Fn(T, T) -> u64) -> bool {
    const SAMPLE: usize = 16;
    const NEAR: u64 = 64;
    let pairs = places.windows(2).step_by(places.len() / SAMPLE + 1);
    pairs.filter(|pair| distance(pair[0], pair[1]) > NEAR).count() <= SAMPLE / 8
}

/// The value at each of `rows`, converted. A row beyond the end gets the last value.
#[inline(always)]
pub fn gather<T: Copy, U>(values: &[T], rows: &[u32], convert: impl Fn(T) -> U) -> Vec<U> {
    let clamped: Vec<u32>;
    let rows = match rows.iter().fold(0, |most, &row| row.max(most)) as usize {
        most if most < values.len() || rows.is_empty() => rows,
        _ => {
            // In a loop of its own the clamp is vectorised, and never becomes a branch.
            let last = values.len().checked_sub(1).expect("there are values to gather") as u32;
            clamped = rows.iter().map(|&row| row.min(last)).collect();
            &clamped
        }
    };
    // SAFETY: the greatest row is within `values`.
    let value = |&row: &u32| convert(unsafe { *values.get_unchecked(row as usize) });
    let is_far =
        size_of_val(values) > CACHED_BYTES && !are_local(rows, |a, b| a.abs_diff(b).into());
    let far = if is_far { rows.len().saturating_sub(AHEAD) } else { 0 };
    let mut gathered = Vec::with_capacity(rows.len());
    gathered.extend(rows.iter().zip(&rows[rows.len() - far..]).map(|(row, &later)| {
        prefetch(values, later as usize);
        value(row)
    }));
    gathered.extend(rows[far..].iter().map(value));
    gathered
}
