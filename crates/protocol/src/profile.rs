//! A query as people look at it: its plan versions as graphs, what happened when, and what each
//! part cost.
//!
//! Nothing is decided by a profile. Its size has a bound, however many attempts the query
//! had, but for one row for each of its workers. Times are seconds since the query was started.

use std::collections::BTreeMap;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Bytes, JoinId, PlanVersion, Rows, StageId, Strategy, TimeUse};

#[derive(Clone, Debug, Serialize)]
pub struct Profile {
    pub progress: Progress,
    pub plans: Vec<PlanGraph>,
    pub timeline: Timeline,
    pub breakdown: Breakdown,
}

/// More slices become known as stages are launched, so the share that is done can fall.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Progress {
    pub slices_done: u64,
    pub slices_known: u64,
}

/// The whole query, with what had already been done, as the planner meant to go on.
#[derive(Clone, Debug, Serialize)]
pub struct PlanGraph {
    /// The pivots of one checkpoint are made together, so their versions share a graph.
    pub first_version: PlanVersion,
    pub version: PlanVersion,
    /// The root comes first. In a very large plan, the deepest are left out.
    pub nodes: Vec<PlanNode>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PlanNode {
    /// Stands for the rows that it yields, so it is the same in every version that makes them.
    pub id: String,
    pub kind: NodeKind,
    pub title: String,
    pub detail: String,
    /// A join's probe side, and then its build side.
    pub inputs: Vec<String>,
    pub join: Option<JoinId>,
    pub strategy: Option<Strategy>,
    /// The columns that this version's runtime filters test.
    pub runtime_filter: Option<String>,
    pub estimated_rows: Option<f64>,
    /// Counted under any version. `None` if these rows were never made, or cannot be counted.
    pub rows: Option<Rows>,
    /// Of `rows`, those that had been committed when this version took the rest over.
    pub rows_kept: Rows,
    /// Runtime filters that this version did not have took rows away before they were counted.
    pub narrowed: bool,
    /// Of a narrowed scan: what it was last believed to yield without them.
    pub rows_unfiltered: Option<f64>,
    pub state: NodeState,
    pub progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeKind {
    Scan,
    Join,
    Union,
    Operator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Unstarted,
    Running,
    /// Some of its slices were never run.
    Stopped,
    Done,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Timeline {
    pub seconds: f64,
    pub stages: Vec<StageSpan>,
    /// An even sample of them, if there were many, and each stage's slowest.
    pub attempts: Vec<AttemptSpan>,
    pub attempts_in_all: u64,
    pub faults: Vec<Fault>,
    pub faults_in_all: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct StageSpan {
    pub id: StageId,
    pub version: PlanVersion,
    pub title: String,
    pub launched: f64,
    /// When its last attempt ended.
    pub ended: f64,
    pub progress: Progress,
    pub attempts: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct AttemptSpan {
    pub stage: StageId,
    pub slice: usize,
    pub worker: String,
    pub began: f64,
    pub ended: f64,
    pub outcome: AttemptOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptOutcome {
    Running,
    Committed,
    /// A pivot, a faster speculative attempt or the query's end made it needless.
    Dismissed,
    /// It failed, or its worker or its input was lost.
    Failed,
}

#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    pub at: f64,
    pub worker: Option<String>,
    pub what: String,
}

/// Where a query's [`Costs`](crate::Costs) arose. It is stored as JSON, so a new field needs a default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Breakdown {
    pub stages: Vec<StageCosts>,
    /// By stage, and in each from the source to the sink. They add up to the query's processor time.
    pub steps: Vec<StepCosts>,
    /// The slowest first.
    pub workers: Vec<WorkerCosts>,
    pub discards: Vec<Discards>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageCosts {
    pub id: StageId,
    pub title: String,
    /// From its launch to the end of its last attempt.
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub attempts: u64,
    pub longest_attempt_seconds: f64,
    /// The keys that have a large share of its output, such as `customer_id = 7 (41%)`.
    pub hot_keys: Vec<String>,
    /// `None` in a profile that an earlier version stored.
    #[serde(default)]
    pub finishes: Option<Finishes>,
}

impl StageCosts {
    pub fn last_worker(&self) -> Option<&LastWorker> {
        self.finishes.as_ref()?.last_worker.as_ref()
    }
}

/// Seconds of slot time. Uses that took none are left out.
pub type TimeSpent = BTreeMap<TimeUse, f64>;

/// When the workers of a stage ended their last attempts in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finishes {
    pub workers: u32,
    pub launched: f64,
    pub half: f64,
    /// When 90% of them had.
    pub most: f64,
    pub last: f64,
    /// All the time of their slots, from `launched` until `most`.
    pub spent: TimeSpent,
    /// `None` if they ended together.
    pub last_worker: Option<LastWorker>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastWorker {
    pub name: String,
    pub cause: TailCause,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum TailCause {
    SlowerMachine,
    MoreWork,
    Fault,
    /// For other workers, other queries, or its slice.
    Waiting,
}

/// The times are summed over all attempts, and the rows and bytes over the committed ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StepCosts {
    /// `None` for work that belongs to no one stage.
    pub stage: Option<StageId>,
    pub title: String,
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub rows: Option<Rows>,
    pub bytes: Option<Bytes>,
    /// In any one attempt.
    pub memory_peak: Bytes,
    pub spilled: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerCosts {
    pub name: String,
    pub attempts: u64,
    /// From the dispatch of each attempt to its end.
    pub attempt_seconds: f64,
    /// What the same rows took on the average worker, stage by stage.
    pub expected_seconds: f64,
    pub cpu_seconds: f64,
    pub idle_seconds: f64,
    pub memory_peak: Bytes,
    pub bytes_sent: Bytes,
    pub bytes_received: Bytes,
    pub peers: u64,
    pub detours: u64,
    #[serde(default)]
    pub files: crate::FileTraffic,
    /// All the time of its slots, while the query was neither queued nor waiting for its client.
    #[serde(default)]
    pub spent: TimeSpent,
}

/// The work that was repeated or thrown away for one reason.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Discards {
    pub reason: DiscardReason,
    /// Those that never committed.
    pub attempts: u64,
    /// Committed ones that were given up.
    pub outputs: u64,
    pub cpu_seconds: f64,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum DiscardReason {
    /// The planner stopped the stage, or gave its exchange up.
    Pivot,
    /// The query had its answer, or was ended.
    QueryEnded,
    /// Another attempt at the same slice committed first.
    Outrun,
    Failed,
    /// The attempt started again on its worker, with smaller batches or alone.
    OutOfMemory,
    /// The attempt gave its place to another user's.
    Displaced,
    /// The attempt was reading an output that had to be computed again.
    InputLost,
    WorkerLeft,
    WorkerSilent,
    WorkerCutOff,
    WorkerSlow,
    /// A reader could not get the holder's outputs whole.
    Unreadable,
    /// No worker claimed the output for the query's new owner.
    Takeover,
    /// Rows that cannot be computed again were lost.
    StartedOver,
    /// The work was given up to make room on a worker's disk.
    DiskFull,
    Parked,
}
