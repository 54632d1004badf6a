//! Reads a table as of an earlier time, from its [versions](super::versions).
//!
//! A version's files are those that the table had then, with the deletes since then undone. But a small
//! file that a compaction has copied whole is not retained, or a steady feed would leave a day's worth of them.
//! Its rows are read from the file that has them now. They are told by their [numbers](super::row_numbers): all
//! other rows of that file count as deleted, since they came later or are read from a retained file.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, SecondsFormat, Utc};
use itertools::Itertools;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_replication::StoredFile;
use pivotwell_snapshot::{Deletions, FileEntry, FileTree, RowSet, RowsByFile};

use super::records::{CHANGED_FILES, decode, read_file};
use super::versions::{CLOCK, VersionedDeleted, decode_definition};
use super::{Layout, Manifest, ManifestStore, Manifests, REVISION};
use crate::database::repeated;
use crate::{Catalog, Durability, RelationKind, Table, Transaction, values};

/// The time may have been read from the clock of another machine.
const LONGEST_WAIT_FOR_TIME: Duration = Duration::from_secs(2);

/// A table as of a time. Plans know it by its text, which no full name of a relation can have.
#[derive(Clone, Debug, PartialEq)]
pub struct PastName {
    /// The text of its full name today.
    pub table: String,
    pub time: DateTime<Utc>,
}

/// One version of a stored table.
pub struct PastTable {
    pub table: Table,
    pub layout: Layout,
    /// The last at which the table was so.
    pub revision: u64,
}

impl PastName {
    pub fn parse(text: &str) -> Option<Self> {
        let (table, time) = text.strip_prefix('"')?.rsplit_once("\" as of ")?;
        let name = Self { table: table.into(), time: time.parse().ok()? };
        (name.to_string() == text).then_some(name)
    }

    pub fn not_retained(&self) -> Error {
        let message =
            format!("table \"{}\" is not retained as of {}", self.table, shown(self.time));
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(
            "It did not exist then, or that is before retained_since in system.tables. ALTER TABLE … SET \
             (retention = '7 days') keeps more from now on.",
        )
    }
}

impl fmt::Display for PastName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\" as of {}", self.table, shown(self.time))
    }
}

fn shown(time: DateTime<Utc>) -> String {
    time.to_rfc3339_opts(SecondsFormat::Micros, true)
}

impl Catalog {
    /// The version that the relation of today's `table` had at the time of `name`. From now on no commit gets
    /// that time or an earlier one, so it is always the same.
    pub fn past_table(&self, table: &Table, name: &PastName) -> Result<PastTable> {
        let (directory, manifests) = (self.directory()?, self.manifests()?);
        let relation = directory.entry_of(table).ok_or_else(|| crate::conflict(&name.table))?.id;
        // The transaction may have given it another table.
        let committed = self.outside().directory()?;
        let present = committed.relations().find_map(|it| match it.kind {
            RelationKind::Table(id) if it.id == relation => Some(id),
            _ => None,
        });
        let tables = manifests.tables.iter().filter(|(id, it)| {
            (it.retained.relation == Some(relation)
                || [Some(table.id), present].contains(&Some(**id)))
                && self.manifest_store().retains(it, name.time)
        });
        let tables = tables.map(|(id, _)| *id).collect_vec();
        self.pass_time(name.time)?;
        let found = self.database().read(|db| {
            tables
                .iter()
                .rev()
                .find_map(|id| self.version_at(db, *id, name.time).transpose())
                .transpose()
        });
        found?.ok_or_else(|| name.not_retained())
    }

    fn pass_time(&self, time: DateTime<Utc>) -> Result<()> {
        let ahead = (time - Utc::now()).to_std().unwrap_or_default();
        if ahead > LONGEST_WAIT_FOR_TIME {
            let message = format!("{} is in the future", shown(time));
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        std::thread::sleep(ahead);
        if self.database().read(|db| db.counter(CLOCK))? as i64 >= time.timestamp_micros() {
            return Ok(());
        }
        let sql = "INSERT INTO counters VALUES ($1, $2)
                   ON CONFLICT (name) DO UPDATE SET value = $2 WHERE counters.value < $2";
        repeated(|| {
            self.database().write(Durability::Soon, |db| db.execute(sql, &values![CLOCK, time]))
        })
        .map(drop)
    }

    fn version_at(
        &self,
        db: &Transaction,
        id: i64,
        time: DateTime<Utc>,
    ) -> Result<Option<PastTable>> {
        let sql = "SELECT valid_from, dropped, copies, layout FROM stored_tables WHERE id = $1";
        let Some(stored) = db.rows(sql, &values![id])?.pop() else { return Ok(None) };
        let sql =
            "SELECT ended, valid_from FROM table_versions WHERE table_id = $1 AND valid_to > $2
                   ORDER BY valid_to LIMIT 1";
        let (revision, began) = match db.rows(sql, &values![id, time])?.pop() {
            Some(version) => (version.get::<u64>(0)? - 1, Some(version.get(1)?)),
            None if stored.get::<Option<u64>>(1)?.is_some() => return Ok(None),
            None => (db.counter(REVISION)?, stored.get(0)?),
        };
        if began.is_none_or(|it: DateTime<Utc>| it > time) {
            return Ok(None);
        }
        let sql = "SELECT definition FROM table_versions
                   WHERE table_id = $1 AND ended > $2 AND definition IS NOT NULL ORDER BY ended LIMIT 1";
        let (table, layout) = match db.value::<Vec<u8>>(sql, &values![id, revision])? {
            Some(definition) => decode_definition(id, stored.get(2)?, &definition)?,
            None => {
                let (_, tables) = self.0.tables.within(db)?;
                let Some(table) = tables.values().find(|it| it.id == id) else { return Ok(None) };
                (Table::clone(table), Layout::decode(stored.get(2)?, &stored.get::<Vec<u8>>(3)?)?)
            }
        };
        Ok(Some(PastTable { table, layout, revision }))
    }

    /// The files of the table `id` as of `time`, the [revision](PastTable::revision) of that version, and the one
    /// at which they were chosen. `None` if it is no longer retained. The caller must have pinned the
    /// version before it took the `manifests`.
    pub fn past_files(
        &self,
        id: i64,
        manifests: &Manifests,
        time: DateTime<Utc>,
    ) -> Result<Option<(FileTree, [u64; 2])>> {
        let Some(manifest) = manifests.tables.get(&id) else { return Ok(None) };
        self.database().read(|db| {
            let Some(PastTable { revision, .. }) = self.version_at(db, id, time)? else {
                return Ok(None);
            };
            let revisions = [revision, db.counter(REVISION)?];
            let (files, missing_rows) = files_of_version(db, id, manifest, revisions)?;
            if missing_rows != 0 {
                let message = format!(
                    "an earlier version of \"{}\" is off by {missing_rows} rows",
                    manifest.name
                );
                return Err(Error::new(SqlState::DATA_CORRUPTED, message));
            }
            Ok(Some((files, revisions)))
        })
    }
}

impl ManifestStore {
    /// What [`Catalog::past_files`] gave with these `revisions`, as far as their rows are left. The caller must
    /// check the tree's digest.
    pub fn past_files_again(
        &self,
        id: i64,
        manifest: &Manifest,
        revisions: [u64; 2],
    ) -> Result<FileTree> {
        self.database.read(|db| Ok(files_of_version(db, id, manifest, revisions)?.0))
    }
}

/// What the commits after some revision have done to a table.
#[derive(Default)]
struct LaterCommits {
    /// Their rows have this number and higher ones.
    first_row: Option<u64>,
    net_rows: i64,
    deleted: RowsByFile,
}

impl LaterCommits {
    fn read(db: &Transaction, table: i64, revision: u64) -> Result<Self> {
        let sql = "SELECT next_row, net_rows, deleted FROM table_versions
                   WHERE table_id = $1 AND ended > $2 ORDER BY ended";
        let mut later = Self::default();
        db.pages(sql, &values![table, revision], |page| {
            for row in page {
                later.first_row.get_or_insert(row.get(0)?);
                later.net_rows += row.get::<i64>(1)?;
                if !row.values()[2].is_null() {
                    let VersionedDeleted::V1(deleted) = decode(&row, 2)?;
                    for (file, rows) in deleted {
                        *later.deleted.entry(file).or_default() |=
                            Deletions::positions(Some(&rows))?;
                    }
                }
            }
            Ok(())
        })?;
        Ok(later)
    }
}

/// The rows of the table at `revision`, in the files that it had or retained at the later revision `seen`. If that
/// is now, the second value says how many rows they lack by the commits' own counts.
fn files_of_version(
    db: &Transaction,
    table: i64,
    manifest: &Manifest,
    [revision, seen]: [u64; 2],
) -> Result<(FileTree, i64)> {
    let (later, mut changed) = (LaterCommits::read(db, table, revision)?, Vec::new());
    db.pages(CHANGED_FILES, &values![table, revision.min(manifest.changed)], |page| {
        page.iter().try_for_each(|row| read_file(row, table, 0, seen).map(|it| changed.push(it)))
    })?;
    changed.sort_by_key(|(_, file)| file.entry.added);
    let unchanged = manifest
        .files
        .apply(&changed.iter().map(|(_, it)| it.entry.key()).collect_vec(), Vec::new());
    let (mut then, mut numbers_taken, mut missing_rows) =
        (Vec::new(), RowSet::new(), -later.net_rows);
    for (id, StoredFile { entry, replaced, is_history, .. }) in changed {
        missing_rows += if replaced.is_none() { entry.live_rows().0 as i64 } else { 0 };
        let has_left = replaced.is_some_and(|at| at <= if is_history { revision } else { seen });
        if has_left || entry.added > seen {
            continue;
        }
        // Of a later file, these are the rows that were deleted while a compaction copied them. If they were
        // still there at `revision`, their earlier file is retained.
        let mut deleted =
            entry.deleted_positions()? - later.deleted.get(&id).unwrap_or(&RowSet::new());
        if entry.added > revision {
            deleted |= rows_read_elsewhere(&entry, later.first_row.unwrap_or(0), &numbers_taken);
        }
        for run in entry.record.row_numbers.runs() {
            numbers_taken
                .insert_range(run.start..run.end.min(later.first_row.unwrap_or(0)).max(run.start));
        }
        if deleted.len() < entry.rows().0 {
            missing_rows -= (entry.rows().0 - deleted.len()) as i64;
            then.push(Arc::new(FileEntry {
                deleted: Deletions::of(&deleted),
                ..FileEntry::clone(&entry)
            }));
        }
    }
    Ok((unchanged.apply(&[], then), missing_rows))
}

/// The positions of a compacted file's rows that came from the number `first_later` on, or whose numbers an
/// earlier file has `taken`.
fn rows_read_elsewhere(entry: &FileEntry, first_later: u64, taken: &RowSet) -> RowSet {
    let (mut positions, mut first) = (RowSet::new(), 0);
    positions.insert_range(0..entry.rows().0);
    for run in entry.record.row_numbers.runs() {
        let mut own = RowSet::new();
        own.insert_range(run.start..run.end.min(first_later).max(run.start));
        positions -=
            RowSet::from_iter((own - taken).iter().map(|number| first + number - run.start));
        first += run.end - run.start;
    }
    positions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::QualifiedName;

    #[test]
    fn no_relation_has_the_name_of_an_earlier_version() {
        let past = PastName { table: "\"a.b\".c".into(), time: DateTime::UNIX_EPOCH };
        let text = past.to_string();
        assert_eq!(PastName::parse(&text), Some(past));
        let (schema, name) = text.rsplit_once('.').unwrap();
        for lookalike in [QualifiedName::new("public", &text), QualifiedName::new(schema, name)] {
            assert_eq!(PastName::parse(&lookalike.to_string()), None);
        }
    }
}
