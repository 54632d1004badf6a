//! How an operator that is fast for the common case leaves the rest of its work to DataFusion's,
//! which takes every type and can spill.

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use pivotwell_runtime::exec::{Batches, Exec, Plan};

/// The plan that took over, if any did. It is kept so that what it spills is counted.
#[derive(Default)]
pub struct Handover(OnceLock<Plan>);

impl Handover {
    pub fn run(&self, plan: Plan, context: Arc<TaskContext>) -> Result<Batches> {
        let _ = self.0.set(plan.clone());
        Ok(plan.execute(0, context)?.boxed())
    }

    pub fn plan(&self) -> Option<&Plan> {
        self.0.get()
    }
}

/// A plan that yields `batches`, once.
pub fn feed(schema: SchemaRef, batches: Batches) -> Plan {
    FeedExec { schema, batches: Mutex::new(Some(batches)) }.into_plan()
}

/// The rows of `all`, whose `reservation` lasts until they have been given out.
pub(crate) fn in_batches(
    all: RecordBatch,
    reservation: MemoryReservation,
    context: &TaskContext,
) -> Batches {
    let most = context.session_config().batch_size();
    let next = move |(start, all, reservation): (usize, RecordBatch, _)| {
        let rows = most.min(all.num_rows() - start);
        let part = (rows > 0).then(|| Ok(all.slice(start, rows)));
        std::future::ready(part.map(|part| (part, (start + rows, all, reservation))))
    };
    stream::unfold((0, all, reservation), next).boxed()
}

struct FeedExec {
    schema: SchemaRef,
    batches: Mutex<Option<Batches>>,
}

impl Exec for FeedExec {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn run(&self, _: Arc<TaskContext>) -> Result<Batches> {
        self.batches.lock().take().ok_or_else(|| internal_datafusion_err!("a feed was run twice"))
    }
}

impl fmt::Display for FeedExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FeedExec")
    }
}
