//! The order in which `array_agg` and `string_agg` collect their values, where the call names none.
//!
//! SQL leaves it open. PostgreSQL's users count on that of a sorted subquery, and on `DISTINCT`
//! values being sorted, so the call is given that order.

use datafusion::common::Result;
use datafusion::logical_expr::expr::Sort;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use super::has_order;
use crate::algebra::{columns, map_exprs};

pub fn in_order(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(node) = &plan else { return Ok(plan) };
    let input = node.input.clone();
    map_exprs(plan, |mut expr| {
        if let Expr::AggregateFunction(call) = &mut expr
            && matches!(call.func.name(), "array_agg" | "string_agg")
            && call.params.order_by.is_empty()
            && let Some(value) = call.params.args.first()
            && value.any_column_refs()
            && !value.is_volatile()
        {
            call.params.order_by = match call.params.distinct {
                true if has_order(&value.get_type(input.schema())?) => {
                    vec![value.clone().sort(true, false)]
                }
                true => vec![],
                false => order_of(&input),
            };
        }
        Ok(expr)
    })
}

/// The leading keys that a plan's rows are sorted by, as far as its columns still show them.
fn order_of(plan: &LogicalPlan) -> Vec<Sort> {
    let (input, values) = match plan {
        LogicalPlan::Sort(sort) => return sort.expr.clone(),
        LogicalPlan::Filter(node) => return order_of(&node.input),
        LogicalPlan::Limit(node) => return order_of(&node.input),
        LogicalPlan::SubqueryAlias(node) => (&node.input, columns(node.input.schema())),
        LogicalPlan::Projection(node) => (&node.input, node.expr.clone()),
        _ => return vec![],
    };
    let outputs: Vec<_> =
        values.into_iter().map(Expr::unalias).zip(columns(plan.schema())).collect();
    let shown = |key: Sort| {
        let (_, column) = outputs.iter().find(|(value, _)| *value == key.expr)?;
        Some(key.with_expr(column.clone()))
    };
    order_of(input).into_iter().map_while(shown).collect()
}
