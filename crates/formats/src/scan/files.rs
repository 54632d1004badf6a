//! Opens Parquet files, wherever they are kept, and remembers their footers.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::cache::lru_queue::LruQueue;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::errors::ParquetError;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData};
use pivotwell_protocol::{Error, Failure, File, Piece, Slice};

use super::binding::{Binding, Stored};
use super::handle::Handle;
use super::kept::Kept;
use crate::storage::{self, FooterError, Storage};
use pivotwell_runtime::failure::raise;

/// The files that a worker may read.
#[derive(Clone)]
pub struct Files {
    storages: Vec<Arc<dyn Storage>>,
    network: tokio::runtime::Handle,
    footers: Arc<Mutex<Footers>>,
    pub(super) kept: Arc<Kept>,
}

impl Files {
    /// A file is read from the first of `storages` that keeps it, and if it is far, on `network`.
    pub fn new(
        storages: Vec<Arc<dyn Storage>>,
        network: tokio::runtime::Handle,
        footer_cache_bytes: usize,
        kept: Kept,
    ) -> Self {
        let footers = Footers { recent: LruQueue::new(), bytes: 0, limit: footer_cache_bytes };
        Self { storages, network, footers: Arc::new(Mutex::new(footers)), kept: Arc::new(kept) }
    }

    /// These files and those of `first`, with the same caches.
    pub fn with(&self, first: Arc<dyn Storage>) -> Self {
        let mut files = self.clone();
        files.storages.insert(0, first);
        files
    }

    /// Drops all that it keeps to save work.
    pub fn forget(&self) {
        self.kept.forget();
        let mut footers = self.footers.lock();
        footers.recent.clear();
        footers.bytes = 0;
    }

    /// Takes the ends of files that came with a slice. Later slices come without them.
    pub fn take_tails(&self, slice: &mut Slice) {
        for piece in &mut slice.pieces {
            if let Piece::Rows(rows) = piece
                && !rows.file.tail.is_empty()
            {
                let tail = std::mem::take(&mut Arc::make_mut(&mut rows.file).tail);
                let (identity, mut footers) = (Arc::new(rows.file.identity()), self.footers.lock());
                if !footers.recent.contains_key(&identity) {
                    footers.insert(identity, Known::Tail(tail));
                }
            }
        }
    }

    pub(super) fn handle(&self, file: &Arc<File>) -> Result<Handle> {
        if !file.uploaded.is_empty() {
            return Ok(Handle::new(file.clone(), Arc::new(file.uploaded.clone()), &self.network));
        }
        let storage = self.storages.iter().find(|storage| storage.keeps(file));
        let unknown = || fail(Error::internal(format!("nothing keeps {}", file.location)));
        let ranges = storage.ok_or_else(unknown)?.open(file).map_err(raise)?;
        Ok(Handle::new(file.clone(), ranges, &self.network))
    }

    /// Reads the footer, and finds the `stored` columns in it. A near file is not waited for.
    pub(super) async fn open(&self, mut handle: Handle, stored: &Arc<Stored>) -> Result<OpenFile> {
        let identity = Arc::new(handle.file().identity());
        let cached = self.footers.lock().recent.get(&identity).cloned();
        let footer = match cached.unwrap_or(Known::Tail(Bytes::new())) {
            Known::Footer(footer) => footer,
            Known::Tail(tail) => {
                // Rows come only from the store, on this worker's own credentials.
                let fetches = tail.is_empty();
                let read = storage::read_footer(
                    handle.ranges(),
                    &identity,
                    PageIndexPolicy::Optional,
                    tail,
                );
                let (metadata, tail) = read.await.map_err(|error| match error {
                    FooterError::Unreadable(failure) => raise(failure),
                    FooterError::Corrupt(cause) => handle.undecodable(cause.to_string()),
                })?;
                if fetches && tail.len() as u64 == identity.size.0 {
                    handle = handle.holding([(0, tail)]);
                }
                let footer = handle.decode(|| with_views(metadata))?;
                self.footers.lock().insert(identity, Known::Footer(footer.clone()));
                footer
            }
        };
        let binding = Arc::new(Binding::new(stored, handle.file(), &footer)?);
        Ok(OpenFile { handle, footer, binding })
    }
}

/// Footers by the file's identity, so that a rewritten file never meets an old one.
struct Footers {
    recent: LruQueue<Arc<File>, Known>,
    bytes: usize,
    limit: usize,
}

#[derive(Clone)]
enum Known {
    /// Not yet decoded.
    Tail(Bytes),
    Footer(ArrowReaderMetadata),
}

impl Footers {
    fn insert(&mut self, file: Arc<File>, footer: Known) {
        let size = |known: &Known| match known {
            Known::Tail(tail) => tail.len(),
            Known::Footer(it) => it.metadata().memory_size() + it.schema().fields().size(),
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
pub(super) fn with_views(metadata: ParquetMetaData) -> Result<ArrowReaderMetadata, ParquetError> {
    let plain = crate::footer::interpret(metadata)?;
    let fields = plain.schema().fields().iter().map(plainly).map(|field| match field.data_type() {
        DataType::Utf8 | DataType::LargeUtf8 => {
            Field::clone(&field).with_data_type(DataType::Utf8View)
        }
        DataType::Binary | DataType::LargeBinary => {
            Field::clone(&field).with_data_type(DataType::BinaryView)
        }
        _ => Field::clone(&field),
    });
    let views = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let options = ArrowReaderOptions::new().with_schema(views);
    Ok(ArrowReaderMetadata::try_new(plain.metadata().clone(), options).unwrap_or(plain))
}

/// Without the forms that a writer may have noted for Arrow. The library cannot make every kind of
/// dictionary, nor one with more values than its keys can count, and it trusts a list's fixed size.
fn plainly(field: &FieldRef) -> FieldRef {
    use DataType::*;
    Arc::new(Field::clone(field).with_data_type(match field.data_type() {
        Dictionary(_, values) => DataType::clone(values),
        Struct(fields) => Struct(fields.iter().map(plainly).collect()),
        Map(entries, is_sorted) => Map(plainly(entries), *is_sorted),
        List(item)
        | LargeList(item)
        | FixedSizeList(item, _)
        | ListView(item)
        | LargeListView(item) => List(plainly(item)),
        other => other.clone(),
    }))
}

#[derive(Clone)]
pub(super) struct OpenFile {
    pub handle: Handle,
    pub footer: ArrowReaderMetadata,
    pub binding: Arc<Binding>,
}

impl OpenFile {
    /// The same file, with these bytes at hand, each after its position.
    pub fn holding(&self, fetched: impl IntoIterator<Item = (u64, Bytes)>) -> Self {
        Self { handle: self.handle.holding(fetched), ..self.clone() }
    }
}

pub(super) fn fail(error: Error) -> DataFusionError {
    raise(Failure::Query(error))
}
