//! What a make-believe worker does with a task.

use std::collections::BTreeMap;
use std::rc::Rc;

use pivotwell_protocol::{
    Blocks, Bytes, ColumnId, Counts, Distinct, Failure, FileRows, Finished, HOT_BUCKET_DIVISOR,
    HotBucket, InPlace, Join, JoinCounts, Layout, Lookup, Narrowing, NarrowingPhase, Operator,
    Output, Piece, ROW_POSITION, Rows, Scan, Selection, Sink, Size, Sketch, SortBoundary, Source,
    Span, Step, Task, bucket_of,
};

use rand::RngExt;

use crate::Random;
use crate::queries::{Case, span_of};
use crate::rows::{self, Condition, Row};

/// One attempt's output to one exchange.
#[derive(Clone, Debug)]
pub struct Stored {
    pub sink: Sink,
    pub rows: Vec<Row>,
}

/// Finds the outputs that some blocks lie in, as a reader would.
pub type Fetch<'a> = dyn FnMut(&Blocks) -> Result<Vec<Rc<Stored>>, Failure> + 'a;

pub struct Execution<'a> {
    pub case: &'a Case,
    pub task: &'a Task,
    pub fetch: &'a mut Fetch<'a>,
    pub random: &'a mut Random,
}

impl Execution<'_> {
    pub fn run(&mut self) -> Result<(Finished, Vec<Stored>), Failure> {
        let fragment = &self.task.fragment;
        if let Some(lookup) = fragment.lookup() {
            return self.look_up(lookup);
        }
        let mut rows = self.source()?;
        let mut counts = Counts { source: self.weighted(rows.len()), ..Counts::default() };
        let mut stored = Vec::new();
        for step in &fragment.steps {
            rows = match step {
                Step::Apply(Operator::Divert(diversion)) => {
                    let own_keys =
                        || self.task.own_keys.iter().filter(|_| diversion.field.is_some());
                    let is_own = |key| own_keys().any(|span| span.meets(span_of(key)));
                    let (own, others): (Vec<_>, Vec<_>) =
                        rows.into_iter().partition(|row| row[&diversion.key].is_some_and(is_own));
                    stored.push(store(diversion.sink.clone(), &others));
                    own
                }
                Step::Apply(Operator::Narrow(narrowing)) => self.narrow(narrowing, rows)?,
                Step::Apply(operator) => self.apply(operator, rows),
                Step::Join(join) => self.join(join, &rows, &mut counts, &mut stored)?,
            };
        }
        rows.retain(|row| !rows::pick(row, &fragment.sink.required).contains(&None));
        counts.written = self.weighted(rows.len());
        stored.insert(0, store(fragment.sink.clone(), &rows));
        let outputs = stored.iter().map(|stored| self.summarize(stored)).collect();
        Ok((Finished { counts, outputs, inline_result: None }, stored))
    }

    /// The states here are counts, which cannot be narrowed. But the stages read and draw as real ones do.
    fn narrow(&mut self, narrowing: &Narrowing, mut rows: Vec<Row>) -> Result<Vec<Row>, Failure> {
        match &narrowing.phase {
            NarrowingPhase::Sample => rows.retain(|_| self.random.random_bool(narrowing.rate)),
            NarrowingPhase::Bracket => rows.dedup_by_key(|row| rows::pick(row, &narrowing.group)),
            NarrowingPhase::Keep { brackets } => {
                self.read(std::slice::from_ref(brackets), &narrowing.states())?;
            }
        }
        Ok(rows)
    }

    fn look_up(&mut self, lookup: &Lookup) -> Result<(Finished, Vec<Stored>), Failure> {
        let (mut earlier, mut counts) = (Vec::<(Rc<Stored>, Size)>::new(), Counts::default());
        for (next, part) in lookup.parts.iter().enumerate() {
            lookup.check_files(next, |part, key| {
                earlier[part].0.rows.iter().filter_map(|row| row[&key]).map(span_of).collect()
            })?;
            let task = &part.as_task(self.task, |part| earlier[part.index()].1);
            let fetch = &mut |side: &Blocks| Ok(vec![earlier[side.exchange.index()].0.clone()]);
            let (finished, mut stored) =
                Execution { case: self.case, task, fetch, random: self.random }.run()?;
            counts.source += finished.counts.source;
            counts.joins.extend(finished.counts.joins);
            counts.written = finished.counts.written;
            earlier.push((Rc::new(stored.remove(0)), finished.outputs[0].size));
        }
        // A real one also gives up for want of memory, which two attempts need not agree on.
        let lacks_memory = lookup.limits.is_some() && self.random.random_bool(0.1);
        if lookup.is_outgrown_by(&counts) || lacks_memory {
            return Err(Failure::TooLarge);
        }
        let stored = store(self.task.fragment.sink.clone(), &earlier[earlier.len() - 1].0.rows);
        let outputs = vec![self.summarize(&stored)];
        Ok((Finished { counts, outputs, inline_result: None }, vec![stored]))
    }

    fn weighted(&self, rows: usize) -> Rows {
        Rows(rows as u64 * self.case.weight)
    }

    fn source(&mut self) -> Result<Vec<Row>, Failure> {
        let mut rows = Vec::new();
        for piece in &self.task.slice.pieces {
            match (piece, &self.task.fragment.source) {
                (Piece::Blocks(blocks), Source::Exchange { columns }) => {
                    rows.extend(self.read(std::slice::from_ref(blocks), columns)?)
                }
                (Piece::Rows(range), Source::Scan(scan)) => rows.extend(self.scan(scan, range)?),
                (piece, source) => panic!("{source:?} cannot read {piece:?}"),
            }
        }
        Ok(rows)
    }

    fn scan(&mut self, scan: &Scan, range: &FileRows) -> Result<Vec<Row>, Failure> {
        let data = (0..).zip(&self.case.data[scan.table.index()]);
        let inside =
            data.filter(|(number, _)| range.positions().contains(&(number * self.case.weight)));
        let named = inside.map(|(number, values)| {
            let position = Some((number * self.case.weight) as i64);
            let value = |at| if at == ROW_POSITION { position } else { values[at] };
            scan.fields.iter().map(|&(field, column)| (column, value(field))).collect()
        });
        let mut passing: Vec<Row> =
            named.filter(|row| rows::passes(&self.case.query, &scan.filters, row)).collect();
        for (column, span) in &scan.key_ranges {
            passing.retain(|row| row[column].is_some_and(|key| span.meets(rows::span_of(key))));
        }
        for filter in &scan.runtime_filters {
            let keys = self.read(&filter.side, &[filter.key])?;
            passing.retain(|row| {
                row[&filter.column].is_some()
                    && keys.iter().any(|key| key[&filter.key] == row[&filter.column])
            });
        }
        Ok(passing.iter().map(|row| rows::keep(row, &scan.output)).collect())
    }

    /// The build side of a join in place, and how many rows of its table were read for it.
    fn fetch_in_place(
        &mut self,
        join: &Join,
        in_place: &InPlace,
        probe: &[Row],
    ) -> Result<(Vec<Row>, Rows), Failure> {
        let files =
            self.task.build_files.iter().find(|it| it.join == join.id).expect("named files");
        let keys = Vec::from_iter(
            probe.iter().filter_map(|row| row[&in_place.probe_key]).map(rows::span_of),
        );
        // A real task also meets keys outside their bounds if a footer is false, or a filter volatile.
        let meets_stray = files.keys != [Span::ALL] && self.random.random_bool(0.01);
        if meets_stray || !keys.iter().all(|key| key.meets_any(&files.keys)) {
            assert!(meets_stray || files.keys.is_empty(), "{} was given false bounds", join.id);
            return Err(Failure::Scattered { join: join.id });
        }
        let (mut rows, mut fetched) = (Vec::new(), Rows(0));
        for (_, piece) in files.pieces.iter().filter(|it| keys.iter().any(|key| key.meets(it.0))) {
            rows.extend(self.scan(&in_place.scan, piece)?);
            fetched += Rows(piece.rows.end - piece.rows.start);
        }
        let rows =
            in_place.operators.iter().fold(rows, |rows, operator| self.apply(operator, rows));
        Ok((rows.iter().map(|row| rows::keep(row, &join.build.columns)).collect(), fetched))
    }

    fn read(&mut self, parts: &[Blocks], columns: &[ColumnId]) -> Result<Vec<Row>, Failure> {
        self.read_where(parts, columns, |_, _| true)
    }

    fn read_where(
        &mut self,
        parts: &[Blocks],
        columns: &[ColumnId],
        wanted: impl Fn(&Stored, &Row) -> bool,
    ) -> Result<Vec<Row>, Failure> {
        let mut rows = Vec::new();
        for blocks in parts {
            for stored in (self.fetch)(blocks)? {
                let selected = stored
                    .rows
                    .iter()
                    .filter(|row| stored.selects(&blocks.selection, row) && wanted(&stored, row));
                rows.extend(selected.map(|row| rows::keep(row, columns)));
            }
        }
        Ok(rows)
    }

    fn apply(&mut self, operator: &Operator, mut rows: Vec<Row>) -> Vec<Row> {
        let query = &self.case.query;
        match operator {
            Operator::Filter(predicate) if rows::is_drawn(query, *predicate) => {
                rows.retain(|_| self.random.random())
            }
            Operator::Filter(predicate) => {
                rows.retain(|row| rows::passes(query, &[*predicate], row))
            }
            Operator::Project(columns) => rows
                .iter_mut()
                .for_each(|row| *row = rows::project(query, columns, row, self.random)),
            Operator::PartialAggregate(aggregate)
                if self.case.splits_groups && !rows.is_empty() =>
            {
                let runs = rows.chunks(self.random.random_range(1..=rows.len().min(8)));
                rows =
                    runs.flat_map(|run| rows::aggregate_partially(query, aggregate, run)).collect()
            }
            Operator::PartialAggregate(aggregate) => {
                rows = rows::aggregate_partially(query, aggregate, &rows)
            }
            Operator::FinalAggregate(aggregate) => rows = rows::aggregate_finally(aggregate, &rows),
            Operator::Sort { keys, fetch } => {
                rows.sort_by_key(|row| rows::sort_key(row, keys));
                rows.truncate(fetch.unwrap_or(u64::MAX) as usize);
            }
            Operator::Limit { skip, fetch } => {
                rows = rows
                    .into_iter()
                    .skip(*skip as usize)
                    .take(fetch.unwrap_or(u64::MAX) as usize)
                    .collect()
            }
            Operator::HotKeyFilter(filter) => {
                rows.retain(|row| filter.keeps(rows::hash(&rows::pick(row, &filter.columns))))
            }
            Operator::Window(_)
            | Operator::TopN(_)
            | Operator::Divert(_)
            | Operator::Narrow(_)
            | Operator::Unnest { .. } => {
                panic!("no simulated query has {operator:?}")
            }
        }
        rows
    }

    fn join(
        &mut self,
        join: &Join,
        probe: &[Row],
        counts: &mut Counts,
        stored: &mut Vec<Stored>,
    ) -> Result<Vec<Row>, Failure> {
        let (buckets, whole) = (self.task.slice.buckets.clone(), join.build.broadcast.is_some());
        let wanted = |blocks: &&Blocks| whole || blocks.within(&buckets).is_some();
        let side: Vec<_> = match self.task.slice.build_keys {
            Some(_) if !whole => self.task.slice.part_of(&join.build.side),
            _ => join.build.side.iter().filter(wanted).cloned().collect(),
        };
        let build = self.read_where(&side, &join.build.columns, |stored, row| {
            whole || buckets.has_hash(stored.hash(row))
        })?;
        assert!(
            self.weighted(build.len()) <= join.build.size.rows,
            "{} is larger than was measured",
            join.id
        );
        let (build, fetched) = match &join.build.in_place {
            Some(in_place) => self.fetch_in_place(join, in_place, probe)?,
            None => (build, Rows(0)),
        };
        let condition = Condition {
            query: &self.case.query,
            kind: join.kind,
            keys: &join.keys,
            residual: &join.residual,
            luck: u64::from(self.task.attempt.0),
        };
        let joined = condition.join(probe, &build, &join.output, join.marks.is_none());
        if let Some(marks) = &join.marks {
            let layout = Layout::Hashed(marks.columns.clone());
            let sink = Sink::new(marks.exchange, marks.columns.clone(), layout);
            stored.push(store(sink, &joined.matched_build));
        }
        let (probed, yielded) = (self.weighted(probe.len()), self.weighted(joined.rows.len()));
        counts.joins.push(JoinCounts {
            join: join.id,
            probed,
            yielded,
            fetched,
            ..JoinCounts::default()
        });
        Ok(joined.rows)
    }

    fn summarize(&self, stored: &Stored) -> Output {
        let size = |rows| Size {
            rows: self.weighted(rows),
            bytes: Bytes(self.weighted(rows).0 * 8 * stored.sink.columns.len() as u64),
        };
        let mut output = Output {
            exchange: stored.sink.exchange,
            size: size(stored.rows.len()),
            ..Output::default()
        };
        match &stored.sink.layout {
            Layout::Hashed(_) => {
                let hashes = stored.rows.iter().map(|row| stored.hash(row));
                let repeated =
                    tally(hashes).into_iter().filter(|key| self.case.skewed && key.1 > 1);
                output.hot_keys =
                    repeated.map(|(hash, rows)| (hash, self.weighted(rows))).collect();
                let counts =
                    tally(stored.rows.iter().map(|row| bucket_of(stored.hash(row)))).into_iter();
                let hot = counts.filter(|&(_, rows)| {
                    self.case.skewed && rows as u64 * HOT_BUCKET_DIVISOR > stored.rows.len() as u64
                });
                output.hot_buckets =
                    hot.map(|(bucket, rows)| HotBucket { bucket, size: size(rows) }).collect();
            }
            Layout::Sorted(keys) => {
                output.samples = stored
                    .rows
                    .iter()
                    .step_by(3)
                    .map(|row| SortBoundary(rows::sort_key(row, keys)))
                    .collect()
            }
            Layout::Result | Layout::Discarded => {}
        }
        for &column in &stored.sink.sketch {
            let hashes = tally(
                stored
                    .rows
                    .iter()
                    .filter_map(|row| row[&column])
                    .map(|value| rows::hash(&[Some(value)])),
            );
            let mut distinct = Distinct::default();
            hashes.keys().for_each(|&hash| distinct.insert(hash));
            let nulls = self.weighted(stored.rows.len() - hashes.values().sum::<usize>());
            let heavy = hashes
                .iter()
                .filter(|hot| *hot.1 > 2)
                .map(|(&hash, &rows)| (hash, self.weighted(rows)))
                .collect();
            let values = stored.rows.iter().filter_map(|row| row[&column]);
            let span = values.map(rows::span_of).fold(Span::NONE, Span::and);
            output.sketches.push(Sketch { column, nulls, distinct, span, heavy });
        }
        output
    }
}

impl Stored {
    fn hash(&self, row: &Row) -> u64 {
        match &self.sink.layout {
            Layout::Hashed(keys) => rows::hash(&rows::pick(row, keys)),
            _ => 0,
        }
    }

    fn selects(&self, selection: &Selection, row: &Row) -> bool {
        match (selection, &self.sink.layout) {
            (Selection::Buckets(buckets), _) => buckets.has_hash(self.hash(row)),
            (Selection::Shares { buckets, shares, of }, _) => {
                let share = rows::hash(&rows::pick(row, &self.sink.columns)) % u64::from(*of);
                buckets.has_hash(self.hash(row)) && shares.contains(&(share as u32))
            }
            (Selection::Keys { from, to }, Layout::Sorted(keys)) => {
                let key = SortBoundary(rows::sort_key(row, keys));
                from.as_ref().is_none_or(|from| *from <= key)
                    && to.as_ref().is_none_or(|to| key < *to)
            }
            (selection, layout) => panic!("{selection:?} of {layout:?}"),
        }
    }
}

fn store(sink: Sink, rows: &[Row]) -> Stored {
    Stored { rows: rows.iter().map(|row| rows::keep(row, &sink.columns)).collect(), sink }
}

fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}
