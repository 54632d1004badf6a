//! What the planner believes. It starts as the catalog, and counts overwrite it as they come in.
//!
//! Beliefs change speed, never answers. Only an [`Exchange`]'s committed sizes and spans, and
//! the zones of files, are ever relied on.

mod domain;
mod exchange;
mod guards;
mod output_sums;

use std::collections::{BTreeMap, BTreeSet};

pub use domain::Domain;
use domain::Sampled;
pub use exchange::{Exchange, buckets_besides, in_buckets, restricted, selected_buckets};
pub use guards::Scans;
use pivotwell_protocol::{
    Blocks, Bytes, ColumnId, ExchangeId, ExprId, JoinId, Layout, Rows, Selection, Size, Sketch,
    TableId,
};

use crate::effort::Effort;
use crate::plan::{Join, ScanId};
use crate::query::{Column, Expr, Filing, PartitionTotals, RoundOrder, Table};

/// A catalog whose row count is off by more than this is not believed about distinct values either.
const DOUBT_FACTOR: f64 = 2.0;
/// The reports of fewer outputs are quicker to walk than the hot buckets of their exchange.
const FEW_OUTPUTS: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Estimates {
    pub effort: Effort,
    pub columns: Vec<Column>,
    pub exprs: Vec<Expr>,
    pub tables: Vec<Table>,
    pub filing: Option<Filing>,
    /// The columns that number the rounds of a recursion, whose rows come in that order.
    pub round_numbers: BTreeSet<ColumnId>,
    /// Each under the result of its first call.
    pub windows_by_round: BTreeMap<ColumnId, RoundOrder>,
    /// The same, for a window that has another form for giant partitions.
    pub window_totals: BTreeMap<ColumnId, PartitionTotals>,
    /// For the keys of a sort under a limit, whether every such sort has no ties.
    pub total_orders: BTreeMap<BTreeSet<ColumnId>, bool>,
    /// By [`TableId`].
    pub table_rows: Vec<f64>,
    /// By [`ScanId`].
    pub scans: Vec<ScanEstimates>,
    /// By [`ExchangeId`].
    pub exchanges: Vec<Exchange>,
    /// By how much the inner join of two columns was seen to differ from its estimate.
    pub corrections: BTreeMap<(ColumnId, ColumnId), f64>,
    /// The same for a join of any other kind.
    pub join_corrections: BTreeMap<JoinId, f64>,
    /// The shares that filters outside scans have been seen to keep, where that was more than guessed.
    pub kept_shares: BTreeMap<ExprId, f64>,
    /// The estimated rows of each shared subplan.
    pub shared_rows: Vec<f64>,
    /// The columns that may become weights, each with the call that counts it.
    pub weights: Vec<(ColumnId, ExprId)>,
    pub in_place: crate::in_place::InPlaceNotes,
    /// By [`TableId`].
    listed_rows: Vec<Rows>,
    /// The tables whose rows no longer rest on the catalog.
    counted: BTreeSet<TableId>,
    lineage: BTreeMap<ColumnId, Lineage>,
    scanned_by: BTreeMap<ColumnId, ScanId>,
    /// The keys of the joins that fetch columns late.
    row_positions: BTreeSet<ColumnId>,
    seen: BTreeMap<ColumnId, Seen>,
    sampled: BTreeMap<ColumnId, Sampled>,
    /// Columns that a filter has confined to this many values.
    narrowed: BTreeMap<ColumnId, f64>,
    guards: BTreeMap<ExprId, Scans>,
}

#[derive(Clone, Debug)]
pub struct ScanEstimates {
    pub table: TableId,
    pub columns: Vec<ColumnId>,
    pub filtered: bool,
    pub selectivity: f64,
    /// Of the rows that pass the filters, the share that pass the runtime filters too.
    pub runtime_selectivity: f64,
    /// If runtime filters have come since it was last counted: the rows that it had without them.
    pub untried: Option<f64>,
    /// If its last sample found rows: the share that passed, and at how many places it looked.
    pub sampled: Option<(f64, usize)>,
    /// Rows that are known to pass the filters.
    pub counted: Rows,
    /// There are no others.
    pub exact: bool,
}

impl ScanEstimates {
    /// The share of its rows that is expected to pass, if this `share` has in its first `slices`, which
    /// are the part `done` of it.
    ///
    /// The rows that pass often lie together, so a slice tells of the others no more than a place of a
    /// sample does, however many rows it has. Each has one vote on the part that is not done.
    pub fn pooled(&self, share: f64, slices: usize, done: f64) -> f64 {
        let Some((sampled, places)) = self.sampled else { return share };
        // Runtime filters may have come since.
        let sampled = sampled.min(self.selectivity * self.runtime_selectivity).max(share);
        let (slices, places) = (slices as f64, places as f64);
        done * share + (1.0 - done) * (slices * share + places * sampled) / (slices + places)
    }

    /// Learns that this `share` of the rows pass whatever filters it has.
    pub fn observe(&mut self, share: f64) {
        if self.runtime_selectivity < 1.0 {
            self.observe_narrowed(share);
        } else {
            self.selectivity = share;
        }
    }

    /// Learns that this `share` of the rows pass the filters and the runtime filters together.
    pub fn observe_narrowed(&mut self, share: f64) {
        self.selectivity = self.selectivity.max(share);
        self.runtime_selectivity = share / self.selectivity.max(f64::MIN_POSITIVE);
    }
}

#[derive(Clone, Copy, Debug)]
enum Lineage {
    Scanned(TableId),
    Derived(ColumnId),
}

/// The latest sketch of a column.
#[derive(Clone, Debug)]
struct Seen {
    rows: f64,
    distinct: f64,
    null_share: f64,
    heavy: Vec<(u64, f64)>,
}

impl Estimates {
    pub fn new(columns: Vec<Column>, exprs: Vec<Expr>, tables: Vec<Table>) -> Self {
        let table_rows = tables.iter().map(|table| table.catalog_rows.0 as f64).collect();
        let listed_rows = tables.iter().map(|table| table.files.files().summary().rows).collect();
        let weights = (0..).map(ColumnId).zip(&columns);
        let weights = weights.filter_map(|(id, it)| Some((id, it.weight_call?))).collect();
        Self { columns, exprs, tables, table_rows, listed_rows, weights, ..Self::default() }
    }

    pub fn add_scan(
        &mut self,
        table: TableId,
        fields: &[(usize, ColumnId)],
        filtered: bool,
        selectivity: f64,
    ) -> ScanId {
        self.lineage.extend(fields.iter().map(|field| (field.1, Lineage::Scanned(table))));
        self.note_fields(ScanId(self.scans.len()), fields);
        let columns = fields.iter().map(|field| field.1).collect();
        self.scans.push(ScanEstimates {
            table,
            columns,
            filtered,
            selectivity,
            runtime_selectivity: 1.0,
            untried: None,
            sampled: None,
            counted: Rows(0),
            exact: false,
        });
        ScanId(self.scans.len() - 1)
    }

    pub fn note_fields(&mut self, scan: ScanId, fields: &[(usize, ColumnId)]) {
        self.scanned_by.extend(fields.iter().map(|field| (field.1, scan)));
    }

    pub fn has_row_positions(&self) -> bool {
        !self.row_positions.is_empty()
    }

    pub fn add_row_position(&mut self, scan: ScanId, column: ColumnId) {
        self.lineage.insert(column, Lineage::Scanned(self.scans[scan.0].table));
        self.scanned_by.insert(column, scan);
        self.row_positions.insert(column);
    }

    pub fn is_row_position(&self, column: ColumnId) -> bool {
        self.row_positions.contains(&column)
    }

    /// The table whose late columns `join` fetches, if it is such a join.
    pub fn fetched_table(&self, join: &Join) -> Option<&Table> {
        let key = join.keys.iter().find(|key| self.is_row_position(key.probe))?;
        Some(&self.tables[self.scans[self.scan_of(key.probe)?.0].table.index()])
    }

    /// Notes that `column` is a function of `source`, and so has no more distinct values.
    pub fn derive(&mut self, column: ColumnId, source: ColumnId) {
        if !self.ancestry(source).any(|ancestor| ancestor == column) {
            self.lineage.entry(column).or_insert(Lineage::Derived(source));
        }
    }

    /// The column that this one is a function of, through any views and casts.
    pub fn root(&self, column: ColumnId) -> ColumnId {
        self.ancestry(column).last().unwrap_or(column)
    }

    fn ancestry(&self, column: ColumnId) -> impl Iterator<Item = ColumnId> {
        std::iter::successors(Some(column), |column| match self.lineage.get(column) {
            Some(Lineage::Derived(source)) => Some(*source),
            _ => None,
        })
    }

    pub fn add_exchange(&mut self, layout: Layout, expected: Size) -> ExchangeId {
        self.exchanges.push(Exchange::new(layout, expected));
        ExchangeId(self.exchanges.len() as u32 - 1)
    }

    pub fn exchange(&self, id: ExchangeId) -> &Exchange {
        &self.exchanges[id.index()]
    }

    pub fn exchange_mut(&mut self, id: ExchangeId) -> &mut Exchange {
        &mut self.exchanges[id.index()]
    }

    pub fn expr(&self, id: ExprId) -> &Expr {
        &self.exprs[id.index()]
    }

    pub fn scan_rows(&self, id: ScanId) -> f64 {
        let scan = &self.scans[id.0];
        self.table_rows[scan.table.index()] * scan.selectivity * scan.runtime_selectivity
    }

    /// The rows that the files' footers add up to.
    pub fn listed_rows(&self, table: TableId) -> Rows {
        self.listed_rows[table.index()]
    }

    /// Learns how many rows a table has, and returns how many it was believed to have.
    pub fn count_table(&mut self, table: TableId) -> f64 {
        self.counted.insert(table);
        let rows = self.listed_rows(table).0 as f64;
        std::mem::replace(&mut self.table_rows[table.index()], rows)
    }

    pub fn is_counted(&self, table: TableId) -> bool {
        self.counted.contains(&table)
    }

    /// The columns that the query reads from a table.
    pub fn columns_of(&self, table: TableId) -> Vec<ColumnId> {
        let scan = self.scans.iter().find(|scan| scan.table == table);
        scan.map(|scan| scan.columns.clone()).unwrap_or_default()
    }

    pub fn doubts(&self, table: TableId) -> bool {
        let catalog = self.tables[table.index()].catalog_rows.0 as f64;
        factor_between(catalog, self.table_rows[table.index()]) > DOUBT_FACTOR
    }

    pub fn width<'a>(&self, columns: impl IntoIterator<Item = &'a ColumnId>) -> f64 {
        columns.into_iter().map(|column| self.columns[column.index()].width).sum()
    }

    pub fn size<'a>(&self, rows: f64, columns: impl IntoIterator<Item = &'a ColumnId>) -> Size {
        Size { rows: Rows(rows.round() as u64), bytes: Bytes((rows * self.width(columns)) as u64) }
    }

    /// The estimated size of sealed blocks. It is exact when they span all buckets.
    pub fn parts_size(&self, parts: &[Blocks]) -> Size {
        self.effort.burn(parts.len());
        parts.iter().map(|part| self.exchange(part.exchange).size_of(part)).sum()
    }

    /// A measured size that these blocks cannot exceed.
    pub fn parts_bound(&self, parts: &[Blocks]) -> Size {
        self.effort.burn(parts.len());
        let mut ranges = Vec::from_iter(parts.iter().map(|it| (it.exchange, it.outputs.clone())));
        ranges.sort_unstable_by_key(|(exchange, outputs)| (*exchange, outputs.start));
        ranges.dedup_by(|next, last| {
            let touches = next.0 == last.0 && next.1.start <= last.1.end;
            last.1.end = if touches { last.1.end.max(next.1.end) } else { last.1.end };
            touches
        });
        ranges.iter().map(|(id, outputs)| self.exchange(*id).size_of_outputs(outputs)).sum()
    }

    /// The buckets that stood out in these blocks, with their sizes there.
    pub fn hot_buckets(&self, parts: &[Blocks]) -> BTreeMap<u16, Size> {
        let mut hot = BTreeMap::new();
        for part in parts {
            let exchange = self.exchange(part.exchange);
            let buckets = selected_buckets(&part.selection);
            // Of a few outputs, only the buckets that they reported themselves can be hot in them.
            if part.outputs.len() < exchange.outputs.len().min(FEW_OUTPUTS) {
                let own = exchange.hot_buckets_of(&part.outputs);
                for bucket in own.into_iter().filter(|bucket| buckets.contains(bucket)) {
                    let inside = in_buckets(std::slice::from_ref(part), bucket..bucket + 1);
                    *hot.entry(bucket).or_default() += self.parts_size(&inside);
                }
                continue;
            }
            for (&bucket, &size) in exchange.hot_buckets.range(buckets) {
                let whole = part.outputs.len() == exchange.outputs.len()
                    && matches!(&part.selection, Selection::Buckets(own)
                        if own.share_of(&(bucket..bucket + 1).into()) == 1.0);
                let inside =
                    || self.parts_size(&in_buckets(std::slice::from_ref(part), bucket..bucket + 1));
                *hot.entry(bucket).or_default() += if whole { size } else { inside() };
            }
        }
        hot
    }

    /// The layout that all of these blocks have, if they agree.
    pub fn parts_layout(&self, parts: &[Blocks]) -> Option<&Layout> {
        let mut layouts = parts.iter().map(|part| &self.exchange(part.exchange).layout);
        let first = layouts.next()?;
        layouts.all(|layout| layout == first).then_some(first)
    }

    /// Learns the distribution of key columns from `rows` rows that were sketched.
    pub fn observe_sketches(&mut self, sketches: &[Sketch], rows: Rows) {
        let rows = rows.0 as f64;
        for sketch in sketches.iter().filter(|_| rows > 0.0) {
            let seen = Seen {
                rows,
                distinct: sketch.distinct.estimate().clamp(1.0, rows),
                null_share: sketch.nulls.0 as f64 / rows,
                heavy: sketch
                    .heavy
                    .iter()
                    .map(|&(hash, count)| (hash, count.0 as f64 / rows))
                    .collect(),
            };
            self.seen.insert(sketch.column, seen);
        }
    }

    /// Learns how wide columns are. Fixed-width ones were right, so the wide ones take the error.
    pub fn observe_width(&mut self, columns: &[ColumnId], size: Size) {
        const WIDEST_FIXED: f64 = 16.0;
        let wide: Vec<_> = columns
            .iter()
            .filter(|column| self.columns[column.index()].width >= WIDEST_FIXED)
            .collect();
        if size.rows.0 == 0 || wide.is_empty() {
            return;
        }
        let believed = self.width(wide.iter().copied());
        let observed = size.bytes.0 as f64 / size.rows.0 as f64 - (self.width(columns) - believed);
        for column in wide {
            let width = &mut self.columns[column.index()].width;
            *width = (*width * observed / believed).max(WIDEST_FIXED);
        }
    }

    pub fn narrow(&mut self, column: ColumnId, distinct: f64) {
        let narrowed = self.narrowed.entry(column).or_insert(distinct);
        *narrowed = narrowed.min(distinct).max(1.0);
    }

    pub fn forget_runtime_filters(&mut self) {
        self.narrowed.clear();
        self.scans
            .iter_mut()
            .for_each(|scan| (scan.runtime_selectivity, scan.untried) = (1.0, None));
    }

    pub fn seen_distinct(&self, column: ColumnId) -> Option<f64> {
        self.seen.get(&column).map(|seen| seen.distinct)
    }

    /// The most frequent values of a column: their hashes and their shares of its rows.
    pub fn heavy(&self, column: ColumnId) -> &[(u64, f64)] {
        self.seen.get(&column).map_or(&[], |seen| &seen.heavy)
    }

    pub fn null_share(&self, column: ColumnId) -> f64 {
        self.seen
            .get(&column)
            .map_or(self.columns[column.index()].null_share, |seen| seen.null_share)
    }
}

/// How far apart two counts are, as a factor of at least 1.
pub fn factor_between(a: f64, b: f64) -> f64 {
    a.max(b).max(1.0) / a.min(b).max(1.0)
}
