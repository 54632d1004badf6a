//! Drops a join that can yield nothing because one side has sealed empty, and stops the other.

use pivotwell_protocol::{PivotKind, Side, Size};

use super::{Pivot, Site, Situation};
use crate::checkpoint::Trigger;
use crate::legality;
use crate::plan::{Plan, Role, other};

pub fn prune(situation: &Situation<'_>, &Site { join, .. }: &Site<'_>) -> Option<Pivot> {
    let decides = |&side: &Side| join.side(side).is_empty() && legality::empty_if_empty(join, side);
    let empty = [Side::Build, Side::Probe].into_iter().find(decides);
    let empty = empty.filter(|_| situation.settings.adaptive)?;
    let (name, estimated) = match empty {
        Side::Build => ("build", join.expected_build),
        Side::Probe => ("probe", None),
    };
    let reason = format!("the {name} side is empty, so the other cannot matter");
    let trigger = Trigger { reason, estimated, observed: Size::default() };
    let nothing = Plan::sealed(Vec::new(), join.columns().into_iter().collect());
    let mut pivot = Pivot::new(PivotKind::Prune, join, trigger, nothing);
    pivot.logged.retain(|_| join.role == Role::Written && !join.side(other(empty)).is_empty());
    Some(pivot)
}
