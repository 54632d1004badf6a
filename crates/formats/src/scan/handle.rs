//! An open file as the Parquet decoder reads it: by position, and without waiting if it can be helped.
//!
//! Bytes of a far file are normally at hand, since they were read [`ahead`](super::ahead). Any that
//! are not are fetched on the spot while the thread waits, so reading ahead changes only speed.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use datafusion::common::{DataFusionError, Result};
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use pivotwell_protocol::{Error, Failure, File, SqlState};

use super::files::fail;
use crate::storage::Ranges;
use pivotwell_runtime::failure::{find, raise};

/// Enough for a page header, which is all that is read without knowing its length.
const HEADER_BUFFER_BYTES: usize = 1024;

/// The least that is fetched on the spot, and how many such blocks are kept.
const BLOCK_BYTES: usize = 512 << 10;
const BLOCKS_KEPT: usize = 8;
pub(super) const BLOCKS_BYTES: usize = BLOCK_BYTES * BLOCKS_KEPT;

#[derive(Clone)]
pub(super) struct Handle {
    opened: Arc<Opened>,
    held: Arc<Held>,
}

struct Opened {
    listed: Arc<File>,
    ranges: Arc<dyn Ranges>,
    /// The decoder turns errors into text. This tells a failed read from bad bytes.
    failure: OnceLock<Failure>,
}

/// Bytes of a far file, each after its position.
#[derive(Default)]
struct Held {
    fetched: BTreeMap<u64, Bytes>,
    blocks: Mutex<VecDeque<(u64, Bytes)>>,
}

/// Starts each read at once, and lets it go on while its reader computes. Dropping it ends it.
struct InBackground {
    ranges: Arc<dyn Ranges>,
    network: tokio::runtime::Handle,
}

impl Ranges for InBackground {
    fn is_near(&self) -> bool {
        false
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, Failure>> {
        let (reading, outcome) = self.ranges.read(range).remote_handle();
        self.network.spawn(reading);
        Box::pin(outcome)
    }

    fn verify_unchanged(&self) -> Result<(), Failure> {
        self.ranges.verify_unchanged()
    }
}

impl Handle {
    pub fn new(
        listed: Arc<File>,
        ranges: Arc<dyn Ranges>,
        network: &tokio::runtime::Handle,
    ) -> Self {
        let ranges = match ranges.is_near() {
            true => ranges,
            false => Arc::new(InBackground { ranges, network: network.clone() }),
        };
        let opened = Arc::new(Opened { listed, ranges, failure: OnceLock::new() });
        Self { opened, held: Arc::default() }
    }

    pub fn file(&self) -> &File {
        &self.opened.listed
    }

    pub fn ranges(&self) -> &dyn Ranges {
        self.opened.ranges.as_ref()
    }

    pub fn shared_ranges(&self) -> Arc<dyn Ranges> {
        self.opened.ranges.clone()
    }

    /// The same file with these bytes at hand too, for as long as the new handle lives.
    pub fn holding(&self, more: impl IntoIterator<Item = (u64, Bytes)>) -> Self {
        let fetched = self.held.fetched.clone().into_iter().chain(more).collect();
        Self { opened: self.opened.clone(), held: Arc::new(Held { fetched, ..Held::default() }) }
    }

    /// Whether all of `range` can be read without a request.
    pub fn has(&self, mut range: Range<u64>) -> bool {
        while let Some(bytes) = self.fetched_from(range.start).filter(|_| !range.is_empty()) {
            range.start += bytes.len() as u64;
        }
        range.is_empty() || self.ranges().is_near()
    }

    /// Whether anything was read ahead.
    pub fn has_any(&self) -> bool {
        !self.held.fetched.is_empty()
    }

    /// Runs the Parquet decoder, which may fail or panic on bytes that make no sense.
    pub fn decode<T, E: ToString>(&self, decode: impl FnOnce() -> Result<T, E>) -> Result<T> {
        match catch_unwind(AssertUnwindSafe(decode)) {
            Ok(Ok(decoded)) => Ok(decoded),
            Ok(Err(cause)) => Err(self.undecodable(cause.to_string())),
            Err(_) => Err(self.undecodable("Its pages contradict themselves.")),
        }
    }

    /// The error for bytes that make no sense, unless there is a simpler explanation.
    pub fn undecodable(&self, detail: impl Into<String>) -> DataFusionError {
        if let Some(failure) = self.ranges().verify_unchanged().err() {
            return raise(failure);
        }
        if let Some(failure) = self.opened.failure.get() {
            return raise(failure.clone());
        }
        let message = format!("{} is corrupt", self.file().location);
        let error = Error::new(SqlState::DATA_CORRUPTED, message).with_detail(detail);
        fail(error.with_hint("Restore the file, or remove it from its folder."))
    }

    /// Notes why decoding is about to fail.
    pub fn remember(&self, cause: io::Error) -> io::Error {
        let message = format!("cannot read {}: {cause}", self.file().location);
        // The scan's own spill file may be what failed.
        let own = cause.get_ref().and_then(|inner| find(inner.downcast_ref()?));
        let _ = self.opened.failure.set(own.unwrap_or_else(|| {
            Failure::Query(match cause.kind() {
                io::ErrorKind::OutOfMemory => Error::new(SqlState::OUT_OF_MEMORY, message)
                    .with_hint("Leave that column out, or raise --worker-memory."),
                _ => Error::new(SqlState::IO_ERROR, message),
            })
        }));
        cause.kind().into()
    }

    fn fetched_from(&self, position: u64) -> Option<Bytes> {
        let (start, bytes) = self.held.fetched.range(..=position).next_back()?;
        rest_of(*start, bytes, position)
    }

    /// From one to `length` bytes at `position`, which is inside the file.
    fn read_some(&self, position: u64, length: usize) -> io::Result<Bytes> {
        let read = |length: usize| {
            let range = position..self.len().min(position + length as u64);
            let bytes = block_on(self.ranges().read(range));
            bytes.map_err(|failure| self.remember(io::Error::other(raise(failure))))
        };
        if self.ranges().is_near() {
            return read(length);
        }
        let mut blocks = self.held.blocks.lock();
        let in_blocks = || blocks.iter().find_map(|(start, it)| rest_of(*start, it, position));
        let mut bytes = match self.fetched_from(position).or_else(in_blocks) {
            Some(bytes) => bytes,
            None if length > BLOCK_BYTES => read(length)?,
            None => {
                let block = read(BLOCK_BYTES)?;
                blocks.truncate(BLOCKS_KEPT - 1);
                blocks.push_front((position, block.clone()));
                block
            }
        };
        bytes.truncate(length);
        Ok(bytes)
    }
}

/// What `bytes`, which are at `start`, have from `position` on.
fn rest_of(start: u64, bytes: &Bytes, position: u64) -> Option<Bytes> {
    let offset = position.checked_sub(start)? as usize;
    (offset < bytes.len()).then(|| bytes.slice(offset..))
}

impl Length for Handle {
    fn len(&self) -> u64 {
        self.file().size.0
    }
}

impl ChunkReader for Handle {
    type T = BufReader<ReadFrom>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        let reader = ReadFrom { handle: self.clone(), position: start };
        Ok(BufReader::with_capacity(HEADER_BUFFER_BYTES, reader))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if start.saturating_add(length as u64) > self.len() {
            return Err(ParquetError::EOF("a page lies beyond the end of the file".into()));
        }
        let mut joined = Vec::new();
        while joined.len() < length {
            let bytes = self.read_some(start + joined.len() as u64, length - joined.len())?;
            if bytes.len() == length {
                return Ok(bytes);
            }
            joined.reserve_exact(length - joined.len());
            joined.extend_from_slice(&bytes);
        }
        Ok(joined.into())
    }
}

pub(super) struct ReadFrom {
    handle: Handle,
    position: u64,
}

impl Read for ReadFrom {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if buffer.is_empty() || self.position >= self.handle.len() {
            return Ok(0);
        }
        let bytes = self.handle.read_some(self.position, buffer.len())?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.position += bytes.len() as u64;
        Ok(bytes.len())
    }
}
