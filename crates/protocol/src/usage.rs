//! What a worker tells a coordinator of the resources that a query has used there.
//!
//! It is only for the query's [profile](crate::profile). It is not journaled and the planner never
//! sees it, so a replay does not depend on any clock. Unless a field says otherwise, it holds what has
//! been used since the previous report, so the coordinator only adds.

use std::time::Duration;

use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use crate::{AttemptId, Bytes, Fragment, JoinId, Rows, Size, Spent, StageId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub attempts: Vec<(AttemptId, StageId, AttemptUsage)>,
    pub traffic: TrafficUsage,
    /// The most that the query has reserved at once on this worker, since it was opened.
    pub memory_peak: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptUsage {
    /// In the order of [`StepPositions`].
    pub steps: Vec<StepUsage>,
    /// The time that it had a slot for.
    pub busy: Duration,
    /// Its time on disk and its waits. Its computing is in the steps.
    pub spent: Spent,
    pub scanned: Bytes,
    /// The processor time of the tries that ran out of memory. The steps include it.
    pub restarted: Duration,
    /// Of a finished attempt: the most frequent keys of its hashed output, as text.
    pub hot_keys: Vec<(String, Rows)>,
    /// The joins that have gone on on disk, in any of its tries, with the bytes so far.
    pub spilled_joins: Vec<(JoinId, Bytes)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepUsage {
    /// Computing, and waiting for a disk, a bucket, another worker or memory.
    pub time: Duration,
    pub cpu: Duration,
    pub spilled: Bytes,
    /// All that it has yielded so far. The bytes are measured on some of the batches.
    pub output: Size,
    /// The most that it has reserved so far.
    pub memory_peak: Bytes,
}

/// A query's exchanges between this worker and other nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, AddAssign, Serialize, Deserialize)]
pub struct TrafficUsage {
    pub sent: Bytes,
    pub received: Bytes,
    /// For encoding replies, and its share of the sockets' threads.
    pub cpu: Duration,
    /// Reads that went through a third node.
    pub detours: u64,
    /// The workers that it has read from for the first time.
    pub peers: u64,
    pub files: FileTraffic,
}

/// A query's reads of stored files between this worker and others.
#[derive(Clone, Copy, Debug, Default, PartialEq, AddAssign, Serialize, Deserialize)]
pub struct FileTraffic {
    pub sent: Bytes,
    pub received: Bytes,
    pub reads_served: u64,
    pub reads_made: u64,
    /// The workers that it has read a file from for the first time.
    pub peers: u64,
    /// The time during which at least one of its reads was unanswered.
    pub wait: Duration,
}

/// How the parts of a fragment are numbered: the source, each step, the sink, and last the work of
/// starting an attempt. A lookup's steps are the source and the steps of each of its parts.
#[derive(Clone, Copy, Debug)]
pub struct StepPositions {
    pub sink: usize,
    pub start: usize,
}

impl StepPositions {
    pub const SOURCE: usize = 0;

    pub fn of(fragment: &Fragment) -> Self {
        let sink = Self::step(fragment.lookup().map_or(fragment.steps.len(), crate::Lookup::steps));
        Self { sink, start: sink + 1 }
    }

    /// Of the step at `index` in [`Fragment::steps`].
    pub fn step(index: usize) -> usize {
        index + 1
    }
}
