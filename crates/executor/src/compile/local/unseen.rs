//! `UNION` in a recursion whose rows are compared by only some of their columns.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::StreamExt;
use parking_lot::Mutex;
use pivotwell_dialect::field_has_spellings;

/// The keys of the rows of all rounds so far.
#[derive(Clone, Debug, Default)]
pub struct Seen(Arc<Mutex<Option<Keys>>>);

type Keys = (HashSet<Box<[u8]>>, MemoryReservation);

impl Seen {
    pub fn forget(&self) {
        self.0.lock().take();
    }

    /// The rows that are new.
    pub fn sift(
        self,
        rows: SendableRecordBatchStream,
        context: Arc<TaskContext>,
    ) -> SendableRecordBatchStream {
        let schema = rows.schema();
        let new = rows.map(move |batch| self.new_in(&batch?, &context));
        Box::pin(RecordBatchStreamAdapter::new(schema, new))
    }

    fn new_in(&self, batch: &RecordBatch, context: &TaskContext) -> Result<RecordBatch> {
        let columns = batch.schema_ref().fields().iter().zip(batch.columns());
        let keys = columns.filter(|(field, _)| !field_has_spellings(field));
        let keys: Vec<_> = keys.map(|(_, values)| values.clone()).collect();
        let fields = keys.iter().map(|it| SortField::new(it.data_type().clone()));
        let keys = RowConverter::new(fields.collect())?.convert_columns(&keys)?;
        let mut state = self.0.lock();
        let (seen, memory) = state.get_or_insert_with(|| {
            (HashSet::new(), MemoryConsumer::new("a recursion").register(context.memory_pool()))
        });
        memory.try_grow(keys.size())?;
        let is_new: BooleanArray =
            keys.iter().map(|it| Some(seen.insert(it.data().into()))).collect();
        Ok(filter_record_batch(batch, &is_new)?)
    }
}
