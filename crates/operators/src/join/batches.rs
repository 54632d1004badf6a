//! Keeps batches to a sensible size: neither too wide, nor too short, nor holding on to memory
//! that their rows do not use.

use std::sync::Arc;

use arrow::array::cast::AsArray;
use arrow::array::types::ByteViewType;
use arrow::array::{
    Array, ArrayRef, GenericByteViewArray, OffsetSizeTrait, RecordBatch, new_empty_array,
};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::Result;

use super::NO_ROW;
use crate::narrow_form::{longest_entry, saved_row_bytes, widen_all};
use pivotwell_runtime::batch::{batch_of, change_deeply};
use pivotwell_runtime::views::{self, Views};

/// The join makes no batch larger than about this, unless a single row is.
pub const MAX_BATCH_BYTES: usize = 2 << 20;

/// Up to this many bytes, all rows are taken to be as wide as the widest.
const NARROW_BYTES: u32 = 128;

/// A batch, and how many bytes its rows have.
pub struct Measured {
    pub batch: RecordBatch,
    pub widths: Widths,
}

impl Measured {
    /// A narrow column counts as it will be in `schema`.
    pub fn new(batch: RecordBatch, schema: &Schema) -> Self {
        Self { widths: Widths::new(batch.columns(), saved_row_bytes(&batch, schema) as u32), batch }
    }
}

/// How many bytes each row of some columns has.
pub struct Widths {
    widest: usize,
    /// Empty if `widest` will do for all.
    widths: Vec<u32>,
}

impl Widths {
    /// Each row has `other_bytes` besides.
    pub fn new(columns: &[ArrayRef], other_bytes: u32) -> Self {
        if let Some(widest) = widest_if_narrow(columns) {
            return Self { widest: widest + other_bytes as usize, widths: Vec::new() };
        }
        let (fixed, mut widths) = measure_rows(columns);
        let fixed = fixed + other_bytes;
        let varying = widths.iter().copied().max().unwrap_or(0);
        if varying <= NARROW_BYTES {
            widths = Vec::new();
        }
        widths.iter_mut().for_each(|width| *width = width.saturating_add(fixed));
        Self { widest: fixed as usize + varying as usize, widths }
    }

    pub fn widest(&self) -> usize {
        self.widest
    }

    pub fn width(&self, row: u32) -> usize {
        match self.widths.get(row as usize) {
            Some(&width) => width as usize,
            None if row == NO_ROW => 0,
            None => self.widest,
        }
    }

    pub fn memory(&self) -> usize {
        size_of_val(&self.widths[..])
    }
}

/// No row is wider than this, if all are narrow and that is quick to see.
fn widest_if_narrow(columns: &[ArrayRef]) -> Option<usize> {
    let (mut fixed, mut varying) = (0, 0);
    for column in columns {
        fixed += column.data_type().primitive_width().unwrap_or(16);
        match column.data_type() {
            DataType::Utf8View | DataType::BinaryView => {
                let Views { views, buffers } = Views::with_nulls(column);
                varying += if buffers.is_empty() { 0 } else { views::measure(&views).1 };
            }
            other if other.is_primitive() || *other == DataType::Boolean => {}
            _ => varying += longest_entry(column.as_dictionary_opt()?),
        }
    }
    (varying <= NARROW_BYTES as usize).then_some(fixed + varying)
}

pub fn widest_row(batch: &RecordBatch) -> usize {
    let (fixed, widths) = measure_rows(batch.columns());
    fixed as usize + widths.into_iter().max().unwrap_or(0) as usize
}

/// The bytes that every row has, and what each has beyond them, if any do.
fn measure_rows(columns: &[ArrayRef]) -> (u32, Vec<u32>) {
    let (mut fixed, mut widths) = (0, Vec::new());
    columns.iter().for_each(|column| measure(column, &mut fixed, &mut widths));
    (fixed, widths)
}

/// Adds to `fixed` the bytes that every value has, and to `widths` what each has beyond them.
fn measure(array: &dyn Array, fixed: &mut u32, widths: &mut Vec<u32>) {
    fn lengths<O: OffsetSizeTrait>(offsets: &[O]) -> impl Iterator<Item = u32> {
        offsets.windows(2).map(|pair| (pair[1] - pair[0]).as_usize() as u32)
    }
    fn add(widths: &mut Vec<u32>, more: impl Iterator<Item = u32>) {
        if widths.is_empty() {
            return widths.extend(more);
        }
        widths.iter_mut().zip(more).for_each(|(width, more)| *width = width.saturating_add(more));
    }
    fn views<T: ByteViewType>(array: &GenericByteViewArray<T>, widths: &mut Vec<u32>) {
        if !array.data_buffers().is_empty() {
            add(widths, array.lengths());
        }
    }
    fn lists<O: OffsetSizeTrait>(offsets: &[O], items: &dyn Array, widths: &mut Vec<u32>) {
        let (first, last) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
        let (mut fixed, mut varying) = (0, Vec::new());
        measure(&items.slice(first, last - first), &mut fixed, &mut varying);
        let mut varying = varying.into_iter();
        let width = |count: u32| {
            let items = varying.by_ref().take(count as usize);
            items.fold(count.saturating_mul(fixed), u32::saturating_add)
        };
        add(widths, lengths(offsets).map(width));
    }

    *fixed += array.data_type().primitive_width().unwrap_or(16) as u32;
    match array.data_type() {
        DataType::Boolean | DataType::Null => {}
        primitive if primitive.is_primitive() => {}
        DataType::Utf8View => views(array.as_string_view(), widths),
        DataType::BinaryView => views(array.as_binary_view(), widths),
        DataType::Utf8 => add(widths, lengths(array.as_string::<i32>().offsets())),
        DataType::LargeUtf8 => add(widths, lengths(array.as_string::<i64>().offsets())),
        DataType::Binary => add(widths, lengths(array.as_binary::<i32>().offsets())),
        DataType::LargeBinary => add(widths, lengths(array.as_binary::<i64>().offsets())),
        DataType::List(_) => {
            lists(array.as_list::<i32>().offsets(), array.as_list::<i32>().values(), widths);
        }
        DataType::LargeList(_) => {
            lists(array.as_list::<i64>().offsets(), array.as_list::<i64>().values(), widths);
        }
        DataType::Map(..) => lists(array.as_map().offsets(), array.as_map().entries(), widths),
        DataType::Struct(_) => {
            array.as_struct().columns().iter().for_each(|field| measure(field, fixed, widths));
        }
        _ if let Some(coded) = array.as_dictionary_opt() => *fixed += longest_entry(coded) as u32,
        _ => *fixed += (memory_of(array) / array.len().max(1)) as u32,
    }
}

/// The memory that an array keeps alive, whether or not it uses it.
pub fn memory_of(array: &dyn Array) -> usize {
    array.get_buffer_memory_size()
}

pub fn batch_memory(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| memory_of(column)).sum()
}

/// Copies the strings out of a view array that keeps more than `slack` times their bytes alive.
pub fn shed_strings(array: ArrayRef, slack: f64) -> ArrayRef {
    fn shed<T: ByteViewType>(array: &GenericByteViewArray<T>, slack: f64) -> Option<ArrayRef> {
        let held: usize = array.data_buffers().iter().map(|buffer| buffer.capacity()).sum();
        let wasteful = held > 0 && held as f64 > views::measure(array.views()).0 as f64 * slack;
        wasteful.then(|| Arc::new(views::copy_strings(array)) as ArrayRef)
    }
    let copy = match array.data_type() {
        DataType::Utf8View => shed(array.as_string_view(), slack),
        DataType::BinaryView => shed(array.as_binary_view(), slack),
        _ => None,
    };
    copy.unwrap_or(array)
}

/// The same rows, copied wherever they kept much more than themselves alive.
pub fn compact(batch: &RecordBatch) -> Result<RecordBatch> {
    let compact = |column: &ArrayRef| {
        // Its dictionary is shared with the batches around it.
        if matches!(column.data_type(), DataType::Dictionary(..)) {
            return Ok(column.clone());
        }
        let column = shed_strings(column.clone(), 1.1);
        let data = column.to_data();
        let used = data.get_slice_memory_size()?;
        let own = data.buffers().first().map_or(0, |buffer| buffer.capacity());
        let nulls = data.nulls().map_or(0, |nulls| nulls.buffer().capacity());
        let is_view = matches!(column.data_type(), DataType::Utf8View | DataType::BinaryView);
        let held = if is_view { own + nulls } else { memory_of(&column) };
        if held <= used + used / 8 + 256 {
            return Ok(column);
        }
        // Concatenating a single array would not copy it.
        let copy = concat(&[&column, &new_empty_array(column.data_type())])?;
        change_deeply(&copy, &|part| Ok(shed_strings(part, 1.1)))
    };
    let columns = batch.columns().iter().map(compact).collect::<Result<_>>()?;
    Ok(batch_of(batch.schema(), columns, batch.num_rows())?)
}

/// Merges short batches, and lets others through uncopied. It does not keep their order.
pub struct Coalescer {
    max_rows: usize,
    max_bytes: usize,
    /// Set if batches may be narrow. Those that are merged are widened to it.
    schema: Option<SchemaRef>,
    held: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

impl Coalescer {
    /// A batch that it makes exceeds neither of these limits.
    pub fn new(max_rows: usize, max_bytes: usize) -> Self {
        Self { max_rows, max_bytes, schema: None, held: Vec::new(), rows: 0, bytes: 0 }
    }

    /// Lets it take narrow batches of this schema.
    pub(super) fn of_any_form(self, schema: SchemaRef) -> Self {
        Self { schema: Some(schema), ..self }
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<Option<RecordBatch>> {
        if batch.num_rows() == 0 {
            return Ok(None);
        }
        if batch.num_rows() * 4 >= self.max_rows {
            return Ok(Some(batch));
        }
        let batch = match &self.schema {
            Some(schema) => compact(&widen_all(batch, schema)?)?,
            None => compact(&batch)?,
        };
        // Views can share a string, which whoever copies them will have to hold many times.
        let (fixed, widths) = measure_rows(batch.columns());
        let varying: usize = widths.iter().map(|&width| width as usize).sum();
        let bytes = batch_memory(&batch).max(fixed as usize * batch.num_rows() + varying);
        if bytes * 2 >= self.max_bytes {
            return Ok(Some(batch));
        }
        self.rows += batch.num_rows();
        self.bytes += bytes;
        self.held.push(batch);
        let full = self.rows * 4 >= self.max_rows * 3 || self.bytes * 2 >= self.max_bytes;
        if full { self.flush() } else { Ok(None) }
    }

    /// Of the rows that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn flush(&mut self) -> Result<Option<RecordBatch>> {
        (self.rows, self.bytes) = (0, 0);
        let held = std::mem::take(&mut self.held);
        let Some(first) = held.first() else { return Ok(None) };
        Ok(Some(arrow::compute::concat_batches(first.schema_ref(), &held)?))
    }
}
