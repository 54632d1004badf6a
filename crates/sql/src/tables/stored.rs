//! Stored tables, as SQL sees them: where their files are asked for, and what a write adds.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use chrono::{DateTime, Utc};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{LogicalPlanBuilder, ident};
use futures::future::BoxFuture;
use itertools::izip;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use pivotwell_catalog::{
    Layout, Statistics, Table, TableDefinition, Written, conflict, row_conflict,
};
use pivotwell_dialect::to_error;
use pivotwell_formats::scan::{MAPPED_NAMES, initial_value_note};
use pivotwell_planner::query::TableSnapshot;
use pivotwell_protocol::{Bytes, Error, FieldId, FileId, Result, Rows, SqlState};
use pivotwell_snapshot::{
    Deletions, FileEntry, RowsByFile, SnapshotName, UNCOMMITTED, WrittenFile,
};

use super::{PinnedTable, Tables};
use crate::lower::{Lowered, lower};
use crate::statistics;

/// What knows the files of stored tables, and who holds them.
pub trait StoredFiles: Send + Sync {
    /// The files of each table, all as of one moment. None is deleted while its snapshot is held.
    fn pin(&self, tables: Vec<Arc<Table>>) -> BoxFuture<'_, Result<Vec<TableSnapshot>>>;

    /// The same for the table with the id `table` as of a `time`, when it had the rows of this `revision` or a
    /// later one. `None` if that version is no longer retained.
    fn pin_past(
        &self,
        table: i64,
        revision: u64,
        time: DateTime<Utc>,
    ) -> BoxFuture<'_, Result<Option<TableSnapshot>>>;

    /// Fails if stored tables must not be touched.
    fn check(&self) -> BoxFuture<'_, Result<()>>;

    /// It may wait for the catalog.
    fn count(&self, table: &Table) -> Result<FileCounts>;

    /// How many files are short of copies, by the name of the table that they are, were or will be
    /// part of. Names with none are left out. It may wait for the catalog.
    fn under_replicated(&self) -> Result<BTreeMap<String, u64>>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FileCounts {
    pub files: u64,
    pub under_replicated: u64,
    /// Of a stored table: how many copies each file should have, and the size of one of each.
    pub copies: Option<u64>,
    pub bytes: Option<Bytes>,
    /// Of a table with `CLUSTER BY`.
    pub unsorted_rows: Option<Rows>,
    /// Of a stored table: the earliest time as of which it can be read, and the size of one copy of the files
    /// that only its earlier versions need.
    pub retained_since: Option<DateTime<Utc>>,
    pub retained_bytes: Option<Bytes>,
}

pub type LeftOut = HashSet<FileId>;

impl Tables {
    /// The transaction's queries do not read these committed files, for as long as the result is held.
    pub fn leave_out(&self, files: LeftOut) -> Arc<LeftOut> {
        let files = Arc::new(files);
        *self.0.left_out.lock() = Arc::downgrade(&files);
        files
    }

    pub(super) fn left_out(&self) -> Option<Arc<LeftOut>> {
        self.0.left_out.lock().upgrade()
    }

    /// Until this is called, there are no stored tables to read.
    pub fn find_stored_files_with(&self, stored: Arc<dyn StoredFiles>) {
        self.0.stored.get_or_init(|| stored);
    }

    pub(super) fn stored(&self) -> Result<&dyn StoredFiles> {
        let stored = self.0.stored.get().map(Arc::as_ref);
        stored.ok_or_else(|| Error::internal("stored tables are not served here"))
    }

    pub(crate) async fn under_replicated(&self) -> Result<BTreeMap<String, u64>> {
        let Some(stored) = self.0.stored.get().cloned() else { return Ok(BTreeMap::new()) };
        let counting = tokio::task::spawn_blocking(move || stored.under_replicated());
        counting.await.map_err(Error::internal)?
    }

    pub(super) async fn pin_stored(&self, tables: Vec<Arc<Table>>) -> Result<Vec<PinnedTable>> {
        let mut files = self.files_of(&tables).await?;
        if let Some(left_out) = self.left_out() {
            let is_read =
                |it: &&Arc<FileEntry>| it.stored_id().is_none_or(|id| !left_out.contains(&id));
            for all in &mut files {
                *all =
                    all.clone().with_files(all.files().iter().filter(is_read).cloned().collect());
            }
        }
        tables.into_iter().zip(files).map(|(it, files)| self.with_layout(it, files)).collect()
    }

    /// For `files` that have been pinned. It fails with 40001 if the table has been altered since it was
    /// looked up, and so may have files with other columns.
    pub(super) fn with_layout(
        &self,
        table: Arc<Table>,
        files: TableSnapshot,
    ) -> Result<PinnedTable> {
        let layout =
            self.0.catalog.layout(&table)?.ok_or_else(|| conflict(&table.definition.name))?;
        Ok(PinnedTable::stored(table, files, layout))
    }

    /// Of each table, the committed files and then the transaction's own.
    pub(super) async fn files_of(&self, tables: &[Arc<Table>]) -> Result<Vec<TableSnapshot>> {
        if tables.is_empty() {
            return Ok(Vec::new());
        }
        let own = tables.iter().map(|it| self.0.catalog.written_to(it).unwrap_or_default());
        let own: Vec<_> = own.collect();
        let committed = tables
            .iter()
            .zip(&own)
            .filter(|(_, own)| own.layout.is_none() && own.undropped.is_none());
        let committed = committed.map(|(table, _)| table.clone()).collect();
        let (mut committed, mut files) =
            (self.stored()?.pin(committed).await?.into_iter(), Vec::new());
        for (table, own) in tables.iter().zip(&own) {
            let before = match (&own.layout, &own.undropped) {
                (Some(new), _) => {
                    let fields = new.fields.by_zone_key(&table.definition.schema);
                    TableSnapshot::inline(Default::default(), fields)
                }
                (_, Some(dropped)) => {
                    let pinning =
                        self.stored()?.pin_past(table.id, dropped.revision - 1, dropped.last_seen);
                    pinning.await?.ok_or_else(|| conflict(&table.definition.name))?
                }
                _ => committed.next().unwrap_or_default(),
            };
            let entries = self.own_entries(table, &before, own)?;
            files.push(before.with_own(entries));
        }
        Ok(files)
    }

    /// The entries of the files that the transaction has added, or has deleted rows from.
    ///
    /// It fails if another has since changed one of those rows. The transaction can then not commit, and
    /// would see two versions of the row.
    fn own_entries(
        &self,
        table: &Table,
        committed: &TableSnapshot,
        own: &Written,
    ) -> Result<Vec<Arc<FileEntry>>> {
        let manifests = self.0.catalog.manifest_store().last_read();
        let next_row = manifests.tables.get(&table.id).map_or(0, |it| it.next_row);
        let mut entries = numbered_entries(next_row, &own.files);
        let is_there =
            |id| entries.contains_key(&Some(id)) || self.entry_in(committed, id).is_some();
        let (unmoved, moved): (RowsByFile, _) =
            RowsByFile::clone(&own.deleted).into_iter().partition(|(id, _)| is_there(*id));
        let revision = match committed.name() {
            SnapshotName::Stored { revision, .. } => *revision,
            _ => 0,
        };
        let moved = self.0.catalog.manifest_store().locate_rows(moved, revision)?.all_found()?;
        for (id, rows) in unmoved.into_iter().chain(moved) {
            let entry = entries.remove(&Some(id)).or_else(|| self.entry_in(committed, id).cloned());
            let mut entry = entry.ok_or_else(row_conflict)?;
            let deleted = entry.deleted_positions()?;
            if !deleted.is_disjoint(&rows) {
                return Err(row_conflict());
            }
            Arc::make_mut(&mut entry).deleted = Deletions::of(&(deleted | rows));
            entries.insert(Some(id), entry);
        }
        Ok(entries.into_values().collect())
    }

    /// The entry of a committed file, if `snapshot` has it.
    fn entry_in<'a>(&self, snapshot: &'a TableSnapshot, id: FileId) -> Option<&'a Arc<FileEntry>> {
        let key = self.0.catalog.manifest_store().last_read().files.get(id)?.entry.key();
        snapshot.files().get(key).filter(|entry| entry.stored_id() == Some(id))
    }

    /// It may wait for the catalog.
    pub(super) fn count_stored(&self, table: &Table) -> Result<FileCounts> {
        let Written { layout, files, .. } = self.0.catalog.written_to(table).unwrap_or_default();
        let mut counts = match layout {
            Some(layout) => FileCounts { copies: Some(layout.copies as u64), ..Default::default() },
            None => self.stored()?.count(table)?,
        };
        counts.files += files.len() as u64;
        counts.bytes = Some(files.iter().map(|it| it.file.size).chain(counts.bytes).sum());
        Ok(counts)
    }

    /// A query for all rows of these files of a stored table. It fails if the table lacks one.
    pub async fn rows_of(&self, table: Arc<Table>, wanted: &[FileId]) -> Result<Lowered> {
        let files = self.only_files(&table, wanted).await?;
        let source = provider_as_source(Arc::new(self.with_layout(table, files)?));
        let plan = LogicalPlanBuilder::scan("files", source, None).and_then(|it| it.build());
        lower(&plan.map_err(to_error)?, &self.0.base).await
    }

    pub(super) async fn only_files(
        &self,
        table: &Arc<Table>,
        wanted: &[FileId],
    ) -> Result<TableSnapshot> {
        let all = self.files_of(std::slice::from_ref(table)).await?.remove(0);
        let found = wanted.iter().map(|&id| {
            let own = || all.files().added_since(UNCOMMITTED).find(|it| it.stored_id() == Some(id));
            self.entry_in(&all, id).or_else(own).cloned()
        });
        let found = found.collect::<Option<_>>().ok_or_else(|| {
            Error::new(SqlState::SERIALIZATION_FAILURE, "the table has other files now")
        })?;
        Ok(all.with_files(found))
    }

    /// A query for all rows of `files`, which are in no table yet, in the order of the column `key`.
    pub async fn sorted_rows_of(
        &self,
        definition: TableDefinition,
        layout: &Layout,
        files: Vec<WrittenFile>,
        key: FieldId,
    ) -> Result<Lowered> {
        let (schema, files) = (&definition.schema, Vec::from_iter(files.into_iter().map(Arc::new)));
        let key = layout.fields.ids().zip(schema.fields()).find(|(id, _)| *id == key);
        let key = ident(key.ok_or_else(|| Error::internal("strays have no such column"))?.1.name());
        let entries = izip!(&files, 0..).map(|(file, at)| file.uncommitted_entry(at)).collect();
        let snapshot = TableSnapshot::inline(entries, layout.fields.by_zone_key(schema));
        let statistics = grown(&Statistics::default(), schema, &files, Rows(0));
        let table = Arc::new(Table::new(0, definition, statistics));
        let source = provider_as_source(Arc::new(PinnedTable::new(table, snapshot)));
        let plan = LogicalPlanBuilder::scan("files", source, None);
        let plan = plan.and_then(|scan| scan.sort([key.sort(true, false)])?.build());
        lower(&plan.map_err(to_error)?, &self.0.base).await
    }
}

/// The entries of a transaction's `own` files. Their rows are numbered on from the table's `next_row`, as they
/// will be once it has committed. A seeded sample goes by that.
fn numbered_entries(
    next_row: u64,
    own: &[Arc<WrittenFile>],
) -> BTreeMap<Option<FileId>, Arc<FileEntry>> {
    // Restored files bring their numbers along.
    let restored = own.iter().flat_map(|it| &it.file.stored).flat_map(|it| &it.row_numbers);
    let mut next = restored.map(|run| run.end).fold(next_row, u64::max);
    let entries = izip!(own, 0..).map(|(written, at)| {
        let (mut written, rows) = (WrittenFile::clone(written), written.rows().0);
        if let Some(stored) = written.file.stored.as_mut().filter(|it| it.row_numbers.is_empty()) {
            stored.row_numbers.push(next..next + rows);
            next += rows;
        }
        (written.stored_id(), written.uncommitted_entry(at))
    });
    entries.collect()
}

/// The schema of a table's files. It gives each column its id, and says which take no NULL.
pub fn file_schema(table: &Schema, layout: &Layout) -> SchemaRef {
    let mut ids =
        layout.fields.ids().map(|id| (PARQUET_FIELD_ID_META_KEY.into(), id.0.to_string()));
    let fields = table.fields().iter().zip(&layout.rules).map(|(field, rule)| {
        let mut field = Field::clone(field).with_nullable(!rule.required);
        field.metadata_mut().extend(ids.next());
        field
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// The columns of a table that has been altered, as a scan finds them in files that were written before.
pub(super) fn columns_by_id(table: &Schema, layout: &Layout) -> SchemaRef {
    let columns = izip!(table.fields(), layout.fields.ids(), layout.fields.names_without_ids());
    let fields = columns.map(|(field, id, name_without_id)| {
        let mut field = Field::clone(field);
        let notes = field.metadata_mut();
        notes.insert(PARQUET_FIELD_ID_META_KEY.into(), id.0.to_string());
        notes.insert(MAPPED_NAMES.into(), name_without_id.unwrap_or_default().into());
        notes.extend(layout.alterations.initial_values.get(&id).map(|it| initial_value_note(it)));
        field
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// A table's statistics, once `files` are part of it and some rows are `deleted`.
/// What `ANALYZE` found is kept, and scaled.
pub fn grown(
    before: &Statistics,
    schema: &Schema,
    files: &[Arc<WrittenFile>],
    deleted: Rows,
) -> Statistics {
    let rows: Rows = files.iter().map(|it| it.rows()).sum();
    if before.rows.0 > 0 {
        let after = before.rows.0.saturating_add(rows.0).saturating_sub(deleted.0);
        return statistics::resize(before, Some(Rows(after)), None);
    }
    let of_column =
        |column| files.iter().filter_map(|it| it.value_bytes.get(column).copied()).sum();
    statistics::from_footers(schema, rows, (0..schema.fields().len()).map(of_column))
}
