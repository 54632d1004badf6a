//! Subqueries that look up one row for each outer row: `ORDER BY … LIMIT 1`, `max` and `min`.
//!
//! Under an inequality, the general method pairs each outer value with all its candidates and then
//! ranks the pairs. A lookup is one left join that keeps only the first match, and reads the outer
//! rows once.

use datafusion::common::Result;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, FetchType, LogicalPlan, SkipType, SortExpr,
};

use super::lift::{Lifted, select};
use super::{Unnester, can_raise, is_outer};
use crate::aggregates::{MAX_FLOAT, MIN_FLOAT};
use crate::algebra::{columns, extend, mentions, named};
use crate::barrier::hidden_view;
use crate::functions::first_match::first_match_by;
use crate::with::computed_once;

impl Unnester {
    /// The right side and the conditions of a left join that yields the row of `inner`. `None` unless
    /// that is the first of some sorted rows, whose correlation is more than equalities.
    pub(super) fn first_row(
        &mut self,
        outer: &LogicalPlan,
        inner: &LogicalPlan,
    ) -> Result<Option<Lifted>> {
        let (mut node, mut lists, mut is_limited) = (inner, vec![], false);
        while is_the_same_for_all_outer_rows(node) {
            match node {
                LogicalPlan::Projection(list) => lists.push(list.expr.clone()),
                LogicalPlan::SubqueryAlias(alias)
                    if computed_once(node).or(hidden_view(node)).is_none() =>
                {
                    let pairs =
                        columns(alias.input.schema()).into_iter().zip(alias.schema.columns());
                    lists.push(pairs.map(|(column, name)| named(column, &name)).collect());
                }
                LogicalPlan::Limit(limit) => {
                    match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                        (SkipType::Literal(0), FetchType::Literal(Some(1))) => is_limited = true,
                        _ => break,
                    }
                }
                LogicalPlan::Sort(sort) if is_limited && sort.fetch.is_none() => {
                    let first = self.first_by(outer, &sort.input, sort.expr.clone())?;
                    return first.map(|it| lists.into_iter().try_rfold(it, select)).transpose();
                }
                _ => break,
            }
            node = node.inputs()[0];
        }
        Ok(None)
    }

    /// The same for an aggregate without groups whose only call is `max` or `min`.
    pub(super) fn extreme(
        &mut self,
        outer: &LogicalPlan,
        totals: &Aggregate,
    ) -> Result<Option<Lifted>> {
        let calls: Vec<_> = totals.aggr_expr.iter().cloned().map(Expr::unalias).collect();
        let [Expr::AggregateFunction(call)] = &calls[..] else { return Ok(None) };
        let is_min = ["min", MIN_FLOAT.name()].contains(&call.func.name());
        let is_max = ["max", MAX_FLOAT.name()].contains(&call.func.name());
        let ([value], None) = (&call.params.args[..], &call.params.filter) else { return Ok(None) };
        if !is_min && !is_max
            || value.get_type(totals.input.schema())?.is_nested()
            || !is_the_same_for_all_outer_rows(&LogicalPlan::Aggregate(totals.clone()))
        {
            return Ok(None);
        }
        let first = self.first_by(outer, &totals.input, vec![value.clone().sort(is_min, false)])?;
        first
            .map(|it| select(it, vec![named(value.clone(), &totals.schema.columns()[0])]))
            .transpose()
    }

    fn first_by(
        &mut self,
        outer: &LogicalPlan,
        rows: &LogicalPlan,
        mut order: Vec<SortExpr>,
    ) -> Result<Option<Lifted>> {
        let mut lifted = self.lift(outer, rows.clone())?;
        if lifted.is_keyed() {
            return Ok(None);
        }
        let keys = order.iter_mut().map(|key| {
            let name = self.name("key");
            named(std::mem::replace(&mut key.expr, name.clone().into()), &name)
        });
        lifted.plan = extend(lifted.plan, keys.collect())?;
        lifted.conditions.push(first_match_by(order));
        Ok(Some(lifted))
    }
}

/// Whether the node's expressions can be computed once for all rows of its input, before any is asked for.
fn is_the_same_for_all_outer_rows(node: &LogicalPlan) -> bool {
    let [input] = node.inputs()[..] else { return false };
    !mentions(node, |it| is_outer(it) || it.is_volatile_node() || can_raise(it, input.schema()))
}
