//! From a query's text to its running plan. All of this runs on the planning [`threads`].
//!
//! [`threads`]: super::threads

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::sql::sqlparser::ast;
use futures::{Stream, StreamExt};
use pivotwell_dialect::{self as dialect, to_error};
use pivotwell_protocol::{Error, QueryId, Result, Settings, SqlState};
use pivotwell_sql::lower::lower;
use tokio::sync::mpsc;

use super::Engine;
use super::answer::Source;
use super::parameters::{self, Parameter, Value};
use super::statement::{Place, Statement, as_statement};

/// A query with its tables pinned and its parameters bound, optimized.
pub struct Planned {
    state: SessionState,
    plan: LogicalPlan,
    /// As the client sees it. Names may repeat.
    schema: SchemaRef,
}

impl Planned {
    pub async fn new(
        engine: &Engine,
        statement: &Statement,
        parameters: &mut [Parameter],
    ) -> Result<Self> {
        let mut query = statement.query()?;
        let state = engine.tables.state_for(&as_statement(query.clone())).await?;
        if parameters.iter().any(|parameter| parameter.data_type.is_none()) {
            infer_types(&state, query.clone(), parameters).await?;
        }
        parameters::bind(&mut query, parameters, false)?;
        let plan = dialect::plan(&state, as_statement(query)).await?;
        if matches!(plan, LogicalPlan::Ddl(_) | LogicalPlan::Dml(_)) {
            let message = "a query cannot create or change a table";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let names = dialect::column_names(&plan);
        let plan = dialect::optimize(&state, plan)?;
        let fields = plan.schema().fields().iter().zip(names);
        let fields: Vec<_> =
            fields.map(|(field, name)| (**field).clone().with_name(name)).collect();
        Ok(Self { state, plan, schema: Arc::new(Schema::new(fields)) })
    }

    /// The types of its parameters and of its columns, before any value is known.
    pub async fn describe(
        engine: &Engine,
        statement: &Statement,
        declared: Vec<Option<DataType>>,
    ) -> Result<(Vec<DataType>, SchemaRef)> {
        let null = |data_type| Parameter { data_type, value: Value::Null };
        let mut parameters: Vec<_> = declared.into_iter().map(null).collect();
        if parameters.iter().any(|parameter| parameter.data_type.is_none()) {
            let query = statement.query()?;
            let state = engine.tables.state_for(&as_statement(query.clone())).await?;
            infer_types(&state, query, &mut parameters).await?;
        }
        let types =
            parameters.iter_mut().map(|p| p.data_type.get_or_insert(DataType::Utf8).clone());
        let types = types.collect();
        Ok((types, Self::new(engine, statement, &mut parameters).await?.schema))
    }

    /// With an id, it runs on the cluster. Without, it runs here.
    pub async fn start(
        self,
        engine: &Engine,
        id: Option<QueryId>,
        settings: Settings,
    ) -> Result<(SchemaRef, Source)> {
        let schema = self.schema.clone();
        let source = match id {
            Some(id) => {
                let lowered = lower(&self.plan, &self.state).await?;
                Source::Cluster(engine.driver.submit(id, lowered, settings))
            }
            None => Source::Coordinator(self.run_here(engine).boxed()),
        };
        Ok((schema, source))
    }

    pub async fn explain(
        self,
        engine: &Engine,
        place: Place,
        settings: &Settings,
    ) -> Result<String> {
        Ok(match place {
            Place::Cluster => {
                engine.driver.explain(&lower(&self.plan, &self.state).await?.query, settings)
            }
            Place::Coordinator => format!("On the coordinator:\n{}", self.plan.display_indent()),
        })
    }

    /// Runs on a thread of its own, one batch ahead of the reader.
    fn run_here(self, engine: &Engine) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        let (sender, mut receiver) = mpsc::channel(1);
        let running = engine.threads.finish(async move {
            let Self { mut state, plan, .. } = self;
            state.config_mut().options_mut().execution.target_partitions = 1;
            let produce = async {
                let physical = state.query_planner().create_physical_plan(&plan, &state).await;
                let physical = physical.map_err(to_error)?;
                let mut batches = execute_stream(physical, state.task_ctx()).map_err(to_error)?;
                while let Some(batch) = batches.next().await {
                    let _ = sender.send(batch.map_err(to_error)?).await;
                }
                Ok(())
            };
            tokio::select! {
                biased;
                () = sender.closed() => Ok(()),
                produced = produce => produced,
            }
        });
        let batches = futures::stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok);
        batches.chain(futures::stream::once(running).filter_map(async |end| end.err().map(Err)))
    }
}

/// A query that cannot be planned around its placeholders tells nothing of their types. What is
/// wrong with it, if anything, shows when it is planned with values.
async fn infer_types(
    state: &SessionState,
    mut query: Box<ast::Query>,
    parameters: &mut [Parameter],
) -> Result<()> {
    parameters::bind(&mut query, parameters, true)?;
    if let Ok(plan) = dialect::plan(state, as_statement(query)).await {
        parameters::infer(&plan, parameters);
    }
    Ok(())
}
