//! Lets a `LIMIT` end a recursion that it reads through a window or an outer join.
//!
//! A window and a shuffled join begin only when their input has ended, which a recursion may never do.
//! If their first rows come from the recursion's first rows, the recursion gets a limit of its own.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{
    Expr, FetchType, Limit, LogicalPlan, SkipType, WindowFrameBound, WindowFrameUnits, lit,
};

use crate::algebra::{map_inputs, mentions};
use crate::subquery::{is_outer, is_subquery};
use crate::with::computed_once;

/// The untyped input of `limit`, whose counts are typed.
pub fn input_of(limit: &Limit) -> Result<LogicalPlan> {
    let rows = match (limit.get_skip_type(), limit.get_fetch_type()) {
        (Ok(SkipType::Literal(skip)), Ok(FetchType::Literal(Some(fetch)))) => {
            skip.checked_add(fetch).and_then(|rows| i64::try_from(rows).ok())
        }
        _ => None,
    };
    let input = limit.input.as_ref().clone();
    match rows {
        Some(rows) => with_limit(input, rows, false),
        None => Ok(input),
    }
}

/// A plan with the same first `rows`. If it `is_awaited`, something above would wait for its end.
#[recursive::recursive]
fn with_limit(plan: LogicalPlan, rows: i64, is_awaited: bool) -> Result<LogicalPlan> {
    match plan {
        _ if computed_once(&plan).is_some() => Ok(plan),
        _ if is_awaited && streams_rounds(&plan) => {
            let fetch = Some(Box::new(lit(rows)));
            Ok(LogicalPlan::Limit(Limit { skip: None, fetch, input: plan.into() }))
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            map_inputs(plan, |input| with_limit(input, rows, is_awaited))
        }
        LogicalPlan::Window(ref window) if window.window_expr.iter().all(looks_only_back) => {
            map_inputs(plan, |input| with_limit(input, rows, true))
        }
        LogicalPlan::Join(mut join) => {
            let kept = match join.join_type {
                JoinType::Left => &mut join.left,
                JoinType::Right => &mut join.right,
                _ => return Ok(LogicalPlan::Join(join)),
            };
            *kept = Arc::new(with_limit(kept.as_ref().clone(), rows, true)?);
            Ok(LogicalPlan::Join(join))
        }
        _ => Ok(plan),
    }
}

/// Whether `plan` only filters and projects a recursion.
#[recursive::recursive]
fn streams_rounds(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::RecursiveQuery(_) => true,
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            computed_once(plan).is_none()
                && !mentions(plan, |it| is_subquery(it) || is_outer(it))
                && streams_rounds(plan.inputs()[0])
        }
        _ => false,
    }
}

/// Whether a window call takes its input as that comes, and reads no later row.
fn looks_only_back(call: &Expr) -> bool {
    let Expr::WindowFunction(call) = call.clone().unalias() else { return false };
    let (params, frame) = (&call.params, &call.params.window_frame);
    let is_count = |offset: &Expr| {
        offset.as_literal().is_some_and(|value| value.cast_to(&DataType::UInt64).is_ok())
    };
    params.partition_by.is_empty()
        && params.order_by.is_empty()
        && match call.fun.name() {
            "row_number" | "rank" | "dense_rank" => true,
            "lag" => params.args.get(1).is_none_or(is_count),
            "lead" | "ntile" | "percent_rank" | "cume_dist" => false,
            _ => {
                frame.units == WindowFrameUnits::Rows
                    && !matches!(frame.end_bound, WindowFrameBound::Following(_))
            }
        }
}
