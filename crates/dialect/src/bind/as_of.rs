//! `ASOF JOIN`, which is bound as the `LATERAL (… ORDER BY … LIMIT 1)` that it stands for.

use std::sync::Arc;

use datafusion::common::{DFSchema, Result, Spans};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator, Sort, Subquery};

use crate::algebra::{contains, filter, reads_only};
use crate::subquery::{as_references, is_subquery};

/// The row of `right` that meets all `conditions`, and is nearest by the one inequality in the first.
pub fn nearest(left: &DFSchema, right: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    let is_of = |value: &Expr, side: &DFSchema| value.any_column_refs() && reads_only(value, side);
    let order = conditions.iter().take(1).flat_map(split_conjunction).filter_map(|conjunct| {
        let Expr::BinaryExpr(pair) = conjunct else { return None };
        let (less, greater) = match pair.op {
            Operator::Lt | Operator::LtEq => (&*pair.left, &*pair.right),
            Operator::Gt | Operator::GtEq => (&*pair.right, &*pair.left),
            _ => return None,
        };
        let mut ways = [(less, greater, true), (greater, less, false)].into_iter();
        let (_, key, is_ascending) =
            ways.find(|it| is_of(it.0, left) && is_of(it.1, right.schema()))?;
        Some(key.clone().sort(is_ascending, false))
    });
    let order: Vec<_> = order.collect();
    if order.len() != 1 || conditions.iter().any(|it| contains(it, is_subquery)) {
        let message =
            "ASOF JOIN needs exactly one of <, <=, > and >= between its sides, and no subquery";
        return Err(super::syntax_error(message.to_owned()));
    }
    let tests = conditions.into_iter().map(|it| as_references(it, left)).collect::<Result<_>>()?;
    let sorted = Sort { expr: order, input: Arc::new(filter(right, tests)), fetch: None };
    let first = LogicalPlanBuilder::new(LogicalPlan::Sort(sorted)).limit(0, Some(1))?.build()?;
    let (subquery, outer_ref_columns) = (Arc::new(first), vec![]);
    Ok(LogicalPlan::Subquery(Subquery { subquery, outer_ref_columns, spans: Spans::new() }))
}
