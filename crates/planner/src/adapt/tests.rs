//! Each rule, asked alone about one join of a query that has been played to some point.

use pivotwell_protocol::{
    Counts, JoinCounts, JoinOrder, JoinStrategy, PivotKind, Rows, Settings, Strategy,
};
use proptest::prelude::*;

use super::*;
use crate::Planner;
use crate::plan::{Origin, Scan, ScanId, Source};
use crate::tests::{Declared, Story};

const STAR: [Declared; 3] =
    [("scans", 50_000_000, 50_000_000), ("depots", 1000, 1000), ("vans", 200_000, 200_000)];

/// No count asks for a new plan, so the written one runs until a test asks a rule.
fn as_written(join_strategy: JoinStrategy) -> Settings {
    Settings {
        join_order: JoinOrder::Written,
        join_strategy,
        sampling: false,
        divergence_threshold: 1e12,
        ..Settings::default()
    }
}

/// Asks `rule` about the top join, under review.
fn ask(planner: &Planner, rule: Rule) -> Option<Pivot> {
    let (place, trigger) = (&planner.places()[0], Trigger::default());
    let (join, needed, review) = (place.join, &place.needed, Some(&trigger));
    rule(
        &planner.situation(),
        &Site {
            summary: None,
            order_worth: 0.0,
            join,
            needed,
            filters: &[],
            review,
            heads_graph: true,
            decides: false,
            starts: false,
        },
    )
}

/// Plays until `slices` have committed of a stage that scans the first table.
fn scanning(mut story: Story, slices: usize) -> Story {
    story.run_until(|story| {
        let mut stages = story.planner.running().map(|(_, stage)| stage);
        stages.any(|stage| {
            stage.scan.is_some_and(|scan| scan.0 == 0) && stage.slices_committed() >= slices
        })
    });
    story
}

/// A running slice reports that each join has made so many rows of each.
fn report(story: &mut Story, read: u64, fanouts: &[f64]) {
    let Some(&(stage, slice)) = story.pending.first() else { return };
    let (stage, mut rows) = (&story.stages[stage], read);
    let joins = stage.fragment.joins().zip(fanouts).map(|(join, fanout)| {
        let probed = Rows(rows);
        rows = (rows as f64 * fanout) as u64;
        JoinCounts { join: join.id, probed, yielded: Rows(rows), ..JoinCounts::default() }
    });
    let joins = joins.collect();
    let counts = Counts { scanned: Rows(read), source: Rows(read), joins, ..Counts::default() };
    let commands = story.planner.progress(stage.id, slice, &counts);
    story.obey(commands);
}

/// Has the planner believe that the join on the first key makes `fanout` times the rows.
fn believe(planner: &mut Planner, fanout: f64) {
    let places = planner.places();
    let key = places.last().unwrap().join.keys[0];
    planner
        .estimates
        .corrections
        .insert((key.probe.min(key.build), key.probe.max(key.build)), fanout);
}

#[test]
fn no_rule_touches_a_plan_whose_estimates_hold() {
    let story = scanning(Story::new(&STAR, Settings::default()), 3);
    assert!(RULES.iter().all(|&rule| ask(&story.planner, rule).is_none()));
}

#[test]
fn a_running_stage_is_reordered_for_its_uncommitted_slices_only() {
    let mut story = scanning(Story::new(&STAR, as_written(JoinStrategy::Auto)), 5);
    believe(&mut story.planner, 300.0);
    let pivot = ask(&story.planner, reorder::reorder).unwrap();
    let (_, stage) = story.planner.running().next().unwrap();
    let share = 1.0 - stage.share_done();
    assert_eq!(pivot.kind, PivotKind::ReorderJoins);
    assert!(pivot.replacement.stages().is_empty() && pivot.gives_up.is_empty());
    assert_eq!(shares_of_scans(&pivot.replacement), [share]);
}

fn shares_of_scans(plan: &Plan) -> Vec<f64> {
    let mut shares = Vec::new();
    plan.visit(&mut |node| {
        if let Plan::Source(crate::plan::Source {
            origin: crate::plan::Origin::Table(scan), ..
        }) = node
        {
            shares.extend((scan.id.0 == 0).then_some(scan.share));
        }
    });
    shares
}

/// `scans` joined to `depots` is being written, to be shuffled against a large table.
fn writing_a_join(slices: usize) -> Story {
    let tables = [STAR[0], STAR[1], ("invoices", 40_000_000, 40_000_000)];
    let mut story = scanning(Story::new(&tables, as_written(JoinStrategy::Auto)), slices);
    believe(&mut story.planner, 300.0);
    story
}

#[test]
fn an_exchange_between_joins_is_given_up_while_it_holds_little() {
    let story = writing_a_join(1);
    let (_, stage) = story.planner.running().next().unwrap();
    let pivot = ask(&story.planner, reorder::reorder).unwrap();
    assert_eq!(pivot.gives_up, [stage.fragment.sink.exchange]);
    assert_eq!(shares_of_scans(&pivot.replacement), [1.0]);
}

#[test]
fn an_exchange_between_joins_is_kept_and_split_at_once_it_holds_much() {
    let story = writing_a_join(50);
    let pivot = ask(&story.planner, reorder::reorder).unwrap();
    assert!(pivot.gives_up.is_empty());
    assert!(matches!(&pivot.replacement, Plan::Union(branches) if branches.len() == 2));
    assert!(matches!(shares_of_scans(&pivot.replacement)[..], [share] if share < 0.5));
}

#[test]
fn a_scan_that_a_split_has_copied_is_not_filtered_in_one_branch_alone() {
    let is_filtered = |is_split: bool| {
        let tables = [STAR[0], ("depots", 1_000_000, 1000)];
        let mut story = Story::new(&tables, as_written(JoinStrategy::Auto));
        let other_branch = story.planner.plans[0].clone();
        let mut branches = [other_branch.clone(), other_branch];
        if is_split {
            reorder::note_copies(&mut branches);
        }
        story.planner.plans[0] = branches[0].clone();
        story.run_until(|_| false);
        story.pivots.iter().any(|it| it.kind == PivotKind::RuntimeFilter)
    };
    assert_eq!([false, true].map(is_filtered), [true, false]);
}

#[test]
fn a_union_within_one_branch_of_a_split_is_no_way_to_a_copied_scan() {
    let tables = [STAR[0], ("depots", 1_000_000, 1000)];
    let mut story = Story::new(&tables, as_written(JoinStrategy::Auto));
    let mut branch = story.planner.plans[0].clone();
    branch.rewrite(&mut |node| {
        if let Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. }) = node {
            let another = Plan::source(Origin::Table(Scan { id: ScanId(1), ..scan.clone() }));
            *node = Plan::Union(vec![node.clone(), another]);
        }
    });
    let mut branches = [branch.clone(), branch];
    reorder::note_copies(&mut branches);
    story.planner.plans[0] = branches[0].clone();
    story.run_until(|_| false);
    assert!(story.pivots.iter().all(|it| it.kind != PivotKind::RuntimeFilter));
}

#[test]
fn a_shuffle_becomes_a_broadcast_if_enough_of_its_probe_side_is_left() {
    let tables = [("scans", 3_000_000, 3_000_000), ("vans", 2_000_000, 2_000_000)];
    let mut story = scanning(Story::new(&tables, as_written(JoinStrategy::Shuffle)), 1);
    assert!(ask(&story.planner, strategy::cheaper).is_none());
    story.planner.estimates.exchanges.last_mut().unwrap().expected.rows = Rows(3_000_000_000);
    let pivot = ask(&story.planner, strategy::cheaper).unwrap();
    assert_eq!((pivot.kind, pivot.payers.len()), (PivotKind::ShuffleToBroadcast, 1));
    assert!(!pivot.replacement.any(&|node| matches!(node, Plan::Filling(_))));
}

#[test]
fn a_broadcast_that_the_workers_hold_stays_one_however_little_is_left() {
    let mut story = scanning(Story::new(&[STAR[0], STAR[2]], as_written(JoinStrategy::Auto)), 1);
    story.planner.estimates.scans[0].selectivity = 1e-6;
    assert_eq!(story.planner.places()[0].join.strategy, Strategy::Broadcast);
    assert!(ask(&story.planner, strategy::cheaper).is_none());
}

#[test]
fn a_side_that_was_refused_is_not_broadcast_again() {
    let story = scanning(Story::new(&[STAR[0], STAR[2]], as_written(JoinStrategy::Auto)), 1);
    let (situation, place) = (story.planner.situation(), &story.planner.places()[0]);
    assert!(strategy::may_broadcast(&situation, place.join));
    let Plan::Join(refused) = refuse(&situation, place.join, String::new()).replacement else {
        panic!()
    };
    assert!(!strategy::may_broadcast(&situation, &refused));
}

#[test]
fn a_join_that_has_spent_its_allowance_moves_again_once_more_work_is_done() {
    let mut story = scanning(Story::new(&STAR, as_written(JoinStrategy::Auto)), 5);
    believe(&mut story.planner, 300.0);
    let account = story.planner.places()[0].join.account;
    while story.planner.allowance.affords(account) {
        story.planner.allowance.spend(account);
    }
    assert!(ask(&story.planner, reorder::reorder).is_none());
    assert!(ask(&scanning(story, 8).planner, reorder::reorder).is_some());
}

#[test]
fn a_slice_that_explodes_has_the_order_changed_before_it_commits() {
    let settings = Settings { divergence_threshold: 4.0, ..as_written(JoinStrategy::Auto) };
    let mut story = scanning(Story::new(&STAR, settings), 20);
    report(&mut story, 20_000, &[300.0, 0.01]);
    assert_eq!(story.kinds(), [PivotKind::ReorderJoins]);
    assert_eq!(story.pivots.last().unwrap().slices_kept, 20);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, failure_persistence: None, ..ProptestConfig::default() })]

    /// Whichever join comes first is said to explode, so that every order looks the worst.
    #[test]
    fn counts_that_always_condemn_the_present_plan_cannot_make_it_thrash(
        steps in prop::collection::vec((0usize..4, 1u64..200_000, 1.0..1000.0), 1..150),
    ) {
        let mut story = Story::new(&STAR, Settings { sampling: false, ..Settings::default() });
        let mut rows = 0.0;
        for (commits, read, fanout) in steps {
            for _ in 0..commits {
                rows += story.commit_next().unwrap_or(0) as f64 * 4.0;
            }
            report(&mut story, read, &[fanout, 1.0 / fanout]);
            rows += read as f64 * (3.0 + 2.0 * fanout);
            let paid = 4.0 + 2.0 * (1.0 + rows * 16.0 / cost::RESTART).log2();
            for join in story.pivots.iter().map(|pivot| pivot.join) {
                let kinds = story.pivots.iter().filter(|it| it.join == join).map(|it| it.kind);
                let moves = kinds.filter(|it| matches!(it, PivotKind::ReorderJoins | PivotKind::SwapSides | PivotKind::Resize));
                prop_assert!(moves.count() as f64 <= paid, "{:?}", story.kinds());
            }
        }
        story.finish();
    }
}
