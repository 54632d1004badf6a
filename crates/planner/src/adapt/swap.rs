//! Makes the smaller side of a shuffle its build side. [`reorder`](super::reorder) swaps sides by cost.
//! Whatever either side has written is kept.

use pivotwell_protocol::{JoinKind, PivotKind, Side, Strategy};

use super::{Pivot, Site, Situation};
use crate::checkpoint::Trigger;
use crate::in_place::TableRead;
use crate::legality;
use crate::plan::{Join, Plan};

/// Sides that are closer than this are as good one way round as the other.
const MARGIN: f64 = 1.5;

/// Swaps a shuffle whose supposed probe side has sealed smaller than its build side.
pub fn swap_sealed_sides(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let (join, estimates) = (site.join, situation.estimates);
    if !site.starts || !may_swap(situation, join) {
        return None;
    }
    let probe = estimates.parts_bound(&join.probe.sealed_parts()?);
    let build = estimates.parts_size(&join.build.sealed_parts()?);
    (probe.bytes.0 as f64 * MARGIN < build.bytes.0 as f64).then(|| {
        let reason = format!(
            "the probe side sealed at {} rows and {}, below the build side's {} and {}",
            probe.rows, probe.bytes, build.rows, build.bytes
        );
        swap(situation, join, reason)
    })
}

/// Swaps a shuffle that has not begun, if [`swap_sealed_sides`] is expected to do so at its end.
///
/// Both ways cost about the same, so the search for an order sees too little gain. But only the side
/// that runs first can filter the other, if only by the range of its keys.
pub fn swap_waiting_sides(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let (join, estimates, trigger) = (site.join, situation.estimates, site.review?);
    let is_waiting = |side: &Plan| {
        !matches!(side, Plan::Filling(_))
            && side.driving_stages().is_empty()
            && estimates.committed(side).rows.0 == 0
    };
    // A table as the build side may be there to be joined in place.
    if join.kind != JoinKind::Inner
        || join.intersects
        || situation.chaos.is_some()
        || TableRead::of(&join.build, estimates).is_some()
        || !(is_waiting(&join.probe) && is_waiting(&join.build) && may_swap(situation, join))
    {
        return None;
    }
    let [probe, build] =
        [Side::Probe, Side::Build].map(|it| estimates.input(join, it, site.needed));
    let is_smaller = probe.rows * probe.width * MARGIN < build.rows * build.width;
    (is_smaller && !situation.costs.may_broadcast(build)).then(|| {
        let reason = format!("{}, so the smaller side runs first", trigger.reason);
        Pivot {
            trigger: Trigger { reason, ..trigger.clone() },
            ..swap(situation, join, String::new())
        }
    })
}

pub fn may_swap(situation: &Situation<'_>, join: &Join) -> bool {
    legality::may_flip(join, situation.estimates)
        && !situation.has_swapped(join)
        && situation.allowance.affords(join.account)
}

/// The uncommitted probe rows become the build side.
pub fn swap(situation: &Situation<'_>, join: &Join, reason: String) -> Pivot {
    let mut rest = situation.halted_join(join);
    rest.flip();
    if !legality::may_replicate_build(&rest, situation.estimates) {
        rest.strategy = Strategy::Shuffle;
    }
    rest.history.swapped = true;
    rest.probe = situation.dissolved(&rest.probe);
    Pivot::new(PivotKind::SwapSides, join, situation.about_build(join, reason), rest).paid_by(join)
}
