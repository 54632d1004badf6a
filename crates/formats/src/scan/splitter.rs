//! Reads a row group whose pages of strings are too large for the memory that the scan was given.
//!
//! The decoder is handed small pages, cut from each large one as it is read. With Snappy or no
//! compression the large one is never in memory. With any other codec just one is, and not two.
//! A large dictionary goes to disk, and the pages that use it become plain ones.

use std::io::{self, BufReader, Read};
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use datafusion::execution::DiskManager;
use parquet::arrow::arrow_reader::RowGroups;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::ChunkReader;
use pivotwell_protocol::Bytes;

use super::dictionary::Dictionary;
use super::handle::Handle;
use super::hybrid::Hybrid;
use super::page_reader::{Header, Kind, Pages, damaged, read_u32};
use super::snappy::Snappy;

/// A page is cut once it has this much, so it can be one value larger.
pub(super) const PIECE_BYTES: usize = 1 << 20;
/// A dictionary stays in memory unless it is this large, and its values are worth a read each.
const LARGE_DICTIONARY_BYTES: usize = 4 << 20;
const LARGE_VALUE_BYTES: usize = 256;
const READ_BYTES: usize = 256 << 10;

/// Whether a page can be cut, and if so whether also without being in memory whole.
pub(super) fn can_cut(chunk: &ColumnChunkMetaData, page: &Header) -> Option<bool> {
    let column = chunk.column_descr();
    let flat = column.max_rep_level() == 0 && column.max_def_level() <= 1;
    let plain = match page.kind {
        Kind::Dictionary => {
            page.bytes > LARGE_DICTIONARY_BYTES.max(page.values * LARGE_VALUE_BYTES)
        }
        Kind::Data => {
            page.encoding() == Some(Encoding::PLAIN)
                && (page.has_hybrid_levels() || column.max_def_level() == 0)
        }
        Kind::Index => false,
    };
    let cuts = flat && plain && chunk.column_type() == Type::BYTE_ARRAY && page.bytes > PIECE_BYTES;
    cuts.then(|| matches!(chunk.compression(), Compression::SNAPPY | Compression::UNCOMPRESSED))
}

pub(super) struct SplitRowGroup<'a> {
    pub handle: &'a Handle,
    pub metadata: &'a ParquetMetaData,
    pub row_group: usize,
    pub disk: &'a Arc<DiskManager>,
    /// A value with more bytes fails the scan before it is read. With `None`, no page is cut.
    pub largest_value: Option<usize>,
    pub pool_bytes: usize,
}

impl RowGroups for SplitRowGroup<'_> {
    fn num_rows(&self) -> usize {
        self.metadata.row_group(self.row_group).num_rows() as usize
    }

    fn column_chunks(&self, leaf: usize) -> Result<Box<dyn PageIterator>> {
        let handle = self.handle.clone();
        let whole =
            Pages::new(handle.clone(), self.metadata, self.row_group, leaf, self.pool_bytes)?;
        let column = whole.chunk.column_descr();
        let flat_strings =
            column.physical_type() == Type::BYTE_ARRAY && column.max_rep_level() == 0;
        let Some(largest_value) = self.largest_value.filter(|_| flat_strings) else {
            return Ok(Box::new(OneChunk(Some(Box::new(whole)))));
        };
        let (disk, dictionary, large) = (self.disk.clone(), None, None);
        let splitter = Splitter { handle, whole, largest_value, disk, dictionary, large };
        Ok(Box::new(OneChunk(Some(Box::new(splitter)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.metadata.row_group(self.row_group)))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.metadata
    }
}

struct OneChunk(Option<Box<dyn PageReader>>);

impl PageIterator for OneChunk {}

impl Iterator for OneChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

struct Splitter {
    handle: Handle,
    whole: Pages<Handle>,
    largest_value: usize,
    disk: Arc<DiskManager>,
    dictionary: Option<Arc<Dictionary>>,
    large: Option<LargePage>,
}

struct LargePage {
    values: Box<dyn Read + Send>,
    /// For each row that is left, whether it has a value.
    present: BooleanBuffer,
}

impl Splitter {
    /// Moves past the next page, whose `header` this is, and reads its body on demand.
    fn stream(&mut self, header: &Header) -> Result<Box<dyn Read + Send>> {
        self.whole.pass_verified()?;
        pivotwell_runtime::meter::note_scanned(header.stored_bytes() as u64);
        let (handle, end) = (self.handle.clone(), header.body.end);
        let from = move |start: u64| -> io::Result<_> {
            Ok(BufReader::with_capacity(READ_BYTES, handle.get_read(start)?.take(end - start)))
        };
        let (start, second) = (header.body.start, header.second_version.unwrap_or_default());
        if self.whole.chunk.compression() != Compression::SNAPPY || second.is_uncompressed {
            return Ok(Box::new(from(start)?));
        }
        let level_bytes = u64::from(second.definition_bytes);
        let levels = self.handle.get_read(start)?.take(level_bytes);
        let values = Snappy::new(move || from(start + level_bytes), self.disk.clone())?;
        Ok(Box::new(levels.chain(values)))
    }

    /// The error for a page that could not be streamed.
    fn explain(&self, cause: io::Error) -> ParquetError {
        match cause.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => damaged(),
            _ => self.handle.remember(cause).into(),
        }
    }

    /// Which of a page's rows have a value. Its levels are after their length, if none is given.
    fn levels(
        &self,
        page: &mut impl Read,
        length: Option<u32>,
        rows: usize,
    ) -> Result<BooleanBuffer> {
        if self.whole.chunk.column_descr().max_def_level() == 0 {
            io::copy(&mut page.take(length.unwrap_or(0).into()), &mut io::sink())?;
            return Ok(BooleanBuffer::new_set(rows));
        }
        let length = length.map_or_else(|| read_u32(page), Ok)?;
        let mut encoded = Vec::new();
        page.take(length.into()).read_to_end(&mut encoded)?;
        Hybrid::new(encoded.into(), 1)?.bits(rows)
    }

    /// Puts the dictionary on disk, and returns an empty one for the decoder.
    fn store_dictionary(&mut self, header: &Header) -> Result<Page> {
        let written = Dictionary::write(&mut self.stream(header)?, header.values, &self.disk);
        self.dictionary = Some(Arc::new(written.map_err(|cause| self.explain(cause))?));
        let (buf, encoding) = (bytes::Bytes::new(), Encoding::PLAIN);
        Ok(Page::DictionaryPage { buf, num_values: 0, encoding, is_sorted: false })
    }

    /// `page` itself, or its first piece if it points into a dictionary that is on disk.
    fn resolve(&mut self, page: Page) -> Result<Page> {
        let points =
            matches!(page.encoding(), Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY);
        let (dictionary, length) = match (self.dictionary.clone().filter(|_| points), &page) {
            (
                Some(own),
                Page::DataPageV2 { def_levels_byte_len: length, rep_levels_byte_len: 0, .. },
            ) => (own, Some(*length)),
            (Some(own), Page::DataPage { def_level_encoding, .. })
                if *def_level_encoding == Encoding::RLE
                    || self.whole.chunk.column_descr().max_def_level() == 0 =>
            {
                (own, None)
            }
            _ => return Ok(page),
        };
        let mut rest = page.buffer().as_ref();
        let present = self.levels(&mut rest, length, page.num_values() as usize)?;
        let values =
            Box::new(dictionary.look_up(page.buffer().slice_ref(rest), present.count_set_bits())?);
        self.cut(LargePage { values, present })
    }

    fn cut(&mut self, mut large: LargePage) -> Result<Page> {
        let (mut values, mut rows) = (Vec::new(), 0);
        while rows < large.present.len() && values.len() < PIECE_BYTES {
            if large.present.value(rows) {
                let length = read_u32(&mut large.values).map_err(|it| self.explain(it))?;
                if length as usize > self.largest_value {
                    let cause = format!("a value has {}", Bytes(length.into()));
                    let cause = io::Error::new(io::ErrorKind::OutOfMemory, cause);
                    return Err(self.handle.remember(cause).into());
                }
                values.extend(length.to_le_bytes());
                let start = values.len();
                values.resize(start + length as usize, 0);
                large.values.read_exact(&mut values[start..]).map_err(|it| self.explain(it))?;
            }
            rows += 1;
        }
        let buf = match self.whole.chunk.column_descr().max_def_level() {
            0 => values,
            _ => [write_levels(&large.present.slice(0, rows)), values].concat(),
        };
        large.present = large.present.slice(rows, large.present.len() - rows);
        self.large = Some(large).filter(|large| !large.present.is_empty());
        Ok(Page::DataPage {
            buf: buf.into(),
            num_values: rows as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        })
    }
}

impl PageReader for Splitter {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        if let Some(large) = self.large.take() {
            return self.cut(large).map(Some);
        }
        let Some(header) = self.whole.peek()?.cloned() else { return Ok(None) };
        let mut values = match (can_cut(&self.whole.chunk, &header), header.kind) {
            (Some(true), Kind::Dictionary) => return self.store_dictionary(&header).map(Some),
            (Some(true), _) => self.stream(&header)?,
            (Some(false), Kind::Data) => match self.whole.get_next_page()? {
                Some(page) => Box::new(io::Cursor::new(page.buffer().clone())),
                None => return Ok(None),
            },
            _ => return self.whole.get_next_page()?.map(|page| self.resolve(page)).transpose(),
        };
        let level_bytes = header.second_version.map(|it| it.definition_bytes);
        let present = self.levels(&mut values, level_bytes, header.values)?;
        self.cut(LargePage { values, present }).map(Some)
    }

    /// A piece has no known size, so the decoder reads it rather than skip it.
    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        match self.large {
            Some(_) => Ok(Some(PageMetadata { num_rows: None, num_levels: None, is_dict: false })),
            None => self.whole.peek_next_page(),
        }
    }

    fn skip_next_page(&mut self) -> Result<()> {
        match self.large.take() {
            Some(large) => self.cut(large).map(drop),
            None => self.whole.skip_next_page(),
        }
    }
}

impl Iterator for Splitter {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

/// Levels of one bit, all as one run of packed groups, after its length.
fn write_levels(present: &BooleanBuffer) -> Vec<u8> {
    let groups = present.len().div_ceil(8);
    let (mut head, mut run) = (groups << 1 | 1, Vec::new());
    while head >= 0x80 {
        run.push(head as u8 | 0x80);
        head >>= 7;
    }
    run.push(head as u8);
    run.extend_from_slice(&present.sliced()[..groups]);
    [&(run.len() as u32).to_le_bytes()[..], &run].concat()
}
