//! Finds the windows of which a filter keeps only the first few rows of each partition.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator};
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{ColumnId, ExprId, SortKey, TopN, Value, Window};

use super::definitions::as_column;
use pivotwell_executor::program::Program;

/// A longer list would cost more than it saves.
const MOST_PLACES: u64 = 10_000;

/// Adds a top-N filter to the window at the top of `relation`, if `conjunct` is a limit on its ranks.
pub(super) fn note(conjunct: &Expr, mut relation: &mut Relation, program: &Program) -> Option<()> {
    let (mut column, places) = limit(conjunct).filter(|it| (1..=MOST_PLACES).contains(&it.1))?;
    loop {
        relation = match relation {
            Relation::Filter { input, .. } => input,
            Relation::Project { input, columns } => {
                column = match columns.iter().find(|own| own.0 == column)?.1 {
                    Value::Column(source) => source,
                    Value::Expr(expr) => count(program.expr(expr).ok()?)?,
                    Value::Null | Value::Number(_) => return None,
                };
                input
            }
            Relation::Window { window, .. } => {
                window.top_n = Some(top_n(window, column, places, program)?);
                return Some(());
            }
            _ => return None,
        };
    }
}

/// The column that a comparison bounds from above, and the most that it may be.
fn limit(conjunct: &Expr) -> Option<(ColumnId, u64)> {
    let Expr::BinaryExpr(pair) = conjunct else { return None };
    let (column, op, bound) = match pair.right.as_literal() {
        Some(bound) => (&pair.left, pair.op, bound),
        None => (&pair.right, pair.op.swap()?, pair.left.as_literal()?),
    };
    let bound = match bound {
        ScalarValue::Int64(Some(bound)) => u64::try_from(*bound).ok()?,
        ScalarValue::UInt64(Some(bound)) => *bound,
        _ => return None,
    };
    match op {
        Operator::Eq | Operator::LtEq => Some((count(column)?, bound)),
        Operator::Lt => Some((count(column)?, bound.checked_sub(1)?)),
        _ => None,
    }
}

/// A column, perhaps as a `bigint`.
fn count(expr: &Expr) -> Option<ColumnId> {
    match expr {
        Expr::Cast(cast) if cast.field.data_type() == &DataType::Int64 => count(&cast.expr),
        _ => as_column(expr),
    }
}

/// Rows may go only if no call's result depends on later rows.
fn top_n(window: &Window, limited: ColumnId, places: u64, program: &Program) -> Option<TopN> {
    let among = |names: &[&str], call: ExprId| match program.expr(call) {
        Ok(Expr::WindowFunction(call)) if names.contains(&call.fun.name()) => Some(call),
        _ => None,
    };
    if window.calls.iter().any(|it| among(&["row_number", "rank", "dense_rank"], it.1).is_none()) {
        return None;
    }
    let call = among(&["row_number", "rank"], window.calls.iter().find(|it| it.0 == limited)?.1)?;
    let order = call.params.order_by.iter().map(|key| {
        let (descending, nulls_first) = (!key.asc, key.nulls_first);
        Some(SortKey { column: as_column(&key.expr)?, descending, nulls_first })
    });
    let order = order.collect::<Option<Vec<_>>>().filter(|order| !order.is_empty())?;
    Some(TopN { partition: window.partition.clone(), order, places })
}
