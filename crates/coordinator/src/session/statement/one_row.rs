//! An `INSERT` of one row, which a driver's [batch](crate::session::batch) repeats.

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast::{self, Expr, SetExpr};
use itertools::Itertools;
use pivotwell_visit::{visit_expressions, visit_expressions_mut};
use std::ops::ControlFlow;

use crate::session::parameters;

fn values_of(statement: &mut Parsed) -> Option<&mut ast::Values> {
    let Parsed::Statement(statement) = statement else { return None };
    let ast::Statement::Insert(ast::Insert {
        source: Some(query), on: None, returning: None, ..
    }) = &mut **statement
    else {
        return None;
    };
    let ast::Query { with: None, order_by: None, limit_clause: None, fetch: None, body, .. } =
        &mut **query
    else {
        return None;
    };
    if let SetExpr::Values(values) = &mut **body { Some(values) } else { None }
}

/// Whether the statement inserts exactly one row, which does not depend on the rows before it.
pub(super) fn inserts_one_row(statement: &mut Parsed) -> bool {
    let Some([row]) = values_of(statement).map(|it| &it.rows[..]) else { return false };
    let mut used = Vec::new();
    let mut look = |part: &Expr| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = part {
            used.push(name.clone());
        }
        match part {
            Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => {
                ControlFlow::Break(())
            }
            Expr::Function(call) if matches!(call.args, ast::FunctionArguments::Subquery(_)) => {
                ControlFlow::Break(())
            }
            // The parameter after `ESCAPE` is no expression, and would not be renumbered.
            Expr::Like { .. } | Expr::ILike { .. } | Expr::SimilarTo { .. } => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        }
    };
    let is_plain = row.iter().all(|cell| {
        visit_expressions(cell, &mut look).is_continue() && !pivotwell_dialect::yields_rows(cell)
    });
    is_plain && !used.is_empty() && used.iter().all_unique()
}

/// Gives such a statement so many `rows`, each with `count` parameters of its own.
pub(super) fn repeat_row(statement: &mut Parsed, rows: usize, count: usize) {
    let Some(values) = values_of(statement) else { return };
    for before in (1..rows).map(|row| row * count) {
        let mut row = values.rows[0].clone();
        for cell in row.iter_mut() {
            let _ = visit_expressions_mut(cell, |part| {
                if let Expr::Value(ast::ValueWithSpan {
                    value: ast::Value::Placeholder(name), ..
                }) = part
                    && let Some(own) = parameters::index(name)
                {
                    *name = format!("${}", before + own + 1);
                }
                ControlFlow::<()>::Continue(())
            });
        }
        values.rows.push(row);
    }
}
