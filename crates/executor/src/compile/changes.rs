//! Ends the pipeline of an `UPDATE`, `DELETE`, `MERGE`, or `INSERT` with `ON CONFLICT` or `RETURNING`.
//!
//! Each row is one change, with these columns:
//!
//! ```text
//!   values of the new row ... | position of the old row, or NULL | whether there is a new row | RETURNING ...
//! ```
//!
//! New rows go into files. The query's result is a list of [`ChangeReport`]s, so the ledger releases each
//! change exactly once, as it does any row.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Int64Type, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt, stream};
use pivotwell_dialect::raise;
use pivotwell_formats::write::summary::PackedSummary;
use pivotwell_formats::write::written_files;
use pivotwell_protocol::{Error, Rows};
use pivotwell_runtime::exec::Batches;
use pivotwell_snapshot::{Deletions, RowSet, WrittenFile};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChangeColumns {
    /// How many values come first. A statement that only deletes has none.
    pub values: usize,
}

#[derive(Serialize, Deserialize)]
pub enum ChangeReport {
    Files(Vec<(WrittenFile, Option<PackedSummary>)>),
    /// Of one batch of changes.
    Rows {
        inserted: Rows,
        /// How many had an old row. It exceeds the number of `positions` if a row was matched twice.
        matched: Rows,
        positions: Option<Box<Deletions>>,
        returned: Option<ReturnedRows>,
    },
}

/// In Arrow's IPC format.
#[derive(Serialize, Deserialize)]
pub struct ReturnedRows(bytes::Bytes);

impl ChangeColumns {
    pub fn first_returned(self) -> usize {
        self.values + 2
    }

    /// The new rows among `changes`, and the report of all else.
    fn split(self, changes: &RecordBatch) -> Result<(RecordBatch, ChangeReport)> {
        let positions = changes.column(self.values).as_primitive_opt::<Int64Type>();
        let (positions, has_new_row) = positions
            .zip(changes.column(self.values + 1).as_boolean_opt())
            .ok_or_else(|| internal_datafusion_err!("changes have the wrong columns"))?;
        let values = changes.project(&Vec::from_iter(0..self.values))?;
        let returned =
            changes.project(&Vec::from_iter(self.first_returned()..changes.num_columns()))?;
        let old_rows = RowSet::from_iter(positions.iter().flatten().map(|at| at as u64));
        let report = ChangeReport::Rows {
            inserted: Rows(positions.null_count() as u64),
            matched: Rows((positions.len() - positions.null_count()) as u64),
            positions: Deletions::of(&old_rows),
            returned: (returned.num_columns() > 0)
                .then(|| ReturnedRows::of(returned))
                .transpose()?,
        };
        Ok((filter_record_batch(&values, has_new_row)?, report))
    }
}

impl ReturnedRows {
    fn of(batch: RecordBatch) -> Result<Self> {
        // Views would bring along the whole pages that they point into.
        let columns = batch.columns().iter().map(|column| match column.as_string_view_opt() {
            Some(texts) => Arc::new(texts.gc()),
            None => column.clone(),
        });
        let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
        writer.write(&RecordBatch::try_new(batch.schema(), columns.collect())?)?;
        Ok(Self(writer.into_inner()?.into()))
    }

    /// Under the names that the client sees.
    pub fn decode(&self, schema: &SchemaRef) -> Result<RecordBatch> {
        let batch = StreamReader::try_new(self.0.as_ref(), None)?.next();
        let batch = batch.ok_or_else(|| internal_datafusion_err!("no rows were returned"))??;
        Ok(RecordBatch::try_new(schema.clone(), batch.columns().to_vec())?)
    }
}

impl ChangeReport {
    /// Those in a batch of the query's result.
    pub fn all_in(batch: &RecordBatch) -> Result<Vec<Self>, Error> {
        let column = batch.columns().first().and_then(|column| column.as_binary_opt::<i32>());
        let rows = column.ok_or_else(|| Error::internal("a write yielded no reports"))?.iter();
        rows.flatten().map(|row| postcard::from_bytes(row).map_err(Error::internal)).collect()
    }

    fn into_batch(self, schema: &SchemaRef) -> Result<RecordBatch> {
        let encoded = postcard::to_stdvec(&self).map_err(|it| raise(Error::internal(it)))?;
        let column = Arc::new(BinaryArray::from_iter_values([encoded]));
        Ok(RecordBatch::try_new(schema.clone(), vec![column])?)
    }
}

/// Gives the new rows among `changes` to `write`, which yields its files. Returns the reports, as batches
/// of `result`.
pub(super) fn divide<Writing: Future<Output = Result<RecordBatch>> + Send + 'static>(
    changes: SendableRecordBatchStream,
    columns: ChangeColumns,
    result: SchemaRef,
    write: impl FnOnce(SendableRecordBatchStream) -> Writing,
) -> Batches {
    let (sender, reports) = mpsc::channel(1);
    let values = Arc::new(Schema::new(&changes.schema().fields()[..columns.values]));
    let new_rows =
        stream::try_unfold((changes, sender), move |(mut changes, mut sender)| async move {
            let Some(batch) = changes.try_next().await? else { return Ok(None) };
            let (rows, report) = columns.split(&batch)?;
            sender.send(Ok(report)).await.map_err(|it| raise(Error::internal(it)))?;
            Ok(Some((rows, (changes, sender))))
        });
    let files = write(Box::pin(RecordBatchStreamAdapter::new(values, new_rows.fuse())))
        .map(|written| written_files(&written?).map(ChangeReport::Files).map_err(raise));
    stream::select(reports, files.into_stream()).map(move |it| it?.into_batch(&result)).boxed()
}
