//! Broadcast to shuffle, and shuffle to broadcast.
//!
//! Whether a side *may* be broadcast rests on committed bytes, which only grow: "too large" is
//! proved by a partial count, and "small enough" only by sealing. Whether it *should* be rests on
//! the estimate of the probe side, and is weighed again whenever that changes.

use pivotwell_protocol::{PivotKind, Side, Size, Strategy};

use super::{Pivot, Site, Situation};
use crate::checkpoint::Trigger;
use crate::cost::{Costs, WORTHWHILE};
use crate::estimates::Estimates;
use crate::legality;
use crate::plan::{Columns, Join, Role};

/// For a join that has not begun.
pub fn cheapest_strategy(
    estimates: &Estimates,
    costs: &Costs,
    join: &Join,
    needed: &Columns,
) -> Strategy {
    let is_best_in_place = legality::may_join_in_place(join, estimates) && {
        let [probe, build] = [Side::Probe, Side::Build].map(|it| estimates.input(join, it, needed));
        let (_, to_beat) = costs.best(probe, build, true, join.kind.preserves(Side::Build));
        estimates.cost_in_place(costs, join, needed, to_beat).is_some()
    };
    if is_best_in_place {
        Strategy::InPlace
    } else {
        cheaper_strategy(estimates, costs, join, needed)
    }
}

/// A broadcast or a shuffle.
fn cheaper_strategy(
    estimates: &Estimates,
    costs: &Costs,
    join: &Join,
    needed: &Columns,
) -> Strategy {
    if !legality::may_replicate_build(join, estimates) {
        return Strategy::Shuffle;
    }
    if join.intersects {
        return Strategy::Broadcast;
    }
    let [probe, build] = [Side::Probe, Side::Build].map(|side| estimates.input(join, side, needed));
    costs.best(probe, build, !join.keys.is_empty(), join.kind.preserves(Side::Build)).0
}

/// A build side that has outgrown the limit cannot shrink, so this need not wait for it to seal.
pub fn too_large_to_broadcast(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let (join, limit) = (site.join, situation.costs.broadcast_limit);
    let open = join.strategy == Strategy::Broadcast && !join.history.weighed;
    (open
        && legality::may_change_strategy(join)
        && measured(situation.estimates, join).bytes > limit)
        .then(|| {
            let found = describe_build(situation.estimates, join);
            refuse(situation, join, format!("{found}, above the broadcast limit of {limit}"))
        })
        .map(|pivot| unlogged_if_added(pivot, join))
}

/// The build side is never to be broadcast again.
pub fn refuse(situation: &Situation<'_>, join: &Join, reason: String) -> Pivot {
    let mut rest = situation.halted_join(join);
    rest.history.build_ruled_out = true;
    change(situation, rest, Strategy::Shuffle, situation.about_build(join, reason))
}

pub fn cheaper(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let join = site.join;
    if !legality::may_change_strategy(join) {
        return None;
    }
    match site.review {
        _ if site.decides => at_sealing(situation, site),
        Some(trigger) if join.history.weighed => on_review(situation, site, trigger),
        _ => None,
    }
}

/// Nothing has been spent on either strategy, so the present one gets no benefit of the doubt.
fn at_sealing(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let &Site { join, needed, order_worth, .. } = site;
    let fixed = !situation.settings.adaptive && join.role == Role::Written;
    if fixed || situation.chaos.is_some_and(|chaos| chaos.defers(join.id)) {
        return None;
    }
    let cheaper = || cheaper_strategy(situation.estimates, situation.costs, join, needed);
    let keeps_order = || {
        let cost = cost_of_strategy(situation, site, join);
        order_worth > 0.0 && cost(Strategy::Broadcast) < cost(Strategy::Shuffle)
    };
    let pays = || cheaper() == Strategy::Broadcast || keeps_order();
    let (to, why) = if may_broadcast(situation, join) && pays() {
        (Strategy::Broadcast, "small enough to broadcast")
    } else {
        (Strategy::Shuffle, "so its copies would cost more than a shuffle")
    };
    (to != join.strategy).then(|| {
        let reason = format!("{}, {why}", describe_build(situation.estimates, join));
        let trigger = situation.about_build(join, reason);
        unlogged_if_added(change(situation, join.clone(), to, trigger), join)
    })
}

/// Weighs finishing the join as it is against halting it, and finishing it the other way.
fn on_review(situation: &Situation<'_>, site: &Site<'_>, trigger: &Trigger) -> Option<Pivot> {
    let join = site.join;
    let to = match join.strategy {
        Strategy::Broadcast if !join.keys.is_empty() && !join.intersects => Strategy::Shuffle,
        Strategy::Shuffle if may_broadcast(situation, join) => Strategy::Broadcast,
        _ => return None,
    };
    if !situation.allowance.affords(join.account) || situation.chaos.is_some() {
        return None;
    }
    let rest = situation.halted_join(join);
    let cost = cost_of_strategy(situation, site, &rest);
    let reason = format!("{}, so a {to} costs less for the rest", trigger.reason);
    let pivot = change(situation, rest, to, Trigger { reason, ..trigger.clone() });
    let price = situation.price_of_halting(&join.probe.stages() - &pivot.replacement.stages());
    (cost(to) + price + crate::cost::SMALLEST_TASK < WORTHWHILE * cost(join.strategy))
        .then(|| pivot.paid_by(join))
}

/// What a strategy costs for the `rest` of the join at `site`, and for the joins in place above it.
fn cost_of_strategy(
    situation: &Situation<'_>,
    site: &Site<'_>,
    rest: &Join,
) -> impl Fn(Strategy) -> f64 + use<> {
    let [probe, build] =
        [Side::Probe, Side::Build].map(|side| situation.estimates.input(rest, side, site.needed));
    let (costs, marked, order_worth) =
        (*situation.costs, rest.kind.preserves(Side::Build), site.order_worth);
    move |strategy| {
        let lost = if strategy == Strategy::Shuffle { order_worth } else { 0.0 };
        costs.join(strategy, probe, build, marked) + lost
    }
}

/// Whether the build side has sealed small enough, and no worker has refused it.
pub fn may_broadcast(situation: &Situation<'_>, join: &Join) -> bool {
    !join.history.build_ruled_out
        && legality::may_replicate_build(join, situation.estimates)
        && join.build.sealed_parts().is_some()
        && measured(situation.estimates, join).bytes <= situation.costs.broadcast_limit
}

/// Gives another strategy to `rest`, a join through which no stage runs.
pub fn change(situation: &Situation<'_>, mut rest: Join, to: Strategy, trigger: Trigger) -> Pivot {
    let from = std::mem::replace(&mut rest.strategy, to);
    rest.history.weighed = rest.build.sealed_parts().is_some();
    (rest.history.switched, rest.history.cleared) = (true, false);
    if to == Strategy::Shuffle {
        // A filter that did not pay for a broadcast may pay now.
        rest.history.offered = false;
    } else {
        rest.probe = situation.dissolved(&rest.probe);
    }
    let kind = match to {
        Strategy::Shuffle if from == Strategy::InPlace => PivotKind::InPlaceToShuffle,
        Strategy::Shuffle => PivotKind::BroadcastToShuffle,
        Strategy::Broadcast => PivotKind::ShuffleToBroadcast,
        Strategy::InPlace => PivotKind::ShuffleToInPlace,
    };
    Pivot::new(kind, &rest, trigger, rest.clone())
}

/// The planner's own joins have no strategy in plan version 1, so their first is no change.
fn unlogged_if_added(mut pivot: Pivot, join: &Join) -> Pivot {
    pivot.logged.retain(|_| join.role != Role::Added);
    pivot
}

/// What has been counted of the build side. Of a part of an output, only the whole was counted.
pub fn measured(estimates: &Estimates, join: &Join) -> Size {
    let sealed = join.build.sealed_parts();
    sealed.map_or_else(|| estimates.committed(&join.build), |parts| estimates.parts_bound(&parts))
}

fn describe_build(estimates: &Estimates, join: &Join) -> String {
    let state = if join.build.sealed_parts().is_some() { "sealed at" } else { "has reached" };
    let size = measured(estimates, join);
    format!("the build side {state} {} rows and {}", size.rows, size.bytes)
}
