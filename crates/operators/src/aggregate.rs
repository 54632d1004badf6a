//! Grouping by numbers and texts, in front of DataFusion's general aggregate.
//!
//! ```text
//!   keys -> one code, of digits or a hash -> its group -> DataFusion's accumulators
//!                     |                                         |
//!            two keys have one hash                       refused memory
//!                     +---> the states so far, and the rest of the input, go to DataFusion
//! ```
//!
//! So it never spills, and never fails for want of memory. A partial aggregate whose rows seldom
//! share a group passes them on as they are, and tries again further on.

mod coded_keys;
mod digit;
mod few_groups;
mod groups;
mod key_column;
mod payoff;
mod sets;
mod strings;
mod table;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateMode, PhysicalGroupBy, aggregate_expressions,
};
use futures::{StreamExt, TryStreamExt, stream};

use self::coded_keys::CodedKeys;
pub(crate) use self::groups::Groups;
pub(crate) use self::payoff::Payoff;
use self::sets::SetsExec;
use crate::handover::{Handover, feed, in_batches};
use crate::kernels::{evaluate_narrow, mark_wide_columns, may_be_narrow};
use crate::narrow_form::{codes, decode, narrow_rows, widen, widen_all, widen_some};
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::lanes::are_few;
use pivotwell_runtime::narrow::Narrow;

/// The accumulators of these functions take the digits of decimals as integers too.
const TAKE_DIGITS: [&str; 3] = ["sum", "avg", "avg_numeric"];

/// A plan with the rows of `general`.
pub fn accelerated(general: AggregateExec) -> Result<Plan> {
    let (keys, input) = (general.group_expr(), general.input().schema());
    let types: Vec<_> =
        keys.expr().iter().map(|key| key.0.data_type(&input)).collect::<Result<_>>()?;
    let is_plain = |call: &Arc<AggregateFunctionExpr>| {
        call.groups_accumulator_supported() && call.order_bys().is_empty() && !call.is_distinct()
    };
    let suits = match general.mode() {
        AggregateMode::Partial => true,
        AggregateMode::Final | AggregateMode::Single => keys.is_single(),
        _ => false,
    };
    let has_known_keys = !types.is_empty() && Groups::new(&types).is_some();
    if !suits || !has_known_keys || !general.aggr_expr().iter().all(is_plain) {
        return Ok(Arc::new(general));
    }
    if !keys.is_single() {
        return Ok(SetsExec::try_new(general, types)?.into_plan());
    }
    let arguments = aggregate_expressions(general.aggr_expr(), general.mode(), types.len())?;
    let mut is_wide = vec![false; input.fields().len()];
    let read = keys.expr().iter().map(|key| &key.0).chain(arguments.iter().flatten());
    for expr in read.chain(general.filter_expr().iter().flatten()) {
        mark_wide_columns(expr, &mut is_wide)?;
    }
    let shape = Shape { general, types, arguments, is_wide, handover: Handover::default() };
    Ok(GroupExec(Arc::new(shape)).into_plan())
}

struct GroupExec(Arc<Shape>);

struct Shape {
    general: AggregateExec,
    types: Vec<DataType>,
    /// For each call, its arguments or its states.
    arguments: Vec<Vec<Arc<dyn PhysicalExpr>>>,
    /// By column of the input, whether an expression needs it wide.
    is_wide: Vec<bool>,
    handover: Handover,
}

impl Exec for GroupExec {
    fn schema(&self) -> SchemaRef {
        self.0.general.schema()
    }

    fn inputs(&self) -> Vec<&Plan> {
        [self.0.general.input()].into_iter().chain(self.0.handover.plan()).collect()
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let calls = self.0.general.aggr_expr().iter();
        let consumer = MemoryConsumer::new("an aggregate's groups").with_can_spill(true);
        let grouping = Grouping {
            input: narrow_rows(self.0.general.input()).execute(0, context.clone())?,
            coded_keys: CodedKeys::default(),
            groups: Groups::new(&self.0.types).unwrap_or_default(),
            accumulators: calls.map(|it| it.create_groups_accumulator()).collect::<Result<_>>()?,
            reservation: consumer.register(context.memory_pool()),
            shape: self.0.clone(),
            context,
            rows: 0,
            payoff: Payoff::default(),
        };
        let next = |own: Option<Grouping>| async {
            let Some(own) = own else { return Ok(None) };
            own.next().await.map(Some)
        };
        Ok(stream::try_unfold(Some(grouping), next).try_flatten().boxed())
    }
}

impl fmt::Display for GroupExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "GroupExec: {:?}", self.0.general.mode())
    }
}

impl Shape {
    fn mode(&self) -> AggregateMode {
        *self.general.mode()
    }

    /// They may be narrow.
    fn keys(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.general.group_expr().expr().iter().map(|key| evaluate_narrow(&key.0, batch)).collect()
    }

    /// The arguments of a call, in forms that its accumulator takes.
    fn arguments(&self, at: usize, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let (function, input) = (self.function(at), self.general.input().schema());
        let takes_digits = self.mode() != AggregateMode::Final && TAKE_DIGITS.contains(&function);
        let argument = |expr: &Arc<dyn PhysicalExpr>| {
            let values = evaluate_narrow(expr, rows)?;
            if !may_be_narrow(expr) {
                return Ok(values);
            }
            let own = expr.data_type(&input)?;
            Ok(match (codes(&values, &own), takes_digits && own.is_decimal()) {
                (_, false) => widen(&values, &own)?,
                (None, true) => values,
                (Some(coded), true) => match Narrow::of_array(coded) {
                    Some(it) => {
                        Arc::new(Int64Array::new(it.values.into(), values.nulls().cloned()))
                    }
                    None => decode(coded)?,
                },
            })
        };
        self.arguments[at].iter().map(argument).collect()
    }

    fn filter(&self, at: usize, rows: &RecordBatch) -> Result<Option<BooleanArray>> {
        let filter = self.general.filter_expr()[at].as_ref().map(|it| values(it, rows));
        Ok(filter.transpose()?.map(|passing| passing.as_boolean().clone()))
    }

    fn function(&self, at: usize) -> &str {
        self.general.aggr_expr()[at].fun().name()
    }

    /// The state of a `count` for each of few groups.
    fn count(
        &self,
        at: usize,
        rows: &RecordBatch,
        groups: &[usize],
        count: usize,
    ) -> Result<ArrayRef> {
        let may_be_null = |it: &&Arc<dyn PhysicalExpr>| {
            it.downcast_ref::<Literal>().is_none_or(|constant| constant.value().is_null())
        };
        let values =
            self.arguments[at].iter().filter(may_be_null).map(|it| evaluate_narrow(it, rows));
        let values = values.collect::<Result<Vec<_>>>()?;
        Ok(few_groups::counts(&values, self.filter(at, rows)?.as_ref(), groups, count))
    }

    fn general(&self, mode: AggregateMode, input: Plan) -> Result<Plan> {
        let keys = self.general.group_expr();
        let keys = if mode == AggregateMode::Final { keys.as_final() } else { keys.clone() };
        Ok(Arc::new(same_calls(&self.general, mode, keys, input)?))
    }
}

fn same_calls(
    like: &AggregateExec,
    mode: AggregateMode,
    keys: PhysicalGroupBy,
    input: Plan,
) -> Result<AggregateExec> {
    let calls = like.aggr_expr().to_vec();
    let filters = match mode {
        AggregateMode::Final => vec![None; calls.len()],
        _ => like.filter_expr().to_vec(),
    };
    AggregateExec::try_new(mode, keys, calls, filters, input, like.input_schema())
}

fn values(expr: &Arc<dyn PhysicalExpr>, batch: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(batch)?.into_array(batch.num_rows())
}

struct Grouping {
    shape: Arc<Shape>,
    context: Arc<TaskContext>,
    input: SendableRecordBatchStream,
    groups: Groups,
    coded_keys: CodedKeys,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    reservation: MemoryReservation,
    /// Those that are in the groups.
    rows: usize,
    payoff: Payoff,
}

impl Grouping {
    /// Some of the output, and what makes the rest of it.
    async fn next(mut self) -> Result<(Batches, Option<Self>)> {
        let (mode, schema) = (self.shape.mode(), self.shape.general.schema());
        let mut found = Vec::new();
        while let Some(batch) = self.input.try_next().await? {
            let batch = widen_some(batch, &self.input.schema(), |at| self.shape.is_wide[at])?;
            let keys = self.shape.keys(&batch)?;
            if self.payoff.rests(batch.num_rows()) {
                return Ok((stream::iter([self.ungrouped(keys, &batch)]).boxed(), Some(self)));
            }
            if !self.coded_keys.find(&mut self.groups, &keys, &self.shape.types, &mut found)? {
                return Ok((self.hand_over(Some(batch))?, None));
            }
            self.accumulate(&batch, &found)?;
            if self.reservation.try_resize(self.bytes_needed()).is_err() {
                return Ok((self.hand_over(None)?, None));
            }
            if mode == AggregateMode::Partial && self.payoff.gives_up(self.rows, self.groups.len())
            {
                self.payoff.spare_hot_group(&mut found);
                return Ok((self.drain(&schema, true)?, Some(self)));
            }
        }
        Ok((self.drain(&schema, mode == AggregateMode::Partial)?, None))
    }

    fn accumulate(&mut self, batch: &RecordBatch, found: &[usize]) -> Result<()> {
        self.rows += batch.num_rows();
        let (shape, count) = (&self.shape, self.groups.len());
        let has_few = are_few(count, found.len());
        for (at, accumulator) in self.accumulators.iter_mut().enumerate() {
            if shape.mode() == AggregateMode::Final {
                accumulator.merge_batch(&shape.arguments(at, batch)?, found, count)?;
                continue;
            }
            let state = if has_few && shape.function(at) == "count" {
                shape.count(at, batch, found, count)?
            } else {
                let (values, filter) = (shape.arguments(at, batch)?, shape.filter(at, batch)?);
                let state = match shape.function(at) {
                    _ if !has_few || filter.is_some() => None,
                    "max" => few_groups::extremes::<true>(&values[0], found, count),
                    "min" => few_groups::extremes::<false>(&values[0], found, count),
                    _ => None,
                };
                let Some(state) = state else {
                    accumulator.update_batch(&values, found, filter.as_ref(), count)?;
                    continue;
                };
                state
            };
            accumulator.merge_batch(&[state], &Vec::from_iter(0..count), count)?;
        }
        Ok(())
    }

    /// What it holds, and room to grow or to be given out.
    fn bytes_needed(&self) -> usize {
        let states: usize = self.accumulators.iter().map(|it| it.size()).sum();
        self.groups.bytes_needed() + self.coded_keys.bytes() + 2 * states
    }

    fn ungrouped(&self, keys: Vec<ArrayRef>, batch: &RecordBatch) -> Result<RecordBatch> {
        let keys = keys.iter().zip(&self.shape.types).map(|(key, own)| widen(key, own));
        let mut columns = keys.collect::<Result<Vec<_>, _>>()?;
        for (at, accumulator) in self.accumulators.iter().enumerate() {
            let (values, filter) =
                (self.shape.arguments(at, batch)?, self.shape.filter(at, batch)?);
            columns.extend(accumulator.convert_to_state(&values, filter.as_ref())?);
        }
        Ok(RecordBatch::try_new(self.shape.general.schema(), columns)?)
    }

    /// Gives out every group, with its states or its results.
    fn drain(&mut self, schema: &SchemaRef, as_states: bool) -> Result<Batches> {
        self.coded_keys = CodedKeys::default();
        if std::mem::take(&mut self.rows) == 0 {
            return Ok(stream::empty().boxed());
        }
        let fresh = Groups::new(&self.shape.types).unwrap_or_default();
        let mut columns = std::mem::replace(&mut self.groups, fresh).into_keys()?;
        for accumulator in &mut self.accumulators {
            match as_states {
                true => columns.extend(accumulator.state(EmitTo::All)?),
                false => columns.push(accumulator.evaluate(EmitTo::All)?),
            }
        }
        let all = RecordBatch::try_new(schema.clone(), columns)?;
        self.reservation.resize(all.get_array_memory_size().min(self.reservation.size()));
        Ok(in_batches(all, self.reservation.take(), &self.context))
    }

    fn hand_over(mut self, unread: Option<RecordBatch>) -> Result<Batches> {
        let (shape, context) = (self.shape.clone(), self.context.clone());
        let (read, had_rows) = (self.input.schema(), self.rows > 0);
        let states = match shape.mode() {
            AggregateMode::Final => read.clone(),
            _ => shape.general(AggregateMode::Partial, shape.general.input().clone())?.schema(),
        };
        let held = self.drain(&states, true)?;
        let (rest, wide) = (stream::iter(unread.map(Ok)).chain(self.input), read.clone());
        let rest = rest.map(move |batch| Ok(widen_all(batch?, &wide)?)).boxed();
        let partial = |rest| shape.general(AggregateMode::Partial, feed(read.clone(), rest));
        let rest = match shape.mode() {
            AggregateMode::Final => rest,
            AggregateMode::Partial => {
                return Ok(held.chain(shape.handover.run(partial(rest)?, context)?).boxed());
            }
            _ if had_rows => partial(rest)?.execute(0, context.clone())?.boxed(),
            whole => return shape.handover.run(shape.general(whole, feed(read, rest))?, context),
        };
        let merged = shape.general(AggregateMode::Final, feed(states, held.chain(rest).boxed()))?;
        shape.handover.run(merged, context)
    }
}
