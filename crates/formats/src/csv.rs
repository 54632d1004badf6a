//! CSV, as PostgreSQL's `COPY` reads and writes it.
//!
//! Arrow's reader and writer are not used, since they cannot tell NULL from the empty string, drop
//! empty lines, and count records where a person needs the number of the line.
//!
//! - A quote begins or ends quoting wherever it stands. Quoted text may span lines.
//! - A field is NULL if it is the NULL text, and no part of it is quoted. `FORCE_NULL` lifts the
//!   second condition, and so does an external table for its columns that are not text.
//! - Lines end in `\n` or `\r\n`, or all of them in `\r`.

mod bad_rows;
mod decode;
mod delimiters;
mod encode;
mod folders;
mod infer;
mod json;
mod lookalikes;
#[cfg(test)]
mod tests;
mod text_format;
mod unpack;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use memchr::{memchr, memchr_iter, memchr2, memrchr};
use pivotwell_protocol::{Csv, Error, Failure, File, SqlState};

pub use self::bad_rows::{RowDecoder, report_columns};
pub use self::decode::{Decoder, for_each_field, is_blank, names_in, places_in};
pub use self::delimiters::OtherDelimiters;
pub use self::encode::{Print, encode_header, encode_rows};
pub use self::infer::Candidates;
pub use self::json::{members_of, string_in};
use self::unpack::Unpacker;
pub use self::unpack::{encoding_named, has_single_bytes, is_plain};
use crate::storage::Ranges;

const BLOCK_BYTES: u64 = 1 << 20;
const FAR_BLOCKS_AHEAD: usize = 4;
/// A quote that is never closed must not draw the rest of its file into memory.
pub const LONGEST_RECORD_BYTES: usize = 16 << 20;
pub const TOO_LONG: &str = "the record is longer than 16 MiB, or a quote is not closed";
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// The records of a file, or of its [`part`](File::part), in order.
pub struct Records {
    csv: Csv,
    file: Arc<File>,
    ranges: Arc<dyn Ranges>,
    unasked: Range<u64>,
    blocks_ahead: usize,
    asked: FuturesOrdered<BoxFuture<'static, Result<Bytes, Failure>>>,
    unpacker: Unpacker,
    buffer: Vec<u8>,
    /// The byte that ends each line, once the first has ended.
    line_end: Option<u8>,
    /// Where the next record begins: in `buffer`, in the file, and among the file's lines.
    taken: usize,
    position: u64,
    line: u64,
}

pub struct Record<'a> {
    /// Without the end of its last line.
    pub text: &'a [u8],
    pub position: u64,
    /// Counted from 1.
    pub line: u64,
}

impl Records {
    pub fn new(csv: &Csv, file: Arc<File>, ranges: Arc<dyn Ranges>) -> Self {
        let (unasked, line) = match &file.part {
            Some(part) => (part.bytes.clone(), part.first_line),
            None => (0..file.size.0, 1),
        };
        let (csv, position, (asked, buffer, taken)) =
            (csv.clone(), unasked.start, Default::default());
        let blocks_ahead = if ranges.is_near() { 1 } else { FAR_BLOCKS_AHEAD };
        let (unpacker, line_end) = (Unpacker::new(&csv, &file), None);
        Self {
            csv,
            file,
            ranges,
            unasked,
            blocks_ahead,
            asked,
            unpacker,
            buffer,
            line_end,
            taken,
            position,
            line,
        }
    }

    /// The next record, if all of it has been read. If not, [`Self::fill`] reads on.
    pub fn take(&mut self) -> Option<Record<'_>> {
        let rest = &self.buffer[self.taken..];
        self.line_end = self.line_end.or_else(|| line_end_in(rest, &self.csv));
        let (length, lines) = first_record(rest, self.line_end?, &self.csv)?;
        let (position, line) = (self.position, self.line);
        self.taken += length + 1;
        self.position += length as u64 + 1;
        self.line += lines;
        let text = rest[..length].strip_suffix(b"\r").unwrap_or(&rest[..length]);
        let text = text.strip_prefix(BYTE_ORDER_MARK).filter(|_| line == 1).unwrap_or(text);
        Some(Record { text, position, line })
    }

    /// Reads more, once [`Self::take`] has found no record. Says whether there was any more.
    pub async fn fill(&mut self) -> Result<bool, Failure> {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        if self.buffer.len() > LONGEST_RECORD_BYTES {
            return Err(self.malformed(TOO_LONG));
        }
        while self.asked.len() < self.blocks_ahead && !self.unasked.is_empty() {
            let end = self.unasked.end.min(self.unasked.start + BLOCK_BYTES);
            self.asked.push_back(self.ranges.read(self.unasked.start..end));
            self.unasked.start = end;
        }
        if self.unpacker.unread.is_empty()
            && let Some(block) = self.asked.next().await
        {
            self.unpacker.unread = block?;
            pivotwell_runtime::meter::note_scanned(self.unpacker.unread.len() as u64);
        }
        let (has_more, before) = (!self.unpacker.unread.is_empty(), self.buffer.len());
        if self.unpacker.unpack(&mut self.buffer).is_err() {
            return Err(self.malformed("the file is not gzip, or is damaged or cut off"));
        }
        if has_more || self.buffer.len() > before {
            return Ok(true);
        }
        if self.buffer.is_empty() {
            return self.ranges.verify_unchanged().map(|()| false);
        }
        let end = *self.line_end.get_or_insert(b'\n');
        self.buffer.push(end);
        if first_record(&self.buffer, end, &self.csv).is_none() {
            let is_text = self.csv.is_text_format;
            return Err(self.malformed(if is_text {
                "it ends in a backslash"
            } else {
                "a quote is not closed"
            }));
        }
        Ok(true)
    }

    /// The names in the first line of a file, unless it is empty.
    pub async fn header(
        csv: &Csv,
        file: &File,
        ranges: Arc<dyn Ranges>,
    ) -> Result<Option<Vec<String>>, Failure> {
        let file = Arc::new(File { part: None, ..file.clone() });
        let mut records = Self { blocks_ahead: 1, ..Self::new(csv, file.clone(), ranges) };
        while records.fill().await? {
            if let Some(record) = records.take() {
                return names_in(&record, csv, &file).map(Some).map_err(Failure::Query);
            }
        }
        Ok(None)
    }

    /// What it may hold before it is next filled.
    pub fn memory_bytes(&self) -> usize {
        // A block may be held in its packed form, inflated, and in UTF-8 of three times its size.
        let unpacked = if is_plain(&self.csv, &self.file) { 1 } else { 5 };
        self.buffer.capacity() + (self.asked.len() + unpacked) * BLOCK_BYTES as usize
    }

    /// The error that a record led to, unless the file has changed under the reader.
    pub fn explain(&self, error: Error) -> Failure {
        self.verify_unchanged().err().unwrap_or(Failure::Query(error))
    }

    pub fn verify_unchanged(&self) -> Result<(), Failure> {
        self.ranges.verify_unchanged()
    }

    fn malformed(&self, what: &str) -> Failure {
        self.explain(bad_line(SqlState::BAD_COPY_FILE_FORMAT, &self.file, self.line, what))
    }
}

/// The length of the records that have ended in `text`, and the number of their lines.
pub fn whole_records(text: &[u8], csv: &Csv) -> (usize, u64) {
    let Some(end) = line_end_in(text, csv) else { return (0, 0) };
    let mut length = 0;
    loop {
        // Up to the next quote or escape, every line is a record.
        let rest = &text[length..];
        let special = memchr(if csv.is_text_format { b'\\' } else { csv.quote }, rest);
        length += memrchr(end, &rest[..special.unwrap_or(rest.len())]).map_or(0, |at| at + 1);
        match first_record(&text[length..], end, csv) {
            Some((record, _)) => length += record + 1,
            None => return (length, memchr_iter(end, &text[..length]).count() as u64),
        }
    }
}

/// The byte that ends the first line, if that can be told yet. Of `\r\n` it is the second.
fn line_end_in(text: &[u8], csv: &Csv) -> Option<u8> {
    if csv.json.is_some() {
        return Some(b'\n');
    }
    let feed = first_record(text, b'\n', csv).map(|it| it.0);
    let before = &text[..feed.unwrap_or(text.len())];
    match first_record(before, b'\r', csv) {
        Some((at, _)) if before.get(at + 1).is_some_and(|next| *next != 0) => Some(b'\r'),
        _ => feed.map(|_| b'\n'),
    }
}

/// The length of the first record without the `end` of its last line, and the number of its lines.
fn first_record(text: &[u8], end: u8, csv: &Csv) -> Option<(usize, u64)> {
    if csv.json.is_some() {
        return Some((memchr(end, text)?, 1));
    } else if csv.is_text_format {
        let (length, has_escapes) = text_format::find_unescaped(end, text);
        let escaped = if has_escapes { memchr_iter(end, &text[..length?]).count() } else { 0 };
        return Some((length?, 1 + escaped as u64));
    }
    let (mut at, mut lines) = (0, 1);
    loop {
        at += memchr2(end, csv.quote, &text[at..])?;
        if text[at] == end {
            return Some((at, lines));
        }
        let quoted = &text[at + 1..];
        let length = closing_quote(quoted, csv)?;
        lines += memchr_iter(end, &quoted[..length]).count() as u64;
        at += length + 2;
    }
}

/// Where the quoting ends that has begun just before `text`.
fn closing_quote(text: &[u8], csv: &Csv) -> Option<usize> {
    let mut at = 0;
    loop {
        at += memchr2(csv.quote, csv.escape, text.get(at..)?)?;
        match is_escape(&text[at..], csv) {
            true => at += 2,
            false if text[at] == csv.quote => return Some(at),
            false => at += 1,
        }
    }
}

fn is_escape(text: &[u8], csv: &Csv) -> bool {
    matches!(text, [first, next, ..] if *first == csv.escape && [csv.quote, csv.escape].contains(next))
}

fn bad_line(state: SqlState, file: &File, line: u64, what: &str) -> Error {
    Error::new(state, format!("line {line} of {}: {what}", file.location))
}
