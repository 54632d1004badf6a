//! The partial aggregate of grouping sets, made from the states of one by all of their keys.
//!
//! ```text
//!   rows -> (a, b, c) -> (a, b) -> (a) -> ()
//!               +------> (b, c) -> (c)
//! ```
//!
//! Each set merges the groups of the smallest set that includes it, so only the first sees every
//! row. A set that is refused memory gives out its groups early, as any partial aggregate may.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateMode, PhysicalGroupBy, evaluate_group_by,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Groups, accelerated, same_calls};
use crate::handover::{feed, in_batches};
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::pace::Pace;

pub(super) struct SetsExec {
    general: Arc<AggregateExec>,
    types: Vec<DataType>,
    /// Yields the keys and the states.
    finest: Plan,
}

impl SetsExec {
    pub fn try_new(general: AggregateExec, types: Vec<DataType>) -> Result<Self> {
        let keys = PhysicalGroupBy::new_single(general.group_expr().expr().to_vec());
        let finest = same_calls(&general, AggregateMode::Partial, keys, general.input().clone())?;
        Ok(Self { general: Arc::new(general), types, finest: accelerated(finest)? })
    }

    /// Those with the most keys first.
    fn sets(&self, context: &TaskContext) -> Result<Vec<Set>> {
        let (keys, input) = (self.general.group_expr(), self.general.input().schema());
        let nulls = input.fields().iter().map(|it| new_null_array(it.data_type(), 1)).collect();
        let samples = evaluate_group_by(keys, &RecordBatch::try_new(input, nulls)?)?;
        let mut all: Vec<_> = keys.groups().iter().zip(samples).collect();
        all.sort_by_key(|(nulled, _)| nulled.iter().filter(|&&is_null| is_null).count());
        let mut sets: Vec<Set> = Vec::new();
        for (nulled, sample) in all {
            let keys: Vec<_> = (0..nulled.len()).filter(|&at| !nulled[at]).collect();
            let types: Vec<_> = keys.iter().map(|&at| self.types[at].clone()).collect();
            let calls = self.general.aggr_expr().iter();
            let calls =
                calls.map(|it| Ok((it.create_groups_accumulator()?, it.state_fields()?.len())));
            let consumer = MemoryConsumer::new("a grouping set").with_can_spill(true);
            sets.push(Set {
                id: ScalarValue::try_from_array(&sample[nulled.len()], 0)?,
                source: sets.iter().rposition(|it| keys.iter().all(|key| it.keys.contains(key))),
                groups: Groups::new(&types).unwrap_or_default(),
                accumulators: calls.collect::<Result<_>>()?,
                reservation: consumer.register(context.memory_pool()),
                key_count: nulled.len(),
                keys,
                types,
            });
        }
        Ok(sets)
    }
}

impl Exec for SetsExec {
    fn schema(&self) -> SchemaRef {
        self.general.schema()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.finest]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let cascade = Cascade {
            general: self.general.clone(),
            schema: self.finest.schema(),
            sets: self.sets(&context)?,
            flowing: vec![(None, self.finest.execute(0, context.clone())?.boxed())],
            finished: 0,
            has_rows: false,
            context,
        };
        let next = |(mut own, mut pace): (Cascade, Pace)| async {
            pace.tick().await;
            Result::<_>::Ok(own.next().await?.map(|output| (output, (own, pace))))
        };
        let own = stream::try_unfold((cascade, Pace::new()), next);
        Ok(own.try_flatten().boxed())
    }
}

impl fmt::Display for SetsExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SetsExec: {} sets", self.general.group_expr().groups().len())
    }
}

struct Cascade {
    general: Arc<AggregateExec>,
    context: Arc<TaskContext>,
    /// Of what passes between sets: every key, NULL where a set lacks it, and then the states.
    schema: SchemaRef,
    sets: Vec<Set>,
    /// Groups on their way out of a set, or out of the finest aggregate. The last go first.
    flowing: Vec<(Option<usize>, Batches)>,
    /// How many of the sets will get no more rows.
    finished: usize,
    has_rows: bool,
}

impl Cascade {
    /// Does a batch's worth of work, and returns any output that comes of it.
    async fn next(&mut self) -> Result<Option<Batches>> {
        let Some((source, batches)) = self.flowing.last_mut() else { return self.finish_one() };
        let (source, nothing) = (*source, stream::empty().boxed());
        let Some(batch) = batches.try_next().await? else {
            self.flowing.pop();
            return Ok(Some(nothing));
        };
        self.has_rows |= batch.num_rows() > 0;
        for (at, set) in self.sets.iter_mut().enumerate().filter(|it| it.1.source == source) {
            if let Some(early) = set.merge(&batch, &self.context)? {
                self.flowing.push((Some(at), early));
            }
        }
        let Some(set) = source.map(|at| &self.sets[at]) else { return Ok(Some(nothing)) };
        let mut columns = batch.columns().to_vec();
        columns.insert(set.key_count, set.id.to_array_of_size(batch.num_rows())?);
        let output = RecordBatch::try_new(self.general.schema(), columns)?;
        Ok(Some(stream::iter([Ok(output)]).boxed()))
    }

    fn finish_one(&mut self) -> Result<Option<Batches>> {
        if !std::mem::replace(&mut self.has_rows, true) {
            // The set of no keys has a group even so.
            let none = feed(self.general.input().schema(), stream::empty().boxed());
            let keys = self.general.group_expr().clone();
            let general = same_calls(&self.general, AggregateMode::Partial, keys, none)?;
            self.sets.clear();
            return Ok(Some(general.execute(0, self.context.clone())?.boxed()));
        }
        let Some(set) = self.sets.get_mut(self.finished) else { return Ok(None) };
        self.flowing.push((Some(self.finished), set.drain(&self.schema, &self.context)?));
        self.finished += 1;
        Ok(Some(stream::empty().boxed()))
    }
}

struct Set {
    id: ScalarValue,
    source: Option<usize>,
    /// Its own, among the `key_count` of all sets.
    keys: Vec<usize>,
    key_count: usize,
    types: Vec<DataType>,
    groups: Groups,
    /// Each with the number of its states.
    accumulators: Vec<(Box<dyn GroupsAccumulator>, usize)>,
    reservation: MemoryReservation,
}

impl Set {
    /// Returns the groups that must go on at once.
    fn merge(&mut self, batch: &RecordBatch, context: &TaskContext) -> Result<Option<Batches>> {
        let keys: Vec<_> = self.keys.iter().map(|&at| batch.column(at).clone()).collect();
        let (mut states, mut found) = (&batch.columns()[self.key_count..], Vec::new());
        if keys.len() == self.key_count || !self.groups.find(&keys, batch.num_rows(), &mut found)? {
            let unmerged = self.batch(batch.schema_ref(), keys, states.to_vec(), batch.num_rows());
            let earlier = self.drain(batch.schema_ref(), context)?;
            return Ok(Some(earlier.chain(stream::iter([unmerged])).boxed()));
        }
        for (accumulator, count) in &mut self.accumulators {
            let (own, rest) = states.split_at(*count);
            accumulator.merge_batch(own, &found, self.groups.len())?;
            states = rest;
        }
        let states: usize = self.accumulators.iter().map(|it| it.0.size()).sum();
        let nulls = self.groups.len() * (self.key_count - keys.len()) * size_of::<u128>();
        let reserved = self.reservation.try_resize(self.groups.bytes_needed() + nulls + 2 * states);
        reserved.is_err().then(|| self.drain(batch.schema_ref(), context)).transpose()
    }

    fn drain(&mut self, schema: &SchemaRef, context: &TaskContext) -> Result<Batches> {
        let (rows, fresh) = (self.groups.len(), Groups::new(&self.types).unwrap_or_default());
        let groups = std::mem::replace(&mut self.groups, fresh);
        if rows == 0 {
            return Ok(stream::empty().boxed());
        }
        let keys = groups.into_keys()?;
        let states = self.accumulators.iter_mut().map(|it| it.0.state(EmitTo::All));
        let states = states.collect::<Result<Vec<_>>>()?.concat();
        Ok(in_batches(self.batch(schema, keys, states, rows)?, self.reservation.take(), context))
    }

    fn batch(
        &self,
        schema: &SchemaRef,
        keys: Vec<ArrayRef>,
        states: Vec<ArrayRef>,
        rows: usize,
    ) -> Result<RecordBatch> {
        let key = |at| match self.keys.binary_search(&at) {
            Ok(own) => keys[own].clone(),
            Err(_) => new_null_array(schema.field(at).data_type(), rows),
        };
        let columns = (0..self.key_count).map(key).chain(states);
        Ok(RecordBatch::try_new(schema.clone(), columns.collect())?)
    }
}
