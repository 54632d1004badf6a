//! Runs the real scheduler and planner against make-believe workers, on a clock of its own.
//!
//! The workers really execute their fragments, on small tables of integers, so every released row
//! is checked against a direct evaluation of the query. A seed fixes the queries, the lies in the
//! catalog, the cluster and every fault, and replays exactly.

mod checker;
mod execute;
mod faults;
mod queries;
mod rows;
#[cfg(test)]
mod tests;
pub mod timed;
mod world;

use std::time::Duration;

pub use checker::Coverage;
use rand::{RngExt, SeedableRng};

type Random = rand_chacha::ChaCha8Rng;

/// Plays one seed. Returns what it reached, or the promise that it saw broken.
pub fn simulate(seed: u64) -> Result<Coverage, String> {
    play(seed, 0)
}

/// The same, while coordinators and the catalog fail too.
pub fn simulate_takeovers(seed: u64) -> Result<Coverage, String> {
    play(seed, 1 + seed as u32 % 4).map_err(|broken| format!("with takeovers, {broken}"))
}

/// The same, while the catalog also loses commits unnoticed, and stale requests arrive.
pub fn simulate_failovers(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let (troubles, scenario) = (1 + seed as u32 % 6, world::Scenario::random(&mut random));
    // A mere count of rows is not enough to go on safely after a second failure.
    let scenario =
        world::Scenario { troubles, failovers: true, checkpoints: troubles > 1, ..scenario };
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with failovers, seed {seed}: {broken}"))
}

/// Queries are parked and resumed. In half of the seeds, coordinators fail too.
pub fn simulate_parking(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let (parkings, troubles) = (1 + seed as u32 % 3, seed as u32 % 2 * 2);
    let scenario = world::Scenario { parkings, troubles, ..world::Scenario::random(&mut random) };
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with parking, seed {seed}: {broken}"))
}

/// The same, while the first query crashes what runs it.
pub fn simulate_poison(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let poison = Some(faults::Poison::random(&mut random));
    let mut scenario = world::Scenario { poison, ..world::Scenario::random(&mut random) };
    // Without other faults, more can be demanded for the queries beside it.
    scenario.faults *= seed as u32 % 2;
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with poison, seed {seed}: {broken}"))
}

/// One query whose parts can come out differently each time. Half of the seeds strike only once,
/// which must never end it.
pub fn simulate_hazards(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let cases = vec![queries::Builder::hazardous_case(&mut random)];
    let mut scenario = world::Scenario { cases, ..world::Scenario::random(&mut random) };
    if seed.is_multiple_of(2) {
        (scenario.workers, scenario.faults) = (scenario.workers.max(2), 1);
    }
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with hazards, seed {seed}: {broken}"))
}

/// One query whose slices differ in size each time, and one crash, which must never end it.
pub fn simulate_draws(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let cases = vec![queries::Builder::case_of_draws(&mut random)];
    let strike = |_: &mut Random| faults::Strike {
        fault: faults::Fault::Crash { noticed: true },
        duration: Duration::from_millis(100),
    };
    let (workers, scenario) = (2 + seed as usize % 3, world::Scenario::random(&mut random));
    let scenario = world::Scenario { cases, workers, faults: 1, strike, ..scenario };
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with draws, seed {seed}: {broken}"))
}

/// Workers stall in turn without end, and tasks may be longer than the time between two stalls. Two
/// seeds in three have no other fault, and must end within a few times their calm run's time.
pub fn simulate_stalls(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let mut calm = world::Scenario { faults: 0, ..world::Scenario::random(&mut random) };
    calm.workers = calm.workers.clamp(2, 64);
    calm.longest_task = [400, 3_000, 12_000][random.random_range(0..3)];
    calm.deadline *= 100;
    if random.random_bool(0.5) {
        calm.cases = vec![queries::Builder::hazardous_case(&mut random)];
    }
    let stalls = world::Stalls::random(&mut random, calm.workers as u32);
    let play = || {
        let time = world::World::new(calm.clone(), random.clone()).time()?;
        // No two runs make the same pivots, and each task on the longest path may meet a stall.
        let task = Duration::from_millis(calm.longest_task) / 2;
        let deadline =
            (time + 20 * task).mul_f64(4.0 * (1.0 + stalls.length.div_duration_f64(task)));
        let mut scenario = world::Scenario { stalls: Some(stalls), ..calm };
        match seed % 6 {
            0 => scenario.faults = 3,
            1 => (scenario.faults, scenario.troubles) = (1, 2),
            _ => scenario.deadline = deadline,
        }
        world::World::new(scenario, random).run()
    };
    play().map_err(|broken| format!("with {stalls:?}, seed {seed}: {broken}"))
}

/// One worker stands still for most of the time, and wakes just long enough to be read from.
pub fn simulate_thrashing(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let length = Duration::from_millis([500, 1_000, 3_000][random.random_range(0..3)]);
    let stalls =
        world::Stalls { every: length + Duration::from_millis(150), length, in_turn: false };
    let mut scenario =
        world::Scenario { stalls: Some(stalls), ..world::Scenario::random(&mut random) };
    (scenario.workers, scenario.longest_task) = (scenario.workers.clamp(2, 64), 1_000);
    scenario.faults *= u32::from(seed.is_multiple_of(4));
    if random.random_bool(0.5) {
        scenario.cases = vec![queries::Builder::hazardous_case(&mut random)];
    }
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with {stalls:?}, seed {seed}: {broken}"))
}

/// Queries whose columns may be fetched late. In half of the seeds, coordinators fail too.
pub fn simulate_late_columns(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let troubles = seed as u32 % 2 * 2;
    let mut scenario = world::Scenario { troubles, ..world::Scenario::random(&mut random) };
    scenario.cases.iter_mut().for_each(|case| case.offer_late_columns(&mut random));
    let fetching = scenario.cases.iter().filter(|case| case.fetches_late()).count();
    let played = world::World::new(scenario, random).run();
    let mut reached =
        played.map_err(|broken| format!("with late columns, seed {seed}: {broken}"))?;
    reached.0.insert("queries that fetch columns late".into(), fetching as _);
    Ok(reached)
}

/// Each query is first tried as one task. In half of the seeds, workers and coordinators crash often.
pub fn simulate_lookups(seed: u64) -> Result<Coverage, String> {
    play_lookups(seed, false)
}

/// The same over tables with bounds, so that lookups ask for the files of their keys.
pub fn simulate_lookups_in_rounds(seed: u64) -> Result<Coverage, String> {
    play_lookups(seed, true).map_err(|broken| format!("in rounds, {broken}"))
}

fn play_lookups(seed: u64, has_bounds: bool) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = world::Scenario::random(&mut random);
    if seed.is_multiple_of(2) {
        (scenario.workers, scenario.faults, scenario.troubles) = (3, 8, 8);
        scenario.strike = |_| faults::Strike {
            fault: faults::Fault::Crash { noticed: true },
            duration: Duration::ZERO,
        };
    }
    for case in &mut scenario.cases {
        case.settings.single_task = pivotwell_protocol::SingleTask::On;
        if has_bounds {
            case.sort_tables(&mut random);
            case.bound_tables(&mut random);
        }
    }
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with lookups, seed {seed}: {broken}"))
}

/// One query that groups a nearly ordered table by its key. In half of the seeds, coordinators fail too.
pub fn simulate_own_keys(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let (cases, troubles) =
        (vec![queries::Builder::case_of_ordered_groups(&mut random)], seed as u32 % 2 * 2);
    let scenario = world::Scenario { cases, troubles, ..world::Scenario::random(&mut random) };
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with own keys, seed {seed}: {broken}"))
}

/// Queries over tables with bounds, whose joins may be done in place. In a third of the seeds their
/// parts can come out differently each time, and in another third coordinators fail too.
pub fn simulate_in_place(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = world::Scenario::random(&mut random);
    scenario.cases.iter_mut().for_each(|case| case.sort_tables(&mut random));
    match seed % 3 {
        0 => scenario.cases = vec![queries::Builder::hazardous_case(&mut random)],
        1 => scenario.troubles = 2,
        _ => {}
    }
    for case in &mut scenario.cases {
        case.bound_tables(&mut random);
        if seed.is_multiple_of(2) {
            case.settings.join_strategy = pivotwell_protocol::JoinStrategy::InPlace;
        }
    }
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with joins in place, seed {seed}: {broken}"))
}

/// Every join begins as a shuffle, and every shuffle takes relays. In turn, parts can come out differently
/// each time, coordinators fail too, and disks fill.
pub fn simulate_relays(seed: u64) -> Result<Coverage, String> {
    use pivotwell_protocol::{JoinStrategy, ShuffleRoute};
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = world::Scenario::random(&mut random);
    scenario.workers = scenario.workers.max(2 + seed as usize % 7);
    match seed % 4 {
        0 => scenario.cases = vec![queries::Builder::hazardous_case(&mut random)],
        1 => scenario.troubles = 2,
        2 => {
            (scenario.troubles, scenario.longest_task) = (seed as u32 / 4 % 2, 400);
            scenario.strike = |random| match random.random_bool(0.6) {
                true => faults::Strike {
                    fault: faults::Fault::ShortOfDisk,
                    duration: Duration::from_secs(30),
                },
                false => faults::Strike::random(random),
            };
        }
        _ => {}
    }
    for case in &mut scenario.cases {
        case.settings.join_strategy = JoinStrategy::Shuffle;
        case.settings.shuffle_route =
            [ShuffleRoute::Fetch, ShuffleRoute::Grid][random.random_range(0..2)];
    }
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with relays, seed {seed}: {broken}"))
}

/// All the ways to play a seed.
pub const KINDS: [fn(u64) -> Result<Coverage, String>; 15] = [
    simulate,
    simulate_takeovers,
    simulate_failovers,
    simulate_poison,
    simulate_hazards,
    simulate_draws,
    simulate_stalls,
    simulate_thrashing,
    simulate_late_columns,
    simulate_lookups,
    simulate_own_keys,
    simulate_in_place,
    simulate_lookups_in_rounds,
    simulate_relays,
    simulate_parking,
];

fn play(seed: u64, troubles: u32) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let scenario = world::Scenario { troubles, ..world::Scenario::random(&mut random) };
    world::World::new(scenario, random).run().map_err(|broken| format!("seed {seed}: {broken}"))
}

/// As [`simulate`], with aggregates over joins that fan out.
pub fn simulate_fan_out(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = world::Scenario::random(&mut random);
    match seed % 5 {
        0 => {}
        1 => scenario.cases = vec![queries::Builder::hazardous_case(&mut random)],
        _ => scenario.cases = vec![queries::Builder::fan_out_case(&mut random)],
    }
    for case in &mut scenario.cases {
        case.add_weights();
        if seed.is_multiple_of(4) {
            case.bound_tables(&mut random);
        }
    }
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with joins that fan out, seed {seed}: {broken}"))
}

/// As [`simulate`], with a join of which each row needs only its nearest match.
pub fn simulate_nearest(seed: u64) -> Result<Coverage, String> {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = world::Scenario::random(&mut random);
    scenario.cases = vec![queries::Builder::nearest_case(&mut random)];
    let played = world::World::new(scenario, random).run();
    played.map_err(|broken| format!("with nearest matches, seed {seed}: {broken}"))
}
