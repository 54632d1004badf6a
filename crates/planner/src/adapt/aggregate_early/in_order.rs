//! Chooses the order of a join graph together with the sides that are grouped in it.
//!
//! The best order for making all pairs is seldom the best once some are never made, and a join shows
//! its fan-out only after it has run for a while. So where counts of the inputs foretell one, the whole
//! graph is [searched](crate::order) again.

use pivotwell_protocol::{Aggregate, ColumnId, JoinId, Operator, PivotKind, Side};

use super::rewrite::{Rewrite, has_join};
use super::{MANY_ROWS, Summary, WORTHWHILE, grouping_of, may_aggregate_early};
use crate::adapt::runtime_filter::Narrowing;
use crate::adapt::{Pivot, Site, Situation, rejoined};
use crate::checkpoint::Trigger;
use crate::estimates::Estimates;
use crate::graph::{Attachment, Graph, Placed, Set};
use crate::legality;
use crate::order::{Reads, Search};
use crate::plan::{Columns, Join, Plan};

/// A graph fans out if one of its joins makes so many times the rows of its largest input.
const FAN_OUT: f64 = 2.0;

/// Whether the estimates have some join of `graph` make many more rows than any input has.
pub fn fans_out(graph: &Graph<'_>) -> bool {
    let largest = graph.inputs.iter().map(|it| it.rows).fold(0.0, f64::max);
    let is_large =
        |it: &Placed<'_>| graph.rows(it.probe | it.build) > MANY_ROWS.max(FAN_OUT * largest);
    !only_looks_up(graph) && graph.placed.iter().any(is_large)
}

/// Whether the rows of one input find at most one row of each other, whatever the estimates say.
fn only_looks_up(graph: &Graph<'_>) -> bool {
    let mut looked_up = graph
        .classes
        .iter()
        .flat_map(|it| &it.members)
        .filter(|it| it.is_key())
        .fold(0, |set: Set, it| set | 1 << it.input);
    for (index, input) in graph.inputs.iter().enumerate() {
        let is_unique = |&key: &ColumnId| {
            input.plan.is_aggregated() || graph.estimates.domain(key, input.rows).is_key()
        };
        let is_one = |it: &Attachment<'_>| {
            !it.join.kind.yields_pairs() || it.join.key_columns(it.side).iter().any(is_unique)
        };
        looked_up |= Set::from(input.attachment.as_ref().is_some_and(is_one)) << index;
    }
    (graph.all() & !looked_up).count_ones() <= 1
        && graph
            .classes
            .iter()
            .all(|class| class.members.iter().filter(|it| !it.is_key()).count() <= 1)
        && graph
            .inputs
            .iter()
            .enumerate()
            .all(|(index, it)| it.attachment.is_none() || looked_up & 1 << index != 0)
}

pub fn group_in_best_order(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let (root, estimates) = (site.join, situation.estimates);
    let (trigger, summary) = (site.review.filter(|_| site.heads_graph)?, site.summary?);
    let is_forced = situation.chaos.is_some_and(|chaos| chaos.insists(root.id));
    if !may_aggregate_early(situation, site.summary)
        || !legality::may_move(root, estimates)
        || !is_forced && !fans_out(&Graph::new(root, estimates))
    {
        return None;
    }
    let reads = reads_of(summary, root, estimates)?;
    let rest = situation.halted_join(root);
    let rest = Join { probe: rejoined(&rest.probe), build: rejoined(&rest.build), ..rest };
    let graph = Graph::new(&rest, estimates);
    let search = || Search::new(&graph, situation.costs, site.needed);
    let (plain, grouping) = (search(), search().with_grouping(&reads, is_forced));
    let tree = grouping.best(&|_, _| 1.0)?;
    let sides = Some(grouping.grouped_sides(&tree)).filter(|it| !it.is_empty())?;

    let ordered = grouping.plan(&tree);
    let sides = sides.iter().map(|&(set, side)| {
        let side = if tree.get(&set)?.0 == side { Side::Probe } else { Side::Build };
        Some((grouping.join_in(&ordered, &tree, set)?, side))
    });
    let sides = sides.collect::<Option<Vec<_>>>()?;
    let moved = graph
        .placed
        .iter()
        .filter(|it| tree.get(&(it.probe | it.build)) != Some(&(it.probe, it.build)));
    let moved = Vec::from_iter(moved.map(|it| it.join));
    let mut reordered = ordered.clone();
    // A side that was being written as a build side, and now drives, need not be.
    reordered.rewrite(&mut |node| match node {
        Plan::Join(join) if moved.iter().any(|it| it.id == join.id) => {
            join.probe = situation.dissolved(&join.probe)
        }
        _ => {}
    });
    let mut plan = situation.halted(summary.plan);
    *place_of(&mut plan, root.id)? = reordered;
    for &(join, side) in &sides {
        plan = Rewrite::new(situation, join.id, side).of(&plan)?.0;
    }

    let cost = grouping.cost_with_summary(&tree)
        + situation.price_of_halting(&summary.plan.stages() - &plan.stages());
    let best_plain = || plain.best(&|_, _| 1.0).map_or(0.0, |tree| plain.cost_with_summary(&tree));
    if !is_forced
        && (cost > WORTHWHILE * plain.current_cost_with_summary()
            || cost > WORTHWHILE * best_plain())
    {
        return None;
    }
    let mut grouped = Vec::from_iter(sides.iter().map(|it| it.0));
    grouped.dedup_by_key(|join| join.id);
    let payers = Vec::from_iter(moved.iter().chain(&grouped).map(|join| join.account));
    situation.allowance.affords_all(&payers).then_some(())?;
    let reason = format!(
        "{}, and {:.0} rows would only be added up",
        trigger.reason,
        graph.rows(graph.all())
    );
    Some(Pivot {
        levels_above: summary.levels,
        narrowings: grouped
            .iter()
            .map(|join| grouping_of(join))
            .chain([Narrowing::Order])
            .collect(),
        logged: grouped.iter().map(|join| join.id).collect(),
        reordered: moved.first().map(|join| join.id),
        payers,
        ..Pivot::new(PivotKind::AggregateEarly, root, Trigger { reason, ..trigger.clone() }, plan)
    })
}

fn place_of(plan: &mut Plan, id: JoinId) -> Option<&mut Plan> {
    if matches!(plan, Plan::Join(join) if join.id == id) {
        return Some(plan);
    }
    place_of(plan.children_mut().into_iter().find(|child| has_join(child, id))?, id)
}

/// `None` if some call must see each row.
fn reads_of(summary: Summary<'_>, root: &Join, estimates: &Estimates) -> Option<Reads> {
    let (mut plan, mut needed, mut calls) = (summary.plan, Columns::new(), Vec::new());
    if let Plan::Apply(apply) = plan
        && let Operator::PartialAggregate(Aggregate { keys, calls: own, .. }) = &apply.operator
    {
        let columns = root.columns();
        let columns_of = |expr| Columns::from_iter(estimates.expr(expr).columns.iter().copied());
        needed.extend(keys);
        for call in own {
            let expr = estimates.expr(call.call);
            let traits = expr.call.filter(|_| !expr.volatile)?;
            let reads_states = call.weighting.reads_states;
            let read = Columns::from_iter(
                if reads_states { &call.states } else { &expr.columns }.iter().copied(),
            );
            match (reads_states || traits.has_portable_states && !expr.fallible)
                && read.is_subset(&columns)
            {
                true => match traits.factors.filter(|_| !reads_states) {
                    Some(factors) => calls.extend(factors.map(|it| columns_of(it.value))),
                    None => calls.push(read),
                },
                false => needed.extend(read),
            }
            needed.extend(call.weighting.factor.into_iter().flat_map(columns_of));
        }
        plan = &apply.input;
    }
    while !matches!(plan, Plan::Join(join) if join.id == root.id) {
        let (at, child) =
            plan.children().into_iter().enumerate().find(|it| has_join(it.1, root.id))?;
        if !matches!(plan, Plan::Filling(_)) {
            needed = estimates.needed_of_children(plan, &needed).swap_remove(at);
        }
        plan = child;
    }
    Some(Reads { keys: needed, calls })
}
