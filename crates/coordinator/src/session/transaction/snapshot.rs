//! What each name meant when a repeatable transaction made its first query.
//!
//! Rows are only ever added to a stored table, and a table that is replaced gets a new id. So a query
//! has the snapshot's rows if its views are the same, its tables have the same ids, and none has been
//! added to, however the files were compacted since. The files of an external table are noted when it
//! is first read.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::Query;
use pivotwell_catalog::{Catalog, Contents, Table, Views, conflict};
use pivotwell_dialect::{SCHEMA, name_with_queries_in, relations_of_view, to_error};
use pivotwell_protocol::Result;
use pivotwell_sql::tables::remote::{Listings, RemoteTables};

use crate::session::statement::as_statement;

pub struct Snapshot {
    revision: u64,
    contents: Contents,
    pub listings: Arc<Listings>,
}

impl Snapshot {
    /// It may wait for the catalog.
    pub fn take(catalog: &Catalog) -> Result<Self> {
        catalog.refresh()?;
        Ok(Self {
            revision: catalog.revision(),
            contents: catalog.contents()?,
            listings: Arc::default(),
        })
    }

    /// For [`check_views`].
    pub fn views(&self) -> Arc<Views> {
        self.contents.views.clone()
    }

    /// `read` has the tables that a query has pinned. It may wait for the catalog.
    pub fn check(&self, catalog: &Catalog, read: &[Arc<Table>]) -> Result<()> {
        let manifests = catalog.manifests()?;
        let has_changed = |table: &&Arc<Table>| {
            self.contents.tables.get(&table.definition.name).is_none_or(|then| then.id != table.id)
                || manifests.tables.get(&table.id).is_some_and(|it| it.appended > self.revision)
        };
        read.iter().find(has_changed).map_or(Ok(()), |table| Err(conflict(&table.definition.name)))
    }
}

/// Fails if `query` reads a view, by however many others, that is not what it was in the snapshot.
pub fn check_views(query: &Query, catalog: &RemoteTables) -> Result<()> {
    let changed = catalog.views_changed_in_transaction();
    if changed.is_empty() {
        return Ok(());
    }
    let mut query = Box::new(query.clone());
    name_with_queries_in(&mut query)?;
    let (named, _) = resolve_table_references(&as_statement(query), true).map_err(to_error)?;
    let named = named.iter().filter(|it| it.schema().is_none_or(|schema| schema == SCHEMA));
    let named = Vec::from_iter(named.map(|it| it.table().to_owned()));
    // The error names only what the query does, since its user may not know what a view reads.
    for written in named {
        let (mut open, mut seen) = (vec![written.clone()], BTreeSet::new());
        while let Some(name) = open.pop() {
            if changed.contains(&name) {
                return Err(conflict(&written));
            }
            if seen.insert(name.clone())
                && let Some(view) = catalog.view(&name)?
            {
                open.extend(relations_of_view(&view.query)?);
            }
        }
    }
    Ok(())
}
