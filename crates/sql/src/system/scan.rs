//! The system tables as DataFusion scans them, in the coordinator or in a planning process.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Int64Type, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider, Session, TableProvider};
use datafusion::error::DataFusionError;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{TryStreamExt, stream};
use pivotwell_catalog::QueryFilter;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_dialect::{raise, to_error};
use pivotwell_protocol::{Error, Identity, Result};
use pivotwell_runtime::nul_bytes::without_nul;

use super::{ProfilePart, SYSTEM, SystemTable, filter};
use crate::tables::Tables;
use crate::tables::remote::RemoteTables;

/// The tables that come in pages, in the order of their first column, an id. So do those of
/// the profiles.
const HISTORY: [&str; 4] = ["queries", "adaptations", "query_warnings", "audit"];

#[derive(Clone, derive_more::Debug)]
pub(super) struct Provider {
    pub name: String,
    pub schema: SchemaRef,
    #[debug(skip)]
    pub source: Source,
}

#[derive(Clone)]
pub(super) enum Source {
    Here(Arc<SystemTable>),
    Remote(RemoteTables),
}

#[derive(Clone, Debug)]
struct Scan {
    table: Provider,
    filter: QueryFilter,
    reader: Option<Arc<Identity>>,
}

pub async fn schemas(tables: &Tables) -> Result<Vec<(String, SentSchema)>> {
    let mut schemas = Vec::new();
    for name in tables.schema_named(SYSTEM).map_or(Vec::new(), |it| it.table_names()) {
        let schema = find(tables, &name).await?.schema;
        schemas.push((name, SentSchema(schema)));
    }
    Ok(schemas)
}

pub async fn page(
    tables: &Tables,
    name: &str,
    filter: QueryFilter,
    reader: Arc<Identity>,
) -> Result<Vec<RecordBatch>> {
    match find(tables, name).await?.source {
        Source::Here(table) => table.read(tables.clone(), filter, Some(reader)).await,
        Source::Remote(tables) => tables.system_page(name, filter, Some(&reader)),
    }
}

pub fn remote_schema(
    tables: &RemoteTables,
    schemas: Vec<(String, SentSchema)>,
) -> Result<Arc<dyn SchemaProvider>> {
    let all = MemorySchemaProvider::new();
    for (name, SentSchema(schema)) in schemas {
        let table = Provider { name: name.clone(), schema, source: Source::Remote(tables.clone()) };
        all.register_table(name, Arc::new(table)).map_err(to_error)?;
    }
    Ok(Arc::new(all))
}

async fn find(tables: &Tables, name: &str) -> Result<Provider> {
    let missing = || Error::internal(format!("there is no system table {name}"));
    let found = tables.schema_named(SYSTEM).ok_or_else(missing)?.table(name).await;
    found.map_err(to_error)?.and_then(|it| it.downcast_ref().cloned()).ok_or_else(missing)
}

impl Provider {
    fn is_history(&self) -> bool {
        HISTORY.into_iter().chain(ProfilePart::TABLES.map(|it| it.0)).any(|it| it == self.name)
    }
}

impl Scan {
    async fn page(&self) -> Result<Vec<RecordBatch>> {
        match &self.table.source {
            Source::Here(table) => {
                table.read(table.tables.upgrade()?, self.filter.clone(), self.reader.clone()).await
            }
            Source::Remote(tables) => {
                tables.system_page(&self.table.name, self.filter.clone(), self.reader.as_deref())
            }
        }
    }

    /// The scan of what follows `page`, if anything may.
    fn after(mut self, page: &[RecordBatch]) -> Option<Self> {
        let last = page.last().filter(|_| self.table.is_history())?;
        let id = *last.column(0).as_primitive_opt::<Int64Type>()?.values().last()?;
        self.filter.ids.start = id as u64 + 1;
        Some(self)
    }
}

impl PartitionStream for Scan {
    fn schema(&self) -> &SchemaRef {
        &self.table.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let pages = stream::try_unfold(Some(self.clone()), |scan| async move {
            let Some(scan) = scan else { return Ok::<_, DataFusionError>(None) };
            let page = scan.page().await.map_err(raise)?;
            let rest = scan.after(&page);
            Ok(Some((stream::iter(page.into_iter().map(|rows| Ok(without_nul(rows)?))), rest)))
        });
        Box::pin(RecordBatchStreamAdapter::new(self.table.schema.clone(), pages.try_flatten()))
    }
}

#[async_trait]
impl TableProvider for Provider {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>, DataFusionError> {
        let support = filters.iter().map(|it| match self.is_history() && filter::narrows(it) {
            true => TableProviderFilterPushDown::Inexact,
            false => TableProviderFilterPushDown::Unsupported,
        });
        Ok(support.collect())
    }

    async fn scan(
        &self,
        state: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let (filter, reader) = (filter::narrowest(filters), state.config().get_extension());
        let scan = Arc::new(Scan { table: self.clone(), filter, reader });
        let plan =
            StreamingTableExec::try_new(self.schema(), vec![scan], projection, [], false, None);
        Ok(Arc::new(plan?))
    }
}
