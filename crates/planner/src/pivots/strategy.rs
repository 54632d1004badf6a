//! Broadcast to shuffle, and shuffle to broadcast.
//!
//! Both rest on committed bytes, which only grow: "too big" is proved by a partial count, and
//! "small" only by sealing. A side that has been given up as a broadcast is never tried again.

use pivotwell_protocol::{JoinId, PivotKind, Side, Size, Strategy};

use super::Moment;
use crate::legality;
use crate::plan::{Columns, Join, Plan, Role};
use crate::planner::Planner;

impl Planner {
    pub(crate) fn cheaper_strategy(&self, join: &Join, needed: &Columns) -> Strategy {
        let [probe, build] =
            [Side::Probe, Side::Build].map(|side| self.facts.input(join, side, needed));
        self.costs.best(probe, build, !join.keys.is_empty(), join.kind.preserves(Side::Build)).0
    }

    pub(crate) fn expected_build(&self, join: &Join, needed: &Columns) -> Size {
        self.facts.plan_size(&join.build, &self.facts.needed_of(join, Side::Build, needed))
    }

    /// Weighs the strategy of a join that has not started against what its build side has committed.
    /// The strategy that it had counts for nothing, or a lie would live on in it. Until it is
    /// time to `decide`, only a side that is too large changes anything.
    pub(crate) fn check_strategy(&mut self, join: &mut Join, needed: &Columns, decide: bool) {
        if join.history.weighed || !legality::may_change_strategy(join) {
            return;
        }
        if join.expected_build.is_none() {
            join.expected_build = Some(self.expected_build(join, needed));
        }
        let sealed = join.build.sealed_parts();
        let size = sealed.as_ref().map_or_else(
            || self.facts.committed(&join.build),
            |parts| self.facts.parts_bound(parts),
        );
        let (limit, state) = (
            self.costs.broadcast_limit,
            if sealed.is_some() { "sealed at" } else { "has reached" },
        );
        join.history.weighed = sealed.is_some() && (decide || size.bytes > limit);
        let found = format!("the build side {state} {} rows and {}", size.rows, size.bytes);
        let (to, reason) = if size.bytes > limit {
            join.history.build_ruled_out = true;
            (Strategy::Shuffle, format!("{found}, above the broadcast limit of {limit}"))
        } else if !join.history.weighed
            || !self.settings.adaptive && join.role == Role::Written
            || self.chaos_defers()
        {
            return;
        } else if !join.history.build_ruled_out
            && self.cheaper_strategy(join, needed) == Strategy::Broadcast
        {
            (Strategy::Broadcast, format!("{found}, small enough to broadcast"))
        } else {
            (Strategy::Shuffle, format!("{found}, so its copies would cost more than a shuffle"))
        };
        if to == join.strategy {
            return;
        }
        if join.role == Role::Added {
            join.strategy = to;
        } else {
            self.switch(join, self.moment(join), to, reason);
        }
    }

    /// Whether rules 3 and 4 allow the join to become a broadcast now.
    pub(super) fn may_broadcast(&self, join: &Join) -> bool {
        let fits =
            |parts: Vec<_>| self.facts.parts_bound(&parts).bytes <= self.costs.broadcast_limit;
        !join.history.build_ruled_out && join.build.sealed_parts().is_some_and(fits)
    }

    /// Changes the strategy of a join at any moment. Its committed slices stay as they are.
    pub(crate) fn change_strategy(&mut self, id: JoinId, to: Strategy, reason: String) {
        let Some(moment) =
            self.join(id).filter(|join| join.strategy != to).map(|join| self.moment(join))
        else {
            return;
        };
        self.halt_all(self.stages_through(id));
        self.with_join(id, |planner, node| {
            if let Plan::Join(join) = node {
                planner.switch(join, moment, to, reason);
            }
        });
    }

    fn switch(&mut self, join: &mut Join, moment: Moment, to: Strategy, reason: String) {
        join.strategy = to;
        let kind = match to {
            Strategy::Shuffle => {
                join.history.build_ruled_out = true;
                PivotKind::BroadcastToShuffle
            }
            Strategy::Broadcast => {
                join.history.weighed = true;
                self.dissolve(&mut join.probe);
                PivotKind::ShuffleToBroadcast
            }
        };
        // The reference run keeps the memory budget too, but it has only one version.
        if self.settings.adaptive {
            self.record(kind, moment, to, self.about_build(join, reason));
        }
    }
}
