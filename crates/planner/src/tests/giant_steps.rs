//! Sorts and percentiles on a thousand workers.

use pivotwell_protocol::{Aggregate, AggregateCall, Piece, SortBoundary, SortKey};

use super::wide::cut_whole;
use super::*;

const WORKERS: u32 = 1000;
const ROWS: u64 = 60_000_000_000;

/// The stages that follow the scan of `query`, each of whose slices writes `output`.
fn after_the_scan(query: Query, output: impl Fn(u32) -> Output) -> Vec<Stage> {
    let capacity = Capacity { workers: WORKERS, slots: WORKERS, ..CLUSTER };
    let mut planner = Planner::new(query, Settings::default(), capacity);
    let Some(Command::Launch(scan)) = planner.start().pop() else { panic!("no scan") };
    let (scan, mut stages) = (cut_whole(&mut planner, scan), Vec::new());
    for slice in 0..scan.slices.len() {
        let (exchange, worker) = (scan.fragment.sink.exchange, WorkerId(slice as u32 % WORKERS));
        let finished = Finished {
            outputs: vec![Output { exchange, ..output(slice as u32) }],
            ..Finished::default()
        };
        for command in planner.and_the_rest(|it| it.commit(scan.id, slice, worker, &finished)) {
            if let Command::Launch(stage) = command {
                stages.push(stage);
            }
        }
    }
    stages
}

fn outputs_read(stage: &Stage) -> impl Iterator<Item = usize> {
    let of_piece =
        |piece: &Piece| if let Piece::Blocks(blocks) = piece { blocks.outputs.len() } else { 0 };
    stage.slices.iter().map(move |planned| planned.slice.pieces.iter().map(of_piece).sum())
}

#[test]
fn a_sort_takes_two_levels_only_if_its_replies_would_be_tiny() {
    for (rows_of_an_output, relays) in [(200_000, 1), (100_000_000, 0)] {
        let mut query = star(&[("table", ROWS, ROWS)]);
        query.columns.resize(1, Column::default());
        query.output = vec![ColumnId(0)];
        let columns = vec![(ColumnId(0), pivotwell_protocol::Value::Number(1))];
        query.root = Relation::Project { input: Box::new(query.root), columns };
        let keys = vec![SortKey { column: query.output[0], descending: false, nulls_first: false }];
        query.root = Relation::Sort { input: Box::new(query.root), keys, is_total: false };
        let stages = after_the_scan(query, |slice| Output {
            size: Size { rows: Rows(rows_of_an_output), bytes: Bytes(rows_of_an_output * 50) },
            samples: (0..8_u8)
                .map(|it| SortBoundary([&[it][..], &slice.to_be_bytes()].concat()))
                .collect(),
            ..Output::default()
        });
        let (sort, before) = stages.split_last().unwrap();
        assert_eq!(before.len(), relays, "for {} ranges", sort.slices.len());
        assert!(sort.slices.len() >= 500);
        assert!(relays == 0 || outputs_read(sort).all(|outputs| outputs <= 32));
    }
}

#[test]
fn percentiles_are_narrowed_in_more_rounds_the_larger_their_group() {
    for (bytes_of_an_output, rounds) in [(100, 0), (10_000, 1), (100_000_000, 3)] {
        let mut query = star(&[("table", ROWS, ROWS)]);
        query.columns.resize(2, Column::default());
        query.exprs.push(Expr::default());
        let (states, output) = (vec![ColumnId(0)], ColumnId(1));
        let call = AggregateCall {
            call: ExprId(0),
            states,
            is_bounded: false,
            is_percentile: true,
            weighting: Default::default(),
            output,
        };
        let aggregate = Aggregate { keys: Vec::new(), sets: None, calls: vec![call] };
        query.root = Relation::Aggregate { input: Box::new(query.root), aggregate };
        query.output = vec![output];
        let size = Size { rows: Rows(1), bytes: Bytes(bytes_of_an_output) };
        let stages = after_the_scan(query, |_| Output { size, ..Output::default() });
        let keeping = Vec::from_iter(stages.iter().filter(|it| it.fragment.overview().is_some()));
        assert_eq!(keeping.len(), rounds, "{bytes_of_an_output}");
        assert!(keeping.iter().all(|it| it.slices.len() >= WORKERS as usize));
    }
}
