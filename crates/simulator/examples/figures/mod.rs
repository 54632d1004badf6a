//! Plays a scene on a timed cluster for each seed, and prints the spread of what was noted.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_simulator::timed::Cluster;
use rayon::prelude::*;

/// A slowdown is over the query's time alone, or over this if that is more.
#[allow(dead_code, reason = "not every example has slowdowns")]
pub const FLOOR: Duration = Duration::from_millis(100);

pub type Figures = BTreeMap<String, Vec<f64>>;

pub fn note(figures: &mut Figures, name: impl ToString, figure: f64) {
    figures.entry(name.to_string()).or_default().push(figure);
}

pub fn print(
    seeds: u64,
    cluster_for: impl Fn(u64) -> Cluster + Sync,
    play: impl Fn(&mut Cluster, &mut Figures) + Sync,
) {
    let played = (0..seeds).into_par_iter().map(|seed| {
        let mut cluster = cluster_for(seed);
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
}
