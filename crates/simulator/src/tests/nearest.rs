//! Hot keys that are sorted and cut into ranges, while plans pivot and workers and coordinators fail.

use rayon::prelude::*;

use crate::{Coverage, simulate_nearest};

#[test]
fn the_promises_hold_when_hot_keys_are_cut_into_ranges() {
    let runs = (0..600).into_par_iter().map(simulate_nearest);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(
        reached.get("skew was split into ranges").is_some_and(|&times| times > 30),
        "{reached:#?}"
    );
}
