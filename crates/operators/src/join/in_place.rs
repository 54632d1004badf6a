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

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_protocol::{Failure, Rows, Span};
use pivotwell_runtime::exec::{Batches, Exec, HeldRows, Plan};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::pace::Pace;

use super::batches::{batch_memory, compact};
use super::key_spans::KeySpans;
use super::{BuildSide, JoinExec};
use crate::narrow_form::widen_some;
use crate::runtime_filter::KeyFilter;

/// A chunk takes at most so many bytes, and at most one such share of the memory pool.
const CHUNK_BYTES: usize = 32 << 20;
const CHUNKS_IN_POOL: usize = 32;
/// A chunk with at least so many keys for each value in their spans would let most build rows pass,
/// so they are not tested one by one.
const DENSE: f64 = 0.75;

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
    /// `None` once it has ended.
    probe: Option<SendableRecordBatchStream>,
    /// For the chunk that is being joined, and its filter.
    reservation: MemoryReservation,
    pace: Pace,
}

impl Chunks {
    /// The rows that the next chunk yields. Those of the one before must have been read.
    async fn join_next(&mut self) -> Result<Option<Batches>> {
        self.reservation.free();
        let (batches, spans) = self.read_chunk().await?;
        if batches.is_empty() {
            return Ok(None);
        }
        let filter = filter_of(&batches, self.exec.key, spans, &self.reservation).await?;
        let build = BuildSide::Own((self.exec.read_build)(filter)?);
        let probe = HeldRows { schema: self.exec.join.probe.schema(), batches }.into_plan();
        JoinExec { probe, build, ..self.exec.join.clone() }.run(self.context.clone()).map(Some)
    }

    /// Takes batches until there are enough, or memory is refused. The batch that was refused is
    /// held already, and so is kept.
    async fn read_chunk(&mut self) -> Result<(Vec<RecordBatch>, Vec<Span>)> {
        let most_bytes = match self.context.memory_pool().memory_limit() {
            MemoryLimit::Finite(pool) => CHUNK_BYTES.min(pool / CHUNKS_IN_POOL),
            _ => CHUNK_BYTES,
        };
        let (mut batches, mut spans, mut rows) = (Vec::new(), KeySpans::default(), 0);
        while let Some(probe) = &mut self.probe {
            self.pace.tick().await;
            let Some(batch) = probe.try_next().await? else {
                self.probe = None;
                break;
            };
            let batch = widen_some(batch, &probe.schema(), |at| at == self.exec.key)?;
            if !spans.add(batch.column(self.exec.key), &self.exec.allowed_keys) {
                let join = self.exec.join.counters.counts().join;
                return Err(raise(Failure::Scattered { join }));
            }
            let batch = compact(&batch)?;
            let bytes = batch_memory(&batch);
            rows += batch.num_rows();
            batches.push(batch);
            if self.reservation.try_grow(bytes).is_err()
                || self.reservation.size() >= most_bytes
                || rows >= self.exec.chunk_rows
            {
                break;
            }
        }
        Ok((batches, spans.finish()))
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
        let chunks = Chunks {
            exec: self.clone(),
            probe: Some(self.join.shape.rows_of(&self.join.probe).execute(0, context.clone())?),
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
