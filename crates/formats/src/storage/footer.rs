//! Fetches and decodes the footer of a Parquet file.
//!
//! Only our own footers have a checksum, and the library allocates for some of its counts before it has seen
//! what they count. Those are checked here first, since a failed allocation aborts the process.

use std::cell::Cell;
use std::io::Read;
use std::ops::{ControlFlow, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use parquet::DecodeResult;
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    FooterTail, PageIndexPolicy, ParquetMetaData, ParquetMetaDataPushDecoder, ParquetMetaDataReader,
};
use pivotwell_protocol::{Error, Failure, File};

use super::{Ranges, Seal};
use crate::thrift::{self, Item};

/// So much of the end of a far file is asked for at once, in the hope that the footer is in it.
const TAIL_BYTES: Range<u64> = 64 << 10..512 << 10;
const TAILS_IN_FILE: u64 = 512;

/// A longer footer is fetched only if it begins like one, since its length may be what is damaged.
const USUAL_FOOTER_BYTES: u64 = 4 << 20;
/// The field `version`, which is 1 or 2.
const FOOTER_STARTS: [[u8; 2]; 2] = [[0x15, 0x02], [0x15, 0x04]];
/// Page indexes only save work, so larger ones are left unread.
const MOST_INDEX_BYTES: u64 = 16 << 20;
/// The library walks a schema by recursion.
const DEEPEST_SCHEMA: usize = 200;
const LONGEST_DICTIONARY_HEADER: i64 = 100;
const THRIFT_I32: u8 = 5;

pub enum FooterError {
    Unreadable(Failure),
    Corrupt(ParquetError),
}

impl From<ParquetError> for FooterError {
    fn from(cause: ParquetError) -> Self {
        Self::Corrupt(cause)
    }
}

/// The footer of `file`, and as much of the file's end as was fetched. That is `tail`, unless it is
/// empty.
pub async fn read_footer(
    ranges: &dyn Ranges,
    file: &File,
    page_index: PageIndexPolicy,
    tail: Bytes,
) -> Result<(ParquetMetaData, Bytes), FooterError> {
    let size = file.size.0;
    let mut source = Source { ranges, size, tail };
    let too_short = || ParquetError::General("it is too short".into());
    let end = size.checked_sub(FOOTER_SIZE as u64).ok_or_else(too_short)?;
    if !ranges.is_near() && source.tail.is_empty() {
        let length = (size / TAILS_IN_FILE).clamp(TAIL_BYTES.start, TAIL_BYTES.end);
        source.tail = source.read(size.saturating_sub(length)..size).await?;
    }
    let last = FooterTail::try_from(&source.read(end..size).await?[..])?;
    if last.is_encrypted_footer() {
        let error = Error::unsupported(format!("the encryption of {}", file.location));
        return Err(FooterError::Unreadable(Failure::Query(error)));
    }
    let start = end.checked_sub(last.metadata_length() as u64).ok_or_else(nonsense)?;
    if end - start > USUAL_FOOTER_BYTES {
        let first = source.read(start..start + 2).await?;
        FOOTER_STARTS.iter().find(|it| first == it[..]).ok_or_else(nonsense)?;
    }
    let mut bytes = source.read(start.saturating_sub(Seal::BYTES as u64)..end).await?;
    let before = bytes.split_to(bytes.len().saturating_sub(last.metadata_length()));
    let seal = Seal::read(&before, &bytes);
    if seal.as_ref().is_some_and(|seal| !seal.fits_footer(&bytes)) {
        return Err(ParquetError::General("its footer does not match its checksum".into()).into());
    }
    check_counts(&bytes).ok_or_else(nonsense)?;
    let decode = |bytes: &[u8]| guarded(|| ParquetMetaDataReader::decode_metadata(bytes));
    let footer =
        decode(&bytes).or_else(|cause| decode(&without_foreign_fields(&bytes).ok_or(cause)?))?;
    let mut footer = with_whole_chunks(footer, start)?;
    if page_index != PageIndexPolicy::Skip {
        footer = with_page_indexes(footer, page_index, seal, &source).await?;
    }
    Ok((footer, source.tail))
}

struct Source<'a> {
    ranges: &'a dyn Ranges,
    size: u64,
    tail: Bytes,
}

impl Source<'_> {
    async fn read(&self, range: Range<u64>) -> Result<Bytes, FooterError> {
        let tail_start = self.size.saturating_sub(self.tail.len() as u64);
        match range {
            Range { start, end } if start > end || end > self.size => Err(nonsense().into()),
            Range { start, end } if start == end => Ok(Bytes::new()),
            Range { start, end } if start >= tail_start => {
                Ok(self.tail.slice((start - tail_start) as usize..(end - tail_start) as usize))
            }
            _ => self.ranges.read(range).await.map_err(FooterError::Unreadable),
        }
    }
}

async fn with_page_indexes(
    footer: ParquetMetaData,
    policy: PageIndexPolicy,
    seal: Option<Seal>,
    source: &Source<'_>,
) -> Result<ParquetMetaData, FooterError> {
    let range = |start: Option<i64>, length: Option<i32>| {
        let start = u64::try_from(start?).ok()?;
        Some(start..start + u64::try_from(length?).ok()?)
    };
    let chunks = || footer.row_groups().iter().flat_map(|group| group.columns());
    let offsets: Vec<_> = chunks()
        .filter_map(|it| range(it.offset_index_offset(), it.offset_index_length()))
        .collect();
    let bounds =
        chunks().filter_map(|it| range(it.column_index_offset(), it.column_index_length()));
    let all = bounds.chain(offsets.clone()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    let Some(all) = all.filter(|all| all.end - all.start <= MOST_INDEX_BYTES) else {
        return Ok(footer);
    };
    let bytes = source.read(all.clone()).await?;
    if seal.is_some_and(|seal| !seal.fits_indexes(&bytes)) {
        return Err(ParquetError::General("its indexes do not match their checksum".into()).into());
    }
    for Range { start, end } in offsets {
        let index = &bytes[(start - all.start) as usize..(end - all.start) as usize];
        let first = thrift::walk(&mut { index }, |_, item| ControlFlow::Break(item));
        if !matches!(first, Ok(Some(Item::List(pages))) if pages <= end - start) {
            return Err(nonsense().into());
        }
    }
    let decoder = ParquetMetaDataPushDecoder::try_new_with_metadata(source.size, footer)?;
    let mut decoder = decoder.with_page_index_policy(policy);
    decoder.push_range(all, bytes)?;
    match guarded(|| decoder.try_decode())? {
        DecodeResult::Data(footer) => Ok(footer),
        _ => Err(nonsense().into()),
    }
}

/// Walks a footer up to its row groups. The field ids are those of parquet.thrift.
fn check_counts(footer: &[u8]) -> Option<()> {
    // The children that are yet to come, of each group that has begun.
    let (mut open, mut elements) = (Vec::<u64>::new(), None);
    let is_sound = thrift::walk(&mut { footer }, |path, item| {
        match (path, item) {
            ([2], Item::List(count)) => elements = Some(count),
            ([2], Item::Struct) if elements.is_some() => {
                while open.pop_if(|left| *left == 0).is_some() {}
                open.last_mut().into_iter().for_each(|left| *left -= 1);
            }
            ([2, 5], Item::Number(children))
                if Some(children as u64) < elements && open.len() < DEEPEST_SCHEMA =>
            {
                open.push(children as u64)
            }
            ([4], Item::List(groups)) => {
                return ControlFlow::Break(elements.is_some() && groups <= footer.len() as u64);
            }
            ([2] | [2, 5] | [4], _) => return ControlFlow::Break(false),
            _ => {}
        }
        ControlFlow::Continue(())
    });
    is_sound.ok()??.then_some(())
}

/// Mends the fields that the library would fail on.
///
/// - Dremio had a list of its own as field 15 of a column's metadata, before the format gave that id
///   to a number. The library does not look at a field's type, so it gets an id that is passed over.
/// - So does a count of -1 NULLs, which other readers take for none known. The bounds go with it.
/// - fastparquet, with `has_nulls='infer'`, says with a boolean whether a column is optional.
fn without_foreign_fields(footer: &[u8]) -> Option<Vec<u8>> {
    struct Shared<'a>(&'a Cell<&'a [u8]>);
    impl Read for Shared<'_> {
        fn read(&mut self, into: &mut [u8]) -> std::io::Result<usize> {
            let mut rest = self.0.get();
            rest.read(into).inspect(|_| self.0.set(rest))
        }
    }
    let (rest, mut mended, mut copied) = (Cell::new(footer), Vec::new(), 0);
    let walked = thrift::walk(&mut Shared(&rest), |path, item| {
        // A field's tag has the step from the last id in its high bits, and its type in the low ones.
        let end = footer.len() - rest.get().len();
        let unknown = |length: usize| (end - length - 1, vec![footer[end - length - 1] | 0xf0]);
        let (tag, new) = match (path, item) {
            ([4, 1, 3, 15], Item::List(..15)) | ([4, 1, 3, 12, 3], Item::Number(-1)) => unknown(1),
            ([4, 1, 3, 15], Item::List(count)) => unknown(2 + count.ilog2() as usize / 7),
            // A boolean is all in its tag, and a number this small has no high bits.
            ([2, 3], Item::Number(truth @ 0..=1)) if footer[end - 1] > 0x0f => {
                (end - 1, vec![footer[end - 1] & 0xf0 | THRIFT_I32, 2 * truth as u8])
            }
            _ => return ControlFlow::Continue(()),
        };
        let Some(between) = footer.get(copied..tag) else { return ControlFlow::Break(()) };
        mended.extend(between.iter().chain(&new));
        copied = tag + 1;
        ControlFlow::Continue(())
    });
    (matches!(walked, Ok(None)) && copied > 0).then(|| [&mended, &footer[copied..]].concat())
}

/// Before version 1.2.9, parquet-mr left the header of a dictionary out of its chunk's size
/// (PARQUET-816). Such a chunk ends where the next begins, and the last where the footer does.
fn with_whole_chunks(
    footer: ParquetMetaData,
    data_end: u64,
) -> Result<ParquetMetaData, ParquetError> {
    let version = footer.file_metadata().created_by().and_then(|it| it.strip_prefix("parquet-mr"));
    let is_early = |version: &str| {
        version.is_empty()
            || ["1.0.", "1.1.", "1.2."]
                .iter()
                .any(|it| version.starts_with(&format!(" version {it}")))
    };
    if !version.is_some_and(is_early) {
        return Ok(footer);
    }
    let mut builder = footer.into_builder();
    let (mut groups, mut end) = (builder.take_row_groups(), data_end as i64);
    for chunk in groups.iter_mut().flat_map(|group| group.columns_mut()).rev() {
        let start =
            chunk.dictionary_page_offset().filter(|at| *at > 0).unwrap_or(chunk.data_page_offset());
        let size = std::mem::replace(&mut end, start).saturating_sub(start);
        if (1..=LONGEST_DICTIONARY_HEADER).contains(&size.saturating_sub(chunk.compressed_size())) {
            *chunk = chunk.clone().into_builder().set_total_compressed_size(size).build()?;
        }
    }
    Ok(builder.set_row_groups(groups).build())
}

/// The decoder panics on some damaged footers.
fn guarded<T>(decode: impl FnOnce() -> Result<T, ParquetError>) -> Result<T, ParquetError> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|_| Err(nonsense()))
}

fn nonsense() -> ParquetError {
    ParquetError::General("its footer makes no sense".into())
}
