//! What a make-believe worker does with a task.

use std::collections::BTreeMap;
use std::rc::Rc;

use pivotwell_protocol::{
    Blocks, Bytes, ColumnId, Counts, Distinct, Failure, Finished, HOT_BUCKET_DIVISOR, HotBucket,
    Join, JoinCounts, Layout, Operator, Output, Piece, Rows, Selection, Sink, Size, Sketch,
    SortBoundary, Source, Span, Step, Task, bucket_of,
};

use rand::RngExt;

use crate::Random;
use crate::queries::Case;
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
        let mut rows = self.source()?;
        let mut counts = Counts { source: self.weighted(rows.len()), ..Counts::default() };
        let mut stored = Vec::new();
        for step in &fragment.steps {
            rows = match step {
                Step::Apply(operator) => self.apply(operator, rows),
                Step::Join(join) => self.join(join, &rows, &mut counts, &mut stored)?,
            };
        }
        counts.written = self.weighted(rows.len());
        stored.insert(0, store(fragment.sink.clone(), &rows));
        let outputs = stored.iter().map(|stored| self.summarize(stored)).collect();
        Ok((Finished { counts, outputs, inline_result: None }, stored))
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
                (Piece::Rows(range), Source::Scan(scan)) => {
                    let data = (0..).zip(&self.case.data[scan.table.index()]);
                    let inside = data
                        .filter(|(number, _)| range.rows.contains(&(number * self.case.weight)));
                    let named = inside.map(|(_, values)| {
                        scan.fields.iter().map(|&(field, column)| (column, values[field])).collect()
                    });
                    let mut passing: Vec<Row> = named
                        .filter(|row| rows::passes(&self.case.query, &scan.filters, row))
                        .collect();
                    for filter in &scan.runtime_filters {
                        let keys = self.read(&filter.side, &[filter.key])?;
                        passing.retain(|row| {
                            row[&filter.column].is_some()
                                && keys.iter().any(|key| key[&filter.key] == row[&filter.column])
                        });
                    }
                    rows.extend(passing.iter().map(|row| rows::keep(row, &scan.output)));
                }
                (piece, source) => panic!("{source:?} cannot read {piece:?}"),
            }
        }
        Ok(rows)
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
            Operator::Window(_) | Operator::TopN(_) | Operator::Unnest { .. } => {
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
        let side: Vec<_> = join.build.side.iter().filter(wanted).cloned().collect();
        let build = self.read_where(&side, &join.build.columns, |stored, row| {
            whole || buckets.contains(&stored.bucket(row))
        })?;
        assert!(
            self.weighted(build.len()) <= join.build.size.rows,
            "{} is larger than was measured",
            join.id
        );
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
            let sink = Sink {
                exchange: marks.exchange,
                columns: marks.columns.clone(),
                layout,
                sketch: Vec::new(),
            };
            stored.push(store(sink, &joined.matched_build));
        }
        let (probed, yielded) = (self.weighted(probe.len()), self.weighted(joined.rows.len()));
        counts.joins.push(JoinCounts { join: join.id, probed, yielded, ..JoinCounts::default() });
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
                let counts = tally(stored.rows.iter().map(|row| stored.bucket(row))).into_iter();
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
            output.sketches.push(Sketch { column, nulls, distinct, span: Span::ALL, heavy });
        }
        output
    }
}

impl Stored {
    fn bucket(&self, row: &Row) -> u16 {
        match &self.sink.layout {
            Layout::Hashed(keys) => bucket_of(rows::hash(&rows::pick(row, keys))),
            _ => 0,
        }
    }

    fn selects(&self, selection: &Selection, row: &Row) -> bool {
        match (selection, &self.sink.layout) {
            (Selection::Buckets(buckets), _) => buckets.contains(&self.bucket(row)),
            (Selection::Shares { buckets, shares, of }, _) => {
                let share = rows::hash(&rows::pick(row, &self.sink.columns)) % u64::from(*of);
                buckets.contains(&self.bucket(row)) && shares.contains(&(share as u32))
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
