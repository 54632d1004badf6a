pub mod compile;
pub mod lower;
pub mod program;
mod statistics;
pub mod system;
pub mod tables;
mod selectivity;
