//! The join: every kind, with or without keys, in memory or on disk.
//!
//! ```text
//!   build rows -> collector -> table <------ lookup <- probe batch
//!                    |           |             |
//!                 refused        +------> candidates -> residual -> match bits -> output
//!                    v                                                  |
//!                  spill: one pass for each partition or chunk          +-> verdicts or marks
//! ```
//!
//! A [`JoinTable`] never changes once built, so any number of tasks and attempts can share it.
//! What a task has matched lives in its own pass over the table. Work is done in steps of bounded
//! size, and nothing that a step allocates grows with the fan-out of a key.
//!
//! A broadcast table is built with `JoinTable::build(&join.keys, stream, &crew).await`, once
//! `JoinTable::memory_needed(join.build.size)` has been reserved.

mod ascent;
mod batches;
mod build_rows;
mod candidates;
mod collector;
mod crew;
mod exec;
mod first;
pub(crate) mod groups;
mod in_place;
mod key_forms;
mod key_spans;
mod keys;
mod multiway;
mod output;
pub(crate) mod packing;
mod pass;
mod picker;
mod repeats;
mod run;
mod search;
mod shape;
mod slots;
mod spill;
mod table;

pub(crate) use batches::Widths;
pub use batches::shed_strings;
pub use batches::{Coalescer, compact, widest_row};
pub use crew::Crew;
pub use exec::{BuildSide, JoinCounters, JoinExec, MarkSink};
pub use in_place::InPlaceJoinExec;
pub(crate) use key_forms::{as_uuids, uuid_words};
pub use multiway::{Chain, MultiwayExec};
pub use packing::integer_range;
pub use picker::{Picker, columns_where, rows_where};
pub use search::{Bound, Branch, BranchKey, Searchable, Searcher};
pub use table::{Granter, JoinTable};

/// In a list of build rows, stands for none.
pub const NO_ROW: u32 = u32::MAX;

#[cfg(test)]
mod tests;
