//! A table that an attached catalog has under a name that is new here, or that was another table's.
//!
//! Grants and policies belong to the table, which its UUID identifies. So they follow it through a rename.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use iceberg::spec::TableMetadata;
use itertools::Itertools;
use pivotwell_catalog::{
    AttachedCatalog, Catalog, Directory, DirectoryChange, PolicyChange, Statistics, Table,
    TableDefinition,
};
use pivotwell_protocol::{IcebergIdentity, Result, SqlState};

use crate::tables::Tables;

pub(super) struct Arrival {
    pub definition: TableDefinition,
    statistics: Statistics,
    /// What had its name here before the catalog was asked.
    displaced: Option<Arc<Table>>,
    /// What it was here, under a name that it no longer has.
    former: Option<Arc<Table>>,
}

/// The attached tables, by their UUIDs.
pub(super) struct KnownTables<'a>(HashMap<&'a str, Vec<&'a Arc<Table>>>);

impl<'a> KnownTables<'a> {
    pub fn of(tables: &'a BTreeMap<String, Arc<Table>>) -> Self {
        let with_uuid = |table: &'a Arc<Table>| Some((uuid_of(&table.definition)?, table));
        Self(tables.values().filter_map(with_uuid).into_group_map())
    }
}

fn uuid_of(table: &TableDefinition) -> Option<&str> {
    match table.iceberg_identity() {
        IcebergIdentity::Uuid(uuid) => Some(uuid),
        _ => None,
    }
}

pub(super) fn identity_in(metadata: &TableMetadata) -> IcebergIdentity {
    IcebergIdentity::Uuid(metadata.uuid().to_string())
}

/// Whether the catalog's table of this `metadata` is the one whose rights `table` has.
pub(super) fn is_described_by(table: &TableDefinition, metadata: &TableMetadata) -> bool {
    [&IcebergIdentity::ByName, &identity_in(metadata)].contains(&table.iceberg_identity())
}

impl Tables {
    pub(super) async fn arrival(
        &self,
        (definition, statistics): (TableDefinition, Statistics),
        displaced: Option<Arc<Table>>,
        known: &KnownTables<'_>,
    ) -> Result<Arrival> {
        let namesakes = uuid_of(&definition).and_then(|it| known.0.get(it));
        let mut former = None;
        for &table in namesakes.into_iter().flatten() {
            if !self.is_still_there(&table.definition).await? {
                former = Some(table.clone());
                break;
            }
        }
        Ok(Arrival { definition, statistics, displaced, former })
    }

    /// A table can have two names, if it is registered twice or its catalog is attached twice.
    async fn is_still_there(&self, table: &TableDefinition) -> Result<bool> {
        let Ok((rest, path)) = self.whereabouts(table) else { return Ok(false) };
        match rest.load(&path).await {
            Ok(metadata) => Ok(metadata.is_some_and(|it| is_described_by(table, &it))),
            Err(error) if error.state == SqlState::IO_ERROR => Err(error),
            // A catalog may answer 403 for any name that it does not have.
            Err(_) => Ok(false),
        }
    }
}

/// Whether a table that is not known could be one with row security, or have taken the place of one. Another
/// program's way of replacing a table may be to make a new one and to rename both.
pub(super) fn has_row_security(catalog: &AttachedCatalog, directory: &Directory) -> bool {
    directory.relations().filter(|it| it.row_security.is_enabled).any(|it| {
        let namespace = directory.namespace_of(&directory.schema_of(it).name);
        namespace.is_some_and(|(its, _)| its.location == catalog.location)
    })
}

/// Makes tables of the `arrivals`. If `are_closed`, those that are not known get row security. `catalog` is a
/// transaction's, so they are never seen open.
///
/// One whose names have changed since is passed over. The next query or listing finds it again.
pub(super) fn settle(catalog: &Catalog, arrivals: Vec<Arrival>, are_closed: bool) -> Result<()> {
    let is_current =
        |it: &Arc<Table>| catalog.table(&it.definition.name).is_some_and(|now| now.id == it.id);
    let (mut new, mut unknown) = (Vec::new(), Vec::new());
    for Arrival { definition, statistics, displaced, former } in arrivals {
        let is_free = || catalog.table(&definition.name).is_none();
        if !displaced.as_ref().map_or_else(is_free, is_current) || !former.iter().all(is_current) {
            continue;
        }
        let was_unseen =
            displaced.as_ref().is_some_and(|it| !it.definition.iceberg_identity().is_seen());
        if former.is_none() && !was_unseen {
            unknown.push(definition.full_name());
        }
        match (displaced, former) {
            (None, None) => new.push((definition, statistics)),
            (displaced, former) => {
                catalog.follow_table(definition, statistics, displaced, former)?
            }
        }
    }
    catalog.create_tables(new)?;
    let close = |name| DirectoryChange::Policies(name, PolicyChange::Enable(true).into());
    catalog.change_directory(unknown.into_iter().filter(|_| are_closed).map(close)).map(drop)
}
