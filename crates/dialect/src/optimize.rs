//! From a plan as written to one that can be lowered.

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use pivotwell_protocol::Result;

use crate::to_error;

/// Rewrites a plan whose parameters are bound, and pins `now()` in it.
pub fn optimize(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut state = state.clone();
    state.mark_start_execution();
    state.optimize(&plan).map_err(to_error)
}
