//! The answers that wait for a reader or have one, by their tickets.
//!
//! An answer has at most one reader, and a new one displaces the last. One that has none for too
//! long is cancelled. A stream ends without an error only after the answer's last row.

mod reading;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use arrow_flight::FlightData;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pivotwell_dialect::holds_plain_numeric;
use pivotwell_protocol::{Bookmark, Error, Identity, Owner, Result, SqlState};
use pivotwell_runtime::batch::is_json;
use pivotwell_runtime::numerics::Rounding;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::contract::ResultId;
use super::pages::{Page, client_schema, paginate};
use pivotwell_coordinator::clock;
use pivotwell_coordinator::driver::Receipts;
use pivotwell_coordinator::memory::Meter;
use pivotwell_coordinator::session::{Answer, ArrowNumeric, Interrupt, unread};
use reading::Backlog;
pub use reading::Confirmations;

/// How long a new ticket may go unused. A driver that cancels just before it reads says nothing.
const TIME_TO_CLAIM: Duration = Duration::from_secs(15);
/// How long a client has to come back after its connection broke.
const TIME_TO_RETURN: Duration = Duration::from_secs(10);
/// How far encoding runs ahead of the socket.
const BATCHES_A_TASK: usize = 8;
const TASKS_AT_ONCE: usize = 3;
/// How long the history gets to take the news of a shutdown.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Results {
    open: Arc<Mutex<HashMap<ResultId, Arc<Delivery>>>>,
    /// Those whose ends the history must hear of.
    pub tasks: TaskTracker,
    shutdown: CancellationToken,
}

/// One answer on its way to its client.
pub struct Delivery {
    pub id: ResultId,
    pub schema: SchemaRef,
    pub interrupt: Interrupt,
    /// Cancelled once there is something to read: a page, the end or an error.
    pub begun: CancellationToken,
    /// Earlier statements of its call have taken effect.
    pub follows_effects: AtomicBool,
    /// It was asked for in a way that Arrow's JDBC driver never asks.
    pub is_unlike_jdbc: AtomicBool,
    /// Cancelled once it has had a reader.
    claimed: CancellationToken,
    owner: Owner,
    /// Whoever has it now, a reader or the timer, lets go when this is cancelled.
    turn: Mutex<CancellationToken>,
    backlog: tokio::sync::Mutex<Backlog>,
    confirmed: watch::Sender<u64>,
    /// Its client has said that it will come, since the timer last looked.
    reminded: AtomicBool,
    /// The workers keep the rows until they are confirmed here, for another coordinator.
    pub receipts: Option<Receipts>,
}

/// What an answer begins after.
pub enum Start {
    /// So many of its query's rows.
    Row(u64),
    /// The commit of its call's changes.
    Commit,
}

pub fn roundings_of(schema: &SchemaRef) -> Arc<[Rounding]> {
    schema.fields().iter().map(|it| Rounding::of(it)).collect()
}

/// What follows: a page, or with `None` the end.
type Next = Result<Option<Page>>;

impl Results {
    pub fn new(shutdown: CancellationToken) -> Self {
        Self { open: Arc::default(), tasks: TaskTracker::new(), shutdown }
    }

    pub async fn add(
        &self,
        owner: &Identity,
        meter: Meter,
        mut answer: Answer,
        interrupt: Interrupt,
        start: Start,
        numeric: ArrowNumeric,
    ) -> Arc<Delivery> {
        let (id, rows) = match (start, answer.query()) {
            (Start::Commit, _) => (ResultId::Committed(rand::random()), 0),
            (Start::Row(rows), Some(query)) => (ResultId::Query(query), rows),
            (Start::Row(rows), None) => (ResultId::Local(rand::random()), rows),
        };
        let (pages, coming) = mpsc::channel(1);
        let schema = client_schema(answer.schema(), numeric);
        // A plain `numeric` is converted with its page, where its error is the client's.
        // So is JSON, which Arrow's cast cannot unwrap inside another value.
        let is_cast = |own| !holds_plain_numeric(own) && !is_json(own);
        if answer.schema().flattened_fields().iter().all(|it| is_cast(it.data_type())) {
            answer.prefer(&schema).await;
        }
        let delivery = Arc::new(Delivery {
            id,
            schema,
            interrupt,
            begun: CancellationToken::new(),
            follows_effects: AtomicBool::default(),
            claimed: CancellationToken::new(),
            owner: owner.into(),
            turn: Mutex::default(),
            backlog: Backlog::new(coming, rows).into(),
            confirmed: watch::Sender::new(rows),
            is_unlike_jdbc: AtomicBool::new(false),
            reminded: AtomicBool::new(false),
            receipts: answer.receipts().await,
        });
        self.tasks.spawn(delivery.pump(answer, numeric, meter, pages, self.shutdown.clone()));
        self.open.lock().insert(delivery.id, delivery.clone());
        self.renew(&delivery);
        delivery
    }

    /// Not even an administrator reads another's rows, which their owner would then miss.
    pub fn find(&self, reader: &Identity, id: ResultId) -> Option<Arc<Delivery>> {
        self.open.lock().get(&id).filter(|it| reader.is(&it.owner)).cloned()
    }

    /// Waits for a reader.
    pub fn renew(&self, delivery: &Arc<Delivery>) {
        tokio::spawn(self.clone().expire(delivery.clone(), delivery.take_turn(), TIME_TO_CLAIM));
    }

    /// The answer's messages, after the rows of `from`. Without `confirmations`, a row counts
    /// as delivered when it is sent, and a reader that goes away cancels the query.
    pub fn read(
        &self,
        delivery: Arc<Delivery>,
        from: Bookmark,
        confirmations: Option<Confirmations>,
    ) -> BoxStream<'static, Result<FlightData>> {
        let (results, turn) = (self.clone(), delivery.take_turn());
        delivery.claimed.cancel();
        let (out, mut messages) = mpsc::channel(1);
        let (verdict, outcome) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            let may_return = confirmations.is_some();
            let reading = turn.run_until_cancelled(delivery.read(from, confirmations, out));
            let Some(ending) = reading.await else { return };
            let failed = matches!(ending, Some(Err(_)));
            ending.map(|ending| verdict.send(ending));
            let patience = if may_return && !failed { TIME_TO_RETURN } else { Duration::ZERO };
            results.expire(delivery, turn, patience).await;
        });
        let displaced = || Error::new(SqlState::OBJECT_IN_USE, "the answer has another reader now");
        let end = stream::once(outcome)
            .filter_map(move |end| async move { end.unwrap_or_else(|_| Err(displaced())).err() });
        stream::poll_fn(move |cx| messages.poll_recv(cx)).map(Ok).chain(end.map(Err)).boxed()
    }

    /// After the shutdown, waits for the queries to end.
    pub async fn ended(&self) {
        self.tasks.close();
        let _ = tokio::time::timeout(FAREWELL_TIMEOUT, self.tasks.wait()).await;
    }

    async fn expire(self, delivery: Arc<Delivery>, turn: CancellationToken, after: Duration) {
        let waiting = async {
            clock::sleep(after).await;
            while delivery.reminded.swap(false, Relaxed) {
                clock::sleep(after).await;
            }
        };
        if turn.run_until_cancelled(waiting).await.is_some() {
            let mut open = self.open.lock();
            if open.get(&delivery.id).is_some_and(|it| Arc::ptr_eq(it, &delivery)) {
                open.remove(&delivery.id);
            }
            delivery.interrupt.close(unread());
        }
    }
}

impl Delivery {
    pub fn remind(&self) {
        self.reminded.store(true, Relaxed);
    }

    fn take_turn(&self) -> CancellationToken {
        let turn = CancellationToken::new();
        std::mem::replace(&mut *self.turn.lock(), turn.clone()).cancel();
        turn
    }

    /// Moves the answer's rows into `pages`. It holds no reference to the delivery, and notices an
    /// interrupt also while nobody takes them.
    fn pump(
        &self,
        mut answer: Answer,
        numeric: ArrowNumeric,
        meter: Meter,
        pages: mpsc::Sender<Next>,
        shutdown: CancellationToken,
    ) -> impl Future<Output = ()> + use<> {
        let (schema, interrupt) = (self.schema.clone(), self.interrupt.clone());
        let (begun, receipts) = (self.begun.clone(), self.receipts.clone());
        let (rows, claimed) = (*self.confirmed.borrow(), self.claimed.clone());
        let roundings = roundings_of(answer.schema());
        async move {
            let moving = async {
                let slice_after = |rows| receipts.as_ref().and_then(|it| it.page_end(rows));
                let batches = stream::try_unfold((&mut answer, rows), |(answer, at)| async move {
                    Ok::<_, Error>(answer.next_ahead(u64::MAX).await?.map(|batch| {
                        let end = at + batch.num_rows() as u64;
                        ((slice_after(at), batch), (answer, end))
                    }))
                });
                let groups = batches.boxed().try_ready_chunks(BATCHES_A_TASK).map_err(|it| it.1);
                let encoding = groups.map_ok(|group| {
                    paginate(group, schema.clone(), numeric, roundings.clone(), meter.clone())
                });
                let mut encoded = pin!(encoding.try_buffered(TASKS_AT_ONCE));
                while let Some(group) = encoded.try_next().await? {
                    begun.cancel();
                    for page in group {
                        let room = meter.unless_hoarding(async { Ok(pages.reserve().await) });
                        interrupt.guard(room).await?.map_err(|_| unread())?.send(Ok(Some(page)));
                    }
                }
                // There is room for as many pages as ever once the reader has taken the last.
                let all_taken = async { Ok(pages.reserve_many(pages.max_capacity()).await) };
                interrupt.guard(meter.unless_hoarding(all_taken)).await?.map_err(|_| unread())?;
                // Of a query that has ended, another coordinator could not even give the columns.
                if receipts.as_ref().is_some_and(Receipts::is_recoverable) {
                    begun.cancel();
                    interrupt.guard(claimed.cancelled().map(Ok)).await?;
                }
                Ok(())
            };
            let stopping = async {
                shutdown.cancelled().await;
                interrupt.close(Error::shutting_down());
                std::future::pending().await
            };
            let ending: Result<()> = tokio::select! {
                ending = moving => ending,
                ending = stopping => ending,
            };
            let ending = match ending {
                Ok(()) => answer.all_sent().await,
                failed => failed,
            };
            if let Err(error) = &ending {
                answer.fail_origin(error);
                answer.fail(error).await;
            }
            interrupt.end();
            begun.cancel();
            let _ = pages.send(ending.map(|()| None)).await;
        }
    }
}
