//! Collects rows in narrow columns while they are in the cache, and packs them in any order.
//!
//! A column starts each run in its narrowest form, and widens at the first value that does not fit:
//! words become UUIDs or texts, and 32-bit numbers take 64 bits and then 128.

use arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, NullBufferBuilder, RecordBatch, UInt32Array,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type, SchemaRef};
use arrow::error::ArrowError;
use pivotwell_runtime::batch::cast_strictly;
use pivotwell_runtime::bits::fill_nulls;
use pivotwell_runtime::narrow::try_extend;
use pivotwell_runtime::uuids;

use super::bucketed_keys::{BucketedKeys, Bucketing};
use super::flat;
use super::numbers::{Number, Numbers, width_of};
use super::packed::{Codes, Column, Packed, Storage, Values};
use super::repeats::Repeats;
use super::strings::StringsBuilder;
use super::texts::SPARE_BYTES;
use super::uuids::{UUID_BYTES, Uuids};

type Result<T> = std::result::Result<T, ArrowError>;

pub(super) struct Packer {
    /// The flat types of the columns.
    schema: SchemaRef,
    columns: Vec<ColumnPacker>,
    rows: usize,
    keeps_plain: bool,
}

struct ColumnPacker {
    values: Collected,
    /// Unused by a plain column.
    valid: NullBufferBuilder,
}

enum Collected {
    Numbers(NumbersBuilder),
    Strings(Box<StringsBuilder>),
    Uuids(Vec<u128>),
    /// Flat arrays, and their bytes.
    Plain(Vec<ArrayRef>, usize),
}

impl Packer {
    /// For rows whose flat types are those of `schema`.
    pub fn new(schema: SchemaRef, keeps_plain: bool) -> Self {
        let columns =
            schema.fields().iter().map(|it| ColumnPacker::new(it.data_type(), keeps_plain));
        Self { columns: columns.collect(), schema, rows: 0, keeps_plain }
    }

    /// Packs `rows` in their own order.
    pub fn pack_batch(rows: &RecordBatch, bucketing: Option<Bucketing>) -> Result<Packed> {
        let mut packer = Self::new(flat::schema(rows.schema_ref()), false);
        packer.push(rows.columns().iter(), rows.num_rows())?;
        packer.pack(None, bucketing)
    }

    pub fn push<'a>(
        &mut self,
        arrays: impl Iterator<Item = &'a ArrayRef>,
        rows: usize,
    ) -> Result<()> {
        self.rows += rows;
        let mut columns = self.columns.iter_mut().zip(arrays).zip(self.schema.fields());
        columns.try_for_each(|((column, array), field)| column.push(array, field.data_type()))
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The pieces of a column that is kept plain, one for each push.
    pub fn plain_pieces(&self, column: usize) -> &[ArrayRef] {
        match &self.columns[column].values {
            Collected::Plain(pieces, _) => pieces,
            _ => &[],
        }
    }

    /// What the rows take here. Packed, they take no more.
    pub fn used_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.bytes().0).sum()
    }

    /// It keeps its buffers from one run to the next.
    pub fn allocated_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.bytes().1).sum()
    }

    /// The most memory that it takes to collect rows of so many [`Self::used_bytes`] and pack them.
    /// The buffers of coded columns grow by doubling.
    pub fn peak_bytes(&self, used: usize) -> usize {
        used + self.allocated_bytes().max(if self.keeps_plain { used } else { 2 * used })
    }

    /// Frees its buffers. It must have no rows.
    pub fn release(&mut self) {
        *self = Self::new(self.schema.clone(), self.keeps_plain);
    }

    /// Packs all its rows, in `order` if there is one, and forgets them.
    pub fn pack(
        &mut self,
        order: Option<Vec<u32>>,
        bucketing: Option<Bucketing>,
    ) -> Result<Packed> {
        let (rows, is_reordered) = (std::mem::take(&mut self.rows), order.is_some());
        let order = UInt32Array::from(order.unwrap_or_else(|| (0..rows as u32).collect()));
        let coded = self.columns.iter().filter(|it| !matches!(it.values, Collected::Plain(..)));
        let mut bytes = Vec::with_capacity(coded.map(|it| it.bytes().0 + 2 * SPARE_BYTES).sum());
        let mut columns = Vec::with_capacity(self.columns.len());
        for (position, column) in self.columns.iter_mut().enumerate() {
            let cell_bits = bucketing.filter(|it| it.column == position).map(|it| it.cell_bits);
            columns.push(match column.pack(order.values(), cell_bits, &mut bytes)? {
                Column::Plain(array) if is_reordered => {
                    Column::Plain(flat::reorder(&array, &order)?)
                }
                coded => coded,
            });
        }
        bytes.extend([0; SPARE_BYTES]);
        let bytes = bytes.into_boxed_slice().into();
        Ok(Packed { schema: self.schema.clone(), rows, columns, bytes })
    }
}

impl ColumnPacker {
    fn new(flat: &DataType, keeps_plain: bool) -> Self {
        let values = match if keeps_plain { Storage::Plain } else { Storage::of(flat) } {
            Storage::Bits | Storage::Numbers { .. } => {
                Collected::Numbers(NumbersBuilder::default())
            }
            Storage::Strings => Collected::Strings(Box::default()),
            Storage::Uuids => Collected::Uuids(Vec::new()),
            Storage::Plain => Collected::Plain(Vec::new(), 0),
        };
        Self { values, valid: NullBufferBuilder::new(0) }
    }

    fn push(&mut self, array: &ArrayRef, flat: &DataType) -> Result<()> {
        if matches!(array.data_type(), DataType::Dictionary(..)) {
            return self.push(&cast_strictly(array, flat)?, flat);
        }
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        match &mut self.values {
            Collected::Plain(pieces, bytes) => {
                let piece = flat::flatten(array, flat)?;
                *bytes += piece.get_array_memory_size();
                pieces.push(piece);
                return Ok(());
            }
            Collected::Numbers(numbers) => numbers.push(array, nulls),
            Collected::Uuids(words) => {
                words.extend(uuids::values_of(array).iter().map(|&it| u128::from_le_bytes(it)))
            }
            Collected::Strings(strings) => {
                strings.push(&cast_strictly(array, &flat::viewed(flat))?, &self.valid)?
            }
        }
        match nulls {
            Some(nulls) => self.valid.append_buffer(nulls),
            None => self.valid.append_n_non_nulls(array.len()),
        }
        Ok(())
    }

    /// The bytes that it uses, and those that it has allocated.
    fn bytes(&self) -> (usize, usize) {
        let (used, allocated) = match &self.values {
            Collected::Numbers(numbers) => numbers.bytes(),
            Collected::Strings(strings) => strings.bytes(),
            Collected::Uuids(words) => (words.len() * UUID_BYTES, words.capacity() * UUID_BYTES),
            Collected::Plain(_, bytes) => (*bytes, *bytes),
        };
        (used + self.valid.len().div_ceil(8), allocated + self.valid.allocated_size())
    }

    /// A plain column is only joined, and not put in `order`.
    fn pack(&mut self, order: &[u32], cell_bits: Option<u8>, out: &mut Vec<u8>) -> Result<Column> {
        let found = match &self.values {
            Collected::Numbers(numbers) => numbers.pack_repeats(order, out),
            Collected::Uuids(words) => Repeats::pack(words, order, |_| 8 * UUID_BYTES, out),
            Collected::Strings(_) | Collected::Plain(..) => None,
        };
        let (repeats, stored) = found.unzip();
        let stored = stored.as_deref().unwrap_or(order);
        let values = match &mut self.values {
            Collected::Plain(pieces, bytes) => {
                let pieces = std::mem::take(pieces);
                *bytes = 0;
                let pieces: Vec<_> = pieces.iter().map(AsRef::as_ref).collect();
                return flat::copy(&pieces).map(Column::Plain);
            }
            Collected::Numbers(numbers) => numbers.pack(stored, cell_bits, out),
            Collected::Strings(strings) => strings.pack(order, out),
            Collected::Uuids(words) => Values::Uuids(Uuids::pack(words, stored, out)),
        };
        let valid = self.valid.finish().map(|valid| {
            let bits = valid.validity();
            let bit = |row: u32| u64::from(bits[row as usize / 8] >> (row % 8) & 1);
            Numbers::pack_unsigned((valid.null_count() < valid.len()).into(), order, bit, out)
        });
        Ok(Column::Coded(Codes { values, repeats, valid }))
    }
}

/// The bits of a column's values. A NULL has those of another row, so that it widens nothing.
#[derive(Default)]
struct NumbersBuilder {
    /// All the rows are in one of these two.
    short: Vec<i32>,
    long: Vec<i64>,
    /// The high parts of [`Values::WideNumbers`], up to the last batch that had any.
    high: Vec<i64>,
}

impl NumbersBuilder {
    fn push(&mut self, array: &ArrayRef, nulls: Option<&NullBuffer>) {
        if self.long.is_empty() && push_numbers(array, nulls, &mut self.short, |it| it as i32) {
            return;
        }
        self.long.extend(std::mem::take(&mut self.short).into_iter().map(i64::from));
        if !push_numbers(array, nulls, &mut self.long, |it| it as i64) {
            let wide = array.as_primitive::<Decimal128Type>();
            let low: Int64Array = wide.unary(|it| it as i64);
            let high: Int64Array =
                wide.unary(|it| (it.wrapping_sub((it as i64).into()) >> 64) as i64);
            self.high.resize(self.long.len(), 0);
            push_numbers(&low, nulls, &mut self.long, |it| it as i64);
            push_numbers(&high, nulls, &mut self.high, |it| it as i64);
        }
    }

    fn bytes(&self) -> (usize, usize) {
        let Self { short, long, high } = self;
        let longs = if high.is_empty() { long.len() } else { 2 * long.len() };
        (
            4 * short.len() + 8 * longs,
            4 * short.capacity() + 8 * (long.capacity() + high.capacity()),
        )
    }

    fn pack_repeats(&self, order: &[u32], out: &mut Vec<u8>) -> Option<(Repeats, Vec<u32>)> {
        match self {
            Self { short, long, .. } if long.is_empty() => {
                Repeats::pack(short, order, width_of, out)
            }
            Self { long, high, .. } if high.is_empty() => Repeats::pack(long, order, width_of, out),
            _ => None,
        }
    }

    fn pack(&mut self, order: &[u32], cell_bits: Option<u8>, out: &mut Vec<u8>) -> Values {
        let Self { short, long, high } = self;
        let values = if long.is_empty() {
            pack_numbers(short, order, cell_bits, out)
        } else if high.is_empty() {
            pack_numbers(long, order, cell_bits, out)
        } else {
            high.resize(long.len(), 0);
            Values::WideNumbers {
                low: Numbers::pack(long, order, out),
                high: Numbers::pack(high, order, out),
            }
        };
        short.clear();
        long.clear();
        high.clear();
        values
    }
}

/// `cell_bits` is set for the key of a [`Bucketing`].
fn pack_numbers<T: Number>(
    values: &mut [T],
    order: &[u32],
    cell_bits: Option<u8>,
    out: &mut Vec<u8>,
) -> Values {
    let keys = cell_bits.and_then(|bits| BucketedKeys::pack(values, order, bits, out));
    keys.map_or_else(|| Values::Numbers(Numbers::pack(values, order, out)), Values::Keys)
}

/// Appends the bits of each value. Returns false, and appends none, if `cut` would change one.
fn push_numbers<T: Number>(
    array: &dyn Array,
    nulls: Option<&NullBuffer>,
    out: &mut Vec<T>,
    cut: impl Fn(i128) -> T,
) -> bool {
    let before = out.len();
    let fits = match array.as_boolean_opt() {
        Some(bits) => {
            out.extend(bits.values().iter().map(|bit| cut(bit.into())));
            true
        }
        None => try_extend(out, array, cut),
    };
    if let Some(nulls) = nulls.filter(|_| fits) {
        let filler = out[nulls.valid_indices().next().map_or(0, |row| before + row)];
        fill_nulls(&mut out[before..], nulls, filler);
    }
    fits
}
