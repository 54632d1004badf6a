//! Reads a build side into compact chunks, for as long as there is memory to index them.

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;

use super::batches::{Coalescer, MAX_BATCH_BYTES, compact, memory_of};
use super::build_rows::BuildRowsBuilder;
use super::keys::KeyColumns;
use super::picker::rows_where;
use super::table::{MAX_ROWS, OVERHEAD_PER_ROW};
use crate::narrow_form::saved_row_bytes;
use pivotwell_runtime::pace::Pace;

pub struct Collector {
    /// `None` once it has ended.
    side: Option<SendableRecordBatchStream>,
    /// Set if rows that can match nothing are of no use.
    only_matchable: Option<KeyColumns>,
    chunk_rows: usize,
    coalescer: Coalescer,
    refused: Option<RecordBatch>,
    pace: Pace,
}

impl Collector {
    pub fn new(
        side: SendableRecordBatchStream,
        chunk_rows: usize,
        only_matchable: Option<KeyColumns>,
    ) -> Self {
        let coalescer = Coalescer::new(chunk_rows, MAX_BATCH_BYTES).of_any_form(side.schema());
        let side = Some(side);
        Self { side, only_matchable, chunk_rows, coalescer, refused: None, pace: Pace::new() }
    }

    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        if let Some(chunk) = self.refused.take() {
            return Ok(Some(chunk));
        }
        while let Some(side) = &mut self.side {
            self.pace.tick().await;
            let chunk = match side.try_next().await? {
                Some(batch) => self.coalescer.push(self.useful_rows(batch)?)?,
                None => {
                    self.side = None;
                    self.coalescer.flush()?
                }
            };
            if let Some(chunk) = chunk {
                return compact(&chunk).map(Some);
            }
        }
        Ok(None)
    }

    /// Takes chunks until the side ends or `reservation` cannot grow to build a table of them.
    ///
    /// One batch's worth is taken even if it is refused. Any operator holds as much unasked, and
    /// with it the join gets on however little memory is free. `besides` is what else the caller will
    /// hold for a chunk's rows.
    pub async fn fill(
        &mut self,
        chunks: &mut BuildRowsBuilder,
        reservation: &MemoryReservation,
        besides: impl Fn(&RecordBatch) -> usize,
    ) -> Result<()> {
        let (mut rows, mut bytes) = (0, 0);
        while let Some(chunk) = self.next().await? {
            let (cost, is_first) =
                (cost_in_table(&chunk, chunks.schema()) + besides(&chunk), rows == 0);
            (rows, bytes) = (rows + chunk.num_rows(), bytes + cost);
            if is_first || (rows <= self.chunk_rows && bytes <= MAX_BATCH_BYTES) {
                reservation.grow(cost);
            } else if rows > MAX_ROWS || reservation.try_grow(cost).is_err() {
                self.refused = Some(chunk);
                break;
            }
            chunks.push(&chunk)?;
        }
        Ok(())
    }

    /// Whether the last [`Self::fill`] took all that was left.
    pub fn is_drained(&self) -> bool {
        self.refused.is_none()
    }

    fn useful_rows(&self, batch: RecordBatch) -> Result<RecordBatch> {
        match self.only_matchable.as_ref().and_then(|keys| keys.matchable(&batch)) {
            Some(rows) => rows_where(&batch, rows.inner()),
            None => Ok(batch),
        }
    }
}

/// A narrow column counts in full, since a later chunk may widen it.
///
/// A column is in memory twice while its chunks are concatenated. For one of a fixed width, the
/// room for the index covers that, since the index comes later.
fn cost_in_table(chunk: &RecordBatch, schema: &Schema) -> usize {
    let columns = chunk.columns().iter().map(|column| match column.data_type() {
        DataType::Utf8View | DataType::BinaryView | DataType::Boolean => memory_of(column),
        primitive if primitive.is_primitive() => memory_of(column),
        DataType::Dictionary(..) => memory_of(column) + column.len() * size_of::<u128>(),
        _ => 2 * memory_of(column),
    });
    columns.sum::<usize>() + chunk.num_rows() * (OVERHEAD_PER_ROW + saved_row_bytes(chunk, schema))
}
