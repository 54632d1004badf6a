//! `array_agg` and `string_agg` in an order.
//!
//! DataFusion's keep each value and key as an object of its own, slowly and with more memory than
//! they reserve. So the values are collected in any order, and each group's list is then sorted.
//! If the keys are not the values, the aggregate does that itself, and no row holds the keys.

use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::r#struct;
use datafusion::functions_nested::expr_fn::{array_compact, array_to_string, cardinality};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, lit, when};

use crate::aggregates::{ARRAY_AGG, IN_ORDER};
use crate::algebra::{columns, map_inputs, named, project};
use crate::functions::{SORT_LIST, directions};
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
    let mut sorts = Vec::new();
    for (at, call) in calls.iter_mut().enumerate() {
        let list = Column::from_name(format!("__list{at}"));
        if let Expr::AggregateFunction(ordered) = call.clone().unalias()
            && let Some([unordered, sorted, result]) = split(ordered, &list, node.input.schema())?
        {
            (*call, results[first_call + at]) = (named(unordered, &list), result);
            sorts.push((first_call + at, named(sorted, &list)));
        }
    }
    if calls == node.aggr_expr {
        return Ok(LogicalPlan::Aggregate(node));
    }
    let lists = Aggregate::try_new(node.input, node.group_expr, calls)?;
    // The lists are sorted in a step that cannot fail, so none is ever passed on in the order of its rows.
    let mut sorted = columns(&lists.schema);
    sorts.into_iter().for_each(|(at, sort)| sorted[at] = sort);
    let lists = project(LogicalPlan::Aggregate(lists), sorted)?;
    let results = results.into_iter().zip(node.schema.iter()).map(|(result, wanted)| {
        Ok(named(result.cast_to(wanted.1.data_type(), lists.schema())?, &wanted.into()))
    });
    let results = results.collect::<Result<_>>()?;
    project(lists, results)
}

/// A call that collects into `list` in any order, that list sorted, and the result in terms of the sorted one.
fn split(
    mut call: AggregateFunction,
    list: &Column,
    input: &DFSchema,
) -> Result<Option<[Expr; 3]>> {
    let is_ordered = !call.params.order_by.is_empty() && call.params.null_treatment.is_none();
    let [value, separator @ ..] = &call.params.args.clone()[..] else { return Ok(None) };
    if !(collects(&call) && is_ordered && has_order(&value.get_type(input)?)) {
        return Ok(None);
    }
    let separator = match separator {
        [] => None,
        [Expr::Literal(constant, _)] => {
            Some(lit(constant.try_as_str().flatten().unwrap_or_default()))
        }
        _ => return Ok(None),
    };
    let keys = std::mem::take(&mut call.params.order_by);
    let (list, directions) =
        (Expr::from(list.clone()), lit(ScalarValue::Utf8View(Some(directions(&keys)))));
    if keys[0].expr != *value {
        let record = r#struct(keys.iter().map(|key| &key.expr).chain([value]).cloned().collect());
        call.func = IN_ORDER.clone();
        call.params.args = [record, directions].into_iter().chain(separator).collect();
        return Ok(
            (!call.params.distinct).then(|| [Expr::AggregateFunction(call), list.clone(), list])
        );
    }
    let sorted = SORT_LIST.call(vec![list.clone(), directions]);
    let result = match separator {
        Some(separator) => {
            let has_text = cardinality(array_compact(list.clone())).gt(lit(0_u64));
            when(has_text, array_to_string(list, separator)).end()?
        }
        None => list,
    };
    (call.func, call.params.args) = (ARRAY_AGG.clone(), vec![value.clone()]);
    Ok(Some([Expr::AggregateFunction(call), sorted, result]))
}
