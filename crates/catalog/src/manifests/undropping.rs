//! Brings back a table that was dropped or replaced. It gets its id and its files again, and nothing is copied.

use std::sync::Arc;

use chrono::{DateTime, TimeDelta, Utc};
use pivotwell_protocol::{Error, Result, SqlState};

use super::versions::decode_definition;
use crate::contents::Edit;
use crate::directory::FormerEntry;
use crate::{
    Catalog, Principal, QualifiedName, RelationEntry, RelationId, Transaction, WrittenName,
    conflict, values,
};

/// A table whose last [version](super::versions) is retained.
#[derive(Debug)]
pub struct DroppedTable {
    pub id: i64,
    /// The last moment of that version.
    pub last_seen: DateTime<Utc>,
    /// At which it was dropped.
    pub revision: u64,
    pub(crate) entry: FormerEntry,
}

impl DroppedTable {
    pub fn relation(&self) -> RelationId {
        self.entry.relation()
    }
}

impl Catalog {
    /// Those that `who` owns, the latest first, each with the full name that it would get. With a `written` name,
    /// those that it would mean, in the order of the search path.
    pub fn dropped_tables(
        &self,
        who: &Principal,
        written: Option<&WrittenName>,
    ) -> Result<Vec<(QualifiedName, DroppedTable)>> {
        let sql = "SELECT id, dropped, valid_from, former_entry FROM stored_tables
                   WHERE former_entry IS NOT NULL AND oldest_ended IS NOT NULL ORDER BY dropped DESC";
        let all = self.database().read(|db| {
            db.map(sql, &[], |row| {
                let entry =
                    serde_json::from_str(&row.get::<String>(3)?).map_err(Error::internal)?;
                let last_seen = row.get::<DateTime<Utc>>(2)? - TimeDelta::microseconds(1);
                Ok(DroppedTable { id: row.get(0)?, revision: row.get(1)?, last_seen, entry })
            })
        })?;
        let (directory, mut found) = (self.directory()?, Vec::new());
        // The owner of a relation that is gone is its last, so its earlier tables come back only after that one.
        let mut gone = std::collections::BTreeSet::new();
        let all = all
            .into_iter()
            .filter(|it| directory.owner_of(it.relation()).is_some() || gone.insert(it.relation()));
        for dropped in all.filter(|it| who.acts_for(directory.owner_now(&it.entry))) {
            let name = directory.name_now(&dropped.entry);
            let rank = written.map_or(Some(0), |it| directory.rank_in_path(who, it, &name));
            found.extend(rank.map(|rank| (rank, name, dropped)));
        }
        found.sort_by_key(|it| it.0);
        Ok(found.into_iter().map(|(_, name, dropped)| (name, dropped)).collect())
    }

    /// The last of this name. The transaction needs an open write.
    pub fn undrop_table(&self, who: &Principal, written: &WrittenName) -> Result<()> {
        let (manifests, contents) = (self.manifests()?, self.contents()?);
        let is_there = |id| contents.tables.values().any(|it| it.id == id);
        if let Ok(own) = self.outside().directory()?.find(who, written)
            && matches!(own.kind, crate::RelationKind::Table(id) if !is_there(id))
        {
            let message =
                format!("table \"{written}\" was dropped or replaced by this transaction");
            return Err(
                Error::new(SqlState::ACTIVE_TRANSACTION, message).with_hint("Roll it back.")
            );
        }
        let is_retained = |it: &DroppedTable| {
            !is_there(it.id)
                && manifests
                    .tables
                    .get(&it.id)
                    .is_some_and(|of| self.manifest_store().retains(of, it.last_seen))
        };
        let found =
            self.dropped_tables(who, Some(written))?.into_iter().find(|it| is_retained(&it.1));
        let (name, dropped) = found.ok_or_else(|| {
            Error::new(
                SqlState::UNDEFINED_TABLE,
                format!("no dropped table \"{written}\" is retained"),
            )
            .with_hint(
                "Only its owner can bring a stored table back, and only within its retention.",
            )
        })?;
        let sql = "SELECT definition FROM table_versions WHERE table_id = $1 AND ended = $2";
        let definition = self
            .database()
            .read(|db| db.value::<Vec<u8>>(sql, &values![dropped.id, dropped.revision]))?;
        let (mut table, _) =
            decode_definition(dropped.id, 0, &definition.ok_or_else(|| conflict(&written.name))?)?;
        table.definition.name = name.to_string();
        self.edit([Edit::Undrop { table: Arc::new(table), dropped: Arc::new(dropped) }])
    }
}

/// It is the table of this `entry` from `time` on. Its last version has kept all its files, if that is still there.
pub(super) fn save(
    db: &Transaction,
    dropped: &DroppedTable,
    entry: &RelationEntry,
    time: DateTime<Utc>,
) -> Result<()> {
    let sql = "UPDATE stored_tables SET dropped = NULL, former_entry = NULL, valid_from = $3, relation = $4
               WHERE id = $1 AND dropped = $2 AND oldest_ended IS NOT NULL";
    match db.execute(sql, &values![dropped.id, dropped.revision, time, entry.id.0])? {
        0 => Err(conflict(&entry.name)),
        _ => Ok(()),
    }
}

/// For a restored directory, whose relations and roles may have the ids that those tables' had.
pub(crate) fn forget_dropped_tables(db: &Transaction, revision: u64) -> Result<()> {
    let sql = "UPDATE stored_tables SET former_entry = NULL, relation = NULL, owner = NULL, retention = 0,
                   changed = $1 WHERE id >= 0 AND dropped IS NOT NULL";
    db.execute(sql, &values![revision]).map(drop)
}
