//! Chooses the scans of a hiding view that are *audited*.
//!
//! A scan can refuse a value in a file, and the reader's conditions choose the rows that it decodes. So
//! before the query starts, an audit looks for such values under the view's own conditions alone. If it finds
//! one, every query of that column fails. If not, no choice of rows can fail, and the scan may skip any.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableSource};
use pivotwell_visit::TreeNode;

use crate::effects::can_ever_fail;

/// A state whose tables can refuse values carries this as an extension. Given a scan of such a table and
/// the view's own filters, it returns a source that has the scan audited.
#[derive(Clone, Copy)]
pub struct Auditor(pub fn(&TableScan, Vec<Expr>) -> Option<Source>);

type Source = Arc<dyn TableSource>;

impl Auditor {
    pub(super) fn has_use_for(self, node: &LogicalPlan) -> bool {
        matches!(node, LogicalPlan::TableScan(scan) if (self.0)(scan, vec![]).is_some())
    }

    /// `finish` optimizes the view alone, which shows what filters its scans get from it.
    pub(super) fn mark_scans(
        self,
        view: LogicalPlan,
        finish: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        // Each scan now has a source of its own, by which it is found again.
        let view = self.with_filters(view, |_| vec![])?;
        let mut alone = vec![];
        finish(view.clone())?.apply(|node| {
            if let LogicalPlan::TableScan(scan) = node {
                alone.push(scan.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        self.with_filters(view, |scan| {
            let copies = alone.iter().filter(|it| Arc::ptr_eq(&it.source, &scan.source));
            let is_always_applied = |filter: &&Expr| {
                !can_ever_fail(filter, &scan.projected_schema)
                    && copies.clone().all(|copy| copy.filters.contains(filter))
            };
            let filters = copies.clone().take(1).flat_map(|first| &first.filters);
            filters.filter(is_always_applied).cloned().collect()
        })
    }

    fn with_filters(
        self,
        view: LogicalPlan,
        filters: impl Fn(&TableScan) -> Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let marked = view.transform_up(|mut node| {
            if let LogicalPlan::TableScan(scan) = &mut node
                && let Some(source) = (self.0)(scan, filters(scan))
            {
                scan.source = source;
                return Ok(Transformed::yes(node));
            }
            Ok(Transformed::no(node))
        });
        Ok(marked?.data)
    }
}
