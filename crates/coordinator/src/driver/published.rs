//! What other threads learn of the scheduler without waiting for a long step of it.
//!
//! A cancel, a timeout and a query's totals never take the scheduler's lock: they read the copy that its
//! thread publishes. Other questions take the lock if it soon comes free, and else get the last answer.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_planner::Capacity;
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::profile::Progress;
use pivotwell_protocol::{QueryId, Totals};
use pivotwell_scheduler::{Scheduler, Wait};

use super::Driver;

/// Once a step has taken this long, nobody waits for its end.
const LONG_STEP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Published {
    /// In microseconds since the driver's epoch. It is zero between steps.
    step_began: AtomicU64,
    /// Every new query asks for these two, so they are published at each step.
    pub capacity: Mutex<Option<Capacity>>,
    pub is_queue_full: AtomicBool,
    pub active_workers: Mutex<usize>,
    pub queued: Mutex<usize>,
    pub parked: Mutex<Vec<QueryId>>,
}

/// The same for one query. Each is `None` unless the scheduler has the query.
#[derive(Default)]
pub struct PublishedQuery {
    /// As of the last tick, or of any later step that released rows or saved.
    pub totals: Mutex<Option<Totals>>,
    pub progress: Mutex<Option<Progress>>,
    pub forecast: Mutex<Option<Forecast>>,
    pub wait: Mutex<Option<Wait>>,
}

impl Published {
    pub fn begin_step(&self, now: Duration) {
        self.step_began.store(now.as_micros() as u64, Relaxed);
    }

    pub fn end_step(&self, scheduler: &Scheduler) {
        *self.capacity.lock() = scheduler.capacity();
        self.is_queue_full.store(scheduler.is_queue_full(), Relaxed);
        self.step_began.store(0, Relaxed);
    }
}

impl Driver {
    /// Of a query that this coordinator is running. It counts rows that a view may hide from its user.
    pub fn forecast(&self, query: QueryId) -> Option<Forecast> {
        self.latest(&self.terms.get(query)?.published.forecast, |it| it.forecast(query))
    }

    /// `None` if the scheduler is in a long step.
    pub(super) fn if_free<T>(&self, ask: impl FnOnce(&mut Scheduler) -> T) -> Option<T> {
        let stepping_for = match self.published.step_began.load(Relaxed) {
            0 => Duration::ZERO,
            began => {
                self.profile_cache.epoch.elapsed().saturating_sub(Duration::from_micros(began))
            }
        };
        let mut scheduler = self.scheduler.try_lock_for(LONG_STEP.saturating_sub(stepping_for))?;
        Some(ask(&mut scheduler))
    }

    /// The scheduler's answer, which is kept in `last` for whoever asks during a long step.
    pub(super) fn latest<T: Clone>(&self, last: &Mutex<T>, ask: impl FnOnce(&Scheduler) -> T) -> T {
        self.if_free(|scheduler| *last.lock() = ask(scheduler));
        last.lock().clone()
    }
}
