//! Reads blocks of sealed exchanges, wherever they are held.
//!
//! ```text
//!   this worker's store --------------+
//!   holder 7: one request for all --+ |
//!   holder 8: one request for all --+-+-> merge into full batches
//!   holder 9: waits for its turn
//! ```
//!
//! Local rows fill the time in which no remote ones have arrived. Each output's rows keep their
//! order, and outputs have none among them. Nothing is spawned, so dropping the stream stops all.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::stream::{BoxStream, SelectAll};
use futures::{Stream, StreamExt, ready};
use pivotwell_protocol::{Blocks, ExchangeId, Failure, Manifest, QueryId, Rows};

use super::cursor::{Cursor, conform};
use super::flat;
use super::frame::Frame;
use super::merge::{BATCH, Merger, PAGE};
use super::size::compact_bytes;
use super::slow_sources::SlowSources;
use super::store::OutputStore;
use super::wire::{Part, Receiver, Request, broken};
use pivotwell_runtime::exec::{Batches, Exec};
use pivotwell_runtime::failure::raise;

/// How far a transport may let a holder send ahead of its reader.
pub const STREAM_WINDOW_BYTES: usize = 1 << 20;

/// Holders are asked at once for as long as what they could send ahead stays within these.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
const MAX_HOLDERS_AT_ONCE: usize = 32;
/// So many are always asked at once.
const FEW_HOLDERS: usize = 6;
/// With more holders than can be asked at once, replies are short and round trips count for more.
const MAX_BUFFERED_BYTES_OF_MANY: usize = 32 << 20;

/// A generous guess at a value of no fixed width.
const VARIABLE_WIDTH_BYTES: usize = 256;

/// How a reader reaches other workers.
pub trait Remote: Send + Sync {
    /// The frames of the holder's [`Reply`](super::Reply). The stream must fail rather than
    /// wait for a holder that is silent.
    fn fetch(&self, request: &Request) -> BoxStream<'static, Result<Frame, Failure>>;

    /// These holders are about to be asked, in this order. A transport may connect ahead.
    fn expect(&self, _holders: Vec<String>) {}

    /// This holder is taking far longer than the others. It is said again for as long as it is so.
    fn lags(&self, _query: QueryId, _holder: &str) {}
}

/// One worker's way to all outputs. Cheap to clone.
#[derive(Clone)]
pub struct ExchangeReader {
    store: OutputStore,
    address: Arc<str>,
    remote: Arc<dyn Remote>,
    /// Where the next read begins among its holders, so that tasks do not all queue at one.
    turn: Arc<AtomicUsize>,
}

impl ExchangeReader {
    /// `address` is how manifests name this worker.
    pub fn new(store: OutputStore, address: &str, remote: Arc<dyn Remote>) -> Self {
        let turn = xxhash_rust::xxh3::xxh3_64(address.as_bytes()) as usize;
        Self { store, address: address.into(), remote, turn: Arc::new(turn.into()) }
    }

    /// The columns of `schema`, found by name, of the rows of `blocks`. Adds the compact size of
    /// each batch to `bytes_read`. Each run reads all the rows again.
    pub fn read(
        &self,
        query: QueryId,
        blocks: &[Blocks],
        schema: SchemaRef,
        manifests: impl Fn(ExchangeId) -> Option<Arc<Manifest>>,
        bytes_read: Arc<AtomicU64>,
    ) -> Result<ExchangeReadExec> {
        let columns: Vec<_> = schema.fields().iter().map(|field| field.name().clone()).collect();
        let requests = parts_by_holder(blocks, manifests)?
            .into_iter()
            .map(|(holder, parts)| Request { holder, query, columns: Some(columns.clone()), parts })
            .collect();
        Ok(ExchangeReadExec { reader: self.clone(), requests, bytes_read, schema })
    }
}

fn parts_by_holder(
    blocks: &[Blocks],
    manifests: impl Fn(ExchangeId) -> Option<Arc<Manifest>>,
) -> Result<BTreeMap<String, Vec<Part>>> {
    let mut parts: BTreeMap<String, Vec<Part>> = BTreeMap::new();
    for Blocks { exchange, outputs, selection } in blocks {
        let unknown = || internal_datafusion_err!("no manifest lists {outputs:?} of {exchange}");
        let manifest = manifests(*exchange).ok_or_else(unknown)?;
        let listed = manifest.locate(outputs);
        let mut by_holder: BTreeMap<u32, Vec<_>> = BTreeMap::new();
        for output in listed.ok_or_else(unknown)?.iter().filter(|output| output.rows > Rows(0)) {
            by_holder.entry(output.holder).or_default().push((output.attempt, output.rows));
        }
        for (holder, outputs) in by_holder {
            let holder = manifest.holders.get(holder as usize).ok_or_else(unknown)?;
            let part = Part { exchange: *exchange, selection: selection.clone(), outputs };
            parts.entry(holder.clone()).or_default().push(part);
        }
    }
    Ok(parts)
}

/// A leaf with one partition. Made by [`ExchangeReader::read`].
pub struct ExchangeReadExec {
    reader: ExchangeReader,
    requests: Vec<Request>,
    bytes_read: Arc<AtomicU64>,
    schema: SchemaRef,
}

impl ExchangeReadExec {
    /// Does nothing until it is polled.
    pub fn stream(&self) -> SendableRecordBatchStream {
        let ExchangeReader { store, address, remote, turn } = &self.reader;
        let (local, mut waiting): (VecDeque<_>, _) =
            self.requests.iter().cloned().partition(|request| *request.holder == **address);
        waiting.rotate_left(turn.fetch_add(1, Ordering::Relaxed) % waiting.len().max(1));
        let many = waiting.len() > MAX_HOLDERS_AT_ONCE;
        if waiting.len() > FEW_HOLDERS {
            remote.expect(waiting.iter().map(|request| request.holder.clone()).collect());
        }

        let own = store.clone();
        let local = local.into_iter().flat_map(move |request| {
            let (cursor, failure) = match Cursor::open(&own, &request) {
                Ok(cursor) => (Some(cursor), None),
                Err(failure) => (None, Some(Err(failure))),
            };
            cursor.into_iter().flatten().chain(failure)
        });
        let schema = self.schema();
        let reading = Reading {
            flat: flat::schema(&schema),
            schema: Arc::clone(&schema),
            remote: Arc::clone(remote),
            local: Box::new(local),
            waiting,
            fetching: SelectAll::new(),
            slow_sources: SlowSources::default(),
            buffers: MemoryConsumer::new("exchange reader").register(store.pool()),
            buffered_bytes: 0,
            max_buffered_bytes: if many { MAX_BUFFERED_BYTES_OF_MANY } else { MAX_BUFFERED_BYTES },
            merger: Merger::new(BATCH),
            bytes_read: Arc::clone(&self.bytes_read),
            failure: None,
        };
        make_cooperative(Box::pin(RecordBatchStreamAdapter::new(schema, reading)))
    }
}

struct Reading {
    schema: SchemaRef,
    flat: SchemaRef,
    remote: Arc<dyn Remote>,
    local: Box<dyn Iterator<Item = Result<RecordBatch, Failure>> + Send>,
    waiting: VecDeque<Request>,
    fetching: SelectAll<BoxStream<'static, Result<Arrival, Failure>>>,
    slow_sources: SlowSources,
    /// What the holders in `fetching` could send ahead, and as much of it as the pool granted.
    buffered_bytes: usize,
    max_buffered_bytes: usize,
    buffers: MemoryReservation,
    merger: Merger,
    bytes_read: Arc<AtomicU64>,
    /// Repeated at every later poll, so that a failed read can never be taken for a finished one.
    failure: Option<Failure>,
}

enum Arrival {
    Rows(RecordBatch),
    Ended { holder: String, buffer_bytes: usize },
}

impl Reading {
    /// One holder is always asked. More are only if there is memory for what they may send.
    fn ask_more_holders(&mut self) {
        let widths = self.flat.fields().iter().map(|field| field.data_type().primitive_width());
        let row_bytes: usize = widths.map(|width| width.unwrap_or(VARIABLE_WIDTH_BYTES)).sum();
        while self.fetching.len() < MAX_HOLDERS_AT_ONCE
            && let Some(request) = self.waiting.front()
        {
            let buffer_bytes = (request.most_rows().0 as usize)
                .saturating_mul(row_bytes)
                .min(STREAM_WINDOW_BYTES + 2 * PAGE.bytes);
            let total = self.buffered_bytes + buffer_bytes;
            let granted =
                total <= self.max_buffered_bytes && self.buffers.try_resize(total).is_ok();
            if !granted && self.buffered_bytes > 0 {
                return;
            }
            self.buffered_bytes = total;
            self.slow_sources.asked(request);
            let frames = self.remote.fetch(request);
            let receiver = self.waiting.pop_front().map(Receiver::new);
            self.fetching.extend(receiver.map(|receiver| arrivals(receiver, frames, buffer_bytes)));
        }
    }

    fn poll_group(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Option<Vec<RecordBatch>>, Failure>> {
        loop {
            if let Some(group) = self.merger.pop().map_err(broken)? {
                return Poll::Ready(Ok(Some(group)));
            }
            if self.fetching.is_empty() {
                self.ask_more_holders();
            }
            let rows = match self.fetching.poll_next_unpin(cx)? {
                Poll::Ready(Some(Arrival::Rows(rows))) => rows,
                Poll::Ready(Some(Arrival::Ended { holder, buffer_bytes })) => {
                    self.slow_sources.ended(&holder);
                    self.buffered_bytes -= buffer_bytes;
                    self.buffers.resize(self.buffered_bytes.min(self.buffers.size()));
                    self.ask_more_holders();
                    continue;
                }
                Poll::Ready(None) if !self.waiting.is_empty() => continue,
                idle => match self.local.next() {
                    Some(rows) => rows?,
                    None => return idle.map(|_| Ok(self.merger.rest())),
                },
            };
            self.merger.push(conform(rows, &self.flat)?);
        }
    }
}

impl Stream for Reading {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(failure) = &self.failure {
            return Poll::Ready(Some(Err(raise(failure.clone()))));
        }
        self.slow_sources.advance(Instant::now());
        let group = self.poll_group(cx);
        self.slow_sources.iter().for_each(|(query, holder)| self.remote.lags(query, holder));
        let batch = ready!(group).and_then(|group| {
            group.map(|group| flat::restore(&group, &self.schema)).transpose().map_err(broken)
        });
        match &batch {
            Ok(Some(batch)) => {
                self.bytes_read.fetch_add(compact_bytes(batch) as u64, Ordering::Relaxed);
            }
            Ok(None) => {}
            Err(failure) => self.failure = Some(failure.clone()),
        }
        Poll::Ready(batch.map_err(raise).transpose())
    }
}

/// The verified pages of one holder, and then word that there are no more.
fn arrivals(
    receiver: Receiver,
    frames: BoxStream<'static, Result<Frame, Failure>>,
    buffer_bytes: usize,
) -> BoxStream<'static, Result<Arrival, Failure>> {
    futures::stream::try_unfold(Some((receiver, frames)), move |state| async move {
        let Some((mut receiver, mut frames)) = state else { return Ok(None) };
        while !receiver.has_ended() {
            let frame = frames.next().await.ok_or_else(|| receiver.cut_short())??;
            if let Some(rows) = receiver.decode(&frame)? {
                return Ok(Some((Arrival::Rows(rows), Some((receiver, frames)))));
            }
        }
        let holder = receiver.request().holder.clone();
        Ok(Some((Arrival::Ended { holder, buffer_bytes }, None)))
    })
    .boxed()
}

impl fmt::Display for ExchangeReadExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ExchangeReadExec: holders={}", self.requests.len())
    }
}

impl Exec for ExchangeReadExec {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn run(&self, _: Arc<TaskContext>) -> Result<Batches> {
        Ok(self.stream().boxed())
    }
}
