//! What `SET pivotwell.…` controls. No setting changes an answer.

use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};

use crate::Bytes;
use crate::repeats::DoubleCounting;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Off is the reference run: plan version 1 runs to the end.
    pub adaptive: bool,
    /// Off: file sizes and footers cut slices and skip data, but tell the planner nothing.
    pub file_statistics: bool,
    /// Off: no samples are taken, so the planner learns only from work that counts.
    pub sampling: bool,
    /// The factor between estimate and count that asks for a new plan.
    pub divergence_threshold: f64,
    /// The largest side that may be broadcast. `None` derives it from the workers' budget.
    pub broadcast_limit: Option<Bytes>,
    /// Forcing one is off by default. It lets a test or a benchmark begin with a chosen plan, such
    /// as the wrong broadcast in journal/memory-governor.md. No gain for a real query was measured,
    /// and it overrules what the planner knows. Turn it on only to provoke or compare plans.
    pub join_strategy: JoinStrategy,
    /// The written order is off by default, and serves the same end. No gain was measured, and it
    /// skips the search that journal/join-order.md chose. Turn it on only to provoke or compare
    /// plans.
    pub join_order: JoinOrder,
    /// Any number but 0 seeds legal pivots at random moments.
    ///
    /// Off by default. It makes a small cluster take paths that otherwise need a misestimate or
    /// many workers, such as relays on a fifth of all stages (journal/many-workers.md). It is off
    /// because those pivots only waste work. How much was not measured. Turn it on only to test
    /// that no pivot changes an answer.
    pub pivot_chaos: u64,
    /// Forcing it is off by default. It tries any query of scans, joins and operators as one task, which
    /// gains only coverage, and costs a large query a vain try (journal/lookups.md). Turn it on only to
    /// test that the try changes no answer.
    pub single_task: SingleTask,
    /// Forcing one is off by default. It lets a benchmark compare the routes on a real network, and a test
    /// take them in a small cluster. No gain over the planner's choice was measured
    /// (journal/packs-and-grids.md). Turn it on only to compare or to test.
    pub shuffle_route: ShuffleRoute,
    pub double_counting: DoubleCounting,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            adaptive: true,
            file_statistics: true,
            sampling: true,
            divergence_threshold: 4.0,
            broadcast_limit: None,
            join_strategy: JoinStrategy::Auto,
            join_order: JoinOrder::Auto,
            pivot_chaos: 0,
            single_task: SingleTask::Auto,
            shuffle_route: ShuffleRoute::Auto,
            double_counting: DoubleCounting::Warn,
        }
    }
}

impl Settings {
    /// Whether the planner is left to choose as it would by default.
    pub fn are_ordinary(&self) -> bool {
        *self == Self { double_counting: self.double_counting, ..Self::default() }
    }
}

/// The strategy of every join in plan version 1.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[from_str(rename_all = "snake_case")]
pub enum JoinStrategy {
    Auto,
    Broadcast,
    Shuffle,
    InPlace,
}

/// Whether a query is first tried as one task: a [`Lookup`](crate::Lookup).
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
pub enum SingleTask {
    /// If it looks up a few rows by a key, and all other settings have their defaults.
    Auto,
    On,
    Off,
}

/// How the rows of a shuffle reach the slices that read them.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
pub enum ShuffleRoute {
    Auto,
    /// Each slice calls each holder.
    Direct,
    /// Each worker calls each holder, for all of its slices.
    Fetch,
    /// Along a row of workers, and then along a column.
    Grid,
}

/// The order of the joins in plan version 1.
#[derive(Clone, Copy, Debug, Display, FromStr, PartialEq, Eq, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
pub enum JoinOrder {
    Auto,
    Written,
}
