//! What each name meant when a repeatable transaction made its first query.
//!
//! A stored table that is replaced gets a new id. So a query
//! has the snapshot's rows if its views are the same, its tables have the same ids, and none has gained
//! or lost rows, however the files were compacted since. The files of an external table are noted when it
//! is first read.

use std::sync::Arc;

use pivotwell_catalog::{Catalog, Contents, Manifest, Manifests, RelationKind, Table, conflict};
use pivotwell_protocol::Result;
use pivotwell_sql::tables::remote::Listings;

use crate::session::resolver::ViewVersions;

pub struct Snapshot {
    revision: u64,
    contents: Contents,
    manifests: Arc<Manifests>,
    pub listings: Arc<Listings>,
}

impl Snapshot {
    /// It may wait for the catalog.
    pub fn take(catalog: &Catalog) -> Result<Self> {
        catalog.refresh()?;
        Ok(Self {
            revision: catalog.revision(),
            contents: catalog.contents()?,
            manifests: catalog.manifests()?,
            listings: Arc::default(),
        })
    }

    /// The resolver holds each view that a query reads to these.
    pub fn views(&self) -> ViewVersions {
        let directory = &self.contents.directory;
        let views = directory.relations().filter_map(|it| match &it.kind {
            RelationKind::View(links) => {
                Some((directory.name_of(it).to_string(), links.body.clone()))
            }
            _ => None,
        });
        views.collect()
    }

    /// Whether a compaction has dropped or sorted rows since, which changes what a seeded sample takes.
    fn is_renumbered(&self, table: i64, now: &Manifest) -> bool {
        let rows = |manifest: &Manifest| manifest.files.summary().rows;
        self.manifests.tables.get(&table).is_none_or(|then| rows(then) != rows(now))
            || now.files.added_since(self.revision + 1).any(|entry| entry.record.level > 0)
    }

    /// `read` has the tables that a query has pinned. It may wait for the catalog.
    pub fn check(
        &self,
        catalog: &Catalog,
        read: &[Arc<Table>],
        takes_a_sample: bool,
    ) -> Result<()> {
        let manifests = catalog.manifests()?;
        let has_changed = |table: &&Arc<Table>| {
            self.contents.tables.get(&table.definition.name).is_none_or(|then| then.id != table.id)
                || manifests.tables.get(&table.id).is_some_and(|it| {
                    it.appended > self.revision
                        || takes_a_sample && self.is_renumbered(table.id, it)
                })
        };
        read.iter().find(has_changed).map_or(Ok(()), |table| Err(conflict(&table.definition.name)))
    }
}
