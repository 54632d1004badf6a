//! What a user's statements take of the coordinator's own memory: rows on their way into a client's
//! format, and plans while their joins are ordered.
//!
//! The allocator reports to the user's [`Meter`] as such work grows, so small input proves nothing and
//! needs to prove nothing. A user who has too much can begin no large work, and loses the rows that
//! wait for clients who do not read. Ordinary batches for clients who do read are never refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pivotwell_containment::{Breach, Sandbox};
use pivotwell_protocol::{Bytes, Error, Result, SqlState};

/// Of one batch.
const CONVERSION_BYTES: usize = 512 << 20;
/// Work that needs no more is never refused.
pub const ORDINARY_BYTES: usize = 32 << 20;
const SMALL_BYTES: usize = 1 << 20;
const USER_BYTES: usize = 1 << 30;
/// While all users together have more than the first, each may have only the second.
const CROWDED_BYTES: usize = 2 << 30;
const CROWDED_USER_BYTES: usize = 128 << 20;
const UNREAD_AFTER: Duration = Duration::from_secs(1);

/// Of all users. Like the memory that it counts, it is the process's.
static ALL: AtomicUsize = AtomicUsize::new(0);

/// One user's. Clones share it.
#[derive(Clone, Default)]
pub struct Meter(Arc<AtomicUsize>);

/// What one piece of work has allocated. It counts until this is dropped.
pub struct Held {
    meter: Meter,
    bytes: AtomicUsize,
}

impl Meter {
    /// Runs `convert`, which turns rows into another form. The result is to be kept with its charge.
    pub fn convert<T>(&self, convert: impl FnOnce() -> Result<T>) -> Result<(T, Arc<Held>)> {
        let (converted, held) = self.run(CONVERSION_BYTES, || true, convert).map_err(refusal)?;
        Ok((converted?, held))
    }

    /// As [`Self::convert`], but gives up on what is too large for a thread that serves sockets.
    pub fn convert_if_small<T>(
        &self,
        convert: impl FnOnce() -> Result<T>,
    ) -> Option<Result<(T, Arc<Held>)>> {
        let (converted, held) = self.run(SMALL_BYTES, || true, convert).ok()?;
        Some(converted.map(|it| (it, held)))
    }

    /// Unwinds `work` if it needs more than `most` bytes or than its user has left, or once `goes_on`
    /// is false. The allocator calls that, so it must not allocate.
    pub fn run<T>(
        &self,
        most: usize,
        goes_on: impl Fn() -> bool + Send + Sync + 'static,
        work: impl FnOnce() -> T,
    ) -> Result<(T, Arc<Held>), Breach> {
        let held = Arc::new(self.hold());
        let growing = held.clone();
        let sandbox = Sandbox::metered(move |bytes| {
            let fits = bytes <= most && {
                growing.set(bytes);
                bytes <= ORDINARY_BYTES || !growing.meter.is_overdrawn()
            };
            fits && goes_on()
        });
        let outcome = sandbox.enter(work)?;
        held.set(sandbox.held());
        Ok((outcome, held))
    }

    /// Waits for a client to take rows. Fails if that takes long while its user has too much.
    pub async fn unless_hoarding<T>(&self, taken: impl Future<Output = Result<T>>) -> Result<T> {
        let mut taken = std::pin::pin!(taken);
        loop {
            match tokio::time::timeout(UNREAD_AFTER, &mut taken).await {
                Ok(outcome) => return outcome,
                Err(_) if self.is_overdrawn() => return Err(hoarding()),
                Err(_) => {}
            }
        }
    }

    /// For bytes that the caller counts itself.
    pub(crate) fn hold(&self) -> Held {
        Held { meter: self.clone(), bytes: AtomicUsize::new(0) }
    }

    pub(crate) fn is_overdrawn(&self) -> bool {
        let is_crowded = ALL.load(Relaxed) > CROWDED_BYTES;
        self.0.load(Relaxed) > if is_crowded { CROWDED_USER_BYTES } else { USER_BYTES }
    }
}

impl Held {
    pub(crate) fn set(&self, bytes: usize) {
        let growth = bytes.wrapping_sub(self.bytes.swap(bytes, Relaxed));
        self.meter.0.fetch_add(growth, Relaxed);
        ALL.fetch_add(growth, Relaxed);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// As [`Meter::convert`], for what is soon dropped or converted again, and counts against nobody.
pub fn bounded<T>(convert: impl FnOnce() -> Result<T>) -> Result<T> {
    Sandbox::new(Some(CONVERSION_BYTES)).enter(convert).map_err(refusal)?
}

fn refusal(breach: Breach) -> Error {
    let [batch, user] = [CONVERSION_BYTES, USER_BYTES].map(|bytes| Bytes(bytes as u64));
    breach.to_error().with_detail(format!(
        "The coordinator was converting rows or parameters. It has {batch} for a batch, and at most \
         {user} for all of a user's."
    ))
}

fn hoarding() -> Error {
    let message = "unread rows take too much of the coordinator's memory";
    Error::new(SqlState::OUT_OF_MEMORY, message).with_hint("Read fewer results at once.")
}
