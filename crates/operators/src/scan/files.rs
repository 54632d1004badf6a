//! Opens Parquet files on this node's disks, and remembers their footers.
//!
//! Every error from here names its file and fails the query, since each worker sees the same one.

use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{DataType, Schema};
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::cache::lru_queue::LruQueue;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::errors::ParquetError;
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::reader::{ChunkReader, Length};
use pivotwell_protocol::{Error, Failure, File, SqlState};
use rustix::buffer::spare_capacity;
use rustix::io::{Errno, pread};

use crate::failure::{find, raise};

/// Enough for a page header, which is all that is read without knowing its length.
const HEADER_BUFFER_BYTES: usize = 1024;

/// The files that a worker may read.
pub struct Files {
    allowed: Vec<PathBuf>,
    footers: Mutex<Footers>,
}

impl Files {
    pub fn new(allowed: Vec<PathBuf>, footer_cache_bytes: usize) -> Self {
        let footers = Footers { recent: LruQueue::new(), bytes: 0, limit: footer_cache_bytes };
        Self { allowed, footers: Mutex::new(footers) }
    }

    pub fn forget_footers(&self) {
        let mut footers = self.footers.lock();
        footers.recent.clear();
        footers.bytes = 0;
    }

    /// Opens `file` to read the columns with these `names`.
    pub(super) fn open(&self, file: &Arc<File>, names: &[String]) -> Result<OpenFile> {
        // Links are resolved first, so that none leads out of an allowed folder.
        let path = std::fs::canonicalize(&file.location).map_err(|e| unreadable(file, &e))?;
        let allows = |folder: &PathBuf| {
            path.starts_with(folder) || folder.canonicalize().is_ok_and(|f| path.starts_with(f))
        };
        if !self.allowed.iter().any(allows) {
            let message = format!("{} is outside the paths that workers may read", file.location);
            let error = Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message);
            return Err(fail(error.with_hint("Start the workers with --allow-path.")));
        }
        let opened = std::fs::File::open(&path).map_err(|e| unreadable(file, &e))?;
        let handle =
            Handle(Arc::new(Opened { listed: file.clone(), opened, failure: OnceLock::new() }));
        handle.verify_unchanged()?;

        let cached = self.footers.lock().recent.get(file).cloned();
        let footer = match cached {
            Some(footer) => footer,
            None => {
                let footer = handle.decode(|| read_footer(&handle))?;
                self.footers.lock().insert(file.clone(), footer.clone());
                footer
            }
        };
        let roots = names.iter().map(|name| footer.schema().fields().find(name).map(|at| at.0));
        Ok(OpenFile { roots: roots.collect(), handle, footer })
    }
}

/// Footers by the file's place, size and time, so that a rewritten file never meets an old one.
struct Footers {
    recent: LruQueue<Arc<File>, ArrowReaderMetadata>,
    bytes: usize,
    limit: usize,
}

impl Footers {
    fn insert(&mut self, file: Arc<File>, footer: ArrowReaderMetadata) {
        let size = |footer: &ArrowReaderMetadata| {
            footer.metadata().memory_size() + footer.schema().fields().size()
        };
        self.bytes += size(&footer);
        self.bytes -= self.recent.put(file, footer).as_ref().map_or(0, size);
        while self.bytes > self.limit
            && let Some((_, oldest)) = self.recent.pop()
        {
            self.bytes -= size(&oldest);
        }
    }
}

/// The footer, set up to decode strings straight into views.
fn read_footer(handle: &Handle) -> Result<ArrowReaderMetadata, ParquetError> {
    let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Optional);
    let plain = ArrowReaderMetadata::load(handle, options.clone())?;
    let fields = plain.schema().fields().iter().map(|field| {
        let values = match field.data_type() {
            DataType::Dictionary(_, values) => values.as_ref(),
            other => other,
        };
        field.as_ref().clone().with_data_type(match values {
            DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
            DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
            _ => field.data_type().clone(),
        })
    });
    let options = options.with_schema(Arc::new(Schema::new(fields.collect::<Vec<_>>())));
    Ok(ArrowReaderMetadata::try_new(plain.metadata().clone(), options).unwrap_or(plain))
}

pub(super) struct OpenFile {
    pub handle: Handle,
    pub footer: ArrowReaderMetadata,
    /// For each of the scan's fields, its position among the file's top-level columns.
    pub roots: Vec<Option<usize>>,
}

impl OpenFile {
    pub fn verify_unchanged(&self) -> Result<()> {
        self.handle.verify_unchanged()
    }
}

/// Reads by position, so that all columns share one descriptor.
#[derive(Clone)]
pub(super) struct Handle(Arc<Opened>);

struct Opened {
    listed: Arc<File>,
    opened: std::fs::File,
    /// The decoder turns errors into text. This tells a failed read from bad bytes.
    failure: OnceLock<io::Error>,
}

impl Handle {
    pub fn location(&self) -> &str {
        &self.0.listed.location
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
        if let Err(changed) = self.verify_unchanged() {
            return changed;
        }
        if let Some(cause) = self.0.failure.get() {
            return unreadable(&self.0.listed, cause);
        }
        let error = Error::new(SqlState::DATA_CORRUPTED, format!("{} is corrupt", self.location()));
        fail(error.with_detail(detail).with_hint("Restore the file, or remove it from its folder."))
    }

    fn verify_unchanged(&self) -> Result<()> {
        let Opened { listed, opened, .. } = &*self.0;
        let now = opened.metadata().map_err(|e| unreadable(listed, &e))?;
        let modified_ns = now.mtime().wrapping_mul(1_000_000_000).wrapping_add(now.mtime_nsec());
        if now.len() == listed.size.0 && modified_ns == listed.modified_ns {
            return Ok(());
        }
        let message = format!("{} changed while the query ran", listed.location);
        Err(fail(Error::new(SqlState::IO_ERROR, message).with_hint("Run the query again.")))
    }

    pub fn remember(&self, cause: io::Error) -> io::Error {
        let kind = cause.kind();
        if kind != io::ErrorKind::Interrupted {
            let _ = self.0.failure.set(cause);
        }
        kind.into()
    }
}

impl Length for Handle {
    fn len(&self) -> u64 {
        self.0.listed.size.0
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
        // Not zeroed first: the allocator would do that by giving the pages back to the system.
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let position = start + bytes.len() as u64;
            match pread(&self.0.opened, spare_capacity(&mut bytes), position) {
                Ok(0) => return Err(ParquetError::EOF("the file ends inside a page".into())),
                Ok(_) | Err(Errno::INTR) => {}
                Err(cause) => return Err(self.remember(cause.into()).into()),
            }
        }
        bytes.truncate(length);
        Ok(bytes.into())
    }
}

pub(super) struct ReadFrom {
    handle: Handle,
    position: u64,
}

impl Read for ReadFrom {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.handle.0.opened.read_at(buffer, self.position);
        let count = read.map_err(|cause| self.handle.remember(cause))?;
        self.position += count as u64;
        Ok(count)
    }
}

fn unreadable(file: &File, cause: &io::Error) -> DataFusionError {
    // The scan's own spill file may be what failed.
    if let Some(failure) = cause.get_ref().and_then(|inner| find(inner.downcast_ref()?)) {
        return raise(failure);
    }
    fail(match cause.kind() {
        io::ErrorKind::NotFound => {
            Error::new(SqlState::UNDEFINED_FILE, format!("{} does not exist", file.location))
                .with_detail("It was there when the query started.")
                .with_hint("Run the query again, and check that every worker sees this folder.")
        }
        io::ErrorKind::OutOfMemory => {
            Error::new(SqlState::OUT_OF_MEMORY, format!("cannot read {}: {cause}", file.location))
                .with_hint("Leave that column out, or raise --worker-memory.")
        }
        _ => Error::new(SqlState::IO_ERROR, format!("cannot read {}: {cause}", file.location)),
    })
}

pub(super) fn fail(error: Error) -> DataFusionError {
    raise(Failure::Query(error))
}
