//! Reads one row group, decoding each column once.
//!
//! The *early* columns are those that filters read, and the *late* ones the rest of the output.
//! The first batch tells how the late ones are best read:
//!
//! - *Abreast* of the early ones, if many rows survive. Skipping a few rows costs more than
//!   decoding them.
//! - *Deferred*, if few do. A window of early columns is sifted first, and the late ones are
//!   decoded for its survivors only. With none, they are never read.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{BooleanBufferBuilder, RecordBatch};
use arrow::compute::BatchCoalescer;
use datafusion::common::{Result, internal_datafusion_err};
use parquet::arrow::arrow_reader::RowSelection;

use super::Shape;
use super::columns::Columns;
use super::files::OpenFile;
use super::prune::Wanted;
use super::row_filter::{RowFilter, Sifted};
use super::stored_form::expand;
use pivotwell_runtime::batch::batch_of;

/// Late columns are deferred if fewer than one row in this many survives.
const DEFER_BELOW_ONE_IN: usize = 64;

/// Survivors are gathered into full batches if fewer than one row in this many is left.
const COALESCE_BELOW_ONE_IN: usize = 4;

/// A window ends when its survivors' early columns reach this size.
const WINDOW_BYTES: usize = 8 << 20;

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

/// The row group that is being read, and how its fields are divided.
struct Layout {
    wanted: Wanted,
    /// The output's fields that are early, and those that are late.
    held: Vec<usize>,
    late: Vec<usize>,
}

pub(super) struct RowGroupScan {
    layout: Layout,
    early: Columns,
    way: Way,
}

enum Way {
    Undecided,
    Abreast(Abreast),
    Deferred(Deferred),
}

impl RowGroupScan {
    pub fn new(
        file: &OpenFile,
        wanted: Wanted,
        shape: &Shape,
        row_filter: &RowFilter,
    ) -> Result<Self> {
        let all = 0..shape.scan.fields.fields().len();
        let early: Vec<_> = all.clone().filter(|&field| row_filter.reads(field)).collect();
        let output = all.filter(|field| shape.scan.output.contains(field));
        let (held, late) = output.partition(|field| early.contains(field));
        Ok(Self {
            early: Columns::new(file, wanted.row_group, wanted.rows.clone(), &early, shape)?,
            layout: Layout { wanted, held, late },
            way: Way::Undecided,
        })
    }

    pub fn step(
        &mut self,
        file: &OpenFile,
        shape: &Shape,
        row_filter: &RowFilter,
    ) -> Result<Progress> {
        let ready = match &mut self.way {
            Way::Undecided => None,
            Way::Abreast(abreast) => abreast.output.next_completed_batch(),
            Way::Deferred(deferred) => deferred.pop(&self.layout, file, shape)?,
        };
        if let Some(batch) = ready {
            return Ok(Progress::Batch(batch));
        }
        if self.early.remaining == 0 {
            return Ok(Progress::Done);
        }

        let (columns, rows) = self.early.next(file, shape)?;
        let sifted = row_filter.sift(columns, rows)?;
        if matches!(self.way, Way::Undecided) {
            let few = sifted.survivors() * DEFER_BELOW_ONE_IN < rows;
            self.way = match few && !self.layout.late.is_empty() {
                true => Way::Deferred(Deferred::new(&self.layout, shape)?),
                false => Way::Abreast(Abreast::new(&self.layout, file, shape)?),
            };
        }
        match &mut self.way {
            Way::Undecided => {}
            Way::Abreast(abreast) => return abreast.push(sifted, file, shape),
            Way::Deferred(deferred) => {
                if deferred.push(sifted, &self.layout)? || self.early.remaining == 0 {
                    deferred.close_window(self.early.remaining, &self.layout, file, shape)?;
                }
            }
        }
        Ok(Progress::Working)
    }
}

struct Abreast {
    late: Columns,
    output: BatchCoalescer,
}

impl Abreast {
    fn new(Layout { wanted, late, .. }: &Layout, file: &OpenFile, shape: &Shape) -> Result<Self> {
        Ok(Self {
            late: Columns::new(file, wanted.row_group, wanted.rows.clone(), late, shape)?,
            output: BatchCoalescer::new(shape.output.clone(), shape.batch_rows),
        })
    }

    fn push(&mut self, mut sifted: Sifted, file: &OpenFile, shape: &Shape) -> Result<Progress> {
        let (columns, rows) = self.late.next(file, shape)?;
        sifted.add(columns);
        let (batch, _) = sifted.finish(&shape.scan.output, &shape.output)?;
        if self.output.is_empty() && batch.num_rows() * COALESCE_BELOW_ONE_IN >= rows {
            return Ok(Progress::of(batch));
        }
        self.output.push_batch(batch)?;
        if self.late.remaining == 0 {
            self.output.finish_buffered_batch()?;
        }
        Ok(Progress::Working)
    }
}

struct Deferred {
    /// The survivors' held columns, on their way into full batches, and after.
    held: BatchCoalescer,
    window: VecDeque<RecordBatch>,
    window_bytes: usize,
    /// One bit for each wanted row that has been sifted: whether it survived in this window.
    survivors: BooleanBufferBuilder,
    /// Set while a closed window is being given out.
    late: Option<Columns>,
}

impl Deferred {
    fn new(layout: &Layout, shape: &Shape) -> Result<Self> {
        let schema = Arc::new(shape.scan.fields.project(&layout.held)?);
        Ok(Self {
            held: BatchCoalescer::new(schema, shape.batch_rows),
            window: VecDeque::new(),
            window_bytes: 0,
            survivors: BooleanBufferBuilder::new(0),
            late: None,
        })
    }

    /// Says whether the window is full.
    fn push(&mut self, sifted: Sifted, layout: &Layout) -> Result<bool> {
        let (held, survivors) = sifted.finish(&layout.held, &self.held.schema())?;
        self.survivors.append_buffer(&survivors);
        self.held.push_batch(held)?;
        while let Some(batch) = self.held.next_completed_batch() {
            self.window_bytes += batch.get_array_memory_size();
            self.window.push_back(batch);
        }
        Ok(self.window_bytes >= WINDOW_BYTES)
    }

    fn close_window(
        &mut self,
        unsifted: usize,
        Layout { wanted, late, .. }: &Layout,
        file: &OpenFile,
        shape: &Shape,
    ) -> Result<()> {
        self.held.finish_buffered_batch()?;
        self.window.extend(self.held.next_completed_batch());
        self.window_bytes = 0;
        if self.window.is_empty() {
            return Ok(());
        }
        let sifted = self.survivors.len();
        self.survivors.append_n(unsifted, false);
        let mut rows = RowSelection::from_boolean_buffer(self.survivors.finish());
        self.survivors.append_n(sifted, false);
        if wanted.rows.skipped_row_count() > 0 {
            rows = wanted.rows.and_then(&rows);
        }
        self.late = Some(Columns::new(file, wanted.row_group, rows, late, shape)?);
        Ok(())
    }

    /// The next batch of a closed window.
    fn pop(
        &mut self,
        layout: &Layout,
        file: &OpenFile,
        shape: &Shape,
    ) -> Result<Option<RecordBatch>> {
        let Some(late) = &mut self.late else {
            return Ok(None);
        };
        let Some(held) = self.window.pop_front() else {
            self.late = None;
            return Ok(None);
        };
        let (mut columns, rows) = late.next(file, shape)?;
        for (&field, column) in layout.held.iter().zip(held.columns()) {
            columns[field] = Some(column.clone());
        }
        let output = shape.scan.output.iter().zip(shape.output.fields()).map(|(&at, field)| {
            let column = columns[at].as_ref().filter(|_| rows == held.num_rows());
            let column = column.ok_or_else(|| internal_datafusion_err!("a scan lost its place"))?;
            Ok(expand(column, field.data_type())?)
        });
        let output = output.collect::<Result<_>>()?;
        Ok(Some(batch_of(shape.output.clone(), output, rows)?))
    }
}
