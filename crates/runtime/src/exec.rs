//! What an operator of ours must say to stand among DataFusion's in a physical plan.
//!
//! Every plan has one partition and bounded inputs, and runs as it was built: no optimizer sees it.
//! That settles most of [`ExecutionPlan`], once, here.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
    PlanProperties,
};
use futures::stream::BoxStream;

pub type Plan = Arc<dyn ExecutionPlan>;
pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Its `Display` is its line in a printed plan.
pub trait Exec: fmt::Display + Send + Sync + Sized + 'static {
    fn schema(&self) -> SchemaRef;

    fn inputs(&self) -> Vec<&Plan> {
        Vec::new()
    }

    /// Its rows, from the first. It starts its inputs itself, when it needs them.
    fn run(&self, context: Arc<TaskContext>) -> Result<Batches>;

    /// What DataFusion's operators above may assume of the rows' order. By default, nothing.
    fn order(&self) -> EquivalenceProperties {
        EquivalenceProperties::new(self.schema())
    }

    fn into_plan(self) -> Plan {
        let one = Partitioning::UnknownPartitioning(1);
        let properties =
            PlanProperties::new(self.order(), one, EmissionType::Both, Boundedness::Bounded);
        Arc::new(Node { exec: self, properties: Arc::new(properties) })
    }
}

/// The operator of ours that `plan` is, if it is of this kind.
pub fn downcast<E: Exec>(plan: &Plan) -> Option<&E> {
    plan.downcast_ref::<Node<E>>().map(|node| &node.exec)
}

/// Rows that are in memory already. Whoever holds them has reserved it.
#[derive(Clone)]
pub struct HeldRows {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
}

impl HeldRows {
    pub fn into_stream(self) -> SendableRecordBatchStream {
        let batches = futures::stream::iter(self.batches.into_iter().map(Ok));
        Box::pin(RecordBatchStreamAdapter::new(self.schema, batches))
    }
}

impl Exec for HeldRows {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn run(&self, _: Arc<TaskContext>) -> Result<Batches> {
        Ok(self.clone().into_stream())
    }
}

impl fmt::Display for HeldRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "HeldRows: batches={}", self.batches.len())
    }
}

struct Node<E> {
    exec: E,
    properties: Arc<PlanProperties>,
}

impl<E: Exec> ExecutionPlan for Node<E> {
    fn name(&self) -> &str {
        std::any::type_name::<E>()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.exec.inputs()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        internal_err!("{} cannot be rewritten", self.exec)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let single = |input: &Plan| input.output_partitioning().partition_count() == 1;
        if partition != 0 || !self.exec.inputs().into_iter().all(single) {
            return internal_err!("{} and its inputs must have one partition", self.exec);
        }
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), self.exec.run(context)?)))
    }
}

impl<E: Exec> fmt::Debug for Node<E> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.exec, f)
    }
}

impl<E: Exec> DisplayAs for Node<E> {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.exec, f)
    }
}
