//! Lets a statement start another sandbox only while a core is free for it.
//!
//! On busy cores, a new process only slows those that are about to come free. So a statement waits
//! here for one of them, which costs nothing. Users take turns, so a flood delays those who send it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result};
use tokio::sync::oneshot;

/// With one, a core would stand idle during each short wait for the catalog.
const STATEMENTS_A_CORE: usize = 2;

pub struct Gate {
    /// The cores can change while the coordinator runs, and counting them takes a while.
    count_cores: fn() -> usize,
    state: Mutex<State>,
}

/// What the watchdog has last seen.
#[derive(Clone, Copy, Default)]
pub struct Census {
    /// Idle or busy. Nobody waits while one of them is idle.
    pub processes: usize,
    /// Statements that are not worth waiting for, since they are blocked or have computed for long.
    pub lingering: usize,
}

#[derive(Default)]
struct State {
    census: Census,
    cores: usize,
    admitted: usize,
    /// By user. None of the inner queues is empty.
    waiting: VecDeque<(String, VecDeque<oneshot::Sender<Admission>>)>,
}

/// The right to use a process, and to start one if none is idle.
pub struct Admission(Option<Arc<Gate>>);

impl Gate {
    pub fn new(count_cores: fn() -> usize) -> Arc<Self> {
        let state = State { cores: count_cores(), ..State::default() };
        Arc::new(Self { count_cores, state: state.into() })
    }

    pub async fn pass(self: &Arc<Self>, user: &str) -> Result<Admission> {
        let (admit, admitted) = oneshot::channel();
        self.change(|state| match state.waiting.iter_mut().find(|(name, _)| name == user) {
            Some((_, own)) => {
                own.retain(|it| !it.is_closed());
                own.push_back(admit);
            }
            None => state.waiting.push_back((user.into(), [admit].into())),
        });
        admitted.await.map_err(Error::internal)
    }

    /// Says whether one more process could be put to use.
    pub fn observe(self: &Arc<Self>, census: Census) -> bool {
        self.change(|state| {
            if !state.waiting.is_empty() {
                state.cores = (self.count_cores)();
            }
            state.census = census;
            census.processes < state.useful_processes()
        })
    }

    fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state);
        while !state.waiting.is_empty()
            && self.has_room(&mut state)
            && let Some(admit) = state.next_in_line()
        {
            match admit.send(Admission(Some(self.clone()))) {
                Ok(()) => state.admitted += 1,
                // The statement was cancelled. An empty admission is dropped without taking the lock.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        outcome
    }

    fn has_room(&self, state: &mut State) -> bool {
        if (state.census.processes..state.useful_processes()).contains(&state.admitted) {
            state.cores = (self.count_cores)();
        }
        state.admitted < state.census.processes.max(state.useful_processes())
    }
}

impl State {
    fn useful_processes(&self) -> usize {
        self.census.lingering + self.cores * STATEMENTS_A_CORE
    }

    fn next_in_line(&mut self) -> Option<oneshot::Sender<Admission>> {
        let (user, mut own) = self.waiting.pop_front()?;
        let next = own.pop_front();
        if !own.is_empty() {
            self.waiting.push_back((user, own));
        }
        next
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        if let Some(gate) = self.0.take() {
            gate.change(|state| state.admitted -= 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    fn pass_all(gate: &Arc<Gate>) -> Vec<Admission> {
        std::iter::from_fn(|| gate.pass("bob").now_or_never()).map(Result::unwrap).collect()
    }

    #[test]
    fn n18_only_idle_processes_and_lingering_statements_let_more_pass() {
        let gate = Gate::new(|| 1);
        assert_eq!(pass_all(&gate).len(), 2);
        assert!(!gate.observe(Census { processes: 5, lingering: 0 }));
        assert_eq!(pass_all(&gate).len(), 5);

        let _blocked = pass_all(&gate);
        let mut waiting = pin!(gate.pass("ann"));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(gate.observe(Census { processes: 5, lingering: 4 }));
        assert!(waiting.now_or_never().is_some());
    }

    #[tokio::test]
    async fn n18_a_user_does_not_wait_behind_the_floods_of_others() {
        let (gate, order) = (Gate::new(|| 1), Mutex::new(String::new()));
        let _other = gate.pass("d").await.unwrap();
        let plan = async |user| {
            let _admission = gate.pass(user).await.unwrap();
            order.lock().push_str(user);
            tokio::task::yield_now().await;
        };
        join_all(["b", "b", "b", "b", "c", "c", "c", "a"].map(plan)).await;
        assert_eq!(order.into_inner(), "bbcabcbc");
    }
}
