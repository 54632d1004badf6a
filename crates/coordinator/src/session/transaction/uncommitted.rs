//! The writes of an open transaction, as rows of the history.
//!
//! A write's row says `finished` when its statement ends, since its client is then told so. If the
//! transaction or its savepoint is rolled back later, the row must stop claiming that.

use std::sync::Arc;
use std::time::Duration;

use pivotwell_catalog::QueryChange;
use pivotwell_protocol::Term;
use tokio::sync::oneshot;

use crate::clock;
use crate::session::Engine;

/// A rollback needs no catalog, so it waits only this long for the history. The rows follow later.
const RECORD_TIMEOUT: Duration = Duration::from_secs(3);

/// Those that it still holds when it is dropped were rolled back, as when a client disconnects.
pub struct UncommittedWrites {
    engine: Arc<Engine>,
    pub terms: Vec<Term>,
}

impl UncommittedWrites {
    pub fn new(engine: Arc<Engine>) -> Self {
        Self { engine, terms: Vec::new() }
    }

    /// Records all but the first `kept` as rolled back.
    pub async fn roll_back_to(&mut self, kept: usize) {
        if let Some(recorded) = self.record_rollback(kept) {
            clock::timeout(RECORD_TIMEOUT, recorded).await;
        }
    }

    /// Changes are recorded in order, so the answer for the last stands for all.
    fn record_rollback(&mut self, kept: usize) -> Option<oneshot::Receiver<()>> {
        let mut last = None;
        for term in self.terms.drain(kept.min(self.terms.len())..) {
            let (done, recorded) = oneshot::channel();
            self.engine.catalog().record(term, QueryChange::RolledBack, |_| _ = done.send(()));
            last = Some(recorded);
        }
        last
    }
}

impl Drop for UncommittedWrites {
    fn drop(&mut self) {
        self.record_rollback(0);
    }
}
