//! Finds each row's frame, and computes a call over it, without holding the frame's rows.
//!
//! Both edges of a frame only move forwards, so each has a reader of the partition to itself, and
//! so has whatever needs the values at an edge. The edges count only rows that matter to the call:
//! those that pass its `FILTER`, or that have a value under `IGNORE NULLS`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, is_not_null, take};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::{Accumulator, WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_dialect::size;
use pivotwell_operators::join::compact;
use pivotwell_runtime::exec::Batches;

use super::Call;
use super::places::{Place, Places};

/// A call's results in the order of the rows, in pieces of any length.
pub(super) type Column = BoxStream<'static, Result<ArrayRef>>;

/// The rows of one partition, in batches that are not empty.
pub(in crate::compile) trait Partition {
    fn rows(&self) -> usize;
    fn read(&self) -> Batches;
}

impl Partition for RecordBatch {
    fn rows(&self) -> usize {
        self.num_rows()
    }

    fn read(&self) -> Batches {
        stream::iter([Ok(self.clone())]).boxed()
    }
}

/// An aggregate's state is reserved in `memory` once it covers more than one batch.
pub(super) fn evaluate(
    call: &Call,
    partition: &dyn Partition,
    memory: MemoryReservation,
) -> Result<Column> {
    let (function, frame) = Function::of(call, partition, memory)?;
    let edge = |bound: &WindowFrameBound, is_end| Edge {
        call: call.clone(),
        bounds: Places::new(&frame, call.expr.order_by(), bound.clone()),
        places: Places::new(&frame, call.expr.order_by(), WindowFrameBound::CurrentRow),
        unread: partition.read().fuse(),
        ahead: Vec::new().into_iter(),
        passed: 0,
        is_end,
    };
    let (start, end) = (edge(&frame.start_bound, false), edge(&frame.end_bound, true));
    let (ahead, last) = Default::default();
    let frames = Frames { rows: partition.read(), start, end, function, ahead, last };
    let next = |mut own: Frames| async { Result::<_>::Ok(own.next().await?.map(|it| (it, own))) };
    Ok(stream::try_unfold(frames, next).boxed())
}

struct Frames {
    rows: Batches,
    start: Edge,
    end: Edge,
    function: Function,
    /// The frames of the rows that have been read and have no result yet.
    ahead: VecDeque<Range<usize>>,
    /// The frame and the result of the row before those.
    last: Option<(Range<usize>, ScalarValue)>,
}

impl Frames {
    /// The results for the next batch, or for as many of its rows as fit a batch themselves.
    async fn next(&mut self) -> Result<Option<ArrayRef>> {
        if self.ahead.is_empty() {
            let Some(batch) = self.rows.try_next().await? else { return Ok(None) };
            let (starts, ends) = (self.start.next(&batch).await?, self.end.next(&batch).await?);
            self.ahead.extend(starts.into_iter().zip(ends).map(|(start, end)| start.min(end)..end));
        }
        let (mut previous, result) = self.last.take().unzip();
        let (mut results, mut picks) = (Vec::from_iter(result), Vec::new());
        let (mut bytes, mut result_bytes) = (0, results.first().map_or(0, ScalarValue::size));
        while bytes <= size::batch_limit() / 2
            && let Some(frame) = self.ahead.pop_front()
        {
            if previous.as_ref() != Some(&frame) {
                // A nested value would keep the buffers of all the rows that it came from.
                let result = self.function.over(frame.clone()).await?.compacted();
                (result_bytes, previous) = (result.size(), Some(frame));
                results.push(result);
            }
            picks.push(results.len() as u32 - 1);
            bytes += result_bytes;
        }
        self.last = previous.zip(results.last().cloned());
        Ok(Some(take(&ScalarValue::iter_to_array(results)?, &UInt32Array::from(picks), None)?))
    }
}

/// The start or the end of the frame.
struct Edge {
    call: Call,
    /// Where it lies for each current row.
    bounds: Places,
    /// Of the rows that it passes.
    places: Places,
    unread: stream::Fuse<Batches>,
    /// The places of the counted rows that have been read and not passed.
    ahead: std::vec::IntoIter<Place>,
    passed: usize,
    is_end: bool,
}

impl Edge {
    /// How many counted rows lie before it, for each row of the next batch.
    async fn next(&mut self, current: &RecordBatch) -> Result<Vec<usize>> {
        let mut positions = Vec::with_capacity(current.num_rows());
        let is_end = self.is_end;
        for bound in self.bounds.next(current)? {
            while let Some(place) = self.peek().await?
                && (place < &bound || is_end && place == &bound)
            {
                self.ahead.next();
                self.passed += 1;
            }
            positions.push(self.passed);
        }
        Ok(positions)
    }

    async fn peek(&mut self) -> Result<Option<&Place>> {
        while self.ahead.as_slice().is_empty()
            && let Some(batch) = self.unread.try_next().await?
        {
            let mut places = self.places.next(&batch)?;
            if let Some(counted) = counted(&self.call, &batch)? {
                let mut counted = counted.iter();
                places.retain(|_| counted.next() == Some(Some(true)));
            }
            self.ahead = places.into_iter();
        }
        Ok(self.ahead.as_slice().first())
    }
}

/// The rows that matter to the call, unless all do.
fn counted(call: &Call, batch: &RecordBatch) -> Result<Option<BooleanArray>> {
    Ok(match &call.filter {
        Some(filter) => {
            Some(filter.evaluate(batch)?.into_array(batch.num_rows())?.as_boolean().clone())
        }
        None if call.skips_nulls => Some(is_not_null(&call.expr.evaluate_args(batch)?[0])?),
        None => None,
    })
}

/// A reader of the call's arguments in the counted rows.
struct Arguments {
    call: Call,
    unread: Batches,
    ahead: Option<RecordBatch>,
    position: usize,
    batches_read: usize,
}

impl Arguments {
    fn new(call: &Call, partition: &dyn Partition) -> Self {
        let (call, unread) = (call.clone(), partition.read());
        Self { call, unread, ahead: None, position: 0, batches_read: 0 }
    }

    /// Some of the next rows before `end`, if there are any.
    async fn up_to(&mut self, end: usize) -> Result<Option<RecordBatch>> {
        if self.position >= end {
            return Ok(None);
        }
        let rows = match self.ahead.take() {
            Some(rows) => rows,
            None => self.read().await?,
        };
        let used = rows.num_rows().min(end - self.position);
        self.ahead = (used < rows.num_rows()).then(|| rows.slice(used, rows.num_rows() - used));
        self.position += used;
        Ok(Some(rows.slice(0, used)))
    }

    async fn read(&mut self) -> Result<RecordBatch> {
        let batch = self.unread.try_next().await?;
        let batch = batch.ok_or_else(|| internal_datafusion_err!("a frame left its partition"))?;
        let arguments = self.call.expr.evaluate_args(&batch)?.into_iter().map(|it| ("", it));
        let arguments = RecordBatch::try_from_iter(arguments)?;
        self.batches_read += 1;
        match counted(&self.call, &batch)? {
            Some(counted) => Ok(filter_record_batch(&arguments, &counted)?),
            None if self.batches_read == 1 => Ok(arguments),
            // A column from a disk keeps all of its batch alive.
            None => compact(&arguments),
        }
    }
}

enum Function {
    Aggregate(Box<Aggregate>),
    Value(Box<Value>),
    PercentRank { rows: usize },
    CumeDist { rows: usize },
}

impl Function {
    /// Calls that take no notice of their frame come with the one that defines them.
    fn of(
        call: &Call,
        partition: &dyn Partition,
        memory: MemoryReservation,
    ) -> Result<(Self, Arc<WindowFrame>)> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let written = call.expr.get_window_frame().clone();
        if let (Some(state), Some(empty)) = (accumulator(call)?, accumulator(call)?) {
            let [entering, leaving] = [(); 2].map(|()| Arguments::new(call, partition));
            let aggregate = Aggregate { state, empty, entering, leaving, memory };
            return Ok((Self::Aggregate(aggregate.into()), written));
        }
        let frame = |units, start, end| Arc::new(WindowFrame::new_bounds(units, start, end));
        let peers = || frame(WindowFrameUnits::Groups, CurrentRow, CurrentRow);
        let (rows, one, all) = (partition.rows(), ScalarValue::from(1_u64), None::<u64>.into());
        let (nth, frame) = match (call.function.as_str(), call.integer(1)?) {
            ("percent_rank", _) => return Ok((Self::PercentRank { rows }, peers())),
            ("cume_dist", _) => return Ok((Self::CumeDist { rows }, peers())),
            ("first_value" | "nth_value", nth) => (nth, written),
            ("last_value", _) => (-1, written),
            ("lead", nth @ 1..) | ("lag", nth @ ..=-1) => (
                nth.saturating_abs(),
                frame(WindowFrameUnits::Rows, Following(one), Following(all)),
            ),
            ("lag", nth @ 1..) | ("lead", nth @ ..=-1) => (
                -nth.saturating_abs(),
                frame(WindowFrameUnits::Rows, Preceding(all), Preceding(one)),
            ),
            (other, _) => return internal_err!("{other} has no frame"),
        };
        let default = call.constant(2)?.unwrap_or(ScalarValue::Null);
        let default = default.cast_to(call.expr.field()?.data_type())?;
        let value = Value { nth, values: Arguments::new(call, partition), last: None, default };
        Ok((Self::Value(value.into()), frame))
    }

    /// Neither edge of `frame` may lie before that of the last one.
    async fn over(&mut self, frame: Range<usize>) -> Result<ScalarValue> {
        match self {
            Self::Aggregate(aggregate) => aggregate.over(frame).await,
            Self::Value(value) => value.over(frame).await,
            Self::PercentRank { rows } => {
                Ok((frame.start as f64 / (*rows - 1).max(1) as f64).into())
            }
            Self::CumeDist { rows } => Ok((frame.end as f64 / *rows as f64).into()),
        }
    }
}

fn accumulator(call: &Call) -> Result<Option<Box<dyn Accumulator>>> {
    let expr = call.expr.as_any();
    if let Some(growing) = expr.downcast_ref::<PlainAggregateWindowExpr>() {
        return growing.get_aggregate_expr().create_accumulator().map(Some);
    }
    let sliding = expr.downcast_ref::<SlidingAggregateWindowExpr>();
    sliding.map(|it| it.get_aggregate_expr().create_sliding_accumulator()).transpose()
}

struct Aggregate {
    state: Box<dyn Accumulator>,
    /// It never gets a row.
    empty: Box<dyn Accumulator>,
    entering: Arguments,
    leaving: Arguments,
    memory: MemoryReservation,
}

impl Aggregate {
    async fn over(&mut self, frame: Range<usize>) -> Result<ScalarValue> {
        let mut batches_read = self.entering.batches_read.max(1);
        loop {
            // Rows leave as soon as they can, so that a frame that leaps never holds the gap.
            let start = frame.start.min(self.entering.position);
            while let Some(rows) = self.leaving.up_to(start).await? {
                self.state.retract_batch(rows.columns())?;
            }
            let Some(rows) = self.entering.up_to(frame.end).await? else { break };
            self.state.update_batch(rows.columns())?;
            if self.entering.batches_read > batches_read {
                batches_read = self.entering.batches_read;
                self.memory.try_resize(2 * self.state.size())?;
            }
        }
        if frame.is_empty() { self.empty.evaluate() } else { self.state.evaluate() }
    }
}

/// The value in one row of the frame.
struct Value {
    /// From 1 at the frame's start, or from -1 at its end.
    nth: i64,
    values: Arguments,
    /// The rows that were read last. The last of them is the one that was wanted.
    last: Option<RecordBatch>,
    default: ScalarValue,
}

impl Value {
    async fn over(&mut self, frame: Range<usize>) -> Result<ScalarValue> {
        let count = self.nth.unsigned_abs() as usize;
        if count > frame.len() {
            return Ok(self.default.clone());
        }
        let row = if self.nth > 0 { frame.start + count - 1 } else { frame.end - count };
        while let Some(rows) = self.values.up_to(row + 1).await? {
            self.last = Some(rows);
        }
        let Some(rows) = &self.last else { return internal_err!("a frame moved backwards") };
        ScalarValue::try_from_array(rows.column(0), rows.num_rows() - 1)
    }
}
