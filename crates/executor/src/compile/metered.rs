//! Stands after each step, and tells the attempt's [`Meter`] when that step runs and what it yields.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use futures::{Stream, StreamExt, ready};
use pivotwell_operators::narrow_form::in_any_form;
use pivotwell_protocol::{Bytes, Rows, Size};
use pivotwell_runtime::exec::Exec;
use pivotwell_runtime::meter::Meter;

use super::Plan;
use super::guard::wide_bytes;
use super::stream::StreamExec;

/// Measuring a batch of texts visits every row, so only one batch in this many is measured.
const BATCHES_A_MEASURE: u64 = 32;

pub(super) fn metered(meter: &Arc<Meter>, step: usize, input: Plan) -> Plan {
    let meter = meter.clone();
    let measure = move |input, _| {
        let (batches, measured) = Default::default();
        Metered { input: Some(input), meter: meter.clone(), step, batches, measured }.boxed()
    };
    in_any_form(input, |input| StreamExec::new("MeterExec", input, measure).into_plan())
}

struct Metered {
    /// `None` only while this is dropped.
    input: Option<SendableRecordBatchStream>,
    meter: Arc<Meter>,
    step: usize,
    batches: u64,
    /// The sum of the batches that were measured.
    measured: Size,
}

impl Metered {
    fn measure(&mut self, batch: &RecordBatch) {
        let rows = Rows(batch.num_rows() as u64);
        if let Some(input) = &self.input
            && self.batches.is_multiple_of(BATCHES_A_MEASURE)
        {
            self.measured += Size { rows, bytes: Bytes(wide_bytes(batch, &input.schema()) as u64) };
        }
        self.batches += 1;
        let row_bytes = self.measured.bytes.0 as f64 / self.measured.rows.0 as f64;
        let bytes = Bytes((row_bytes * rows.0 as f64).round() as u64);
        self.meter.add_output(self.step, Size { rows, bytes });
    }
}

impl Stream for Metered {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Self { input: Some(input), meter, step, .. } = &mut *self else {
            return Poll::Ready(None);
        };
        let next = ready!(meter.poll_in(*step, || input.poll_next_unpin(cx)));
        if let Some(Ok(batch)) = &next
            && batch.num_rows() > 0
        {
            self.measure(batch);
        }
        Poll::Ready(next)
    }
}

impl Drop for Metered {
    /// Freeing a hash table is part of its step's work.
    fn drop(&mut self) {
        let _step = self.meter.enter(self.step);
        self.input = None;
    }
}
