//! One attempt, from its order to its outcome. All of this runs on a compute thread.
//!
//! An attempt may start again without the coordinator's knowing: with smaller batches when its
//! rows turn out wide, and once with the worker to itself when it runs out of memory.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;
use pivotwell_dialect::size;
use pivotwell_operators::failure::raise;
use pivotwell_operators::join::JoinTable;
use pivotwell_protocol::{
    Bytes, Error, ExchangeId, Failure, Finished, Manifest, SqlState, StageId, Task,
};
use pivotwell_sql::compile::{Progress, Surroundings, compile};
use pivotwell_sql::program::Program;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::broadcast::{Shelf, Supply};
use crate::engine::to_failure;
use crate::memory::{Company, Seat};
use crate::node::Node;
use crate::turns::Due;

/// What all of a query's attempts on this worker share.
pub struct OpenQuery {
    encoded: bytes::Bytes,
    /// Decoded by the first attempt, so that the loop that sends heartbeats never computes.
    program: OnceLock<Result<(Arc<Program>, usize), Failure>>,
    pub shelf: Arc<Shelf>,
    due: Arc<Due>,
    decoders: Arc<Semaphore>,
    /// Of the stages whose rows have proved too wide for full batches.
    batch_rows: Mutex<HashMap<StageId, usize>>,
}

impl OpenQuery {
    pub fn new(program: bytes::Bytes, node: &Node) -> Self {
        Self {
            encoded: program,
            program: OnceLock::new(),
            shelf: node.new_shelf(),
            due: Arc::default(),
            decoders: Arc::new(Semaphore::new(node.hello.slots as usize)),
            batch_rows: Mutex::default(),
        }
    }

    /// The program, and how many rows a batch of `stage` may have.
    fn program(&self, node: &Node, stage: StageId) -> Result<(Arc<Program>, usize), Failure> {
        let decode = || {
            let program = Program::decode(&self.encoded, &node.state).map_err(to_failure)?;
            let rows = size::rows_that_fit(program.widest_constant());
            Ok((Arc::new(program), rows.min(node.state.config().batch_size())))
        };
        let (program, rows) = self.program.get_or_init(decode).clone()?;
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
}

impl Attempt {
    /// Unless it finishes, it leaves nothing in the store. A panic fails only its query.
    pub async fn run(self, node: Arc<Node>) -> Result<Finished, Failure> {
        self.query.due.set(self.task.due);
        let _busy = node.stored.busy();
        let work = AssertUnwindSafe(self.persist(&node)).catch_unwind();
        let (outcome, busy) = node.turns.clone().run(self.query.due.clone(), work).await;
        let mut outcome = outcome.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or_else(|| panic.downcast_ref::<&str>().copied());
            Err(Failure::Query(Error::internal(text.unwrap_or("an attempt panicked"))))
        });
        match &mut outcome {
            Ok(finished) => finished.counts.busy = busy,
            Err(_) => node.store.discard_attempt(self.task.query, self.task.attempt),
        }
        outcome
    }

    async fn persist(&self, node: &Node) -> Result<Finished, Failure> {
        let Task { query, stage, attempt, .. } = self.task;
        let mut wanted = Company::Others;
        loop {
            node.disk.check(query)?;
            let admitted = self.cancelled.run_until_cancelled(node.governor.admit(wanted)).await;
            let seat = admitted.ok_or(Failure::Cancelled)?;
            if seat.company == Company::Alone {
                node.drop_caches();
            }
            let (program, batch_rows) = self.query.program(node, stage)?;
            let frugal = wanted == Company::Alone;
            let error = match self.execute(node, &seat, program, batch_rows, frugal).await {
                Ok(finished) => return Ok(finished),
                Err(error) => error,
            };
            match (size::fitting_rows(&error), to_failure(error)) {
                (Some(rows), _) if batch_rows > 1 => {
                    self.query.narrow(stage, rows.min(batch_rows / 2));
                }
                (_, Failure::Worker(error)) if error.state == SqlState::OUT_OF_MEMORY => {
                    if wanted == Company::Alone {
                        return Err(self.out_of_memory(node, seat.company, error.message));
                    }
                    tracing::info!(%query, %attempt, cause = error.message, "starts again alone");
                    wanted = Company::Alone;
                }
                (_, failure) => return Err(failure),
            }
            node.store.discard_attempt(query, attempt);
            self.progress.restart();
        }
    }

    async fn execute(
        &self,
        node: &Node,
        seat: &Seat,
        program: Arc<Program>,
        batch_rows: usize,
        frugal: bool,
    ) -> datafusion::common::Result<Finished> {
        let surroundings = Surroundings {
            query: self.task.query,
            program,
            manifests: self.manifests.clone(),
            files: node.files.clone(),
            decoders: self.query.decoders.clone(),
            destinations: node.destinations.clone(),
            store: node.store.clone(),
            reader: node.reader.clone(),
            batch_rows,
            frugal,
        };
        let supply = Supply { surroundings, bytes_read: self.progress.broadcast.clone() };
        let lending = self.query.shelf.lend(&self.task.fragment, &supply);
        let loan = self.cancelled.run_until_cancelled(lending).await;
        let loan = loan.unwrap_or(Err(Failure::Cancelled)).map_err(raise)?;
        let plan = compile(&self.task, &supply.surroundings, &loan.broadcasts, &self.progress)?;
        let context = node.context(self.task.query, seat, batch_rows)?;
        node.engine.run(&self.task, plan, context, &self.cancelled).await
    }

    /// If a large broadcast took the room, the join can do without. Otherwise nothing is left to
    /// try, unless other attempts would not make way.
    fn out_of_memory(&self, node: &Node, company: Company, cause: String) -> Failure {
        let broadcasts = self.task.fragment.joins().filter(|join| join.build.broadcast.is_some());
        let sizes = broadcasts.map(|join| (JoinTable::memory_needed(join.build.size), join.id));
        if let Some((needed, join)) = sizes.max()
            && needed.0 as usize > node.governor.budget.row()
        {
            return Failure::Refused { join, needed, available: Bytes(0) };
        }
        let message = format!("the query needs more than a worker's {}", node.hello.memory_budget);
        let error = Error::new(SqlState::OUT_OF_MEMORY, message).with_detail(cause).with_hint(
            "Look for an aggregate that collects many rows into one value, or for very large \
             values in a file. Else raise --worker-memory.",
        );
        match company {
            Company::Alone => Failure::Query(error),
            Company::Others => Failure::Worker(error),
        }
    }
}
