//! Has one thread do, as one job, what several have asked for while the last job ran.
//!
//! Nobody waits for a group to fill: a request that finds no job running is a group of one.

use std::collections::VecDeque;
use std::sync::mpsc::{SyncSender, sync_channel};

use parking_lot::Mutex;
use pivotwell_protocol::{Error, Result};

const LARGEST_GROUP: usize = 256;

/// Each request holds a thread, which bounds the queue.
pub(crate) struct Grouping<T>(Mutex<Queue<T>>);

struct Queue<T> {
    has_leader: bool,
    waiting: VecDeque<(T, SyncSender<Turn<T>>)>,
}

enum Turn<T> {
    Done(Result<()>),
    /// The thread gets its request back, and runs the next group.
    Lead(T),
}

/// Hands over to the next leader, also if the job panics.
struct Leadership<'a, T>(&'a Grouping<T>);

impl<T> Default for Grouping<T> {
    fn default() -> Self {
        Self(Mutex::new(Queue { has_leader: false, waiting: VecDeque::new() }))
    }
}

impl<T> Grouping<T> {
    /// Returns the request's outcome. `run` must give one for each member of a group, in their order.
    pub fn submit(&self, mut request: T, run: impl FnOnce(&[T]) -> Vec<Result<()>>) -> Result<()> {
        let lost = || Error::internal("a group of commits ended without an outcome");
        let mut queue = self.0.lock();
        if std::mem::replace(&mut queue.has_leader, true) {
            let (sender, turn) = sync_channel(1);
            queue.waiting.push_back((request, sender));
            drop(queue);
            match turn.recv().map_err(|_| lost())? {
                Turn::Done(outcome) => return outcome,
                Turn::Lead(own) => (request, queue) = (own, self.0.lock()),
            }
        }
        let joining = queue.waiting.len().min(LARGEST_GROUP - 1);
        let (mut group, followers): (Vec<_>, Vec<_>) = queue.waiting.drain(..joining).unzip();
        drop(queue);
        let _leadership = Leadership(self);
        group.insert(0, request);
        let mut outcomes = run(&group).into_iter();
        let own = outcomes.next();
        for (follower, outcome) in followers.into_iter().zip(outcomes) {
            let _ = follower.send(Turn::Done(outcome));
        }
        own.ok_or_else(lost)?
    }
}

impl<T> Drop for Leadership<'_, T> {
    fn drop(&mut self) {
        let mut queue = self.0.0.lock();
        let next = queue.waiting.pop_front();
        queue.has_leader = next.is_some_and(|(request, to)| to.send(Turn::Lead(request)).is_ok());
    }
}

#[cfg(test)]
impl<T> Grouping<T> {
    /// The leader's, and those that wait.
    pub fn requests(&self) -> usize {
        let queue = self.0.lock();
        usize::from(queue.has_leader) + queue.waiting.len()
    }
}
