//! `ORDER BY … LIMIT` chooses its rows before a select list looks anything up for them, as in PostgreSQL.
//!
//! A correlated subquery could otherwise fail on a row that the limit drops.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, Sort, SortExpr};

use crate::algebra::{contains, inline, map_inputs, mentions, project, refresh};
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
    let (columns, mut read) = (select.input.schema(), BTreeSet::new());
    for item in &select.expr {
        read.extend(
            references_within(item)?.iter().filter_map(|it| columns.maybe_index_of_column(it)),
        );
    }
    if read.is_empty() || shown.is_some_and(|it| mentions(it, is_subquery)) {
        return Ok(None);
    }
    let own = select.expr.iter().flat_map(Expr::column_refs);
    read.extend(own.filter_map(|it| columns.maybe_index_of_column(it)));
    let over_input =
        |key: &SortExpr| Ok(key.with_expr(inline(key.expr.clone(), &select.schema, &select.expr)?));
    let keys = keys.iter().map(over_input).collect::<Result<Vec<_>>>()?;
    if keys.iter().any(|key| key.expr.is_volatile() || contains(&key.expr, is_subquery)) {
        return Ok(None);
    }
    // The chosen rows may be computed once with all their columns, and an unread one must not fail.
    let read = read.into_iter().map(|at| columns.qualified_field(at).into()).collect();
    let input = Arc::new(project(LogicalPlan::clone(&select.input), read)?);
    let sort = LogicalPlan::Sort(Sort { expr: keys, input, fetch: None });
    let first = refresh(map_inputs(limit.clone(), |_| Ok(sort.clone()))?)?;
    let items = map_inputs(LogicalPlan::clone(items), |_| Ok(first.clone()))?;
    match shown {
        Some(shown) => map_inputs(shown.clone(), |_| Ok(items.clone())).map(Some),
        None => Ok(Some(items)),
    }
}
