//! Bounds planning by the coordinator's cores, and shares them among users.
//!
//! Statements that are all planned at once each need a process, and all end late. So they wait here,
//! which costs nothing. Users take turns, so a flood delays only those who send it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::oneshot;

/// A statement that takes longer is waiting for a listing or a client, or is heavy. It goes on beside
/// the others, so that it cannot keep them from the cores.
const LONGEST_HOLD: Duration = Duration::from_millis(25);
/// Beyond so many waiting statements, users who have more than their part of them are refused.
const MOST_WAITING: usize = 4096;

pub struct Cores(Mutex<State>);

#[derive(Default)]
struct State {
    free: usize,
    /// A user is in here, and in `turns`, while they have a statement waiting.
    waiting: HashMap<Arc<str>, VecDeque<oneshot::Sender<Core>>>,
    turns: VecDeque<Arc<str>>,
    statements_waiting: usize,
}

/// The right to plan. Dropping it passes it on.
pub struct Core(Option<Arc<Cores>>);

impl Cores {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State { free: count, ..State::default() })))
    }

    pub async fn take(self: &Arc<Self>, user: &str) -> Result<Core> {
        let (give, given) = oneshot::channel();
        {
            let mut state = self.0.lock();
            if state.free > 0 {
                state.free -= 1;
                return Ok(Core(Some(self.clone())));
            }
            state.enqueue(user, give)?;
        }
        given.await.map_err(Error::internal)
    }
}

impl State {
    fn enqueue(&mut self, user: &str, give: oneshot::Sender<Core>) -> Result<()> {
        let users = self.waiting.len();
        match self.waiting.get_mut(user) {
            Some(own)
                if self.statements_waiting >= MOST_WAITING && own.len() >= MOST_WAITING / users =>
            {
                let message = format!("too many queries: {MOST_WAITING} are waiting to be planned");
                return Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
                    .with_hint("Try again in a little while."));
            }
            Some(own) => own.push_back(give),
            None => {
                let user = Arc::<str>::from(user);
                self.waiting.insert(user.clone(), [give].into());
                self.turns.push_back(user);
            }
        }
        self.statements_waiting += 1;
        Ok(())
    }

    fn dequeue(&mut self) -> Option<oneshot::Sender<Core>> {
        let user = self.turns.pop_front()?;
        self.statements_waiting -= 1;
        let own = self.waiting.get_mut(&user)?;
        let give = own.pop_front();
        match own.is_empty() {
            true => drop(self.waiting.remove(&user)),
            false => self.turns.push_back(user),
        }
        give
    }
}

impl Core {
    /// Gives the core up when `work` ends, or has taken long.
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

impl Drop for Core {
    fn drop(&mut self) {
        let Some(cores) = self.0.take() else { return };
        let mut state = cores.0.lock();
        while let Some(give) = state.dequeue() {
            match give.send(Core(Some(cores.clone()))) {
                Ok(()) => return,
                // Its statement was cancelled. Emptied, the core is dropped without taking the lock.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        state.free += 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_user_does_not_wait_behind_the_floods_of_others() {
        let (cores, order) = (Cores::new(1), Mutex::new(String::new()));
        let plan = async |user| {
            let _core = cores.take(user).await.unwrap();
            order.lock().push_str(user);
            tokio::task::yield_now().await;
        };
        join_all(["b", "b", "b", "b", "c", "c", "c", "a"].map(plan)).await;
        assert_eq!(order.into_inner(), "bbcabcbc");
    }

    #[tokio::test]
    async fn a_full_queue_refuses_only_the_user_who_filled_it_and_cancelling_loses_no_core() {
        let cores = Cores::new(1);
        let core = cores.take("bob").await.unwrap();
        for _ in 0..MOST_WAITING {
            assert!(cores.take("bob").now_or_never().is_none());
        }
        let refusal = cores.take("bob").await.err().unwrap();
        assert_eq!(refusal.state, SqlState::INSUFFICIENT_RESOURCES);
        assert!(cores.take("ann").now_or_never().is_none());
        drop(core);
        assert!(cores.take("bob").now_or_never().unwrap().is_ok());
    }

    #[tokio::test]
    async fn a_statement_that_never_ends_gives_its_core_up() {
        let cores = Cores::new(1);
        let endless = cores.take("bob").await.unwrap().spend_on(std::future::pending::<()>());
        tokio::select! {
            () = endless => unreachable!(),
            core = cores.take("ann") => assert!(core.is_ok()),
        }
    }
}
