//! What SQL means in Pivotwell: DataFusion's dialect, with PostgreSQL's meaning where the two
//! differ on a result.
//!
//! ```text
//! text --parse--> statement --plan--> plan with placeholders --optimize--> plan to lower
//! ```
//!
//! `docs/dialect.md` lists the differences from both.

mod error;
mod names;
mod optimize;
mod parse;
mod session;

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement;
use pivotwell_protocol::Result;

pub use error::to_error;
pub use names::column_names;
pub use optimize::optimize;
pub use parse::parse;
pub use session::{CATALOG, SCHEMA, session_state};

/// Resolves the names in a statement. The plan may hold placeholders.
pub async fn plan(state: &SessionState, statement: Statement) -> Result<LogicalPlan> {
    state.statement_to_plan(statement).await.map_err(to_error)
}
