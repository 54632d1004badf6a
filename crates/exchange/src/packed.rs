//! Rows in their narrow form: numbers, times and booleans as [`Numbers`], a few short words as their
//! codes, [`Uuids`] as their bits, and other strings as [`Texts`].
//! Any other column stays a plain flat array.
//!
//! A stretch is copied or unpacked without the rows around it. So rows are packed once, by their
//! writer, pass through memory, disk and the wire as they are, and are unpacked once, by their reader.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use bytes::Bytes;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::uuids;
use pivotwell_runtime::views::INLINE_BYTES;
use serde::{Deserialize, Serialize};

use super::bucketed_keys::{BucketedKeys, Bucketing};
use super::numbers::Numbers;
use super::repeats::Repeats;
use super::size::array_bytes;
use super::texts::Texts;
use super::uuids::{UUID_BYTES, Uuids};

const VIEW_BYTES: usize = size_of::<u128>();
/// About what a page's header says of one coded column of one stretch, and of a plain one.
const CODED_HEADER_BYTES: usize = 16;
const PLAIN_HEADER_BYTES: usize = 256;

/// How the values of a flat type can be stored.
#[derive(Clone, Copy)]
pub(super) enum Storage {
    Bits,
    /// Each takes so many bytes when it is unpacked.
    Numbers {
        bytes: usize,
    },
    Strings,
    /// Of the type `uuid`.
    Uuids,
    Plain,
}

impl Storage {
    pub fn of(flat: &DataType) -> Self {
        match (flat, flat.primitive_width()) {
            (DataType::Boolean, _) => Self::Bits,
            (DataType::Utf8 | DataType::Binary, _) => Self::Strings,
            _ if *flat == uuids::TYPE => Self::Uuids,
            // It may be less aligned than an integer of its size.
            (DataType::Interval(_), _) => Self::Plain,
            (DataType::Decimal128(..), Some(bytes)) | (_, Some(bytes @ ..=8)) => {
                Self::Numbers { bytes }
            }
            _ => Self::Plain,
        }
    }
}

pub(super) struct Packed {
    /// The flat types of the columns.
    pub schema: SchemaRef,
    pub rows: usize,
    pub columns: Vec<Column>,
    /// What the codes of all the columns point into. It ends in spare bytes.
    pub bytes: Bytes,
}

#[expect(clippy::large_enum_variant, reason = "nearly all columns are coded")]
pub(super) enum Column {
    Coded(Codes),
    Plain(ArrayRef),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Codes {
    pub values: Values,
    /// Without it, each row has its own value. Only numbers and UUIDs have it.
    pub repeats: Option<Repeats>,
    /// 0 for a NULL and 1 for a value, if any row is NULL.
    pub valid: Option<Numbers>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Values {
    Numbers(Numbers),
    Keys(BucketedKeys),
    /// Each is `low + (high << 64)`.
    WideNumbers {
        low: Numbers,
        high: Numbers,
    },
    Texts(Texts),
    Words {
        codes: Numbers,
        dictionary: Texts,
        count: usize,
        longest: usize,
    },
    Uuids(Uuids),
}

impl Codes {
    /// Which of its values `rows` have.
    pub fn stored(&self, bytes: &[u8], rows: &Range<usize>) -> Range<usize> {
        self.repeats.map_or_else(|| rows.clone(), |repeats| repeats.stored(bytes, rows))
    }

    /// Appends what `rows` need of `bytes` to `out`, and returns their codes there.
    pub fn copy(self, bytes: &[u8], rows: &Range<usize>, out: &mut Vec<u8>) -> Self {
        let repeats = self.repeats.map(|repeats| repeats.copy(bytes, rows, out));
        // NULL keys lie in one bucket, so most stretches of such a column have none.
        let valid = self.valid.filter(|valid| !valid.are_all_set(bytes, rows));
        let valid = valid.map(|valid| valid.copy(bytes, rows, out));
        let rows = &self.stored(bytes, rows);
        let values = match self.values {
            Values::Numbers(numbers) => Values::Numbers(numbers.copy(bytes, rows, out)),
            Values::Keys(keys) => Values::Keys(keys.copy(bytes, rows, out)),
            Values::WideNumbers { low, high } => Values::WideNumbers {
                low: low.copy(bytes, rows, out),
                high: high.copy(bytes, rows, out),
            },
            Values::Texts(texts) => Values::Texts(texts.copy(bytes, rows, out)),
            Values::Uuids(uuids) => Values::Uuids(uuids.copy(bytes, rows, out)),
            Values::Words { codes, dictionary, count, longest } => {
                let dictionary = dictionary.copy(bytes, &(0..count), out);
                Values::Words { codes: codes.copy(bytes, rows, out), dictionary, count, longest }
            }
        };
        Self { values, repeats, valid }
    }
}

impl Packed {
    /// `rows` must be flat.
    pub fn plain(rows: RecordBatch) -> Self {
        let (schema, columns, rows) = rows.into_parts();
        let columns = columns.into_iter().map(Column::Plain).collect();
        Self { schema, rows, columns, bytes: Bytes::new() }
    }

    /// Fails unless every column is plain, as those of a sorted output are.
    pub fn to_plain(&self) -> Result<RecordBatch, ArrowError> {
        batch_of(self.schema.clone(), self.plain_columns().cloned().collect(), self.rows)
    }

    pub fn is_plain(&self) -> bool {
        self.plain_columns().count() == self.columns.len()
    }

    fn plain_columns(&self) -> impl Iterator<Item = &ArrayRef> {
        self.columns.iter().filter_map(|column| match column {
            Column::Plain(array) => Some(array),
            Column::Coded(_) => None,
        })
    }

    pub fn memory_bytes(&self) -> usize {
        let plain: usize = self.plain_columns().map(Array::get_array_memory_size).sum();
        plain + self.bytes.len() + size_of_val(self.columns.as_slice())
    }

    /// Whether [`Self::unpacked_bytes`] counts the same for each row of a column.
    pub fn is_even(&self, column: usize) -> bool {
        matches!(&self.columns[column], Column::Coded(it) if !matches!(it.values, Values::Texts(_)))
    }

    /// About what these rows of a column take once they are unpacked.
    #[inline]
    pub fn unpacked_bytes(&self, column: usize, rows: &Range<usize>) -> usize {
        match &self.columns[column] {
            Column::Plain(array) => array_bytes(array, rows.clone()),
            Column::Coded(codes) => match &codes.values {
                Values::Numbers(_) | Values::Keys(_) | Values::WideNumbers { .. } => {
                    rows.len()
                        * self.schema.field(column).data_type().primitive_width().unwrap_or(1)
                }
                Values::Texts(texts) => {
                    rows.len() * VIEW_BYTES + texts.span(&self.bytes, rows).len()
                }
                Values::Uuids(_) if *self.schema.field(column).data_type() == uuids::TYPE => {
                    rows.len() * UUID_BYTES
                }
                Values::Uuids(_) => rows.len() * (VIEW_BYTES + uuids::TEXT_BYTES),
                Values::Words { longest: ..=INLINE_BYTES, .. } => rows.len() * VIEW_BYTES,
                Values::Words { longest, .. } => rows.len() * (VIEW_BYTES + longest),
            },
        }
    }

    /// What these rows of a column take in a page, beyond the column's [`Self::overhead_bytes`].
    fn packed_bytes(&self, column: usize, rows: &Range<usize>) -> usize {
        let codes = match &self.columns[column] {
            Column::Plain(array) => return array_bytes(array, rows.clone()),
            Column::Coded(codes) => codes,
        };
        let bits = usize::from(codes.valid.is_some()) + usize::from(codes.repeats.is_some());
        let (flags, rows) = (bits * rows.len().div_ceil(8), &codes.stored(&self.bytes, rows));
        let values = match &codes.values {
            Values::Numbers(codes) | Values::Words { codes, .. } => codes.packed_bytes(rows.len()),
            Values::Keys(keys) => keys.packed_bytes(rows.len()),
            Values::WideNumbers { low, high } => {
                low.packed_bytes(rows.len()) + high.packed_bytes(rows.len())
            }
            Values::Texts(texts) => texts.packed_bytes(&self.bytes, rows),
            Values::Uuids(_) => rows.len() * UUID_BYTES,
        };
        values + flags
    }

    /// What a stretch of a column takes in a page, however short it is.
    fn overhead_bytes(&self, column: usize) -> usize {
        match &self.columns[column] {
            Column::Plain(_) => PLAIN_HEADER_BYTES,
            Column::Coded(Codes { values: Values::Words { dictionary, count, .. }, .. }) => {
                CODED_HEADER_BYTES + dictionary.packed_bytes(&self.bytes, &(0..*count))
            }
            Column::Coded(_) => CODED_HEADER_BYTES,
        }
    }
}

impl AsRef<Self> for Packed {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Some columns of some consecutive rows. It keeps their whole run, block or page alive.
#[derive(Clone)]
pub(super) struct Stretch {
    pub source: Arc<dyn AsRef<Packed> + Send + Sync>,
    pub columns: Arc<[usize]>,
    pub rows: Range<usize>,
}

impl From<Packed> for Stretch {
    fn from(all: Packed) -> Self {
        Self { columns: (0..all.columns.len()).collect(), rows: 0..all.rows, source: Arc::new(all) }
    }
}

impl Stretch {
    pub fn packed(&self) -> &Packed {
        (*self.source).as_ref()
    }

    /// Of its key, if that is packed as one.
    pub fn bucketing(&self) -> Option<Bucketing> {
        self.columns.iter().enumerate().find_map(|(column, &stored)| {
            match self.packed().columns[stored] {
                Column::Coded(Codes { values: Values::Keys(keys), .. }) => {
                    Some(Bucketing { column, cell_bits: keys.cell_bits })
                }
                _ => None,
            }
        })
    }

    /// Takes the first `count` rows off.
    pub fn split_to(&mut self, count: usize) -> Self {
        self.rows.start += count;
        Self { rows: self.rows.start - count..self.rows.start, ..self.clone() }
    }

    /// About what the first `count` rows take in a batch.
    pub fn unpacked_bytes(&self, count: usize) -> usize {
        let rows = self.rows.start..self.rows.start + count;
        self.columns.iter().map(|&column| self.packed().unpacked_bytes(column, &rows)).sum()
    }

    /// About what the first `count` rows take in a page, beyond [`Self::overhead_bytes`].
    pub fn packed_bytes(&self, count: usize) -> usize {
        let rows = self.rows.start..self.rows.start + count;
        self.columns.iter().map(|&column| self.packed().packed_bytes(column, &rows)).sum()
    }

    /// What its headers and dictionaries take in a page.
    pub fn overhead_bytes(&self) -> usize {
        self.columns.iter().map(|&column| self.packed().overhead_bytes(column)).sum()
    }
}
