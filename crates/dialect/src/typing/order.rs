//! The order of a sorted subquery, for the calls that read its rows and name no order of their own.
//!
//! SQL leaves that open, but PostgreSQL's users count on it. Rows have no order here once they leave a
//! sort, so its keys are carried up as columns, and become the call's own.

use std::sync::Arc;

use datafusion::common::{Column, Result};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, SortExpr, SubqueryAlias, WindowFrameUnits,
};

use super::has_order;
use crate::algebra::{columns, extend, map_exprs, map_inputs, named, project, refresh, take};
use crate::names::numbered;
use crate::with::computed_once;

/// An aggregate or a window whose input is typed. That input can gain columns.
pub fn imply(node: LogicalPlan) -> Result<LogicalPlan> {
    if !node.expressions().into_iter().any(|call| open_order(&mut call.unalias()).is_some()) {
        return Ok(node);
    }
    let (input, keys) = with_keys(node.inputs()[0].clone(), true)?;
    if keys.is_empty() {
        return Ok(node);
    }
    map_exprs(map_inputs(node, |_| Ok(input.clone()))?, |mut call| {
        open_order(&mut call).into_iter().for_each(|order| *order = keys.clone());
        Ok(call)
    })
}

/// PostgreSQL sorts the values that it collects with `DISTINCT`. The aggregate is typed.
pub fn sort_distinct(node: LogicalPlan) -> Result<LogicalPlan> {
    let input = node.inputs()[0].schema().clone();
    map_exprs(node, |mut expr| {
        if let Expr::AggregateFunction(call) = &mut expr
            && collects(call.func.name())
            && call.params.distinct
            && call.params.order_by.is_empty()
            && let Some(value) = call.params.args.first()
            && value.any_column_refs()
            && !value.is_volatile()
            && has_order(&value.get_type(&input)?)
        {
            call.params.order_by = vec![value.clone().sort(true, false)];
        }
        Ok(expr)
    })
}

fn collects(function: &str) -> bool {
    matches!(function, "array_agg" | "string_agg")
}

/// The empty order of a call whose result depends on the order of its rows.
fn open_order(call: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    let picks = |name: &str| matches!(name, "first_value" | "last_value" | "nth_value");
    let order = match call {
        Expr::AggregateFunction(call) => {
            let reads_rows =
                call.params.args.iter().any(|it| it.any_column_refs() && !it.is_volatile());
            let name = call.func.name();
            let sees_order = (collects(name) || picks(name)) && reads_rows && !call.params.distinct;
            sees_order.then_some(&mut call.params.order_by)
        }
        Expr::WindowFunction(call) => {
            let (name, frame) = (call.fun.name(), &call.params.window_frame);
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            let sees_order = match name {
                "row_number" | "ntile" | "lag" | "lead" => true,
                "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
                _ => collects(name) || picks(name) || !is_whole,
            };
            (sees_order && frame.units == WindowFrameUnits::Rows)
                .then_some(&mut call.params.order_by)
        }
        _ => None,
    };
    order.filter(|keys| keys.is_empty())
}

/// The plan, and the columns that its rows are sorted by. Unless it `may_grow`, those are only the
/// leading keys that it shows already.
#[recursive::recursive]
fn with_keys(plan: LogicalPlan, may_grow: bool) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    // The copies of such a query must stay equal.
    let may_grow = may_grow && computed_once(&plan).is_none();
    match plan {
        LogicalPlan::Sort(mut sort) => {
            let (mut added, width) = (vec![], sort.input.schema().fields().len());
            for key in sort.expr.iter_mut().filter(|it| may_grow && it.expr.try_as_col().is_none())
            {
                let name = key_name(width + added.len());
                added.push(named(std::mem::replace(&mut key.expr, name.clone().into()), &name));
            }
            sort.input = Arc::new(extend(take(sort.input), added)?);
            let keys = sort.expr.iter().take_while(|it| it.expr.try_as_col().is_some());
            let keys = keys.cloned().collect();
            Ok((LogicalPlan::Sort(sort), keys))
        }
        LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Window(_) => {
            let (input, keys) = with_keys(plan.inputs()[0].clone(), may_grow)?;
            Ok((refresh(map_inputs(plan, |_| Ok(input.clone()))?)?, keys))
        }
        LogicalPlan::Subquery(mut lateral) => {
            let (input, keys) = with_keys(take(lateral.subquery), may_grow)?;
            lateral.subquery = Arc::new(input);
            Ok((LogicalPlan::Subquery(lateral), keys))
        }
        LogicalPlan::SubqueryAlias(alias) => {
            let (input, keys) = with_keys(take(alias.input), may_grow)?;
            let own = columns(input.schema());
            let plan =
                LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), alias.alias)?);
            let keys = shown(keys, &own, &plan);
            Ok((plan, keys))
        }
        LogicalPlan::Projection(mut select) => {
            let (input, keys) = with_keys(take(select.input), may_grow)?;
            let mut values: Vec<_> = select.expr.iter().cloned().map(Expr::unalias).collect();
            for key in keys.iter().filter(|_| may_grow) {
                if !values.contains(&key.expr) {
                    select.expr.push(named(key.expr.clone(), &key_name(values.len())));
                    values.push(key.expr.clone());
                }
            }
            let plan = project(input, select.expr)?;
            let keys = shown(keys, &values, &plan);
            Ok((plan, keys))
        }
        other => Ok((other, vec![])),
    }
}

fn key_name(position: usize) -> Column {
    Column::from_name(numbered("__order", position))
}

/// The leading keys that are among the `values` of a plan's columns, as those columns.
fn shown(keys: Vec<SortExpr>, values: &[Expr], plan: &LogicalPlan) -> Vec<SortExpr> {
    let own = |key: SortExpr| {
        let at = values.iter().position(|value| *value == key.expr)?;
        Some(key.with_expr(plan.schema().qualified_field(at).into()))
    };
    keys.into_iter().map_while(own).collect()
}
