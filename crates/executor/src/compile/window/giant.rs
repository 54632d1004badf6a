//! Evaluates a partition that does not fit in memory.
//!
//! Each call reads the spilled rows by itself, as far ahead as it needs, and yields a column. The
//! rows are read once more and put beside the columns. An aggregate whose frame reaches to the
//! partition's end but not to its start is evaluated backwards, where its frame only grows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StructArray, UInt64Array};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_runtime::exec::Batches;

use super::frames::{self, Column, Partition};
use super::places::can_fall;
use super::spilled_rows::{SpilledPartition, SpilledRows};
use super::{Call, streaming};

pub(super) fn evaluate(
    calls: &[Call],
    partition: SpilledPartition,
    output: SchemaRef,
) -> Result<Batches> {
    let columns = calls.iter().map(|call| column(call, partition.for_calls())).try_collect()?;
    Ok(beside(partition.whole.read(), columns, output))
}

/// `rows` with their results, in batches that are no longer than any column's pieces.
pub(super) fn beside(rows: Batches, columns: Vec<Column>, output: SchemaRef) -> Batches {
    let own = rows.map_ok(|batch| Arc::new(StructArray::from(batch)) as ArrayRef).boxed();
    let columns = [own].into_iter().chain(columns).map(|column| (column, None)).collect_vec();
    let next = |(mut columns, output): (Vec<(Column, Option<ArrayRef>)>, SchemaRef)| async move {
        let mut pieces = Vec::new();
        for (column, unused) in &mut columns {
            while unused.as_ref().is_none_or(|it| it.is_empty()) {
                *unused = match column.try_next().await? {
                    None if pieces.is_empty() => return Ok(None),
                    None => return internal_err!("a window has too few results"),
                    piece => piece,
                };
            }
            pieces.extend(unused.take());
        }
        let rows = pieces.iter().map(|it| it.len()).min().unwrap_or_default();
        for ((_, unused), piece) in columns.iter_mut().zip(&mut pieces) {
            *unused = Some(piece.slice(rows, piece.len() - rows));
            *piece = piece.slice(0, rows);
        }
        let all = [pieces[0].as_struct().columns(), &pieces[1..]].concat();
        Ok(Some((RecordBatch::try_new(output.clone(), all)?, (columns, output))))
    };
    stream::try_unfold((columns, output), next).boxed()
}

fn column(call: &Call, spilled_rows: &SpilledRows) -> Result<Column> {
    let frame = call.expr.get_window_frame();
    let shrinks = frame.end_bound.is_unbounded() && !frame.start_bound.is_unbounded();
    let may_reverse = call.is_aggregate && !call.gathers() && !can_fall(&frame.start_bound);
    match call.expr.get_reverse_expr().filter(|_| shrinks && may_reverse) {
        Some(expr) => {
            let reversed = Call { expr, ..call.clone() };
            Ok(backwards(reversed, spilled_rows.reversed()).try_flatten_stream().boxed())
        }
        None if call.function == "ntile" => tiles(call, spilled_rows),
        None if call.streams() && !call.reads_frame() => forwards(call, spilled_rows),
        None => {
            let memory = MemoryConsumer::new("a window's aggregate");
            frames::evaluate(
                call,
                spilled_rows,
                memory.register(spilled_rows.context.memory_pool()),
            )
        }
    }
}

fn forwards(call: &Call, spilled_rows: &SpilledRows) -> Result<Column> {
    let partition = call.expr.partition_by().iter().cloned().map(PhysicalSortExpr::new_default);
    let order = LexOrdering::new(partition.chain(call.expr.order_by().iter().cloned()));
    let (schema, source) = (spilled_rows.schema().clone(), Arc::new(Source(spilled_rows.clone())));
    let rows = StreamingTableExec::try_new(schema, vec![source], None, order, false, None)?;
    let plan = streaming(vec![call.expr.clone()], Arc::new(rows))?;
    let batches = plan.execute(0, spilled_rows.context.clone())?;
    Ok(batches.map_ok(|batch| batch.column(batch.num_columns() - 1).clone()).boxed())
}

/// Evaluates a reversed call on the spilled rows in reverse, and turns the results round again.
async fn backwards(call: Call, spilled_rows: SpilledRows) -> Result<Column> {
    let field = call.expr.field()?.as_ref().clone().with_nullable(true);
    let schema = Arc::new(Schema::new(vec![field]));
    let (mut results, mut written) =
        (column(&call, &spilled_rows)?, spilled_rows.sibling(schema.clone()));
    while let Some(piece) = results.try_next().await? {
        written.push(RecordBatch::try_new(schema.clone(), vec![piece])?)?;
    }
    Ok(written.finish()?.reversed().read().map_ok(|batch| batch.column(0).clone()).boxed())
}

/// The first tiles have one row more than the others.
fn tiles(call: &Call, spilled_rows: &SpilledRows) -> Result<Column> {
    let (total, tiles, mut next) =
        (spilled_rows.rows as u64, call.integer(0)?.unsigned_abs().max(1), 0);
    let (size, larger) = (total / tiles, total % tiles);
    let number = move |batch: RecordBatch| {
        let rows = next..next + batch.num_rows() as u64;
        next = rows.end;
        let tile = |row: u64| match row.checked_sub(larger * (size + 1)) {
            Some(beyond) => larger + beyond / size + 1,
            None => row / (size + 1) + 1,
        };
        Arc::new(UInt64Array::from_iter_values(rows.map(tile))) as ArrayRef
    };
    Ok(spilled_rows.read().map_ok(number).boxed())
}

struct Source(SpilledRows);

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
        write!(f, "{} spilled rows", self.0.rows)
    }
}
