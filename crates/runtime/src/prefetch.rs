//! Fetches memory ahead of its use, in loops that are too long for the processor to look ahead itself.

/// So many rows ahead covers a miss of the last cache.
pub const AHEAD: usize = 24;

/// Starts to fetch the item at `position`, which may be out of bounds.
#[inline(always)]
pub fn prefetch<T: Copy>(items: &[T], position: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address changes only the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(items.as_ptr().wrapping_add(position).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(items.get(position).copied());
}
