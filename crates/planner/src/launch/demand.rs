//! What the plan above asks of a subtree, and when the subtree does better to wait.

use pivotwell_protocol::{JoinId, Side};

use crate::adapt::FEWEST_ROWS_SCANNED;
use crate::cost::{self, SMALLEST_TASK};
use crate::plan::{Columns, Join, Origin, Role, Source};
use crate::planner::Planner;

/// Work that is launched even while held back: to wait would cost more than it could save.
pub const CHEAP_WORK: f64 = 4.0 * SMALLEST_TASK;

#[derive(Clone, Copy)]
pub struct Demand<'a> {
    pub needed: &'a Columns,
    /// The keys of the joins above, unless nothing is left to decide about them.
    pub keys: &'a Columns,
    /// The columns on which a build side that is still running may send a runtime filter.
    pub awaited: &'a Columns,
    pub held_back: bool,
    /// How many rows it yields may still change the order or the strategy of a join.
    pub decisive: bool,
}

impl<'a> Demand<'a> {
    pub fn of(needed: &'a Columns) -> Self {
        static NONE: Columns = Columns::new();
        Self { needed, keys: &NONE, awaited: &NONE, held_back: false, decisive: false }
    }

    pub fn and_keys(&self, join: &Join, side: Side) -> Columns {
        self.keys.iter().copied().chain(join.key_columns(side)).collect()
    }
}

impl Planner {
    /// Whether the probe side waits for the build side. The reference run has nothing to wait for.
    pub(super) fn holds_back(&self, join: JoinId) -> bool {
        self.settings.adaptive && !self.chaos.as_ref().is_some_and(|chaos| chaos.races(join))
    }

    /// Whether to leave the strategy open until the probe side is about to start, when its filters
    /// have come and have been tried. A shuffle is final, and a large table is dear to copy.
    pub(crate) fn awaits_probe_side(&self, join: &Join, needed: &Columns) -> bool {
        let dear = || {
            let build = self.estimates.input(join, Side::Build, needed);
            cost::moved(build.rows, build.width) * self.costs.slots() as f64 > CHEAP_WORK
        };
        !join.history.weighed
            && join.role == Role::Written
            && !join.intersects
            && self.holds_back(join.id)
            && join.build.sealed_parts().is_some()
            && join.probe.drivers().into_iter().any(|source| self.is_long_scan(source))
            && dear()
    }
}

/// Even cheap work waits for a filter of its own, since what it yields may filter a larger table.
pub fn awaits_filter(source: &Source, awaited: &Columns) -> bool {
    matches!(&source.origin, Origin::Table(scan)
        if scan.fields.iter().any(|field| awaited.contains(&field.1))
            && scan.rows.len() as f64 >= FEWEST_ROWS_SCANNED)
}
