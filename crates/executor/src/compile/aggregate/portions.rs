//! Keeps each state of a partial aggregate small enough for a row, though it lists a group's values.
//!
//! The aggregate is run again and again, each time over the next portion of its input. A group
//! then has a row of states for each portion, and the final aggregate merges them like any others.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use futures::lock::Mutex;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_dialect::size;
use pivotwell_exchange::compact_bytes;
use pivotwell_runtime::exec::{Batches, Exec, Plan};

/// The width of an argument is judged by so many rows of each batch.
const SAMPLE_ROWS: usize = 32;

/// The rows of `aggregate` over all portions of `input`. Its states keep the values of `collected`.
pub(super) fn in_portions(
    input: Plan,
    collected: Vec<Arc<dyn PhysicalExpr>>,
    aggregate: impl FnOnce(Plan) -> Result<Plan>,
) -> Result<Plan> {
    let rest = Arc::new(Mutex::new(Rest::default()));
    let portion = PortionExec { input, collected: collected.into(), rest: rest.clone() };
    Ok(RepeatExec { aggregate: aggregate(portion.into_plan())?, rest }.into_plan())
}

/// What is left of the input.
#[derive(Default)]
struct Rest {
    batches: Option<Batches>,
    /// The rows that come next. If there are none when a portion ends, that was the last.
    held: Option<RecordBatch>,
}

/// Each run yields the next portion.
#[derive(Clone)]
struct PortionExec {
    input: Plan,
    collected: Arc<[Arc<dyn PhysicalExpr>]>,
    rest: Arc<Mutex<Rest>>,
}

impl PortionExec {
    /// The next batch and the portion's bytes with it, unless that would be too many. A batch that is
    /// too much for any portion is cut.
    async fn next(
        &self,
        bytes: usize,
        context: Arc<TaskContext>,
    ) -> Result<Option<(RecordBatch, usize)>> {
        let mut rest = self.rest.lock().await;
        let batch = match (rest.held.take(), &mut rest.batches) {
            (Some(held), _) => Some(held),
            (None, Some(batches)) => batches.try_next().await?,
            (None, unstarted) => {
                unstarted.insert(self.input.execute(0, context)?.boxed()).try_next().await?
            }
        };
        let Some(batch) = batch else {
            // What feeds the aggregate gives its memory back before the states are made.
            rest.batches = Some(stream::empty().boxed());
            return Ok(None);
        };
        let room = (size::portable_row_limit() / 2).saturating_sub(bytes);
        let (mut rows, mut weight) = (batch.num_rows(), self.weigh(&batch));
        if bytes > 0 && weight > room {
            rest.held = Some(batch);
            return Ok(None);
        }
        while weight > room && rows > 1 {
            rows = (rows * room / weight).clamp(1, rows / 2);
            weight = self.weigh(&batch.slice(0, rows));
        }
        let left_over = batch.num_rows() - rows;
        rest.held = (left_over > 0).then(|| batch.slice(rows, left_over));
        Ok(Some((batch.slice(0, rows), bytes + weight)))
    }

    /// About the most that `batch` can add to one row of states.
    fn weigh(&self, batch: &RecordBatch) -> usize {
        let (rows, own) = (batch.num_rows(), compact_bytes(batch));
        let sample = batch.slice(0, rows.min(SAMPLE_ROWS));
        let of_all_rows = |argument: &Arc<dyn PhysicalExpr>| {
            // It may fail on rows that the call's filter rejects.
            let values = argument.evaluate(&sample).ok()?.into_array(sample.num_rows()).ok()?;
            let values = RecordBatch::try_from_iter([("", values)]).ok()?;
            Some(compact_bytes(&values) * rows.div_ceil(SAMPLE_ROWS))
        };
        own + self.collected.iter().map(|it| of_all_rows(it).unwrap_or(own)).sum::<usize>()
    }
}

impl Exec for PortionExec {
    fn schema(&self) -> SchemaRef {
        self.input.schema()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let own = self.clone();
        let next = move |bytes| {
            let (own, context) = (own.clone(), context.clone());
            async move { own.next(bytes, context).await }
        };
        Ok(stream::try_unfold(0, next).fuse().boxed())
    }
}

impl fmt::Display for PortionExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PortionExec")
    }
}

struct RepeatExec {
    aggregate: Plan,
    rest: Arc<Mutex<Rest>>,
}

impl Exec for RepeatExec {
    fn schema(&self) -> SchemaRef {
        self.aggregate.schema()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.aggregate]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let (aggregate, rest) = (self.aggregate.clone(), self.rest.clone());
        let next = move |is_first: bool| {
            let (aggregate, rest, context) = (aggregate.clone(), rest.clone(), context.clone());
            async move {
                let goes_on = is_first || rest.lock().await.held.is_some();
                goes_on.then(|| Ok((aggregate.execute(0, context)?, false))).transpose()
            }
        };
        let runs = stream::try_unfold(true, next).map_err(|error: DataFusionError| error);
        Ok(runs.try_flatten().boxed())
    }
}

impl fmt::Display for RepeatExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("RepeatExec")
    }
}
