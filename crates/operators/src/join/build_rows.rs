//! A table's rows, in columns as narrow as their values allow.
//!
//! A probe visits build rows at random, so it costs what their cache misses cost. A few short words
//! are kept as codes of one byte, UUIDs as 16 bytes, and integers and decimals in 32 or 64 bits if all of
//! them fit. They get their own type back as they are gathered. An array is narrow exactly if its
//! type is not its field's.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, PrimitiveArray, RecordBatch, UInt8Array,
    new_empty_array,
};
use arrow::compute::concat;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Int32Type, Int64Type, SchemaRef};
use datafusion::common::Result;
use pivotwell_runtime::batch::{batch_of, cast_strictly};
use pivotwell_runtime::narrow::try_extend;
use pivotwell_runtime::pace::Pace;
use pivotwell_runtime::uuids;
use pivotwell_runtime::views::Views;
use pivotwell_runtime::words::Words;

use super::batches::{Widths, memory_of, shed_strings};
use super::key_forms::{KeyForm, WordCodes, as_uuids};
use super::picker::Picker;
use crate::narrow_form::{Coded, codes, widen};

/// No narrow value takes more once it is gathered, apart from the bytes of a long text.
const WIDENED_BYTES: usize = 16;
/// A dictionary of more may have words that no row has, and that would crowd out those that come.
const FEW_WORDS: usize = 200;
const WIDENED_UUID_BYTES: usize = WIDENED_BYTES + uuids::TEXT_BYTES;

pub struct BuildRows {
    pub schema: SchemaRef,
    pub widths: Widths,
    columns: Vec<Column>,
    rows: usize,
}

struct Column {
    values: ArrayRef,
    /// If the values are codes: the words that they stand for.
    dictionary: Option<ArrayRef>,
}

impl BuildRows {
    pub fn len(&self) -> usize {
        self.rows
    }

    /// A whole column in its own type. That is a copy, if it is narrow.
    pub fn column(&self, position: usize) -> Result<ArrayRef> {
        self.columns[position].widened(self.schema.field(position).data_type())
    }

    /// The most that [`Self::column`] and a copy of its result take.
    pub fn column_memory(&self, position: usize) -> usize {
        match &self.columns[position].values {
            own if own.data_type() == self.schema.field(position).data_type() => memory_of(own),
            narrow => self.rows * widened_bytes(narrow),
        }
    }

    /// A column in the form in which a table compares it.
    pub fn key(&self, position: usize) -> Result<(KeyForm, ArrayRef)> {
        let Column { values, dictionary } = &self.columns[position];
        if let Some(words) = dictionary.as_deref().and_then(WordCodes::new) {
            return Ok((KeyForm::Codes(words), cast_strictly(values, &DataType::Int32)?));
        }
        match self.columns[position].has_uuids(self.schema.field(position).data_type()) {
            true => Ok((KeyForm::Uuids, values.clone())),
            false => Ok((KeyForm::Own, self.column(position)?)),
        }
    }

    pub fn pick(&self, position: usize, picker: &Picker) -> Result<ArrayRef> {
        self.columns[position].pick(picker, self.schema.field(position).data_type())
    }

    /// The same in a [narrow form](crate::narrow_form), if it has one.
    pub fn pick_narrow(&self, position: usize, picker: &Picker) -> Result<ArrayRef> {
        let own = self.schema.field(position).data_type();
        match &self.columns[position] {
            Column { values, dictionary: Some(words) } => {
                Ok(picker.pick_codes(values.as_primitive(), words))
            }
            Column { values, .. } if own.is_decimal() => picker.pick(values),
            column => column.pick(picker, own),
        }
    }

    /// Whether `array` is one of its own columns, and so is counted in [`Self::memory`].
    pub fn holds(&self, array: &ArrayRef) -> bool {
        self.columns.iter().any(|column| Arc::ptr_eq(&column.values, array))
    }

    pub fn memory(&self) -> usize {
        let arrays = self.columns.iter().flat_map(|it| it.dictionary.iter().chain([&it.values]));
        arrays.map(|array| memory_of(array)).sum::<usize>() + self.widths.memory()
    }
}

/// The only narrow values of 128 bits are UUIDs.
fn widened_bytes(narrow: &dyn Array) -> usize {
    if narrow.data_type().is_decimal() { WIDENED_UUID_BYTES } else { WIDENED_BYTES }
}

impl Column {
    fn has_uuids(&self, own: &DataType) -> bool {
        self.values.data_type() != own && self.values.data_type().is_decimal()
    }

    fn pick(&self, picker: &Picker, own: &DataType) -> Result<ArrayRef> {
        let values = &self.values;
        if values.data_type() == own {
            return picker.pick(values);
        }
        match (&self.dictionary, values.data_type(), own.primitive_width()) {
            (Some(dictionary), ..) => Ok(picker.pick_words(values.as_primitive(), dictionary)),
            _ if self.has_uuids(own) => Ok(picker.pick_uuids(values.as_primitive(), own)),
            (_, DataType::Int32, Some(8)) => picker.pick_as::<i32, i64>(values, own),
            (_, DataType::Int32, _) => picker.pick_as::<i32, i128>(values, own),
            _ => picker.pick_as::<i64, i128>(values, own),
        }
    }

    fn widened(&self, own: &DataType) -> Result<ArrayRef> {
        self.pick(&Picker::Run(0..self.values.len()), own)
    }
}

/// Narrows each chunk as it arrives, while it is still in the cache.
pub struct BuildRowsBuilder {
    schema: SchemaRef,
    columns: Vec<ColumnBuilder>,
    chunk_rows: Vec<usize>,
}

#[derive(Default)]
struct ColumnBuilder {
    /// One for each chunk.
    pieces: Vec<ArrayRef>,
    words: Words,
    has_many_words: bool,
    /// Once one piece does not fit a narrow type, neither does the column.
    stays_wide: bool,
}

impl BuildRowsBuilder {
    /// The numbers at `keys` keep their type, since a table reads them whole.
    pub fn new(schema: SchemaRef, keys: &[usize]) -> Self {
        let stays_wide = |at| keys.contains(&at) && schema.field(at).data_type().is_primitive();
        let column = |at| ColumnBuilder { stays_wide: stays_wide(at), ..Default::default() };
        let columns = (0..schema.fields().len()).map(column).collect();
        Self { schema, columns, chunk_rows: Vec::new() }
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// `chunk` may be [narrow](crate::narrow_form).
    pub fn push(&mut self, chunk: &RecordBatch) -> Result<()> {
        if chunk.num_rows() == 0 {
            // Its codes would have no dictionary.
            return Ok(());
        }
        self.chunk_rows.push(chunk.num_rows());
        let arrays = chunk.columns().iter().zip(self.schema.fields());
        for (column, (array, field)) in self.columns.iter_mut().zip(arrays) {
            let piece = column.piece(array, field.data_type())?;
            column.pieces.push(piece);
        }
        Ok(())
    }

    /// The chunks as they came, each made when it is asked for.
    pub fn into_chunks(self) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
        let Self { schema, columns, chunk_rows } = self;
        let columns = columns.into_iter().zip(schema.fields());
        let columns = columns.map(|(it, field)| Ok(it.into_pieces(field.data_type())?.into_iter()));
        let mut columns = columns.collect::<Result<Vec<_>>>()?;
        Ok(chunk_rows.into_iter().map(move |rows| {
            let pieces = columns.iter_mut().flat_map(Iterator::next).zip(schema.fields());
            let arrays = pieces.map(|(piece, field)| piece.widened(field.data_type()));
            Ok(batch_of(schema.clone(), arrays.collect::<Result<_>>()?, rows)?)
        }))
    }

    /// Concatenates a column at a time, so that only one is ever in memory twice.
    pub async fn finish(self) -> Result<BuildRows> {
        let Self { schema, columns: builders, chunk_rows } = self;
        let (mut columns, mut pace) = (Vec::new(), Pace::new());
        let (mut wide, mut narrow_bytes) = (Vec::new(), 0);
        for (builder, field) in builders.into_iter().zip(schema.fields()) {
            let column = concatenate(builder.into_pieces(field.data_type())?, field.data_type())?;
            match &column.dictionary {
                _ if column.values.data_type() == field.data_type() => {
                    wide.push(column.values.clone())
                }
                Some(words) => narrow_bytes += Widths::new(std::slice::from_ref(words), 0).widest(),
                None => narrow_bytes += widened_bytes(&column.values),
            }
            columns.push(column);
            pace.tick().await;
        }
        let widths = Widths::new(&wide, narrow_bytes as u32);
        Ok(BuildRows { schema, widths, columns, rows: chunk_rows.iter().sum() })
    }
}

impl ColumnBuilder {
    fn into_pieces(self, own: &DataType) -> Result<Vec<Column>> {
        let words = self.words.dictionary();
        let dictionary = (!words.is_empty()).then(|| {
            cast_strictly(&(Arc::new(BinaryViewArray::from_iter_values(words).gc()) as _), own)
        });
        let dictionary = dictionary.transpose()?;
        let piece = |values: ArrayRef| {
            let dictionary = dictionary.clone().filter(|_| *values.data_type() == DataType::UInt8);
            Column { values, dictionary }
        };
        Ok(self.pieces.into_iter().map(piece).collect())
    }

    fn piece(&mut self, array: &ArrayRef, own: &DataType) -> Result<ArrayRef> {
        let is_narrow = array.data_type() != own;
        let array = match codes(array, own) {
            Some(coded) if let Some(words) = self.recode(coded) => return Ok(words),
            Some(_) => shed_strings(widen(array, own)?, 1.1),
            None if is_narrow && !self.stays_wide => {
                return Ok(self.narrow(array).unwrap_or_else(|| array.clone()));
            }
            None => widen(array, own)?,
        };
        let narrow = if self.stays_wide { None } else { self.narrow(&array) };
        self.stays_wide = narrow.is_none();
        Ok(narrow.unwrap_or(array))
    }

    /// The table's own codes for the rows, if the whole dictionary fits among its words.
    fn recode(&mut self, coded: &Coded) -> Option<ArrayRef> {
        let entries = coded.values();
        let are_words = matches!(entries.data_type(), DataType::Utf8View | DataType::BinaryView)
            && (1..=FEW_WORDS).contains(&entries.len());
        if !are_words || self.stays_wide || self.has_many_words {
            return None;
        }
        let mut own = [0; 256];
        self.words.try_push(&Views::new(entries)).then_some(())?;
        own[..entries.len()].copy_from_slice(&self.words.take_codes());
        let codes = coded.keys().values().iter().map(|&code| own[usize::from(code as u8)]);
        Some(Arc::new(UInt8Array::new(codes.collect(), coded.nulls().cloned())))
    }

    fn narrow(&mut self, array: &ArrayRef) -> Option<ArrayRef> {
        match array.data_type() {
            DataType::Utf8View | DataType::BinaryView => {
                self.has_many_words =
                    self.has_many_words || !self.words.try_push(&Views::new(array));
                if self.has_many_words {
                    return as_uuids(array);
                }
                Some(Arc::new(UInt8Array::new(
                    self.words.take_codes().into(),
                    array.nulls().cloned(),
                )))
            }
            // It is no narrower, but is then compared as a number.
            own if *own == uuids::TYPE => as_uuids(array),
            DataType::Int64 => truncate::<Int32Type>(array, |value| value as i32),
            DataType::Decimal128(..) => truncate::<Int32Type>(array, |value| value as i32)
                .or_else(|| truncate::<Int64Type>(array, |value| value as i64)),
            _ => None,
        }
    }
}

/// Gives all `pieces` the type of the widest.
fn concatenate(mut pieces: Vec<Column>, own: &DataType) -> Result<Column> {
    if pieces.last().is_some_and(|last| last.has_uuids(own)) {
        // The first UUIDs may have been few enough to be words.
        for piece in pieces.iter_mut().filter(|piece| piece.dictionary.is_some()) {
            let texts = piece.widened(own)?;
            *piece = Column { values: as_uuids(&texts).unwrap_or(texts), dictionary: None };
        }
    }
    let types = pieces.iter().map(|piece| piece.values.data_type());
    let Some(widest) = types.max_by_key(|&it| (it == own, it.primitive_width())).cloned() else {
        return Ok(Column { values: new_empty_array(own), dictionary: None });
    };
    let dictionary = pieces[0].dictionary.clone().filter(|_| widest != *own);
    let arrays = pieces.into_iter().map(|piece| match widest == *own {
        true => piece.widened(own),
        false => Ok(cast_strictly(&piece.values, &widest)?),
    });
    let arrays = arrays.collect::<Result<Vec<_>>>()?;
    let values = concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
    Ok(Column { values, dictionary })
}

/// `None` if `cut` would change a value.
fn truncate<T: ArrowPrimitiveType<Native: Into<i64>>>(
    array: &ArrayRef,
    cut: impl Fn(i128) -> T::Native,
) -> Option<ArrayRef> {
    let mut narrow = Vec::new();
    try_extend(&mut narrow, array, cut)
        .then(|| Arc::new(PrimitiveArray::<T>::new(narrow.into(), array.nulls().cloned())) as _)
}
