//! The short way: a query that looks up a few rows runs as one task, with no sample and no exchange.
//!
//! The task begins with the scan whose filter names a key. Each join then builds from the side that has
//! been read, and its keys filter the scans of the other. That needs no statistics and no other order
//! of the joins, so false ones do no harm.
//!
//! The task has limits, and the plan stays untouched meanwhile. So one that turns out large is stopped,
//! and plan version 1 starts as if nothing had happened. No row is lost or doubled, since the task is
//! one slice of the result, which either commits whole or never.
//!
//! A table of many files is not named in the task. When the task has found the keys that lead into it,
//! it reports them and stops. The next *round* is the same task with the files of those keys.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::{
    ALL_BUCKETS, Blocks, BroadcastId, ColumnId, ExchangeId, Finished, Fragment, Layout,
    LocatedKeys, Lookup, LookupLimits, LookupPart, Operator, Rows, RuntimeFilter, Selection, Side,
    SingleTask, Sink, Span, StageId, Strategy, WantedKeys, WorkerId,
};
use pivotwell_snapshot::Positions;

use crate::legality;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::{Columns, Filling, Join, Origin, Plan, Scan, Source, other};
use crate::planner::{Command, Planner};
use crate::slicing::Portion;
use crate::table_rows::TableRows;

/// A few milliseconds of one core, which is all that a wrong guess can waste.
const LIMITS: LookupLimits = LookupLimits { scanned: Rows(1_500_000), yielded: Rows(16_384) };
/// What skipping may leave of one table: two or three row groups.
const MOST_ROWS_A_SCAN: u64 = 800_000;
/// A table of up to this many rows may be read whole, with no filter.
const SMALL_TABLE: u64 = 4096;
/// For all scans together.
const MOST_FILES: usize = 64;
/// Opening more files than this for one scan costs more than a round to find the right ones.
const MOST_FILES_TO_TRY: usize = 24;
/// `single_task = on` is for tests, whose tables are small.
const MOST_FILES_TO_TRY_IF_FORCED: usize = 1;
const MOST_PARTS: usize = 12;
/// A filter names keys if it leaves room for no more values than this, and is expected to pass no more
/// rows.
const FEW_KEYS: f64 = 1000.0;
const TIME_A_PART: Duration = Duration::from_micros(500);

/// The keys of a part that has been read, on their way down to a scan.
#[derive(Clone, Copy)]
struct Keys {
    part: ExchangeId,
    key: ColumnId,
    /// The column that they filter here.
    column: ColumnId,
    /// Something between here and their join can raise an error.
    can_fail: bool,
}

/// What a pipeline scans.
struct Scanned {
    scan: Scan,
    rows: TableRows,
    /// Keys that rule most of the rows out.
    leading: Option<Keys>,
}

/// One round's task.
#[derive(Clone, Debug)]
pub(crate) struct PlannedLookup {
    fragment: Fragment,
    /// What each part scans.
    scans: Vec<TableRows>,
    is_repeatable: bool,
}

struct Builder<'a> {
    planner: &'a mut Planner,
    is_forced: bool,
    /// By part, the keys that earlier rounds have reported.
    known_keys: BTreeMap<ExchangeId, Vec<Span>>,
    parts: Vec<LookupPart>,
    /// What each part scans.
    scans: Vec<TableRows>,
    is_repeatable: bool,
    next_filter: BroadcastId,
}

impl Planner {
    pub(crate) fn is_looking_up(&self) -> bool {
        self.stages.last().is_some_and(|it| it.running && it.fragment.lookup().is_some())
    }

    /// Of a planner that has not started: whether it will begin with one task.
    pub fn would_look_up(&self) -> bool {
        self.first_lookup.is_some()
    }

    fn is_lookup_forced(&self) -> bool {
        self.settings.single_task == SingleTask::On && self.settings.adaptive
    }

    fn result_to_look_up(&self) -> Option<(&Filling, &Plan)> {
        let [Plan::Filling(result)] = &self.plans[..] else { return None };
        let is_wanted = |plan: &&Plan| {
            !self.writes_files()
                && (self.is_lookup_forced()
                    || self.settings.are_ordinary() && self.names_keys(plan))
                && plan.joins().len() < MOST_PARTS
        };
        Some((result, result.input.as_ref().filter(is_wanted)?))
    }

    /// `None` unless the query can run as one task.
    pub(crate) fn plan_lookup(
        &mut self,
        known_keys: BTreeMap<ExchangeId, Vec<Span>>,
    ) -> Option<Box<PlannedLookup>> {
        let (result, plan) = self.result_to_look_up()?;
        let (exchange, columns, plan) = (result.exchange, result.columns.clone(), plan.clone());
        let (is_forced, (parts, scans, next_filter)) =
            (self.is_lookup_forced(), Default::default());
        let mut builder = Builder {
            planner: self,
            is_forced,
            known_keys,
            parts,
            scans,
            is_repeatable: true,
            next_filter,
        };
        builder.part(plan, columns.clone(), Vec::new())?;
        let Builder { parts, scans, is_repeatable, .. } = builder;
        let lookup = Box::new(Lookup { parts, limits: Some(LIMITS) });
        let fragment = Fragment {
            source: pivotwell_protocol::Source::Lookup(lookup),
            ..self.one_task(is_repeatable).fragment(sink(exchange, columns, Layout::Result))
        };
        Some(Box::new(PlannedLookup { fragment, scans, is_repeatable }))
    }

    fn one_task(&self, repeatable: bool) -> Pipeline {
        let nothing = Origin::Sealed { parts: Vec::new(), columns: Vec::new() };
        let nothing = Source { origin: nothing, stage: None, fan_out: None };
        let mut whole = Pipeline::new(&nothing, &Columns::new(), &self.estimates);
        (whole.cut, whole.repeatable) = (Cut::Whole, repeatable);
        whole
    }

    pub(crate) fn launch_lookup(&mut self, lookup: PlannedLookup) {
        let PlannedLookup { fragment, mut scans, is_repeatable } = lookup;
        let (whole, usual) = (self.one_task(is_repeatable), TIME_A_PART * scans.len() as u32);
        let first = scans.remove(0);
        self.launch(&whole, fragment, vec![Portion::of_positions(first.positions().clone())], None);
        if let Some(Command::Launch(stage)) = self.commands.last_mut() {
            // It runs where the first part's files are. Which others it reads is not known yet.
            stage.scan = Some(crate::StageScan::of_lookup(&first, scans));
            (stage.usual, stage.owns_source) = (usual, false);
        }
    }

    /// The lookup's one slice is the whole result.
    pub(crate) fn commit_lookup(&mut self, id: StageId, holder: WorkerId, finished: &Finished) {
        let stage = &mut self.stages[id.index()];
        stage.commit(0, &finished.counts);
        stage.running = false;
        self.estimates.exchange_mut(self.result).add(holder, &finished.outputs[0], false);
        let outcome = self.count_repeats(id, &finished.counts);
        self.commands.push(outcome.map_or_else(Command::Fail, |()| Command::Finish));
    }

    /// The lookup has turned out large. The query starts in the ordinary way.
    pub fn outgrow_lookup(&mut self) -> Vec<Command> {
        if self.stop_lookup().is_some() { self.start() } else { Vec::new() }
    }

    /// Launches the lookup's next round, or the ordinary plan if these keys lead to too many rows.
    pub fn locate_keys(&mut self, wanted: &WantedKeys) -> Vec<Command> {
        let Some(mut known_keys) = self.stop_lookup() else { return Vec::new() };
        known_keys.extend(wanted.iter().cloned());
        self.begin_event();
        let next = (self.stages.len() <= MOST_PARTS).then(|| self.plan_lookup(known_keys));
        let is_launched = next.flatten().map(|it| self.launch_lookup(*it)).is_some();
        let mut commands = self.answer();
        if !is_launched {
            commands.extend(self.start());
        }
        commands
    }

    /// Returns the keys that the round had files for. `None` if none is running.
    fn stop_lookup(&mut self) -> Option<BTreeMap<ExchangeId, Vec<Span>>> {
        let stage = self.stages.last_mut().filter(|it| it.running)?;
        let parts = (0..).map(ExchangeId).zip(&stage.fragment.lookup()?.parts);
        let known = parts.filter_map(|(id, it)| Some((id, it.located.clone()?.values))).collect();
        stage.running = false;
        self.commands.push(Command::Stop(StageId(self.stages.len() as u32 - 1)));
        Some(known)
    }

    /// Whether some scan in `plan` asks for a few keys.
    fn names_keys(&self, plan: &Plan) -> bool {
        plan.any(&|node| {
            matches!(node, Plan::Source(Source { origin: Origin::Table(scan), .. })
                if self.is_by_key(scan))
        })
    }

    fn is_by_key(&self, scan: &Scan) -> bool {
        let mut spans = scan.filters.iter().filter_map(|&it| self.estimates.expr(it).confines);
        spans.any(|(_, span)| span.room() <= FEW_KEYS)
            && self.estimates.scan_rows(scan.id) <= FEW_KEYS
    }
}

impl Builder<'_> {
    /// Adds the parts that compute these `columns` of `plan`. `None` if it is no lookup.
    fn part(&mut self, plan: Plan, columns: Vec<ColumnId>, keys: Vec<Keys>) -> Option<ExchangeId> {
        let (pipeline, scanned) = self.pipeline(plan, &columns.iter().copied().collect(), keys)?;
        let (id, first) =
            (ExchangeId(self.parts.len() as u32), self.parts.last().map_or(0, |it| it.pieces.end));
        let (rows, located) = self.locate(id, scanned)?;
        let files = count_files(&rows);
        let fragment = pipeline.fragment(sink(id, columns, Layout::Hashed(Vec::new())));
        legality::check(&fragment, Cut::Whole, &self.planner.estimates).ok()?;
        let fits = first + files <= MOST_FILES && rows.fit_one_order();
        self.is_repeatable &= pipeline.repeatable;
        self.parts.push(LookupPart { fragment, pieces: first..first + files, located });
        self.scans.push(rows);
        fits.then_some(id)
    }

    /// Of a table with many files, keeps only the rows that the keys known so far may lead to.
    fn locate(
        &self,
        part: ExchangeId,
        scanned: Scanned,
    ) -> Option<(TableRows, Option<LocatedKeys>)> {
        let Scanned { scan, rows, leading } = scanned;
        let most = if self.is_forced { MOST_FILES_TO_TRY_IF_FORCED } else { MOST_FILES_TO_TRY };
        // A page that is computed again must find the same keys, since it can ask for no other files.
        let Some(keys) = leading.filter(|_| self.is_repeatable && count_files(&rows) > most) else {
            return Some((rows, None));
        };
        let values = self.known_keys.get(&part).cloned().unwrap_or_default();
        let each = Vec::from_iter(values.iter().map(|&it| self.sift(&scan, &keys, it)));
        let rows = rows.with(each.iter().flat_map(Positions::ranges).collect());
        (self.is_forced || rows.len() <= LIMITS.scanned.0)
            .then_some((rows, Some(LocatedKeys { part: keys.part, key: keys.key, values })))
    }

    fn pipeline(
        &mut self,
        plan: Plan,
        needed: &Columns,
        keys: Vec<Keys>,
    ) -> Option<(Pipeline, Scanned)> {
        match plan {
            Plan::Source(Source { origin: Origin::Table(scan), .. }) => {
                self.scan(scan, needed, &keys)
            }
            Plan::Apply(apply) => {
                let (operator, estimates) = (&apply.operator, &self.planner.estimates);
                // As for any runtime filter, a group that has lost rows must meet nothing that can fail.
                let distorts =
                    matches!(operator, Operator::FinalAggregate(_) | Operator::Window(_));
                let passing = keys.iter().filter(|it| !(distorts && it.can_fail));
                let below = passing.filter_map(|it| {
                    let column = legality::filter_column_below(operator, it.column)?;
                    let can_fail = it.can_fail || legality::can_fail(operator, estimates);
                    Some(Keys { column, can_fail, ..*it })
                });
                let (wanted, below) = (estimates.needed_by(operator, needed), below.collect());
                let (mut pipeline, rows) = self.pipeline(apply.input, &wanted, below)?;
                pipeline.apply(operator, needed, &self.planner.estimates);
                Some((pipeline, rows))
            }
            Plan::Join(join) => self.join(*join, needed, &keys),
            _ => None,
        }
    }

    fn scan(
        &mut self,
        mut scan: Scan,
        needed: &Columns,
        keys: &[Keys],
    ) -> Option<(Pipeline, Scanned)> {
        let rows = scan.rows.with(self.planner.estimates.sift(&scan));
        let is_filtered = !keys.is_empty() || self.planner.is_by_key(&scan);
        let left = keys.iter().map(|it| (self.rows_with_one_key(&scan, it), *it));
        let narrow =
            left.filter(|it| it.0 < rows.len() && (self.is_forced || it.0 <= MOST_ROWS_A_SCAN));
        let leading = narrow.min_by_key(|it| it.0).map(|it| it.1);
        let is_short = leading.is_some()
            || rows.len() <= if is_filtered { MOST_ROWS_A_SCAN } else { SMALL_TABLE };
        // Stages wait for an object store side by side, and parts would wait one after another.
        let is_at_hand = !rows.are_far() && rows.files().summary().unmeasured_files == 0;
        if !(self.is_forced || is_short && is_at_hand) {
            return None;
        }
        scan.runtime_filters.extend(keys.iter().map(|&Keys { part, key, column, .. }| {
            let (id, side) = (self.next_filter.advance(), all_of(part));
            RuntimeFilter { id, column, side, key, rows: LIMITS.yielded }
        }));
        let source = Source { origin: Origin::Table(scan.clone()), stage: None, fan_out: None };
        Some((
            Pipeline::new(&source, needed, &self.planner.estimates),
            Scanned { scan, rows, leading },
        ))
    }

    /// What skipping would leave of `scan` for one key, going by a value from the middle of its table.
    fn rows_with_one_key(&self, scan: &Scan, keys: &Keys) -> u64 {
        let (estimates, middle) = (&self.planner.estimates, scan.rows.len() / 2);
        if let Some(zone) = estimates.columns[keys.column.index()].zone
            && let Some(field) = scan.rows.table().fields().get(zone)
            && let Some(file) = scan.rows.files().pieces(std::iter::once(middle..middle + 1)).next()
        {
            let Span { least, most } = file.entry.record.shape.bounds().get(field).values;
            let value = least.midpoint(most);
            return self.sift(scan, keys, Span { least: value, most: value }).len();
        }
        u64::MAX
    }

    fn sift(&self, scan: &Scan, keys: &Keys, values: Span) -> Positions {
        let mut narrowed = scan.clone();
        narrowed.spans.insert((keys.column, keys.key), values);
        // They name parts of the lookup, which are no exchanges of the planner's.
        narrowed.runtime_filters.clear();
        self.planner.estimates.sift(&narrowed)
    }

    fn join(
        &mut self,
        mut join: Join,
        needed: &Columns,
        keys: &[Keys],
    ) -> Option<(Pipeline, Scanned)> {
        let estimates = &self.planner.estimates;
        let can_fail = join.residual.iter().any(|&it| estimates.expr(it).fallible);
        let keys_for = |join: &Join, side| -> Vec<_> {
            let own =
                keys.iter().filter(|it| legality::side_to_filter(join, it.column) == Some(side));
            own.map(|it| Keys { can_fail: it.can_fail || can_fail, ..*it }).collect()
        };
        // The side that is read first should be small, and able to filter the other.
        let merit = |side| {
            let is_reached = !keys_for(&join, side).is_empty();
            let is_small = is_reached || self.planner.names_keys(join.side(side));
            (is_small, !join.kind.preserves(other(side)), is_reached)
        };
        if merit(Side::Probe) > merit(Side::Build) && legality::may_flip(&join, estimates) {
            join.flip();
        }
        let [for_build, mut for_probe] = [Side::Build, Side::Probe].map(|it| keys_for(&join, it));
        let [of_build, of_probe] =
            [Side::Build, Side::Probe].map(|side| estimates.needed_of(&join, side, needed));
        let columns = Vec::from_iter(&join.build.columns() & &of_build);
        let build = std::mem::replace(&mut join.build, Plan::sealed(Vec::new(), columns.clone()));
        let part = self.part(build, columns, for_build)?;
        let filtering = join.keys.iter().filter(|key| legality::may_filter_probe(&join, key));
        for_probe.extend(filtering.map(|key| Keys {
            part,
            key: key.build,
            column: key.probe,
            can_fail: false,
        }));
        let (mut pipeline, rows) =
            self.pipeline(std::mem::take(&mut join.probe), &of_probe, for_probe)?;
        // One task has all buckets of both sides, so it decides every row, and needs no marks.
        join.strategy = Strategy::Shuffle;
        let mut step = self.planner.join_step(&join, &pipeline.columns, needed);
        step.build.side = all_of(part);
        pipeline.join(step, 1.0, &self.planner.estimates);
        Some((pipeline, rows))
    }
}

/// It stops counting beyond [`MOST_FILES`].
fn count_files(rows: &TableRows) -> usize {
    rows.files().pieces(rows.positions().ranges()).take(MOST_FILES + 1).count()
}

fn sink(exchange: ExchangeId, columns: Vec<ColumnId>, layout: Layout) -> Sink {
    Sink::new(exchange, columns, layout)
}

fn all_of(part: ExchangeId) -> Vec<Blocks> {
    vec![Blocks { exchange: part, outputs: 0..1, selection: Selection::Buckets(ALL_BUCKETS) }]
}
