//! Subqueries that stand for one value.
//!
//! An aggregate without groups yields a row even for an outer row that nothing matches. So it is
//! left-joined, its empty results (0 for `count`) are filled in after the join, and whatever the
//! subquery computes from them is computed there too.

use datafusion::common::{JoinType, Result, plan_err};
use datafusion::functions_aggregate::expr_fn::{count, first_value, max};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, FetchType, LogicalPlan, lit, when};

use super::lift::{Lifted, export};
use super::{Outer, Unnester, reference_to, refers_to};
use crate::algebra::{aggregate, any_node, columns, contains, inline, mentions, named};
use crate::functions::{SINGLE_VALUE, is_division};
use crate::typing::has_order;
use crate::with::computed_once;

/// A plan of at most one row, taken apart.
struct Row<'a> {
    /// The aggregate without groups that it starts from. A `SELECT` without `FROM` has none.
    totals: Option<&'a Aggregate>,
    /// Its columns, over those of `totals`.
    values: Vec<Expr>,
    /// Whether the row exists at all.
    having: Option<Expr>,
}

impl<'a> Row<'a> {
    #[recursive::recursive]
    fn of(plan: &'a LogicalPlan) -> Result<Option<Self>> {
        let row = |totals| Some(Row { totals, values: columns(plan.schema()), having: None });
        let input = match plan {
            LogicalPlan::Aggregate(node) if node.group_expr.is_empty() => {
                return Ok(row(Some(node)));
            }
            LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => return Ok(row(None)),
            LogicalPlan::Projection(node) if !node.expr.iter().any(Expr::is_volatile) => {
                &node.input
            }
            LogicalPlan::Filter(node) if !node.predicate.is_volatile() => &node.input,
            LogicalPlan::SubqueryAlias(node) if computed_once(plan).is_none() => &node.input,
            _ => return Ok(None),
        };
        let Some(mut row) = Self::of(input)? else { return Ok(None) };
        let over_totals = |expr: &Expr| inline(expr.clone().unalias(), input.schema(), &row.values);
        match plan {
            LogicalPlan::Projection(node) => {
                row.values = node.expr.iter().map(over_totals).collect::<Result<_>>()?;
            }
            LogicalPlan::Filter(node) => {
                let predicate = over_totals(&node.predicate)?;
                row.having = row.having.into_iter().chain([predicate]).reduce(Expr::and);
            }
            _ => {}
        }
        Ok(Some(row))
    }
}

impl Unnester {
    /// If it `is_guarded` by a `CASE`, a division of its totals is left for the rows that ask for it.
    pub(super) fn scalar(
        &mut self,
        outer: &mut Outer,
        inner: LogicalPlan,
        is_guarded: bool,
    ) -> Result<Expr> {
        let Ok([value]) = <[Expr; 1]>::try_from(columns(inner.schema())) else {
            return plan_err!("subquery must return only one column");
        };
        self.identify(outer, &inner)?;
        let correlated = refers_to(&inner, outer.source.schema());
        let row = Row::of(&inner)?;
        let always_a_row = row.as_ref().is_some_and(|row| row.having.is_none());
        let waits = |row: &Row| is_guarded && row.values.iter().any(|it| contains(it, is_division));
        if let Some(row) = row.filter(|row| correlated || row.totals.is_none() || waits(row)) {
            return Ok(self.join_row(outer, row)?.swap_remove(0));
        }
        if !has_at_most_one_row(&inner) {
            return self.checked_scalar(outer, inner, value);
        }
        let first = self.first_row(&outer.source, &inner)?;
        if first.is_none()
            && let Some((_, mut values)) = self.join_first_row(outer, &inner)?
        {
            return Ok(values.swap_remove(0));
        }
        let lifted = first.map_or_else(|| self.lift(&outer.source, inner), Ok)?;
        let (lifted, mut values) = export(self, lifted, vec![value])?;
        let kind = if always_a_row { JoinType::Inner } else { JoinType::Left };
        outer.join(kind, lifted.plan, lifted.conditions)?;
        Ok(values.swap_remove(0))
    }

    /// Counts the rows, and leaves the complaint to the outer row that meets too many.
    fn checked_scalar(
        &mut self,
        outer: &mut Outer,
        inner: LogicalPlan,
        value: Expr,
    ) -> Result<Expr> {
        // Reading an outer column keeps the check from being moved below the join, where it would
        // also see the groups that no outer row asks for.
        let is_used = |column: &Expr| {
            let is_column =
                |e: &Expr| reference_to(e, outer.source.schema()) == column.try_as_col();
            any_node(&inner, |node| mentions(node, is_column))
        };
        let anchor = columns(outer.source.schema()).into_iter().find(is_used);
        let any = match has_order(&value.get_type(inner.schema())?) {
            true => max(value),
            false => first_value(value, vec![]),
        };
        let calls = vec![any.alias("value"), count(lit(1_i64)).alias("rows")];
        let totals = aggregate(inner, vec![], calls)?;
        let Some(row) = Row::of(&totals)? else { return plan_err!("subquery has no totals") };
        let value_and_count = self.join_row(outer, row)?;
        Ok(SINGLE_VALUE.call(value_and_count.into_iter().chain(anchor).collect()))
    }

    /// The columns of a `LATERAL` subquery that always has exactly one row, over the joined `outer`.
    pub(super) fn lateral_row(
        &mut self,
        outer: &mut Outer,
        inner: &LogicalPlan,
    ) -> Result<Option<Vec<Expr>>> {
        let Some(row) = Row::of(inner)?.filter(|row| row.having.is_none()) else { return Ok(None) };
        let values = self.join_row(outer, row)?.into_iter().zip(inner.schema().columns());
        Ok(Some(values.map(|(value, name)| named(value, &name)).collect()))
    }

    fn join_row(&mut self, outer: &mut Outer, row: Row) -> Result<Vec<Expr>> {
        let results = match row.totals {
            Some(totals) => {
                let groups = match self.extreme(&outer.source, totals)? {
                    Some(first) => first,
                    None => self.lift_groups(&outer.source, totals.clone())?,
                };
                let (groups, results) = self.totals(totals, groups)?;
                let kind =
                    if groups.conditions.is_empty() { JoinType::Inner } else { JoinType::Left };
                outer.join(kind, groups.plan, groups.conditions)?;
                Some((&totals.schema, results))
            }
            None => None,
        };
        let over_outer = |mut value: Expr| {
            if let Some(having) = &row.having {
                value = when(having.clone(), value).end()?;
            }
            if let Some((schema, results)) = &results {
                value = inline(value, schema, results)?;
            }
            outer.resolve(value)
        };
        row.values.into_iter().map(over_outer).collect()
    }

    /// Prepares the lifted `groups` of an aggregate for a left join, and returns its results over it.
    pub(super) fn totals(
        &mut self,
        totals: &Aggregate,
        groups: Lifted,
    ) -> Result<(Lifted, Vec<Expr>)> {
        let (groups, mut results) = export(self, groups, columns(&totals.schema))?;
        for (result, call) in results.iter_mut().zip(&totals.aggr_expr) {
            let Expr::AggregateFunction(call) = call.clone().unalias() else { continue };
            let of_nothing = call.func.default_value(&result.get_type(groups.plan.schema())?)?;
            if !of_nothing.is_null() && !groups.conditions.is_empty() {
                *result =
                    when(result.clone().is_null(), lit(of_nothing)).otherwise(result.clone())?;
            }
        }
        Ok((groups, results))
    }
}

#[recursive::recursive]
fn has_at_most_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(node) => node.group_expr.is_empty(),
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Limit(node)
            if matches!(node.get_fetch_type(), Ok(FetchType::Literal(Some(0 | 1)))) =>
        {
            true
        }
        LogicalPlan::Limit(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::SubqueryAlias(_) => has_at_most_one_row(plan.inputs()[0]),
        _ => false,
    }
}
