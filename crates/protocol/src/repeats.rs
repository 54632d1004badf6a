//! Double counting: a join repeats the rows that a `sum` or an `avg` above it adds up.
//!
//! The planner says what is added up, each join counts how often it repeats that, and the planner warns.

use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};

use crate::{ColumnId, Error, SqlState};

/// What `SET pivotwell.double_counting` chooses.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
pub enum DoubleCounting {
    Warn,
    Error,
    Off,
}

impl DoubleCounting {
    /// Whether a query may run whose sums cannot be watched.
    pub fn allow_unwatched(self) -> Result<(), Error> {
        (self != Self::Error).then_some(()).ok_or_else(|| {
            Error::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "this sum over a join cannot be checked for double counting",
            )
            .with_detail(
                "A view or a row policy hides rows from you, and the check would tell of them.",
            )
            .with_hint("To run it unchecked, SET pivotwell.double_counting = off.")
        })
    }
}

/// Something that is added up above a join. It is watched if only one side of the join yields its columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measure {
    /// Its number in the query.
    pub id: u32,
    /// The columns that carry it, at any height of the plan.
    pub columns: Vec<ColumnId>,
    /// Two copies of a row are no repeat if they differ in a column of the other side, since they may go to
    /// different groups, or one be dropped. These columns cannot have that effect.
    pub inert: Vec<ColumnId>,
    /// A row of the other side stands for as many as the product of those of these that it has.
    pub weights: Vec<ColumnId>,
}

/// What a join has made of a sample of the rows of one side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Repeats {
    pub measure: u32,
    pub rows: u64,
    pub copies: u64,
}

impl Repeats {
    pub fn has_any(&self) -> bool {
        self.copies > self.rows
    }

    pub fn add(&mut self, more: Self) {
        if more.has_any() && !self.has_any() {
            self.measure = more.measure;
        }
        (self.rows, self.copies) = (self.rows + more.rows, self.copies.saturating_add(more.copies));
    }
}

/// A row of `system.query_warnings`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Warning {
    pub kind: String,
    pub message: String,
}

impl Warning {
    pub fn to_notice(&self) -> Error {
        Error::new(SqlState::WARNING, &self.message).with_hint(
            "Aggregate the other side before the join, or test it with EXISTS. \
             If this is meant, SET pivotwell.double_counting = off.",
        )
    }
}
