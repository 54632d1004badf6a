//! What the catalog keeps of a movable session's commit or export, for its next coordinator.

use pivotwell_catalog::{Catalog, SessionCommit, SessionTerm};
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};
use std::time::Instant;

use crate::session::answer::SavedAnswer;
use crate::session::variables::SavedVariables;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Reply {
    pub(super) tag: String,
    pub(super) notice: Option<Error>,
    pub(super) returned: Option<SavedAnswer>,
    #[serde(default)]
    pub(super) failure: Option<Error>,
}

/// What the catalog keeps of a commit, for a client that has not had its reply.
#[derive(Serialize, Deserialize)]
pub struct CommitOutcome {
    pub(super) reply: Reply,
    pub(super) variables: SavedVariables,
}

/// Tells the session's next coordinator how far an export has come. Until it has begun to publish, it
/// can be run again.
#[derive(Clone)]
pub struct Publication {
    pub(super) catalog: Catalog,
    pub(super) term: SessionTerm,
    pub(super) number: u64,
    pub(super) variables: SavedVariables,
    /// Until when an earlier run of it may seem to be writing its folder.
    pub contested_until: Option<Instant>,
}

impl Publication {
    pub fn begin(&self) -> Result<()> {
        self.record(Reply { failure: Some(may_have_taken_effect()), ..Reply::default() })
    }

    pub fn end(&self, tag: String) -> Result<()> {
        self.record(Reply { tag, ..Reply::default() })
    }

    fn record(&self, reply: Reply) -> Result<()> {
        let outcome = CommitOutcome { reply, variables: self.variables.clone() };
        let outcome = serde_json::to_string(&outcome).map_err(Error::internal)?;
        self.catalog.record_session_commit(&SessionCommit {
            term: self.term,
            number: self.number,
            outcome,
        })
    }
}

pub fn may_have_taken_effect() -> Error {
    let message = "the statement lost its coordinator, and may have taken effect";
    Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
}
