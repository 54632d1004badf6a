//! The checksums inside a stored file. It stays a Parquet file that any tool can read, since
//! nothing looks between the last page and the footer.
//!
//! ```text
//!   | pages and indexes | a sum for each block | body's length | checksum | footer | PAR1 |
//!   |------- body ------|------------------------- tail ----------------------------------|
//! ```
//!
//! The checksum covers the tail and is seeded with the file's id, so a file proves by itself that
//! it is the one it is named after. No byte is handed out before its block has been checked.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use pivotwell_protocol::FileId;
use pivotwell_runtime::disk::read_range;
use rustix::io::Errno;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

const BLOCK_BYTES: u64 = 8 << 10;
/// How much is read at a time, where a whole file is.
pub const PIECE_BYTES: u64 = 32 * BLOCK_BYTES;
/// The footer's length and the magic word.
const END_BYTES: u64 = 8;
/// The body's length and the checksum.
const SEAL_BYTES: u64 = 16;
const SUM_BYTES: u64 = 8;

/// An open file whose tail has been verified.
pub struct Sealed {
    file: File,
    body_bytes: u64,
    tail: Bytes,
    pub checksum: u64,
}

/// Puts the checksums into a complete Parquet file, and returns the one that covers the others.
pub fn seal(file: &File, id: FileId) -> io::Result<u64> {
    let size = file.metadata()?.len();
    let body_bytes = footer_start(file, size)?;
    let mut tail = Vec::new();
    for piece in pieces(0..body_bytes) {
        let first = piece.start / BLOCK_BYTES;
        for (block, number) in read(file, piece)?.chunks(BLOCK_BYTES as usize).zip(first..) {
            tail.write_all(&xxh3_64_with_seed(block, number).to_le_bytes())?;
        }
    }
    tail.write_all(&body_bytes.to_le_bytes())?;
    let footer = read(file, body_bytes..size)?;
    let checksum = checksum(id, &tail, &footer);
    tail.write_all(&checksum.to_le_bytes())?;
    tail.write_all(&footer)?;
    file.write_all_at(&tail, body_bytes)?;
    Ok(checksum)
}

impl Sealed {
    pub fn open(file: File, id: FileId) -> io::Result<Self> {
        let size = file.metadata()?.len();
        let footer = footer_start(&file, size)?;
        let seal = footer.checked_sub(SEAL_BYTES).ok_or_else(|| damaged("it is too short"))?;
        let body_bytes = number(&read(&file, seal..footer)?);
        if body_bytes.checked_add(body_bytes.div_ceil(BLOCK_BYTES) * SUM_BYTES) != Some(seal) {
            return Err(damaged("its checksums are not where they should be"));
        }
        let tail = read(&file, body_bytes..size)?;
        let (before, rest) = tail.split_at((seal + SUM_BYTES - body_bytes) as usize);
        let checksum = checksum(id, before, &rest[SUM_BYTES as usize..]);
        if checksum != number(rest) {
            return Err(damaged("its footer does not match its checksum"));
        }
        Ok(Self { file, body_bytes, tail, checksum })
    }

    pub fn size(&self) -> u64 {
        self.body_bytes + self.tail.len() as u64
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let Range { start, end } = range;
        if start > end || end > self.size() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "a read beyond the end"));
        }
        let in_tail = |at: u64| at.saturating_sub(self.body_bytes) as usize;
        let tail = self.tail.slice(in_tail(start)..in_tail(end));
        if start >= self.body_bytes {
            return Ok(tail);
        }
        let (first, end) = (start / BLOCK_BYTES, end.min(self.body_bytes));
        let covering = first * BLOCK_BYTES..end.next_multiple_of(BLOCK_BYTES).min(self.body_bytes);
        let blocks = read(&self.file, covering.clone())?;
        for (block, at) in blocks.chunks(BLOCK_BYTES as usize).zip(first..) {
            if xxh3_64_with_seed(block, at) != number(&self.tail[(at * SUM_BYTES) as usize..]) {
                let at = at * BLOCK_BYTES;
                return Err(damaged(&format!("the block at byte {at} fails its checksum")));
            }
        }
        let body = blocks.slice((start - covering.start) as usize..(end - covering.start) as usize);
        Ok(if tail.is_empty() { body } else { [body, tail].concat().into() })
    }

    /// Makes it the file with another id, and returns its new checksum.
    pub fn rename(self, id: FileId) -> io::Result<u64> {
        let sums = self.body_bytes.div_ceil(BLOCK_BYTES) * SUM_BYTES;
        let (before, rest) = self.tail.split_at((sums + SUM_BYTES) as usize);
        let checksum = checksum(id, before, &rest[SUM_BYTES as usize..]);
        let at = self.body_bytes + before.len() as u64;
        self.file.write_all_at(&checksum.to_le_bytes(), at).map(|()| checksum)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }
}

pub fn pieces(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = range.clone().step_by(PIECE_BYTES as usize);
    starts.map(move |start| start..range.end.min(start + PIECE_BYTES))
}

pub fn first_block(range: Range<u64>) -> Range<u64> {
    range.start..range.end.min((range.start + 1).next_multiple_of(BLOCK_BYTES))
}

/// Whether the fault lies in the file, and not in the request or the process.
pub fn is_damage(error: &io::Error) -> bool {
    // File systems have many words for it, such as EUCLEAN and EBADMSG, so it is the others that
    // are listed.
    let others =
        [Errno::NOENT, Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::INTR, Errno::AGAIN];
    error.kind() == io::ErrorKind::InvalidData
        || Errno::from_io_error(error).is_some_and(|errno| !others.contains(&errno))
}

pub fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

fn footer_start(file: &File, size: u64) -> io::Result<u64> {
    let end = size.checked_sub(END_BYTES).ok_or_else(|| damaged("it is too short"))?;
    let word = number(&read(file, end..size)?).to_le_bytes();
    let length = u64::from(u32::from_le_bytes([word[0], word[1], word[2], word[3]]));
    let start = end.checked_sub(length).filter(|_| word.ends_with(b"PAR1"));
    start.ok_or_else(|| damaged("it does not end as a Parquet file does"))
}

fn checksum(id: FileId, before: &[u8], footer: &[u8]) -> u64 {
    let mut hasher = Xxh3::with_seed(id.write.epoch.0 ^ id.write.number ^ id.part);
    hasher.update(before);
    hasher.update(footer);
    hasher.digest()
}

fn number(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |word| u64::from_le_bytes(*word))
}

pub fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    read_range(file, range)?.ok_or_else(|| damaged("it has been cut short"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch};
    use parquet::arrow::ArrowWriter;
    use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

    use super::*;

    fn rows() -> RecordBatch {
        let values = Int64Array::from_iter_values((0..3000).map(|it| it * 7919));
        RecordBatch::try_from_iter([("x", Arc::new(values) as ArrayRef)]).unwrap()
    }

    fn sealed_file() -> File {
        let mut file = tempfile::tempfile().unwrap();
        let mut writer = ArrowWriter::try_new(&mut file, rows().schema(), None).unwrap();
        writer.write(&rows()).unwrap();
        writer.close().unwrap();
        seal(&file, FileId::default()).unwrap();
        file
    }

    fn read_all(file: &File, id: FileId) -> io::Result<Bytes> {
        let sealed = Sealed::open(file.try_clone()?, id)?;
        sealed.read(0..sealed.size())
    }

    #[test]
    fn a_sealed_file_is_still_parquet_and_any_range_reads_as_it_lies() {
        let file = sealed_file();
        let mut plain = ParquetRecordBatchReader::try_new(file.try_clone().unwrap(), 9999).unwrap();
        assert_eq!(plain.next().unwrap().unwrap(), rows());
        let raw = read(&file, 0..file.metadata().unwrap().len()).unwrap();
        let sealed = Sealed::open(file, FileId::default()).unwrap();
        let (body, size) = (sealed.body_bytes, sealed.size());
        let cuts = [0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, body - 1, body, body + 1, size];
        for (at, &start) in cuts.iter().enumerate() {
            for &end in &cuts[at..] {
                assert_eq!(sealed.read(start..end).unwrap(), raw[start as usize..end as usize]);
            }
        }
    }

    #[test]
    fn a_copy_that_the_file_system_will_not_read_is_damaged() {
        let errors = [Errno::IO, Errno::BADMSG, Errno::ACCESS, Errno::MFILE, Errno::NOENT];
        assert_eq!(errors.map(|it| is_damage(&it.into())), [true, true, true, false, false]);
    }

    #[test]
    fn any_changed_byte_and_any_other_name_is_noticed() {
        let file = sealed_file();
        let raw = read_all(&file, FileId::default()).unwrap();
        let tail = raw.len() - 700;
        for at in (0..tail).step_by(97).chain(tail..raw.len()) {
            file.write_all_at(&[raw[at] ^ 1], at as u64).unwrap();
            assert!(is_damage(&read_all(&file, FileId::default()).unwrap_err()), "byte {at}");
            file.write_all_at(&[raw[at]], at as u64).unwrap();
        }
        assert!(read_all(&file, FileId { part: 1, ..FileId::default() }).is_err());
    }
}
