//! Finds what a `sum` or an `avg` adds up, so that a join which repeats it can be told.

use arrow::datatypes::Schema;
use datafusion::logical_expr::{Expr, Operator};
use itertools::Itertools;
use pivotwell_protocol::ColumnId;

use super::definitions::columns_of;

/// The columns of each term of a resolved `call`. A product is one term, so a rate in it is no term of its own.
pub(super) fn of_call(call: &Expr, input: &Schema) -> Vec<Vec<ColumnId>> {
    let Expr::AggregateFunction(call) = call else { return Vec::new() };
    let ([argument], false) = (&call.params.args[..], call.params.distinct) else {
        return Vec::new();
    };
    let splits_sums = match call.func.name() {
        // The difference of two times is one quantity, wherever each comes from.
        "sum" | "sum_bigint" | "sum_real" => {
            !input.fields().iter().any(|it| it.data_type().is_temporal())
        }
        "avg" | "avg_numeric" => false,
        _ => return Vec::new(),
    };
    let (mut open, mut terms) = (vec![argument], Vec::new());
    while let Some(expr) = open.pop() {
        match expr {
            Expr::Cast(cast) => open.push(&cast.expr),
            Expr::Negative(value) => open.push(value),
            Expr::BinaryExpr(it)
                if splits_sums && matches!(it.op, Operator::Plus | Operator::Minus) =>
            {
                open.extend([&*it.left, &*it.right])
            }
            Expr::Case(case) => {
                open.extend(case.when_then_expr.iter().map(|it| &*it.1));
                open.extend(case.else_expr.as_deref());
            }
            _ => terms.push(columns_of(expr)),
        }
    }
    terms.into_iter().filter(|it| !it.is_empty()).unique().collect()
}
