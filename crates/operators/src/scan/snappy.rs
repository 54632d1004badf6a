//! Decompresses raw Snappy a little at a time, which its libraries cannot.
//!
//! The format lets a copy reach back any distance, but every known compressor works in blocks of
//! 64 KiB. A copy that reaches further than what is kept here is an error, never a wrong byte.

use std::io::{self, BufRead, Read};

const HISTORY_BYTES: usize = 256 << 10;
const STEP_BYTES: usize = 1 << 20;

pub(super) struct Snappy<R> {
    input: R,
    /// History, and from `read` on what has yet to be given out.
    output: Vec<u8>,
    read: usize,
    literal_left: usize,
}

impl<R: BufRead> Snappy<R> {
    pub fn new(input: R) -> io::Result<Self> {
        let mut own = Self { input, output: Vec::new(), read: 0, literal_left: 0 };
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
        self.output.drain(..self.output.len().saturating_sub(HISTORY_BYTES));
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
        let start = self.output.len().checked_sub(distance).filter(|_| distance > 0);
        let start = start.ok_or_else(|| io::Error::other("a Snappy copy reaches too far back"))?;
        // A copy that overlaps its own output repeats it.
        while length > 0 {
            let count = length.min(self.output.len() - start);
            self.output.extend_from_within(start..start + count);
            length -= count;
        }
        Ok(())
    }
}

impl<R: BufRead> Read for Snappy<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.read == self.output.len() {
            self.refill()?;
        }
        let count = (&self.output[self.read..]).read(buffer)?;
        self.read += count;
        Ok(count)
    }
}
