//! Random expressions give the same values with our kernels as with DataFusion's.

use arrow::array::{ArrayRef, Decimal128Array, Int32Array, Int64Array, StringViewArray};
use datafusion::functions::{string, unicode};
use datafusion::physical_expr::expressions::{col, lit};
use futures::{FutureExt, StreamExt};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::narrow_form::random::in_random_forms;
use crate::narrow_form::{narrow_rows, widen_some};

/// Returns whether the expression had a value.
fn assert_same(expr: &Expr, batch: &RecordBatch) -> bool {
    let value = |expr: &Expr| expr.evaluate(batch)?.into_array(batch.num_rows());
    let own = value(&accelerated(expr.clone(), batch.schema_ref()).unwrap()).ok();
    own.iter().for_each(|own| own.to_data().validate_full().unwrap());
    assert_eq!(own, value(expr).ok(), "{expr}");
    own.is_some()
}

fn random_arithmetic(random: &mut ChaCha8Rng, schema: &Schema, depth: u32) -> Expr {
    let widened = |name| {
        Arc::new(CastExpr::new(col(name, schema).unwrap(), DataType::Decimal128(19, 0), None))
    };
    match random.random_range(if depth == 0 { 0..5 } else { 3..20 }) {
        0 => col("a", schema).unwrap(),
        1 => col("b", schema).unwrap(),
        2 => widened("short"),
        3 => widened("long"),
        4 => lit(ScalarValue::Decimal128(Some(-1 << random.random_range(0..70)), 38, 0)),
        other => {
            let op = [Operator::Plus, Operator::Minus, Operator::Multiply][other % 3];
            let [left, right] = [(); 2].map(|()| random_arithmetic(random, schema, depth - 1));
            Arc::new(BinaryExpr::new(left, op, right).with_fail_on_overflow(true))
        }
    }
}

#[test]
fn decimals_widen_at_every_edge_of_32_and_64_bits() {
    let mut answered = 0;
    for seed in 0..4000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut values = |most_bits: u32| {
            let bits = [random.random_range(0..most_bits), 7, 15, 30, 31, 32, 61, 62, 63, 64];
            let edge = 1_i128 << bits[random.random_range(0..10)].min(most_bits);
            let value = |_| match random.random_range(0..8) {
                0 if seed % 2 == 0 => None,
                1 => Some(-edge),
                2 => Some(edge - 1),
                _ => Some(random.random_range(-edge..edge)),
            };
            Vec::from_iter((0..70).map(value)).into_iter()
        };
        let decimals = |values| {
            Arc::new(Decimal128Array::from_iter(values).with_precision_and_scale(38, 0).unwrap())
        };
        let columns: [(_, ArrayRef, _); _] = [
            ("a", decimals(values(70)), true),
            ("b", decimals(values(33)), true),
            ("short", Arc::new(Int32Array::from_iter(values(31).map(|it| Some(it? as i32)))), true),
            ("long", Arc::new(Int64Array::from_iter(values(63).map(|it| Some(it? as i64)))), true),
        ];
        let batch = RecordBatch::try_from_iter_with_nullable(columns).unwrap().slice(3, 66);
        let expr = random_arithmetic(random, batch.schema_ref(), 1 + seed as u32 % 3);
        answered += usize::from(assert_same(&expr, &batch));

        let (own, mut is_wide) =
            (accelerated(expr.clone(), batch.schema_ref()).unwrap(), [false; 4]);
        mark_wide_columns(&own, &mut is_wide).unwrap();
        let plan = in_random_forms(std::slice::from_ref(&batch), seed);
        let rows = narrow_rows(&plan).execute(0, Arc::default()).unwrap().next().now_or_never();
        let rows =
            widen_some(rows.flatten().unwrap().unwrap(), batch.schema_ref(), |at| is_wide[at]);
        let wide = |values| widen(&values, &own.data_type(batch.schema_ref()).unwrap()).unwrap();
        let expected = expr.evaluate(&batch).and_then(|it| it.into_array(batch.num_rows()));
        assert_eq!(evaluate_narrow(&own, &rows.unwrap()).ok().map(wide), expected.ok(), "{expr}");
    }
    assert!(answered > 2000);
}

#[test]
fn integers_are_divided_by_a_constant_as_by_datafusion() {
    for seed in 0..3000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let edges = [2, 3, 1 << 30, i32::MAX.into(), 1 << 62, i64::MAX];
        let drawn = (random.random::<i64>() >> random.random_range(0..64)).max(2);
        let divisor = edges.get(seed as usize / 4).copied().unwrap_or(drawn);
        let mut values = vec![i64::MIN, i64::MAX, i32::MIN.into(), i32::MAX.into(), 0, -1];
        for _ in 0..20 {
            let multiple =
                (random.random::<i64>() >> random.random_range(0..64)) / divisor * divisor;
            values.extend([-1, 0, 1].map(|it| multiple.wrapping_add(it)));
        }
        let long = Int64Array::from_iter(values.into_iter().map(Some).chain([None]));
        let (column, constant): (ArrayRef, _) = match i32::try_from(divisor) {
            Ok(short) if seed % 2 == 0 => {
                (Arc::new(Int32Array::from_unary(&long, |it| it as i32)), lit(short))
            }
            _ => (Arc::new(long), lit(divisor)),
        };
        let batch = RecordBatch::try_from_iter([("a", column)]).unwrap();
        let op = [Operator::Divide, Operator::Modulo][seed as usize / 2 % 2];
        let expr: Expr =
            Arc::new(BinaryExpr::new(col("a", batch.schema_ref()).unwrap(), op, constant));
        assert!(accelerated(expr.clone(), batch.schema_ref()).unwrap().is::<KernelExpr>());
        assert!(assert_same(&expr, &batch));
    }
}

#[test]
fn parts_of_texts_are_cut_as_by_datafusion() {
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let letters = &['a', 'b', ' ', '/', 'c', 'd', 'é', '語'][..2 + seed as usize % 7];
        let text = |row: usize| {
            let length = random.random_range(0..[5, 20, 100][row % 3]);
            let letter = |_| letters[random.random_range(0..letters.len())];
            (row % 11 != seed as usize % 20).then(|| String::from_iter((0..length).map(letter)))
        };
        let texts: ArrayRef = Arc::new(StringViewArray::from_iter((0..80).map(text)));
        let batch = RecordBatch::try_from_iter_with_nullable([("t", texts, true)]).unwrap();
        let (batch, word) = (batch.slice(2, 78), |it: &str| lit(ScalarValue::new_utf8view(it)));
        let [start, count] = [(); 2].map(|()| match random.random_range(-2..20_i64) {
            19 => lit(i64::MAX),
            number => lit(number),
        });
        let delimiter = word(["/", " ", "/", "", "ab", "é"][seed as usize % 6]);
        for (function, constants) in [
            (unicode::substr(), vec![start.clone()]),
            (unicode::substr(), vec![start.clone(), count]),
            (string::split_part(), vec![delimiter.clone(), start]),
            (string::split_part(), vec![delimiter, lit(1 + seed as i64 % 5)]),
            (string::btrim(), vec![]),
            (string::btrim(), vec![word("a")]),
        ] {
            let arguments = [vec![col("t", batch.schema_ref()).unwrap()], constants].concat();
            let call =
                ScalarFunctionExpr::try_new(function, arguments, &batch.schema(), Arc::default());
            assert_same(&(Arc::new(call.unwrap()) as Expr), &batch);
        }
    }
}
