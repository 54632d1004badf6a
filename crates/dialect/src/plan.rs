//! From a statement to its plan as written.

use std::future::poll_fn;
use std::pin::pin;

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, SetExpr, TableFactor};
use pivotwell_protocol::{Error, Result, SqlState};

use crate::algebra::take;
use crate::limits::with_deep_stack;
use crate::parse::standard_part;
use crate::syntax::{SeriesColumn, all_of, name_with_queries, rewrite};
use crate::to_error;
use crate::with::reconcile_with_queries;

/// Resolves the names in a statement. The plan may hold placeholders.
///
/// Its types are provisional until it is optimized, and its columns are called what
/// [`crate::column_names`] says.
pub async fn plan(state: &SessionState, mut statement: Statement) -> Result<LogicalPlan> {
    let mut planning = pin!(async {
        let readings = standard_part(&mut statement).map(|it| SeriesColumn::readings(it));
        let mut error = Error::internal("a statement has no reading");
        for &reading in readings.unwrap_or(&[SeriesColumn::Alias]) {
            let is_last_resort = reading == SeriesColumn::Value;
            if is_last_resort && error.state != SqlState::UNDEFINED_COLUMN {
                break;
            }
            match attempt(state, statement.clone(), reading).await {
                Err(_) if is_last_resort => {}
                Err(own) => error = own,
                planned => return planned,
            }
        }
        Err(error)
    });
    poll_fn(|context| with_deep_stack(|| planning.as_mut().poll(context))).await
}

/// DataFusion's planner offers only items of `FROM` to [`crate::bind`], so a query is handed to it as
/// `SELECT FROM (query)`.
async fn attempt(
    state: &SessionState,
    mut statement: Statement,
    series: SeriesColumn,
) -> Result<LogicalPlan> {
    rewrite(&mut statement, series)?;
    let with = name_with_queries(&mut statement)?;
    let Some(ast::Statement::Query(query)) = standard_part(&mut statement) else {
        return state.statement_to_plan(statement).await.map_err(to_error);
    };
    let (subquery, alias, sample) = (query.clone(), None, None);
    *query = all_of(TableFactor::Derived { lateral: false, subquery, alias, sample })?;
    if let SetExpr::Select(select) = query.body.as_mut() {
        select.projection.clear();
    }
    match state.statement_to_plan(statement).await.map_err(to_error)? {
        LogicalPlan::Projection(none) => {
            reconcile_with_queries(take(none.input), &with).map_err(to_error)
        }
        _ => Err(Error::unsupported("this statement around a query")),
    }
}
