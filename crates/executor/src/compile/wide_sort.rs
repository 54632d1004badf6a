//! A sort that measures everything in bytes, for rows of which a few may be very large.
//!
//! DataFusion's counts rows. One large value makes every batch of its stage tiny, and it does not
//! reckon with what each batch costs beyond its bytes. Large values that are far apart in the input
//! may also meet in one batch of the output. This one is slower, so it is only the last resort.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{RecordBatch, make_comparator};
use arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_record_batch};
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use itertools::Itertools;
use pivotwell_dialect::size;
use pivotwell_exchange::compact_bytes;
use pivotwell_operators::join::compact;
use pivotwell_runtime::exec::{Batches, Exec};
use pivotwell_runtime::pace::Pace;

use super::stream::StreamExec;
use super::window::{Partition, SpilledRows};
use super::{Plan, guard};

/// What one column of one batch takes besides its values.
const ARRAY_BYTES: usize = 512;
/// The batches of a run are such a part of the largest, unless they are one row.
const PIECES_IN_BATCH: usize = 16;

pub(super) fn sorted(order: LexOrdering, input: Plan) -> Plan {
    let known = EquivalenceProperties::new_with_orderings(input.schema(), [order.clone()]);
    let exec = StreamExec::new("WideSortExec", input, move |input, context| {
        sort(order.clone(), input, context).try_flatten_stream().boxed()
    });
    guard::watch(exec.with_order(known).into_plan())
}

async fn sort(
    order: LexOrdering,
    mut input: SendableRecordBatchStream,
    context: Arc<TaskContext>,
) -> Result<Batches> {
    let empty = Run { spilled_rows: SpilledRows::new(input.schema(), &context), heaviest: 0 };
    let (mut runs, mut held, mut bytes) = (VecDeque::new(), Vec::new(), 0);
    loop {
        let batch = input.try_next().await?;
        if batch.is_none() || bytes >= size::batch_limit() {
            let mut run = empty.clone();
            run.push(&order, std::mem::take(&mut held))?;
            runs.push_back(run.finish()?);
            bytes = 0;
        }
        let Some(batch) = batch else { break };
        bytes += compact_bytes(&batch) + batch.num_columns() * ARRAY_BYTES;
        held.push(compact(&batch)?);
    }
    drop(input);
    while let Some(first) = runs.pop_front() {
        if runs.is_empty() {
            return Ok(first.spilled_rows.read());
        }
        let (mut weight, mut some) = (first.weight(), vec![first]);
        while let Some(next) = runs
            .pop_front_if(|next| some.len() == 1 || weight + next.weight() <= size::batch_limit())
        {
            weight += next.weight();
            some.push(next);
        }
        runs.push_back(merge(&order, some, empty.clone()).await?);
    }
    Ok(empty.spilled_rows.read())
}

/// Rows in order.
#[derive(Clone)]
struct Run {
    spilled_rows: SpilledRows,
    /// The bytes of its largest batch.
    heaviest: usize,
}

impl Run {
    /// What reading it takes.
    fn weight(&self) -> usize {
        self.heaviest.max(size::batch_limit() / PIECES_IN_BATCH)
    }

    /// Appends rows, in any order, of which none comes before those that it has.
    fn push(&mut self, order: &LexOrdering, batches: Vec<RecordBatch>) -> Result<()> {
        let rows = concat_batches(self.spilled_rows.schema(), &batches)?;
        drop(batches);
        let places = lexsort_to_indices(&keys(order, &rows)?, None)?;
        // The next one is last.
        let mut pieces = vec![take_record_batch(&rows, &places)?];
        drop(rows);
        let most = size::batch_limit() / PIECES_IN_BATCH;
        while let Some(piece) = pieces.pop() {
            let (rows, bytes) = (piece.num_rows(), compact_bytes(&piece));
            if rows > 1 && bytes > most {
                pieces.extend([piece.slice(rows / 2, rows - rows / 2), piece.slice(0, rows / 2)]);
            } else if rows > 0 {
                self.heaviest = self.heaviest.max(bytes);
                self.spilled_rows.push(compact(&piece)?)?;
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<Self> {
        Ok(Self { spilled_rows: self.spilled_rows.finish()?, ..self })
    }
}

/// It has one batch of each run at a time. No row that is still on disk comes before the least of
/// their last rows, so all rows up to that one can go.
async fn merge(order: &LexOrdering, runs: Vec<Run>, mut merged: Run) -> Result<Run> {
    let none = RecordBatch::new_empty(merged.spilled_rows.schema().clone());
    let mut heads =
        runs.into_iter().map(|run| (none.clone(), run.spilled_rows.read())).collect_vec();
    let mut pace = Pace::new();
    loop {
        for (head, rest) in heads.iter_mut().filter(|(head, _)| head.num_rows() == 0) {
            *head = rest.try_next().await?.unwrap_or_else(|| none.clone());
        }
        heads.retain(|(head, _)| head.num_rows() > 0);
        let mut lasts = heads.iter().map(|it| it.0.slice(it.0.num_rows() - 1, 1)).collect_vec();
        let Some(mut bound) = lasts.pop() else { return merged.finish() };
        for last in lasts {
            if rows_up_to(order, &last, &bound)? == 1 {
                bound = last;
            }
        }
        let mut ready = Vec::new();
        for (head, _) in &mut heads {
            let count = rows_up_to(order, head, &bound)?;
            ready.push(head.slice(0, count));
            *head = head.slice(count, head.num_rows() - count);
        }
        merged.push(order, ready)?;
        pace.tick().await;
    }
}

/// How many of these sorted `rows` do not come after the one row of `bound`.
fn rows_up_to(order: &LexOrdering, rows: &RecordBatch, bound: &RecordBatch) -> Result<usize> {
    let pairs = keys(order, rows)?.into_iter().zip(keys(order, bound)?);
    let comparators: Vec<_> = pairs
        .map(|(own, bound)| {
            make_comparator(&own.values, &bound.values, own.options.unwrap_or_default())
        })
        .try_collect()?;
    let is_up_to = |&row: &usize| {
        comparators.iter().map(|it| it(row, 0)).find(|it| it.is_ne()) != Some(Ordering::Greater)
    };
    Ok((0..rows.num_rows()).take_while(is_up_to).count())
}

fn keys(order: &LexOrdering, rows: &RecordBatch) -> Result<Vec<SortColumn>> {
    order.iter().map(|key| key.evaluate_to_sort_column(rows)).collect()
}
