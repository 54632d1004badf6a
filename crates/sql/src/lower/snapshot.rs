//! Tables that have no files. Each is read once, before the query starts, and travels in its
//! program, so that every attempt sees the same rows.

use std::collections::HashMap;

use arrow::compute::concat_batches;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result};
use datafusion::datasource::{TableProvider, source_as_provider};
use datafusion::execution::SessionState;
use datafusion::functions_table::generate_series::{GenerateSeriesTable, GenericSeriesState};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::physical_plan::execute_stream;
use futures::TryStreamExt;
use pivotwell_dialect::raise;
use pivotwell_protocol::{Bytes, Error, SqlState};
use pivotwell_runtime::batch::batch_of;
use pivotwell_visit::TreeNode;

use super::address;
use crate::tables::PinnedTable;
use pivotwell_executor::generator::Generated;
use pivotwell_executor::program::Table;

/// Every worker of the query holds a copy.
const SNAPSHOT_LIMIT: Bytes = Bytes::mib(32);

/// By the address of the scan.
pub(super) type Snapshots = HashMap<usize, Snapshot>;

/// What a scan yields, after its projection and its filters.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub table: Table,
    pub rows: u64,
}

pub(super) async fn take_all(plan: &LogicalPlan, state: &SessionState) -> Result<Snapshots> {
    let mut scans = Vec::new();
    plan.apply(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            let provider = source_as_provider(&scan.source)?;
            if !provider.is::<PinnedTable>() && !provider.is::<CteWorkTable>() {
                scans.push((scan, provider));
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut snapshots = Snapshots::new();
    for (scan, provider) in scans {
        let snapshot = match series(provider.as_ref()).or_else(|| generated(scan, &*provider)) {
            Some(series) => series,
            None => read(scan, provider.as_ref(), state).await?,
        };
        snapshots.insert(address(scan), snapshot);
    }
    Ok(snapshots)
}

/// A series of integers needs no reading, however long it is.
fn series(provider: &dyn TableProvider) -> Option<Snapshot> {
    let generator = provider.downcast_ref::<GenerateSeriesTable>()?.as_generator(1).ok()?;
    let generator = generator.read();
    let series = generator.as_any().downcast_ref::<GenericSeriesState<i64>>()?;
    let (start, step) = (*series.start(), *series.step());
    let span = (i128::from(*series.end()) - i128::from(start)) * i128::from(step.signum());
    let span = span - i128::from(!series.include_end());
    let rows = if span < 0 { 0 } else { span.checked_div(i128::from(step).abs())? + 1 };
    Some(Snapshot { table: Table::Series { start, step }, rows: rows.try_into().ok()? })
}

fn generated(scan: &TableScan, provider: &dyn TableProvider) -> Option<Snapshot> {
    let generated = provider.downcast_ref::<Generated>()?.with_fields(super::scan::projected(scan));
    Some(Snapshot { rows: generated.row_count(), table: Table::Generated(generated) })
}

async fn read(
    scan: &TableScan,
    provider: &dyn TableProvider,
    state: &SessionState,
) -> Result<Snapshot> {
    let filters = unnormalize_cols(scan.filters.iter().cloned());
    let plan = provider.scan(state, scan.projection.as_ref(), &filters, scan.fetch).await?;
    let mut stream = execute_stream(plan, state.task_ctx())?;
    let (mut batches, mut rows, mut size) = (Vec::new(), 0, Bytes(0));
    while scan.fetch.is_none_or(|enough| rows < enough)
        && let Some(batch) = stream.try_next().await?
    {
        rows += batch.num_rows();
        for column in batch.columns() {
            size += Bytes(column.to_data().get_slice_memory_size()? as u64);
        }
        if size > SNAPSHOT_LIMIT {
            return Err(too_large(scan));
        }
        batches.push(batch);
    }
    let batch = concat_batches(&stream.schema(), &batches)?;
    // Some providers ignore the projection.
    let wanted = scan.projected_schema.fields();
    let columns = match &scan.projection {
        Some(positions) if batch.num_columns() != wanted.len() => batch.project(positions)?,
        _ => batch,
    };
    let (schema, arrays, _) = columns.into_parts();
    let batch = batch_of(schema, arrays, rows)?;
    Ok(Snapshot { table: Table::Batch(batch), rows: rows as u64 })
}

fn too_large(scan: &TableScan) -> DataFusionError {
    let message = format!("{} yields more than {SNAPSHOT_LIMIT}", scan.table_name);
    let error = Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Read fewer of its rows or columns. A series of integers may have any length.");
    raise(error)
}
