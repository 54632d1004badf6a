//! A dictionary of large strings, kept on disk, and the encoding of the numbers that point into it.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use datafusion::execution::DiskManager;
use datafusion::execution::spill_file::SpillFile;

use super::pages::varint;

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
    pub fn look_up(self: &Arc<Self>, mut page: &[u8], count: usize) -> io::Result<Lookups> {
        let width = page.split_off_first().copied().unwrap_or(0);
        let numbers = read_hybrid(&mut page, width.into(), count)?.into_iter();
        Ok(Lookups { dictionary: self.clone(), numbers, unread: 0..0 })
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

pub(super) fn read_u32(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
}

/// Numbers of `width` bits, in Parquet's hybrid of runs and packed groups of eight.
pub(super) fn read_hybrid(
    input: &mut impl Read,
    width: usize,
    count: usize,
) -> io::Result<Vec<u32>> {
    if width > 32 {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut numbers = Vec::new();
    while numbers.len() < count {
        let (head, left) = (varint(input)? as usize, count - numbers.len());
        if head & 1 == 0 {
            let mut value = [0; 4];
            input.read_exact(&mut value[..width.div_ceil(8)])?;
            numbers.extend(std::iter::repeat_n(u32::from_le_bytes(value), left.min(head >> 1)));
            continue;
        }
        let packed = (head >> 1).saturating_mul(8).min(left);
        let mut bytes = vec![0; (packed * width).div_ceil(8)];
        input.read_exact(&mut bytes)?;
        let bit = |at: usize| u32::from(bytes[at / 8] >> (at % 8) & 1);
        let number = |index: usize| (0..width).map(|at| bit(index * width + at) << at).sum::<u32>();
        numbers.extend((0..packed).map(number));
    }
    Ok(numbers)
}
