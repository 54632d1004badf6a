//! Aggregates that move below their joins, while plans pivot and workers and coordinators fail.

use rayon::prelude::*;

use crate::{Coverage, simulate_fan_out};

#[test]
fn the_promises_hold_when_aggregates_move_below_joins() {
    let runs = (0..1500).into_par_iter().map(simulate_fan_out);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    let kept = reached.get("aggregate_early kept committed slices");
    assert!(kept.is_some_and(|&times| times > 30), "{reached:#?}");
}
