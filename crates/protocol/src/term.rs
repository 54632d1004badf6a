//! Who owns a query. Each takeover begins an epoch, and whatever comes from an earlier one is
//! refused, by the catalog and by the workers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Adaptation, AttemptId, Error, QueryId, Rows, SqlState, Totals};

/// Each epoch has attempt ids of its own, so no owner reuses one that another gave out.
const ATTEMPT_BITS: u32 = 25;

/// One coordinator's time as the owner of one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Term {
    pub query: QueryId,
    /// How often the query had been taken over when this began.
    pub epoch: u32,
}

impl Term {
    pub const LAST_EPOCH: u32 = u32::MAX >> ATTEMPT_BITS;

    pub fn first(query: QueryId) -> Self {
        Self { query, epoch: 0 }
    }

    pub fn first_attempt(self) -> AttemptId {
        AttemptId(self.epoch << ATTEMPT_BITS)
    }

    pub fn last_attempt(self) -> AttemptId {
        AttemptId(self.first_attempt().0 | ((1 << ATTEMPT_BITS) - 1))
    }
}

/// The random id that each later owner of a query drew, by its epoch, as far as one journal knows.
///
/// A catalog that loses a takeover gives its epoch out again, and with it the ids of attempts. The
/// random ids let a worker notice that, before one owner's output is taken for another's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners(pub BTreeMap<u32, u64>);

impl Owners {
    pub fn contradict(&self, other: &Self) -> bool {
        self.0.iter().any(|(epoch, id)| other.0.get(epoch).is_some_and(|other| other != id))
    }
}

/// A hash of a query's journal up to the end of one save. The default stands for the empty journal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint(pub u64);

/// How much of an answer a client has.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Bookmark {
    pub rows: Rows,
    /// What came with the last of these rows. It says which rows they are, where a count says only
    /// how many. A client need not send it.
    pub checkpoint: Option<Checkpoint>,
}

/// What an owner adds to the catalog in one step, all or nothing. Adding it twice changes nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Save {
    /// The next part of the journal, with its number. Only a query that can be taken over has one.
    pub journal: Option<(u32, bytes::Bytes)>,
    /// The next rows of the adaptation log, with their positions.
    pub pivots: Vec<(u32, Adaptation)>,
    pub totals: Totals,
}

const LOST_ROWS: &str = "rows that cannot be computed again were lost";

impl Error {
    /// The query would start over, but has released rows.
    pub fn lost_rows(holder: &str) -> Self {
        Self::new(SqlState::SERIALIZATION_FAILURE, format!("{LOST_ROWS} with {holder}"))
            .with_detail("They came from a LIMIT, a window with ties or a volatile function, and later work depends on them.")
            .with_hint("Run the query again.")
    }

    pub fn is_lost_rows(&self) -> bool {
        self.state == SqlState::SERIALIZATION_FAILURE && self.message.starts_with(LOST_ROWS)
    }

    /// The catalog was rolled back, or failed over to a standby that lagged, while the query ran.
    pub fn journal_lost() -> Self {
        Self::new(
            SqlState::SERIALIZATION_FAILURE,
            "the catalog has lost a part of the query's journal",
        )
        .with_detail("The rest of the answer could repeat or miss rows of those already delivered.")
        .with_hint("Run the query again.")
    }

    /// Ends a term, and not its query.
    pub fn taken_over() -> Self {
        Self::new(SqlState::OBJECT_IN_USE, "this coordinator no longer owns the query")
            .with_detail("It was stalled or cut off for too long, or the client moved to another.")
            .with_hint("`pivotwell sql` goes on by itself. Other clients must run the query again.")
    }

    pub fn is_taken_over(&self) -> bool {
        self.state == SqlState::OBJECT_IN_USE
    }
}
