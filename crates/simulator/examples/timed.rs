//! `timed alone|rush WORKERS ROWS_A_WORKER SEEDS` times the scheduler on simulated machines: each kind
//! of query alone, or the peak hour's mix from 200 clients that never pause.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use pivotwell_simulator::timed::{Cluster, Kind, PEAK_HOUR, Setup};
use rayon::prelude::*;

const CLIENTS: usize = 200;
const RUSH: Duration = Duration::from_secs(30);
/// A slowdown is over the query's time alone, or over this if that is more.
const FLOOR_SECONDS: f64 = 0.1;

type Figures = BTreeMap<String, Vec<f64>>;

fn main() -> ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let numbers: Result<Vec<u64>, _> = words.iter().skip(1).map(|word| word.parse()).collect();
    let (play, &[workers, rows_a_worker, seeds]): (fn(&mut Cluster, &mut Figures), _) = (
        match words.first().map(String::as_str) {
            Some("rush") => rush,
            _ => alone,
        },
        numbers.as_deref().unwrap_or_default(),
    ) else {
        eprintln!("usage: timed alone|rush WORKERS ROWS_A_WORKER SEEDS");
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

fn rush(cluster: &mut Cluster, figures: &mut Figures) {
    let mut best = |kind| (0..3).map(|_| cluster.alone(kind).took).min().unwrap_or_default();
    let alone: BTreeMap<_, _> = PEAK_HOUR.iter().map(|&(kind, _)| (kind, best(kind))).collect();
    let began = cluster.now;
    let all = cluster.rush(&PEAK_HOUR, CLIENTS, RUSH);
    note(figures, "queries a second", all.len() as f64 / (cluster.now - began).as_secs_f64());
    for ended in all {
        let (kind, seconds) = (ended.kind, ended.took.as_secs_f64());
        note(figures, format!("{kind:?}: seconds"), seconds);
        note(figures, "slowdown", seconds / alone[&kind].as_secs_f64().max(FLOOR_SECONDS));
    }
}
