//! Has degraded workers restart, one at a time, when that loses nothing.
//!
//! One query can wear every worker at once. One restart at a time leaves a copy of every stored file
//! within reach. A coordinator *pins* a worker whose restart would cost it more than the wear does,
//! and no coordinator restarts a pinned worker. They choose by name, and so tend to choose alike.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::{Order, Wear, WorkerId};

use crate::workers::{Worker, Workers};

/// A worker must have been degraded for so long, for the other coordinators to have pinned it.
const TIME_TO_PIN: Duration = Duration::from_millis(200);
/// A write survives the restart of one holder after another, but may have to store its files again.
const LONGEST_WAIT_FOR_WRITES: Duration = Duration::from_secs(120);
/// A restart would leave precious rows with one copy for a while, and most queries end sooner.
const LONGEST_WAIT_FOR_READERS: Duration = Duration::from_secs(15);
/// A worker that restarts is given so long for its attempts to end and its outputs to be read.
const GRACE: Duration = Duration::from_secs(1);
/// The next one does not wait for longer than this for it to come back.
pub const LONGEST_RESTART: Duration = Duration::from_secs(30);
/// After it is back, the next waits so long for it to be known as a holder of its files again.
const SETTLING: Duration = Duration::from_millis(300);

/// What the running queries would lose with a worker.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Eq, Ord)]
pub enum Reliance {
    None,
    Recomputable,
    /// Rows that cannot be computed again, but have a copy or a client who has forgotten them.
    Precious,
    Write,
    Irreplaceable,
}

#[derive(Debug, Default)]
pub struct Restarts {
    degraded: BTreeMap<WorkerId, Degraded>,
    current: Option<Restart>,
    not_before: Duration,
}

#[derive(Debug)]
struct Degraded {
    since: Duration,
    /// By this coordinator.
    pinned: bool,
}

#[derive(Debug)]
struct Restart {
    worker: WorkerId,
    address: String,
    ordered_at: Duration,
}

impl Restarts {
    /// The orders that are due now.
    pub fn tick(
        &mut self,
        now: Duration,
        workers: &Workers,
        reliance: impl Fn(WorkerId) -> Reliance,
    ) -> Vec<(WorkerId, Order)> {
        self.degraded
            .retain(|&id, it| workers.get(id).is_some_and(|w| it.pinned || w.wear != Wear::None));
        for (id, _) in workers.iter().filter(|(_, worker)| worker.wear != Wear::None) {
            self.degraded.entry(id).or_insert(Degraded { since: now, pinned: false });
        }
        let (mut orders, mut candidates, mut is_under_way) = (Vec::new(), Vec::new(), false);
        for (&id, degraded) in &mut self.degraded {
            let Some(worker) = workers.get(id) else { continue };
            let (reliance, age) = (reliance(id), now - degraded.since);
            let pin = worker.wear != Wear::None
                && match reliance {
                    Reliance::None => false,
                    Reliance::Recomputable => worker.wear == Wear::Light,
                    Reliance::Precious => {
                        worker.wear == Wear::Light || age < LONGEST_WAIT_FOR_READERS
                    }
                    Reliance::Write => age < LONGEST_WAIT_FOR_WRITES,
                    Reliance::Irreplaceable => true,
                };
            if std::mem::replace(&mut degraded.pinned, pin) != pin {
                orders.push((id, Order::Pin(pin)));
            }
            // Another coordinator may have ordered it.
            is_under_way |= worker.draining;
            let is_due = worker.wear != Wear::None && age >= TIME_TO_PIN;
            if is_due && worker.takes_work() && !pin && !worker.pinned {
                candidates.push((id, worker));
            }
        }
        if self.is_free(now, workers)
            && !is_under_way
            && let Some((id, worker)) = candidates.into_iter().min_by_key(|it| &it.1.hello.name)
        {
            let address = worker.hello.address.clone();
            self.current = Some(Restart { worker: id, address, ordered_at: now });
            orders.push((id, Order::Restart));
        }
        orders
    }

    /// Whether the last restart is over.
    fn is_free(&mut self, now: Duration, workers: &Workers) -> bool {
        let is_over = |Restart { worker, address, ordered_at }: &mut Restart| {
            now > *ordered_at + LONGEST_RESTART
                || workers.iter().any(|(id, it)| id != *worker && it.hello.address == *address)
        };
        if self.current.take_if(is_over).is_some() {
            self.not_before = now + SETTLING;
        }
        self.current.is_none() && now >= self.not_before
    }
}

/// Whether a worker that has been draining for `elapsed` may be let go. One that is leaving for good
/// is waited for. One that restarts is wanted back soon, unless it has been pinned for precious rows
/// that it has made since.
pub fn may_leave(worker: &Worker, elapsed: Duration, reliance: impl Fn() -> Reliance) -> bool {
    match worker.wear {
        Wear::Light | Wear::Heavy if elapsed > GRACE => match reliance() {
            Reliance::Precious => !worker.pinned,
            other => other < Reliance::Precious,
        },
        _ => worker.running.is_empty() && reliance() == Reliance::None,
    }
}
