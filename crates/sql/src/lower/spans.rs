//! What a filter says about the values of one column, so that row groups can be left out unread.

use arrow::datatypes::DataType;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use pivotwell_protocol::{ColumnId, Span};
use pivotwell_runtime::zones::ordinal;

use pivotwell_executor::program::Program;

use super::definitions::as_column;

/// `filter` is true only where this column has a value in this span.
pub(super) fn confined(filter: &Expr, program: &Program) -> Option<(ColumnId, Span)> {
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            either([left, right].map(|branch| confined(branch, program)))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => compared(left, *op, right, program)
            .or_else(|| compared(right, op.swap()?, left, program)),
        Expr::InList(InList { expr, list, negated: false }) => {
            either(list.iter().map(|item| compared(expr, Operator::Eq, item, program)))
        }
        _ => None,
    }
}

fn compared(
    column: &Expr,
    comparison: Operator,
    constant: &Expr,
    program: &Program,
) -> Option<(ColumnId, Span)> {
    let (column, constant) = (as_column(column)?, constant.as_literal()?);
    let alike = |a: &DataType, b: &DataType| a == b || a.is_string() && b.is_string();
    let at = ordinal(constant)?;
    let span = match comparison {
        Operator::Eq => Span { least: at, most: at },
        Operator::Lt | Operator::LtEq => Span { most: at, ..Span::ALL },
        Operator::Gt | Operator::GtEq => Span { least: at, ..Span::ALL },
        _ => return None,
    };
    alike(program.data_type(column).ok()?, &constant.data_type()).then_some((column, span))
}

fn either(
    branches: impl IntoIterator<Item = Option<(ColumnId, Span)>>,
) -> Option<(ColumnId, Span)> {
    let mut branches = branches.into_iter();
    let first = branches.next()??;
    branches.try_fold(first, |(column, span), branch| {
        branch.filter(|it| it.0 == column).map(|it| (column, span.and(it.1)))
    })
}
