mod fan_out;
mod in_place;
mod late_columns;
mod nearest;
mod own_keys;
mod parking;
mod relays;
mod stories;
mod uncut_scans;
mod wide_stages;

use std::time::Duration;

use pivotwell_planner::query::{Equality, JoinType};
use pivotwell_protocol::{Bytes, JoinOrder, JoinStrategy, PivotKind, Settings};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::faults::{Fault, Strike};
use crate::queries::{Builder, Case};
use crate::world::{HANG, Scenario, World};
use crate::{
    Coverage, KINDS, Random, simulate, simulate_draws, simulate_failovers, simulate_hazards,
    simulate_poison, simulate_stalls, simulate_takeovers, simulate_thrashing,
};

#[test]
fn the_promises_hold_and_the_rare_branches_are_reached() {
    let reached = (0..4000)
        .into_par_iter()
        .map(simulate)
        .try_reduce(Coverage::default, |a, b| Ok(a.merge(b)))
        .unwrap();
    for rare in [
        "broadcast_to_shuffle after rows had streamed",
        "shuffle_to_broadcast after rows had streamed",
        "swap_sides after rows had streamed",
        "reorder_joins after rows had streamed",
        "split_skew after rows had streamed",
        "skew was split by key",
        "resize after rows had streamed",
        "runtime_filter",
        "prune",
        "a broadcast was refused",
        "a report came twice",
        "a result slice was fetched, and then lost its right to commit",
        "an attempt finished although it had been dismissed",
        "an output could not be read",
        "an unrepeatable output was copied",
        "a draining worker was let go",
        "a drain ran out of time",
        "a relay ran",
        "a reader waited for a slow holder",
        "a reader waited for a silent holder",
        "a reader waited for a lost output",
        "an output moved while a reader waited",
        "a read went through a third worker",
        "a read went through the coordinator",
        "runs in which a worker was cut off",
        "a manifest came as an excerpt",
        "a worker had an ancestor on its route",
    ] {
        assert!(reached.0.contains_key(rare), "no seed reached: {rare}");
    }
}

#[test]
fn the_promises_hold_when_queries_are_first_tried_as_one_task() {
    let play = |seeds: std::ops::Range<u64>| {
        let runs = seeds.into_par_iter().map(crate::simulate_lookups);
        runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap()
    };
    // Only one seed in a few thousand loses a page, and any change to the planner moves it.
    let (mut reached, mut further) = (play(0..3000), (3000..30_000).step_by(1000));
    for rare in [
        "a lookup of three tables ran as one task",
        "a lookup turned out large",
        "a lookup's page was computed again",
    ] {
        while !reached.0.contains_key(rare) {
            let first = further.next().unwrap_or_else(|| panic!("no seed reached: {rare}"));
            reached = reached.merge(play(first..first + 1000));
        }
    }
}

#[test]
fn the_promises_hold_when_lookups_ask_for_files() {
    let runs = (0..600).into_par_iter().map(crate::simulate_lookups_in_rounds);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached.get("a lookup asked for files") > Some(&10), "{reached:?}");
}

#[test]
fn the_promises_hold_through_takeovers() {
    let runs = (0..3000).into_par_iter().map(simulate_takeovers);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in [
        "a query was taken over after rows had streamed",
        "a query was adopted without its client",
        "a page went on from its middle",
        "the catalog refused an earlier owner",
        "a worker refused an earlier owner",
    ] {
        assert!(reached.contains_key(rare), "no seed reached: {rare}");
    }
    let retried = reached.get("queries that were taken over and retried").unwrap_or(&0);
    assert!(reached["queries that were taken over and kept all that was saved"] > 5 * retried);
}

#[test]
fn p55_no_client_gets_a_wrong_row_whatever_the_journal_has_lost() {
    let runs = (0..6000).into_par_iter().map(simulate_failovers);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in [
        "queries that could not go on from their journal",
        "queries that outlived a loss of commits",
        "a worker refused an epoch that was given out twice",
    ] {
        assert!(reached.contains_key(rare), "no seed reached: {rare}");
    }
}

#[test]
fn a_page_lost_with_its_worker_and_its_coordinator_is_replaced_or_else_an_error() {
    let doubly_struck = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let strike = |_: &mut Random| Strike {
            fault: Fault::Crash { noticed: true },
            duration: Duration::ZERO,
        };
        let scenario = Scenario::random(&mut random);
        World::new(Scenario { workers: 3, faults: 8, troubles: 8, strike, ..scenario }, random)
            .run()
            .map_err(|broken| format!("seed {seed}: {broken}"))
    };
    let runs = (0..2000).into_par_iter().map(doubly_struck);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached.contains_key("a page was computed again"));
    assert!(
        reached.contains_key("queries that lost a page with both its coordinator and its worker")
    );
}

#[test]
fn n14_queries_end_in_time_while_workers_stall_in_turn() {
    let runs = (0..600).into_par_iter().map(simulate_stalls);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in
        ["a worker read two copies of an output at once", "a read outwaited its own deadline"]
    {
        assert!(reached.contains_key(rare), "no seed reached: {rare}");
    }
}

#[test]
fn the_promises_hold_while_a_worker_thrashes() {
    (0..600).into_par_iter().try_for_each(|seed| simulate_thrashing(seed).map(drop)).unwrap();
}

/// Each of two stalls had a volatile filter's rows drawn again, until a `LIMIT` had too few.
#[test]
fn n14_stalls_alone_end_no_query_that_cannot_be_repeated() {
    simulate_stalls(72_005_014).unwrap();
}

/// The same, where the client got its first rows only after they had been given up.
#[test]
fn n14_rows_that_can_vary_are_not_drawn_again_at_every_stall() {
    simulate_stalls(72_224_789).unwrap();
}

/// Each stall of its holder ended with a damaged output counting as whole again.
#[test]
fn a_damaged_output_is_made_again_although_its_holder_keeps_stalling() {
    simulate_stalls(81_003_594).unwrap();
}

/// Its holder was silent whenever a reader reported the damage.
#[test]
fn a_thrashing_workers_silence_does_not_hide_its_damaged_output() {
    simulate_thrashing(81_101_580).unwrap();
}

#[test]
fn a_fetch_of_late_columns_that_a_review_adds_has_made_one_of_its_changes() {
    crate::simulate_late_columns(81_012_752).unwrap();
}

#[test]
fn run9_poison_is_found_although_each_crash_makes_its_query_start_over() {
    assert!(simulate_poison(72_326_145).unwrap().0.contains_key("poison was found"));
}

/// Its request got the epoch of a stale one, which a failover had taken back.
#[test]
fn a_client_that_was_refused_gets_no_page_of_another_request() {
    let mut reached = (73_008_105..73_009_000).map(|seed| simulate_failovers(seed).unwrap().0);
    assert!(reached.any(|it| it.contains_key("a client was refused the epoch of another request")));
}

#[test]
fn r13_a_silent_worker_keeps_a_page_whose_marks_are_made_again() {
    simulate_takeovers(10_014_210).unwrap();
}

#[test]
fn poison_is_found_and_the_queries_beside_it_finish() {
    let runs = (0..1500).into_par_iter().map(simulate_poison);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in [
        "poison was found",
        "an innocent attempt was named",
        "a worn worker was pinned",
        "a worn worker was told to restart",
    ] {
        assert!(reached.contains_key(rare), "no seed reached: {rare}");
    }
}

#[test]
fn the_promises_hold_when_only_counts_change_the_plan() {
    let unsampled = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::random(&mut random);
        for Case { settings, .. } in &mut scenario.cases {
            (settings.sampling, settings.pivot_chaos) = (false, 0);
        }
        World::new(scenario, random).run().map_err(|broken| format!("seed {seed}: {broken}"))
    };
    let runs = (0..2000).into_par_iter().map(unsampled);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for kind in ["swap_sides", "reorder_joins", "shuffle_to_broadcast"] {
        assert!(reached.contains_key(&format!("{kind} kept committed slices")), "no seed: {kind}");
    }
}

#[test]
fn broken_links_cost_no_work_and_no_worker() {
    let cut = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let strike = |_: &mut Random| Strike {
            fault: Fault::CutLinks { percent: 15 },
            duration: Duration::from_secs(3600),
        };
        let scenario = Scenario::random(&mut random);
        World::new(Scenario { workers: 24, faults: 1, strike, ..scenario }, random).run()
    };
    let runs = (0..300).into_par_iter().map(cut);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached.contains_key("a read went through a third worker"));
    assert_eq!(reached.get("runs in which a worker was cut off"), None);
    assert_eq!(reached.get("queries that retried"), None);
}

#[test]
fn one_crash_never_ends_a_query_that_cannot_be_repeated() {
    let struck_once = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let strike = |_: &mut Random| Strike {
            fault: Fault::Crash { noticed: true },
            duration: Duration::from_millis(100),
        };
        let (scenario, cases) = (Scenario::random(&mut random), Builder::dice_case(&mut random));
        let scenario = Scenario { workers: 3, faults: 1, strike, cases: vec![cases], ..scenario };
        World::new(scenario, random).run().map_err(|broken| format!("seed {seed}: {broken}"))
    };
    let runs = (0..20_000).into_par_iter().map(struck_once);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached.contains_key("broadcast_to_shuffle after rows had streamed"));
    assert!(reached.contains_key("an unrepeatable output was copied"));
}

/// `split_skew` and `swap_sides` took turns here, with no work between them.
#[test]
fn a16_a_split_is_not_undone_for_its_own_effect_on_the_estimates() {
    simulate(6_026_259).unwrap();
}

/// Each ended in 40001 after one strike.
#[test]
fn a9_and_r4_marks_survive_one_strike() {
    for seed in [7_002_941, 7_005_321] {
        simulate(seed).and(simulate_takeovers(seed)).and(simulate_poison(seed)).unwrap();
    }
}

#[test]
fn the_promises_hold_where_two_attempts_can_differ() {
    let runs = (0..12_000).into_par_iter().map(simulate_hazards);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in ["an unrepeatable output was copied", "a relay ran", "prune"] {
        assert!(reached.contains_key(rare), "no seed reached: {rare}");
    }
}

#[test]
fn r3_r8_and_r9_one_crash_ends_no_query_whose_slices_differ_in_size() {
    let runs = (0..20_000).into_par_iter().map(simulate_draws);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached.contains_key("queries that retried"));
}

/// One of two workers was restarting, and the other was struck.
#[test]
fn r7_one_strike_beside_poison_ends_no_query() {
    simulate_poison(8_109_333).unwrap();
}

#[test]
fn a17_no_join_thrashes() {
    passes(&[8_019_398, 8_037_629, 8_059_201, 8_122_922]);
}

#[test]
fn a22_a_second_review_names_the_count_that_led_to_the_first() {
    KINDS.iter().for_each(|kind| drop(kind(9_200_139).unwrap()));
}

#[test]
fn r12_a_worker_that_restarts_stays_for_unrepeatable_rows_that_it_has_just_made() {
    simulate_poison(9_222_905).unwrap();
}

/// One join had over 27 pivots in each. In the last, `pivot_chaos` undid each reorder.
#[test]
fn a26_a_reorder_is_not_undone_for_its_own_effect_on_the_estimates() {
    passes(&[6_045_569, 6_068_879, 6_072_955]);
}

#[test]
fn a27_sides_do_not_change_back_for_a_count_that_has_turned_them_before() {
    passes(&[6_001_564, 6_031_301, 6_041_821, 6_043_874, 6_060_504]);
}

#[test]
fn a28_starting_over_gives_no_changes_for_nothing() {
    passes(&[6_009_377, 6_024_288, 6_032_365]);
}

#[test]
fn a29_two_strikes_end_no_query_whose_limit_is_never_reached() {
    passes(&[6_009_853, 6_015_149, 6_025_857, 6_071_515]);
}

#[test]
fn a10_one_strike_ends_no_query_that_reads_a_limit_twice() {
    let struck_once = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let cases = vec![Builder::case_of_a_shared_limit(&mut random)];
        let scenario = Scenario { workers: 3, faults: 1, cases, ..Scenario::random(&mut random) };
        World::new(scenario, random).run().map_err(|broken| format!("seed {seed}: {broken}"))
    };
    let runs = (0..4000).into_par_iter().map(struck_once);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached.contains_key("an unrepeatable output was copied"));
}

fn passes(seeds: &[u64]) {
    seeds.iter().for_each(|&seed| KINDS.iter().for_each(|kind| drop(kind(seed).unwrap())));
}

#[test]
fn a_seed_replays_exactly() {
    (0..50).for_each(|seed| assert_eq!(simulate(seed), simulate(seed)));
    (0..50).for_each(|seed| assert_eq!(simulate_takeovers(seed), simulate_takeovers(seed)));
}

#[test]
fn a_drain_that_has_time_costs_no_work() {
    let drained = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let strike = |_: &mut Random| Strike { fault: Fault::Drain, duration: Duration::MAX / 2 };
        World::new(Scenario { strike, ..Scenario::random(&mut random) }, random).run()
    };
    let runs = (0..1000).into_par_iter().map(drained);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    assert!(reached.contains_key("a draining worker was let go"));
    assert!(reached.contains_key("an output moved"));
    assert_eq!(reached.get("queries that retried"), None);
}

#[test]
fn queries_that_make_room_on_the_disks_keep_their_answers() {
    let crowded = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let strike = |random: &mut Random| match random.random_bool(0.6) {
            true => Strike { fault: Fault::ShortOfDisk, duration: Duration::from_secs(30) },
            false => Strike::random(random),
        };
        let (troubles, scenario) = (seed as u32 % 2, Scenario::random(&mut random));
        let scenario = Scenario { strike, troubles, longest_task: 400, ..scenario };
        World::new(scenario, random).run().map_err(|broken| format!("seed {seed}: {broken}"))
    };
    let runs = (0..2000).into_par_iter().map(crowded);
    let reached = runs.try_reduce(Coverage::default, |a, b| Ok(a.merge(b))).unwrap().0;
    for rare in ["a disk was full", "a dropped output was computed again"] {
        assert!(reached.contains_key(rare), "no seed reached: {rare}");
    }
}

const WORKERS: usize = 240;

/// Joins two tables of about one slice for each worker. The build side is `excess` rows above the
/// broadcast limit, and the workers take from 1 ms to `spread` ms, so that their counts arrive in
/// any order, while some of them refuse, stall or die.
fn pivots_at_the_threshold(
    seed: u64,
    excess: i64,
    lie: f64,
    kind: JoinType,
    spread: u64,
    faults: u32,
    skewed: bool,
) -> Vec<PivotKind> {
    const WEIGHT: u64 = 100_000;
    let mut random = Random::seed_from_u64(seed);
    let mut builder = Builder::new(WEIGHT, &mut random);
    let table = |rows: i64| (0..rows).map(|row| vec![Some(row), Some(row % 7)]).collect();
    let probe = builder.scan(table(WORKERS as i64 + seed as i64 % 5 - 2), 1.0 / lie, 1);
    let build = builder.scan(table(WORKERS as i64 + excess), lie, 1);
    let keys = vec![Equality { left: probe.columns[0], right: build.columns[0], null_safe: false }];
    let joined = builder.join(kind, probe, build, keys, Vec::new());
    let settings = Settings {
        file_statistics: false,
        broadcast_limit: Some(Bytes(
            WORKERS as u64 * WEIGHT * if kind == JoinType::Semi { 8 } else { 16 },
        )),
        join_order: JoinOrder::Written,
        join_strategy: if seed.is_multiple_of(2) {
            JoinStrategy::Broadcast
        } else {
            JoinStrategy::Shuffle
        },
        divergence_threshold: if seed.is_multiple_of(3) { 1.001 } else { 4.0 },
        ..Settings::default()
    };
    let cases = vec![Case { skewed, ..builder.finish(joined, settings) }];
    let scenario = Scenario {
        poison: None,
        workers: WORKERS,
        slots: 1,
        cases,
        faults,
        troubles: 0,
        failovers: false,
        checkpoints: true,
        strike: Strike::random,
        longest_task: spread,
        stalls: None,
        parkings: 0,
        deadline: HANG,
    };
    World::new(scenario, random).play().unwrap().into_iter().next().unwrap_or_default()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_join_at_the_threshold_does_not_thrash(
        seed in 0u64..1 << 40,
        excess in -2i64..=2,
        lie in prop::sample::select(vec![1e-3, 0.25, 1.0, 4.0, 1e3]),
        kind in prop::sample::select(vec![JoinType::Inner, JoinType::Left, JoinType::Full, JoinType::Semi]),
        spread in prop::sample::select(vec![1, 50, 3000]),
        faults in 0u32..4,
    ) {
        let pivots = pivots_at_the_threshold(seed, excess, lie, kind, spread, faults, true);
        let changes_sides = |kind: &PivotKind| matches!(kind, PivotKind::SwapSides | PivotKind::ReorderJoins);
        prop_assert!(pivots.iter().filter(|kind| changes_sides(kind)).count() <= 1, "{pivots:?}");
        for one_build_side in pivots.split(changes_sides) {
            let strategies = one_build_side.iter().filter(|kind| matches!(kind, PivotKind::BroadcastToShuffle | PivotKind::ShuffleToBroadcast));
            let strategies: Vec<_> = strategies.copied().collect();
            let never_back = [PivotKind::ShuffleToBroadcast, PivotKind::BroadcastToShuffle];
            prop_assert!(strategies.len() <= 1 || strategies == never_back, "{pivots:?}");
        }
    }
}

#[test]
fn one_row_above_the_limit_is_refused_once() {
    for seed in [2, 4, 8, 10] {
        assert_eq!(
            pivots_at_the_threshold(seed, 1, 1.0, JoinType::Inner, 3000, 0, false),
            [PivotKind::BroadcastToShuffle]
        );
    }
}
