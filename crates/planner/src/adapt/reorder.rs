//! Chooses the order and the sides of the joins that remain, whenever the estimates have changed.
//!
//! Sealed outputs are inputs of the new order, and a stage that runs through the top join keeps its
//! commits. That leaves an exchange *between* two of the joins that is half written. There are three
//! ways to deal with one, and each is weighed against finishing the plan as it is:
//!
//! ```text
//!   as it stands   c ⋈ filling( a ⋈ b )           a's slices 0-5 have committed, as k
//!
//!   finish it      c ⋈ filling( a ⋈ b )           only the joins around it change
//!   give it up     (a ⋈ c) ⋈ b                    k is discarded, which nothing has read
//!   split at it    c ⋈ k  ∪  (a[6..] ⋈ c) ⋈ b     k is kept, and c is read twice
//! ```
//!
//! The split is right because a join graph is linear in each input that is not attached.

use std::collections::BTreeSet;

use pivotwell_protocol::{ExchangeId, ExprId, JoinId, Operator, PivotKind};

use super::{Pivot, Site, Situation, rejoined};
use crate::checkpoint::Trigger;
use crate::cost::{self, WORTHWHILE};
use crate::graph::{Graph, Set};
use crate::legality;
use crate::order::Search;
use crate::plan::{Columns, Filling, Join, Origin, Plan, Source};

/// Before any join has begun, the old order has nothing to be said for it.
const WORTHWHILE_AT_FIRST: f64 = 0.99;
/// Sides that have changed places once change back only for a gain that no noise explains.
const WORTHWHILE_TO_SWAP_BACK: f64 = 0.7;

/// Scales the cost of each candidate join.
type Bias<'a> = &'a dyn Fn(Set, Set) -> f64;

/// What the plan above a join graph has to say about it.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub needed: &'a Columns,
    /// Conditions on its rows, the first to be tested first. A new order tests them where it likes.
    pub filters: &'a [ExprId],
}

impl Scope<'_> {
    fn filtered(&self, root: &Join) -> Plan {
        self.filters
            .iter()
            .fold(root.clone().into(), |plan: Plan, &expr| plan.apply(Operator::Filter(expr)))
    }
}

/// One join graph, in its cheapest order.
struct Ordered {
    plan: Plan,
    /// The cost of its joins as they stand, and as they would be.
    before: f64,
    after: f64,
    changed: Vec<Changed>,
}

#[derive(Clone, Copy)]
struct Changed {
    id: JoinId,
    account: JoinId,
    /// It is between the same inputs as before, the other way round.
    flipped: bool,
    flips_back: bool,
    running: bool,
}

/// A way to finish the work of a join graph.
struct Candidate {
    plan: Plan,
    changed: Vec<Changed>,
    gives_up: Vec<ExchangeId>,
    /// The cost of the joins that it replaces, and by how much it costs less in all.
    stake: f64,
    saving: f64,
}

impl Candidate {
    fn only_swaps(&self) -> bool {
        self.changed.iter().all(|it| it.flipped)
    }
}

/// The graph under `root` in its cheapest order, for plan version 1.
pub fn cheapest_order(situation: &Situation<'_>, root: &Join, scope: Scope<'_>) -> Option<Plan> {
    order(situation, root, scope, &|_, _| 1.0).map(|ordered| ordered.plan)
}

pub fn reorder(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let trigger = site.review.filter(|_| site.heads_graph)?;
    let running = Plan::from(site.join.clone()).stages();
    let gain = |candidate: &Candidate| {
        let price = situation.price_of_halting(&running - &candidate.plan.stages());
        let (worthwhile, noise) = match candidate.changed.iter().any(|it| it.flips_back) {
            true => (WORTHWHILE_TO_SWAP_BACK, cost::RESTART * situation.costs.slots() as f64),
            false if situation.begun => (WORTHWHILE, 0.0),
            false => (WORTHWHILE_AT_FIRST, 0.0),
        };
        candidate.saving - price - noise - (1.0 - worthwhile) * candidate.stake
    };
    let is_stale = |it: &Changed| situation.allowance.has_swapped_for(it.id, trigger);
    let candidates = candidates(situation, site.join, site.scope(), &|_, _| 1.0).into_iter();
    let candidates = candidates.filter(|it| !(it.only_swaps() && it.changed.iter().any(is_stale)));
    let (gain, best) = candidates.map(|it| (gain(&it), it)).max_by(|a, b| a.0.total_cmp(&b.0))?;
    (gain > 0.0).then(|| pivot(site.join, best, trigger.clone()))
}

/// One of the legal reorderings, whatever it costs.
pub fn at_any_cost(
    situation: &Situation<'_>,
    root: &Join,
    scope: Scope<'_>,
    bias: Bias<'_>,
    choice: u64,
    trigger: Trigger,
) -> Option<Pivot> {
    let mut candidates = candidates(situation, root, scope, bias);
    candidates.retain(|candidate| candidate.changed.iter().all(|it| !it.flips_back));
    let chosen = choice.checked_rem(candidates.len() as u64)? as usize;
    Some(pivot(root, candidates.swap_remove(chosen), trigger))
}

fn pivot(root: &Join, candidate: Candidate, trigger: Trigger) -> Pivot {
    let only_swaps = candidate.only_swaps();
    let Candidate { plan, changed, gives_up, .. } = candidate;
    let mut payers: Vec<_> = changed.iter().map(|it| it.account).collect();
    payers.sort();
    payers.dedup();
    // A reorder is one pivot however many joins it moves, but each swap is one of its own.
    let (kind, logged) = if only_swaps {
        (PivotKind::SwapSides, changed.iter().map(|it| it.id).collect())
    } else {
        let named = changed.iter().find(|it| it.running).or(changed.first());
        (PivotKind::ReorderJoins, vec![named.map_or(root.id, |it| it.id)])
    };
    Pivot { logged, payers, gives_up, takes_filters: true, ..Pivot::new(kind, root, trigger, plan) }
}

/// The ways to change the graph under `root` that the allowance affords.
fn candidates(
    situation: &Situation<'_>,
    root: &Join,
    scope: Scope<'_>,
    bias: Bias<'_>,
) -> Vec<Candidate> {
    let around = order(situation, &situation.halted_join(root), scope, bias).map(|ordered| {
        let Ordered { plan, before, after, changed } = ordered;
        Candidate { plan, changed, gives_up: Vec::new(), stake: before, saving: before - after }
    });
    let graph = Graph::new(root, situation.estimates);
    let inputs = graph.inputs.iter().filter(|input| input.attachment.is_none());
    let fillings = inputs.filter_map(|input| match input.plan {
        Plan::Filling(filling) if legality::may_move(root, situation.estimates) => Some(filling),
        _ => None,
    });
    let through = fillings.flat_map(|filling| through(situation, root, filling, scope, bias));
    let mut candidates: Vec<_> = around.into_iter().chain(through.flatten()).collect();
    let joins = Plan::from(root.clone());
    let joins = joins.joins();
    for changed in candidates.iter_mut().flat_map(|it| &mut it.changed) {
        let join = joins.iter().find(|join| join.id == changed.id);
        changed.running = join.is_some_and(|join| !join.probe.driving_stages().is_empty());
    }
    let affordable = |it: &Changed| situation.allowance.affords(it.account);
    candidates.retain(|it| !it.changed.is_empty() && it.changed.iter().all(affordable));
    candidates
}

/// The orders that do without the rest of `filling`: by giving it up, and by splitting at it.
fn through(
    situation: &Situation<'_>,
    root: &Join,
    filling: &Filling,
    scope: Scope<'_>,
    bias: Bias<'_>,
) -> Option<Vec<Candidate>> {
    let (estimates, whole) = (situation.estimates, filling.whole.as_deref()?);
    let rest = situation.halted(filling.input.as_ref()?);
    let with = |input: &Plan| replacing(root, filling.exchange, input);
    // An order that still makes the filling's rows is better reached without stopping it.
    let opened = |input: &Plan| {
        let ordered = order(situation, &with(input), scope, bias)?;
        let top = input.joins().first()?.id;
        let moves = ordered.changed.iter().any(|it| it.id == top && !it.flipped);
        Some((ordered, moves))
    };
    let (of_rest, rest_moves) = opened(&rest).map_or((None, false), |it| (Some(it.0), it.1));
    let stake = of_rest
        .as_ref()
        .map_or_else(|| joins_cost(situation, &with(&rest), scope.needed), |it| it.before);
    let inputs = |join: &Join| inputs_cost(situation, join, scope.needed);
    let kept = estimates.exchange(filling.exchange).size;
    let joining_kept = cost::moved(kept.rows.0 as f64, estimates.width(&filling.columns));
    let finishing = stake + inputs(&with(&rest)) + joining_kept;

    let mut candidates = Vec::new();
    if let Some((Ordered { plan, after, changed, .. }, true)) = opened(whole) {
        let gives_up = Plan::Filling(Box::new(filling.clone())).fillings();
        let saving = finishing - after - inputs(&with(whole));
        candidates.push(Candidate { plan, changed, gives_up, stake, saving });
    }
    let written = estimates.written_so_far(filling);
    let done = renumbered(with(&written), situation.next_join);
    let splits = rest_moves
        && legality::has_no_marks(&rest)
        && (written.is_empty() || legality::may_repeat(&done.clone().into(), estimates));
    if let Some(Ordered { plan, after, changed, .. }) = of_rest.filter(|_| splits) {
        let mut saving = stake - after;
        let mut branches = vec![plan];
        if !written.is_empty() {
            let again = order(situation, &done, scope, bias)?;
            saving += joining_kept - again.after - inputs(&done);
            branches.push(without_filters(again.plan));
            note_copies(&mut branches);
        }
        let plan = Plan::union(branches);
        candidates.push(Candidate { plan, changed, gives_up: Vec::new(), stake, saving });
    }
    Some(candidates)
}

fn replacing(root: &Join, exchange: ExchangeId, by: &Plan) -> Join {
    let mut join = root.clone();
    for side in [&mut join.probe, &mut join.build] {
        side.rewrite(&mut |node| {
            if matches!(node, Plan::Filling(filling) if filling.exchange == exchange) {
                *node = by.clone();
            }
        });
    }
    join
}

/// Copies of joins are joins of their own, but still draw on the allowance of the originals.
fn renumbered(mut root: Join, mut next: JoinId) -> Join {
    root.id = next.advance();
    for side in [&mut root.probe, &mut root.build] {
        side.rewrite(&mut |node| {
            if let Plan::Join(join) = node {
                join.id = next.advance();
            }
        });
    }
    root
}

/// Both branches of a split share their estimates, which a filter in one would spoil for the other.
fn without_filters(mut plan: Plan) -> Plan {
    plan.rewrite(&mut |node| {
        if let Plan::Join(join) = node {
            join.history.filtered = true;
        }
    });
    plan
}

/// Marks the scans of the last branch, in all branches.
pub(super) fn note_copies(branches: &mut [Plan]) {
    let mut copied = BTreeSet::new();
    for (index, branch) in branches.iter_mut().rev().enumerate() {
        branch.rewrite(&mut |node| {
            if let Plan::Source(Source { origin: Origin::Table(scan), .. }) = node {
                copied.extend((index == 0).then_some(scan.id));
                scan.is_copied |= copied.contains(&scan.id);
            }
        });
    }
}

/// The cheapest order of the graph under `root`, through which no stage may run.
fn order(
    situation: &Situation<'_>,
    root: &Join,
    scope: Scope<'_>,
    bias: Bias<'_>,
) -> Option<Ordered> {
    if !legality::may_flip(root, situation.estimates) {
        return None;
    }
    let whole = Join { probe: rejoined(&root.probe), build: rejoined(&root.build), ..root.clone() };
    let graph = Graph::new(&whole, situation.estimates).with_filters(scope.filters);
    let search = Search::new(&graph, situation.costs, scope.needed);
    let tree = search.best(bias)?;
    let changed = graph.placed.iter().filter_map(|old| {
        let sides = tree.get(&(old.probe | old.build)).copied();
        let flipped = sides == Some((old.build, old.probe));
        let Join { id, account, .. } = *old.join;
        let flips_back = flipped && situation.has_swapped(old.join);
        let moved = Changed { id, account, flipped, flips_back, running: false };
        let comes_to_intersect =
            !old.join.intersects && search.intersects(&tree, old.probe | old.build);
        (sides != Some((old.probe, old.build)) || comes_to_intersect).then_some(moved)
    });
    let changed: Vec<_> = changed.collect();
    // The costs assume that a condition on one input is tested before that input is joined.
    let mut alone = graph.predicates.iter().filter(|it| it.needs.is_power_of_two());
    let tests_late = alone.any(|it| graph.inputs[it.needs.ilog2() as usize].attachment.is_none());
    let mut plan =
        if changed.is_empty() && !tests_late { scope.filtered(root) } else { search.plan(&tree) };
    // A side that was being written as a build side, and now drives, need not be.
    plan.rewrite(&mut |node| match node {
        Plan::Join(join) if changed.iter().any(|it| it.id == join.id) => {
            join.probe = situation.dissolved(&join.probe)
        }
        _ => {}
    });
    let [before, after] =
        [search.current_cost(), search.cost(&tree)].map(|cost| cost - search.unavoidable());
    Some(Ordered { plan, before, after, changed })
}

fn joins_cost(situation: &Situation<'_>, root: &Join, needed: &Columns) -> f64 {
    let graph = Graph::new(root, situation.estimates);
    let search = Search::new(&graph, situation.costs, needed);
    search.current_cost() - search.unavoidable()
}

/// What it costs to produce the inputs of the graph under `root`, whatever their order.
fn inputs_cost(situation: &Situation<'_>, root: &Join, needed: &Columns) -> f64 {
    let graph = Graph::new(root, situation.estimates);
    graph.inputs.iter().map(|input| work_left(situation, input.plan, needed)).sum()
}

fn work_left(situation: &Situation<'_>, plan: &Plan, needed: &Columns) -> f64 {
    let estimates = situation.estimates;
    let below = || plan.children().into_iter().map(|it| work_left(situation, it, needed)).sum();
    match plan {
        Plan::Source(source) => match &source.origin {
            Origin::Table(scan) => {
                let rows = estimates.table_rows[scan.table.index()] * scan.share;
                cost::scan(rows, estimates.width(&plan.columns()))
            }
            Origin::Sealed { .. } => 0.0,
        },
        Plan::Join(join) => {
            joins_cost(situation, join, needed) + inputs_cost(situation, join, needed)
        }
        Plan::Apply(apply) if apply.needs.is_some() => {
            estimates.rows(&apply.input) * cost::STORED_ROW
                + work_left(situation, &apply.input, needed)
        }
        _ => below(),
    }
}
