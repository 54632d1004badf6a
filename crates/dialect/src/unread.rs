//! Empties the lists and texts that nothing reads, in a plan that the coordinator runs as it is.
//!
//! An `unnest` repeats every column for each item, so a list beside its own items takes the square of its
//! size. Lowering drops such columns from the plans that workers run.

use std::collections::HashSet;

use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

use crate::algebra::{any_node, map_inputs, named, project, refresh, take};
use crate::functions::item_type;

/// The errors of `plan` are deferred already, so it reads each value whose error it needs.
pub fn without_unread_lists(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_node(&plan, |it| matches!(it, LogicalPlan::Unnest(_))) {
        return Ok(plan);
    }
    all_read(plan)
}

fn all_read(plan: LogicalPlan) -> Result<LogicalPlan> {
    let read = plan.schema().columns().into_iter().collect();
    emptied(plan, read)
}

/// Every column keeps its place and its type.
#[recursive::recursive]
fn emptied(plan: LogicalPlan, mut read: HashSet<Column>) -> Result<LogicalPlan> {
    let outputs = plan.schema().columns();
    let resolved = |exprs: &[Expr], input: &LogicalPlan| -> HashSet<Column> {
        let (schema, named) = (input.schema(), exprs.iter().flat_map(Expr::column_refs));
        let places = named.filter_map(|it| schema.maybe_index_of_column(it));
        places.map(|at| schema.qualified_field(at).into()).collect()
    };
    match &plan {
        LogicalPlan::Projection(select) => {
            let mut items = select.expr.clone();
            for ((item, name), field) in items.iter_mut().zip(&outputs).zip(select.schema.fields())
            {
                let own = field.data_type();
                if !read.contains(name) && (own.is_string() || item_type(own).is_some()) {
                    *item = named(lit(ScalarValue::try_from(own)?), name);
                }
            }
            let read = resolved(&items, &select.input);
            return project(emptied(take(select.input.clone()), read)?, items);
        }
        LogicalPlan::SubqueryAlias(alias) => {
            let below = alias.input.schema().columns().into_iter().zip(&outputs);
            read = below.filter(|it| read.contains(it.1)).map(|it| it.0).collect();
        }
        LogicalPlan::Unnest(_)
        | LogicalPlan::Aggregate(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_) => {}
        _ => return map_inputs(plan, all_read),
    }
    let exprs = plan.expressions();
    refresh(map_inputs(plan, |input| {
        let own = read.iter().cloned().chain(resolved(&exprs, &input)).collect();
        emptied(input, own)
    })?)
}
