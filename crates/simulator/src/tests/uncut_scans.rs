//! Pivots and takeovers in the middle of a scan that is cut on demand.

use rand::SeedableRng;
use rayon::prelude::*;

use crate::world::{Scenario, World};
use crate::{Coverage, Random};

#[test]
fn uncut_positions_survive_pivots_and_takeovers() {
    let play = |seed: u64| {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario =
            Scenario { troubles: 1 + seed as u32 % 4, ..Scenario::random(&mut random) };
        for case in &mut scenario.cases {
            (case.settings.adaptive, case.settings.pivot_chaos) = (true, seed + 1);
        }
        World::new(scenario, random).run().map_err(|broken| format!("seed {seed}: {broken}"))
    };
    let runs = (0..1000).into_par_iter().map(play);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for case in [
        "a pivot halted a scan with uncut positions",
        "a query was taken over with uncut positions",
    ] {
        let times = reached.get(case).copied().unwrap_or(0);
        assert!(times >= 20, "only {times} times: {case}");
    }
}
