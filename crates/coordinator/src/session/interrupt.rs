//! What ends a statement from outside: a cancel request, its timeout, or the end of its session.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::watch;
use tokio::time::Instant;

/// One for each session. Clones share it.
#[derive(Clone, Default)]
pub struct Interrupt(Arc<watch::Sender<State>>);

pub struct WeakInterrupt(Weak<watch::Sender<State>>);

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Running {
        deadline: Option<Instant>,
    },
    Cancelled,
    /// For good.
    Closed(Error),
}

impl WeakInterrupt {
    pub fn upgrade(&self) -> Option<Interrupt> {
        self.0.upgrade().map(Interrupt)
    }
}

impl Interrupt {
    pub fn downgrade(&self) -> WeakInterrupt {
        WeakInterrupt(Arc::downgrade(&self.0))
    }

    pub fn is_running(&self) -> bool {
        matches!(*self.0.borrow(), State::Running { .. })
    }

    pub fn is_cancelled(&self) -> bool {
        matches!(*self.0.borrow(), State::Cancelled)
    }

    /// Does nothing between statements, so that a late request cannot hit the next one.
    pub fn cancel(&self) {
        self.change(|state| matches!(state, State::Running { .. }).then_some(State::Cancelled));
    }

    /// Ends the running statement and every later one.
    pub fn close(&self, reason: Error) {
        self.0.send_replace(State::Closed(reason));
    }

    pub fn closed(&self) -> Option<Error> {
        match &*self.0.borrow() {
            State::Closed(reason) => Some(reason.clone()),
            _ => None,
        }
    }

    /// Starts the clock, unless it is running.
    pub(super) fn begin(&self, timeout: Option<Duration>) {
        let deadline = timeout.map(|timeout| Instant::now() + timeout);
        self.change(|state| matches!(state, State::Idle).then_some(State::Running { deadline }));
    }

    /// Counts time that the statement has taken elsewhere.
    pub(super) fn spend(&self, time: Duration) {
        self.change(|state| match state {
            State::Running { deadline: Some(deadline) } => {
                let deadline = Some(deadline.checked_sub(time).unwrap_or_else(Instant::now));
                Some(State::Running { deadline })
            }
            _ => None,
        });
    }

    pub fn end(&self) {
        self.change(|state| (!matches!(state, State::Closed(_))).then_some(State::Idle));
    }

    /// Drops `work` as soon as the statement is interrupted.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            reason = self.fired() => Err(reason),
            result = work => result,
        }
    }

    async fn fired(&self) -> Error {
        let mut state = self.0.subscribe();
        loop {
            let deadline = match &*state.borrow_and_update() {
                State::Idle => None,
                State::Running { deadline } => *deadline,
                State::Cancelled => return Error::cancelled(),
                State::Closed(reason) => return reason.clone(),
            };
            match deadline {
                Some(deadline) if deadline <= Instant::now() => {
                    let message = "canceling statement due to statement timeout";
                    return Error::new(SqlState::QUERY_CANCELED, message);
                }
                Some(deadline) => drop(tokio::time::timeout_at(deadline, state.changed()).await),
                None => drop(state.changed().await),
            }
        }
    }

    fn change(&self, next: impl FnOnce(&State) -> Option<State>) {
        self.0.send_if_modified(|state| next(state).map(|next| *state = next).is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_cancel_hits_only_the_statement_that_is_running() {
        let interrupt = Interrupt::default();
        interrupt.cancel();
        interrupt.begin(None);
        assert_eq!(interrupt.guard(async { Ok(1) }).await, Ok(1));
        interrupt.cancel();
        interrupt.begin(None);
        assert!(interrupt.guard(async { Ok(2) }).await.is_err());
        interrupt.end();
        interrupt.begin(None);
        assert_eq!(interrupt.guard(async { Ok(3) }).await, Ok(3));
    }

    #[tokio::test]
    async fn a_timeout_ends_a_wait() {
        let interrupt = Interrupt::default();
        interrupt.begin(Some(Duration::from_millis(1)));
        let error = interrupt.guard(std::future::pending::<Result<()>>()).await.unwrap_err();
        assert_eq!(error.message, "canceling statement due to statement timeout");
    }
}
