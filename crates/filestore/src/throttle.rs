//! Slows repair and scrubbing down while the worker has queries to run, and only then.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Urgency};

/// A worker counts as busy for this long after a task, since the next is likely on its way.
const AFTERGLOW: Duration = Duration::from_millis(250);

pub struct Throttle {
    bytes_a_second: f64,
    tasks: AtomicUsize,
    busy_until: Mutex<Instant>,
    /// When the bytes that have been let through will have had their time.
    paid_at: Mutex<Instant>,
}

/// One running task.
pub struct Busy(Arc<Throttle>);

impl Throttle {
    pub fn new(rate: Bytes) -> Self {
        let (busy_until, paid_at) = (Instant::now().into(), Instant::now().into());
        Self { bytes_a_second: rate.0.max(1) as f64, tasks: 0.into(), busy_until, paid_at }
    }

    pub fn busy(self: &Arc<Self>) -> Busy {
        self.tasks.fetch_add(1, Relaxed);
        Busy(self.clone())
    }

    /// How long to wait after moving `bytes`. All background work shares the one rate.
    pub fn delay(&self, bytes: u64, urgency: Urgency) -> Duration {
        let now = Instant::now();
        let idle = self.tasks.load(Relaxed) == 0 && *self.busy_until.lock() <= now;
        if idle || urgency != Urgency::Background {
            return Duration::ZERO;
        }
        let mut paid_at = self.paid_at.lock();
        *paid_at = now.max(*paid_at) + Duration::from_secs_f64(bytes as f64 / self.bytes_a_second);
        *paid_at - now
    }

    pub async fn pace(&self, bytes: usize, urgency: Urgency) {
        let delay = self.delay(bytes as u64, urgency);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        *self.0.busy_until.lock() = Instant::now() + AFTERGLOW;
        self.0.tasks.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_background_work_on_a_busy_worker_waits() {
        let throttle = Arc::new(Throttle::new(Bytes(1000)));
        assert!(throttle.delay(5000, Urgency::Background).is_zero());
        let _task = throttle.busy();
        assert!(throttle.delay(5000, Urgency::Statement).is_zero());
        assert_eq!(throttle.delay(60_000, Urgency::Background).as_secs(), 60);
        assert!(throttle.delay(60_000, Urgency::Background).as_secs() > 100);
    }
}
