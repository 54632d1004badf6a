//! Runs the planners' stages on the workers, and keeps every answer exact while workers fail.
//!
//! It is a pure state machine. [`Scheduler::step`] takes the time and one [`Event`], and returns
//! the [`Action`]s that the caller must carry out in order. There is no clock, socket or thread
//! inside, so a race is a short script and a seed replays exactly.

mod admission;
mod claims;
mod copies;
mod event;
mod expenses;
mod journal;
mod ledger;
mod links;
mod locality;
mod manifests;
mod missing;
mod patience;
mod placement;
mod poison;
mod recovery;
mod release;
mod restarts;
mod run;
mod scheduler;
mod shares;
mod slow_holders;
mod stragglers;
mod takeover;
mod trace;
mod workers;

pub use admission::{Elsewhere, Limits, Wait};
pub use event::{Action, Event, Location};
pub use scheduler::Scheduler;
pub use takeover::{Replayed, cannot_resume};
pub use trace::Trace;
pub use workers::{Liveness, Worker};
