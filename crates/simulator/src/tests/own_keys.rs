//! Groups that are finished where they are scanned, while plans pivot and workers and coordinators fail.

use rayon::prelude::*;

use crate::{Coverage, simulate_own_keys};

#[test]
fn the_promises_hold_when_slices_finish_their_own_keys() {
    let runs = (0..3000).into_par_iter().map(simulate_own_keys);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for case in ["a task had keys of its own", "a task diverted all rows after a pivot"] {
        assert!(reached.get(case).is_some_and(|&times| times > 100), "{case}: {reached:?}");
    }
}
