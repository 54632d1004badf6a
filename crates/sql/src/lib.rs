//! SQL on both sides of the planner: tables and their statistics, the lowering of a logical plan to
//! ids, and the compiling of a fragment back into a physical plan.

pub mod lower;
mod selectivity;
mod statistics;
pub mod system;
pub mod tables;
