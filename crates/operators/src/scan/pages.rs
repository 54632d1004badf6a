//! Learns what decoding a row group will take, from the headers of its pages.
//!
//! A page is decompressed whole, and some writers make pages of a hundred megabytes. The footer
//! does not say how large they are, and the Parquet reader shows a header only with its page.

use std::io::{self, Read};
use std::ops::Range;

use parquet::basic::Type;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::ChunkReader;

use super::deltas::mended_bytes;
use super::files::OpenFile;
use super::handle::{BLOCKS_BYTES, Handle};
use super::requests::{self, ORDINARY_PAGE_BYTES};
use super::splitter::{PIECE_BYTES, can_cut};

/// A column chunk up to this size is taken to be one page, unless it holds strings.
const SMALL_CHUNK_BYTES: usize = 256 << 10;
const DEEPEST_NESTING: usize = 8;

#[derive(Debug)]
pub(super) struct Footprint {
    /// What the decoders hold at most, and what they hold if large pages are split.
    pub bytes: usize,
    pub bytes_if_split: usize,
    /// The mean size of a decoded row, where the rows are widest.
    pub row_bytes: usize,
}

/// Of these top-level columns of the file.
pub(super) fn footprint(file: &OpenFile, row_group: usize, roots: &[usize]) -> Footprint {
    let (leaves, group) =
        (file.footer.parquet_schema(), file.footer.metadata().row_group(row_group));
    let read = |leaf: &usize| roots.contains(&leaves.get_column_root_idx(*leaf));
    let (mut whole, mut split, mut row_bytes) = (Need::default(), Need::default(), 0usize);
    let mut mended = 0;
    for chunk in (0..group.num_columns()).filter(read).map(|leaf| group.column(leaf)) {
        let size = chunk.uncompressed_size().max(0) as usize;
        let worth_a_look = size > SMALL_CHUNK_BYTES || chunk.column_type() == Type::BYTE_ARRAY;
        let fetched_in_part = file.handle.has_any() && !file.handle.has(requests::whole(chunk));
        // Bytes that make no sense are for the decoder to report.
        let pages = (worth_a_look && !fetched_in_part).then(|| walk(&file.handle, chunk, size));
        let pages = pages.and_then(Result::ok).unwrap_or_else(|| {
            let most = if fetched_in_part { ORDINARY_PAGE_BYTES } else { SMALL_CHUNK_BYTES };
            vec![Header { bytes: size.min(most), values: usize::MAX, ..Header::default() }]
        });
        whole.add(&pages, size, |_| None);
        split.add(&pages, size, |page| can_cut(chunk, page));
        mended += mended_bytes(chunk);

        let rows = group.num_rows().max(1) as usize;
        let values_a_row = (chunk.num_values().max(0) as usize / rows).max(1);
        let value_bytes = pages.iter().map(|page| page.bytes / page.values.max(1)).max();
        let widest = value_bytes.unwrap_or(0).saturating_mul(values_a_row);
        row_bytes = row_bytes.saturating_add(widest.max(size / rows));
    }
    let on_the_spot = !file.handle.ranges().is_near() && !file.handle.has_any();
    let blocks = if on_the_spot && !roots.is_empty() { BLOCKS_BYTES } else { 0 };
    let [bytes, bytes_if_split] =
        [whole, split].map(|need| need.held + need.compressed + mended + blocks);
    Footprint { bytes, bytes_if_split, row_bytes }
}

#[derive(Default)]
struct Need {
    held: usize,
    /// Of one page at a time.
    compressed: usize,
}

impl Need {
    /// Adds a column chunk of `size` bytes. `cut` answers as [`can_cut`] does.
    fn add(&mut self, pages: &[Header], size: usize, cut: impl Fn(&Header) -> Option<bool>) {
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
            data = data.max(held);
            if cut(page) != Some(true) {
                self.compressed = self.compressed.max(page.compressed);
            }
        }
        self.held += dictionary + data;
    }
}

/// The headers of a chunk of `size` bytes, up to where no larger page can follow.
fn walk(handle: &Handle, chunk: &ColumnChunkMetaData, size: usize) -> io::Result<Vec<Header>> {
    let Range { start: mut at, end } = requests::whole(chunk);
    let (mut pages, mut unseen, mut largest) = (Vec::new(), size, 0);
    while at < end && unseen > largest {
        let (header, body) = Header::read(handle, at)?;
        at = body + header.compressed as u64;
        unseen = unseen.saturating_sub(header.bytes);
        if header.kind != Kind::Dictionary {
            largest = header.bytes.max(largest);
        }
        pages.push(header);
    }
    Ok(pages)
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Kind {
    Data,
    Dictionary,
    #[default]
    Other,
}

#[derive(Default)]
pub(super) struct Header {
    pub kind: Kind,
    pub bytes: usize,
    pub compressed: usize,
    pub values: usize,
    pub is_plain: bool,
    pub has_hybrid_levels: bool,
    /// Of a page of the second version, whose levels are never compressed: their bytes.
    pub level_bytes: Option<u32>,
    pub is_uncompressed: bool,
}

impl Header {
    /// The header that begins at `position`, and where it ends.
    pub fn read(handle: &Handle, position: u64) -> io::Result<(Self, u64)> {
        let (mut input, mut header) = (handle.get_read(position)?.take(u64::MAX), Self::default());
        // The field ids and the codes are those of parquet.thrift.
        read_struct(&mut input, &mut Vec::new(), &mut |path, value| {
            let size = value.clamp(0, i32::MAX.into()) as usize;
            match (path, value) {
                ([1], 0 | 3) => header.kind = Kind::Data,
                ([1], 2) => header.kind = Kind::Dictionary,
                ([2], _) => header.bytes = size,
                ([3], _) => header.compressed = size,
                ([5 | 7 | 8, 1], _) => header.values = size,
                ([5, 2] | [8, 4], 0) => header.is_plain = true,
                ([5, 3], 3) | ([8, 6], 0) => header.has_hybrid_levels = true,
                ([8, 5], _) => header.level_bytes = Some(size as u32),
                ([8, 6], _) => header.kind = Kind::Other,
                ([8, 7], 0) => header.is_uncompressed = true,
                _ => {}
            }
        })?;
        Ok((header, position + (u64::MAX - input.limit())))
    }
}

/// Reads as much of Thrift's compact protocol as page headers use, and shows `visit` each number
/// with the field ids that lead to it.
fn read_struct(
    input: &mut impl Read,
    path: &mut Vec<i64>,
    visit: &mut impl FnMut(&[i64], i64),
) -> io::Result<()> {
    let mut id = 0i64;
    while let tag @ 1.. = byte(input)? {
        id =
            if tag >> 4 == 0 { signed(varint(input)?) } else { id.wrapping_add((tag >> 4).into()) };
        path.push(id);
        match tag & 0xf {
            // A boolean is all in its tag.
            truth @ (1 | 2) => visit(path, (truth == 1).into()),
            4..=6 => visit(path, signed(varint(input)?)),
            8 => {
                let length = varint(input)?;
                io::copy(&mut input.take(length), &mut io::sink())?;
            }
            12 if path.len() < DEEPEST_NESTING => read_struct(input, path, visit)?,
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
        path.pop();
    }
    Ok(())
}

pub(super) fn signed(zigzag: u64) -> i64 {
    (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
}

pub(super) fn damaged() -> ParquetError {
    ParquetError::General("a page contradicts itself".into())
}

pub(super) fn read_u32(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
}

pub(super) fn varint(input: &mut impl Read) -> io::Result<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = byte(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}

fn byte(input: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    input.read_exact(&mut byte).map(|()| byte[0])
}
