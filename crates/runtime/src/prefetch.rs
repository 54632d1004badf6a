//! Fetches memory ahead of its use, in loops that are too long for the processor to look ahead itself.

/// So many rows ahead covers a miss of the last cache, also in a loop that does nothing else.
pub const AHEAD: usize = 64;

/// A larger table is worth prefetching. Even if it fits a core's second cache, each batch that passes
/// through drives it out.
pub const CACHED_BYTES: usize = 64 << 10;

/// Starts to fetch the item at `position`, which may be out of bounds.
#[inline(always)]
pub fn prefetch<T>(items: &[T], position: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address changes only the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(items.as_ptr().wrapping_add(position).cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch of any address changes only the cache.
    unsafe {
        let address = items.as_ptr().wrapping_add(position);
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly));
    }
}

/// The same for an item that will be written, and that another core may hold.
#[inline(always)]
pub fn prefetch_to_write<T>(items: &[T], position: usize) {
    #[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
    // SAFETY: it changes only the cache, and a processor with AVX2 that lacks it takes it for a no-op.
    unsafe {
        let address = items.as_ptr().wrapping_add(position).cast::<u8>();
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(all(target_arch = "x86_64", target_feature = "avx2")))]
    prefetch(items, position);
}
