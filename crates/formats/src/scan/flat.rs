//! Decodes the commonest kind of column: not nested, and in plain, dictionary or delta pages.
//!
//! Unlike the library's decoder, which takes all other kinds, it leaves values in their
//! [narrow form](pivotwell_operators::narrow_form), and picks single rows out of a page without decoding the rest,
//! as far as the encoding allows. A page with no wanted row is not read, nor an unused dictionary.

mod data_page;
mod differences;
#[cfg(test)]
mod tests;
mod values;
mod views;

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, new_empty_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::datatypes::DataType;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::{Encoding, Type};
use parquet::column::page::PageReader;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::ChunkReader;

use self::data_page::DataPage;
use self::values::{Body, Picks, Plain, Values};
use super::handle::Handle;
use super::page_reader::{Header, Kind, Pages, damaged};
use super::row_list::RowList;
use pivotwell_operators::narrow_form::widen;

/// A dictionary of up to this many decimals is widened once, rather than its rows again and again.
const SMALL_DICTIONARY: usize = 4096;
const RUN_BYTES: usize = 64 << 10;
/// Runs are not reserved, so even those of the widest table take only a small part of the pool.
const RUNS_IN_POOL: usize = 1 << 13;

pub(super) struct FlatColumn<R = Handle> {
    pages: Pages<R>,
    plain: Plain,
    data_type: DataType,
    dictionary: ArrayRef,
    unread_dictionary: Option<Header>,
    page: Option<DataPage>,
    /// The first row after `page`.
    next_page_row: u32,
}

impl<R: ChunkReader + Clone> FlatColumn<R> {
    /// The top-level column `root` of a row group, if it is of this kind.
    pub fn open(
        file: &R,
        footer: &ArrowReaderMetadata,
        row_group: usize,
        root: usize,
        pool_bytes: usize,
    ) -> Result<Option<Self>> {
        let (leaves, group) = (footer.parquet_schema(), footer.metadata().row_group(row_group));
        let data_type = footer.schema().field(root).data_type().clone();
        let leaf = (0..group.num_columns()).find(|&leaf| leaves.get_column_root_idx(leaf) == root);
        let Some(leaf) = leaf else { return Ok(None) };
        let Some(plain) = plain_form(group.column(leaf), &data_type) else { return Ok(None) };
        Ok(Some(Self {
            pages: Pages::new(file.clone(), footer.metadata(), row_group, leaf, pool_bytes)?,
            dictionary: match plain {
                Plain::Bit => Arc::new(BooleanArray::from(vec![false, true])),
                _ => new_empty_array(&data_type),
            },
            unread_dictionary: None,
            plain,
            data_type,
            page: None,
            next_page_row: 0,
        }))
    }

    /// Leaves out the check that texts are UTF-8.
    ///
    /// # Safety
    /// They must be.
    pub unsafe fn trust_texts(&mut self) {
        if let Plain::Bytes { checks_utf8, .. } = &mut self.plain {
            *checks_utf8 = false;
        }
    }

    /// For a file that can be read anywhere at once. Small pages then share a read and its checksums.
    pub fn read_runs_of_pages(&mut self, pool_bytes: usize) {
        self.pages.run_bytes = RUN_BYTES.min(pool_bytes / RUNS_IN_POOL) as u64;
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    /// `rows` come after all that were read before.
    pub fn read(&mut self, rows: &RowList) -> Result<ArrayRef> {
        self.collect(rows, |_| {})
    }

    /// The same, but only the values that are not NULL, and which of the rows have those.
    pub fn read_present(&mut self, rows: &RowList) -> Result<(ArrayRef, BooleanBuffer)> {
        let mut present = BooleanBufferBuilder::new(rows.len());
        let values = self.collect(rows, |values| present.append_buffer(&values.drop_nulls()))?;
        Ok((values, present.finish()))
    }

    fn collect(
        &mut self,
        rows: &RowList,
        mut before_finish: impl FnMut(&mut Values),
    ) -> Result<ArrayRef> {
        let (mut rest, mut parts) = (rows.clone(), Vec::new());
        let (mut values, mut is_coded) = (Values::new(rows.len()), false);
        while rest.len() > 0 {
            let first = rest.span().start;
            let Some(page) = self.page.as_mut().filter(|_| first < self.next_page_row) else {
                self.turn_page_towards(first)?;
                continue;
            };
            // A writer gives up on a dictionary that grows too large.
            if page.is_coded() != is_coded {
                let mut earlier = std::mem::replace(&mut values, Values::new(rest.len()));
                before_finish(&mut earlier);
                if !earlier.present.is_empty() {
                    parts.push(widen(&self.finish(earlier, is_coded)?, &self.data_type)?);
                }
                is_coded = !is_coded;
                continue;
            }
            page.read(&rest.split_before(self.next_page_row), &self.plain, &mut values)?;
        }
        before_finish(&mut values);
        let last = self.finish(values, is_coded)?;
        if parts.is_empty() {
            return Ok(last);
        }
        parts.push(widen(&last, &self.data_type)?);
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }

    fn finish(&mut self, values: Values, is_coded: bool) -> Result<ArrayRef> {
        if !is_coded {
            return values.finish_plain(&self.plain);
        }
        if let Some(header) = self.unread_dictionary.take() {
            self.read_dictionary(header)?;
        }
        values.finish_coded(&self.dictionary)
    }

    /// Moves past one page, which is read only if it may have `row`.
    fn turn_page_towards(&mut self, row: u32) -> Result<()> {
        self.page = None;
        let first = self.next_page_row;
        let end = |rows: usize| u32::try_from(first as usize + rows).map_err(|_| damaged());
        let next = self.pages.peek_next_page()?.ok_or_else(damaged)?;
        if let Some(rows) = next.num_rows.or(next.num_levels).filter(|_| !next.is_dict)
            && end(rows)? <= row
        {
            self.next_page_row = end(rows)?;
            return self.pages.skip_next_page();
        }
        let header = self.pages.take_header()?.ok_or_else(damaged)?;
        if header.kind == Kind::Dictionary {
            let is_first = self.unread_dictionary.replace(header).is_none();
            return if is_first && self.dictionary.is_empty() { Ok(()) } else { Err(damaged()) };
        }
        self.next_page_row = end(header.values)?;
        let is_optional = self.pages.chunk.column_descr().max_def_level() > 0;
        let page = self.pages.page(header)?;
        self.page = Some(DataPage::new(page, first, is_optional, &self.plain)?);
        Ok(())
    }

    fn read_dictionary(&mut self, header: Header) -> Result<()> {
        let (count, bytes) = (header.values, self.pages.page(header)?.buffer().clone());
        if count > bytes.len() {
            return Err(damaged());
        }
        let mut values = Values::new(count);
        values.present.append_n_non_nulls(count);
        values.read(&mut Body::plain(bytes), &self.plain, Picks::Run { skip: 0, count })?;
        self.dictionary = values.finish_plain(&self.plain)?;
        if count <= SMALL_DICTIONARY {
            self.dictionary = widen(&self.dictionary, &self.data_type)?;
        }
        Ok(())
    }
}

/// `None` for a chunk that is left to the library.
fn plain_form(chunk: &ColumnChunkMetaData, data_type: &DataType) -> Option<Plain> {
    use DataType::*;
    use Encoding::{DELTA_BINARY_PACKED, PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY};
    let of_values: &[_] = match chunk.column_type() {
        Type::BOOLEAN => &[PLAIN, RLE],
        Type::INT32 | Type::INT64 => {
            &[PLAIN, PLAIN_DICTIONARY, RLE_DICTIONARY, DELTA_BINARY_PACKED]
        }
        _ => &[PLAIN, PLAIN_DICTIONARY, RLE_DICTIONARY],
    };
    let has = |wanted: &[Encoding]| chunk.encodings().any(|own| wanted.contains(&own));
    // Some writers name the oldest encoding of levels for the repetitions that they do not have.
    #[allow(deprecated)]
    let is_known = |encoding| match encoding {
        Encoding::BIT_PACKED => has(&[RLE]) || chunk.column_descr().max_def_level() == 0,
        other => other == RLE || of_values.contains(&other),
    };
    if !chunk.encodings().all(is_known) || !has(of_values) {
        return None;
    }
    Some(match (chunk.column_type(), data_type) {
        (Type::BOOLEAN, Boolean) => Plain::Bit,
        (Type::INT32, Int16) => Plain::SmallInteger,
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
        (Type::FIXED_LEN_BYTE_ARRAY, FixedSizeBinary(16))
            if chunk.column_descr().type_length() == 16 =>
        {
            Plain::Native(data_type.clone())
        }
        (Type::BYTE_ARRAY, Utf8View) => Plain::Bytes { is_text: true, checks_utf8: true },
        (Type::BYTE_ARRAY, BinaryView) => Plain::Bytes { is_text: false, checks_utf8: false },
        _ => return None,
    })
}
