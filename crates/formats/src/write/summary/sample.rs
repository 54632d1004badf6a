//! An even sample of rows that can be merged with others.
//!
//! Each row has a random *draw* between 0 and 1, and the sample is all rows whose draw is below a limit. The
//! limit falls as rows come, and two samples merge under the lower of theirs. Draws above it are never made.

use arrow::array::{BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, filter_record_batch, take_record_batch};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use pivotwell_operators::join::compact;

/// The most that a table's sample has.
pub const SAMPLE_ROWS: usize = 4096;
pub const SAMPLE_BYTES: usize = 2 << 20;
/// What any array takes, however short.
const COLUMN_BYTES: usize = 1024;

pub(super) struct Sample {
    schema: SchemaRef,
    most_rows: usize,
    pub batches: Vec<RecordBatch>,
    /// One for each row of the `batches`.
    pub draws: Vec<f64>,
    pub below: f64,
}

impl Sample {
    pub fn new(schema: SchemaRef, most_rows: usize) -> Self {
        Self { schema, most_rows, batches: Vec::new(), draws: Vec::new(), below: 1.0 }
    }

    pub fn draw_from(&mut self, batch: &RecordBatch) -> Result<()> {
        let gap = || ((1.0 - rand::random::<f64>()).ln() / (-self.below).ln_1p()) as usize;
        let rows = std::iter::successors(Some(gap()), |row| row.checked_add(gap())?.checked_add(1));
        let rows = rows.take_while(|&row| row < batch.num_rows());
        let rows = UInt32Array::from_iter_values(rows.map(|row| row as u32));
        if rows.is_empty() {
            return Ok(());
        }
        let draws = (0..rows.len()).map(|_| self.below * rand::random::<f64>()).collect();
        self.add(vec![compact(&take_record_batch(batch, &rows)?)?], draws, self.below)
    }

    /// Takes the sample of other rows.
    pub fn add(&mut self, batches: Vec<RecordBatch>, draws: Vec<f64>, below: f64) -> Result<()> {
        self.batches.extend(batches);
        self.draws.extend(draws);
        self.below = self.below.min(below);
        let is_full = self.draws.len() > 2 * self.most_rows || self.bytes() > 2 * self.most_bytes();
        if is_full { self.trim() } else { Ok(()) }
    }

    pub fn rows(&self) -> Result<RecordBatch> {
        let is_drawn = BooleanArray::from_iter(self.draws.iter().map(|&it| Some(it < self.below)));
        Ok(filter_record_batch(&concat_batches(&self.schema, &self.batches)?, &is_drawn)?)
    }

    /// Leaves one batch, of rows that are all below the limit and within the bounds of size.
    pub fn trim(&mut self) -> Result<()> {
        let all = concat_batches(&self.schema, &std::mem::take(&mut self.batches))?;
        let mut kept = Vec::from_iter(std::mem::take(&mut self.draws).into_iter().zip(0..));
        kept.retain(|it| it.0 < self.below);
        kept.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut rows = self.most_rows;
        loop {
            self.below = kept.get(rows).map_or(self.below, |first_out| first_out.0);
            kept.truncate(rows);
            let taken = UInt32Array::from_iter_values(kept.iter().map(|it| it.1));
            self.batches = vec![compact(&take_record_batch(&all, &taken)?)?];
            if kept.is_empty() || self.bytes() <= self.most_bytes() {
                self.draws = kept.into_iter().map(|it| it.0).collect();
                return Ok(());
            }
            rows = kept.len() * self.most_bytes() / self.bytes();
        }
    }

    fn bytes(&self) -> usize {
        self.batches.iter().map(RecordBatch::get_array_memory_size).sum()
    }

    fn most_bytes(&self) -> usize {
        SAMPLE_BYTES / SAMPLE_ROWS * self.most_rows + COLUMN_BYTES * self.schema.fields().len()
    }
}
