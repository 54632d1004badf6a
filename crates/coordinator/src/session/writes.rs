//! Runs a query whose rows go into a stored table. It is an ordinary query, with its row in the
//! history, whose result is the list of its files.
//!
//! The table has the files from the end of the statement for its own transaction, and from the commit
//! for all others.

use std::slice::from_ref;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use pivotwell_catalog::{AsOf, Change, Layout, Table};
use pivotwell_formats::write::written_files;
use pivotwell_protocol::{Error, Result, Rows, Settings, SqlState, Totals, WrittenFile, Zone};
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::{Tables, file_schema, grown};

use super::history::Record;
use super::{Done, Engine, Interrupt, Parameter, Session, Statement, replacing};
use crate::driver::RunningQuery;
use crate::storage::Write;

/// Every coordinator holds every zone. So beyond this many, a write's files have one each, and not
/// one for each row group.
const FILES_WITH_FINE_ZONES: usize = 64;

/// A write that has been planned.
pub struct Writing {
    pub change: Change,
    pub layout: Layout,
    /// `None` makes an empty table.
    pub rows: Option<Lowered>,
    /// It is no error if another statement creates the table first.
    pub if_not_exists: bool,
    /// The tables that its query may read.
    pub read: Vec<Arc<Table>>,
    /// The views that it reads.
    pub views: Vec<String>,
}

impl Writing {
    fn verb(&self) -> Option<&'static str> {
        match self.change {
            Change::Create { .. } => self.rows.as_ref().map(|_| "SELECT"),
            _ => Some("INSERT 0"),
        }
    }
}

/// A write that is in its transaction.
pub(super) struct Staged {
    /// `None` if it had nothing to do.
    pub write: Option<Arc<Write>>,
    /// Its query, if that would make the same rows again.
    pub repeatable: Option<Lowered>,
    pub unrecorded: Unrecorded,
}

/// The history has yet to be told how the write ended.
pub(super) struct Unrecorded {
    pub record: Record,
    totals: Totals,
    pub rows: Rows,
    pub creates: bool,
}

impl Unrecorded {
    pub async fn record(self, error: Option<&Error>) -> Result<()> {
        self.record.end(self.totals, error).await
    }

    /// For a write that has not committed, and so fails if this does.
    pub async fn record_or_fail(self, error: Option<&Error>) -> Result<()> {
        self.record.end_answer(self.totals, error).await
    }
}

/// On whose behalf a write runs.
pub(super) struct Writer {
    pub engine: Arc<Engine>,
    /// Those of its transaction.
    pub tables: Tables,
    pub record: Record,
    pub user: String,
    pub settings: Settings,
    pub interrupt: Interrupt,
}

impl Session {
    pub(super) async fn write(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
    ) -> Result<Done> {
        let plan =
            |session: &Self| session.request(statement, parameters.clone()).plan_write().boxed();
        let (verb, rows, notice) = self.stage(statement, plan).await?;
        let tag = verb.map_or("CREATE TABLE".into(), |verb| format!("{verb} {rows}"));
        Ok(Done {
            tag,
            notice: notice.filter(|_| self.variables.wants_notices()),
            ..Done::default()
        })
    }

    /// `COPY table FROM`. Returns PostgreSQL's tag.
    pub(super) async fn load(&mut self, statement: &Statement) -> Result<String> {
        let plan = |session: &Self| session.request(statement, Vec::new()).plan_write().boxed();
        self.stage(statement, plan).await.map(|(_, rows, _)| format!("COPY {rows}"))
    }

    /// Adds a write to the transaction. Returns the verb of its tag, how many rows it wrote,
    /// and any notice.
    async fn stage(
        &mut self,
        statement: &Statement,
        plan: impl Fn(&Self) -> BoxFuture<'static, Result<Option<Writing>>>,
    ) -> Result<(Option<&'static str>, Rows, Option<Error>)> {
        let (writer, catalog) = (self.writer(statement).await?, self.tables().catalog().clone());
        let (mut as_of, mut notice, planning) = (AsOf::default(), None, plan(self));
        let planned = writer.plan(async {
            let latest = async move {
                catalog.refresh()?;
                Ok(AsOf { revision: catalog.revision(), views: catalog.views()? })
            };
            as_of = writer.engine.threads.run(latest).await?;
            let planned = planning.await?;
            if let Some(Writing { change: change @ Change::Create { replace: true, .. }, .. }) =
                &planned
            {
                let (catalog, change) = (writer.tables.catalog().clone(), change.clone());
                let comparing = async move { replacing::notice(&change, &catalog) };
                notice = writer.engine.threads.run(comparing).await?;
            }
            Ok(planned)
        });
        let planned = planned.await;
        let verb = planned.as_ref().ok().and_then(Option::as_ref).and_then(Writing::verb);
        let appended = match &planned {
            Ok(Some(Writing { change: Change::Append(table), .. })) => Some(table.clone()),
            _ => None,
        };
        let Staged { write, repeatable, unrecorded } = writer.run_as_of(as_of, planned).await?;
        if let Some((write, rows)) = write.as_ref().zip(repeatable) {
            self.keep_recipe(write, rows);
        }
        if let Some(transaction) = &mut self.transaction {
            transaction.writes.extend(write);
        }
        let rows = self.unrecorded.insert(unrecorded).rows;
        if let Some(table) = appended
            && let Err(error) = self.merge_own_files(table).await
        {
            tracing::debug!(%error, "a transaction's files could not be merged");
        }
        Ok((verb, rows, notice))
    }

    pub(super) async fn writer(&self, statement: &Statement) -> Result<Writer> {
        let (engine, user) = (self.engine.clone(), self.identity.name.clone());
        let record = self.begin_record(&statement.text, false).await?;
        let (settings, interrupt) = (self.variables.settings.clone(), self.interrupt.clone());
        Ok(Writer { engine, tables: self.tables().clone(), record, user, settings, interrupt })
    }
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
    async fn run_as_of(self, as_of: AsOf, planned: Result<Option<Writing>>) -> Result<Staged> {
        let (mut totals, mut repeatable) = (Totals::default(), None);
        let creates = matches!(planned, Ok(Some(Writing { change: Change::Create { .. }, .. })));
        let outcome = match planned {
            Ok(Some(writing)) => self.write(writing, as_of, &mut totals, &mut repeatable).await,
            other => other.map(|_| (Rows(0), None)),
        };
        let rows = outcome.as_ref().map_or(Rows(0), |(rows, _)| *rows);
        let unrecorded = Unrecorded { record: self.record, totals, rows, creates };
        match outcome {
            Ok((_, write)) => Ok(Staged { write, repeatable, unrecorded }),
            Err(error) => {
                let _ = unrecorded.record(Some(&error)).await;
                Err(error)
            }
        }
    }

    async fn write(
        &self,
        writing: Writing,
        as_of: AsOf,
        totals: &mut Totals,
        repeatable: &mut Option<Lowered>,
    ) -> Result<(Rows, Option<Arc<Write>>)> {
        let Writing { change, layout, rows, if_not_exists, read, views } = writing;
        let table = change.definition();
        let beginning = self.engine.storage.begin_write(&table.name, layout.copies);
        let write = self.interrupt.guard(beginning).await?;
        let mut files = Vec::new();
        if let Some(rows) = rows {
            let are_new = !matches!(change, Change::Merge { .. });
            let rows =
                rows.writing(write.target(), file_schema(&table.schema, &layout), are_new)?;
            let is_of_use =
                self.tables.catalog().has_several_statements() && rows.query.is_repeatable();
            *repeatable = is_of_use.then(|| rows.clone());
            files = self.files_of(rows, totals, |file| write.hold(from_ref(file))).await?;
            files = self.interrupt.guard(write.secure(&files)).await?;
        }
        let rows = files.iter().map(WrittenFile::rows).sum();
        let files = Vec::from_iter(files.into_iter().map(Arc::new));
        let (catalog, schema, added) =
            (self.tables.catalog().clone(), table.schema.clone(), files.clone());
        let grown = move |before: &_| grown(before, &schema, &added);
        let staging = async move { catalog.write(change, files, grown, (read, views, as_of)) };
        match self.engine.threads.finish(staging).await {
            Err(error) if if_not_exists && error.state == SqlState::DUPLICATE_TABLE => {
                Ok((Rows(0), None))
            }
            staged => staged.map(|()| (rows, Some(Arc::new(write)))),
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

    /// Runs a query that has a target, and returns the files of its committed slices.
    pub async fn files_of(
        &self,
        rows: Lowered,
        totals: &mut Totals,
        on_each: impl Fn(&WrittenFile),
    ) -> Result<Vec<WrittenFile>> {
        let mut running = self.submit(rows).await?;
        let collecting = async {
            let (mut files, mut rows) = (Vec::new(), Rows(0));
            loop {
                let batch = running.try_next().await?;
                if running.take_retraction() {
                    files.clear();
                    rows = Rows(0);
                }
                let Some(batch) = batch else { return Ok(files) };
                for mut written in written_files(&batch)? {
                    if files.len() >= FILES_WITH_FINE_ZONES {
                        written.zones = [Zone::around(&written.zones)].into();
                    }
                    on_each(&written);
                    rows += written.rows();
                    files.push(written);
                }
                self.note_rows_written(rows);
            }
        };
        let files = self.interrupt.guard(collecting).await;
        *totals = running.totals();
        files
    }
}
