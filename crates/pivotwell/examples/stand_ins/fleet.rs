//! What all stand-ins share: the queries, the disks, and the one store of results.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use anyhow::Result;
use datafusion::arrow::array::{
    ArrayRef, BinaryArray, RecordBatch, RecordBatchOptions, new_null_array,
};
use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use parking_lot::Mutex;
use pivotwell_exchange::OutputStore;
use pivotwell_executor::program::{Program, Writing};
use pivotwell_protocol::{DiskId, Finished, QueryId, Sink, Target, Task};

use crate::disk::Copies;
use crate::load;
use crate::pretence::PretendedQuery;
use crate::tables::Tables;

pub struct Fleet {
    pub state: SessionState,
    pub results: OutputStore,
    pub tables: Arc<Tables>,
    /// In the order of their ids, which begin at 1.
    pub disks: Vec<Arc<Mutex<Copies>>>,
    pub queries: Mutex<HashMap<QueryId, Weak<PretendedQuery>>>,
    /// A task waits for so many thousandths of the time that it reports.
    pub pace: AtomicU64,
    pub totals: Totals,
}

/// Of the tasks that have finished.
#[derive(Default, serde::Serialize)]
pub struct Totals {
    pub tasks: AtomicU64,
    pub busy_microseconds: AtomicU64,
    pub rows_scanned: AtomicU64,
    /// Of files that their worker holds.
    pub rows_local: AtomicU64,
}

impl Fleet {
    pub fn pace(&self) -> f64 {
        self.pace.load(Relaxed) as f64 / 1000.0
    }

    pub fn open(&self, id: QueryId, program: &[u8]) -> Result<Arc<PretendedQuery>> {
        if let Some(query) = self.queries.lock().get(&id).and_then(Weak::upgrade) {
            return Ok(query);
        }
        // Not under the lock, or a thousand workers would take their lookups one after another.
        let program = Program::decode(program, &self.state)?;
        let query = Arc::new(PretendedQuery::new(program, self.tables.clone()));
        let mut queries = self.queries.lock();
        queries.retain(|_, query| query.strong_count() > 0);
        let first = queries.get(&id).and_then(Weak::upgrade).unwrap_or(query);
        queries.insert(id, Arc::downgrade(&first));
        Ok(first)
    }

    /// The coordinator really fetches and decodes a result. So this makes one real row of zeros, or the
    /// list of a write's files.
    pub fn make_up_result(
        &self,
        task: &Task,
        on: DiskId,
        program: &Program,
        finished: &mut Finished,
    ) -> Result<()> {
        let mut sink = task.fragment.sink.clone();
        let (columns, rows) = match program.writing() {
            Some(Writing { target: Target::Table(target), schema, files, .. }) => {
                sink = Sink { columns: vec![*files], ..sink };
                let table = self.tables.get(&target.table)?;
                let files = load::written_files(task, on, (target, schema), table)?;
                for (disk, id, size) in files.iter().flat_map(load::copies) {
                    self.disks[disk.0 as usize - 1].lock().add(id, size);
                }
                let mut summary = load::summary(task, schema, table)?;
                let encoded = files.iter().map(|file| postcard::to_stdvec(&(file, summary.take())));
                let encoded = encoded.collect::<Result<Vec<_>, _>>();
                (vec![Arc::new(BinaryArray::from_iter_values(encoded?)) as ArrayRef], files.len())
            }
            _ => {
                // An unconstrained numeric is a struct of one text, which must not be empty.
                let zero = |&id| match program.data_type(id)? {
                    nested if nested.is_nested() => Ok(new_null_array(nested, 1)),
                    flat => ScalarValue::new_default(flat)?.to_array(),
                };
                (sink.columns.iter().map(zero).collect::<Result<_, _>>()?, 1)
            }
        };
        let (schema, options) =
            (program.schema(&sink.columns)?, RecordBatchOptions::new().with_row_count(Some(rows)));
        let mut writer = self.results.writer(task.query, task.attempt, &sink, &schema, 1)?;
        writer.push(&RecordBatch::try_new_with_options(schema, columns, &options)?)?;
        finished.outputs[0] = writer.finish()?;
        finished.inline_result =
            self.results.inline_result(task.query, task.attempt, &finished.outputs[0]);
        if finished.inline_result.is_some() {
            self.results.discard_attempt(task.query, task.attempt);
        }
        Ok(())
    }
}
