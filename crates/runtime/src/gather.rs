//! Copies values from scattered positions, without a check of each position.

pub use crate::simd::gather_32;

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
    rows.iter().map(|&row| convert(unsafe { *values.get_unchecked(row as usize) })).collect()
}
