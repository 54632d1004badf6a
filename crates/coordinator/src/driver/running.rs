//! A query's result, as its session reads it: released slices, and then an explicit end or error.

use std::fmt::Write;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use futures::{Stream, StreamExt};
use pivotwell_planner::Planner;
use pivotwell_protocol::{AttemptId, Error, QueryId, Result, Totals};
use pivotwell_scheduler::Event;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::Driver;
use crate::spool::Collected;

pub enum Delivery {
    Slice {
        attempt: AttemptId,
        slice: Option<Collected>,
    },
    End {
        outcome: Result<()>,
        totals: Totals,
        planner: Arc<Planner>,
    },
    /// The coordinator cannot go on with the query.
    Broken(Error),
}

/// Dropping it cancels the query.
pub struct RunningQuery {
    driver: Driver,
    id: QueryId,
    schema: SchemaRef,
    deliveries: UnboundedReceiver<Delivery>,
    reading: Option<(AttemptId, Collected)>,
    submitted: Instant,
    first: Planner,
    last: Option<(Totals, Arc<Planner>)>,
    ended: bool,
}

impl RunningQuery {
    pub(super) fn new(
        driver: Driver,
        id: QueryId,
        schema: SchemaRef,
        first: Planner,
    ) -> (Self, UnboundedSender<Delivery>) {
        let (sender, deliveries) = unbounded_channel();
        let submitted = Instant::now();
        (
            Self {
                driver,
                id,
                schema,
                deliveries,
                reading: None,
                submitted,
                first,
                last: None,
                ended: false,
            },
            sender,
        )
    }

    pub fn totals(&self) -> Totals {
        let last = self.last.as_ref().map(|last| last.0);
        last.or_else(|| self.driver.totals(self.id)).unwrap_or_default()
    }

    /// The text of `EXPLAIN ANALYZE`, once the stream has ended.
    pub fn analysis(&self) -> String {
        let mut text = self.first.explain();
        if let Some((totals, planner)) = &self.last {
            text += &planner.explain_run();
            let Totals {
                rows_streamed,
                bytes_shuffled,
                bytes_broadcast,
                bytes_spilled,
                attempts_retried,
                ..
            } = totals;
            // Writing to a string cannot fail.
            let _ = writeln!(
                text,
                "{rows_streamed} rows in {:.1?}: {bytes_shuffled} shuffled, {bytes_broadcast} broadcast, \
                 {bytes_spilled} spilled, {attempts_retried} attempts retried",
                self.submitted.elapsed()
            );
        }
        text
    }

    fn poll_batch(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<RecordBatch>>> {
        loop {
            if let Some((attempt, slice)) = &mut self.reading {
                if let Some(batch) = ready!(slice.poll_next_unpin(cx)) {
                    return Poll::Ready(self.named(&batch?).map(Some));
                }
                self.driver.tell(Event::Consumed { query: self.id, attempt: *attempt });
                self.reading = None;
            }
            match ready!(self.deliveries.poll_recv(cx)) {
                Some(Delivery::Slice { attempt, slice: Some(slice) }) => {
                    self.reading = Some((attempt, slice))
                }
                Some(Delivery::End { outcome, totals, planner }) => {
                    self.last = Some((totals, planner));
                    return Poll::Ready(outcome.map(|()| None));
                }
                Some(Delivery::Broken(error)) => return Poll::Ready(Err(error)),
                Some(Delivery::Slice { slice: None, .. }) | None => {
                    return Poll::Ready(Err(Error::internal("a part of the result went missing")));
                }
            }
        }
    }

    /// The same rows under the names that the client knows.
    fn named(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new()
            .with_row_count(Some(batch.num_rows()))
            .with_match_field_names(false);
        RecordBatch::try_new_with_options(self.schema.clone(), batch.columns().to_vec(), &options)
            .map_err(Error::internal)
    }
}

impl Stream for RunningQuery {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.ended {
            return Poll::Ready(None);
        }
        let next = ready!(self.poll_batch(cx)).transpose();
        self.ended = !matches!(next, Some(Ok(_)));
        Poll::Ready(next)
    }
}

impl Drop for RunningQuery {
    fn drop(&mut self) {
        if self.last.is_none() {
            self.driver.tell(Event::Cancelled { query: self.id });
        }
    }
}
