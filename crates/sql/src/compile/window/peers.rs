//! Calls whose result is the same for all peers, and known once the last of them has been read.
//!
//! Only the result and the number of peers are kept, so a group of peers may be of any size.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, take};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::PhysicalExpr;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_operators::exec::Batches;

use super::giant::Column;
use super::tape::Tape;
use super::{Boundaries, Call};

pub(super) enum Fold {
    /// Of all rows from the first to the last peer.
    Aggregate(Box<dyn Accumulator>),
    PercentRank,
    CumeDist,
}

/// Rows are peers if they agree on `keys`.
pub(super) fn evaluate(
    call: &Call,
    fold: Fold,
    keys: Vec<Arc<dyn PhysicalExpr>>,
    tape: &Tape,
) -> Column {
    let batch_rows = tape.context.session_config().batch_size();
    let groups = Groups {
        call: call.clone(),
        fold,
        input: Some(tape.read()),
        boundaries: Boundaries::new(keys),
        start: 0,
        end: 0,
        total: tape.rows,
        state: MemoryConsumer::new("a window's aggregate").register(tape.context.memory_pool()),
    };
    let next =
        |mut groups: Groups| async { Result::<_>::Ok(groups.next().await?.map(|it| (it, groups))) };
    let repeated = stream::try_unfold(groups, next).and_then(move |ended| async move {
        let (results, counts): (Vec<_>, Vec<_>) = ended.into_iter().unzip();
        Ok(repeat(ScalarValue::iter_to_array(results)?, counts, batch_rows))
    });
    repeated.try_flatten().boxed()
}

/// Each of `values` as often as `counts` says.
pub(super) fn repeat(values: ArrayRef, counts: Vec<usize>, batch_rows: usize) -> Column {
    let mut picks = (0u32..).zip(counts).flat_map(|(at, count)| std::iter::repeat_n(at, count));
    let next = move || {
        let picks: UInt32Array = picks.by_ref().take(batch_rows).collect::<Vec<_>>().into();
        (!picks.is_empty()).then(|| Ok(take(&values, &picks, None)?))
    };
    stream::iter(std::iter::from_fn(next)).boxed()
}

struct Groups {
    call: Call,
    fold: Fold,
    /// `None` once it has ended.
    input: Option<Batches>,
    boundaries: Boundaries,
    /// The rows of the open group so far, and those of the partition.
    start: usize,
    end: usize,
    total: usize,
    state: MemoryReservation,
}

impl Groups {
    /// The result and the size of one or more groups.
    async fn next(&mut self) -> Result<Option<Vec<(ScalarValue, usize)>>> {
        while let Some(input) = &mut self.input {
            let Some(batch) = input.try_next().await? else {
                self.input = None;
                return Ok(Some(vec![self.close()?]));
            };
            let (mut ended, mut from) = (Vec::new(), 0);
            for start in self.boundaries.next(&batch)? {
                self.add(batch.slice(from, start - from))?;
                ended.push(self.close()?);
                from = start;
            }
            self.add(batch.slice(from, batch.num_rows() - from))?;
            if let Fold::Aggregate(accumulator) = &self.fold {
                self.state.try_resize(2 * accumulator.size())?;
            }
            if !ended.is_empty() {
                return Ok(Some(ended));
            }
        }
        Ok(None)
    }

    fn add(&mut self, mut rows: RecordBatch) -> Result<()> {
        self.end += rows.num_rows();
        let Fold::Aggregate(accumulator) = &mut self.fold else { return Ok(()) };
        if let Some(filter) = &self.call.filter {
            let wanted = filter.evaluate(&rows)?.into_array(rows.num_rows())?;
            rows = filter_record_batch(&rows, wanted.as_boolean())?;
        }
        accumulator.update_batch(&self.call.expr.evaluate_args(&rows)?)
    }

    fn close(&mut self) -> Result<(ScalarValue, usize)> {
        let result = match &mut self.fold {
            Fold::Aggregate(accumulator) => accumulator.evaluate()?,
            Fold::PercentRank => (self.start as f64 / (self.total.max(2) - 1) as f64).into(),
            Fold::CumeDist => (self.end as f64 / self.total as f64).into(),
        };
        Ok((result, self.end - std::mem::replace(&mut self.start, self.end)))
    }
}
