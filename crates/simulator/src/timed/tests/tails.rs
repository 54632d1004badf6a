//! Joins in place on machines for which sending a row costs three times as much as scanning it.

use super::*;

const SETUP: Setup = Setup { workers: 64, rows_a_worker: 110_000_000, seed: 0 };
const STEADY: Hardware = Hardware { has_laggards: false, ..Hardware::RENTED };

#[test]
fn uneven_machines_end_together_with_their_own_files() {
    for slots in [1, 4] {
        let setup = Setup { rows_a_worker: SETUP.rows_a_worker * u64::from(slots), ..SETUP };
        let tail = Cluster::of(setup, Hardware { slots, ..STEADY }).tail_of(Kind::InPlace);
        assert!(tail.over_ideal < 1.2 && tail.share() < 0.1 && tail.remote < 0.02, "{tail:?}");
    }
}

#[test]
fn a_slow_holder_keeps_working_and_gets_no_readers() {
    let mut cluster = Cluster::of(SETUP, STEADY);
    cluster.strike(20, Fault::Slow(10.0));
    let tail = cluster.tail_of(Kind::InPlace);
    let Meter { sent, useful_work, .. } = cluster.meters()[20];
    assert!(sent.0 < 100_000 && useful_work > 0.0, "{sent} sent, {useful_work} done");
    assert!(tail.over_ideal < 1.3, "{tail:?}");
}

#[test]
fn the_files_of_a_lost_worker_are_shared_out_round_the_ring() {
    let mut cluster = Cluster::of(SETUP, STEADY);
    cluster.strike(20, Fault::Kill);
    let tail = cluster.tail_of(Kind::InPlace);
    assert!(tail.over_ideal < 1.25 && tail.remote < 0.02, "{tail:?}");
}

#[test]
fn costly_rows_of_a_few_holders_are_spread_over_strangers() {
    let hardware = Hardware { work_cost: 30.0, ..STEADY };
    let tail = Cluster::of(Setup { workers: 32, ..SETUP }, hardware).tail_of(Kind::Month);
    // A third of the workers hold the month.
    assert!(tail.over_ideal < 1.5 && tail.remote > 0.3, "{tail:?}");
}

/// Each worker has little more than a slice of each lap, so a window of the cutter spans several laps.
#[test]
fn a_second_holder_has_all_files_of_the_slices_that_it_takes_over() {
    let hardware = Hardware { work_cost: 4.0, ..Hardware::RENTED };
    let setup = Setup { workers: 240, rows_a_worker: 21_000_000, seed: 0 };
    let tail = Cluster::of(setup, hardware).tail_of(Kind::InPlace);
    assert!(tail.remote < 0.01, "{tail:?}");

    let mut cluster = Cluster::of(setup, hardware);
    let before = cluster.meters();
    cluster.all_at_once(Kind::InPlace, 12);
    let remote = Interval::since(before, &cluster).remote();
    assert!(remote < 0.02, "{remote} among many queries");
}

#[test]
fn a_short_query_does_not_wait_until_a_paused_holder_is_found_silent() {
    let setup = Setup { workers: 600, rows_a_worker: 36_000_000, seed: 0 };
    let calm = Cluster::of(setup, STEADY).alone(Kind::Wide).took;
    let pause = (calm / 2, 17, Fault::Pause(Duration::from_secs(10)));
    let paused = Cluster::of(setup, STEADY).alone_with(Kind::Wide, [pause]).took;
    assert!(paused < calm + Duration::from_secs(1), "{paused:?} against {calm:?}");
}

#[test]
fn a_gather_does_not_run_on_a_worker_that_has_proved_slow() {
    let mut cluster =
        Cluster::of(Setup { workers: 100, rows_a_worker: 36_000_000, seed: 0 }, STEADY);
    (0..100).step_by(3).for_each(|id| cluster.strike(id, Fault::Slow(5.0)));
    let [.., tail] = [(); 3].map(|()| cluster.tail_of(Kind::InPlace));
    assert!(tail.took - tail.last < Duration::from_millis(80), "{tail:?}");
}
