//! A client's session, whatever its protocol: its variables, its cursors, and running statements.
//!
//! A transaction is a scope for cursors and variables, and no more. A change to a table takes
//! effect at once, each query sees the tables as they are when it starts, and an error leaves the
//! transaction usable.

mod answer;
mod cursors;
mod definitions;
mod history;
mod interrupt;
mod parameters;
mod query;
mod script;
mod statement;
mod threads;
mod transaction;
mod utility;
mod variables;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use pivotwell_catalog::Catalog;
use pivotwell_protocol::{Result, Totals};
use pivotwell_sql::tables::Tables;

pub use answer::Answer;
use answer::{Source, Verb, text_schema};
use cursors::Cursor;
use history::Record;
pub use interrupt::Interrupt;
pub use parameters::{Parameter, Value};
use query::Planned;
pub use statement::Statement;
use statement::{Command, Place};
pub use threads::Threads;
use transaction::Transaction;
use variables::Variables;

use crate::driver::Driver;
use crate::metrics::Metrics;

const PLAN_COLUMN: &str = "QUERY PLAN";

/// What all sessions share.
pub struct Engine {
    pub catalog: Catalog,
    pub tables: Tables,
    pub driver: Driver,
    pub threads: Threads,
    pub metrics: Metrics,
}

pub struct Session {
    engine: Arc<Engine>,
    user: String,
    interrupt: Interrupt,
    variables: Variables,
    /// What `RESET` goes back to.
    at_startup: Variables,
    transaction: Option<Transaction>,
    cursors: HashMap<String, Cursor>,
}

pub enum Outcome {
    Rows(Answer),
    Done(Done),
}

pub struct Done {
    /// How PostgreSQL sums the statement up.
    pub tag: String,
    pub releases: Vec<Release>,
}

/// Something that the protocol holds for the client, and must now let go of.
pub enum Release {
    /// One prepared statement, or all.
    Prepared(Option<String>),
    /// Every answer that is partly read.
    Answers,
}

pub struct Description {
    pub parameters: Vec<DataType>,
    /// `None` if the statement has no rows.
    pub columns: Option<SchemaRef>,
}

impl Session {
    pub fn new(engine: Arc<Engine>, user: String, settings: Vec<(String, String)>) -> Result<Self> {
        let at_startup = Variables::at_startup(settings)?;
        let (interrupt, transaction, cursors) = Default::default();
        let variables = at_startup.clone();
        Ok(Self { engine, user, interrupt, variables, at_startup, transaction, cursors })
    }

    pub fn interrupt(&self) -> &Interrupt {
        &self.interrupt
    }

    /// From now on a cancel request has effect, and `statement_timeout` runs. Later calls change
    /// nothing until [`Self::end_statement`].
    pub fn begin_statement(&self) {
        self.interrupt.begin(self.variables.statement_timeout);
    }

    pub fn end_statement(&self) {
        self.interrupt.end();
    }

    pub fn in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    pub fn reported_variables(&self) -> impl Iterator<Item = (&'static str, String)> {
        self.variables.reported()
    }

    pub async fn parse(&self, sql: &str) -> Result<Vec<Statement>> {
        let sql = sql.to_owned();
        self.off_thread(async move { Statement::parse_all(&sql) }).await
    }

    /// `declared` has an entry for each parameter, with its type if the client gave one.
    pub async fn describe(
        &self,
        statement: &Statement,
        declared: Vec<Option<DataType>>,
    ) -> Result<Description> {
        let (parameters, schema) = match statement.command {
            Command::Query(place)
            | Command::Explain { place, .. }
            | Command::Declare { place, .. } => {
                let (engine, owned) = (self.engine.clone(), statement.clone());
                let describing = async move { Planned::describe(&engine, &owned, declared).await };
                let described = self.off_thread(describing).await;
                if let Err(error) = &described
                    && let Some(record) = self.record(statement, place).await?
                {
                    record.end(Totals::default(), Some(error)).await;
                }
                described.map(|(parameters, schema)| (parameters, Some(schema)))?
            }
            _ => {
                (declared.into_iter().map(|given| given.unwrap_or(DataType::Utf8)).collect(), None)
            }
        };
        let columns = match &statement.command {
            Command::Explain { .. } => Some(text_schema([PLAN_COLUMN])),
            Command::Show(name) => Some(self.show(name.as_deref())?.schema().clone()),
            Command::Fetch { name, .. } => Some(self.fetch(name, 0)?.schema().clone()),
            _ => schema,
        };
        Ok(Description { parameters, columns: columns.filter(|_| statement.has_rows()) })
    }

    pub async fn execute(
        &mut self,
        statement: &Statement,
        parameters: Vec<Parameter>,
    ) -> Result<Outcome> {
        let done = |tag: &str, releases| Ok(Outcome::Done(Done { tag: tag.into(), releases }));
        let tag = match statement.command.clone() {
            Command::Query(place) => {
                return self.query(statement, place, parameters).await.map(Outcome::Rows);
            }
            Command::Explain { place, analyze } => {
                return self
                    .explain(statement, place, analyze, parameters)
                    .await
                    .map(Outcome::Rows);
            }
            Command::Show(name) => return self.show(name.as_deref()).map(Outcome::Rows),
            Command::Fetch { name, count, skip: false } => {
                return self.fetch(&name, count).map(Outcome::Rows);
            }
            Command::Fetch { name, count, skip: true } => &self.skip(&name, count).await?,
            Command::Declare { name, place, hold } => {
                self.check_declare(&name, hold)?;
                let answer = self.query(statement, place, parameters).await?;
                self.cursors.insert(name, Cursor { answer, outlives_transaction: hold });
                "DECLARE CURSOR"
            }
            Command::Close(name) => self.close_cursor(name).await?,
            Command::Define => self.define(statement).await?,
            Command::Analyze(analyze) => self.analyze(statement, &analyze).await?,
            Command::Set { name, value, local } => self.set(&name, value, local)?,
            Command::ResetAll => self.reset_all(),
            Command::Begin => self.begin(),
            Command::End { commit, chain } => {
                return done(self.end(commit, chain).await, vec![Release::Answers]);
            }
            Command::Deallocate(name) => {
                let tag = if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" };
                return done(tag, vec![Release::Prepared(name)]);
            }
            Command::DiscardAll => {
                self.close().await;
                self.reset_all();
                return done("DISCARD ALL", vec![Release::Prepared(None), Release::Answers]);
            }
            Command::Nothing(tag) => tag,
        };
        done(tag, Vec::new())
    }

    /// Runs `work` on a planning thread, for as long as the statement is not interrupted.
    async fn off_thread<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.interrupt.guard(self.engine.threads.run(work)).await
    }

    async fn record(&self, statement: &Statement, place: Place) -> Result<Option<Record>> {
        if place == Place::Coordinator {
            return Ok(None);
        }
        let application = self.variables.application_name();
        Record::begin(&self.engine, application, &self.user, &statement.text).await.map(Some)
    }

    async fn start(
        &self,
        statement: &Statement,
        record: Option<Record>,
        mut parameters: Vec<Parameter>,
    ) -> Result<(SchemaRef, Source, Option<Record>)> {
        let (engine, statement) = (self.engine.clone(), statement.clone());
        let (id, settings) =
            (record.as_ref().map(|record| record.id), self.variables.settings.clone());
        let starting = self.off_thread(async move {
            let planned = Planned::new(&engine, &statement, &mut parameters).await?;
            planned.start(&engine, id, settings).await
        });
        match starting.await {
            Ok((schema, source)) => Ok((schema, source, record)),
            Err(error) => {
                if let Some(record) = record {
                    record.end(Totals::default(), Some(&error)).await;
                }
                Err(error)
            }
        }
    }

    async fn query(
        &self,
        statement: &Statement,
        place: Place,
        parameters: Vec<Parameter>,
    ) -> Result<Answer> {
        let record = self.record(statement, place).await?;
        let (schema, source, record) = self.start(statement, record, parameters).await?;
        Ok(Answer::new(Verb::Select, schema, source, record, self.interrupt.clone()))
    }

    async fn explain(
        &self,
        statement: &Statement,
        place: Place,
        analyze: bool,
        mut parameters: Vec<Parameter>,
    ) -> Result<Answer> {
        let mut analysis = None;
        if analyze {
            let record = self.record(statement, place).await?;
            let (_, mut source, record) = self.start(statement, record, parameters.clone()).await?;
            let draining = async {
                while source.next().await?.is_some() {
                    tokio::task::consume_budget().await;
                }
                Ok(())
            };
            let outcome = self.interrupt.guard(draining).await;
            if let (Ok(()), Source::Cluster(running)) = (&outcome, &source) {
                analysis = Some(running.analysis());
            }
            if let Some(record) = record {
                record.end(source.stop(), outcome.as_ref().err()).await;
            }
            outcome?;
        }
        let (engine, statement) = (self.engine.clone(), statement.clone());
        let settings = self.variables.settings.clone();
        let explaining = self.off_thread(async move {
            let planned = Planned::new(&engine, &statement, &mut parameters).await?;
            planned.explain(&engine, place, &settings).await
        });
        let text = match analysis {
            Some(analysis) => analysis,
            None => explaining.await?,
        };
        Ok(Answer::of_text(
            "EXPLAIN",
            vec![(PLAN_COLUMN, text.lines().map(String::from).collect())],
        ))
    }
}
