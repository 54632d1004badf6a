//! Chooses the order and the sides of the joins: for plan version 1, and again after a divergence.
//!
//! A new order covers only what remains. Sealed outputs are its inputs, and a stage that was running
//! through the joins keeps its commits. Only a half-written exchange *between* two of the joins is
//! abandoned, and its sunk cost counts against the change.

use pivotwell_protocol::{ExchangeId, JoinId, PivotKind, StageId};

use super::{MAX_MOVES, Moment};
use crate::checkpoint::Trigger;
use crate::cost::SMALLEST_TASK;
use crate::graph::{Graph, Set};
use crate::legality;
use crate::order::{Search, Tree};
use crate::plan::{Columns, Join, Plan};
use crate::planner::{Command, Planner};

/// A new order must cost less than this share of what is left of the old one.
const WORTHWHILE: f64 = 0.85;
/// Before any join has begun, the old one has nothing to be said for it.
const WORTHWHILE_AT_FIRST: f64 = 0.99;

/// A better tree for one join graph.
pub struct Proposal {
    root: JoinId,
    needed: Columns,
    tree: Tree,
    /// The joins that it changes, and whether each only swaps sides that are proved to be inverted.
    changed: Vec<(Moment, bool)>,
    /// The stages that run through the root join, and the exchanges being written below it.
    driving: Vec<StageId>,
    underway: Vec<ExchangeId>,
}

/// Scales the cost of each candidate join, or with `None` takes only an order that pays.
pub type Bias<'a> = Option<&'a dyn Fn(Set, Set) -> f64>;

impl Planner {
    pub(crate) fn order_joins(&mut self) {
        for proposal in self.proposals(Some(&|_, _| 1.0)) {
            self.adopt(&proposal);
        }
    }

    pub(crate) fn reorder(&mut self, trigger: &Trigger) {
        self.reorder_with(None, trigger);
    }

    pub(super) fn reorder_with(&mut self, bias: Bias<'_>, trigger: &Trigger) {
        for proposal in self.proposals(bias) {
            self.halt_all(proposal.driving.clone());
            self.abandon(&proposal.underway);
            self.adopt(&proposal);
            let only_swaps = proposal.changed.iter().all(|change| change.1);
            let kind = if only_swaps { PivotKind::SwapSides } else { PivotKind::ReorderJoins };
            for (position, &(moment, _)) in proposal.changed.iter().enumerate() {
                let moved = self.with_join(moment.join, |_, node| match node {
                    Plan::Join(join) => {
                        join.history.moves += u8::from(!only_swaps);
                        join.strategy
                    }
                    _ => moment.strategy,
                });
                // A reorder is one pivot however many joins it moves, but each swap is one of its own.
                if only_swaps || position == 0 {
                    self.record(kind, moment, moved.unwrap_or(moment.strategy), trigger.clone());
                }
            }
        }
    }

    /// For each join graph that has a better tree, outer ones first.
    fn proposals(&self, bias: Bias<'_>) -> Vec<Proposal> {
        let mut proposals = Vec::new();
        let mut pending: Vec<_> = self.plans.iter().zip(self.needed_of_roots()).collect();
        while let Some((plan, needed)) = pending.pop() {
            let Plan::Join(join) = plan else {
                pending.extend(
                    plan.children().into_iter().zip(self.facts.needed_of_children(plan, &needed)),
                );
                continue;
            };
            let graph = Graph::new(join, &self.facts);
            proposals.extend(self.propose(join, &graph, &needed, bias));
            let mut inside = needed;
            inside.extend(
                graph
                    .placed
                    .iter()
                    .flat_map(|placed| &placed.join.keys)
                    .flat_map(|key| [key.probe, key.build]),
            );
            let residuals = graph.placed.iter().flat_map(|placed| &placed.join.residual);
            let exprs = residuals.chain(graph.predicates.iter().map(|predicate| &predicate.expr));
            inside.extend(exprs.flat_map(|&expr| &self.facts.expr(expr).columns));
            pending.extend(graph.inputs.iter().map(|input| (input.plan, inside.clone())));
        }
        proposals
    }

    fn propose(
        &self,
        root: &Join,
        graph: &Graph<'_>,
        needed: &Columns,
        bias: Bias<'_>,
    ) -> Option<Proposal> {
        if !legality::may_flip(root)
            || graph.placed.iter().any(|placed| placed.join.history.moves >= MAX_MOVES)
        {
            return None;
        }
        let swaps_back = |probe: Set, build: Set| {
            graph
                .placed
                .iter()
                .any(|old| old.join.history.swapped && (old.build, old.probe) == (probe, build))
        };
        let search = Search::new(graph, &self.costs, needed);
        let tree = search.best(&|probe, build| {
            if swaps_back(probe, build) {
                f64::INFINITY
            } else {
                bias.map_or(1.0, |bias| bias(probe, build))
            }
        })?;
        let driving: Vec<_> =
            root.probe.drivers().iter().filter_map(|source| source.stage).collect();
        if tree == search.current() || bias.is_none() && !self.pays(graph, &search, &tree, &driving)
        {
            return None;
        }
        let changed = graph.placed.iter().filter_map(|old| {
            let sides = tree.get(&(old.probe | old.build)).copied();
            let inverted = || {
                self.facts.bounds(&old.join.probe).most < self.facts.bounds(&old.join.build).least
            };
            let swapped = sides == Some((old.build, old.probe)) && inverted();
            (sides != Some((old.probe, old.build))).then(|| (self.moment(old.join), swapped))
        });
        let underway = graph.underway.iter().map(|(_, filling)| filling.exchange).collect();
        Some(Proposal {
            root: root.id,
            needed: needed.clone(),
            changed: changed.collect(),
            tree,
            driving,
            underway,
        })
    }

    fn pays(
        &self,
        graph: &Graph<'_>,
        search: &Search<'_>,
        tree: &Tree,
        driving: &[StageId],
    ) -> bool {
        let current = search.current();
        let done = |stages: &[StageId]| {
            stages.iter().map(|id| self.stages[id.index()].share_done()).fold(0.0, f64::max)
        };
        let cost = |tree| search.cost(tree, graph.all()) - search.unavoidable();
        let mut left = cost(&current);
        for (set, filling) in &graph.underway {
            let drivers = filling.input.iter().flat_map(Plan::drivers);
            left -= search.cost(&current, *set)
                * done(&drivers.filter_map(|source| source.stage).collect::<Vec<_>>());
        }
        let interrupts = !driving.is_empty() || !graph.underway.is_empty();
        let wasted = if interrupts { 4.0 * SMALLEST_TASK * self.costs.slots() as f64 } else { 0.0 };
        let begun = self.stages.len() > self.scouts.len();
        (left * if begun { WORTHWHILE } else { WORTHWHILE_AT_FIRST } - cost(tree))
            * (1.0 - done(driving))
            > wasted
    }

    /// Stops writing these exchanges, and forgets their progress. The new tree does without them.
    fn abandon(&mut self, exchanges: &[ExchangeId]) {
        let mut plans = std::mem::take(&mut self.plans);
        let writing = |planner: &Self, stage: StageId| {
            exchanges.contains(&planner.stages[stage.index()].fragment.sink.exchange)
        };
        for plan in &mut plans {
            plan.rewrite(&mut |node| match node {
                Plan::Source(source) if source.stage.is_some_and(|stage| writing(self, stage)) => {
                    self.stop(source)
                }
                _ => {}
            });
        }
        self.plans = plans;
        self.commands.extend(exchanges.iter().copied().map(Command::Discard));
    }

    fn adopt(&mut self, proposal: &Proposal) {
        self.with_join(proposal.root, |planner, node| {
            let Plan::Join(root) = &*node else { return };
            let graph = Graph::new(root, &planner.facts);
            *node = Search::new(&graph, &planner.costs, &proposal.needed).plan(&proposal.tree);
            // A side that was being written as a build side, and now drives, need not be.
            let changed =
                |join: &Join| proposal.changed.iter().any(|change| change.0.join == join.id);
            node.rewrite(&mut |node| match node {
                Plan::Join(join) if changed(join) => planner.dissolve(&mut join.probe),
                _ => {}
            });
        });
    }
}
