//! A table of Parquet files, as one query sees it.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use pivotwell_catalog::{Statistics, Table};
use pivotwell_planner::query::ListedFile;

/// It is lowered to a scan on the workers, and never executed by DataFusion. Nor is DataFusion told
/// its statistics, so they cannot become an answer.
#[derive(Debug)]
pub struct ExternalTable {
    table: Arc<Table>,
    files: Vec<ListedFile>,
}

impl ExternalTable {
    pub fn new(table: Arc<Table>, files: Vec<ListedFile>) -> Self {
        Self { table, files }
    }

    pub fn name(&self) -> &str {
        &self.table.definition.name
    }

    /// What the catalog believes, which may be wrong by any factor.
    pub fn catalog_statistics(&self) -> &Statistics {
        &self.table.statistics
    }

    /// The files, pinned for the whole query.
    pub fn files(&self) -> &[ListedFile] {
        &self.files
    }
}

#[async_trait]
impl TableProvider for ExternalTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.table.definition.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Exact; filters.len()])
    }

    async fn scan(
        &self,
        _state: &dyn Session,
        _projection: Option<&Vec<usize>>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        not_impl_err!("table \"{}\" can be read only by workers", self.name())
    }
}
