//! The plans of the freight joins on up to a thousand workers, with scale 36 for each.

mod model;

use self::model::{Model, ModelTable, Outcome, Reference};

const SCALE_A_WORKER: f64 = 36.0;

fn ordered(table: usize, present: f64) -> Reference {
    Reference { table, present, is_ordered: true, hot_share: 0.0 }
}

fn scattered(table: usize, present: f64) -> Reference {
    Reference { is_ordered: false, ..ordered(table, present) }
}

fn correlated_filters(scale: f64) -> Vec<ModelTable> {
    let new = ModelTable::new;
    vec![
        ModelTable { kept: [0.1; 2], ..new("shipments", 1e6 * scale) },
        ModelTable {
            payload: Some(32.0),
            references: vec![ordered(0, 0.7)],
            ..new("invoices", 6e5 * scale)
        },
    ]
}

fn correlation_across_a_join(scale: f64) -> Vec<ModelTable> {
    let (new, enterprises) = (ModelTable::new, 20.0 / (5e4 * scale));
    vec![
        ModelTable {
            kept: [enterprises, 0.5],
            kept_ids: [0.0, enterprises],
            ..new("customers", 5e4 * scale)
        },
        ModelTable {
            payload: Some(16.0),
            references: vec![scattered(0, 1.0)],
            ..new("shipments", 1e6 * scale)
        },
        ModelTable {
            payload: Some(16.0),
            references: vec![ordered(1, 0.7)],
            ..new("invoices", 6e5 * scale)
        },
    ]
}

fn late_skew(scale: f64) -> Vec<ModelTable> {
    let (new, stuck) = (ModelTable::new, Reference { hot_share: 0.07, ..ordered(0, 0.98) });
    vec![
        ModelTable { payload: Some(16.0), ..new("shipments", 1e6 * scale) },
        ModelTable { payload: Some(8.0), references: vec![stuck], ..new("scans", 3e6 * scale) },
    ]
}

fn chain(scale: f64) -> Vec<ModelTable> {
    let (new, stuck) = (ModelTable::new, Reference { hot_share: 0.07, ..ordered(2, 0.98) });
    vec![
        ModelTable { kept: [0.015, 0.31], kept_ids: [0.0, 0.015], ..new("carriers", 200.0) },
        ModelTable {
            payload: Some(16.0),
            references: vec![scattered(0, 1.0)],
            ..new("vehicles", 1e4 * scale.sqrt())
        },
        new("shipments", 1e6 * scale),
        ModelTable { references: vec![scattered(1, 0.7), stuck], ..new("scans", 3e6 * scale) },
        ModelTable {
            kept: [0.009; 2],
            references: vec![ordered(2, 0.7)],
            ..new("invoices", 6e5 * scale)
        },
        ModelTable {
            kept: [0.13; 2],
            payload: Some(16.0),
            references: vec![ordered(4, 1.0)],
            ..new("payments", 3e5 * scale)
        },
    ]
}

fn star(scale: f64) -> Vec<ModelTable> {
    let (new, lanes) = (ModelTable::new, 2e4 * scale.sqrt());
    let first = |share, references, table| ModelTable {
        kept: [share, references],
        kept_ids: [0.0, share],
        ..table
    };
    vec![
        first(0.012, 0.5, new("origins", 1000.0)),
        first(1000.0 / lanes, 0.2, new("lanes", lanes)),
        first(0.015, 0.5, new("carriers", 200.0)),
        ModelTable { kept: [0.8, 0.03], kept_ids: [0.2, 1.0], ..new("customers", 5e4 * scale) },
        ModelTable { payload: Some(16.0), ..new("destinations", 1000.0) },
        ModelTable {
            payload: Some(16.0),
            references: (0..5).map(|table| scattered(table, 1.0)).collect(),
            ..new("shipments", 1e6 * scale)
        },
    ]
}

/// The true rows of the tables, and what three false catalogs tell of them.
fn catalogs(model: &Model) -> [Vec<f64>; 4] {
    let truth = model.true_rows();
    let mut sorted = truth.clone();
    sorted.sort_by(f64::total_cmp);
    let inverted = |rows: &f64| sorted[sorted.len() - 1 - sorted.partition_point(|it| it < rows)];
    let times = |factor: f64| truth.iter().map(|rows| rows * factor).collect();
    [times(1.0), truth.iter().map(inverted).collect(), times(1e-3), times(1e3)]
}

/// Under every catalog, each worker reads its share of each table about once, and gets at most so many
/// megabytes from shuffles and broadcasts.
fn assert_scales(tables: fn(f64) -> Vec<ModelTable>, megabytes: f64) {
    for workers in [16, 240, 1000] {
        let model = Model::new(tables(SCALE_A_WORKER * f64::from(workers)));
        let share = model.true_rows().iter().sum::<f64>() / f64::from(workers);
        for catalog in catalogs(&model) {
            let Outcome { rows_read, bytes_shuffled, bytes_broadcast, log } =
                model.run(workers, &catalog);
            let moved = (bytes_shuffled + bytes_broadcast) / 1e6;
            assert!(
                rows_read < 1.1 * share && moved < megabytes,
                "each of {workers} read {rows_read:.0} rows and got {moved:.0} MB, told of {catalog:?}:\n{log}"
            );
        }
    }
}

#[test]
fn tables_in_one_order_move_nothing() {
    for tables in [correlated_filters, correlation_across_a_join, late_skew] {
        assert_scales(tables, 0.1);
    }
}

#[test]
fn a_chain_stays_in_place_when_its_small_side_is_dear_to_broadcast() {
    assert_scales(chain, 30.0);
}

#[test]
fn a_star_shuffles_only_the_rows_within_the_range_of_its_large_dimension() {
    assert_scales(star, 20.0);
}
