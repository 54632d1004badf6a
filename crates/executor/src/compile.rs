//! Turns a task into a physical plan of one partition.
//!
//! ```text
//!   ScanExec or ExchangeReadExec -> JoinExec or one of DataFusion's operators -> ... -> SinkExec
//! ```
//!
//! The plan is built as the fragment says, and no optimizer sees it: the planner has decided.
//! Between any two steps, each field is named by its [`ColumnId`], is nullable, and has the
//! program's type. A batch with no columns still has its row count.

mod aggregate;
pub mod changes;
mod condition;
mod divert;
mod guard;
mod in_place;
mod local;
mod lookup;
mod metered;
mod operator;
mod project;
mod sink;
mod stream;
#[cfg(test)]
mod tests;
mod unnest;
mod wide_sort;
mod window;
mod write;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, conjunction_opt};
use pivotwell_exchange::{ExchangeReadExec, ExchangeReader, OutputStore};
use pivotwell_formats::scan::{self, Files, ScanExec};
use pivotwell_operators::join::{
    BuildSide, Chain, Granter, JoinExec, JoinTable, MultiwayExec, Searcher,
};
use pivotwell_operators::kernels;
use pivotwell_operators::narrow_form::widened;
use pivotwell_operators::runtime_filter::KeyFilter;
use pivotwell_protocol::{
    Aggregate, Algorithm, Blocks, BroadcastId, ColumnId, ExchangeId, ExprId, FileRows, Join,
    JoinKind, Manifest, Operator, Piece, QueryId, ROW_POSITION, Scan, Side, Source, Step,
    StepPositions, Task, Value,
};
use pivotwell_runtime::exec::{Exec, HeldRows, Plan};
use tokio::sync::Semaphore;

pub use self::condition::searchable;
pub use self::local::run_locally;
use self::lookup::{LookupExec, PartRows};
use self::metered::metered;
use self::project::ProjectExec;
use self::sink::Outputs;
pub use self::sink::{Progress, SinkExec};
pub use self::write::Destinations;
use crate::program::{Program, Table, column_id};

/// What a worker knows of a query and has for it, at the moment when a task arrives.
#[derive(Clone)]
pub struct TaskEnv {
    pub query: QueryId,
    pub program: Arc<Program>,
    pub manifests: Arc<HashMap<ExchangeId, Arc<Manifest>>>,
    pub files: Arc<Files>,
    /// One for each slot, for the query's scans of far files.
    pub decoders: Arc<Semaphore>,
    pub destinations: Arc<Destinations>,
    pub store: OutputStore,
    pub reader: ExchangeReader,
    /// The batch size of the context in which the plan will run.
    pub batch_rows: usize,
    /// The attempt has run out of memory before, so nothing is used that cannot spill.
    pub frugal: bool,
}

/// The rows in a batch after an allocation has been refused. A function that makes much of each row
/// may then fit, and is still not called for every one.
pub const NARROW_BATCH_ROWS: usize = 32;

/// How much speed an attempt gives up to need less memory.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Thrift {
    None,
    /// Nothing is used that cannot spill.
    Frugal,
    /// Its batches are also tiny, so nothing is used that minds only their count of rows.
    Utmost,
}

impl Thrift {
    fn of(frugal: bool, batch_rows: usize) -> Self {
        match (frugal, batch_rows) {
            (false, _) => Self::None,
            (true, ..=NARROW_BATCH_ROWS) => Self::Utmost,
            (true, _) => Self::Frugal,
        }
    }
}

/// What the worker has built for a task. Every broadcast table is here. A filter may not be.
#[derive(Default)]
pub struct Broadcasts {
    pub tables: HashMap<BroadcastId, Arc<JoinTable>>,
    pub filters: HashMap<BroadcastId, Arc<KeyFilter>>,
    /// Pays for further indexes of the tables. Without it, joins keep their planned order.
    pub granter: Option<Granter>,
}

impl TaskEnv {
    /// A plan that reads these columns of `blocks`, and adds their size to `bytes`.
    pub fn read(
        &self,
        blocks: &[Blocks],
        columns: &[ColumnId],
        bytes: &Arc<AtomicU64>,
    ) -> Result<ExchangeReadExec> {
        let manifests = |exchange| self.manifests.get(&exchange).cloned();
        let schema = self.program.schema(columns)?;
        self.reader.read(self.query, blocks, schema, manifests, bytes.clone())
    }
}

/// The plan of one attempt. It counts into `progress` as it runs.
pub fn compile(
    task: &Task,
    task_env: &TaskEnv,
    broadcasts: &Broadcasts,
    progress: &Arc<Progress>,
) -> Result<SinkExec> {
    let outputs = Outputs::new(task, &task_env.store);
    let mut compiler =
        Compiler { task, task_env, broadcasts, progress, outputs, earlier: &[], first_step: 0 };
    let plan = compiler.pipeline()?;
    let (plan, sink) = write::if_asked(guard::before(None, plan), &task.fragment.sink, task_env)?;
    SinkExec::try_new(plan, &sink, compiler.outputs, progress.clone())
}

/// Such a step costs less than measuring it would.
fn only_renames(step: &Step) -> bool {
    let is_computed = |column: &(_, Value)| matches!(column.1, Value::Expr(_));
    matches!(step, Step::Apply(Operator::Project(columns)) if !columns.iter().any(is_computed))
}

/// Not with grouping sets: DataFusion fails if it must spill them in one step.
fn merges(step: &Step, partial: &Aggregate) -> bool {
    partial.sets.is_none()
        && matches!(step, Step::Apply(Operator::FinalAggregate(merged)) if merged == partial)
}

struct Compiler<'a> {
    task: &'a Task,
    task_env: &'a TaskEnv,
    broadcasts: &'a Broadcasts,
    progress: &'a Arc<Progress>,
    outputs: Outputs,
    /// For a part of a lookup: the parts before it, and the position at which its source is metered.
    earlier: &'a [PartRows],
    first_step: usize,
}

impl Compiler<'_> {
    /// The source and the steps.
    fn pipeline(&mut self) -> Result<Plan> {
        let Self { task, task_env, progress, first_step, .. } = *self;
        let source = self.source()?;
        let schema = source.schema();
        let mut plan =
            ProjectExec::rename(source, schema)?.counting(&progress.source).into_narrow_plan()?;
        plan = metered(&progress.meter, first_step + StepPositions::SOURCE, plan);
        let program = &task_env.program;
        let mut steps = task.fragment.steps.iter().enumerate().peekable();
        while let Some((position, step)) = steps.next() {
            plan = guard::before(Some(step), plan);
            plan = match step {
                Step::Join(join) => match self.chain(position) {
                    Some(chain) => {
                        steps.nth(chain.joins.len() - 2);
                        let exec = MultiwayExec::try_new(chain, plan)?;
                        exec.counters()
                            .iter()
                            .for_each(|counters| progress.watch(counters.clone()));
                        exec.into_plan()
                    }
                    None => self.join(join, plan)?,
                },
                Step::Apply(Operator::PartialAggregate(partial))
                    if steps.next_if(|next| merges(next.1, partial)).is_some() =>
                {
                    aggregate::whole(
                        program,
                        partial,
                        plan,
                        Thrift::of(task_env.frugal, task_env.batch_rows),
                    )?
                }
                Step::Apply(Operator::Divert(diversion)) => {
                    divert::divert(diversion, &task.own_keys, plan, &mut self.outputs)?
                }
                Step::Apply(Operator::Narrow(narrowing)) => {
                    aggregate::narrow(narrowing, plan, task_env)?
                }
                Step::Apply(Operator::Window(window)) if window::is_divided(window) => {
                    window::in_ranges(window, plan, &task.slice, task_env)?
                }
                Step::Apply(operator) => {
                    operator::apply(program, operator, plan, task_env.batch_rows, task_env.frugal)?
                }
            };
            // Steps that run as one operator are counted to the last of them.
            let next = steps.peek().map_or(task.fragment.steps.len(), |next| next.0);
            if !only_renames(step) {
                plan = metered(&progress.meter, first_step + StepPositions::step(next - 1), plan);
            }
        }
        Ok(plan)
    }

    fn source(&mut self) -> Result<Plan> {
        let (mut rows, mut blocks) = (Vec::new(), Vec::new());
        for piece in self.task.slice.pieces.iter().cloned() {
            match piece {
                Piece::Rows(piece) => rows.push(piece),
                Piece::Blocks(piece) => blocks.push(piece),
            }
        }
        match &self.task.fragment.source {
            Source::Scan(scan) if blocks.is_empty() => self.scan(scan, rows),
            Source::Exchange { columns } if rows.is_empty() => {
                let mut read = self.task_env.read(&blocks, columns, &self.progress.shuffled)?;
                if self.task.is_relay && self.task.fragment.steps.is_empty() {
                    self.outputs.members = read.take_members(&self.task.fragment.sink);
                }
                Ok(read.into_plan())
            }
            Source::Lookup(_) => {
                let (task, task_env) = (self.task.clone(), self.task_env.clone());
                let schema = task_env.program.schema(&task.fragment.sink.columns)?;
                Ok(LookupExec { task, task_env, progress: self.progress.clone(), schema }
                    .into_plan())
            }
            _ => internal_err!("the slice of {} does not fit its source", self.task.attempt),
        }
    }

    fn scan(&self, scan: &Scan, pieces: Vec<FileRows>) -> Result<Plan> {
        let program = &self.task_env.program;
        let (stored, ids): (Vec<_>, Vec<_>) = scan.fields.iter().copied().unzip();
        let fields = program.schema(&ids)?;
        let position_field = stored.iter().position(|&field| field == ROW_POSITION);
        let (table, sample) = match program.table(scan.table)? {
            Table::Sampled(table, sample) => (table.as_ref(), Some(*sample)),
            whole => (whole, None),
        };
        let source = match table {
            Table::Parquet { schema, .. } => {
                let columns = Arc::new(scan::columns_at(schema, &stored)?);
                scan::Source::Parquet {
                    files: self.task_env.files.clone(),
                    stored: Arc::new(scan::Stored {
                        columns,
                        table: schema.clone(),
                        fits: crate::file_types::fits,
                        cast: crate::cast::cast,
                    }),
                    decoders: self.task_env.decoders.clone(),
                }
            }
            Table::Csv { schema, csv } => scan::Source::Csv {
                files: self.task_env.files.clone(),
                csv: csv.clone(),
                columns: schema.clone(),
                positions: stored,
                cast: crate::cast::cast,
            },
            table => {
                let table = table.clone();
                scan::Source::Computed(Box::new(move |rows| {
                    Ok(table.rows(rows)?.project(&stored)?)
                }))
            }
        };
        let filters = scan.filters.iter().map(|&filter| program.scalar(filter, &fields));
        let runtime_filters = scan.runtime_filters.iter().filter_map(|wanted| {
            let filter = self.broadcasts.filters.get(&wanted.id)?;
            Some(position(&fields, wanted.column).map(|field| (field, filter.clone())))
        });
        let key_ranges = scan.key_ranges.iter().map(|&(column, span)| {
            let field = position(&fields, column)?;
            Ok((field, Arc::new(KeyFilter::of_range(fields.field(field).data_type(), span))))
        });
        Ok(ScanExec::try_new(scan::Scan {
            source,
            pieces,
            sample,
            position_field,
            filters: filters.collect::<Result<_>>()?,
            decodes_rejected_rows: program.reads_hiding_view(),
            runtime_filters: key_ranges.chain(runtime_filters).collect::<Result<_>>()?,
            output: scan.output.iter().map(|&id| position(&fields, id)).collect::<Result<_>>()?,
            fields,
            scanned: self.progress.scanned.clone(),
        })?
        .into_narrow_plan())
    }

    /// The joins from the step at `first` on, if they may take any order and one could matter.
    fn chain(&self, first: usize) -> Option<Chain> {
        let fragment = &self.task.fragment;
        let multiway = fragment.multiways.iter().find(|it| it.first == first)?.clone();
        let joins =
            fragment.steps.iter().skip(first).take(multiway.needs.len()).map(|step| match step {
                Step::Join(join) => Some((
                    join.clone(),
                    self.broadcasts.tables.get(&join.build.broadcast?)?.clone(),
                )),
                Step::Apply(_) => None,
            });
        let program = self.task_env.program.clone();
        let (shared, granter) = (program.clone(), self.broadcasts.granter.clone());
        let chain = Chain {
            joins: joins.collect::<Option<_>>()?,
            multiway,
            bind: Box::new(move |conjuncts, pair| residual(&program, conjuncts, pair)),
            bind_search: Box::new(move |join, probe, build| {
                searcher(&shared, join, [probe, build], granter.clone())
            }),
            granter: self.broadcasts.granter.clone()?,
        };
        chain.may_multiply().then_some(chain)
    }

    fn join(&mut self, join: &Join, probe: Plan) -> Result<Plan> {
        let TaskEnv { program, .. } = self.task_env;
        let build = match join.build.broadcast {
            Some(id) => match self.broadcasts.tables.get(&id) {
                Some(table) => BuildSide::Shared(table.clone()),
                None => return internal_err!("{id} has not been built"),
            },
            None if join.build.in_place.is_some() => {
                let schema = program.schema(&join.build.columns)?;
                BuildSide::Own(HeldRows { schema, batches: Vec::new() }.into_plan())
            }
            None if !self.earlier.is_empty() => {
                let side = lookup::part_of(self.earlier, &join.build.side)?.clone().into_plan();
                BuildSide::Own(select(program, side, &join.build.columns)?)
            }
            None => {
                let blocks = self.task.slice.part_of(&join.build.side);
                let shuffled = &self.progress.shuffled;
                let side = self.task_env.read(&blocks, &join.build.columns, shuffled)?;
                BuildSide::Own(side.into_plan())
            }
        };
        // A first match is searched for in a table of the candidates. If those are the planned probe
        // side, the task has whole buckets of both sides, so it can exchange them.
        let mut mirrored;
        let (join, probe, build) = match build {
            BuildSide::Own(preserved)
                if join.kind == JoinKind::Outer(Side::Build)
                    && keeps_first_match(program, join) =>
            {
                mirrored = Join { kind: JoinKind::Outer(Side::Probe), ..join.clone() };
                mirrored
                    .keys
                    .iter_mut()
                    .for_each(|it| std::mem::swap(&mut it.probe, &mut it.build));
                (&mirrored, preserved, BuildSide::Own(probe))
            }
            build => (join, probe, build),
        };
        let granter = join.build.broadcast.and(self.broadcasts.granter.clone());
        let searcher = searcher(program, join, [&probe.schema(), &build.schema()], granter)?;
        let pair = JoinExec::pair_schema(&probe.schema(), &build.schema());
        let residual = residual(program, &join.residual, &pair)?;
        let marks = match &join.marks {
            Some(marks) => {
                Some(self.outputs.side_output(&marks.sink(), &*program.schema(&marks.columns)?)?)
            }
            None => None,
        };
        let exec = JoinExec::try_new(join, probe, build, residual, marks)?.searching(searcher)?;
        let exec = exec.yielding_narrow()?;
        self.progress.watch(exec.counters());
        Ok(widened(match &join.build.in_place {
            Some(in_place) => self.in_place(join, in_place, exec)?,
            None => exec.into_plan(),
        }))
    }
}

fn is_first_match(program: &Program, conjunct: ExprId) -> bool {
    program.expr(conjunct).is_ok_and(|it| pivotwell_dialect::first_match_order(it).is_some())
}

fn keeps_first_match(program: &Program, join: &Join) -> bool {
    join.residual.iter().any(|&conjunct| is_first_match(program, conjunct))
}

fn searcher(
    program: &Program,
    join: &Join,
    [probe, build]: [&SchemaRef; 2],
    granter: Option<Granter>,
) -> Result<Option<Arc<Searcher>>> {
    if join.algorithm == Algorithm::Hash && !keeps_first_match(program, join) {
        return Ok(None);
    }
    let residual = join.residual.iter().map(|&id| program.expr(id)).collect::<Result<Vec<_>>>()?;
    Ok(searchable(&residual, probe, build)?.and_then(|it| Searcher::new(join, it, granter)))
}

fn residual(
    program: &Program,
    conjuncts: &[ExprId],
    pair: &SchemaRef,
) -> Result<Option<Arc<dyn PhysicalExpr>>> {
    let tests = conjuncts.iter().filter(|&&conjunct| !is_first_match(program, conjunct));
    let conjuncts = tests.map(|&conjunct| program.scalar(conjunct, pair));
    let all = conjunction_opt(conjuncts.collect::<Result<Vec<_>>>()?);
    all.map(|all| kernels::accelerated(all, pair)).transpose()
}

fn position(schema: &Schema, id: ColumnId) -> Result<usize> {
    let found = schema.fields().iter().position(|field| column_id(field.name()) == Some(id));
    found.ok_or_else(|| internal_datafusion_err!("a step reads {id}, which is not in its input"))
}

fn column(schema: &Schema, id: ColumnId) -> Result<Arc<dyn PhysicalExpr>> {
    let position = position(schema, id)?;
    Ok(Arc::new(Column::new(schema.field(position).name(), position)))
}

fn columns_of(schema: &Schema) -> Result<Vec<ColumnId>> {
    let ids = schema.fields().iter().map(|field| column_id(field.name()));
    ids.collect::<Option<_>>()
        .ok_or_else(|| internal_datafusion_err!("a field has no id: {schema}"))
}

/// These columns of `input`, in this order.
fn select(program: &Program, input: Plan, columns: &[ColumnId]) -> Result<Plan> {
    let schema = input.schema();
    let values = columns.iter().map(|&id| column(&schema, id)).collect::<Result<_>>()?;
    ProjectExec::try_new(input, values, program.schema(columns)?)?.into_narrow_plan()
}

/// All of `input`'s columns, by position, as these.
fn rename(program: &Program, input: Plan, columns: &[ColumnId]) -> Result<Plan> {
    Ok(ProjectExec::rename(input, program.schema(columns)?)?.into_plan())
}
