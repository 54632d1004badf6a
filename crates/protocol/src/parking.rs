//! A parked query keeps its committed work, and starts no more until it is resumed.

use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParkingCause {
    #[display("it was parked on request")]
    Request,
    #[display("it needs more processor time than its session's cpu_budget")]
    OwnBudget,
    /// Only an administrator may resume it.
    #[display("it needs more processor time than the cpu_budget that an administrator has set")]
    Limit,
}

/// What a query may use, beside the [limit](crate::UserLimits::cpu_budget) of its user.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuBudget {
    /// That of its session.
    pub own: Option<Duration>,
    pub overrun: Overrun,
}

/// What becomes of a query that needs more than its budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Overrun {
    /// As soon as its forecast says so.
    #[default]
    Parks,
    /// Only once it has used it up, since its forecast would tell of rows that a view hides.
    ParksUnforeseen,
    /// A write cannot be parked. It fails once it has used up the limit of its user.
    Fails,
    /// The same of an administrator, or the cluster's own work.
    GoesOn,
}

impl Overrun {
    pub fn may_park(self) -> bool {
        matches!(self, Self::Parks | Self::ParksUnforeseen)
    }
}

/// The latest `PARK QUERY` or `RESUME QUERY` for a query. Its owner obeys each number once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Directive {
    pub number: u64,
    pub kind: DirectiveKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectiveKind {
    Park,
    Resume,
    ResumeByAdministrator,
}

impl DirectiveKind {
    /// In the order of their codes in the catalog.
    pub const ALL: [Self; 3] = [Self::Park, Self::Resume, Self::ResumeByAdministrator];
}
