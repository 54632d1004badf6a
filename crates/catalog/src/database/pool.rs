//! The connections of one process. Their number is bounded, and so is the wait for one.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use super::{Access, Connection};

/// A PostgreSQL server allows 100 for all coordinators together, unless it is told otherwise.
const CONNECTIONS: usize = 16;
/// No number of readers may keep a lease from being renewed.
const KEPT_FOR_WRITES: usize = 4;

#[derive(Default)]
pub struct Pool {
    state: Mutex<State>,
    freed_for_reads: Condvar,
    freed_for_writes: Condvar,
}

#[derive(Default)]
struct State {
    idle: Vec<Box<dyn Connection>>,
    lent: usize,
}

/// The right to have one connection.
pub struct Loan<'a> {
    pool: &'a Pool,
    /// An idle one to begin with, if there is any. What is here at the end is kept.
    pub connection: Option<Box<dyn Connection>>,
}

impl Pool {
    pub fn lend(&self, access: Access, patience: Duration) -> Option<Loan<'_>> {
        let (most, freed) = match access {
            Access::Read | Access::Glance => (CONNECTIONS - KEPT_FOR_WRITES, &self.freed_for_reads),
            Access::Serial | Access::Rows => (CONNECTIONS, &self.freed_for_writes),
        };
        let mut state = self.state.lock();
        freed.wait_while_for(&mut state, |state| state.lent >= most, patience);
        (state.lent < most).then(|| {
            state.lent += 1;
            Loan { pool: self, connection: state.idle.pop() }
        })
    }

    /// Closes every connection that has come back within `patience`.
    pub fn drain(&self, patience: Duration) {
        let mut state = self.state.lock();
        self.freed_for_reads.wait_while_for(&mut state, |state| state.lent > 0, patience);
        state.idle.clear();
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.idle.extend(self.connection.take());
        state.lent -= 1;
        self.pool.freed_for_writes.notify_one();
        self.pool.freed_for_reads.notify_one();
    }
}
