//! Drops a join that can yield nothing because one side has sealed empty, and stops the other.

use pivotwell_protocol::{PivotKind, Side, Size};

use crate::checkpoint::Trigger;
use crate::legality;
use crate::plan::{Join, Plan, Role, other};
use crate::planner::Planner;

impl Planner {
    /// The empty plan that takes the join's place, if it has one.
    pub(crate) fn prune(&mut self, join: &mut Join) -> Option<Plan> {
        let decides =
            |&side: &Side| join.side(side).is_empty() && legality::empty_if_empty(join, side);
        let empty = [Side::Build, Side::Probe]
            .into_iter()
            .find(decides)
            .filter(|_| self.settings.adaptive)?;
        if join.role == Role::Written && !join.side(other(empty)).is_empty() {
            let (name, estimated) = match empty {
                Side::Build => ("build", join.expected_build),
                Side::Probe => ("probe", None),
            };
            let reason = format!("the {name} side is empty, so the other cannot matter");
            self.record(
                PivotKind::Prune,
                self.moment(join),
                join.strategy,
                Trigger { reason, estimated, observed: Size::default() },
            );
        }
        self.stop_within(&mut join.probe);
        self.stop_within(&mut join.build);
        Some(Plan::sealed(Vec::new(), join.columns().into_iter().collect()))
    }
}
