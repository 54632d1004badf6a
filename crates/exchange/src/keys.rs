//! The order of a sorted output. Keys are not stored: they are encoded from the rows when needed.

use std::iter::once;
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::compute::SortOptions;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use pivotwell_protocol::{AttemptId, SortBoundary};
use pivotwell_runtime::key_sort::KeySort;

use super::packer::Packer;

type Result<T> = std::result::Result<T, ArrowError>;

const MAX_SAMPLES: usize = 64;
/// The samples of all runs are not reserved, so neighbours are merged when there are so many.
const MOST_HELD_SAMPLES: usize = 64 * MAX_SAMPLES;
/// Its multiples have fractions that are spread evenly, however many are taken.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

#[derive(Debug)]
pub(super) struct KeyOrder {
    /// Positions in the stored schema. There is at least one.
    columns: Vec<usize>,
    converter: RowConverter,
}

impl KeyOrder {
    pub fn new(stored: &Schema, keys: Vec<(usize, SortOptions)>) -> Result<Self> {
        let fields = keys.iter().map(|&(column, options)| {
            SortField::new_with_options(stored.field(column).data_type().clone(), options)
        });
        let converter = RowConverter::new(fields.collect())?;
        Ok(Self { columns: keys.into_iter().map(|(column, _)| column).collect(), converter })
    }

    fn encode(&self, batch: &RecordBatch, rows: Range<usize>) -> Result<Rows> {
        let column = |&index: &usize| batch.column(index).slice(rows.start, rows.len());
        self.converter.convert_columns(&self.columns.iter().map(column).collect::<Vec<_>>())
    }

    pub fn key_at(&self, batch: &RecordBatch, row: usize) -> Result<SortBoundary> {
        Ok(SortBoundary(self.encode(batch, row..row + 1)?.row(0).data().to_vec()))
    }

    /// The positions of the plain `rows` in key order.
    pub fn sort(&self, rows: &Packer, samples: &mut Samples) -> Result<Vec<u32>> {
        let mut keys = self.converter.empty_rows(rows.rows(), 0);
        for piece in 0..rows.plain_pieces(self.columns[0]).len() {
            let columns: Vec<_> =
                self.columns.iter().map(|&i| rows.plain_pieces(i)[piece].clone()).collect();
            self.converter.append(&mut keys, &columns)?;
        }
        let key = |row: u32| keys.row(row as usize).data();
        let order = KeySort::new(&keys, once(0..keys.num_rows())).finish();
        for rows in order.chunks(order.len().div_ceil(MAX_SAMPLES).max(1)) {
            samples.push(key(rows[(samples.phase * rows.len() as f64) as usize]), rows.len());
        }
        samples.phase = (samples.phase + GOLDEN_RATIO).fract();
        Ok(order)
    }

    /// How many rows of the sorted `batch` have a key below `boundary`.
    pub fn rows_below(&self, batch: &RecordBatch, boundary: &SortBoundary) -> Result<usize> {
        let (mut low, mut high) = (0, batch.num_rows());
        while low < high {
            let middle = low.midpoint(high);
            if self.key_at(batch, middle)? < *boundary {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }
}

/// Keys from every run, each with the number of rows that it stands for.
#[derive(Default)]
pub(super) struct Samples {
    keys: Vec<(SortBoundary, usize)>,
    /// Where the next sample lies among the rows that it stands for, from 0 to 1. It differs between runs and
    /// between outputs. Those often have like keys, and would all report the same few places among them.
    phase: f64,
}

impl Samples {
    pub fn of(attempt: AttemptId) -> Self {
        Self { keys: Vec::new(), phase: (0.5 + f64::from(attempt.0) * GOLDEN_RATIO).fract() }
    }

    fn push(&mut self, key: &[u8], stands_for: usize) {
        if self.keys.len() == MOST_HELD_SAMPLES {
            self.keys.sort_unstable();
            let merged = |[first, second]: &[(SortBoundary, usize); 2]| {
                (if first.1 > second.1 { &first.0 } else { &second.0 }.clone(), first.1 + second.1)
            };
            self.keys = self.keys.as_chunks().0.iter().map(merged).collect();
        }
        let start = &key[..key.len().min(SortBoundary::SAMPLE_BYTES)];
        self.keys.push((SortBoundary(start.to_vec()), stands_for));
    }

    /// The keys of evenly spaced rows of the whole output, in order.
    pub fn finish(mut self) -> Vec<SortBoundary> {
        self.keys.sort_unstable();
        let rows: usize = self.keys.iter().map(|(_, rows)| rows).sum();
        let count = MAX_SAMPLES.min(rows);
        let (mut chosen, mut passed) = (Vec::with_capacity(count), 0);
        for (key, stands_for) in self.keys {
            passed += stands_for;
            while chosen.len() < count
                && (chosen.len() as f64 + self.phase) * (rows as f64) < (count * passed) as f64
            {
                chosen.push(key.clone());
            }
        }
        chosen
    }
}
