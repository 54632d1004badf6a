//! `shuffles PLAY ROUTE own|rented WORKERS SLOTS ROWS_A_WORKER SEEDS` times a shuffled join on simulated
//! machines. The play is `even` or `skewed`, or `faults` for what a late loss and a slow holder cost. The
//! route is a value of `shuffle_route`.

mod figures;

use std::process::ExitCode;
use std::time::Duration;

use figures::{Figures, note};
use pivotwell_simulator::timed::{Cluster, Ended, Fault, Hardware, Kind, Setup};

fn main() -> ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    run(&Vec::from_iter(words.iter().map(String::as_str)))
        .map_or_else(usage, |()| ExitCode::SUCCESS)
}

fn usage() -> ExitCode {
    eprintln!(
        "usage: shuffles even|skewed|faults ROUTE own|rented WORKERS SLOTS ROWS_A_WORKER SEEDS"
    );
    ExitCode::FAILURE
}

fn run(words: &[&str]) -> Option<()> {
    let [play, route, hardware, workers, slots, rows, seeds] = *words else { return None };
    let play: fn(&mut Cluster, &mut Figures) = match play {
        "even" => |cluster, figures| join(cluster, figures, Kind::Join),
        "skewed" => |cluster, figures| join(cluster, figures, Kind::LateSkew),
        "faults" => faults,
        _ => return None,
    };
    let hardware = match hardware {
        "own" => Hardware::OWN,
        "rented" => Hardware::RENTED,
        _ => return None,
    };
    let hardware = Hardware { slots: slots.parse().ok()?, ..hardware };
    let (route, workers, rows_a_worker) =
        (route.parse().ok()?, workers.parse().ok()?, rows.parse().ok()?);
    let cluster_for = |seed| {
        let mut cluster = Cluster::of(Setup { workers, rows_a_worker, seed }, hardware);
        cluster.settings.shuffle_route = route;
        cluster
    };
    figures::print(seeds.parse().ok()?, cluster_for, play);
    Some(())
}

fn join(cluster: &mut Cluster, figures: &mut Figures, kind: Kind) {
    let Ended { took, costs, .. } = cluster.alone(kind);
    let Some(profile) = cluster.profile() else { return };
    let workers = f64::from(cluster.setup.workers);
    note(figures, "seconds", took.as_secs_f64());
    note(figures, "a worker's busy seconds", costs.cpu.as_secs_f64() / workers);
    note(figures, "workers blamed", profile.timeline.faults_in_all as f64);
    note(figures, "% of work repeated", 100.0 * costs.cpu_discarded.div_duration_f64(costs.cpu));
    for it in profile.breakdown.discards {
        note(figures, format!("{}: attempts", it.reason), it.attempts as f64);
        note(figures, format!("{}: outputs", it.reason), it.outputs as f64);
    }
    for it in profile.breakdown.stages {
        if let Some(ends) = it.finishes.filter(|it| 2.0 * f64::from(it.workers) > workers) {
            note(figures, format!("{} tail, from half", it.id), ends.last - ends.half);
        }
    }
    for it in profile.breakdown.workers {
        note(figures, "a worker's idle seconds", it.idle_seconds);
        note(figures, "a worker's MB sent", it.bytes_sent.0 as f64 / 1e6);
        note(figures, "a worker's peers", it.peers as f64);
    }
    for it in profile.timeline.stages {
        note(figures, format!("{} {:.20} ends", it.id, it.title), it.ended);
        note(figures, format!("{} tasks a worker", it.id), it.attempts as f64 / workers);
    }
}

/// Each scene has a new cluster of the same machines.
fn faults(cluster: &mut Cluster, figures: &mut Figures) {
    let calm = cluster.alone(Kind::Join).took;
    note(figures, "calm: seconds", calm.as_secs_f64());
    for (name, at, fault) in [
        ("loss at 50%", calm / 2, Fault::Kill),
        ("loss at 75%", calm * 3 / 4, Fault::Kill),
        ("slow holder", Duration::ZERO, Fault::SlowToServe(0.03)),
    ] {
        let mut again = Cluster::of(cluster.setup, cluster.hardware);
        again.settings = cluster.settings.clone();
        let took = again.alone_with(Kind::Join, [(at, 1, fault)]).took;
        note(figures, format!("{name}: over calm"), took.div_duration_f64(calm));
    }
}
