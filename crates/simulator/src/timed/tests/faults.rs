//! What each fault may cost a join, over its time on the same machines with no fault.

use super::*;

const FIVE: Setup = Setup { workers: 5, rows_a_worker: 120_000_000, seed: 0 };
const SIXTY_FOUR: Setup = Setup { workers: 64, rows_a_worker: 30_000_000, seed: 0 };

/// The faults may depend on the calm run's time.
fn over_calm(setup: Setup, faults: impl Fn(Duration) -> Vec<(Duration, usize, Fault)>) -> f64 {
    let calm = Cluster::new(setup).alone(Kind::Join).took;
    Cluster::new(setup).alone_with(Kind::Join, faults(calm)).took.div_duration_f64(calm)
}

#[test]
fn short_pauses_cost_only_their_own_time() {
    let pause = Fault::Pause(Duration::from_millis(1500));
    let pauses = |_| (1..100).map(|n| (Duration::from_secs(10 * n), n as usize, pause)).collect();
    let factor = over_calm(FIVE, pauses);
    assert!(factor < 1.15, "{factor}");
}

#[test]
fn a_worker_that_never_wakes_costs_little_more_than_one_that_is_killed() {
    for fault in [Fault::Kill, Fault::Pause(Duration::from_secs(3600))] {
        let factor = over_calm(FIVE, |calm| vec![(calm / 2, 1, fault)]);
        assert!(factor < 1.15 * 5.0 / 4.0, "{fault:?}: {factor}");
    }
}

#[test]
fn a_shuffle_does_not_go_at_the_pace_of_its_slowest_holder() {
    let factor = over_calm(SIXTY_FOUR, |_| vec![(Duration::ZERO, 1, Fault::SlowToServe(0.03))]);
    assert!(factor < 1.3, "{factor}");
}

#[test]
fn draining_workers_leave_in_mid_query_and_no_work_is_repeated() {
    let mut cluster = Cluster::new(FIVE);
    let restarts = (0..5).map(|n| (Duration::from_secs(2 + 2 * n), 0, Fault::Restart));
    let costs = cluster.alone_with(Kind::Join, restarts).costs;
    assert_eq!(cluster.machines.iter().filter(|it| it.is_dead()).count(), 5);
    assert_eq!(costs.outputs_discarded, 0);
}
