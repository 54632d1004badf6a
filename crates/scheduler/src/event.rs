//! All that goes into the scheduler, and all that comes out.

use pivotwell_planner::Planner;
use pivotwell_protocol::{
    Adaptation, AttemptId, ExchangeId, Failure, Order, QueryId, Report, Result, Rows, Totals,
    WorkerId,
};

use crate::trace::Trace;

#[derive(Debug)]
pub enum Event {
    Submitted {
        query: QueryId,
        user: String,
        planner: Box<Planner>,
        program: bytes::Bytes,
    },
    /// The client has gone, or asks for no more.
    Cancelled {
        query: QueryId,
    },
    /// A worker's first report is its `Hello`.
    Reported {
        worker: WorkerId,
        report: Report,
    },
    /// The worker's stream has ended. That incarnation is gone with all that it held.
    Disconnected {
        worker: WorkerId,
    },
    /// The answer to [`Action::Collect`].
    Collected {
        query: QueryId,
        attempt: AttemptId,
        outcome: Result<(), Failure>,
    },
    /// The client has taken all of a released slice.
    Consumed {
        query: QueryId,
        attempt: AttemptId,
    },
    /// Time has passed. Only failures and stragglers wait for it.
    Tick,
}

#[derive(Debug)]
pub enum Action {
    Send {
        worker: WorkerId,
        order: Order,
    },
    /// End this worker's stream.
    Disconnect {
        worker: WorkerId,
    },
    /// The query has been admitted. A short one may end without this.
    Start {
        query: QueryId,
    },
    /// Make it durable before carrying out any later action for this query.
    Record {
        query: QueryId,
        adaptation: Adaptation,
    },
    /// Fetch and verify all of a result slice, hold it, and answer with [`Event::Collected`].
    Collect {
        query: QueryId,
        attempt: AttemptId,
        exchange: ExchangeId,
        holder: String,
        rows: Rows,
        inline: Option<bytes::Bytes>,
    },
    /// Give a collected slice to the client, after those released before it. With it, the client
    /// has `rows_streamed` rows.
    Release {
        query: QueryId,
        attempt: AttemptId,
        rows_streamed: Rows,
    },
    /// Throw away a collected slice that will never be released.
    Discard {
        query: QueryId,
        attempt: AttemptId,
    },
    /// Close the client's stream after the released slices. No action for the query follows.
    End {
        query: QueryId,
        outcome: Result<()>,
        totals: Totals,
        planner: Box<Planner>,
        trace: Box<Trace>,
    },
}
