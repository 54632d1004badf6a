//! Runs a query whose rows go into a stored table. It is an ordinary query, with its row in the
//! history, whose result is the list of its files.
//!
//! The table has the files from the end of the statement for its own transaction, and from the commit
//! for all others.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::TryStreamExt;
use pivotwell_catalog::{AsOf, Change, Layout, LoadHistory, WriteSource, conflict, not_gathered};
use pivotwell_executor::compile::changes::ChangeReport;
use pivotwell_formats::write::written_files;
use pivotwell_protocol::{Bytes, Error, Result, RowOrder, Rows, Settings, SqlState, Totals};
use pivotwell_snapshot::WrittenFile;
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::{Modifying, Tables, Verb, file_schema, grown, with_former_position};

use super::changed_rows::ChangedRows;
use super::commands::iceberg::ForIceberg;
use super::history::Record;
use super::stored_limit::StoredLimit;
use super::strays::order_of_compaction;
use super::{Answer, Engine, Interrupt};
use crate::driver::RunningQuery;
use crate::storage::Write;

pub enum PlannedWrite {
    Stored(Box<Writing>),
    Iceberg(Box<ForIceberg>),
}

/// A write that has been planned.
pub struct Writing {
    pub change: Change,
    pub layout: Layout,
    /// `None` makes an empty table.
    pub rows: Option<Lowered>,
    /// It is no error if another statement creates the table first.
    pub if_not_exists: bool,
    /// The tables that its query may read.
    pub read: Vec<WriteSource>,
    /// The views that it reads.
    pub views: Vec<String>,
    /// The positions of those that a [`Change::Refill`] does not carry over.
    pub added_columns: Vec<usize>,
    /// Set if its rows are changes, which may delete rows as well as append them.
    pub modifying: Option<Modifying>,
    /// The columns of its `RETURNING`.
    pub returning: Option<SchemaRef>,
    /// In the place of `rows`, for an insert that is to be [gathered](super::gathering).
    pub computed: Option<RecordBatch>,
    /// The files that the version had loaded which it restores.
    pub restored_loads: Option<LoadHistory>,
}

impl Writing {
    /// For a write that no statement has asked for.
    pub fn of_rows(change: Change, layout: Layout, rows: Lowered) -> Self {
        let (if_not_exists, read, views, added_columns, modifying, returning) = Default::default();
        Self {
            change,
            layout,
            rows: Some(rows),
            if_not_exists,
            read,
            views,
            added_columns,
            modifying,
            returning,
            computed: None,
            restored_loads: None,
        }
    }

    pub fn verb(&self) -> Option<&'static str> {
        match self.change {
            Change::Create { .. } => self.rows.as_ref().map(|_| "SELECT"),
            _ => Some(self.modifying.as_ref().map_or(Verb::Insert, |it| it.verb).tag()),
        }
    }
}

/// A write that is in its transaction.
pub struct Staged {
    /// `None` if it had nothing to do.
    pub write: Option<Arc<Write>>,
    /// Its query, if that would make the same rows again.
    pub repeatable: Option<Lowered>,
    pub returned: Option<Answer>,
    pub unrecorded: Unrecorded,
}

/// What a write that has succeeded leaves for its [`Staged`].
#[derive(Default)]
struct Written {
    rows: Rows,
    write: Option<Arc<Write>>,
    repeatable: Option<Lowered>,
    returned: Option<Answer>,
}

/// The history has yet to be told how the write ended.
pub struct Unrecorded {
    pub record: Record,
    totals: Totals,
    pub rows: Rows,
    pub creates: bool,
}

impl Unrecorded {
    /// For a write that has run no query.
    pub fn of_whole_tables(record: Record, rows: Rows) -> Self {
        Self { record, totals: Totals::default(), rows, creates: true }
    }

    pub async fn record(self, error: Option<&Error>) -> Result<()> {
        self.record.end(self.totals, error).await
    }

    /// For a write that has not committed, and so fails if this does.
    pub async fn record_or_fail(self, error: Option<&Error>) -> Result<()> {
        self.record.end_answer(self.totals, error, None).await
    }
}

/// On whose behalf a write runs.
pub struct Writer {
    pub engine: Arc<Engine>,
    /// Those of its transaction.
    pub tables: Tables,
    pub record: Record,
    pub user: String,
    pub settings: Settings,
    pub interrupt: Interrupt,
    pub limit: Option<StoredLimit>,
}

impl Writer {
    /// Waits for `planning`, unless the statement is interrupted or its query cancelled.
    pub async fn plan<T>(&self, planning: impl Future<Output = Result<T>>) -> Result<T> {
        self.interrupt.guard(self.record.owned.until_cancelled(planning)).await
    }

    /// For a write that rests on nothing that it has read.
    pub async fn run(self, planned: Result<Option<Writing>>) -> Result<Staged> {
        self.run_as_of(AsOf::default(), planned).await
    }

    /// It was `planned` on the tables `as_of` then, or later. If it fails, or planning has, the
    /// history is told.
    pub async fn run_as_of(self, as_of: AsOf, planned: Result<Option<Writing>>) -> Result<Staged> {
        let mut totals = Totals::default();
        let creates = matches!(
            planned,
            Ok(Some(Writing { change: Change::Create { .. } | Change::Refill { .. }, .. }))
        );
        let outcome = match planned {
            Ok(Some(writing)) => self.write(writing, as_of, &mut totals).await,
            other => other.map(|_| Written::default()),
        };
        let rows = outcome.as_ref().map_or(Rows(0), |written| written.rows);
        let unrecorded = Unrecorded { record: self.record, totals, rows, creates };
        match outcome {
            Ok(Written { write, repeatable, returned, .. }) => {
                Ok(Staged { write, repeatable, returned, unrecorded })
            }
            Err(error) => {
                let _ = unrecorded.record(Some(&error)).await;
                Err(error)
            }
        }
    }

    async fn write(&self, writing: Writing, as_of: AsOf, totals: &mut Totals) -> Result<Written> {
        let Writing {
            mut change,
            layout,
            rows,
            if_not_exists,
            read,
            views,
            added_columns,
            modifying,
            returning,
            computed,
            restored_loads,
        } = writing;
        // Its files would have their columns under the wrong ids.
        if change.existing_table().is_some_and(|it| it.layout_version != layout.alterations.version)
        {
            return Err(conflict(&change.definition().name));
        }
        let schema = change.definition().schema.clone();
        let beginning = self.engine.storage.begin_write(&change.definition().name, layout.copies);
        let write = self.interrupt.guard(beginning).await?;
        let (mut written, mut files, mut deleted_rows) = (Written::default(), Vec::new(), Rows(0));
        if let Some(computed) = computed {
            written.rows = Rows(computed.num_rows() as u64);
            self.note_rows_written(written.rows);
            // Near the limit, only the size of its own file can tell.
            let size = Bytes(computed.get_array_memory_size() as u64);
            self.limit.iter().try_for_each(|it| it.check(size)).map_err(|_| not_gathered())?;
        } else if let Some(rows) = rows {
            let columns = modifying.as_ref().map(|it| it.columns);
            let mut file_schema = file_schema(&schema, &layout);
            if let Change::Merge { sorted: Some(_), .. } = change {
                file_schema = with_former_position(&file_schema);
            }
            let target = match (&change, &modifying) {
                (Change::Merge { merged, .. }, _) => {
                    write.target(order_of_compaction(merged.files()))
                }
                (Change::Create { .. }, _) => write.target_of_load(),
                (Change::Append(table), None) if table.statistics.rows == Rows(0) => {
                    write.target_of_load()
                }
                _ => write.target(RowOrder::StraysApart),
            };
            let new_columns = match (&change, &modifying) {
                (Change::Merge { .. }, _) => Vec::new(),
                (Change::Refill { .. }, _) => added_columns,
                (_, Some(modifying)) => modifying.new_columns.clone(),
                (_, None) => Vec::from_iter(0..schema.fields().len()),
            };
            let rows = rows.writing(target, file_schema, columns, new_columns)?;
            let is_of_use =
                self.tables.catalog().has_several_statements() && rows.query.is_repeatable();
            written.repeatable = is_of_use.then(|| rows.clone());
            let snapshot = rows.snapshot_of(&change.definition().name);
            let hold = |file: &_| write.hold(from_ref(file));
            let mut changed = self.changes_of(rows, returning.as_ref(), totals, hold).await?;
            written.rows = changed.rows_written;
            match (&change, modifying) {
                (Change::Append(table), Some(Modifying { verb, privileges, sets_keys, .. })) => {
                    (written.rows, deleted_rows) =
                        (changed.count(verb)?, Rows(changed.old_rows.len()));
                    self.note_rows_written(written.rows);
                    if let Some(columns) = returning {
                        written.returned = Some(changed.take_returned(verb, columns, self).await?);
                    }
                    let (table, deleted) = (table.clone(), changed.old_rows);
                    change = Change::Modify { table, privileges, sets_keys, snapshot, deleted };
                }
                (Change::Merge { merged, .. }, _)
                    if merged.files().summary().live_rows() != written.rows =>
                {
                    return Err(Error::internal("a compaction has not written each row once"));
                }
                _ => {}
            }
            if let Some(summary) = changed.summary.take() {
                self.tables.remember_load(write.id(), summary);
            }
            files = self.sort_strays(&write, change.definition(), &layout, changed.files).await?;
            files = self.interrupt.guard(write.secure(&files)).await?;
        }
        let files = Vec::from_iter(files.into_iter().map(Arc::new));
        let (catalog, added) = (self.tables.catalog().clone(), files.clone());
        let grown = move |before: &_| grown(before, &schema, &added, deleted_rows);
        let staging = async move {
            let name = change.definition().name.clone();
            catalog.write(change, files, grown, (read, views, as_of))?;
            restored_loads.map_or(Ok(()), |from| catalog.inherit_loads(&name, from))
        };
        match self.engine.threads.finish(staging).await {
            Err(error) if if_not_exists && error.state == SqlState::DUPLICATE_TABLE => {
                Ok(Written::default())
            }
            staged => staged.map(|()| Written { write: Some(Arc::new(write)), ..written }),
        }
    }

    /// For the history, which shows them while it runs too.
    pub fn note_rows_written(&self, rows: Rows) {
        *self.record.owned.rows_written.lock() = Some(rows);
    }

    pub async fn submit(&self, rows: Lowered) -> Result<RunningQuery> {
        self.note_rows_written(Rows(0));
        let (engine, id) = (self.engine.clone(), self.record.id);
        let (user, settings) = (self.user.clone(), self.settings.clone());
        let (ordering, _wanted) = engine.ordering(&user);
        let submitting = async move { engine.driver.submit(id, user, rows, settings, &ordering) };
        self.interrupt.guard(self.engine.threads.run(submitting)).await
    }

    /// Runs a query that has a target, and returns the files of its committed slices, in the order of
    /// its input.
    pub async fn files_of(
        &self,
        rows: Lowered,
        totals: &mut Totals,
        on_each: impl Fn(&WrittenFile),
    ) -> Result<Vec<WrittenFile>> {
        self.changes_of(rows, None, totals, on_each).await.map(|changed| changed.files)
    }

    /// The same, with the rows that it deletes, and those of its `returning` columns.
    async fn changes_of(
        &self,
        rows: Lowered,
        returning: Option<&SchemaRef>,
        totals: &mut Totals,
        on_each: impl Fn(&WrittenFile),
    ) -> Result<ChangedRows> {
        let has_reports = rows.program.writing().is_some_and(|it| it.changes.is_some());
        let mut running = self.submit(rows).await?;
        let collecting = async {
            let mut changed = ChangedRows::default();
            loop {
                let batch = running.try_next().await?;
                if running.take_retraction() {
                    changed = ChangedRows::default();
                }
                let Some(batch) = batch else {
                    changed.files.sort_by_key(|file| (file.strays_of, file.place));
                    return Ok(changed);
                };
                let reports = match has_reports {
                    true => ChangeReport::all_in(&batch)?,
                    false => vec![ChangeReport::Files(written_files(&batch)?)],
                };
                let known = changed.files.len();
                for report in reports {
                    changed.add(report, returning, self).await?;
                }
                changed.files[known..].iter().for_each(&on_each);
                self.note_rows_written(changed.rows_written);
                self.limit.iter().try_for_each(|it| it.check(changed.size))?;
            }
        };
        let changed = self.interrupt.guard(collecting).await;
        *totals = running.totals();
        changed
    }
}
