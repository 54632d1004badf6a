//! What a sample proves against a false catalog, and against the first slices of its scan.

use pivotwell_protocol::{Distinct, ExchangeId};

use super::*;
use crate::estimates::Estimates;

const PLACES: u64 = 8;
const PLACE_ROWS: u64 = 16_384;

/// The rows that a join is expected to make of ten million keys and four million references to them,
/// if the catalog knows a thousandth of each. The samples find `key_at` each row of either table.
fn expected_rows(key_at: impl Fn(u64, u64) -> u64) -> f64 {
    let tables = [("shipments", 10_000, 10_000_000), ("invoices", 4_000, 4_000_000)];
    let mut query = star(&tables);
    query.columns[0].distinct = Some(10_000.0);
    let mut planner = Planner::new(query, Settings::default(), CLUSTER);
    for (table, (_, _, rows)) in (0..).map(TableId).zip(tables) {
        let estimates: &mut Estimates = &mut planner.estimates;
        let exchange: ExchangeId = estimates.add_exchange(Layout::Discarded, Size::default());
        for start in (0..PLACES).map(|place| (2 * place + 1) * rows / (2 * PLACES)) {
            let (mut distinct, mut span) = (Distinct::default(), Span::NONE);
            for key in (start..start + PLACE_ROWS).map(|row| key_at(row, rows)) {
                distinct.insert(mixed(key));
                span = span.and(Span { least: key.into(), most: key.into() });
            }
            let (column, nulls, heavy) = (ColumnId(table.0), Rows(0), Vec::new());
            let sketches = vec![Sketch { column, nulls, distinct, span, heavy }];
            let size = Size { rows: Rows(PLACE_ROWS), bytes: Bytes(PLACE_ROWS * 8) };
            let output = Output { exchange, size, sketches, ..Output::default() };
            estimates.exchange_mut(exchange).add(WorkerId(0), &output, false);
        }
        estimates.count_table(table);
        estimates.observe_sample(table, exchange, (PLACES * PLACE_ROWS) as f64 / rows as f64);
    }
    planner.estimates.join_rows(planner.plans[0].joins()[0])
}

fn mixed(key: u64) -> u64 {
    (0..3).fold(key, |hash, _| (hash ^ hash >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9))
}

#[test]
fn a_sparse_key_in_order_is_not_taken_to_refer_to_a_smaller_table() {
    let rows = expected_rows(|row, rows| row * 70_000_000 / rows);
    assert!((3.5e6..4.5e6).contains(&rows), "{rows}");
}

#[test]
fn nor_is_a_dense_key_in_no_order() {
    let rows = expected_rows(|row, _| row * 6_180_339 % 10_000_000);
    assert!((3.5e6..4.5e6).contains(&rows), "{rows}");
}

#[test]
fn nine_empty_slices_do_not_outvote_a_sample() {
    let mut query = star(&[("scans", 100_000_000, 100_000_000), ("depots", 1000, 1000)]);
    query.exprs.push(Expr::default());
    let Relation::Join { left, .. } = &mut query.root else { unreachable!() };
    let Relation::Scan { filters, selectivity, .. } = &mut **left else { unreachable!() };
    (*filters, *selectivity) = (vec![ExprId(0)], 0.5);
    let mut story = Story::of(query, &[], Settings::default());
    let is_long = |story: &Story| story.stages[story.pending[0].0].slices.len() > 20;
    story.run_until(is_long);
    let sampled = story.planner.estimates.scan_rows(crate::plan::ScanId(0));
    let mut believed_after = |slices: usize| {
        for _ in 0..slices {
            let (stage, slice) = story.pending.remove(0);
            let Stage { id, fragment, .. } = &story.stages[stage];
            let outputs = vec![Output { exchange: fragment.sink.exchange, ..Output::default() }];
            let finished = Finished { outputs, ..Finished::default() };
            let commands = story.planner.commit(*id, slice, WorkerId(0), &finished);
            story.obey(commands);
        }
        story.planner.estimates.scan_rows(crate::plan::ScanId(0))
    };
    assert_eq!(believed_after(9), sampled);
    assert!(believed_after(40) < sampled / 4.0);
}
