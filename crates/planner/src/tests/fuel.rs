//! No call of the planner is long on 7,680 slots, whatever its outputs and hot buckets.
//!
//! The tests judge counted steps. With `--nocapture` they also print the slowest call by the clock.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use pivotwell_protocol::{BUCKETS, HotBucket, SortBoundary, SortKey};

use super::*;
use crate::effort::STEPS_A_CALL;

const LARGE: Capacity =
    Capacity { workers: 240, slots: 7680, worker_memory: Bytes::mib(1 << 16), queries: 0 };
const ROWS: u64 = 20_000_000_000;
/// A call ends the piece of work in which its fuel runs out. The largest is to cut three slices for
/// each slot.
const MOST_STEPS: i64 = 10 * STEPS_A_CALL;

#[derive(Debug, Default)]
struct Calls {
    most_steps: i64,
    slowest: Duration,
    pauses: usize,
    /// Of all stages: the blocks that their slices name.
    blocks: usize,
    pivots: Vec<PivotKind>,
}

/// Runs `query` to its last stage. Each output of a shuffle reports so many of the `hot` buckets.
fn run(query: Query, settings: Settings, hot: u16, each: u16) -> Calls {
    let (mut planner, mut calls) = (Planner::new(query, settings, LARGE), Calls::default());
    let (mut pending, mut stopped) = (VecDeque::new(), BTreeSet::new());
    let mut hot_buckets = (0..hot).map(|at| at * (BUCKETS / hot.max(1))).cycle();
    let mut began = Instant::now();
    let mut commands = planner.start();
    loop {
        calls.slowest = calls.slowest.max(began.elapsed());
        calls.most_steps = calls.most_steps.max(planner.steps_taken());
        for command in commands {
            let (id, added) = match command {
                Command::Launch(stage) => {
                    let pieces = stage.slices.iter().map(|it| it.slice.pieces.len());
                    calls.blocks += pieces.sum::<usize>();
                    if stage.is_relay || stage.fragment.sink.layout == Layout::Result {
                        continue;
                    }
                    (stage.id, stage.slices.len())
                }
                Command::Extend { stage, slices, .. } => (stage, slices.len()),
                Command::Stop(stage) => {
                    stopped.insert(stage);
                    continue;
                }
                Command::Record(pivot) => {
                    calls.pivots.push(pivot.kind);
                    continue;
                }
                Command::Fail(error) => panic!("{error}"),
                _ => continue,
            };
            let cut = planner.stages[id.index()].portions.len();
            pending.extend((cut - added..cut).map(|slice| (id, slice)));
        }
        if planner.is_paused() {
            (calls.pauses, began) = (calls.pauses + 1, Instant::now());
            commands = planner.go_on();
            continue;
        }
        let mut next = std::iter::from_fn(|| pending.pop_front());
        let Some((id, slice)) = next.find(|it| !stopped.contains(&it.0)) else { return calls };
        let stage = &planner.stages[id.index()];
        let (rows, sink) = (stage.portions[slice].rows as u64, &stage.fragment.sink);
        let size = |rows| Size { rows: Rows(rows), bytes: Bytes(rows * ROW_BYTES) };
        let reported = hot_buckets.by_ref().take(each.into());
        let sample = |at: u64| (slice as u64 * 64 + at).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let samples = (0..64).filter(|_| matches!(sink.layout, Layout::Sorted(_)));
        let output = Output {
            exchange: sink.exchange,
            size: size(rows),
            hot_buckets: reported
                .map(|bucket| HotBucket { bucket, size: size(rows / 60) })
                .collect(),
            samples: samples.map(|at| SortBoundary(sample(at).to_be_bytes().into())).collect(),
            ..Output::default()
        };
        let (probed, yielded) = (Rows(rows), Rows(rows));
        let joins = stage.joins().map(|it| JoinCounts {
            join: it.id,
            probed,
            yielded,
            ..JoinCounts::default()
        });
        let counts =
            Counts { source: probed, joins: joins.collect(), written: probed, ..Counts::default() };
        let finished = Finished { counts, outputs: vec![output], inline_result: None };
        began = Instant::now();
        commands = planner.commit(id, slice, WorkerId(slice as u32 % LARGE.workers), &finished);
    }
}

fn assert_bounded(calls: &Calls) {
    println!("{calls:?}");
    assert!(calls.most_steps < MOST_STEPS && calls.blocks < 500_000, "{calls:?}");
}

fn shuffles() -> Settings {
    Settings { join_strategy: JoinStrategy::Shuffle, sampling: false, ..Settings::default() }
}

#[test]
fn a_thousand_buckets_that_are_truly_hot() {
    let calls = run(star(&[("table", ROWS, ROWS); 2]), shuffles(), 1024, 56);
    assert!(calls.pivots.contains(&PivotKind::SplitSkew));
    assert_bounded(&calls);
}

#[test]
fn forty_hot_buckets_in_every_output() {
    let calls = run(star(&[("table", ROWS, ROWS); 2]), shuffles(), 40, 40);
    assert!(calls.pivots.contains(&PivotKind::SplitSkew));
    assert_bounded(&calls);
}

#[test]
fn a_sort_of_all_outputs() {
    let mut query = star(&[("table", ROWS, ROWS), ("small", 10, 10)]);
    let keys = vec![SortKey { column: query.output[0], descending: false, nulls_first: false }];
    query.root = Relation::Sort { input: Box::new(query.root), keys, is_total: false };
    assert_bounded(&run(query, Settings::default(), 0, 0));
}

#[test]
fn a_star_of_many_misestimated_tables() {
    let mut tables = vec![("facts", 1000, ROWS / 20)];
    tables.extend((1..25).map(|at| ("dimension", 1_000_000_000 / at, 1000 * at * at * at)));
    let calls = run(star(&tables), blind(), 0, 0);
    assert!(calls.pauses > 0 && calls.pivots.contains(&PivotKind::ReorderJoins), "{calls:?}");
    assert_bounded(&calls);
}
