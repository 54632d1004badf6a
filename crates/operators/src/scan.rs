//! The scan: rows of a table by position, with the filters that they must pass.
//!
//! ```text
//!   FileRows -> row groups and pages that statistics cannot rule out             (prune)
//!            -> decode the columns that filters read -> sieve                    (sieve)
//!            -> decode the other columns, for the survivors only if they are few (row_group)
//! ```
//!
//! - A file is read only if it is as the query listed it, before and after.
//! - Statistics and runtime filters only save work. The exact filters see every row that is left.
//! - Reads and decoding happen on the thread that polls, which is given up between batches.

mod columns;
mod dictionary;
mod files;
mod pages;
mod prune;
mod row_group;
mod sieve;
mod snappy;
mod splitter;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{DiskManager, SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use futures::{Stream, stream};
use pivotwell_protocol::FileRows;

pub use self::files::Files;
use self::files::OpenFile;
use self::prune::Pruner;
use self::row_group::{Progress, RowGroupScan};
use self::sieve::Sieve;
use crate::pace::Pace;
use crate::runtime_filter::KeyFilter;

/// Wide rows are decoded fewer at a time, to make batches of about this size.
const BATCH_BYTES: usize = 2 << 20;

/// Pages that take more than such a share of the pool are split, even if there is room for them.
const WHOLE_PAGES_IN_POOL: usize = 5;
const LARGEST_VALUES_IN_POOL: usize = 10;

/// What to scan. Columns are named by their position in `fields`.
pub struct Scan {
    pub source: Source,
    /// Every column that the output or a filter uses, with the type that it must have.
    pub fields: SchemaRef,
    pub pieces: Vec<FileRows>,
    /// A row passes only if all are true. None fails on a row that an earlier one rejects.
    pub filters: Vec<Arc<dyn PhysicalExpr>>,
    pub runtime_filters: Vec<(usize, Arc<KeyFilter>)>,
    pub output: Vec<usize>,
}

pub enum Source {
    /// `names` has each field's name in the files. Where a file lacks it, it is NULL.
    Parquet { files: Arc<Files>, names: Vec<String> },
    /// Makes the fields of any range of rows.
    Computed(Box<dyn Fn(Range<u64>) -> Result<RecordBatch> + Send + Sync>),
}

pub struct ScanExec {
    scan: Arc<Scan>,
    properties: Arc<PlanProperties>,
}

impl ScanExec {
    pub fn try_new(scan: Scan) -> Result<Self> {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(Arc::new(scan.fields.project(&scan.output)?)),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Ok(Self { scan: Arc::new(scan), properties: Arc::new(properties) })
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = Cursor::new(self.scan.clone(), self.schema(), &context)?.batches();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ScanExec: pieces={}", self.scan.pieces.len())
    }
}

/// What every part of one running scan needs to know.
struct Shape {
    scan: Arc<Scan>,
    output: SchemaRef,
    most_batch_rows: usize,
    pool_bytes: usize,
    disk: Arc<DiskManager>,
    /// These two are for the row group that is being read.
    batch_rows: usize,
    splits_pages: bool,
}

/// A running scan.
struct Cursor {
    shape: Shape,
    sieve: Sieve,
    pruner: Pruner,
    reservation: MemoryReservation,
    pieces: VecDeque<FileRows>,
    file: Option<FileScan>,
}

struct FileScan {
    file: OpenFile,
    waiting: std::vec::IntoIter<prune::Wanted>,
    reading: Option<RowGroupScan>,
}

impl Cursor {
    fn new(scan: Arc<Scan>, output: SchemaRef, context: &TaskContext) -> Result<Self> {
        let mut filters = scan.filters.clone();
        let mut conditions = scan.filters.clone();
        for (field, filter) in &scan.runtime_filters {
            let key = Arc::new(Column::new(scan.fields.field(*field).name(), *field));
            conditions.extend(filter.bounds().map(|bounds| prune::between(key.clone(), bounds)));
            filters.push(filter.predicate(key));
        }
        let hopeless = scan.runtime_filters.iter().any(|(_, filter)| filter.is_empty());
        let pieces = scan.pieces.iter().filter(|piece| !hopeless && !piece.rows.is_empty());
        let batch_rows = context.session_config().batch_size();
        let pool_bytes = match context.memory_pool().memory_limit() {
            MemoryLimit::Finite(bytes) => bytes,
            _ => usize::MAX,
        };
        Ok(Self {
            pruner: Pruner::new(&scan.fields, conditions),
            sieve: Sieve::new(&scan.fields, &filters)?,
            reservation: MemoryConsumer::new("scan").register(context.memory_pool()),
            pieces: pieces.cloned().collect(),
            file: None,
            shape: Shape {
                scan,
                output,
                most_batch_rows: batch_rows,
                pool_bytes,
                disk: context.runtime_env().disk_manager.clone(),
                batch_rows,
                splits_pages: false,
            },
        })
    }

    fn batches(self) -> impl Stream<Item = Result<RecordBatch>> {
        stream::try_unfold((self, Pace::new()), |(mut cursor, mut pace)| async move {
            loop {
                pace.tick().await;
                match cursor.step()? {
                    Progress::Batch(batch) => return Ok(Some((batch, (cursor, pace)))),
                    Progress::Working => {}
                    Progress::Done => return Ok(None),
                }
            }
        })
    }

    /// Does about one batch's worth of work.
    fn step(&mut self) -> Result<Progress> {
        if let Some(scan) = &mut self.file {
            let progress = scan.step(&mut self.shape, &self.sieve, &self.reservation)?;
            if !matches!(progress, Progress::Done) {
                return Ok(progress);
            }
            scan.file.verify_unchanged()?;
            self.file = None;
        }
        let Some(piece) = self.pieces.pop_front() else {
            self.reservation.free();
            return Ok(Progress::Done);
        };
        match &self.shape.scan.source {
            Source::Parquet { files, names } => {
                let file = files.open(&piece.file, names)?;
                let waiting = self.pruner.wanted(&file, piece.rows)?.into_iter();
                self.file = Some(FileScan { file, waiting, reading: None });
                Ok(Progress::Working)
            }
            Source::Computed(make) => {
                let Range { start, end } = piece.rows;
                let cut = end.min(start.saturating_add(self.shape.batch_rows as u64));
                if cut < end {
                    self.pieces.push_front(FileRows { rows: cut..end, ..piece });
                }
                let batch = make(start..cut)?;
                if batch.num_columns() != self.shape.scan.fields.fields().len() {
                    return internal_err!("a computed table made the wrong columns");
                }
                let columns = batch.columns().iter().cloned().map(Some).collect();
                let sifted = self.sieve.sift(columns, batch.num_rows())?;
                let (batch, _) = sifted.finish(&self.shape.scan.output, &self.shape.output)?;
                Ok(Progress::of(batch))
            }
        }
    }
}

impl FileScan {
    fn step(
        &mut self,
        shape: &mut Shape,
        sieve: &Sieve,
        reservation: &MemoryReservation,
    ) -> Result<Progress> {
        if let Some(reading) = &mut self.reading {
            match reading.step(&self.file, shape, sieve)? {
                Progress::Done => self.reading = None,
                progress => return Ok(progress),
            }
        }
        let Some(wanted) = self.waiting.next() else {
            return Ok(Progress::Done);
        };
        let used = |field: &usize| sieve.reads(*field) || shape.scan.output.contains(field);
        let roots = (0..self.file.roots.len()).filter(used).filter_map(|at| self.file.roots[at]);
        let footprint = pages::footprint(&self.file, wanted.row_group, &roots.collect::<Vec<_>>());
        let whole = footprint.bytes <= shape.pool_bytes / WHOLE_PAGES_IN_POOL
            && reservation.try_resize(footprint.bytes).is_ok();
        if !whole {
            reservation.try_resize(footprint.bytes_if_split)?;
        }
        shape.splits_pages = !whole && footprint.bytes_if_split != footprint.bytes;
        shape.batch_rows =
            (BATCH_BYTES / footprint.row_bytes.max(1)).clamp(1, shape.most_batch_rows);
        self.reading = Some(RowGroupScan::new(&self.file, wanted, shape, sieve)?);
        Ok(Progress::Working)
    }
}
