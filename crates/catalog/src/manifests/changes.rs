//! What changes a manifest. Each is one transaction, and none needs its author to be alone.

use std::sync::Arc;

use pivotwell_protocol::{DiskId, EpochId, Error, FileId, Result, SqlState, WrittenFile};

use super::{Description, Layout, REVISION, encode};
use crate::contents::{Edit, Meaning, Written};
use crate::database::repeated;
use crate::{Catalog, Durability, Statistics, Table, TableDefinition, Transaction, Views, values};

/// What a write does with its files.
#[derive(Clone)]
pub enum Change {
    Create {
        definition: TableDefinition,
        layout: Box<Layout>,
        replace: bool,
        /// The statement names no `copies`, so it may replace no table that has more than the layout.
        keeps_copies: bool,
    },
    Append(Arc<Table>),
    /// The files have the rows of `merged`, in the order of the manifest, and take their place.
    Merge {
        table: Arc<Table>,
        merged: Vec<FileId>,
    },
}

/// New holders for a file, unless it has been touched since the revision `changed`.
pub struct Relisting {
    pub table: i64,
    pub file: FileId,
    pub changed: u64,
    pub holders: Vec<DiskId>,
}

impl Change {
    pub fn definition(&self) -> &TableDefinition {
        match self {
            Self::Create { definition, .. } => definition,
            Self::Append(table) | Self::Merge { table, .. } => &table.definition,
        }
    }
}

/// The catalog before a write was planned.
#[derive(Default)]
pub struct AsOf {
    pub revision: u64,
    pub views: Arc<Views>,
}

impl Catalog {
    /// Makes all of `files` part of the table, once the transaction commits. `grown` gives its
    /// statistics with them. The write has `read` these tables and `views`, `as_of` then or later.
    pub fn write(
        &self,
        change: Change,
        mut files: Vec<Arc<WrittenFile>>,
        grown: impl Fn(&Statistics) -> Statistics + Send + Sync + 'static,
        (read, views, as_of): (Vec<Arc<Table>>, Vec<String>, AsOf),
    ) -> Result<()> {
        let revision = as_of.revision;
        let mut edits =
            Vec::from_iter(read.into_iter().map(|table| Edit::Read { table, revision }));
        edits.extend(views.into_iter().map(|name| {
            let meaning = as_of.views.get(&name).cloned().map_or(Meaning::Nothing, Meaning::View);
            Edit::ReadView(name, meaning)
        }));
        let table = match change {
            Change::Create { definition, layout, replace, keeps_copies } => {
                let (name, copies) = (definition.name.clone(), layout.copies);
                edits
                    .extend((replace && keeps_copies).then_some(Edit::MostCopies { name, copies }));
                let table = self.new_table(definition, Statistics::default())?;
                edits.push(Edit::CreateTable {
                    table: table.clone(),
                    layout: Some(*layout),
                    replace,
                });
                table
            }
            Change::Append(table) => {
                let has_keys =
                    self.layout(&table)?.is_some_and(|it| !it.constraints.keys.is_empty());
                if has_keys && !files.is_empty() {
                    edits.push(Edit::KeysChecked { table: table.clone(), revision });
                }
                table
            }
            Change::Merge { table, merged } => {
                if let Some(manifest) = self.manifests()?.tables.get(&table.id) {
                    manifest.pass_on_numbers(&merged, &mut files);
                }
                return self.edit([Edit::Merge { table: table.id, files, merged }]);
            }
        };
        let grow =
            move |now: &Table| Ok(Table { statistics: grown(&now.statistics), ..now.clone() });
        edits.push(Edit::Append { table, files, grow: Box::new(grow) });
        self.edit(edits)
    }

    pub fn relist(&self, relistings: &[Relisting]) -> Result<()> {
        self.revise(|db, revision| {
            let rows = relistings.iter().map(|it| {
                Ok(values![encode(&it.holders)?, revision, it.file.to_string(), it.changed])
            });
            db.execute_each(
                "UPDATE stored_files SET holders = $1, changed = $2 WHERE id = $3 AND changed = $4",
                rows.collect::<Result<Vec<_>>>()?,
            )?;
            let tables: std::collections::BTreeSet<_> =
                relistings.iter().map(|it| it.table).collect();
            touch(db, tables, revision)
        })
    }

    /// Notes the stored tables that an earlier version has dropped or replaced. A commit notes its own.
    pub fn note_dropped(&self, epoch: EpochId) -> Result<()> {
        self.commit_change(|db| mark_dropped(db, revise_in(db, epoch)?))
    }

    /// For a change that is safe to repeat.
    pub(super) fn revise<T>(&self, change: impl Fn(&Transaction, u64) -> Result<T>) -> Result<T> {
        repeated(|| {
            self.database().write(Durability::Now, |db| change(db, db.advance(REVISION, 1)?))
        })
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

/// Whether rows were added to the table after `revision`.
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
    files: &[WrittenFile],
) -> Result<()> {
    if let Some(layout) = &written.layout {
        db.execute(
            "INSERT INTO stored_tables (id, name, copies, rules, changed, purged)
             SELECT id, name, $2, $3, 0, 0 FROM tables WHERE id = $1",
            &values![table, layout.copies, encode(&(&layout.rules, &layout.constraints))?],
        )?;
    }
    replace(db, revision, &written.merged)?;
    add(db, table, revision, files)?;
    if !written.adds_rows {
        return touch(db, [table], revision);
    }
    let sql = "UPDATE stored_tables SET changed = $1, appended = $1 WHERE id = $2";
    db.execute(sql, &values![revision, table]).map(drop)
}

pub(crate) fn mark_dropped(db: &Transaction, revision: u64) -> Result<()> {
    let sql = "UPDATE stored_tables SET dropped = $1, changed = $1
               WHERE dropped IS NULL AND id NOT IN (SELECT id FROM tables)";
    db.execute(sql, &values![revision]).map(drop)
}

pub(super) fn add(
    db: &Transaction,
    table: i64,
    revision: u64,
    files: &[WrittenFile],
) -> Result<()> {
    let rows =
        files.iter().enumerate().map(|(ordinal, WrittenFile { file, row_groups, zones, .. })| {
            let stored =
                file.stored.as_ref().ok_or_else(|| Error::internal("a file is not stored"))?;
            let (size, checksum, row_groups) = (file.size, stored.checksum, row_groups.clone());
            let description = Description { size, checksum, row_groups, zones: zones.clone() };
            let description = encode(&(description, &stored.row_numbers))?;
            let holders = encode(&stored.holders.iter().map(|it| it.disk).collect::<Vec<_>>())?;
            Ok(values![stored.id.to_string(), table, revision, ordinal, holders, description])
        });
    let sql = "INSERT INTO stored_files VALUES ($1, $2, $3, $4, $3, NULL, $5, $6)
               ON CONFLICT (id) DO NOTHING";
    db.execute_each(sql, rows.collect::<Result<Vec<_>>>()?).map(drop)
}

fn replace(db: &Transaction, revision: u64, files: &[FileId]) -> Result<()> {
    let replaced = db.execute_each(
        "UPDATE stored_files SET replaced = $1, changed = $1 WHERE id = $2 AND replaced IS NULL",
        files.iter().map(|file| values![revision, file.to_string()]),
    )?;
    match replaced == files.len() as u64 {
        true => Ok(()),
        false => Err(Error::new(SqlState::SERIALIZATION_FAILURE, "the files have been merged")),
    }
}

fn touch(db: &Transaction, tables: impl IntoIterator<Item = i64>, revision: u64) -> Result<()> {
    let rows = tables.into_iter().map(|table| values![revision, table]);
    db.execute_each("UPDATE stored_tables SET changed = $1 WHERE id = $2", rows).map(drop)
}
