//! Sorts rows that fit in memory, in front of DataFusion's sort, which takes over if they do not.

use std::fmt;
use std::iter::once;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::interleave_record_batch;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::handover::{Handover, feed};
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::key_sort::KeySort;
use pivotwell_runtime::pace::Pace;

/// A plan with the rows of `input` in this order.
pub fn sorted(order: LexOrdering, input: Plan) -> Result<Plan> {
    let (schema, mut fields) = (input.schema(), Vec::new());
    let general = SortExec::new(order, input);
    for key in general.expr() {
        let data_type = key.expr.data_type(&schema)?;
        if data_type.is_nested() {
            return Ok(Arc::new(general));
        }
        fields.push(SortField::new_with_options(data_type, key.options));
    }
    let converter = RowConverter::new(fields)?;
    let sorter = Sorter { general, converter, handover: Handover::default() };
    Ok(MemorySortExec(Arc::new(sorter)).into_plan())
}

struct MemorySortExec(Arc<Sorter>);

struct Sorter {
    general: SortExec,
    converter: RowConverter,
    handover: Handover,
}

impl Exec for MemorySortExec {
    fn schema(&self) -> SchemaRef {
        self.0.general.schema()
    }

    fn inputs(&self) -> Vec<&Plan> {
        [self.0.general.input()].into_iter().chain(self.0.handover.plan()).collect()
    }

    fn order(&self) -> EquivalenceProperties {
        self.0.general.properties().equivalence_properties().clone()
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let input = self.0.general.input().execute(0, context.clone())?;
        Ok(self.0.clone().sort(input, context).try_flatten_stream().boxed())
    }
}

impl fmt::Display for MemorySortExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MemorySortExec: {}", self.0.general.expr())
    }
}

impl Sorter {
    async fn sort(
        self: Arc<Self>,
        mut input: SendableRecordBatchStream,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let consumer = MemoryConsumer::new("a sort").with_can_spill(true);
        let reservation = consumer.register(context.memory_pool());
        let (mut held, mut held_bytes) = (Vec::new(), 0);
        let mut keys = self.converter.empty_rows(0, 0);
        while let Some(batch) = input.try_next().await? {
            let columns = self.general.expr().iter().map(|key| key.evaluate_to_sort_column(&batch));
            let columns: Vec<_> = columns.map(|it| Ok(it?.values)).collect::<Result<_>>()?;
            self.converter.append(&mut keys, &columns)?;
            held_bytes += batch.get_array_memory_size();
            held.push(batch);
            // Twice, so that the keys can grow, and so that a handover leaves DataFusion room.
            let needed = 2 * (held_bytes + keys.size()) + keys.num_rows() * size_of::<u128>();
            if keys.num_rows() > i32::MAX as usize || reservation.try_resize(needed).is_err() {
                reservation.resize(held_bytes.min(reservation.size()));
                let released = held.into_iter().map(move |batch: RecordBatch| {
                    reservation.shrink(batch.get_array_memory_size().min(reservation.size()));
                    Ok(batch)
                });
                let all = feed(input.schema(), stream::iter(released).chain(input).boxed());
                let general = SortExec::new(self.general.expr().clone(), all);
                return self.handover.run(Arc::new(general), context);
            }
        }
        let order = order_of(keys).await;
        reservation.resize((2 * held_bytes + size_of_val(&order[..])).min(reservation.size()));
        Ok(gather(held, order, reservation, context.session_config().batch_size()))
    }
}

fn gather(
    batches: Vec<RecordBatch>,
    order: Vec<u32>,
    reservation: MemoryReservation,
    batch_rows: usize,
) -> Batches {
    let starts =
        batches.iter().scan(0, |end, it| Some(std::mem::replace(end, *end + it.num_rows())));
    let starts: Vec<usize> = starts.collect();
    let parts = stream::iter((0..order.len()).step_by(batch_rows)).map(move |first| {
        let _ = &reservation;
        let place = |&row: &u32| {
            let batch = starts.partition_point(|&start| start <= row as usize) - 1;
            (batch, row as usize - starts[batch])
        };
        let places: Vec<_> = order[first..].iter().take(batch_rows).map(place).collect();
        Ok(interleave_record_batch(&batches.iter().collect::<Vec<_>>(), &places)?)
    });
    let paced = stream::unfold((parts, Pace::new()), |(mut parts, mut pace)| async move {
        pace.tick().await;
        parts.next().await.map(|part| (part, (parts, pace)))
    });
    paced.boxed()
}

/// The rows' numbers, in the order of their keys.
async fn order_of(keys: Rows) -> Vec<u32> {
    let (mut sort, mut pace) = (KeySort::new(&keys, once(0..keys.num_rows())), Pace::new());
    while sort.step() {
        pace.tick().await;
    }
    sort.finish()
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Float64Array, Int64Array, StringViewArray};
    use arrow::compute::{SortOptions, concat_batches};
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_expr::PhysicalSortExpr;
    use datafusion::physical_expr::expressions::col;
    use datafusion::physical_plan::collect;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn random_batch(random: &mut ChaCha8Rng, rows: usize, span: i64) -> RecordBatch {
        let mut numbers = || {
            let mut draw = || random.random_bool(0.9).then(|| random.random_range(-span..span));
            (0..rows).map(|_| draw()).collect::<Vec<_>>().into_iter()
        };
        let text = |n: i64| format!("{}{}", "\0ab".repeat(n as usize % 4 * 17), n / 4);
        let columns: [(_, ArrayRef, _); _] = [
            ("a", Arc::new(Int64Array::from_iter(numbers())), true),
            ("b", Arc::new(StringViewArray::from_iter(numbers().map(|n| n.map(text)))), true),
            ("c", Arc::new(Float64Array::from_iter(numbers().map(|n| n.map(|n| n as f64)))), true),
        ];
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    }

    async fn agrees(seed: u64, most_rows: usize, batches: usize, pool_bytes: usize) -> bool {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let span = 1 << (seed % 8 * (seed % 9));
        let sizes: Vec<_> = (0..batches).map(|_| random.random_range(0..most_rows)).collect();
        let batches: Vec<_> = sizes.iter().map(|&rows| random_batch(random, rows, span)).collect();
        let (schema, mut names) = (batches[0].schema(), ["a", "b", "c"]);
        names.shuffle(random);
        let order = LexOrdering::new(names.map(|name| {
            let options = SortOptions::new(random.random(), random.random());
            PhysicalSortExpr::new(col(name, &schema).unwrap(), options)
        }));
        let input = || feed(schema.clone(), stream::iter(batches.clone()).map(Ok).boxed());
        let general = Arc::new(SortExec::new(order.clone().unwrap(), input()));
        let expected = collect(general, Arc::default()).await.unwrap();
        let runtime = RuntimeEnvBuilder::new().with_memory_limit(pool_bytes, 1.0).build_arc();
        let context = Arc::new(TaskContext::default().with_runtime(runtime.unwrap()));
        let own = collect(sorted(order.unwrap(), input()).unwrap(), context).await.unwrap();
        concat_batches(&schema, &own).unwrap() == concat_batches(&schema, &expected).unwrap()
    }

    #[tokio::test]
    async fn the_order_is_datafusions() {
        for seed in 0..200 {
            assert!(agrees(seed, 1 << (seed % 11), 5, 1 << 40).await, "seed {seed}");
        }
    }

    #[tokio::test]
    async fn many_rows_are_sorted_in_turns_or_handed_over() {
        assert!(agrees(3, 8000, 80, 1 << 40).await);
        assert!(agrees(3, 8000, 80, 48 << 20).await);
    }
}
