//! Bounds the planning that a running query does on the scheduler's thread, which serves all queries.
//!
//! Effort is counted in steps and not by a clock, so that a replay runs out at the same point. A step
//! is about 100 ns. Once an event has used its steps, estimates are rough and the plan is kept. A
//! review that was cut short by a low balance is made again once the query has saved enough.
//!
//! One call does only a part of that, since other queries wait for it. When its *fuel* is gone, the
//! planner [pauses](crate::Planner::is_paused) at the next point from which it can go on.

use std::mem::{replace, take};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use crate::cost::Capacity;

/// The fuel of one call.
pub const STEPS_A_CALL: i64 = 50_000;
const STEPS_AN_EVENT: i64 = 1_500_000;
/// What a query begins with. One that finds so many others running gets half, and so on.
const STEPS_A_QUERY: i64 = 10_000_000;
const QUERIES_THAT_HALVE: i64 = 32;
/// Each event earns some more, and so does each nanosecond of the workers' work.
const EARNED_BY_AN_EVENT: i64 = 2_000;
const EARNED_BY_WORK: f64 = 1e-5;
/// A review that was cut short waits for so many times the steps that it had.
const NEXT_TRY: i64 = 4;

#[derive(Debug)]
pub struct Effort {
    /// Of the present event's grant. Estimates are made through shared references.
    left: AtomicI64,
    granted: i64,
    /// What the last call left of that.
    unused: i64,
    /// What the present call may still use, and what each begins with.
    fuel: AtomicI64,
    tank: i64,
    balance: i64,
    /// By the workers' work so far.
    earned: i64,
    /// What a review is waiting for, and what has been put aside for it.
    wanted: i64,
    saved: i64,
}

impl Default for Effort {
    /// Plan version 1 is made in a sandbox, and has no bound here.
    fn default() -> Self {
        let (left, fuel, tank) = (i64::MAX.into(), i64::MAX.into(), STEPS_A_CALL);
        Self { left, granted: 0, unused: 0, fuel, tank, balance: 0, earned: 0, wanted: 0, saved: 0 }
    }
}

impl Clone for Effort {
    fn clone(&self) -> Self {
        let [left, fuel] = [&self.left, &self.fuel].map(|it| it.load(Relaxed).into());
        Self { left, fuel, ..*self }
    }
}

impl Effort {
    pub fn open_account(&mut self, capacity: Capacity) {
        let crowding = QUERIES_THAT_HALVE + i64::from(capacity.queries);
        self.balance = STEPS_A_QUERY * QUERIES_THAT_HALVE / crowding;
    }

    /// `work` is all that the query's tasks have done so far.
    pub fn begin_event(&mut self, work: f64) {
        let before = replace(&mut self.earned, (work * EARNED_BY_WORK) as i64);
        let income = (self.earned - before).saturating_add(EARNED_BY_AN_EVENT);
        // Otherwise each event could spend all that the last one has brought in.
        let put_aside = if self.is_saving() { income / 2 } else { 0 };
        self.saved += put_aside;
        self.balance = self.balance.saturating_add(income - put_aside);
        if self.balance.saturating_add(self.saved) >= self.wanted {
            (self.balance, self.wanted) = (self.balance.saturating_add(take(&mut self.saved)), 0);
        }
        self.granted = self.balance.min(STEPS_AN_EVENT);
        self.unused = self.granted;
        self.resume();
    }

    /// Begins a further call, with what the last one has left of its event's steps.
    pub fn resume(&mut self) {
        (self.left, self.fuel) = (self.unused.into(), self.tank.into());
    }

    pub fn end_call(&mut self) {
        let left = self.left.load(Relaxed).max(0);
        self.balance -= replace(&mut self.unused, left) - left;
    }

    /// For `pivot_chaos`, so that small plans pause too.
    pub fn pause_wherever_possible(&mut self) {
        self.tank = 0;
    }

    /// Counts steps that must be taken whatever the query has left, such as those of cutting a stage.
    pub fn burn(&self, steps: usize) {
        self.fuel.fetch_sub(steps as i64, Relaxed);
    }

    pub fn has_fuel_for(&self, steps: usize) -> bool {
        self.fuel.load(Relaxed) > steps as i64
    }

    /// The steps that the last call has taken.
    pub fn burnt(&self) -> i64 {
        self.tank - self.fuel.load(Relaxed)
    }

    /// The event has run out before the end of a review. Says whether a later one could have more.
    pub fn save_up(&mut self) -> bool {
        let could_have_more = self.granted < STEPS_AN_EVENT;
        if could_have_more {
            let next_try = NEXT_TRY * self.granted.max(EARNED_BY_AN_EVENT);
            self.wanted = self.wanted.max(next_try.min(STEPS_AN_EVENT));
        }
        could_have_more
    }

    pub fn is_saving(&self) -> bool {
        self.wanted > 0
    }

    /// Bounds what is estimated before the first event.
    pub fn limit(&self) {
        self.left.fetch_min(STEPS_AN_EVENT, Relaxed);
    }

    /// Says whether there were that many left.
    pub fn spend(&self, steps: usize) -> bool {
        self.burn(steps);
        self.left.fetch_sub(steps as i64, Relaxed) > steps as i64
    }

    /// Has `estimate` done with the steps of one call, and leaves no trace of that. So a replay need not do it.
    pub fn free_of_charge<T>(&self, estimate: impl FnOnce() -> T) -> T {
        let accounts = [&self.left, &self.fuel];
        let before = accounts.map(|it| it.swap(STEPS_A_CALL, Relaxed));
        let outcome = estimate();
        accounts.into_iter().zip(before).for_each(|(it, steps)| it.store(steps, Relaxed));
        outcome
    }

    pub fn is_spent(&self) -> bool {
        self.left.load(Relaxed) <= 0
    }
}
