//! `AND` and `OR` whose right operand raises no error on the rows that the left one decides.

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{and_kleene, or_kleene};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr, Literal,
    NotExpr, TryCastExpr,
};
use pivotwell_visit::TreeNode;

use super::{Expr, Kernel, KernelExpr};

/// Below one open row in this many, copying those rows out is cheaper than testing all.
const SELECT_BELOW_ONE_IN: usize = 5;

pub(super) fn guard(expr: &Expr, input: &Schema) -> Option<(Kernel, Vec<Expr>)> {
    let pair = expr.downcast_ref::<BinaryExpr>().filter(|it| it.op().is_logic_operator())?;
    let any = |test: &dyn Fn(&Expr) -> bool| pair.right().exists(|it| Ok(test(it))).unwrap_or(true);
    let is_guard = |part: &Expr| {
        part.downcast_ref::<KernelExpr>()
            .is_some_and(|it| matches!(it.kernel, Kernel::Guard { .. }))
    };
    // A second try inside a second try would double the work at each level.
    let kernel = Kernel::Guard { op: *pair.op(), tries_all_rows: !any(&is_guard) };
    any(&|part| can_fail(part, input))
        .then(|| (kernel, vec![pair.left().clone(), pair.right().clone()]))
}

/// Whether `expr` is sure to raise no error, whatever its rows.
pub fn never_fails(expr: &Expr, input: &Schema) -> bool {
    expr.exists(|part| Ok(can_fail(part, input))).is_ok_and(|can| !can)
}

pub(super) fn can_fail(part: &Expr, input: &Schema) -> bool {
    if let Some(pair) = part.downcast_ref::<BinaryExpr>() {
        return !pair.op().is_logic_operator() && !compares(pair);
    }
    if let Some(cast) = part.downcast_ref::<CastExpr>() {
        // Any other cast between numbers is a call.
        let from = cast.expr().data_type(input).unwrap_or(DataType::Null);
        return !(from.is_numeric() && cast.cast_type().is_numeric()
            || from.is_string() && cast.cast_type().is_string());
    }
    if let Some(like) = part.downcast_ref::<LikeExpr>() {
        return !like.pattern().is::<Literal>();
    }
    let is_harmless = part.is::<Column>()
        || part.is::<Literal>()
        || part.is::<InListExpr>()
        || part.is::<IsNullExpr>()
        || part.is::<IsNotNullExpr>()
        || part.is::<NotExpr>()
        || part.is::<TryCastExpr>()
        || part
            .downcast_ref::<KernelExpr>()
            .is_some_and(|it| matches!(it.kernel, Kernel::Like { .. }));
    !is_harmless
}

fn compares(pair: &BinaryExpr) -> bool {
    use Operator::*;
    matches!(pair.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

/// Most guards are never needed, so `right` is first tried on all rows, which copies none.
pub(super) fn evaluate(
    [left, right]: [&Expr; 2],
    op: Operator,
    tries_all_rows: bool,
    batch: &RecordBatch,
) -> Result<ColumnarValue> {
    let rows = batch.num_rows();
    let booleans = |value: ColumnarValue| match value.into_array(rows)? {
        nulls if nulls.data_type().is_null() => Ok(BooleanArray::new_null(rows)),
        other => match other.as_boolean_opt() {
            Some(booleans) => Ok(booleans.clone()),
            None => internal_err!("an operand of {op} is not boolean"),
        },
    };
    let first = booleans(left.evaluate(batch)?)?;
    let open = if op == Operator::And { first.values().clone() } else { !first.values() };
    let open = first.nulls().map_or_else(|| open.clone(), |known| &open | &!known.inner());
    let count = open.count_set_bits();
    if count == 0 {
        return Ok(ColumnarValue::Array(std::sync::Arc::new(first)));
    }
    let of_all = (tries_all_rows && count < rows && count * SELECT_BELOW_ONE_IN >= rows)
        .then(|| right.evaluate(batch).ok());
    let second = match of_all.flatten() {
        Some(second) => second,
        None => right.evaluate_selection(batch, &BooleanArray::new(open, None))?,
    };
    let combine = if op == Operator::And { and_kleene } else { or_kleene };
    Ok(ColumnarValue::Array(std::sync::Arc::new(combine(&first, &booleans(second)?)?)))
}
