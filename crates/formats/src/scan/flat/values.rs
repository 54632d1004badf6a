//! Collects the values of one batch from the pages that have them.

use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BinaryViewArray, DictionaryArray, NullBufferBuilder, StringViewArray,
    UInt32Array, make_array, make_view,
};
use arrow::buffer::{Buffer, MutableBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use bytes::{Buf, Bytes};
use parquet::errors::ParquetError;

use super::{Result, damaged};
use crate::scan::hybrid::Hybrid;

/// Below this share of NULLs, the values between them are worth copying as stretches.
const FEW_NULLS_ONE_IN: usize = 12;

/// How a value is written in a plain page.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Plain {
    /// As it is in an array of this type.
    Native(DataType),
    /// A decimal of this type, in so many bytes, the highest first.
    BigEndian(DataType, usize),
    /// After its length.
    Bytes { is_text: bool },
}

impl Plain {
    pub fn skip(&self, page: &mut Bytes, count: usize) -> Result<()> {
        let bytes = match self {
            Self::Native(_) => count * self.width(),
            Self::BigEndian(_, width) => count * width,
            Self::Bytes { .. } => (0..count).try_fold(0, |at, _| end_of_value(page, at))?,
        };
        if bytes > page.len() {
            return Err(damaged());
        }
        page.advance(bytes);
        Ok(())
    }

    /// Of a value in its array.
    fn width(&self) -> usize {
        match self {
            Self::Native(data_type) => data_type.primitive_width().unwrap_or(0),
            _ => size_of::<u128>(),
        }
    }
}

#[inline(always)]
fn end_of_value(page: &[u8], at: usize) -> Result<usize> {
    let length = page.get(at..).and_then(<[u8]>::first_chunk).ok_or_else(damaged)?;
    let end = at + 4 + u32::from_le_bytes(*length) as usize;
    if end > page.len() { Err(damaged()) } else { Ok(end) }
}

/// Rows from pages that are all plain, or all coded. A NULL has no value until they are finished.
pub(super) struct Values {
    pub present: NullBufferBuilder,
    codes: Vec<u32>,
    plain: MutableBuffer,
    /// What views point into.
    pages: Vec<Buffer>,
    most_rows: usize,
}

impl Values {
    pub fn new(most_rows: usize) -> Self {
        let (present, plain) = (NullBufferBuilder::new(most_rows), MutableBuffer::new(0));
        Self { present, codes: Vec::new(), plain, pages: Vec::new(), most_rows }
    }

    pub fn read_codes(&mut self, page: &mut Hybrid, count: usize) -> Result<()> {
        let start = self.codes.len();
        self.codes.reserve_exact(self.most_rows - start);
        self.codes.resize(start + count, 0);
        page.read(&mut self.codes[start..])
    }

    /// `unread` is the end of `page`.
    pub fn read_plain(
        &mut self,
        plain: &Plain,
        page: &Buffer,
        unread: &mut Bytes,
        count: usize,
    ) -> Result<()> {
        self.plain.reserve(self.most_rows * plain.width() - self.plain.len());
        let start = page.len() - unread.len();
        if let Plain::Bytes { is_text } = plain {
            let end = self.read_views(page, start, count, *is_text)?;
            unread.advance(end - start);
            return Ok(());
        }
        plain.skip(unread, count)?;
        let bytes = &page[start..page.len() - unread.len()];
        match plain {
            Plain::BigEndian(_, width) => self.plain.extend(bytes.chunks_exact(*width).map(|it| {
                let first = i128::from(it[0] as i8);
                it[1..].iter().fold(first, |number, &byte| number << 8 | i128::from(byte))
            })),
            _ => self.plain.extend_from_slice(bytes),
        }
        Ok(())
    }

    /// Returns where the values end.
    fn read_views(
        &mut self,
        page: &Buffer,
        start: usize,
        count: usize,
        is_text: bool,
    ) -> Result<usize> {
        let is_held = self.pages.last().is_some_and(|last| last.ptr_eq(page));
        let index = self.pages.len() as u32 - u32::from(is_held);
        let (bytes, mut at, mut longest) = (page.as_slice(), start, 0);
        for _ in 0..count {
            let end = end_of_value(bytes, at)?;
            let (value, offset) = (&bytes[at + 4..end], at as u32 + 4);
            self.plain.push(match (value.len() as u128, bytes[at + 4..].first_chunk()) {
                (length @ ..=12, Some(&word)) => {
                    (u128::from_le_bytes(word) & ((1 << (8 * length)) - 1)) << 32 | length
                }
                _ => make_view(value, index, offset),
            });
            (at, longest) = (end, longest.max(value.len()));
        }
        if longest > 12 && !is_held {
            self.pages.push(page.clone());
        }
        let mut checked = if !is_text || bytes[start..at].is_ascii() { at } else { start };
        while checked < at {
            let end = end_of_value(bytes, checked)?;
            if simdutf8::basic::from_utf8(&bytes[checked + 4..end]).is_err() {
                return Err(ParquetError::General("a string is not UTF-8".into()));
            }
            checked = end;
        }
        Ok(at)
    }

    pub fn finish_coded(mut self, dictionary: &ArrayRef) -> Result<ArrayRef> {
        let size = dictionary.len() as u32;
        if self.codes.iter().fold(false, |beyond, &code| beyond | (code >= size)) {
            return Err(damaged());
        }
        let nulls = self.nulls();
        let codes = UInt32Array::new(spread(self.codes.into(), &nulls), nulls);
        // SAFETY: every code that is not NULL is in the dictionary.
        Ok(Arc::new(unsafe { DictionaryArray::new_unchecked(codes, dictionary.clone()) }))
    }

    pub fn finish_plain(mut self, plain: &Plain) -> Result<ArrayRef> {
        let (rows, nulls) = (self.present.len(), self.nulls());
        let dense = Buffer::from(self.plain);
        let values = match plain.width() {
            4 => spread::<u32>(dense.into(), &nulls).into_inner(),
            8 => spread::<u64>(dense.into(), &nulls).into_inner(),
            _ => spread::<u128>(dense.into(), &nulls).into_inner(),
        };
        // SAFETY: each view is zero, or was made of a whole value in one of `pages`, checked if text.
        Ok(match plain {
            Plain::Bytes { is_text: true } => Arc::new(unsafe {
                StringViewArray::new_unchecked(values.into(), self.pages, nulls)
            }),
            Plain::Bytes { is_text: false } => Arc::new(unsafe {
                BinaryViewArray::new_unchecked(values.into(), self.pages, nulls)
            }),
            Plain::Native(data_type) | Plain::BigEndian(data_type, _) => {
                let array = ArrayData::builder(data_type.clone()).len(rows).nulls(nulls);
                make_array(array.add_buffer(values).build()?)
            }
        })
    }

    fn nulls(&mut self) -> Option<NullBuffer> {
        self.present.finish().filter(|nulls| nulls.null_count() > 0)
    }
}

/// Makes room for the NULLs, which get zeros.
fn spread<T: ArrowNativeType>(
    dense: ScalarBuffer<T>,
    nulls: &Option<NullBuffer>,
) -> ScalarBuffer<T> {
    let Some(nulls) = nulls else { return dense };
    let mut values = vec![T::default(); nulls.len()];
    if nulls.null_count() * FEW_NULLS_ONE_IN < nulls.len() {
        nulls.valid_slices().fold(0, |taken, (start, end)| {
            values[start..end].copy_from_slice(&dense[taken..][..end - start]);
            taken + end - start
        });
    } else {
        nulls.valid_indices().zip(dense.iter()).for_each(|(row, &value)| values[row] = value);
    }
    values.into()
}
