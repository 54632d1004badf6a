//! What a join may cost: in batch size, in memory, in pairs tried and in time without yielding.

use arrow::array::cast::AsArray;
use arrow::array::types::Int64Type;
use arrow::array::{Array, Int64Array, StringViewArray};
use futures::{FutureExt, StreamExt};
use pivotwell_protocol::{Bytes, Rows, Side};

use super::*;
use crate::join::batches::{MAX_BATCH_BYTES, batch_memory};

fn numbers(rows: usize, value: impl Fn(i64) -> i64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values((0..rows as i64).map(value)))
}

/// Column `id` is the key, and `id + 1` the row's number.
fn side(id: u32, rows: usize, key: impl Fn(i64) -> i64) -> RecordBatch {
    batch(rows, vec![(id, numbers(rows, key)), (id + 1, numbers(rows, |row| row))])
}

fn one_key(kind: JoinKind, probe_rows: usize, build_rows: usize) -> Trial {
    Trial::new(kind, vec![key(0, 2)], side(0, probe_rows, |_| 7), side(2, build_rows, |_| 7))
}

#[tokio::test]
async fn the_counters_show_an_explosion_from_the_first_batch() {
    let mut running = one_key(JoinKind::Inner, 8192, 1000).start().await;
    running.rows.next().await.unwrap().unwrap();
    let counts = running.counters.counts();
    assert_eq!((counts.probed, counts.yielded), (Rows(9), Rows(8192)));
}

#[tokio::test]
async fn a_wide_row_that_fans_out_comes_in_small_batches() {
    let text = |row| "x".repeat(if row == 500 { 100_000 } else { 20 });
    let texts = Arc::new(StringViewArray::from_iter_values((0..1000).map(text)));
    let build = batch(1000, vec![(2, numbers(1000, |row| row)), (3, texts)]);
    let mut trial = Trial::new(JoinKind::Inner, vec![key(0, 2)], side(0, 300, |_| 500), build);
    trial.join.output = vec![ColumnId(3)];
    let batches = trial.start().await.drain().await;
    assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 300);
    for batch in batches {
        assert!(batch.column(0).as_string_view().total_buffer_bytes_used() <= MAX_BATCH_BYTES);
    }
}

#[tokio::test]
async fn a_selective_join_makes_few_batches_that_keep_no_table_alive() {
    let rows = 200_000;
    let texts = StringViewArray::from_iter_values((0..rows).map(|row| format!("{row:040}")));
    let build = batch(rows, vec![(2, numbers(rows, |row| row)), (3, Arc::new(texts))]);
    let probe = side(0, rows, |row| if row % 1000 == 0 { row } else { -1 });
    let mut trial = Trial::new(JoinKind::Inner, vec![key(0, 2)], probe, build);
    trial.join.output = vec![ColumnId(1), ColumnId(3)];
    let [batch] = &trial.start().await.drain().await[..] else { panic!("not coalesced") };
    assert_eq!(batch.num_rows(), 200);
    assert!(batch_memory(batch) < 32 << 10);
}

#[tokio::test]
async fn probe_columns_are_not_copied_when_each_row_comes_out_once() {
    for (kind, build_rows) in [(JoinKind::Inner, 100), (JoinKind::Outer(Side::Probe), 50)] {
        let (probe, build) = (side(0, 8192, |row| row % 100), side(2, build_rows, |row| row));
        let mut trial = Trial::new(kind, vec![key(0, 2)], probe, build);
        trial.join.output = vec![ColumnId(1), ColumnId(3)];
        let batches = trial.start().await.drain().await;
        assert!(batches[0].column(0).to_data().ptr_eq(&trial.probe.column(1).to_data()));
    }
}

/// These have 10^11 pairs each, and would not end if all were tried.
#[tokio::test]
async fn asking_only_whether_rows_match_is_not_quadratic() {
    const ROWS: usize = 320_000;
    for preserved in [Side::Probe, Side::Build] {
        let mut trial = one_key(JoinKind::Semi(preserved), ROWS, ROWS);
        assert_eq!(trial.start().await.count().await, ROWS);
        trial.residual = Some((1, Operator::NotEq, 3));
        assert_eq!(trial.start().await.count().await, ROWS);
    }
    let mut trial = one_key(JoinKind::Anti(Side::Build), ROWS, ROWS);
    trial.residual = Some((1, Operator::Lt, 3));
    assert_eq!(trial.start().await.count().await, 1);
}

#[tokio::test]
async fn a_residual_that_rejects_everything_still_lets_go_of_the_thread() {
    let mut trial = one_key(JoinKind::Inner, 1_000_000, 1_000_000);
    (trial.residual, trial.shared) = (Some((0, Operator::NotEq, 2)), true);
    let mut running = trial.start().await;
    while running.counters.counts().probed < Rows(3) {
        assert!(running.rows.next().now_or_never().is_none());
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn a_build_far_larger_than_memory_keeps_to_its_limit() {
    const ROWS: usize = 1_000_000;
    let spread: fn(i64) -> i64 = |row| row << 20;
    let giant_key: fn(i64) -> i64 = |row| if row % 4 == 0 { row << 20 } else { 0 };
    for build_key in [spread, giant_key] {
        let (probe, build) = (side(0, ROWS, spread), side(2, ROWS, build_key));
        let mut trial = Trial::new(JoinKind::Inner, vec![key(0, 2)], probe, build);
        (trial.join.output, trial.memory) = (vec![ColumnId(3)], 2 << 20);
        let mut running = trial.start().await;
        let mut sum = 0;
        while let Some(batch) = running.rows.try_next().await.unwrap() {
            sum += batch.column(0).as_primitive::<Int64Type>().values().iter().sum::<i64>();
            assert!(running.context.memory_pool().reserved() <= trial.memory);
        }
        assert_eq!(sum as usize, ROWS * (ROWS - 1) / 2);
        assert!(running.counters.counts().spilled >= Bytes(32 * ROWS as u64));
    }
}

#[tokio::test]
async fn rows_with_no_columns_are_joined_and_spilled() {
    let mut trial = Trial::new(JoinKind::Full, vec![], batch(300, vec![]), batch(200, vec![]));
    (trial.memory, trial.input_rows, trial.batch_rows) = (0, 64, 64);
    let mut running = trial.start().await;
    assert_eq!(running.count().await, 300 * 200);
    assert!(running.counters.counts().spilled > Bytes(0));
}

#[tokio::test]
async fn a_table_fits_in_what_was_reserved_for_it() {
    for rows in [0, 1, 100, 9000, 300_000] {
        for step in [1, 4, 63, 1 << 10, 1 << 50] {
            let build = side(2, rows, |row| row.max(1).wrapping_mul(step));
            let table = Trial::new(JoinKind::Inner, vec![key(2, 2)], build.clone(), build);
            let size = Size { rows: Rows(rows as u64), bytes: Bytes(16 * rows as u64) };
            let (held, needed) = (table.table().await.memory(), JoinTable::memory_needed(size));
            assert!(size.bytes <= held && held <= needed, "{rows} rows {step} apart: {held}");
        }
    }
}
