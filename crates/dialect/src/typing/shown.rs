//! The outermost select list of a query whose client prints each `numeric` with its own trailing zeros.
//!
//! There, as in [`super::zeros`], values of several scales meet as plain `numeric`s. That is slow, so it is
//! done only for values on their way to the client, and never below an aggregate, a window, a join or a
//! condition. A derived table or a view whose rows are only passed on counts as part of the list, and so do its grouping keys.

use std::sync::Arc;

use datafusion::common::{Column, DFSchema, NullEquality, Result};
use datafusion::logical_expr::{Distinct, Expr, Limit, LogicalPlan, Projection, Sort};
use itertools::Itertools;
use pivotwell_visit::PlanWalks;

use super::zeros::chooses_among_numerics;
use crate::algebra::{contains, named, project, replace};
use crate::with::computed_once;

/// Whether a node belongs to the outermost select list, if the node above it does.
pub fn is_of_select_list(node: &LogicalPlan) -> bool {
    use LogicalPlan::{Limit, Projection, Sort, Union, Unnest, Values};
    match node {
        Projection(_) | Sort(_) | Limit(_) | Unnest(_) | Union(_) | Values(_) => true,
        LogicalPlan::Distinct(Distinct::All(_)) => true,
        // Only its keys, and not its calls or its input.
        LogicalPlan::Aggregate(_) => true,
        LogicalPlan::Filter(having) => matches!(*having.input, LogicalPlan::Aggregate(_)),
        // The readers of a `WITH` query that is computed once must agree on its types.
        LogicalPlan::SubqueryAlias(_) => computed_once(node).is_none(),
        // It is an `INTERSECT` or an `EXCEPT`.
        LogicalPlan::Join(join) => join.null_equality == NullEquality::NullEqualsNull,
        _ => false,
    }
}

/// Without a table a query has few rows, so all of it can keep the zeros.
pub fn reads_no_table(query: &LogicalPlan) -> bool {
    use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
    let is_read =
        |it: &LogicalPlan| matches!(it, LogicalPlan::TableScan(_) | LogicalPlan::Unnest(_));
    matches!(
        query.apply_with_subqueries_dyn(&mut |it| Ok(if is_read(it) { Stop } else { Continue })),
        Ok(Continue)
    )
}

/// A `SELECT … ORDER BY … LIMIT` as its first rows, and the items that are then computed of those. So the
/// many rows that are only sorted stay decimals. `None` for any other query, or if an item cannot wait.
pub fn split_at_limit(query: &LogicalPlan) -> Result<Option<(LogicalPlan, Option<Vec<Expr>>)>> {
    let LogicalPlan::Limit(limit) = query else { return Ok(None) };
    let sorted = match &*limit.input {
        LogicalPlan::Projection(shown) if shown.expr.iter().all(|it| it.try_as_col().is_some()) => {
            &*shown.input
        }
        other => other,
    };
    let LogicalPlan::Sort(sort) = sorted else { return Ok(None) };
    let LogicalPlan::Projection(Projection { expr: items, input: rows, schema, .. }) = &*sort.input
    else {
        return Ok(None);
    };
    if matches!(**rows, LogicalPlan::Unnest(_) | LogicalPlan::Union(_) | LogicalPlan::Values(_))
        || groups_by_choice(rows)
    {
        return Ok(None);
    }
    let (mut later, mut read) = (vec![], vec![]);
    for column in query.schema().columns() {
        let item = &items[schema.index_of_column(&column)?];
        if !has_choice(item, rows.schema()) {
            later.push(column.into());
            continue;
        }
        if super::varies(item) {
            return Ok(None);
        }
        read.extend(item.column_refs().into_iter().cloned().sorted());
        let kept = |part: &Expr| {
            Some(kept_as(read.iter().position(|it| Some(it) == part.try_as_col())?).into())
        };
        later.push(named(replace(item.clone(), kept)?, &column));
    }
    if later.iter().all(|it| it.try_as_col().is_some()) {
        return Ok(Some((query.clone(), None)));
    }
    let kept = read.iter().enumerate().unique_by(|it| it.1);
    let kept = kept.map(|(at, column)| named(column.clone().into(), &kept_as(at)));
    let input =
        Arc::new(project(rows.as_ref().clone(), items.iter().cloned().chain(kept).collect())?);
    let input = Arc::new(LogicalPlan::Sort(Sort { input, ..sort.clone() }));
    Ok(Some((LogicalPlan::Limit(Limit { input, ..limit.clone() }), Some(later))))
}

fn groups_by_choice(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::Filter(having) => groups_by_choice(&having.input),
        LogicalPlan::Aggregate(groups) => {
            groups.group_expr.iter().any(|key| has_choice(key, groups.input.schema()))
        }
        _ => false,
    }
}

fn has_choice(item: &Expr, row: &DFSchema) -> bool {
    contains(item, |part| chooses_among_numerics(part, row))
}

fn kept_as(at: usize) -> Column {
    Column::from_name(format!("__operand{at}"))
}
