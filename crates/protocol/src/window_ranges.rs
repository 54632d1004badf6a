//! How a window's giant partition is computed by many tasks.
//!
//! The rows are sorted, and cut into ranges between peers. A first stage writes each range's *edges*:
//! its first and last few rows, of which the very last has the range's running totals. A second stage
//! computes each range between the edges of all others. See journal/giant-windows.md.

use serde::{Deserialize, Serialize};

use crate::{Blocks, ColumnId, SortKey};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Division {
    /// The partition's columns, and then the window's order.
    pub keys: Vec<SortKey>,
    /// The other columns that calls read. They break ties, so that both stages find the same edges.
    pub operands: Vec<ColumnId>,
    /// How many rows an edge has. It is at least one.
    pub reach: usize,
    /// The results that depend on all earlier rows. The others depend only on rows within `reach`.
    pub running: Vec<(ColumnId, Carry)>,
    pub phase: Phase,
}

/// How the total of earlier ranges enters a running result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Carry {
    Sum,
    Least,
    Greatest,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// The task has whole partitions.
    Undivided,
    /// The task has one range, and yields only its edges.
    Edges,
    /// The task has one range. `edges` has those of all ranges, in the order of the keys.
    Ranges { edges: Blocks },
}

impl Division {
    pub fn columns_read(&self) -> Vec<ColumnId> {
        self.keys.iter().map(|key| key.column).chain(self.operands.iter().copied()).collect()
    }

    pub fn edge_columns(&self) -> Vec<ColumnId> {
        self.columns_read().into_iter().chain(self.running.iter().map(|it| it.0)).collect()
    }
}
