//! Subqueries that look up one row for each outer row: `ORDER BY … LIMIT 1`, `max` and `min`.
//!
//! Under an inequality, the general method pairs each outer value with all its candidates and then
//! ranks the pairs. A lookup is one left join that keeps only the first match, and reads the outer
//! rows once.

use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, FetchType, Limit, LogicalPlan, SkipType, SortExpr, lit, when,
};

use super::lift::{Lifted, export, select};
use super::{Outer, Unnester, can_raise, is_outer, is_subquery};
use crate::aggregates::{MAX_FLOAT, MIN_FLOAT};
use crate::algebra::{columns, contains, extend, inline, mentions, named};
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
                LogicalPlan::Limit(limit) if is_one_row(limit)? => is_limited = true,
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

    /// Joins such a row to `outer` although its select list reads the outer row or can fail, by leaving that
    /// list for afterwards. Returns a test of whether there is a row, and its values, which are else NULL.
    pub(super) fn join_first_row(
        &mut self,
        outer: &mut Outer,
        inner: &LogicalPlan,
    ) -> Result<Option<(Expr, Vec<Expr>)>> {
        let Some(FirstRow { rows, order, values }) = without_select_list(inner)? else {
            return Ok(None);
        };
        let Some(first) = self.first_by(&outer.source, rows, order)? else { return Ok(None) };
        let read = columns(rows.schema()).into_iter().chain([lit(true)]).collect();
        let (first, mut read) = export(self, first, read)?;
        let found = read.pop().unwrap_or_default().is_not_null();
        outer.join(JoinType::Left, first.plan, first.conditions)?;
        let values = values.into_iter().map(|value| {
            let value = outer.resolve(inline(value, rows.schema(), &read)?)?;
            if value.try_as_col().is_some() && read.contains(&value) {
                Ok(value)
            } else {
                when(found.clone(), value).end()
            }
        });
        let values = values.collect::<Result<_>>()?;
        Ok(Some((found, values)))
    }

    /// The same as [`Self::first_row`] for an aggregate without groups whose only call is `max` or `min`.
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

/// The first of some `rows` in an `order`, and a subquery's columns in terms of that row.
struct FirstRow<'a> {
    rows: &'a LogicalPlan,
    order: Vec<SortExpr>,
    values: Vec<Expr>,
}

fn without_select_list(inner: &LogicalPlan) -> Result<Option<FirstRow<'_>>> {
    /// Each list that is put into the one above can double its size.
    const MOST_LISTS: usize = 4;
    let (mut node, mut values, mut order) =
        (inner, columns(inner.schema()), Vec::<SortExpr>::new());
    let (mut is_limited, mut lists) = (false, 0);
    loop {
        let own = match node {
            LogicalPlan::Projection(list)
                if lists < MOST_LISTS
                    && !mentions(node, |it| it.is_volatile_node() || is_subquery(it)) =>
            {
                lists += 1;
                list.expr.clone()
            }
            LogicalPlan::SubqueryAlias(alias)
                if computed_once(node).or(hidden_view(node)).is_none() =>
            {
                columns(alias.input.schema())
            }
            LogicalPlan::Limit(limit) if order.is_empty() && is_one_row(limit)? => {
                is_limited = true;
                columns(node.schema())
            }
            LogicalPlan::Sort(sort) if is_limited && order.is_empty() && sort.fetch.is_none() => {
                order.clone_from(&sort.expr);
                columns(node.schema())
            }
            _ => break,
        };
        for expr in values.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr)) {
            *expr = inline(std::mem::take(expr), node.schema(), &own)?;
        }
        node = node.inputs()[0];
    }
    let varies = |it: &Expr| is_outer(it) || it.is_volatile_node() || can_raise(it, node.schema());
    let is_sorted = !order.is_empty() && !order.iter().any(|key| contains(&key.expr, varies));
    Ok(is_sorted.then_some(FirstRow { rows: node, order, values }))
}

fn is_one_row(limit: &Limit) -> Result<bool> {
    let counts = (limit.get_skip_type()?, limit.get_fetch_type()?);
    Ok(matches!(counts, (SkipType::Literal(0), FetchType::Literal(Some(1)))))
}

/// Whether the node's expressions can be computed once for all rows of its input, before any is asked for.
fn is_the_same_for_all_outer_rows(node: &LogicalPlan) -> bool {
    let [input] = node.inputs()[..] else { return false };
    !mentions(node, |it| is_outer(it) || it.is_volatile_node() || can_raise(it, input.schema()))
}
