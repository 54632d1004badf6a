//! Runs a planner against workers that compute their counts from a model of the data, and read nothing.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Write;

use pivotwell_protocol::{Blocks, ExchangeId, Fragment, Scan, StageId, Step};

use super::super::*;
use crate::graph::{Set, members};

const ROW_GROUP_ROWS: u64 = 1 << 19;
const FILE_ROWS: u64 = 16 * ROW_GROUP_ROWS;
const GROUPS: f64 = 5.0;

pub struct ModelTable {
    pub name: &'static str,
    pub rows: f64,
    /// The share of its rows that its filter keeps, and the share of the references to them.
    pub kept: [f64; 2],
    /// The part of its ids in which the rows that are kept lie.
    pub kept_ids: [f64; 2],
    /// The width of the column that the query aggregates, if it has one.
    pub payload: Option<f64>,
    pub references: Vec<Reference>,
}

/// A column that is joined to the id of an earlier table.
pub struct Reference {
    pub table: usize,
    /// The share of its values that are not NULL.
    pub present: f64,
    pub is_ordered: bool,
    /// The share of the rows, at the table's end, that all have one value.
    pub hot_share: f64,
}

impl ModelTable {
    pub fn new(name: &'static str, rows: f64) -> Self {
        let (kept, kept_ids) = ([1.0; 2], [0.0, 1.0]);
        Self { name, rows: rows.round(), kept, kept_ids, payload: None, references: Vec::new() }
    }

    fn ids(&self, [from, to]: [f64; 2]) -> Span {
        Span { least: (from * self.rows) as u128, most: ((to * self.rows) as u128).max(1) - 1 }
    }
}

pub struct Model {
    tables: Vec<ModelTable>,
    files: Vec<TableSnapshot>,
}

/// The tables that some rows were joined from, and those whose keys have filtered them.
#[derive(Clone, Copy, Default)]
struct Lineage {
    joined: Set,
    filtered: Set,
}

/// What a query has cost, in rows and bytes for each worker.
#[derive(Default)]
pub struct Outcome {
    pub rows_read: f64,
    pub bytes_shuffled: f64,
    pub bytes_broadcast: f64,
    /// The stages and pivots, for people to read.
    pub log: String,
}

impl Model {
    pub fn new(tables: Vec<ModelTable>) -> Self {
        let files = tables.iter().map(|table| files_of(table, &tables)).collect();
        Self { tables, files }
    }

    pub fn true_rows(&self) -> Vec<f64> {
        self.tables.iter().map(|table| table.rows).collect()
    }

    /// Joins all tables on their references, and aggregates the payloads into a few groups.
    fn query(&self, catalog_rows: &[f64]) -> (Query, BTreeMap<ColumnId, Span>) {
        let (mut columns, mut exprs) = (Vec::new(), Vec::new());
        let mut add = |column: Column| {
            columns.push(column);
            ColumnId(columns.len() as u32 - 1)
        };
        let key = |zone: usize, target: &ModelTable, [rows, told]: [f64; 2], present: f64| {
            // A false catalog stretches a column that looks like a key, and thins out all.
            let distinct = target.rows.min(rows * present);
            let stretch = if 10.0 * distinct > rows { (told / rows).max(1.0) } else { 1.0 };
            Column {
                name: format!("{}_id", target.name),
                width: 8.0,
                distinct: Some((distinct * stretch).min(told * present).max(1.0)),
                distinct_limit: Some(target.rows * stretch),
                null_share: 1.0 - present,
                zone: Some(ZoneKey(zone as _)),
                ..Column::default()
            }
        };
        let (mut ids, mut spans, mut payloads, mut root) = (vec![], BTreeMap::new(), vec![], None);
        for (index, table) in self.tables.iter().enumerate() {
            let told = [table.rows, catalog_rows[index]];
            let position = || Column { width: 8.0, ..Column::default() };
            let row_positions = Some([add(position()), add(position())]);
            ids.push(add(Column { row_positions, ..key(0, table, told, 1.0) }));
            spans.insert(ids[index], table.ids(table.kept_ids));
            let (mut fields, mut keys) = (vec![ids[index]], Vec::new());
            for (at, reference) in table.references.iter().enumerate() {
                let target = &self.tables[reference.table];
                let right = add(key(at + 1, target, told, reference.present));
                keys.push(Equality { left: ids[reference.table], right, null_safe: false });
                fields.push(right);
            }
            if let Some(width) = table.payload {
                payloads.push(add(Column { width, distinct: Some(2.0), ..Column::default() }));
                fields.extend(payloads.last());
            }
            exprs.push(Expr::default());
            let scan = Relation::Scan {
                table: TableId(index as u32),
                fields: fields.into_iter().enumerate().collect(),
                filters: Vec::from_iter((table.kept[0] < 1.0).then_some(ExprId(index as u32))),
                selectivity: table.kept[0],
            };
            root = Some(match root {
                None => scan,
                Some(left) => {
                    let (left, right) = (Box::new(left), Box::new(scan));
                    Relation::Join { kind: JoinType::Inner, left, right, keys, residual: vec![] }
                }
            });
        }
        let tables = self.tables.iter().zip(&self.files).zip(catalog_rows);
        let tables = tables.map(|((table, files), &rows)| Table {
            name: table.name.into(),
            catalog_rows: Rows(rows.max(1.0) as u64),
            files: files.clone(),
            sorted_by: None,
        });
        let aggregate = Aggregate { keys: payloads.clone(), sets: None, calls: Vec::new() };
        let root = Relation::Aggregate { input: Box::new(root.unwrap()), aggregate };
        let (tables, shared, audits) = (tables.collect(), Vec::new(), Vec::new());
        (
            Query { root, output: payloads, columns, exprs, tables, shared, audits, filing: None },
            spans,
        )
    }

    /// The rows of the join of these tables, if their filters are independent.
    fn joined_rows(&self, set: Set) -> f64 {
        let mut rows: f64 =
            members(set).map(|it| self.tables[it].rows * self.tables[it].kept[0]).product();
        for (index, target) in self.tables.iter().enumerate() {
            let references = members(set).flat_map(|it| &self.tables[it].references);
            let references = Vec::from_iter(references.filter(|it| it.table == index));
            let equal: f64 = references.iter().map(|it| it.present / target.rows).product();
            rows *= match (set & 1 << index != 0, references.len()) {
                (true, 1..) => equal * target.kept[1] / target.kept[0],
                (false, 2..) => equal * target.rows,
                _ => 1.0,
            };
        }
        rows
    }

    fn rows(&self, Lineage { joined, filtered }: Lineage) -> f64 {
        self.joined_rows(joined).min(self.joined_rows(joined | filtered))
    }

    /// Runs the query on so many workers of one core, under a catalog that tells of these rows.
    pub fn run(&self, workers: u32, catalog_rows: &[f64]) -> Outcome {
        let capacity =
            Capacity { workers, slots: workers, worker_memory: Bytes::mib(2970), queries: 0 };
        let (query, spans) = self.query(catalog_rows);
        let mut run = ModelRun {
            model: self,
            planner: Planner::new(query, blind(), capacity),
            spans,
            lineages: BTreeMap::new(),
            outcome: Outcome::default(),
        };
        let (mut commands, mut pending) =
            (run.planner.and_the_rest(Planner::start), VecDeque::new());
        let mut lengths = BTreeMap::new();
        loop {
            for command in commands {
                let (stage, slices) = match command {
                    Command::Launch(stage) if !stage.is_relay => {
                        run.note_launch(stage.id);
                        (stage.id, stage.slices.len())
                    }
                    Command::Extend { stage, slices, .. } => (stage, slices.len()),
                    Command::Stop(stage) => {
                        pending.retain(|&(id, _)| id != stage);
                        continue;
                    }
                    Command::Record(Adaptation { kind, join, reason, .. }) => {
                        _ = writeln!(run.outcome.log, "  {kind} of {}: {reason}", join.unwrap());
                        continue;
                    }
                    Command::Fail(error) => panic!("{error}"),
                    _ => continue,
                };
                let length = lengths.entry(stage).or_insert(0);
                pending.extend((*length..*length + slices).map(|slice| (stage, slice)));
                *length += slices;
            }
            let Some((stage, slice)) = pending.pop_front() else { return run.outcome };
            let finished = run.execute(stage, slice);
            commands = run.planner.and_the_rest(|it| {
                it.commit(stage, slice, WorkerId(slice as u32 % workers), &finished)
            });
        }
    }
}

struct ModelRun<'a> {
    model: &'a Model,
    planner: Planner,
    spans: BTreeMap<ColumnId, Span>,
    lineages: BTreeMap<ExchangeId, Lineage>,
    outcome: Outcome,
}

impl ModelRun<'_> {
    fn lineage_of(&self, side: &[Blocks]) -> Lineage {
        side.first().map(|part| self.lineages[&part.exchange]).unwrap_or_default()
    }

    fn scanned(&self, scan: &Scan) -> Lineage {
        let sides = scan.runtime_filters.iter().map(|it| self.lineage_of(&it.side));
        let filtered = sides.fold(0, |all, side| all | side.joined | side.filtered);
        // A range stands for the filter of the table whose kept ids it is.
        let tables = self.model.tables.iter().enumerate();
        let ranged = tables
            .filter(|(_, it)| scan.key_ranges.iter().any(|range| range.1 == it.ids(it.kept_ids)));
        let filtered = ranged.fold(filtered, |all, (index, _)| all | 1 << index);
        Lineage { joined: 1 << scan.table.index(), filtered }
    }

    /// The lineage of the rows that the source yields, and then of those that each join does.
    fn flow(&self, fragment: &Fragment, blocks: &[Blocks]) -> Vec<Lineage> {
        let mut flow = vec![match &fragment.source {
            Source::Scan(scan) => self.scanned(scan),
            _ => self.lineage_of(blocks),
        }];
        for (step, join) in fragment.joins().enumerate() {
            let build = match &join.build.in_place {
                Some(in_place) => self.scanned(&in_place.scan),
                None => self.lineage_of(&join.build.side),
            };
            let Lineage { joined, filtered } = flow[step];
            flow.push(Lineage {
                joined: joined | build.joined,
                filtered: filtered | build.filtered,
            });
        }
        flow
    }

    fn note_launch(&mut self, id: StageId) {
        let (fragment, estimates) =
            (&self.planner.stages[id.index()].fragment, &self.planner.estimates);
        let tables = fragment.joins().filter(|join| join.build.broadcast.is_some());
        let tables = tables.map(|join| join.build.size.bytes.0 as f64);
        let keys = fragment.all_runtime_filters();
        let keys = keys.map(|it| it.rows.0 as f64 * estimates.width([&it.key]));
        let bytes = tables.chain(keys).fold(0.0, |all, more| all + more);
        self.outcome.bytes_broadcast += bytes;
        let strategies = Vec::from_iter(fragment.joins().map(|join| join.strategy()));
        let name = self.planner.describe_stage(id);
        _ = writeln!(self.outcome.log, "{name} {strategies:?}, {:.0} MB to each", bytes / 1e6);
    }

    fn execute(&mut self, id: StageId, slice: usize) -> Finished {
        let (stage, estimates) = (&self.planner.stages[id.index()], &self.planner.estimates);
        let (fragment, portion) = (&stage.fragment, &stage.portions[slice]);
        let flow = self.flow(fragment, &portion.blocks);
        let workers = f64::from(self.planner.costs.capacity.workers);
        let table_rows = |scan: &Scan| self.model.tables[scan.table.index()].rows;
        let share = match &fragment.source {
            Source::Scan(scan) => portion.rows / table_rows(scan),
            _ => portion.rows / self.model.rows(flow[0]),
        };
        // Rounding each slice alone would lose the few rows of a selective filter.
        let before = share / portion.rows.max(1.0) * stage.committed_input_rows;
        let rows = |step: usize| {
            let until = |share: f64| (share * self.model.rows(flow[step])).round() as u64;
            Rows(until(before + share) - until(before))
        };
        let joins = fragment.joins().enumerate().map(|(step, join)| JoinCounts {
            join: join.id,
            probed: rows(step),
            yielded: rows(step + 1),
            ..JoinCounts::default()
        });
        let groups = fragment.steps.iter().any(|step| matches!(step, Step::Apply(_)));
        let written = if groups { GROUPS } else { rows(flow.len() - 1).0 as f64 };
        let size = estimates.size(written, &fragment.sink.columns);
        let (source, joins) = (rows(0), joins.collect());
        let counts = Counts { source, joins, written: size.rows, ..Counts::default() };

        let in_place = fragment.joins().flat_map(|join| &join.build.in_place);
        let fetched: f64 = in_place.map(|it| share * table_rows(&it.scan)).sum();
        self.outcome.rows_read += (portion.read.len() as f64 + fetched) / workers;
        let shuffles = fragment.joins().filter(|join| join.strategy() == Strategy::Shuffle);
        let built: f64 = shuffles.map(|join| join.build.size.bytes.0 as f64).sum();
        let probed = estimates.parts_size(&portion.blocks).bytes.0 as f64;
        let built = built * portion.rows / stage.input_rows.max(1.0);
        self.outcome.bytes_shuffled += (probed + built) / workers;

        let exchange = fragment.sink.exchange;
        self.lineages.insert(exchange, flow[flow.len() - 1]);
        let sketches = fragment.sink.sketch.iter().filter_map(|&column| {
            let span = *self.spans.get(&column)?;
            let all = self.model.rows(flow[flow.len() - 1]);
            let distinct = if fragment.sink.layout == Layout::Discarded { written } else { all };
            let distinct = sketch_of(distinct.min(span.room()));
            Some(Sketch { column, nulls: Rows(0), distinct, span, heavy: Vec::new() })
        });
        let is_sample = fragment.sink.layout == Layout::Discarded;
        let sketches = sketches.filter(|_| !is_sample).collect();
        let outputs = vec![Output { exchange, size, sketches, ..Output::default() }];
        Finished { counts, outputs, inline_result: None }
    }
}

/// A sketch whose registers are distributed as those of so many `values` would be.
fn sketch_of(values: f64) -> pivotwell_protocol::Distinct {
    const REGISTERS: u32 = 1024;
    let rank = |register| {
        let quantile = (f64::from(register) + 0.5) / f64::from(REGISTERS);
        (values / f64::from(REGISTERS) / -quantile.ln()).log2().ceil() as u8
    };
    Vec::from_iter((0..REGISTERS).map(rank)).into()
}

fn files_of(table: &ModelTable, all: &[ModelTable]) -> TableSnapshot {
    let rows = table.rows as u64;
    let zone = |start: u64| {
        let part = [start, rows.min(start + ROW_GROUP_ROWS)].map(|row| row as f64 / table.rows);
        let references = table.references.iter().map(|it| match it.is_ordered {
            true if part[0] > 1.0 - it.hot_share => {
                let last = all[it.table].rows as u128 - 1;
                Span { least: last, most: last }
            }
            true => all[it.table].ids(part.map(|at| (at / (1.0 - it.hot_share)).min(1.0))),
            false => all[it.table].ids([0.0, 1.0]),
        });
        Zone((0..).map(ZoneKey).zip([table.ids(part)].into_iter().chain(references)).collect())
    };
    let files = (0..rows).step_by(FILE_ROWS as usize).map(|first| {
        let starts = (first..rows.min(first + FILE_ROWS)).step_by(ROW_GROUP_ROWS as usize);
        let lengths = starts.clone().map(|start| ROW_GROUP_ROWS.min(rows - start));
        ListedFile {
            file: Arc::default(),
            row_groups: lengths.map(|rows| (Rows(rows), Bytes(rows * ROW_BYTES))).collect(),
            zones: starts.map(zone).collect(),
        }
    });
    TableSnapshot::of_listing(&Vec::from_iter(files))
}
