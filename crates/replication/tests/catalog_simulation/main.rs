//! Runs the catalog's rules through random histories of faults, with the functions that the
//! coordinator and the workers use. `PIVOTWELL_SEEDS=100000` makes it long, and `PIVOTWELL_FIRST_SEED`
//! gives it other seeds.
//!
//! It checks that no answer lacks a confirmed change or mixes two histories, that no recovery
//! takes one away and none loses its file, and that in the end a backup of any age recovers every confirmed change.

mod administrator;
mod coordinator;
mod faults;
mod files;
mod world;

use std::collections::BTreeSet;

use world::{Rules, Violation, World};

const ALL_RULES: Rules = Rules {
    has_quorum: true,
    has_commit_ids: true,
    proves_again: true,
    looks_after_the_quorum: true,
    changes_in_two_steps: true,
    commits_before_deleting: true,
    gives_up_by_id: true,
    keeps_two_replicas: true,
    renews_proofs: true,
    doubts_the_absent: true,
    takes_new_ids: true,
    remembers_refusals: true,
};
/// Enough to find each rule's absence.
const SEEDS: u64 = 10_000;

#[test]
fn no_confirmed_change_is_lost_and_no_answer_is_old() {
    let seeds = std::env::var("PIVOTWELL_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let first = std::env::var("PIVOTWELL_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    let mut totals = world::Counts::new();
    for seed in first..first + seeds {
        let mut world = World::new(seed, ALL_RULES);
        if let Err(violation) = world.run() {
            panic!("seed {seed}: {violation:?}, after\n{}", world.events.join("\n"));
        }
        if world.counts.contains_key(world::WRITTEN_OFF) {
            println!("seed {seed} {}", world::WRITTEN_OFF);
        }
        world
            .counts
            .into_iter()
            .for_each(|(event, count)| *totals.entry(event).or_default() += count);
    }
    println!("{seeds} seeds: {totals:#?}");
    assert!(totals.get(world::WRITTEN_OFF).is_none_or(|it| *it <= seeds.div_ceil(20_000)));
    // Rules that refused everything would pass too.
    assert!(totals["ended with a proof"] * 10 > seeds * 7);
    for (event, least) in [("confirmed", 5), ("answered", 5), ("set changed", 1), ("recovered", 1)]
    {
        assert!(totals[event] >= least * seeds, "{event}: {}", totals[event]);
    }
}

fn violations_with(rules: Rules) -> BTreeSet<Violation> {
    let found = Vec::from_iter((0..SEEDS).filter_map(|seed| World::new(seed, rules).run().err()));
    println!("{} of {SEEDS} seeds fail", found.len());
    found.into_iter().collect()
}

#[test]
fn a_quorum_of_the_disks_that_happen_to_serve_loses_a_change() {
    let found = violations_with(Rules { has_quorum: false, ..ALL_RULES });
    assert!(found.contains(&Violation::LostChange), "{found:?}");
}

#[test]
fn a_proof_at_the_start_alone_gives_an_old_answer_after_a_failover() {
    let found = violations_with(Rules { proves_again: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OldAnswer), "{found:?}");
}

#[test]
fn counters_in_place_of_commit_ids_mix_two_catalogs_after_a_restore() {
    let found = violations_with(Rules { has_commit_ids: false, ..ALL_RULES });
    assert!(found.contains(&Violation::MixedAnswer), "{found:?}");
}

#[test]
fn a_confirmation_without_a_last_look_at_the_database_gives_an_old_answer() {
    let found = violations_with(Rules { looks_after_the_quorum: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OldAnswer), "{found:?}");
}

#[test]
fn a_set_that_changes_in_one_step_gives_an_old_answer() {
    let found = violations_with(Rules { changes_in_two_steps: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OldAnswer), "{found:?}");
}

#[test]
fn a_deletion_on_the_word_of_one_database_loses_a_file() {
    let found = violations_with(Rules { commits_before_deleting: false, ..ALL_RULES });
    assert!(found.contains(&Violation::LostFile), "{found:?}");
}

/// Only a clone gets that far. With this rule, [it takes none](a_trial_with_the_id_of_the_cluster_gives_an_old_answer).
#[test]
fn an_acceptance_that_covers_all_lower_revisions_takes_a_change_away() {
    let found = violations_with(Rules { gives_up_by_id: false, takes_new_ids: false, ..ALL_RULES });
    assert!(found.contains(&Violation::TakenChange), "{found:?}");
}

#[test]
fn a_set_that_drains_to_one_member_confirms_on_one_disk() {
    let found = violations_with(Rules { keeps_two_replicas: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OneDisk), "{found:?}");
}

#[test]
fn a_proof_that_is_not_renewed_gives_an_old_answer() {
    let found = violations_with(Rules { renews_proofs: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OldAnswer), "{found:?}");
}

#[test]
fn workers_that_were_given_up_and_vouch_give_an_old_answer() {
    let found = violations_with(Rules { doubts_the_absent: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OldAnswer), "{found:?}");
}

#[test]
fn a_trial_with_the_id_of_the_cluster_gives_an_old_answer() {
    let found = violations_with(Rules { takes_new_ids: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OldAnswer), "{found:?}");
    assert!(!found.contains(&Violation::TakenChange), "{found:?}");
}

#[test]
fn a_catalog_that_forgets_a_refused_replica_gives_an_old_answer() {
    let found = violations_with(Rules { remembers_refusals: false, ..ALL_RULES });
    assert!(found.contains(&Violation::OldAnswer), "{found:?}");
}
