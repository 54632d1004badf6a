//! `timed PLAY WORKERS ROWS_A_WORKER SEEDS` times the scheduler on simulated machines. The plays are
//! `alone`, for each kind of query, `alarms`, for what recovery does to joins that meet no fault, and
//! the peak hour's mix as a `rush` of 200 clients that never
//! pause, or `steady` at 60% of what 24 such clients get through.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use pivotwell_simulator::timed::{Arrivals, Cluster, Ended, Kind, PEAK_HOUR, Setup};
use rayon::prelude::*;

const RUSH: Arrivals = Arrivals::Clients(200);
const RECOVERABLE: Duration = Duration::from_secs(60);
/// A slowdown is over the query's time alone, or over this if that is more.
const FLOOR: Duration = Duration::from_millis(100);

type Figures = BTreeMap<String, Vec<f64>>;

fn main() -> ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let numbers: Result<Vec<u64>, _> = words.iter().skip(1).map(|word| word.parse()).collect();
    let play: Option<fn(&mut Cluster, &mut Figures)> = match words.first().map(String::as_str) {
        Some("alone") => Some(alone),
        Some("alarms") => Some(alarms),
        Some("rush") => Some(|cluster, figures| peak_hour(cluster, figures, RUSH)),
        Some("steady") => Some(steady),
        _ => None,
    };
    let (Some(play), Ok(&[workers, rows_a_worker, seeds])) = (play, numbers.as_deref()) else {
        eprintln!("usage: timed alone|alarms|rush|steady WORKERS ROWS_A_WORKER SEEDS");
        return ExitCode::FAILURE;
    };
    let played = (0..seeds).into_par_iter().map(|seed| {
        let mut cluster = Cluster::new(Setup { workers: workers as u32, rows_a_worker, seed });
        let mut figures = Figures::new();
        play(&mut cluster, &mut figures);
        let each = cluster.scheduling.as_secs_f64() * 1e6 / cluster.tasks as f64;
        note(&mut figures, "scheduler: real microseconds a task", each);
        note(&mut figures, "tasks", cluster.tasks as f64);
        figures
    });
    let mut all = Figures::new();
    for (name, figures) in played.collect::<Vec<_>>().into_iter().flatten() {
        all.entry(name).or_default().extend(figures);
    }
    println!("{:40}{:>10}{:>10}{:>10}{:>10}", "", "p50", "p90", "p99", "most");
    for (name, mut figures) in all {
        figures.sort_by(f64::total_cmp);
        let at = |percent: usize| figures[(figures.len() * percent).div_ceil(100) - 1];
        println!("{name:40}{:10.2}{:10.2}{:10.2}{:10.2}", at(50), at(90), at(99), at(100));
    }
    ExitCode::SUCCESS
}

fn note(figures: &mut Figures, name: impl ToString, figure: f64) {
    figures.entry(name.to_string()).or_default().push(figure);
}

fn alone(cluster: &mut Cluster, figures: &mut Figures) {
    for kind in [Kind::Star, Kind::Sieve, Kind::Sieve, Kind::Sieve, Kind::Join, Kind::Lookup] {
        let ended = cluster.alone(kind);
        note(figures, format!("{kind:?}: seconds"), ended.took.as_secs_f64());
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

fn steady(cluster: &mut Cluster, figures: &mut Figures) {
    let began = cluster.now;
    let answered = cluster.peak_hour(Arrivals::Clients(24), RECOVERABLE).len();
    let capacity = answered as f64 / (cluster.now - began).as_secs_f64();
    peak_hour(cluster, figures, Arrivals::PerSecond(0.6 * capacity));
}

fn peak_hour(cluster: &mut Cluster, figures: &mut Figures, arrivals: Arrivals) {
    let mut best = |kind| (0..3).map(|_| cluster.alone(kind).took).min().unwrap_or_default();
    let alone: BTreeMap<_, _> = PEAK_HOUR.iter().map(|&(kind, _)| (kind, best(kind))).collect();
    let began = cluster.now;
    let all = cluster.peak_hour(arrivals, RECOVERABLE);
    note(figures, "queries a second", all.len() as f64 / (cluster.now - began).as_secs_f64());
    for Ended { kind, took, .. } in all {
        let slowdown = took.div_duration_f64(alone[&kind].max(FLOOR));
        note(figures, format!("slowdown: {kind:?}"), slowdown);
        note(figures, "slowdown", slowdown);
    }
}
