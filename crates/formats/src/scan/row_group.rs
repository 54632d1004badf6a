//! Reads one row group, decoding each column once.
//!
//! The *early* columns are those that filters read, and the *late* ones the rest of the output. Late
//! columns are decoded for the survivors only. Where few rows survive, those of several batches wait
//! until they fill one, so that late columns are decoded straight into full batches.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::BatchCoalescer;
use datafusion::common::Result;

use super::Shape;
use super::candidates::Candidates;
use super::columns::{Columns, Reader};
use super::files::OpenFile;
use super::prune::Wanted;
use super::row_filter::RowFilter;
use super::row_list::{RowList, UnreadRows};

/// Survivors are gathered into full batches if fewer than one row in this many is left.
const COALESCE_BELOW_ONE_IN: usize = 4;

pub(super) enum Progress {
    Batch(RecordBatch),
    Working,
    Done,
}

impl Progress {
    pub fn of(batch: RecordBatch) -> Self {
        if batch.num_rows() == 0 { Self::Working } else { Self::Batch(batch) }
    }
}

pub(super) struct RowGroupScan {
    columns: Columns,
    unfiltered: UnreadRows,
    /// The output's fields that are early.
    held_fields: Vec<usize>,
    /// The survivors that are waiting, and their values of `held_fields`.
    waiting: Vec<u32>,
    held: BatchCoalescer,
    has_read_late: bool,
}

impl RowGroupScan {
    pub fn new(
        file: &OpenFile,
        wanted: &Wanted,
        shape: &Shape,
        row_filter: &RowFilter,
    ) -> Result<Self> {
        let is_held = |field: &usize| row_filter.reads(*field) && shape.scan.output.contains(field);
        let held_fields: Vec<_> = (0..shape.scan.fields.fields().len()).filter(is_held).collect();
        let schema = Arc::new(shape.scan.fields.project(&held_fields)?);
        let (columns, unfiltered) = Columns::new(file, wanted)?;
        let (waiting, held) = (Vec::new(), BatchCoalescer::new(schema, shape.batch_rows));
        Ok(Self { columns, unfiltered, held_fields, waiting, held, has_read_late: false })
    }

    pub fn step(
        &mut self,
        file: &OpenFile,
        shape: &Shape,
        row_filter: &mut RowFilter,
    ) -> Result<Progress> {
        if let Some(held) = self.held.next_completed_batch() {
            return self.complete(&held, file, shape).map(Progress::of);
        }
        if self.unfiltered.is_empty() {
            return Ok(Progress::Done);
        }
        let rows = self.unfiltered.take(shape.batch_rows);
        let (filtered, undecoded) = (rows.len(), vec![None; shape.scan.fields.fields().len()]);
        let mut decode = Reader(&mut self.columns, file, shape);
        let mut survivors = Candidates::new(rows, undecoded, &mut decode);
        row_filter.filter(&mut survivors)?;
        let are_many = survivors.rows.len() * COALESCE_BELOW_ONE_IN >= filtered;
        if are_many && self.waiting.is_empty() {
            self.has_read_late = true;
            return survivors.output(shape).map(Progress::of);
        }
        if survivors.rows.len() > 0 {
            self.held.push_batch(survivors.batch(&self.held_fields, &self.held.schema())?)?;
            survivors.rows.append_to(&mut self.waiting);
        }
        if are_many || self.unfiltered.is_empty() {
            self.held.finish_buffered_batch()?;
        }
        Ok(Progress::Working)
    }

    /// Adds the late columns to the first of the waiting survivors.
    fn complete(
        &mut self,
        held: &RecordBatch,
        file: &OpenFile,
        shape: &Shape,
    ) -> Result<RecordBatch> {
        let later = self.waiting.split_off(held.num_rows());
        let rows = RowList::from(std::mem::replace(&mut self.waiting, later));
        let is_first = !std::mem::replace(&mut self.has_read_late, true);
        if is_first && self.unfiltered.is_empty() && self.waiting.is_empty() {
            self.columns.confine_to(&rows);
        }
        let mut decoded = vec![None; shape.scan.fields.fields().len()];
        for (&field, column) in self.held_fields.iter().zip(held.columns()) {
            decoded[field] = Some(column.clone());
        }
        let mut decode = Reader(&mut self.columns, file, shape);
        Candidates::new(rows, decoded, &mut decode).output(shape)
    }
}
