//! The column names that a client sees.

use datafusion::logical_expr::LogicalPlan;

/// PostgreSQL's names for the result of a plan from [`crate::plan`]. They may repeat.
pub fn column_names(plan: &LogicalPlan) -> Vec<String> {
    plan.schema().fields().iter().map(|field| field.name().clone()).collect()
}
