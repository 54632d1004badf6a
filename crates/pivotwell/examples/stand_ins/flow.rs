//! Made-up rows on their way through a task: how many they are, and what their columns are like.
//!
//! Joins and groupings follow the textbook: keys are independent, and the side with fewer distinct keys
//! has only keys of the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{
    Aggregate, Bytes, ColumnId, Distinct, HotBucket, Join, JoinKind, Layout, MAX_HEAVY_HITTERS,
    Output, Rows, Side, Sink, Size, Sketch, SortBoundary, Span, bucket_of,
};
use rand::{RngExt, SeedableRng};

/// Of a condition that is not a scan's.
pub const USUAL_SELECTIVITY: f64 = 0.3;
/// Stretching a many-to-many join of a thin table would make it endless.
const MOST_MATCHES: f64 = 16.0;
/// A writer reports a key with this share of its rows, and sketches one with the second.
const HOT_SHARE: f64 = 0.001;
const HEAVY_SHARE: f64 = 0.01;
const FEWEST_HOT_ROWS: f64 = 256.0;
const SKETCH_REGISTERS: usize = 1024;
const SORT_SAMPLES: u64 = 64;

#[derive(Clone, Default)]
pub struct Flow {
    pub rows: f64,
    pub columns: BTreeMap<ColumnId, Column>,
}

#[derive(Clone)]
pub struct Column {
    /// Among all rows of its table.
    pub distinct: f64,
    pub table_rows: f64,
    pub null_share: f64,
    pub width: f64,
    pub span: Span,
    /// Equal values lie side by side.
    pub is_ordered: bool,
    /// Nothing is known of its values. They are taken to be few, unless it is the key of a join.
    pub is_computed: bool,
    /// The hashes of frequent values, each with its share of the rows.
    pub hot: Arc<[(u64, f64)]>,
}

impl Default for Column {
    fn default() -> Self {
        let (span, hot) = (Span::ALL, Arc::default());
        let (distinct, table_rows, null_share, width) = (100.0, 100.0, 0.0, 8.0);
        let (is_ordered, is_computed) = (false, false);
        Self { distinct, table_rows, null_share, width, span, is_ordered, is_computed, hot }
    }
}

impl Column {
    fn keys(&self) -> f64 {
        if self.is_computed { self.table_rows } else { self.distinct }
    }
}

impl Flow {
    pub fn column(&self, id: ColumnId) -> Column {
        self.columns.get(&id).cloned().unwrap_or_default()
    }

    pub fn computed_column(&self) -> Column {
        let rows = self.columns.values().map(|it| it.table_rows).fold(100.0, f64::max);
        Column { table_rows: rows, is_computed: true, ..Column::default() }
    }

    /// How many different values these columns can have together, if each has that `count`.
    fn distinct(&self, keys: impl IntoIterator<Item = ColumnId>, count: fn(&Column) -> f64) -> f64 {
        let columns = keys.into_iter().map(|it| self.column(it));
        let each = columns.map(|it| (count(&it), it.table_rows));
        let (product, rows) = each.fold((1.0, 1.0), |all, it| (all.0 * it.0, it.1.max(all.1)));
        f64::min(product, rows).max(1.0)
    }

    /// Keeps the rows whose `column` is among the values of `key` in all the rows of `side`.
    pub fn keep_keys_of(&mut self, column: ColumnId, side: &Self, key: ColumnId) {
        let (keys, own) = (side.distinct([key], Column::keys).min(side.rows), self.column(column));
        // The share of an ordered column's rows that pass is the whole table's, in every part of it.
        if !own.is_ordered && !own.span.meets(side.column(key).span) {
            self.rows = 0.0;
        }
        if let Some(own) = self.columns.get_mut(&column).filter(|own| own.keys() > keys) {
            self.rows *= keys / own.keys();
            (own.distinct, own.is_computed) = (keys.max(1.0), false);
        }
    }

    /// Keeps the rows whose `column` lies in `span`. Its values are taken to be spread evenly.
    pub fn keep_range(&mut self, column: ColumnId, span: Span) {
        let Some(own) = self.columns.get_mut(&column).filter(|it| it.span != Span::ALL) else {
            return;
        };
        let both =
            Span { least: own.span.least.max(span.least), most: own.span.most.min(span.most) };
        let share = if own.span.meets(span) { both.room() / own.span.room() } else { 0.0 };
        self.rows *= share;
        own.span = both;
        if !own.is_ordered {
            own.distinct = (own.distinct * share).max(1.0);
        }
    }

    /// `build` is the whole side, of which this task has `own_build` rows. Returns how many of those match.
    pub fn join(&mut self, join: &Join, build: &Self, own_build: f64) -> f64 {
        let probe_keys = self.distinct(join.keys.iter().map(|it| it.probe), Column::keys);
        let build_keys =
            build.distinct(join.keys.iter().map(|it| it.build), Column::keys).min(build.rows);
        let passing = if join.residual.is_empty() { 1.0 } else { USUAL_SELECTIVITY };
        let matches = (passing * build.rows / probe_keys.max(build_keys)).min(MOST_MATCHES);
        let (probed, pairs) = (self.rows, self.rows * matches);
        let found = (probed * (build_keys / probe_keys).min(1.0)).min(pairs);
        let marked = pairs.min(own_build);
        let unmarked = if join.marks.is_some() { 0.0 } else { own_build - marked };
        self.rows = match join.kind {
            JoinKind::Inner => pairs,
            JoinKind::Full => pairs + probed - found + unmarked,
            JoinKind::Outer(Side::Probe) => pairs + probed - found,
            JoinKind::Outer(Side::Build) => pairs + unmarked,
            JoinKind::Semi(Side::Probe) => found,
            JoinKind::Anti(Side::Probe) => probed - found,
            JoinKind::Mark(Side::Probe, _) => probed,
            _ if join.marks.is_some() => 0.0,
            JoinKind::Semi(Side::Build) => marked,
            JoinKind::Anti(Side::Build) => unmarked,
            JoinKind::Mark(Side::Build, _) => own_build,
        };
        for (&id, column) in &build.columns {
            self.columns
                .entry(id)
                .or_insert_with(|| Column { is_ordered: false, ..column.clone() });
        }
        if let ([key], JoinKind::Inner) = (&join.keys[..], join.kind) {
            let both = Column {
                distinct: probe_keys.min(build_keys),
                is_computed: false,
                ..self.column(key.probe)
            };
            self.columns.extend([(key.probe, both.clone()), (key.build, both)]);
        }
        marked
    }

    /// The task has this `share` of all groups.
    pub fn group(&mut self, aggregate: &Aggregate, share: f64) {
        let keys = || aggregate.keys.iter().copied();
        let groups = self.distinct(keys(), |it| it.distinct) * share;
        let ordered = keys().map(|it| self.column(it)).filter(|it| it.is_ordered);
        let in_order =
            ordered.map(|it| self.rows * groups / it.table_rows).fold(f64::MAX, f64::min);
        let sets = aggregate.sets.as_ref().map_or(1, |it| it.nulled.len().min(2)) as f64;
        self.rows = match aggregate.keys.is_empty() {
            true => 1.0,
            false => sets * (-groups * (-self.rows / groups).exp_m1()).min(in_order.max(1.0)),
        };
        let columns = aggregate.group().iter().zip(keys());
        let columns =
            columns.map(|(&id, key)| (id, Column { hot: Arc::default(), ..self.column(key) }));
        self.columns = columns.collect();
    }

    /// What a writer would report of these rows.
    pub fn output(&self, sink: &Sink, rows: Rows) -> Output {
        let width: f64 = sink.columns.iter().map(|&it| self.column(it).width).sum();
        let size = |share: f64| {
            let rows = rows.0 as f64 * share;
            Size { rows: Rows(rows as u64), bytes: Bytes((rows * width) as u64) }
        };
        let frequent = |column: ColumnId, least: f64| {
            let mut hot = self.column(column).hot.to_vec();
            hot.retain(|it| it.1 > least && it.1 * rows.0 as f64 >= FEWEST_HOT_ROWS);
            hot.into_iter().take(MAX_HEAVY_HITTERS)
        };
        let counted = |(hash, share)| (hash, size(share).rows);
        let sketches = sink.sketch.iter().map(|&column| {
            let own @ Column { null_share, span, .. } = self.column(column);
            Sketch {
                column,
                nulls: size(null_share).rows,
                distinct: sketch(column, rows.0 as f64, own.keys()),
                span: if rows.0 == 0 { Span::NONE } else { span },
                heavy: frequent(column, HEAVY_SHARE).map(counted).collect(),
            }
        });
        let (exchange, sketches) = (sink.exchange, sketches.collect());
        let mut output = Output { exchange, size: size(1.0), sketches, ..Output::default() };
        match &sink.layout {
            Layout::Hashed(keys) if keys.is_empty() && rows.0 > 0 => {
                output.hot_buckets = vec![HotBucket { bucket: 0, size: output.size }];
            }
            Layout::Hashed(keys) if keys.len() == 1 => {
                let hot = || frequent(keys[0], HOT_SHARE);
                let bucket =
                    |(hash, share)| HotBucket { bucket: bucket_of(hash), size: size(share) };
                output.hot_buckets = hot().map(bucket).collect();
                output.hot_buckets.sort_by_key(|it| it.bucket);
                output.hot_buckets.dedup_by_key(|it| it.bucket);
                output.hot_keys = hot().map(counted).collect();
            }
            Layout::Sorted(_) => {
                let key = |_| SortBoundary(rand::random::<u64>().to_be_bytes().into());
                output.samples = (0..rows.0.min(SORT_SAMPLES)).map(key).collect();
                output.samples.sort();
            }
            _ => {}
        }
        output
    }
}

/// A sort key is a random number, so this is the share of all keys that are below `boundary`.
pub fn share_below(boundary: &SortBoundary) -> f64 {
    boundary.0.iter().rev().fold(0.0, |share, &byte| (share + f64::from(byte)) / 256.0)
}

/// Of `rows` values drawn from `distinct`. No register passes that of all values, which the column's id
/// decides, so the sketches of many tasks merge to about `distinct`.
fn sketch(column: ColumnId, rows: f64, distinct: f64) -> Distinct {
    if rows == 0.0 {
        return Distinct::default();
    }
    Distinct::from(registers(SKETCH_REGISTERS, column.0.into(), rows, distinct))
}

/// So many of a sketch, for the column with this `seed`.
pub fn registers(count: usize, seed: u64, rows: f64, distinct: f64) -> Vec<u8> {
    let (mut of_column, mut own) =
        (rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed), rand::rng());
    // A register has the greatest rank among its share of the values.
    let rank = |values: f64, draw: f32| {
        let odds = values as f32 / count as f32 / -draw.ln();
        if odds > 1.0 { (odds as u64).ilog2() as u8 + 1 } else { 0 }
    };
    let register = |_| match rank(distinct, of_column.random()) {
        all if all == 0 || rows >= distinct => all,
        all => all.min(rank(rows, own.random())),
    };
    (0..count).map(register).collect()
}
