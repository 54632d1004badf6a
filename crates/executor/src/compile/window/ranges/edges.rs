//! Keeps the first and the last few rows of a range, each once.

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use pivotwell_operators::join::compact;
use pivotwell_runtime::exec::{Exec, Plan};

use crate::compile::stream::StreamExec;

/// The columns from `first_total` on are running results. Only the very last row keeps those.
pub(super) fn of(range: Plan, reach: usize, first_total: usize) -> Plan {
    let exec = StreamExec::new("EdgesExec", range, move |range, _| {
        let edges = find(range, reach, first_total).map_ok(|it| stream::iter(it.map(Ok)));
        edges.try_flatten_stream().boxed()
    });
    exec.into_plan()
}

async fn find(
    mut range: SendableRecordBatchStream,
    reach: usize,
    first_total: usize,
) -> Result<[RecordBatch; 3]> {
    let schema = range.schema();
    let append = |a: &RecordBatch, b: &RecordBatch| compact(&concat_batches(&schema, [a, b])?);
    let [mut head, mut tail] = [(); 2].map(|()| RecordBatch::new_empty(schema.clone()));
    while let Some(batch) = range.try_next().await? {
        let missing = (reach - head.num_rows()).min(batch.num_rows());
        if missing > 0 {
            head = append(&head, &batch.slice(0, missing))?;
        }
        let newest = last_rows(&batch, reach.min(batch.num_rows() - missing));
        tail = append(&last_rows(&tail, reach - newest.num_rows()), &newest)?;
    }
    let end = if tail.num_rows() > 0 { &mut tail } else { &mut head };
    let last = last_rows(end, 1);
    *end = end.slice(0, end.num_rows() - last.num_rows());
    let without_totals = |rows: RecordBatch| {
        let mut columns = rows.columns().to_vec();
        for total in &mut columns[first_total..] {
            *total = new_null_array(total.data_type(), rows.num_rows());
        }
        RecordBatch::try_new(schema.clone(), columns)
    };
    Ok([without_totals(head)?, without_totals(tail)?, last])
}

fn last_rows(rows: &RecordBatch, most: usize) -> RecordBatch {
    let count = most.min(rows.num_rows());
    rows.slice(rows.num_rows() - count, count)
}
