//! The order of a recursion's rows, in a query that runs in one process.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use arrow::array::Int64Array;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarUDF, SortExpr, Volatility, create_udf,
};
use pivotwell_dialect::is_round_number;

/// Drops a sort or a window's order by the number of the round, if the rows already come so. Either
/// would wait for all rounds of an endless recursion.
pub fn without_idle_sort(node: LogicalPlan) -> Transformed<LogicalPlan> {
    match node {
        LogicalPlan::Sort(sort)
            if sort.expr.first().is_some_and(|key| comes_in_order(&sort.input, &key.expr)) =>
        {
            Transformed::yes(Arc::unwrap_or_clone(sort.input))
        }
        LogicalPlan::Window(mut window) => {
            for order in window.window_expr.iter_mut().filter_map(order_of) {
                if order.first().is_some_and(|key| comes_in_order(&window.input, &key.expr)) {
                    order.clear();
                }
            }
            Transformed::yes(LogicalPlan::Window(window))
        }
        other => Transformed::no(other),
    }
}

/// The order of a window call that has no partitions.
fn order_of(call: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    match call {
        Expr::Alias(alias) => order_of(&mut alias.expr),
        Expr::WindowFunction(call) if call.params.partition_by.is_empty() => {
            Some(&mut call.params.order_by)
        }
        _ => None,
    }
}

/// Whether `key` is the number of the round, and no operator has moved the rows since.
fn comes_in_order(plan: &LogicalPlan, key: &Expr) -> bool {
    let (mut plan, mut key) = (plan, key.clone());
    while !is_round_number(&key) {
        let at = key.try_as_col().and_then(|it| plan.schema().maybe_index_of_column(it));
        (plan, key) = match (plan, at) {
            (LogicalPlan::Projection(select), Some(at)) => {
                (&*select.input, select.expr[at].clone().unalias())
            }
            (LogicalPlan::SubqueryAlias(alias), Some(at)) => {
                (&*alias.input, Column::from(alias.input.schema().qualified_field(at)).into())
            }
            (LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Unnest(_), _) => {
                (plan.inputs()[0], key)
            }
            (LogicalPlan::Window(window), _) if window.window_expr.iter().all(keeps_order) => {
                (&*window.input, key)
            }
            // A join collects its left side, and streams its right.
            (LogicalPlan::Join(join), _) if join.join_type == JoinType::Inner => {
                (&*join.right, key)
            }
            _ => return false,
        };
    }
    true
}

fn keeps_order(call: &Expr) -> bool {
    order_of(&mut call.clone()).is_some_and(|order| order.is_empty())
}

/// Numbers the rows in the place of their rounds, which gives the same order and leaves no ties.
pub fn with_rows_counted(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Projection(mut select) = node else { return Ok(Transformed::no(node)) };
    for item in &mut select.expr {
        if let Expr::Alias(named) = item
            && is_round_number(&named.expr)
            && let Expr::ScalarFunction(call) = &mut *named.expr
        {
            call.func = counter(call.args[0].get_type(select.input.schema())?);
        }
    }
    Ok(Transformed::yes(LogicalPlan::Projection(select)))
}

/// Its argument only tells how many rows there are.
fn counter(argument: DataType) -> Arc<ScalarUDF> {
    let counted = AtomicI64::new(0);
    let count = move |args: &[ColumnarValue]| {
        let rows = ColumnarValue::values_to_arrays(args)?[0].len() as i64;
        let first = counted.fetch_add(rows, Relaxed);
        Ok(ColumnarValue::Array(Arc::new(Int64Array::from_iter_values(first..first + rows))))
    };
    let (returns, volatility) = (DataType::Int64, Volatility::Volatile);
    Arc::new(create_udf("row_position", vec![argument], returns, volatility, Arc::new(count)))
}
