//! From a query's text to its running plan. All of this runs on the planning
//! [`threads`](super::threads).

mod write;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt};
use pivotwell_dialect::{self as dialect, to_error};
use pivotwell_protocol::{Error, QueryId, Result, Settings, SqlState};
use pivotwell_sql::lower::{Lowered, lower};
use tokio::sync::mpsc;

use super::answer::Source;
use super::parameters::{self, Parameter};
use super::pg_catalog::{self, Viewer};
use super::statement::{Place, Statement, as_statement};
use super::{Engine, access, views};

/// A query, with all that planning needs of its session.
pub struct Request {
    pub engine: Arc<Engine>,
    pub statement: Statement,
    pub parameters: Vec<Parameter>,
    pub settings: Settings,
    pub viewer: Viewer,
    /// What was pinned last, with its views expanded.
    pub expanded: Option<Parsed>,
}

/// A query with its tables pinned.
struct Pinned {
    query: Box<ast::Query>,
    state: SessionState,
}

/// Bound and optimized.
struct Planned {
    state: SessionState,
    plan: LogicalPlan,
    /// As the client sees it. Names may repeat.
    schema: SchemaRef,
}

impl Request {
    /// The types of its parameters, whose values are NULL, and of its columns.
    pub async fn describe(mut self) -> Result<(Vec<DataType>, SchemaRef)> {
        self.with_new_columns(|it| it.describe_once().boxed()).await
    }

    async fn describe_once(&mut self) -> Result<(Vec<DataType>, SchemaRef)> {
        let pinned = self.pin().await?;
        let untyped_is_text =
            |it: &mut Parameter| it.data_type.get_or_insert(DataType::Utf8).clone();
        let types = self.parameters.iter_mut().map(untyped_is_text).collect();
        Ok((types, self.plan(pinned).await?.schema))
    }

    /// With an id, it runs on the cluster. Without, it runs here.
    pub async fn start(mut self, id: Option<QueryId>) -> Result<(SchemaRef, Source)> {
        let Some(id) = id else {
            let planned = self.pin_and_plan().await?;
            let schema = planned.schema.clone();
            return Ok((schema, Source::Coordinator(run_here(planned, &self.engine).boxed())));
        };
        let (lowered, schema) = self.lower().await?;
        self.engine.tables.note_counts(id, &lowered.counted);
        let user = self.viewer.identity.name;
        let running = self.engine.driver.submit(id, user, lowered, self.settings)?;
        Ok((schema, Source::Cluster(Box::new(running))))
    }

    pub async fn explain(mut self) -> Result<String> {
        if self.statement.place() != Some(Place::Cluster) {
            let plan = self.pin_and_plan().await?.plan;
            return Ok(format!("On the coordinator:\n{}", plan.display_indent()));
        }
        let (lowered, _) = self.lower().await?;
        Ok(self.engine.driver.explain(&lowered.query, &self.settings))
    }

    async fn lower(&mut self) -> Result<(Lowered, SchemaRef)> {
        self.with_new_columns(|it| it.lower_once().boxed()).await
    }

    async fn lower_once(&mut self) -> Result<(Lowered, SchemaRef)> {
        let Planned { state, plan, schema } = self.pin_and_plan().await?;
        Ok((lower(&plan, &state).await?, schema))
    }

    /// Plans a second time if the tables' files turn out to have added columns. They are found when
    /// the files are listed, which is after planning, and looked for when a name is unknown.
    async fn with_new_columns<T>(
        &mut self,
        plan: impl Fn(&mut Self) -> BoxFuture<'_, Result<T>>,
    ) -> Result<T> {
        let tables = self.engine.tables.clone();
        let before = tables.times_grown();
        let planned = plan(self).await;
        if planned.as_ref().is_err_and(|error| error.state == SqlState::UNDEFINED_COLUMN)
            && let Some(statement) = &self.expanded
        {
            tables.look_for_columns(statement).await;
        }
        if tables.times_grown() == before { planned } else { plan(self).await }
    }

    async fn pin_and_plan(&mut self) -> Result<Planned> {
        let pinned = self.pin().await?;
        self.plan(pinned).await
    }

    async fn pin(&mut self) -> Result<Pinned> {
        self.engine.catalog().refresh()?;
        self.pin_query(self.statement.query()?).await
    }

    /// Also finds the types of the parameters that have none.
    async fn pin_query(&mut self, mut query: Box<ast::Query>) -> Result<Pinned> {
        let tables = &self.engine.tables;
        access::check_reads(tables.catalog(), &self.viewer.identity, &query, &self.parameters)?;
        views::expand(&mut query, &*tables.catalog().views()?)?;
        let named = pg_catalog::rewrite(&mut query);
        let state = tables.state_for(self.expanded.insert(as_statement(query.clone()))).await?;
        let mut state = access::confine(state, &self.viewer.identity)?;
        pg_catalog::provide(&mut state, named, tables, &self.viewer).await?;
        if self.parameters.iter().any(|parameter| parameter.data_type.is_none()) {
            let plan = |query| dialect::plan(&state, as_statement(query));
            parameters::infer(query.clone(), &mut self.parameters, plan).await?;
        }
        Ok(Pinned { query, state })
    }

    async fn plan(&self, pinned: Pinned) -> Result<Planned> {
        let (state, plan) = self.bind(pinned).await?;
        self.optimize(state, plan)
    }

    /// The plan as written, with the parameters' values in it.
    async fn bind(
        &self,
        Pinned { mut query, state }: Pinned,
    ) -> Result<(SessionState, LogicalPlan)> {
        parameters::bind(&mut query, &self.parameters)?;
        let plan = dialect::plan(&state, as_statement(query)).await?;
        if matches!(plan, LogicalPlan::Ddl(_) | LogicalPlan::Dml(_)) {
            let message = "a query cannot create or change a table";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok((state, plan))
    }

    fn optimize(&self, state: SessionState, plan: LogicalPlan) -> Result<Planned> {
        let names = dialect::column_names(&plan);
        let plan = dialect::optimize(&state, plan)?;
        let fields = plan.schema().fields().iter().zip(names);
        let fields = fields.map(|(field, name)| (**field).clone().with_name(name));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Ok(Planned { state, plan, schema })
    }
}

/// Runs on a thread of its own, one batch ahead of the reader.
fn run_here(planned: Planned, engine: &Engine) -> impl Stream<Item = Result<RecordBatch>> + use<> {
    let (sender, mut receiver) = mpsc::channel(1);
    let runtime = engine.local_runtime.clone();
    let running = engine.threads.finish(async move {
        let Planned { mut state, plan, .. } = planned;
        state.config_mut().options_mut().execution.target_partitions = 1;
        let produce = async {
            let physical = state.query_planner().create_physical_plan(&plan, &state).await;
            let context = Arc::new(TaskContext::from(&state).with_runtime(runtime));
            let mut batches = execute_stream(physical?, context)?;
            while let Some(batch) = batches.next().await {
                let _ = sender.send(batch?).await;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = sender.closed() => Ok(()),
            produced = produce => produced.map_err(to_error),
        }
    });
    let batches = futures::stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok);
    batches.chain(futures::stream::once(running).filter_map(async |end| end.err().map(Err)))
}
