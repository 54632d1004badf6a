//! How an answer that is read later fails its transaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio_util::sync::CancellationToken;

use crate::storage::Write;

/// An answer's tie to the transaction in which it began.
pub struct Origin {
    pub(super) failed: Arc<AtomicBool>,
    /// That of the last savepoint before it.
    pub(super) undone: Option<CancellationToken>,
    /// The query may read their files after the transaction has ended.
    pub(super) _writes: Vec<Arc<Write>>,
}

impl Origin {
    pub fn fail(&self) {
        if !self.undone.as_ref().is_some_and(CancellationToken::is_cancelled) {
            self.failed.store(true, Relaxed);
        }
    }
}
