//! The cluster's tables, as SQL sees them.
//!
//! Each statement gets a [`SessionState`] of its own, in which every table that it names has been
//! listed just now and stays pinned. A table that cannot be listed fails the statement: it is never
//! taken for a smaller one.

mod access;
mod ddl;
mod external;
mod footer;
mod listing;
mod namespace;
mod schema;
#[cfg(test)]
pub(crate) mod testing;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use datafusion::catalog::{CatalogProviderList, SchemaProvider};
use datafusion::common::TableReference;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::sql::parser::Statement;
use futures::future::try_join_all;
use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, Table};
pub use pivotwell_catalog::{ColumnStatistics, Statistics};
pub use pivotwell_dialect::{CATALOG as DATABASE, SCHEMA as PUBLIC};
use pivotwell_protocol::{Error, Result, SqlState};

use access::AllowList;
pub use external::ExternalTable;
use listing::Listing;
use namespace::{Namespace, Schemas};
pub(crate) use schema::column_type;
pub(crate) use schema::fits;

/// A handle on the catalog, the paths that SQL may read, and the footers read so far.
#[derive(Clone)]
pub struct Tables(Arc<Shared>);

pub(crate) struct WeakTables(Weak<Shared>);

struct Shared {
    catalog: Catalog,
    base: SessionState,
    allowed: AllowList,
    other_schemas: Schemas,
    /// Each table's last listing, by its id. It spares the next one the footers it has read.
    listings: Mutex<HashMap<i64, Arc<Listing>>>,
}

impl Tables {
    /// `base` has the functions, rules and options. Fails if an allowed path cannot be resolved.
    pub fn new(catalog: Catalog, mut base: SessionState, allow_paths: &[PathBuf]) -> Result<Self> {
        base.config_mut().options_mut().catalog.information_schema = true;
        let mut builder = SessionStateBuilder::new_from_existing(base);
        builder.table_functions().get_or_insert_default().extend([crate::generator::function()]);
        let mut base = builder.build();
        let other_schemas = Schemas::default();
        base.register_catalog_list(Namespace::list(&catalog, &other_schemas, HashMap::new()));
        let allowed = AllowList::new(allow_paths)?;
        Ok(Self(Arc::new(Shared {
            catalog,
            base,
            allowed,
            other_schemas,
            listings: Mutex::default(),
        })))
    }

    pub fn catalog(&self) -> &Catalog {
        &self.0.catalog
    }

    /// Adds a schema beside `public`, such as `system` or `pg_catalog`.
    pub fn register_schema(&self, name: &str, schema: Arc<dyn SchemaProvider>) {
        self.0.other_schemas.write().insert(name.to_owned(), schema);
    }

    /// A live view of all schemas. Its users' tables can be described, and not read.
    pub fn catalog_list(&self) -> Arc<dyn CatalogProviderList> {
        Arc::clone(self.0.base.catalog_list())
    }

    /// The state in which to plan `statement` for one run. Running it again takes a new one.
    pub async fn state_for(&self, statement: &Statement) -> Result<SessionState> {
        let references =
            match statement {
                // It may replace a table whose files are gone.
                Statement::CreateExternalTable(_) => Vec::new(),
                _ => self.0.base.resolve_table_references(statement).map_err(|error| {
                    Error::new(SqlState::SYNTAX_OR_ACCESS_RULE, error.message())
                })?,
            };
        let named = references.iter().filter(|it| is_public(it));
        let named: HashMap<_, _> =
            named.filter_map(|it| Some((it.table(), self.0.catalog.table(it.table())?))).collect();
        let pinned = try_join_all(named.into_values().map(|table| self.pin(table))).await?;
        let pinned = pinned.into_iter().map(|it| (it.name().to_owned(), Arc::new(it))).collect();
        let mut state = self.0.base.clone();
        state.register_catalog_list(Namespace::list(
            &self.0.catalog,
            &self.0.other_schemas,
            pinned,
        ));
        Ok(state)
    }

    /// Lists the table's files as they are now.
    async fn pin(&self, table: Arc<Table>) -> Result<ExternalTable> {
        self.off_the_runtime(move |shared| {
            let earlier = shared.listings.lock().get(&table.id).cloned();
            let listing =
                Listing::of_table(&table.definition, &shared.allowed, earlier.as_deref())?;
            let files = listing.files();
            shared.listings.lock().insert(table.id, Arc::new(listing));
            Ok(ExternalTable::new(table, files))
        })
        .await
    }

    pub(crate) async fn count_files(&self, table: Arc<Table>) -> Result<u64> {
        self.off_the_runtime(move |shared| {
            let files = listing::find_files(table.definition.location.as_ref(), &shared.allowed)?;
            Ok(files.len() as u64)
        })
        .await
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

fn is_public(reference: &TableReference) -> bool {
    reference.catalog().is_none_or(|it| it == DATABASE)
        && reference.schema().is_none_or(|it| it == PUBLIC)
}
