//! What a mark saves of a connection.

use pivotwell_coordinator::session::{SavedAnswer, SavedQuery, SavedSession};
use pivotwell_protocol::Error;
use serde::{Deserialize, Serialize};

use crate::postgres::extended::{SavedPortal, SavedStatement};

#[derive(Serialize, Deserialize)]
pub struct SavedConnection {
    pub session: SavedSession,
    pub portals: Vec<SavedPortal>,
    pub skipping: bool,
    pub progress: MessageProgress,
    pub step: Step,
}

/// Where the connection is among its client's messages.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MessageProgress {
    /// The number of the message at hand, or else of the next.
    pub message: u64,
    /// How many statements of a simple query have ended.
    pub statements: usize,
    /// How many later messages it has taken as the data of a `COPY`. The gateway keeps this.
    #[serde(skip)]
    pub consumed: u64,
}

impl MessageProgress {
    pub fn last_message(&self) -> u64 {
        self.message.saturating_add(self.consumed)
    }
}

/// Where the connection is within the statement at hand.
#[derive(Default, Serialize, Deserialize)]
pub enum Step {
    #[default]
    Start,
    /// The client has `sent` rows of it.
    Sending { answer: Box<SavedAnswer>, sent: u64 },
    /// The client has been asked for the data of its `COPY`, and the gateway keeps that.
    Receiving,
    /// It is about to run and commit. With a `tag` it has run, and only its commit is left.
    Committing { tag: Option<String> },
    /// It cannot be run again, so at another coordinator it ends in this error.
    Unrepeatable(Error),
}

/// A part of the state that is sent only when it is new.
#[derive(Serialize, Deserialize)]
pub enum Part {
    /// Of the protocol's `Parse`.
    Statement(SavedStatement),
    /// Of SQL's `PREPARE`.
    Query(SavedQuery),
}

impl SavedConnection {
    /// The one that is being sent, and all others.
    pub fn answers(
        &mut self,
    ) -> (Option<&mut SavedAnswer>, impl Iterator<Item = &mut SavedAnswer>) {
        let own = if let Step::Sending { answer, .. } = &mut self.step {
            Some(&mut **answer)
        } else {
            None
        };
        (own, self.session.answers().chain(self.portals.iter_mut().filter_map(SavedPortal::answer)))
    }
}
