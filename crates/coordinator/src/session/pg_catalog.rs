//! PostgreSQL's own catalog, which `psql` and other tools browse.
//!
//! Their queries use corners of SQL that no analyst needs, so they are left whole to
//! `datafusion-pg-catalog`: its parser, its functions, and DataFusion's planner as it comes. They
//! can describe a user's table, and never read one.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::DataType;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemTable, MemoryCatalogProvider,
    MemoryCatalogProviderList, MemorySchemaProvider, SchemaProvider,
};
use datafusion::common::{Result, TableReference, internal_datafusion_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::tokenizer::Token;
use datafusion_pg_catalog::pg_catalog::PG_CATALOG_TABLES;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::setup_pg_catalog;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use pivotwell_dialect::{CATALOG, SCHEMA};
use pivotwell_sql::tables::Tables;

use super::script::Piece;
use super::statement::{as_statement, is_system_table};
use super::variables::SERVER_VERSION;

const PG_CATALOG: &str = "pg_catalog";
const PG_CURSORS: &str = "pg_cursors";
const SESSION_FUNCTIONS: [&str; 5] =
    ["current_database", "current_schema", "current_schemas", "current_user", "session_user"];
/// Its parser does not bound the depth of what it builds.
const MAX_TOKENS: usize = 4000;

static PARSER: LazyLock<PostgresCompatibilityParser> = LazyLock::new(Default::default);

pub struct PgCatalog {
    state: SessionState,
    schemas: Arc<dyn CatalogProvider>,
}

/// What the catalog shows of the session that asks.
pub struct Viewer {
    pub user: String,
    pub cursors: Vec<String>,
}

impl PgCatalog {
    pub fn new(tables: &Tables) -> Result<Self> {
        let config = SessionConfig::new().with_default_catalog_and_schema(CATALOG, SCHEMA);
        let context = SessionContext::new_with_config(config.with_information_schema(true));
        let ours = tables.catalog_list().catalog(CATALOG);
        let schemas = copy(&*ours.ok_or_else(|| internal_datafusion_err!("no database"))?)?;
        context.register_catalog(CATALOG, schemas.clone());
        setup_pg_catalog(&context, CATALOG, EmptyContextProvider).map_err(|error| *error)?;
        Ok(Self { state: context.state(), schemas })
    }

    pub async fn state_for(&self, viewer: &Viewer) -> Result<SessionState> {
        let pg_catalog = MemorySchemaProvider::new();
        if let Some(shared) = self.schemas.schema(PG_CATALOG) {
            for name in shared.table_names() {
                let table = shared.table(&name).await?;
                table.map(|table| pg_catalog.register_table(name, table)).transpose()?;
            }
        }
        let names = Arc::new(StringArray::from(viewer.cursors.clone())) as ArrayRef;
        let cursors = RecordBatch::try_from_iter([("name", names)])?;
        let cursors = MemTable::try_new(cursors.schema(), vec![vec![cursors]])?;
        pg_catalog.register_table(PG_CURSORS.into(), Arc::new(cursors))?;

        let schemas = copy(&*self.schemas)?;
        schemas.register_schema(PG_CATALOG, Arc::new(pg_catalog))?;
        let catalogs = MemoryCatalogProviderList::new();
        catalogs.register_catalog(CATALOG.into(), schemas);
        let mut state = self.state.clone();
        state.register_catalog_list(Arc::new(catalogs));

        let context = SessionContext::new_with_state(state);
        let version = format!("PostgreSQL {SERVER_VERSION}");
        for (name, value) in [("session_user", viewer.user.clone()), ("version", version)] {
            let constant = Arc::new(move |_: &_| Ok(ColumnarValue::Scalar(value.clone().into())));
            context.register_udf(create_udf(
                name,
                vec![],
                DataType::Utf8,
                Volatility::Stable,
                constant,
            ));
        }
        Ok(context.state())
    }
}

/// Whether it is a query that needs this catalog, and no user's table.
pub fn answers(piece: &Piece) -> bool {
    let is_ours = |token: &Token| match token {
        Token::Word(word) => {
            let word = word.value.to_lowercase();
            word.starts_with("pg_") || SESSION_FUNCTIONS.contains(&&*word)
        }
        _ => false,
    };
    let is_known = |table: &TableReference| match (table.schema(), table.table()) {
        (_, PG_CURSORS | "pg_get_keywords" | "generate_series" | "unnest") => true,
        (Some(PG_CATALOG), name) => PG_CATALOG_TABLES.contains(&name),
        _ => is_system_table(table),
    };
    piece.tokens.len() <= MAX_TOKENS
        && piece.tokens.iter().any(is_ours)
        && parse(piece.text)
            .and_then(|query| resolve_table_references(&as_statement(query), true).ok())
            .is_some_and(|(tables, _)| tables.iter().all(is_known))
}

pub fn parse(sql: &str) -> Option<Box<ast::Query>> {
    match PARSER.parse(sql).ok()?.pop()? {
        ast::Statement::Query(query) => Some(query),
        _ => None,
    }
}

/// The same schemas, in a catalog to which more can be added.
fn copy(catalog: &dyn CatalogProvider) -> Result<Arc<dyn CatalogProvider>> {
    let copy = MemoryCatalogProvider::new();
    for name in catalog.schema_names() {
        catalog.schema(&name).map(|schema| copy.register_schema(&name, schema)).transpose()?;
    }
    Ok(Arc::new(copy))
}
