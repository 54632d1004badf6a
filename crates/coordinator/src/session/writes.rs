//! Runs a query whose rows go into a stored table. It is an ordinary query, with its row in the
//! history, whose result is the list of its files.
//!
//! It can be interrupted until its commit begins, and not after. So an error means that nothing has
//! changed, unless it says that the catalog's answer was lost.

use std::slice::from_ref;
use std::sync::Arc;
use std::time::Instant;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use pivotwell_catalog::{Change, Layout, concurrent_append};
use pivotwell_operators::write::written_files;
use pivotwell_protocol::{Result, Rows, Settings, SqlState, Totals, WrittenFile, Zone};
use pivotwell_sql::lower::{Lowered, lower};
use pivotwell_sql::tables::{Insertion, Tables, file_schema};

use super::copy_files::Load;
use super::history::Record;
use super::statement::as_statement;
use super::{Engine, Interrupt, Parameter, Session, Statement};
use crate::driver::RunningQuery;
use crate::storage::lost_file;

/// Every coordinator holds every zone. So beyond this many, a write's files have one each, and not
/// one for each row group.
const FILES_WITH_FINE_ZONES: usize = 64;

/// Of a write to a table with keys.
const MOST_TRIES: u32 = 100;

/// A write that has been planned.
pub struct Writing {
    pub change: Change,
    pub layout: Layout,
    /// `None` makes an empty table.
    pub rows: Option<Lowered>,
    /// It is no error if another statement creates the table first.
    pub if_not_exists: bool,
}

impl Writing {
    /// It was planned on the tables as of `revision`, or later.
    fn checked_at(self, revision: u64) -> Self {
        match self.change {
            Change::Append(table) if !self.layout.constraints.keys.is_empty() => {
                Self { change: Change::AppendChecked { table, revision }, ..self }
            }
            _ => self,
        }
    }

    fn verb(&self) -> Option<&'static str> {
        match self.change {
            Change::Create { .. } => self.rows.as_ref().map(|_| "SELECT"),
            _ => Some("INSERT 0"),
        }
    }
}

/// On whose behalf a write runs.
pub(super) struct Writer {
    pub engine: Arc<Engine>,
    pub record: Record,
    pub user: String,
    pub settings: Settings,
    pub interrupt: Interrupt,
}

impl Session {
    /// Returns PostgreSQL's tag.
    pub(super) async fn write(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
    ) -> Result<String> {
        let plan = || self.request(statement, parameters.clone()).plan_write().boxed();
        let (verb, rows) = self.write_until_alone(statement, plan).await?;
        Ok(verb.map_or("CREATE TABLE".into(), |verb| format!("{verb} {rows}")))
    }

    /// `COPY table FROM`. Returns PostgreSQL's tag.
    pub(super) async fn load(&mut self, statement: &Statement, load: Load) -> Result<String> {
        let plan = || {
            self.off_thread(plan_load(
                self.engine.tables.clone(),
                load.clone(),
                self.variables.time_zone(),
            ))
            .map_ok(Some)
            .boxed()
        };
        self.write_until_alone(statement, plan).await.map(|(_, rows)| format!("COPY {rows}"))
    }

    /// Runs a write again for as long as others add rows while it checks its keys, or it
    /// loses a file with its holders. Returns the verb
    /// of its tag, and how many rows it wrote.
    async fn write_until_alone<'a>(
        &self,
        statement: &Statement,
        plan: impl Fn() -> BoxFuture<'a, Result<Option<Writing>>>,
    ) -> Result<(Option<&'static str>, Rows)> {
        for tries in 1..=MOST_TRIES {
            let (began, catalog) = (Instant::now(), self.engine.catalog().clone());
            let writer = self.writer(statement).await?;
            let planning = async {
                let revision =
                    self.engine.threads.run(async move { catalog.manifests() }).await?.revision;
                Ok(plan().await?.map(|writing| writing.checked_at(revision)))
            };
            let planned = writer.plan(planning).await;
            let verb = planned.as_ref().ok().and_then(Option::as_ref).and_then(Writing::verb);
            match writer.run(planned).await {
                Err(error) if error == concurrent_append() || error == lost_file() => {}
                outcome => return outcome.map(|rows| (verb, rows)),
            }
            let pause = began.elapsed().mul_f64(rand::random::<f64>() * f64::from(tries.min(8)));
            self.interrupt.guard(tokio::time::sleep(pause).map(Ok)).await?;
        }
        Err(concurrent_append())
    }

    pub(super) async fn writer(&self, statement: &Statement) -> Result<Writer> {
        let (engine, user) = (self.engine.clone(), self.identity.name.clone());
        let application = self.variables.application_name();
        let record = Record::begin(&engine, application, &user, &statement.text, false).await?;
        self.latest_query.set(record.id);
        self.activity.note_query(record.id);
        let (settings, interrupt) = (self.variables.settings.clone(), self.interrupt.clone());
        Ok(Writer { engine, record, user, settings, interrupt })
    }
}

/// It is planned here, since its only expressions are the columns' defaults, which a sandbox
/// planned when the table was made.
async fn plan_load(tables: Tables, load: Load, zone: pivotwell_calendar::Zone) -> Result<Writing> {
    let Load { table, columns, location, format } = load;
    tables.catalog().refresh()?;
    let (insertion, mut state, files) =
        tables.load(&table, &columns, &location, format, zone.is_utc()).await?;
    pivotwell_dialect::set_time_zone(&mut state, zone);
    let mut existing = None;
    if let Some(query) = insertion.existing_rows()? {
        let query = as_statement(query);
        existing = Some(pivotwell_dialect::plan(&tables.state_for(&query).await?, query).await?);
    }
    let plan =
        pivotwell_dialect::optimize(&state, insertion.assign(files, existing, &state).await?)?;
    let (Insertion { table, layout, .. }, rows) = (insertion, Some(lower(&plan, &state).await?));
    Ok(Writing { change: Change::Append(table), layout, rows, if_not_exists: false })
}

impl Writer {
    /// Waits for `planning`, unless the statement is interrupted or its query cancelled.
    pub async fn plan<T>(&self, planning: impl Future<Output = Result<T>>) -> Result<T> {
        self.interrupt.guard(self.record.owned.until_cancelled(planning)).await
    }

    /// Returns how many rows it wrote. The history is told how it ended, also if planning failed.
    pub async fn run(self, planned: Result<Option<Writing>>) -> Result<Rows> {
        let mut totals = Totals::default();
        let outcome = match planned {
            Ok(Some(writing)) => self.write(writing, &mut totals).await,
            other => other.map(|_| Rows(0)),
        };
        // The commit has itself told the history that the query finished.
        let _ = self
            .record
            .end(Totals { rows_streamed: Rows(0), ..totals }, outcome.as_ref().err())
            .await;
        outcome
    }

    async fn write(&self, writing: Writing, totals: &mut Totals) -> Result<Rows> {
        let Writing { change, layout, rows, if_not_exists } = writing;
        let table = change.definition();
        let beginning = self.engine.storage.begin_write(&table.name, layout.copies);
        let write = self.interrupt.guard(beginning).await?;
        let mut files = Vec::new();
        if let Some(rows) = rows {
            let rows = rows.writing(write.target(), file_schema(&table.schema, &layout))?;
            files = self.files_of(rows, totals, |file| write.hold(from_ref(file))).await?;
            files = self.interrupt.guard(write.secure(&files)).await?;
        }
        let rows = files.iter().map(WrittenFile::rows).sum();
        match write.commit(self.record.owned.tenure, change, files).await {
            Err(error) if if_not_exists && error.state == SqlState::DUPLICATE_TABLE => Ok(Rows(0)),
            committed => committed.map(|()| rows),
        }
    }

    pub async fn submit(&self, rows: Lowered) -> Result<RunningQuery> {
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
            let mut files = Vec::new();
            loop {
                let batch = running.try_next().await?;
                if running.take_retraction() {
                    files.clear();
                }
                let Some(batch) = batch else { return Ok(files) };
                for mut written in written_files(&batch)? {
                    if files.len() >= FILES_WITH_FINE_ZONES {
                        written.zones = [Zone::around(&written.zones)].into();
                    }
                    on_each(&written);
                    files.push(written);
                }
            }
        };
        let files = self.interrupt.guard(collecting).await;
        *totals = running.totals();
        files
    }
}
