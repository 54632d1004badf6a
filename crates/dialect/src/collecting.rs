//! `array_agg` and `string_agg` in an order.
//!
//! DataFusion's keep each value and key as an object of its own, slowly and with more memory than
//! they reserve. So the values are collected in any order, and each group's list is then sorted.
//! A list of all rows holds each value's rank in place of keys that are text, which may be far larger.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::functions::core::expr_fn::r#struct;
use datafusion::functions_nested::expr_fn::{array_compact, array_to_string, cardinality};
use datafusion::functions_window::rank::rank_udwf;
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, SortExpr, Window, lit, when,
};

use crate::aggregates::{ARRAY_AGG, is_exact_aggregate};
use crate::algebra::{columns, map_inputs, named, project};
use crate::effects::is_fallible;
use crate::functions::{SORT_LIST, SORT_RECORDS, directions};
use crate::typing::has_order;

fn collects(call: &AggregateFunction) -> bool {
    matches!(call.func.name(), "array_agg" | "string_agg")
}

fn ignores_row_order(call: &Expr) -> bool {
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return false };
    collects(&call) && !call.params.order_by.is_empty()
        || matches!(call.func.name(), "count" | "min" | "max")
        || is_exact_aggregate(call.func.name())
}

#[recursive::recursive]
pub fn sort_afterwards(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = match map_inputs(plan, sort_afterwards)? {
        LogicalPlan::Aggregate(node) => node,
        other => return Ok(other),
    };
    let (mut calls, mut results) = (node.aggr_expr.clone(), columns(&node.schema));
    let mut input = Arc::clone(&node.input);
    let may_rank = node.group_expr.is_empty() && node.aggr_expr.iter().all(ignores_row_order);
    let first_call = results.len() - calls.len();
    let mut sorts = Vec::new();
    for (at, call) in calls.iter_mut().enumerate() {
        let list = Column::from_name(format!("__list{at}"));
        if let Expr::AggregateFunction(ordered) = call.clone().unalias()
            && let Some([unordered, sorted, result]) = split(ordered, &list, &mut input, may_rank)?
        {
            (*call, results[first_call + at]) = (named(unordered, &list), result);
            sorts.push((first_call + at, named(sorted, &list)));
        }
    }
    if calls == node.aggr_expr {
        return Ok(LogicalPlan::Aggregate(node));
    }
    let lists = Aggregate::try_new(input, node.group_expr, calls)?;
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
    input: &mut Arc<LogicalPlan>,
    may_rank: bool,
) -> Result<Option<[Expr; 3]>> {
    let is_ordered = !call.params.order_by.is_empty() && call.params.null_treatment.is_none();
    let [value, separator @ ..] = &call.params.args.clone()[..] else { return Ok(None) };
    if !(collects(&call) && is_ordered && has_order(&value.get_type(input.schema())?)) {
        return Ok(None);
    }
    let mut keys = std::mem::take(&mut call.params.order_by);
    let (item, sort) = match &keys[..] {
        [key, ..] if key.expr == *value => (value.clone(), &SORT_LIST),
        _ if call.params.distinct => return Ok(None),
        _ => {
            // A key may fail on the rows that a filter rejects.
            if may_rank
                && call.params.filter.is_none()
                && separator.iter().all(|it| it.as_literal().is_some())
            {
                replace_by_rank(&mut keys, input, &format!("{}_rank", list.name))?;
            }
            let fields = keys.iter().map(|key| &key.expr).chain([value]);
            (r#struct(fields.cloned().collect()), &SORT_RECORDS)
        }
    };
    let sorted =
        sort.call(vec![list.clone().into(), lit(ScalarValue::Utf8View(Some(directions(&keys))))]);
    let mut result = Expr::from(list.clone());
    if let [separator] = separator {
        let Some(constant) = separator.as_literal() else { return Ok(None) };
        let separator = lit(constant.try_as_str().flatten().unwrap_or_default());
        let has_text = cardinality(array_compact(result.clone())).gt(lit(0_u64));
        result = when(has_text, array_to_string(result, separator)).end()?;
    }
    (call.func, call.params.args) = (ARRAY_AGG.clone(), vec![item]);
    Ok(Some([Expr::AggregateFunction(call), sorted, result]))
}

/// Only if some are text, and a window orders all as a list does. Equal keys have equal ranks, so ties
/// are broken as before.
fn replace_by_rank(
    keys: &mut Vec<SortExpr>,
    input: &mut Arc<LogicalPlan>,
    name: &str,
) -> Result<()> {
    let types = keys.iter().map(|key| key.expr.get_type(input.schema()));
    let types = types.collect::<Result<Vec<_>>>()?;
    let is_plain = |it: &DataType| {
        it.is_string()
            || it.is_integer()
            || matches!(it, DataType::Date32 | DataType::Timestamp(..))
    };
    // The window would raise a key's error even if nothing read the list.
    let can_fail = keys.iter().any(|key| is_fallible(&key.expr, input.schema()));
    if !can_fail && types.iter().any(DataType::is_string) && types.iter().all(is_plain) {
        let mut rank = WindowFunction::new(rank_udwf(), vec![]);
        let by_rank = vec![Expr::from(Column::from_name(name)).sort(true, false)];
        rank.params.order_by = std::mem::replace(keys, by_rank);
        let ranked = Window::try_new(vec![Expr::from(rank).alias(name)], input.clone())?;
        *input = Arc::new(LogicalPlan::Window(ranked));
    }
    Ok(())
}
