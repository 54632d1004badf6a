//! What lost threads have cost this worker, and the restart that makes it good.
//!
//! A thread is lost when its attempt crashes or will not stop. The worker goes on with another, but
//! only a restart frees what the lost one holds, or mends a lock that an attempt was unwound from.
//! The same query may have worn every worker, and if
//! all restarted at once both copies of everything would be gone. So a worker only reports its
//! [`Wear`], and a coordinator says when.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_containment::Lost;
use pivotwell_protocol::Wear;
use tokio_util::sync::CancellationToken;

use crate::memory::Budget;

/// Wear is heavy once lost threads hold this part of the pool, or are so many for each slot...
const HEAVY_POOL_DIVISOR: usize = 8;
const HEAVY_THREADS_A_SLOT: usize = 4;
/// ... or the worker has waited so long for a moment at which no query needs it.
const LONGEST_LIGHT_WEAR: Duration = Duration::from_secs(60);

/// A worker that has been told to restart does so after this long, even if a coordinator needs it.
const LONGEST_DRAIN: Duration = Duration::from_secs(25);

#[derive(Default)]
pub struct WearGauge {
    worn_since: Mutex<Option<Instant>>,
    restarting: CancellationToken,
    pins: Arc<()>,
}

/// While a coordinator holds one, the others are asked not to order a restart.
pub struct Pin(#[expect(dead_code, reason = "it is only counted")] Arc<()>);

impl WearGauge {
    pub fn read(&self, lost: Lost, budget: &Budget) -> Wear {
        if pivotwell_containment::is_poisoned() {
            return Wear::Heavy;
        }
        let mut since = self.worn_since.lock();
        if lost.threads == 0 {
            *since = None;
            return Wear::None;
        }
        // A parked thread may hold a lock that others will need.
        let heavy = since.get_or_insert_with(Instant::now).elapsed() > LONGEST_LIGHT_WEAR
            || lost.parked > 0
            || lost.bytes > budget.pool / HEAVY_POOL_DIVISOR
            || lost.threads > HEAVY_THREADS_A_SLOT * budget.slots;
        if heavy { Wear::Heavy } else { Wear::Light }
    }

    pub fn pin(&self) -> Pin {
        Pin(self.pins.clone())
    }

    pub fn is_pinned(&self) -> bool {
        Arc::strong_count(&self.pins) > 1
    }

    pub fn order_restart(&self) {
        self.restarting.cancel();
    }

    pub fn is_restarting(&self) -> bool {
        self.restarting.is_cancelled()
    }

    /// Starts `draining` when a restart is ordered, and completes if that takes too long.
    pub async fn drain_for_restart(&self, draining: &CancellationToken) {
        self.restarting.cancelled().await;
        tracing::warn!("restarting, to be rid of attempts that crashed or would not stop");
        draining.cancel();
        tokio::time::sleep(LONGEST_DRAIN).await;
    }
}
