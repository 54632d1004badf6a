//! Runs the planners' stages on the workers, and keeps every answer exact while workers fail.
//!
//! It is a pure state machine. [`Scheduler::step`] takes the time and one [`Event`], and returns
//! the [`Action`]s that the caller must carry out in order. There is no clock, socket or thread
//! inside, so a race is a short script and a seed replays exactly.

mod admission;
mod claims;
mod context;
mod deployment;
mod divisions;
mod due;
mod event;
mod exclusions;
mod execution;
mod expenses;
mod fading;
mod journal;
mod ledger;
mod links;
mod locality;
mod missing;
mod poison;
mod release;
mod restarts;
mod ring;
mod scan_task;
mod scheduler;
mod serve_credit;
mod shares;
mod slow_holders;
mod stall_streak;
mod stalls;
mod stragglers;
mod stretch;
mod timeouts;
mod trace;
mod workers;

pub use admission::{Elsewhere, Limits, Wait};
pub use event::{Action, Event, Location};
pub use execution::{Planning, Replayed, cannot_resume};
pub use ledger::is_copier;
pub use scan_task::ScanTask;
pub use scheduler::Scheduler;
pub use trace::Trace;
pub use workers::{Liveness, Worker};
