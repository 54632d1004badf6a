//! Measures what a query's attempts wait for between their turns, for its profile.
//!
//! A worker has more attempts than slots, so the plain time of a wait says little: another attempt
//! may have used the slot meanwhile. Waits are therefore timed by a clock of the query's own. It runs at
//! the number of slots in which none of its attempts computes, over the number of attempts that wait,
//! and never faster than real time.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Instant;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use pivotwell_containment::shield;
use pivotwell_protocol::{
    AttemptId, Fragment, Source, Spent, Step, StepPositions, Strategy, TimeUse,
};

/// One for each query on a worker.
pub struct Waits(Mutex<State>);

struct State {
    slots: u32,
    in_turn: u32,
    waiting: u32,
    /// The query's clock in seconds, and when it showed that.
    clock: (f64, Instant),
    attempts: HashMap<AttemptId, Account>,
}

struct Account {
    doing: Doing,
    /// Overrides what its steps wait for, while the attempt is still being prepared.
    preparing: Option<TimeUse>,
    /// By the query's clock.
    counted_until: f64,
    unreported: Spent,
}

#[derive(Clone, Copy, PartialEq)]
enum Doing {
    InTurn { woken: bool },
    Waiting(TimeUse),
    Ended,
}

/// Waking it ends the attempt's wait for anything but a turn.
struct Alarm {
    waits: Arc<Waits>,
    attempt: AttemptId,
    turns: AtomicWaker,
}

/// Ends the attempt's account, however its work ends.
pub struct Timed(Arc<Alarm>);

impl Waits {
    pub fn new(slots: u32) -> Arc<Self> {
        let (clock, attempts) = ((0.0, Instant::now()), HashMap::new());
        Arc::new(Self(Mutex::new(State { slots, in_turn: 0, waiting: 0, clock, attempts })))
    }

    /// The attempt begins to wait for its first turn.
    pub fn begin(self: &Arc<Self>, attempt: AttemptId) -> Timed {
        self.change(|state, now| state.begin(now, attempt));
        Timed(Arc::new(Alarm { waits: self.clone(), attempt, turns: AtomicWaker::new() }))
    }

    /// Counts all waits of `work` as `purpose`.
    pub async fn during<T>(
        &self,
        attempt: AttemptId,
        purpose: TimeUse,
        work: impl Future<Output = T>,
    ) -> T {
        let prepare = |purpose| {
            self.change(|state, _| {
                state.attempts.entry(attempt).and_modify(|it| it.preparing = purpose);
            });
        };
        prepare(Some(purpose));
        let outcome = work.await;
        prepare(None);
        outcome
    }

    /// The attempt's waits since its last report, with the one that it is in.
    pub fn report(&self, attempt: AttemptId) -> Spent {
        self.change(|state, now| state.report(now, attempt))
    }

    fn change<T>(&self, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        shield(|| change(&mut self.0.lock(), Instant::now()))
    }
}

impl Timed {
    /// Each poll is one turn. `awaited` is asked after each that leaves the work waiting.
    pub async fn run<T>(self, work: impl Future<Output = T>, awaited: impl Fn() -> TimeUse) -> T {
        let (Alarm { waits, attempt, turns }, waker) = (&*self.0, Waker::from(self.0.clone()));
        let mut work = pin!(work);
        std::future::poll_fn(|outer| {
            turns.register(outer.waker());
            waits.change(|state, now| state.set(now, *attempt, |_| Doing::InTurn { woken: false }));
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            if polled.is_pending() {
                let awaited = awaited();
                waits.change(|state, now| state.end_turn(now, *attempt, awaited));
            }
            polled
        })
        .await
    }
}

impl State {
    fn begin(&mut self, now: Instant, attempt: AttemptId) {
        let (doing, unreported) = (Doing::Ended, Spent::default());
        self.attempts
            .insert(attempt, Account { doing, preparing: None, counted_until: 0.0, unreported });
        self.set(now, attempt, |_| Doing::Waiting(TimeUse::Turn));
    }

    fn end_turn(&mut self, now: Instant, attempt: AttemptId, awaited: TimeUse) {
        self.set(now, attempt, |account| match account.doing {
            Doing::InTurn { woken: true } => Doing::Waiting(TimeUse::Turn),
            _ => Doing::Waiting(account.preparing.unwrap_or(awaited)),
        });
    }

    fn wake(&mut self, now: Instant, attempt: AttemptId) {
        self.set(now, attempt, |account| match account.doing {
            Doing::InTurn { .. } => Doing::InTurn { woken: true },
            Doing::Waiting(_) => Doing::Waiting(TimeUse::Turn),
            Doing::Ended => Doing::Ended,
        });
    }

    fn report(&mut self, now: Instant, attempt: AttemptId) -> Spent {
        self.set(now, attempt, |account| account.doing);
        let Some(account) = self.attempts.get_mut(&attempt) else { return Spent::default() };
        let spent = std::mem::take(&mut account.unreported);
        if account.doing == Doing::Ended {
            self.attempts.remove(&attempt);
        }
        spent
    }

    fn set(&mut self, now: Instant, attempt: AttemptId, next: impl FnOnce(&Account) -> Doing) {
        let free = self.slots.saturating_sub(self.in_turn).min(self.waiting);
        let rate = f64::from(free) / f64::from(self.waiting.max(1));
        let clock = self.clock.0 + rate * now.duration_since(self.clock.1).as_secs_f64();
        self.clock = (clock, now);
        let Some(account) = self.attempts.get_mut(&attempt) else { return };
        match account.doing {
            Doing::InTurn { .. } => self.in_turn -= 1,
            Doing::Waiting(purpose) => {
                self.waiting -= 1;
                account.unreported[purpose] += (clock - account.counted_until) as f32;
            }
            Doing::Ended => {}
        }
        (account.doing, account.counted_until) = (next(account), clock);
        match account.doing {
            Doing::InTurn { .. } => self.in_turn += 1,
            Doing::Waiting(_) => self.waiting += 1,
            Doing::Ended => {}
        }
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.waits.change(|state, now| state.wake(now, self.attempt));
        shield(|| self.turns.wake());
    }
}

impl Drop for Timed {
    fn drop(&mut self) {
        self.0.waits.change(|state, now| state.set(now, self.0.attempt, |_| Doing::Ended));
    }
}

/// What an attempt waits for when it has to wait in `step`, as [`StepPositions`] numbers them.
pub fn awaited_in(fragment: &Fragment, step: Option<usize>) -> TimeUse {
    let Some(step) = step else { return TimeUse::Turn };
    if step >= StepPositions::of(fragment).sink {
        return TimeUse::Output;
    }
    match (&fragment.source, step.checked_sub(1).and_then(|at| fragment.steps.get(at))) {
        (Source::Lookup(_), _) | (Source::Scan(_), None) => TimeUse::Files,
        (_, Some(Step::Join(join))) if join.strategy() == Strategy::InPlace => TimeUse::Files,
        (Source::Exchange { .. }, None) | (_, Some(Step::Join(_))) => TimeUse::Exchange,
        // Any other step waits only for the files to which it has spilled.
        (_, Some(Step::Apply(_))) => TimeUse::Disk,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn waits_share_the_free_slots_and_a_wait_behind_the_query_s_own_work_is_free() {
        let waits = Waits::new(1);
        let state = &mut *waits.0.lock();
        let began = state.clock.1;
        let at = |second| began + Duration::from_secs(second);
        let (a, b) = (AttemptId(0), AttemptId(1));
        let in_turn = |_: &Account| Doing::InTurn { woken: false };
        state.begin(at(0), a);
        state.set(at(1), a, in_turn);
        state.begin(at(1), b);
        state.end_turn(at(3), a, TimeUse::Files);
        state.set(at(3), b, in_turn);
        state.end_turn(at(7), b, TimeUse::Exchange);
        state.wake(at(15), a);
        state.set(at(17), a, |_| Doing::Ended);

        let mut times = |attempt| {
            let spent = state.report(at(20), attempt).iter();
            spent.filter(|it| it.1 > 0.0).collect::<Vec<_>>()
        };
        assert_eq!(times(a), [(TimeUse::Turn, 2.0), (TimeUse::Files, 4.0)]);
        assert_eq!(times(b), [(TimeUse::Exchange, 8.0)]);
        assert_eq!((times(b), state.attempts.len()), (Vec::new(), 1));
    }
}
