//! `long PLAY WORKERS SLOTS ROWS_A_SLOT ROW_COST NUMBER SEEDS` times long joins on simulated machines. Each
//! row costs `ROW_COST` times what the planner expects.
//!
//! In the play `kills` a worker is replaced every `NUMBER` seconds of a shuffle, in `in_place` of a join in
//! place, and in `pauses` one is paused for a quarter of that time. In `crowd`, `NUMBER` users send the
//! shuffle at once. In `beside` it is sent once that many have begun one of eight times its size.

mod figures;

use std::process::ExitCode;
use std::time::Duration;

use figures::{FLOOR, Figures, note};
use pivotwell_simulator::timed::{Cluster, Ended, Fault, Hardware, Kind, Setup};

/// A query that has met so many faults is left in peace.
const MOST_FAULTS: u32 = 500;

fn main() -> ExitCode {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let numbers: Result<Vec<u32>, _> = words.iter().skip(1).map(|word| word.parse()).collect();
    let play: Option<fn(&mut Cluster, &mut Figures, u32)> = match words.first().map(String::as_str)
    {
        Some("kills") => {
            Some(|it, figures, gap| faults(it, figures, Kind::Join, gap, Fault::Replace))
        }
        Some("in_place") => {
            Some(|it, figures, gap| faults(it, figures, Kind::InPlace, gap, Fault::Replace))
        }
        Some("pauses") => Some(|it, figures, gap| {
            faults(it, figures, Kind::Join, gap, Fault::Pause(Duration::from_secs(gap.into()) / 4))
        }),
        Some("crowd") => Some(crowd),
        Some("beside") => Some(beside),
        _ => None,
    };
    let (Some(play), Ok(&[workers, slots, rows_a_slot, row_cost, number, seeds])) =
        (play, numbers.as_deref())
    else {
        eprintln!(
            "usage: long kills|in_place|pauses|crowd|beside WORKERS SLOTS ROWS_A_SLOT ROW_COST NUMBER SEEDS"
        );
        return ExitCode::FAILURE;
    };
    let step = Duration::from_millis(if row_cost < 100 { 1 } else { 25 });
    let hardware = Hardware { slots, step, work_cost: row_cost.into(), ..Hardware::OWN };
    let rows_a_worker = u64::from(rows_a_slot) * u64::from(slots);
    let cluster_for = |seed| Cluster::of(Setup { workers, rows_a_worker, seed }, hardware);
    figures::print(seeds.into(), cluster_for, |cluster, figures| play(cluster, figures, number));
    ExitCode::SUCCESS
}

fn faults(cluster: &mut Cluster, figures: &mut Figures, kind: Kind, gap: u32, fault: Fault) {
    let (setup, hardware) = (cluster.setup, cluster.hardware);
    let calm = std::thread::spawn(move || Cluster::of(setup, hardware).alone(kind).took);
    // A machine that takes another's place comes last, so the first is always the oldest.
    let victim = |n| if matches!(fault, Fault::Replace) { 0 } else { n as usize };
    let faults =
        (1..MOST_FAULTS).map(|n| (Duration::from_secs((gap * n).into()), victim(n), fault));
    let Ended { took, costs, .. } = cluster.alone_with(kind, faults);
    let calm = calm.join().expect("the calm run ends");
    note(figures, "calm: seconds", calm.as_secs_f64());
    note(figures, "over calm", took.div_duration_f64(calm));
    note(figures, "% of work repeated", 100.0 * costs.cpu_discarded.div_duration_f64(costs.cpu));
    let Some(profile) = cluster.profile() else { return };
    for it in profile.breakdown.discards {
        note(figures, format!("{}: seconds", it.reason), it.cpu_seconds);
    }
    for it in profile.timeline.stages {
        note(figures, format!("{} {:.20}: ends", it.id, it.title), it.ended);
        note(figures, format!("{} {:.20}: tasks", it.id, it.title), it.attempts as f64);
    }
}

fn crowd(cluster: &mut Cluster, figures: &mut Figures, count: u32) {
    let in_turn = cluster.alone(Kind::Join).took * count;
    let all = cluster.all_at_once(Kind::Join, count as usize);
    for (name, ended) in [("first", 0), ("median", all.len() / 2), ("last", all.len() - 1)] {
        note(
            figures,
            format!("{name}, over all in turn"),
            all[ended].took.div_duration_f64(in_turn),
        );
    }
}

fn beside(cluster: &mut Cluster, figures: &mut Figures, count: u32) {
    let alone = cluster.alone(Kind::Join).took.max(FLOOR);
    let took = cluster.beside_reports(Kind::Join, count as usize, alone).took;
    note(figures, "alone: seconds", alone.as_secs_f64());
    note(figures, "slowdown", took.div_duration_f64(alone));
}
