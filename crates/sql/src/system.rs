//! The schema `system`: what the cluster is doing and has done, as tables.
//!
//! A scan takes its rows a page at a time, from the catalog and from the running cluster. It
//! shows the [`Identity`] in the statement's configuration only what they may see, and fails without one.

mod filter;
mod lake;
mod profiles;
mod rights;
mod rows;
mod scan;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider};
use futures::StreamExt;
use pivotwell_catalog::{Catalog, Coordinator, PUBLIC, QueryFilter, Table, TableDefinition};
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::profile::Breakdown;
use pivotwell_protocol::{Bytes, Error, Identity, Mount, QueryId, Result, Totals};

use self::profiles::ProfilePart;
use self::scan::{Provider, Source};
pub(crate) use self::scan::{page, remote_schema, schemas};
use crate::tables::{FileCounts, Tables};

pub const SYSTEM: &str = "system";

/// How many queries are read from the history at a time.
const QUERIES_A_BATCH: usize = 1024;
const TABLES_LISTED_AT_ONCE: usize = 16;

/// What only the running coordinator knows.
pub trait Live: Send + Sync + 'static {
    fn workers(&self) -> Vec<WorkerRow>;

    /// Those that hold their lease.
    fn coordinators(&self) -> Vec<Coordinator>;

    /// The totals so far of a query that has not ended.
    fn totals(&self, query: QueryId) -> Option<Totals>;

    /// The first `limit` queries among `ids` that have a profile.
    fn profiled(&self, ids: Range<u64>, limit: usize) -> Result<Vec<QueryId>>;

    fn breakdown(&self, query: QueryId) -> Result<Option<Breakdown>>;

    /// Of a query that has not ended, whoever may see it.
    fn forecast(&self, query: QueryId) -> Option<Forecast>;

    /// Why a query that has not ended is not computing.
    fn waiting_for(&self, query: QueryId) -> Option<String>;
}

/// A row of `system.workers`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WorkerRow {
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    pub state: WorkerState,
    pub state_since: chrono::DateTime<chrono::Utc>,
    pub slots: u32,
    pub memory_budget: Bytes,
    pub memory_peak: Bytes,
    pub memory_resident: Bytes,
    pub running_tasks: u32,
    /// The peers that it does not reach directly.
    pub broken_links: u32,
    pub disk: Mount,
    /// The copies that the catalog lists on that disk.
    pub stored_files: u64,
    pub stored_bytes: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Display)]
#[display(rename_all = "lowercase")]
pub enum WorkerState {
    /// What is on its disk has yet to be compared with the catalog.
    #[default]
    Joining,
    Active,
    /// It has been asked to stop, and finishes what needs it.
    Draining,
    Silent,
    /// Many of its peers reach it only through the coordinator, so it is given no tasks. Or the
    /// coordinator cannot call it, so its copies do not count.
    #[display("cut off")]
    CutOff,
    /// It has lately kept many readers waiting, so it is given no tasks for a while.
    Slow,
    /// Its copies are moving to other workers.
    Retiring,
    Retired,
    #[display("ahead of the catalog")]
    Ahead,
    /// It lives, and cannot say what is on its disk. Its copies do not count.
    #[display("disk failed")]
    DiskFailed,
    /// It went without draining, and has not come back.
    Lost,
}

impl WorkerState {
    pub const ALL: [Self; 11] = [
        Self::Joining,
        Self::Active,
        Self::Draining,
        Self::Silent,
        Self::CutOff,
        Self::Slow,
        Self::Retiring,
        Self::Retired,
        Self::Ahead,
        Self::DiskFailed,
        Self::Lost,
    ];

    /// What ails a worker in this state, if anything does.
    pub fn trouble(self) -> Option<&'static str> {
        Some(match self {
            Self::Silent => "it is connected, but its heartbeats have stopped",
            Self::CutOff => "many other workers cannot reach it",
            Self::Slow => "it has kept many readers of its rows waiting",
            Self::Ahead => "its disk knows a commit that the catalog lacks",
            Self::DiskFailed => "it cannot list its disk",
            Self::Lost => "its connection ended or stayed silent, and it had not drained",
            Self::Joining | Self::Active | Self::Draining | Self::Retiring | Self::Retired => {
                return None;
            }
        })
    }
}

/// Makes the schema `system` visible to every statement.
pub fn register(tables: &Tables, live: Arc<dyn Live>) -> Result<()> {
    let schema = MemorySchemaProvider::new();
    let mut kinds = vec![
        ("queries", Kind::Queries, rows::queries(&[], &*live, None)?),
        ("adaptations", Kind::Adaptations, rows::adaptations(&[])?),
        ("query_warnings", Kind::Warnings, rows::warnings(&[])?),
        ("workers", Kind::Workers, rows::workers(&[], false)?),
        ("coordinators", Kind::Coordinators, rows::coordinators(&[])?),
        ("users", Kind::Users, rows::users(&[])?),
        ("grants", Kind::Grants, rights::grant_rows(&[])?),
        ("policies", Kind::Policies, rights::policy_rows(&[])?),
        ("audit", Kind::Audit, rights::audit_rows(&[])?),
        ("user_settings", Kind::UserSettings, rows::user_settings(&[])?),
        ("catalogs", Kind::Catalogs, lake::catalog_rows(&[])?),
        ("loaded_files", Kind::LoadedFiles, lake::loaded_file_rows(&[])?),
        ("tables", Kind::Tables, rows::tables(&[])?),
        ("table_statistics", Kind::TableStatistics, rows::table_statistics(&[])?),
    ];
    for (name, part) in ProfilePart::TABLES {
        kinds.push((name, Kind::Profile(part), part.rows(&[])?));
    }
    for (name, kind, no_rows) in kinds {
        let (tables, live) = (tables.downgrade(), Arc::clone(&live));
        let source = Source::Here(Arc::new(SystemTable { kind, tables, live }));
        let table = Provider { name: name.into(), schema: no_rows.schema(), source };
        schema.register_table(name.to_owned(), Arc::new(table)).map_err(Error::internal)?;
    }
    tables.register_schema(SYSTEM, Arc::new(schema));
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Queries,
    Adaptations,
    Warnings,
    Profile(ProfilePart),
    Workers,
    Coordinators,
    Users,
    Grants,
    Policies,
    Audit,
    UserSettings,
    Catalogs,
    LoadedFiles,
    Tables,
    TableStatistics,
}

struct SystemTable {
    kind: Kind,
    /// Weak, since the tables hold this schema.
    tables: crate::tables::WeakTables,
    live: Arc<dyn Live>,
}

impl SystemTable {
    /// Of the history, only the first page that passes `filter`. `tables` may be a transaction's.
    async fn read(
        &self,
        tables: Tables,
        filter: QueryFilter,
        reader: Option<Arc<Identity>>,
    ) -> Result<Vec<RecordBatch>> {
        let (catalog, live) = (tables.catalog().clone(), Arc::clone(&self.live));
        let reader = || reader.ok_or_else(|| Error::internal("a system table has no reader"));
        let narrowed = |reader: Arc<Identity>| QueryFilter {
            user: (!reader.admin).then(|| (&*reader).into()),
            ..filter.clone()
        };
        let reading = match self.kind {
            Kind::Workers => return Ok(vec![rows::workers(&live.workers(), reader()?.admin)?]),
            Kind::Coordinators => return Ok(vec![rows::coordinators(&live.coordinators())?]),
            Kind::Tables => return Ok(vec![read_tables(&tables, &*reader()?).await?]),
            Kind::TableStatistics => {
                let reader = reader()?;
                tokio::task::spawn_blocking(move || {
                    let (is_shown, mut health) =
                        (rights::readable_by(&catalog, &reader)?, tables.health()?);
                    health.retain(|(table, _)| is_shown(table));
                    Ok(vec![rows::table_statistics(&health)?])
                })
            }
            Kind::Audit => {
                let reader = reader()?;
                tokio::task::spawn_blocking(move || {
                    Ok(vec![rights::audit(&catalog, filter.ids, &reader)?])
                })
            }
            kind @ (Kind::Catalogs | Kind::LoadedFiles) => {
                let rows = if kind == Kind::Catalogs { lake::catalogs } else { lake::loaded_files };
                let reader = reader()?;
                tokio::task::spawn_blocking(move || Ok(vec![rows(&catalog, &reader)?]))
            }
            kind @ (Kind::Users | Kind::Grants | Kind::Policies | Kind::UserSettings) => {
                let reader = reader()?;
                tokio::task::spawn_blocking(move || read_users(&catalog, kind, &reader))
            }
            Kind::Queries => {
                let reader = reader()?;
                let filter = narrowed(reader.clone());
                tokio::task::spawn_blocking(move || read_queries(&catalog, &*live, filter, &reader))
            }
            Kind::Profile(part) => {
                let reader = reader()?;
                let filter = narrowed(reader.clone());
                tokio::task::spawn_blocking(move || part.read(&catalog, &*live, filter, &reader))
            }
            Kind::Adaptations => {
                let filter = narrowed(reader()?);
                tokio::task::spawn_blocking(move || {
                    let read = |ids| catalog.adaptations(ids, QUERIES_A_BATCH);
                    read_log(&catalog, filter, read, |it| it.query, rows::adaptations)
                })
            }
            Kind::Warnings => {
                let filter = narrowed(reader()?);
                tokio::task::spawn_blocking(move || {
                    let read = |ids| catalog.warnings(ids, QUERIES_A_BATCH);
                    read_log(&catalog, filter, read, |it| it.0, rows::warnings)
                })
            }
        };
        reading.await.map_err(Error::internal)?
    }
}

fn read_queries(
    catalog: &Catalog,
    live: &dyn Live,
    filter: QueryFilter,
    reader: &Identity,
) -> Result<Vec<RecordBatch>> {
    let mut records = catalog.queries(&filter, QUERIES_A_BATCH)?;
    for record in records.iter_mut().filter(|record| record.finished_at.is_none()) {
        if let Some(totals) = live.totals(record.id) {
            // The recorded version is the one whose adaptations are sure to be readable.
            record.totals = Totals { plan_version: record.totals.plan_version, ..totals };
        }
    }
    Ok(vec![rows::queries(&records, live, Some(reader))?])
}

/// The first page that the reader may see, of a table that has some records for each query.
fn read_log<T>(
    catalog: &Catalog,
    filter: QueryFilter,
    read: impl Fn(std::ops::Range<u64>) -> Result<Vec<T>>,
    query_of: fn(&T) -> QueryId,
    rows: fn(&[T]) -> Result<RecordBatch>,
) -> Result<Vec<RecordBatch>> {
    let mut ids = filter.ids;
    loop {
        let mut records = read(ids.clone())?;
        let Some(last) = records.last() else { return Ok(Vec::new()) };
        let read = ids.start..query_of(last).0 + 1;
        ids.start = read.end;
        if let Some(user) = filter.user.clone() {
            let own = QueryFilter { ids: read, user: Some(user), ..Default::default() };
            let mut own = catalog.queries(&own, u32::MAX as usize)?;
            own.retain(|query| !query.concealed);
            records.retain(|it| own.binary_search_by_key(&query_of(it), |it| it.id).is_ok());
        }
        if !records.is_empty() {
            return Ok(vec![rows(&records)?]);
        }
    }
}

fn read_users(catalog: &Catalog, kind: Kind, reader: &Identity) -> Result<Vec<RecordBatch>> {
    let users = catalog.users()?;
    let is_shown = |name: &str| name == PUBLIC || reader.may_see_user(name);
    Ok(vec![match kind {
        Kind::Users => rows::users(&Vec::from_iter(users.all().filter(|it| is_shown(&it.name))))?,
        Kind::UserSettings => {
            let settings = users.settings().into_iter().filter(|it| it.0.is_none_or(is_shown));
            rows::user_settings(&Vec::from_iter(settings))?
        }
        Kind::Policies => rights::policies(catalog, reader)?,
        _ => rights::grants(catalog, reader)?,
    }])
}

/// The name of the row for the files that are short of copies, and whose tables do not exist.
const NO_TABLE: &str = "(kept files)";

/// A table that cannot be listed is shown all the same, with no count of files.
async fn read_tables(tables: &Tables, reader: &Identity) -> Result<RecordBatch> {
    let (is_shown, all) =
        (rights::readable_by(tables.catalog(), reader)?, tables.catalog().tables().into_iter());
    let counting = all.filter(|it| is_shown(it)).map(|table| async move {
        let files = tables.count_files(Arc::clone(&table)).await.ok().flatten();
        (table, files)
    });
    let counting = futures::stream::iter(counting.collect::<Vec<_>>());
    let mut counted = counting.buffered(TABLES_LISTED_AT_ONCE).collect::<Vec<_>>().await;
    let mut short = tables.under_replicated().await?;
    for (table, counts) in &mut counted {
        if let Some(short) = short.remove(&table.definition.name) {
            counts.get_or_insert_default().under_replicated = short;
        }
    }
    if !short.is_empty() && reader.admin {
        let counts = FileCounts { under_replicated: short.values().sum(), ..FileCounts::default() };
        let definition = TableDefinition::stored(NO_TABLE.into(), Arc::new(Schema::empty()));
        let kept = Table::new(0, definition, Default::default());
        counted.push((Arc::new(kept), Some(counts)));
    }
    rows::tables(&counted)
}
