//! The join as a node of a physical plan.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use futures::StreamExt;
use futures::future::BoxFuture;
use pivotwell_protocol::{Bytes, Join, JoinCounts, JoinId, Rows};

use super::JoinTable;
use super::run::Run;
use super::shape::Shape;
use pivotwell_runtime::exec::{Batches, Exec, Plan};

/// Where a join's build rows come from.
#[derive(Clone, Debug)]
pub enum BuildSide {
    /// Built, and paid for, by the worker.
    Shared(Arc<JoinTable>),
    /// Read by the task, which reserves memory as it goes and spills when it is refused.
    Own(Plan),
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
    pub(super) entered: AtomicU64,
    pub(super) tested: AtomicU64,
    pub(super) searched: AtomicU64,
    pub(super) spilled: AtomicU64,
    pub(super) repeats: parking_lot::Mutex<[pivotwell_protocol::repeats::Repeats; 2]>,
    /// The scans of a join in place add the rows that they read.
    pub fetched: Arc<AtomicU64>,
}

impl JoinCounters {
    pub(super) fn of(join: JoinId) -> Self {
        Self { join, ..Self::default() }
    }

    pub fn counts(&self) -> JoinCounts {
        JoinCounts {
            join: self.join,
            yielded: Rows(self.yielded.load(Relaxed)),
            probed: Rows(self.probed.load(Relaxed)),
            entered: Rows(self.entered.load(Relaxed)),
            tested: Rows(self.tested.load(Relaxed)),
            searched: Rows(self.searched.load(Relaxed)),
            fetched: Rows(self.fetched.load(Relaxed)),
            spilled: Bytes(self.spilled.load(Relaxed)),
            repeats: *self.repeats.lock(),
        }
    }
}

/// Runs a [`Join`] over one partition. Fields are found by name, and yielded as [`Join::output`].
#[derive(Clone)]
pub struct JoinExec {
    pub(super) shape: Arc<Shape>,
    pub(super) probe: Plan,
    pub(super) build: BuildSide,
    pub(super) marks: Option<MarkSink>,
    pub(super) counters: Arc<JoinCounters>,
}

impl JoinExec {
    /// `residual` is the conjunction of [`Join::residual`], bound to [`Self::pair_schema`].
    /// `marks` is given exactly when the join has [`Join::marks`].
    pub fn try_new(
        join: &Join,
        probe: Plan,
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
        let counters = Arc::new(JoinCounters::of(join.id));
        Ok(Self { shape, probe, build, marks, counters })
    }

    /// Lets a join that has just been made search its residual.
    pub fn searching(mut self, searcher: Option<Arc<super::Searcher>>) -> Result<Self> {
        let Some(shape) = Arc::get_mut(&mut self.shape) else {
            return internal_err!("{self} is in use already");
        };
        shape.search_by(searcher, &self.probe.schema(), self.build.schema());
        Ok(self)
    }

    /// Lets a join that has just been made yield [narrow](crate::narrow_form) batches.
    pub fn yielding_narrow(mut self) -> Result<Self> {
        let Some(shape) = Arc::get_mut(&mut self.shape) else {
            return internal_err!("{self} is in use already");
        };
        shape.output.is_narrow = true;
        Ok(self)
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

impl fmt::Display for JoinExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "JoinExec: {} {:?}", self.counters.join, self.shape.kind)
    }
}

impl Exec for JoinExec {
    fn schema(&self) -> SchemaRef {
        self.shape.output.schema.clone()
    }

    fn inputs(&self) -> Vec<&Plan> {
        match &self.build {
            BuildSide::Shared(_) => vec![&self.probe],
            BuildSide::Own(build) => vec![&self.probe, build],
        }
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let run = Run::new(self.clone(), context);
        let batches = futures::stream::try_unfold(run, |mut run| async move {
            Ok(run.next().await?.map(|batch| (batch, run)))
        });
        Ok(batches.boxed())
    }
}
