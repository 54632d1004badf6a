//! Partial and final aggregation. They run in different tasks, and must agree on the states
//! between them, so both bind each call to the same schema: the columns that it reads.

mod narrow;
mod portions;
mod sorted;
mod weighting;

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::{Volatility, create_udaf};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{cast, lit};
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::placeholder_row::PlaceholderRowExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;
use pivotwell_dialect::{Collector, checked};
use pivotwell_operators::aggregate::accelerated;
use pivotwell_protocol::{Aggregate, AggregateCall, ColumnId};
use pivotwell_runtime::exec::Exec;

pub(super) use self::narrow::narrow;
use self::portions::in_portions;
use super::project::ProjectExec;
use super::{Plan, Thrift, column, rename, select, wide_sort};
use crate::program::{Program, column_id};

type Call = Arc<AggregateFunctionExpr>;

pub(super) fn partial(
    program: &Program,
    aggregate: &Aggregate,
    input: Plan,
    frugal: bool,
) -> Result<Plan> {
    let mut states = aggregate.calls.iter().flat_map(|call| &call.states);
    let schema = input.schema();
    let reduces = !aggregate.calls.iter().any(|call| call.weighting.changes_input())
        && states.any(|state| schema.column_with_name(&state.to_string()).is_some());
    let over = |input| match reduces {
        true => over_states(
            program,
            aggregate,
            AggregateMode::PartialReduce,
            input,
            if frugal { Thrift::Frugal } else { Thrift::None },
        ),
        false => over_rows(program, aggregate, AggregateMode::Partial, input, frugal),
    };
    let mut collected = Vec::new();
    for call in aggregate
        .calls
        .iter()
        .filter(|call| !call.is_bounded && !call.weighting.reads_states && !reduces)
    {
        let bound = program.aggregate(call.call, &schema)?.aggregate;
        collected.extend(Collector::of(&bound, &schema)?.map(|_| bound.expressions()[0].clone()));
    }
    let plan = match !collected.is_empty() || reduces && collects(program, aggregate)? {
        true => in_portions(input, collected, over)?,
        false => over(input)?,
    };
    rename(program, plan, &with_states(aggregate))
}

/// Both halves in one hash table, for when they follow each other in one task.
pub(super) fn whole(
    program: &Program,
    aggregate: &Aggregate,
    input: Plan,
    thrift: Thrift,
) -> Result<Plan> {
    let frugal = thrift >= Thrift::Frugal;
    if thrift == Thrift::Utmost || frugal && collects(program, aggregate)? {
        return merge(program, aggregate, partial(program, aggregate, input, frugal)?, thrift);
    }
    let plan = over_rows(program, aggregate, AggregateMode::Single, input, frugal)?;
    weighting::results(program, aggregate, plan)
}

fn over_rows(
    program: &Program,
    aggregate: &Aggregate,
    mode: AggregateMode,
    input: Plan,
    frugal: bool,
) -> Result<Plan> {
    if with_outputs(aggregate).is_empty() {
        return Ok(bare_row());
    }
    let schema = input.schema();
    let keys = named(&aggregate.keys, &schema)?.into_iter().map(|(key, name)| {
        let held_as = key_type(&key.data_type(&schema)?, frugal);
        Ok((cast(key, &schema, held_as)?, name))
    });
    let keys: Vec<_> = keys.collect::<Result<_>>()?;
    let groups = match &aggregate.sets {
        None if keys.is_empty() => PhysicalGroupBy::default(),
        None => PhysicalGroupBy::new_single(keys),
        Some(sets) => {
            let nulls = keys.iter().map(|(key, name)| {
                Ok((lit(ScalarValue::try_from(key.data_type(&schema)?)?), name.clone()))
            });
            let nulls = nulls.collect::<Result<_>>()?;
            PhysicalGroupBy::new(keys, nulls, sets.nulled.clone(), true)
        }
    };
    let (calls, filters) = (aggregate.calls.iter())
        .map(|call| weighting::over_rows(program, call, &schema))
        .collect::<Result<(Vec<_>, Vec<_>)>>()?;
    let input = match required_order(&calls)? {
        Some(order) => Arc::new(SortExec::new(order, input)),
        None => input,
    };
    let stand_ins = calls.iter().map(stand_in).collect::<Result<_>>()?;
    let plan = AggregateExec::try_new(mode, groups, stand_ins, filters, input, schema)?;
    runnable(plan.with_new_aggr_exprs(calls), frugal)
}

pub(super) fn merge(
    program: &Program,
    aggregate: &Aggregate,
    input: Plan,
    thrift: Thrift,
) -> Result<Plan> {
    if with_outputs(aggregate).is_empty() {
        return Ok(bare_row());
    }
    if thrift >= Thrift::Frugal && collects(program, aggregate)? {
        let states = select(program, input, &with_states(aggregate))?;
        let output = program.schema(&with_outputs(aggregate))?;
        return sorted::merge(
            states,
            aggregate.group().len(),
            collectors(program, aggregate)?,
            output,
        );
    }
    let plan = over_states(program, aggregate, AggregateMode::Final, input, thrift)?;
    weighting::results(program, aggregate, plan)
}

fn over_states(
    program: &Program,
    aggregate: &Aggregate,
    mode: AggregateMode,
    input: Plan,
    thrift: Thrift,
) -> Result<Plan> {
    let frugal = thrift >= Thrift::Frugal;
    // DataFusion finds the states by position.
    let mut input = select(program, input, &with_states(aggregate))?;
    if frugal {
        let mut fields = input.schema().fields().to_vec();
        for key in &mut fields[..aggregate.group().len()] {
            let held_as = key_type(key.data_type(), frugal);
            Arc::make_mut(key).set_data_type(held_as);
        }
        input = ProjectExec::rename(input, Arc::new(Schema::new(fields)))?.into_plan();
    }
    let keys = named(aggregate.group(), &input.schema())?;
    // Over states in order, DataFusion holds only the groups of one batch, and has nothing to spill.
    let order =
        LexOrdering::new(keys.iter().map(|key| PhysicalSortExpr::new_default(key.0.clone())));
    if let Some(order) = order.filter(|_| thrift == Thrift::Utmost) {
        input = wide_sort::sorted(order, input);
    }
    let groups = match keys.is_empty() {
        true => PhysicalGroupBy::default(),
        false => PhysicalGroupBy::new_single(keys),
    };
    let (calls, arguments) = bind_calls(program, aggregate)?;
    let filters = vec![None; calls.len()];
    runnable(AggregateExec::try_new(mode, groups, calls, filters, input, arguments)?, frugal)
}

/// The calls, and the columns that they read.
fn bind_calls(program: &Program, aggregate: &Aggregate) -> Result<(Vec<Call>, SchemaRef)> {
    let mut read = Vec::new();
    for call in &aggregate.calls {
        let columns = program.expr(call.call)?.column_refs();
        read.extend(columns.into_iter().filter_map(|column| column_id(&column.name)));
    }
    let arguments = program.schema(&read.into_iter().sorted().dedup().collect_vec())?;
    let bind = |call: &AggregateCall| {
        let bound = checked(program.aggregate(call.call, &arguments)?.aggregate, &arguments)?;
        weighting::finished(call, bound, &arguments)
    };
    Ok((aggregate.calls.iter().map(bind).collect::<Result<_>>()?, arguments))
}

/// Each call, and what it is if it keeps values that it could also take in order.
fn collectors(program: &Program, aggregate: &Aggregate) -> Result<Vec<(Call, Option<Collector>)>> {
    let (calls, arguments) = bind_calls(program, aggregate)?;
    let with_collector = |(call, written): (Call, &AggregateCall)| {
        Collector::of(&call, &arguments).map(|it| (call, it.filter(|_| !written.is_bounded)))
    };
    calls.into_iter().zip(&aggregate.calls).map(with_collector).collect()
}

fn collects(program: &Program, aggregate: &Aggregate) -> Result<bool> {
    Ok(aggregate.calls.iter().any(|call| !call.is_bounded)
        && collectors(program, aggregate)?.iter().any(|(_, collector)| collector.is_some()))
}

/// While DataFusion merges spilled groups it keeps megabytes of each key that is a view, however few
/// groups are open. Of keys with offsets it keeps only what it needs.
fn key_type(own: &DataType, frugal: bool) -> DataType {
    match own {
        DataType::Utf8View if frugal => DataType::LargeUtf8,
        DataType::BinaryView if frugal => DataType::LargeBinary,
        other => other.clone(),
    }
}

fn runnable(plan: AggregateExec, frugal: bool) -> Result<Plan> {
    if frugal { Ok(Arc::new(plan)) } else { accelerated(plan) }
}

/// What an aggregate with no keys and no calls makes of any input. DataFusion's cannot yield it.
fn bare_row() -> Plan {
    Arc::new(PlaceholderRowExec::new(Arc::new(Schema::empty())))
}

fn with_outputs(aggregate: &Aggregate) -> Vec<ColumnId> {
    let outputs = aggregate.calls.iter().flat_map(|call| call.results()).copied();
    aggregate.group().iter().copied().chain(outputs).collect()
}

fn with_states(aggregate: &Aggregate) -> Vec<ColumnId> {
    let states = aggregate.calls.iter().flat_map(|call| &call.states);
    aggregate.group().iter().chain(states).copied().collect()
}

fn named(keys: &[ColumnId], input: &SchemaRef) -> Result<Vec<(Arc<dyn PhysicalExpr>, String)>> {
    keys.iter().map(|&key| Ok((column(input, key)?, key.to_string()))).collect()
}

/// A call with the same states as `call`, and no `ORDER BY`.
///
/// DataFusion reverses ordered calls to fit them to one order, and refuses those that do not fit.
/// The final aggregate would not learn of a reversal, so DataFusion is not shown the orders.
fn stand_in(call: &Arc<AggregateFunctionExpr>) -> Result<Arc<AggregateFunctionExpr>> {
    if call.order_bys().is_empty() {
        return Ok(call.clone());
    }
    let states = call.state_fields()?.iter().map(|state| state.data_type().clone()).collect();
    let function = create_udaf(
        call.name(),
        vec![DataType::Boolean],
        Arc::new(call.field().data_type().clone()),
        Volatility::Immutable,
        Arc::new(|_| internal_err!("a stand-in was run")),
        Arc::new(states),
    );
    let builder = AggregateExprBuilder::new(Arc::new(function), vec![lit(true)]);
    Ok(Arc::new(builder.alias(call.name()).build()?))
}

/// The order in which the calls that cannot sort for themselves must see their rows.
fn required_order(calls: &[Arc<AggregateFunctionExpr>]) -> Result<Option<LexOrdering>> {
    let needy = calls.iter().filter(|call| call.fun().name() == "nth_value");
    let orders = needy.map(|call| call.order_bys()).collect_vec();
    let longest = orders.iter().copied().max_by_key(|order| order.len()).unwrap_or_default();
    if !orders.iter().all(|order| longest.starts_with(order)) {
        return not_impl_err!("nth_value aggregates with different orders");
    }
    Ok(LexOrdering::new(longest.iter().cloned()))
}
