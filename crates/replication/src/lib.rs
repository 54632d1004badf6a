//! Decides which copies of stored files to make, to believe in and to delete.
//!
//! It is pure, and remembers nothing. Each round it is shown what the catalog lists and what the
//! disks really hold, and says what would bring the two closer. A step that is lost, repeated or
//! taken by another coordinator is simply seen in the next round.

mod epochs;
mod merging;
mod round;
#[cfg(test)]
mod tests;

pub use epochs::{Activity, Epoch, Epochs, Fate, LEAP, has_leapt};
pub use merging::to_merge;
pub use round::{DiskState, FileState, Plan, Presence, Survey, Transfer, plan, salvageable};
