use arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray};
use arrow::datatypes::{Field, Int64Type, Schema};
use datafusion::execution::memory_pool::GreedyMemoryPool;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const ROWS: i64 = 200_003;
/// A stray's key is at least this, and the other keys are far below it.
const FAR: i64 = 1 << 30;

/// The rows that stay, and the strays.
fn split_in(pool_bytes: usize, batch_rows: usize, columns: Vec<ArrayRef>) -> [Vec<RecordBatch>; 2] {
    let fields = columns.iter().enumerate().map(|(at, column)| {
        Field::new(at.to_string(), column.data_type().clone(), true)
            .with_metadata([(PARQUET_FIELD_ID_META_KEY.to_owned(), at.to_string())].into())
    });
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let all = RecordBatch::try_new(schema.clone(), columns).unwrap();
    let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(pool_bytes));
    let (mut splitter, mut kept, mut strays) = (StraySplitter::new(&schema, &pool), vec![], vec![]);
    let starts = (0..all.num_rows()).step_by(batch_rows);
    let batches =
        starts.map(|start| Some(all.slice(start, batch_rows.min(all.num_rows() - start))));
    for batch in batches.chain([None]) {
        // A slice would count the memory of all rows.
        let copy = |it: RecordBatch| {
            let rows = Int64Array::from_iter_values(0..it.num_rows() as i64);
            arrow::compute::take_record_batch(&it, &rows).unwrap()
        };
        let is_last = batch.is_none();
        kept.extend(splitter.push(batch.map(copy), is_last).unwrap());
        strays.extend(splitter.take_strays(is_last).unwrap().into_iter().flat_map(|it| it.1));
    }
    assert_eq!(rows_in(&kept) + rows_in(&strays), all.num_rows());
    [kept, strays]
}

fn split(columns: Vec<ArrayRef>) -> [Vec<RecordBatch>; 2] {
    split_in(1 << 30, 8192, columns)
}

fn rows_in(batches: &[RecordBatch]) -> usize {
    batches.iter().map(RecordBatch::num_rows).sum()
}

fn column<T: Into<Option<i64>>>(mut value: impl FnMut(i64, &mut ChaCha8Rng) -> T) -> ArrayRef {
    let dice = &mut ChaCha8Rng::seed_from_u64(1);
    Arc::new(Int64Array::from_iter((0..ROWS).map(|row| value(row, dice).into())))
}

fn disordered(share: f64, key: impl Fn(i64) -> i64) -> ArrayRef {
    column(
        |row, dice| {
            if dice.random_bool(share) { dice.random_range(FAR..2 * FAR) } else { key(row) }
        },
    )
}

fn keys(batches: &[RecordBatch]) -> Vec<i64> {
    batches
        .iter()
        .flat_map(|it| it.column(0).as_primitive::<Int64Type>().iter().flatten())
        .collect()
}

#[test]
fn just_the_rows_that_are_far_out_of_order_are_set_apart() {
    let orders: [fn(i64) -> i64; 5] = [
        |row| row,
        |row| -row,
        |row| row / 300,
        |row| row + row * 7919 % 500,
        |row| row * row / 9000,
    ];
    for (number, order) in orders.into_iter().enumerate() {
        for (share, batch_rows) in [(0.0, 8192), (0.01, 8192), (0.1, 8192), (0.01, 100)] {
            let all = disordered(share, order);
            let [kept, strays] = split_in(1 << 30, batch_rows, vec![all.clone()]);
            let values = all.as_primitive::<Int64Type>().values().iter();
            let expected: (Vec<i64>, _) = values.partition(|&&key| key < FAR);
            assert!((keys(&kept), keys(&strays)) == expected, "order {number}, share {share}");
        }
    }
}

#[test]
fn strays_are_found_with_no_memory_for_a_window() {
    let [kept, _] = split_in(0, 8192, vec![disordered(0.01, |row| row)]);
    assert!(keys(&kept).is_sorted());
}

#[test]
fn text_has_strays_too() {
    let numbers = disordered(0.01, |row| row);
    let numbers = numbers.as_primitive::<Int64Type>().values().iter();
    let texts = StringViewArray::from_iter_values(numbers.clone().map(|it| format!("P{it:011}")));
    let [kept, strays] = split(vec![Arc::new(texts)]);
    assert!(kept.iter().flat_map(|it| it.column(0).as_string_view().iter()).is_sorted());
    // The last three rows follow a carry of five digits, which as bytes is a long way.
    assert_eq!(rows_in(&strays), 3 + numbers.filter(|&&it| it >= FAR).count());
}

#[test]
fn rows_in_no_order_and_jumps_in_an_order_are_not_strays() {
    let columns = [
        column(|_, dice| dice.random::<i64>()),
        column(|_, dice| (1.0 / dice.random::<f64>()) as i64),
        column(|row, _| row + row / 32_700 * FAR),
        column(|row, _| row % 65_000),
        column(|row, _| (row % 3 > 0).then_some(row)),
        column(|row, _| [i64::MIN, i64::MAX][row as usize / 9000 % 2]),
        disordered(0.01, |_| 5),
    ];
    for (number, column) in columns.into_iter().enumerate() {
        assert_eq!(rows_in(&split(vec![column])[1]), 0, "column {number}");
    }
}

#[test]
fn rows_stay_if_another_column_has_them_in_order() {
    let (serial, late) = (column(|row, _| row), disordered(0.01, |row| row));
    assert_eq!(rows_in(&split(vec![serial.clone(), late.clone()])[1]), 0);
    assert_eq!(rows_in(&split(vec![late, serial])[1]), 0);
}

#[test]
fn a_small_write_keeps_its_order() {
    assert_eq!(rows_in(&split(vec![disordered(0.01, |row| row).slice(0, 20_000)])[1]), 0);
}
