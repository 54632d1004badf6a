//! Decodes the commonest kind of column: not nested, and in plain or dictionary pages.
//!
//! Unlike the library's decoder, which takes all other kinds, it leaves values in their
//! [stored form](super::stored_form). It reads the pages that the library's would, and no others.

#[cfg(test)]
mod tests;
mod values;

use arrow::array::{ArrayRef, new_empty_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use bytes::{Buf, Bytes};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, RowSelector};
use parquet::basic::{Encoding, Type};
use parquet::column::page::{Page, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::ChunkReader;

use self::values::{Plain, Values};
use super::hybrid::Hybrid;
use super::page_reader::{Pages, damaged};
use super::stored_form::expand;

/// A dictionary of up to this many decimals is widened once, rather than its rows again and again.
const SMALL_DICTIONARY: usize = 4096;

pub(super) struct FlatColumn {
    pages: Box<dyn PageReader>,
    is_optional: bool,
    plain: Plain,
    data_type: DataType,
    dictionary: ArrayRef,
    page: Option<DataPage>,
}

struct DataPage {
    rows: usize,
    rows_read: usize,
    /// Which rows are not NULL, unless that is all of them.
    present: Option<BooleanBuffer>,
    body: Body,
}

enum Body {
    Coded(Hybrid),
    Plain { whole: Buffer, unread: Bytes },
}

impl FlatColumn {
    /// The top-level column `root` of a row group, if it is of this kind.
    pub fn open(
        file: &(impl ChunkReader + Clone + 'static),
        footer: &ArrowReaderMetadata,
        row_group: usize,
        root: usize,
        pool_bytes: usize,
    ) -> Result<Option<Self>> {
        let (leaves, group) = (footer.parquet_schema(), footer.metadata().row_group(row_group));
        let data_type = footer.schema().field(root).data_type().clone();
        let leaf = (0..group.num_columns()).find(|&leaf| leaves.get_column_root_idx(leaf) == root);
        let Some(leaf) = leaf else { return Ok(None) };
        let chunk = group.column(leaf);
        let Some(plain) = plain_form(chunk, &data_type) else { return Ok(None) };
        Ok(Some(Self {
            pages: Box::new(Pages::new(
                file.clone(),
                footer.metadata(),
                row_group,
                leaf,
                pool_bytes,
            )?),
            is_optional: chunk.column_descr().max_def_level() > 0,
            plain,
            dictionary: new_empty_array(&data_type),
            data_type,
            page: None,
        }))
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    /// Reads and skips as `runs` say. They select `rows` rows.
    pub fn read(&mut self, runs: &[RowSelector], rows: usize) -> Result<ArrayRef> {
        let (mut parts, mut values, mut is_coded) = (Vec::new(), Values::new(rows), false);
        for run in runs {
            if run.skip {
                self.skip(run.row_count)?;
                continue;
            }
            let mut left = run.row_count;
            while left > 0 {
                let Some(page) = self.page.as_mut().filter(|page| page.rows_read < page.rows)
                else {
                    self.turn_page()?;
                    continue;
                };
                // A writer gives up on a dictionary that grows too large.
                if matches!(page.body, Body::Coded(_)) != is_coded {
                    let earlier = std::mem::replace(&mut values, Values::new(rows));
                    if !earlier.present.is_empty() {
                        parts.push(expand(&self.finish(earlier, is_coded)?, &self.data_type)?);
                    }
                    is_coded = !is_coded;
                    continue;
                }
                left -= page.read(left, &self.plain, &mut values)?;
            }
        }
        let last = self.finish(values, is_coded)?;
        if parts.is_empty() {
            return Ok(last);
        }
        parts.push(expand(&last, &self.data_type)?);
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    fn finish(&self, values: Values, is_coded: bool) -> Result<ArrayRef> {
        if is_coded {
            values.finish_coded(&self.dictionary)
        } else {
            values.finish_plain(&self.plain)
        }
    }

    fn skip(&mut self, mut rows: usize) -> Result<()> {
        while rows > 0 {
            if let Some(page) = self.page.as_mut().filter(|page| page.rows_read < page.rows) {
                rows -= page.skip(rows, &self.plain)?;
                continue;
            }
            let next = self.pages.peek_next_page()?.ok_or_else(damaged)?;
            match next.num_rows.or(next.num_levels) {
                Some(count) if count <= rows && !next.is_dict => {
                    self.pages.skip_next_page()?;
                    rows -= count;
                }
                _ => self.turn_page()?,
            }
        }
        Ok(())
    }

    fn turn_page(&mut self) -> Result<()> {
        self.page = None;
        let page = self.pages.get_next_page()?.ok_or_else(damaged)?;
        let (rows, mut bytes) = (page.num_values() as usize, page.buffer().clone());
        let (levels, mut bytes) = match page {
            Page::DictionaryPage { .. } => return self.read_dictionary(bytes, rows),
            Page::DataPage { def_level_encoding: other, .. }
                if self.is_optional && other != Encoding::RLE =>
            {
                return Err(ParquetError::General(format!("the footer omits {other}")));
            }
            Page::DataPage { .. } => {
                let length = if self.is_optional { bytes.try_get_u32_le() } else { Ok(0) };
                (split(&mut bytes, length.map_err(|_| damaged())?)?, bytes)
            }
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
                split(&mut bytes, rep_levels_byte_len)?;
                (split(&mut bytes, def_levels_byte_len)?, bytes)
            }
        };
        let present = self.is_optional.then(|| Hybrid::new(levels, 1)?.bits(rows)).transpose()?;
        let present = present.filter(|present| present.count_set_bits() < rows);
        let body = match page.encoding() {
            Encoding::PLAIN => Body::Plain { whole: bytes.clone().into(), unread: bytes },
            Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY => {
                let width = bytes.try_get_u8().unwrap_or(0);
                Body::Coded(Hybrid::new(bytes, width)?)
            }
            other => return Err(ParquetError::General(format!("the footer omits {other}"))),
        };
        self.page = Some(DataPage { rows, rows_read: 0, present, body });
        Ok(())
    }

    fn read_dictionary(&mut self, mut bytes: Bytes, count: usize) -> Result<()> {
        if count > bytes.len() || !self.dictionary.is_empty() {
            return Err(damaged());
        }
        let mut values = Values::new(count);
        values.present.append_n_non_nulls(count);
        values.read_plain(&self.plain, &bytes.clone().into(), &mut bytes, count)?;
        self.dictionary = values.finish_plain(&self.plain)?;
        if count <= SMALL_DICTIONARY {
            self.dictionary = expand(&self.dictionary, &self.data_type)?;
        }
        Ok(())
    }
}

impl DataPage {
    /// Returns how many rows, which is `most` unless the page ends first.
    fn read(&mut self, most: usize, plain: &Plain, values: &mut Values) -> Result<usize> {
        let first = self.rows_read;
        let (rows, count) = self.advance(most);
        match &self.present {
            Some(present) if count < rows => {
                values.present.append_buffer(&NullBuffer::new(present.slice(first, rows)))
            }
            _ => values.present.append_n_non_nulls(rows),
        }
        match &mut self.body {
            Body::Coded(codes) => values.read_codes(codes, count)?,
            Body::Plain { whole, unread } => values.read_plain(plain, whole, unread, count)?,
        }
        Ok(rows)
    }

    fn skip(&mut self, most: usize, plain: &Plain) -> Result<usize> {
        let (rows, count) = self.advance(most);
        match &mut self.body {
            _ if self.rows_read == self.rows => {}
            Body::Coded(codes) => codes.skip(count)?,
            Body::Plain { unread, .. } => plain.skip(unread, count)?,
        }
        Ok(rows)
    }

    /// The number of the next rows, and of their values.
    fn advance(&mut self, most: usize) -> (usize, usize) {
        let (first, rows) = (self.rows_read, most.min(self.rows - self.rows_read));
        self.rows_read += rows;
        let values = |it: &BooleanBuffer| it.inner().count_set_bits_offset(first, rows);
        (rows, self.present.as_ref().map_or(rows, values))
    }
}

fn split(bytes: &mut Bytes, length: u32) -> Result<Bytes> {
    (length as usize <= bytes.len()).then(|| bytes.split_to(length as usize)).ok_or_else(damaged)
}

/// `None` for a chunk that is left to the library.
fn plain_form(chunk: &ColumnChunkMetaData, data_type: &DataType) -> Option<Plain> {
    use DataType::*;
    use Encoding::{PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY};
    let has = |wanted: &[Encoding]| chunk.encodings().any(|own| wanted.contains(&own));
    // Some writers name the oldest encoding of levels for the repetitions that they do not have.
    #[allow(deprecated)]
    let is_known = |encoding| match encoding {
        Encoding::BIT_PACKED => has(&[RLE]) || chunk.column_descr().max_def_level() == 0,
        other => matches!(other, PLAIN | PLAIN_DICTIONARY | RLE | RLE_DICTIONARY),
    };
    if !chunk.encodings().all(is_known) || !has(&[PLAIN, PLAIN_DICTIONARY, RLE_DICTIONARY]) {
        return None;
    }
    Some(match (chunk.column_type(), data_type) {
        (Type::INT32, Int32 | Date32)
        | (Type::INT64, Int64 | Timestamp(..) | Time64(_))
        | (Type::FLOAT, Float32)
        | (Type::DOUBLE, Float64) => Plain::Native(data_type.clone()),
        (Type::INT32, Decimal128(..)) => Plain::Native(Int32),
        (Type::INT64, Decimal128(..)) => Plain::Native(Int64),
        (Type::FIXED_LEN_BYTE_ARRAY, Decimal128(..)) => match chunk.column_descr().type_length() {
            width @ 1..=16 => Plain::BigEndian(data_type.clone(), width as usize),
            _ => return None,
        },
        (Type::BYTE_ARRAY, Utf8View) => Plain::Bytes { is_text: true },
        (Type::BYTE_ARRAY, BinaryView) => Plain::Bytes { is_text: false },
        _ => return None,
    })
}
