//! Has worn workers restart, one at a time, when that loses nothing.
//!
//! One query can wear every worker at once. One restart at a time leaves a copy of every stored file
//! within reach, and a worker is passed over while it holds anything that cannot be computed again.
//! Coordinators choose by name, so that several of them tend to choose the same worker.

use std::time::Duration;

use pivotwell_protocol::{Wear, WorkerId};

use crate::workers::{Worker, Workers};

/// A worker that restarts is given so long for its attempts to end and its outputs to be read.
const GRACE: Duration = Duration::from_secs(1);
/// The next one does not wait for longer than this for it to come back.
const LONGEST_RESTART: Duration = Duration::from_secs(30);
/// After it is back, the next waits so long for it to be known as a holder of its files again.
const SETTLING: Duration = Duration::from_millis(300);

/// What the running queries would lose with a worker.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Eq, Ord)]
pub enum Reliance {
    None,
    Recomputable,
    Irreplaceable,
}

#[derive(Debug, Default)]
pub struct Restarts {
    current: Option<Restart>,
    not_before: Duration,
}

#[derive(Debug)]
struct Restart {
    worker: WorkerId,
    address: String,
    ordered_at: Duration,
}

impl Restarts {
    /// The worker that should be told to restart now, if any.
    pub fn next(
        &mut self,
        now: Duration,
        workers: &Workers,
        reliance: impl Fn(WorkerId) -> Reliance,
    ) -> Option<WorkerId> {
        if let Some(Restart { worker, address, ordered_at }) = &self.current {
            let is_back =
                workers.iter().any(|(id, it)| id != *worker && it.hello.address == *address);
            if is_back || now > *ordered_at + LONGEST_RESTART {
                (self.current, self.not_before) = (None, now + SETTLING);
            }
            return None;
        }
        let worn = workers.by_load().filter(|(_, worker)| worker.wear != Wear::None);
        let mut worn: Vec<_> = worn.collect();
        // Another coordinator may have begun a restart.
        let is_under_way = |it: &Worker| it.draining && it.wear != Wear::None;
        if worn.is_empty() || now < self.not_before || workers.iter().any(|it| is_under_way(it.1)) {
            return None;
        }
        worn.sort_by_key(|(_, worker)| &worker.hello.name);
        let (worker, chosen) = worn.into_iter().find(|&(id, worker)| match reliance(id) {
            Reliance::None => true,
            Reliance::Recomputable => worker.wear == Wear::Heavy,
            Reliance::Irreplaceable => false,
        })?;
        self.current =
            Some(Restart { worker, address: chosen.hello.address.clone(), ordered_at: now });
        Some(worker)
    }
}

/// Whether a worker that has been draining for `elapsed` may be let go. One that is leaving for good
/// is waited for. One that restarts is wanted back soon.
pub fn may_leave(worker: &Worker, elapsed: Duration, reliance: impl Fn() -> Reliance) -> bool {
    match worker.wear {
        Wear::Light | Wear::Heavy if elapsed > GRACE => reliance() != Reliance::Irreplaceable,
        _ => worker.running.is_empty() && reliance() == Reliance::None,
    }
}
