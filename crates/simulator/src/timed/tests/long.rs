//! Long joins among others, and on a cluster that keeps failing.

use super::*;

const THREE: Setup = Setup { workers: 3, rows_a_worker: 4_000_000, seed: 0 };
const TWO_SLOTS: Hardware = Hardware { slots: 2, ..Hardware::OWN };

#[test]
fn equal_joins_that_are_sent_at_once_run_one_after_another() {
    let mut cluster = Cluster::of(THREE, TWO_SLOTS);
    let in_turn = cluster.alone(Kind::Join).took * 60;
    let all = cluster.all_at_once(Kind::Join, 60);
    let [first, median, last] = [0, 30, 59].map(|it| all[it].took.div_duration_f64(in_turn));
    assert!(first < 0.15 && median < 0.6 && last < 1.15, "{first}, {median}, {last}");
}

#[test]
fn a_join_goes_ahead_of_eight_that_are_eight_times_longer() {
    let mut cluster = Cluster::of(Setup { rows_a_worker: 20_000_000, ..THREE }, TWO_SLOTS);
    let alone = cluster.alone(Kind::Join).took;
    let took = cluster.beside_reports(Kind::Join, 8, alone).took;
    assert!(took < 2 * alone, "{took:?} against {alone:?}");
}

/// Its rows cost a hundred times what the planner expects, so its slices would outlast the workers.
#[test]
fn a_long_join_gains_ground_while_each_worker_is_replaced_again_and_again() {
    let setup = Setup { workers: 6, rows_a_worker: 20_000_000, seed: 0 };
    let hardware = Hardware { work_cost: 100.0, step: Duration::from_millis(25), ..Hardware::OWN };
    let calm = Cluster::of(setup, hardware).alone(Kind::Join).took;
    let kills = (1..200).map(|n| (Duration::from_secs(20 * n), 0, Fault::Replace));
    let took = Cluster::of(setup, hardware).alone_with(Kind::Join, kills).took;
    assert!(
        calm > Duration::from_secs(300) && took < calm.mul_f64(1.3),
        "{took:?} against {calm:?}"
    );
}

/// The time of a query whose work is so many times its price, while `others` are kept running.
fn time_among(cluster: &mut Cluster, kind: Kind, work_cost: f64, others: &[Kind]) -> Duration {
    let query = cluster.next_query;
    cluster.submit(kind);
    cluster.cases.entry(query).and_modify(|it| it.0.work_cost = work_cost);
    others.iter().for_each(|&other| cluster.submit(other));
    loop {
        for ended in cluster.step() {
            if ended.kind == kind {
                return ended.took;
            }
            cluster.submit(ended.kind);
        }
    }
}

#[test]
fn a_query_that_is_priced_far_too_high_does_not_wait_behind_longer_ones() {
    let mut cluster = Cluster::of(Setup { rows_a_worker: 40_000_000, ..THREE }, TWO_SLOTS);
    let alone = time_among(&mut cluster, Kind::Star, 0.02, &[]);
    let other = cluster.alone(Kind::Sieve).took;
    let took = time_among(&mut cluster, Kind::Star, 0.02, &[Kind::Sieve; 8]);
    assert!(alone < other && took < 4 * other, "{took:?}, with {alone:?} and {other:?} alone");
}

/// On so many slots, those at the back of the line pause between their searches for room.
#[test]
fn a_crowd_of_long_joins_keeps_a_large_cluster_busy() {
    let setup = Setup { workers: 8, rows_a_worker: 40_000_000, seed: 0 };
    let step = Duration::from_millis(5);
    let mut cluster =
        Cluster::of(setup, Hardware { slots: 16, work_cost: 8.0, step, ..Hardware::OWN });
    let alone = cluster.alone(Kind::Star).took;
    let all = cluster.all_at_once(Kind::Star, 10);
    let last = all[9].took.div_duration_f64(alone * 10);
    assert!(alone > Duration::from_secs(1) && last < 1.05, "{alone:?}, {last}");
}
