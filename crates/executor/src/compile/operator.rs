//! The steps with one input.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use arrow::compute::{SortOptions, filter_record_batch};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::StreamExt;
use itertools::Itertools;
use pivotwell_operators::sort::sorted;
use pivotwell_operators::top_n::TopNFilter;
use pivotwell_protocol::{ColumnId, HotKeyFilter, Operator, SortKey, TopN, Value};
use pivotwell_runtime::bucket_hash::hash_to_buckets;
use pivotwell_runtime::exec::Exec;

use super::project::ProjectExec;
use super::stream::StreamExec;
use super::{Plan, Thrift, aggregate, column, position, unnest, wide_sort, window};
use crate::program::Program;

/// Above this many batches, sorting everything and spilling beats a heap, which cannot spill.
const LARGEST_TOP_K: usize = 8;

pub(super) fn apply(
    program: &Program,
    operator: &Operator,
    input: Plan,
    batch_rows: usize,
    frugal: bool,
) -> Result<Plan> {
    let thrift = Thrift::of(frugal, batch_rows);
    match operator {
        Operator::Filter(predicate) => {
            let filter = FilterExec::try_new(program.scalar(*predicate, &input.schema())?, input)?;
            Ok(Arc::new(filter.with_batch_size(batch_rows)?))
        }
        Operator::Project(columns) => project(program, columns, input),
        Operator::PartialAggregate(spec) => aggregate::partial(program, spec, input, frugal),
        Operator::FinalAggregate(spec) => aggregate::merge(program, spec, input, thrift),
        Operator::Window(spec) => window::window(program, spec, input, thrift),
        Operator::Divert(_) | Operator::Narrow(_) => {
            internal_err!("only a task can divert or narrow rows")
        }
        Operator::HotKeyFilter(filter) => hot_key_filter(filter, input),
        Operator::TopN(spec) => top_n(spec, input),
        Operator::Sort { keys, fetch } => sort(keys, *fetch, input, batch_rows, thrift),
        Operator::Limit { skip, fetch } => Ok(limit(*skip, *fetch, input)),
        Operator::Unnest { lists, preserve_nulls } => {
            unnest::unnest(program, lists, *preserve_nulls, input)
        }
    }
}

pub(super) fn project(
    program: &Program,
    columns: &[(ColumnId, Value)],
    input: Plan,
) -> Result<Plan> {
    let schema = input.schema();
    let values = columns.iter().map(|&(id, value)| match value {
        Value::Column(source) => column(&schema, source),
        Value::Expr(expr) => program.scalar(expr, &schema),
        Value::Null => Ok(lit(ScalarValue::try_from(program.data_type(id)?)?)),
        Value::Number(number) => Ok(lit(number)),
    });
    let output = program.schema(&columns.iter().map(|column| column.0).collect_vec())?;
    ProjectExec::try_new(input, values.collect::<Result<_>>()?, output)?.into_narrow_plan()
}

pub(super) fn sort(
    keys: &[SortKey],
    fetch: Option<u64>,
    input: Plan,
    batch_rows: usize,
    thrift: Thrift,
) -> Result<Plan> {
    let schema = input.schema();
    let keys = keys.iter().map(|key| {
        let options = SortOptions::new(key.descending, key.nulls_first);
        Ok(PhysicalSortExpr::new(column(&schema, key.column)?, options))
    });
    let Some(order) = LexOrdering::new(keys.collect::<Result<Vec<_>>>()?) else {
        return Ok(limit(0, fetch, input));
    };
    Ok(match fetch {
        Some(rows @ 1..)
            if thrift == Thrift::None && rows <= (LARGEST_TOP_K * batch_rows) as u64 =>
        {
            Arc::new(SortExec::new(order, input).with_fetch(Some(rows as usize)))
        }
        _ => limit(0, fetch, in_order(order, input, thrift)?),
    })
}

pub(super) fn in_order(order: LexOrdering, input: Plan, thrift: Thrift) -> Result<Plan> {
    match thrift {
        Thrift::None => sorted(order, input),
        Thrift::Frugal => Ok(Arc::new(SortExec::new(order, input))),
        Thrift::Utmost => Ok(wide_sort::sorted(order, input)),
    }
}

pub(super) fn top_n(list: &TopN, input: Plan) -> Result<Plan> {
    let (schema, places) = (input.schema(), list.places as usize);
    let partition: Vec<_> = list.partition.iter().map(|&id| position(&schema, id)).try_collect()?;
    let order = list.order.iter().map(|key| {
        Ok((position(&schema, key.column)?, SortOptions::new(key.descending, key.nulls_first)))
    });
    let order = order.collect::<Result<Vec<_>>>()?;
    let exec = StreamExec::new("ShortlistExec", input, move |input, context| {
        let consumer = MemoryConsumer::new("a top-N filter").with_can_spill(true);
        let reservation = consumer.register(context.memory_pool());
        match TopNFilter::new(&schema, partition.clone(), &order, places, reservation) {
            Some(mut own) => input.map(move |batch| own.sift(batch?)).boxed(),
            None => input.boxed(),
        }
    });
    Ok(exec.into_plan())
}

fn hot_key_filter(filter: &HotKeyFilter, input: Plan) -> Result<Plan> {
    let (schema, filter) = (input.schema(), Arc::new(filter.clone()));
    let keys: Vec<_> = filter.columns.iter().map(|&id| position(&schema, id)).try_collect()?;
    let exec = StreamExec::new("HotKeyFilterExec", input, move |input, _| {
        let (filter, keys, mut hashes) = (filter.clone(), keys.clone(), Vec::new());
        let kept = input.map(move |batch| {
            let batch = batch?;
            hash_to_buckets(batch.project(&keys)?.columns(), batch.num_rows(), &mut hashes)?;
            let is_kept = BooleanBuffer::collect_bool(hashes.len(), |at| filter.keeps(hashes[at]));
            Ok(filter_record_batch(&batch, &is_kept.into())?)
        });
        kept.boxed()
    });
    Ok(exec.into_plan())
}

fn limit(skip: u64, fetch: Option<u64>, input: Plan) -> Plan {
    if skip == 0 && fetch.is_none() {
        return input;
    }
    Arc::new(GlobalLimitExec::new(input, skip as usize, fetch.map(|rows| rows as usize)))
}
