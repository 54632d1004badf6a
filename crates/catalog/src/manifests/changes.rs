//! What changes a manifest. Each is one transaction, and none needs its author to be alone.

use std::sync::Arc;

use itertools::Itertools;
use pivotwell_protocol::{DiskId, EpochId, Error, FileId, Result, SqlState};
use pivotwell_snapshot::{RowSet, TableSnapshot, WrittenFile};

use super::records::{NewFile, encode, rehomed};
use super::row_numbers::pass_on_numbers;
use super::{DeletionLogs, Layout, ManifestStore, REVISION};
use crate::contents::{Edit, Meaning, Written};
use crate::database::repeated;
use crate::{
    Catalog, Directory, Durability, Privilege, Statistics, Table, TableDefinition, Transaction,
    values,
};

/// In one transaction, for which commits wait.
const RELISTINGS_AT_ONCE: usize = 256;
/// In one round trip. It bounds the memory of a large commit.
const FILES_AT_ONCE: usize = 4096;

/// What a write does with its files.
#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "a statement has one")]
pub enum Change {
    Create {
        definition: TableDefinition,
        layout: Box<Layout>,
        replace: bool,
        /// The statement names no `copies`, so it may replace no table that has more than the layout.
        keeps_copies: bool,
    },
    /// The files are all that the table of the [version](Table::version) `old` has from now on.
    Refill {
        old: (i64, u32),
        definition: TableDefinition,
        layout: Layout,
        reason: crate::Refill,
        /// What the directory must follow.
        changes: Vec<crate::DirectoryChange>,
    },
    /// Gives the table other columns or rules. It has no files.
    Alter {
        table: Arc<Table>,
        altered: Altered,
        layout: Layout,
    },
    Append(Arc<Table>),
    /// Deletes rows, and appends the files. An updated row is deleted, and its new version appended.
    Modify {
        table: Arc<Table>,
        /// What the statement needs. The commit checks them again.
        privileges: Vec<Privilege>,
        /// False if each new row has the keys of a deleted one. Those cannot clash with any other.
        sets_keys: bool,
        /// The table as the statement read it.
        snapshot: TableSnapshot,
        /// Positions in `snapshot`.
        deleted: RowSet,
    },
    /// The files have the live rows of `merged`, and take the place of its files.
    Merge {
        table: Arc<Table>,
        merged: TableSnapshot,
        /// Set if they are sorted, and not in their old order: the level of the table's clustering.
        sorted: Option<u8>,
    },
}

/// What an `ALTER TABLE` that writes no file makes of a table, besides its layout.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Altered {
    pub definition: TableDefinition,
    /// The position that each column had. An added one had none.
    pub sources: Vec<Option<usize>>,
    /// What the directory must follow.
    pub changes: Vec<crate::DirectoryChange>,
}

/// New holders for a file, unless it has been touched since the revision `changed`.
pub struct Relisting {
    pub table: i64,
    pub file: FileId,
    pub changed: u64,
    pub holders: Vec<DiskId>,
}

impl Change {
    /// The one whose files it adds to, or takes from.
    pub fn existing_table(&self) -> Option<&Arc<Table>> {
        match self {
            Self::Append(table) | Self::Modify { table, .. } | Self::Merge { table, .. } => {
                Some(table)
            }
            Self::Create { .. } | Self::Refill { .. } | Self::Alter { .. } => None,
        }
    }

    pub fn definition(&self) -> &TableDefinition {
        match self {
            Self::Create { definition, .. } | Self::Refill { definition, .. } => definition,
            Self::Alter { altered, .. } => &altered.definition,
            Self::Append(table) | Self::Modify { table, .. } | Self::Merge { table, .. } => {
                &table.definition
            }
        }
    }
}

/// A table that a write may have read.
pub struct WriteSource {
    pub table: Arc<Table>,
    /// No row of it can fail to count in what the write puts into another table.
    pub is_copied: bool,
}

/// The catalog before a write was planned.
#[derive(Default)]
pub struct AsOf {
    pub revision: u64,
    pub directory: Arc<Directory>,
}

impl Catalog {
    /// Makes all of `files` part of the table, once the transaction commits. `grown` gives its
    /// statistics with them. The write has `read` these tables and `views`, `as_of` then or later.
    pub fn write(
        &self,
        change: Change,
        mut files: Vec<Arc<WrittenFile>>,
        grown: impl Fn(&Statistics) -> Statistics + Send + Sync + 'static,
        (read, views, as_of): (Vec<WriteSource>, Vec<String>, AsOf),
    ) -> Result<()> {
        let revision = as_of.revision;
        let mut edits = Vec::from_iter(read.iter().filter_map(|it| self.write_read(it, revision)));
        edits.extend(read.into_iter().map(|it| Edit::Read { table: it.table, revision }));
        edits.extend(views.into_iter().map(|name| {
            let meaning = Meaning::of_view(&name, &as_of.directory);
            Edit::ReadView(name, meaning)
        }));
        let keys_checked = |table: &Arc<Table>| {
            // It may have been altered since, which adds no key.
            let has_keys =
                self.latest_layout(table.id)?.is_some_and(|it| !it.constraints.keys.is_empty());
            let premise = Edit::KeysChecked { table: table.clone(), revision };
            Result::<_>::Ok((has_keys && !files.is_empty()).then_some(premise))
        };
        let mut privileges = vec![Privilege::Insert];
        let table = match change {
            Change::Create { definition, layout, replace, keeps_copies } => {
                let (name, copies) = (definition.name.clone(), layout.copies);
                edits
                    .extend((replace && keeps_copies).then_some(Edit::MostCopies { name, copies }));
                let table =
                    self.new_table(definition, Statistics::default(), layout.alterations.version)?;
                edits.push(Edit::CreateTable {
                    table: table.clone(),
                    layout: Some(*layout),
                    replace,
                });
                table
            }
            Change::Refill { old, definition, layout, reason, changes } => {
                let table =
                    self.new_table(definition, Statistics::default(), layout.alterations.version)?;
                edits.push(Edit::Refill { old, table: table.clone(), layout, reason });
                edits.extend(changes.into_iter().map(Edit::Directory));
                table
            }
            Change::Alter { table, altered: Altered { definition, sources, changes }, layout } => {
                let next = layout.clone();
                let revise = move |now: &Table| {
                    let statistics = now.statistics.altered(&definition.schema, &sources, &next)?;
                    Ok(Table { definition: definition.clone(), statistics, ..now.clone() })
                };
                crate::unreadable::encode_checked(
                    &table.definition.name,
                    &revise(&table)?.definition.schema,
                )?;
                let changes = changes.into_iter().map(Edit::Directory);
                return self.edit([alter(table, layout, true, revise)].into_iter().chain(changes));
            }
            Change::Append(table) => {
                edits.extend(keys_checked(&table)?);
                table
            }
            Change::Modify { table, privileges: needed, sets_keys, snapshot, deleted } => {
                let kept = || Edit::KeysKept(table.clone());
                edits.extend(keys_checked(&table)?.map(|it| if sets_keys { it } else { kept() }));
                privileges = needed;
                if !deleted.is_empty() {
                    let rows = snapshot.files().rows_by_file(&deleted)?;
                    edits.push(Edit::Delete { table: table.id, rows, _pin: snapshot });
                }
                table
            }
            Change::Merge { table, merged, sorted } => {
                if sorted.is_none() {
                    pass_on_numbers(merged.files(), &mut files);
                }
                return self.edit([Edit::Merge { table, files, merged, sorted }]);
            }
        };
        let version = table.layout_version;
        let grow = move |now: &Table| {
            let mut statistics = grown(&now.statistics);
            // An empty table takes its columns' statistics from the files, which have other columns.
            if now.layout_version != version && now.statistics.rows.0 == 0 {
                statistics.columns = vec![Default::default(); now.definition.schema.fields().len()];
            }
            Ok(Table { statistics, ..now.clone() })
        };
        edits.push(Edit::Append { table, files, privileges, grow: Box::new(grow) });
        self.edit(edits)
    }

    /// Has the table sorted by these columns from now on, in the background. The transaction needs an open write.
    pub fn cluster_by(&self, table: Arc<Table>, columns: Vec<usize>) -> Result<()> {
        let mut layout =
            self.layout(&table)?.ok_or_else(|| Error::internal("a table is not stored"))?;
        layout.cluster_by(&columns)?;
        self.edit([alter(table, layout, false, |now| Ok(now.clone()))])
    }

    /// Notes the stored tables that an earlier version has dropped or replaced. A commit notes its own.
    pub fn note_dropped(&self, epoch: EpochId) -> Result<()> {
        self.commit_change(|db| mark_dropped(db, revise_in(db, epoch)?))
    }
}

/// The `layout` still has the version of `table`.
fn alter(
    table: Arc<Table>,
    mut layout: Layout,
    changes_columns: bool,
    revise: impl Fn(&Table) -> Result<Table> + Send + Sync + 'static,
) -> Edit {
    let layout_version = table.layout_version + 1;
    layout.alterations.version = layout_version;
    let revise = move |now: &Table| Ok(Table { layout_version, ..revise(now)? });
    Edit::Alter { table, layout: layout.into(), revise: Box::new(revise), changes_columns }
}

impl ManifestStore {
    pub fn relist(&self, relistings: &[Relisting]) -> Result<()> {
        relistings.chunks(RELISTINGS_AT_ONCE).try_for_each(|some| {
            self.revise(|db, revision| {
                let rows = some.iter().map(|Relisting { file, changed, holders, .. }| {
                    let amendments = rehomed(db, *file, holders, revision)?;
                    Ok(values![encode(holders)?, amendments, revision, file.to_string(), changed])
                });
                let sql = "UPDATE stored_files SET holders = $1, amendments = $2, changed = $3
                           WHERE id = $4 AND changed = $5";
                db.execute_each(sql, rows.collect::<Result<Vec<_>>>()?)?;
                touch(db, some.iter().map(|it| it.table).unique(), revision)
            })
        })
    }

    /// For a change that is safe to repeat.
    pub(super) fn revise<T>(&self, change: impl Fn(&Transaction, u64) -> Result<T>) -> Result<T> {
        repeated(|| self.database.write(Durability::Now, |db| change(db, db.advance(REVISION, 1)?)))
    }
}

/// Raises the revision for a change to what tables hold. An epoch that was given up cannot.
pub(crate) fn revise_in(db: &Transaction, epoch: EpochId) -> Result<u64> {
    // An update, so that the epoch cannot be closed before this commits.
    let sql = "UPDATE epochs SET closed = 0 WHERE id = $1 AND closed = 0";
    if db.execute(sql, &values![epoch.0 as i64])? == 0 {
        let message = "the write was given up, since its coordinator was silent for too long";
        return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Nothing has changed. Run the statement again."));
    }
    db.advance(REVISION, 1)
}

/// Whether rows were added to the table, or deleted from it, after `revision`.
pub(crate) fn has_rows_since(db: &Transaction, table: i64, revision: u64) -> Result<bool> {
    let sql = "SELECT id FROM stored_tables WHERE id = $1 AND appended > $2";
    Ok(db.value::<i64>(sql, &values![table, revision])?.is_some())
}

/// Whether the table of this name is stored with more than `copies`.
pub(crate) fn has_more_copies(db: &Transaction, name: &str, copies: usize) -> Result<bool> {
    let sql = "SELECT id FROM stored_tables
               WHERE id IN (SELECT id FROM tables WHERE name = $1) AND copies > $2";
    Ok(db.value::<i64>(sql, &values![name, copies])?.is_some())
}

/// `files` are those of `written`, with the holders that they have now.
pub(crate) fn save_written(
    db: &Transaction,
    revision: u64,
    table: i64,
    written: &Written,
    files: &[&WrittenFile],
    logs: &mut DeletionLogs,
) -> Result<()> {
    let mut files = files.iter().copied().map(NewFile::of).collect::<Result<Vec<_>>>()?;
    if let Some(layout) = &written.layout {
        // Restored rows keep their numbers.
        let next_row = files.iter().flat_map(|it| &it.numbers).map(|run| run.end).max();
        db.execute(
            "INSERT INTO stored_tables (id, name, copies, layout, changed, purged, next_row)
             SELECT id, name, $2, $3, 0, 0, $4 FROM tables WHERE id = $1",
            &values![table, layout.copies, layout.encode()?, next_row.unwrap_or(0)],
        )?;
    }
    if let Some(layout) = &written.altered {
        db.execute(
            "UPDATE stored_tables SET layout = $1 WHERE id = $2",
            &values![layout.encode()?, table],
        )?;
    }
    let layout_version = written.files_version.unwrap_or_default();
    if written.sorted.is_some() {
        let carried_over = written.deleted.values().map(RowSet::len).sum();
        logs.replace_by_sorted(db, revision, &written.merged, carried_over)?;
    } else {
        logs.replace(
            db,
            revision,
            &written.merged,
            layout_version,
            files.iter().map(|it| (it.id, it.shape.rows())),
        )?;
    }
    let level = match (written.sorted, &written.merged[..]) {
        (Some(level), _) => level,
        (None, [rewritten]) => rewritten.record.level,
        (None, _) => 0,
    };
    for file in &mut files {
        file.level = written.levels.get(&file.id).copied().unwrap_or(level);
        file.layout_version = layout_version;
    }
    let unnumbered = Vec::from_iter(files.iter_mut().filter(|file| file.numbers.is_empty()));
    let rows: u64 = unnumbered.iter().map(|file| file.shape.rows().0).sum();
    let sql = "UPDATE stored_tables
               SET changed = $1, appended = coalesce($2, appended), next_row = next_row + $3
               WHERE id = $4 RETURNING next_row - $3";
    let appended = written.changes_rows.then_some(revision);
    let next = db.value::<u64>(sql, &values![revision, appended, rows, table])?;
    let mut next =
        next.ok_or_else(|| Error::new(SqlState::SERIALIZATION_FAILURE, "the table is gone"))?;
    for file in unnumbered {
        let first = next;
        next += file.shape.rows().0;
        file.numbers.push(first..next);
    }
    add(db, table, revision, files)
}

pub(crate) fn mark_dropped(db: &Transaction, revision: u64) -> Result<()> {
    let sql = "UPDATE stored_tables SET dropped = $1, changed = $1
               WHERE dropped IS NULL AND id NOT IN (SELECT id FROM tables)";
    db.execute(sql, &values![revision]).map(drop)
}

/// Those that are listed already are skipped.
pub(super) fn add(db: &Transaction, table: i64, revision: u64, files: Vec<NewFile>) -> Result<()> {
    let sql = "INSERT INTO stored_files (id, table_id, added, ordinal, changed, holders, record, layout_version)
               VALUES ($1, $2, $3, $4, $3, $5, $6, $7) ON CONFLICT (id) DO NOTHING";
    let rows = files.into_iter().enumerate().map(|(ordinal, file)| {
        let (id, holders, version) =
            (file.id.to_string(), encode(&file.holders)?, file.layout_version);
        Ok(values![id, table, revision, ordinal, holders, file.encode_record()?, version])
    });
    for some in &rows.chunks(FILES_AT_ONCE) {
        db.execute_each(sql, some.collect::<Result<Vec<_>>>()?)?;
    }
    Ok(())
}

fn touch(db: &Transaction, tables: impl IntoIterator<Item = i64>, revision: u64) -> Result<()> {
    let rows = tables.into_iter().map(|table| values![revision, table]);
    db.execute_each("UPDATE stored_tables SET changed = $1 WHERE id = $2", rows).map(drop)
}
