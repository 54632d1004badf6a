//! Makes something large once for all who want it at about the same time, and never two at once.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pivotwell_protocol::Result;

pub(super) struct SharedMaking<T> {
    begun: AtomicU64,
    /// With its number, from 1.
    last: Mutex<(u64, Weak<T>)>,
}

impl<T> SharedMaking<T> {
    pub fn new() -> Self {
        Self { begun: AtomicU64::new(0), last: Mutex::new((0, Weak::new())) }
    }

    /// The result was begun after this call was, so it is as fresh as one of the caller's own.
    pub fn get(&self, make: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        self.get_after(self.begun.load(SeqCst), make)
    }

    fn get_after(&self, begun: u64, make: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        let mut last = self.last.lock();
        if let Some(fresh) = last.1.upgrade().filter(|_| last.0 > begun) {
            return Ok(fresh);
        }
        let number = self.begun.fetch_add(1, SeqCst) + 1;
        let made = Arc::new(make()?);
        *last = (number, Arc::downgrade(&made));
        Ok(made)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn n17_those_who_waited_share_one_result_and_a_later_caller_gets_a_new_one() {
        let shared = SharedMaking::new();
        let waited = [1, 2].map(|own| shared.get_after(0, || Ok(own)).unwrap());
        assert_eq!([*waited[0], *waited[1], *shared.get(|| Ok(3)).unwrap()], [1, 1, 3]);
    }
}
