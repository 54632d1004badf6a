//! How many values a column is drawn from. Every estimate of a join or of its groups rests on this.
//!
//! A catalog that is wrong about a table's rows still tells most of its columns' values. It tells
//! nothing of a column that had no repeats while the table was smaller: that may be a key, or may
//! refer to one. Such a column is *doubtful*, and is bounded by a sample and by the keys that it meets.

use std::collections::BTreeMap;

use pivotwell_protocol::{ColumnId, ExchangeId, TableId};

use super::{DOUBT_FACTOR, Estimates, Lineage};
use crate::plan::ScanId;

/// A sketch's count of values may be too high by this factor.
const SKETCH_ERROR: f64 = 1.05;
/// A sample overrules a catalog that claims this many times the values that it allows.
const REFUTED: f64 = 1.15;
/// The room between the ends of a sample of consecutive numbers, for each row. It misses the table's ends.
const DENSE: std::ops::Range<f64> = 0.7..1.05;

/// The values that a join key is drawn from, before any filter.
#[derive(Clone, Copy, Debug)]
pub struct Domain {
    pub distinct: f64,
    /// The rows of the table that the column comes from.
    pub table_rows: f64,
    /// The share of the values that filters are known to have left.
    pub narrowed: f64,
    /// Unless `distinct` can be trusted: the fewest values that there can be instead.
    least: Option<f64>,
}

/// What a sample of its table proves about how many values a column has.
#[derive(Clone, Copy, Debug)]
pub struct Sampled {
    least: f64,
    most: f64,
    /// How many would fit between the smallest and the largest that were seen.
    room: f64,
    /// Each place had values of its own, so the places that were not read have others again.
    clustered: bool,
}

impl Domain {
    /// A doubtful column is taken to refer to the smallest key that it meets and that has room for
    /// it. If it is no key itself, any column will do for one.
    pub fn meeting(mut self, others: &[Self]) -> Self {
        let Some(least) = self.least else { return self };
        let keys = others.iter().filter(|it| 2.0 * it.values() > it.table_rows || !self.is_key());
        let roomy = keys.map(Self::values).filter(|values| REFUTED * values > least);
        self.distinct = roomy.fold(self.distinct, f64::min);
        self
    }

    /// Whether its table has about one row for each of its values.
    pub fn is_key(&self) -> bool {
        self.values() > 0.9 * self.table_rows
    }

    /// The same, by statistics that nothing has put in doubt.
    pub fn is_surely_key(&self) -> bool {
        self.is_key() && self.least.is_none()
    }

    fn values(&self) -> f64 {
        self.distinct / self.narrowed
    }
}

impl Estimates {
    /// The domain of a column in a relation of `rows` rows. Knowing nothing, it takes it for a key.
    pub fn domain(&self, column: ColumnId, rows: f64) -> Domain {
        let root = self.root(column);
        let mut domain = match self.lineage.get(&root) {
            Some(&Lineage::Scanned(table)) => self.scanned_domain(root, table),
            _ => Domain { distinct: rows, table_rows: rows, narrowed: 1.0, least: Some(1.0) },
        };
        domain.distinct = domain.distinct.min(self.limit(column, root));
        if let Some(seen) = self.seen.get(&column) {
            // Values that repeat this often in what was seen have mostly shown themselves.
            let clustered = self.sampled.get(&root).is_some_and(|sampled| sampled.clustered);
            if domain.least.is_some() && !clustered && seen.rows > 20.0 * seen.distinct {
                domain.distinct = domain.distinct.min(2.0 * seen.distinct);
            }
            domain.distinct = domain.distinct.max(seen.distinct);
            domain.least = domain.least.map(|least| least.max(seen.distinct));
        }
        if let Some(&narrowed) = self.narrowed.get(&column) {
            domain.narrowed = (narrowed / domain.distinct).min(1.0);
            domain.distinct = domain.distinct.min(narrowed);
        }
        domain.distinct = domain.distinct.max(1.0);
        domain
    }

    /// The fewest values that `column` can have, if only a sample tells of them.
    pub fn fewest_values(&self, column: ColumnId, domain: Domain) -> f64 {
        let sampled = self.sampled.get(&self.root(column));
        sampled.and(domain.least).map_or(domain.distinct, |least| least.min(domain.distinct))
    }

    /// How many values some columns have together. Those of one scan have no more than it has rows.
    pub fn combinations(&self, columns: &[ColumnId], rows: f64) -> f64 {
        let mut by_scan = BTreeMap::new();
        for &column in columns {
            *by_scan.entry(self.scan_of(column)).or_insert(1.0) *=
                self.domain(column, rows).distinct;
        }
        let most = |scan: Option<ScanId>| scan.map_or(rows, |scan| self.scan_rows(scan));
        by_scan.into_iter().map(|(scan, values)| most(scan).clamp(1.0, values)).product()
    }

    pub fn scan_of(&self, column: ColumnId) -> Option<ScanId> {
        self.scanned_by.get(&self.root(column)).copied()
    }

    /// The most values that a column's type and range allow. A table can outgrow its known range.
    fn limit(&self, column: ColumnId, root: ColumnId) -> f64 {
        let of = |column: ColumnId| self.columns[column.index()].distinct_limit.unwrap_or(f64::MAX);
        let room = self.sampled.get(&root).map_or(0.0, |sampled| sampled.room);
        let limit = self.ancestry(column).map(of).fold(f64::MAX, f64::min);
        if limit < of(root) { limit } else { limit.max(room) }
    }

    fn scanned_domain(&self, column: ColumnId, table: TableId) -> Domain {
        let table_rows = self.table_rows[table.index()].max(1.0);
        let catalog_rows = (self.tables[table.index()].catalog_rows.0 as f64).max(1.0);
        let (distinct, doubtful) = match self.columns[column.index()].distinct {
            None => (table_rows, true),
            // A column that was nearly a key has grown or shrunk with its table. Others have not.
            Some(distinct) if distinct * 10.0 > catalog_rows || catalog_rows <= 1.0 => (
                distinct.max(1.0) * table_rows / catalog_rows,
                self.doubts(table) && table_rows > catalog_rows,
            ),
            // A table that has outgrown its statistics may have any number of new values.
            Some(distinct) => (distinct, self.doubts(table) && table_rows > catalog_rows),
        };
        let sampled = self.sampled.get(&column);
        let (least, most) = sampled.map_or((1.0, table_rows), |it| (it.least, it.most));
        let outgrown = least > DOUBT_FACTOR * distinct;
        let refuted = outgrown || doubtful && distinct > REFUTED * most;
        let distinct = table_rows.min(if refuted { most } else { distinct });
        Domain {
            distinct,
            table_rows,
            narrowed: 1.0,
            least: (doubtful || outgrown).then_some(least),
        }
    }

    /// Learns what a sample of this `share` of a table proves about its columns' values.
    pub fn observe_sample(&mut self, table: TableId, sample: ExchangeId, share: f64) {
        let sample = &self.exchanges[sample.index()];
        let rows = sample.size.rows;
        for sketch in sample.sketches.iter().filter(|sketch| rows > sketch.nulls) {
            let present = (rows.0 - sketch.nulls.0) as f64;
            let distinct = sketch.distinct.estimate().clamp(1.0, present);
            // The rest of the table repeats its values at least as often as the sample does.
            let most = self.table_rows[table.index()] * distinct / rows.0 as f64;
            let (room, table_rows) = (sketch.span.room(), self.table_rows[table.index()]);
            // In a table that is in its order a value's rows lie together, so each place has its share.
            let is_ordered = 2.0 * sample.room_apart[&sketch.column] < room;
            // Values that never repeat, and have about a place each, are the table's own numbers.
            let is_dense =
                distinct * SKETCH_ERROR > present && DENSE.contains(&(room / table_rows));
            let least = match (is_dense, is_ordered) {
                (true, _) => most,
                (false, true) => distinct / share,
                (false, false) => drawn_from(present, distinct / SKETCH_ERROR),
            };
            let least = least.min(most);
            let clustered = 2.0 * distinct > sample.values_apart[&sketch.column];
            self.sampled.insert(sketch.column, Sampled { least, most, room, clustered });
        }
    }
}

/// How many equally common values give `distinct` in `draws`. Skew or order would take more.
fn drawn_from(draws: f64, distinct: f64) -> f64 {
    (0..100).fold(distinct, |values, _| distinct / -(-draws / values).exp_m1())
}
