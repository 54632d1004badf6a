//! Reads the pages of one column chunk. Every decoder, ours and the library's, gets its pages here.
//!
//! - No byte of a page is used before its checksum, if it has one, has been verified.
//! - The library allocates for whatever count it finds in a page, and a failed allocation aborts the
//!   process. So each such count is first held against the bytes or the rows that must back it.

use std::io::{self, Read};
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use futures::executor::block_on;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, PageIndexPolicy, ParquetMetaData};
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::reader::ChunkReader;
use pivotwell_protocol::File;

use super::codec::Codec;
use super::{deltas, requests};
use crate::storage::{FooterError, read_footer};
use crate::thrift::{self, Item};

/// Some writers understate a chunk's size. A page may pass it by up to such a share of the pool.
const UNANNOUNCED_PAGES_IN_POOL: usize = 8;
const LARGEST_UNBUDGETED_PAGE_BYTES: usize = 256 << 20;
const CHECKSUM_STEP_BYTES: u64 = 256 << 10;
/// A page up to this size is read together with its header, if the file's index says where it ends.
const SINGLE_READ_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Kind {
    Data,
    Dictionary,
    /// A kind that holds no values, and that readers pass over.
    #[default]
    Index,
}

#[derive(Clone, Default)]
pub(super) struct Header {
    pub kind: Kind,
    /// Where the rest of the page is in the file.
    pub body: Range<u64>,
    /// Of the body, once it is decompressed.
    pub bytes: usize,
    pub values: usize,
    /// The codes of the encodings of values, definition levels and repetition levels.
    encodings: [i64; 3],
    checksum: Option<u32>,
    pub second_version: Option<SecondVersion>,
    /// The body as it is stored, if it came with the header.
    stored: Option<Bytes>,
}

/// Such a page begins with its levels, which are never compressed.
#[derive(Clone, Copy, Default)]
pub(super) struct SecondVersion {
    nulls: u32,
    rows: u32,
    pub definition_bytes: u32,
    pub repetition_bytes: u32,
    pub is_uncompressed: bool,
}

impl Header {
    /// The header that begins at `position`.
    pub fn read(file: &impl ChunkReader, position: u64) -> Result<Self> {
        Self::parse(file.get_read(position)?, position)
    }

    fn parse(input: impl Read, position: u64) -> Result<Self> {
        let (mut input, mut header) = (input.take(u64::MAX), Self::default());
        let (mut code, mut stored, mut second) = (None, None, SecondVersion::default());
        // The field ids and the codes are those of parquet.thrift.
        let negative = thrift::walk(&mut input, |path, item| {
            let Item::Number(number) = item else { return ControlFlow::Continue(()) };
            let count = number as u32;
            match path {
                [1] => code = Some(number),
                [2] => header.bytes = count as usize,
                [3] => stored = Some(count),
                [5 | 7 | 8, 1] => header.values = count as usize,
                [5 | 7, 2] | [8, 4] => header.encodings[0] = number,
                [5, 3] => header.encodings[1] = number,
                [5, 4] => header.encodings[2] = number,
                [8, 2] => second.nulls = count,
                [8, 3] => second.rows = count,
                [8, 5] => second.definition_bytes = count,
                [8, 6] => second.repetition_bytes = count,
                [8, 7] => second.is_uncompressed = number == 0,
                _ => {
                    header.checksum = if path == [4] { Some(count) } else { header.checksum };
                    return ControlFlow::Continue(());
                }
            }
            match (0..=i32::MAX.into()).contains(&number) {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        });
        let unreadable = || corrupt("a page's header makes no sense");
        let (Ok(None), Some(code @ 0..=3), Some(stored)) = (negative, code, stored) else {
            return Err(unreadable());
        };
        header.kind = [Kind::Data, Kind::Index, Kind::Dictionary, Kind::Data][code as usize];
        header.second_version = (code == 3).then_some(second);
        let start = position + (u64::MAX - input.limit());
        header.body = start..start + u64::from(stored);
        Ok(header)
    }

    /// For a page that has not been looked at.
    pub fn assumed(bytes: usize) -> Self {
        Self { bytes, values: usize::MAX, ..Self::default() }
    }

    pub fn stored_bytes(&self) -> usize {
        (self.body.end - self.body.start) as usize
    }

    pub fn encoding(&self) -> Option<Encoding> {
        encoding(self.encodings[0]).ok()
    }

    /// Whether it has no levels but definitions, and those in the usual encoding.
    pub fn has_hybrid_levels(&self) -> bool {
        match self.second_version {
            Some(second) => second.repetition_bytes == 0,
            None => matches!(encoding(self.encodings[1]), Ok(Encoding::RLE)),
        }
    }

    /// What the library's decoder holds beside the page: the lengths of all of its strings.
    pub fn length_bytes(&self) -> usize {
        match self.encoding() {
            Some(Encoding::DELTA_BYTE_ARRAY) => 2 * self.values * size_of::<i32>(),
            Some(Encoding::DELTA_LENGTH_BYTE_ARRAY) => self.values * size_of::<i32>(),
            _ => 0,
        }
    }

    fn verify(&self, checksum: u32) -> Result<()> {
        match self.checksum {
            Some(written) if written != checksum => Err(corrupt(format!(
                "the page at byte {} does not match its checksum",
                self.body.start
            ))),
            _ => Ok(()),
        }
    }
}

pub(super) struct Pages<R> {
    file: R,
    pub chunk: ColumnChunkMetaData,
    rows: usize,
    unread: Range<u64>,
    /// Where the data pages are, if the file says. A page is then skipped without a read.
    index: Vec<PageLocation>,
    /// The header with which `unread` begins, once it has been read.
    next: Option<Header>,
    codec: Codec,
    pool_bytes: usize,
    /// While pages are read one after another, up to so many bytes of them are read at once.
    pub run_bytes: u64,
    /// Where the page that was read last ends, and what was read beyond it.
    beyond: (u64, Bytes),
}

impl<R: ChunkReader> Pages<R> {
    pub fn new(
        file: R,
        footer: &ParquetMetaData,
        row_group: usize,
        leaf: usize,
        pool_bytes: usize,
    ) -> Result<Self> {
        let group = footer.row_group(row_group);
        let (chunk, rows) = (group.column(leaf).clone(), group.num_rows());
        let unread = requests::whole(&chunk);
        if unread.end > file.len() {
            return Err(corrupt("a column lies beyond the end of the file"));
        }
        let index = footer.offset_index().and_then(|it| it.get(row_group)?.get(leaf));
        let index = index.map(|it| it.page_locations()).filter(|pages| {
            pages.first().is_some_and(|first| first.first_row_index == 0)
                && pages.last().is_some_and(|last| last.first_row_index < rows)
                && pages.is_sorted_by(|a, b| a.offset < b.offset)
                && pages.is_sorted_by(|a, b| a.first_row_index < b.first_row_index)
        });
        let (index, codec) = (index.cloned().unwrap_or_default(), Codec::of(&chunk));
        let (rows, beyond) = (rows as usize, Default::default());
        Ok(Self {
            file,
            chunk,
            rows,
            unread,
            index,
            next: None,
            codec,
            pool_bytes,
            run_bytes: 0,
            beyond,
        })
    }

    /// The header of the next page that has something in it.
    pub fn peek(&mut self) -> Result<Option<&Header>> {
        while self.next.is_none() && !self.unread.is_empty() {
            let header = self.read_header()?;
            self.check(&header)?;
            match (header.kind, header.values) {
                (Kind::Index, _) | (Kind::Data, 0) => self.unread.start = header.body.end,
                _ => self.next = Some(header),
            }
        }
        Ok(self.next.as_ref())
    }

    /// Moves past the next page, and verifies it a little at a time. Its body is the caller's to read.
    pub fn pass_verified(&mut self) -> Result<()> {
        let Some(header) = self.take_header()?.filter(|it| it.checksum.is_some()) else {
            return Ok(());
        };
        let mut checksum = crc32fast::Hasher::new();
        for start in header.body.clone().step_by(CHECKSUM_STEP_BYTES as usize) {
            let length = CHECKSUM_STEP_BYTES.min(header.body.end - start);
            checksum.update(&self.file.get_bytes(start, length as usize)?);
        }
        header.verify(checksum.finalize())
    }

    fn read_header(&mut self) -> Result<Header> {
        let start = self.unread.start;
        let length = self.indexed().map(|(_, end)| end.min(self.unread.end).saturating_sub(start));
        let Some(length @ ..=SINGLE_READ_BYTES) = length else {
            return Header::read(&self.file, start);
        };
        let (follows, mut bytes) = (self.beyond.0 == start, std::mem::take(&mut self.beyond.1));
        if !follows || bytes.len() < length as usize {
            // Only whole pages, since the rest of one would be read again.
            let ends = self.index.iter().map(|it| it.offset as u64).chain([self.unread.end]);
            let most = (start + u64::from(follows) * self.run_bytes).min(self.unread.end);
            let end = ends.take_while(|&end| end <= most).fold(start + length, u64::max);
            bytes = self.file.get_bytes(start, (end - start) as usize)?;
        }
        let page = bytes.split_to(length as usize);
        self.beyond = (start + length, bytes);
        let header = Header::parse(&page[..], start)?;
        let body = (header.body.start - start) as usize..(header.body.end - start) as usize;
        Ok(Header { stored: (body.end <= page.len()).then(|| page.slice(body)), ..header })
    }

    /// Moves past the next page. [`Self::page`] reads it, then or later.
    pub fn take_header(&mut self) -> Result<Option<Header>> {
        self.peek()?;
        Ok(self.next.take().inspect(|header| self.unread.start = header.body.end))
    }

    fn check(&self, header: &Header) -> Result<()> {
        let (column, announced) = (self.chunk.column_descr(), self.chunk.uncompressed_size());
        let most_values = match (header.kind, column.physical_type()) {
            (Kind::Dictionary, Type::BOOLEAN) => 8 * header.bytes,
            (Kind::Dictionary, Type::FIXED_LEN_BYTE_ARRAY) => {
                header.bytes / column.type_length().max(1) as usize
            }
            (Kind::Dictionary, _) => header.bytes / size_of::<u32>(),
            _ if column.max_rep_level() == 0 => self.rows,
            _ => self.chunk.num_values().max(0) as usize,
        };
        let most_bytes =
            (announced.max(0) as usize).max(self.pool_bytes / UNANNOUNCED_PAGES_IN_POOL);
        let is_stored_plainly = self.chunk.compression() == Compression::UNCOMPRESSED
            || header.second_version.is_some_and(|it| it.is_uncompressed);
        let level_bytes = header.second_version.map_or(0, level_bytes);
        let is_sound = header.body.end <= self.unread.end
            && header.values <= most_values
            && header.bytes <= most_bytes
            && level_bytes <= header.bytes.min(header.stored_bytes())
            && (!is_stored_plainly
                || header.kind == Kind::Data
                || header.bytes <= header.stored_bytes());
        match is_sound {
            true => Ok(()),
            false => Err(corrupt(format!(
                "the header of the page at byte {} contradicts the footer",
                header.body.start
            ))),
        }
    }

    /// The rows of the next page and where the one after it begins, if the index has them.
    fn indexed(&self) -> Option<(usize, u64)> {
        let at = self.index.binary_search_by_key(&self.unread.start, |it| it.offset as u64).ok()?;
        let after =
            self.index.get(at + 1).map(|it| (it.first_row_index as usize, it.offset as u64));
        let (end_row, end) = after.unwrap_or((self.rows, self.unread.end));
        Some((end_row - self.index[at].first_row_index as usize, end))
    }

    fn body(&mut self, header: &Header) -> Result<Bytes> {
        // The scan has reserved memory for the pages that the footer led it to expect.
        if header.bytes.max(header.stored_bytes()) + header.length_bytes() > self.pool_bytes {
            return Err(corrupt("a page is far larger than the footer says"));
        }
        let read = || self.file.get_bytes(header.body.start, header.stored_bytes());
        let stored = header.stored.clone().map_or_else(read, Ok)?;
        pivotwell_runtime::meter::note_scanned(stored.len() as u64);
        if header.checksum.is_some() {
            header.verify(crc32fast::hash(&stored))?;
        }
        match header.second_version {
            Some(second) if second.is_uncompressed => Ok(stored),
            second => self.codec.decompress(stored, second.map_or(0, level_bytes), header.bytes),
        }
    }

    pub fn page(&mut self, header: Header) -> Result<Page> {
        let (buf, num_values) = (self.body(&header)?, header.values as u32);
        let [values, definitions, repetitions] = header.encodings.map(encoding);
        let (encoding, statistics) = (values?, None);
        let mut page = match (header.kind, header.second_version) {
            (Kind::Dictionary, _) => {
                Page::DictionaryPage { buf, num_values, encoding, is_sorted: false }
            }
            (_, Some(second)) => Page::DataPageV2 {
                buf,
                num_values,
                encoding,
                num_nulls: second.nulls,
                num_rows: second.rows,
                def_levels_byte_len: second.definition_bytes,
                rep_levels_byte_len: second.repetition_bytes,
                is_compressed: false,
                statistics,
            },
            (_, None) => Page::DataPage {
                buf,
                num_values,
                encoding,
                def_level_encoding: definitions?,
                rep_level_encoding: repetitions?,
                statistics,
            },
        };
        deltas::prepare(&mut page, self.chunk.column_descr())?;
        Ok(page)
    }
}

impl<R: ChunkReader> PageReader for Pages<R> {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.take_header()?.map(|header| self.page(header)).transpose()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        if let Some((rows, _)) = self.indexed() {
            return Ok(Some(PageMetadata {
                num_rows: Some(rows),
                num_levels: None,
                is_dict: false,
            }));
        }
        Ok(self.peek()?.map(|header| PageMetadata {
            num_rows: header.second_version.map(|it| it.rows as usize),
            num_levels: (header.kind == Kind::Data).then_some(header.values),
            is_dict: header.kind == Kind::Dictionary,
        }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        match self.indexed() {
            Some((_, end)) => (self.unread.start, self.next) = (end, None),
            None => _ = self.take_header()?,
        }
        Ok(())
    }

    /// Only a page whose rows are counted is sure to begin with a row.
    fn at_record_boundary(&mut self) -> Result<bool> {
        Ok(self.peek_next_page()?.is_none_or(|next| next.num_rows.is_some()))
    }
}

impl<R: ChunkReader> Iterator for Pages<R> {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

/// For a whole file that the library is to read by itself.
pub fn verify_pages(file: &Bytes) -> Result<()> {
    let listed = File { size: pivotwell_protocol::Bytes(file.len() as u64), ..File::default() };
    let footer = match block_on(read_footer(file, &listed, PageIndexPolicy::Skip, Bytes::new())) {
        Ok((footer, _)) => footer,
        Err(FooterError::Corrupt(cause)) => return Err(cause),
        Err(FooterError::Unreadable(failure)) => return Err(corrupt(failure.to_string())),
    };
    for (row_group, group) in footer.row_groups().iter().enumerate() {
        for leaf in 0..group.num_columns() {
            let mut pages =
                Pages::new(file.clone(), &footer, row_group, leaf, LARGEST_UNBUDGETED_PAGE_BYTES)?;
            pages.try_for_each(|page| page.map(drop))?;
        }
    }
    Ok(())
}

fn level_bytes(page: SecondVersion) -> usize {
    page.definition_bytes as usize + page.repetition_bytes as usize
}

#[allow(deprecated)]
fn encoding(code: i64) -> Result<Encoding> {
    Ok(match code {
        0 => Encoding::PLAIN,
        2 => Encoding::PLAIN_DICTIONARY,
        3 => Encoding::RLE,
        4 => Encoding::BIT_PACKED,
        5 => Encoding::DELTA_BINARY_PACKED,
        6 => Encoding::DELTA_LENGTH_BYTE_ARRAY,
        7 => Encoding::DELTA_BYTE_ARRAY,
        8 => Encoding::RLE_DICTIONARY,
        9 => Encoding::BYTE_STREAM_SPLIT,
        _ => return Err(corrupt(format!("a page has the unknown encoding {code}"))),
    })
}

pub(super) fn corrupt(what: impl Into<String>) -> ParquetError {
    ParquetError::General(what.into())
}

pub(super) fn damaged() -> ParquetError {
    corrupt("a page contradicts itself")
}

pub(super) fn read_u32(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
}
