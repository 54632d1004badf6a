//! The latest owner of each query that can be taken over, whichever stream it speaks on.
//!
//! This is the worker's fence. Once a later owner has opened a query, an earlier one can start,
//! cancel and discard nothing of it. A query that has no owner keeps its outputs for a while.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_protocol::{Owners, QueryId, Report, Term};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use crate::node::Node;

/// A new owner comes within seconds, unless the catalog is down. This is as long as queries wait
/// for the catalog.
const TIME_TO_CLAIM: Duration = Duration::from_secs(45);
const TIME_BETWEEN_SWEEPS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Terms {
    all: Mutex<HashMap<QueryId, (Term, Owners, Standing)>>,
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

    /// Displaces any earlier owner, or else returns the refusal. `closed` stops the attempts.
    pub fn open(&self, term: Term, owners: Owners, closed: CancellationToken) -> Option<Report> {
        let mut all = self.all.lock();
        match all.get(&term.query) {
            Some((later, ..)) if later.epoch > term.epoch => return Some(Report::Taken(*later)),
            Some((_, known, _)) if known.contradict(&owners) => return Some(Report::Forked(term)),
            _ => {}
        }
        // In this order, so that the earlier owner is told before any of its attempts ends.
        if term.epoch > 0 {
            self.listeners.lock().retain(|listener| listener.send(term).is_ok());
        }
        if let Some((.., Standing::Open(earlier))) =
            all.insert(term.query, (term, owners, Standing::Open(closed)))
        {
            earlier.cancel();
        }
        None
    }

    /// `ended` if there is nothing to keep. The fence stays up a while longer. An owner that wakes
    /// after that can only make outputs that nobody reads.
    pub fn leave(&self, term: Term, ended: bool) {
        let mut all = self.all.lock();
        let Some((.., standing)) = all.get_mut(&term.query).filter(|it| it.0 == term) else {
            return;
        };
        *standing = Standing::Left(Instant::now());
        if ended && term.epoch == 0 {
            all.remove(&term.query);
        }
    }

    fn unclaimed(&self) -> Vec<Term> {
        let is_over = |_: &QueryId, (.., standing): &mut (Term, Owners, Standing)| matches!(standing, Standing::Left(at) if at.elapsed() > TIME_TO_CLAIM);
        self.all.lock().extract_if(is_over).map(|(_, (term, ..))| term).collect()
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
