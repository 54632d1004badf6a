//! Lets a statement be planned, and start another sandbox, only while a core is free for it.
//!
//! On busy cores, a new process only slows those that are about to come free. So a statement waits
//! here for one of them, which costs nothing. Users take turns, so a flood delays those who send it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::oneshot;

/// With one, a core would stand idle during each short wait for the catalog.
const STATEMENTS_A_CORE: usize = 2;
/// The watchdog sees only processes. Planning without one that takes longer than this is waiting for a
/// listing, or is heavy. It goes on beside the others, so that it cannot keep them from the cores.
const LONGEST_HOLD: Duration = Duration::from_millis(25);
/// Beyond so many waiting statements, users who have more than their part of them are refused.
const MOST_WAITING: usize = 4096;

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
    /// A user is in here, and in `turns`, while they have a statement waiting.
    waiting: HashMap<Arc<str>, VecDeque<oneshot::Sender<Admission>>>,
    turns: VecDeque<Arc<str>>,
    statements_waiting: usize,
}

/// What a statement is planned with.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Core,
    Process,
}

/// The right to plan: to use a process, and to start one if none is idle.
pub struct Admission(Option<Arc<Gate>>);

impl Gate {
    pub fn new(count_cores: fn() -> usize) -> Arc<Self> {
        let state = State { cores: count_cores(), ..State::default() };
        Arc::new(Self { count_cores, state: state.into() })
    }

    pub async fn pass(self: &Arc<Self>, user: &str, need: Need) -> Result<Admission> {
        let (admit, admitted) = oneshot::channel();
        self.change(|state| {
            let would_start_process =
                (state.census.processes..state.useful_processes()).contains(&state.admitted);
            if need == Need::Process && would_start_process {
                state.cores = (self.count_cores)();
            }
            state.enqueue(user, admit)
        })?;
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
        while state.has_room()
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
}

impl State {
    fn useful_processes(&self) -> usize {
        self.census.lingering + self.cores * STATEMENTS_A_CORE
    }

    fn has_room(&self) -> bool {
        self.admitted < self.census.processes.max(self.useful_processes())
    }

    fn enqueue(&mut self, user: &str, admit: oneshot::Sender<Admission>) -> Result<()> {
        let users = self.waiting.len();
        match self.waiting.get_mut(user) {
            Some(own)
                if self.statements_waiting >= MOST_WAITING && own.len() >= MOST_WAITING / users =>
            {
                let message = format!("too many queries: {MOST_WAITING} are waiting to be planned");
                return Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
                    .with_hint("Try again in a little while."));
            }
            Some(own) => own.push_back(admit),
            None => {
                let user = Arc::<str>::from(user);
                self.waiting.insert(user.clone(), [admit].into());
                self.turns.push_back(user);
            }
        }
        self.statements_waiting += 1;
        Ok(())
    }

    fn next_in_line(&mut self) -> Option<oneshot::Sender<Admission>> {
        let user = self.turns.pop_front()?;
        self.statements_waiting -= 1;
        let own = self.waiting.get_mut(&user)?;
        let admit = own.pop_front();
        match own.is_empty() {
            true => drop(self.waiting.remove(&user)),
            false => self.turns.push_back(user),
        }
        admit
    }
}

impl Admission {
    /// Lets the next statement in when `work` ends, or has taken long.
    pub async fn spend_on<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        let quick = tokio::time::timeout(LONGEST_HOLD, &mut work).await;
        drop(self);
        match quick {
            Ok(outcome) => outcome,
            Err(_) => work.await,
        }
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
        std::iter::from_fn(|| gate.pass("bob", Need::Process).now_or_never())
            .map(Result::unwrap)
            .collect()
    }

    #[test]
    fn n18_only_idle_processes_and_lingering_statements_let_more_pass() {
        let gate = Gate::new(|| 1);
        assert_eq!(pass_all(&gate).len(), 2);
        assert!(!gate.observe(Census { processes: 5, lingering: 0 }));
        assert_eq!(pass_all(&gate).len(), 5);

        let _blocked = pass_all(&gate);
        let mut waiting = pin!(gate.pass("ann", Need::Process));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(gate.observe(Census { processes: 5, lingering: 4 }));
        assert!(waiting.now_or_never().is_some());
    }

    #[tokio::test]
    async fn n18_a_user_does_not_wait_behind_the_floods_of_others() {
        let (gate, order) = (Gate::new(|| 1), Mutex::new(String::new()));
        let _other = gate.pass("d", Need::Process).await.unwrap();
        let plan = async |user| {
            let _admission = gate.pass(user, Need::Process).await.unwrap();
            order.lock().push_str(user);
            tokio::task::yield_now().await;
        };
        join_all(["b", "b", "b", "b", "c", "c", "c", "a"].map(plan)).await;
        assert_eq!(order.into_inner(), "bbcabcbc");
    }

    #[tokio::test]
    async fn a_full_queue_refuses_only_the_user_who_filled_it_and_cancelling_loses_no_core() {
        let gate = Gate::new(|| 1);
        let admissions = pass_all(&gate);
        // `pass_all` has left one waiting.
        for _ in 1..MOST_WAITING {
            assert!(gate.pass("bob", Need::Core).now_or_never().is_none());
        }
        let refusal = gate.pass("bob", Need::Core).await.err().unwrap();
        assert_eq!(refusal.state, SqlState::INSUFFICIENT_RESOURCES);
        assert!(gate.pass("ann", Need::Core).now_or_never().is_none());
        drop(admissions);
        assert_eq!(pass_all(&gate).len(), STATEMENTS_A_CORE);
    }

    #[tokio::test]
    async fn a_statement_that_never_ends_gives_its_core_up() {
        let gate = Gate::new(|| 1);
        let mut admissions = pass_all(&gate);
        let endless = admissions.pop().unwrap().spend_on(std::future::pending::<()>());
        tokio::select! {
            () = endless => unreachable!(),
            admission = gate.pass("ann", Need::Core) => assert!(admission.is_ok()),
        }
    }
}
