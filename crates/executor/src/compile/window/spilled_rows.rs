//! Rows on disk that can be read any number of times, forwards or backwards.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::spill_file::SpillFile;
use datafusion::physical_plan::SpillManager;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_exchange::compact_bytes;
use pivotwell_operators::join::compact;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::exec::Batches;
use pivotwell_runtime::pace::Pace;

use super::frames::Partition;

/// A file is read whole to be reversed, so it is small.
const SEGMENT_BYTES: usize = 2 << 20;
const BYTES_AN_ARRAY: usize = 256;

/// Clones share the files, which go with the last of them.
#[derive(Clone)]
pub(in crate::compile) struct SpilledRows {
    pub rows: usize,
    pub context: Arc<TaskContext>,
    manager: SpillManager,
    segments: Vec<Arc<dyn SpillFile>>,
    unwritten: Vec<RecordBatch>,
    unwritten_bytes: usize,
    backwards: bool,
}

impl SpilledRows {
    pub fn new(schema: SchemaRef, context: &Arc<TaskContext>) -> Self {
        let unread = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
        let manager = SpillManager::new(context.runtime_env(), unread, schema);
        let (rows, segments, unwritten, unwritten_bytes, backwards) = Default::default();
        let context = context.clone();
        Self { rows, context, manager, segments, unwritten, unwritten_bytes, backwards }
    }

    /// An empty set of spilled rows, with other columns.
    pub fn sibling(&self, schema: SchemaRef) -> Self {
        Self::new(schema, &self.context)
    }

    pub fn schema(&self) -> &SchemaRef {
        self.manager.schema()
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.rows += batch.num_rows();
        // A few rows can keep large buffers alive, and each array weighs something even when empty.
        let batch = compact(&batch)?;
        let arrays = batch.num_columns() * BYTES_AN_ARRAY;
        self.unwritten_bytes += compact_bytes(&batch) + batch.num_rows() + arrays;
        self.unwritten.push(batch);
        if self.unwritten_bytes >= SEGMENT_BYTES { self.write() } else { Ok(()) }
    }

    /// Makes it readable.
    pub fn finish(mut self) -> Result<Self> {
        self.write().map(|()| self)
    }

    fn write(&mut self) -> Result<()> {
        let batches = std::mem::take(&mut self.unwritten);
        self.unwritten_bytes = 0;
        self.segments.extend(self.manager.spill_record_batch_and_finish(&batches, "a window")?);
        Ok(())
    }

    pub fn reversed(&self) -> Self {
        let segments = self.segments.iter().rev().cloned().collect();
        Self { segments, backwards: !self.backwards, ..self.clone() }
    }
}

/// A window's partition on disk.
///
/// Each edge of each call's frame has a reader, which holds a batch that nothing reserves. With a few dozen
/// calls, the wide columns that only pass through would fill a small worker.
pub(super) struct SpilledPartition {
    pub whole: SpilledRows,
    /// A second copy, if there are such columns. They have the type NULL in it.
    narrow: Option<SpilledRows>,
}

impl SpilledPartition {
    pub fn new(
        schema: SchemaRef,
        is_read: impl Fn(usize) -> bool,
        context: &Arc<TaskContext>,
    ) -> Self {
        let fields = schema.fields().iter().enumerate().map(|(column, field)| {
            let is_fixed =
                field.data_type().is_primitive() || *field.data_type() == DataType::Boolean;
            match is_fixed || is_read(column) {
                true => field.clone(),
                false => Arc::new(Field::new(field.name(), DataType::Null, true)),
            }
        });
        let narrow = Arc::new(Schema::new(Vec::from_iter(fields)));
        let narrow =
            (narrow.fields() != schema.fields()).then(|| SpilledRows::new(narrow, context));
        Self { whole: SpilledRows::new(schema, context), narrow }
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if let Some(narrow) = &mut self.narrow {
            let (schema, rows) = (narrow.schema().clone(), batch.num_rows());
            let columns = batch.columns().iter().zip(schema.fields());
            let columns = columns.map(|(array, field)| match field.data_type() {
                DataType::Null => new_null_array(&DataType::Null, rows),
                _ => array.clone(),
            });
            narrow.push(batch_of(schema.clone(), columns.collect(), rows)?)?;
        }
        self.whole.push(batch)
    }

    pub fn finish(self) -> Result<Self> {
        let narrow = self.narrow.map(SpilledRows::finish).transpose()?;
        Ok(Self { whole: self.whole.finish()?, narrow })
    }

    pub fn for_calls(&self) -> &SpilledRows {
        self.narrow.as_ref().unwrap_or(&self.whole)
    }
}

impl Partition for SpilledRows {
    fn rows(&self) -> usize {
        self.rows
    }

    fn read(&self) -> Batches {
        let (manager, backwards) = (self.manager.clone(), self.backwards);
        let next = move |(mut files, mut pace): (std::vec::IntoIter<_>, Pace)| {
            let reading = files.next().map(|it| manager.read_spill_as_stream_unbuffered(it, None));
            async move {
                pace.tick().await;
                let Some(reading) = reading else { return Result::<_>::Ok(None) };
                let mut batches: Batches = reading?.boxed();
                if backwards {
                    let all: Vec<_> = batches.try_collect().await?;
                    batches = stream::iter(all.into_iter().rev().map(|it| reverse(&it))).boxed();
                }
                Ok(Some((batches, (files, pace))))
            }
        };
        let files = self.segments.clone().into_iter();
        stream::try_unfold((files, Pace::new()), next).try_flatten().boxed()
    }
}

fn reverse(batch: &RecordBatch) -> Result<RecordBatch> {
    if batch.num_columns() == 0 {
        return Ok(batch.clone());
    }
    let rows = UInt32Array::from_iter_values((0..batch.num_rows() as u32).rev());
    Ok(take_record_batch(batch, &rows)?)
}
