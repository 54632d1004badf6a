//! Times here are simulated, and so the same in every run.

use super::*;

fn cluster(workers: u32, rows_a_worker: u64) -> Cluster {
    let mut cluster = Cluster::new(Setup { workers, rows_a_worker, seed: 0 });
    cluster.machines.iter_mut().for_each(|machine| machine.speed = 1.0);
    cluster
}

#[test]
fn a_scan_does_not_wait_for_workers_that_have_proved_slow() {
    let mut cluster = cluster(32, 30_000_000);
    let usual = cluster.alone(Kind::Star).took;
    cluster.machines.iter_mut().step_by(16).for_each(|machine| machine.speed = 0.1);
    let [_, _, slowed] = [(); 3].map(|()| cluster.alone(Kind::Star).took);
    assert!(slowed < usual.mul_f64(1.4), "{slowed:?} against {usual:?}");
}

#[test]
fn lookups_go_ahead_of_a_crowd_of_queries_that_were_underestimated() {
    let mut cluster = cluster(32, 300_000);
    cluster.machines.iter_mut().for_each(|machine| machine.speed = 0.2);
    let alone = cluster.alone(Kind::Lookup).took;
    let all = cluster.peak_hour(Arrivals::Clients(100), Duration::from_secs(20));
    let mut lookups: Vec<_> = all.iter().filter(|it| it.kind == Kind::Lookup).collect();
    lookups.sort_by_key(|it| it.took);
    let late = lookups[lookups.len() * 9 / 10].took;
    assert!(late < 8 * alone, "{late:?} against {alone:?}");
}

#[test]
fn a_shuffle_does_not_wait_for_a_worker_that_has_just_become_slow() {
    let mut cluster = cluster(16, 30_000_000);
    let usual = cluster.alone(Kind::Join).took;
    cluster.machines[5].speed = 0.2;
    let slowed = cluster.alone(Kind::Join).took;
    assert!(slowed < usual.mul_f64(1.5), "{slowed:?} against {usual:?}");
}

#[test]
fn a_lookup_does_not_wait_for_the_one_worker_that_it_was_sent_to() {
    let mut cluster = cluster(32, 300_000);
    cluster.submit(Kind::Lookup);
    cluster.step();
    let busy = cluster.scheduler.workers().position(|worker| !worker.running.is_empty());
    cluster.machines[busy.unwrap()].speed = 0.0001;
    let ended = std::iter::repeat_with(|| cluster.step()).flatten().next().unwrap();
    assert!(ended.took < Duration::from_secs(1), "{:?}", ended.took);
}
