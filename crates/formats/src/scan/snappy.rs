//! Decompresses raw Snappy a little at a time, which its libraries cannot.
//!
//! Most compressors work in blocks of 64 KiB, so a short history in memory serves their copies. But
//! the format lets a copy reach back any distance, and Go's compressor does. At the first such copy
//! the page is begun again, and this time the history that leaves memory goes to a spill file.

use std::io::{self, BufRead, Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use datafusion::execution::DiskManager;

use pivotwell_runtime::disk::SeekableSpill;

const HISTORY_BYTES: usize = 256 << 10;
const STEP_BYTES: usize = 1 << 20;

pub(super) struct Snappy<R, Open> {
    open: Open,
    disk: Arc<DiskManager>,
    stream: Stream<R>,
}

impl<R: BufRead, Open: Fn() -> io::Result<R>> Snappy<R, Open> {
    /// `open` gives the compressed bytes from their start.
    pub fn new(open: Open, disk: Arc<DiskManager>) -> io::Result<Self> {
        Ok(Self { stream: Stream::new(open()?, None)?, open, disk })
    }
}

impl<R: BufRead, Open: Fn() -> io::Result<R>> Read for Snappy<R, Open> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let given = (self.stream.dropped + self.stream.read) as u64;
        match self.stream.read(buffer) {
            Err(_) if self.stream.needs_spill => {
                self.stream = Stream::new((self.open)()?, Some(Spill::new(&self.disk)?))?;
                io::copy(&mut self.stream.by_ref().take(given), &mut io::sink())?;
                self.stream.read(buffer)
            }
            outcome => outcome,
        }
    }
}

/// The output that is no longer in memory.
struct Spill {
    file: SeekableSpill,
    /// What was read last, and its position. A long match is written as many copies, each from
    /// where the last one ended.
    block: (usize, Bytes),
}

impl Spill {
    fn new(disk: &Arc<DiskManager>) -> io::Result<Self> {
        Ok(Self { file: SeekableSpill::new(disk, "a large page")?, block: Default::default() })
    }

    /// At least one byte from `position` on.
    fn from(&mut self, position: usize) -> io::Result<&[u8]> {
        let (start, bytes) = &mut self.block;
        if !(*start..*start + bytes.len()).contains(&position) {
            (*start, *bytes) = (position, self.file.read_at(position as u64)?);
        }
        Ok(&bytes[position - *start..])
    }
}

struct Stream<R> {
    input: R,
    /// History, and from `read` on what has yet to be given out.
    output: Vec<u8>,
    read: usize,
    literal_left: usize,
    /// How much came before `output`.
    dropped: usize,
    spill: Option<Spill>,
    needs_spill: bool,
}

impl<R: BufRead> Stream<R> {
    fn new(input: R, spill: Option<Spill>) -> io::Result<Self> {
        let (output, read, literal_left, dropped, needs_spill) = Default::default();
        let mut own = Self { input, output, read, literal_left, dropped, spill, needs_spill };
        // It begins with the length as a varint, which a page's header has too.
        while own.number(1)? >= 0x80 {}
        Ok(own)
    }

    fn number(&mut self, bytes: usize) -> io::Result<usize> {
        let mut number = [0; 4];
        self.input.read_exact(&mut number[..bytes])?;
        Ok(u32::from_le_bytes(number) as usize)
    }

    fn refill(&mut self) -> io::Result<()> {
        let old = self.output.len().saturating_sub(HISTORY_BYTES);
        if let Some(spill) = &mut self.spill {
            spill.file.write_all(&self.output[..old])?;
            spill.file.flush()?;
        }
        self.output.drain(..old);
        self.dropped += old;
        self.read = self.output.len();
        while self.output.len() < self.read + STEP_BYTES {
            let available = self.input.fill_buf()?;
            if available.is_empty() {
                break;
            }
            match self.literal_left.min(available.len()).min(STEP_BYTES) {
                0 => self.element()?,
                count => {
                    self.output.extend_from_slice(&available[..count]);
                    self.input.consume(count);
                    self.literal_left -= count;
                }
            }
        }
        Ok(())
    }

    fn element(&mut self) -> io::Result<()> {
        let tag = self.number(1)?;
        let (mut length, distance) = match (tag & 3, tag >> 2) {
            (0, length) => {
                self.literal_left =
                    1 + if length < 60 { length } else { self.number(length - 59)? };
                return Ok(());
            }
            (1, bits) => (4 + (bits & 7), (bits >> 3) << 8 | self.number(1)?),
            (2, length) => (length + 1, self.number(2)?),
            (_, length) => (length + 1, self.number(4)?),
        };
        let start = (self.dropped + self.output.len()).checked_sub(distance);
        let mut start = start.filter(|_| distance > 0).ok_or(io::ErrorKind::InvalidData)?;
        while length > 0 && start < self.dropped {
            self.needs_spill = self.spill.is_none();
            let spill = self.spill.as_mut().ok_or(io::ErrorKind::InvalidData)?;
            let bytes = spill.from(start)?;
            let count = length.min(bytes.len());
            self.output.extend_from_slice(&bytes[..count]);
            (start, length) = (start + count, length - count);
        }
        let start = start.saturating_sub(self.dropped);
        // A copy that overlaps its own output repeats it.
        while length > 0 {
            let count = length.min(self.output.len() - start);
            self.output.extend_from_within(start..start + count);
            length -= count;
        }
        Ok(())
    }
}

impl<R: BufRead> Read for Stream<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.read == self.output.len() {
            self.refill()?;
        }
        let count = (&self.output[self.read..]).read(buffer)?;
        self.read += count;
        Ok(count)
    }
}
