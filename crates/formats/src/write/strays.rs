//! Sets apart the *strays* of a write: rows that lie far from where their table's order would put them.
//!
//! One stray in each row group would stretch its bounds over the whole table. Nobody declares the order,
//! so it is read from the rows, a window at a time. A wrong guess costs only speed, because every file's
//! bounds come from the rows that it really has.

#[cfg(test)]
mod tests;
mod trend;

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{Array, BooleanArray, RecordBatch};
use arrow::compute::{BatchCoalescer, filter, filter_record_batch, not};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use pivotwell_protocol::FieldId;
use pivotwell_runtime::zones::signed_ordinals;

use self::trend::Trend;
use super::shape::bounded_columns;
use super::size_of_pool;

/// A longer window would see order through more jitter, and hold more memory.
const WINDOW_ROWS: usize = 1 << 16;
const WINDOW_BYTES: usize = 8 << 20;
/// A window takes at most such a share of the memory pool.
const WINDOWS_IN_POOL: usize = 64;
/// Strays are written out once they take the memory of so many windows.
const WINDOWS_OF_STRAYS: usize = 4;
const STRAY_BATCH_ROWS: usize = 8192;
/// No row is set apart if another ordered column has this share of them in its own order.
const IN_ANOTHER_ORDER: f64 = 0.9;

pub(super) struct StraySplitter {
    columns: Vec<(usize, FieldId)>,
    /// Each batch with its bytes.
    window: VecDeque<(RecordBatch, usize)>,
    window_rows: usize,
    window_bytes: usize,
    most_window_bytes: usize,
    /// Until then the rows are too few to be worth a second file, and keep their order.
    has_seen_enough: bool,
    strays: BatchCoalescer,
    stray_bytes: usize,
    /// The column by which the latest strays were found, while there are any.
    key: Option<FieldId>,
    reservation: MemoryReservation,
    is_short_of_memory: bool,
}

impl StraySplitter {
    pub fn new(schema: &SchemaRef, pool: &Arc<dyn MemoryPool>) -> Self {
        Self {
            columns: bounded_columns(schema).map(|(at, id, _)| (at, id)).collect(),
            window: VecDeque::new(),
            window_rows: 0,
            window_bytes: 0,
            most_window_bytes: WINDOW_BYTES.min(size_of_pool(pool.as_ref()) / WINDOWS_IN_POOL),
            has_seen_enough: false,
            strays: BatchCoalescer::new(schema.clone(), STRAY_BATCH_ROWS),
            stray_bytes: 0,
            key: None,
            reservation: MemoryConsumer::new("finding strays").with_can_spill(true).register(pool),
            is_short_of_memory: false,
        }
    }

    /// Returns the rows that it has now found to be in order.
    pub fn push(&mut self, batch: Option<RecordBatch>, is_last: bool) -> Result<Vec<RecordBatch>> {
        if let Some(batch) = batch {
            let bytes = batch.get_array_memory_size();
            self.window_rows += batch.num_rows();
            self.window_bytes += bytes;
            self.window.push_back((batch, bytes));
        }
        self.is_short_of_memory = !self.reserve();
        let is_full =
            self.window_rows >= WINDOW_ROWS || self.window_bytes >= self.most_window_bytes;
        self.has_seen_enough |= is_full || 2 * self.window_rows >= WINDOW_ROWS;
        // Half of the window stays, so that the last rows too are judged among many.
        let leaving = match is_last || self.is_short_of_memory {
            true => self.window.len(),
            false if is_full => self.window.len().div_ceil(2),
            false => return Ok(Vec::new()),
        };
        let found = if self.has_seen_enough { self.find_strays(leaving)? } else { None };
        self.key = found.as_ref().map(|(key, _)| *key).or(self.key);
        let (mut masks, mut in_order) =
            (found.into_iter().flat_map(|(_, masks)| masks), Vec::new());
        for (mut batch, bytes) in self.window.drain(..leaving) {
            self.window_rows -= batch.num_rows();
            self.window_bytes -= bytes;
            if let Some(is_stray) = masks.next().filter(|mask| mask.true_count() > 0) {
                self.stray_bytes += bytes * is_stray.true_count() / batch.num_rows();
                self.strays.push_batch(filter_record_batch(&batch, &is_stray)?)?;
                batch = filter_record_batch(&batch, &not(&is_stray)?)?;
            }
            in_order.extend(Some(batch).filter(|batch| batch.num_rows() > 0));
        }
        self.reserve();
        Ok(in_order)
    }

    /// The strays so far and their key, if it is time to write them.
    pub fn take_strays(&mut self, is_last: bool) -> Result<Option<(FieldId, Vec<RecordBatch>)>> {
        let are_many = self.stray_bytes > WINDOWS_OF_STRAYS * self.most_window_bytes;
        // A file for each batch would be worse than holding a few rows beyond the budget.
        let are_in_the_way = self.is_short_of_memory && self.stray_bytes > super::SMALL_BATCH_BYTES;
        let Some(key) = self.key.take_if(|_| is_last || are_many || are_in_the_way) else {
            return Ok(None);
        };
        self.stray_bytes = 0;
        self.strays.finish_buffered_batch()?;
        Ok(Some((key, std::iter::from_fn(|| self.strays.next_completed_batch()).collect())))
    }

    fn reserve(&self) -> bool {
        self.reservation.try_resize(self.window_bytes + self.stray_bytes).is_ok()
    }

    /// The column that best shows the window's order, and which rows of its first `count` batches break that.
    fn find_strays(&self, count: usize) -> Result<Option<(FieldId, Vec<BooleanArray>)>> {
        let arrays = |at| Vec::from_iter(self.window.iter().map(|it| it.0.column(at).as_ref()));
        let samples = trend::sample_rows(self.window.iter().map(|it| it.0.num_rows()));
        let mut ordered = Vec::new();
        for &(at, id) in &self.columns {
            ordered.extend(Trend::of(&arrays(at), &samples)?.map(|trend| (at, id, trend)));
        }
        // The first of the columns that are about as good, so that all tasks of a write agree.
        let best = ordered.iter().map(|it| it.2.quality).fold(0.0, f64::max);
        let Some((key_at, key, trend)) = ordered.iter().find(|it| 2.0 * it.2.quality >= best)
        else {
            return Ok(None);
        };
        let masks = trend.outliers(&arrays(*key_at)[..count])?;
        if !has_scattered_rows(&masks) {
            return Ok(None);
        }
        // Late rows that are numbered on arrival are in the order of that number, and a lookup of it
        // would have to read every file of strays.
        for (at, _, other) in ordered.iter().filter(|it| it.0 != *key_at) {
            if share_in_order(other, &arrays(*at), &masks)? >= IN_ANOTHER_ORDER {
                return Ok(None);
            }
        }
        Ok(Some((*key, masks)))
    }
}

/// Whether any marked row has unmarked ones on both sides. A run at an end is a jump in the order.
fn has_scattered_rows(masks: &[BooleanArray]) -> bool {
    let rows = masks.iter().flat_map(|mask| mask.values().iter());
    masks.iter().any(|mask| mask.true_count() > 0)
        && rows.skip_while(|&marked| marked).skip_while(|&marked| !marked).any(|marked| !marked)
}

/// The share of the marked rows whose values in these `arrays` follow their `trend`.
fn share_in_order(trend: &Trend, arrays: &[&dyn Array], masks: &[BooleanArray]) -> Result<f64> {
    let (mut first_row, mut marked, mut in_order) = (0, 0, 0);
    for (&array, mask) in arrays.iter().zip(masks) {
        let values = signed_ordinals(&filter(array, mask)?)?;
        let rows = mask.values().set_indices().zip(&values);
        let follows = |&(row, value): &(_, Option<_>)| {
            value.is_some_and(|it| trend.holds(first_row + row, it))
        };
        in_order += rows.filter(follows).count();
        (first_row, marked) = (first_row + array.len(), marked + values.len());
    }
    Ok(in_order as f64 / marked.max(1) as f64)
}
