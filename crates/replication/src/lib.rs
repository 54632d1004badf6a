//! The pure decisions about replicas: those of stored files, and those of the catalog.
//!
//! For files, each round picks an [`Agenda`] of those that may need work. It is then shown what the
//! catalog lists of those and what the disks really hold, and says what would bring the two closer. A step
//! that is lost, repeated or taken by another coordinator is simply seen in the next round.
//!
//! For the catalog, one database orders the commits, and four rules keep it from losing any:
//!
//! 1. A commit is confirmed by a quorum of a recorded set of replicas: [`ReplicaSet`].
//! 2. Each commit has a random id, by which a process notices that it is gone: [`SeenCommits`].
//! 3. After every start or interruption, the replicas must prove the catalog current: [`judge`].
//!    Where another database may have gone on, they must do so again for each statement: [`renews`].
//! 4. A commit is given up only by its id, and histories that have parted are both kept: [`History`].

mod agenda;
mod discrepancies;
mod epochs;
mod file_index;
mod history;
mod merging;
mod proof;
mod replica_set;
mod restoring;
mod retirement;
mod round;
mod seen_commits;
#[cfg(test)]
mod tests;

pub use agenda::Agenda;
pub use discrepancies::Discrepancies;
pub use epochs::{Activity, Epoch, Epochs, Fate, LEAP, has_leapt};
pub use file_index::{FileIndex, FileTotals, Placement, PlacementGroup, StoredFile};
pub use history::{History, Refusal};
pub use merging::{SmallFiles, last_to_merge, to_merge};
pub use proof::{Evidence, LocalRecord, Origin, Report, Verdict, judge, renews};
pub use replica_set::{Availability, Candidate, MOST_REPLICAS, Replica, ReplicaSet};
pub use restoring::spread_restored;
pub use retirement::{copies_when_kept, last_holders};
pub use round::{DiskState, FileState, Plan, Presence, Survey, Transfer, plan, salvageable};
pub use seen_commits::{LoggedCommit, SeenCommits};
