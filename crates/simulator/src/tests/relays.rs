//! Shuffles through packs, grids and fetches, while plans pivot, disks fill, and workers and coordinators fail.

use rayon::prelude::*;

use crate::{Coverage, simulate_relays};

#[test]
fn the_promises_hold_when_every_shuffle_takes_relays() {
    let runs = (0..1200).into_par_iter().map(simulate_relays);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for case in ["a relay ran", "a disk was full", "queries that retried", "shuffle_to_broadcast"] {
        assert!(reached.contains_key(case), "no seed reached: {case}");
    }
}
