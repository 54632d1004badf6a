//! A query as people look at it: its plan versions as graphs, and what happened when.
//!
//! Nothing is decided by a profile. Its size has a bound, however many workers and attempts the
//! query had. Times are seconds since the query was started.

use serde::Serialize;

use crate::{JoinId, PlanVersion, Rows, StageId, Strategy};

#[derive(Clone, Debug, Serialize)]
pub struct Profile {
    pub progress: Progress,
    pub plans: Vec<PlanGraph>,
    pub timeline: Timeline,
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
