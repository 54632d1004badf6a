use arrow::array::{Int64Array, ListArray, RecordBatch, StringViewArray};
use arrow::datatypes::{DataType, Int64Type};
use arrow::util::display::array_value_to_string;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::functions_aggregate::expr_fn::{array_agg, count, count_distinct, sum};
use datafusion::functions_aggregate::string_agg::string_agg;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::physical_plan::collect;
use datafusion::prelude::{Expr, ExprFunctionExt, SessionConfig, lit};
use itertools::Itertools;
use pivotwell_protocol::{AggregateCall, ExprId, GroupingSets, SortKey, UnnestList, Value, Window};

use super::*;
use crate::program;

const KEY: ColumnId = ColumnId(0);
const VALUE: ColumnId = ColumnId(1);
const LIST: ColumnId = ColumnId(2);

/// A program over four rows.
struct Fixture {
    program: Program,
    rows: RecordBatch,
}

impl Fixture {
    fn new() -> Self {
        let lists = [Some(vec![Some(7), Some(8)]), None, Some(vec![]), Some(vec![Some(9)])];
        let columns: Vec<arrow::array::ArrayRef> = vec![
            Arc::new(StringViewArray::from(vec!["a", "b", "a", "a"])),
            Arc::new(Int64Array::from(vec![3, 5, 1, 3])),
            Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists)),
        ];
        let mut program = Program::default();
        let ids = columns.iter().map(|it| program.add_column(it.data_type().clone()).unwrap());
        let ids = ids.collect_vec();
        Self {
            rows: RecordBatch::try_new(program.schema(&ids).unwrap(), columns).unwrap(),
            program,
        }
    }

    fn column(&mut self, data_type: &DataType) -> ColumnId {
        self.program.add_column(data_type.clone()).unwrap()
    }

    fn expr(&mut self, expr: Expr) -> ExprId {
        self.program.add_expr(&expr, &pivotwell_dialect::session_state().task_ctx()).unwrap()
    }

    fn aggregate(&mut self, keys: &[ColumnId], calls: Vec<Expr>) -> Aggregate {
        let calls = calls.into_iter().map(|call| {
            let call = self.expr(call);
            let bound = self.program.aggregate(call, &self.rows.schema()).unwrap().aggregate;
            let states = bound.state_fields().unwrap();
            let states = states.iter().map(|state| self.column(state.data_type())).collect();
            AggregateCall {
                weighting: Default::default(),
                call,
                states,
                is_bounded: false,
                is_percentile: false,
                output: self.column(bound.field().data_type()),
            }
        });
        Aggregate { keys: keys.to_vec(), sets: None, calls: calls.collect() }
    }

    fn plan(&self, batches: Vec<RecordBatch>, operators: &[Operator]) -> Plan {
        let schema = batches[0].schema();
        let mut plan: Plan = MemorySourceConfig::try_new_exec(&[batches], schema, None).unwrap();
        for operator in operators {
            plan = operator::apply(&self.program, operator, plan, 8192, false).unwrap();
            let columns = columns_of(&plan.schema()).unwrap();
            assert_eq!(plan.schema(), self.program.schema(&columns).unwrap());
        }
        plan
    }

    async fn run(&self, operators: &[Operator]) -> Vec<String> {
        lines(self.plan(vec![self.rows.clone()], operators)).await
    }

    /// Each half of `rows` is aggregated by a plan of its own. One plan for all must agree.
    async fn run_in_halves(&self, rows: usize, aggregate: Aggregate) -> Vec<String> {
        let partial = [Operator::PartialAggregate(aggregate.clone())];
        let mut states = Vec::new();
        for start in [0, rows / 2] {
            let plan = self.plan(vec![self.rows.slice(start, rows / 2)], &partial);
            states.push(RecordBatch::new_empty(plan.schema()));
            states.extend(collect(plan, Arc::default()).await.unwrap());
        }
        let whole = self.plan(vec![self.rows.slice(0, rows)], &[]);
        let whole = aggregate::whole(&self.program, &aggregate, whole, Thrift::None).unwrap();
        let merged = self.plan(states, &[Operator::FinalAggregate(aggregate)]);
        let merged = lines(merged).await.into_iter().sorted().collect_vec();
        assert_eq!(merged, lines(whole).await.into_iter().sorted().collect_vec());
        merged
    }
}

async fn lines(plan: Plan) -> Vec<String> {
    let batches = collect(plan, Arc::default()).await.unwrap();
    let line = |batch: &RecordBatch, row| {
        batch.columns().iter().map(|column| array_value_to_string(column, row).unwrap()).join("|")
    };
    batches.iter().flat_map(|it| (0..it.num_rows()).map(move |row| line(it, row))).collect()
}

fn key() -> Expr {
    program::column(KEY)
}

fn value() -> Expr {
    program::column(VALUE)
}

fn keep(columns: &[ColumnId]) -> Operator {
    Operator::Project(columns.iter().map(|&id| (id, Value::Column(id))).collect())
}

#[tokio::test]
async fn filtered_and_distinct_calls_merge_across_tasks() {
    let mut fixture = Fixture::new();
    let large = sum(value()).filter(value().gt(lit(1i64))).build().unwrap();
    let aggregate = fixture.aggregate(&[KEY], vec![large, count_distinct(value())]);
    assert_eq!(fixture.run_in_halves(4, aggregate).await, ["a|6|2", "b|5|1"]);
}

#[tokio::test]
async fn a_partial_aggregate_merges_states_that_it_is_given() {
    let mut fixture = Fixture::new();
    let aggregate = fixture.aggregate(&[], vec![sum(value())]);
    let partial = Operator::PartialAggregate(aggregate.clone());
    let states = fixture.plan(vec![fixture.rows.clone()], std::slice::from_ref(&partial));
    let states = collect(states, Arc::default()).await.unwrap();
    let last = Operator::FinalAggregate(aggregate);
    let once: i64 =
        lines(fixture.plan(states.clone(), std::slice::from_ref(&last))).await[0].parse().unwrap();
    let twice = fixture.plan([states.clone(), states].concat(), &[partial, last]);
    assert_eq!(lines(twice).await, [(2 * once).to_string()]);
}

#[tokio::test]
async fn calls_with_opposite_and_unrelated_orders_each_keep_their_own() {
    let mut fixture = Fixture::new();
    let by = |call: Expr, key: Expr, up| call.order_by(vec![key.sort(up, true)]).build().unwrap();
    let calls = vec![
        by(array_agg(value()), value(), true),
        by(array_agg(value()), value(), false),
        by(string_agg(key(), lit("")), value(), false),
        by(string_agg(key(), lit("")), key(), true),
    ];
    let aggregate = fixture.aggregate(&[], calls);
    assert_eq!(fixture.run_in_halves(4, aggregate).await, ["[1, 3, 3, 5]|[5, 3, 3, 1]|baaa|aaab"]);
}

#[tokio::test]
async fn grouping_sets_have_their_total_even_of_no_rows() {
    let mut fixture = Fixture::new();
    let mut aggregate = fixture.aggregate(&[KEY], vec![count(value())]);
    let outputs = vec![fixture.column(&DataType::Utf8View), fixture.column(&DataType::UInt8)];
    aggregate.sets = Some(GroupingSets { nulled: vec![vec![false], vec![true]], outputs });
    assert_eq!(fixture.run_in_halves(4, aggregate.clone()).await, ["a|0|3", "b|0|1", "|1|4"]);
    assert_eq!(fixture.run_in_halves(0, aggregate).await, ["|1|0"]);
}

#[tokio::test]
async fn rows_with_no_columns_are_still_counted() {
    let mut fixture = Fixture::new();
    let aggregate = fixture.aggregate(&[], vec![count(lit(1i64))]);
    let operators = [
        keep(&[]),
        Operator::Filter(fixture.expr(lit(true))),
        Operator::Limit { skip: 1, fetch: Some(2) },
        Operator::PartialAggregate(aggregate.clone()),
        Operator::FinalAggregate(aggregate),
    ];
    assert_eq!(fixture.run(&operators).await, ["2"]);
}

#[tokio::test]
async fn an_aggregate_with_no_keys_and_no_calls_has_one_row() {
    let mut fixture = Fixture::new();
    for rows in [0, 4] {
        let aggregate = fixture.aggregate(&[], Vec::new());
        assert_eq!(fixture.run_in_halves(rows, aggregate).await, [""]);
    }
}

#[tokio::test]
async fn a_sort_fetches_any_number_of_rows() {
    let fixture = Fixture::new();
    let keys = vec![SortKey { column: VALUE, descending: true, nulls_first: true }];
    for (fetch, rows) in [(None, 4), (Some(0), 0), (Some(2), 2), (Some(u64::MAX), 4)] {
        let sort = Operator::Sort { keys: keys.clone(), fetch };
        assert_eq!(fixture.run(&[keep(&[VALUE]), sort]).await, ["5", "3", "3", "1"][..rows]);
    }
}

#[tokio::test]
async fn windows_sort_for_themselves() {
    let mut fixture = Fixture::new();
    let ranked = row_number().partition_by(vec![key()]).order_by(vec![value().sort(false, true)]);
    let total =
        Expr::from(WindowFunction::new(sum_udaf(), vec![value()])).partition_by(vec![key()]);
    let mut window = |call: Expr, data_type| {
        let calls = vec![(fixture.column(&data_type), fixture.expr(call))];
        Operator::Window(Window { partition: vec![KEY], calls, top_n: None, division: None })
    };
    let total = window(total.build().unwrap(), DataType::Int64);
    let ranked = window(ranked.build().unwrap(), DataType::Int64);
    let rows = fixture.run(&[keep(&[KEY, VALUE]), total, ranked]).await;
    assert_eq!(rows, ["a|3|7|1", "a|3|7|2", "a|1|7|3", "b|5|5|1"]);
}

#[tokio::test]
async fn unnest_puts_elements_in_their_lists_place() {
    let mut fixture = Fixture::new();
    let lists =
        vec![UnnestList { list: LIST, depth: 1, element: fixture.column(&DataType::Int64) }];
    let unnest = Operator::Unnest { lists, preserve_nulls: false };
    assert_eq!(fixture.run(&[keep(&[LIST, VALUE]), unnest]).await, ["7|3", "8|3", "9|3"]);
}

#[tokio::test]
async fn a_frugal_top_k_spills_where_a_heap_would_run_out_of_memory() {
    let fixture = Fixture::new();
    let schema = fixture.program.schema(&[KEY, VALUE]).unwrap();
    let batch = |first: i64| {
        let values = Int64Array::from_iter_values(first..first + 100);
        let keys = StringViewArray::from_iter_values(vec!["x".repeat(1000); 100]);
        RecordBatch::try_new(schema.clone(), vec![Arc::new(keys), Arc::new(values)]).unwrap()
    };
    let keys = vec![SortKey { column: VALUE, descending: true, nulls_first: true }];
    let top = Operator::Sort { keys, fetch: Some(10_000) };
    let rows_of = async |frugal| {
        let input = fixture.plan((0..200).map(|n| batch(n * 100)).collect(), &[]);
        let plan = operator::apply(&fixture.program, &top, input, 8192, frugal).unwrap();
        let runtime = RuntimeEnvBuilder::new().with_memory_limit(8 << 20, 1.0).build_arc().unwrap();
        let options = SessionConfig::new().with_batch_size(100);
        let options = options.with_sort_spill_reservation_bytes(1 << 20);
        let context = TaskContext::default().with_runtime(runtime).with_session_config(options);
        let batches = collect(plan, Arc::new(context)).await.ok()?;
        Some(batches.iter().map(RecordBatch::num_rows).sum::<usize>())
    };
    assert_eq!((rows_of(false).await, rows_of(true).await), (None, Some(10_000)));
}
