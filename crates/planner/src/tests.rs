//! Each test states what the catalog says and what is true, and names the pivot that must follow.

mod at_size;
mod file_sizes;
mod fuel;
mod giant_steps;
mod hot_buckets;
mod profiles;
mod samples;
mod scattered;
mod wide;
mod widths;

use std::sync::Arc;

use pivotwell_protocol::{
    Adaptation, Aggregate, Bytes, ColumnId, Counts, ExprId, Finished, JoinCounts, JoinOrder,
    JoinStrategy, Layout, Output, PivotKind, Rows, Settings, Size, Sketch, Source, Span, Strategy,
    TableId, WorkerId, Zone, ZoneKey,
};

use crate::query::{
    Column, Equality, Expr, JoinType, ListedFile, Query, Relation, Table, TableSnapshot,
};
use crate::{Capacity, Command, Planner, Stage, Versions};

const CLUSTER: Capacity =
    Capacity { workers: 4, slots: 12, worker_memory: Bytes::mib(4096), queries: 0 };
const ROW_GROUP: u64 = 100_000;
const ROW_BYTES: u64 = 16;

/// A table's name, its rows in the catalog, and its true rows.
pub type Declared = (&'static str, u64, u64);

fn file_of(rows: u64) -> ListedFile {
    let groups = (0..rows).step_by(ROW_GROUP as usize).map(|start| (rows - start).min(ROW_GROUP));
    let row_groups = groups.map(|rows| (Rows(rows), Bytes(rows * ROW_BYTES))).collect();
    ListedFile { file: Arc::default(), row_groups, zones: Arc::default() }
}

/// Joins the first table to each of the others, in the order given, on their unique keys.
fn star(tables: &[Declared]) -> Query {
    let (mut columns, mut listed) = (Vec::new(), Vec::new());
    let mut column = |distinct: u64| {
        columns.push(Column { width: 8.0, distinct: Some(distinct as f64), ..Column::default() });
        ColumnId(columns.len() as u32 - 1)
    };
    let mut scan = |(name, catalog, truth): Declared, fields: &[ColumnId]| {
        let files = TableSnapshot::of_listing(&[file_of(truth)]);
        listed.push(Table {
            name: name.into(),
            catalog_rows: Rows(catalog),
            files,
            sorted_by: None,
        });
        let (table, fields) =
            (TableId(listed.len() as u32 - 1), fields.iter().copied().enumerate().collect());
        Relation::Scan { table, fields, filters: Vec::new(), selectivity: 1.0 }
    };
    let references: Vec<_> =
        tables[1..].iter().map(|table| column(table.1.min(tables[0].1))).collect();
    let mut root = scan(tables[0], &references);
    for (&table, &left) in tables[1..].iter().zip(&references) {
        let right = column(table.1);
        let keys = vec![Equality { left, right, null_safe: false }];
        let (left, right) = (Box::new(root), Box::new(scan(table, &[right])));
        root = Relation::Join { kind: JoinType::Inner, left, right, keys, residual: Vec::new() };
    }
    Query {
        audits: Vec::new(),
        filing: None,
        root,
        output: references,
        columns,
        exprs: Vec::new(),
        tables: listed,
        shared: Vec::new(),
    }
}

impl Planner {
    /// The commands of a call, and those of all that continue it.
    fn and_the_rest(&mut self, tell: impl FnOnce(&mut Self) -> Vec<Command>) -> Vec<Command> {
        let mut commands = tell(self);
        while self.is_paused() {
            commands.extend(self.go_on());
        }
        commands
    }
}

/// Plays the scheduler for a planner, with workers whose every probe row matches once.
pub struct Story {
    pub planner: Planner,
    names: Vec<&'static str>,
    pub stages: Vec<Stage>,
    /// The stages and slices that may still commit, oldest first.
    pub pending: Vec<(usize, usize)>,
    pub pivots: Vec<Adaptation>,
    versions: Versions,
    /// If set, the workers sketch their keys, and find them here.
    keys_lie_in: Option<Span>,
}

impl Story {
    pub fn new(tables: &[Declared], settings: Settings) -> Self {
        Self::of(star(tables), tables, settings)
    }

    fn of(query: Query, tables: &[Declared], settings: Settings) -> Self {
        Self::on(CLUSTER, query, tables, settings)
    }

    fn on(capacity: Capacity, query: Query, tables: &[Declared], settings: Settings) -> Self {
        let planner = Planner::new(query, settings, capacity);
        let names = tables.iter().map(|table| table.0).collect();
        let (stages, pending, pivots, versions) = Default::default();
        let mut story =
            Self { planner, names, stages, pending, pivots, versions, keys_lie_in: None };
        story.obey(Vec::new());
        let commands = story.planner.start();
        story.obey(commands);
        story
    }

    pub fn obey(&mut self, commands: Vec<Command>) {
        self.versions.observe(&self.planner, &commands);
        for command in commands {
            match command {
                Command::Record(pivot) => self.pivots.push(pivot),
                Command::Launch(Stage { is_relay: true, .. }) => {}
                Command::Launch(stage) => {
                    assert_eq!(
                        stage.version.index(),
                        self.pivots.len() + 1,
                        "launched under an unrecorded version"
                    );
                    self.pending
                        .extend((0..stage.slices.len()).map(|slice| (self.stages.len(), slice)));
                    self.stages.push(stage);
                }
                Command::Extend { stage, slices, .. } => {
                    let all = &mut self.stages[stage.index()].slices;
                    let added = all.len()..all.len() + slices.len();
                    self.pending.extend(added.map(|slice| (stage.index(), slice)));
                    all.extend(slices);
                }
                Command::Stop(stage) => self.pending.retain(|pending| pending.0 != stage.index()),
                Command::SetAside { stage, slice } => {
                    self.pending.retain(|&pending| pending != (stage.index(), slice))
                }
                Command::Fail(error) => panic!("{error}"),
                Command::Discard(_) | Command::Release(_) | Command::Bypass | Command::Finish => {}
                Command::Divide { .. } => unreachable!("no story asks for a division"),
            }
        }
        if self.planner.is_paused() {
            let commands = self.planner.go_on();
            self.obey(commands);
        }
    }

    /// Commits slices, oldest first, until `done` holds or none is left.
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) {
        while !done(self) && self.commit_next().is_some() {}
    }

    /// Returns the rows of the slice, if one was left.
    pub fn commit_next(&mut self) -> Option<u64> {
        let (stage, slice) = (!self.pending.is_empty()).then(|| self.pending.remove(0))?;
        let (id, fragment) = (self.stages[stage].id, self.stages[stage].fragment.clone());
        let rows = Rows(self.planner.stages[stage].portions[slice].rows as u64);
        let joins = fragment.joins().map(|join| JoinCounts {
            join: join.id,
            probed: rows,
            yielded: rows,
            ..JoinCounts::default()
        });
        let counts =
            Counts { source: rows, joins: joins.collect(), written: rows, ..Counts::default() };
        let size = Size { rows, bytes: Bytes(rows.0 * ROW_BYTES) };
        let sketches = fragment.sink.sketch.iter().filter_map(|&column| {
            let (nulls, distinct, heavy) = Default::default();
            Some(Sketch { column, nulls, distinct, span: self.keys_lie_in?, heavy })
        });
        let (exchange, sketches) = (fragment.sink.exchange, sketches.collect());
        let outputs = vec![Output { exchange, size, sketches, ..Output::default() }];
        let commands = self.planner.commit(
            id,
            slice,
            WorkerId(0),
            &Finished { counts, outputs, inline_result: None },
        );
        self.obey(commands);
        Some(rows.0)
    }

    pub fn finish(mut self) -> Self {
        self.run_until(|_| false);
        self
    }

    pub fn kinds(&self) -> Vec<PivotKind> {
        self.pivots
            .iter()
            .map(|pivot| pivot.kind)
            .filter(|&kind| kind != PivotKind::RuntimeFilter)
            .collect()
    }

    /// The tables that some stage began to write to an exchange.
    fn written(&self) -> Vec<&'static str> {
        let hashed = self
            .stages
            .iter()
            .filter(|stage| matches!(stage.fragment.sink.layout, Layout::Hashed(_)));
        let scans = hashed.filter_map(|stage| match &stage.fragment.source {
            Source::Scan(scan) => Some(self.names[scan.table.index()]),
            Source::Exchange { .. } | Source::Lookup(_) => None,
        });
        scans.collect()
    }

    fn probing(&self) -> Option<&Stage> {
        self.stages.iter().rfind(|stage| stage.fragment.sink.layout == Layout::Result)
    }
}

fn blind() -> Settings {
    Settings { file_statistics: false, ..Settings::default() }
}

#[test]
fn true_statistics_need_no_pivot() {
    let story =
        Story::new(&[("scans", 50_000_000, 50_000_000), ("depots", 1000, 1000)], blind()).finish();
    assert_eq!((story.kinds(), story.written()), (vec![], vec!["depots"]));
}

#[test]
fn a_billion_rows_expected_and_fifty_found_shuffle_nothing() {
    let tables = [("scans", 2_000_000_000, 20_000_000), ("depots", 1_000_000_000, 50)];
    let story = Story::new(&tables, blind()).finish();
    assert_eq!(
        (story.kinds(), story.written()),
        (vec![PivotKind::ShuffleToBroadcast], vec!["depots"])
    );
    assert_eq!(story.pivots[0].observed.rows, Rows(50));
}

#[test]
fn inverted_sizes_are_swapped_before_the_large_side_is_written() {
    for settings in [Settings::default(), blind()] {
        let story =
            Story::new(&[("scans", 1000, 50_000_000), ("depots", 50_000_000, 1000)], settings)
                .finish();
        assert_eq!((story.kinds(), story.written()), (vec![PivotKind::SwapSides], vec!["depots"]));
    }
}

#[test]
fn a30_a_review_that_runs_out_of_effort_is_made_when_the_query_has_saved_enough() {
    let mut tables = vec![("scans", 1000, 2_000_000_000), ("depots", 2_000_000, 2_000_000)];
    tables.extend([("vans", 1_000_000, 1_000_000); 6]);
    for queries in [0, 100_000] {
        let settings = Settings { sampling: false, ..Settings::default() };
        let mut story =
            Story::on(Capacity { queries, ..CLUSTER }, star(&tables), &tables, settings);
        let moves = |kind: &_| matches!(kind, PivotKind::SwapSides | PivotKind::ReorderJoins);
        story.run_until(|story| story.kinds().iter().any(moves));
        let scans = story.planner.stages.iter().filter(|it| it.scan.is_some_and(|it| it.0 == 0));
        let read: f64 = scans.map(|stage| stage.committed_input_rows).sum();
        assert!(read < 5e8, "beside {queries} queries, {read} rows took the wrong plan");
    }
}

#[test]
fn a29_only_a_limit_that_could_be_reached_is_unrepeatable() {
    let repeats = |skip, fetch, nominal_rows| {
        let tables = [("scans", 1, 1_000_000)];
        let mut query = star(&tables);
        let mut listed = file_of(tables[0].2);
        Arc::make_mut(&mut listed.file).nominal_rows = nominal_rows;
        query.tables[0].files = TableSnapshot::of_listing(&[listed]);
        query.root = Relation::Limit { input: Box::new(query.root), skip, fetch: Some(fetch) };
        Story::of(query, &tables, blind()).finish().stages.iter().all(|stage| stage.repeatable)
    };
    assert!(repeats(0, 1_000_001, None));
    assert!(!repeats(0, 999_999, None) && !repeats(1, 2_000_000, None));
    assert!(!repeats(0, 2_000_000, Some(Rows(1_000_000))));
}

/// Whether a limit of two columns is repeatable, if it is sorted by so many `keys` of them.
fn limit_repeats(keys: usize, is_total: bool, has_unlike_ties: bool) -> bool {
    let tables = [("scans", 50_000_000, 50_000_000), ("hubs", 100, 100), ("vans", 100, 100)];
    let mut query = star(&tables);
    query.output = vec![ColumnId(0), ColumnId(1)];
    query.columns[0].has_unlike_ties = has_unlike_ties;
    let key =
        |&column| pivotwell_protocol::SortKey { column, descending: false, nulls_first: false };
    let keys = query.output[..keys].iter().map(key).collect();
    let sorted = Relation::Sort { input: Box::new(query.root), keys, is_total };
    query.root = Relation::Limit { input: Box::new(sorted), skip: 2, fetch: Some(9) };
    Story::of(query, &tables, blind()).finish().stages.iter().all(|stage| stage.repeatable)
}

#[test]
fn run5_a_limit_in_a_total_order_is_repeatable() {
    let repeats = |keys, is_total| limit_repeats(keys, is_total, false);
    assert!(repeats(1, true) && repeats(2, false) && !repeats(1, false));
}

#[test]
fn run17_a_limit_may_choose_between_the_zeros_of_a_float() {
    assert!(limit_repeats(1, true, true) && !limit_repeats(2, false, true));
}

#[test]
fn few_keys_that_have_all_the_rows_are_found_out_before_any_is_written() {
    let tables =
        [("scans", 50_000_000, 50_000_000), ("hubs", 100, 100), ("vans", 2_000_000, 2_000_000)];
    let mut query = star(&tables);
    query.columns[0].distinct = Some(1e6);
    let story = Story::of(query, &tables, Settings::default()).finish();
    assert_eq!(story.written(), ["hubs", "vans"]);
    assert!(story.pivots.iter().any(|pivot| pivot.reason.contains("through its runtime filters")));
}

#[test]
fn a_reference_that_looked_unique_in_a_smaller_table_changes_nothing() {
    let last_stage = |scans, vans| {
        let tables = [("scans", scans, 50_000_000), ("vans", vans, 1_000_000)];
        let story = Story::new(&tables, blind()).finish();
        let fragment = &story.probing().unwrap().fragment;
        (story.written(), fragment.runtime_filters().len())
    };
    assert_eq!(last_stage(500, 10), last_stage(50_000_000, 1_000_000));
}

#[test]
fn groups_that_look_few_wait_for_the_keys_that_spare_most_of_their_rows() {
    let tables = [("scans", 50_000_000, 50_000_000), ("vans", 100_000, 100_000)];
    let mut query = star(&tables);
    query.columns[0].distinct = Some(5e6);
    query.exprs.push(Expr { selectivity: 0.1, ..Expr::default() });
    let Relation::Join { left, .. } = &mut query.root else { panic!() };
    let aggregate = Aggregate { keys: vec![ColumnId(0)], sets: None, calls: Vec::new() };
    let input = Box::new(Relation::Aggregate { input: left.clone(), aggregate });
    **left = Relation::Filter { input, predicate: ExprId(0) };
    let story = Story::of(query, &tables, Settings::default()).finish();
    assert_eq!(story.written(), ["vans", "scans"]);
    assert_eq!(story.pivots[0].kind, PivotKind::RuntimeFilter);
}

#[test]
fn small_errors_that_multiply_ask_for_a_new_plan() {
    let tables = [("scans", 1_000_000, 3_000_000), ("vans", 900_000, 2_700_000)];
    let mut query = star(&tables);
    query.columns.iter_mut().for_each(|column| column.distinct = Some(1000.0));
    let mut planner = Planner::new(query, Settings::default(), CLUSTER);
    planner.observe_listing();
    assert!(planner.surprise.is_none());
    assert!(planner.drift().is_some());
}

#[test]
fn a_test_for_null_above_an_outer_join_expects_rows_without_a_match() {
    let tables = [("scans", 1_000_000, 1_000_000), ("vans", 1000, 1000)];
    let mut query = star(&tables);
    query.exprs.push(Expr { columns: vec![ColumnId(1)], selectivity: 1e-9, ..Expr::default() });
    let Relation::Join { kind, .. } = &mut query.root else { panic!() };
    *kind = JoinType::Left;
    query.root = Relation::Filter { input: Box::new(query.root), predicate: ExprId(0) };
    let planner = Planner::new(query, Settings::default(), CLUSTER);
    assert!(planner.estimates.rows(&planner.plans[0]) > 100_000.0);
}

#[test]
fn a_partial_count_proves_a_broadcast_too_large() {
    let mut story =
        Story::new(&[("scans", 900_000, 900_000_000), ("invoices", 100, 100_000_000)], blind());
    story.run_until(|story| !story.kinds().is_empty());
    assert_eq!(story.kinds(), [PivotKind::BroadcastToShuffle]);
    assert!(story.pivots[0].observed.rows < Rows(100_000_000));
    let story = story.finish();
    assert!(
        story
            .stages
            .iter()
            .all(|stage| stage.fragment.joins().all(|join| join.strategy() == Strategy::Shuffle))
    );
    assert_eq!(story.written(), ["invoices", "scans"]);
}

#[test]
fn a_refusal_in_mid_probe_moves_only_the_uncommitted_rows() {
    let mut story = Story::new(
        &[("scans", 50_000_000, 50_000_000), ("depots", 1000, 1000)],
        Settings::default(),
    );
    story.run_until(|story| {
        story.probing().is_some_and(|stage| story.pending.len() + 7 == stage.slices.len())
    });
    let probe = story.planner.stages.last().unwrap().clone();
    let commands = story.planner.refused(probe.joins().next().unwrap().id, Bytes(1), Bytes(0));
    story.obey(commands);
    assert_eq!(
        (story.kinds(), story.pivots[0].slices_kept),
        (vec![PivotKind::BroadcastToShuffle], 7)
    );
    assert_eq!(
        story.planner.stages.last().unwrap().input_rows,
        50_000_000.0 - probe.committed_input_rows
    );
}

#[test]
fn a_slice_that_fans_out_is_cut_finer_although_it_never_commits() {
    let settings = Settings {
        join_order: JoinOrder::Written,
        divergence_threshold: 1e9,
        ..Settings::default()
    };
    let mut story = Story::new(&[("scans", 50_000, 50_000), ("depots", 1000, 1000)], settings);
    story.run_until(|story| story.probing().is_some());
    let probe = story.probing().unwrap().clone();
    let join = JoinCounts {
        join: probe.fragment.joins().next().unwrap().id,
        probed: Rows(100),
        yielded: Rows(9_000_000),
        ..JoinCounts::default()
    };
    let commands = story.planner.progress(
        probe.id,
        0,
        &Counts { source: Rows(8192), joins: vec![join], ..Counts::default() },
    );
    story.obey(commands);
    assert_eq!(story.kinds(), [PivotKind::Resize]);
    assert!(story.probing().unwrap().slices.len() >= 40 * probe.slices.len());
}

#[test]
fn the_reference_run_refuses_an_oversized_broadcast_without_a_version() {
    let settings =
        Settings { adaptive: false, join_strategy: JoinStrategy::Broadcast, ..Settings::default() };
    let story =
        Story::new(&[("scans", 900_000, 90_000_000), ("invoices", 100, 40_000_000)], settings)
            .finish();
    assert!(story.pivots.is_empty());
    assert_eq!(
        story.probing().unwrap().fragment.joins().next().unwrap().strategy(),
        Strategy::Shuffle
    );
}

#[test]
fn a_join_of_sixty_tables_is_planned_around_its_largest() {
    let mut tables = vec![("scans", 50_000_000, 50_000_000)];
    tables.extend((1..60).map(|number| ("depots", 10 * number, 10 * number)));
    let story = Story::new(&tables, Settings::default()).finish();
    assert!(!story.written().contains(&"scans"));
}

#[test]
fn keys_that_are_too_many_to_send_still_rule_out_row_groups() {
    let tables = [("scans", 100_000_000, 100_000_000), ("vans", 40_000_000, 40_000_000)];
    let (mut query, key) = (star(&tables), ZoneKey(1));
    let zone =
        |group: u128| Zone(vec![(key, Span { least: group << 30, most: (group << 30) + 9 })]);
    let listed = ListedFile { zones: (0..1000).map(zone).collect(), ..file_of(tables[0].2) };
    query.tables[0].files = TableSnapshot::of_listing(&[listed]);
    query.columns[0].zone = Some(key);
    let mut story = Story::of(query, &tables, Settings::default());
    story.keys_lie_in = Some(Span { least: 0, most: (500 << 30) - 1 });
    let story = story.finish();
    let scan = story.planner.stages.iter().rfind(|stage| stage.scan.is_some()).unwrap();
    assert!(scan.fragment.runtime_filters().is_empty());
    assert_eq!(
        scan.portions.iter().map(|portion| portion.read.len()).sum::<u64>(),
        500 * ROW_GROUP
    );
}

/// Of one key, among a thousand row groups.
fn lookup() -> Story {
    let tables = [("scans", 100_000_000, 100_000_000), ("depots", 1000, 1000)];
    let (mut query, key) = (star(&tables), ZoneKey(1));
    let zone = |group: u128| Zone(vec![(key, Span { least: 10 * group, most: 10 * group + 9 })]);
    let listed = ListedFile { zones: (0..1000).map(zone).collect(), ..file_of(tables[0].2) };
    query.tables[0].files = TableSnapshot::of_listing(&[listed]);
    query.columns[0].zone = Some(key);
    let confines = Some((ColumnId(0), Span { least: 4711, most: 4711 }));
    query.exprs.push(Expr { confines, ..Expr::default() });
    let Relation::Join { left, .. } = &mut query.root else { panic!() };
    let Relation::Scan { filters, selectivity, .. } = &mut **left else { panic!() };
    (*filters, *selectivity) = (vec![ExprId(0)], 1e-8);
    Story::of(query, &tables, Settings { adaptive: false, ..Settings::default() })
}

#[test]
fn n17_a_lookup_is_cut_without_a_step_for_each_row_group() {
    let story = lookup();
    let portions = story.planner.stages[0].portions.iter();
    let dealt: usize = portions.map(|it| it.skipped.ranges().count()).sum();
    assert!(dealt < 100, "it has dealt out {dealt} ranges of rows");
}

#[test]
fn a_lookup_in_an_ordered_table_is_one_slice() {
    let story = lookup();
    assert_eq!((story.stages[0].slices.len(), story.stages[0].uncut()), (1, 0));
    let (scan, only) = (story.stages[0].scan.as_ref().unwrap(), &story.stages[0].slices[0]);
    let files: Vec<_> = scan.files(only.positions.ranges()).collect();
    let [read] = &files[..] else { panic!("it reads other row groups") };
    assert_eq!(read.rows, 471 * ROW_GROUP..472 * ROW_GROUP);
    assert_eq!(story.planner.stages[0].input_rows, 1e8);
}

#[test]
fn sec9_an_endless_recursion_fails_before_its_stages_fill_the_coordinator() {
    let tables = [("seed", 1, 1), ("other", 1, 1)];
    let mut query = star(&tables);
    let [own, read, number] = [0, 2, 3].map(ColumnId);
    query.columns.resize(4, query.columns[0].clone());
    let step = Relation::Project {
        input: Box::new(Relation::LastRound { columns: vec![(read, own)] }),
        columns: vec![(own, pivotwell_protocol::Value::Column(read))],
    };
    let (seed, step) = (Box::new(query.root), Box::new(step));
    query.root = Relation::Recursive { seed, step, columns: vec![own], distinct: None, number };
    let mut story = Story::of(query, &tables, Settings::default());
    story.run_until(|it| it.stages.len() > 10);
    let (stages, finished) = (crate::remainder::MOST_STAGES, story.planner.stages[0].clone());
    story.planner.stages.resize(stages, finished);
    story.stages.resize(stages, story.stages[0].clone());
    // A story panics with the error of a query that fails.
    let run = std::panic::AssertUnwindSafe(|| story.run_until(|it| it.stages.len() > stages + 10));
    let error = std::panic::catch_unwind(run).unwrap_err().downcast::<String>().unwrap();
    assert!(error.contains("a recursion has not ended after"), "{error}");
}

/// The stage that yields the answer to a plain scan of these `files`, with rows of this `width`.
fn answer_of_scan(files: TableSnapshot, is_series: bool, width: f64) -> Stage {
    let rows = files.files().summary().rows.0;
    let tables = [("series", rows, rows), ("unread", 1, 1)];
    let mut query = star(&tables);
    let Relation::Join { left, .. } = query.root else { panic!() };
    query.root = *left;
    query.columns[0].width = width;
    let key =
        pivotwell_protocol::SortKey { column: ColumnId(0), descending: false, nulls_first: false };
    (query.tables[0].files, query.tables[0].sorted_by) = (files, is_series.then_some(key));
    Story::of(query, &tables, Settings::default()).stages.pop().unwrap()
}

#[test]
fn the_slices_of_a_series_follow_each_other() {
    for rows in [1, 3_000_000, 5_000_000_000] {
        let series = TableSnapshot::of_computed(Rows(rows), Bytes(rows * 8));
        let stage = answer_of_scan(series, true, 8.0);
        assert!(stage.uncut() == 0 && (stage.ordered || stage.slices.len() == 1));
        assert_eq!(stage.slices.len() > 1, rows > 1);
        let ranges = stage.slices.iter().flat_map(|slice| slice.positions.ranges());
        let end = ranges.fold(0, |next, range| {
            assert_eq!(range.start, next);
            range.end
        });
        assert_eq!(end, rows);
    }
}

#[test]
fn run2_a_slice_of_a_wide_answer_is_at_most_a_page() {
    let (rows, width) = (200_000, 100_000.0);
    let stage = answer_of_scan(TableSnapshot::of_listing(&[file_of(rows)]), false, width);
    let longest = stage.slices.iter().map(|slice| slice.positions.len()).max().unwrap();
    assert!(longest as f64 * width < 1.05 * Bytes::mib(64).0 as f64, "one has {longest} rows");
}
