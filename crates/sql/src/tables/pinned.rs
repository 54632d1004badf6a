//! A table of files, stored or external, as one query sees it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, internal_err, not_impl_err};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::try_join_all;
use pivotwell_catalog::{Layout, Statistics, Table};
use pivotwell_dialect::barrier::Auditor;
use pivotwell_formats::scan::{PARTITION, Rules};
use pivotwell_planner::query::TableSnapshot;
use pivotwell_protocol::Format;

use super::listing::{self, Columns, Lister, Selection};
use super::refusals::Refusals;
use super::remote::RemoteFiles;
use super::schema::DECLARED;
use super::snapshot::Snapshot;
use super::stored::columns_by_id;
use pivotwell_executor::program;

pub(super) const AUDITOR: Auditor = Auditor(|scan, filters| {
    let provider = source_as_provider(&scan.source).ok()?;
    let pinned @ PinnedTable { table, .. } = provider.downcast_ref()?;
    let refusals = |field| Refusals::of(&table.definition, field, Expr::default());
    let mut fields = table.definition.schema.fields().iter();
    fields.find(|&field| !matches!(refusals(field), Refusals::None))?;
    Some(provider_as_source(Arc::new(PinnedTable {
        audit_filters: Some(filters),
        ..pinned.clone()
    })))
});

/// It is lowered to a scan on the workers, and never executed by DataFusion. Nor is DataFusion told
/// its statistics, so they cannot become an answer.
#[derive(Clone, Debug)]
pub struct PinnedTable {
    table: Arc<Table>,
    files: Arc<Files>,
    audit_filters: Option<Vec<Expr>>,
    /// The name of the column of positions, if it has one.
    positions: Option<&'static str>,
    /// Of a stored table. Without it, the files must have its columns under their present names.
    layout: Option<Arc<Layout>>,
}

#[derive(Debug)]
enum Files {
    Known(Selection),
    Remote(RemoteFiles),
    InFolder(Lister),
    InSnapshot(Snapshot, Lister),
}

impl PinnedTable {
    pub fn new(table: Arc<Table>, files: TableSnapshot) -> Self {
        Self::of(table, Files::Known(Selection::stored(files)))
    }

    /// The `layout` is of the same version as `table`, and none of the `files` is of a later one.
    pub(super) fn stored(table: Arc<Table>, files: TableSnapshot, layout: Layout) -> Self {
        let files = files.with_fields(layout.fields.by_zone_key(&table.definition.schema));
        Self { layout: Some(Arc::new(layout)), ..Self::new(table, files) }
    }

    pub(super) fn layout(&self) -> Option<&Layout> {
        self.layout.as_deref()
    }

    pub(super) fn in_folder(table: Arc<Table>, lister: Lister) -> Self {
        Self::of(table, Files::InFolder(lister))
    }

    pub(super) fn in_snapshot(table: Arc<Table>, snapshot: Snapshot, lister: Lister) -> Self {
        Self::of(table, Files::InSnapshot(snapshot, lister))
    }

    pub(super) fn remote(table: Arc<Table>, files: RemoteFiles) -> Self {
        Self::of(table, Files::Remote(files))
    }

    fn of(table: Arc<Table>, files: Files) -> Self {
        Self { table, files: Arc::new(files), audit_filters: None, positions: None, layout: None }
    }

    /// The same stored table, with one more column under this `name`: each row's position in the query's snapshot.
    pub(super) fn with_positions(&self, name: &'static str) -> Result<Self> {
        if let Files::InFolder(_) | Files::InSnapshot(..) = *self.files {
            return internal_err!("a table is not stored");
        }
        Ok(Self { positions: Some(name), ..self.clone() })
    }

    /// See [`Self::with_positions`].
    pub fn position_column(&self) -> Option<usize> {
        self.positions.map(|_| self.table.definition.schema.fields().len())
    }

    /// Its files, if they were fixed when it was pinned.
    pub(super) fn known_files(&self) -> Option<&Selection> {
        if let Files::Known(all) = &*self.files { Some(all) } else { None }
    }

    /// [`Self::select`], for all of a query's tables at once.
    pub async fn select_all(
        tables: &[(&Self, &[&[Expr]])],
    ) -> pivotwell_protocol::Result<Vec<Vec<Selection>>> {
        let remote = tables.iter().map(|(table, scans)| match &*table.files {
            Files::Remote(files) => Some((files, *scans)),
            _ => None,
        });
        if let Some(remote) = remote.collect::<Option<Vec<_>>>() {
            return RemoteFiles::select_all(&remote);
        }
        let mut selections = Vec::new();
        for (table, scans) in tables {
            selections.push(table.select(scans, Columns::Known));
        }
        try_join_all(selections).await
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.table
    }

    pub fn name(&self) -> &str {
        &self.table.definition.name
    }

    /// What the catalog believes, which may be wrong by any factor.
    pub fn catalog_statistics(&self) -> &Statistics {
        &self.table.statistics
    }

    /// Those of an Iceberg or a Delta table.
    pub(super) fn columns_with_ids(&self) -> pivotwell_protocol::Result<Option<SchemaRef>> {
        let Files::InSnapshot(snapshot, _) = &*self.files else { return Ok(None) };
        snapshot.columns_with_ids().map(Some)
    }

    /// Whether the bounds of its files know each column by its name.
    pub fn binds_by_name(&self) -> bool {
        if let Files::Remote(files) = &*self.files {
            return files.binds_by_name;
        }
        !matches!(*self.files, Files::InSnapshot(..))
    }

    /// If its scan is audited: the filters that the view gives it, whatever the reader asks.
    pub fn audit_filters(&self) -> Option<&[Expr]> {
        self.audit_filters.as_deref()
    }

    /// The files for each of a query's scans, of which `scans` has the filters.
    pub(super) async fn select(
        &self,
        scans: &[&[Expr]],
        columns: Columns,
    ) -> pivotwell_protocol::Result<Vec<Selection>> {
        let selections = match &*self.files {
            Files::Known(all) => Ok(vec![all.clone(); scans.len()]),
            Files::Remote(files) => return Ok(RemoteFiles::select_all(&[(files, scans)])?.concat()),
            Files::InFolder(lister) => lister.select(&self.table, scans, columns).await,
            Files::InSnapshot(snapshot, lister) => {
                let mut selections = Vec::new();
                for filters in scans {
                    selections.push(snapshot.select(filters, lister));
                }
                try_join_all(selections).await
            }
        };
        selections.map_err(|error| listing::of_table(self.name(), error))
    }

    /// What a worker needs to know of it.
    pub fn for_program(&self) -> pivotwell_protocol::Result<program::Table> {
        if let Files::Remote(files) = &*self.files {
            return files.for_program.clone();
        }
        let definition = &self.table.definition;
        let partitions = match &definition.format {
            Format::Csv(csv) => {
                let (schema, csv) = (definition.schema.clone(), csv.clone());
                return Ok(program::Table::Csv { schema, csv });
            }
            Format::Parquet { partitions } => &partitions[..],
            Format::Iceberg(_) | Format::Delta { .. } => &[],
        };
        let schema = match &*self.files {
            Files::InSnapshot(snapshot, _) => snapshot.columns_with_ids()?,
            _ if let Some(layout) = self.layout().filter(|it| it.alterations.version > 0) => {
                columns_by_id(&definition.schema, layout)
            }
            _ if !definition.declared && partitions.is_empty() => Arc::clone(&definition.schema),
            _ => {
                let fields = definition.schema.fields().iter().map(|field| {
                    let is_partition = partitions.contains(field.name());
                    let notes = [(DECLARED, definition.declared), (PARTITION, is_partition)];
                    let notes = notes.iter().filter(|it| it.1).map(|it| (it.0.into(), "".into()));
                    let mut field = Field::clone(field);
                    field.metadata_mut().extend(notes);
                    field
                });
                Arc::new(Schema::new(fields.collect::<Vec<_>>()))
            }
        };
        Ok(program::Table::Parquet { name: definition.name.clone(), schema })
    }
}

#[async_trait]
impl TableProvider for PinnedTable {
    fn schema(&self) -> SchemaRef {
        let own = Rules::left_out(&self.table.definition.schema);
        let Some(name) = self.positions else {
            return own;
        };
        let positions = Arc::new(Field::new(name, DataType::Int64, true));
        Arc::new(Schema::new_with_metadata(
            [own.fields(), &[positions][..]].concat(),
            own.metadata().clone(),
        ))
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
