//! The flat types in which rows are stored and sent: no views and no dictionaries.
//!
//! A stretch of a flat array is a stretch of its buffers. So it can be measured, copied and
//! encoded without visiting its rows, and it never drags along bytes that belong to other rows.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, GenericByteArray, GenericByteViewArray, RecordBatch, StringArray,
    UInt32Array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::{
    BinaryType, ByteArrayType, ByteViewType, DataType, Field, FieldRef, Schema, SchemaRef, Utf8Type,
};
use arrow::error::ArrowError;

use super::size::array_bytes;
use pivotwell_runtime::batch::{batch_of, cast_strictly};
use pivotwell_runtime::views::INLINE_BYTES;

type Result<T> = std::result::Result<T, ArrowError>;

pub(super) fn schema(schema: &Schema) -> SchemaRef {
    let flat = |field: &FieldRef| Field::new(field.name(), data_type(field.data_type()), true);
    Arc::new(Schema::new(schema.fields().iter().map(flat).collect::<Vec<_>>()))
}

pub(super) fn data_type(data_type: &DataType) -> DataType {
    let flat = |field: &FieldRef| {
        Arc::new(Field::clone(field).with_data_type(self::data_type(field.data_type())))
    };
    match data_type {
        DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        DataType::Dictionary(_, values) => self::data_type(values),
        DataType::List(item) | DataType::ListView(item) => DataType::List(flat(item)),
        DataType::LargeList(item) | DataType::LargeListView(item) => {
            DataType::LargeList(flat(item))
        }
        DataType::FixedSizeList(item, width) => DataType::FixedSizeList(flat(item), *width),
        DataType::Map(entries, sorted) => DataType::Map(flat(entries), *sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(flat).collect()),
        other => other.clone(),
    }
}

/// `array` in the flat type `flat`, holding on to little more memory than its own rows need.
pub(super) fn flatten(array: &ArrayRef, flat: &DataType) -> Result<ArrayRef> {
    match (array.data_type(), flat) {
        (DataType::Utf8View, DataType::Utf8) => from_views::<_, Utf8Type>(array.as_string_view()),
        (DataType::BinaryView, DataType::Binary) => {
            from_views::<_, BinaryType>(array.as_binary_view())
        }
        (DataType::Dictionary(..), _) => cast_strictly(array, flat),
        (own, _) if own != flat => cast_strictly(&copy(&[array])?, flat),
        _ if array.get_buffer_memory_size() > 2 * array_bytes(array, 0..array.len()) => {
            copy(&[array])
        }
        _ => Ok(Arc::clone(array)),
    }
}

/// The type in which operators hold values of the type `flat`.
pub(super) fn viewed(flat: &DataType) -> DataType {
    match flat {
        DataType::Utf8 => DataType::Utf8View,
        DataType::Binary => DataType::BinaryView,
        other => other.clone(),
    }
}

pub(super) fn viewed_schema(flat: &Schema) -> SchemaRef {
    let field = |flat: &FieldRef| Field::new(flat.name(), viewed(flat.data_type()), true);
    Arc::new(Schema::new(flat.fields().iter().map(field).collect::<Vec<_>>()))
}

/// The same rows under the names and types of `schema`, in the same buffers where that can be.
pub fn retyped(rows: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = rows.columns().iter().zip(schema.fields());
    let columns = columns.map(|(array, field)| cast_strictly(array, field.data_type()));
    batch_of(schema.clone(), columns.collect::<Result<_>>()?, rows.num_rows())
}

/// Concatenates into new buffers. Arrow's kernel alone would share those of a single array.
pub(super) fn copy(arrays: &[&dyn Array]) -> Result<ArrayRef> {
    match arrays {
        [only] => concat(&[*only, &only.slice(0, 0)]),
        many => concat(many),
    }
}

/// The rows of a flat `array` in this `order`, which has each of them once.
pub(super) fn reorder(array: &ArrayRef, order: &UInt32Array) -> Result<ArrayRef> {
    let Some(strings) = array.as_string_opt::<i32>() else { return take(array, order, None) };
    let (values, ends) = (strings.value_data(), strings.value_offsets());
    let (mut data, mut offsets) = (vec![0; values.len() + size_of::<u128>()], vec![0]);
    let mut end = 0;
    offsets.extend(order.values().iter().map(|&row| {
        let (start, length) = (ends[row as usize] as usize, strings.value_length(row as usize));
        match length as usize {
            ..=16 => data[end..][..16].copy_from_slice(&word_at(values, start).to_le_bytes()),
            length => data[end..][..length].copy_from_slice(&values[start..][..length]),
        }
        end += length as usize;
        end as i32
    }));
    data.truncate(end);
    let nulls = strings.nulls().map(|nulls| {
        let is_valid = |at| nulls.is_valid(order.value(at) as usize);
        NullBuffer::new(BooleanBuffer::collect_bool(order.len(), is_valid))
    });
    // SAFETY: the offsets rise from 0 to the end of `data`, with one whole string between each two.
    Ok(Arc::new(unsafe {
        StringArray::new_unchecked(OffsetBuffer::new_unchecked(offsets.into()), data.into(), nulls)
    }))
}

fn from_views<V, F>(array: &GenericByteViewArray<V>) -> Result<ArrayRef>
where
    V: ByteViewType,
    F: ByteArrayType<Offset = i32, Native = V::Native>,
{
    // A NULL may still have a length, and takes that much room here.
    let total: usize = array.lengths().map(|length| length as usize).sum();
    i32::try_from(total).map_err(|_| ArrowError::OffsetOverflowError(total))?;
    // A short value is stored as a whole word, whose excess the next value overwrites.
    let mut data = vec![0; total + size_of::<u128>()];
    let mut offsets = Vec::with_capacity(array.len() + 1);
    let mut end = 0;
    offsets.push(0);
    offsets.extend(array.views().iter().map(|&view| {
        let length = view as u32 as usize;
        if length <= INLINE_BYTES {
            data[end..][..16].copy_from_slice(&(view >> 32).to_le_bytes());
        } else {
            let buffer = &array.data_buffers()[(view >> 64) as u32 as usize];
            data[end..][..length].copy_from_slice(&buffer[(view >> 96) as usize..][..length]);
        }
        end += length;
        end as i32
    }));
    data.truncate(total);
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
    // SAFETY: the offsets rise from 0 to the end of `data`, and between each two lies one whole
    // value of an array of the same native type.
    Ok(Arc::new(unsafe {
        let offsets = OffsetBuffer::new_unchecked(offsets.into());
        GenericByteArray::<F>::new_unchecked(offsets, data.into(), nulls)
    }))
}

/// The 16 bytes from `start`, with zeros for those past the end.
#[inline]
fn word_at(bytes: &[u8], start: usize) -> u128 {
    let rest = &bytes[start..];
    u128::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(|| {
        let mut word = [0; 16];
        word[..rest.len()].copy_from_slice(rest);
        word
    }))
}
