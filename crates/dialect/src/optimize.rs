//! From a plan as written to one that can be lowered. Each pass runs once.

use std::collections::HashSet;

use datafusion::common::Column;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use pivotwell_protocol::Result;
use pivotwell_visit::PlanWalks;

use crate::barrier::isolation::isolate_views;
use crate::barrier::{conceal, hidden_view};
use crate::limits::{check_plan, with_deep_stack};
use crate::local_time::{times_of, zone_of};
use crate::simplify::Simplifier;
use crate::{collecting, grouping, guards, picking, pushdown, subquery, to_error, typing};

/// Rewrites a plan whose parameters are bound, and pins `now()` in it.
///
/// The result has no subquery, `DISTINCT` or null-aware join. Its joins are in the written order,
/// with their keys extracted and every predicate pushed down. Unused columns are left in.
pub fn optimize(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    optimize_for_client(state, plan, false)
}

/// The same. With `shows_zeros`, each `numeric` of the outermost select list keeps its own trailing zeros.
pub fn optimize_for_client(
    state: &SessionState,
    plan: LogicalPlan,
    shows_zeros: bool,
) -> Result<LogicalPlan> {
    let mut hidden = vec![];
    let _ = plan.apply_with_subqueries_dyn(&mut |node| {
        if hidden_view(node).is_none() {
            return Ok(TreeNodeRecursion::Continue);
        }
        hidden.push(node.clone());
        Ok(TreeNodeRecursion::Jump)
    });
    // An error is the reader's own only if no hidden view has one by itself.
    run_passes(state, plan, shows_zeros).map_err(|error| {
        let of_view = hidden.into_iter().find_map(|view| run_passes(state, view, false).err());
        of_view.map_or(error, |error| conceal(error, None))
    })
}

/// The first pass alone.
pub(crate) fn typed(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    let simplifier =
        Simplifier::new(state.config_options().clone(), zone_of(state), times_of(state));
    with_deep_stack(|| typing::resolve(plan, &simplifier, false)).map_err(to_error)
}

/// The types that the places of a plan's placeholders call for.
pub fn parameter_types(state: &SessionState, plan: LogicalPlan) -> typing::ParameterTypes {
    let simplifier =
        Simplifier::new(state.config_options().clone(), zone_of(state), times_of(state));
    with_deep_stack(|| typing::of_parameters(plan, &simplifier))
}

fn run_passes(state: &SessionState, plan: LogicalPlan, shows_zeros: bool) -> Result<LogicalPlan> {
    let simplifier =
        Simplifier::new(state.config_options().clone(), zone_of(state), times_of(state));
    let finish = |plan, fallible_columns: &HashSet<Column>| {
        pushdown::push_down(plan, &simplifier, fallible_columns)
            .and_then(picking::pick_in_aggregates)
            .and_then(collecting::sort_afterwards)
            .and_then(grouping::improve)
            .and_then(guards::guard_filtered)
            .and_then(grouping::replace_stock_calls)
            .and_then(crate::series::in_parts)
    };
    let plan = with_deep_stack(|| {
        typing::resolve(plan, &simplifier, shows_zeros)
            .and_then(typing::keep_order)
            .and_then(crate::catalog_joins::connect)
            .and_then(guards::guard_subqueries)
            .and_then(subquery::unnest)
            .and_then(|plan| check_plan(&plan).map(|()| plan))
            .and_then(|plan| simplifier.plan(plan))
            .and_then(|plan| isolate_views(plan, state, &|view| finish(view, &HashSet::new())))
            .and_then(|(plan, fallible_columns)| finish(plan, &fallible_columns))
    });
    plan.map_err(to_error)
}
