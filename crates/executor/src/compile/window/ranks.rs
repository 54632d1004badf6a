//! `row_number`, `rank` and `dense_rank`, which need nothing but where partitions and peers begin.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use futures::StreamExt;
use pivotwell_runtime::exec::Exec;

use super::{Boundaries, Call, Plan, StreamExec, with_results};

/// In the order of [`Ranker::counts`].
const FUNCTIONS: [&str; 3] = ["row_number", "rank", "dense_rank"];

/// Which of the counts each call wants, if all of them want one.
pub(super) fn wanted(calls: &[Call]) -> Option<Vec<usize>> {
    calls.iter().map(|call| FUNCTIONS.iter().position(|name| *name == call.function)).collect()
}

pub(super) fn ranked(calls: &[Call], wanted: Vec<usize>, input: Plan) -> Result<Plan> {
    let (schema, call) = (with_results(calls, &input)?, calls[0].expr.clone());
    let output = schema.clone();
    let exec = StreamExec::new("RankExec", input, move |input, _| {
        let order = call.order_by().iter().map(|key| key.expr.clone());
        let mut ranker = Ranker {
            partitions: Boundaries::new(call.partition_by().to_vec()),
            peers: wanted.iter().any(|&count| count > 0).then(|| Boundaries::new(order.collect())),
            wanted: wanted.clone(),
            output: output.clone(),
            counts: [0; 3],
        };
        input.map(move |batch| ranker.rank(batch?)).boxed()
    });
    Ok(exec.with_schema(schema).into_plan())
}

struct Ranker {
    partitions: Boundaries,
    peers: Option<Boundaries>,
    wanted: Vec<usize>,
    output: SchemaRef,
    /// Of the last row.
    counts: [u64; 3],
}

impl Ranker {
    fn rank(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let mut partitions = self.partitions.next(&batch)?.into_iter().peekable();
        let peers = self.peers.as_mut().map(|peers| peers.next(&batch)).transpose()?;
        let mut peers = peers.unwrap_or_default().into_iter().peekable();
        let counts = (0..batch.num_rows()).map(|row| {
            let ([number, rank, dense], differs) = (self.counts, peers.next_if_eq(&row).is_some());
            self.counts = match partitions.next_if_eq(&row).is_some() || number == 0 {
                true => [1; 3],
                false if differs => [number + 1, number + 1, dense + 1],
                false => [number + 1, rank, dense],
            };
            self.counts
        });
        let counts: Vec<_> = counts.collect();
        let column = |&at: &usize| -> ArrayRef {
            Arc::new(UInt64Array::from_iter_values(counts.iter().map(|counts| counts[at])))
        };
        let columns = batch.columns().iter().cloned().chain(self.wanted.iter().map(column));
        Ok(RecordBatch::try_new(self.output.clone(), columns.collect())?)
    }
}
