//! Joins in place: each task reads, from the build table's own files, the rows that its keys can match.

use serde::{Deserialize, Serialize};

use crate::{ColumnId, FileId, FileRows, JoinId, Operator, Rows, Scan, Span};

/// How a task makes the build side of a join in place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InPlace {
    pub scan: Scan,
    /// The filters and projections between the scan and the join. None is volatile.
    pub operators: Vec<Operator>,
    /// One of the join's keys, on which NULL matches nothing: its column on the probe side, and
    /// among the scan's fields.
    pub probe_key: ColumnId,
    pub scan_key: ColumnId,
    /// The task joins about so many probe rows at a time.
    pub chunk_rows: Rows,
}

/// The part of a build table that one task is told of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildFiles {
    pub join: JoinId,
    /// The keys for which `pieces` hold every match, in ascending order. A task that meets any other
    /// key fails with [`Failure::Scattered`](crate::Failure::Scattered).
    pub keys: Vec<Span>,
    /// Each with bounds on its keys.
    pub pieces: Vec<(Span, FileRows)>,
    /// Those of `keys` that many other tasks probably look up too.
    pub hot_keys: Vec<Span>,
}

impl BuildFiles {
    pub fn hot_files(&self) -> impl Iterator<Item = FileId> {
        let hot = self.pieces.iter().filter(|(keys, _)| keys.meets_any(&self.hot_keys));
        hot.filter_map(|(_, rows)| Some(rows.file.stored.as_ref()?.id))
    }
}
