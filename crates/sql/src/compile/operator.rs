//! The steps with one input.

use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::common::{Result, ScalarValue, UnnestOptions};
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::{ListUnnest, UnnestExec};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use itertools::Itertools;
use pivotwell_protocol::{ColumnId, Operator, SortKey, UnnestList, Value, Window};

use super::project::ProjectExec;
use super::{Plan, aggregate, column, columns_of, position, rename};
use crate::program::Program;

/// Above this many rows, sorting everything and spilling beats a heap, which cannot spill.
const LARGEST_TOP_K: u64 = 100_000;

pub(super) fn apply(program: &Program, operator: &Operator, input: Plan) -> Result<Plan> {
    match operator {
        Operator::Filter(predicate) => {
            Ok(Arc::new(FilterExec::try_new(program.scalar(*predicate, &input.schema())?, input)?))
        }
        Operator::Project(columns) => project(program, columns, input),
        Operator::PartialAggregate(spec) => aggregate::partial(program, spec, input),
        Operator::FinalAggregate(spec) => aggregate::merge(program, spec, input),
        Operator::Window(spec) => window(program, spec, input),
        Operator::Sort { keys, fetch } => sort(keys, *fetch, input),
        Operator::Limit { skip, fetch } => Ok(limit(*skip, *fetch, input)),
        Operator::Unnest { lists, preserve_nulls } => {
            unnest(program, lists, *preserve_nulls, input)
        }
    }
}

fn project(program: &Program, columns: &[(ColumnId, Value)], input: Plan) -> Result<Plan> {
    let schema = input.schema();
    let values = columns.iter().map(|&(id, value)| match value {
        Value::Column(source) => column(&schema, source),
        Value::Expr(expr) => program.scalar(expr, &schema),
        Value::Null => Ok(lit(ScalarValue::try_from(program.data_type(id)?)?)),
    });
    let output = program.schema(&columns.iter().map(|column| column.0).collect_vec())?;
    Ok(Arc::new(ProjectExec::try_new(input, values.collect::<Result<_>>()?, output)?))
}

fn sort(keys: &[SortKey], fetch: Option<u64>, input: Plan) -> Result<Plan> {
    let schema = input.schema();
    let keys = keys.iter().map(|key| {
        let options = SortOptions::new(key.descending, key.nulls_first);
        Ok(PhysicalSortExpr::new(column(&schema, key.column)?, options))
    });
    let Some(order) = LexOrdering::new(keys.collect::<Result<Vec<_>>>()?) else {
        return Ok(limit(0, fetch, input));
    };
    let sorted = SortExec::new(order, input);
    Ok(match fetch {
        Some(rows @ 1..=LARGEST_TOP_K) => Arc::new(sorted.with_fetch(Some(rows as usize))),
        _ => limit(0, fetch, Arc::new(sorted)),
    })
}

fn limit(skip: u64, fetch: Option<u64>, input: Plan) -> Plan {
    if skip == 0 && fetch.is_none() {
        return input;
    }
    Arc::new(GlobalLimitExec::new(input, skip as usize, fetch.map(|rows| rows as usize)))
}

fn window(program: &Program, window: &Window, input: Plan) -> Result<Plan> {
    let schema = input.schema();
    let mut columns = columns_of(&schema)?;
    // What DataFusion knows of constants below would let it drop keys that the calls look for.
    let input = rename(program, input, &columns)?;
    let calls: Vec<_> = (window.calls.iter())
        .map(|&(output, call)| program.window(call, output, &schema))
        .collect::<Result<_>>()?;
    let Some(longest) = calls.iter().max_by_key(|call| call.order_by().len()) else {
        return Ok(input);
    };

    // A key that both partitions and orders is constant in a partition, so its direction is moot.
    let partition = longest.partition_by().iter().cloned().map(PhysicalSortExpr::new_default);
    let input = match LexOrdering::new(partition.chain(longest.order_by().iter().cloned())) {
        Some(order) => Arc::new(SortExec::new(order, input)),
        None => input,
    };
    let plan: Plan = if calls.iter().all(|call| call.uses_bounded_memory()) {
        Arc::new(BoundedWindowAggExec::try_new(calls, input, InputOrderMode::Sorted, false)?)
    } else {
        Arc::new(WindowAggExec::try_new(calls, input, false)?)
    };
    columns.extend(window.calls.iter().map(|call| call.0));
    rename(program, plan, &columns)
}

fn unnest(
    program: &Program,
    lists: &[UnnestList],
    preserve_nulls: bool,
    input: Plan,
) -> Result<Plan> {
    let schema = input.schema();
    let mut columns = Vec::new();
    for id in columns_of(&schema)? {
        let elements = lists.iter().filter(|list| list.list == id).map(|list| list.element);
        columns.extend(elements.pad_using(1, |_| id));
    }
    let lists = lists.iter().map(|list| {
        Ok(ListUnnest { index_in_input_schema: position(&schema, list.list)?, depth: list.depth })
    });
    let lists = lists.collect::<Result<_>>()?;
    let options = UnnestOptions::new().with_preserve_nulls(preserve_nulls);
    Ok(Arc::new(UnnestExec::new(input, lists, Vec::new(), program.schema(&columns)?, options)?))
}
