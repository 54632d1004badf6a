//! The conversation between a coordinator and a worker.
//!
//! It runs over one ordered, two-way stream that the worker opens and begins with
//! [`Report::Hello`]. The stream is the worker's incarnation: when it breaks, the worker drops all
//! that it did for this coordinator and connects again as a stranger. So no message is ever lost
//! or repeated without both ends knowing. Only the finished outputs of queries that can be taken
//! over are kept for a while, for their next owner to claim.
//!
//! ```text
//!   coordinator                          worker
//!                   <- Hello
//!     Open ->                            once a query, before all else about it
//!                   <- Holding           if the query has been taken over
//!     Seal ->                            before any task that reads the exchange
//!     Run ->
//!                   <- Heartbeat         several times a second, busy or idle
//!                   <- Ended             exactly once for each Run, also after Cancel or Close
//!                   <- Taken             if a later owner opens the query
//!     Close or Leave ->
//!                   <- Draining          at most once; the coordinator answers by ending the stream
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AttemptId, BroadcastId, Bytes, Error, ExchangeId, FileId, Fragment, HotBucket, JoinId, QueryId,
    Rows, Size, Sketch, Slice, SortBoundary, StageId, Term, Usage,
};

/// How a worker keeps time. A large cluster has a slower pace than the default.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// The time between two heartbeats.
    pub beat: Duration,
    /// How long to wait for another node that says nothing.
    pub patience: Duration,
    /// About how many running attempts one heartbeat may tell of. More take turns.
    pub attempts_a_beat: usize,
}

impl Default for Pace {
    fn default() -> Self {
        let (beat, patience) = (Duration::from_millis(50), Duration::from_secs(2));
        Self { beat, patience, attempts_a_beat: 96 }
    }
}

impl Pace {
    /// Whether the heartbeat with this `number` tells of `attempt`, which is one of so many `running`.
    pub fn tells_of(&self, number: u64, attempt: AttemptId, running: usize) -> bool {
        let turns = running.div_ceil(self.attempts_a_beat.max(1)).max(1) as u64;
        (number + u64::from(attempt.0)).is_multiple_of(turns)
    }

    /// Whether so many `running` attempts take turns. Each turn then also has the attempt's usage.
    pub fn has_turns_for(&self, running: usize) -> bool {
        running > self.attempts_a_beat
    }
}

/// How many other nodes a worker with this budget stays connected to. It keeps as many idle callers,
/// and all those buffers are a part of its memory that nothing can spill.
pub fn most_peers(memory_budget: Bytes) -> usize {
    const BUDGET_FOR_EACH: Bytes = Bytes::mib(3);
    (memory_budget.0 / BUDGET_FOR_EACH.0) as usize + 32
}

/// From a coordinator to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// `program` says what the query's column, expression and table ids mean. From now on, orders of
    /// earlier terms have no effect. A `recoverable` query can be taken over. The pages of hot keys are
    /// read along the `route`.
    Open {
        term: Term,
        program: bytes::Bytes,
        recoverable: bool,
        payer: crate::Payer,
        owners: crate::Owners,
        /// The least memory that any worker has. What this one writes, that one may have to read.
        smallest_budget: Bytes,
        route: crate::Route,
    },
    /// Replaces any earlier manifest of the same exchange, for the tasks that come after it. A
    /// broadcast of the exchange is read along the `route`.
    Seal { query: QueryId, manifest: Arc<Manifest>, route: crate::Route },
    /// Amends the query's manifests, in this order, also for the tasks that are running.
    Moved { query: QueryId, moves: Vec<Move> },
    /// The workers at these addresses are late, and worth waiting for. For a while, reads of their outputs
    /// wait rather than fail.
    Await(Vec<String>),
    /// The coordinator counts the slots. Where tasks outnumber them, the worker gives out turns.
    Run(Task),
    /// When each of these queries is [due](Task::due) now. A task that has been set aside would
    /// otherwise keep the rank that it was sent with, while its query waits for nothing else.
    Due(Vec<(QueryId, Duration)>),
    /// Stops the attempt if it is running, and discards whatever it wrote.
    Cancel { query: QueryId, attempt: AttemptId },
    /// No later task is expected to use this table or filter. One that does builds it again.
    Release { query: QueryId, broadcast: BroadcastId },
    /// Stops and discards everything of the query.
    Close { query: QueryId },
    /// The address of each live coordinator, by its name. The worker works for all of them.
    Coordinators(BTreeMap<String, String>),
    /// Holds until the next one.
    Pace(Pace),
    /// Stops the query's attempts, and keeps its outputs for its next owner.
    Leave { query: QueryId },
    /// To a worn worker: drain, and then start afresh in the same process.
    Restart,
    /// To a worn worker: whether this coordinator needs it too much for a restart now.
    /// The worker tells every coordinator, so that none orders one.
    Pin(bool),
    /// The addresses of the workers to ask for a way round a broken link. Holds until the next one.
    Detours(Vec<String>),
    /// The worker at this address cannot call this one, so the link should be checked from here too.
    Probe(String),
    /// Discards one output of a finished attempt, and keeps its others.
    Discard { query: QueryId, attempt: AttemptId, exchange: ExchangeId },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub query: QueryId,
    pub stage: StageId,
    pub attempt: AttemptId,
    pub fragment: Arc<Fragment>,
    pub slice: Slice,
    /// One for each of the fragment's joins in place.
    pub build_files: Vec<crate::BuildFiles>,
    /// The query's rank in line. The soonest due computes first: see [`Precedence`](crate::Precedence).
    pub due: Duration,
    /// The slot time that the coordinator expects it to take.
    pub expected: Duration,
    /// An earlier attempt was [fatal](Failure::Fatal), so this one is to have the worker to itself.
    pub alone: bool,
    /// A guess at how many tasks will each read a part of its outputs. It changes only their layout.
    pub readers: u32,
    /// Of a task that writes files: the disks that may be given a copy now, in the order of their ids.
    pub disks: Option<Vec<Arc<crate::Holder>>>,
    /// Matters only to a task that writes files.
    pub place: crate::InputPlace,
    /// The disk of its [`Stripe`](crate::Stripe), which gets the first copy of its files.
    pub home: Option<crate::DiskId>,
    /// For a [`Diversion`](crate::Diversion): keys that no other slice has, in ascending order.
    pub own_keys: Vec<crate::Span>,
    /// Nothing is learned from its output, which may therefore share the rows of outputs that it only copies.
    pub is_relay: bool,
}

/// The committed outputs of a sealed exchange. Nothing else is ever read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub exchange: ExchangeId,
    /// The addresses of the workers that hold them.
    pub holders: Vec<String>,
    pub outputs: Vec<OutputLocation>,
    /// Of an excerpt: the position of each of `outputs` in the whole, in rising order.
    pub only: Option<Vec<u32>>,
}

impl Manifest {
    /// The outputs at `positions`, if it lists every one of them.
    pub fn locate(&self, positions: &Range<u32>) -> Option<&[OutputLocation]> {
        let index = |position: u32| match &self.only {
            Some(only) => only.partition_point(|&listed| listed < position),
            None => position as usize,
        };
        let found = self.outputs.get(index(positions.start)..index(positions.end))?;
        (found.len() == positions.len()).then_some(found)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutputLocation {
    pub attempt: AttemptId,
    /// A position in [`Manifest::holders`], if the output has rows.
    pub holder: u32,
    /// All of the output's rows, for the reader to verify. With none, there is nothing to ask for.
    pub rows: Rows,
}

/// An output is now to be read from another attempt, whose rows mean the same but may differ in order
/// and number. A reader that has used some rows of the old one must not go on with the new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub exchange: ExchangeId,
    pub from: AttemptId,
    pub to: AttemptId,
    pub holder: String,
    pub rows: Rows,
}

/// The holder of an output that is lost for good, and is being made again. A reader that needs the output
/// waits for its next [`Move`].
pub const NOWHERE: &str = "";
/// It waits for as long as it had worked and this much more, and then fails with [`Failure::InputMoved`].
pub const LEAST_WAIT_FOR_A_LOST_OUTPUT: Duration = Duration::from_secs(1);

/// All the moves of one query that a worker has been told of.
#[derive(Debug, Default)]
pub struct Moves(BTreeMap<(ExchangeId, AttemptId), Move>);

impl Moves {
    /// A move to [`NOWHERE`] keeps its attempt, and the next one takes its place.
    pub fn add(&mut self, moved: Move) {
        // An output may move back to where it was, which must not make a circle.
        self.0.remove(&(moved.exchange, moved.to));
        self.0.insert((moved.exchange, moved.from), moved);
    }

    /// The move that leads to where the output is now, if it has moved.
    pub fn follow(&self, exchange: ExchangeId, attempt: AttemptId) -> Option<&Move> {
        let next = |attempt| self.0.get(&(exchange, attempt));
        std::iter::successors(next(attempt), |it| next(it.to).filter(|_| it.to != it.from)).last()
    }
}

/// From a worker to a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    Hello(Hello),
    Heartbeat(Heartbeat),
    Ended {
        query: QueryId,
        attempt: AttemptId,
        outcome: Result<Finished, Failure>,
        usage: Box<Usage>,
    },
    /// The attempts of earlier terms whose outputs it has.
    Holding {
        term: Term,
        attempts: Vec<AttemptId>,
    },
    /// The query has a later owner. Comes before the ends of the attempts that this stops. It goes
    /// also to those that have not opened the query here, or have closed it.
    Taken(Term),
    /// The term was refused, because its [`Owners`](crate::Owners) contradict those known here.
    Forked(Term),
    /// The worker wants to leave. It obeys as before, until its stream is ended or its time is up.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub name: String,
    /// Where other nodes read its outputs.
    pub address: String,
    pub version: String,
    pub slots: u32,
    pub memory_budget: Bytes,
    pub disk: crate::Mount,
    /// The rack or the machine that it would fail with.
    pub zone: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The process's peak resident memory.
    pub memory_peak: Bytes,
    pub memory_resident: Bytes,
    /// Those whose [turn](Pace::tells_of) it is.
    pub running: Vec<(QueryId, AttemptId, Counts)>,
    /// How many attempts it runs for other coordinators.
    pub running_for_others: u32,
    pub scratch: Scratch,
    /// The queries that must make room on its disk, each with its error in case that it cannot.
    pub evicted: Vec<(QueryId, Error)>,
    /// The queries whose outputs take too much of its memory to keep track of. They must fail.
    pub evicted_from_memory: Vec<(QueryId, Error)>,
    /// The queries that have an attempt here which makes very long calls. It makes room beside those.
    pub stalled: BTreeSet<QueryId>,
    pub wear: Wear,
    /// Some coordinator has [pinned](Order::Pin) it.
    pub pinned: bool,
    /// What it has found of its links since the last heartbeat, by the address of the other end.
    pub links: Vec<(String, LinkHealth)>,
    pub stalled_readers: Vec<crate::StalledReader>,
    /// Of the queries that have used anything since they were last reported.
    pub usage: Vec<(QueryId, Usage)>,
}

/// The part of a worker's disk that stored tables leave to exchange files and spill files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scratch {
    pub size: Bytes,
    /// By the queries of all coordinators.
    pub used: BTreeMap<QueryId, Bytes>,
}

impl Scratch {
    /// The share that the `chosen` queries use, from 0 to 1.
    pub fn share_of(&self, chosen: impl Fn(QueryId) -> bool) -> f64 {
        let used: u64 = self.used.iter().filter(|it| chosen(*it.0)).map(|it| it.1.0).sum();
        used as f64 / self.size.0.max(1) as f64
    }

    pub fn fill(&self) -> f64 {
        self.share_of(|_| true)
    }
}

/// What attempts that crashed or would not stop have left behind. Only a restart frees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wear {
    #[default]
    None,
    /// The restart can wait until no query needs the worker.
    Light,
    /// The restart is worth computing the worker's outputs again.
    Heavy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkHealth {
    Direct,
    /// Calls go through a third worker.
    Detoured,
    /// Calls go through a coordinator, since no worker leads there.
    Unreachable,
    /// No node that was asked reaches the other end either.
    PeerIsolated,
    /// No node that was asked has answered.
    SelfIsolated,
}

/// What an attempt has done so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    /// Rows that a scan has put to its filters. They tell how far it has got.
    pub scanned: Rows,
    /// Rows that the source has yielded, after its filters.
    pub source: Rows,
    /// One entry for each join step, in the fragment's order.
    pub joins: Vec<JoinCounts>,
    /// Rows that have reached the sink.
    pub written: Rows,
    /// Bytes read from exchanges, local or remote, other than for a broadcast.
    pub shuffled: Bytes,
    /// Bytes read to build a broadcast table or filter. Only the attempt that built it counts them.
    pub broadcast: Bytes,
    pub spilled: Bytes,
    /// The time that it had a core for. Known only once it has finished.
    pub busy: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JoinCounts {
    pub join: JoinId,
    /// Probe rows that have been taken up.
    pub probed: Rows,
    pub yielded: Rows,
    /// Of the first join of a multiway run: the rows that the run has taken up, by any of its joins.
    pub entered: Rows,
    /// Pairs with equal keys that have been put to its residual.
    pub tested: Rows,
    /// Pairs with equal keys among which it has searched by range, instead of testing them all.
    pub searched: Rows,
    /// Of a join in place: the rows that it has read of the build table, before any filter.
    pub fetched: Rows,
    /// Not zero if the build side did not fit, and the task went on partitioned on disk.
    pub spilled: Bytes,
    /// Of the probe side's rows, and of the build side's, if it has measures.
    pub repeats: [crate::repeats::Repeats; 2],
}

impl JoinCounts {
    /// How many of the rows that come to its place in the fragment have had their turn.
    pub fn taken(&self) -> Rows {
        if self.entered.0 > 0 { self.entered } else { self.probed }
    }

    /// The pairs that it has put together, whether or not they passed.
    pub fn made(&self) -> Rows {
        self.yielded.max(self.tested)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finished {
    pub counts: Counts,
    /// The sink's output, then one for each join step that has marks. Empty ones are listed too.
    pub outputs: Vec<Output>,
    /// A small result travels with its report, as the page that the coordinator would have fetched.
    pub inline_result: Option<bytes::Bytes>,
}

/// What one attempt wrote to one exchange.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Output {
    pub exchange: ExchangeId,
    pub size: Size,
    /// Of a hashed output.
    pub hot_buckets: Vec<HotBucket>,
    /// The hashes of the keys that have much of a hot bucket, with about how many rows have each.
    pub hot_keys: Vec<(u64, Rows)>,
    /// Of a sorted output: the keys of up to 64 evenly spaced rows.
    pub samples: Vec<SortBoundary>,
    /// One for each column in [`Sink::sketch`](crate::Sink::sketch).
    pub sketches: Vec<Sketch>,
}

/// Why an attempt left no output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("the attempt was cancelled")]
    Cancelled,
    /// The worker could not reserve the memory for this join's broadcast.
    #[error("the broadcast of {join} was refused: it needs {needed} and {available} is free")]
    Refused { join: JoinId, needed: Bytes, available: Bytes },
    /// A [lookup](crate::Lookup) has passed its limits. Nothing is at fault.
    #[error("the query is too large for one task")]
    TooLarge,
    /// The holder of this attempt's output did not have it whole, or could not be reached by any way.
    #[error("{exchange} could not be read from {holder}: {reason}")]
    Unreadable { exchange: ExchangeId, attempt: AttemptId, holder: String, reason: String },
    /// None of the holders that the task names gave it this stored file. Others may have it by now.
    #[error("{error}")]
    NoCopy { file: FileId, error: Error },
    /// A read lost its way, through no fault of either end.
    #[error("a read was interrupted: {0}")]
    Interrupted(String),
    /// A holder stalled in the middle of an output that has a second source by now.
    #[error("an input has moved while it was being read")]
    InputMoved,
    /// Trouble of this worker's own, such as a full disk. Another worker may do better.
    #[error(transparent)]
    Worker(Error),
    /// Any other attempt would end the same way.
    #[error(transparent)]
    Query(Error),
    /// Its thread or its process died under it, and not by a signal from outside. If the process, other
    /// attempts may be named too.
    #[error(transparent)]
    Fatal(Error),
    /// Its query has most of this worker's disk, and needs more. Another worker may have the room.
    #[error(transparent)]
    Outgrown(Error),
    /// The same, but it is the file system that is full, which may be the doing of something else.
    #[error(transparent)]
    NoSpace(Error),
    /// A join in place has met a key for which its task names no [files](crate::BuildFiles). They were
    /// too many to name, or the bounds in a footer were false.
    #[error("the keys of one slice of {join} are too scattered to be joined in place")]
    Scattered { join: JoinId },
    /// A [lookup](crate::Lookup) has found the keys that lead into a table of many files. Nothing is at fault.
    #[error("a lookup lacks the files of its keys")]
    NeedsFiles(crate::WantedKeys),
}
