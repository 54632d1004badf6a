//! Flat rows in fewer bytes: integers, decimals and times as [`Numbers`], and text of a few short
//! words as their numbers. Any other column stays plain.
//!
//! A stretch is unpacked without the rows around it, so one form serves memory, disk and the wire.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanBufferBuilder, RecordBatch, StringArray, make_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Schema, SchemaRef};
use arrow::error::ArrowError;
use bytes::Bytes;
use datafusion::common::HashMap;
use serde::{Deserialize, Serialize};

use super::flat;
use super::numbers::Numbers;
use super::size::bytes_of;
use pivotwell_runtime::batch::batch_of;

type Result<T> = std::result::Result<T, ArrowError>;

/// In rows that are read from end to end, so many share a least value and a width.
pub(super) const GROUP_ROWS: usize = 64;
const MOST_WORDS: usize = 256;
const LONGEST_WORD_BYTES: usize = 64;
/// About what a packed value takes once it is unpacked.
const UNPACKED_BYTES: usize = 8;

pub(super) struct Packed {
    /// One for each column.
    pub codes: Vec<Option<Codes>>,
    /// The columns that have no codes.
    pub plain: RecordBatch,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Codes {
    /// A NULL repeats a neighbour's.
    numbers: Numbers,
    /// A bit for each row, if any is NULL.
    valid: Option<Bytes>,
    /// Of text: what the numbers stand for.
    words: Vec<String>,
}

pub(super) type Stretch<'a> = (&'a Packed, Range<usize>);

impl Packed {
    pub fn plain(rows: RecordBatch) -> Self {
        Self { codes: rows.columns().iter().map(|_| None).collect(), plain: rows }
    }

    pub fn of(rows: &RecordBatch, group_rows: usize) -> Result<Self> {
        if rows.num_rows() < GROUP_ROWS {
            return Ok(Self::plain(rows.clone()));
        }
        let codes: Vec<_> = rows.columns().iter().map(|it| Codes::of(it, group_rows)).collect();
        Ok(Self { plain: rows.project(&plain_columns(&codes))?, codes })
    }

    /// From the `codes` of rows of `schema`, and a way to decode the other columns.
    pub fn assemble(
        codes: Vec<Option<Codes>>,
        schema: &SchemaRef,
        decode: impl FnOnce(&SchemaRef) -> Result<RecordBatch>,
    ) -> Result<Self> {
        let plain = match plain_columns(&codes) {
            all if all.len() == codes.len() => decode(schema)?,
            some => decode(&Arc::new(Schema::project(schema, &some)?))?,
        };
        Ok(Self { codes, plain })
    }

    pub fn rows(&self) -> usize {
        self.plain.num_rows()
    }

    pub fn is_plain(&self) -> bool {
        self.plain.num_columns() == self.codes.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.plain.get_array_memory_size()
            + self.codes.iter().flatten().map(Codes::bytes).sum::<usize>()
    }

    /// About what these rows would take.
    pub fn unpacked_bytes(&self, rows: Range<usize>) -> usize {
        let packed_columns = self.codes.len() - self.plain.num_columns();
        rows.len() * packed_columns * UNPACKED_BYTES + bytes_of(&self.plain, rows)
    }

    /// All columns of `rows`, which are of the flat `schema`.
    pub fn unpack(&self, rows: Range<usize>, schema: &SchemaRef) -> Result<RecordBatch> {
        unpack(&[(self, rows)], 0..self.codes.len(), schema)
    }

    fn plain_column(&self, column: usize) -> &ArrayRef {
        self.plain.column(self.codes[..column].iter().filter(|it| it.is_none()).count())
    }
}

fn plain_columns(codes: &[Option<Codes>]) -> Vec<usize> {
    (0..codes.len()).filter(|&column| codes[column].is_none()).collect()
}

/// The `columns` of all `stretches`, as a batch of the flat `schema`. One plain stretch is not copied.
pub(super) fn unpack(
    stretches: &[Stretch<'_>],
    columns: impl Iterator<Item = usize>,
    schema: &SchemaRef,
) -> Result<RecordBatch> {
    let array = |column: usize, data_type: &DataType| {
        let is_coded = |stretch: &Stretch<'_>| stretch.0.codes[column].is_some();
        let mut arrays = Vec::new();
        for alike in stretches.chunk_by(|a, b| is_coded(a) && is_coded(b)) {
            let codes = alike.iter().flat_map(|it| Some((it.0.codes[column].as_ref()?, &it.1)));
            arrays.push(match &alike[0] {
                first if is_coded(first) => decode(&codes.collect::<Vec<_>>(), data_type)?,
                (packed, rows) => packed.plain_column(column).slice(rows.start, rows.len()),
            });
        }
        match arrays.as_slice() {
            [only] => Ok(Arc::clone(only)),
            many => flat::copy(&many.iter().map(AsRef::as_ref).collect::<Vec<_>>()),
        }
    };
    let arrays = columns.zip(schema.fields()).map(|(at, field)| array(at, field.data_type()));
    let rows = stretches.iter().map(|stretch| stretch.1.len()).sum();
    batch_of(schema.clone(), arrays.collect::<Result<_>>()?, rows)
}

/// The bytes of a value, if its type is stored as an integer worth packing.
fn integer_bytes(data_type: &DataType) -> Option<usize> {
    let is_time = data_type.is_temporal() && !matches!(data_type, DataType::Interval(_));
    let is_integer = is_time || data_type.is_integer() || data_type.is_decimal();
    data_type.primitive_width().filter(|bytes| is_integer && (4..=16).contains(bytes))
}

impl Codes {
    fn of(array: &ArrayRef, group_rows: usize) -> Option<Self> {
        let mut words = Vec::new();
        let mut values = match array.data_type() {
            DataType::Utf8 => number_words(array.as_string(), &mut words)?,
            other => widen(&array.to_data(), integer_bytes(other)?)?,
        };
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        if let Some(nulls) = nulls {
            let mut last = nulls.valid_indices().next().map_or(0, |first| values[first]);
            for (value, is_valid) in values.iter_mut().zip(nulls) {
                last = if is_valid { *value } else { last };
                *value = last;
            }
        }
        let valid = nulls.map(|nulls| Bytes::copy_from_slice(&nulls.inner().sliced()));
        Some(Self { numbers: Numbers::pack(values, group_rows), valid, words })
    }

    fn bytes(&self) -> usize {
        let words = self.words.iter().map(|word| size_of_val(word) + word.len());
        self.numbers.bytes() + self.valid.as_ref().map_or(0, Bytes::len) + words.sum::<usize>()
    }
}

/// `None` if a value does not fit.
fn widen(data: &ArrayData, bytes: usize) -> Option<Vec<i64>> {
    fn values<T: ArrowNativeType>(data: &ArrayData) -> impl Iterator<Item = T> {
        data.buffer::<T>(0)[..data.len()].iter().copied()
    }
    match bytes {
        4 => Some(values::<i32>(data).map(i64::from).collect()),
        8 => Some(values::<i64>(data).collect()),
        _ => values::<i128>(data)
            .all(|value| i64::try_from(value).is_ok())
            .then(|| values::<i128>(data).map(|value| value as i64).collect()),
    }
}

/// Each value's position in `words`, unless those would be too many or too long.
fn number_words(text: &StringArray, words: &mut Vec<String>) -> Option<Vec<i64>> {
    let most = MOST_WORDS.min(text.len() / 4);
    let (mut known, mut numbers) = (HashMap::new(), Vec::with_capacity(text.len()));
    for word in (0..text.len()).map(|row| text.value(row)) {
        numbers.push(match known.get(word) {
            Some(&number) => number,
            None if words.len() == most || word.len() > LONGEST_WORD_BYTES => return None,
            None => {
                words.push(word.to_owned());
                *known.entry(word).or_insert(words.len() as i64 - 1)
            }
        });
    }
    Some(numbers)
}

type CodedStretch<'a> = (&'a Codes, &'a Range<usize>);

fn decode(stretches: &[CodedStretch<'_>], data_type: &DataType) -> Result<ArrayRef> {
    let count = stretches.iter().map(|stretch| stretch.1.len()).sum();
    let nulls = stretches.iter().any(|stretch| stretch.0.valid.is_some()).then(|| {
        let mut valid = BooleanBufferBuilder::new(count);
        for &(codes, rows) in stretches {
            match &codes.valid {
                Some(bits) => valid.append_packed_range(rows.clone(), bits),
                None => valid.append_n(rows.len(), true),
            }
        }
        NullBuffer::new(valid.finish())
    });
    let values = match integer_bytes(data_type) {
        Some(4) => narrow(stretches, count, |value| value as i32),
        Some(8) => narrow(stretches, count, |value| value),
        Some(_) => narrow(stretches, count, i128::from),
        None => return spell(stretches, count, nulls),
    };
    let data = ArrayData::builder(data_type.clone()).len(count).add_buffer(values).nulls(nulls);
    Ok(make_array(data.build()?))
}

fn narrow<T: ArrowNativeType>(
    stretches: &[CodedStretch<'_>],
    count: usize,
    convert: impl Fn(i64) -> T,
) -> Buffer {
    let mut values = Vec::with_capacity(count);
    stretches.iter().for_each(|(codes, rows)| codes.numbers.unpack(rows, &mut values, &convert));
    values.into()
}

fn spell(
    stretches: &[CodedStretch<'_>],
    count: usize,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let mut words: Vec<&str> = Vec::with_capacity(count);
    for (codes, rows) in stretches {
        codes.numbers.unpack(rows, &mut words, |number| &codes.words[number as usize]);
    }
    let offsets = OffsetBuffer::from_lengths(words.iter().map(|word| word.len()));
    Ok(Arc::new(StringArray::try_new(offsets, words.concat().into_bytes().into(), nulls)?))
}
