//! One attempt, from its order to its outcome. All of this runs on a compute thread.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use pivotwell_protocol::{Error, ExchangeId, Failure, Finished, Manifest, Task};
use pivotwell_sql::compile::{Progress, Surroundings, compile};
use pivotwell_sql::program::Program;
use tokio_util::sync::CancellationToken;

use crate::broadcast::{Shelf, Supply};
use crate::engine::to_failure;
use crate::node::Node;

/// What all of a query's attempts on this worker share.
pub struct OpenQuery {
    encoded: bytes::Bytes,
    /// Decoded by the first attempt, so that the loop that sends heartbeats never computes.
    program: OnceLock<Result<Arc<Program>, Failure>>,
    pub shelf: Shelf,
}

impl OpenQuery {
    pub fn new(program: bytes::Bytes, node: &Node) -> Self {
        Self { encoded: program, program: OnceLock::new(), shelf: Shelf::new(node.pool.clone()) }
    }

    fn program(&self, node: &Node) -> Result<Arc<Program>, Failure> {
        let decode = || Program::decode(&self.encoded, &node.state).map_err(to_failure);
        self.program.get_or_init(|| decode().map(Arc::new)).clone()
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
        let outcome = AssertUnwindSafe(self.execute(&node)).catch_unwind().await;
        let outcome = outcome.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or_else(|| panic.downcast_ref::<&str>().copied());
            Err(Failure::Query(Error::internal(text.unwrap_or("an attempt panicked"))))
        });
        if outcome.is_err() {
            node.store.discard_attempt(self.task.query, self.task.attempt);
        }
        outcome
    }

    async fn execute(&self, node: &Node) -> Result<Finished, Failure> {
        let surroundings = Surroundings {
            query: self.task.query,
            program: self.query.program(node)?,
            manifests: self.manifests.clone(),
            files: node.files.clone(),
            store: node.store.clone(),
            reader: node.reader.clone(),
        };
        let supply = Supply { surroundings, bytes_read: self.progress.broadcast.clone() };
        let lending = self.query.shelf.lend(&self.task.fragment, &supply);
        let loan =
            self.cancelled.run_until_cancelled(lending).await.ok_or(Failure::Cancelled)??;
        let plan = compile(&self.task, &supply.surroundings, &loan.broadcasts, &self.progress);
        node.engine.run(&self.task, plan.map_err(to_failure)?, &self.cancelled).await
    }
}
