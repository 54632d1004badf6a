//! `ORDER BY … LIMIT` chooses its rows before a select list looks anything up for them, as in PostgreSQL.
//!
//! A correlated subquery could otherwise fail on a row that the limit drops.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{LogicalPlan, Sort, SortExpr};

use crate::algebra::{contains, inline, map_inputs, mentions, refresh};
use crate::subquery::{is_subquery, references_within};

/// The rows of a typed `limit`, with it and its sort below such a select list. `None` if there is none,
/// or the order rests on it.
pub fn before_lookups(limit: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let rows = limit.inputs()[0];
    // This drops the keys that are not selected.
    let shown = Some(rows).filter(|it| matches!(it, LogicalPlan::Projection(_)));
    let sorted = shown.map_or(rows, |it| it.inputs()[0]);
    let LogicalPlan::Sort(Sort { expr: keys, input: items, fetch: None }) = sorted else {
        return Ok(None);
    };
    let LogicalPlan::Projection(select) = items.as_ref() else { return Ok(None) };
    let mut looks_up = false;
    for item in &select.expr {
        looks_up |= references_within(item)?.iter().any(|it| select.input.schema().has_column(it));
    }
    if !looks_up || shown.is_some_and(|it| mentions(it, is_subquery)) {
        return Ok(None);
    }
    let over_input =
        |key: &SortExpr| Ok(key.with_expr(inline(key.expr.clone(), &select.schema, &select.expr)?));
    let keys = keys.iter().map(over_input).collect::<Result<Vec<_>>>()?;
    if keys.iter().any(|key| key.expr.is_volatile() || contains(&key.expr, is_subquery)) {
        return Ok(None);
    }
    let sort =
        LogicalPlan::Sort(Sort { expr: keys, input: Arc::clone(&select.input), fetch: None });
    let first = refresh(map_inputs(limit.clone(), |_| Ok(sort.clone()))?)?;
    let items = map_inputs(LogicalPlan::clone(items), |_| Ok(first.clone()))?;
    match shown {
        Some(shown) => map_inputs(shown.clone(), |_| Ok(items.clone())).map(Some),
        None => Ok(Some(items)),
    }
}
