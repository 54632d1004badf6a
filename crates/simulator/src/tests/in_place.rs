//! Joins in place, while plans pivot and workers and coordinators fail.

use rayon::prelude::*;

use crate::{Coverage, simulate_in_place};

#[test]
fn the_promises_hold_when_joins_are_done_in_place() {
    let runs = (0..4000).into_par_iter().map(simulate_in_place);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in [
        "in_place_to_shuffle after rows had streamed",
        "in_place_to_shuffle kept committed slices",
        "shuffle_to_in_place after rows had streamed",
        "shuffle_to_in_place kept committed slices",
        "a task's keys were too scattered",
        "a query was taken over after rows had streamed",
    ] {
        assert!(reached.contains_key(rare), "no seed reached: {rare}");
    }
}
