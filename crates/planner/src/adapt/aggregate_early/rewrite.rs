//! Moves a part of an aggregate below a join.
//!
//! ```text
//! before   partial{ count(*), sum(b.x) by a.g }         <- a ⋈ b
//! after    partial{ count(*) × w, merge(s) by a.g }     <- a ⋈ aggregate{ w: count(*), s: sum(b.x) by key }(b)
//! ```
//!
//! The side is grouped by all that is still read of it. Each group gets a *weight*, which is the number
//! of rows that it stands for, and the states of the calls that read only this side. Above, those calls
//! merge their states, and each other call counts a row as often as its weight says. Of `sum(a.x * b.y)` the
//! group has the sum of `b.y`, which is multiplied by `a.x` above.
//!
//! The partial aggregate yields the same states as before, so those that it has committed still merge.
//! The new one finishes no call, and so raises no error for a row that a join would have dropped.
//!
//! An exchange or a union between the two has rows without weights. So that is grouped as a whole, and
//! its own partial aggregate is moved further down, in the one branch that has the join.

use std::mem::take;

use pivotwell_protocol::{
    Aggregate, AggregateCall, ColumnId, ExprId, JoinId, Layout, Operator, Side, Strategy, Value,
    Weighting,
};

use crate::adapt::{Situation, rejoined};
use crate::estimates::Estimates;
use crate::legality;
use crate::plan::{Columns, History, Join, Plan, Role};

const SIDES: [Side; 2] = [Side::Probe, Side::Build];

/// What was grouped in the end.
pub(super) struct Grouped {
    /// What remained of the join before that.
    pub join: Join,
    pub side: Side,
    pub keys: Vec<ColumnId>,
}

pub(super) struct Rewrite<'a> {
    situation: &'a Situation<'a>,
    join: JoinId,
    side: Side,
}

/// Whether `plan` is a partial aggregate, or a join that only asks whether this `child` has a match.
pub(super) fn summarizes(plan: &Plan, child: usize) -> bool {
    match plan {
        Plan::Apply(apply) => matches!(apply.operator, Operator::PartialAggregate(_)),
        Plan::Join(join) => !join.shows(SIDES[child]),
        _ => false,
    }
}

/// Whether twice the rows into `plan` only make twice the rows come out.
pub(super) fn may_lie_between(plan: &Plan) -> bool {
    match plan {
        Plan::Apply(apply) => matches!(apply.operator, Operator::Filter(_) | Operator::Project(_)),
        Plan::Join(_) | Plan::Union(_) | Plan::Filling(_) => true,
        Plan::Source(_) | Plan::Awaited(..) | Plan::Recursive(_) => false,
    }
}

pub(super) fn has_join(plan: &Plan, id: JoinId) -> bool {
    plan.any(&|node| matches!(node, Plan::Join(join) if join.id == id))
}

impl<'a> Rewrite<'a> {
    pub fn new(situation: &'a Situation<'a>, join: JoinId, side: Side) -> Self {
        Self { situation, join, side }
    }

    /// What is to stand in the place of `summary`, if that is legal.
    pub fn of(&self, summary: &Plan) -> Option<(Plan, Grouped)> {
        match self.situation.halted(summary) {
            Plan::Apply(apply) => match apply.operator {
                Operator::PartialAggregate(partial) => self.below(&partial, apply.input),
                _ => None,
            },
            Plan::Join(mut test) => {
                let side = SIDES.into_iter().find(|&side| !test.shows(side))?;
                self.may_pass(&test, side).then_some(())?;
                let read = self.situation.estimates.needed_of(&test, side, &Columns::new());
                let keys = self.keys_of(test.side(side), &read)?;
                let distinct = Aggregate { keys, sets: None, calls: Vec::new() };
                let (input, grouped) = self.below(&distinct, take(test.side_mut(side)))?;
                *test.side_mut(side) = finished(input, distinct);
                note_new_side(&mut test, side);
                Some((Plan::Join(test), grouped))
            }
            _ => None,
        }
    }

    fn has_join(&self, plan: &Plan) -> bool {
        has_join(plan, self.join)
    }

    /// A plan that yields what `partial` makes of `input`.
    fn below(&self, partial: &Aggregate, input: Plan) -> Option<(Plan, Grouped)> {
        let mut branches = match rejoined(&self.situation.dissolved(&input)) {
            Plan::Union(branches) => branches,
            input => return self.in_pipeline(partial, input),
        };
        let at = branches.iter().position(|branch| self.has_join(branch))?;
        let (moved, grouped) = self.below(partial, branches.remove(at))?;
        let others =
            branches.into_iter().map(|it| it.apply(Operator::PartialAggregate(partial.clone())));
        Some((Plan::union(others.chain([moved])), grouped))
    }

    /// The same, for an `input` that is no union and no exchange.
    fn in_pipeline(&self, partial: &Aggregate, mut input: Plan) -> Option<(Plan, Grouped)> {
        let estimates = self.situation.estimates;
        let Way { path, is_padded, columns, join } = self.way_down(&mut input)?;
        let (early, late) = divided(partial, &columns, is_padded, estimates)?;
        let made = Columns::from_iter(early.iter().flat_map(|call| &call.states).copied());
        let late = Operator::PartialAggregate(late);

        let (mut needed, mut node) = (estimates.needed_by(&late, &Columns::new()), &mut input);
        for &child in &path {
            match node {
                Plan::Apply(apply) => {
                    if let Operator::Project(values) = &mut apply.operator {
                        values
                            .retain(|value| needed.contains(&value.0) && !made.contains(&value.0));
                        values.extend(made.iter().map(|&it| (it, Value::Column(it))));
                    }
                }
                Plan::Join(join) => {
                    note_new_side(join, SIDES[child]);
                    if join.id == self.join {
                        join.history.grouped[child] = true;
                        join.probe.rewrite(&mut forget_fan_out);
                    }
                }
                _ => {}
            }
            needed = estimates.needed_of_children(node, &needed).swap_remove(child);
            node = node.children_mut().swap_remove(child);
        }
        let keys = self.keys_of(node, &(&needed - &made))?;
        let early = Aggregate { keys: keys.clone(), sets: None, calls: early };
        let (states, grouped) = match join {
            Some(join) => {
                let rows = self.situation.dissolved(node);
                let states = rows.apply(Operator::PartialAggregate(early.clone()));
                (states, Grouped { join, side: self.side, keys })
            }
            None => self.below(&early, take(node))?,
        };
        *node = finished(states, early);
        Some((input.apply(late), grouped))
    }

    /// Follows `plan` to the side that is to be grouped, or to a union or an exchange before it.
    fn way_down(&self, mut plan: &mut Plan) -> Option<Way> {
        let (mut path, mut is_padded, mut computed) = (Vec::new(), false, Columns::new());
        let steady = |&expr: &_| !self.situation.estimates.expr(expr).volatile;
        let found = loop {
            if is_split(plan, self.join) {
                *plan = rejoined(plan);
            }
            let child = plan.children().into_iter().position(|child| self.has_join(child));
            match plan {
                Plan::Union(_) | Plan::Filling(_) => break None,
                Plan::Join(join) => {
                    let is_it = join.id == self.join;
                    let side = if is_it { self.side } else { SIDES[child?] };
                    let at = usize::from(side == Side::Build);
                    (join.shows(side) && self.may_pass(join, side)).then_some(())?;
                    is_padded |= !legality::keeps_rows(join.kind, side);
                    path.push(at);
                    if is_it {
                        break Some(Some((**join).clone()).filter(|it| !it.history.grouped[at])?);
                    }
                }
                Plan::Apply(apply) => {
                    let exprs = match &apply.operator {
                        Operator::Filter(expr) => vec![*expr],
                        Operator::Project(values) => {
                            let new = values.iter().filter(|it| it.1 != Value::Column(it.0));
                            computed.extend(new.map(|it| it.0));
                            let expr = |it: &(_, _)| {
                                if let Value::Expr(it) = it.1 { Some(it) } else { None }
                            };
                            values.iter().filter_map(expr).collect()
                        }
                        _ => return None,
                    };
                    exprs.iter().all(steady).then_some(())?;
                    path.push(0);
                }
                Plan::Source(_) | Plan::Awaited(..) | Plan::Recursive(_) => return None,
            }
            plan = plan.children_mut().swap_remove(*path.last()?);
        };
        let columns =
            found.as_ref().map_or_else(|| plan.columns(), |it| it.side(self.side).columns());
        let is_plain = !path.is_empty() && columns.is_disjoint(&computed);
        is_plain.then_some(Way { path, is_padded, columns, join: found })
    }

    /// Whether equal rows of `side` share their fate in `join`, and that side may be replaced.
    fn may_pass(&self, join: &Join, side: Side) -> bool {
        let estimates = self.situation.estimates;
        join.role == Role::Written
            && (join.marks.is_none() || side == Side::Probe)
            && !join.intersects
            && legality::may_mark(join, estimates)
            && !legality::keeps_first_match(join, estimates)
            && estimates.fetched_table(join).is_none()
    }

    /// The columns of `plan` that are `needed`, if it may be grouped by them. With none it would yield
    /// a row even if it is empty, and grouping must not merge values that can be told apart.
    fn keys_of(&self, plan: &Plan, needed: &Columns) -> Option<Vec<ColumnId>> {
        let (keys, estimates) =
            (Vec::from_iter(&plan.columns() & needed), self.situation.estimates);
        let is_exact = |&key: &ColumnId| {
            !estimates.columns[key.index()].has_unlike_ties && !estimates.is_row_position(key)
        };
        (!keys.is_empty() && keys.iter().all(is_exact)).then_some(keys)
    }
}

/// From the input of a partial aggregate down to what is grouped next.
struct Way {
    /// The child to take at each level.
    path: Vec<usize>,
    /// An outer join on the way adds rows in which its columns are NULL.
    is_padded: bool,
    columns: Columns,
    /// Set if it ends at the side of this join, and not at a union or an exchange before it.
    join: Option<Join>,
}

/// Divides the work of `partial` between the calls of an aggregate of the input that has these
/// `columns`, and a partial aggregate that reads what those make.
fn divided(
    partial: &Aggregate,
    columns: &Columns,
    is_padded: bool,
    estimates: &Estimates,
) -> Option<(Vec<AggregateCall>, Aggregate)> {
    let in_use =
        Columns::from_iter(partial.calls.iter().flat_map(|it| it.weighting.weights.clone()));
    let inside = Vec::from_iter(&in_use & columns);
    // The weights inside end there, so one of their ids can be used again.
    let is_free = |id: &ColumnId| inside.contains(id) || !in_use.contains(id);
    let weight = estimates.weights.iter().find(|it| is_free(&it.0));
    let (mut early, mut late, mut is_weight_read) = (Vec::new(), partial.clone(), false);
    for call in &mut late.calls {
        let expr = estimates.expr(call.call);
        let traits = expr.call.filter(|_| !expr.volatile)?;
        let is_inside = |expr: ExprId| {
            let own = &estimates.expr(expr).columns;
            !own.is_empty() && own.iter().all(|column| columns.contains(column))
        };
        let is_own = match call.weighting.reads_states {
            true => call.states.iter().all(|state| columns.contains(state)),
            false => {
                traits.has_portable_states
                    && (traits.skips_nulls || !is_padded)
                    && !expr.fallible
                    && is_inside(call.call)
            }
        };
        let Weighting { weights, reads_states, factor, .. } = &mut call.weighting;
        let own_weights = Vec::from_iter(weights.extract_if(.., |it| columns.contains(it)));
        let kept = Weighting { weights: own_weights, keeps_states: true, ..Weighting::default() };
        let factors = traits.factors.filter(|_| !*reads_states && !expr.fallible);
        let mut factors = factors.into_iter().flat_map(|[a, b]| [(a, b), (b, a)]);
        if is_own {
            let reads_states = std::mem::replace(reads_states, true);
            let weighting =
                Weighting { reads_states, factor: factor.take_if(|it| is_inside(*it)), ..kept };
            early.push(AggregateCall { weighting, ..call.clone() });
        } else if let Some((inner, outer)) = factors.find(|it| is_inside(it.0.value)) {
            (*reads_states, *factor) = (true, Some(outer.value));
            early.push(AggregateCall { call: inner.call, weighting: kept, ..call.clone() });
        } else if traits.counts_copies {
            weights.push(weight?.0);
            is_weight_read = true;
        }
    }
    if is_weight_read {
        let &(output, call) = weight?;
        let weighting = Weighting { weights: inside, keeps_states: true, ..Weighting::default() };
        early.push(AggregateCall {
            is_percentile: false,
            call,
            states: vec![output],
            is_bounded: true,
            output,
            weighting,
        });
    }
    Some((early, late))
}

fn finished(states: Plan, aggregate: Aggregate) -> Plan {
    states.apply_after(Layout::Hashed(aggregate.keys.clone()), Operator::FinalAggregate(aggregate))
}

/// Whether `plan` is the parts of that join, whose skew was split, and nothing else.
fn is_split(plan: &Plan, id: JoinId) -> bool {
    let branches =
        if let Plan::Union(inputs) = plan { &inputs[..] } else { std::slice::from_ref(plan) };
    let is_part =
        |it: &Plan| matches!(it, Plan::Join(part) if part.id == id && part.role != Role::Written);
    branches.iter().all(is_part)
}

/// What was decided about `side` no longer holds.
fn note_new_side(join: &mut Join, side: Side) {
    let History { swapped, mirrored, filtered, grouped, .. } = join.history;
    if side == Side::Probe {
        (join.history.cleared, join.history.probe_ruled_out) = (false, false);
        return;
    }
    join.history = History { swapped, mirrored, filtered, grouped, ..History::default() };
    join.expected_build = None;
    if join.strategy == Strategy::InPlace {
        join.strategy = Strategy::Shuffle;
    }
}

/// A source that was cut fine for the work of its pairs no longer has that work.
fn forget_fan_out(plan: &mut Plan) {
    if let Plan::Source(source) = plan {
        source.fan_out = None;
    }
}
