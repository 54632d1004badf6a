//! Decides what runs and how, and decides again as counts replace its estimates.
//!
//! One invariant carries the whole design: **the plan is always a relational expression for
//! exactly the work that remains.** Progress rewrites it. A sealed subtree becomes a leaf, and a
//! stage that is halted leaves its source holding only the uncommitted slices. So a pivot is an
//! ordinary rewrite of a query that happens to be smaller, and needs no compensation.
//!
//! The planner is pure. [`Planner`] is told of commits and counts, and answers with [`Command`]s.

mod adapt;
mod audit;
mod checkpoint;
mod cost;
mod double_counting;
mod effort;
mod estimate;
mod estimates;
mod explain;
mod first_slices;
mod forecast;
mod giant_percentiles;
mod giant_windows;
mod graph;
mod hot_groups;
mod in_place;
mod late_columns;
mod later_rounds;
mod launch;
mod legality;
mod lifetimes;
mod lookup;
mod nearest;
mod order;
mod own_keys;
mod pipeline;
mod plan;
mod planner;
mod profile;
pub mod query;
mod relay;
mod remainder;
mod sample;
mod skipping;
mod slicing;
mod sorted_relay;
mod stage;
mod table_rows;
#[cfg(test)]
mod tests;
mod translate;
mod work_left;

pub use cost::Capacity;
pub use forecast::counted_work;
pub use in_place::BuildTables;
pub use planner::{Command, Planner};
pub use profile::Versions;
pub use relay::{Bypass, Homes, Routing, Tie};
pub use slicing::STRETCH_TO_ONE_WAVE;
pub use stage::{PlannedSlice, Stage, StageScan};
pub use work_left::{Cause, StageWork, WorkLeft};
