//! PostgreSQL's own catalog and `information_schema`, which `psql`, drivers and other tools browse.
//!
//! They are two more schemas, queried in the same dialect as any other. A statement is given only
//! the tables and functions that it names, made from one [`Snapshot`].
//!
//! | Kind of relation                        | Where it comes from                              |
//! |-----------------------------------------|--------------------------------------------------|
//! | Types, keywords                         | `datafusion-pg-catalog`                          |
//! | Tables, columns, functions, settings    | [`tables`], in that crate's layouts              |
//! | `pg_tables`, all of `information_schema` | `views.sql`                                      |
//! | Keys, their indexes, defaults           | [`keys`]                                         |
//! | Grants, members, comments, dependencies | [`rights`]                                       |
//! | Triggers, sequences and all the rest    | Empty, and dropped from the query before it is planned |

mod activity;
mod columns;
mod definitions;
mod functions;
mod keys;
pub mod names;
mod rewrite;
mod rights;
mod snapshot;
mod tables;
mod vectors;

use std::sync::Arc;

use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemTable, MemoryCatalogProvider,
    MemoryCatalogProviderList, MemorySchemaProvider, SchemaProvider,
};
use datafusion::execution::{FunctionRegistry, SessionState};
use pivotwell_dialect::{CATALOG, TABLE_OID, to_error};
use pivotwell_protocol::{Error, Result};
use pivotwell_runtime::nul_bytes::without_nul;

pub use self::functions::{SET_CONFIG, acts, declared_name};
use self::names::PG_CATALOG;
pub use self::rewrite::{Named, fold_settings, rewrite};
use self::snapshot::Snapshot;
pub use self::snapshot::Viewer;
use super::host::Host;

/// Adds to a statement's state what it names.
pub async fn provide(
    state: &mut SessionState,
    named: Named,
    host: &Host,
    viewer: &Viewer,
) -> Result<()> {
    if named.tables.is_empty() && named.functions.is_empty() {
        return Ok(());
    }
    pivotwell_dialect::single_use::note();
    let snapshot = Arc::new(Snapshot::take(host, viewer, tables::layouts()?).await?);
    for function in named.functions {
        state.register_udf(function.bind(snapshot.clone())).map_err(to_error)?;
    }
    let schema = MemorySchemaProvider::new();
    for name in named.tables {
        let mut rows = without_nul(tables::read(&name, &snapshot)?).map_err(Error::internal)?;
        let oid = snapshot.relation(&format!("{PG_CATALOG}.{name}"));
        rows.schema_metadata_mut().extend(oid.map(|it| (TABLE_OID.into(), it.to_string())));
        let table = MemTable::try_new(rows.schema(), vec![vec![rows]]).map_err(to_error)?;
        schema.register_table(name, Arc::new(table)).map_err(to_error)?;
    }
    let database = state.catalog_list().catalog(CATALOG);
    let database = database.ok_or_else(|| Error::internal("there is no database"))?;
    let others = database.schema_names().into_iter();
    let others = others.filter_map(|name| Some((database.schema(&name)?, name)));
    let extended = MemoryCatalogProvider::new();
    for (schema, name) in others.chain([(Arc::new(schema) as _, PG_CATALOG.into())]) {
        extended.register_schema(&name, schema).map_err(to_error)?;
    }
    let databases = MemoryCatalogProviderList::new();
    databases.register_catalog(CATALOG.into(), Arc::new(extended));
    state.register_catalog_list(Arc::new(databases));
    Ok(())
}
