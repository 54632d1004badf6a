//! Shows every join to the rules, from the top down, until none of them has a proposal.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use pivotwell_protocol::{ExprId, JoinId, Operator, PivotKind};

use super::{RULES, RULES_FOR_MEMORY, Rule, Scope, Site, Situation, Summary};
use crate::checkpoint::Trigger;
use crate::estimates::Estimates;
use crate::graph::Graph;
use crate::legality;
use crate::plan::{Columns, Join, Plan};
use crate::planner::Planner;

/// A point beyond which a join does not run until the rules have seen it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gate {
    /// Its probe side could start, and its strategy is still open.
    Strategy,
    /// It is a shuffle, and both sides have sealed.
    Start,
}

/// The joins that have yet to be weighed again after a change of estimates.
#[derive(Clone, Debug)]
pub struct Review {
    trigger: Trigger,
    joins: BTreeSet<JoinId>,
    heads: BTreeSet<JoinId>,
}

/// Where a join is: in which of the plans, and then which child to take at each level.
#[derive(Clone, Default)]
pub struct Address {
    path: Vec<usize>,
    /// How many of the last levels are those of the filters above it.
    filter_levels: usize,
}

impl Address {
    pub fn of_plan(index: usize) -> Self {
        Self { path: vec![index], filter_levels: 0 }
    }

    pub fn path(&self, with_filters: bool) -> &[usize] {
        &self.path[..self.path.len() - if with_filters { self.filter_levels } else { 0 }]
    }
}

pub struct Place<'a> {
    pub address: Address,
    pub join: &'a Join,
    pub needed: Columns,
    pub filters: Vec<ExprId>,
    pub order_worth: f64,
    pub summary: Option<Summary<'a>>,
}

impl Place<'_> {
    pub fn scope(&self) -> Scope<'_> {
        Scope { needed: &self.needed, filters: &self.filters }
    }
}

impl Review {
    pub fn new(trigger: Trigger, plans: &[Plan], estimates: &Estimates) -> Self {
        let joins = plans.iter().flat_map(Plan::joins).map(|join| join.id).collect();
        Self::of(joins, trigger, plans, estimates)
    }

    /// Only of the joins within the [`HORIZON`].
    pub fn of_near_joins(trigger: Trigger, plans: &[Plan], estimates: &Estimates) -> Self {
        let mut joins = BTreeSet::new();
        for plan in plans {
            add_near_joins(plan, &mut joins);
        }
        Self::of(joins, trigger, plans, estimates)
    }

    fn of(
        joins: BTreeSet<JoinId>,
        trigger: Trigger,
        plans: &[Plan],
        estimates: &Estimates,
    ) -> Self {
        let mut heads = BTreeSet::new();
        let mut pending: Vec<_> = plans.iter().collect();
        while let Some(plan) = pending.pop().filter(|_| !estimates.effort.is_spent()) {
            match plan {
                Plan::Join(join) if joins.contains(&join.id) => {
                    heads.insert(join.id);
                    pending
                        .extend(Graph::new(join, estimates).inputs.iter().map(|input| input.plan));
                }
                other => pending.extend(other.children()),
            }
        }
        Self { trigger, joins, heads }
    }

    pub fn heads_graph(&self, join: JoinId) -> bool {
        self.heads.contains(&join)
    }

    pub fn pass(&mut self, join: JoinId) {
        self.joins.remove(&join);
        self.heads.remove(&join);
    }
}

/// A join that waits for a longer chain of aggregations and sorts is left to a later review. Weighing
/// a join copies all that is below it, so a tall plan would cost the square of its height each time.
const HORIZON: usize = 16;

/// Returns the longest such chain in `plan`.
fn add_near_joins(plan: &Plan, joins: &mut BTreeSet<JoinId>) -> usize {
    let below = plan.children().into_iter().map(|it| add_near_joins(it, joins)).max().unwrap_or(0);
    if let Plan::Join(join) = plan
        && below <= HORIZON
    {
        joins.insert(join.id);
    }
    below + usize::from(matches!(plan, Plan::Apply(apply) if apply.needs.is_some()))
}

impl Planner {
    pub(crate) fn situation(&self) -> Situation<'_> {
        Situation {
            settings: &self.settings,
            costs: &self.costs,
            estimates: &self.estimates,
            stages: &self.stages,
            allowance: &self.allowance,
            chaos: self.chaos.as_ref(),
            begun: self.stages.len() > self.samples.len(),
            next_join: self.next_join,
            next_broadcast: self.next_broadcast,
        }
    }

    /// Every join, each before those below it. The result's come before the shared subplans'.
    pub(crate) fn places(&self) -> Vec<Place<'_>> {
        let roots = self.plans.iter().zip(self.needed_of_roots()).enumerate();
        let mut pending: Vec<_> = roots
            .map(|(index, root)| (Address::of_plan(index), Vec::new(), 0.0, None, root))
            .collect();
        let mut places = Vec::new();
        while let Some((mut address, mut filters, order_worth, summary, (plan, needed))) =
            pending.pop()
        {
            self.estimates.effort.spend(10 + needed.len());
            let below =
                plan.children().into_iter().zip(self.estimates.needed_of_children(plan, &needed));
            let passed = match plan {
                Plan::Apply(apply) => match &apply.operator {
                    Operator::Filter(expr) if !self.estimates.expr(*expr).volatile => {
                        Some([&[*expr], &filters[..]].concat())
                    }
                    Operator::Project(columns)
                        if legality::only_selects(columns) && !filters.is_empty() =>
                    {
                        Some(filters.clone())
                    }
                    _ => None,
                },
                _ => None,
            };
            pending.extend(below.enumerate().map(|(at, child)| {
                let path = [&address.path[..], &[at]].concat();
                let filter_levels = passed.as_ref().map_or(0, |_| address.filter_levels + 1);
                let worth = self.situation().order_worth_below(plan, at, &needed, order_worth);
                let (filters, summary) =
                    (passed.clone().unwrap_or_default(), Summary::below(summary, plan, at));
                (Address { path, filter_levels }, filters, worth, summary, child)
            }));
            if let Plan::Join(join) = plan {
                if !legality::may_move(join, &self.estimates) {
                    (address.filter_levels, filters) = Default::default();
                }
                places.push(Place { address, join, needed, filters, order_worth, summary });
            }
        }
        places
    }

    pub(crate) fn node_mut(&mut self, path: &[usize]) -> &mut Plan {
        let root = &mut self.plans[path[0]];
        path[1..].iter().fold(root, |node, &child| node.children_mut().swap_remove(child))
    }

    /// Applies pivots until no rule proposes one. Says whether it got that far with its fuel. If not,
    /// it has either applied a pivot or passed a join of its review, so it cannot pause without end.
    pub(crate) fn adapt(&mut self) -> bool {
        let (mut gates, mut review) = (take(&mut self.gates), self.review.take());
        loop {
            self.settle();
            // A review's own pivots change the estimates too. That is no count, and calls for no other.
            review = self.begin_review(review.is_none()).or(review);
            if !self.consult(review.as_mut(), &mut gates) {
                break;
            }
            if !self.estimates.effort.has_fuel_for(0) {
                (self.gates, self.review) = (gates, review);
                return false;
            }
        }
        if self.estimates.effort.is_spent() {
            self.postpone(review);
        } else if let Some(review) = review {
            self.add_fetches(&review.trigger);
            (self.considered, self.postponed) = (self.join_estimates(), None);
        }
        true
    }

    /// The effort has run out, in the middle of a `review` or before one could begin.
    fn postpone(&mut self, review: Option<Review>) {
        let unheeded = || self.surprise.as_ref().map(|it| it.trigger.clone());
        let owed = review.map(|it| it.trigger).or_else(unheeded).or(self.postponed.take());
        self.postponed = owed.filter(|_| self.estimates.effort.save_up());
    }

    /// Whether a review that had to wait for the effort could now be made.
    pub(crate) fn owes_review(&self) -> bool {
        self.postponed.is_some() && !self.estimates.effort.is_saving()
    }

    /// Applies the first proposal. Says whether there was one, or the fuel ran out during a review.
    fn consult(
        &mut self,
        mut review: Option<&mut Review>,
        gates: &mut BTreeMap<JoinId, Gate>,
    ) -> bool {
        let (situation, mut passed, mut proposal) = (self.situation(), Vec::new(), None);
        let mut is_cut_short = false;
        for Place { address, join, needed, filters, order_worth, summary } in self.places() {
            let gate = gates.get(&join.id).copied();
            let review = review.as_deref();
            let undecided = !join.history.weighed && join.build.sealed_parts().is_some();
            let site = Site {
                join,
                needed: &needed,
                filters: &filters,
                order_worth,
                summary,
                review: review.filter(|it| it.joins.contains(&join.id)).map(|it| &it.trigger),
                heads_graph: review.is_some_and(|it| it.heads_graph(join.id)),
                decides: undecided && (gate.is_some() || !self.awaits_probe_side(join, &needed)),
                starts: gate == Some(Gate::Start),
            };
            let ask = |rules: &[Rule]| rules.iter().find_map(|rule| rule(&situation, &site));
            // What is proposed as the effort runs out may rest on rough estimates.
            let is_spent = || self.estimates.effort.is_spent();
            let pivot = (!is_spent()).then(|| ask(RULES)).filter(|_| !is_spent());
            if let Some(pivot) = pivot.unwrap_or_else(|| ask(RULES_FOR_MEMORY)) {
                proposal = Some((address, join.id, pivot));
                break;
            }
            let expected = join.expected_build.or_else(|| Some(self.expected_build(join, &needed)));
            passed.push((address, site.decides, site.starts, expected));
            is_cut_short = site.review.is_some() && !self.estimates.effort.has_fuel_for(0);
            if is_cut_short {
                break;
            }
        }
        for (address, decided, started, expected) in passed {
            let Plan::Join(join) = self.node_mut(&address.path) else { continue };
            join.expected_build = expected;
            join.history.weighed |= decided;
            join.history.cleared |= started;
            join.history.offered = join.build.sealed_parts().is_some();
            if let Some(review) = &mut review {
                review.pass(join.id);
            }
        }
        let Some((address, join, pivot)) = proposal else { return is_cut_short };
        // What was asked at a gate was asked of the join as it stood.
        gates.remove(&join);
        if let Some(review) = review {
            review.heads.remove(&join);
            // No count has come since, so nothing could justify changing back.
            use PivotKind::*;
            if let ShuffleToBroadcast | BroadcastToShuffle | ShuffleToInPlace | InPlaceToShuffle =
                pivot.kind
            {
                review.joins.remove(&join);
            }
        }
        self.apply(&address, pivot);
        true
    }
}
