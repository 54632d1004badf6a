//! Pivots: the rules that propose them, one file each, and the one place that applies them.
//!
//! ```text
//!   counts -> estimates -> for each join, from the top: RULES -> Pivot -> apply -> launch
//!                                     ^------------------------------------'
//! ```
//!
//! A rule is a pure function. It is shown the [`Situation`] and one join, and may answer with a
//! [`Pivot`], which holds the plan that is to stand in the join's place. A stage that the
//! replacement no longer names is halted, so a rule stops work simply by leaving it out. To add a
//! pivot, write such a function and list it in [`RULES`].
//!
//! No rule can repeat without end. Either it uses up something in the join's
//! [`History`](crate::plan::History), or it is paid for from the [`Allowance`].

mod aggregate_early;
mod algorithm;
mod allowance;
mod apply;
mod chaos;
mod consult;
mod in_place;
mod prune;
mod reorder;
mod resize;
mod runtime_filter;
mod skew;
mod spill;
mod strategy;
mod swap;
#[cfg(test)]
mod tests;

use aggregate_early::Summary;
pub use allowance::Allowance;
pub use chaos::Chaos;
pub use consult::{Address, Gate, Review};
use pivotwell_protocol::{BroadcastId, ExchangeId, ExprId, JoinId, PivotKind, Settings, StageId};
use reorder::Scope;
pub use reorder::cheapest_order;
pub use resize::{explodes, fewest_slices, is_straggler};
use runtime_filter::Narrowing;
pub use runtime_filter::{FEWEST_ROWS_SCANNED, cost_of_filter, has_too_many_keys, may_yet_filter};
pub use skew::rejoined;
pub use strategy::{cheapest_strategy, refuse};

use crate::checkpoint::Trigger;
use crate::cost::{self, Costs};
use crate::estimates::Estimates;
use crate::plan::{Columns, Join, Plan};
use crate::remainder::subtract;
use crate::stage::Launched;

type Rule = fn(&Situation<'_>, &Site<'_>) -> Option<Pivot>;

/// The first that answers wins. A better order comes before all that only tunes the present one.
const RULES: &[Rule] = &[
    prune::prune,
    in_place::must_shuffle,
    aggregate_early::group_in_best_order,
    reorder::reorder,
    aggregate_early::aggregate_early,
    strategy::too_large_to_broadcast,
    in_place::shuffle_instead,
    in_place::in_place_instead,
    strategy::cheaper,
    runtime_filter::runtime_filter,
    swap::swap_waiting_sides,
    swap::swap_sealed_sides,
    skew::split_skew,
    resize::resize,
];

/// What is still asked of a query that has used up its [`Effort`](crate::effort::Effort).
const RULES_FOR_MEMORY: &[Rule] = &[in_place::must_shuffle, strategy::too_large_to_broadcast];

/// All that a rule may know.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub settings: &'a Settings,
    pub costs: &'a Costs,
    pub estimates: &'a Estimates,
    /// By [`StageId`].
    pub stages: &'a [Launched],
    pub allowance: &'a Allowance,
    pub chaos: Option<&'a Chaos>,
    /// Whether any work that counts has been launched.
    pub begun: bool,
    /// The first ids that a replacement may give to what it adds.
    pub next_join: JoinId,
    pub next_broadcast: BroadcastId,
}

/// A join, and the occasion on which the rules are asked about it.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    pub join: &'a Join,
    /// The columns that are wanted of it.
    pub needed: &'a Columns,
    /// The conditions right above it that could be tested further down.
    pub filters: &'a [ExprId],
    /// What the joins in place above it would have to pay if its rows lost their order, as in a shuffle.
    pub order_worth: f64,
    pub summary: Option<Summary<'a>>,
    /// Set if the estimates have changed since it was last weighed.
    pub review: Option<&'a Trigger>,
    /// It is the top of a join graph, whose order is under review.
    pub heads_graph: bool,
    /// Its build side has sealed, and its strategy must now be settled.
    pub decides: bool,
    /// Both sides of a shuffle have sealed, and it is about to start.
    pub starts: bool,
}

impl Site<'_> {
    fn scope(&self) -> Scope<'_> {
        Scope { needed: self.needed, filters: self.filters }
    }
}

/// A proposed change of plan.
#[derive(Clone, Debug)]
pub struct Pivot {
    pub kind: PivotKind,
    pub trigger: Trigger,
    /// It yields the rows that the join has yet to commit.
    pub replacement: Plan,
    /// It also stands in the place of the [`Site::filters`].
    pub takes_filters: bool,
    /// Or in the place of what is so many levels above the join.
    pub levels_above: usize,
    /// The joins that get a row in the adaptation log.
    pub logged: Vec<JoinId>,
    /// It also changes the order, which gets a row of its own under this join.
    pub reordered: Option<JoinId>,
    /// The joins whose allowance it draws on.
    pub payers: Vec<JoinId>,
    /// Unsealed exchanges whose committed outputs the replacement does without.
    pub gives_up: Vec<ExchangeId>,
    /// What the runtime filters in the replacement are expected to leave.
    pub narrowings: Vec<Narrowing>,
}

impl Pivot {
    pub fn new(
        kind: PivotKind,
        join: &Join,
        trigger: Trigger,
        replacement: impl Into<Plan>,
    ) -> Self {
        Self {
            kind,
            trigger,
            replacement: replacement.into(),
            takes_filters: false,
            levels_above: 0,
            logged: vec![join.id],
            reordered: None,
            payers: Vec::new(),
            gives_up: Vec::new(),
            narrowings: Vec::new(),
        }
    }

    fn paid_by(self, join: &Join) -> Self {
        Self { payers: vec![join.account], ..self }
    }
}

impl Situation<'_> {
    fn stage(&self, id: StageId) -> &Launched {
        &self.stages[id.index()]
    }

    fn has_swapped(&self, join: &Join) -> bool {
        join.history.swapped || self.allowance.has_swapped(join.id)
    }

    /// What would remain of `plan` if the stages that run through its top were halted.
    pub fn halted(&self, plan: &Plan) -> Plan {
        plan.visit(&mut |_| _ = self.estimates.effort.spend(10));
        let mut rest = plan.clone();
        for stage in plan.driving_stages() {
            self.estimates.effort.burn(self.stage(stage).portions.len() / 2);
            subtract(&mut rest, stage, self.stage(stage));
        }
        rest
    }

    fn halted_join(&self, join: &Join) -> Join {
        match self.halted(&join.clone().into()) {
            Plan::Join(rest) => *rest,
            _ => unreachable!("halting changes only sources"),
        }
    }

    /// `plan` without the exchanges that are being written at its top. What they hold is read where
    /// it lies, and the rest flows on without being written.
    fn dissolved(&self, plan: &Plan) -> Plan {
        match plan {
            Plan::Union(inputs) => Plan::union(inputs.iter().map(|input| self.dissolved(input))),
            Plan::Filling(filling) => {
                let rest = filling.input.as_ref().map(|input| self.halted(input));
                Plan::union([self.estimates.written_so_far(filling)].into_iter().chain(rest))
            }
            other => other.clone(),
        }
    }

    /// What it costs to halt `stages`: their uncommitted work, and a moment in which all slots idle.
    fn price_of_halting(&self, stages: impl IntoIterator<Item = StageId>) -> f64 {
        let slots = self.costs.slots();
        let lost = stages
            .into_iter()
            .map(|id| self.stage(id).uncommitted_work(slots) + self.price_of_leaving_in_place(id));
        lost.reduce(|a, b| a + b).map_or(0.0, |lost| lost + cost::RESTART * slots as f64)
    }

    /// A trigger about the size of a join's build side, against what was first expected of it.
    fn about_build(&self, join: &Join, reason: String) -> Trigger {
        let observed = strategy::measured(self.estimates, join);
        // The user wrote no such join, and would take its counts for those of one that they did.
        let reason = match self.estimates.fetched_table(join) {
            Some(table) => format!("in the fetch of columns from {}, {reason}", table.name),
            None => reason,
        };
        Trigger { reason, estimated: join.expected_build, observed }
    }
}
