use arrow::array::{
    BinaryViewArray, Decimal128Array, Float64Array, Int8Array, Int64Array, StringViewArray,
    UInt64Array,
};
use arrow::compute::concat_batches;
use arrow::row::{RowConverter, SortField};
use datafusion::common::ScalarValue;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::min_max::max_udaf;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::{col, is_not_null, lit};
use datafusion::physical_plan::collect;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::narrow_form::random::in_random_forms;

const KEYS: [&str; 8] = ["long", "tiny", "unsigned", "decimal", "text", "float", "flag", "bytes"];

/// Batches whose keys drift, and may jump to the ends of their types.
fn random_batches(random: &mut ChaCha8Rng, most_rows: usize) -> Vec<RecordBatch> {
    let (span, drift) = (1i64 << random.random_range(0..22), random.random_range(-999..999));
    let start = [0, 0, i64::MIN, i64::MAX - 2000][random.random_range(0..4)];
    let jump = if random.random_bool(0.2) { 1 << 62 } else { 0 };
    let batch = |at: i64| {
        let (rows, nulls) = (random.random_range(0..most_rows), random.random_range(-4..5).max(0));
        let first = start.wrapping_add(at * drift).wrapping_add(at / 7 * jump);
        let mut numbers = || {
            let mut draw = || first.wrapping_add(random.random_range(0..span));
            let all: Vec<_> = (0..rows).map(|_| draw()).collect();
            all.into_iter().enumerate().map(|(row, it)| (row % 4 >= nulls as usize).then_some(it))
        };
        let text = |n: i64| (n % 3000).to_string().repeat(n as usize % 7);
        let columns: [ArrayRef; _] = [
            Arc::new(Int64Array::from_iter(numbers())),
            Arc::new(Int8Array::from_iter(numbers().map(|n| n.map(|n| n as i8)))),
            Arc::new(UInt64Array::from_iter(numbers().map(|n| n.map(|n| n as u64)))),
            Arc::new(Decimal128Array::from_iter(numbers().map(|n| n.map(i128::from)))),
            Arc::new(StringViewArray::from_iter(numbers().map(|n| n.map(text)))),
            Arc::new(Float64Array::from_iter(numbers().map(|n| n.map(|n| n as f64 / 7.0)))),
            Arc::new(BooleanArray::from_iter(numbers().map(|n| n.map(|n| n % 3 == 0)))),
            Arc::new(BinaryViewArray::from_iter(numbers().map(|n| n.map(text)))),
        ];
        let columns = KEYS.into_iter().zip(columns).map(|(name, column)| (name, column, true));
        RecordBatch::try_from_iter_with_nullable(columns)
            .unwrap()
            .slice(rows / 50, rows - rows / 50)
    };
    (0..12).map(batch).collect()
}

/// The sorted rows of an aggregate in these steps.
async fn aggregated(
    batches: &[RecordBatch],
    (keys, sets): (&[&str], &[Vec<bool>]),
    modes: &[AggregateMode],
    choose: fn(AggregateExec) -> Result<Plan>,
    pool_bytes: usize,
) -> Vec<Vec<u8>> {
    let schema = batches[0].schema();
    let column = |name| col(name, &schema).unwrap();
    let calls = [count_udaf(), max_udaf()].map(|function| {
        let call = AggregateExprBuilder::new(function.clone(), vec![column("long")]);
        Arc::new(call.schema(schema.clone()).alias(function.name()).build().unwrap())
    });
    let named = keys.iter().map(|&key| (column(key), key.into())).collect();
    let null = |key| lit(ScalarValue::try_from(column(key).data_type(&schema).unwrap()).unwrap());
    let nulls = keys.iter().map(|&key| (null(key), key.into())).collect();
    let mut keys = match sets {
        [] => PhysicalGroupBy::new_single(named),
        sets => PhysicalGroupBy::new(named, nulls, sets.to_vec(), true),
    };
    let mut filters = vec![Some(is_not_null(column("text")).unwrap()), None];
    let mut plan = feed(schema.clone(), stream::iter(Vec::from(batches)).map(Ok).boxed());
    for &mode in modes {
        let general = AggregateExec::try_new(
            mode,
            keys.clone(),
            calls.to_vec(),
            filters,
            plan,
            schema.clone(),
        );
        (plan, keys, filters) = (choose(general.unwrap()).unwrap(), keys.as_final(), vec![None; 2]);
    }
    sorted_rows(plan, pool_bytes).await
}

async fn sorted_rows(plan: Plan, pool_bytes: usize) -> Vec<Vec<u8>> {
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(pool_bytes, 1.0).build_arc().unwrap();
    let context = Arc::new(TaskContext::default().with_runtime(runtime));
    let all = concat_batches(&plan.schema(), &collect(plan, context).await.unwrap()).unwrap();
    let types = all.columns().iter().map(|it| SortField::new(it.data_type().clone())).collect();
    let rows = RowConverter::new(types).unwrap().convert_columns(all.columns()).unwrap();
    let mut rows: Vec<_> = rows.iter().map(|row| row.data().to_vec()).collect();
    rows.sort();
    rows
}

async fn agrees(batches: &[RecordBatch], keys: (&[&str], &[Vec<bool>]), pool_bytes: usize) -> bool {
    use AggregateMode::{Final, Partial, Single};
    let expected = aggregated(batches, keys, &[Single], |it| Ok(Arc::new(it)), 1 << 40).await;
    let in_steps = aggregated(batches, keys, &[Partial, Final], accelerated, pool_bytes).await;
    let has_sets = !keys.1.is_empty();
    in_steps == expected
        && (has_sets
            || aggregated(batches, keys, &[Single], accelerated, pool_bytes).await == expected)
}

#[tokio::test]
async fn groups_are_datafusions_however_the_keys_spread() {
    for seed in 0..320 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let batches = random_batches(random, 400);
        let first = random.random_range(0..KEYS.len());
        let more = (1..KEYS.len()).filter(|_| random.random_bool(0.3));
        let keys: Vec<_> = more.chain([0]).map(|at| KEYS[(first + at) % KEYS.len()]).collect();
        assert!(agrees(&batches, (&keys, &[]), 1 << 40).await, "seed {seed}");
        let set = |_| keys.iter().map(|_| random.random()).collect();
        let sets: Vec<_> = (0..=seed % 5).map(set).collect();
        let batches = if seed % 10 == 0 { vec![batches[0].slice(0, 0)] } else { batches };
        assert!(agrees(&batches, (&keys, &sets), 1 << 40).await, "seed {seed}");
    }
}

#[tokio::test]
async fn narrow_batches_make_the_same_groups() {
    use AggregateMode::{Partial, Single};
    use datafusion::functions_aggregate::min_max::min_udaf;

    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let batches = random_batches(random, 600);
        let (schema, key_count) = (batches[0].schema(), random.random_range(1..3));
        let column = |name: &str| col(name, &schema).unwrap();
        let keys = Vec::from_iter((0..key_count).map(|at| KEYS[(seed as usize + 3 * at) % 8]));
        let keys =
            PhysicalGroupBy::new_single(keys.iter().map(|&it| (column(it), it.into())).collect());
        let calls = [
            (count_udaf(), column("text")),
            (count_udaf(), lit(1)),
            (max_udaf(), column("long")),
            (min_udaf(), column("long")),
            (min_udaf(), column("decimal")),
            (max_udaf(), column("text")),
        ];
        let calls = calls.map(|(function, argument)| {
            let call = AggregateExprBuilder::new(function, vec![argument]).alias("call");
            Arc::new(call.schema(schema.clone()).build().unwrap())
        });
        let mut filters = vec![None; calls.len()];
        filters[5] = Some(is_not_null(column("tiny")).unwrap());
        let general = |mode, input| {
            let (keys, calls, filters) = (keys.clone(), calls.to_vec(), filters.clone());
            AggregateExec::try_new(mode, keys, calls, filters, input, schema.clone()).unwrap()
        };
        let wide = feed(schema.clone(), stream::iter(batches.clone()).map(Ok).boxed());
        let expected = sorted_rows(Arc::new(general(Single, wide)), 1 << 40).await;
        let own =
            general([Single, Partial][seed as usize / 8 % 2], in_random_forms(&batches, seed));
        let plan = match *own.mode() {
            Single => accelerated(own).unwrap(),
            _ => {
                let (like, states) = (own.clone(), accelerated(own).unwrap());
                Arc::new(same_calls(&like, AggregateMode::Final, keys.as_final(), states).unwrap())
            }
        };
        assert!(sorted_rows(plan, 1 << 40).await == expected, "seed {seed}");
    }
}

#[test]
fn a_group_whose_extreme_is_the_end_of_its_type_is_not_taken_for_empty() {
    let greatest = |values: Vec<i64>| {
        few_groups::extremes::<true>(&(Arc::new(Int64Array::from(values)) as _), &[0, 2, 0], 3)
    };
    let expected: ArrayRef = Arc::new(Int64Array::from(vec![Some(7), None, Some(-1)]));
    assert_eq!(greatest(vec![-5, -1, 7]), Some(expected));
    assert_eq!(greatest(vec![-5, i64::MIN, 7]), None);
}

#[tokio::test]
async fn groups_are_whole_after_a_rest_and_after_a_refusal() {
    let batch = |at: i64| {
        let keys = (at * 8000..(at + 1) * 8000).map(|row| row % 200_000 * 1001);
        let texts = std::iter::repeat_n("x", 8000);
        let columns: [(_, ArrayRef, _); _] = [
            ("long", Arc::new(Int64Array::from_iter_values(keys)), true),
            ("text", Arc::new(StringViewArray::from_iter_values(texts)), true),
        ];
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    };
    let batches: Vec<_> = (0..300).map(batch).collect();
    assert!(agrees(&batches, (&["long"], &[]), 1 << 40).await);
    assert!(agrees(&batches[..40], (&["long"], &[]), 12 << 20).await);
    let rollup = [vec![false, false], vec![false, true], vec![true, true]];
    assert!(agrees(&batches[..40], (&["long", "text"], &rollup), 16 << 20).await);
}

#[tokio::test]
async fn two_keys_with_one_hash_stay_two_groups() {
    use pivotwell_runtime::hash::{absorb, hash_rows};

    let (first, other) = (i64::MIN, i64::MAX);
    let evening_out = absorb(0, first as u64).wrapping_sub(absorb(0, other as u64));
    let batch = |keys: &[(i64, u64)]| {
        let columns: [(_, ArrayRef, _); _] = [
            ("long", Arc::new(Int64Array::from_iter_values(keys.iter().map(|it| it.0))), true),
            ("unsigned", Arc::new(UInt64Array::from_iter_values(keys.iter().map(|it| it.1))), true),
            ("text", Arc::new(StringViewArray::from_iter_values(keys.iter().map(|_| "x"))), true),
        ];
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    };
    let (a, b, mut hashes) = ((first, 0), (other, evening_out), Vec::new());
    hash_rows(&batch(&[a, b]).columns()[..2], 2, &mut hashes).unwrap();
    assert_eq!(hashes[0], hashes[1]);
    for batches in [vec![batch(&[a, b, a])], vec![batch(&[a]), batch(&[(7, 7), b]), batch(&[b, a])]]
    {
        assert!(agrees(&batches, (&["long", "unsigned"], &[]), 1 << 40).await);
    }
}

#[test]
fn a_partial_aggregate_gives_up_early_only_where_it_would_merge_few_rows() {
    let rows_grouped = |keys: u64, hot_share: f64| {
        let (mut random, mut payoff) = (ChaCha8Rng::seed_from_u64(keys), Payoff::default());
        let mut groups = std::collections::HashSet::new();
        (1..=64).map(|batches| batches * 8192).find(|&rows| {
            let key =
                |_| if random.random_bool(hot_share) { 0 } else { random.random_range(0..keys) };
            groups.extend((0..8192).map(key));
            payoff.gives_up(rows, groups.len())
        })
    };
    assert_eq!([rows_grouped(1 << 40, 0.0), rows_grouped(5_000_000, 0.1)], [Some(16_384); 2]);
    assert_eq!(
        [rows_grouped(9, 0.0), rows_grouped(200_000, 0.0), rows_grouped(1 << 40, 0.5)],
        [None; 3]
    );
}

#[tokio::test]
async fn a_hot_key_among_unique_ones_is_still_merged() {
    let batch = |at: i64| {
        let keys = (at * 8000..(at + 1) * 8000).map(|row| if row % 10 == 0 { 0 } else { row });
        let columns: [(_, ArrayRef, _); _] = [
            ("long", Arc::new(Int64Array::from_iter_values(keys)), true),
            ("text", Arc::new(StringViewArray::from(vec!["x"; 8000])), true),
        ];
        RecordBatch::try_from_iter_with_nullable(columns).unwrap()
    };
    let (batches, steps) = (Vec::from_iter((0..50).map(batch)), [AggregateMode::Partial]);
    let states = aggregated(&batches, (&["long"], &[]), &steps, accelerated, 1 << 40).await;
    assert!((360_001..=360_050).contains(&states.len()));
}

#[tokio::test]
async fn uuids_are_grouped_rightly_also_when_another_text_comes_late() {
    use pivotwell_runtime::uuids;

    for seed in 0..60 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let span = [3, 900, 5000][seed as usize % 3];
        let batch = |_| {
            let mut draw = |_| random.random_bool(0.9).then(|| random.random_range(0..span));
            let numbers = Int64Array::from_iter((0..700).map(&mut draw));
            let word = |n: Option<i64>| (n.unwrap_or(0) as u128 + 2).wrapping_mul(uuids::NO_UUID);
            let [own, text] = [uuids::TYPE, DataType::Utf8View].map(|it| {
                uuids::array_of(
                    numbers.iter().map(word).collect(),
                    arrow::array::Array::nulls(&numbers).cloned(),
                    &it,
                )
            });
            let mut spoil = || {
                let odd_row = random.random_range(0..700 * 10);
                let texts = text.as_string_view().iter().enumerate();
                let texts = texts.map(|(row, it)| if row == odd_row { Some("") } else { it });
                Arc::new(StringViewArray::from_iter(texts)) as ArrayRef
            };
            let columns =
                [("text", spoil()), ("other", spoil()), ("uuid", own), ("long", Arc::new(numbers))];
            RecordBatch::try_from_iter_with_nullable(columns.map(|it| (it.0, it.1, true))).unwrap()
        };
        let batches = Vec::from_iter((0..10).map(batch));
        for keys in [&["text"][..], &["uuid"], &["other", "uuid", "text"]] {
            assert!(agrees(&batches, (keys, &[]), 1 << 40).await, "seed {seed}: {keys:?}");
        }
    }
}
