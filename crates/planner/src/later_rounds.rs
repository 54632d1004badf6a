//! Lets a `LIMIT` end a recursion that it reads through joins.
//!
//! A join that builds on a recursion, or shuffles it, waits for its end, which may never come. So
//! after some rounds the recursion is *suspended*, and the joins see it end there. If they then yield
//! too few rows, it goes on for longer, below fresh copies of them.

use std::mem::{replace, take};
use std::sync::Arc;

use pivotwell_protocol::{ColumnId, Operator, Rows, Side, Strategy};

use crate::legality;
use crate::plan::{Apply, Awaited, Plan, Recursive, other};
use crate::planner::Planner;

/// Few hierarchies are deeper, so most recursions are joined once.
const FIRST_ROUNDS: i64 = 16;
const GROWTH: i64 = 4;

/// What the sort under a limit needs to get the rows of more rounds.
#[derive(Clone, Debug)]
pub struct LaterRounds {
    /// The sort's input before anything ran. It is not part of the running plan.
    pub pattern: Arc<Plan>,
    /// The column for the number of a row's round.
    number: ColumnId,
    enough: Rows,
    /// Its next round is sealed, so no stage runs in it.
    suspended: Option<Recursive>,
}

impl Planner {
    /// Finds the limits that read a recursion through joins, in the first plan.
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
        let Operator::Sort { ref keys, fetch: Some(fetch) } = sort.operator else { return };
        let key = keys.first().filter(|key| self.estimates.round_numbers.contains(&key.column));
        let (Some(number), Some(_)) = (key.map(|key| key.column), &sort.needs) else { return };
        let mut partners = Vec::new();
        let Some(recursive) = joined_recursion(&mut sort.input, number, &mut partners) else {
            return;
        };
        if partners.is_empty() {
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
        let later = LaterRounds { pattern, number, enough: Rows(fetch), suspended: None };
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
        *input = Plan::union([take(input), more]);
        true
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

/// The recursion, if each row of `plan` comes from one of its rows, whatever others it has. Also
/// gathers the other sides of the joins on the way.
fn joined_recursion<'a>(
    plan: &'a mut Plan,
    number: ColumnId,
    partners: &mut Vec<&'a mut Plan>,
) -> Option<&'a mut Recursive> {
    match plan {
        Plan::Recursive(recursive) if recursive.number.0 == number => Some(recursive),
        Plan::Apply(apply) if apply.needs.is_none() => {
            joined_recursion(&mut apply.input, number, partners)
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
            joined_recursion(own, number, partners)
        }
        _ => None,
    }
}

/// Whether one exchange gets all rows of the limit, round by round, and so ends the recursion itself.
fn is_counted_as_it_comes(input: &Plan, number: ColumnId) -> bool {
    fn streams(plan: &Plan, number: ColumnId) -> bool {
        match plan {
            Plan::Apply(apply) => streams(&apply.input, number),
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
