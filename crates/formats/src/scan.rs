//! The scan: rows of a table by position, with the filters that they must pass.
//!
//! ```text
//!   FileRows -> row groups and pages that statistics cannot rule out             (prune)
//!            -> their bytes, if the file is far                                  (ahead)
//!            -> each filter in turn, its columns decoded for the rows still left (row_filter)
//!            -> the other columns, decoded for the survivors only                (row_group)
//! ```
//!
//! If there is no room for a page of every column, the columns go through the disk (staged).
//!
//! - A file is read only if it is as the query listed it. That is checked before each batch is
//!   yielded, since a limit may take any batch for the last.
//! - Statistics and runtime filters only save work. The exact filters see every row that is left.
//! - Decoding, and reads of near files, happen on the thread that polls, which is given up between
//!   batches.

mod ahead;
mod binding;
mod bloom;
mod candidates;
mod claims;
mod codec;
mod columns;
mod conform;
mod deltas;
mod dictionary;
mod files;
mod filter;
mod flat;
mod handle;
mod hybrid;
pub mod infinity;
mod integer_range;
mod julian;
mod kept;
mod library_column;
mod names;
mod page_reader;
mod pages;
mod partition;
mod positions;
mod prune;
mod requests;
mod row_filter;
mod row_group;
mod row_list;
mod rules;
mod snappy;
mod splitter;
mod staged;
mod table_sample;
#[cfg(test)]
mod tests;
mod text;
mod verdicts;

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, Waker};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{DiskManager, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use futures::future::poll_fn;
use futures::{Stream, StreamExt, stream};
use pivotwell_protocol::{Csv, FileRows, TableSample};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::ahead::Ahead;
pub use self::binding::{
    Cast, DECLARED, MAPPED_NAMES, NO_FIELD_ID, PARTITION, Stored, initial_value_note,
};
pub use self::files::Files;
use self::files::OpenFile;
pub use self::julian::Calendar;
pub use self::kept::Kept;
pub use self::names::{Renamed, check_belongs, check_distinct};
pub use self::page_reader::verify_pages;
pub use self::partition::{NULL_OF_DUCKDB, Partition, names_a_period};
use self::positions::PickedRows;
pub use self::positions::columns_at;
use self::prune::{Pruner, Wanted};
use self::row_filter::RowFilter;
use self::row_group::{Progress, RowGroupScan};
pub use self::rules::Rules;
use self::staged::StagedScan;
use self::text::Text;
use crate::csv::RowDecoder;
use pivotwell_operators::narrow_form::widened;
use pivotwell_operators::runtime_filter::KeyFilter;
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::pace::Pace;

/// Wide rows are decoded fewer at a time, to make batches of about this size.
const BATCH_BYTES: usize = 2 << 20;

/// Pages that take more than such a share of the pool are split, even if there is room for them.
const WHOLE_PAGES_IN_POOL: usize = 5;
/// Pages that take more than such a share would leave too little for the operators that follow.
const OPEN_PAGES_IN_POOL: usize = 2;
const LARGEST_VALUES_IN_POOL: usize = 10;

/// What to scan. Columns are named by their position in `fields`.
pub struct Scan {
    pub source: Source,
    /// Every column that the output or a filter uses, with the type that it must have.
    pub fields: SchemaRef,
    /// The field that is [`ROW_POSITION`](pivotwell_protocol::ROW_POSITION), if one is.
    pub position_field: Option<usize>,
    pub pieces: Vec<FileRows>,
    /// The filters see only the rows that it takes.
    pub sample: Option<TableSample>,
    /// A row passes only if all are true. None fails on a row that an earlier one rejects.
    pub filters: Vec<Arc<dyn PhysicalExpr>>,
    /// Decodes what the filters read for rejected rows too. Below a view that hides rows, whether a value is
    /// refused must not depend on which filter came first, and an audit must meet every value.
    pub decodes_rejected_rows: bool,
    pub runtime_filters: Vec<(usize, Arc<KeyFilter>)>,
    pub output: Vec<usize>,
    /// Counts the rows that are put to the filters.
    pub scanned: Arc<AtomicU64>,
}

pub enum Source {
    /// A scan of far files decodes only while it has one of the `decoders`. So tasks that were sent
    /// early to fetch their bytes end one after another, and not all together.
    Parquet { files: Arc<Files>, stored: Arc<Stored>, decoders: Arc<Semaphore> },
    /// Each record has all of `columns`, and the scan's are at `positions` among them.
    Csv { files: Arc<Files>, csv: Csv, columns: SchemaRef, positions: Vec<usize>, cast: Cast },
    /// Makes the fields of any range of rows, or of the first few of them.
    Computed(Box<dyn Fn(Range<u64>) -> Result<RecordBatch> + Send + Sync>),
}

pub struct ScanExec {
    scan: Arc<Scan>,
    schema: SchemaRef,
    yields_narrow: bool,
}

impl ScanExec {
    pub fn try_new(scan: Scan) -> Result<Self> {
        let schema = Arc::new(scan.fields.project(&scan.output)?);
        Ok(Self { scan: Arc::new(scan), schema, yields_narrow: false })
    }

    /// A plan that leaves its columns narrow for a step that can take them so.
    pub fn into_narrow_plan(self) -> Plan {
        widened(Self { yields_narrow: true, ..self }.into_plan())
    }
}

impl Exec for ScanExec {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        Ok(Cursor::new(self, &context)?.batches().boxed())
    }
}

impl fmt::Display for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ScanExec: pieces={}", self.scan.pieces.len())
    }
}

/// What every part of one running scan needs to know.
struct Shape {
    scan: Arc<Scan>,
    output: SchemaRef,
    yields_narrow: bool,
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
    row_filter: RowFilter,
    reservation: MemoryReservation,
    input: Input,
    reading: Option<(OpenFile, Reading)>,
    decoder: Option<OwnedSemaphorePermit>,
}

/// How one row group is read.
enum Reading {
    Direct(Box<RowGroupScan>),
    Staged(Box<StagedScan>),
}

enum Input {
    Files(Box<Ahead>, Arc<Semaphore>),
    Text(Box<Text>),
    Computed(VecDeque<FileRows>),
}

impl Cursor {
    fn new(exec: &ScanExec, context: &TaskContext) -> Result<Self> {
        let scan = exec.scan.clone();
        let mut key_tests = Vec::new();
        let mut conditions = scan.filters.clone();
        for (field, filter) in &scan.runtime_filters {
            let key = Arc::new(Column::new(scan.fields.field(*field).name(), *field));
            conditions.extend(filter.bounds().map(|bounds| prune::between(key.clone(), bounds)));
            key_tests.extend(filter.tests_rows().then(|| filter.predicate(key)));
        }
        let hopeless = scan.runtime_filters.iter().any(|(_, filter)| filter.is_empty());
        let pieces = scan.pieces.iter().filter(|piece| !hopeless && !piece.rows.is_empty());
        let picked = PickedRows::of(&scan);
        let pieces = pieces.filter(|piece| picked.may_have_any(piece.positions()));
        let batch_rows = context.session_config().batch_size();
        let pool_bytes = match context.memory_pool().memory_limit() {
            MemoryLimit::Finite(bytes) => bytes,
            _ => usize::MAX,
        };
        let (row_filter, pieces) = (RowFilter::new(&scan, &key_tests)?, pieces.cloned().collect());
        let reservation = |name| MemoryConsumer::new(name).register(context.memory_pool());
        let used = |field: &usize| row_filter.reads(*field) || scan.output.contains(field);
        let input = match &scan.source {
            Source::Parquet { files, stored, decoders } => {
                let ahead = Ahead::new(
                    (files.clone(), stored.clone()),
                    pieces,
                    Pruner::new(&scan.fields, conditions)
                        .with_keys(&scan.runtime_filters)
                        .picking(picked)
                        .sampling(scan.sample),
                    (0..scan.fields.fields().len()).filter(used).collect(),
                    reservation("read-ahead"),
                    pool_bytes,
                    !scan.runtime_filters.is_empty(),
                );
                Input::Files(Box::new(ahead), decoders.clone())
            }
            Source::Csv { files, csv, columns, positions, cast } => {
                let decoder =
                    RowDecoder::new(csv, columns, positions, *cast, used).map_err(files::fail)?;
                let (files, csv) = (files.clone(), csv.clone());
                Input::Text(Box::new(Text { files, csv, decoder, pieces, reading: None }))
            }
            Source::Computed(_) => Input::Computed(pieces),
        };
        Ok(Self {
            row_filter,
            reservation: reservation("scan"),
            input,
            reading: None,
            decoder: None,
            shape: Shape {
                scan,
                output: exec.schema(),
                yields_narrow: exec.yields_narrow,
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
                match cursor.step().await? {
                    Progress::Batch(batch) => return Ok(Some((batch, (cursor, pace)))),
                    Progress::Working => {}
                    Progress::Done => return Ok(None),
                }
            }
        })
    }

    /// Does about one batch's worth of work.
    async fn step(&mut self) -> Result<Progress> {
        let (ahead, decoders) = match &mut self.input {
            Input::Files(ahead, decoders) => (ahead, decoders),
            Input::Text(text) => {
                let (rows, sample) = (self.shape.batch_rows, self.shape.scan.sample.as_ref());
                let batch = text.next(rows, sample, &self.reservation).await?;
                return batch
                    .map_or(Ok(Progress::Done), |it| sift(it, &self.shape, &mut self.row_filter));
            }
            Input::Computed(pieces) => return compute(pieces, &self.shape, &mut self.row_filter),
        };
        if let Some((file, reading)) = &mut self.reading {
            if ahead.awaits_footers() {
                ahead.advance(&mut Context::from_waker(Waker::noop()))?;
            }
            let progress = match reading {
                Reading::Direct(it) => it.step(file, &self.shape, &mut self.row_filter),
                Reading::Staged(it) => it.step(file, &self.shape, &mut self.row_filter),
            };
            if !matches!(progress, Ok(Progress::Working)) {
                file.handle.ranges().verify_unchanged().map_err(raise)?;
            }
            if !matches!(progress, Ok(Progress::Done)) {
                return progress;
            }
            self.reading = None;
        }
        let next = poll_fn(|cx| {
            let next = ahead.poll_next(cx);
            if !matches!(next, Poll::Ready(Ok(Some(_)))) {
                self.decoder = None;
            }
            next
        });
        let Some((file, wanted)) = next.await? else {
            self.reservation.free();
            return Ok(Progress::Done);
        };
        if self.decoder.is_none() && !file.handle.ranges().is_near() {
            self.decoder = decoders.clone().acquire_owned().await.ok();
        }
        self.begin(file, wanted)?;
        Ok(Progress::Working)
    }

    fn begin(&mut self, file: OpenFile, wanted: Wanted) -> Result<()> {
        let Self { shape, row_filter, reservation, .. } = self;
        let used = |field: &usize| row_filter.reads(*field) || shape.scan.output.contains(field);
        let fields: Vec<_> = (0..file.binding.roots.len()).filter(used).collect();
        let roots: Vec<_> = fields.iter().filter_map(|&at| file.binding.roots[at]).collect();
        pages::check_codecs(&file, wanted.row_group, &roots)?;
        let footprint = pages::footprint(&file, wanted.row_group, &roots);
        let fits = |bytes, share| {
            bytes <= shape.pool_bytes / share && reservation.try_resize(bytes).is_ok()
        };
        let whole = fits(footprint.bytes, WHOLE_PAGES_IN_POOL);
        let at_once = whole || fits(footprint.bytes_if_split, OPEN_PAGES_IN_POOL);
        // It does not pay to stage the columns if one of them takes most of the room by itself.
        let is_staged = !at_once && footprint.bytes_if_staged <= footprint.bytes_if_split / 3 * 2;
        if !at_once {
            let least =
                if is_staged { footprint.bytes_if_staged } else { footprint.bytes_if_split };
            if least > shape.pool_bytes {
                return Err(pages::too_large(&file, least));
            }
            reservation.try_resize(least)?;
        }
        shape.splits_pages = !whole && footprint.bytes_if_split != footprint.bytes;
        shape.batch_rows =
            (BATCH_BYTES / footprint.row_bytes.max(1)).clamp(1, shape.most_batch_rows);
        let reading = match is_staged {
            true => Reading::Staged(Box::new(StagedScan::new(wanted, fields, shape)?)),
            false => {
                Reading::Direct(Box::new(RowGroupScan::new(&file, &wanted, shape, row_filter)?))
            }
        };
        self.reading = Some((file, reading));
        Ok(())
    }
}

/// Makes and sifts the next batch of a computed table.
fn compute(
    pieces: &mut VecDeque<FileRows>,
    shape: &Shape,
    row_filter: &mut RowFilter,
) -> Result<Progress> {
    let (Source::Computed(make), Some(piece)) = (&shape.scan.source, pieces.pop_front()) else {
        return Ok(Progress::Done);
    };
    let Range { start, end } = piece.rows;
    let cut = end.min(start.saturating_add(shape.batch_rows as u64));
    let batch = make(start..cut)?;
    if batch.num_columns() != shape.scan.fields.fields().len() || batch.num_rows() == 0 {
        return internal_err!("a computed table made the wrong columns, or no rows");
    }
    let made = start + batch.num_rows() as u64;
    if made < end {
        pieces.push_front(FileRows { rows: made..end, ..piece });
    }
    sift(batch, shape, row_filter)
}

/// `batch` has all of the scan's fields.
fn sift(batch: RecordBatch, shape: &Shape, row_filter: &mut RowFilter) -> Result<Progress> {
    let columns = batch.columns().iter().cloned().map(Some).collect();
    Ok(Progress::of(row_filter.filter_decoded(columns, batch.num_rows(), &shape.output)?))
}
