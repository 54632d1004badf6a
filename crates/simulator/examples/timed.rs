//! `timed PLAY WORKERS ROWS_A_WORKER SEEDS` times the scheduler on simulated machines. The plays are
//! `alone`, for each kind of query, `stages`, for where their time goes, `stripes`, for the same of a
//! scan of a large load,
//! `alarms`, for what recovery does to joins that meet no fault,
//! `faults`, for what each fault costs a join, and the peak hour's mix as a `rush` of 200 clients that never
//! pause, or `steady` at 60% of what 24 such clients get through. `crowd` is that with 600 users, and
//! `reports` also has two long joins that never pause.

mod figures;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use figures::{FLOOR, Figures, note};
use pivotwell_simulator::timed::{Arrivals, Cluster, Ended, Fault, Kind, PEAK_HOUR, Setup};

const RUSH: Arrivals = Arrivals::Clients(200);
const RECOVERABLE: Duration = Duration::from_secs(60);

fn main() -> ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let numbers: Result<Vec<u64>, _> = words.iter().skip(1).map(|word| word.parse()).collect();
    let play: Option<fn(&mut Cluster, &mut Figures)> = match words.first().map(String::as_str) {
        Some("alone") => Some(alone),
        Some("stages") => Some(stages),
        Some("stripes") => {
            Some(|cluster, figures| stages_of(cluster, figures, &[Kind::Striped; 2]))
        }
        Some("alarms") => Some(alarms),
        Some("faults") => Some(faults),
        Some("rush") => Some(|cluster, figures| peak_hour(cluster, figures, RUSH)),
        Some("steady") => Some(steady),
        Some("crowd") => Some(|cluster, figures| crowd(cluster, figures, 0)),
        Some("reports") => Some(|cluster, figures| crowd(cluster, figures, 2)),
        _ => None,
    };
    let (Some(play), Ok(&[workers, rows_a_worker, seeds])) = (play, numbers.as_deref()) else {
        eprintln!(
            "usage: timed alone|stages|stripes|alarms|faults|rush|steady|crowd|reports WORKERS ROWS_A_WORKER SEEDS"
        );
        return ExitCode::FAILURE;
    };
    let workers = workers as u32;
    figures::print(seeds, |seed| Cluster::new(Setup { workers, rows_a_worker, seed }), play);
    ExitCode::SUCCESS
}

fn alone(cluster: &mut Cluster, figures: &mut Figures) {
    for kind in [Kind::Star, Kind::Sieve, Kind::Sieve, Kind::Sieve, Kind::Join, Kind::Lookup] {
        let ended = cluster.alone(kind);
        note(figures, format!("{kind:?}: seconds"), ended.took.as_secs_f64());
    }
}

fn stages(cluster: &mut Cluster, figures: &mut Figures) {
    let kinds = [Kind::Sieve, Kind::History, Kind::Star, Kind::Join, Kind::LateSkew];
    stages_of(cluster, figures, &kinds);
}

fn stages_of(cluster: &mut Cluster, figures: &mut Figures, kinds: &[Kind]) {
    // The first query shows the scheduler which machines are slow.
    cluster.alone(Kind::Star);
    for &kind in kinds {
        let Ended { took, costs, .. } = cluster.alone(kind);
        let Some(profile) = cluster.profile() else { continue };
        let mut note = |name: &str, figure| note(figures, format!("{kind:?}: {name}"), figure);
        let workers = f64::from(cluster.setup.workers);
        let sent: u64 = profile.breakdown.workers.iter().map(|it| it.bytes_sent.0).sum();
        note("seconds", took.as_secs_f64());
        note("a worker's busy seconds", costs.cpu.as_secs_f64() / workers);
        note("a worker's MB sent", sent as f64 / 1e6 / workers);
        for it in profile.timeline.stages {
            note(&format!("{} {} ends", it.id, it.title), it.ended);
            note(&format!("{} tasks a worker", it.id), it.attempts as f64 / workers);
        }
    }
}

fn alarms(cluster: &mut Cluster, figures: &mut Figures) {
    for kind in [Kind::Join, Kind::LateSkew] {
        let Ended { took, costs, .. } = cluster.alone(kind);
        let Some(profile) = cluster.profile() else { continue };
        let mut note = |name: &str, figure| note(figures, format!("{kind:?}: {name}"), figure);
        note("seconds", took.as_secs_f64());
        note("workers blamed", profile.timeline.faults_in_all as f64);
        note("outputs discarded", costs.outputs_discarded as f64);
        note("% of work repeated", 100.0 * costs.cpu_discarded.div_duration_f64(costs.cpu));
        for it in profile.breakdown.discards {
            note(&format!("{}: attempts", it.reason), it.attempts as f64);
            note(&format!("{}: outputs", it.reason), it.outputs as f64);
        }
        for it in profile.breakdown.workers {
            note("a worker's idle seconds", it.idle_seconds);
            note("a worker's MB sent", it.bytes_sent.0 as f64 / 1e6);
            note("a worker's peers", it.peers as f64);
        }
    }
}

/// Each scene has a new cluster of the same machines, so that it does not meet an earlier one's fault.
fn faults(cluster: &mut Cluster, figures: &mut Figures) {
    let (setup, calm) = (cluster.setup, cluster.alone(Kind::Join).took);
    let workers = setup.workers as usize;
    let at = |share, victims, fault| {
        Vec::from_iter((0..victims).map(|n| (calm.mul_f64(share), 1 + n, fault)))
    };
    let every = |gap: Duration, faults: &[Fault]| -> Vec<_> {
        (1..1000)
            .zip(faults.iter().cycle())
            .map(|(n, &fault)| (gap * n, n as usize, fault))
            .collect()
    };
    let pause = Fault::Pause(Duration::from_millis(1500));
    let rolling =
        (0..workers.min(16)).map(|n| (calm.mul_f64(0.3 + 0.12 * n as f64), 0, Fault::Restart));
    let scenes = [
        ("pauses", every(Duration::from_secs(10), &[pause])),
        ("pauses every 5 s", every(Duration::from_secs(5), &[pause])),
        (
            "pauses of 3 s in 5",
            every(Duration::from_secs(5), &[Fault::Pause(Duration::from_secs(3))]),
        ),
        ("frozen at 50%", at(0.5, 1, Fault::Pause(100 * calm))),
        ("frozen at 60%", at(0.6, 1, Fault::Pause(100 * calm))),
        ("slow holder", at(0.0, 1, Fault::SlowToServe(0.03))),
        ("loss at 50%", at(0.5, 1, Fault::Kill)),
        ("loss at 90%", at(0.9, 1, Fault::Kill)),
        ("an eighth lost", at(0.5, workers.div_ceil(8), Fault::Kill)),
        ("rolling restart", rolling.collect()),
        (
            "a fault every 20 s",
            every(Duration::from_secs(20), &[pause, Fault::Replace, Fault::Restart]),
        ),
    ];
    note(figures, "calm: seconds", calm.as_secs_f64());
    for (name, faults) in scenes {
        let Ended { took, costs, .. } = Cluster::new(setup).alone_with(Kind::Join, faults);
        note(figures, format!("{name}: over calm"), took.div_duration_f64(calm));
        let repeated = 100.0 * costs.cpu_discarded.div_duration_f64(costs.cpu);
        note(figures, format!("{name}: % repeated"), repeated);
    }
}

fn steady(cluster: &mut Cluster, figures: &mut Figures) {
    let arrivals = usual_load(cluster);
    peak_hour(cluster, figures, arrivals);
}

fn crowd(cluster: &mut Cluster, figures: &mut Figures, reports: usize) {
    let arrivals = usual_load(cluster);
    (cluster.users, cluster.reports) = (600, reports);
    peak_hour(cluster, figures, arrivals);
}

fn usual_load(cluster: &mut Cluster) -> Arrivals {
    let began = cluster.now;
    let answered = cluster.peak_hour(Arrivals::Clients(24), RECOVERABLE).len();
    let capacity = answered as f64 / (cluster.now - began).as_secs_f64();
    Arrivals::PerSecond(0.6 * capacity)
}

fn peak_hour(cluster: &mut Cluster, figures: &mut Figures, arrivals: Arrivals) {
    let mut best = |kind| (0..3).map(|_| cluster.alone(kind).took).min().unwrap_or_default();
    let alone: BTreeMap<_, _> = PEAK_HOUR.iter().map(|&(kind, _)| (kind, best(kind))).collect();
    let began = cluster.now;
    let all = cluster.peak_hour(arrivals, RECOVERABLE);
    note(figures, "queries a second", all.len() as f64 / (cluster.now - began).as_secs_f64());
    for Ended { kind, took, .. } in all {
        if kind == Kind::Report {
            note(figures, "Report: seconds", took.as_secs_f64());
            continue;
        }
        let slowdown = took.div_duration_f64(alone[&kind].max(FLOOR));
        note(figures, format!("slowdown: {kind:?}"), slowdown);
        note(figures, "slowdown", slowdown);
    }
}
