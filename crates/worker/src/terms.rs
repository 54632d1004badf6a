//! The latest owner of each query that can be taken over, whichever stream it speaks on.
//!
//! This is the worker's fence. Once a later owner has opened a query, an earlier one can start,
//! cancel and discard nothing of it. A query that has no owner keeps its outputs for a while.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_protocol::{QueryId, Term};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use crate::node::Node;

/// A new owner comes within seconds, unless the catalog is down. This is as long as queries wait
/// for the catalog.
const TIME_TO_CLAIM: Duration = Duration::from_secs(45);
const TIME_BETWEEN_SWEEPS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Terms {
    all: Mutex<HashMap<QueryId, (Term, Standing)>>,
    listeners: Mutex<Vec<UnboundedSender<Term>>>,
}

enum Standing {
    Open(CancellationToken),
    Left(Instant),
}

impl Terms {
    /// Tells an incarnation of each term that displaces another, for as long as it listens.
    pub fn listen(&self) -> UnboundedReceiver<Term> {
        let ((sender, takeovers), mut listeners) = (unbounded_channel(), self.listeners.lock());
        listeners.retain(|listener| !listener.is_closed());
        listeners.push(sender);
        takeovers
    }

    /// Displaces any earlier owner, or else returns the later one. `closed` stops the attempts.
    pub fn open(&self, term: Term, closed: CancellationToken) -> Result<(), Term> {
        let mut all = self.all.lock();
        if let Some(&(later, _)) = all.get(&term.query).filter(|it| it.0.epoch > term.epoch) {
            return Err(later);
        }
        // In this order, so that the earlier owner is told before any of its attempts ends.
        if term.epoch > 0 {
            self.listeners.lock().retain(|listener| listener.send(term).is_ok());
        }
        if let Some((_, Standing::Open(earlier))) =
            all.insert(term.query, (term, Standing::Open(closed)))
        {
            earlier.cancel();
        }
        Ok(())
    }

    /// `ended` if there is nothing to keep. The fence stays up a while longer. An owner that wakes
    /// after that can only make outputs that nobody reads.
    pub fn leave(&self, term: Term, ended: bool) {
        let mut all = self.all.lock();
        let Some((_, standing)) = all.get_mut(&term.query).filter(|it| it.0 == term) else {
            return;
        };
        *standing = Standing::Left(Instant::now());
        if ended && term.epoch == 0 {
            all.remove(&term.query);
        }
    }

    fn unclaimed(&self) -> Vec<Term> {
        let is_over = |_: &QueryId, (_, standing): &mut (Term, Standing)| matches!(standing, Standing::Left(at) if at.elapsed() > TIME_TO_CLAIM);
        self.all.lock().extract_if(is_over).map(|(_, (term, _))| term).collect()
    }
}

/// Discards the outputs that no owner has come for.
pub async fn sweep(node: Arc<Node>) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(TIME_BETWEEN_SWEEPS).await;
        for term in node.terms.unclaimed() {
            node.tidy(move |store| store.discard_through(term.query, term.last_attempt()));
        }
    }
}
