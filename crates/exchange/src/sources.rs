//! What passes between a query's running readers and its coordinator: which holders they are stalled
//! by, where outputs have moved, and along which routes broadcasts come.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::task::Waker;

use futures::task::AtomicWaker;
use parking_lot::{Mutex, RwLock};
use pivotwell_protocol::{ExchangeId, Move, Moves, Route, StalledReader};

use super::wire::Part;

/// One for each query on a worker.
#[derive(Default)]
pub struct Sources {
    moves: RwLock<Moves>,
    /// How often moves have been added.
    version: AtomicUsize,
    routes: Mutex<BTreeMap<ExchangeId, Route>>,
    waiters: Mutex<Vec<Weak<Waiter>>>,
}

/// A reader that has had to wait for a holder.
#[derive(Default)]
pub(super) struct Waiter {
    waker: AtomicWaker,
    stalled: Mutex<Option<StalledReader>>,
}

impl Waiter {
    pub fn wait(&self, waker: &Waker, stalled: Option<StalledReader>) {
        self.waker.register(waker);
        *self.stalled.lock() = stalled;
    }
}

impl Sources {
    pub fn set_route(&self, exchange: ExchangeId, route: Route) {
        self.routes.lock().insert(exchange, route);
    }

    /// Any route will do for any request, so that of the first part stands for all.
    pub(super) fn route_of(&self, parts: &[Part]) -> Route {
        let routes = self.routes.lock();
        parts.first().and_then(|part| routes.get(&part.exchange).cloned()).unwrap_or_default()
    }

    pub fn add_moves(&self, moves: Vec<Move>) {
        let mut known = self.moves.write();
        moves.into_iter().for_each(|moved| known.add(moved));
        self.version.fetch_add(1, Ordering::Release);
        drop(known);
        self.waiters.lock().iter().filter_map(Weak::upgrade).for_each(|it| it.waker.wake());
    }

    /// At most one for each attempt. It also wakes all waiting readers, which have no timer of their
    /// own, so it should be called at each heartbeat.
    pub fn stalled_readers(&self) -> Vec<StalledReader> {
        let mut by_attempt = BTreeMap::new();
        self.waiters.lock().retain(|waiter| {
            let Some(waiter) = waiter.upgrade() else { return false };
            by_attempt.extend(waiter.stalled.lock().take().map(|it| (it.attempt, it)));
            waiter.waker.wake();
            true
        });
        by_attempt.into_values().collect()
    }

    pub(super) fn version(&self) -> usize {
        self.version.load(Ordering::Acquire)
    }

    pub(super) fn new_waiter(&self) -> Arc<Waiter> {
        let waiter = Arc::default();
        self.waiters.lock().push(Arc::downgrade(&waiter));
        waiter
    }

    /// The share of these outputs that have moved.
    pub(super) fn share_moved(&self, parts: &[Part]) -> f64 {
        let (moves, mut all, mut moved) = (self.moves.read(), 0, 0);
        for Part { exchange, outputs, .. } in parts {
            all += outputs.len();
            moved += outputs.iter().filter(|it| moves.follow(*exchange, it.0).is_some()).count();
        }
        moved as f64 / all.max(1) as f64
    }

    /// Divides `parts`, which were with `holder`, among the holders that have them now.
    pub(super) fn relocate(
        &self,
        holder: &str,
        parts: Vec<Part>,
        by_holder: &mut BTreeMap<String, Vec<Part>>,
    ) {
        let moves = self.moves.read();
        for Part { exchange, selection, outputs } in parts {
            let mut divided: BTreeMap<&str, Vec<_>> = BTreeMap::new();
            for output in outputs {
                let moved = moves.follow(exchange, output.0);
                let (at, output) =
                    moved.map_or((holder, output), |it| (&it.holder, (it.to, it.rows)));
                divided.entry(at).or_default().push(output);
            }
            for (at, outputs) in divided {
                let part = Part { exchange, selection: selection.clone(), outputs };
                by_holder.entry(at.to_owned()).or_default().push(part);
            }
        }
    }
}
