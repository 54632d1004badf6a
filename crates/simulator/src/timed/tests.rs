//! Times here are simulated, and so the same in every run.

mod faults;
mod grid;
mod long;
mod stripes;
mod tails;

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

#[test]
fn the_profile_counts_each_workers_bytes_peers_and_time() {
    let rows = 3_000_000;
    let mut cluster = cluster(16, rows);
    let Ended { took, costs, .. } = cluster.alone(Kind::Join);
    let workers = cluster.profile().unwrap().breakdown.workers;
    let sent: u64 = workers.iter().map(|it| it.bytes_sent.0).sum();
    let received: u64 = workers.iter().map(|it| it.bytes_received.0).sum();
    // Both tables are shuffled, and one row in sixteen stays where it is.
    let shuffled = (15 * (rows + rows / 3) * mix::ROW_BYTES) as f64;
    for bytes in [sent, received] {
        assert!((0.98..1.2).contains(&(bytes as f64 / shuffled)), "{bytes} of {shuffled}");
    }
    assert_eq!(workers.iter().map(|it| it.peers).collect::<Vec<_>>(), [15; 16]);
    assert!((8 * took..16 * took).contains(&costs.cpu), "{:?} in {took:?}", costs.cpu);
    assert_eq!(costs.outputs_discarded, 0);
}

#[test]
fn only_the_skewed_join_has_its_hot_key_split() {
    let plans = [Kind::Join, Kind::LateSkew].map(|kind| {
        let mut cluster = cluster(32, 10_000_000);
        cluster.alone(kind);
        let stages = cluster.profile().unwrap().timeline.stages;
        stages.iter().filter(|stage| stage.title.starts_with("join")).count()
    });
    assert_eq!(plans, [1, 2], "the hot bucket is a stage of its own");
}

#[test]
fn readers_report_a_holder_that_has_become_slow_after_its_scans() {
    let mut cluster = cluster(16, 30_000_000);
    let query = cluster.next_query;
    cluster.submit(Kind::Join);
    while cluster.scheduler.profile(query).is_none_or(|it| it.timeline.stages.len() < 3) {
        cluster.step();
    }
    cluster.machines[5].speed = 0.02;
    let mut reported = std::collections::BTreeSet::new();
    for _ in 0..5000 {
        cluster.now += cluster.hardware.step;
        let Cluster { machines, now, random, events, .. } = &mut cluster;
        machine::step_all(machines, *now, random, events);
    }
    for event in cluster.events {
        if let Event::Reported { report: Report::Heartbeat(heartbeat), .. } = event {
            reported.extend(heartbeat.stalled_readers.into_iter().map(|it| it.holder));
        }
    }
    assert_eq!(Vec::from_iter(reported), ["5"]);
}

/// The aim is that under 2% of the work is repeated, and no output discarded, when nothing fails.
#[test]
fn n29_uneven_machines_and_a_hot_key_raise_no_false_alarm() {
    let mut cluster = Cluster::new(Setup { workers: 240, rows_a_worker: 30_000_000, seed: 0 });
    let costs = cluster.alone(Kind::LateSkew).costs;
    assert_eq!(costs.outputs_discarded, 0, "healthy workers lost their outputs");
    assert!(costs.cpu_discarded < costs.cpu / 50, "{costs:?}");
}
