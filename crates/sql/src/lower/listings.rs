//! Lists the files of every table that a plan scans, all tables at once.

use std::collections::HashMap;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use futures::future::try_join_all;
use itertools::Itertools;

use super::address;
use crate::tables::{PinnedTable, Selection};

/// By the address of the scan.
pub(super) type Listings = HashMap<usize, Selection>;

pub(super) async fn take_all(plan: &LogicalPlan) -> Result<Listings> {
    let mut scans = Vec::new();
    plan.apply(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            scans.push((scan, source_as_provider(&scan.source)?));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut by_table: HashMap<&str, (&PinnedTable, Vec<_>)> = HashMap::new();
    for (scan, provider) in &scans {
        if let Some(table) = provider.downcast_ref::<PinnedTable>() {
            by_table.entry(table.name()).or_insert((table, Vec::new())).1.push(*scan);
        }
    }
    let mut listings = Vec::new();
    for (table, scans) in by_table.into_values() {
        listings.push(async move {
            let filters = scans.iter().map(|scan| &scan.filters[..]).collect_vec();
            let selections = table.select(&filters).await?;
            Ok(scans.into_iter().map(address).zip(selections).collect_vec())
        });
    }
    let listed: pivotwell_protocol::Result<_> = try_join_all(listings).await;
    Ok(listed.map_err(pivotwell_dialect::raise)?.into_iter().flatten().collect())
}
