//! Gets the same rows from each column of one side.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, Decimal128Array, DictionaryArray, GenericByteViewArray,
    RecordBatch, UInt8Array, UInt32Array, make_array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, ByteViewType, DataType, UInt32Type};
use datafusion::common::Result;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::bits::{bits_where, set_offsets, values_where, where_set, where_true};
use pivotwell_runtime::gather::{gather, gather_32};
use pivotwell_runtime::uuids;

use super::NO_ROW;

pub enum Picker<'a> {
    /// So many rows, of which none is there.
    Nulls(usize),
    Run(Range<usize>),
    /// `present` says which are not [`NO_ROW`], if some are.
    Scattered {
        rows: &'a [u32],
        present: Option<NullBuffer>,
    },
}

impl<'a> Picker<'a> {
    /// For `count` rows. If `rows` is empty, they are all absent.
    pub fn new(rows: &'a [u32], count: usize) -> Self {
        let (Some(&first), Some(&last)) = (rows.first(), rows.last()) else {
            return Self::Nulls(count);
        };
        let is_run = last != NO_ROW
            && last.checked_sub(first) == Some(count as u32 - 1)
            && rows.iter().zip(first..last).fold(true, |all, (&row, next)| all & (row == next));
        if is_run {
            return Self::Run(first as usize..first as usize + count);
        }
        match rows.iter().map(|&row| u32::from(row == NO_ROW)).sum::<u32>() as usize {
            0 => Self::Scattered { rows, present: None },
            absent if absent == count => Self::Nulls(count),
            _ => Self::Scattered {
                rows,
                present: Some(where_true(rows, |row| row != NO_ROW).into()),
            },
        }
    }

    /// Whether [`Self::pick`] shares the buffers of a column of this length, rather than copy rows.
    pub fn shares(&self, length: usize) -> bool {
        matches!(self, Self::Run(rows) if rows.len() * 2 >= length)
    }

    pub fn pick(&self, column: &ArrayRef) -> Result<ArrayRef> {
        let own = column.data_type();
        let indices = match (self, own.primitive_width()) {
            (Self::Nulls(count), _) => return Ok(new_null_array(own, *count)),
            (Self::Run(rows), _) if rows.len() == column.len() => return Ok(column.clone()),
            (Self::Run(rows), _) if self.shares(column.len()) => {
                return Ok(column.slice(rows.start, rows.len()));
            }
            (_, Some(2)) => return self.pick_as::<i16, i16>(column, own),
            (Self::Scattered { rows, .. }, Some(4)) => {
                let data = column.to_data();
                let values = gather_32(&data.buffer::<i32>(0)[..data.len()], rows);
                return self.array_of(values, data.nulls(), own);
            }
            (_, Some(4)) => return self.pick_as::<i32, i32>(column, own),
            // An interval may be less aligned than an integer of its size.
            (_, Some(8)) if !matches!(own, DataType::Interval(_)) => {
                return self.pick_as::<i64, i64>(column, own);
            }
            (_, Some(16)) if own.is_decimal() => return self.pick_as::<i128, i128>(column, own),
            _ if *own == DataType::Utf8View => return Ok(self.pick_views(column.as_string_view())),
            _ if *own == uuids::TYPE => {
                let picked = self.values(uuids::values_of(column), u128::from_ne_bytes);
                return Ok(uuids::array_of(picked, self.nulls(column.nulls()), own));
            }
            _ if let Some(coded) = column.as_dictionary_opt::<UInt32Type>() => {
                let codes = self.pick(&(Arc::new(coded.keys().clone()) as ArrayRef))?;
                let (codes, values) = (codes.as_primitive().clone(), coded.values().clone());
                // SAFETY: each code that is not NULL is one of the same dictionary's.
                let picked = unsafe { DictionaryArray::<UInt32Type>::new_unchecked(codes, values) };
                return Ok(Arc::new(picked));
            }
            (Self::Run(rows), _) => {
                UInt32Array::from_iter_values(rows.start as u32..rows.end as u32)
            }
            (Self::Scattered { rows, present }, _) => {
                let rows = rows.iter().map(|&row| if row == NO_ROW { 0 } else { row });
                UInt32Array::new(rows.collect(), present.clone())
            }
        };
        Ok(take(column, &indices, None)?)
    }

    /// Picks from an array of `Stored` integers, into one of the type `wanted`.
    pub fn pick_as<Stored, Wanted>(&self, column: &ArrayRef, wanted: &DataType) -> Result<ArrayRef>
    where
        Stored: ArrowNativeType,
        Wanted: ArrowNativeType + From<Stored>,
    {
        let data = column.to_data();
        let values = self.values(&data.buffer::<Stored>(0)[..data.len()], Wanted::from);
        self.array_of(values, data.nulls(), wanted)
    }

    /// The picked `values` of a column that has these `nulls`.
    fn array_of<T: ArrowNativeType>(
        &self,
        values: Vec<T>,
        nulls: Option<&NullBuffer>,
        wanted: &DataType,
    ) -> Result<ArrayRef> {
        let picked = ArrayData::builder(wanted.clone()).len(values.len()).add_buffer(values.into());
        Ok(make_array(picked.nulls(self.nulls(nulls)).build()?))
    }

    fn pick_views<T: ByteViewType>(&self, all: &GenericByteViewArray<T>) -> ArrayRef {
        let views = self.values(all.views(), |view| view);
        let (buffers, nulls) = (all.clone().into_parts().1, self.nulls(all.nulls()));
        // SAFETY: each view is that of an empty string, or is one of `all` and has its buffers.
        Arc::new(unsafe { GenericByteViewArray::<T>::new_unchecked(views.into(), buffers, nulls) })
    }

    /// Picks from `codes`, and spells them with `dictionary`, which is of a view type.
    pub fn pick_words(&self, codes: &UInt8Array, dictionary: &ArrayRef) -> ArrayRef {
        match dictionary.as_string_view_opt() {
            Some(texts) => self.spell(codes, texts),
            None => self.spell(codes, dictionary.as_binary_view()),
        }
    }

    /// The same, but it leaves them coded.
    pub fn pick_codes(&self, codes: &UInt8Array, dictionary: &ArrayRef) -> ArrayRef {
        let picked = self.values(codes.values(), u32::from);
        let picked = UInt32Array::new(picked.into(), self.nulls(codes.nulls()));
        // SAFETY: each code is the dictionary's.
        Arc::new(unsafe { DictionaryArray::new_unchecked(picked, dictionary.clone()) })
    }

    /// Picks from the `words` of UUIDs, into an array of the type `wanted`.
    pub fn pick_uuids(&self, words: &Decimal128Array, wanted: &DataType) -> ArrayRef {
        let picked = self.values(words.values(), i128::cast_unsigned);
        uuids::array_of(picked, self.nulls(words.nulls()), wanted)
    }

    fn spell<T: ByteViewType>(
        &self,
        codes: &UInt8Array,
        dictionary: &GenericByteViewArray<T>,
    ) -> ArrayRef {
        let mut words = [0; 256];
        words[..dictionary.len()].copy_from_slice(dictionary.views());
        let views = self.values(codes.values(), |code| words[usize::from(code)]);
        let (buffers, nulls) = (dictionary.clone().into_parts().1, self.nulls(codes.nulls()));
        // SAFETY: each view is that of an empty string, or is the dictionary's and has its buffers.
        Arc::new(unsafe { GenericByteViewArray::<T>::new_unchecked(views.into(), buffers, nulls) })
    }

    fn values<T: Copy + Default, U: Clone>(&self, all: &[T], convert: impl Fn(T) -> U) -> Vec<U> {
        match self {
            Self::Nulls(count) => vec![convert(T::default()); *count],
            Self::Run(rows) => all[rows.clone()].iter().map(|&value| convert(value)).collect(),
            Self::Scattered { rows, .. } => gather(all, rows, convert),
        }
    }

    pub(super) fn nulls(&self, all: Option<&NullBuffer>) -> Option<NullBuffer> {
        match (self, all.filter(|all| all.null_count() > 0)) {
            (Self::Nulls(count), _) => Some(NullBuffer::new_null(*count)),
            // A slice would keep all of the table's bits alive.
            (Self::Run(rows), all) => {
                let copy = |all: &NullBuffer| {
                    let first = all.offset() + rows.start;
                    BooleanBuffer::from_bitwise_unary_op(all.validity(), first, rows.len(), |it| it)
                };
                all.map(|all| copy(all).into())
            }
            (Self::Scattered { present, .. }, None) => present.clone(),
            (Self::Scattered { rows, present }, Some(all)) => {
                let first = all.offset() as u32;
                let valid = where_set(rows, all.validity(), |row| row.wrapping_add(first));
                NullBuffer::union(Some(&valid.into()), present.as_ref())
            }
        }
    }
}

/// Keeps of each column the rows whose bit in `mask` is set.
pub fn columns_where<'a>(
    columns: impl IntoIterator<Item = &'a mut ArrayRef>,
    mask: &BooleanBuffer,
) -> Result<()> {
    /// Fewer rows than one in this many are picked one by one.
    const PICKED_BELOW_ONE_IN: usize = 8;
    let are_many = mask.count_set_bits() * PICKED_BELOW_ONE_IN >= mask.len();
    let offsets = LazyCell::new(|| set_offsets(mask));
    for column in columns {
        *column = match are_many.then(|| pick_by_mask(column, mask)).flatten() {
            Some(picked) => picked,
            None => Picker::Scattered { rows: &offsets, present: None }.pick(column)?,
        };
    }
    Ok(())
}

pub fn rows_where(batch: &RecordBatch, mask: &BooleanBuffer) -> Result<RecordBatch> {
    let mut columns = batch.columns().to_vec();
    columns_where(&mut columns, mask)?;
    Ok(batch_of(batch.schema(), columns, mask.count_set_bits())?)
}

/// `None` unless vectors can move its values.
fn pick_by_mask(column: &ArrayRef, mask: &BooleanBuffer) -> Option<ArrayRef> {
    if let Some(coded) = column.as_dictionary_opt::<UInt32Type>() {
        let codes = pick_by_mask(&(Arc::new(coded.keys().clone()) as ArrayRef), mask)?;
        let (codes, values) = (codes.as_primitive().clone(), coded.values().clone());
        // SAFETY: each code that is not NULL is one of the same dictionary's.
        return Some(Arc::new(unsafe {
            DictionaryArray::<UInt32Type>::new_unchecked(codes, values)
        }));
    }
    let (own, data) = (column.data_type(), column.to_data());
    let (width, values): (_, Buffer) = match own.primitive_width()? {
        4 => (4, values_where(&data.buffer::<u32>(0)[..data.len()], mask).into()),
        8 if !matches!(own, DataType::Interval(_)) => {
            (8, values_where(&data.buffer::<u64>(0)[..data.len()], mask).into())
        }
        _ => return None,
    };
    let nulls = column.nulls().map(|nulls| NullBuffer::new(bits_where(nulls.inner(), mask)));
    let picked = ArrayData::builder(own.clone()).len(values.len() / width).add_buffer(values);
    picked.nulls(nulls).build().ok().map(make_array)
}
