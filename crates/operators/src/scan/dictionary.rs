//! A dictionary of large strings, kept on disk.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use datafusion::execution::DiskManager;
use datafusion::execution::spill_file::SpillFile;
use parquet::errors::Result;

use super::hybrid::Hybrid;
use super::page_reader::read_u32;

const WRITE_BYTES: usize = 256 << 10;

pub(super) struct Dictionary {
    /// The values as their page had them, each after its length.
    file: File,
    /// Where each begins, and where the last ends.
    starts: Vec<u64>,
    _spill: Arc<dyn SpillFile>,
}

impl Dictionary {
    pub fn write(page: &mut impl Read, values: usize, disk: &Arc<DiskManager>) -> io::Result<Self> {
        let spill = disk.create_tmp_file("a large dictionary")?;
        let (mut out, mut starts) =
            (BufWriter::with_capacity(WRITE_BYTES, spill.open_writer()?), vec![0]);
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
        let file = File::open(spill.path().ok_or(io::ErrorKind::Unsupported)?)?;
        Ok(Self { file, starts, _spill: spill })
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
        let count = buffer.len().min((self.unread.end - self.unread.start) as usize);
        self.dictionary.file.read_exact_at(&mut buffer[..count], self.unread.start)?;
        self.unread.start += count as u64;
        Ok(count)
    }
}
