//! Learns what decoding a row group will take, from the headers of its pages.
//!
//! A page is decompressed whole, and some writers make pages of a hundred megabytes. The footer
//! does not say how large they are.

use std::collections::HashMap;
use std::ops::Range;

use datafusion::common::{DataFusionError, Result};
use parquet::basic::{Compression, Type};
use parquet::file::metadata::ColumnChunkMetaData;
use pivotwell_protocol::{Bytes, Error, SqlState};

use super::deltas::mended_bytes;
use super::files::{OpenFile, fail};
use super::handle::{BLOCKS_BYTES, Handle};
use super::page_reader::{Header, Kind};
use super::requests::{self, ORDINARY_PAGE_BYTES};
use super::splitter::{PIECE_BYTES, can_cut};

/// A column chunk up to this size is taken to be one page, unless it holds strings.
const SMALL_CHUNK_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub(super) struct Footprint {
    /// What the decoders hold at most, and what they hold if large pages are split.
    pub bytes: usize,
    pub bytes_if_split: usize,
    /// The same if also only one top-level column is decoded at a time.
    pub bytes_if_staged: usize,
    /// The mean size of a decoded row, where the rows are widest.
    pub row_bytes: usize,
}

/// The chunks of these top-level columns of the file, each after its position among all.
fn chunks<'a>(
    file: &'a OpenFile,
    row_group: usize,
    roots: &'a [usize],
) -> impl Iterator<Item = (usize, &'a ColumnChunkMetaData)> {
    let all = file.footer.metadata().row_group(row_group).columns().iter().enumerate();
    let is_read = |leaf| roots.contains(&file.footer.parquet_schema().get_column_root_idx(leaf));
    all.filter(move |(leaf, _)| is_read(*leaf))
}

pub(super) fn check_codecs(file: &OpenFile, row_group: usize, roots: &[usize]) -> Result<()> {
    match chunks(file, row_group, roots).any(|it| it.1.compression() == Compression::LZO) {
        true => Err(fail(Error::unsupported(format!("LZO in {}", file.handle.file().location)))),
        false => Ok(()),
    }
}

pub(super) fn too_large(file: &OpenFile, bytes: usize) -> DataFusionError {
    let (location, bytes) = (&file.handle.file().location, Bytes(bytes as u64));
    let message = format!("cannot read {location}: its pages would take {bytes} of memory");
    fail(
        Error::new(SqlState::OUT_OF_MEMORY, message)
            .with_hint("Write smaller pages, or raise --worker-memory."),
    )
}

pub(super) fn footprint(file: &OpenFile, row_group: usize, roots: &[usize]) -> Footprint {
    let group = file.footer.metadata().row_group(row_group);
    let (mut whole, mut split, mut row_bytes) = (Need::default(), Need::default(), 0usize);
    let (mut beside, mut by_root) = (0, HashMap::<_, usize>::new());
    for (leaf, chunk) in chunks(file, row_group, roots) {
        let size = chunk.uncompressed_size().max(0) as usize;
        let worth_a_look = size > SMALL_CHUNK_BYTES || chunk.column_type() == Type::BYTE_ARRAY;
        let fetched_in_part = file.handle.has_any() && !file.handle.has(requests::whole(chunk));
        // Bytes that make no sense are for the decoder to report.
        let pages = (worth_a_look && !fetched_in_part).then(|| {
            of_stored_chunk(file, row_group, leaf)
                .unwrap_or_else(|| walk(&file.handle, chunk, size))
        });
        let pages = pages.filter(|pages| !pages.is_empty()).unwrap_or_else(|| {
            let most = if fetched_in_part { ORDINARY_PAGE_BYTES } else { SMALL_CHUNK_BYTES };
            vec![Header::assumed(size.min(most))]
        });
        whole.add(&pages, size, |_| None);
        let held = split.add(&pages, size, |page| can_cut(chunk, page));

        let rows = group.num_rows().max(1) as usize;
        let values_a_row = (chunk.num_values().max(0) as usize / rows).max(1);
        let value_bytes = pages.iter().map(|page| page.bytes / page.values.max(1)).max();
        // A NULL of a fixed length takes its room too.
        let fixed_bytes = match chunk.column_type() {
            Type::FIXED_LEN_BYTE_ARRAY => chunk.column_descr().type_length().max(0) as usize,
            _ => 0,
        };
        let widest = value_bytes.unwrap_or(0).max(fixed_bytes).saturating_mul(values_a_row);
        let own = mended_bytes(chunk) + fixed_bytes;
        beside += own;
        *by_root.entry(chunk.column_path().parts().first()).or_default() += held + own;
        row_bytes = row_bytes.saturating_add(widest.max(size / rows));
    }
    let on_the_spot = !file.handle.ranges().is_near() && !file.handle.has_any();
    let blocks = if on_the_spot && !roots.is_empty() { BLOCKS_BYTES } else { 0 };
    let bytes_if_staged = by_root.into_values().max().unwrap_or(0) + split.compressed + blocks;
    let [bytes, bytes_if_split] =
        [whole, split].map(|need| need.held + need.compressed + beside + blocks);
    Footprint { bytes, bytes_if_split, bytes_if_staged, row_bytes }
}

#[derive(Default)]
struct Need {
    held: usize,
    /// Of one page at a time.
    compressed: usize,
}

impl Need {
    /// Adds a column chunk of `size` bytes, and returns what it holds. `cut` answers as [`can_cut`] does.
    fn add(
        &mut self,
        pages: &[Header],
        size: usize,
        cut: impl Fn(&Header) -> Option<bool>,
    ) -> usize {
        let (mut dictionary, mut data) = (0, 0);
        for page in pages {
            let held = match (page.kind, cut(page)) {
                (_, Some(true)) => 4 * PIECE_BYTES + page.values * size_of::<u64>(),
                (Kind::Dictionary, _) => {
                    dictionary = page.bytes;
                    0
                }
                (_, Some(false)) => page.bytes + 2 * PIECE_BYTES,
                // A page is still in use while the next is decompressed.
                (_, None) => (2 * page.bytes).min(size.saturating_sub(dictionary)).max(page.bytes),
            };
            data = data.max(held + page.length_bytes());
            if cut(page) != Some(true) {
                self.compressed = self.compressed.max(page.stored_bytes());
            }
        }
        self.held += dictionary + data;
        dictionary + data
    }
}

/// Like [`walk`], for a stored table's file, whose index tells the size of most pages well enough.
/// Reading every header would take longer than reading the one page that a lookup needs.
fn of_stored_chunk(file: &OpenFile, row_group: usize, leaf: usize) -> Option<Vec<Header>> {
    let metadata = file.handle.file().stored.as_ref().map(|_| file.footer.metadata())?;
    let (group, index) = (metadata.row_group(row_group), metadata.offset_index()?.get(row_group)?);
    let (chunk, index) = (group.column(leaf), index.get(leaf)?);
    let (value_bytes, texts) = match chunk.column_type() {
        _ if chunk.column_descr().max_rep_level() > 0 => return None,
        Type::INT32 | Type::FLOAT => (4, None),
        Type::INT64 | Type::DOUBLE => (8, None),
        Type::BYTE_ARRAY => (4, Some(index.unencoded_byte_array_data_bytes()?)),
        _ => return None,
    };
    let (size, pages) = (chunk.uncompressed_size() as usize, index.page_locations());
    let ends = pages.iter().skip(1).map(|it| it.first_row_index).chain([group.num_rows()]);
    let data = pages.iter().zip(ends).enumerate().map(|(at, (page, end))| {
        let values = (end - page.first_row_index) as usize;
        let text_bytes = texts.map_or(Some(&0), |all| all.get(at))?;
        // NULLs and the widths of differences take less than half a byte a row.
        let bytes = size.min(*text_bytes as usize + values * value_bytes + values / 2 + 64);
        if bytes > SMALL_CHUNK_BYTES {
            return Header::read(&file.handle, page.offset as u64).ok();
        }
        let mut header = Header::assumed(bytes);
        (header.values, header.body) = (values, 0..page.compressed_page_size as u64);
        Some(header)
    });
    let dictionary = chunk.dictionary_page_offset();
    let dictionary = dictionary.map(|at| Header::read(&file.handle, at as u64).ok());
    dictionary.into_iter().chain(data).collect()
}

/// The headers of a chunk of `size` bytes, up to where no larger page can follow.
fn walk(handle: &Handle, chunk: &ColumnChunkMetaData, size: usize) -> Vec<Header> {
    let Range { start: mut at, end } = requests::whole(chunk);
    let (mut pages, mut unseen, mut largest) = (Vec::new(), size, 0);
    while at < end
        && unseen > largest
        && let Ok(header) = Header::read(handle, at)
        && header.body.end <= end
    {
        at = header.body.end;
        unseen = unseen.saturating_sub(header.bytes);
        if header.kind != Kind::Dictionary {
            largest = header.bytes.max(largest);
        }
        pages.push(header);
    }
    pages
}
