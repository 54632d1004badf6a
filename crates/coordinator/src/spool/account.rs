//! What one query has in the spool, and who must give way when a user or the disk has too much.
//!
//! A session frees its rows by reading them. One that never reads again would keep them for good, so
//! they can be taken from outside, and its reader then gets an error in their place.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, Result};

pub(super) type Batches = Mutex<BoxStream<'static, Result<RecordBatch>>>;

#[derive(Default)]
pub struct Account {
    bytes: AtomicU64,
    /// Since when its client has not asked for rows. `None` while it waits for some.
    unread_since: Mutex<Option<Instant>>,
    slices: Mutex<Vec<Weak<Batches>>>,
    revoked: OnceLock<Error>,
}

/// The bytes of one slice. They are given back when this is dropped.
pub(super) struct Charge {
    account: Arc<Account>,
    bytes: u64,
}

impl Account {
    pub fn bytes(&self) -> Bytes {
        Bytes(self.bytes.load(Relaxed))
    }

    pub fn note_reader(&self, is_waiting: bool) {
        *self.unread_since.lock() = (!is_waiting).then(Instant::now);
    }

    pub fn unread_for(&self) -> Duration {
        self.unread_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Frees all of its slices, which yield `error` from now on. It may wait for the disk.
    pub fn revoke(&self, error: &Error) {
        self.revoked.get_or_init(|| error.clone());
        let slices = std::mem::take(&mut *self.slices.lock());
        for slice in slices.iter().filter_map(Weak::upgrade) {
            let failing = stream::repeat(Err(error.clone())).boxed();
            let _freed = std::mem::replace(&mut *slice.lock(), failing);
        }
    }

    pub(super) fn charge(self: &Arc<Self>) -> Charge {
        Charge { account: self.clone(), bytes: 0 }
    }

    pub(super) fn hold(&self, batches: BoxStream<'static, Result<RecordBatch>>) -> Arc<Batches> {
        let (batches, mut slices) = (Arc::new(Mutex::new(batches)), self.slices.lock());
        slices.retain(|slice| slice.strong_count() > 0);
        slices.push(Arc::downgrade(&batches));
        batches
    }
}

impl Charge {
    /// Fails once the account has been revoked.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes as u64;
        self.account.bytes.fetch_add(bytes as u64, Relaxed);
        self.account.revoked.get().cloned().map_or(Ok(()), Err)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.bytes.fetch_sub(self.bytes, Relaxed);
    }
}
