//! Lists the files of every table that a plan scans, all tables at once.

use std::collections::HashMap;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use itertools::Itertools;
use pivotwell_dialect::split_sample;
use pivotwell_visit::TreeNode;

use super::address;
use super::audit::AuditScans;
use crate::tables::{PinnedTable, Selection};

/// By the address of the scan.
pub(super) type Listings = HashMap<usize, Selection>;

pub(super) async fn take_all(plan: &LogicalPlan, audits: &AuditScans) -> Result<Listings> {
    let mut scans = Vec::new();
    plan.apply(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            for scan in [scan].into_iter().chain(audits.get(&address(scan)).map(AsRef::as_ref)) {
                scans.push((scan, source_as_provider(&scan.source)?));
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut by_table: HashMap<&str, (&PinnedTable, Vec<_>)> = HashMap::new();
    for (scan, provider) in &scans {
        if let Some(table) = provider.downcast_ref::<PinnedTable>() {
            by_table.entry(table.name()).or_insert((table, Vec::new())).1.push(*scan);
        }
    }
    let (tables, scans): (Vec<_>, Vec<Vec<&TableScan>>) = by_table.into_values().unzip();
    let unsampled = |scan: &&TableScan| Ok(split_sample(&scan.filters)?.1);
    let filters = scans.iter().map(|scans| scans.iter().map(unsampled).collect());
    let filters = filters.collect::<Result<Vec<Vec<_>>>>()?;
    let filters = filters.iter().map(|scans| scans.iter().map(Vec::as_slice).collect_vec());
    let filters = filters.collect_vec();
    let wanted = tables.into_iter().zip(filters.iter().map(Vec::as_slice)).collect_vec();
    let listed = PinnedTable::select_all(&wanted).await.map_err(pivotwell_dialect::raise)?;
    Ok(scans.iter().flatten().map(|&scan| address(scan)).zip(listed.concat()).collect())
}
