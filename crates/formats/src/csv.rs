//! CSV, as PostgreSQL's `COPY` reads and writes it.
//!
//! Arrow's reader and writer are not used, since they cannot tell NULL from the empty string, drop
//! empty lines, and count records where a person needs the number of the line.
//!
//! - A quote begins or ends quoting wherever it stands. Quoted text may span lines.
//! - A field is NULL if it is the NULL text, and no part of it is quoted. `FORCE_NULL` lifts the
//!   second condition, and so does an external table for its columns that are not text.
//! - Lines end in `\n` or `\r\n`, and the text is UTF-8.

mod decode;
mod delimiters;
mod encode;
mod folders;
mod infer;
mod lookalikes;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use memchr::{memchr_iter, memchr2};
use pivotwell_protocol::{Csv, Error, Failure, File, SqlState};

pub use self::decode::{Decoder, for_each_field, is_blank, names_in, places_in};
pub use self::delimiters::OtherDelimiters;
pub use self::encode::{Print, encode_header, encode_rows};
pub use self::infer::Candidates;
use crate::storage::Ranges;

const BLOCK_BYTES: u64 = 1 << 20;
const FAR_BLOCKS_AHEAD: usize = 4;
/// A quote that is never closed must not draw the rest of its file into memory.
const LONGEST_RECORD_BYTES: usize = 16 << 20;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// The records of a file, or of its [`part`](File::part), in order.
pub struct Records {
    csv: Csv,
    file: Arc<File>,
    ranges: Arc<dyn Ranges>,
    unasked: Range<u64>,
    blocks_ahead: usize,
    asked: FuturesOrdered<BoxFuture<'static, Result<Bytes, Failure>>>,
    buffer: Vec<u8>,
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
        Self { csv, file, ranges, unasked, blocks_ahead, asked, buffer, taken, position, line }
    }

    /// The next record, if all of it has been read. If not, [`Self::fill`] reads on.
    pub fn take(&mut self) -> Option<Record<'_>> {
        let rest = &self.buffer[self.taken..];
        let (length, lines) = first_record(rest, &self.csv)?;
        let (position, line) = (self.position, self.line);
        self.taken += length + 1;
        self.position += length as u64 + 1;
        self.line += lines;
        let text = rest[..length].strip_suffix(b"\r").unwrap_or(&rest[..length]);
        let text = text.strip_prefix(BYTE_ORDER_MARK).filter(|_| position == 0).unwrap_or(text);
        Some(Record { text, position, line })
    }

    /// Reads more, once [`Self::take`] has found no record. Says whether there was any more.
    pub async fn fill(&mut self) -> Result<bool, Failure> {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        if self.buffer.len() > LONGEST_RECORD_BYTES {
            return Err(
                self.malformed("the record is longer than 16 MiB, or a quote is not closed")
            );
        }
        while self.asked.len() < self.blocks_ahead && !self.unasked.is_empty() {
            let end = self.unasked.end.min(self.unasked.start + BLOCK_BYTES);
            self.asked.push_back(self.ranges.read(self.unasked.start..end));
            self.unasked.start = end;
        }
        match (self.asked.next().await, self.buffer.last()) {
            (Some(block), _) => {
                let block = block?;
                pivotwell_runtime::meter::note_scanned(block.len() as u64);
                self.buffer.extend_from_slice(&block);
            }
            (None, None) => return self.ranges.verify_unchanged().map(|()| false),
            (None, Some(b'\n')) => return Err(self.malformed("a quote is not closed")),
            (None, Some(_)) => self.buffer.push(b'\n'),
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
        self.buffer.capacity() + (self.asked.len() + 1) * BLOCK_BYTES as usize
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

/// The length of the first record without its newline, and the number of its lines.
fn first_record(text: &[u8], csv: &Csv) -> Option<(usize, u64)> {
    let (mut at, mut lines) = (0, 1);
    loop {
        at += memchr2(b'\n', csv.quote, &text[at..])?;
        if text[at] == b'\n' {
            return Some((at, lines));
        }
        let quoted = &text[at + 1..];
        let length = closing_quote(quoted, csv)?;
        lines += memchr_iter(b'\n', &quoted[..length]).count() as u64;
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
