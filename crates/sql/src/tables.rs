//! The cluster's tables, as SQL sees them.
//!
//! Each statement gets a [`SessionState`] of its own, in which every table that it names stays
//! pinned. Its files are listed when the plan is lowered. A table that cannot be listed fails the
//! statement: it is never taken for a smaller one.

mod access;
mod alteration;
mod checks;
mod clustering;
mod constraints;
mod create;
mod creation;
mod csv;
mod databricks;
mod ddl;
mod defaults;
mod deletion_vector;
mod delta;
mod export;
mod footer;
mod gathering;
mod growth;
mod health;
mod hive;
mod iceberg;
mod insertion;
mod keys;
mod listing;
mod listing_room;
mod load;
mod managed;
mod modification;
mod options;
mod past;
mod pinned;
mod refusals;
pub mod remote;
mod reserve;
mod schema;
mod search;
mod snapshot;
mod stored;
#[cfg(test)]
pub(crate) mod testing;
#[cfg(test)]
mod tests;
mod walk;

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};

use arrow::datatypes::SchemaRef;
use datafusion::catalog::SchemaProvider;
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use futures::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use pivotwell_catalog::{Catalog, Scope, Table};
pub use pivotwell_catalog::{ColumnStatistics, Statistics};
pub use pivotwell_executor::cast::cast;
pub use pivotwell_executor::print::print;
use pivotwell_formats::storage::Tails;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio_util::sync::CancellationToken;

use access::Places;
pub use alteration::{Alteration, key_name};
pub use checks::checked_columns;
pub use clustering::with_former_position;
pub use creation::{Creation, Source, take_partitioning};
pub use ddl::{name_of_parts, written_name};
pub use export::{Manner, Outlet, Staging};
pub use iceberg::{CatalogListing, IcebergTarget, IcebergWrite};
pub use insertion::Insertion;
use listing::{Lister, Remembered};
pub use listing::{Pruned, Selection};
pub use load::{ChangedFiles, ChosenFiles, ForcedColumns, UploadedColumns};
pub use modification::{Modification, Modifying, Verb, Verdicts};
pub use options::{Options, extension, switch};
pub use past::{read_retention, same_columns};
pub use pinned::PinnedTable;
pub(crate) use refusals::Refusals;
use search::Search;
use snapshot::Snapshot;
pub use stored::{FileCounts, StoredFiles, file_schema, grown};

/// A handle on the catalog, the paths that SQL may read, and the footers read so far.
#[derive(Clone)]
pub struct Tables(Arc<Shared>);

pub(crate) struct WeakTables(Weak<Shared>);

#[derive(Clone)]
struct Shared {
    catalog: Catalog,
    base: Arc<SessionState>,
    /// For decoding expressions that must call nothing.
    no_functions: Arc<TaskContext>,
    places: Arc<Places>,
    rest_catalogs: Arc<iceberg::RestCatalogs>,
    growth: Arc<growth::Growth>,
    other_schemas: Arc<RwLock<BTreeMap<String, Arc<dyn SchemaProvider>>>>,
    stored: Arc<OnceLock<Arc<dyn StoredFiles>>>,
    notes: Arc<health::Notes>,
    loads: Arc<crate::statistics::Loads>,
    /// By the table's id.
    remembered: Arc<Mutex<HashMap<i64, Arc<Remembered>>>>,
    /// See [`Tables::leave_out`]. Each transaction has its own.
    left_out: Arc<Mutex<Weak<stored::LeftOut>>>,
}

impl Tables {
    /// `base` has the functions, rules and options. Fails if an allowed path cannot be resolved.
    pub fn new(catalog: Catalog, base: SessionState, allow_paths: &[PathBuf]) -> Result<Self> {
        let (base, other_schemas) = (with_generator(base), Arc::default());
        let places = Arc::new(Places::new(allow_paths)?);
        iceberg::reserve_token_file();
        Ok(Self(Arc::new(Shared {
            growth: Arc::new(growth::Growth::new(catalog.clone())),
            catalog,
            base: Arc::new(base),
            no_functions: Arc::default(),
            places,
            rest_catalogs: Arc::default(),
            other_schemas,
            stored: Arc::default(),
            notes: Arc::default(),
            loads: Arc::default(),
            remembered: Arc::default(),
            left_out: Arc::default(),
        })))
    }

    /// The tables as a new transaction sees and changes them.
    pub fn begin(&self, scope: Scope) -> Self {
        let catalog = self.0.catalog.begin(scope);
        let growth = Arc::new(self.0.growth.within(catalog.clone()));
        Self(Arc::new(Shared {
            catalog,
            growth,
            left_out: Arc::default(),
            ..Shared::clone(&self.0)
        }))
    }

    /// A table of the transaction's own may so lose columns that it has gained. The footers that gave
    /// them are then new again.
    pub fn roll_back_to(&self, savepoint: usize) -> Result<()> {
        let (catalog, before) = (&self.0.catalog, self.0.catalog.tables());
        catalog.roll_back_to(savepoint)?;
        for table in before.iter() {
            if catalog
                .table(&table.definition.name)
                .is_some_and(|it| it.definition != table.definition)
            {
                self.0.remembered.lock().remove(&table.id);
            }
        }
        Ok(())
    }

    pub fn catalog(&self) -> &Catalog {
        &self.0.catalog
    }

    pub fn tails(&self) -> Arc<Tails> {
        self.0.places.tails.clone()
    }

    /// Adds a schema beside `public`, such as `system` or `pg_catalog`.
    pub fn register_schema(&self, name: &str, schema: Arc<dyn SchemaProvider>) {
        self.0.other_schemas.write().insert(name.to_owned(), schema);
    }

    /// Names that are no tables are passed over.
    async fn pin_named(&self, names: &[String]) -> Result<Vec<PinnedTable>> {
        let catalog = &self.0.catalog;
        loop {
            let named = names.iter().filter_map(|name| catalog.table(name));
            named.clone().try_for_each(|it| it.definition.check_readable())?;
            let (stored, external): (Vec<_>, Vec<_>) =
                named.partition(|it| it.definition.is_stored());
            let mut pinned =
                try_join_all(external.into_iter().map(|table| self.pin(table))).await?;
            let error = match self.pin_stored(stored.clone()).await {
                Ok(stored) => {
                    pinned.extend(stored);
                    return Ok(pinned);
                }
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => error,
                Err(error) => return Err(error),
            };
            // If a table was dropped, replaced or altered since its name was looked up, all are looked up again.
            catalog.refresh()?;
            let now = |table: &Table| catalog.table(&table.definition.name).map(|it| it.version());
            if stored.iter().all(|table| now(table) == Some(table.version())) {
                return Err(error);
            }
        }
    }

    pub fn schema_named(&self, name: &str) -> Option<Arc<dyn SchemaProvider>> {
        self.0.other_schemas.read().get(name).cloned()
    }

    /// The table as a query that starts now sees it.
    async fn pin(&self, table: Arc<Table>) -> Result<PinnedTable> {
        let lister = self.lister(&table);
        let snapshot = Snapshot::load(&table.definition, &lister).await;
        let snapshot = snapshot.map_err(|it| listing::of_table(&table.definition.name, it))?;
        let Some(snapshot) = snapshot else { return Ok(PinnedTable::in_folder(table, lister)) };
        if matches!(&snapshot, Snapshot::Iceberg(it) if !it.is_of(&table.definition)) {
            // It has another id, so the query's names and rights are resolved again.
            return Box::pin(self.pin(self.successor_of(&table).await?)).await;
        }
        let table = self.with_columns(table, snapshot.columns()).await?;
        Ok(PinnedTable::in_snapshot(table, snapshot, lister))
    }

    /// Follows a change of columns that another system has made.
    async fn with_columns(&self, table: Arc<Table>, schema: SchemaRef) -> Result<Arc<Table>> {
        if table.definition.schema == schema {
            return Ok(table);
        }
        let revised = growth::with_columns(&table, schema.clone());
        let revise = move |now: &Table| growth::with_columns(now, schema.clone());
        self.off_the_runtime(move |shared| match shared.catalog.revise_columns(&table, revise) {
            Err(error) if error.state != SqlState::SERIALIZATION_FAILURE => Err(error),
            _ => Ok(Arc::new(revised)),
        })
        .await
    }

    pub(crate) async fn count_files(&self, table: Arc<Table>) -> Result<Option<FileCounts>> {
        table.definition.check_readable()?;
        if table.definition.is_stored() {
            let tables = self.clone();
            return self.off_the_runtime(move |_| tables.count_stored(&table).map(Some)).await;
        }
        let files = self.count_external_files(table).await?;
        Ok(files.map(|files| FileCounts { files, ..FileCounts::default() }))
    }

    /// A bucket is not listed again for this, since a store charges for every request.
    async fn count_external_files(&self, table: Arc<Table>) -> Result<Option<u64>> {
        let (lister, table) = (self.lister(&table), &table.definition);
        let remembered = *lister.remembered.files.lock();
        if remembered.is_some() && !table.location.starts_with('/') {
            return Ok(remembered);
        }
        if let Some(snapshot) = Snapshot::load(table, &lister).await? {
            return Ok(snapshot.count_files());
        }
        let search = Arc::new(Search::for_scans(table, &[]));
        Ok(Some(lister.find(&table.location, &search).await?.len() as u64))
    }

    fn lister(&self, table: &Table) -> Lister {
        let remembered = self.0.remembered.lock().entry(table.id).or_default().clone();
        self.lister_with(remembered)
    }

    fn lister_with(&self, remembered: Arc<Remembered>) -> Lister {
        let (places, growth) = (self.0.places.clone(), self.0.growth.clone());
        let (rest_catalogs, tallies) = (self.0.rest_catalogs.clone(), Arc::default());
        Lister { places, growth, remembered, tallies, rest_catalogs, chosen: None }
    }

    pub(crate) fn downgrade(&self) -> WeakTables {
        WeakTables(Arc::downgrade(&self.0))
    }

    /// Runs work that waits for a disk.
    async fn off_the_runtime<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Shared) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = Arc::clone(&self.0);
        tokio::task::spawn_blocking(move || work(&shared)).await.map_err(Error::internal)?
    }
}

impl WeakTables {
    pub fn upgrade(&self) -> Result<Tables> {
        let stopping = || Error::new(SqlState::ADMIN_SHUTDOWN, "the coordinator is stopping");
        self.0.upgrade().map(Tables).ok_or_else(stopping)
    }
}

impl std::fmt::Debug for Tables {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Tables").field(&self.0.catalog).finish()
    }
}

fn with_generator(base: SessionState) -> SessionState {
    let mut builder = SessionStateBuilder::new_from_existing(base);
    builder
        .table_functions()
        .get_or_insert_default()
        .extend([pivotwell_executor::generator::function()]);
    builder.build()
}

/// Runs work that computes much between its waits on a thread of its own.
async fn apart<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let abandoned = CancellationToken::new();
    let _on_leaving = abandoned.clone().drop_guard();
    let (work, runtime) =
        (abandoned.run_until_cancelled_owned(work), tokio::runtime::Handle::current());
    let outcome = tokio::task::spawn_blocking(move || runtime.block_on(work)).await;
    outcome.map_err(Error::internal)?.unwrap_or_else(|| Err(Error::cancelled()))
}
