//! The exchange from end to end, between stores that reach each other without sockets.

mod encodings;
mod faults;
mod layouts;
mod long_runs;
mod memory;
mod moves;
mod packs;
mod widths;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::{Int64Type, SchemaRef};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, Blocks, BucketRange, Bytes, ColumnId, ExchangeId, Failure, Layout,
    Manifest, Output, OutputLocation, PREFIXES, PREFIXES_A_BUCKET, QueryId, Route, Rows, Selection,
    Sink,
};
use tempfile::TempDir;

use super::{ExchangeReader, Frame, OutputStore, Remote, Request};
use pivotwell_runtime::failure::find;

const QUERY: QueryId = QueryId(7);
const EXCHANGE: ExchangeId = ExchangeId(3);
const ALL: Selection = Selection::Buckets(ALL_BUCKETS);

/// Limits on a store's memory.
const IN_MEMORY: Bytes = Bytes::mib(1024);
const PACKED: Bytes = Bytes::mib(24);
const ON_DISK: Bytes = Bytes(0);

type Tamper = Box<dyn Fn(&mut Vec<Frame>) + Send>;

/// Each store's address is its position.
struct Network {
    stores: Vec<OutputStore>,
    requests: Mutex<Vec<Request>>,
    tamper: Mutex<Tamper>,
}

impl Remote for Network {
    fn fetch(&self, request: &Request, _: Route) -> BoxStream<'static, Result<Frame, Failure>> {
        self.requests.lock().push(request.clone());
        let store = &self.stores[request.holder.parse::<usize>().unwrap()];
        let mut frames = store.reply(request.clone()).collect();
        self.tamper.lock()(&mut frames);
        stream::iter(frames).map(Ok).boxed()
    }
}

struct Cluster {
    network: Arc<Network>,
    pool: Arc<dyn MemoryPool>,
    manifest: Manifest,
    bytes_read: Arc<AtomicU64>,
    dir: TempDir,
    /// How many its writers expect.
    readers: u32,
}

impl Cluster {
    fn new(workers: usize, store_limit: Bytes) -> Self {
        Self::with_pool(workers, store_limit, Bytes::mib(2048))
    }

    fn with_pool(workers: usize, store_limit: Bytes, pool: Bytes) -> Self {
        let dir = TempDir::new().unwrap();
        let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(pool.0 as usize));
        let holders: Vec<_> = (0..workers).map(|worker| worker.to_string()).collect();
        let store = |name| OutputStore::new(&dir.path().join(name), pool.clone(), store_limit);
        let stores = holders.iter().map(|name| store(name).unwrap()).collect();
        let tamper = Mutex::new(Box::new(|_: &mut Vec<Frame>| ()) as Tamper);
        let network = Arc::new(Network { stores, requests: Mutex::default(), tamper });
        let manifest = Manifest { exchange: EXCHANGE, holders, outputs: Vec::new(), only: None };
        Self { network, pool, manifest, bytes_read: Arc::default(), dir, readers: 1 }
    }

    fn store(&self, worker: usize) -> &OutputStore {
        &self.network.stores[worker]
    }

    fn files(&self, worker: usize) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.dir.path().join(worker.to_string())).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// Writes and commits one output.
    fn write(&mut self, worker: usize, sink: &Sink, batch: &RecordBatch) -> Output {
        let attempt = AttemptId(self.manifest.outputs.len() as u32);
        let mut writer =
            self.store(worker).writer(QUERY, attempt, sink, &batch.schema(), self.readers).unwrap();
        for start in (0..batch.num_rows()).step_by(5000) {
            writer.push(&batch.slice(start, 5000.min(batch.num_rows() - start))).unwrap();
        }
        let output = writer.finish().unwrap();
        let (holder, rows) = (worker as u32, output.size.rows);
        self.manifest.outputs.push(OutputLocation { attempt, holder, rows });
        output
    }

    fn stream(
        &self,
        on: usize,
        selection: Selection,
        schema: SchemaRef,
    ) -> SendableRecordBatchStream {
        let reader =
            ExchangeReader::new(self.store(on).clone(), &on.to_string(), self.network.clone());
        let outputs = 0..self.manifest.outputs.len() as u32;
        let blocks = [Blocks { exchange: EXCHANGE, outputs, selection }];
        let manifests = |_| Some(Arc::new(self.manifest.clone()));
        reader.read(QUERY, &blocks, schema, manifests, self.bytes_read.clone()).unwrap().stream()
    }

    fn read_as(
        &self,
        on: usize,
        selection: Selection,
        schema: SchemaRef,
    ) -> Result<Vec<RecordBatch>, Failure> {
        futures::executor::block_on(self.stream(on, selection, schema).try_collect())
            .map_err(|error| find(&error).unwrap())
    }

    /// The ids of the selected rows of [`shipments`], whose other columns are checked.
    fn read(&self, on: usize, selection: Selection) -> Result<Vec<i64>, Failure> {
        let batches = self.read_as(on, selection, shipments(0..0).schema())?;
        batches.iter().for_each(|batch| assert!(*batch == shipments(ids(batch))));
        Ok(batches.iter().flat_map(ids).collect())
    }
}

fn sink(columns: Range<u32>, layout: Layout) -> Sink {
    Sink::new(EXCHANGE, columns.map(ColumnId).collect(), layout)
}

fn hashed_by(key: u32) -> Sink {
    sink(0..3, Layout::Hashed(vec![ColumnId(key)]))
}

/// Names the columns c0, c1 and so on.
fn batch_of(columns: Vec<ArrayRef>) -> RecordBatch {
    let columns = (0..).zip(columns).map(|(id, array)| (ColumnId(id).to_string(), array, true));
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

/// An id, a customer of whom number 0 has half the rows, and a note of 0 to 39 bytes or NULL.
fn shipments(ids: impl IntoIterator<Item = i64>) -> RecordBatch {
    let ids = Int64Array::from_iter_values(ids);
    let customers: Int64Array = ids.unary(|id| id % 2 * (id % 10_007));
    let note = |&id: &i64| {
        let text = format!("{:07}-{id:032}", id * 7919 % 1_000_003);
        (id % 11 != 0).then(|| text[..id as usize % 40].to_owned())
    };
    let notes: StringViewArray = ids.values().iter().map(note).collect();
    batch_of(vec![Arc::new(ids), Arc::new(customers), Arc::new(notes)])
}

fn ids(batch: &RecordBatch) -> Vec<i64> {
    batch.column(0).as_primitive::<Int64Type>().values().to_vec()
}

fn sorted(mut ids: Vec<i64>) -> Vec<i64> {
    ids.sort_unstable();
    ids
}

fn all(ids: Range<i64>) -> Vec<i64> {
    ids.collect()
}
