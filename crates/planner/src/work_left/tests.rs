use pivotwell_protocol::{Counts, JoinCounts, JoinStrategy, Rows, Settings};

use super::*;
use crate::tests::Story;

const TABLES: [(&str, u64, u64); 2] = [("scans", 40_000_000, 40_000_000), ("depots", 1000, 1000)];

fn whole(left: &WorkLeft) -> Duration {
    left.running.iter().map(|it| it.price).sum::<Duration>() + left.later
}

fn forced(join_strategy: JoinStrategy) -> Settings {
    Settings { join_strategy, adaptive: false, ..Settings::default() }
}

#[test]
fn a_stage_takes_its_price_along_when_it_is_launched() {
    let mut story = Story::new(&TABLES, forced(JoinStrategy::Broadcast));
    let before = story.planner.work_left();
    story.run_until(|it| it.planner.running().any(|stage| stage.1.joins().count() > 0));
    let after = story.planner.work_left();
    assert!(after.later.is_zero() && !before.later.is_zero(), "{before:?} {after:?}");
    assert!((whole(&after).div_duration_f64(before.later) - 1.0).abs() < 0.01);
}

#[test]
fn a_shuffle_that_is_still_to_come_takes_time_and_scratch() {
    let [broadcast, shuffle] = [JoinStrategy::Broadcast, JoinStrategy::Shuffle]
        .map(|strategy| Story::new(&TABLES, forced(strategy)).planner.work_left());
    assert!(whole(&shuffle) > whole(&broadcast));
    assert!(broadcast.scratch < Bytes::mib(1) && shuffle.scratch > Bytes::mib(300));
}

#[test]
fn nothing_is_credible_while_the_samples_are_out() {
    let lies = [("scans", 50, 40_000_000), TABLES[1]];
    let mut story = Story::new(&lies, Settings { file_statistics: false, ..Settings::default() });
    assert!(!story.planner.work_left().is_credible);
    story.run_until(|it| !it.planner.is_opening());
    assert!(story.planner.work_left().is_credible);
}

#[test]
fn a_join_that_multiplies_is_named_before_any_slice_has_committed() {
    let mut story = Story::new(&TABLES, forced(JoinStrategy::Broadcast));
    story.run_until(|it| it.planner.running().any(|stage| stage.1.joins().count() > 0));
    let (before, (id, _)) = (story.planner.work_left(), story.planner.running().next().unwrap());
    let (read, yielded) = (Rows(10_000), Rows(10_000_000));
    let joins = vec![JoinCounts { probed: read, yielded, ..JoinCounts::default() }];
    let counts = Counts { scanned: read, source: read, joins, ..Counts::default() };
    story.planner.stages[id.index()].forecast.report(0, &counts);

    let after = story.planner.work_left();
    assert!(whole(&after) > 50 * whole(&before));
    let cause = story.planner.describe_cause(&after.cause.unwrap(), |_| Some("depot = 7".into()));
    let ending = "multiplies 40.0 million rows into 40.0 billion, with the hot key depot = 7";
    assert!(cause.ends_with(ending), "{cause}");
}
