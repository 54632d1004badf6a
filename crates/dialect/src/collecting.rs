//! `array_agg` and `string_agg` in an order.
//!
//! DataFusion's keep each value and key as an object of its own, slowly and with more memory than
//! they reserve. So the values are collected in any order, and each group's list is then sorted.

use std::sync::Arc;

use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::r#struct;
use datafusion::functions_nested::expr_fn::{array_compact, array_to_string, cardinality};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, lit, when};

use crate::aggregates::ARRAY_AGG;
use crate::algebra::{columns, map_inputs, named, project};
use crate::functions::{SORT_LIST, SORT_RECORDS, directions};
use crate::typing::has_order;

fn collects(call: &AggregateFunction) -> bool {
    matches!(call.func.name(), "array_agg" | "string_agg")
}

#[recursive::recursive]
pub fn sort_afterwards(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = match map_inputs(plan, sort_afterwards)? {
        LogicalPlan::Aggregate(node) => node,
        other => return Ok(other),
    };
    let (mut calls, mut results) = (node.aggr_expr.clone(), columns(&node.schema));
    let first_call = results.len() - calls.len();
    for (at, call) in calls.iter_mut().enumerate() {
        let list = Column::from_name(format!("__list{at}"));
        if let Expr::AggregateFunction(ordered) = call.clone().unalias()
            && let Some((unordered, sorted)) = split(ordered, &list, node.input.schema())?
        {
            (*call, results[first_call + at]) = (named(unordered, &list), sorted);
        }
    }
    if calls == node.aggr_expr {
        return Ok(LogicalPlan::Aggregate(node));
    }
    let lists = Aggregate::try_new(Arc::clone(&node.input), node.group_expr, calls)?;
    let results = results.into_iter().zip(node.schema.iter()).map(|(result, wanted)| {
        Ok(named(result.cast_to(wanted.1.data_type(), &lists.schema)?, &wanted.into()))
    });
    let results = results.collect::<Result<_>>()?;
    project(LogicalPlan::Aggregate(lists), results)
}

/// A call that collects into `list` in any order, and the result in terms of that.
fn split(
    mut call: AggregateFunction,
    list: &Column,
    input: &DFSchema,
) -> Result<Option<(Expr, Expr)>> {
    let is_ordered = !call.params.order_by.is_empty() && call.params.null_treatment.is_none();
    let [value, separator @ ..] = &call.params.args.clone()[..] else { return Ok(None) };
    if !(collects(&call) && is_ordered && has_order(&value.get_type(input)?)) {
        return Ok(None);
    }
    let keys = std::mem::take(&mut call.params.order_by);
    let (item, sort) = match &keys[..] {
        [key, ..] if key.expr == *value => (value.clone(), &SORT_LIST),
        _ if call.params.distinct => return Ok(None),
        _ => {
            let fields = keys.iter().map(|key| &key.expr).chain([value]);
            (r#struct(fields.cloned().collect()), &SORT_RECORDS)
        }
    };
    let mut sorted =
        sort.call(vec![list.clone().into(), lit(ScalarValue::Utf8View(Some(directions(&keys))))]);
    if let [separator] = separator {
        let Some(constant) = separator.as_literal() else { return Ok(None) };
        let separator = lit(constant.try_as_str().flatten().unwrap_or_default());
        let has_text = cardinality(array_compact(sorted.clone())).gt(lit(0_u64));
        sorted = when(has_text, array_to_string(sorted, separator)).end()?;
    }
    (call.func, call.params.args) = (ARRAY_AGG.clone(), vec![item]);
    Ok(Some((Expr::AggregateFunction(call), sorted)))
}
