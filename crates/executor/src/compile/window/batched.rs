//! Evaluates a window over many partitions at a time, where all of its rows fit in memory.
//!
//! DataFusion takes each partition by itself and makes its results as scalars, which for short
//! partitions costs far more than sorting them. Rows that the [`PartitionSort`] declines go to the
//! general plan.

mod calls;
#[cfg(test)]
mod tests;
mod totals;

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::SortOptions;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use pivotwell_operators::handover::{Handover, feed};
use pivotwell_operators::partition_sort::{Collected, PartitionSort, SortedPartitions};
use pivotwell_protocol::TopN;
use pivotwell_runtime::batch::{batch_of, cast_strictly};
use pivotwell_runtime::exec::{Batches, Exec};
use pivotwell_runtime::pace::Pace;

use super::{Call, Plan, ProjectExec};
use crate::compile::position;
use crate::compile::project::slices;

/// Fewer rows cost little either way, and then come in the order that users of PostgreSQL know.
const FEWEST_ROWS: usize = 4096;

/// A plan with the rows of `general(input)`, though its texts may be of other types.
pub(super) fn or_else(
    calls: Arc<[Call]>,
    limit: Option<&TopN>,
    input: Plan,
    general: impl Fn(Plan) -> Result<Plan> + Send + Sync + 'static,
) -> Result<Plan> {
    let written = input.schema();
    let Some(sort) = sort_for(&calls, limit, &written) else { return general(input) };
    let mut fields = written.fields().to_vec();
    for call in calls.iter() {
        fields.push(call.expr.field()?.as_ref().clone().with_nullable(true).into());
    }
    let (schema, general) = (Arc::new(Schema::new(fields)), Box::new(general));
    let window =
        BatchedWindow { calls, sort, input, schema, general, handover: Handover::default() };
    Ok(BatchedWindowExec(Arc::new(window)).into_plan())
}

/// `None` unless the calls have the same keys, which are columns, and make results of a bounded size.
fn sort_for(calls: &[Call], limit: Option<&TopN>, input: &Schema) -> Option<PartitionSort> {
    let at = |key: &Arc<dyn PhysicalExpr>| key.downcast_ref::<Column>().map(Column::index);
    let first = &calls.first()?.expr;
    let partition: Vec<_> = first.partition_by().iter().map(at).collect::<Option<_>>()?;
    let order = first.order_by().iter().map(|key| Some((at(&key.expr)?, key.options)));
    let order: Vec<_> = order.collect::<Option<_>>()?;
    let has_same_keys = |limit: &&TopN| {
        let at = |id| position(input, id).ok();
        let keys = limit
            .order
            .iter()
            .map(|it| Some((at(it.column)?, SortOptions::new(it.descending, it.nulls_first))));
        limit.partition.iter().map(|&id| at(id)).eq(partition.iter().copied().map(Some))
            && keys.eq(order.iter().copied().map(Some))
    };
    let places = limit.filter(has_same_keys).map(|limit| limit.places as usize);
    let suits = |call: &Call| call.expr.order_by() == first.order_by() && calls::is_bounded(call);
    let sort = PartitionSort { partition, order, places, fewest_rows: FEWEST_ROWS };
    let keeps_limit = limit.is_some() == places.is_some();
    (keeps_limit && calls.iter().all(suits) && sort.suits(input)).then_some(sort)
}

struct BatchedWindowExec(Arc<BatchedWindow>);

struct BatchedWindow {
    calls: Arc<[Call]>,
    sort: PartitionSort,
    input: Plan,
    schema: SchemaRef,
    general: Box<dyn Fn(Plan) -> Result<Plan> + Send + Sync>,
    handover: Handover,
}

impl BatchedWindow {
    async fn run(self: Arc<Self>, context: Arc<TaskContext>) -> Result<Batches> {
        let consumer = MemoryConsumer::new("a window's rows").with_can_spill(true);
        let reservation = consumer.register(context.memory_pool());
        let (input, memory) = (self.input.execute(0, context.clone())?, reservation.new_empty());
        let rows = match self.sort.collect(input, reservation).await? {
            Collected::Rows(rows) => rows,
            Collected::Declined(rows) => {
                let general = (self.general)(feed(self.input.schema(), rows))?;
                let general = ProjectExec::rename(general, self.schema.clone())?.into_plan();
                return self.handover.run(general, context);
            }
        };
        let most = context.session_config().batch_size();
        let state = (self, rows, memory, Pace::new());
        let parts =
            stream::try_unfold(state, move |(own, mut rows, memory, mut pace)| async move {
                pace.tick().await;
                let Some(sorted) = rows.next(most)? else { return Result::<_>::Ok(None) };
                let results = own.with_results(&sorted, &memory)?;
                Ok(Some((stream::iter(slices(results, most).map(Ok)), (own, rows, memory, pace))))
            });
        Ok(parts.try_flatten().boxed())
    }

    fn with_results(
        &self,
        sorted: &SortedPartitions,
        memory: &MemoryReservation,
    ) -> Result<RecordBatch> {
        let mut columns = sorted.rows.columns().to_vec();
        for call in self.calls.iter() {
            let results = calls::evaluate(call, sorted, memory)?;
            columns.push(cast_strictly(&results, self.schema.field(columns.len()).data_type())?);
        }
        Ok(batch_of(self.schema.clone(), columns, sorted.rows.num_rows())?)
    }
}

impl Exec for BatchedWindowExec {
    fn schema(&self) -> SchemaRef {
        self.0.schema.clone()
    }

    fn inputs(&self) -> Vec<&Plan> {
        [&self.0.input].into_iter().chain(self.0.handover.plan()).collect()
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        Ok(self.0.clone().run(context).try_flatten_stream().boxed())
    }
}

impl fmt::Display for BatchedWindowExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("BatchedWindowExec")
    }
}
