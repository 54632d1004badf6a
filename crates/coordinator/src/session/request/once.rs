//! For a query that runs on the coordinator: computes first what the dialect has marked as computed
//! once. DataFusion would compute each copy for itself, and again in each round of a recursion.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    EmptyRelation, FetchType, LogicalPlan, LogicalPlanBuilder, SubqueryAlias,
};
use futures::TryStreamExt;
use pivotwell_dialect::computed_once;
use pivotwell_executor::compile::run_locally;
use pivotwell_visit::{PlanWalks, TreeNode};

/// `plan`, with a table in the place of each marked query.
pub(super) async fn with_marked_computed(
    mut plan: LogicalPlan,
    state: &SessionState,
) -> Result<LogicalPlan> {
    while let Some(SubqueryAlias { input, alias, .. }) = innermost_marked(&plan)? {
        let batches = run_locally(Arc::unwrap_or_clone(input), state.clone()).await?;
        let (schema, rows) = (batches.schema(), batches.try_collect().await?);
        let table = provider_as_source(Arc::new(MemTable::try_new(schema, vec![rows])?));
        let scan = LogicalPlanBuilder::scan(alias.clone(), table, None)?.build()?;
        let mut replace = |node| match node {
            LogicalPlan::SubqueryAlias(copy) if copy.alias == alias => {
                Ok(Transformed::yes(scan.clone()))
            }
            other => Ok(Transformed::no(other)),
        };
        plan = plan.transform_down_with_subqueries_dyn(&mut replace)?.data;
    }
    Ok(plan)
}

/// DataFusion computes a first batch even under `LIMIT 0`, and would call `set_config` for it.
pub(super) fn without_unwanted(plan: LogicalPlan) -> Result<LogicalPlan> {
    let pruned = plan.transform_down(|node| match &node {
        LogicalPlan::Limit(limit)
            if let FetchType::Literal(Some(0)) = limit.get_fetch_type()? =>
        {
            let none = EmptyRelation { produce_one_row: false, schema: node.schema().clone() };
            Ok(Transformed::yes(LogicalPlan::EmptyRelation(none)))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(pruned?.data)
}

/// Parents are visited first, so the last one has none inside it.
fn innermost_marked(plan: &LogicalPlan) -> Result<Option<SubqueryAlias>> {
    let mut last = None;
    plan.apply_with_subqueries_dyn(&mut |node| {
        if let (LogicalPlan::SubqueryAlias(marked), Some(_)) = (node, computed_once(node)) {
            last = Some(marked.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(last)
}
