//! What rows weigh when they are compact, whatever buffers they happen to share or point into.

use std::ops::Range;

use arrow::array::{Array, ArrowNativeTypeOp, AsArray, GenericByteViewArray, RecordBatch};
use arrow::datatypes::{ByteViewType, DataType};
use pivotwell_runtime::views::measure;

/// The bytes that `batch` would take in memory if it were copied to arrays of its own.
pub fn compact_bytes(batch: &RecordBatch) -> usize {
    bytes_of(batch, 0..batch.num_rows())
}

fn bytes_of(batch: &RecordBatch, rows: Range<usize>) -> usize {
    batch.columns().iter().map(|column| array_bytes(column, rows.clone())).sum()
}

pub(super) fn array_bytes(array: &dyn Array, rows: Range<usize>) -> usize {
    let count = rows.len();
    if count == 0 {
        return 0;
    }
    let values = match array.data_type() {
        DataType::Null => 0,
        DataType::Boolean => count.div_ceil(8),
        DataType::Utf8 => 4 * count + span(array.as_string::<i32>().offsets(), rows).len(),
        DataType::Binary => 4 * count + span(array.as_binary::<i32>().offsets(), rows).len(),
        DataType::LargeUtf8 => 8 * count + span(array.as_string::<i64>().offsets(), rows).len(),
        DataType::LargeBinary => 8 * count + span(array.as_binary::<i64>().offsets(), rows).len(),
        DataType::Utf8View => 16 * count + long_bytes(array.as_string_view(), rows),
        DataType::BinaryView => 16 * count + long_bytes(array.as_binary_view(), rows),
        DataType::FixedSizeBinary(width) => count * *width as usize,
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            4 * count + array_bytes(list.values(), span(list.offsets(), rows))
        }
        DataType::LargeList(_) => {
            let list = array.as_list::<i64>();
            8 * count + array_bytes(list.values(), span(list.offsets(), rows))
        }
        DataType::Map(..) => {
            let map = array.as_map();
            4 * count + array_bytes(map.entries(), span(map.offsets(), rows))
        }
        DataType::FixedSizeList(_, width) => {
            let elements = rows.start * *width as usize..rows.end * *width as usize;
            array_bytes(array.as_fixed_size_list().values(), elements)
        }
        DataType::Struct(_) => {
            array.as_struct().columns().iter().map(|field| array_bytes(field, rows.clone())).sum()
        }
        DataType::Dictionary(..) => {
            let values = array.as_any_dictionary().values();
            count * array_bytes(values, 0..values.len()).div_ceil(values.len().max(1))
        }
        other => match other.primitive_width() {
            Some(width) => count * width,
            None => count * array.get_buffer_memory_size().div_ceil(array.len()),
        },
    };
    values + array.nulls().map_or(0, |_| count / 8)
}

fn span<O: ArrowNativeTypeOp>(offsets: &[O], rows: Range<usize>) -> Range<usize> {
    offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
}

/// The bytes of the values that do not fit in their views.
fn long_bytes<T: ByteViewType>(array: &GenericByteViewArray<T>, rows: Range<usize>) -> usize {
    if array.data_buffers().is_empty() {
        return 0;
    }
    measure(&array.views()[rows]).0
}

/// The most that a batch, a page or a block may hold. One row is always allowed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limit {
    pub rows: usize,
    pub bytes: usize,
}

impl Limit {
    /// How many of so many `rows` fit, and their bytes, which `measure` gives for a count.
    pub fn fit(self, rows: usize, measure: impl Fn(usize) -> usize) -> (usize, usize) {
        let mut count = self.rows.min(rows);
        loop {
            let bytes = measure(count);
            if bytes <= self.bytes || count <= 1 {
                return (count, bytes);
            }
            let share = self.bytes as f64 / bytes as f64;
            count = ((count as f64 * share) as usize).clamp(1, count - 1);
        }
    }

    /// Cuts `batch` into slices that fit, each with its bytes.
    pub fn cut(self, batch: &RecordBatch) -> impl Iterator<Item = (RecordBatch, usize)> {
        let mut start = 0;
        std::iter::from_fn(move || {
            (start < batch.num_rows()).then(|| {
                let measure = |count| bytes_of(batch, start..start + count);
                let (count, bytes) = self.fit(batch.num_rows() - start, measure);
                start += count;
                (batch.slice(start - count, count), bytes)
            })
        })
    }
}
