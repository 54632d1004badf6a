//! Swaps the sides of a join, once. Whatever either side has written is kept.

use pivotwell_protocol::{JoinId, PivotKind, Strategy};

use super::Moment;
use crate::checkpoint::Trigger;
use crate::legality;
use crate::plan::{Join, Plan};
use crate::planner::Planner;

/// Sides that are closer than this are as good one way round as the other.
const MARGIN: f64 = 1.5;

pub fn may_swap(join: &Join) -> bool {
    legality::may_flip(join) && !join.history.swapped
}

impl Planner {
    /// Swaps a shuffle whose supposed probe side has sealed smaller than its build side.
    pub(crate) fn swap_sealed_sides(&mut self, join: &mut Join) -> bool {
        let eligible =
            self.settings.adaptive && join.strategy == Strategy::Shuffle && may_swap(join);
        let (Some(probe), Some(build), true) =
            (join.probe.sealed_parts(), join.build.sealed_parts(), eligible)
        else {
            return false;
        };
        let (probe, build) = (self.facts.parts_bound(&probe), self.facts.parts_size(&build));
        if probe.bytes.0 as f64 * MARGIN >= build.bytes.0 as f64 {
            return false;
        }
        let reason = format!(
            "the probe side sealed at {} rows and {}, below the build side's {} and {}",
            probe.rows, probe.bytes, build.rows, build.bytes
        );
        self.swap(join, self.moment(join), self.about_build(join, reason));
        true
    }

    /// Swaps at any moment: the uncommitted probe rows become the build side.
    pub(super) fn swap_now(&mut self, id: JoinId, reason: String) {
        let Some((moment, trigger)) =
            self.join(id).map(|join| (self.moment(join), self.about_build(join, reason)))
        else {
            return;
        };
        self.halt_all(self.stages_through(id));
        self.with_join(id, |planner, node| {
            if let Plan::Join(join) = node {
                planner.swap(join, moment, trigger);
            }
        });
    }

    fn swap(&mut self, join: &mut Join, moment: Moment, trigger: Trigger) {
        join.flip();
        join.history.swapped = true;
        self.dissolve(&mut join.probe);
        self.record(PivotKind::SwapSides, moment, join.strategy, trigger);
    }
}
