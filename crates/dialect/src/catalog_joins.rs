//! Orders the tables of a `FROM a, b, c` over `pg_catalog`, so that each has a condition with those before it.
//!
//! Such a query runs on the coordinator, which joins in the order written. Drivers list six tables and leave
//! the order to the server, and the product of the first few can fill the coordinator's memory.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use pivotwell_visit::PlanWalks;

use crate::algebra::{any_node, columns, filter, join, project};

pub fn connect(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(plan.transform_up_with_subqueries_dyn(&mut reordered)?.data)
}

fn reordered(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(test) = &plan else { return Ok(Transformed::no(plan)) };
    let mut waiting = factors(&test.input);
    if waiting.len() < 3 || !waiting.iter().all(|table| any_node(table, is_catalog_table)) {
        return Ok(Transformed::no(plan));
    }
    let conjuncts = split_conjunction(&test.predicate);
    let mut joined = waiting.remove(0).clone();
    while !waiting.is_empty() {
        let is_linked = |next: &&LogicalPlan| conjuncts.iter().any(|it| links(it, &joined, next));
        let next = waiting.remove(waiting.iter().position(is_linked).unwrap_or(0));
        joined = join(joined, JoinType::Inner, next.clone(), vec![])?;
    }
    let rows = filter(joined, vec![test.predicate.clone()]);
    project(rows, columns(plan.schema())).map(Transformed::yes)
}

/// The inputs of a tree of cross joins. A `LATERAL` subquery must stay to the right of what it reads.
#[recursive::recursive]
fn factors(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    let is_lateral = |node: &LogicalPlan| matches!(node, LogicalPlan::Subquery(_));
    match plan {
        LogicalPlan::Join(node)
            if node.join_type == JoinType::Inner
                && node.on.is_empty()
                && node.filter.is_none()
                && !any_node(&node.right, is_lateral) =>
        {
            [factors(&node.left), factors(&node.right)].concat()
        }
        other => vec![other],
    }
}

pub fn is_catalog_table(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::TableScan(scan) if scan.table_name.schema() == Some("pg_catalog"))
}

/// Whether the condition reads both inputs, and nothing else.
fn links(condition: &Expr, left: &LogicalPlan, right: &LogicalPlan) -> bool {
    let (of_left, others): (Vec<&Column>, Vec<_>) =
        condition.column_refs().into_iter().partition(|it| left.schema().has_column(it));
    !of_left.is_empty()
        && !others.is_empty()
        && others.iter().all(|it| right.schema().has_column(it))
}
