//! The three stages of a round of [`Narrowing`].
//!
//! Groups are told apart by the hashes of their keys. A bracket is a list of the two halves of that hash, and then of
//! its floor and its ceiling, if it has them.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, ListArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Float64Type, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use itertools::Itertools;
use pivotwell_dialect::{Bracket, Narrower, Samples};
use pivotwell_protocol::{Aggregate, Narrowing, NarrowingPhase};
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::hash::hash_rows;
use pivotwell_runtime::pace::Pace;

use super::bind_calls;
use crate::compile::stream::StreamExec;
use crate::compile::{TaskEnv, position};

/// What a group takes in a hash table, for each call.
const ENTRY_BYTES: usize = 96;

/// The positions of the keys, and of each call's states.
struct Columns {
    keys: Vec<usize>,
    calls: Vec<(usize, Narrower)>,
}

pub(in crate::compile) fn narrow(
    narrowing: &Narrowing,
    input: Plan,
    task_env: &TaskEnv,
) -> Result<Plan> {
    let (schema, states) = (input.schema(), narrowing.states());
    let aggregate = Aggregate { keys: Vec::new(), sets: None, calls: narrowing.calls.clone() };
    let (calls, _) = bind_calls(&task_env.program, &aggregate)?;
    let calls =
        calls.iter().zip(&states).map(|(call, &state)| match Narrower::of(call, narrowing.rate)? {
            Some(narrower) => Ok((position(&schema, state)?, narrower)),
            None => internal_err!("{} is no percentile", call.name()),
        });
    let keys = narrowing.group.iter().map(|&key| position(&schema, key)).try_collect()?;
    let columns = Arc::new(Columns { keys, calls: calls.try_collect()? });
    let exec = match &narrowing.phase {
        NarrowingPhase::Sample => StreamExec::new("SampleStatesExec", input, move |input, _| {
            let columns = columns.clone();
            input.map(move |batch| columns.sample(&batch?)).boxed()
        }),
        NarrowingPhase::Bracket => {
            let output = task_env.program.schema(&states)?;
            let yielded = output.clone();
            let exec = StreamExec::new("BracketExec", input, move |input, context| {
                let brackets = columns.clone().brackets(input, output.clone(), context);
                futures::stream::once(brackets).boxed()
            });
            exec.with_schema(yielded)
        }
        NarrowingPhase::Keep { brackets } => {
            let brackets = task_env
                .read(std::slice::from_ref(brackets), &states, &Arc::default())?
                .into_plan();
            StreamExec::new("KeepInBracketExec", input, move |input, context| {
                columns.clone().keep(input, brackets.clone(), context).try_flatten_stream().boxed()
            })
        }
    };
    Ok(exec.into_plan())
}

impl Columns {
    fn groups_of(&self, batch: &RecordBatch) -> Result<Vec<u64>> {
        let mut hashes = Vec::new();
        hash_rows(batch.project(&self.keys)?.columns(), batch.num_rows(), &mut hashes)?;
        Ok(hashes)
    }

    /// `batch` with other states for each call.
    fn with_states(
        &self,
        batch: &RecordBatch,
        states: impl Fn(usize, &Narrower, &ArrayRef) -> ArrayRef,
    ) -> Result<RecordBatch> {
        let mut columns = batch.columns().to_vec();
        for (nth, (at, narrower)) in self.calls.iter().enumerate() {
            columns[*at] = states(nth, narrower, batch.column(*at));
        }
        Ok(batch_of(batch.schema(), columns, batch.num_rows())?)
    }

    fn sample(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let sampled =
            self.with_states(batch, |_, narrower, states| narrower.sample(states, rand::random))?;
        let has_any = |row| {
            self.calls.iter().any(|it| sampled.column(it.0).as_list::<i32>().value_length(row) > 0)
        };
        let has_any = BooleanArray::from_iter((0..batch.num_rows()).map(|row| Some(has_any(row))));
        Ok(filter_record_batch(&sampled, &has_any)?)
    }

    async fn brackets(
        self: Arc<Self>,
        mut input: SendableRecordBatchStream,
        output: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<RecordBatch> {
        let reservation =
            MemoryConsumer::new("samples of percentiles").register(context.memory_pool());
        let (mut groups, mut pace) = (HashMap::<u64, Vec<Samples>>::new(), Pace::new());
        while let Some(batch) = input.try_next().await? {
            let (known, mut bytes) = (groups.len(), 0);
            for (row, group) in self.groups_of(&batch)?.into_iter().enumerate() {
                let samples = groups
                    .entry(group)
                    .or_insert_with(|| vec![Samples::default(); self.calls.len()]);
                for (samples, (at, _)) in samples.iter_mut().zip(&self.calls) {
                    bytes += samples.add(batch.column(*at), row);
                }
            }
            reservation
                .try_grow(bytes + (groups.len() - known) * self.calls.len() * ENTRY_BYTES)?;
            pace.tick().await;
        }
        let mut found = Vec::new();
        for (group, samples) in groups {
            let brackets =
                samples.iter().zip(&self.calls).map(|(samples, call)| call.1.bracket(samples));
            let brackets = brackets.collect_vec();
            found.extend(brackets.iter().any(Option::is_some).then_some((group, brackets)));
            pace.tick().await;
        }
        let of_call = |nth: usize| {
            let lists = found.iter().map(|(group, brackets)| {
                let halves = [(group >> 32) as f64, f64::from(*group as u32)];
                Some(halves.into_iter().chain(brackets[nth].into_iter().flatten()).map(Some))
            });
            Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(lists)) as ArrayRef
        };
        Ok(batch_of(output, (0..self.calls.len()).map(of_call).collect(), found.len())?)
    }

    async fn keep(
        self: Arc<Self>,
        input: SendableRecordBatchStream,
        brackets: Plan,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let reservation =
            MemoryConsumer::new("brackets of percentiles").register(context.memory_pool());
        let (mut found, mut batches) =
            (HashMap::<(usize, u64), Bracket>::new(), brackets.execute(0, context)?);
        while let Some(batch) = batches.try_next().await? {
            reservation.try_grow(batch.num_rows() * self.calls.len() * ENTRY_BYTES)?;
            for (nth, lists) in batch.columns().iter().enumerate() {
                for list in lists.as_list::<i32>().iter() {
                    let list = list.ok_or_else(|| internal_datafusion_err!("a bracket is NULL"))?;
                    if let &[high, low, floor, ceiling] =
                        &list.as_primitive::<Float64Type>().values()[..]
                    {
                        found.insert((nth, (high as u64) << 32 | low as u64), [floor, ceiling]);
                    }
                }
            }
        }
        let kept = input.map(move |batch| {
            let (batch, _held) = (batch?, &reservation);
            let groups = self.groups_of(&batch)?;
            self.with_states(&batch, |nth, _, states| {
                Narrower::keep(states, |row| found.get(&(nth, groups[row])).copied())
            })
        });
        Ok(kept.boxed())
    }
}
