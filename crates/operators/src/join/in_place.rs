//! A join in place, as a task runs it.
//!
//! ```text
//!   probe batches -> a chunk of them -> its keys -> a scan of the build table for those keys
//!                          |                                       |
//!                          +-----------> an ordinary join <--------+
//! ```
//!
//! Each chunk meets every build row that one of its rows can match, so the join is the union of the
//! chunks' joins. The memory that it needs depends on the size of a chunk, and not of the slice.
//!
//! If a chunk's first keys are dense and ascend, the rest of it is not held. The scan reads on to where
//! those keys are heading, and batches stream through the join, in the cache. Rows with other keys are
//! set aside for the next chunk.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::future::poll_fn;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pivotwell_protocol::{Failure, Rows, Span};
use pivotwell_runtime::exec::{Batches, Exec, HeldRows, Plan};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::pace::Pace;

use super::ascent::{Ascent, DENSE, room_with_narrow_gaps};
use super::batches::{batch_memory, compact};
use super::key_spans::{KeySpans, keys_within};
use super::{BuildSide, JoinExec, rows_where};
use crate::handover::feed;
use crate::narrow_form::widen_some;
use crate::runtime_filter::KeyFilter;

/// A chunk takes at most so many bytes, and at most one such share of the memory pool.
const CHUNK_BYTES: usize = 32 << 20;
const CHUNKS_IN_POOL: usize = 32;
/// A forecast is made within such a share of a chunk, or not at all.
const TRIALS_IN_CHUNK: usize = 8;
/// A task makes no more forecasts after one that expected so many times the rows that came.
const MOST_OVERSHOOT: usize = 4;

/// Makes a plan for the build side, which may leave out any row that the filter does not pass.
pub type ReadBuild = Arc<dyn Fn(KeyFilter) -> Result<Plan> + Send + Sync>;

#[derive(Clone)]
pub struct InPlaceJoinExec {
    /// Its build side only stands for the schema of what `read_build` makes. If that side is
    /// preserved, the join must have marks.
    pub join: JoinExec,
    /// The position among the probe side's fields of a key on which NULL matches nothing.
    pub key: usize,
    /// The keys whose matches `read_build` can find. They are disjoint and in ascending order.
    pub allowed_keys: Arc<[Span]>,
    pub chunk_rows: usize,
    pub read_build: ReadBuild,
}

/// The probe side, as it is being cut into chunks.
struct Chunks {
    exec: InPlaceJoinExec,
    context: Arc<TaskContext>,
    /// It is shared with the join of a chunk that streams.
    probe: Arc<Mutex<Unread>>,
    /// For the chunk that is being joined, and its filter.
    reservation: MemoryReservation,
    /// How many rows the last forecast expected to stream.
    forecast_rows: usize,
    forecasts: bool,
    pace: Pace,
}

/// The probe rows that no chunk has taken yet.
struct Unread {
    /// `None` once it has ended.
    stream: Option<SendableRecordBatchStream>,
    /// These come before the stream's.
    put_back: VecDeque<RecordBatch>,
    /// The rows that the streaming chunk has met outside its spans, and how many it has taken.
    set_aside: Vec<RecordBatch>,
    streamed_rows: usize,
}

impl Unread {
    /// Returns how many rows the last chunk has streamed.
    fn begin_chunk(&mut self) -> usize {
        self.set_aside.drain(..).rev().for_each(|batch| self.put_back.push_front(batch));
        std::mem::take(&mut self.streamed_rows)
    }
}

/// The next batch, in which the `key` is wide.
async fn next_batch(probe: &Mutex<Unread>, key: usize) -> Result<Option<RecordBatch>> {
    poll_fn(|cx| {
        let mut own = probe.lock();
        if let Some(batch) = own.put_back.pop_front() {
            return Poll::Ready(Ok(Some(batch)));
        }
        let Some(stream) = &mut own.stream else { return Poll::Ready(Ok(None)) };
        let batch = ready!(stream.poll_next_unpin(cx)).transpose()?;
        let batch = batch.map(|it| widen_some(it, &stream.schema(), |at| at == key)).transpose()?;
        own.stream.take_if(|_| batch.is_none());
        Poll::Ready(Ok(batch))
    })
    .await
}

impl Chunks {
    /// The rows that the next chunk yields. Those of the one before must have been read.
    async fn join_next(&mut self) -> Result<Option<Batches>> {
        self.reservation.free();
        let streamed_rows = self.probe.lock().begin_chunk();
        self.forecasts &= streamed_rows >= std::mem::take(&mut self.forecast_rows) / MOST_OVERSHOOT;
        let (batches, spans, forecast) = self.read_chunk().await?;
        if batches.is_empty() {
            return Ok(None);
        }
        let (schema, key) = (self.exec.join.probe.schema(), self.exec.key);
        let (filter, probe) = match forecast {
            Some(spans) => {
                let rows = stream::iter(batches).map(Ok).chain(self.stream_within(spans.clone()));
                (KeyFilter::of_spans(spans), feed(schema, rows.boxed()))
            }
            None => {
                let filter = filter_of(&batches, key, spans.finish(), &self.reservation).await?;
                (filter, HeldRows { schema, batches }.into_plan())
            }
        };
        let build = BuildSide::Own((self.exec.read_build)(filter)?);
        JoinExec { probe, build, ..self.exec.join.clone() }.run(self.context.clone()).map(Some)
    }

    /// Takes batches until there are enough, memory is refused, or the spans of the whole chunk can be
    /// forecast. The batch that was refused is held already, and so is kept.
    async fn read_chunk(&mut self) -> Result<(Vec<RecordBatch>, KeySpans, Option<Vec<Span>>)> {
        let most_bytes = match self.context.memory_pool().memory_limit() {
            MemoryLimit::Finite(pool) => CHUNK_BYTES.min(pool / CHUNKS_IN_POOL),
            _ => CHUNK_BYTES,
        };
        let InPlaceJoinExec { key, chunk_rows, ref allowed_keys, ref join, .. } = self.exec;
        let mut ascent = self.forecasts.then(|| Ascent::new(join.build.schema().fields().len()));
        let (mut batches, mut spans, mut rows) = (Vec::new(), KeySpans::default(), 0);
        while let Some(batch) = next_batch(&self.probe, key).await? {
            self.pace.tick().await;
            let mut own = KeySpans::default();
            if !own.add(batch.column(key), allowed_keys) {
                return Err(raise(Failure::Scattered { join: join.counters.counts().join }));
            }
            let own = own.finish();
            ascent.iter_mut().for_each(|ascent| ascent.observe(batch.column(key), &own));
            spans.extend(own);
            let batch = compact(&batch)?;
            let bytes = batch_memory(&batch);
            rows += batch.num_rows();
            batches.push(batch);
            if self.reservation.try_grow(bytes).is_err()
                || self.reservation.size() >= most_bytes
                || rows >= chunk_rows
            {
                break;
            }
            // The build side is to be as large as if all of the chunk were held.
            let fitting = most_bytes.saturating_mul(rows) / self.reservation.size().max(1);
            let more_rows = chunk_rows.min(fitting).saturating_sub(rows);
            if let Some(ascent) =
                ascent.take_if(|it| it.is_known() || rows >= chunk_rows / TRIALS_IN_CHUNK)
                && let Some(forecast) = ascent.forecast(&spans, more_rows, allowed_keys)
            {
                self.forecast_rows = more_rows;
                return Ok((batches, spans, Some(forecast)));
            }
        }
        Ok((batches, spans, None))
    }

    /// The next rows whose keys lie within `spans`, until enough others have come to fill two batches.
    fn stream_within(&self, spans: Vec<Span>) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        let (key, most_aside) = (self.exec.key, 2 * self.context.session_config().batch_size());
        stream::try_unfold((self.probe.clone(), spans), move |(probe, spans)| async move {
            loop {
                if probe.lock().set_aside.iter().map(RecordBatch::num_rows).sum::<usize>()
                    >= most_aside
                {
                    return Ok(None);
                }
                let Some(mut batch) = next_batch(&probe, key).await? else { return Ok(None) };
                if let Some(inside) = keys_within(batch.column(key), &spans) {
                    probe.lock().set_aside.push(compact(&rows_where(&batch, &!&inside)?)?);
                    batch = rows_where(&batch, &inside)?;
                }
                if batch.num_rows() > 0 {
                    probe.lock().streamed_rows += batch.num_rows();
                    return Ok(Some((batch, (probe, spans))));
                }
            }
        })
    }
}

/// A filter for the column `key` of `batches`, which are not empty and have their keys in `spans`.
async fn filter_of(
    batches: &[RecordBatch],
    key: usize,
    spans: Vec<Span>,
    reservation: &MemoryReservation,
) -> Result<KeyFilter> {
    let keys = batches.iter().map(|batch| batch.column(key));
    let count = Rows(keys.map(|keys| (keys.len() - keys.null_count()) as u64).sum());
    // The spans of sparse keys are as many as the keys, so only wide gaps count as empty.
    let room = room_with_narrow_gaps(&spans);
    if count.0 as f64 >= DENSE * room
        || reservation.try_grow(KeyFilter::memory_needed(count).0 as usize).is_err()
    {
        return Ok(KeyFilter::of_spans(spans));
    }
    let batches = batches.iter().map(|batch| batch.project(&[key]));
    let batches = batches.collect::<Result<Vec<_>, _>>()?;
    let keys = HeldRows { schema: batches[0].schema(), batches }.into_stream();
    Ok(KeyFilter::build(keys, count).await?.within(spans))
}

impl Exec for InPlaceJoinExec {
    fn schema(&self) -> SchemaRef {
        self.join.schema()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.join.probe]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let consumer = MemoryConsumer::new(self.to_string()).with_can_spill(true);
        let stream = Some(self.join.shape.rows_of(&self.join.probe).execute(0, context.clone())?);
        let chunks = Chunks {
            exec: self.clone(),
            probe: Arc::new(Mutex::new(Unread {
                stream,
                put_back: VecDeque::new(),
                set_aside: Vec::new(),
                streamed_rows: 0,
            })),
            forecast_rows: 0,
            forecasts: true,
            reservation: consumer.register(context.memory_pool()),
            context,
            pace: Pace::new(),
        };
        let joins = stream::try_unfold(chunks, |mut chunks| async move {
            Result::<_>::Ok(chunks.join_next().await?.map(|rows| (rows, chunks)))
        });
        Ok(joins.try_flatten().boxed())
    }
}

impl fmt::Display for InPlaceJoinExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "InPlace{}", self.join)
    }
}
