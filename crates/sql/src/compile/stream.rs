//! An operator that is a function from its input's stream to its own.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;

use super::Plan;

pub(super) type Batches = BoxStream<'static, Result<RecordBatch>>;
type Transform = dyn Fn(SendableRecordBatchStream, Arc<TaskContext>) -> Batches + Send + Sync;

#[derive(Clone)]
pub(super) struct StreamExec {
    name: &'static str,
    input: Plan,
    transform: Arc<Transform>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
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
        let (properties, metrics) = (input.properties().clone(), ExecutionPlanMetricsSet::new());
        Self { name, input, transform: Arc::new(transform), properties, metrics }
    }

    pub fn with_schema(self, schema: SchemaRef) -> Self {
        let properties = PlanProperties::clone(&self.properties);
        let properties = properties.with_eq_properties(EquivalenceProperties::new(schema));
        Self { properties: Arc::new(properties), ..self }
    }

    pub fn with_metrics(self, metrics: ExecutionPlanMetricsSet) -> Self {
        Self { metrics, ..self }
    }
}

impl ExecutionPlan for StreamExec {
    fn name(&self) -> &str {
        self.name
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        match <[Plan; 1]>::try_from(children) {
            Ok([input]) => Ok(Arc::new(Self { input, ..Self::clone(&self) })),
            Err(_) => internal_err!("{} has one input", self.name),
        }
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = (self.transform)(self.input.execute(0, context.clone())?, context);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}

impl fmt::Debug for StreamExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}

impl DisplayAs for StreamExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}
