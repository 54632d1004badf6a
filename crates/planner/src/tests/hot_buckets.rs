//! Which buckets of a shuffle are split, on 240 workers of 32 slots.

use pivotwell_protocol::{BUCKETS, HotBucket};

use super::wide::cut_whole;
use super::*;

const ROWS: u64 = 2_000_000_000;
const SMALL_OUTPUT_ROWS: u16 = 50;
const BUSY_BUCKET: u16 = 7;

/// The pivots that split a join of unique keys, but for `busy_rows` of one key in each large output.
/// All other outputs are so small that each of their rows has over a 64th of them.
fn splits(busy_rows: u64) -> Vec<Adaptation> {
    let settings = Settings { join_strategy: JoinStrategy::Shuffle, sampling: false, ..blind() };
    let capacity = Capacity { workers: 240, slots: 7680, ..CLUSTER };
    let mut planner = Planner::new(star(&[("table", ROWS, ROWS); 2]), settings, capacity);
    let mut commands = std::collections::VecDeque::from(planner.start());
    let size = |rows| Size { rows: Rows(rows), bytes: Bytes(rows * ROW_BYTES) };
    let mut buckets = (0..BUCKETS).cycle();
    let mut splits = Vec::new();
    while let Some(command) = commands.pop_front() {
        let stage = match command {
            Command::Record(pivot) if pivot.kind == PivotKind::SplitSkew => {
                splits.push(pivot);
                break;
            }
            Command::Launch(stage) if stage.fragment.sink.layout == Layout::Result => break,
            Command::Launch(stage) if !stage.is_relay => cut_whole(&mut planner, stage),
            _ => continue,
        };
        for slice in 0..stage.slices.len() {
            let hot = |bucket, rows| HotBucket { bucket, size: size(rows) };
            let (rows, hot_buckets) = match slice % 2 {
                0 => (
                    1_000_000,
                    Vec::from_iter((busy_rows > 0).then(|| hot(BUSY_BUCKET, busy_rows))),
                ),
                _ => {
                    let own = buckets.by_ref().take(SMALL_OUTPUT_ROWS.into());
                    (SMALL_OUTPUT_ROWS.into(), own.map(|bucket| hot(bucket, 1)).collect())
                }
            };
            let exchange = stage.fragment.sink.exchange;
            let outputs =
                vec![Output { exchange, size: size(rows), hot_buckets, ..Output::default() }];
            let counts = Counts { source: Rows(rows), written: Rows(rows), ..Counts::default() };
            let finished = Finished { counts, outputs, inline_result: None };
            let worker = WorkerId(slice as u32 % capacity.workers);
            commands
                .extend(planner.and_the_rest(|it| it.commit(stage.id, slice, worker, &finished)));
        }
    }
    splits
}

#[test]
fn the_rows_of_small_outputs_make_no_bucket_hot() {
    assert_eq!(splits(0), []);
}

#[test]
fn a_hot_bucket_among_them_is_split_alone() {
    let [split] = &splits(100_000)[..] else { panic!("nothing was split") };
    assert!(split.reason.contains("; 1 are split"), "{}", split.reason);
}
