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
//!
//! When outputs move, a reader keeps those that it has whole and asks the new holders for the rest.
//! It never takes one output from two attempts. In the middle of one it reads on, and if that holder
//! stalls it fails, so that its attempt is made again. An output that is lost comes last, once it has been
//! made again.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::stream::{BoxStream, SelectAll};
use futures::{Stream, StreamExt, ready};
use parking_lot::Mutex;
use pivotwell_protocol::{
    AttemptId, Blocks, ExchangeId, Failure, LEAST_WAIT_FOR_A_LOST_OUTPUT, Manifest, NOWHERE,
    OpenReply, QueryId, ReadPace, Route, Rows, Sink, Stall, StalledReader,
};

use super::cursor::Cursor;
use super::flat;
use super::frame::Frame;
use super::merge::{Merger, PAGE};
use super::pack::Members;
use super::packed::Stretch;
use super::size::compact_bytes;
use super::sources::{Sources, Waiter};
use super::store::OutputStore;
use super::unpack::unpack;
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

/// A reader's clock counts no more than this of a gap between two polls. So neither a busy consumer
/// nor a pause of this worker is held against a holder.
const LONGEST_GAP: Duration = Duration::from_millis(100);

/// How a reader reaches other workers.
pub trait Remote: Send + Sync {
    /// The frames of the holder's [`Reply`](super::Reply). The stream must fail rather than
    /// wait for a holder that is silent. Unless the `route` is empty, other workers make the same request.
    fn fetch(&self, request: &Request, route: Route) -> BoxStream<'static, Result<Frame, Failure>>;

    /// These holders are about to be asked, in this order. A transport may connect ahead.
    fn expect(&self, _holders: Vec<String>) {}
}

/// One worker's way to all outputs. Cheap to clone.
#[derive(Clone)]
pub struct ExchangeReader {
    store: OutputStore,
    address: Arc<str>,
    remote: Arc<dyn Remote>,
    /// Where the next read begins among its holders, so that tasks do not all queue at one.
    turn: Arc<AtomicUsize>,
    sources: Arc<Sources>,
    /// The attempt that it reads for, and when that began.
    attempt: Option<AttemptId>,
    began: Instant,
}

impl ExchangeReader {
    /// `address` is how manifests name this worker.
    pub fn new(store: OutputStore, address: &str, remote: Arc<dyn Remote>) -> Self {
        let turn = xxhash_rust::xxh3::xxh3_64(address.as_bytes()) as usize;
        let (address, turn, began) = (address.into(), Arc::new(turn.into()), Instant::now());
        Self { store, address, remote, turn, sources: Arc::default(), attempt: None, began }
    }

    /// A reader for an attempt that begins now, or with `None` for the broadcasts that it may build.
    pub fn following(&self, sources: Arc<Sources>, attempt: Option<AttemptId>) -> Self {
        Self { sources, attempt, began: Instant::now(), ..self.clone() }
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
    /// For a relay that only copies to `sink`: leaves out the outputs that it can share instead.
    pub fn take_members(&mut self, sink: &Sink) -> Members {
        let ExchangeReader { store, address, .. } = &self.reader;
        let own = self.requests.iter_mut().find(|request| *request.holder == **address);
        let members = own.map(|request| store.take_members(request, sink)).unwrap_or_default();
        self.requests.retain(|request| !request.parts.is_empty());
        members
    }

    /// Does nothing until it is polled.
    pub fn stream(&self) -> SendableRecordBatchStream {
        let schema = self.schema();
        let mut reading = Reading {
            flat: flat::schema(&schema),
            schema: Arc::clone(&schema),
            reader: self.reader.clone(),
            local: VecDeque::new(),
            cursor: None,
            waiting: VecDeque::new(),
            lost: Vec::new(),
            lacks_lost_since: None,
            fetching: SelectAll::new(),
            sources_version: self.reader.sources.version(),
            pace: ReadPace::default(),
            clock: ReadClock::default(),
            waiter: None,
            buffers: MemoryConsumer::new("exchange reader").register(self.reader.store.pool()),
            buffered_bytes: 0,
            max_buffered_bytes: MAX_BUFFERED_BYTES,
            merger: Merger::for_batches(),
            bytes_read: Arc::clone(&self.bytes_read),
            failure: None,
        };
        reading.enqueue(self.requests.clone());
        let waiting = &reading.waiting;
        if waiting.len() > FEW_HOLDERS {
            self.reader.remote.expect(waiting.iter().map(|it| it.holder.clone()).collect());
        }
        if waiting.len() > MAX_HOLDERS_AT_ONCE {
            reading.max_buffered_bytes = MAX_BUFFERED_BYTES_OF_MANY;
        }
        reading.pace = ReadPace::new(waiting.len());
        make_cooperative(Box::pin(RecordBatchStreamAdapter::new(schema, reading)))
    }
}

#[derive(Default)]
struct ReadClock {
    /// The time spent reading, as of the last poll.
    spent: Duration,
    polled_at: Option<Instant>,
}

impl ReadClock {
    fn note_poll(&mut self, now: Instant) {
        if let Some(last) = self.polled_at.replace(now) {
            self.spent += LONGEST_GAP.min(now - last);
        }
    }
}

struct Reading {
    schema: SchemaRef,
    flat: SchemaRef,
    reader: ExchangeReader,
    /// What is to be read from this worker's own store, and what is being read.
    local: VecDeque<Request>,
    cursor: Option<Cursor>,
    waiting: VecDeque<Request>,
    /// For the outputs that are [`NOWHERE`], and since when it has had nothing else to read.
    lost: Vec<Request>,
    lacks_lost_since: Option<Instant>,
    fetching: SelectAll<Fetch>,
    /// Of the moves that the requests have followed.
    sources_version: usize,
    pace: ReadPace,
    clock: ReadClock,
    waiter: Option<Arc<Waiter>>,
    /// What the holders in `fetching` could send ahead, and as much of it as the pool granted.
    buffered_bytes: usize,
    max_buffered_bytes: usize,
    buffers: MemoryReservation,
    merger: Merger,
    bytes_read: Arc<AtomicU64>,
    /// Repeated at every later poll, so that a failed read can never be taken for a finished one.
    failure: Option<Failure>,
}

impl Reading {
    /// Queues each output of `requests` for the holder that has it now. They are for the same columns.
    fn enqueue(&mut self, mut requests: Vec<Request>) {
        let ExchangeReader { address, turn, sources, .. } = &self.reader;
        if self.sources_version > 0
            && let Some(first) = requests.first()
        {
            let (query, columns, mut parts) = (first.query, first.columns.clone(), BTreeMap::new());
            requests.drain(..).for_each(|it| sources.relocate(&it.holder, it.parts, &mut parts));
            let request =
                |(holder, parts)| Request { holder, query, columns: columns.clone(), parts };
            requests.extend(parts.into_iter().map(request));
        }
        self.local.extend(requests.extract_if(.., |request| *request.holder == **address));
        self.lost.extend(requests.extract_if(.., |request| request.holder == NOWHERE));
        let first = turn.fetch_add(1, Ordering::Relaxed) % requests.len().max(1);
        requests.rotate_left(first);
        self.waiting.extend(requests);
    }

    /// Turns to the new holders of moved outputs, but never in the middle of an output.
    fn follow_moves(&mut self) {
        let (sources, mut again) = (&self.reader.sources, Vec::new());
        let version = sources.version();
        if std::mem::replace(&mut self.sources_version, version) != version {
            again.extend(self.waiting.drain(..).chain(self.lost.drain(..)));
            for fetch in self.fetching.iter_mut() {
                // For fewer it is not worth dropping a reply, with all that its holder has sent ahead.
                fetch.has_moved = sources.share_moved(&fetch.receiver.parts_left()) >= 0.5;
            }
        }
        if version > 0 && self.fetching.iter().any(Fetch::may_be_left) {
            for fetch in std::mem::take(&mut self.fetching) {
                if fetch.may_be_left() {
                    let parts = fetch.receiver.parts_left();
                    again.push(Request { parts, ..fetch.receiver.request().clone() });
                    self.free_buffers(fetch.buffer_bytes);
                } else {
                    self.fetching.push(fetch);
                }
            }
        }
        if !again.is_empty() {
            self.enqueue(again);
            self.ask_more_holders();
        }
    }

    fn free_buffers(&mut self, bytes: usize) {
        self.buffered_bytes -= bytes;
        self.buffers.resize(self.buffered_bytes.min(self.buffers.size()));
    }

    fn next_local(&mut self) -> Result<Option<Stretch>, Failure> {
        loop {
            if let Some(rows) = self.cursor.as_mut().and_then(Iterator::next) {
                return rows.map(Some);
            }
            let Some(request) = self.local.pop_front() else { return Ok(None) };
            self.cursor = Some(Cursor::open(&self.reader.store, &request)?);
        }
    }

    /// No rows are at hand. Reports a stall, and gives up once a holder that has been replaced has
    /// cost as much time as a new attempt would.
    fn wait(&mut self, cx: &Context<'_>) -> Result<(), Failure> {
        let ExchangeReader { ref sources, attempt, began, .. } = self.reader;
        let open = self.fetching.iter().map(|fetch| (fetch, *fetch.reply.lock()));
        let stalled = match self.pace.stall(open, self.clock.spent) {
            Some((fetch, stall)) if fetch.has_moved && 2 * stall.waited >= began.elapsed() => {
                return Err(Failure::InputMoved);
            }
            Some((fetch, stall)) => {
                let Request { query, holder, .. } = fetch.receiver.request();
                Some(StalledReader { query: *query, attempt, holder: holder.clone(), stall })
            }
            None if self.fetching.is_empty() => {
                let since = *self.lacks_lost_since.get_or_insert_with(Instant::now);
                let stall = Stall { waited: since.elapsed(), is_lagging: false };
                if stall.waited > since - began + LEAST_WAIT_FOR_A_LOST_OUTPUT {
                    return Err(Failure::InputMoved);
                }
                let query = self.lost.first().map(|it| it.query);
                query.map(|query| StalledReader { query, attempt, holder: NOWHERE.into(), stall })
            }
            None => None,
        };
        self.waiter.get_or_insert_with(|| sources.new_waiter()).wait(cx.waker(), stalled);
        if sources.version() != self.sources_version {
            cx.waker().wake_by_ref();
        }
        Ok(())
    }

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
            let ExchangeReader { remote, sources, attempt, .. } = &self.reader;
            let route = attempt.map_or_else(|| sources.route_of(&request.parts), |_| Route::new());
            let frames = remote.fetch(request, route);
            let reply = Arc::new(Mutex::new(OpenReply::new(self.clock.spent)));
            let fetch =
                |receiver| Fetch { receiver, frames, buffer_bytes, reply, has_moved: false };
            self.fetching.extend(self.waiting.pop_front().map(Receiver::new).map(fetch));
        }
    }

    fn poll_group(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Vec<Stretch>>, Failure>> {
        loop {
            if let Some(group) = self.merger.pop().map_err(broken)? {
                return Poll::Ready(Ok(Some(group)));
            }
            self.follow_moves();
            if self.fetching.is_empty() {
                self.ask_more_holders();
            }
            let rows = match self.fetching.poll_next_unpin(cx)? {
                Poll::Ready(Some(Arrival::Rows(rows, reply))) => {
                    let count: usize = rows.iter().map(|stretch| stretch.rows.len()).sum();
                    reply.lock().receive(count as f64, self.clock.spent);
                    rows
                }
                Poll::Ready(Some(Arrival::Ended { reply, buffer_bytes })) => {
                    self.pace.end(&reply, self.clock.spent);
                    self.free_buffers(buffer_bytes);
                    self.ask_more_holders();
                    continue;
                }
                Poll::Ready(None) if !self.waiting.is_empty() => continue,
                idle => match self.next_local()? {
                    Some(rows) => vec![rows],
                    None if idle.is_ready() && self.lost.is_empty() => {
                        return Poll::Ready(Ok(self.merger.rest()));
                    }
                    None => {
                        // A slow holder must not keep this worker's runs from being evicted.
                        if self.cursor.take().is_some() {
                            self.merger.let_go().map_err(broken)?;
                        }
                        self.wait(cx)?;
                        return Poll::Pending;
                    }
                },
            };
            self.merger.push(rows);
        }
    }
}

impl Stream for Reading {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(failure) = &self.failure {
            return Poll::Ready(Some(Err(raise(failure.clone()))));
        }
        self.clock.note_poll(Instant::now());
        let batch = ready!(self.poll_group(cx)).and_then(|group| {
            group.map(|group| unpack(&group, &self.schema)).transpose().map_err(broken)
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
struct Fetch {
    receiver: Receiver,
    frames: BoxStream<'static, Result<Frame, Failure>>,
    buffer_bytes: usize,
    reply: Arc<Mutex<OpenReply>>,
    /// Most of the outputs that it has yet to send have moved.
    has_moved: bool,
}

enum Arrival {
    Rows(Vec<Stretch>, Arc<Mutex<OpenReply>>),
    Ended { reply: OpenReply, buffer_bytes: usize },
}

impl Fetch {
    fn may_be_left(&self) -> bool {
        self.has_moved && !self.receiver.is_in_output() && !self.receiver.has_ended()
    }
}

impl Stream for Fetch {
    type Item = Result<Arrival, Failure>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Self { receiver, frames, buffer_bytes, reply, has_moved } = &mut *self;
        if receiver.has_ended() {
            return Poll::Ready(None);
        }
        while !receiver.has_ended() {
            let frame = ready!(frames.poll_next_unpin(cx)).ok_or_else(|| receiver.cut_short());
            let rows = frame.flatten().and_then(|frame| receiver.decode(&frame));
            // The coordinator knows of that holder's trouble already.
            if let Some(rows) =
                rows.map_err(|it| if *has_moved { Failure::InputMoved } else { it })?
            {
                return Poll::Ready(Some(Ok(Arrival::Rows(rows, Arc::clone(reply)))));
            }
        }
        Poll::Ready(Some(Ok(Arrival::Ended { reply: *reply.lock(), buffer_bytes: *buffer_bytes })))
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    const POLL: Duration = Duration::from_millis(50);

    /// Three of four replies end after 150 ms. Returns the time that the reader counts for the `gaps`
    /// between its later polls, and what it then says of the fourth.
    fn after(gaps: [Duration; 20]) -> (Duration, Option<Stall>) {
        let (mut clock, mut now) = (ReadClock::default(), Instant::now());
        let mut pass = |gaps: &[Duration]| {
            for &gap in gaps {
                now += gap;
                clock.note_poll(now);
            }
            clock.spent
        };
        let (mut pace, mut reply) = (ReadPace::new(4), OpenReply::new(pass(&[Duration::ZERO])));
        let ended_at = pass(&[POLL; 3]);
        reply.receive(1000.0, ended_at);
        (0..3).for_each(|_| pace.end(&reply, ended_at));
        let spent = pass(&gaps);
        (spent - ended_at, pace.stall([((), reply)].into_iter(), spent).map(|it| it.1))
    }

    #[test]
    fn a_reader_that_was_descheduled_does_not_blame_its_holder() {
        let waited = Duration::from_secs(1);
        assert_eq!(after([POLL; 20]), (waited, Some(Stall { waited, is_lagging: true })));

        let mut descheduled = [Duration::ZERO; 20];
        descheduled[0] = Duration::from_secs(10);
        assert_eq!(after(descheduled), (Duration::from_millis(100), None));
    }
}
