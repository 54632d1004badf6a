//! Runs one attempt's physical plan, and says whose fault a failure is.

use std::any::Any;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::collect;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use futures::FutureExt;
use pivotwell_containment::Breach;
use pivotwell_executor::compile::SinkExec;
use pivotwell_protocol::{Failure, Finished, SqlState, Task};
use pivotwell_runtime::exec::Exec;
use pivotwell_runtime::failure;
use tokio_util::sync::CancellationToken;

/// Runs `plan` on the calling thread. When this returns, none of its work is left running.
pub async fn run(
    task: &Task,
    plan: SinkExec,
    context: Arc<TaskContext>,
    cancelled: &CancellationToken,
) -> Result<Finished> {
    let root = plan.clone().into_plan();
    let running = AssertUnwindSafe(collect(root.clone(), context)).catch_unwind();
    let collected = tokio::select! {
        biased;
        () = cancelled.cancelled() => return Err(failure::raise(Failure::Cancelled)),
        collected = running => collected,
    };
    tracing::trace!(
        query = %task.query,
        stage = task.stage.index(),
        attempt = task.attempt.index(),
        plan = %DisplayableExecutionPlan::with_metrics(root.as_ref()).indent(false),
        "an attempt ended"
    );
    collected.map_err(|payload| failure::raise(unwound(&*payload)))??;
    plan.finished().ok_or_else(|| internal_datafusion_err!("a sink did not finish"))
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
