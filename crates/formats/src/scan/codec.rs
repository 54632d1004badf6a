//! Decompresses a whole page, into exactly as many bytes as its header says and never more.

mod lz4;
pub(super) mod snappy;

use std::cell::RefCell;
use std::io::Read;

use bytes::{Buf, Bytes};
use parquet::basic::{Compression, Type};
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;

use super::page_reader::corrupt;

const BROTLI_BUFFER_BYTES: usize = 32 << 10;
/// One byte of LZ4 yields no more than this.
const GREATEST_LZ4_RATIO: usize = 255;

thread_local! {
    /// It is costly to make, and lies on the heap of C, which the memory budget does not count. So
    /// there is one for each thread, however many columns are being read.
    static ZSTD: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

pub(super) struct Codec {
    compression: Compression,
    is_text: bool,
}

impl Codec {
    pub fn of(chunk: &ColumnChunkMetaData) -> Self {
        let is_text = chunk.column_type() == Type::BYTE_ARRAY;
        Self { compression: chunk.compression(), is_text }
    }

    /// The first `plain` bytes of `stored` are not compressed. They count towards `length`.
    pub fn decompress(&self, stored: Bytes, plain: usize, length: usize) -> Result<Bytes> {
        if self.compression == Compression::UNCOMPRESSED {
            return Ok(stored);
        } else if plain == length {
            return Ok(stored.slice(..plain));
        }
        let (head, packed) = stored.split_at(plain);
        match self.append(head, packed, length - plain) {
            Some(page) if page.len() == length => Ok(page.into()),
            _ => Err(corrupt("a page cannot be decompressed")),
        }
    }

    /// `head`, and after it the `length` bytes that are in `packed`.
    fn append(&self, head: &[u8], packed: &[u8], length: usize) -> Option<Vec<u8>> {
        let with_room = || {
            let mut page = Vec::with_capacity(head.len() + length);
            page.extend_from_slice(head);
            page
        };
        let read = |stream: &mut dyn Read| {
            let mut page = with_room();
            stream.take(length as u64).read_to_end(&mut page).ok()?;
            // A stream's own checksum is verified on reaching its end.
            (stream.read(&mut [0]).ok()? == 0).then_some(page)
        };
        let hadoop = || {
            let mut page = with_room();
            page.resize(head.len() + length, 0);
            (lz4_hadoop(packed, &mut page[head.len()..])? == length).then_some(page)
        };
        match self.compression {
            Compression::SNAPPY => snappy::decompress(head, packed, length, self.is_text),
            Compression::GZIP(_) => read(&mut flate2::bufread::MultiGzDecoder::new(packed)),
            Compression::BROTLI(_) => {
                read(&mut brotli::Decompressor::new(packed, BROTLI_BUFFER_BYTES))
            }
            Compression::ZSTD(_) => {
                let mut page = std::io::Cursor::new(with_room());
                page.set_position(head.len() as u64);
                ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(packed, &mut page)).ok()?;
                Some(page.into_inner())
            }
            Compression::LZ4_RAW | Compression::LZ4
                if length / GREATEST_LZ4_RATIO > packed.len() =>
            {
                None
            }
            Compression::LZ4_RAW => lz4::decompress(head, packed, length),
            // Writers have meant three things by this name.
            Compression::LZ4 => hadoop()
                .or_else(|| read(&mut lz4_flex::frame::FrameDecoder::new(packed)))
                .or_else(|| lz4::decompress(head, packed, length)),
            Compression::UNCOMPRESSED | Compression::LZO => None,
        }
    }
}

/// Hadoop writes each part's length, and then blocks that make it up, each after its stored length.
fn lz4_hadoop(mut packed: &[u8], page: &mut [u8]) -> Option<usize> {
    let mut written = 0;
    while !packed.is_empty() {
        let end = written + packed.try_get_u32().ok()? as usize;
        while written < end {
            let stored = packed.try_get_u32().ok()? as usize;
            let (block, room) = (packed.split_off(..stored)?, page.get_mut(written..end)?);
            written += lz4_flex::block::decompress_into(block, room).ok()?;
        }
    }
    Some(written)
}
