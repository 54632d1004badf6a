//! From a statement to its plan as written.

use std::future::poll_fn;
use std::pin::pin;

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement;
use pivotwell_protocol::{Result, SqlState};

use crate::limits::with_deep_stack;
use crate::syntax::{Naming, rewrite};
use crate::to_error;
use crate::with::WithNames;

/// Resolves the names in a statement. The plan may hold placeholders.
///
/// Its types are provisional until it is optimized, and its columns are called what
/// [`crate::column_names`] says.
pub async fn plan(state: &SessionState, statement: Statement) -> Result<LogicalPlan> {
    let mut planning = pin!(async {
        match attempt(state, statement.clone(), Naming::Plain).await {
            // A name in the select list may clash with a column that only the planner knows of.
            Err(error)
                if [SqlState::AMBIGUOUS_COLUMN, SqlState::SYNTAX_OR_ACCESS_RULE]
                    .contains(&error.state) =>
            {
                attempt(state, statement, Naming::Numbered).await.or(Err(error))
            }
            settled => settled,
        }
    });
    poll_fn(|context| with_deep_stack(|| planning.as_mut().poll(context))).await
}

async fn attempt(
    state: &SessionState,
    mut statement: Statement,
    naming: Naming,
) -> Result<LogicalPlan> {
    rewrite(&mut statement, naming)?;
    let with = WithNames::of(&statement);
    state.statement_to_plan(statement).await.and_then(|plan| with.mark(plan)).map_err(to_error)
}
