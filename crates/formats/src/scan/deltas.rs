//! Makes pages of differences safe for the library's decoder.
//!
//! The lengths of strings are checked, since it allocates for them unseen. And pages of 32-bit
//! integers on which it would fail are rewritten as plain ones. The format lets all arithmetic wrap
//! around, and the decoder insists on 32 bits in two places:
//!
//! - It skips a run of equal differences by multiplying, and the product must fit.
//! - The first value, the differences and their widths must fit. DuckDB works them out in 64 bits.

use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::schema::types::ColumnDescriptor;

use super::page_reader::{corrupt, read_u32};
use crate::thrift::{signed, varint};

/// No common writer puts more in a page.
const USUAL_PAGE_VALUES: i64 = 1 << 20;

fn may_need_mending(chunk: &ColumnChunkMetaData) -> bool {
    chunk.column_type() == Type::INT32
        && chunk.encodings().any(|encoding| encoding == Encoding::DELTA_BINARY_PACKED)
}

/// What a rewritten page of this chunk may take.
pub(super) fn mended_bytes(chunk: &ColumnChunkMetaData) -> usize {
    let values = chunk.num_values().clamp(0, USUAL_PAGE_VALUES) as usize;
    if may_need_mending(chunk) { values * size_of::<i32>() } else { 0 }
}

pub(super) fn prepare(page: &mut Page, column: &ColumnDescriptor) -> Result<()> {
    let (encoding, most) = (page.encoding(), page.num_values().into());
    match encoding {
        // One that makes no sense is left for the decoder to report.
        Encoding::DELTA_BINARY_PACKED if column.physical_type() == Type::INT32 => {
            mend(page, column);
        }
        Encoding::DELTA_LENGTH_BYTE_ARRAY | Encoding::DELTA_BYTE_ARRAY => {
            let values = values_start(page, column).and_then(|start| page.buffer().get(start..));
            let checked = values.and_then(|values| match values.is_empty() {
                true => Some(()),
                false => check_lengths(values, most, encoding == Encoding::DELTA_BYTE_ARRAY),
            });
            checked.ok_or_else(|| corrupt("the lengths of a page's strings contradict it"))?;
        }
        _ => {}
    }
    Ok(())
}

/// Where the levels of a data page end.
fn values_start(page: &Page, column: &ColumnDescriptor) -> Option<usize> {
    match page {
        Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
            Some(*def_levels_byte_len as usize + *rep_levels_byte_len as usize)
        }
        Page::DataPage { buf, num_values, def_level_encoding, rep_level_encoding, .. } => {
            let levels = [
                (column.max_rep_level(), rep_level_encoding),
                (column.max_def_level(), def_level_encoding),
            ];
            levels.into_iter().try_fold(0, |at, (deepest, encoding)| match (deepest, encoding) {
                (..=0, _) => Some(at),
                (_, Encoding::RLE) => Some(at + 4 + read_u32(&mut buf.get(at..)?).ok()? as usize),
                _ => Some(at + (*num_values as usize * (deepest.ilog2() as usize + 1)).div_ceil(8)),
            })
        }
        Page::DictionaryPage { .. } => None,
    }
}

/// A string is a prefix of the one before it, if the page `has_prefixes`, and then bytes of its own.
fn check_lengths(mut values: &[u8], most: u64, has_prefixes: bool) -> Option<()> {
    let mut prefixes = Vec::new();
    if has_prefixes {
        values = for_each(values, most, |prefix| prefixes.push(prefix))?;
    }
    let (mut prefixes, mut is_sound) = (prefixes.into_iter(), true);
    let (mut previous, mut total) = (0, 0);
    let text = for_each(values, most, |own| {
        let (prefix, own) = (i64::from(prefixes.next().unwrap_or(0)), i64::from(own));
        is_sound &= own >= 0 && (0..=previous).contains(&prefix);
        (previous, total) = (prefix + own, total + own);
    })?;
    (is_sound && total <= text.len() as i64).then_some(())
}

fn mend(page: &mut Page, column: &ColumnDescriptor) -> Option<()> {
    let (start, most) = (values_start(page, column)?, page.num_values().into());
    let (Page::DataPage { buf, encoding, .. } | Page::DataPageV2 { buf, encoding, .. }) = page
    else {
        return None;
    };
    let (levels, differences) = buf.split_at_checked(start)?;
    let mut is_fit = true;
    walk(differences, most, |run| is_fit &= run.is_fit())?;
    if !is_fit {
        let mut plain = levels.to_vec();
        for_each(differences, most, |value| plain.extend(value.to_le_bytes()))?;
        (*buf, *encoding) = (plain.into(), Encoding::PLAIN);
    }
    Some(())
}

/// Like [`walk`], for the values themselves.
fn for_each(page: &[u8], most: u64, mut visit: impl FnMut(i32)) -> Option<&[u8]> {
    let mut value = 0i32;
    walk(page, most, |run| {
        for index in 0..run.count {
            value = value.wrapping_add(run.difference(index));
            visit(value);
        }
    })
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
/// Returns what comes after them.
fn walk<'a>(mut page: &'a [u8], most: u64, mut visit: impl FnMut(Run<'a>)) -> Option<&'a [u8]> {
    let [block, runs, count, first] = [(); 4].map(|()| varint(&mut page).ok());
    let (each, runs) = (block?.checked_div(runs?)? as usize, runs? as usize);
    let mut left = count.filter(|&count| count <= most)?.saturating_sub(1) as usize;
    visit(Run { least: signed(first?), width: 0, count: count?.min(1) as usize, bits: &[] });
    while left > 0 {
        let least = signed(varint(&mut page).ok()?);
        for &width in page.split_off(..runs)? {
            let (width, count) = (usize::from(width), each.min(left));
            if count > 0 {
                // The last is padded to its full size, unless the page ends with it.
                let bits = page.split_off(..(each.saturating_mul(width) / 8).min(page.len()))?;
                let bits = bits.get(..(count * width).div_ceil(8))?;
                visit(Run { least, width, count, bits });
            }
            left -= count;
        }
    }
    Some(page)
}
