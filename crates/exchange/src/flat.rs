//! The flat types in which rows are stored and sent: no views and no dictionaries.
//!
//! A stretch of a flat array is a stretch of its buffers. So it can be measured, copied and
//! encoded without visiting its rows, and it never drags along bytes that belong to other rows.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, GenericByteArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN,
    NullBufferBuilder, RecordBatch, StringArray, UInt32Array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::{
    BinaryType, BinaryViewType, ByteArrayType, ByteViewType, DataType, Field, FieldRef, Schema,
    SchemaRef, StringViewType, Utf8Type,
};
use arrow::error::ArrowError;

use super::size::array_bytes;
use pivotwell_runtime::batch::{batch_of, cast_strictly};

type Result<T> = std::result::Result<T, ArrowError>;

const INLINE_BYTES: usize = MAX_INLINE_VIEW_LEN as usize;

pub(super) fn schema(schema: &Schema) -> SchemaRef {
    let flat = |field: &FieldRef| Field::new(field.name(), data_type(field.data_type()), true);
    Arc::new(Schema::new(schema.fields().iter().map(flat).collect::<Vec<_>>()))
}

fn data_type(data_type: &DataType) -> DataType {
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

/// The rows of the flat `pieces` as one batch of `schema`, in buffers of its own.
pub(super) fn restore(pieces: &[RecordBatch], schema: &SchemaRef) -> Result<RecordBatch> {
    let rows = pieces.iter().map(RecordBatch::num_rows).sum();
    let columns = schema.fields().iter().enumerate().map(|(index, field)| {
        let arrays: Vec<_> = pieces.iter().map(|piece| piece.column(index).as_ref()).collect();
        match field.data_type() {
            DataType::Utf8View => to_views::<Utf8Type, StringViewType>(&arrays, rows),
            DataType::BinaryView => to_views::<BinaryType, BinaryViewType>(&arrays, rows),
            wanted => cast_strictly(&copy(&arrays)?, wanted),
        }
    });
    batch_of(schema.clone(), columns.collect::<Result<_>>()?, rows)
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

fn to_views<F, V>(arrays: &[&dyn Array], rows: usize) -> Result<ArrayRef>
where
    F: ByteArrayType<Offset = i32, Native = V::Native>,
    V: ByteViewType,
{
    let arrays = || arrays.iter().map(|array| array.as_bytes::<F>());
    let long = |ends: &[i32]| Some((ends[1] - ends[0]) as usize).filter(|&n| n > INLINE_BYTES);
    let total: usize = arrays()
        .map(|array| array.offsets().windows(2).map(|ends| long(ends).unwrap_or(0)).sum::<usize>())
        .sum();
    i32::try_from(total).map_err(|_| ArrowError::OffsetOverflowError(total))?;

    let mut data = Vec::with_capacity(total);
    let mut views = Vec::with_capacity(rows);
    let mut nulls = NullBufferBuilder::new(rows);
    for array in arrays() {
        let values = array.value_data();
        views.extend(array.offsets().windows(2).map(|ends| {
            let (start, length) = (ends[0] as usize, (ends[1] - ends[0]) as usize);
            let word = word_at(values, start);
            if length <= INLINE_BYTES {
                return (word & ((1 << (8 * length)) - 1)) << 32 | length as u128;
            }
            let view = (data.len() as u128) << 96 | u128::from(word as u32) << 32 | length as u128;
            data.extend_from_slice(&values[start..][..length]);
            view
        }));
        match array.nulls() {
            Some(own) => nulls.append_buffer(own),
            None => nulls.append_n_non_nulls(array.len()),
        }
    }
    let buffers: Vec<Buffer> = if data.is_empty() { vec![] } else { vec![data.into()] };
    // SAFETY: each view holds, or points in buffer 0 to, one whole value of an array of the same
    // native type, with the right prefix and zeros after a short value.
    Ok(Arc::new(unsafe {
        GenericByteViewArray::<V>::new_unchecked(views.into(), buffers, nulls.finish())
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
