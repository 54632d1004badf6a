//! A spill file that is read at any position, also while it grows.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use datafusion::execution::DiskManager;
use datafusion::execution::spill_file::{SpillFile, SpillWriter};
use parking_lot::Mutex;

use super::checksums::{Checksums, unreadable};

/// Each read verifies a whole block, so blocks are small.
const BLOCK_BYTES: usize = 4 << 10;

pub struct SeekableSpill {
    /// Never locked: the lock only lets readers on several threads share the file.
    writer: Mutex<Box<dyn SpillWriter>>,
    reader: File,
    checksums: Checksums,
    _file: Arc<dyn SpillFile>,
}

impl SeekableSpill {
    pub fn new(disk: &Arc<DiskManager>, purpose: &str) -> io::Result<Self> {
        let file = disk.create_tmp_file(purpose)?;
        let writer = Mutex::new(file.open_writer()?);
        let reader = File::open(file.path().ok_or(io::ErrorKind::Unsupported)?);
        let reader = reader.map_err(|cause| io::Error::other(unreadable(&cause)))?;
        Ok(Self { writer, reader, checksums: Checksums::new(BLOCK_BYTES), _file: file })
    }

    /// At least one byte from `position` on, of those that have been flushed.
    pub fn read_at(&self, position: u64) -> io::Result<Bytes> {
        let bytes = self.checksums.read(&self.reader, position).map_err(io::Error::other)?;
        if bytes.is_empty() { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(bytes) }
    }
}

impl Write for SeekableSpill {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.get_mut().write_all(bytes)?;
        self.checksums.append(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.get_mut().flush()
    }
}
