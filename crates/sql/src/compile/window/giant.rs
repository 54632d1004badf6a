//! Evaluates a partition that does not fit in memory.
//!
//! Each call reads the tape by itself, as far ahead as it needs, and yields a column. The rows are
//! read once more and put beside the columns. A frame that reaches to the partition's end but not
//! to its start is evaluated backwards, where it is the other way round.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt64Array};
use arrow::compute::{cast, concat, concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type, Schema, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err, resources_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::window::PlainAggregateWindowExpr;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_dialect::size;
use pivotwell_operators::exchange::compact_bytes;
use pivotwell_operators::exec::Batches;
use pivotwell_operators::join::compact;

use super::peers::{self, Fold};
use super::tape::Tape;
use super::{Call, streaming};

/// A call's results in the order of the rows, in pieces of any length.
pub(super) type Column = BoxStream<'static, Result<ArrayRef>>;

pub(super) fn evaluate(calls: &[Call], tape: Tape, output: SchemaRef) -> Result<Batches> {
    let columns = calls.iter().map(|call| Ok((column(call, &tape)?, None)));
    let state = (tape.read(), columns.collect::<Result<Vec<_>>>()?, output);
    let next = |(mut rows, mut columns, output): (Batches, Vec<_>, SchemaRef)| async move {
        let Some(batch) = rows.try_next().await? else { return Ok(None) };
        let mut all = batch.columns().to_vec();
        for (column, unused) in &mut columns {
            all.push(next_results(column, unused, batch.num_rows()).await?);
        }
        Ok(Some((RecordBatch::try_new(output.clone(), all)?, (rows, columns, output))))
    };
    Ok(stream::try_unfold(state, next).boxed())
}

async fn next_results(
    column: &mut Column,
    unused: &mut Option<ArrayRef>,
    mut rows: usize,
) -> Result<ArrayRef> {
    let mut pieces = Vec::new();
    while rows > 0 {
        let piece = match unused.take() {
            Some(piece) => Some(piece),
            None => column.try_next().await?,
        };
        let piece =
            piece.ok_or_else(|| internal_datafusion_err!("a window has too few results"))?;
        let used = rows.min(piece.len());
        *unused = (used < piece.len()).then(|| piece.slice(used, piece.len() - used));
        pieces.push(piece.slice(0, used));
        rows -= used;
    }
    Ok(concat(&pieces.iter().map(AsRef::as_ref).collect_vec())?)
}

fn column(call: &Call, tape: &Tape) -> Result<Column> {
    let frame = call.expr.get_window_frame();
    let whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    let to_last_peer =
        frame.units != WindowFrameUnits::Rows && frame.end_bound == WindowFrameBound::CurrentRow;
    let order = call.expr.order_by().iter().map(|key| key.expr.clone()).collect();
    let from_start = call.expr.as_any().downcast_ref::<PlainAggregateWindowExpr>();
    let too_large = || resources_err!("{} over a partition of {} rows", call.function, tape.rows);
    match (call.function.as_str(), from_start) {
        _ if call.is_quadratic() => too_large(),
        (_, Some(aggregate)) if whole || to_last_peer => {
            let fold = Fold::Aggregate(aggregate.get_aggregate_expr().create_accumulator()?);
            Ok(peers::evaluate(call, fold, if whole { Vec::new() } else { order }, tape))
        }
        ("percent_rank", _) => Ok(peers::evaluate(call, Fold::PercentRank, order, tape)),
        ("cume_dist", _) => Ok(peers::evaluate(call, Fold::CumeDist, order, tape)),
        ("ntile", _) => Ok(tiles(call.clone(), tape)),
        _ if call.expr.uses_bounded_memory() => forwards(call, tape),
        ("first_value" | "last_value" | "nth_value", _) if whole => {
            Ok(from_the_ends(call.clone(), tape.clone()).try_flatten_stream().boxed())
        }
        _ => match call.expr.get_reverse_expr().filter(|_| !frame.start_bound.is_unbounded()) {
            Some(expr) => {
                let reversed = Call { expr, ..call.clone() };
                Ok(backwards(reversed, tape.reversed()).try_flatten_stream().boxed())
            }
            None => too_large(),
        },
    }
}

fn forwards(call: &Call, tape: &Tape) -> Result<Column> {
    let partition = call.expr.partition_by().iter().cloned().map(PhysicalSortExpr::new_default);
    let order = LexOrdering::new(partition.chain(call.expr.order_by().iter().cloned()));
    let (schema, source) = (tape.schema().clone(), Arc::new(Source(tape.clone())));
    let rows = StreamingTableExec::try_new(schema, vec![source], None, order, false, None)?;
    let plan = streaming(vec![call.expr.clone()], Arc::new(rows))?;
    let batches = plan.execute(0, tape.context.clone())?;
    Ok(batches.map_ok(|batch| batch.column(batch.num_columns() - 1).clone()).boxed())
}

/// Evaluates a reversed call on a reversed tape, and turns the results round again.
async fn backwards(call: Call, tape: Tape) -> Result<Column> {
    let field = call.expr.field()?.as_ref().clone().with_nullable(true);
    let schema = Arc::new(Schema::new(vec![field]));
    let (mut results, mut written) = (column(&call, &tape)?, tape.sibling(schema.clone()));
    while let Some(piece) = results.try_next().await? {
        written.push(RecordBatch::try_new(schema.clone(), vec![piece])?)?;
    }
    Ok(written.finish()?.reversed().read().map_ok(|batch| batch.column(0).clone()).boxed())
}

/// The integer that is the call's argument at `position`.
fn constant(call: &Call, position: usize, rows: &RecordBatch) -> Result<u64> {
    let Some(argument) = call.expr.expressions().get(position).cloned() else { return Ok(1) };
    let value = cast(&argument.evaluate(&rows.slice(0, 1))?.into_array(1)?, &DataType::Int64)?;
    Ok(value.as_primitive::<Int64Type>().value(0).unsigned_abs().max(1))
}

/// The first tiles have one row more than the others.
fn tiles(call: Call, tape: &Tape) -> Column {
    let (total, mut next) = (tape.rows as u64, 0);
    let number = move |batch: Result<RecordBatch>| {
        let batch = batch?;
        let tiles = constant(&call, 0, &batch)?;
        let (size, larger) = (total / tiles, total % tiles);
        let rows = next..next + batch.num_rows() as u64;
        next = rows.end;
        let tile = |row: u64| match row.checked_sub(larger * (size + 1)) {
            Some(beyond) => larger + beyond / size + 1,
            None => row / (size + 1) + 1,
        };
        Ok(Arc::new(UInt64Array::from_iter_values(rows.map(tile))) as ArrayRef)
    };
    tape.read().map(number).boxed()
}

/// The nth value from either end, with or without NULLs, is among the first and last n rows and
/// the first and last n that are not NULL. The call is evaluated on just those.
async fn from_the_ends(call: Call, tape: Tape) -> Result<Column> {
    let (mut batches, mut kept) = (tape.read(), RecordBatch::new_empty(tape.schema().clone()));
    while let Some(batch) = batches.try_next().await? {
        let n = constant(&call, 1, &batch)? as usize;
        let rows = concat_batches(tape.schema(), [&kept, &batch])?;
        let values = call.expr.evaluate_args(&rows)?.swap_remove(0);
        let valid = (0..values.len()).filter(|&row| values.is_valid(row));
        let mut wanted = vec![false; values.len()];
        let firsts = (0..values.len()).take(n).chain(valid.clone().take(n));
        let lasts = (0..values.len()).rev().take(n).chain(valid.rev().take(n));
        firsts.chain(lasts).for_each(|row| wanted[row] = true);
        let rows = filter_record_batch(&rows, &BooleanArray::from(wanted))?;
        size::check(1, compact_bytes(&rows))?;
        kept = compact(&rows)?;
    }
    let batch_rows = tape.context.session_config().batch_size();
    Ok(peers::repeat(call.expr.evaluate(&kept)?, vec![tape.rows], batch_rows))
}

struct Source(Tape);

impl PartitionStream for Source {
    fn schema(&self) -> &SchemaRef {
        self.0.schema()
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        Box::pin(RecordBatchStreamAdapter::new(self.0.schema().clone(), self.0.read()))
    }
}

impl std::fmt::Debug for Source {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "a tape of {} rows", self.0.rows)
    }
}
