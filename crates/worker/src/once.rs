//! Things that a worker builds once and shares between its tasks.
//!
//! A build belongs to all the tasks that wait for it. Any of them drives it, so it goes on when
//! the one that began it is cancelled, and stops when the last one is. Its failure reaches those
//! who waited, and is then forgotten.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use pivotwell_protocol::{BroadcastId, Failure};

use crate::engine::unwound;

type Build<T> = BoxFuture<'static, Result<T, Failure>>;

pub struct Once<T> {
    slots: Mutex<HashMap<BroadcastId, Arc<Mutex<Slot<T>>>>>,
}

enum Slot<T> {
    Empty,
    Building(WeakShared<Build<T>>),
    Built(T),
}

impl<T> Default for Once<T> {
    fn default() -> Self {
        Self { slots: Mutex::default() }
    }
}

impl<T: Clone + Send + Sync + 'static> Once<T> {
    /// The thing with this id. `build` is called only if it is neither built nor being built.
    pub async fn get<F>(&self, id: BroadcastId, build: impl FnOnce() -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let empty = || Arc::new(Mutex::new(Slot::Empty));
        let slot = self.slots.lock().entry(id).or_insert_with(empty).clone();
        let building = {
            let mut state = slot.lock();
            let under_way = match &*state {
                Slot::Built(built) => return Ok(built.clone()),
                Slot::Building(building) => building.upgrade(),
                Slot::Empty => None,
            };
            under_way.unwrap_or_else(|| {
                let slot = slot.clone();
                let record = move |outcome: &Result<T, Failure>| {
                    *slot.lock() = outcome.clone().map_or(Slot::Empty, Slot::Built);
                };
                let building = AssertUnwindSafe(build()).catch_unwind();
                let building = building.map(|built| built.unwrap_or_else(|it| Err(unwound(&*it))));
                let building = building.inspect(record).boxed().shared();
                *state = building.downgrade().map_or(Slot::Empty, Slot::Building);
                building
            })
        };
        building.await
    }

    /// Forgets all, as [`Self::release`] does one.
    pub fn release_all(&self) {
        drop(std::mem::take(&mut *self.slots.lock()));
    }

    /// Forgets it, also if it is still being built. It lives on for as long as tasks use it.
    pub fn release(&self, id: BroadcastId) -> impl Send + use<T> {
        self.slots.lock().remove(&id)
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;
    use futures::future::{pending, ready};
    use futures::poll;

    use super::*;

    const ID: BroadcastId = BroadcastId(1);

    #[tokio::test]
    async fn a_build_outlives_the_task_that_began_it() {
        let once = Once::default();
        let (finish, finished) = oneshot::channel();
        let mut first = once.get(ID, || finished.map(|value| Ok(value.unwrap()))).boxed();
        let mut second = once.get(ID, pending).boxed();
        assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());

        drop(first);
        finish.send(7).unwrap();
        assert_eq!(second.await, Ok(7));
        assert_eq!(once.get(ID, pending).await, Ok(7));
    }

    #[tokio::test]
    async fn a_build_that_nobody_waits_for_stops() {
        let once = Once::default();
        let (finish, finished) = oneshot::channel::<u8>();
        let mut only = once.get(ID, || finished.map(|value| Ok(value.unwrap()))).boxed();
        assert!(poll!(&mut only).is_pending());
        drop(only);
        assert!(finish.is_canceled());
        assert_eq!(once.get(ID, || ready(Ok(8))).await, Ok(8));
    }

    #[tokio::test]
    async fn what_failed_or_was_released_is_built_again() {
        let once = Once::default();
        assert!(once.get(ID, || ready(Err(Failure::Cancelled))).await.is_err());
        assert_eq!(once.get(ID, || ready(Ok(1))).await, Ok(1));
        once.release(ID);
        assert_eq!(once.get(ID, || ready(Ok(2))).await, Ok(2));
    }
}
