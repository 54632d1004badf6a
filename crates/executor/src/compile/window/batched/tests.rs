//! Random windows give the same rows in batches as in the general plan.

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int32Array, StringViewArray};
use arrow::compute::{concat_batches, sort_to_indices, take_record_batch};
use datafusion::common::ScalarValue;
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
    col, lit,
};
use datafusion::physical_plan::collect;
use itertools::Itertools;
use pivotwell_protocol::Window;
use pivotwell_runtime::exec::HeldRows;
use pivotwell_runtime::hash::absorb;

use super::*;
use crate::compile::Thrift;
use crate::program::Program;

const ROWS: u64 = FEWEST_ROWS as u64 + 300;

/// Repeatable choices.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = absorb(self.0, 1);
        self.0 % bound
    }

    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize].clone()
    }

    fn values(&mut self, bound: u64) -> impl Iterator<Item = Option<i32>> {
        let nulls = self.below(2);
        (0..ROWS)
            .map(move |_| Some(self.below(bound) as i32 - 3).filter(|_| self.below(8) >= nulls))
    }
}

/// The row's number, two columns for partitions, four for orders and arguments, and odd floats.
fn columns(dice: &mut Dice) -> Vec<ArrayRef> {
    let text =
        |it: Option<i32>| it.map(|it| format!("{}{it}", "a long text ".repeat(it as usize % 3)));
    let odd = |it: i32| [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 5.0][(it + 3) as usize];
    let partitions = dice.one_of(&[3, 20, 400, 4000]);
    vec![
        Arc::new(Int32Array::from_iter_values(0..ROWS as i32)),
        Arc::new(dice.values(partitions).collect::<Int32Array>()),
        Arc::new(dice.values(partitions).map(text).collect::<StringViewArray>()),
        Arc::new(dice.values(9).collect::<Int32Array>()),
        Arc::new(dice.values(9).map(text).collect::<StringViewArray>()),
        Arc::new(dice.values(9).map(|it| it.map(f64::from)).collect::<Float64Array>()),
        Arc::new(dice.values(9).map(|it| it.map(i128::from)).collect::<Decimal128Array>()),
        Arc::new(dice.values(4).map(|it| it.map(odd)).collect::<Float64Array>()),
    ]
}

fn frame(dice: &mut Dice, has_ties: bool) -> WindowFrame {
    use WindowFrameBound::*;
    let rows = |count| ScalarValue::UInt64(count);
    let mut bounds = vec![Preceding(rows(None)), CurrentRow, Following(rows(None))];
    let units = if has_ties || dice.below(3) == 0 {
        WindowFrameUnits::Range
    } else {
        WindowFrameUnits::Rows
    };
    if units == WindowFrameUnits::Rows {
        bounds.splice(2..2, [1, 40].map(|it| Following(rows(Some(it)))));
        bounds.splice(1..1, [40, 2].map(|it| Preceding(rows(Some(it)))));
    }
    let start = dice.below(bounds.len() as u64 - 1) as usize;
    WindowFrame::new_bounds(units, bounds[start].clone(), dice.one_of(&bounds[start.max(1)..]))
}

/// With ties in the order, only calls whose results do not depend on how those are broken.
fn call(dice: &mut Dice, has_ties: bool, registry: &dyn FunctionRegistry) -> WindowFunction {
    let (value, number) =
        (col(dice.one_of(&["c3", "c4", "c5", "c6"])), col(dice.one_of(&["c5", "c6"])));
    let offset = lit(dice.one_of(&[-2_i64, 0, 1, 3, 100_000]));
    let calls = [
        ("rank", vec![]),
        ("dense_rank", vec![]),
        ("cume_dist", vec![]),
        ("count", vec![value.clone()]),
        ("min", vec![value.clone()]),
        ("max", vec![value.clone()]),
        ("sum", vec![number]),
        ("avg", vec![col("c5")]),
        ("bit_xor", vec![col("c3")]),
        ("min", vec![col("c3").lt(lit(5))]),
        (dice.one_of(&["min", "max"]), vec![col("c7")]),
        ("row_number", vec![]),
        ("lag", vec![value.clone()]),
        ("lead", vec![value.clone(), offset.clone()]),
        ("lag", vec![col("c3"), offset, lit(77)]),
        ("first_value", vec![value.clone()]),
        ("last_value", vec![value]),
    ];
    let (name, arguments) = dice.one_of(if has_ties { &calls[..11] } else { &calls });
    let function = registry.udwf(name).map(WindowFunctionDefinition::from);
    let is_aggregate = function.is_err();
    let function = function.unwrap_or_else(|_| registry.udaf(name).unwrap().into());
    let mut call = WindowFunction::new(function, arguments);
    call.params.window_frame = frame(dice, has_ties);
    call.params.filter = (is_aggregate && dice.below(3) == 0).then(|| col("c3").gt(lit(0)).into());
    call
}

#[tokio::test]
async fn random_windows_have_the_rows_of_the_general_plan() {
    let context = pivotwell_dialect::session_state().task_ctx();
    for seed in 0..120 {
        let (dice, mut program) = (&mut Dice(seed), Program::default());
        let columns = columns(dice);
        let ids = columns
            .iter()
            .map(|it| program.add_column(it.data_type().clone()).unwrap())
            .collect_vec();
        let rows = RecordBatch::try_new(program.schema(&ids).unwrap(), columns).unwrap();
        let logical = datafusion::common::DFSchema::try_from(rows.schema()).unwrap();
        let (partition, has_ties) = (dice.one_of(&[&[1][..], &[2], &[1, 3]]), dice.below(2) == 0);
        let keys = dice.one_of(&[&["c3"][..], &["c4"], &["c5", "c3"], &["c6", "c4"]]);
        let keys = keys.iter().chain(["c0"].iter().filter(|_| !has_ties));
        let order =
            keys.map(|&it| col(it).sort(dice.below(2) == 0, dice.below(2) == 0)).collect_vec();
        let calls = (0..3).map(|_| {
            let mut call = call(dice, has_ties, &*context);
            call.params.partition_by =
                partition.iter().map(|&at| col(ids[at].to_string())).collect();
            call.params.order_by = order.clone();
            let call = Expr::from(call);
            let output = program.add_column(call.get_type(&logical).unwrap()).unwrap();
            (output, program.add_expr(&call, &context).unwrap())
        });
        let (calls, partition) = (calls.collect(), partition.iter().map(|&at| ids[at]).collect());
        let window = Window { partition, calls, top_n: None, division: None };

        let run = async |thrift| {
            let input =
                HeldRows { schema: rows.schema(), batches: slices(rows.clone(), 1000).collect() };
            let plan = super::super::window(&program, &window, input.into_plan(), thrift).unwrap();
            let batches = collect(plan.clone(), context.clone()).await.unwrap();
            let all = concat_batches(&plan.schema(), &batches).unwrap();
            let by_number = sort_to_indices(all.column(0), None, None).unwrap();
            (take_record_batch(&all, &by_number).unwrap(), plan.children()[0].clone())
        };
        let ((found, plan), (expected, _)) = (run(Thrift::None).await, run(Thrift::Frugal).await);
        assert!(plan.name().ends_with("BatchedWindowExec") && plan.children().len() == 1);
        for (at, (found, expected)) in found.columns().iter().zip(expected.columns()).enumerate() {
            assert!(
                found == expected,
                "seed {seed}: {}",
                program.expr(window.calls[at - ids.len()].1).unwrap()
            );
        }
    }
}
