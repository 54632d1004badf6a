//! The sum of all reservations.
//!
//! As a [`MemoryPool`] it serves those who can always do without: the output store, and the
//! buffers of exchanges. They get what is free, and nobody gives way for them.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::{DataFusionError, Result, resources_datafusion_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use pivotwell_containment::budget as process;
use pivotwell_protocol::Bytes;

use super::Budget;

#[derive(Debug)]
pub struct Pool {
    pub budget: Budget,
    reserved: AtomicUsize,
}

impl Pool {
    pub fn new(budget: Budget) -> Self {
        process::enforce(budget.lines());
        Self { budget, reserved: AtomicUsize::new(0) }
    }

    /// Reserves `bytes` if the sum stays within `ceiling` and the process has room for them.
    /// Otherwise it says how much is missing.
    pub(super) fn take(&self, bytes: usize, ceiling: usize) -> Result<(), usize> {
        let before = self.reserved.fetch_update(Relaxed, Relaxed, |reserved| {
            reserved.checked_add(bytes).filter(|&sum| sum <= ceiling)
        });
        before.map_err(|reserved| reserved.saturating_add(bytes) - ceiling)?;
        match process::excess(bytes, self.budget.full_line) {
            0 => Ok(()),
            missing => {
                self.give_back(bytes);
                Err(missing)
            }
        }
    }

    pub(super) fn force(&self, bytes: usize) {
        self.reserved.fetch_add(bytes, Relaxed);
    }

    pub(super) fn give_back(&self, bytes: usize) {
        self.reserved.fetch_sub(bytes, Relaxed);
    }
}

pub(super) fn refusal(reservation: &MemoryReservation, bytes: usize) -> DataFusionError {
    let wanted = Bytes(reservation.size().saturating_add(bytes) as u64);
    resources_datafusion_err!("{} was refused {wanted}", reservation.consumer().name())
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "worker"
    }

    fn grow(&self, _: &MemoryReservation, bytes: usize) {
        self.force(bytes);
    }

    fn shrink(&self, _: &MemoryReservation, bytes: usize) {
        self.give_back(bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let small = reservation.size().saturating_add(bytes) <= self.budget.floor();
        let ceiling = if small { self.budget.pool } else { self.budget.open() };
        self.take(bytes, ceiling).map_err(|_| refusal(reservation, bytes))
    }

    fn reserved(&self) -> usize {
        self.reserved.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.budget.pool)
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (reserved, pool) = (self.reserved() as u64, self.budget.pool as u64);
        write!(f, "{} of {} reserved", Bytes(reserved), Bytes(pool))
    }
}
