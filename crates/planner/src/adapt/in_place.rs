//! In place to shuffle, and shuffle to in place.
//!
//! A join in place has written nothing but its output, so its committed slices stay and the rest is
//! shuffled. The other way round, the build side must be a table again. So an exchange that holds a
//! mere copy of a table is given up.

use pivotwell_protocol::{ExchangeId, JoinStrategy, Side, StageId, Strategy};

use super::runtime_filter::Narrowing;
use super::{Pivot, Site, Situation, strategy};
use crate::checkpoint::Trigger;
use crate::cost::{self, Input, WORTHWHILE};
use crate::in_place::{Fetches, TableRead, ordered_origin};
use crate::legality;
use crate::plan::{Columns, Join, Plan};

/// Tasks have found that the tables do not line up, or the build side is no longer just a table.
pub fn must_shuffle(situation: &Situation<'_>, &Site { join, .. }: &Site<'_>) -> Option<Pivot> {
    let estimates = situation.estimates;
    if join.strategy != Strategy::InPlace || legality::may_join_in_place(join, estimates) {
        return None;
    }
    let build = TableRead::of(&join.build, estimates);
    let trigger = build.and_then(|it| estimates.in_place.scattered.get(&it.scan.id).cloned());
    let trigger = trigger.unwrap_or_else(|| {
        situation.about_build(join, "the build side can no longer be read by its key".into())
    });
    // What is left of the probe side may now be the smaller side.
    Some(Pivot { narrowings: vec![Narrowing::Order], ..to_shuffle(situation, join, trigger) })
}

/// The probe side has lost its order, or new estimates make another strategy cheaper for the rest.
pub fn shuffle_instead(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let (&Site { join, needed, review, .. }, estimates) = (site, situation.estimates);
    if join.strategy != Strategy::InPlace || !situation.follows_costs() {
        return None;
    }
    // A shuffle below that has not begun may yet be done in place itself.
    let keeps_order = |key| ordered_origin(&join.probe, key, estimates, |_| false).is_some();
    let has_changed = join.probe.joins().iter().any(|below| below.history.switched);
    let is_forced = situation.settings.join_strategy == JoinStrategy::InPlace;
    if (has_changed || !is_forced) && !join.keys.iter().any(|key| keeps_order(key.probe)) {
        let reason = "the probe side no longer comes in the order of its table".into();
        let observed = estimates.committed(&join.probe);
        let pivot = to_shuffle(situation, join, Trigger { reason, estimated: None, observed });
        // Its place and its sides were chosen for a build table that would not be moved.
        return Some(Pivot { narrowings: vec![Narrowing::Order], ..pivot });
    }
    let may_follow = |below: &&Join| {
        below.strategy == Strategy::Shuffle && legality::may_join_in_place(below, estimates)
    };
    let trigger = review.filter(|_| !is_forced && !join.probe.joins().iter().any(may_follow))?;
    let rest = situation.halted_join(join);
    let [probe, build] =
        [Side::Probe, Side::Build].map(|side| estimates.input(&rest, side, needed));
    let (other, cost) = situation.costs.best(probe, build, true, join.kind.preserves(Side::Build));
    let price = situation.price_of_halting(join.probe.driving_stages());
    // In place, the rest reads only its share of the build table.
    let left = (probe.rows / estimates.rows(&join.probe).max(1.0)).clamp(f64::EPSILON, 1.0);
    let margin = if situation.begun { WORTHWHILE } else { 1.0 };
    let to_beat = (cost + price) / margin / left;
    estimates.cost_in_place(situation.costs, join, needed, to_beat).is_none().then(|| {
        let reason = format!("{}, so a {other} costs less for the rest", trigger.reason);
        let mut rest = rest;
        rest.history.awaits_broadcast = other == Strategy::Broadcast;
        strategy::change(situation, rest, Strategy::Shuffle, Trigger { reason, ..trigger.clone() })
    })
}

/// New estimates, or a change of this join or of one below, make it cheaper to join in place.
///
/// A broadcast that was planned for a far smaller build side first becomes a shuffle.
pub fn in_place_instead(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let (&Site { join, needed, review, .. }, estimates) = (site, situation.estimates);
    let is_chosen = situation.settings.join_strategy == JoinStrategy::Auto;
    let is_open = match join.strategy {
        Strategy::Shuffle => true,
        Strategy::Broadcast => {
            is_chosen && !join.history.switched && join.build.sealed_parts().is_none()
        }
        Strategy::InPlace => false,
    };
    let has_changed =
        || join.history.switched || join.probe.joins().iter().any(|it| it.history.switched);
    if !is_open
        || !situation.follows_costs()
        || !may_return_to_tables(situation, join)
        || review.is_none() && !(is_chosen && has_changed())
    {
        return None;
    }
    let rest = situation.halted_join(join);
    let [probe, build] =
        [Side::Probe, Side::Build].map(|side| estimates.input(&rest, side, needed));
    let (_, cost) = situation.costs.best(probe, build, true, join.kind.preserves(Side::Build));
    let trigger = match review {
        Some(trigger) => trigger.clone(),
        None => {
            let scan = TableRead::of(original_build(situation, join), estimates)?.scan;
            let (name, rows) = (&estimates.tables[scan.table.index()].name, scan.rows.len());
            let observed = estimates.size(rows as f64, scan.fields.iter().map(|field| &field.1));
            Trigger { reason: format!("{name} has {rows} rows"), estimated: None, observed }
        }
    };
    let reason = format!("{}, and the bounds of the files line up on the key", trigger.reason);
    let pivot = to_in_place(situation, join, Trigger { reason, ..trigger.clone() })?;
    let Plan::Join(proposed) = &pivot.replacement else { return None };

    let running = Plan::from(join.clone()).stages();
    let price = situation.price_of_halting(&running - &pivot.replacement.stages());
    let rereading = [(&proposed.probe, probe), (&proposed.build, build)].map(|(side, input)| {
        let rows = TableRead::of(side, estimates).map_or(0, |read| read.scan.rows.len());
        cost::scan(rows as f64, input.width) * input.stored
    });
    let margin = if situation.begun { WORTHWHILE } else { 1.0 };
    let to_beat = margin * cost - price - rereading.iter().sum::<f64>();
    estimates.cost_in_place(situation.costs, proposed, needed, to_beat)?;
    if join.strategy == Strategy::Shuffle {
        return Some(pivot);
    }
    let reason = format!("{}, so copies of the build side no longer pay", trigger.reason);
    Some(to_shuffle(situation, join, Trigger { reason, ..trigger }))
}

/// A quick test that rules out most of the joins for which [`to_in_place`] has no pivot.
pub fn may_return_to_tables(situation: &Situation<'_>, join: &Join) -> bool {
    let estimates = situation.estimates;
    let build = original_build(situation, join);
    legality::is_plain(join)
        && situation.allowance.affords(join.account)
        && TableRead::of(build, estimates)
            .is_some_and(|it| !it.keys(&join.keys, estimates).is_empty())
}

pub fn to_shuffle(situation: &Situation<'_>, join: &Join, trigger: Trigger) -> Pivot {
    strategy::change(situation, situation.halted_join(join), Strategy::Shuffle, trigger)
}

/// The rest of a shuffle as a join in place, if that is legal.
pub fn to_in_place(situation: &Situation<'_>, join: &Join, trigger: Trigger) -> Option<Pivot> {
    let (mut rest, mut gives_up) = (situation.halted_join(join), Vec::new());
    for side in [&mut rest.probe, &mut rest.build] {
        if let Some((table_read, unsealed)) = table_read_behind(situation, side) {
            gives_up.extend(unsealed);
            *side = table_read.clone();
        }
    }
    (legality::is_plain(&rest) && legality::may_join_in_place(&rest, situation.estimates)).then(
        || {
            let pivot = strategy::change(situation, rest, Strategy::InPlace, trigger);
            Pivot { gives_up, ..pivot }.paid_by(join)
        },
    )
}

/// The build side of `join`, as it was before any exchange copied it.
fn original_build<'a>(situation: &Situation<'a>, join: &'a Join) -> &'a Plan {
    table_read_behind(situation, &join.build).map_or(&join.build, |it| it.0)
}

/// If `side` is a whole exchange that copies a table: the plan that reads the table, and the exchange
/// if it is still being written.
fn table_read_behind<'a>(
    situation: &Situation<'a>,
    side: &Plan,
) -> Option<(&'a Plan, Option<ExchangeId>)> {
    let table_reads = &situation.estimates.in_place.table_reads;
    if let Plan::Filling(filling) = side {
        return Some((&table_reads.get(&filling.exchange)?.0, Some(filling.exchange)));
    }
    let parts = side.sealed_parts()?;
    let id = parts.first()?.exchange;
    let (table_read, has_sealed) = table_reads.get(&id)?;
    (*has_sealed && parts == situation.estimates.exchange(id).parts(id))
        .then_some((table_read, None))
}

impl Situation<'_> {
    /// What it costs to give up the joins in place of a running stage, beyond its uncommitted work.
    ///
    /// The plan still holds each build table whole, though the stage has only a share of it left to read.
    /// So the estimate for going on is too high by what was paid already, and any other plan would scan
    /// that part of the table again.
    pub(super) fn price_of_leaving_in_place(&self, id: StageId) -> f64 {
        let stage = self.stage(id);
        let each = stage.fetches.iter().map(|Fetches { table, .. }| {
            let width = self.estimates.width(table.scan.fields.iter().map(|field| &field.1));
            let build = Input { rows: table.scan.rows.len() as f64, width, ..Input::default() };
            let fixed = self.costs.join(Strategy::InPlace, Input::default(), build, false);
            let counts = stage.counts.joins.iter().find(|it| it.join == table.join);
            let fetched = counts.map_or(0.0, |it| it.fetched.0 as f64);
            stage.share_done() * fixed + cost::scan(fetched, width)
        });
        each.sum()
    }

    /// The [`Site::order_worth`] of a `child` of `plan`, whose own is `worth`.
    pub(super) fn order_worth_below(
        &self,
        plan: &Plan,
        child: usize,
        needed: &Columns,
        worth: f64,
    ) -> f64 {
        match plan {
            Plan::Join(join) if child == 0 && join.strategy == Strategy::InPlace => {
                let Input { rows, width, .. } = self.estimates.input(join, Side::Build, needed);
                worth + cost::moved(rows, width) + self.costs.sent(rows, width)
            }
            Plan::Join(join) if child == 0 && join.strategy == Strategy::Broadcast => worth,
            Plan::Apply(apply) if apply.needs.is_none() => worth,
            _ => 0.0,
        }
    }

    /// The reference run keeps its plan, and chaos makes its own choices.
    fn follows_costs(&self) -> bool {
        self.settings.adaptive && self.chaos.is_none()
    }
}
