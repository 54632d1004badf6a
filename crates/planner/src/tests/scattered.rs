//! What becomes of a join in place when some of its slices cannot be joined there.

use super::*;

const FILES: u64 = 400;
const TABLES: [Declared; 2] =
    [("scans", FILES * ROW_GROUP, 0), ("shipments", FILES * ROW_GROUP, 0)];
const LATE_ROWS: u64 = 100;

fn file_with_keys(rows: u64, least: u64, most: u64) -> ListedFile {
    let zone = Zone([(ZoneKey(0), Span { least: least.into(), most: most.into() })].into());
    ListedFile { zones: [zone].into(), ..file_of(rows) }
}

/// Both tables are in the order of the key, but for a small file in the middle of the scans.
fn story() -> Story {
    let mut query = star(&TABLES);
    let in_order = |file| file_with_keys(ROW_GROUP, file * ROW_GROUP, (file + 1) * ROW_GROUP - 1);
    let mut files = Vec::from_iter((0..FILES).map(in_order));
    query.tables[1].files = TableSnapshot::of_listing(&files);
    files.insert(files.len() / 2 + 1, file_with_keys(LATE_ROWS, 0, FILES * ROW_GROUP));
    query.tables[0].files = TableSnapshot::of_listing(&files);
    query.columns.iter_mut().for_each(|column| column.zone = Some(ZoneKey(0)));
    let (join_strategy, join_order) = (JoinStrategy::InPlace, JoinOrder::Written);
    let settings = Settings { join_strategy, join_order, sampling: false, ..Settings::default() };
    Story::of(query, &TABLES, settings)
}

/// Runs the first stage until it is halted. Returns the rows that it has committed.
fn run_in_place(story: &mut Story, is_scattered: impl Fn(&crate::PlannedSlice) -> bool) -> u64 {
    let (id, mut committed) = (story.stages[0].id, 0);
    let join = story.stages[0].fragment.joins().next().unwrap().id;
    while let Some(&(0, slice)) = story.pending.first() {
        if is_scattered(&story.stages[0].slices[slice]) {
            let commands = story.planner.scattered(id, slice, join);
            story.obey(commands);
        } else {
            committed += story.commit_next().unwrap();
        }
    }
    committed
}

#[test]
fn only_the_rows_of_a_wide_file_leave_their_place_and_only_at_the_end() {
    let mut story = story();
    let late = (FILES / 2 + 1) * ROW_GROUP;
    let has_late_rows =
        |it: &crate::PlannedSlice| it.positions.within(late..late + 1).next().is_some();
    assert_eq!(run_in_place(&mut story, has_late_rows), FILES * ROW_GROUP);
    let pivot = &story.pivots[0];
    assert_eq!((pivot.kind, pivot.slices_remaining), (PivotKind::InPlaceToShuffle, 1));
    let next = &story.planner.stages[1];
    assert_eq!(next.input_rows, LATE_ROWS as f64, "{:?}", story.pivots);
}

#[test]
fn a_join_whose_slices_are_all_scattered_gives_up_after_a_twentieth() {
    let mut story = story();
    assert_eq!(run_in_place(&mut story, |_| true), 0);
    let stage = &story.planner.stages[0];
    assert_eq!(story.pivots[0].kind, PivotKind::InPlaceToShuffle);
    assert!(10 * stage.set_aside.count() < stage.portions.len(), "{:?}", stage.set_aside);
}

#[test]
fn a_scattered_fifth_waits_for_the_others() {
    let mut story = story();
    let slices = story.stages[0].slices.clone();
    let chosen = Vec::from_iter(slices.iter().skip(4).step_by(5).map(|it| it.positions.nth(0)));
    let committed = run_in_place(&mut story, |it| chosen.contains(&it.positions.nth(0)));
    assert!(committed > FILES * ROW_GROUP * 3 / 4, "{committed}");
    assert_eq!(story.pivots[0].slices_remaining, chosen.len() as u64);
}

#[test]
fn only_the_slice_that_meets_a_giant_key_is_told_of_no_files() {
    const HOT_FILES: u64 = 100;
    let tables = [("shipments", FILES * ROW_GROUP, 0), ("scans", FILES * ROW_GROUP, 0)];
    let (mut query, hot) = (star(&tables), FILES / 2 * ROW_GROUP);
    let in_order = |file| file_with_keys(ROW_GROUP, file * ROW_GROUP, (file + 1) * ROW_GROUP - 1);
    let mut files = Vec::from_iter((0..FILES).map(in_order));
    query.tables[0].files = TableSnapshot::of_listing(&files);
    files.extend((0..HOT_FILES).map(|_| file_with_keys(ROW_GROUP, hot, hot)));
    query.tables[1].files = TableSnapshot::of_listing(&files);
    query.columns.iter_mut().for_each(|column| column.zone = Some(ZoneKey(0)));
    let settings =
        Settings { join_order: JoinOrder::Written, sampling: false, ..Settings::default() };
    let capacity = Capacity { workers: 64, slots: 64, ..CLUSTER };
    let story = Story::on(capacity, query, &tables, settings);
    let stage = &story.stages[0];
    assert_eq!(stage.fragment.joins().next().map(|it| it.strategy()), Some(Strategy::InPlace));
    let has_no_files = |slice: &&crate::PlannedSlice| {
        let refused = Default::default();
        let named = stage.build_tables.files_for(stage.scan.as_ref(), &slice.positions, &refused);
        named[0].pieces.is_empty()
    };
    let without = Vec::from_iter(stage.slices.iter().filter(has_no_files));
    assert!(stage.slices.len() > 10 && without.len() == 1, "{without:?}");
    assert!(without[0].positions.within(hot..hot + 1).next().is_some());
}

#[test]
fn a_join_that_would_be_given_up_is_not_begun_in_place() {
    let tables = [("claims", 2000 * ROW_GROUP, 0), ("rates", 10 * ROW_GROUP, 0)];
    let mut query = star(&tables);
    let in_order = |file| file_with_keys(ROW_GROUP, file * ROW_GROUP, (file + 1) * ROW_GROUP - 1);
    let in_no_order = (0..2000).map(|_| file_with_keys(ROW_GROUP, 0, 10 * ROW_GROUP));
    query.tables[0].files = TableSnapshot::of_listing(&Vec::from_iter(in_no_order));
    query.tables[1].files = TableSnapshot::of_listing(&Vec::from_iter((0..10).map(in_order)));
    query.columns.iter_mut().for_each(|column| column.zone = Some(ZoneKey(0)));
    let settings = Settings { sampling: false, ..Settings::default() };
    let story = Story::on(Capacity { workers: 64, slots: 64, ..CLUSTER }, query, &tables, settings);
    assert!(story.stages.iter().all(|it| it.build_tables.is_empty()));
}
