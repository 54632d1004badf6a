//! The earlier versions of stored tables, in the rows of `table_versions`.
//!
//! A commit that changes what a query would find ends the table's version, and leaves a row that says how to
//! undo it. So a version can be read for as long as its row and all later ones are there, and rows are only
//! ever forgotten oldest first. [`past`](super::past) reads them, and [`retention`](super::retention) forgets
//! them. A relation has had several tables if it was replaced, truncated or written again.
//!
//! All tables of one commit get one time, and times rise with the revisions. So reads of several tables
//! as of one time agree with each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use pivotwell_protocol::{Error, Result};
use pivotwell_snapshot::{Deletions, RowsByFile, WrittenFile};
use serde::{Deserialize, Serialize};

use super::records::encode;
use super::retention::forget;
use super::{Layout, ManifestStore, REVISION, undropping};
use crate::contents::{Contents, Edit, Written};
use crate::statistics::{decode_schema, encode_schema};
use crate::{RelationKind, Statistics, Table, TableDefinition, Transaction, is_temporary, values};

/// The counter that has the time of the last commit, or a later one that has been read as of.
pub(super) const CLOCK: &str = "versions clock";
/// A clock that is further behind that counter has been set back, and is believed.
const MOST_SKEW: Duration = Duration::from_secs(60);

/// Postcard encodes by position, so a change to any type in these two needs a new variant.
#[derive(Serialize, Deserialize)]
pub(super) enum VersionedDeleted {
    V1(Vec<(pivotwell_protocol::FileId, Box<Deletions>)>),
}

#[derive(Serialize, Deserialize)]
enum VersionedDefinition {
    V1 {
        name: String,
        schema: Vec<u8>,
        statistics: Vec<u8>,
        analyzed_at: Option<i64>,
        layout: Vec<u8>,
    },
}

/// What one transaction of the database has learned of its members' commits.
#[derive(Default)]
pub(crate) struct VersionsOfCommit {
    deleted: BTreeMap<i64, RowsByFile>,
    /// The tables whose relations have only been given other contents.
    refilled: BTreeSet<i64>,
}

/// A commit that has ended the versions of the tables that it changes.
#[must_use]
pub(crate) struct Ended {
    time: DateTime<Utc>,
    /// The tables that it makes, each with the retention that it takes over.
    made: Vec<(i64, Option<Duration>)>,
}

impl VersionsOfCommit {
    pub fn note_edits(&mut self, edits: &[Edit]) {
        let refilled =
            |edit: &Edit| if let Edit::Refill { old, .. } = edit { Some(old.0) } else { None };
        self.refilled.extend(edits.iter().filter_map(refilled));
    }

    pub fn note_deleted(&mut self, table: i64, rows: &RowsByFile) {
        let all = self.deleted.entry(table).or_default();
        rows.iter().for_each(|(file, rows)| *all.entry(*file).or_default() |= rows);
    }

    /// For when dropped tables have been marked, and before what is `written` is saved at `revision`.
    pub fn end<'a>(
        &self,
        db: &Transaction,
        store: &ManifestStore,
        [before, after]: [&Contents; 2],
        written: impl Iterator<Item = (i64, &'a Written, &'a [&'a WrittenFile])>,
        revision: Option<u64>,
    ) -> Result<Ended> {
        let changes = |it: &Written| {
            it.changes_rows || it.layout.is_some() || it.altered.is_some() || it.undropped.is_some()
        };
        let written =
            BTreeMap::from_iter(written.filter(|it| changes(it.1)).map(|it| (it.0, (it.1, it.2))));
        let has_lost_any = !std::sync::Arc::ptr_eq(&before.directory, &after.directory);
        let left = has_lost_any.then(|| BTreeSet::from_iter(after.tables.values().map(|it| it.id)));
        let is_gone = |table: &Table| left.as_ref().is_some_and(|it| !it.contains(&table.id));
        let stored = before.tables.values().filter(|it| it.definition.is_stored());
        let ending =
            Vec::from_iter(stored.filter(|it| is_gone(it) || written.contains_key(&it.id)));
        if ending.is_empty() && written.is_empty() {
            return Ok(Ended { time: Utc::now(), made: Vec::new() });
        }
        let revision = || revision.ok_or_else(|| Error::internal("a change has no revision"));
        let (time, mut retentions) = (next_time(db)?, BTreeMap::new());
        for table in ending {
            let sql = "SELECT valid_from, retention, dropped, layout, oldest_ended
                       FROM stored_tables WHERE id = $1";
            let row = db.rows(sql, &values![table.id])?.pop();
            let (Some(row), Some(entry)) = (row, before.directory.entry_of(table)) else {
                continue;
            };
            let retention: Option<Duration> = row.get(1)?;
            retentions.insert(entry.id, retention);
            let is_retained = !store.retention_or_default(retention).is_zero()
                && !is_temporary(&before.directory.schema_of(entry).name)
                && table.definition.check_readable().is_ok();
            let ended = row.get::<Option<u64>>(2)?.map_or_else(revision, Ok)?;
            if is_retained {
                let (written, files) = written.get(&table.id).copied().unzip();
                let is_redefined = written.is_none_or(|it| it.altered.is_some());
                let definition =
                    is_redefined.then(|| encode_definition(table, row.get(3)?)).transpose()?;
                let began =
                    row.get::<Option<_>>(0)?.unwrap_or(time).min(time - TimeDelta::microseconds(1));
                self.save(
                    db,
                    (table.id, ended),
                    began..time,
                    files.unwrap_or_default(),
                    definition,
                )?;
            } else if row.get::<Option<u64>>(4)?.is_some() {
                forget(db, table.id, u64::MAX, ended)?;
            }
            let is_refilled =
                self.refilled.contains(&table.id) && after.directory.owner_of(entry.id).is_some();
            let former = (is_retained && is_gone(table) && !is_refilled)
                .then(|| before.directory.former_entry(entry));
            let former =
                former.map(|it| serde_json::to_string(&it).map_err(Error::internal)).transpose()?;
            db.execute(
                "UPDATE stored_tables SET valid_from = $2, relation = $3, owner = $4, former_entry = $5,
                     oldest_ended = coalesce(oldest_ended, $6), oldest_valid_to = coalesce(oldest_valid_to, $7)
                 WHERE id = $1",
                &values![table.id, time, entry.id.0, entry.owner.0, former, is_retained.then_some(ended), is_retained.then_some(time)],
            )?;
        }
        let mut made = Vec::new();
        for table in after.tables.values() {
            let Some(((written, files), entry)) =
                written.get(&table.id).and_then(|it| Some((it, after.directory.entry_of(table)?)))
            else {
                continue;
            };
            if let Some(dropped) = &written.undropped {
                undropping::save(db, dropped, entry, time)?;
                // Nobody has seen this version, but the earlier ones need to know what the same commit changes.
                self.save(db, (table.id, revision()?), time..time, files, None)?;
            } else if written.layout.is_some() {
                made.push((table.id, retentions.get(&entry.id).copied().flatten()));
            }
        }
        Ok(Ended { time, made })
    }

    /// The row of the version that was `valid` until this commit, which adds these `files` to the table.
    fn save(
        &self,
        db: &Transaction,
        (table, ended): (i64, u64),
        valid: Range<DateTime<Utc>>,
        files: &[&WrittenFile],
        definition: Option<Vec<u8>>,
    ) -> Result<()> {
        let deleted = self.deleted.get(&table).into_iter().flatten();
        let deleted =
            Vec::from_iter(deleted.filter_map(|(file, rows)| Some((*file, Deletions::of(rows)?))));
        let added: u64 = files.iter().map(|it| it.rows().0).sum();
        let net_rows = added as i64 - deleted.iter().map(|it| it.1.rows.0 as i64).sum::<i64>();
        let deleted =
            (!deleted.is_empty()).then(|| encode(&VersionedDeleted::V1(deleted))).transpose()?;
        let sql = "INSERT INTO table_versions
                   SELECT id, $2, $3, $4, next_row, $5, $6, $7 FROM stored_tables WHERE id = $1";
        db.execute(
            sql,
            &values![table, ended, valid.start, valid.end, net_rows, deleted, definition],
        )
        .map(drop)
    }
}

impl Ended {
    /// For when all else has been saved, which has made the contents `after`.
    pub fn begin_next(self, db: &Transaction, after: &Contents) -> Result<()> {
        let sql = "UPDATE stored_tables SET valid_from = $2, retention = $3 WHERE id = $1";
        for (table, retention) in self.made {
            db.execute(sql, &values![table, self.time, retention])?;
        }
        for (relation, retention) in &after.retention {
            let kind = after.directory.relations().find(|it| it.id == *relation).map(|it| &it.kind);
            let table = if let Some(RelationKind::Table(id)) = kind { Some(*id) } else { None };
            let sql = "UPDATE stored_tables SET retention = $1, changed = $2 WHERE id = $3 OR relation = $4";
            db.execute(sql, &values![retention, db.advance(REVISION, 1)?, table, relation.0])?;
        }
        Ok(())
    }
}

/// By this coordinator's clock, which `now()` reads too, unless another's is ahead.
fn next_time(db: &Transaction) -> Result<DateTime<Utc>> {
    let sql = "INSERT INTO counters VALUES ($1, $2) ON CONFLICT (name) DO UPDATE
               SET value = CASE WHEN counters.value BETWEEN $2 AND $3 THEN counters.value + 1 ELSE $2 END
               RETURNING value";
    let now = Utc::now();
    db.value(sql, &values![CLOCK, now, now + MOST_SKEW])?
        .ok_or_else(|| Error::internal("a counter returned nothing"))
}

/// It leaves out the sample. `layout` is as the catalog stores it.
fn encode_definition(table: &Table, layout: Vec<u8>) -> Result<Vec<u8>> {
    let statistics = Statistics { sample: None, ..table.statistics.clone() };
    encode(&VersionedDefinition::V1 {
        name: table.definition.name.clone(),
        schema: encode_schema(&table.definition.schema)?,
        statistics: statistics.encode().map_err(Error::internal)?,
        analyzed_at: table.analyzed_at.map(|it| it.timestamp_micros()),
        layout,
    })
}

pub(super) fn decode_definition(id: i64, copies: usize, encoded: &[u8]) -> Result<(Table, Layout)> {
    let VersionedDefinition::V1 { name, schema, statistics, analyzed_at, layout } =
        postcard::from_bytes(encoded).map_err(Error::internal)?;
    let layout = Layout::decode(copies, &layout)?;
    let table = Table {
        id,
        definition: TableDefinition::stored(name, decode_schema(&schema)?),
        statistics: Statistics::decode(&statistics).map_err(Error::internal)?,
        analyzed_at: analyzed_at.and_then(DateTime::from_timestamp_micros),
        layout_version: layout.alterations.version,
    };
    Ok((table, layout))
}
