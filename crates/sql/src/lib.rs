pub mod compile;
pub mod program;
