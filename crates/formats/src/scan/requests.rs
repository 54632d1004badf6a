//! Which ranges of a far file to ask for, to decode some rows of some columns of a row group.
//!
//! A request costs a round trip and a fee, so ranges that lie close together become one. One
//! connection is slow, so a long range becomes several.

use std::ops::Range;

use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;

use super::files::OpenFile;
use super::prune::Wanted;

const LONGEST_GAP_BYTES: u64 = 128 << 10;
/// A call to another worker costs it about as much as sending this many bytes.
const LONGEST_STORED_GAP_BYTES: u64 = 16 << 10;
const LONGEST_REQUEST_BYTES: u64 = 4 << 20;

/// A column chunk with larger pages is fetched whole, so that their headers can be looked at.
pub(super) const ORDINARY_PAGE_BYTES: usize = 2 << 20;

/// The ranges that the decoder will read.
pub(super) fn needed(file: &OpenFile, wanted: &Wanted, fields: &[usize]) -> Vec<Range<u64>> {
    if file.handle.ranges().is_near() {
        return Vec::new();
    }
    let (metadata, leaves) = (file.footer.metadata(), file.footer.parquet_schema());
    let roots: Vec<_> = fields.iter().filter_map(|&field| file.binding.roots[field]).collect();
    let offsets = metadata.offset_index().and_then(|index| index.get(wanted.row_group));
    let (size, rows) = (file.handle.file().size.0, span(wanted));
    let mut ranges = Vec::new();
    for (leaf, chunk) in metadata.row_group(wanted.row_group).columns().iter().enumerate() {
        if roots.contains(&leaves.get_column_root_idx(leaf)) {
            let pages = offsets.and_then(|offsets| offsets.get(leaf));
            let pages = pages.and_then(|it| pages_of(chunk, it.page_locations(), &rows));
            ranges.extend(pages.unwrap_or([whole(chunk), 0..0]));
        }
    }
    // Ranges that make no sense are for the decoder to report.
    ranges.retain(|range| range.end <= size && !range.is_empty());
    ranges
}

pub(super) fn to_get(needed: &[Range<u64>], file: &OpenFile) -> Vec<Range<u64>> {
    let missing = needed.iter().filter(|&range| !file.handle.has(range.clone())).cloned();
    let is_stored = file.handle.file().stored.is_some();
    coalesce(
        missing.collect(),
        if is_stored { LONGEST_STORED_GAP_BYTES } else { LONGEST_GAP_BYTES },
    )
}

pub(super) fn whole(chunk: &ColumnChunkMetaData) -> Range<u64> {
    // Some writers say 0 for a page that is not there.
    let starts = chunk.dictionary_page_offset().into_iter().chain([chunk.data_page_offset()]);
    let start = starts.filter(|&start| start > 0).min().unwrap_or(0) as u64;
    start..start.saturating_add(chunk.compressed_size() as u64)
}

/// From the first wanted row to the last.
fn span(wanted: &Wanted) -> Range<i64> {
    let (mut span, mut position) = (None::<Range<i64>>, 0);
    for run in wanted.rows.iter() {
        let end = position + run.row_count as i64;
        if !run.skip {
            span = Some(span.map_or(position, |span| span.start)..end);
        }
        position = end;
    }
    span.unwrap_or_default()
}

/// The dictionary, and the pages that hold `rows`.
fn pages_of(
    chunk: &ColumnChunkMetaData,
    pages: &[PageLocation],
    rows: &Range<i64>,
) -> Option<[Range<u64>; 2]> {
    let growth = chunk.uncompressed_size() as f64 / chunk.compressed_size() as f64;
    let dictionary = whole(chunk).start..pages.first()?.offset as u64;
    let sizes = pages.iter().map(|page| page.compressed_page_size as u64);
    let largest = sizes.max()?.max(dictionary.end.checked_sub(dictionary.start)?);
    let holding = |row| pages.partition_point(|page| page.first_row_index <= row).checked_sub(1);
    let (first, last) = (&pages[holding(rows.start)?], &pages[holding(rows.end - 1)?]);
    let end = last.offset.checked_add(last.compressed_page_size.into())?;
    (largest as f64 * growth <= ORDINARY_PAGE_BYTES as f64)
        .then_some([dictionary, first.offset as u64..end as u64])
}

fn coalesce(mut ranges: Vec<Range<u64>>, longest_gap: u64) -> Vec<Range<u64>> {
    ranges.sort_unstable_by_key(|range| range.start);
    let mut merged: Vec<Range<u64>> = Vec::new();
    for range in ranges {
        match merged.last_mut() {
            Some(last) if range.start <= last.end + longest_gap => {
                last.end = last.end.max(range.end)
            }
            _ => merged.push(range),
        }
    }
    let parts = merged.into_iter().flat_map(|Range { start, end }| {
        let step = (end - start).div_ceil((end - start).div_ceil(LONGEST_REQUEST_BYTES));
        (start..end).step_by(step as usize).map(move |from| from..end.min(from + step))
    });
    parts.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn near_ranges_are_joined_and_long_ones_are_cut() {
        const MIB: u64 = 1 << 20;
        let needed = vec![10 * MIB..16 * MIB, 1000..2000, 0..500, MIB..MIB + 1];
        let asked = coalesce(needed, LONGEST_GAP_BYTES);
        assert_eq!(asked, [0..2000, MIB..MIB + 1, 10 * MIB..13 * MIB, 13 * MIB..16 * MIB]);
    }
}
