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
//! those keys are heading, and batches stream through the join, in the cache, until one has a key beyond.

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

use super::batches::{batch_memory, compact};
use super::key_spans::KeySpans;
use super::{BuildSide, JoinExec};
use crate::handover::feed;
use crate::narrow_form::widen_some;
use crate::runtime_filter::KeyFilter;

/// A chunk takes at most so many bytes, and at most one such share of the memory pool.
const CHUNK_BYTES: usize = 32 << 20;
const CHUNKS_IN_POOL: usize = 32;
/// A chunk with at least so many keys for each value in their spans would let most build rows pass,
/// so they are not tested one by one.
const DENSE: f64 = 0.75;
/// Holding a chunk and testing its keys costs about as much as reading so many columns of all build rows.
const FILTER_IN_COLUMNS: f64 = 2.0;
const LEAST_STREAMED_DENSITY: f64 = 1.0 / 3.0;
/// A forecast is made from such a share of a chunk.
const TRIALS_IN_CHUNK: usize = 32;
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
    put_back: Option<RecordBatch>,
    /// Since the last forecast.
    streamed_rows: usize,
}

/// The next batch, in which the `key` is wide.
async fn next_batch(probe: &Mutex<Unread>, key: usize) -> Result<Option<RecordBatch>> {
    poll_fn(|cx| {
        let mut own = probe.lock();
        if let Some(batch) = own.put_back.take() {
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

/// The rows that are held for a chunk.
#[derive(Default)]
struct Held {
    batches: Vec<RecordBatch>,
    spans: KeySpans,
    rows: usize,
    /// Those that are not NULL.
    keys: usize,
}

impl Chunks {
    /// The rows that the next chunk yields. Those of the one before must have been read.
    async fn join_next(&mut self) -> Result<Option<Batches>> {
        self.reservation.free();
        let streamed_rows = std::mem::take(&mut self.probe.lock().streamed_rows);
        self.forecasts &= streamed_rows >= std::mem::take(&mut self.forecast_rows) / MOST_OVERSHOOT;
        let (Held { batches, spans, .. }, forecast) = self.read_chunk().await?;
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
    async fn read_chunk(&mut self) -> Result<(Held, Option<Vec<Span>>)> {
        let most_bytes = match self.context.memory_pool().memory_limit() {
            MemoryLimit::Finite(pool) => CHUNK_BYTES.min(pool / CHUNKS_IN_POOL),
            _ => CHUNK_BYTES,
        };
        let InPlaceJoinExec { key, chunk_rows, .. } = self.exec;
        let (mut held, mut first, mut may_forecast) = (Held::default(), None, self.forecasts);
        while let Some(batch) = next_batch(&self.probe, key).await? {
            self.pace.tick().await;
            if !held.spans.add(batch.column(key), &self.exec.allowed_keys) {
                let join = self.exec.join.counters.counts().join;
                return Err(raise(Failure::Scattered { join }));
            }
            let batch = compact(&batch)?;
            let bytes = batch_memory(&batch);
            held.rows += batch.num_rows();
            held.keys += batch.num_rows() - batch.column(key).null_count();
            held.batches.push(batch);
            if self.reservation.try_grow(bytes).is_err()
                || self.reservation.size() >= most_bytes
                || held.rows >= chunk_rows
            {
                break;
            }
            if let Some(first) =
                first.filter(|_| may_forecast && held.rows >= chunk_rows / TRIALS_IN_CHUNK)
            {
                // The build side is as large as if all of the chunk were held.
                let fitting = most_bytes.saturating_mul(held.rows) / self.reservation.size().max(1);
                let rows = chunk_rows.min(fitting).saturating_sub(held.rows);
                if let Some(spans) = self.forecast(&held, first, rows) {
                    self.forecast_rows = rows;
                    return Ok((held, Some(spans)));
                }
                may_forecast = false;
            }
            first = first.or(held.spans.greatest().map(|greatest| (greatest, held.rows)));
        }
        Ok((held, None))
    }

    /// Spans for the `held` keys and for those of so many more `rows`, if the keys are dense and ascend.
    /// `first` has the greatest key and the count of rows as they were after the first batch.
    fn forecast(&self, held: &Held, first: (u128, usize), rows: usize) -> Option<Vec<Span>> {
        let mut spans = held.spans.clone().finish();
        let columns = self.exec.join.build.schema().fields().len() as f64;
        let least_density =
            (1.0 - FILTER_IN_COLUMNS / columns).clamp(LEAST_STREAMED_DENSITY, DENSE);
        let is_dense = held.keys as f64 >= least_density * room_with_narrow_gaps(&spans);
        let last = spans.last_mut()?;
        let growth = Span { least: first.0.max(last.least), most: last.most }.room();
        if !is_dense || last.most == first.0 || growth < last.room() / 4.0 {
            return None;
        }
        let ahead = growth * rows as f64 / (held.rows - first.1).max(1) as f64;
        let end = Span { least: last.most, most: last.most };
        let allowed = self.exec.allowed_keys.iter().find(|allowed| allowed.meets(end))?;
        last.most = last.most.saturating_add(ahead as u128).min(allowed.most);
        // Keys that stream are held only against these spans.
        spans.iter().all(|span| span.is_within_one(&self.exec.allowed_keys)).then_some(spans)
    }

    /// The next batches, for as long as all their keys lie within `spans`.
    fn stream_within(&self, spans: Vec<Span>) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        let key = self.exec.key;
        stream::try_unfold((self.probe.clone(), spans), move |(probe, spans)| async move {
            let Some(batch) = next_batch(&probe, key).await? else { return Ok(None) };
            if !KeySpans::default().add(batch.column(key), &spans) {
                probe.lock().put_back = Some(batch);
                return Ok(None);
            }
            probe.lock().streamed_rows += batch.num_rows();
            Ok(Some((batch, (probe, spans))))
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

/// How many values lie in `spans`, or in gaps between them too narrow for a scan to skip.
fn room_with_narrow_gaps(spans: &[Span]) -> f64 {
    const VALUES_OF_A_PAGE: f64 = 20_000.0;
    let gaps = spans.windows(2).map(|pair| (pair[1].least - pair[0].most) as f64);
    spans.iter().map(|span| span.room()).chain(gaps.map(|gap| gap.min(VALUES_OF_A_PAGE))).sum()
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
            probe: Arc::new(Mutex::new(Unread { stream, put_back: None, streamed_rows: 0 })),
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
