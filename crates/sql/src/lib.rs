pub mod compile;
pub mod program;
mod statistics;
pub mod system;
pub mod tables;
