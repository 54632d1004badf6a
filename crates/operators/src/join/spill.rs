//! Divides one side of a join among files on disk, so that equal keys are in the same one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::spill_file::SpillFile;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::{EmptyRecordBatchStream, SpillManager};

use super::JoinCounters;
use super::batches::{Coalescer, MAX_BATCH_BYTES};
use super::keys::KeyColumns;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::hash::{absorb, hash_rows};

/// How many ways a side is divided at once.
const FAN_OUT: usize = 16;

/// The most that a [`Splitter`] holds back, to write fewer and larger batches.
pub const BUFFER_BYTES: usize = MAX_BATCH_BYTES;

/// Rows on disk. They can be read any number of times, always as the same batches, and their file
/// goes when this is dropped.
pub struct Spilled {
    manager: SpillManager,
    file: Option<Arc<dyn SpillFile>>,
    pub rows: usize,
}

impl Spilled {
    pub fn read(&self) -> Result<SendableRecordBatchStream> {
        match &self.file {
            Some(file) => self.manager.read_spill_as_stream_unbuffered(file.clone(), None),
            None => Ok(Box::pin(EmptyRecordBatchStream::new(self.manager.schema().clone()))),
        }
    }
}

pub struct Splitter {
    keys: KeyColumns,
    /// Each level divides by other bits of the hash.
    level: u64,
    parts: Vec<Part>,
    rows_seen: usize,
    manager: SpillManager,
    metrics: SpillMetrics,
    bytes_counted: usize,
    counters: Arc<JoinCounters>,
}

struct Part {
    coalescer: Coalescer,
    /// Appends a batch, or with `None` closes the file and returns it.
    write: Writer,
    rows: usize,
}

/// DataFusion does not export its writer's type, so a closure holds it.
type Writer = Box<dyn FnMut(Option<RecordBatch>) -> Result<Option<Arc<dyn SpillFile>>> + Send>;

impl Splitter {
    /// With no keys, it makes one file.
    pub fn new(
        context: &TaskContext,
        schema: SchemaRef,
        keys: KeyColumns,
        level: u64,
        counters: Arc<JoinCounters>,
    ) -> Result<Self> {
        let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
        let manager = SpillManager::new(context.runtime_env(), metrics.clone(), schema)
            .with_compression_type(context.session_config().spill_compression());
        let count = if keys.positions.is_empty() { 1 } else { FAN_OUT };
        let part = |_| {
            let mut file = manager.create_in_progress_file("a join that does not fit in memory")?;
            let write: Writer = Box::new(move |batch| match batch {
                Some(batch) => file.append_batch(&batch).map(|_| None),
                None => file.finish(),
            });
            let batch_rows = context.session_config().batch_size();
            let coalescer = Coalescer::new(batch_rows, 2 * BUFFER_BYTES / FAN_OUT);
            Ok(Part { coalescer, write, rows: 0 })
        };
        let parts = (0..count).map(part).collect::<Result<_>>()?;
        Ok(Self { keys, level, parts, rows_seen: 0, manager, metrics, bytes_counted: 0, counters })
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        for (rows, part) in self.route(batch)?.into_iter().zip(&mut self.parts) {
            if rows.is_empty() {
                continue;
            }
            part.rows += rows.len();
            let rows = UInt32Array::from(rows);
            let columns = batch.columns().iter().map(|column| Ok(take(column, &rows, None)?));
            let piece = batch_of(batch.schema(), columns.collect::<Result<_>>()?, rows.len())?;
            if let Some(full) = part.coalescer.push(piece)? {
                (part.write)(Some(full))?;
            }
        }
        self.count_bytes();
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<Spilled>> {
        let mut files = Vec::new();
        for part in &mut self.parts {
            if let Some(rest) = part.coalescer.flush()? {
                (part.write)(Some(rest))?;
            }
            let (manager, file) = (self.manager.clone(), (part.write)(None)?);
            files.push(Spilled { manager, file, rows: part.rows });
        }
        self.count_bytes();
        Ok(files)
    }

    /// The rows for each part. Those that can match nothing may go anywhere, and are spread evenly.
    fn route(&mut self, batch: &RecordBatch) -> Result<Vec<Vec<u32>>> {
        let mut hashes = Vec::new();
        hash_rows(batch.project(&self.keys.positions)?.columns(), batch.num_rows(), &mut hashes)?;
        if let Some(matchable) = self.keys.matchable(batch) {
            for row in (!matchable.inner()).set_indices() {
                hashes[row] = (self.rows_seen + row) as u64;
            }
        }
        self.rows_seen += batch.num_rows();
        let mask = self.parts.len() - 1;
        let mut routes = vec![Vec::new(); self.parts.len()];
        for (&hash, row) in hashes.iter().zip(0..) {
            routes[absorb(hash, self.level) as usize & mask].push(row);
        }
        Ok(routes)
    }

    fn count_bytes(&mut self) {
        let written = self.metrics.spilled_bytes.value();
        self.counters.spilled.fetch_add((written - self.bytes_counted) as u64, Relaxed);
        self.bytes_counted = written;
    }
}
