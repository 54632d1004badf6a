//! Runs joins over batches in memory. `differential` checks their answers, and `limits` what they
//! may cost.

mod bands;
mod differential;
mod in_place;
mod key_forms;
mod limits;
mod narrow;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Field, Schema};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::memory_pool::GreedyMemoryPool;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{binary, col};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionConfig;
use futures::TryStreamExt;
use parking_lot::Mutex;
use pivotwell_protocol::{Build, ColumnId, Join, JoinId, JoinKey, JoinKind, Size};

use super::{BuildSide, Crew, JoinCounters, JoinExec, JoinTable, MarkSink};
use crate::narrow_form::random::in_random_forms;
use crate::narrow_form::widened;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::exec::Exec;

fn batch(rows: usize, columns: Vec<(u32, ArrayRef)>) -> RecordBatch {
    let field = |(id, column): &(u32, ArrayRef)| {
        Field::new(ColumnId(*id).to_string(), column.data_type().clone(), true)
    };
    let schema = Arc::new(Schema::new(columns.iter().map(field).collect::<Vec<_>>()));
    batch_of(schema, columns.into_iter().map(|(_, column)| column).collect(), rows).unwrap()
}

fn key(probe: u32, build: u32) -> JoinKey {
    JoinKey { probe: ColumnId(probe), build: ColumnId(build), null_safe: false, by_bits: false }
}

struct Trial {
    join: Join,
    probe: RecordBatch,
    build: RecordBatch,
    /// A probe column, and how it must compare with a build column.
    residual: Option<(u32, Operator, u32)>,
    shared: bool,
    memory: usize,
    input_rows: usize,
    batch_rows: usize,
    /// If set, inputs and output are narrow, in forms drawn from this seed.
    forms: Option<u64>,
}

struct Running {
    rows: SendableRecordBatchStream,
    marks: Arc<Mutex<Vec<RecordBatch>>>,
    counters: Arc<JoinCounters>,
    context: Arc<TaskContext>,
}

impl Trial {
    fn new(kind: JoinKind, keys: Vec<JoinKey>, probe: RecordBatch, build: RecordBatch) -> Self {
        let side = Build::default();
        let (residual, output) = (vec![], vec![]);
        let join = Join {
            id: JoinId(0),
            kind,
            keys,
            residual,
            algorithm: Default::default(),
            build: side,
            marks: None,
            measures: Vec::new(),
            output,
        };
        Self {
            join,
            probe,
            build,
            residual: None,
            shared: false,
            memory: usize::MAX / 2,
            input_rows: 8192,
            batch_rows: 8192,
            forms: None,
        }
    }

    fn source(&self, rows: &RecordBatch) -> Arc<dyn ExecutionPlan> {
        let piece = |start| rows.slice(start, self.input_rows.min(rows.num_rows() - start));
        let pieces = Vec::from_iter((0..rows.num_rows()).step_by(self.input_rows).map(piece));
        match self.forms.filter(|_| !pieces.is_empty()) {
            Some(seed) => in_random_forms(&pieces, seed + rows.num_rows() as u64),
            None => MemorySourceConfig::try_new_exec(&[pieces], rows.schema(), None).unwrap(),
        }
    }

    async fn table(&self) -> JoinTable {
        let rows = self.source(&self.build).execute(0, Arc::default()).unwrap();
        JoinTable::build(&self.join.keys, rows, &Crew::default()).await.unwrap()
    }

    fn predicate(&self) -> Option<Arc<dyn PhysicalExpr>> {
        let (left, operator, right) = self.residual?;
        let schema = JoinExec::pair_schema(&self.probe.schema(), &self.build.schema());
        let column = |id| col(&ColumnId(id).to_string(), &schema).unwrap();
        Some(binary(column(left), operator, column(right), &schema).unwrap())
    }

    async fn start(&self) -> Running {
        let pool = Arc::new(GreedyMemoryPool::new(self.memory));
        let runtime = RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc().unwrap();
        let config = SessionConfig::new().with_batch_size(self.batch_rows);
        let context = TaskContext::default().with_runtime(runtime).with_session_config(config);
        let context = Arc::new(context);
        let build = match self.shared {
            true => BuildSide::Shared(Arc::new(self.table().await)),
            false => BuildSide::Own(self.source(&self.build)),
        };
        let marks = Arc::new(Mutex::new(Vec::new()));
        let written = marks.clone();
        let sink: MarkSink = Arc::new(move |batch| {
            written.lock().push(batch);
            Box::pin(async { Ok(()) })
        });
        let sink = self.join.marks.is_some().then_some(sink);
        let probe = self.source(&self.probe);
        let join = JoinExec::try_new(&self.join, probe, build, self.predicate(), sink).unwrap();
        let counters = join.counters();
        let plan = match self.forms {
            Some(_) => widened(join.yielding_narrow().unwrap().into_plan()),
            None => join.into_plan(),
        };
        Running { rows: plan.execute(0, context.clone()).unwrap(), marks, counters, context }
    }
}

impl Running {
    async fn drain(&mut self) -> Vec<RecordBatch> {
        let batches = (&mut self.rows).try_collect().await.unwrap();
        assert_eq!(self.context.memory_pool().reserved(), 0);
        assert_eq!(self.context.runtime_env().disk_manager.used_disk_space(), 0);
        batches
    }

    async fn count(&mut self) -> usize {
        self.drain().await.iter().map(RecordBatch::num_rows).sum()
    }
}
