//! Makes the [audit](pivotwell_dialect::barrier::Auditor) of a scan below a view that hides rows.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, Result, internal_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableScanBuilder, lit};
use itertools::Itertools;
use pivotwell_planner::query::{Audit, AuditedColumn, Relation};
use pivotwell_protocol::ColumnId;
use pivotwell_visit::TreeNode;

use super::{Lowering, address};
use crate::tables::{PinnedTable, Refusals};
use pivotwell_executor::program;

/// By the address of each audited scan: that of its audit, whose last filter only chooses the files.
pub(super) type AuditScans = HashMap<usize, Arc<TableScan>>;

pub(super) fn scans_of(plan: &LogicalPlan) -> Result<AuditScans> {
    let mut audits = AuditScans::new();
    plan.apply(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(table) = source_as_provider(&scan.source)?.downcast_ref::<PinnedTable>()
            && let Some(of_view) = table.audit_filters()
        {
            // It must meet every row that the scan can.
            let mut filters = pivotwell_dialect::split_sample(&scan.filters)?.1;
            filters.retain(|it| of_view.contains(it));
            filters.push(any_suspect(table).unwrap_or(lit(true)));
            let (name, source) = (scan.table_name.clone(), scan.source.clone());
            let audit = TableScanBuilder::new(name, source).with_filters(filters).build()?;
            audits.insert(address(scan), Arc::new(audit));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(audits)
}

/// A condition that every row with a refused value meets.
fn any_suspect(table: &PinnedTable) -> Option<Expr> {
    let (definition, mut all) = (&table.table().definition, vec![]);
    for field in definition.schema.fields() {
        match Refusals::of(definition, field, Column::new_unqualified(field.name()).into()) {
            Refusals::None => {}
            Refusals::Among(suspects) => all.extend(suspects),
            Refusals::Anywhere => return None,
        }
    }
    all.into_iter().tree_reduce(Expr::or)
}

impl Lowering {
    /// Adds the audit of a scan with these `read` fields, if it has one.
    pub(super) fn audit(
        &mut self,
        scan: &TableScan,
        pinned: &PinnedTable,
        read: &[(usize, ColumnId)],
    ) -> Result<()> {
        let Some(own) = self.audit_scans.get(&address(scan)).cloned() else { return Ok(()) };
        let own = self.pinned(&own, pinned)?;
        let Relation::Scan { table, fields, mut filters, .. } = own.relation else {
            return internal_err!("an audit is no scan");
        };
        filters.pop();
        let (definition, mut columns) = (&pinned.table().definition, vec![]);
        for &(position, read_as) in read {
            let value = program::column(own.columns[position]);
            let field = definition.schema.field(position);
            let suspects = match Refusals::of(definition, field, value.clone()) {
                Refusals::None => continue,
                Refusals::Among(suspects) => Some(self.definitions.scan_filters(suspects)?.0),
                Refusals::Anywhere => None,
            };
            let never = self.definitions.predicate(value.is_null().is_null())?;
            columns.push(AuditedColumn { read_as, never, suspects });
        }
        self.audits.push(Audit { table, fields, filters, columns });
        Ok(())
    }
}
