//! The worker's memory: how its budget is divided, and the one pool that operators reserve from.
//!
//! Nothing here waits. A refusal comes at once, and whoever asked spills or does without.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::{Result, resources_datafusion_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use pivotwell_protocol::Bytes;

/// What a worker holds whatever it does: its code, stacks, connections and allocator caches.
const OVERHEAD: Bytes = Bytes::mib(112);
pub const SMALLEST_BUDGET: Bytes = Bytes::mib(160);

/// The pool's part of the rest. What is left is for batches in flight and the allocator's slack.
const POOL_PERCENT: u64 = 65;
const FOOTER_PERCENT: u64 = 3;

/// Large consumers may fill this much of the pool. The rest lets latecomers make progress.
const OPEN_PERCENT: usize = 80;
const OUTPUT_PERCENT: usize = 35;
const MERGE_HEADROOM_BYTES: usize = 10 << 20;

pub fn footer_cache_bytes(budget: Bytes) -> usize {
    (budget.0.saturating_sub(OVERHEAD.0) / 100 * FOOTER_PERCENT) as usize
}

/// The most resident memory that this process has had, or zero where the system does not say.
pub fn peak_resident() -> Bytes {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    Bytes::kib(line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(0))
}

/// First come, first served, except that the last part is kept for small consumers. So one large
/// sort can have most of the memory, and still cannot starve the tasks that start after it.
#[derive(Debug)]
pub struct Pool {
    limit: usize,
    /// A consumer is small while it holds no more than this.
    small: usize,
    reserved: AtomicUsize,
}

impl Pool {
    pub fn new(budget: Bytes, slots: usize) -> Self {
        let limit = (budget.0.saturating_sub(OVERHEAD.0) / 100 * POOL_PERCENT) as usize;
        let kept = limit / 100 * (100 - OPEN_PERCENT);
        Self { limit, small: kept / (2 * slots), reserved: AtomicUsize::new(0) }
    }

    /// How much of the pool finished outputs may fill before further ones go to disk.
    pub fn output_share(&self) -> Bytes {
        Bytes((self.limit / 100 * OUTPUT_PERCENT) as u64)
    }

    /// What a sort sets aside so that it can still merge when it is refused more.
    pub fn merge_headroom(&self) -> usize {
        (self.small / 2).min(MERGE_HEADROOM_BYTES)
    }

    /// What a large consumer could reserve now.
    pub fn available(&self) -> Bytes {
        Bytes(self.open().saturating_sub(self.reserved()) as u64)
    }

    fn open(&self) -> usize {
        self.limit / 100 * OPEN_PERCENT
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "worker"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.reserved.fetch_add(bytes, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.reserved.fetch_sub(bytes, Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let small = reservation.size().saturating_add(bytes) <= self.small;
        let ceiling = if small { self.limit } else { self.open() };
        let grown = |reserved: usize| reserved.checked_add(bytes).filter(|&sum| sum <= ceiling);
        match self.reserved.fetch_update(Relaxed, Relaxed, grown) {
            Ok(_) => Ok(()),
            Err(reserved) => Err(resources_datafusion_err!(
                "{} needs {} more, and this worker has {} to spare",
                reservation.consumer().name(),
                Bytes(bytes as u64),
                Bytes(ceiling.saturating_sub(reserved) as u64)
            )),
        }
    }

    fn reserved(&self) -> usize {
        self.reserved.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit)
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {} reserved", Bytes(self.reserved() as u64), Bytes(self.limit as u64))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::execution::memory_pool::MemoryConsumer;

    use super::*;

    #[test]
    fn a_large_consumer_leaves_room_for_small_ones_and_no_more() {
        let pool = Arc::new(Pool::new(Bytes::mib(1024), 2));
        let shared: Arc<dyn MemoryPool> = pool.clone();
        let consumer = || MemoryConsumer::new("test").register(&shared);

        let large = consumer();
        large.try_grow(pool.available().0 as usize).unwrap();
        assert!(large.try_grow(1).is_err());

        let small: Vec<_> = (0..4).map(|_| consumer()).collect();
        small.iter().for_each(|small| small.try_grow(pool.small).unwrap());
        assert!(consumer().try_grow(pool.small).is_err());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_peak_is_read_from_the_system() {
        assert!(peak_resident() > Bytes::mib(1));
    }
}
