//! Rewrites as plain ones the pages of 32-bit differences on which the decoder would fail.
//!
//! The format lets all arithmetic wrap around, and the decoder insists on 32 bits in two places:
//!
//! - It skips a run of equal differences by multiplying, and the product must fit.
//! - The first value, the differences and their widths must fit. DuckDB works them out in 64 bits.

use parquet::basic::{Encoding, Type};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;

use super::pages::{read_u32, signed, varint};

/// No common writer puts more in a page.
const USUAL_PAGE_VALUES: i64 = 1 << 20;

pub(super) fn may_need_mending(chunk: &ColumnChunkMetaData) -> bool {
    chunk.column_type() == Type::INT32
        && chunk.encodings().any(|encoding| encoding == Encoding::DELTA_BINARY_PACKED)
}

/// What a rewritten page of this chunk may take.
pub(super) fn mended_bytes(chunk: &ColumnChunkMetaData) -> usize {
    let values = chunk.num_values().clamp(0, USUAL_PAGE_VALUES) as usize;
    if may_need_mending(chunk) { values * size_of::<i32>() } else { 0 }
}

pub(super) struct Mended<R> {
    pages: R,
    /// How many kinds of level come before the values.
    levels: usize,
}

impl<R> Mended<R> {
    pub fn new(pages: R, chunk: &ColumnChunkMetaData) -> Self {
        let deepest = [chunk.column_descr().max_rep_level(), chunk.column_descr().max_def_level()];
        Self { pages, levels: deepest.into_iter().filter(|&level| level > 0).count() }
    }

    /// A page that makes no sense is left for the decoder to report.
    fn mend(&self, page: &mut Page) -> Option<()> {
        if page.encoding() != Encoding::DELTA_BINARY_PACKED {
            return None;
        }
        let most = page.num_values().into();
        let (bytes, encoding, start) = match page {
            Page::DataPageV2 {
                buf, encoding, def_levels_byte_len, rep_levels_byte_len, ..
            } => (buf, encoding, *def_levels_byte_len as usize + *rep_levels_byte_len as usize),
            Page::DataPage { buf, encoding, def_level_encoding, .. }
                if self.levels == 0 || *def_level_encoding == Encoding::RLE =>
            {
                let start = (0..self.levels).try_fold(0, |at, _| {
                    Some(at + 4 + read_u32(&mut buf.get(at..)?).ok()? as usize)
                })?;
                (buf, encoding, start)
            }
            _ => return None,
        };
        let (levels, differences) = bytes.split_at_checked(start)?;
        let mut is_fit = true;
        walk(differences, most, |run| is_fit &= run.is_fit())?;
        if !is_fit {
            let (mut plain, mut value) = (levels.to_vec(), 0i32);
            walk(differences, most, |run| {
                for index in 0..run.count {
                    value = value.wrapping_add(run.difference(index));
                    plain.extend(value.to_le_bytes());
                }
            })?;
            (*bytes, *encoding) = (plain.into(), Encoding::PLAIN);
        }
        Some(())
    }
}

/// A miniblock: `count` differences, each as its excess over the `least`, in `width` bits.
struct Run<'a> {
    least: i64,
    width: usize,
    count: usize,
    bits: &'a [u8],
}

impl Run<'_> {
    fn is_fit(&self) -> bool {
        let times = if self.width == 0 { self.count as i64 } else { 1 };
        self.width <= 32 && i32::try_from(self.least.saturating_mul(times)).is_ok()
    }

    /// Its low 32 bits, on which alone those of the sum depend.
    fn difference(&self, index: usize) -> i32 {
        let (at, width) = (index * self.width, self.width.min(32));
        let bytes = &self.bits[at / 8..(at + width).div_ceil(8)];
        let word = bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        (self.least as i32).wrapping_add((word >> (at % 8) & ((1 << width) - 1)) as i32)
    }
}

/// Shows `visit` the runs of at most `most` values. The first value is a run that starts from 0.
fn walk<'a>(mut page: &'a [u8], most: u64, mut visit: impl FnMut(Run<'a>)) -> Option<()> {
    let [block, runs, count, first] = [(); 4].map(|()| varint(&mut page).ok());
    let (each, runs) = (block?.checked_div(runs?)? as usize, runs? as usize);
    let mut left = count.filter(|&count| count <= most)?.saturating_sub(1) as usize;
    visit(Run { least: signed(first?), width: 0, count: count?.min(1) as usize, bits: &[] });
    while left > 0 {
        let least = signed(varint(&mut page).ok()?);
        for &width in page.split_off(..runs)? {
            let (width, count) = (usize::from(width), each.min(left));
            if count > 0 {
                let bits = page.split_off(..(count * width).div_ceil(8))?;
                visit(Run { least, width, count, bits });
            }
            left -= count;
        }
    }
    Some(())
}

impl<R: PageReader> PageReader for Mended<R> {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let mut page = self.pages.get_next_page()?;
        page.as_mut().and_then(|page| self.mend(page));
        Ok(page)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.pages.at_record_boundary()
    }
}

impl<R: PageReader> Iterator for Mended<R> {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
