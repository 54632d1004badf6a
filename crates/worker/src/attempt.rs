//! One attempt, from its order to its outcome. Its work runs in a sandbox, on a compute thread.
//!
//! An attempt may start again without the coordinator's knowing: with smaller batches when its
//! rows turn out wide, once with the worker to itself when it runs out of memory, and whenever
//! another query has been evicted to make room for it.

use std::collections::HashMap;
use std::mem::ManuallyDrop;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::execution::memory_pool::MemoryPool;
use futures::FutureExt;
use parking_lot::Mutex;
use pivotwell_containment::{Breach, Sandbox, restart};
use pivotwell_dialect::size;
use pivotwell_exchange::Sources;
use pivotwell_executor::compile::{NARROW_BATCH_ROWS, Progress, TaskEnv, compile};
use pivotwell_executor::program::Program;
use pivotwell_filestore::QueryReader;
use pivotwell_formats::scan::Files;
use pivotwell_operators::join::JoinTable;
use pivotwell_protocol::{
    AttemptId, Bytes, Error, ExchangeId, Failure, Finished, Manifest, Piece, QueryId, Route,
    SqlState, StageId, StepPositions, Task, TimeUse, Wear,
};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::holdings::Evictions;
use pivotwell_runtime::meter::MemoryGauge;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::broadcast::{BroadcastCache, Supply};
use crate::engine::{breach_to_failure, to_failure, unwound};
use crate::memory::{Company, Seat};
use crate::node::Node;
use crate::turns::Due;
use crate::waits::{Waits, awaited_in};

/// An attempt that has waited so often to be alone is placed again, perhaps on another worker.
const MOST_VAIN_WAITS: u32 = 20;
/// An evicted query goes when its coordinator closes it, and that coordinator may be away.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(5);
const TIME_BETWEEN_LOOKS_FOR_ROOM: Duration = Duration::from_millis(20);
const MOST_FILES_NAMED: usize = 3;

/// A query's decoded program, and how many rows fit a batch. It is many times the size of the
/// encoded one and is not reserved, so it is a cache: an attempt that runs alone drops all of them.
#[derive(Default)]
pub struct ProgramCache(Mutex<Option<Arc<Decoded>>>);

type Decoded = OnceLock<Result<(Arc<Program>, usize), Failure>>;

impl ProgramCache {
    pub fn clear(&self) {
        let decoded = self.0.lock().take();
        drop(decoded);
    }
}

/// What all of a query's attempts on this worker share.
pub struct OpenQuery {
    user: String,
    encoded: bytes::Bytes,
    /// Decoded by the first attempt, so that the loop that sends heartbeats never computes.
    program: Arc<ProgramCache>,
    pub broadcast_cache: Arc<BroadcastCache>,
    pub memory: Arc<MemoryGauge>,
    pub sources: Arc<Sources>,
    pub due: Arc<Due>,
    pub waits: Arc<Waits>,
    files: Arc<Files>,
    pub stored: QueryReader,
    decoders: Arc<Semaphore>,
    /// Of the stages whose rows have proved too wide for full batches.
    batch_rows: Mutex<HashMap<StageId, usize>>,
    /// They are kept here so that one can be taken from an attempt whose thread is lost.
    seats: Mutex<HashMap<AttemptId, Seat>>,
}

impl OpenQuery {
    pub fn new(
        id: QueryId,
        program: bytes::Bytes,
        user: String,
        route: Route,
        node: &Node,
    ) -> Self {
        let stored = node.stored.reader(id, route);
        Self {
            user,
            encoded: program,
            program: node.new_program_cache(),
            broadcast_cache: node.new_broadcast_cache(),
            memory: Arc::default(),
            sources: Arc::default(),
            due: Arc::default(),
            waits: Waits::new(node.hello.slots),
            files: Arc::new(node.files.with(Arc::new(stored.clone()))),
            stored,
            decoders: Arc::new(Semaphore::new(node.hello.slots as usize)),
            batch_rows: Mutex::default(),
            seats: Mutex::default(),
        }
    }

    /// The program, and how many rows a batch of `stage` may have.
    fn program(&self, node: &Node, stage: StageId) -> Result<(Arc<Program>, usize), Failure> {
        let decode = || {
            let program = Program::decode(&self.encoded, &node.state).map_err(to_failure)?;
            let rows = size::rows_that_fit(program.widest_constant());
            Ok((Arc::new(program), rows.min(node.state.config().batch_size())))
        };
        let decoded = self.program.0.lock().get_or_insert_default().clone();
        let (program, rows) = decoded.get_or_init(decode).clone()?;
        Ok((program, self.batch_rows.lock().get(&stage).copied().unwrap_or(rows)))
    }

    fn narrow(&self, stage: StageId, rows: usize) {
        let mut known = self.batch_rows.lock();
        known.entry(stage).and_modify(|known| *known = rows.min(*known)).or_insert(rows);
    }
}

pub struct Attempt {
    pub task: Task,
    pub query: Arc<OpenQuery>,
    /// The query's manifests as they were when the task arrived.
    pub manifests: Arc<HashMap<ExchangeId, Arc<Manifest>>>,
    pub progress: Arc<Progress>,
    pub cancelled: CancellationToken,
    pub sandbox: Arc<Sandbox>,
}

/// A try that ran out of memory.
struct Shortage {
    wanted: Company,
    /// Whether it would not stand beside a long call in place of being alone.
    insists: bool,
    /// What it got.
    company: Company,
    batch_rows: usize,
    /// Set if it was the allocator that refused, and not the pool.
    breach: Option<Breach>,
}

#[derive(Debug, PartialEq)]
enum Remedy {
    Narrow(usize),
    BeAlone,
    Insist,
}

impl Shortage {
    /// What to change for the next try. `None` once everything has been tried.
    fn remedy(&self) -> Option<Remedy> {
        let is_wide = self.batch_rows > NARROW_BATCH_ROWS;
        if is_wide && matches!(self.breach, Some(Breach::Memory { sudden: true, .. })) {
            // Smaller batches may do, and keep nobody else from a seat.
            Some(Remedy::Narrow(NARROW_BATCH_ROWS))
        } else if self.wanted == Company::Others {
            Some(Remedy::BeAlone)
        } else if self.company == Company::Others && !self.insists {
            Some(Remedy::Insist)
        } else {
            // A merge of spilled runs holds a batch of each, and cannot spill those. It reserves
            // only some, so the allocator may be the one to refuse.
            is_wide.then(|| Remedy::Narrow((self.batch_rows / 16).max(NARROW_BATCH_ROWS)))
        }
    }
}

impl Attempt {
    /// Unless it finishes, it leaves nothing in the store. Whatever it does fails only its query.
    /// Once the query is `closed`, it is not waited for even inside one long call.
    pub async fn run(
        self,
        node: Arc<Node>,
        closed: CancellationToken,
    ) -> Result<Finished, Failure> {
        self.query.due.set(self.task.due, self.task.expected);
        let _busy = node.stored.busy();
        let (sandbox, this) = (self.sandbox.clone(), Arc::new(self));
        let work = this.clone().compute(node.clone());
        let stop = async {
            closed.cancelled().await;
            sandbox.stop();
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = node.compute.run(&sandbox, work) => outcome,
            outcome = stop => outcome,
        };
        let outcome = match outcome {
            Ok(outcome) => outcome,
            Err(Breach::Emergency) => Err(this.share_of_blame(&node).await),
            Err(breach) => Err(this.end_by_force(&node, &breach)),
        };
        // The last holder of a query frees its broadcasts, which takes too long for this thread.
        if Arc::strong_count(&this.query) == 1 {
            node.tidy(move |_| drop(this));
        }
        outcome
    }

    fn end_by_force(&self, node: &Node, breach: &Breach) -> Failure {
        let Task { query, attempt, .. } = self.task;
        tracing::warn!(%query, %attempt, ?breach, "an attempt was ended by force");
        self.query.seats.lock().remove(&attempt);
        node.tidy(move |store| store.discard_attempt(query, attempt));
        match breach_to_failure(breach) {
            Failure::Fatal(error) => Failure::Fatal(self.with_its_files(error)),
            other => other,
        }
    }

    /// The whole process is lost, and only an attempt that had a seat can be the cause. Any other
    /// says nothing: it ends with the worker, which counts against no query.
    async fn share_of_blame(&self, node: &Node) -> Failure {
        let Task { query, attempt, alone, .. } = self.task;
        let seat = self.query.seats.lock().remove(&attempt);
        let Some(seat) = seat else { return std::future::pending().await };
        // It is never given back, so every attempt is judged by the seats as they were.
        let seat = ManuallyDrop::new(seat);
        let breach = Breach::Emergency;
        tracing::warn!(%query, %attempt, ?breach, "an attempt was ended by force");
        // One that was to be alone fails its query by being named, so it must really have been.
        let had_all = seat.company == Company::Alone
            && !node.governor.has_anyone_standing()
            && node.compute.lost().threads == 0;
        match !alone || had_all {
            true => Failure::Fatal(self.with_its_files(breach.to_error())),
            false => Failure::Worker(breach.to_error()),
        }
    }

    async fn compute(self: Arc<Self>, node: Arc<Node>) -> Result<Finished, Failure> {
        let Task { query, attempt, .. } = self.task;
        let meter = &self.progress.meter;
        let awaited = || awaited_in(&self.task.fragment, meter.waiting_step());
        let work = self.query.waits.begin(attempt).run(meter.run(self.persist(&node)), awaited);
        let (mut outcome, busy) =
            node.turns.clone().run(self.query.due.clone(), self.task.stage, work).await;
        self.query.seats.lock().remove(&attempt);
        // A thread that was given up may get here after its query has been discarded.
        if outcome.is_err() || self.cancelled.is_cancelled() {
            node.store.discard_attempt(query, attempt);
        }
        outcome.iter_mut().for_each(|finished| finished.counts.busy = busy);
        outcome
    }

    async fn persist(&self, node: &Node) -> Result<Finished, Failure> {
        let Task { query, stage, attempt, alone, .. } = self.task;
        let mut wanted = if alone { Company::Alone } else { Company::Others };
        let mut insists = alone;
        // Once it has tried everything in company it only waits, and counts how often. Two that
        // went on trying could keep each other from being alone for ever.
        let mut crowded: Option<(Error, u32)> = None;
        loop {
            node.disk.check(query)?;
            let (company, pool) = self.take_seat(node, wanted, insists).await?;
            match &mut crowded {
                _ if company == Company::Alone => {}
                Some((error, MOST_VAIN_WAITS)) => return Err(Failure::Worker(error.clone())),
                Some((_, waits)) => {
                    *waits += 1;
                    continue;
                }
                None => {}
            }
            let (mut batch_rows, intrusions) = (0, node.governor.intrusions());
            let evictions = node.evictions().ended;
            let tried = AssertUnwindSafe(async {
                let program;
                (program, batch_rows) = self.query.program(node, stage).map_err(raise)?;
                // DataFusion would spill batches of one row with a write each, which takes minutes.
                let frugal = wanted == Company::Alone || batch_rows == 1;
                self.execute(node, pool, program, batch_rows, frugal).await
            });
            let error = match tried.catch_unwind().await {
                Ok(Ok(finished)) => return Ok(finished),
                Ok(Err(error)) => error,
                Err(payload) => raise(unwound(&*payload)),
            };
            // A library may have caught the unwinding, and made some other error of it.
            let breach = self.sandbox.take_breach();
            let error = breach.as_ref().map_or(error, |it| raise(breach_to_failure(it)));
            match (size::fitting_rows(&error), to_failure(error)) {
                (Some(rows), _) if batch_rows > 1 => {
                    self.query.narrow(stage, rows.min(batch_rows / 2));
                }
                (_, Failure::Worker(error)) if error.state == SqlState::OUT_OF_MEMORY => {
                    let cause = error.message;
                    let remedy = Shortage { wanted, insists, company, batch_rows, breach }.remedy();
                    match remedy {
                        Some(Remedy::Narrow(rows)) => self.query.narrow(stage, rows),
                        Some(Remedy::BeAlone) => wanted = Company::Alone,
                        Some(Remedy::Insist) => insists = true,
                        None => {
                            let was_disturbed = node.governor.intrusions() != intrusions;
                            match self.out_of_memory(node, company, was_disturbed, cause.clone()) {
                                Failure::Worker(it)
                                    if it.state == SqlState::INSUFFICIENT_RESOURCES =>
                                {
                                    crowded = Some((it, 0));
                                }
                                failure @ Failure::Query(_) => {
                                    node.store.bookkeeping().make_room_for(query);
                                    self.await_room(node, evictions, failure).await?;
                                }
                                failure => return Err(failure),
                            }
                        }
                    }
                    let how = if wanted == Company::Alone { "alone" } else { "narrower" };
                    tracing::info!(%query, %attempt, cause, "starts again {how}");
                }
                (_, Failure::Worker(error)) if error.state == SqlState::DISK_FULL => {
                    self.await_room(node, evictions, Failure::Worker(error)).await?;
                }
                (_, failure) => return Err(failure),
            }
            node.store.discard_attempt(query, attempt);
            self.progress.restart();
        }
    }

    /// Waits for the queries that are being evicted. Returns `failure`, unless more have gone than
    /// `gone_before` its last try.
    async fn await_room(
        &self,
        node: &Node,
        gone_before: u64,
        failure: Failure,
    ) -> Result<(), Failure> {
        let Task { query, attempt, .. } = self.task;
        node.store.discard_attempt(query, attempt);
        self.query.seats.lock().remove(&attempt);
        let is_over = || matches!(node.evictions(), Evictions { begun, ended } if begun == ended);
        let waiting = tokio::time::timeout(LONGEST_WAIT_FOR_ROOM, async {
            while !is_over() {
                tokio::time::sleep(TIME_BETWEEN_LOOKS_FOR_ROOM).await;
            }
        });
        let waiting = self.query.waits.during(attempt, TimeUse::Memory, waiting);
        match (self.cancelled.run_until_cancelled(waiting).await, failure) {
            (None, _) => Err(Failure::Cancelled),
            _ if node.evictions().ended > gone_before => Ok(()),
            (Some(Err(_)), Failure::Query(error)) => Err(Failure::Worker(error)),
            (_, failure) => Err(failure),
        }
    }

    /// Gives up any seat that it has, and waits for another. A query that has none does not wait
    /// behind a long call, unless it `insists`.
    async fn take_seat(
        &self,
        node: &Node,
        wanted: Company,
        insists: bool,
    ) -> Result<(Company, Arc<dyn MemoryPool>), Failure> {
        let seats = &self.query.seats;
        seats.lock().remove(&self.task.attempt);
        let may_stand = || !insists && node.compute.is_stalled() && seats.lock().is_empty();
        let admitted = self.cancelled.run_until_cancelled(node.governor.admit(
            &self.query.user,
            wanted,
            may_stand,
        ));
        let admitted = self.query.waits.during(self.task.attempt, TimeUse::Memory, admitted);
        let seat = admitted.await.ok_or(Failure::Cancelled)?;
        if restart::is_emergency() {
            return Err(Failure::Cancelled);
        }
        let (company, pool) = (seat.company, seat.pool.clone());
        seats.lock().insert(self.task.attempt, seat);
        if company == Company::Alone {
            node.drop_caches();
        }
        Ok((company, pool))
    }

    async fn execute(
        &self,
        node: &Node,
        pool: Arc<dyn MemoryPool>,
        program: Arc<Program>,
        batch_rows: usize,
        frugal: bool,
    ) -> datafusion::common::Result<Finished> {
        let task_env = TaskEnv {
            query: self.task.query,
            program,
            manifests: self.manifests.clone(),
            files: self.query.files.clone(),
            decoders: self.query.decoders.clone(),
            destinations: node.destinations.of(&self.task),
            store: node.store.clone(),
            reader: node.reader.following(self.query.sources.clone(), None),
            batch_rows,
            frugal,
        };
        let mut supply = Supply { task_env, bytes_read: self.progress.broadcast.clone() };
        let meter = &self.progress.meter;
        let lending = self.query.broadcast_cache.lend(&self.task.fragment, &supply, meter);
        let lending = self.query.waits.during(self.task.attempt, TimeUse::Broadcast, lending);
        let loan = self.cancelled.run_until_cancelled(lending).await;
        let loan = loan.unwrap_or(Err(Failure::Cancelled)).map_err(raise)?;
        supply.task_env.reader =
            node.reader.following(self.query.sources.clone(), Some(self.task.attempt));
        let plan = compile(&self.task, &supply.task_env, &loan.broadcasts, &self.progress)?;
        let pool = meter.watch(pool, self.query.memory.clone());
        let context =
            node.context(self.task.query, pool, batch_rows, self.progress.spilled.clone())?;
        let running = crate::engine::run(&self.task, plan, context, &self.cancelled);
        let sink = StepPositions::of(&self.task.fragment).sink;
        let finished = meter.during(sink, running).await?;
        meter.add_output(sink, finished.outputs[0].size);
        Ok(finished)
    }

    /// If a large broadcast took the room, the join can do without. Otherwise nothing is left to
    /// try, unless other attempts would not make way.
    fn out_of_memory(
        &self,
        node: &Node,
        company: Company,
        was_disturbed: bool,
        cause: String,
    ) -> Failure {
        let broadcasts = self.task.fragment.joins().filter(|join| join.build.broadcast.is_some());
        let sizes = broadcasts.map(|join| (JoinTable::memory_needed(join.build.size), join.id));
        if let Some((needed, join)) = sizes.max()
            && needed.0 as usize > node.governor.budget.row()
        {
            return Failure::Refused { join, needed, available: Bytes(0) };
        }
        if company != Company::Alone {
            let error = Error::new(SqlState::INSUFFICIENT_RESOURCES, "other tasks have the memory");
            return Failure::Worker(error.with_detail(cause));
        }
        let message = format!("the query needs more than a worker's {}", node.hello.memory_budget);
        let error = Error::new(SqlState::OUT_OF_MEMORY, message).with_detail(cause).with_hint(
            "Look for an aggregate that collects many rows into one value, or for very large \
             values in a file. Else raise --worker-memory.",
        );
        let had_all =
            !was_disturbed && !node.governor.has_anyone_standing() && node.wear() != Wear::Heavy;
        let error = self.with_its_files(error);
        if had_all { Failure::Query(error) } else { Failure::Worker(error) }
    }

    /// A damaged file can be the cause as well as the query.
    fn with_its_files(&self, error: Error) -> Error {
        let files = self.task.slice.pieces.iter().filter_map(|piece| match piece {
            Piece::Rows(rows) if rows.file.stored.is_none() => Some(rows.file.location.as_str()),
            _ => None,
        });
        let mut files: Vec<_> = files.filter(|location| !location.is_empty()).collect();
        files.dedup();
        let named = match files.split_at_checked(MOST_FILES_NAMED) {
            _ if files.is_empty() => return error,
            Some((first, rest @ [_, ..])) => {
                format!("{} and {} more", first.join(", "), rest.len())
            }
            _ => files.join(", "),
        };
        let cause = error.detail.as_ref().map(|it| format!("{it}. ")).unwrap_or_default();
        error.with_detail(format!("{cause}The task was reading {named}."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a task that never fits tries, on a worker that it can have to itself.
    fn remedies(sudden: Option<bool>) -> Vec<Remedy> {
        let (mut wanted, mut batch_rows, mut tried) = (Company::Others, 8192, Vec::new());
        loop {
            let breach = sudden.map(|sudden| Breach::Memory { wanted: 1 << 20, sudden });
            let shortage = Shortage { wanted, insists: false, company: wanted, batch_rows, breach };
            let Some(remedy) = shortage.remedy() else { return tried };
            match remedy {
                Remedy::Narrow(rows) => batch_rows = rows,
                Remedy::BeAlone | Remedy::Insist => wanted = Company::Alone,
            }
            tried.push(remedy);
        }
    }

    #[test]
    fn p13_the_smallest_batches_are_tried_alone_whether_the_pool_or_the_allocator_refuses() {
        use Remedy::{BeAlone, Narrow};
        assert_eq!(remedies(None), [BeAlone, Narrow(512), Narrow(NARROW_BATCH_ROWS)]);
        assert_eq!(remedies(Some(false)), remedies(None));
        assert_eq!(remedies(Some(true)), [Narrow(NARROW_BATCH_ROWS), BeAlone]);
    }
}
