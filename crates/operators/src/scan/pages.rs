//! Learns what decoding a row group will take, from the headers of its pages.
//!
//! A page is decompressed whole, and some writers make pages of a hundred megabytes. The footer
//! does not say how large they are, and the Parquet reader shows a header only with its page.

use std::io::{self, Read};

use parquet::basic::Type;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::ChunkReader;

use super::files::{Handle, OpenFile};

/// A column chunk up to this size is taken to be one page, unless it holds strings.
const SMALL_CHUNK_BYTES: usize = 256 << 10;
const DICTIONARY_PAGE: i64 = 2;
const DEEPEST_NESTING: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Footprint {
    /// What the decoders hold at most.
    pub bytes: usize,
    /// The mean size of a decoded row, where the rows are widest.
    pub row_bytes: usize,
}

/// Of the columns that the scan reads.
pub(super) fn footprint(file: &OpenFile, row_group: usize) -> Footprint {
    let (leaves, group) =
        (file.footer.parquet_schema(), file.footer.metadata().row_group(row_group));
    let read = |leaf: &usize| file.roots.contains(&Some(leaves.get_column_root_idx(*leaf)));
    let (mut total, mut compressed) = (Footprint::default(), 0);
    for chunk in (0..group.num_columns()).filter(read).map(|leaf| group.column(leaf)) {
        let whole = chunk.uncompressed_size().max(0) as usize;
        let one_page = || Pages { largest: whole, all: whole, ..Pages::default() };
        let worth_a_look = whole > SMALL_CHUNK_BYTES || chunk.column_type() == Type::BYTE_ARRAY;
        // Bytes that make no sense are for the decoder to report.
        let pages = worth_a_look.then(|| walk(&file.handle, chunk, whole).ok()).flatten();
        let pages = pages.unwrap_or_else(one_page);
        // A page is still in use while the next is decompressed.
        let held = pages.dictionary.saturating_add(pages.all.min(pages.largest.saturating_mul(2)));
        total.bytes = total.bytes.saturating_add(held);
        compressed = compressed.max(pages.largest_compressed);
        let rows = group.num_rows().max(1) as usize;
        let values_a_row = (chunk.num_values().max(0) as usize / rows).max(1);
        let row_bytes = pages.value_bytes.saturating_mul(values_a_row).max(whole / rows);
        total.row_bytes = total.row_bytes.saturating_add(row_bytes);
    }
    Footprint { bytes: total.bytes.saturating_add(compressed), ..total }
}

#[derive(Default)]
struct Pages {
    dictionary: usize,
    /// Of the data pages: the largest, and all together.
    largest: usize,
    all: usize,
    largest_compressed: usize,
    value_bytes: usize,
}

fn walk(handle: &Handle, chunk: &ColumnChunkMetaData, whole: usize) -> io::Result<Pages> {
    let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
    let (mut at, end) = (start, start.saturating_add(chunk.compressed_size()));
    let (mut pages, mut unseen) = (Pages::default(), whole);
    while at < end && unseen > pages.largest {
        let mut reader = Thrift(handle.get_read(at as u64)?.take(u64::MAX));
        let Header { kind, bytes, compressed, values } = reader.header()?;
        at = at.saturating_add((u64::MAX - reader.0.limit()) as i64 + compressed as i64);
        unseen = unseen.saturating_sub(bytes);
        let largest =
            if kind == DICTIONARY_PAGE { &mut pages.dictionary } else { &mut pages.largest };
        *largest = bytes.max(*largest);
        pages.largest_compressed = pages.largest_compressed.max(compressed);
        pages.value_bytes = pages.value_bytes.max(bytes / values.max(1));
    }
    Ok(Pages { all: whole.saturating_sub(pages.dictionary), ..pages })
}

#[derive(Default)]
struct Header {
    kind: i64,
    bytes: usize,
    compressed: usize,
    values: usize,
}

/// As much of Thrift's compact protocol as page headers use.
struct Thrift<R>(io::Take<R>);

impl<R: Read> Thrift<R> {
    fn header(&mut self) -> io::Result<Header> {
        let mut header = Header::default();
        self.fields(&mut Vec::new(), &mut |path, value| {
            let size = value.clamp(0, i32::MAX.into()) as usize;
            match path {
                [1] => header.kind = value,
                [2] => header.bytes = size,
                [3] => header.compressed = size,
                // Each kind of page has a header of its own, which begins with its count.
                [_, 1] => header.values = size,
                _ => {}
            }
        })?;
        Ok(header)
    }

    /// Reads a struct, and shows `visit` each integer with the field ids that lead to it.
    fn fields(
        &mut self,
        path: &mut Vec<i64>,
        visit: &mut impl FnMut(&[i64], i64),
    ) -> io::Result<()> {
        let mut id = 0i64;
        while let tag @ 1.. = self.byte()? {
            id = if tag >> 4 == 0 { self.integer()? } else { id.wrapping_add((tag >> 4).into()) };
            path.push(id);
            match tag & 0xf {
                // A boolean is all in its tag.
                1 | 2 => {}
                4..=6 => visit(path, self.integer()?),
                8 => {
                    let length = self.varint()?;
                    io::copy(&mut self.0.by_ref().take(length), &mut io::sink())?;
                }
                12 if path.len() < DEEPEST_NESTING => self.fields(path, visit)?,
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
            path.pop();
        }
        Ok(())
    }

    fn integer(&mut self) -> io::Result<i64> {
        self.varint().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    fn varint(&mut self) -> io::Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(io::ErrorKind::InvalidData.into())
    }

    fn byte(&mut self) -> io::Result<u8> {
        let mut byte = [0];
        self.0.read_exact(&mut byte).map(|()| byte[0])
    }
}
