//! Columns that are fetched late, while plans pivot and workers and coordinators fail.

use rayon::prelude::*;

use crate::{Coverage, simulate_late_columns};

#[test]
fn the_promises_hold_when_columns_are_fetched_late() {
    let runs = (0..3000).into_par_iter().map(simulate_late_columns);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached["queries that fetch columns late"] > 500, "{reached:?}");
}
