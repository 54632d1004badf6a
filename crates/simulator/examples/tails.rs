//! `tails PLAY WORKERS SLOTS ROWS_A_SLOT SEEDS` measures the ends of joins in place on simulated
//! machines whose network runs on their own cores. With 110000000 rows, a slot has the work of one of
//! the 999 real machines in `journal/work-stays-with-its-holders.md`.
//!
//! The play `alone` runs such joins one at a time. `steady` does so with no machine slower than half of
//! the fastest, and `cheap` where sending costs little.
//! `peak` is the peak hour at 60% of the cluster's capacity, and `killed`, `paused` and `slowed` are that
//! with one worker struck after a third of the time.
//!
//! With `uneven-` before its name, rows cost twice their estimate, attempts vary, and the peak has wide short queries.
//! With 36000000 rows on 240 machines, that has the slices and tails of `journal/packs-and-holders-on-separate-machines.md`.

mod figures;

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::Duration;

use figures::{FLOOR, Figures, note};
use pivotwell_simulator::timed::{
    Arrivals, Cluster, Ended, Fault, Hardware, Interval, Kind, PEAK_HOUR_IN_STRIPES,
    PEAK_HOUR_WITH_WIDE_QUERIES, Setup,
};

const PEAK: Duration = Duration::from_secs(45);
const LOAD: f64 = 0.6;

fn main() -> ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let numbers: Result<Vec<u64>, _> = words.iter().skip(1).map(|word| word.parse()).collect();
    let play = words.first().map_or("", String::as_str);
    let (name, is_uneven) = play.strip_prefix("uneven-").map_or((play, false), |name| (name, true));
    let play: Option<fn(&mut Cluster, &mut Figures)> = match name {
        "alone" | "steady" | "cheap" => Some(alone),
        "peak" => Some(|cluster, figures| peak(cluster, figures, None)),
        "killed" => Some(|cluster, figures| peak(cluster, figures, Some(Fault::Kill))),
        "paused" => Some(|cluster, figures| peak(cluster, figures, Some(Fault::Pause(PEAK / 9)))),
        "slowed" => Some(|cluster, figures| peak(cluster, figures, Some(Fault::Slow(10.0)))),
        _ => None,
    };
    let (Some(play), Ok(&[workers, slots, rows_a_slot, seeds])) = (play, numbers.as_deref()) else {
        eprintln!(
            "usage: tails [uneven-]alone|steady|cheap|peak|killed|paused|slowed WORKERS SLOTS ROWS_A_SLOT SEEDS"
        );
        return ExitCode::FAILURE;
    };
    let mut hardware =
        Hardware { slots: slots as u32, has_laggards: name != "steady", ..Hardware::RENTED };
    if name == "cheap" {
        hardware = Hardware { sending_over_scanning: 0.2, call: 0.1e6, ..hardware };
    }
    if is_uneven {
        hardware = Hardware { work_cost: 2.0, unevenness: 0.3, ..hardware };
    }
    let (workers, rows_a_worker) = (workers as u32, rows_a_slot * slots);
    figures::print(
        seeds,
        |seed| {
            let mut cluster = Cluster::of(Setup { workers, rows_a_worker, seed }, hardware);
            cluster.mix =
                if is_uneven { &PEAK_HOUR_WITH_WIDE_QUERIES } else { &PEAK_HOUR_IN_STRIPES };
            cluster
        },
        play,
    );
    ExitCode::SUCCESS
}

/// The first query meets machines of which nothing is known.
fn alone(cluster: &mut Cluster, figures: &mut Figures) {
    let later = [("later", Kind::InPlace); 3].into_iter().chain([("month", Kind::Month); 4]);
    for (name, kind) in [("first", Kind::InPlace)].into_iter().chain(later) {
        let tail = cluster.tail_of(kind);
        let mut note = |what: &str, figure| note(figures, format!("{name}: {what}"), figure);
        note("seconds", tail.took.as_secs_f64());
        note("% remote", 100.0 * tail.remote);
        if kind == Kind::InPlace {
            note("over ideal", tail.over_ideal);
            note("half of the workers, %", 100.0 * tail.half.div_duration_f64(tail.last));
            note("from 90% to the last, %", 100.0 * tail.share());
        }
    }
}

/// Capacity is what the machines could do if none of their time were idle or spent on sending.
fn peak(cluster: &mut Cluster, figures: &mut Figures, fault: Option<Fault>) {
    let (mut alone, mut work) = (BTreeMap::new(), BTreeMap::new());
    let (mut seconds, mut weights) = (0.0, 0.0);
    for (kind, weight) in cluster.mix.iter().copied().rev() {
        let mut tails = [(); 3].map(|()| cluster.tail_of(kind));
        tails.sort_by_key(|it| it.took);
        alone.insert(kind, tails[1].took);
        work.insert(kind, tails[1].took.div_f64(tails[1].over_ideal));
        seconds += f64::from(weight) * work[&kind].as_secs_f64();
        weights += f64::from(weight);
    }
    cluster.users = 600;
    // It holds some of the latest month but one.
    let victim = cluster.setup.workers as usize / 2;
    cluster.ambush = fault.map(|fault| (cluster.now + PEAK / 3, victim, fault));
    let before = cluster.meters();
    let all = cluster.peak_hour(Arrivals::PerSecond(LOAD * weights / seconds), PEAK);
    let interval = Interval::since(before, cluster);
    let (most, mean) = interval.most_and_mean_sent();
    note(figures, "MB sent: the busiest", most / 1e6);
    note(figures, "MB sent: the busiest over the mean", most / mean);
    note(figures, "% remote", 100.0 * interval.remote());
    note(figures, "% of capacity used well", 100.0 * interval.efficiency());
    for (kind, took) in on_a_perfect_cluster(&all, &work) {
        note(
            figures,
            "slowdown of a perfect cluster",
            took.div_duration_f64(alone[&kind].max(FLOOR)),
        );
    }
    for Ended { kind, took, .. } in all {
        let slowdown = took.div_duration_f64(alone[&kind].max(FLOOR));
        note(figures, format!("seconds: {kind:?}"), took.as_secs_f64());
        note(figures, format!("slowdown: {kind:?}"), slowdown);
        note(figures, "slowdown", slowdown);
    }
}

/// How long the same arrivals would take if all machines were one core that has no faults, and that always
/// runs the query with the least `work` left. What exceeds a query's time alone here is only queueing.
fn on_a_perfect_cluster(all: &[Ended], work: &BTreeMap<Kind, Duration>) -> Vec<(Kind, Duration)> {
    let mut arrivals = Vec::from_iter(all.iter().map(|it| (it.submitted, it.kind)));
    arrivals.sort();
    let (mut now, mut waiting, mut ended) = (Duration::ZERO, BTreeSet::new(), Vec::new());
    for (next, kind) in
        arrivals.into_iter().map(|it| (it.0, Some(it.1))).chain([(Duration::MAX, None)])
    {
        while now < next
            && let Some((left, since, kind)) = waiting.pop_first()
        {
            let served = Duration::min(left, next - now);
            now += served;
            match served == left {
                true => ended.push((kind, now - since)),
                false => _ = waiting.insert((left - served, since, kind)),
            }
        }
        now = next;
        waiting.extend(kind.map(|kind| (work[&kind], now, kind)));
    }
    ended
}
