//! Counts an attempt's reservations to its steps and to its query.
//!
//! A reservation belongs to the step that first grows it, whichever step is running when it shrinks.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use datafusion::common::Result;
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use parking_lot::Mutex;
use pivotwell_protocol::Bytes;

use super::{Meter, Step, add};

/// What all of one query's attempts on this worker have reserved.
#[derive(Default)]
pub struct MemoryGauge {
    held: AtomicU64,
    peak: AtomicU64,
}

impl MemoryGauge {
    pub fn peak(&self) -> Bytes {
        Bytes(self.peak.load(Relaxed))
    }
}

struct MeteredPool {
    pool: Arc<dyn MemoryPool>,
    meter: Arc<Meter>,
    query: Arc<MemoryGauge>,
    /// The id of each consumer that has reserved anything, and its step.
    owners: Mutex<Vec<(usize, usize)>>,
}

impl Meter {
    /// The same pool, with all that is reserved through it counted.
    pub fn watch(
        self: &Arc<Self>,
        pool: Arc<dyn MemoryPool>,
        query: Arc<MemoryGauge>,
    ) -> Arc<dyn MemoryPool> {
        Arc::new(MeteredPool { pool, meter: self.clone(), query, owners: Mutex::default() })
    }

    /// The attempts of a query share a broadcast, so it counts once toward the query's peak.
    pub fn add_broadcast(&self, step: usize, bytes: Bytes) {
        self.steps[step].peak.fetch_max(bytes.0, Relaxed);
        add(&self.broadcasts, bytes.0);
    }
}

impl MeteredPool {
    fn owner(&self, reservation: &MemoryReservation) -> &Step {
        let (id, mut owners) = (reservation.consumer().id(), self.owners.lock());
        let known = owners.iter().find(|owner| owner.0 == id).map(|owner| owner.1);
        let step = known.unwrap_or_else(|| {
            let step = self.meter.current.load(Relaxed);
            owners.push((id, step));
            step
        });
        &self.meter.steps[step]
    }

    fn count(&self, step: &Step, bytes: usize) {
        let raise = |held: &AtomicU64, peak: &AtomicU64, beside: u64| {
            let now = held.fetch_add(bytes as u64, Relaxed) + bytes as u64 + beside;
            if now > peak.load(Relaxed) {
                peak.fetch_max(now, Relaxed);
            }
        };
        raise(&step.held, &step.peak, 0);
        raise(&self.query.held, &self.query.peak, self.meter.broadcasts.load(Relaxed));
    }
}

// The owner is looked up first, since that may allocate and so be unwound.
impl MemoryPool for MeteredPool {
    fn name(&self) -> &str {
        self.pool.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.pool.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.owners.lock().retain(|owner| owner.0 != consumer.id());
        self.pool.unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        let step = self.owner(reservation);
        self.pool.grow(reservation, bytes);
        self.count(step, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let step = self.owner(reservation);
        self.pool.try_grow(reservation, bytes).map(|()| self.count(step, bytes))
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.pool.shrink(reservation, bytes);
        if bytes > 0 {
            self.owner(reservation).held.fetch_sub(bytes as u64, Relaxed);
            self.query.held.fetch_sub(bytes as u64, Relaxed);
        }
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}

impl fmt::Debug for MeteredPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.pool, f)
    }
}

impl fmt::Display for MeteredPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.pool, f)
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::memory_pool::GreedyMemoryPool;

    use super::*;

    #[test]
    fn a_reservation_stays_with_the_step_that_made_it() {
        let (meter, query) =
            (Arc::new(Meter::new(2, Arc::default())), Arc::<MemoryGauge>::default());
        let pool = meter.watch(Arc::new(GreedyMemoryPool::new(1000)), query.clone());
        let [first, second] = ["a", "b"].map(|name| MemoryConsumer::new(name).register(&pool));
        meter.add_broadcast(2, Bytes(5));
        let _outer = meter.enter(0);
        first.grow(300);
        let _inner = meter.enter(1);
        second.grow(100);
        second.try_grow(700).unwrap_err();
        drop(first);
        second.grow(100);
        let peaks = meter.report().steps.into_iter().map(|step| step.memory_peak.0);
        assert_eq!((peaks.collect::<Vec<_>>(), query.peak()), (vec![300, 200, 5], Bytes(405)));
    }
}
