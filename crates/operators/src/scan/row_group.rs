//! Reads one row group, decoding each column once and as late as possible.
//!
//! The *early* columns, which filters read, are decoded and sifted a window at a time. Only then
//! are the *late* columns decoded, for the window's survivors. With none, they are never read.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanBufferBuilder, RecordBatch, RecordBatchOptions, new_null_array,
};
use arrow::compute::{BatchCoalescer, CastOptions};
use arrow::datatypes::SchemaRef;
use datafusion::common::nested_struct::cast_column;
use datafusion::common::{Result, internal_datafusion_err};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder, RowSelection,
};
use pivotwell_protocol::{Error, SqlState};

use super::Shape;
use super::files::{OpenFile, fail};
use super::prune::Wanted;
use super::sieve::Sieve;

/// A window ends when its survivors' early columns reach this size.
const WINDOW_BYTES: usize = 8 << 20;

/// What a column's decoder is taken to hold at most: a dictionary, a page and its compressed form.
const DECODER_BYTES: i64 = 4 << 20;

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

/// About how much memory reading a row group takes.
pub(super) fn footprint(file: &OpenFile, row_group: usize) -> usize {
    let leaves = file.footer.parquet_schema();
    let chunks = file.footer.metadata().row_group(row_group).columns().iter().enumerate();
    chunks
        .filter(|(leaf, _)| file.roots.contains(&Some(leaves.get_column_root_idx(*leaf))))
        .map(|(_, chunk)| chunk.uncompressed_size().saturating_mul(2).clamp(0, DECODER_BYTES))
        .sum::<i64>() as usize
}

pub(super) struct RowGroupScan {
    wanted: Wanted,
    early: Columns,
    /// The early fields that the output has, and the output's other fields.
    held: Vec<usize>,
    held_schema: SchemaRef,
    late: Vec<usize>,
    /// The survivors' `held` columns, on their way into full batches, and after.
    coalescer: BatchCoalescer,
    window: VecDeque<RecordBatch>,
    window_bytes: usize,
    /// One bit for each wanted row that has been sifted: whether it survived in this window.
    survivors: BooleanBufferBuilder,
    /// Set while the window is being given out.
    draining: Option<Columns>,
}

impl RowGroupScan {
    pub fn new(file: &OpenFile, wanted: Wanted, shape: &Shape, sieve: &Sieve) -> Result<Self> {
        let output = &shape.scan.output;
        let all = 0..shape.scan.fields.fields().len();
        let mut early: Vec<_> = all.clone().filter(|&field| sieve.reads(field)).collect();
        if early.is_empty() {
            early = all.clone().filter(|field| output.contains(field)).collect();
        }
        let (held, late): (Vec<_>, _) =
            all.filter(|field| output.contains(field)).partition(|field| early.contains(field));
        let held_schema = Arc::new(shape.scan.fields.project(&held)?);
        Ok(Self {
            early: Columns::new(file, wanted.row_group, wanted.rows.clone(), early, shape)?,
            coalescer: BatchCoalescer::new(held_schema.clone(), shape.batch_rows),
            window: VecDeque::new(),
            window_bytes: 0,
            survivors: BooleanBufferBuilder::new(0),
            draining: None,
            wanted,
            held,
            held_schema,
            late,
        })
    }

    pub fn step(&mut self, file: &OpenFile, shape: &Shape, sieve: &Sieve) -> Result<Progress> {
        if let Some(late) = &mut self.draining {
            if let Some(held) = self.window.pop_front() {
                let (columns, rows) = late.next(file, shape)?;
                return self.assemble(columns, rows, &held, shape);
            }
            self.draining = None;
        }
        if self.early.remaining == 0 {
            return Ok(Progress::Done);
        }

        let (columns, rows) = self.early.next(file, shape)?;
        let (held, survivors) = sieve.sift(columns, rows)?.finish(&self.held, &self.held_schema)?;
        let first_in_line = self.window.is_empty() && self.coalescer.is_empty();
        if self.late.is_empty() && first_in_line && held.num_rows() * 4 >= rows {
            return self.assemble(Vec::new(), held.num_rows(), &held, shape);
        }
        self.survivors.append_buffer(&survivors);
        self.coalescer.push_batch(held)?;
        let full = self.early.remaining == 0 || self.window_bytes >= WINDOW_BYTES;
        if full {
            self.coalescer.finish_buffered_batch()?;
        }
        while let Some(batch) = self.coalescer.next_completed_batch() {
            self.window_bytes += batch.get_array_memory_size();
            self.window.push_back(batch);
        }
        if full {
            self.close_window(file, shape)?;
        }
        Ok(Progress::Working)
    }

    fn close_window(&mut self, file: &OpenFile, shape: &Shape) -> Result<()> {
        let sifted = self.survivors.len();
        self.survivors.append_n(self.early.remaining, false);
        let survivors = RowSelection::from_boolean_buffer(self.survivors.finish());
        self.survivors.append_n(sifted, false);
        self.window_bytes = 0;
        if !self.window.is_empty() {
            let rows = match self.late.is_empty() || self.wanted.rows.skipped_row_count() == 0 {
                true => survivors,
                false => self.wanted.rows.and_then(&survivors),
            };
            let late = Columns::new(file, self.wanted.row_group, rows, self.late.clone(), shape)?;
            self.draining = Some(late);
        }
        Ok(())
    }

    fn assemble(
        &self,
        mut columns: Vec<Option<ArrayRef>>,
        rows: usize,
        held: &RecordBatch,
        shape: &Shape,
    ) -> Result<Progress> {
        columns.resize(shape.scan.fields.fields().len(), None);
        for (&field, column) in self.held.iter().zip(held.columns()) {
            columns[field] = Some(column.clone());
        }
        let output = shape.scan.output.iter().map(|&field| columns[field].clone());
        let output = output.collect::<Option<_>>().filter(|_| rows == held.num_rows());
        let output = output.ok_or_else(|| internal_datafusion_err!("a scan lost its place"))?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(Progress::of(RecordBatch::try_new_with_options(shape.output.clone(), output, &options)?))
    }
}

/// Decodes some of the scan's fields for some rows of a row group. All batches but the last are
/// full, so two of these over the same rows stay in step.
struct Columns {
    /// Each field, with its position in what `reader` yields if the file has it.
    fields: Vec<(usize, Option<usize>)>,
    reader: Option<ParquetRecordBatchReader>,
    remaining: usize,
}

impl Columns {
    fn new(
        file: &OpenFile,
        row_group: usize,
        rows: RowSelection,
        fields: Vec<usize>,
        shape: &Shape,
    ) -> Result<Self> {
        let mut roots: Vec<_> = fields.iter().filter_map(|&field| file.roots[field]).collect();
        roots.sort_unstable();
        roots.dedup();
        let position = |field: usize| roots.binary_search(&file.roots[field]?).ok();
        let fields = fields.into_iter().map(|field| (field, position(field))).collect();
        let remaining = rows.row_count();
        if roots.is_empty() {
            return Ok(Self { fields, reader: None, remaining });
        }
        let (handle, footer) = (file.handle.clone(), file.footer.clone());
        let mut builder = ParquetRecordBatchReaderBuilder::new_with_metadata(handle, footer)
            .with_projection(ProjectionMask::roots(file.footer.parquet_schema(), roots))
            .with_row_groups(vec![row_group])
            .with_batch_size(shape.batch_rows);
        if rows.skipped_row_count() > 0 {
            builder = builder.with_row_selection(rows);
        }
        Ok(Self { fields, reader: Some(file.handle.decode(|| builder.build())?), remaining })
    }

    /// The next batch, with an entry for each of the scan's fields, and its row count.
    fn next(&mut self, file: &OpenFile, shape: &Shape) -> Result<(Vec<Option<ArrayRef>>, usize)> {
        let rows = self.remaining.min(shape.batch_rows);
        self.remaining -= rows;
        let mut stored = Vec::new();
        if let Some(reader) = &mut self.reader {
            match file.handle.decode(|| reader.next().transpose())? {
                Some(batch) if batch.num_rows() == rows => stored = batch.into_parts().1,
                _ => return Err(file.handle.undecodable("Its row counts contradict its pages.")),
            }
        }
        let mut columns = vec![None; shape.scan.fields.fields().len()];
        for &(field, position) in &self.fields {
            let data_type = shape.scan.fields.field(field).data_type();
            columns[field] = Some(match position.map(|position| &stored[position]) {
                None => new_null_array(data_type, rows),
                Some(column) if column.data_type() == data_type => column.clone(),
                Some(column) => {
                    let strict = CastOptions { safe: false, ..CastOptions::default() };
                    cast_column(column, data_type, &strict)
                        .map_err(|cause| fail(mismatch(file, field, &cause.strip_backtrace())))?
                }
            });
        }
        Ok((columns, rows))
    }
}

fn mismatch(file: &OpenFile, field: usize, cause: &str) -> Error {
    let name = file.roots[field].map_or("", |root| file.footer.schema().field(root).name());
    let message = format!("column \"{name}\" of {} does not fit the table", file.handle.location());
    Error::new(SqlState::DATATYPE_MISMATCH, message)
        .with_detail(cause)
        .with_hint("Create the table again with a type that fits all of its files.")
}
