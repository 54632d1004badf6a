//! From a statement to its plan as written.

use std::future::poll_fn;
use std::pin::pin;

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement;
use pivotwell_protocol::Result;

use crate::limits::with_deep_stack;
use crate::syntax::{Naming, name_with_queries, reads_table_as_struct, rename_tables, rewrite};
use crate::to_error;
use crate::with::reconcile_with_queries;

/// Resolves the names in a statement. The plan may hold placeholders.
///
/// Its types are provisional until it is optimized, and its columns are called what
/// [`crate::column_names`] says.
pub async fn plan(state: &SessionState, statement: Statement) -> Result<LogicalPlan> {
    let mut planning = pin!(async {
        let plain = attempt(state, statement.clone(), Naming::Plain).await;
        let mut renamed = statement.clone();
        let is_misread = match &plain {
            Ok(plan) => reads_table_as_struct(plan, &mut renamed),
            // A name may clash with a column that only the planner knows of.
            Err(_) => match attempt(state, statement, Naming::Numbered).await {
                Ok(plan) if !reads_table_as_struct(&plan, &mut renamed) => return Ok(plan),
                _ => true,
            },
        };
        if !is_misread {
            return plain;
        }
        rename_tables(&mut renamed);
        attempt(state, renamed, Naming::Numbered).await.or(plain)
    });
    poll_fn(|context| with_deep_stack(|| planning.as_mut().poll(context))).await
}

async fn attempt(
    state: &SessionState,
    mut statement: Statement,
    naming: Naming,
) -> Result<LogicalPlan> {
    rewrite(&mut statement, naming)?;
    let with = name_with_queries(&mut statement)?;
    let plan = state.statement_to_plan(statement).await;
    plan.and_then(|plan| reconcile_with_queries(plan, &with)).map_err(to_error)
}
