//! Counts how often a join repeats the rows that an aggregate above it adds up.
//!
//! Where any two copies of a row are a repeat, all pairs are counted, by their row numbers alone. Where columns of
//! the other side can tell copies apart, or weigh them, a sample of the pairs is hashed.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use parking_lot::Mutex;
use pivotwell_protocol::Side;
use pivotwell_protocol::repeats::Repeats;
use pivotwell_runtime::hash::hash_rows;

use super::candidates::Pairs;
use super::output::{Projection, Sources};
use super::shape::Shape;
use super::{JoinCounters, JoinTable, NO_ROW};

/// So many pairs are hashed in one pass over a table.
const PAIRS_HASHED: usize = 4096;
/// They are all those of about so many of its rows, so that a row's copies are found wherever they come.
const BUILD_ROWS_HASHED: usize = 512;

/// A measure that comes from one side alone.
pub struct Watch {
    pub measure: u32,
    pub side: Side,
    /// Columns of the other side.
    pub telling: Projection,
    pub weights: Projection,
}

/// What a pass has seen, for each of its shape's watches.
pub struct Watcher {
    counters: Arc<JoinCounters>,
    seen: Mutex<[Seen; 2]>,
}

#[derive(Default)]
struct Seen {
    batches: u64,
    last_probe_row: Option<u32>,
    build_rows: Vec<u64>,
    hashes: HashSet<(u64, u32, u64)>,
    hashed: usize,
}

impl Watch {
    pub fn width(&self) -> usize {
        self.telling.schema.fields().len()
    }

    fn needs_hashes(&self) -> bool {
        self.width() + self.weights.schema.fields().len() > 0
    }
}

impl Watcher {
    pub fn of(shape: &Shape, counters: &Arc<JoinCounters>) -> Option<Arc<Self>> {
        let new = || Arc::new(Self { counters: counters.clone(), seen: Mutex::default() });
        (!shape.watches.is_empty()).then(new)
    }

    pub fn begin_batch(&self) {
        for seen in self.seen.lock().iter_mut() {
            (seen.batches, seen.last_probe_row) = (seen.batches + 1, None);
        }
    }

    /// The `pairs` come out of the join, in the order of their probe rows.
    pub fn see(
        &self,
        shape: &Shape,
        table: &JoinTable,
        sources: Sources,
        pairs: &Pairs,
    ) -> Result<()> {
        if pairs.probe.is_empty() || pairs.build.is_empty() {
            return Ok(());
        }
        for (watch, seen) in shape.watches.iter().zip(self.seen.lock().iter_mut()) {
            let is_unique = table.groups().is_none() && watch.weights.schema.fields().is_empty();
            let (rows, copies) = match watch.side {
                Side::Probe if is_unique => (pairs.len() as u64, pairs.len() as u64),
                _ if watch.needs_hashes() => seen.hash(watch, table, sources, pairs)?,
                Side::Probe => seen.count_probe_rows(&pairs.probe),
                Side::Build => seen.count_build_rows(&pairs.build, table),
            };
            let repeats = Repeats { measure: watch.measure, rows, copies };
            self.counters.repeats.lock()[usize::from(watch.side == Side::Build)].add(repeats);
        }
        Ok(())
    }
}

/// Each returns how many new rows it has seen, and how many copies of any.
impl Seen {
    fn count_probe_rows(&mut self, rows: &[u32]) -> (u64, u64) {
        let changes: u32 = rows.iter().zip(&rows[1..]).map(|(a, b)| u32::from(a != b)).sum();
        let is_new = self.last_probe_row.replace(rows[rows.len() - 1]) != Some(rows[0]);
        (u64::from(changes) + u64::from(is_new), rows.len() as u64)
    }

    fn count_build_rows(&mut self, rows: &[u32], table: &JoinTable) -> (u64, u64) {
        if self.build_rows.is_empty() {
            self.build_rows = vec![0; table.len().div_ceil(64)];
        }
        let (mut new, mut copies) = (0, 0);
        for &row in rows.iter().filter(|&&row| row != NO_ROW) {
            let (word, bit) = (&mut self.build_rows[row as usize / 64], 1 << (row % 64));
            (new, copies) = (new + u64::from(*word & bit == 0), copies + 1);
            *word |= bit;
        }
        (new, copies)
    }

    fn hash(
        &mut self,
        watch: &Watch,
        table: &JoinTable,
        sources: Sources,
        pairs: &Pairs,
    ) -> Result<(u64, u64)> {
        let skipped = match watch.side {
            Side::Probe => 0,
            Side::Build => (table.len() / BUILD_ROWS_HASHED).next_power_of_two() as u32 - 1,
        };
        let all = pairs.probe.iter().zip(&pairs.build);
        let chosen = all.filter(|it| it.1 & skipped == 0 && *it.1 != NO_ROW);
        let (probe, build) = chosen.take(PAIRS_HASHED - self.hashed).unzip();
        let sample = Pairs { probe, build };
        if sample.is_empty() {
            return Ok((0, 0));
        }
        self.hashed += sample.len();
        let (mut hashes, mut copies) = (Vec::new(), vec![1_u64; sample.len()]);
        hash_rows(watch.telling.view(sources, &sample)?.columns(), sample.len(), &mut hashes)?;
        let weights = watch.weights.view(sources, &sample)?;
        for weights in weights.columns().iter().filter_map(|it| it.as_primitive_opt::<Int64Type>())
        {
            for (at, copies) in copies.iter_mut().enumerate().filter(|it| weights.is_valid(it.0)) {
                *copies = copies.saturating_mul(weights.value(at) as u64);
            }
        }
        let (batch, rows) = match watch.side {
            Side::Probe => (self.batches, sample.probe),
            Side::Build => (0, sample.build),
        };
        let before = self.hashes.len();
        self.hashes.extend(rows.into_iter().zip(hashes).map(|(row, hash)| (batch, row, hash)));
        Ok(((self.hashes.len() - before) as u64, copies.into_iter().fold(0, u64::saturating_add)))
    }
}
