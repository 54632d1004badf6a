//! The names that one statement can see, in the shape that DataFusion resolves them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, SchemaProvider, Session, TableProvider,
};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use parking_lot::RwLock;
use pivotwell_catalog::{Catalog, Table};
use pivotwell_dialect::{CATALOG, SCHEMA};
use pivotwell_formats::scan::Rules;

use super::PinnedTable;

pub type Schemas = Arc<RwLock<BTreeMap<String, Arc<dyn SchemaProvider>>>>;

/// Serves as the list of databases, and as the one database in it.
#[derive(Clone, Debug)]
pub struct Namespace {
    public: Arc<Public>,
    others: Schemas,
}

#[derive(Debug)]
struct Public {
    catalog: Catalog,
    pinned: HashMap<String, Arc<PinnedTable>>,
}

/// A table that the statement does not name. It has columns for `information_schema` to show, and
/// is a type of its own so that it cannot be read as a table with no files.
#[derive(Debug)]
struct Unlisted(Arc<Table>);

impl Namespace {
    pub fn list(
        catalog: &Catalog,
        others: &Schemas,
        pinned: HashMap<String, Arc<PinnedTable>>,
    ) -> Arc<dyn CatalogProviderList> {
        let public = Arc::new(Public { catalog: catalog.clone(), pinned });
        Arc::new(Self { public, others: Arc::clone(others) })
    }
}

impl CatalogProviderList for Namespace {
    fn register_catalog(
        &self,
        _name: String,
        _catalog: Arc<dyn CatalogProvider>,
    ) -> Option<Arc<dyn CatalogProvider>> {
        None
    }

    fn catalog_names(&self) -> Vec<String> {
        vec![CATALOG.to_owned()]
    }

    fn catalog(&self, name: &str) -> Option<Arc<dyn CatalogProvider>> {
        (name == CATALOG).then(|| Arc::new(self.clone()) as _)
    }
}

impl CatalogProvider for Namespace {
    fn schema_names(&self) -> Vec<String> {
        [SCHEMA.to_owned()].into_iter().chain(self.others.read().keys().cloned()).collect()
    }

    fn schema(&self, name: &str) -> Option<Arc<dyn SchemaProvider>> {
        match name {
            SCHEMA => Some(Arc::clone(&self.public) as _),
            _ => self.others.read().get(name).cloned(),
        }
    }
}

#[async_trait]
impl SchemaProvider for Public {
    fn table_names(&self) -> Vec<String> {
        self.catalog.tables().iter().map(|table| table.definition.name.clone()).collect()
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        Ok(match self.pinned.get(name) {
            Some(pinned) => Some(Arc::clone(pinned) as _),
            None => self.catalog.table(name).map(|table| Arc::new(Unlisted(table)) as _),
        })
    }

    fn table_exist(&self, name: &str) -> bool {
        self.pinned.contains_key(name) || self.catalog.table(name).is_some()
    }
}

#[async_trait]
impl TableProvider for Unlisted {
    fn schema(&self) -> SchemaRef {
        Rules::left_out(&self.0.definition.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _state: &dyn Session,
        _projection: Option<&Vec<usize>>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("table \"{}\" was not listed for this statement", self.0.definition.name)
    }
}
