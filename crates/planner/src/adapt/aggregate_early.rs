//! Groups one side of a join that fans out, so that the pairs which an aggregate would only add up are
//! never made. This file says when that pays, and [`rewrite`] how it is done.
//!
//! As a fixed rule it would slow most joins, so only counts choose it: the rows that a running join has
//! made, how often the keys of a sealed build side repeat, or what [samples foretell](in_order). See journal/aggregate-early.md.

mod in_order;
mod rewrite;

use std::collections::BTreeSet;

use pivotwell_protocol::{PivotKind, Side, Size, StageId};

pub use self::in_order::{fans_out as graph_fans_out, group_in_best_order};
use self::rewrite::{Grouped, Rewrite};
use super::runtime_filter::Narrowing;
use super::{Pivot, Site, Situation};
use crate::checkpoint::Trigger;
use crate::cost::{RESTART, STORED_ROW};
use crate::graph::Graph;
use crate::order::{PAIR, WEIGHTED_PAIR};
use crate::plan::{Columns, Join, Plan, other};
use crate::planner::Planner;

/// The new plan must cost less than this share of the pairs that are left.
const WORTHWHILE: f64 = 0.5;
/// A join fans out if it has made so many rows, and so many for each that it was given.
const MANY_ROWS: f64 = 1_000_000.0;
const FAN_OUT: f64 = 4.0;
/// A sealed build side is grouped before any probe only if its keys have so many rows on average.
const ROWS_A_KEY: f64 = 8.0;
/// With so many pairs for each row of both sides, grouping costs little beside the join even if it
/// merges nothing. So it is tried although the estimates, which may be false, promise no gain.
const PAIRS_THAT_DWARF: f64 = 100.0;

/// The aggregate that the rows of a join go to, or a join that only tests whether such rows exist.
#[derive(Clone, Copy)]
pub struct Summary<'a> {
    pub plan: &'a Plan,
    /// How far above the join it is.
    pub levels: usize,
}

/// What the counts say of the rest of a join.
struct Evidence {
    pairs: f64,
    sides: &'static [Side],
    trigger: Trigger,
}

impl<'a> Summary<'a> {
    /// That of a `child` of `plan`, whose own is `above`.
    pub fn below(above: Option<Self>, plan: &'a Plan, child: usize) -> Option<Self> {
        if rewrite::summarizes(plan, child) {
            return Some(Self { plan, levels: 1 });
        }
        let above = above.filter(|_| rewrite::may_lie_between(plan))?;
        Some(Self { levels: above.levels + 1, ..above })
    }
}

pub fn aggregate_early(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let join = site.join;
    if !may_group_a_side(situation, join, site.summary) || situation.chaos.is_some() {
        return None;
    }
    let Evidence { pairs, sides, trigger } =
        counted_pairs(situation, join).or_else(|| repeated_keys(situation, site))?;
    let (summary, starting) = (site.summary?, 2.0 * RESTART * situation.costs.slots() as f64);
    if WORTHWHILE * PAIR * pairs < starting {
        return None;
    }
    let costed = sides.iter().filter_map(|&side| {
        let (plan, grouped) = Rewrite::new(situation, join.id, side).of(summary.plan)?;
        let price = situation.price_of_halting(&summary.plan.stages() - &plan.stages());
        Some((price + starting + cost_after(situation, &grouped, pairs), plan))
    });
    let (cost, plan) = costed.min_by(|a, b| a.0.total_cmp(&b.0))?;
    (cost < WORTHWHILE * PAIR * pairs).then(|| {
        let mut pivot = pivot(join, summary, trigger, plan);
        // The order and the sides were chosen for rows that are now groups.
        pivot.narrowings.push(Narrowing::Order);
        pivot
    })
}

pub fn may_aggregate_early(situation: &Situation<'_>, summary: Option<Summary<'_>>) -> bool {
    summary.is_some() && situation.settings.adaptive && !situation.estimates.weights.is_empty()
}

pub fn may_group_a_side(
    situation: &Situation<'_>,
    join: &Join,
    summary: Option<Summary<'_>>,
) -> bool {
    may_aggregate_early(situation, summary)
        && join.kind.yields_pairs()
        && situation.allowance.affords(join.account)
}

/// Groups that `side`, if it is legal, whatever it costs.
pub fn at_any_cost(
    situation: &Situation<'_>,
    join: &Join,
    summary: Summary<'_>,
    side: Side,
    trigger: Trigger,
) -> Option<Pivot> {
    let (plan, _) = Rewrite::new(situation, join.id, side).of(summary.plan)?;
    Some(pivot(join, summary, trigger, plan))
}

fn pivot(join: &Join, summary: Summary<'_>, trigger: Trigger, plan: Plan) -> Pivot {
    let narrowings = vec![grouping_of(join)];
    let pivot = Pivot::new(PivotKind::AggregateEarly, join, trigger, plan);
    Pivot { levels_above: summary.levels, narrowings, ..pivot }.paid_by(join)
}

fn grouping_of(join: &Join) -> Narrowing {
    let keys = join.keys.iter().map(|key| (key.probe.min(key.build), key.probe.max(key.build)));
    Narrowing::Grouping { join: join.id, keys: keys.collect() }
}

/// The pairs that the running stages of `join` are on course for, if they have shown it to fan out.
fn counted_pairs(situation: &Situation<'_>, join: &Join) -> Option<Evidence> {
    let (mut probed, mut made, mut expected, mut pairs) = (0.0, 0.0, 0.0, 0.0);
    let mut output = &Vec::new();
    for stage in join.probe.driving_stages().into_iter().map(|id| situation.stage(id)) {
        let Some((at, step)) = stage.joins().enumerate().find(|it| it.1.id == join.id) else {
            continue;
        };
        let Some(so_far) = stage.forecast.so_far().joins.get(at).copied() else { continue };
        (probed, made, output) = (probed + so_far.probed, made + so_far.yielded, &step.output);
        expected += so_far.probed * stage.planned_fanouts[at];
        pairs += stage.forecast.remainder().joins.get(at).map_or(0.0, |rest| rest.yielded);
    }
    let size = |rows| situation.estimates.size(rows, output);
    fans_out(probed, made).then(|| {
        let reason = format!(
            "it has made {made:.0} rows of {probed:.0}, and {pairs:.0} more would only be added up"
        );
        let trigger = Trigger { reason, estimated: Some(size(expected)), observed: size(made) };
        Evidence { pairs, sides: &[Side::Build, Side::Probe], trigger }
    })
}

fn fans_out(probed: f64, made: f64) -> bool {
    made >= MANY_ROWS.max(FAN_OUT * probed)
}

/// The pairs that `join` is expected to make, if its build side has just sealed with few distinct keys.
fn repeated_keys(situation: &Situation<'_>, site: &Site<'_>) -> Option<Evidence> {
    let (join, estimates) = (site.join, situation.estimates);
    if !site.decides || join.keys.is_empty() {
        return None;
    }
    let observed: Size = estimates.parts_size(&join.build.sealed_parts()?);
    let each = join.keys.iter().map(|key| estimates.seen_distinct(key.build));
    let (keys, rows) = (each.product::<Option<f64>>()?, observed.rows.0 as f64);
    let present = join.keys.iter().map(|key| 1.0 - estimates.null_share(key.build));
    (rows * present.product::<f64>() >= ROWS_A_KEY * keys).then(|| {
        let pairs = estimates.join_rows(join);
        let reason = format!(
            "the build side sealed at {rows:.0} rows with about {keys:.0} keys, so {pairs:.0} pairs would only be added up"
        );
        let trigger = Trigger { reason, estimated: join.expected_build, observed };
        Evidence { pairs, sides: &[Side::Build], trigger }
    })
}

/// What it costs to group a side, and to make what is then left of the `pairs`.
fn cost_after(situation: &Situation<'_>, grouped: &Grouped, pairs: f64) -> f64 {
    let (Grouped { join, side, keys }, estimates) = (grouped, situation.estimates);
    let [rows, others] = [*side, other(*side)].map(|it| estimates.rows(join.side(it)).max(1.0));
    let join_keys = join.key_columns(*side);
    let further = Vec::from_iter(keys.iter().copied().filter(|key| !join_keys.contains(key)));
    // A row of the other side meets at most one group for each value of the further keys.
    let by_values = others * estimates.combinations(&further, rows);
    let by_groups = pairs * estimates.combinations(keys, rows) / rows;
    let is_hopeless = further.iter().any(|&key| estimates.domain(key, rows).is_surely_key());
    let is_dwarfed = pairs > PAIRS_THAT_DWARF * (rows + others) && !is_hopeless;
    let hoped_for = if is_dwarfed { pairs / 8.0 } else { pairs };
    STORED_ROW * rows + WEIGHTED_PAIR * by_values.min(by_groups).min(hoped_for)
}

impl Planner {
    /// The join graphs whose rows are only added up.
    fn summed_graphs(&self) -> Vec<Graph<'_>> {
        let (situation, mut inside, mut graphs) = (self.situation(), BTreeSet::new(), Vec::new());
        for place in
            self.places().into_iter().filter(|it| may_aggregate_early(&situation, it.summary))
        {
            if !inside.contains(&place.join.id) && !self.estimates.effort.is_spent() {
                let graph = Graph::new(place.join, &self.estimates);
                inside.extend(graph.placed.iter().map(|it| it.join.id));
                graphs.push(graph);
            }
        }
        graphs
    }

    /// The columns on which such joins may fan out. No statistic tells whether the same values are frequent
    /// in two of them, but samples do.
    pub(crate) fn keys_that_may_fan_out(&self) -> Columns {
        let mut keys = Columns::new();
        for graph in self.summed_graphs() {
            let fans_out = graph_fans_out(&graph);
            let attached = graph
                .inputs
                .iter()
                .flat_map(|it| &it.attachment)
                .filter(|it| it.join.kind.yields_pairs());
            let pairs = attached.flat_map(|it| &it.join.keys).map(|key| vec![key.probe, key.build]);
            let classes = graph
                .classes
                .iter()
                .map(|it| Vec::from_iter(it.members.iter().map(|it| it.column)));
            for mut equal in classes.chain(pairs) {
                equal.retain(|&column| !self.estimates.domain(column, 1.0).is_key());
                keys.extend((equal.len() > 1 || fans_out).then_some(equal).into_iter().flatten());
            }
        }
        keys.into_iter().map(|column| self.estimates.root(column)).collect()
    }

    pub(crate) fn sums_a_fan_out(&self) -> bool {
        self.summed_graphs().iter().any(graph_fans_out)
    }

    /// Says whether a join of the stage fans out, and has made twice the rows since that was last said.
    /// Its estimate may have been right, and then nothing else would have the plan looked at.
    pub(crate) fn watch_pairs(&mut self, id: StageId) -> bool {
        let stage = &mut self.stages[id.index()];
        if self.estimates.weights.is_empty() || stage.fanouts.is_empty() {
            return false;
        }
        let joins = stage.forecast.so_far().joins.into_iter();
        let made = joins.filter(|it| fans_out(it.probed, it.yielded)).map(|it| it.yielded);
        let made = made.fold(0.0, f64::max);
        let is_news = made > 2.0 * stage.pairs_weighed;
        if is_news {
            stage.pairs_weighed = made;
        }
        is_news
    }
}
