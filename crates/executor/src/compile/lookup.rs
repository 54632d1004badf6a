//! Runs the parts of a [`Lookup`] one after another, and keeps their rows in memory.
//!
//! A part is compiled only when its turn has come, since its scan is pruned by the keys of those
//! before it.

use std::fmt;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_exchange::compact_bytes;
use pivotwell_operators::runtime_filter::KeyFilter;
use pivotwell_protocol::{
    Blocks, Bytes, ColumnId, Failure, Lookup, LookupPart, Rows, Size, Span, StepPositions, Task,
};
use pivotwell_runtime::exec::{Batches, Exec, HeldRows, Plan};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::zones;

use super::{Broadcasts, Compiler, Outputs, Progress, TaskEnv, select};

/// Few rows may still be wide. Stages can spill them, and a lookup cannot.
const MOST_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub(super) struct LookupExec {
    pub task: Task,
    pub task_env: TaskEnv,
    pub progress: Arc<Progress>,
    pub schema: SchemaRef,
}

/// The rows of a part that has run.
#[derive(Clone)]
pub(super) struct PartRows {
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    size: Size,
}

impl PartRows {
    /// One span for each value of the column that is not NULL.
    fn values(&self, column: ColumnId) -> Vec<Span> {
        let mut values = Vec::new();
        for batch in &self.batches {
            let Some(array) = batch.column_by_name(&column.to_string()) else {
                return vec![Span::ALL];
            };
            let span = |row| zones::of_array(&array.slice(row, 1)).unwrap_or(Span::ALL);
            values.extend((0..array.len()).map(span).filter(|&it| it != Span::NONE));
        }
        values
    }

    pub fn into_plan(self) -> Plan {
        HeldRows { schema: self.schema, batches: self.batches }.into_plan()
    }
}

/// The part that a join's or a filter's `side` stands for.
pub(super) fn part_of<'a>(parts: &'a [PartRows], side: &[Blocks]) -> Result<&'a PartRows> {
    let part = side.first().and_then(|blocks| parts.get(blocks.exchange.index()));
    part.ok_or_else(|| internal_datafusion_err!("a lookup reads a part that has not run"))
}

impl LookupExec {
    fn lookup(&self) -> Result<&Lookup> {
        self.task.fragment.lookup().ok_or_else(|| internal_datafusion_err!("a task is no lookup"))
    }

    async fn run_parts(self, context: Arc<TaskContext>) -> Result<Batches> {
        let reservation = MemoryConsumer::new("lookup").register(context.memory_pool());
        let (lookup, mut earlier, mut first_step) =
            (self.lookup()?, Vec::<PartRows>::new(), StepPositions::step(0));
        for (next, part) in lookup.parts.iter().enumerate() {
            lookup.check_files(next, |part, key| earlier[part].values(key)).map_err(raise)?;
            let plan = self.compile(part, &earlier, first_step, &context).await?;
            first_step += 1 + part.fragment.steps.len();
            let mut batches = plan.execute(0, context.clone())?;
            // A scan or a join that yields nothing still gives up its turn, and is checked then.
            let mut batches = stream::poll_fn(|cx| {
                let next = batches.poll_next_unpin(cx);
                match lookup.is_outgrown_by(&self.progress.counts()) {
                    true => Poll::Ready(Some(Err(raise(Failure::TooLarge)))),
                    false => next,
                }
            });
            let mut rows =
                PartRows { schema: plan.schema(), batches: Vec::new(), size: Size::default() };
            while let Some(batch) = batches.try_next().await? {
                let bytes = compact_bytes(&batch);
                rows.size +=
                    Size { rows: Rows(batch.num_rows() as u64), bytes: Bytes(bytes as u64) };
                let reserved = reservation.try_grow(batch.get_array_memory_size());
                if lookup.limits.is_some() && (reserved.is_err() || reservation.size() > MOST_BYTES)
                {
                    return Err(raise(Failure::TooLarge));
                }
                reserved?;
                rows.batches.push(batch);
            }
            earlier.push(rows);
        }
        let result = earlier.pop().map(|last| last.batches).unwrap_or_default();
        Ok(stream::iter(result).inspect(move |_| _ = reservation.size()).map(Ok).boxed())
    }

    async fn compile(
        &self,
        part: &LookupPart,
        earlier: &[PartRows],
        first_step: usize,
        context: &Arc<TaskContext>,
    ) -> Result<Plan> {
        let Self { task_env, progress, .. } = self;
        let task = &part.as_task(&self.task, |part| earlier[part.index()].size);
        let mut broadcasts = Broadcasts::default();
        for filter in part.fragment.runtime_filters() {
            let side = part_of(earlier, &filter.side)?;
            let keys = select(&task_env.program, side.clone().into_plan(), &[filter.key])?;
            let built = KeyFilter::build(keys.execute(0, context.clone())?, side.size.rows).await?;
            broadcasts.filters.insert(filter.id, Arc::new(built));
        }
        let (broadcasts, outputs) = (&broadcasts, Outputs::new(task, &task_env.store));
        let mut compiler =
            Compiler { task, task_env, broadcasts, progress, outputs, earlier, first_step };
        select(&task_env.program, compiler.pipeline()?, &part.fragment.sink.columns)
    }
}

impl Exec for LookupExec {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        Ok(stream::once(self.clone().run_parts(context)).try_flatten().boxed())
    }
}

impl fmt::Display for LookupExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("LookupExec")
    }
}
