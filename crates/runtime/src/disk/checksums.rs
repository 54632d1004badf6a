//! The length and the checksums of a spill file. They stay in memory, so a file that is changed,
//! cut or exchanged for another cannot agree with them.

use std::fs::File;
use std::io;

use bytes::Bytes;
use crc32fast::Hasher;
use datafusion::error::{DataFusionError, Result};
use pivotwell_protocol::{Error, Failure, SqlState};

use super::read_range;
use crate::failure::raise;

pub(super) struct Checksums {
    block_bytes: usize,
    full_blocks: Vec<u32>,
    last_block: Hasher,
    last_block_bytes: usize,
}

impl Checksums {
    pub fn new(block_bytes: usize) -> Self {
        Self { block_bytes, full_blocks: vec![], last_block: Hasher::new(), last_block_bytes: 0 }
    }

    /// Takes note of bytes that were appended to the file.
    pub fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = self.block_bytes - self.last_block_bytes;
            let (head, rest) = bytes.split_at(bytes.len().min(room));
            self.last_block.update(head);
            self.last_block_bytes += head.len();
            if head.len() == room {
                self.full_blocks.push(std::mem::take(&mut self.last_block).finalize());
                self.last_block_bytes = 0;
            }
            bytes = rest;
        }
    }

    /// What was written from `position` to the end of its block. Empty at the end of the file.
    pub fn read(&self, file: &File, position: u64) -> Result<Bytes> {
        let block = position as usize / self.block_bytes;
        let skipped = position as usize % self.block_bytes;
        let (length, checksum) = match self.full_blocks.get(block) {
            Some(&checksum) => (self.block_bytes, checksum),
            None if block == self.full_blocks.len() && skipped < self.last_block_bytes => {
                (self.last_block_bytes, self.last_block.clone().finalize())
            }
            None => return Ok(Bytes::new()),
        };
        let start = position - skipped as u64;
        match read_range(file, start..start + length as u64).map_err(|cause| unreadable(&cause))? {
            Some(bytes) if crc32fast::hash(&bytes) == checksum => Ok(bytes.slice(skipped..)),
            _ => Err(lost(SqlState::DATA_CORRUPTED, "a worker's spill file is damaged".into())),
        }
    }
}

pub(super) fn unreadable(cause: &io::Error) -> DataFusionError {
    lost(SqlState::IO_ERROR, format!("a worker cannot read its spill file: {cause}"))
}

/// The query is not to blame, so the task is run again.
fn lost(state: SqlState, message: String) -> DataFusionError {
    let hint = "Check the disk that holds the worker's --dir.";
    raise(Failure::Worker(Error::new(state, message).with_hint(hint)))
}
