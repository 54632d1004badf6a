//! A dictionary of large strings, kept on disk.

use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use datafusion::execution::DiskManager;
use parquet::errors::Result;

use super::hybrid::Hybrid;
use super::page_reader::read_u32;
use pivotwell_runtime::disk::SeekableSpill;

const WRITE_BYTES: usize = 256 << 10;

pub(super) struct Dictionary {
    /// The values as their page had them, each after its length.
    file: SeekableSpill,
    /// Where each begins, and where the last ends.
    starts: Vec<u64>,
}

impl Dictionary {
    pub fn write(page: &mut impl Read, values: usize, disk: &Arc<DiskManager>) -> io::Result<Self> {
        let mut file = SeekableSpill::new(disk, "a large dictionary")?;
        let (mut out, mut starts) = (BufWriter::with_capacity(WRITE_BYTES, &mut file), vec![0]);
        let mut end = 0;
        for _ in 0..values {
            let length = read_u32(page)?;
            out.write_all(&length.to_le_bytes())?;
            if io::copy(&mut page.take(length.into()), &mut out)? < length.into() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            end += 4 + u64::from(length);
            starts.push(end);
        }
        out.flush()?;
        drop(out);
        Ok(Self { file, starts })
    }

    /// The plain encoding of `count` values, whose numbers are in `page`.
    pub fn look_up(self: &Arc<Self>, mut page: Bytes, count: usize) -> Result<Lookups> {
        let (width, mut numbers) = (page.try_get_u8().unwrap_or(0), vec![0; count]);
        Hybrid::new(page, width)?.read(&mut numbers)?;
        Ok(Lookups { dictionary: self.clone(), numbers: numbers.into_iter(), unread: 0..0 })
    }
}

pub(super) struct Lookups {
    dictionary: Arc<Dictionary>,
    numbers: std::vec::IntoIter<u32>,
    unread: Range<u64>,
}

impl Read for Lookups {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            let Some(number) = self.numbers.next() else { return Ok(0) };
            let bounds = self.dictionary.starts.get(number as usize..number as usize + 2);
            self.unread = bounds.map(|at| at[0]..at[1]).ok_or(io::ErrorKind::InvalidData)?;
        }
        let bytes = self.dictionary.file.read_at(self.unread.start)?;
        let count =
            bytes.len().min(buffer.len()).min((self.unread.end - self.unread.start) as usize);
        buffer[..count].copy_from_slice(&bytes[..count]);
        self.unread.start += count as u64;
        Ok(count)
    }
}
