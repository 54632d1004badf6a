//! Bounds the accepted connections that carry no call. Each holds buffers that nothing can spill,
//! and any number of nodes may have called once.
//!
//! Beyond the bound, the one that has been idle longest is asked to close, which loses no call.
//! If as many again have been asked and have not closed, the oldest of those is dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub(super) struct IdleConnections {
    most: usize,
    queues: Mutex<Queues>,
}

/// Each is keyed by when the connection became idle.
#[derive(Default)]
struct Queues {
    clock: u64,
    open: BTreeMap<u64, Signals>,
    closing: BTreeMap<u64, Signals>,
}

#[derive(Clone, Default)]
pub(super) struct Signals {
    pub close: CancellationToken,
    pub drop: CancellationToken,
}

pub(super) struct Connection {
    all: Arc<IdleConnections>,
    pub signals: Signals,
    state: Mutex<State>,
}

enum State {
    Idle { since: u64 },
    Busy { calls: usize },
}

/// Keeps its connection busy until it is dropped.
pub(super) struct Call(Arc<Connection>);

impl IdleConnections {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, queues: Mutex::default() })
    }

    pub fn admit(self: &Arc<Self>) -> Arc<Connection> {
        let signals = Signals::default();
        let state = Mutex::new(self.push(signals.clone()));
        Arc::new(Connection { all: self.clone(), signals, state })
    }

    fn push(&self, signals: Signals) -> State {
        let queues = &mut *self.queues.lock();
        queues.clock += 1;
        queues.open.insert(queues.clock, signals);
        if queues.open.len() > self.most
            && let Some((since, oldest)) = queues.open.pop_first()
        {
            oldest.close.cancel();
            queues.closing.insert(since, oldest);
        }
        if queues.closing.len() > self.most
            && let Some((_, oldest)) = queues.closing.pop_first()
        {
            oldest.drop.cancel();
        }
        State::Idle { since: queues.clock }
    }

    fn remove(&self, since: u64) {
        let queues = &mut *self.queues.lock();
        queues.open.remove(&since);
        queues.closing.remove(&since);
    }
}

impl Connection {
    pub fn has_call(&self) -> bool {
        matches!(*self.state.lock(), State::Busy { .. })
    }

    pub fn call(self: &Arc<Self>) -> Call {
        let state = &mut *self.state.lock();
        match *state {
            State::Busy { ref mut calls } => *calls += 1,
            State::Idle { since } => {
                self.all.remove(since);
                *state = State::Busy { calls: 1 };
            }
        }
        Call(self.clone())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        match &mut *self.0.state.lock() {
            State::Busy { calls: calls @ 2.. } => *calls -= 1,
            state => *state = self.0.all.push(self.0.signals.clone()),
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let State::Idle { since } = *self.state.get_mut() {
            self.all.remove(since);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn m3_the_longest_idle_connection_goes_and_a_busy_one_never() {
        let all = IdleConnections::new(1);
        let fate =
            |it: &Connection| (it.signals.close.is_cancelled(), it.signals.drop.is_cancelled());
        let busy = all.admit();
        let (call, other_call) = (busy.call(), busy.call());
        drop(other_call);
        let [first, second, third] = [(); 3].map(|()| all.admit());
        assert_eq!(
            [&busy, &first, &second, &third].map(|it| fate(it)),
            [(false, false), (true, true), (true, false), (false, false)]
        );
        drop((second, call));
        assert_eq!([fate(&third), fate(&busy)], [(true, false), (false, false)]);
    }
}
