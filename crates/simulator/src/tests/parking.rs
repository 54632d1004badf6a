//! Queries that are parked and resumed, while plans pivot and workers and coordinators fail.

use rayon::prelude::*;

use crate::{Coverage, simulate_parking};

#[test]
fn the_promises_hold_when_queries_are_parked() {
    let runs = (0..2000).into_par_iter().map(simulate_parking);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in [
        "a query was parked",
        "a query was parked under a later owner",
        "a parked query copied an output",
        "a fault struck while a query was parked",
    ] {
        assert!(reached.get(rare) > Some(&20), "{rare}: {reached:?}");
    }
}
