//! Keeps a query's journal in memory until somebody may need it.
//!
//! A gateway holds a short answer back until it is whole, and after a break runs its statement again.
//! So such a query needs no journal. Its saves count as durable at once, and go to the catalog only
//! when the gateway is about to learn of the query, or a pivot must be logged.

use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, QueryChange};
use pivotwell_protocol::{Save, Term};
use tokio_util::sync::CancellationToken;

/// A query with more saves is not short.
const MOST_SAVES: usize = 16;

#[derive(Default)]
pub struct DeferredJournal(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    NotDeferred,
    Deferred(Vec<Save>),
    /// The token is cancelled once the catalog has answered.
    Written(CancellationToken),
}

impl DeferredJournal {
    /// For before the query is submitted.
    pub fn begin(&self) {
        *self.0.lock() = State::Deferred(Vec::new());
    }

    /// Returns the `save` if the caller must record it. All earlier ones are then on their way.
    pub(super) fn defer(&self, save: Save, catalog: &Catalog, term: Term) -> Option<Save> {
        match &mut *self.0.lock() {
            State::Deferred(saves) if save.pivots.is_empty() && saves.len() < MOST_SAVES => {
                saves.push(save);
                return None;
            }
            _ => {}
        }
        self.write(catalog, term);
        Some(save)
    }

    /// Ends the deferral. The token says when the catalog has answered.
    pub(super) fn write(&self, catalog: &Catalog, term: Term) -> Option<CancellationToken> {
        let state = &mut *self.0.lock();
        if let State::Deferred(saves) = state {
            let written = CancellationToken::new();
            let all = std::sync::Arc::new(written.clone().drop_guard());
            for (save, share) in saves.drain(..).zip(std::iter::repeat(all)) {
                catalog.record(term, QueryChange::Save(save), move |_| drop(share));
            }
            *state = State::Written(written);
        }
        if let State::Written(written) = state { Some(written.clone()) } else { None }
    }
}
