//! The join as a node of a physical plan.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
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
use futures::future::BoxFuture;
use pivotwell_protocol::{Bytes, Join, JoinCounts, JoinId, Rows};

use super::JoinTable;
use super::run::Run;
use super::shape::Shape;

/// Where a join's build rows come from.
#[derive(Clone, Debug)]
pub enum BuildSide {
    /// Built, and paid for, by the worker.
    Shared(Arc<JoinTable>),
    /// Read by the task, which reserves memory as it goes and spills when it is refused.
    Own(Arc<dyn ExecutionPlan>),
}

impl BuildSide {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Shared(table) => table.schema(),
            Self::Own(plan) => plan.schema(),
        }
    }
}

/// Takes the [`Marks::columns`](pivotwell_protocol::Marks::columns) of matched build rows, a batch
/// at a time. It has had them all by the time the join's stream ends.
pub type MarkSink = Arc<dyn Fn(RecordBatch) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// What a join has done so far. A probe row counts when its turn comes and not when its batch
/// arrives, so `yielded / probed` is the join's fan-out from the first step on.
#[derive(Debug, Default)]
pub struct JoinCounters {
    join: JoinId,
    pub(super) probed: AtomicU64,
    pub(super) yielded: AtomicU64,
    pub(super) spilled: AtomicU64,
}

impl JoinCounters {
    pub fn counts(&self) -> JoinCounts {
        JoinCounts {
            join: self.join,
            yielded: Rows(self.yielded.load(Relaxed)),
            probed: Rows(self.probed.load(Relaxed)),
            spilled: Bytes(self.spilled.load(Relaxed)),
        }
    }
}

/// Runs a [`Join`] over one partition. Fields are found by name, and yielded as [`Join::output`].
#[derive(Clone)]
pub struct JoinExec {
    pub(super) shape: Arc<Shape>,
    pub(super) probe: Arc<dyn ExecutionPlan>,
    pub(super) build: BuildSide,
    pub(super) marks: Option<MarkSink>,
    pub(super) counters: Arc<JoinCounters>,
    properties: Arc<PlanProperties>,
}

impl JoinExec {
    /// `residual` is the conjunction of [`Join::residual`], bound to [`Self::pair_schema`].
    /// `marks` is given exactly when the join has [`Join::marks`].
    pub fn try_new(
        join: &Join,
        probe: Arc<dyn ExecutionPlan>,
        build: BuildSide,
        residual: Option<Arc<dyn PhysicalExpr>>,
        marks: Option<MarkSink>,
    ) -> Result<Self> {
        if join.marks.is_some() != marks.is_some() {
            return internal_err!("{} must have both marks and a sink, or neither", join.id);
        }
        if matches!(&build, BuildSide::Shared(table) if !table.is_keyed_by(&join.keys)) {
            return internal_err!("{} was given a table with other keys", join.id);
        }
        let shape = Arc::new(Shape::new(join, probe.schema(), build.schema(), residual)?);
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(shape.output.schema.clone()),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Both,
            Boundedness::Bounded,
        ));
        let counters = Arc::new(JoinCounters { join: join.id, ..Default::default() });
        Ok(Self { shape, probe, build, marks, counters, properties })
    }

    /// What a residual sees: the probe side's fields, then the build side's.
    pub fn pair_schema(probe: &Schema, build: &Schema) -> SchemaRef {
        let fields = probe.fields().iter().chain(build.fields());
        Arc::new(Schema::new(fields.cloned().collect::<Vec<_>>()))
    }

    /// They can be read while the join runs.
    pub fn counters(&self) -> Arc<JoinCounters> {
        self.counters.clone()
    }
}

impl fmt::Debug for JoinExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "JoinExec: {} {:?}", self.counters.join, self.shape.kind)
    }
}

impl DisplayAs for JoinExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

impl ExecutionPlan for JoinExec {
    fn name(&self) -> &str {
        "JoinExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        match &self.build {
            BuildSide::Shared(_) => vec![&self.probe],
            BuildSide::Own(build) => vec![&self.probe, build],
        }
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        let residual = self.shape.residual.as_ref();
        residual.map_or(Ok(TreeNodeRecursion::Continue), |residual| visit(&residual.predicate))
    }

    fn with_new_children(
        self: Arc<Self>,
        children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (probe, build) = match (&self.build, children.as_slice()) {
            (BuildSide::Shared(_), [probe]) => (probe.clone(), self.build.clone()),
            (BuildSide::Own(_), [probe, build]) => (probe.clone(), BuildSide::Own(build.clone())),
            _ => return internal_err!("{self:?} cannot take {} children", children.len()),
        };
        Ok(Arc::new(Self { probe, build, ..Self::clone(&self) }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let single =
            |child: &&Arc<dyn ExecutionPlan>| child.output_partitioning().partition_count() == 1;
        if partition != 0 || !self.children().iter().all(single) {
            return internal_err!("{self:?} and its inputs must have one partition");
        }
        let run = Run::new(self.clone(), context);
        let batches = futures::stream::try_unfold(run, |mut run| async move {
            Ok(run.next().await?.map(|batch| (batch, run)))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
