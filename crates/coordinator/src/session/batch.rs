//! Runs a driver's batch, which repeats one `INSERT … VALUES (…)` with other parameters, as one write.

use std::ops::ControlFlow;

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast::{self, Expr, SetExpr};
use itertools::Itertools;
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::{visit_expressions, visit_expressions_mut};

use super::{Parameter, Session, Statement, parameters};

/// Of one write. Each is planned as a constant, so this bounds the time and memory of planning.
pub const MOST_BATCHED_PARAMETERS: usize = 16_000;

/// The statement of a batch that failed. Those before it have run.
pub struct BatchError {
    pub position: usize,
    pub error: Error,
}

impl Session {
    /// Runs a statement that [can be batched](Statement::can_be_batched) once for each of the `rows`, and
    /// leaves the commit to [`Self::conclude`].
    pub async fn execute_batch(
        &mut self,
        statement: &Statement,
        rows: &[Vec<Parameter>],
    ) -> Result<(), BatchError> {
        self.activity.note_statement(&statement.text);
        let (mut position, mut most) =
            (0, MOST_BATCHED_PARAMETERS.div_ceil(statement.parameter_count()));
        while position < rows.len() {
            let some = &rows[position..rows.len().min(position + most)];
            let mut together = statement.clone();
            together.batched_rows = Some(some.len());
            let own = some.iter().flat_map(|row| row.iter().take(statement.parameter_count()));
            let running = Box::pin(self.run_and_commit(&together, own.cloned().collect(), false));
            match running.await {
                Ok(_) => position += some.len(),
                // A write that fails changes nothing, so halving finds the first row that is at fault.
                Err(error) if some.len() > 1 && may_be_of_one_row(&error) => most = some.len() / 2,
                Err(error) => {
                    self.fail().await;
                    return Err(BatchError { position, error: statement.locate(error) });
                }
            }
        }
        self.note_state();
        Ok(())
    }
}

/// By the class of its SQLSTATE: a value, a constraint, a type, or the size of the statement.
fn may_be_of_one_row(error: &Error) -> bool {
    ["0A", "22", "23", "42", "54"].iter().any(|class| error.state.as_str().starts_with(class))
}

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
