//! The record of a pivot. The ledger's entry and the row of `system.adaptations` are this one value.

use std::time::Duration;

use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};

use crate::{Bytes, JoinId, PlanVersion, Rows, Size};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adaptation {
    /// The version that this pivot began. A spill begins none, and names the one it happened in.
    pub version: PlanVersion,
    pub kind: PivotKind,
    pub join: Option<JoinId>,
    pub from: Option<Strategy>,
    pub to: Option<Strategy>,
    pub reason: String,
    pub estimated: Option<Size>,
    pub observed: Size,
    /// Committed slices of the join that the pivot left in place.
    pub slices_kept: u64,
    /// Slices of the join that were still to run.
    pub slices_remaining: u64,
    /// Rows already released to the client.
    pub rows_streamed: Rows,
}

#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, PartialOrd, Ord)]
#[derive(Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[from_str(rename_all = "snake_case")]
pub enum PivotKind {
    BroadcastToShuffle,
    ShuffleToBroadcast,
    SwapSides,
    ReorderJoins,
    RuntimeFilter,
    SplitSkew,
    Resize,
    Spill,
    Prune,
    ChangeAlgorithm,
    InPlaceToShuffle,
    ShuffleToInPlace,
    AggregateEarly,
}

/// How the two sides of a join meet.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[from_str(rename_all = "snake_case")]
pub enum Strategy {
    /// Every worker holds the whole build side, and the probe side stays where it is.
    Broadcast,
    /// Both sides are partitioned by key, and each task joins a range of buckets.
    Shuffle,
    /// Neither side is moved. Each task reads the parts of the build table that can hold its keys.
    InPlace,
}

/// A query's running totals, as `system.queries` shows them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub plan_version: PlanVersion,
    pub rows_streamed: Rows,
    pub bytes_shuffled: Bytes,
    pub bytes_broadcast: Bytes,
    pub bytes_spilled: Bytes,
    pub attempts_retried: u64,
    pub costs: Costs,
}

/// What a query has taken of the cluster, in all of its attempts. Nothing is decided by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Costs {
    /// The workers' processor time.
    pub cpu: Duration,
    /// The part of `cpu` that went into work which was repeated or thrown away.
    pub cpu_discarded: Duration,
    /// The time in which it had work ready and none running, for want of admission or of a slot.
    pub queued: Duration,
    /// The time of the cluster's slots in which they did not compute for it, while it was not queued.
    pub idle: Duration,
    /// Of files, as they are stored.
    pub bytes_scanned: Bytes,
    /// The most that its operators and broadcasts have reserved at once on one worker.
    pub memory_peak: Bytes,
    /// Committed outputs that were given up.
    pub outputs_discarded: u64,
    /// Reads of an exchange that went through a third node.
    pub detours: u64,
}
