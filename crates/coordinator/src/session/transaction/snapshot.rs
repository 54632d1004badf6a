//! What the stored tables held when a repeatable transaction made its first query.
//!
//! Rows are only ever added to a stored table, and a table that is replaced gets a new id. So a query
//! has the snapshot's rows exactly if it has the same ids and as many rows, however the files were
//! compacted since. External tables are outside it, as PostgreSQL's foreign tables are.

use std::collections::HashMap;
use std::sync::Arc;

use pivotwell_catalog::{Catalog, Manifest, Table};
use pivotwell_protocol::{Error, Result, Rows, SqlState};

/// The rows of each stored table, by its id.
pub struct Snapshot(HashMap<i64, Rows>);

impl Snapshot {
    /// It may wait for the catalog.
    pub fn take(catalog: &Catalog) -> Result<Self> {
        catalog.refresh()?;
        let rows = |manifest: &Manifest| {
            manifest.files().flat_map(|it| &it.description.row_groups).map(|group| group.0).sum()
        };
        Ok(Self(catalog.manifests()?.tables.iter().map(|(id, it)| (*id, rows(it))).collect()))
    }

    /// `counted` has the tables that a query has pinned, with their rows.
    pub fn check(&self, counted: &[(Arc<Table>, Rows)]) -> Result<()> {
        let mut stored = counted.iter().filter(|(table, _)| table.definition.is_stored());
        stored.find(|(table, rows)| self.0.get(&table.id) != Some(rows)).map_or(
            Ok(()),
            |(table, _)| {
                let message = "could not serialize access due to concurrent update";
                let name = &table.definition.name;
                Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
                    .with_detail(format!(
                        "Table \"{name}\" has changed since the transaction's first query."
                    ))
                    .with_hint("Run the transaction again."))
            },
        )
    }
}
