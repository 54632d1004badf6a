//! A query's result, as its session reads it: released slices, and then an explicit end or error.
//!
//! A row counts as the client's when it is yielded, unless the session has taken [`Receipts`] and
//! says so itself. Until then its worker keeps it.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use pivotwell_catalog::PATIENCE;
use pivotwell_exchange::retyped;
use pivotwell_planner::Planner;
use pivotwell_protocol::{Bookmark, Checkpoint, Error, Result, Rows, Term, Totals};
use pivotwell_scheduler::Event;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::analysis::describe_costs;
use super::profile_cache::Ended;
use super::{Driver, Owned};
use crate::memory::bounded;
use crate::spool::Collected;

pub enum Delivery {
    /// `through` is how many rows of the answer there are up to its end.
    Slice { slice: Option<Collected>, through: Rows, checkpoint: Checkpoint },
    /// Of a write: the slices so far are void.
    Retraction,
    End {
        outcome: Result<()>,
        totals: Box<Totals>,
        ended: Arc<Ended>,
        /// An older query's, to be freed by the reader's thread and not by the scheduler's.
        _evicted: Option<Arc<Ended>>,
    },
}

/// Tells a query how many rows of its answer the client has.
#[derive(Clone)]
pub struct Receipts {
    driver: Driver,
    owned: Arc<Owned>,
    page_ends: PageEnds,
    from: Bookmark,
}

/// How many rows of the answer there are up to the end of each slice that has been released, and
/// the checkpoint that goes out with the slice.
type PageEnds = Arc<Mutex<BTreeMap<u64, Checkpoint>>>;

impl Receipts {
    /// Whether another coordinator can take its query over.
    pub fn is_recoverable(&self) -> bool {
        self.owned.recoverable
    }

    /// See [`Owned::is_tied`].
    pub fn set_tied(&self, is_tied: bool) {
        self.owned.is_tied.store(is_tied, Relaxed);
    }

    /// If the query can be taken over: where the page ends that has the row after the first `rows`.
    pub fn page_end(&self, rows: u64) -> Option<u64> {
        self.page_after(rows).map(|(end, _)| end)
    }

    /// The same, with the page's checkpoint.
    pub fn page_after(&self, rows: u64) -> Option<(u64, Checkpoint)> {
        let page_ends = self.page_ends.lock();
        page_ends
            .range(rows.saturating_add(1)..)
            .next()
            .map(|(end, checkpoint)| (*end, *checkpoint))
    }

    /// Whether the client's last row came from another term than this. If so, only the journal can
    /// tell whether this term's rows continue the client's.
    pub fn is_foreign(&self, client: Bookmark) -> bool {
        let (Some(last), Some(checkpoint)) = (client.rows.0.checked_sub(1), client.checkpoint)
        else {
            return false;
        };
        let is_own =
            client == self.from || self.page_after(last).is_some_and(|it| it.1 == checkpoint);
        self.owned.recoverable && !is_own
    }

    /// The checkpoint that a client has with the first `rows` rows.
    pub fn checkpoint_at(&self, rows: u64) -> Checkpoint {
        let own = (rows > self.from.rows.0).then(|| self.page_after(rows - 1)).flatten();
        own.map(|(_, checkpoint)| checkpoint).or(self.from.checkpoint).unwrap_or_default()
    }

    /// Waits until the catalog has the journal so far. If that fails, the next coordinator notices by
    /// the client's checkpoint.
    pub async fn await_journal(&self) {
        if let Some(written) = self.owned.journal.write(&self.driver.catalog, self.owned.term) {
            crate::clock::timeout(PATIENCE, written.cancelled()).await;
        }
    }

    /// Ends this term, and not the query.
    pub fn hand_over(&self) {
        self.driver.stop(&self.owned, Error::taken_over());
    }

    pub fn confirm(&self, rows: Rows) {
        let term = self.owned.term;
        self.driver.tell_as(term, Event::Consumed { query: term.query, rows });
    }

    /// Whether the query has been taken over. If so, rows that were read under this term must not
    /// go to a new reader, since the next owner may have made their page anew, in another order.
    pub async fn are_outdated(&self) -> Result<bool> {
        if !self.owned.recoverable {
            return Ok(false);
        }
        let (catalog, Term { query, epoch }) = (self.driver.catalog.clone(), self.owned.term);
        let record = tokio::task::spawn_blocking(move || catalog.query(query));
        Ok(record.await.map_err(Error::internal)??.is_none_or(|it| it.takeovers != epoch))
    }
}

/// Dropping it cancels the query, unless that has been stopped for another reason.
pub struct RunningQuery {
    driver: Driver,
    owned: Arc<Owned>,
    schema: SchemaRef,
    deliveries: UnboundedReceiver<Delivery>,
    /// With the number of the answer's rows before its next batch.
    reading: Option<(Collected, Rows)>,
    /// The rows that the client had before it came here.
    from: Bookmark,
    confirms_itself: bool,
    page_ends: PageEnds,
    submitted: Instant,
    first: Planner,
    /// Set if a view hides rows from its user, who is then shown this in the place of its plans.
    outline: Option<String>,
    last: Option<(Totals, Arc<Ended>)>,
    ended: bool,
    retracted: bool,
}

impl RunningQuery {
    pub(super) fn new(
        driver: Driver,
        owned: Arc<Owned>,
        schema: SchemaRef,
        first: Planner,
        outline: Option<String>,
        from: Bookmark,
    ) -> (Self, UnboundedSender<Delivery>) {
        let (sender, deliveries) = unbounded_channel();
        let submitted = Instant::now();
        owned.spooled.note_reader(false);
        owned.hides_rows.store(outline.is_some(), Relaxed);
        (
            Self {
                driver,
                owned,
                schema,
                deliveries,
                reading: None,
                from,
                confirms_itself: true,
                page_ends: PageEnds::default(),
                submitted,
                first,
                outline,
                last: None,
                ended: false,
                retracted: false,
            },
            sender,
        )
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Whether it begins as one task.
    pub fn is_lookup(&self) -> bool {
        self.first.would_look_up()
    }

    /// From now on the columns come in these types. Flat ones cost nothing.
    pub fn retype(&mut self, schema: SchemaRef) {
        self.schema = schema;
    }

    /// From now on the caller confirms the rows, and a query that can be taken over ends only once
    /// all are confirmed.
    pub fn receipts(&mut self) -> Receipts {
        self.confirms_itself = false;
        let (driver, owned) = (self.driver.clone(), self.owned.clone());
        Receipts { driver, owned, page_ends: self.page_ends.clone(), from: self.from }
    }

    /// Whether a write has started over since this was last asked. If so, all batches before the
    /// latest, or before the end, are void.
    pub fn take_retraction(&mut self) -> bool {
        std::mem::take(&mut self.retracted)
    }

    pub fn totals(&self) -> Totals {
        let last = self.last.as_ref().map(|last| last.0);
        last.unwrap_or_else(|| self.driver.last_totals(&self.owned))
    }

    /// The text of `EXPLAIN ANALYZE`, once the stream has ended.
    pub fn analysis(&self) -> String {
        if let Some(outline) = &self.outline {
            let rows = self.totals().rows_streamed;
            return format!("{outline}{rows} rows in {:.1?}\n", self.submitted.elapsed());
        }
        let mut text = self.first.explain();
        if let Some((totals, ended)) = &self.last {
            text += &ended.planner.explain_run();
            text += &describe_costs(&ended.breakdown(), totals, self.submitted.elapsed());
        }
        text
    }

    fn concealed(&self, error: Error) -> Error {
        match self.outline {
            Some(_) => pivotwell_dialect::barrier::conceal(error, Some(self.owned.term.query)),
            None => error,
        }
    }

    fn poll_batch(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<RecordBatch>>> {
        loop {
            if let Some(error) = self.owned.stopped.watch(cx) {
                return Poll::Ready(Err(error.clone()));
            }
            if let Some((slice, before)) = &mut self.reading {
                if let Some(batch) = ready!(slice.poll_next_unpin(cx)).transpose()? {
                    let (had, rows) =
                        (self.from.rows.0.saturating_sub(before.0) as usize, batch.num_rows());
                    before.0 += rows as u64;
                    if had < rows {
                        let rest = || retyped(&batch.slice(had, rows - had), &self.schema);
                        return Poll::Ready(bounded(|| rest().map(Some).map_err(Error::internal)));
                    }
                    continue;
                }
                if self.confirms_itself {
                    let (term, rows) = (self.owned.term, *before);
                    self.driver.tell_as(term, Event::Consumed { query: term.query, rows });
                }
                self.reading = None;
            }
            match ready!(self.deliveries.poll_recv(cx)) {
                Some(Delivery::Slice { slice: Some(slice), through, checkpoint }) => {
                    let before = Rows(through.0 - slice.rows().0);
                    self.reading = Some((slice, before));
                    self.page_ends
                        .lock()
                        .extend(self.owned.recoverable.then_some((through.0, checkpoint)));
                }
                Some(Delivery::Retraction) => self.retracted = true,
                Some(Delivery::End { outcome, totals, ended, .. }) => {
                    self.last = Some((*totals, ended));
                    let listed_at = (self.owned.term.epoch == 0).then_some(self.owned.began);
                    let excused = |error| self.driver.file_locations.excuse(error, listed_at);
                    return Poll::Ready(
                        outcome.map(|()| None).map_err(excused).map_err(|it| self.concealed(it)),
                    );
                }
                None if self.owned.stopped.get().is_some() => {}
                Some(Delivery::Slice { slice: None, .. }) | None => {
                    return Poll::Ready(Err(Error::internal("a part of the result went missing")));
                }
            }
        }
    }
}

impl Stream for RunningQuery {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.ended {
            return Poll::Ready(None);
        }
        let polled = self.poll_batch(cx);
        self.owned.spooled.note_reader(polled.is_pending());
        let next = ready!(polled).transpose();
        self.ended = !matches!(next, Some(Ok(_)));
        Poll::Ready(next)
    }
}

impl Drop for RunningQuery {
    fn drop(&mut self) {
        if self.last.is_none() {
            // This report can overtake that of whoever stopped the query, so it gives the same reason.
            // After a takeover, a cancellation would make the workers drop what the next owner needs.
            let error = self.owned.stopped.get().cloned().unwrap_or_else(Error::cancelled);
            let term = self.owned.term;
            self.driver.tell_as(term, Event::Stopped { query: term.query, error });
        }
    }
}
