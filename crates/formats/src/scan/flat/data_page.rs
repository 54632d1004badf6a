//! One page of a flat column. It turns rows into the places of their values, since a NULL has none.

use std::cell::OnceCell;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use bytes::{Buf, Bytes};
use parquet::basic::Encoding;
use parquet::column::page::Page;
use parquet::errors::ParquetError;

use super::differences::Differences;
use super::values::{Body, Picks, Plain, Values};
use super::{Result, damaged};
use crate::scan::hybrid::Hybrid;
use crate::scan::row_list::RowList;
use pivotwell_runtime::bits::{bits_where, values_where, where_true};

pub(super) struct DataPage {
    /// In its row group.
    first_row: u32,
    /// Unless no row is NULL.
    present: Option<Present>,
    body: Body,
    values_passed: u32,
}

/// Which rows are not NULL.
struct Present {
    bits: BooleanBuffer,
    /// Each word of `bits`, and how many are set before it. One more follows the last whole word.
    words: Vec<(u64, u32)>,
}

impl Present {
    fn new(bits: BooleanBuffer) -> Self {
        let words = bits.bit_chunks().iter_padded().scan(0, |before, word| {
            Some((word, std::mem::replace(before, *before + word.count_ones())))
        });
        Self { words: words.collect(), bits }
    }

    /// Twice the values before `row`, and one more if it has a value. A page has fewer than 2^31.
    #[inline(always)]
    fn place(&self, row: u32) -> u32 {
        2 * self.values_before(row) + (self.words[row as usize / 64].0 >> (row % 64) & 1) as u32
    }

    #[inline(always)]
    fn values_before(&self, row: u32) -> u32 {
        let (word, before) = self.words[row as usize / 64];
        before + (word & ((1 << (row % 64)) - 1)).count_ones()
    }
}

impl DataPage {
    pub fn new(page: Page, first_row: u32, is_optional: bool, plain: &Plain) -> Result<Self> {
        let omitted = |encoding| ParquetError::General(format!("the footer omits {encoding}"));
        let (rows, mut bytes) = (page.num_values() as usize, page.buffer().clone());
        let levels = match page {
            Page::DictionaryPage { .. } => return Err(damaged()),
            Page::DataPage { .. } if !is_optional => Bytes::new(),
            Page::DataPage { def_level_encoding: Encoding::RLE, .. } => split_counted(&mut bytes)?,
            Page::DataPage { def_level_encoding, .. } => return Err(omitted(def_level_encoding)),
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
                split(&mut bytes, rep_levels_byte_len)?;
                split(&mut bytes, def_levels_byte_len)?
            }
        };
        let present = is_optional.then(|| Hybrid::new(levels, 1)?.bits(rows)).transpose()?;
        let present = present.filter(|present| present.count_set_bits() < rows).map(Present::new);
        let body = match (page.encoding(), plain) {
            (Encoding::PLAIN, Plain::Bit) => Body::Coded(Hybrid::of_bits(bytes)),
            (Encoding::RLE, Plain::Bit) if bytes.is_empty() => Body::Coded(Hybrid::of_bits(bytes)),
            (Encoding::RLE, Plain::Bit) => Body::Coded(Hybrid::new(split_counted(&mut bytes)?, 1)?),
            (Encoding::PLAIN, _) => Body::plain(bytes),
            (other, Plain::Bit) => return Err(omitted(other)),
            (Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY, _) => {
                let width = bytes.try_get_u8().unwrap_or(0);
                Body::Coded(Hybrid::new(bytes, width)?)
            }
            (
                other,
                Plain::Native(DataType::Float32 | DataType::Float64 | DataType::FixedSizeBinary(_)),
            ) => {
                return Err(omitted(other));
            }
            (Encoding::DELTA_BINARY_PACKED, Plain::Native(_) | Plain::SmallInteger) => {
                Body::Differences(Box::new(Differences::new(bytes)?))
            }
            (other, _) => return Err(omitted(other)),
        };
        Ok(Self { first_row, present, body, values_passed: 0 })
    }

    pub fn is_coded(&self) -> bool {
        matches!(self.body, Body::Coded(_))
    }

    /// `rows` are in this page, and come after all that were read before.
    pub fn read(&mut self, rows: &RowList, plain: &Plain, values: &mut Values) -> Result<()> {
        let (first, passed) = (self.first_row, self.values_passed);
        let run = |start: u32, end: u32| Picks::Run {
            skip: (start - passed) as usize,
            count: (end - start) as usize,
        };
        let (mut offsets, of_values) = (Vec::new(), OnceCell::new());
        let (picks, present) = match (rows, &self.present) {
            (RowList::Masked { first: start, mask, count }, None) => {
                self.skip_to(start - first, plain, values)?;
                (Picks::Mask(mask, *count), None)
            }
            (RowList::Masked { first: start, mask, .. }, Some(present)) => {
                let bits = present.bits.slice((start - first) as usize, mask.len());
                self.skip_to(present.values_before(start - first), plain, values)?;
                let own = of_values.get_or_init(|| bits_where(mask, &bits));
                (Picks::Mask(own, own.count_set_bits()), Some(bits_where(&bits, mask)))
            }
            (RowList::Range(rows), None) => (run(rows.start - first, rows.end - first), None),
            (RowList::Range(rows), Some(present)) => {
                let [start, end] =
                    [rows.start, rows.end].map(|it| present.values_before(it - first));
                (
                    run(start, end),
                    Some(present.bits.slice((rows.start - first) as usize, rows.len())),
                )
            }
            (RowList::Listed(rows), None) => {
                offsets.extend(rows.iter().map(|row| row - first - passed));
                (Picks::Offsets(&offsets), None)
            }
            (RowList::Listed(rows), Some(present)) => {
                let places = Vec::from_iter(rows.iter().map(|row| present.place(row - first)));
                let bits = where_true(&places, |place| place % 2 == 1);
                offsets = values_where(&places, &bits);
                offsets.iter_mut().for_each(|place| *place = *place / 2 - passed);
                (Picks::Offsets(&offsets), Some(bits))
            }
        };
        match present.filter(|_| picks.count() < rows.len()) {
            Some(bits) => values.present.append_buffer(&NullBuffer::new(bits)),
            None => values.present.append_n_non_nulls(rows.len()),
        }
        self.values_passed += picks.passed() as u32;
        match picks {
            Picks::Mask(mask, count) if count == mask.len() => {
                values.read(&mut self.body, plain, Picks::Run { skip: 0, count })
            }
            _ => values.read(&mut self.body, plain, picks),
        }
    }

    /// Passes all values before the one with this number.
    fn skip_to(&mut self, value: u32, plain: &Plain, values: &mut Values) -> Result<()> {
        match (value - std::mem::replace(&mut self.values_passed, value)) as usize {
            0 => Ok(()),
            skip => values.read(&mut self.body, plain, Picks::Run { skip, count: 0 }),
        }
    }
}

fn split(bytes: &mut Bytes, length: u32) -> Result<Bytes> {
    (length as usize <= bytes.len()).then(|| bytes.split_to(length as usize)).ok_or_else(damaged)
}

/// Splits off bytes that come after their length.
fn split_counted(bytes: &mut Bytes) -> Result<Bytes> {
    let length = bytes.try_get_u32_le().map_err(|_| damaged())?;
    split(bytes, length)
}
