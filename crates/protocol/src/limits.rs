//! What one user may have at a time, so that nobody can take all of anything.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Bytes;

/// All but the disk's are counted by each coordinator, over all of the user's sessions there.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UserLimits {
    pub connections: u64,
    /// More queries wait for their turn.
    pub running: usize,
    pub cursors: u64,
    pub prepared: u64,
    pub prepared_bytes: Bytes,
    /// Of the results that wait for their clients.
    pub spool: Bytes,
    /// Of the disk that a worker has for queries.
    pub scratch_percent: u8,
    /// No `statement_timeout` allows more.
    pub statement_time: Duration,
    /// Of one replica of each file, in all stored tables that the user owns.
    pub stored: Bytes,
    /// The processor time of one query. Only an administrator can let a query pass it.
    pub cpu_budget: Option<Duration>,
    /// A query that stays parked for longer is cancelled.
    pub parked_time: Duration,
}

impl UserLimits {
    /// The lower of each.
    pub fn lowest(self, other: Self) -> Self {
        Self {
            connections: self.connections.min(other.connections),
            running: self.running.min(other.running),
            cursors: self.cursors.min(other.cursors),
            prepared: self.prepared.min(other.prepared),
            prepared_bytes: self.prepared_bytes.min(other.prepared_bytes),
            spool: self.spool.min(other.spool),
            scratch_percent: self.scratch_percent.min(other.scratch_percent),
            statement_time: self.statement_time.min(other.statement_time),
            stored: self.stored.min(other.stored),
            cpu_budget: self.cpu_budget.into_iter().chain(other.cpu_budget).min(),
            parked_time: self.parked_time.min(other.parked_time),
        }
    }
}

impl Default for UserLimits {
    fn default() -> Self {
        Self {
            connections: 2000,
            running: 100,
            cursors: 1000,
            prepared: 100_000,
            prepared_bytes: Bytes::mib(128),
            spool: Bytes::mib(1024),
            scratch_percent: 90,
            statement_time: Duration::from_hours(12),
            stored: Bytes::mib(100 << 10),
            cpu_budget: None,
            parked_time: Duration::from_hours(12),
        }
    }
}

/// A user's claim on the cluster's cores.
#[derive(Clone, Debug, PartialEq)]
pub struct Weights {
    /// Among the members of their group, or else among the groups and the other users who have none.
    pub own: u32,
    /// Its name and its weight.
    pub group: Option<(Arc<str>, u32)>,
}

impl Default for Weights {
    fn default() -> Self {
        Self { own: 1, group: None }
    }
}

/// Whose query it is, for a worker that divides its disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Payer {
    pub user: String,
    pub scratch_percent: u8,
}

impl Default for Payer {
    fn default() -> Self {
        Self { user: String::new(), scratch_percent: UserLimits::default().scratch_percent }
    }
}
