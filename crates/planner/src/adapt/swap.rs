//! Swaps the sides of a join on proof. [`reorder`](super::reorder) swaps them on a projection.
//! Whatever either side has written is kept.

use pivotwell_protocol::PivotKind;

use super::{Pivot, Site, Situation};
use crate::legality;
use crate::plan::Join;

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

pub fn may_swap(situation: &Situation<'_>, join: &Join) -> bool {
    legality::may_flip(join, situation.estimates)
        && !situation.has_swapped(join)
        && situation.allowance.affords(join.account)
}

/// The uncommitted probe rows become the build side.
pub fn swap(situation: &Situation<'_>, join: &Join, reason: String) -> Pivot {
    let mut rest = situation.halted_join(join);
    rest.flip();
    rest.history.swapped = true;
    rest.probe = situation.dissolved(&rest.probe);
    Pivot::new(PivotKind::SwapSides, join, situation.about_build(join, reason), rest).paid_by(join)
}
