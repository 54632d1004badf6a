//! Lets a `LIMIT` end a recursion that it reads through joins or windows.
//!
//! A join that builds on a recursion, or shuffles it, waits for its end, which may never come. So
//! after some rounds the recursion is *suspended*, and the joins see it end there. If they then yield
//! too few rows, it goes on for longer, below fresh copies of them. A window that looks only back is
//! treated alike, but it reads its earlier input again, so its rows replace the earlier ones.

use std::mem::{replace, take};
use std::sync::Arc;

use pivotwell_protocol::{ColumnId, Operator, Rows, Side, Strategy};

use crate::estimates::Estimates;
use crate::legality;
use crate::plan::{Apply, Awaited, Plan, Recursive, other};
use crate::planner::Planner;

/// Few hierarchies are deeper, so most recursions are joined once.
const FIRST_ROUNDS: i64 = 16;
const GROWTH: i64 = 4;

/// What a limit, or the sort under it, needs to get the rows of more rounds.
#[derive(Clone, Debug)]
pub struct LaterRounds {
    /// Its input before anything ran. It is not part of the running plan.
    pub pattern: Arc<Plan>,
    /// The column for the number of a row's round.
    number: ColumnId,
    enough: Rows,
    /// Its next round is sealed, so no stage runs in it.
    suspended: Option<Recursive>,
    /// The sealed input of the lowest window, once the recursion has been suspended.
    window_input: Option<Plan>,
}

impl Planner {
    /// Finds the limits that read a recursion through joins or windows, in the first plan.
    pub(crate) fn plan_later_rounds(&mut self, plans: &mut Vec<Plan>) {
        let Some(mut result) = plans.pop() else { return };
        for shared in plans.iter_mut() {
            shared.rewrite(&mut |node| self.allow_suspending(node, None));
        }
        result.rewrite(&mut |node| self.allow_suspending(node, Some(plans)));
        plans.push(result);
    }

    /// What the recursion is joined to must be the same each time. If it might not be, it is added to
    /// the `shared` subplans.
    fn allow_suspending(&mut self, node: &mut Plan, mut shared: Option<&mut Vec<Plan>>) {
        let Plan::Apply(sort) = node else { return };
        let Some((number, enough)) = first_by_round(sort, &self.estimates) else { return };
        let has_window = lowest_window(&mut sort.input, number, &self.estimates).is_some();
        let mut partners = Vec::new();
        let Some(recursive) =
            joined_recursion(&mut sort.input, number, &self.estimates, &mut partners)
        else {
            return;
        };
        if partners.is_empty() && !has_window {
            return;
        }
        partners.retain(|partner| !legality::is_steady(partner, &self.estimates));
        for partner in partners {
            let Some(shared) = &mut shared else { return };
            self.estimates.shared_rows.push(self.estimates.rows(partner));
            self.shared_wanted.push(None);
            let columns = partner.columns().into_iter().collect();
            let awaited = Plan::Awaited(Awaited::Shared(shared.len()), columns);
            shared.push(replace(partner, awaited));
        }
        recursive.stops_before = Some(FIRST_ROUNDS);
        let pattern = Arc::new(sort.input.clone());
        let later = LaterRounds { pattern, number, enough, suspended: None, window_input: None };
        sort.later_rounds = Some(Box::new(later));
    }

    /// Suspends, resumes or ends the recursion that `sort` reads. Says whether anything has changed.
    pub(crate) fn tend_later_rounds(&mut self, sort: &mut Apply) -> bool {
        let Apply { input, later_rounds: Some(later), .. } = sort else { return false };
        let number = later.number;
        if later.suspended.is_none() {
            let is_counted = is_counted_as_it_comes(input, number);
            let Some(node) = recursion_in(input, number) else {
                sort.later_rounds = None;
                return true;
            };
            let Plan::Recursive(recursive) = node else { return false };
            if !recursive.has_stopped() || recursive.round.sealed_parts().is_none() {
                return false;
            }
            recursive.stops_before = Some(recursive.number.1 * GROWTH);
            if !is_counted {
                later.suspended = Some(Recursive { is_early: false, ..*recursive.clone() });
                *node = Plan::sealed(Vec::new(), node.columns().into_iter().collect());
            }
            return true;
        }
        if let Some(window) = lowest_window(input, number, &self.estimates)
            && later.window_input.is_none()
            && window.input.sealed_parts().is_some()
        {
            later.window_input = Some(window.input.clone());
        }
        let Some(parts) = input.sealed_parts() else { return false };
        let found = parts.iter().map(|part| self.estimates.exchange(part.exchange).size.rows);
        if found.sum::<Rows>() >= later.enough {
            for part in parts {
                // An output that is lost must not come back with fewer rows than were counted on.
                let exchange = self.estimates.exchange_mut(part.exchange);
                exchange.enough = Some(exchange.size.rows.min(later.enough));
                exchange.is_cut_short = true;
            }
            sort.later_rounds = None;
            return true;
        }
        let mut more = Plan::clone(&later.pattern);
        if let (Some(node), Some(rest)) = (recursion_in(&mut more, number), later.suspended.take())
        {
            *node = Plan::Recursive(Box::new(rest));
        }
        more.rewrite(&mut |node| {
            if let Plan::Join(join) = node {
                join.renew(self.next_join.advance());
            }
        });
        *input = match lowest_window(&mut more, number, &self.estimates) {
            Some(window) => {
                let earlier = later.window_input.take();
                window.input = Plan::union(earlier.into_iter().chain([take(&mut window.input)]));
                more
            }
            None => Plan::union([take(input), more]),
        };
        true
    }
}

/// Whether the input of `apply` must be stored first, since more rounds may be added to it.
pub fn awaits_later_rounds(apply: &Apply, estimates: &Estimates) -> bool {
    let is_by_round = |number| estimates.round_numbers.contains(&number);
    apply.later_rounds.is_some()
        || looks_back_by(apply, estimates).is_some_and(is_by_round)
            && apply.input.sealed_parts().is_none()
}

/// If `apply` keeps so many rows of a recursion's first rounds, the column that numbers those.
fn first_by_round(apply: &mut Apply, estimates: &Estimates) -> Option<(ColumnId, Rows)> {
    let mut numbers = estimates.round_numbers.iter().copied().filter(|_| apply.needs.is_some());
    match apply.operator {
        Operator::Sort { ref keys, fetch } => {
            let key = keys.first()?.column;
            Some((numbers.find(|&it| it == key)?, Rows(fetch?)))
        }
        // A window leaves its rows sorted.
        Operator::Limit { skip, fetch } => {
            let number =
                numbers.find(|&it| lowest_window(&mut apply.input, it, estimates).is_some());
            Some((number?, Rows(fetch?.saturating_add(skip))))
        }
        _ => None,
    }
}

fn looks_back_by(apply: &Apply, estimates: &Estimates) -> Option<ColumnId> {
    let Operator::Window(window) = &apply.operator else { return None };
    estimates.looks_back_by.get(&window.calls.first()?.0).copied()
}

fn lowest_window<'a>(
    plan: &'a mut Plan,
    number: ColumnId,
    estimates: &Estimates,
) -> Option<&'a mut Apply> {
    let is_one = |node: &Plan| matches!(node, Plan::Apply(it) if looks_back_by(it, estimates) == Some(number));
    if let Some(at) = plan.children().iter().position(|child| child.any(&is_one)) {
        return lowest_window(plan.children_mut().swap_remove(at), number, estimates);
    }
    match (is_one(plan), plan) {
        (true, Plan::Apply(window)) => Some(window),
        _ => None,
    }
}

fn is_recursion(plan: &Plan, number: ColumnId) -> bool {
    matches!(plan, Plan::Recursive(recursive) if recursive.number.0 == number)
}

fn recursion_in(plan: &mut Plan, number: ColumnId) -> Option<&mut Plan> {
    if is_recursion(plan, number) {
        return Some(plan);
    }
    plan.children_mut().into_iter().find_map(|child| recursion_in(child, number))
}

/// The recursion, if each row of `plan` comes from one of its rows, whatever later rounds it has. Also
/// gathers the other sides of the joins on the way.
fn joined_recursion<'a>(
    plan: &'a mut Plan,
    number: ColumnId,
    estimates: &Estimates,
    partners: &mut Vec<&'a mut Plan>,
) -> Option<&'a mut Recursive> {
    match plan {
        Plan::Recursive(recursive) if recursive.number.0 == number => Some(recursive),
        Plan::Apply(apply)
            if apply.needs.is_none() || looks_back_by(apply, estimates) == Some(number) =>
        {
            joined_recursion(&mut apply.input, number, estimates, partners)
        }
        Plan::Join(join) => {
            let has_it = |side| join.side(side).any(&|node| is_recursion(node, number));
            let leads = |&side: &Side| {
                has_it(side) && !has_it(other(side)) && legality::keeps_rows(join.kind, side)
            };
            let (own, partner) = match [Side::Probe, Side::Build].into_iter().find(leads)? {
                Side::Probe => (&mut join.probe, &mut join.build),
                Side::Build => (&mut join.build, &mut join.probe),
            };
            partners.push(partner);
            joined_recursion(own, number, estimates, partners)
        }
        _ => None,
    }
}

/// Whether one exchange gets all rows of the limit, round by round, and so ends the recursion itself.
fn is_counted_as_it_comes(input: &Plan, number: ColumnId) -> bool {
    fn streams(plan: &Plan, number: ColumnId) -> bool {
        match plan {
            Plan::Apply(apply) => apply.needs.is_none() && streams(&apply.input, number),
            Plan::Union(inputs) => inputs.iter().any(|input| streams(input, number)),
            Plan::Join(join) => {
                join.strategy == Strategy::Broadcast && streams(&join.probe, number)
            }
            _ => is_recursion(plan, number),
        }
    }
    matches!(input, Plan::Filling(filling)
        if filling.input.as_ref().is_some_and(|plan| streams(plan, number)))
}
