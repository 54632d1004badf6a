//! How many slices a shuffle has, and how even they are.

use std::collections::VecDeque;

use pivotwell_protocol::PREFIXES;

use super::wide::cut_whole;
use super::*;

/// How many prefixes each slice has, of a join of two tables of so many rows.
fn widths(workers: u32, slots_each: u32, rows: u64) -> Vec<usize> {
    let settings =
        Settings { adaptive: false, join_strategy: JoinStrategy::Shuffle, ..Settings::default() };
    let worker_memory = Bytes::mib(2900 * u64::from(slots_each));
    let capacity = Capacity { workers, slots: workers * slots_each, worker_memory, queries: 0 };
    let mut planner = Planner::new(star(&[("table", rows, rows); 2]), settings, capacity);
    let mut commands = VecDeque::from(planner.start());
    loop {
        let Command::Launch(stage) = commands.pop_front().unwrap() else { continue };
        if stage.fragment.joins().next().is_some() {
            let mut ranges: Vec<_> =
                stage.slices.iter().map(|it| &it.slice.buckets.prefixes).collect();
            ranges.sort_by_key(|range| range.start);
            assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start));
            assert_eq!(ranges[0].start..ranges[ranges.len() - 1].end, 0..PREFIXES);
            return ranges.iter().map(|range| range.len()).collect();
        }
        if stage.scan.is_none() {
            continue;
        }
        let stage = cut_whole(&mut planner, stage);
        for (slice, planned) in stage.slices.iter().enumerate() {
            let (rows, exchange) = (planned.rows as u64, stage.fragment.sink.exchange);
            let size = Size { rows: Rows(rows), bytes: Bytes(rows * ROW_BYTES) };
            let outputs = vec![Output { exchange, size, ..Output::default() }];
            let finished = Finished { outputs, ..Finished::default() };
            commands.extend(planner.commit(
                stage.id,
                slice,
                WorkerId(slice as u32 % workers),
                &finished,
            ));
        }
    }
}

#[test]
fn one_wave_on_a_thousand_slots_has_no_slice_too_many_and_none_much_larger() {
    let widths = widths(1000, 1, 3_000_000_000);
    assert_eq!(widths.len(), 1000);
    assert!(widths.iter().all(|&width| width < PREFIXES as usize / 1000 * 107 / 100));
}

#[test]
fn a_shuffle_fills_more_slots_than_there_are_buckets() {
    let widths = widths(1000, 32, 1_000_000_000_000);
    assert!(widths.len() >= 32_000, "{}", widths.len());
    assert!(widths.iter().all(|&width| width <= PREFIXES as usize / 32_000 * 107 / 100));
}
