//! The worker's side of SQL: a query's program, and the physical plan of each task.

pub mod cast;
pub mod compile;
pub mod file_types;
pub mod generator;
pub mod print;
pub mod program;
