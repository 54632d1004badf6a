//! An operator that is a function from its input's stream to its own.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::ExecutionPlanProperties;
use pivotwell_runtime::exec::{Batches, Exec, Plan};

type Transform = dyn Fn(SendableRecordBatchStream, Arc<TaskContext>) -> Batches + Send + Sync;

pub(super) struct StreamExec {
    name: &'static str,
    input: Plan,
    transform: Box<Transform>,
    order: EquivalenceProperties,
}

impl StreamExec {
    /// It has the input's columns and order.
    pub fn new(
        name: &'static str,
        input: Plan,
        transform: impl Fn(SendableRecordBatchStream, Arc<TaskContext>) -> Batches
        + Send
        + Sync
        + 'static,
    ) -> Self {
        let order = input.equivalence_properties().clone();
        Self { name, input, transform: Box::new(transform), order }
    }

    pub fn with_schema(self, schema: SchemaRef) -> Self {
        Self { order: EquivalenceProperties::new(schema), ..self }
    }

    pub fn with_order(self, order: EquivalenceProperties) -> Self {
        Self { order, ..self }
    }
}

impl Exec for StreamExec {
    fn schema(&self) -> SchemaRef {
        self.order.schema().clone()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        Ok((self.transform)(self.input.execute(0, context.clone())?, context))
    }

    fn order(&self) -> EquivalenceProperties {
        self.order.clone()
    }
}

impl fmt::Display for StreamExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}
