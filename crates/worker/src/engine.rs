//! Ballista's executor, with our engine in the place of its shuffle writers.
//!
//! The executor registers each running attempt, and aborts it on request.

use std::any::Any;
use std::fmt;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use async_trait::async_trait;
use ballista_core::JobId;
use ballista_core::error::BallistaError;
use ballista_core::registry::BallistaFunctionRegistry;
use ballista_core::serde::protobuf::{ExecutorRegistration, ShuffleWritePartition};
use ballista_core::serde::scheduler::TaskKey;
use ballista_executor::execution_engine::{ExecutionEngine, QueryStageExecutor};
use ballista_executor::executor::Executor;
use ballista_executor::metrics::ExecutorMetricsCollector;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::physical_plan::collect;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::metrics::MetricsSet;
use datafusion::prelude::SessionConfig;
use futures::FutureExt;
use pivotwell_containment::Breach;
use pivotwell_operators::exec::{Exec, Plan};
use pivotwell_operators::failure;
use pivotwell_protocol::{Failure, Finished, SqlState, Task};
use pivotwell_sql::compile::SinkExec;
use tokio_util::sync::CancellationToken;

use crate::Config;

pub struct Engine {
    executor: Executor,
}

impl Engine {
    pub fn new(config: &Config, state: &SessionState) -> Self {
        let (runtime, options) = (state.runtime_env().clone(), state.config().clone());
        let executor = Executor::new(
            ExecutorRegistration { id: config.name.clone(), ..Default::default() },
            &config.dir.to_string_lossy(),
            Arc::new(move |_| Ok(runtime.clone())),
            Arc::new(move || options.clone()),
            Arc::new(BallistaFunctionRegistry::from(state)),
            Arc::new(Stages),
            config.slots,
            Arc::new(Stages),
        );
        Self { executor }
    }

    /// Runs `plan` on the calling thread. When this returns, none of its work is left running.
    pub async fn run(
        &self,
        task: &Task,
        plan: SinkExec,
        context: Arc<TaskContext>,
        cancelled: &CancellationToken,
    ) -> Result<Finished> {
        let (job, stage, attempt) =
            (JobId::new(task.query.to_string()), task.stage.index(), task.attempt.index());
        let (dir, options) = (self.executor.work_dir(), context.session_config());
        let exec = Stages.create_query_stage_exec(
            job.clone(),
            stage,
            attempt,
            vec![0],
            plan.clone().into_plan(),
            dir,
            options,
        )?;

        let key = TaskKey { job_id: job.clone(), stage_id: stage, task_id: attempt };
        let running = self.executor.execute_query_stage(key, exec, context);
        tokio::pin!(running);
        // The executor knows an attempt only from its first poll, so that must come first.
        let ended = tokio::select! {
            biased;
            ended = &mut running => ended,
            () = cancelled.cancelled() => {
                self.executor.cancel_task(job, stage, attempt).await.map_err(from_ballista)?;
                running.await
            }
        };
        ended.map_err(from_ballista)?;
        plan.finished().ok_or_else(|| internal_datafusion_err!("a sink did not finish"))
    }
}

/// Says whose fault an error is. Our operators say so themselves. Of DataFusion's errors, those
/// of memory and of spill files are this worker's, and all others are the query's.
pub fn to_failure(error: DataFusionError) -> Failure {
    failure::find(&error).unwrap_or_else(|| {
        let error = pivotwell_dialect::to_error(error);
        match error.state {
            SqlState::OUT_OF_MEMORY
            | SqlState::DISK_FULL
            | SqlState::IO_ERROR
            | SqlState::UNDEFINED_FILE => Failure::Worker(error),
            _ => Failure::Query(error),
        }
    })
}

/// Says whose fault a breach is. Memory may have been short through another attempt's.
pub fn breach_to_failure(breach: &Breach) -> Failure {
    let error = breach.to_error();
    match breach {
        Breach::Memory { .. } | Breach::Poisoned => Failure::Worker(error),
        Breach::Stack | Breach::Panic(_) => Failure::Query(error),
        Breach::Stopped | Breach::Stuck => Failure::Cancelled,
        Breach::Hoarding
        | Breach::Overflow
        | Breach::Aborted
        | Breach::Fault
        | Breach::Emergency => Failure::Fatal(error),
    }
}

/// The same, for what `catch_unwind` has caught.
pub fn unwound(payload: &(dyn Any + Send)) -> Failure {
    breach_to_failure(&Breach::of_panic(payload))
}

fn from_ballista(error: BallistaError) -> DataFusionError {
    match error {
        BallistaError::Cancelled => failure::raise(Failure::Cancelled),
        BallistaError::DataFusionError(error) => *error,
        BallistaError::ArrowError(error) => DataFusionError::ArrowError(error, None),
        BallistaError::IoError(error) => error.into(),
        BallistaError::Internal(panic) => DataFusionError::Internal(panic),
        other => DataFusionError::Internal(other.to_string()),
    }
}

struct Stages;

impl ExecutionEngine for Stages {
    fn create_query_stage_exec(
        &self,
        _: JobId,
        _: usize,
        _: usize,
        _: Vec<usize>,
        plan: Plan,
        _: &str,
        _: &SessionConfig,
    ) -> Result<Arc<dyn QueryStageExecutor>> {
        Ok(Arc::new(Stage(plan)))
    }
}

impl ExecutorMetricsCollector for Stages {
    fn record_stage(
        &self,
        job: &JobId,
        stage: usize,
        id: usize,
        plan: Arc<dyn QueryStageExecutor>,
    ) {
        tracing::trace!(%job, stage, attempt = id, %plan, "an attempt ended");
    }
}

/// A plan whose root stores its own output.
#[derive(Debug)]
struct Stage(Plan);

#[async_trait]
impl QueryStageExecutor for Stage {
    /// Lists no files: the index of an output's buckets stays with the worker that holds it.
    async fn execute_query_stage(
        &self,
        _: usize,
        context: Arc<TaskContext>,
    ) -> Result<Vec<ShuffleWritePartition>> {
        // The executor would catch an unwinding too, but could not tell a breach from a panic.
        let collected = AssertUnwindSafe(collect(self.0.clone(), context)).catch_unwind().await;
        collected.map_err(|payload| failure::raise(unwound(&*payload)))??;
        Ok(Vec::new())
    }

    fn collect_plan_metrics(&self) -> Vec<MetricsSet> {
        ballista_core::utils::collect_plan_metrics(self.0.as_ref())
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        DisplayableExecutionPlan::with_metrics(self.0.as_ref()).indent(false).fmt(f)
    }
}
