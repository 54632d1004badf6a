//! All that goes into the scheduler, and all that comes out.

use std::sync::Arc;

use pivotwell_planner::Planner;
use pivotwell_protocol::parking::{CpuBudget, Directive, ParkingCause};
use pivotwell_protocol::{
    AttemptId, Checkpoint, Error, ExchangeId, Failure, FileId, Holder, Order, QueryId, Report,
    Result, Rows, Save, Totals, WorkerId,
};

use crate::execution::{Planned, Planning, Replayed};
use crate::scan_task::ScanTask;
use crate::trace::Trace;

#[derive(Debug)]
pub enum Event {
    Submitted {
        query: QueryId,
        user: String,
        planner: Box<Planner>,
        program: bytes::Bytes,
        /// It keeps a journal, so that it can be taken over.
        recoverable: bool,
    },
    /// The catalog has made this coordinator the query's owner.
    TakenOver { user: String, query: Box<Replayed> },
    /// With [`Error::taken_over`], the workers keep its outputs for its next owner.
    Stopped { query: QueryId, error: Error },
    /// Follows at once, for a query that has any but the default.
    Budgeted { query: QueryId, budget: CpuBudget },
    /// It may be repeated.
    Directed { query: QueryId, directive: Directive },
    /// The answer to the oldest unanswered [`Action::Save`].
    Saved { query: QueryId },
    /// A worker's first report is its `Hello`.
    Reported { worker: WorkerId, report: Report },
    /// The worker's stream has ended. That incarnation is gone with all that it held.
    Disconnected { worker: WorkerId },
    /// The answer to [`Action::Collect`].
    Collected { query: QueryId, attempt: AttemptId, outcome: Result<(), Failure> },
    /// The answer to [`Action::Plan`].
    Planned { query: QueryId, planned: Box<Planned> },
    /// The answer to [`Action::Locate`].
    Located { query: QueryId, files: Vec<(FileId, Location)> },
    /// The client has this many rows of the answer.
    Consumed { query: QueryId, rows: Rows },
    /// Time has passed. Only failures and stragglers wait for it.
    Tick,
}

/// Where a stored file is.
#[derive(Debug)]
pub enum Location {
    /// These disks have just said that they have a good copy.
    On(Vec<Arc<Holder>>),
    /// On disks that do not answer, as the error says.
    Away {
        error: Error,
        /// How many of them may yet. The others' workers have come back with another disk.
        silent: usize,
    },
    Nowhere,
}

#[derive(Debug)]
pub enum Action {
    Send {
        worker: WorkerId,
        order: Order,
    },
    /// As [`Self::Send`], once the task's files have been named.
    SendScan {
        worker: WorkerId,
        task: Box<ScanTask>,
    },
    /// [Run](Planning::run) this on another thread, and hand the scheduler the event that comes of it.
    Plan(Planning),
    /// Drop this on another thread, since that takes long.
    Free(Box<dyn std::fmt::Debug + Send>),
    /// End this worker's stream.
    Disconnect {
        worker: WorkerId,
    },
    /// The query has been admitted. A short one may end without this.
    Start {
        query: QueryId,
    },
    /// It has been parked, here or under an earlier owner. The `notice` is for its client.
    Park {
        query: QueryId,
        cause: ParkingCause,
        notice: Error,
    },
    /// It has been resumed, or has lost its place to another user's query, and waits for its turn again.
    Requeue {
        query: QueryId,
    },
    /// Make it durable after those before it, and answer with [`Event::Saved`].
    Save {
        query: QueryId,
        save: Save,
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
        /// A journal that has this save has every page up to this one, exactly as it went out.
        checkpoint: Checkpoint,
    },
    /// A write has started over, so the files that have been released to its session are void.
    Retract {
        query: QueryId,
    },
    /// Ask all disks for these files, and answer with [`Event::Located`].
    Locate {
        query: QueryId,
        files: Vec<FileId>,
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
        planner: Arc<Planner>,
        trace: Box<Trace>,
    },
}
