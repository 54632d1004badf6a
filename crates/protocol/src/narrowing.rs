//! How the percentiles of a giant group are found without gathering its values.
//!
//! A percentile's state lists its group's values. A round of three stages shrinks all those lists where they lie.
//! A random sample of them gives each group a *bracket* that is all but certain to hold the percentile. Values outside
//! it are then only counted. The final aggregate checks that its result lies in the bracket, so the answer is exact.
//! See journal/giant-percentiles.md.

use serde::{Deserialize, Serialize};

use crate::{AggregateCall, Blocks, ColumnId};

/// One stage of a round. It reads rows of an aggregate's states.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Narrowing {
    pub group: Vec<ColumnId>,
    /// The aggregate's percentiles. Each has one column of states.
    pub calls: Vec<AggregateCall>,
    /// The share of the values that is sampled.
    pub rate: f64,
    pub phase: NarrowingPhase,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NarrowingPhase {
    /// Yields states with a sample of the values, and drops rows that have none.
    Sample,
    /// The task has the whole sample of its groups. It yields their brackets, in the columns of the states.
    Bracket,
    /// Yields all rows, with states that list only the values inside their groups' `brackets`.
    Keep { brackets: Blocks },
}

impl Narrowing {
    pub fn states(&self) -> Vec<ColumnId> {
        self.calls.iter().flat_map(|call| call.states.iter().copied()).collect()
    }
}
