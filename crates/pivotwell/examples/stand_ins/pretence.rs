//! What a stand-in says of a task, without reading anything.
//!
//! A scan's filters really run, once for each query, on the thin rows of its table. Everything after
//! them is [arithmetic](crate::flow).

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use datafusion::arrow::array::{Array, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{cast, prep_null_mask_filter};
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_executor::program::{Program, Table};
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Blocks, BucketRange, Bytes, ColumnId, Counts, ExchangeId, ExprId,
    Failure, FileRows, Finished, Join, JoinCounts, Layout, Lookup, Manifest, Operator, Piece, Rows,
    Scan, Selection, Sink, Source, Span, Step, Task, TopN, Value,
};

use crate::flow::{Column, Flow, USUAL_SELECTIVITY, share_below};
use crate::tables::{FullTable, Tables};

/// Nanoseconds a row. They make the five joins of the scale benchmark take about as long as on 16 machines.
const TO_SCAN_A_COLUMN: f64 = 3.0;
const TO_JOIN: f64 = 8.0;
const TO_GROUP: f64 = 6.0;
const TO_SHUFFLE: f64 = 40.0;
const TO_START: Duration = Duration::from_micros(500);
/// A filter is judged by at least so many thin rows around a task's.
const FEWEST_THIN_ROWS: usize = 128;
/// A filter that hardly any thin row passes is taken to find so many rows in the whole table.
const ROWS_OF_A_RARE_VALUE: f64 = 20.0;
/// A task of fewer rows has been narrowed by its filters' bounds, and finds a row on one page.
const NARROWED_ROWS: f64 = 600_000.0;
const ROWS_A_PAGE: f64 = 2048.0;

/// One query, for all stand-ins.
pub struct PretendedQuery {
    pub program: Program,
    tables: Arc<Tables>,
    passing: Mutex<HashMap<Vec<ExprId>, Arc<Passing>>>,
    exchanges: Mutex<HashMap<ExchangeId, Written>>,
}

/// The thin rows that pass a list of filters.
struct Passing {
    rows: BooleanBuffer,
    /// They are too few to tell where in the table the others would be.
    is_rare: bool,
    /// From the first to the last, as shares of the way through the table.
    way: Range<f64>,
}

impl Passing {
    fn new(rows: BooleanBuffer) -> Self {
        let is_rare = rows.count_set_bits() <= FEWEST_THIN_ROWS;
        let share = |row: usize| row as f64 / rows.len() as f64;
        let ends = rows.set_indices().minmax().into_option().filter(|_| !is_rare);
        let way = ends.map_or(0.0..1.0, |(first, last)| share(first)..share(last + 1));
        Self { rows, is_rare, way }
    }
}

/// What all tasks have written to an exchange.
#[derive(Default)]
struct Written {
    all: Flow,
    /// The rows of each hot key.
    hot: BTreeMap<u64, f64>,
    /// Of a relay: the buckets that each output has, and their share of all rows.
    relayed: HashMap<AttemptId, (BucketRange, f64)>,
}

impl Written {
    fn share_in(&self, buckets: &BucketRange) -> f64 {
        let share = |rows: f64| rows / self.all.rows.max(f64::MIN_POSITIVE);
        let own = self.hot.iter().filter(|it| buckets.has_hash(*it.0)).map(|it| it.1).sum();
        let spread = (1.0 - share(self.hot.values().sum())).max(0.0);
        spread * buckets.share_of(&ALL_BUCKETS) + share(own)
    }
}

struct Pretending<'a> {
    query: &'a PretendedQuery,
    manifests: &'a HashMap<ExchangeId, Arc<Manifest>>,
    /// Of a lookup: its parts so far.
    parts: Vec<Flow>,
    is_lookup: bool,
    finished: Finished,
    nanoseconds: f64,
}

impl PretendedQuery {
    pub fn new(program: Program, tables: Arc<Tables>) -> Self {
        Self { program, tables, passing: Mutex::default(), exchanges: Mutex::default() }
    }

    /// The report of `task`, whose `busy` is the time that it would take.
    pub fn pretend(
        &self,
        task: &Task,
        manifests: &HashMap<ExchangeId, Arc<Manifest>>,
    ) -> Result<Result<Finished, Failure>> {
        let (parts, finished, lookup) = (Vec::new(), Finished::default(), task.fragment.lookup());
        let is_lookup = lookup.is_some();
        let mut it =
            Pretending { query: self, manifests, parts, is_lookup, finished, nanoseconds: 0.0 };
        let flow = match lookup {
            Some(lookup) => it.look_up(task, lookup),
            None => it.run(task),
        };
        let flow = match flow.map_err(anyhow::Error::downcast::<Failure>) {
            Ok(flow) => flow,
            Err(failure) => return failure.map(Err),
        };
        match task.is_relay {
            true => it.relay(task, &flow),
            false => it.write(&flow, &task.fragment.sink),
        }
        let Pretending { mut finished, nanoseconds, .. } = it;
        finished.outputs.rotate_right(1);
        finished.counts.written = finished.outputs[0].size.rows;
        finished.counts.busy = TO_START + Duration::from_secs_f64(nanoseconds / 1e9);
        Ok(Ok(finished))
    }

    fn passing(&self, scan: &Scan, table: &FullTable) -> Arc<Passing> {
        let mut known = self.passing.lock();
        let passing = known.entry(scan.filters.clone()).or_insert_with(|| {
            let usual = |_| rand::random_bool(USUAL_SELECTIVITY);
            let usual = |_| (0..FEWEST_THIN_ROWS).map(usual).collect();
            Arc::new(Passing::new(self.filter(scan, table).unwrap_or_else(usual)))
        });
        passing.clone()
    }

    /// The part of `way` in which rows may pass the scan's filters.
    fn narrowed(&self, scan: &Scan, table: &FullTable, way: Range<f64>) -> Range<f64> {
        if scan.filters.is_empty() {
            return way;
        }
        let Range { start, end } = self.passing(scan, table).way;
        way.start.clamp(start, end)..way.end.clamp(start, end)
    }

    /// The share of the rows in this part of the table that pass the scan's filters.
    fn selectivity(&self, scan: &Scan, table: &FullTable, way: &Range<f64>) -> f64 {
        if scan.filters.is_empty() {
            return 1.0;
        }
        let Passing { rows: passing, is_rare, .. } = &*self.passing(scan, table);
        let all = passing.len();
        let length = (((way.end - way.start) * all as f64) as usize).max(FEWEST_THIN_ROWS).min(all);
        let middle = (way.start.midpoint(way.end) * all as f64) as usize;
        let near = passing.slice(middle.saturating_sub(length / 2).min(all - length), length);
        let share = near.count_set_bits() as f64 / length.max(1) as f64;
        let is_rare = share == 0.0 && *is_rare;
        if is_rare { ROWS_OF_A_RARE_VALUE / (table.rows as f64).max(1000.0) } else { share }
    }

    fn filter(&self, scan: &Scan, table: &FullTable) -> Result<BooleanBuffer> {
        let sample = table.sample.as_ref().context("no sample")?;
        let (rows, ids) = (sample.num_rows(), Vec::from_iter(scan.fields.iter().map(|it| it.1)));
        let schema = self.program.schema(&ids)?;
        let columns = scan.fields.iter().zip(schema.fields()).map(|(&(at, _), field)| {
            let nulls = || Ok(new_null_array(field.data_type(), rows));
            sample.columns().get(at).map_or_else(nulls, |it| cast(it, field.data_type()))
        });
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let columns = columns.collect::<Result<_, _>>()?;
        let batch = RecordBatch::try_new_with_options(schema.clone(), columns, &options)?;
        scan.filters.iter().try_fold(BooleanBuffer::new_set(rows), |passing, &filter| {
            let values =
                self.program.scalar(filter, &schema)?.evaluate(&batch)?.into_array(rows)?;
            let values = values.as_boolean_opt().context("not a condition")?;
            Ok(match values.nulls() {
                Some(_) => &passing & prep_null_mask_filter(values).values(),
                None => &passing & values.values(),
            })
        })
    }

    /// `None` for `VALUES`, a series and the like.
    fn table_of(&self, scan: &Scan) -> Result<Option<&FullTable>> {
        match self.program.table(scan.table)? {
            Table::Parquet { name, .. } => self.tables.get(name).map(Some),
            _ => Ok(None),
        }
    }
}

impl Pretending<'_> {
    fn look_up(&mut self, task: &Task, lookup: &Lookup) -> Result<Flow> {
        for (number, part) in lookup.parts.iter().enumerate() {
            lookup.check_files(number, |part, key| {
                let least = self.parts[part].column(key).span.least;
                vec![Span { least, most: least }]
            })?;
            let flow = self.run(&part.as_task(task, |_| Default::default()))?;
            self.parts.push(flow);
            if lookup.is_outgrown_by(&self.finished.counts) {
                return Err(Failure::TooLarge.into());
            }
        }
        self.parts.pop().context("a lookup of nothing")
    }

    fn run(&mut self, task: &Task) -> Result<Flow> {
        let (mut files, mut blocks) = (Vec::new(), Vec::new());
        for piece in &task.slice.pieces {
            match piece {
                Piece::Rows(piece) => files.push(piece),
                Piece::Blocks(piece) => blocks.push(piece.clone()),
            }
        }
        let mut steps = task.fragment.steps.iter().peekable();
        let (mut flow, way) = match &task.fragment.source {
            Source::Scan(scan) => {
                // A filter that can fail stands above its scan, and the thin rows judge it all the same.
                let mut scan = Cow::Borrowed(scan);
                while let Some(Step::Apply(Operator::Filter(filter))) = steps.peek() {
                    scan.to_mut().filters.push(*filter);
                    steps.next();
                }
                self.scan(&scan, &files)?
            }
            _ => (self.read(&blocks), 0.0),
        };
        self.finished.counts.source += whole(flow.rows);
        let groups = blocks.iter().map(|it| share_of(&it.selection)).fold(0.0, f64::max);
        for step in steps {
            match step {
                Step::Join(join) => self.join(task, join, &mut flow, way)?,
                Step::Apply(operator) => self.apply(task, operator, &mut flow, groups),
            }
        }
        Ok(flow)
    }

    /// Also returns the share of its table that it has read.
    fn scan(&mut self, scan: &Scan, pieces: &[&FileRows]) -> Result<(Flow, f64)> {
        let mut scanned = pieces.iter().map(|it| it.rows.end - it.rows.start).sum::<u64>() as f64;
        let (Some(table), Some(first)) = (self.query.table_of(scan)?, pieces.first()) else {
            self.finished.counts.scanned += Rows(scanned as u64);
            self.nanoseconds += scanned * TO_SCAN_A_COLUMN;
            return Ok((Flow { rows: scanned, ..Flow::default() }, 0.0));
        };
        let passing = pieces.iter().map(|it| {
            // Filtering the thin rows would take longer than a real lookup does.
            let share = match self.is_lookup && table.rows as f64 > NARROWED_ROWS {
                true if !scan.filters.is_empty() => ROWS_OF_A_RARE_VALUE / table.rows as f64,
                _ => self.query.selectivity(scan, table, &table.way(&it.positions())),
            };
            share * (it.rows.end - it.rows.start) as f64
        });
        let mut flow = columns_of(scan, table, &table.way(&first.positions()));
        flow.rows = passing.sum();
        if !self.is_lookup {
            let ways = pieces.iter().map(|it| table.way(&it.positions()));
            let ways = Vec::from_iter(ways.map(|way| self.query.narrowed(scan, table, way)));
            for (at, id) in &scan.fields {
                if let Some((full, own)) = table.columns.get(*at).zip(flow.columns.get_mut(id)) {
                    own.span = ways.iter().map(|way| full.span(way)).fold(Span::NONE, Span::and);
                }
            }
        }
        let share = scanned / table.rows as f64;
        if self.is_lookup {
            let sides = scan.runtime_filters.iter().map(|filter| {
                let column = flow.column(filter.column);
                self.whole_side(&filter.side).rows * column.table_rows / column.distinct
            });
            flow.rows = sides.fold(flow.rows, f64::min);
        } else {
            self.apply_runtime_filters(scan, &mut flow);
        }
        if self.is_lookup && scanned < NARROWED_ROWS {
            flow.rows = flow.rows.max(1.0);
            scanned = scanned.min(flow.rows + ROWS_A_PAGE);
        }
        self.finished.counts.scanned += Rows(scanned as u64);
        self.nanoseconds += scanned * scan.fields.len() as f64 * TO_SCAN_A_COLUMN;
        Ok((flow, share))
    }

    fn apply_runtime_filters(&self, scan: &Scan, flow: &mut Flow) {
        for filter in &scan.runtime_filters {
            flow.keep_keys_of(filter.column, &self.whole_side(&filter.side), filter.key);
        }
        scan.key_ranges.iter().for_each(|&(column, span)| flow.keep_range(column, span));
    }

    /// The task has read this `share` of its own table.
    fn join(&mut self, task: &Task, join: &Join, flow: &mut Flow, share: f64) -> Result<()> {
        let (mut build, mut fetched) = (self.whole_side(&join.build.side), 0.0);
        let mut own_build = build.rows;
        if let Some(in_place) = &join.build.in_place {
            let files = task.build_files.iter().find(|it| it.join == join.id);
            if files.is_none_or(|it| it.keys.is_empty()) && flow.rows >= 1.0 {
                return Err(Failure::Scattered { join: join.id }.into());
            }
            let (scan, all) = (&in_place.scan, 0.0..1.0);
            let table = self.query.table_of(scan)?.context("a join in place with no table")?;
            build = columns_of(scan, table, &all);
            build.rows = table.rows as f64 * self.query.selectivity(scan, table, &all);
            self.apply_runtime_filters(scan, &mut build);
            in_place.operators.iter().for_each(|it| self.apply(task, it, &mut build, 0.0));
            let named = files.iter().flat_map(|it| &it.pieces).map(|it| &it.1.rows);
            let named = named.map(|rows| rows.end - rows.start).sum::<u64>() as f64;
            fetched = (table.rows as f64 * share).min(named).min(flow.rows * ROWS_A_PAGE);
            own_build = build.rows * share;
            self.nanoseconds += fetched * scan.fields.len() as f64 * TO_SCAN_A_COLUMN;
            self.nanoseconds += own_build.min(fetched) * TO_JOIN;
        } else if join.build.broadcast.is_none() && !self.is_lookup {
            let own = join.build.side.iter().filter_map(|it| it.within(&task.slice.buckets));
            own_build = self.read(&Vec::from_iter(own)).rows;
            self.nanoseconds += own_build * TO_JOIN;
        }
        let probed = whole(flow.rows);
        let marked = flow.join(join, &build, own_build);
        let (yielded, fetched) = (whole(flow.rows), whole(fetched));
        self.nanoseconds += probed.max(yielded).0 as f64 * TO_JOIN;
        let counts = JoinCounts { join: join.id, probed, yielded, fetched, ..Default::default() };
        self.finished.counts.joins.push(counts);
        if let Some(marks) = &join.marks {
            self.write(&Flow { rows: marked, ..build }, &marks.sink());
        }
        Ok(())
    }

    /// Of an exchange that is hashed by a grouping's keys, the task reads this share of the `groups`.
    fn apply(&mut self, task: &Task, operator: &Operator, flow: &mut Flow, groups: f64) {
        match operator {
            Operator::Filter(_) => flow.rows *= USUAL_SELECTIVITY,
            Operator::Project(columns) => {
                let column = |value| match value {
                    Value::Column(from) => flow.column(from),
                    _ => flow.computed_column(),
                };
                flow.columns = columns.iter().map(|&(id, value)| (id, column(value))).collect();
            }
            Operator::PartialAggregate(aggregate) | Operator::FinalAggregate(aggregate) => {
                self.nanoseconds += flow.rows * TO_GROUP;
                let is_final = matches!(operator, Operator::FinalAggregate(_)) && groups > 0.0;
                flow.group(aggregate, if is_final { groups } else { 1.0 });
            }
            Operator::Sort { fetch: Some(most), .. }
            | Operator::Limit { fetch: Some(most), .. } => {
                flow.rows = flow.rows.min(*most as f64);
            }
            Operator::HotKeyFilter(filter) => flow.rows *= filter.selectivity,
            Operator::TopN(TopN { partition, .. }) if let [key] = partition[..] => {
                self.nanoseconds += flow.rows * TO_GROUP;
                let hot = flow.columns.get_mut(&key).map(|it| std::mem::take(&mut it.hot));
                flow.rows *=
                    1.0 - hot.iter().flat_map(|it| it.iter()).map(|it| it.1).sum::<f64>().min(1.0);
            }
            Operator::Divert(diversion) => {
                let share = if task.own_keys.is_empty() { 1.0 } else { 0.001 };
                self.write(&Flow { rows: flow.rows * share, ..flow.clone() }, &diversion.sink);
                flow.rows *= 1.0 - share;
            }
            _ => self.nanoseconds += flow.rows * TO_GROUP,
        }
    }

    /// All rows of the exchanges that `side` names.
    fn whole_side(&self, side: &[Blocks]) -> Flow {
        let (exchanges, mut flow) = (self.query.exchanges.lock(), Flow::default());
        for exchange in side.iter().map(|it| it.exchange).dedup().unique() {
            let written = match self.is_lookup {
                true => self.parts.get(exchange.index()),
                false => exchanges.get(&exchange).map(|it| &it.all),
            };
            let Some(written) = written else { continue };
            flow.rows += written.rows;
            flow.columns.extend(written.columns.clone());
        }
        flow
    }

    /// A relay's exchange has the rows and the hot keys of its inputs, and each output has only some buckets.
    fn relay(&mut self, task: &Task, flow: &Flow) {
        let blocks = Vec::from_iter(task.slice.pieces.iter().filter_map(|piece| match piece {
            Piece::Blocks(blocks) => Some(blocks.clone()),
            Piece::Rows(_) => None,
        }));
        let ranges = blocks.iter().map(|it| it.selection.buckets().prefixes);
        let around = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let (all, sink) = (self.whole_side(&blocks), &task.fragment.sink);
        let mut exchanges = self.query.exchanges.lock();
        if exchanges.get(&sink.exchange).is_none_or(|it| it.all.rows < all.rows) {
            let inputs = blocks.iter().map(|it| it.exchange).unique();
            let hot = inputs.filter_map(|it| exchanges.get(&it)).flat_map(|it| it.hot.clone());
            let hot = hot.into_grouping_map().sum().into_iter().collect();
            let written = exchanges.entry(sink.exchange).or_default();
            (written.all, written.hot) = (all, hot);
        }
        let own = around.map_or(ALL_BUCKETS, |prefixes| BucketRange { prefixes });
        exchanges.entry(sink.exchange).and_modify(|written| {
            let share = written.share_in(&own).max(f64::MIN_POSITIVE);
            written.relayed.insert(task.attempt, (own, share));
        });
        self.finished.outputs.push(flow.output(sink, whole(flow.rows)));
    }

    fn read(&mut self, blocks: &[Blocks]) -> Flow {
        let mut flow = Flow { rows: 0.0, ..self.whole_side(blocks) };
        let exchanges = self.query.exchanges.lock();
        for Blocks { exchange, outputs, selection } in blocks {
            let listed = self.manifests.get(exchange).and_then(|it| it.locate(outputs));
            let Some((listed, written)) = listed.zip(exchanges.get(exchange)) else { continue };
            let wanted = selection.buckets();
            let of_all = written.share_in(&wanted);
            let rows = listed.iter().map(|output| {
                let share = written.relayed.get(&output.attempt).map_or(of_all, |(own, share)| {
                    own.overlap(&wanted).map_or(0.0, |it| written.share_in(&it) / share)
                });
                output.rows.0 as f64 * share
            });
            flow.rows += rows.sum::<f64>() * share_of(selection) / wanted.share_of(&ALL_BUCKETS);
        }
        drop(exchanges);
        flow.columns.values_mut().for_each(|it| it.is_ordered = false);
        let width: f64 = flow.columns.values().map(|it| it.width).sum();
        self.finished.counts.shuffled += Bytes((flow.rows * width) as u64);
        self.nanoseconds += flow.rows * TO_SHUFFLE;
        flow
    }

    fn write(&mut self, flow: &Flow, sink: &Sink) {
        let output = flow.output(sink, whole(flow.rows));
        let mut exchanges = self.query.exchanges.lock();
        let Written { all, hot, .. } = exchanges.entry(sink.exchange).or_default();
        all.rows += output.size.rows.0 as f64;
        for &id in &sink.columns {
            let unseen = || Column { span: Span::NONE, ..flow.column(id) };
            let known = all.columns.entry(id).or_insert_with(unseen);
            if output.size.rows.0 > 0 {
                known.span = known.span.and(flow.column(id).span);
            }
        }
        output.hot_keys.iter().for_each(|it| *hot.entry(it.0).or_default() += it.1.0 as f64);
        if sink.layout == Layout::Hashed(Vec::new()) {
            hot.insert(0, all.rows);
        }
        self.nanoseconds += flow.rows * TO_SHUFFLE;
        self.finished.outputs.push(output);
    }
}

/// The scan's columns in this part of its table, with no rows yet.
fn columns_of(scan: &Scan, table: &FullTable, way: &Range<f64>) -> Flow {
    let column = |&(at, id): &(usize, ColumnId)| {
        let (table_rows, Some(full)) = (table.rows as f64, table.columns.get(at)) else {
            let rows = table.rows as f64;
            return (id, Column { distinct: rows, table_rows: rows, ..Column::default() });
        };
        let column = Column {
            distinct: full.distinct,
            table_rows,
            null_share: full.null_share,
            width: full.width,
            span: full.span(way),
            is_ordered: full.is_ordered(),
            is_computed: false,
            hot: full.hot_in(way).map(|it| (it.hash, it.share)).collect(),
        };
        (id, column)
    };
    Flow { rows: 0.0, columns: scan.fields.iter().map(column).collect() }
}

/// Of all rows, were no key hot.
fn share_of(selection: &Selection) -> f64 {
    match selection {
        Selection::Buckets(buckets) => buckets.share_of(&ALL_BUCKETS),
        Selection::Shares { buckets, shares, of } => {
            buckets.share_of(&ALL_BUCKETS) * shares.len() as f64 / f64::from(*of)
        }
        Selection::Keys { from, to } => {
            to.as_ref().map_or(1.0, share_below) - from.as_ref().map_or(0.0, share_below)
        }
    }
}

/// Rounds at random, so that many tasks' fractions add up.
fn whole(rows: f64) -> Rows {
    Rows((rows + rand::random::<f64>()) as u64)
}

/// What a task has counted once it has done this `share` of its work.
pub fn part_of(all: &Counts, share: f64) -> Counts {
    let part = |rows: Rows| Rows((rows.0 as f64 * share.min(1.0)) as u64);
    let joins = all.joins.iter().map(|join| JoinCounts {
        probed: part(join.probed),
        yielded: part(join.yielded),
        fetched: part(join.fetched),
        ..*join
    });
    let [scanned, source, written] = [all.scanned, all.source, all.written].map(part);
    Counts { scanned, source, written, joins: joins.collect(), ..Counts::default() }
}
