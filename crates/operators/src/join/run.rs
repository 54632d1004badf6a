//! One execution of a join: the passes that it takes, and the memory and files behind them.
//!
//! With memory enough there is one pass. When the build side is refused memory, both sides are
//! divided by key into parts on disk, and each part is joined in the same way. When dividing does
//! not help, because one key is too large or there are no keys, the part's build rows are taken a
//! chunk at a time and its probe rows are read again for each. Either way a build row is in exactly
//! one pass, where it meets every probe row that it could match.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::TryStreamExt;

use super::batches::{Coalescer, MAX_BATCH_BYTES};
use super::build_rows::BuildRowsBuilder;
use super::collector::Collector;
use super::keys::KeyColumns;
use super::pass::{Chunk, Pass, Step};
use super::spill::{BUFFER_BYTES, Spilled, Splitter};
use super::{BuildSide, JoinExec, JoinTable};
use crate::narrow_form::widen_all;
use pivotwell_runtime::exec::{Exec, Plan};
use pivotwell_runtime::pace::Pace;

pub struct Run {
    join: JoinExec,
    context: Arc<TaskContext>,
    step_rows: usize,
    /// Taken from the end, so that few files wait at a time.
    waiting: Vec<Work>,
    current: Option<Current>,
    coalescer: Coalescer,
    pace: Pace,
    reservation: MemoryReservation,
}

enum Work {
    Shared(Arc<JoinTable>),
    Part(Part),
    /// The rest of a part whose build rows are being taken in chunks.
    Chunks(Box<(Part, Collector, Chunk)>),
}

/// Rows of both sides that can be joined without any others.
struct Part {
    build: Input,
    probe: Input,
    /// How many times it has been divided.
    level: u64,
    /// Whether to divide it if it does not fit. Only a part on disk can do without.
    divisible: bool,
}

enum Input {
    Plan(Plan),
    Disk(Spilled),
}

struct Current {
    pass: Pass,
    probe: SendableRecordBatchStream,
    /// What is left of a probe batch that was too long for one step.
    excess: Option<RecordBatch>,
    /// It keeps the files alive.
    part: Option<(Part, Collector)>,
    /// The part of the reservation that is for the table's search index.
    index_bytes: usize,
    /// Takes the probe rows for the next chunk, if they carry their best match so far.
    carried: Option<Splitter>,
}

impl Run {
    pub fn new(join: JoinExec, context: Arc<TaskContext>) -> Self {
        let step_rows = context.session_config().batch_size().max(1);
        let work = match &join.build {
            BuildSide::Shared(table) => Work::Shared(table.clone()),
            BuildSide::Own(build) => Work::Part(Part {
                build: Input::Plan(join.shape.rows_of(build).clone()),
                probe: Input::Plan(join.shape.rows_of(&join.probe).clone()),
                level: 0,
                divisible: true,
            }),
        };
        let consumer =
            MemoryConsumer::new(join.to_string()).with_can_spill(matches!(work, Work::Part(_)));
        Self {
            reservation: consumer.register(context.memory_pool()),
            coalescer: Coalescer::new(step_rows, MAX_BATCH_BYTES).of_any_form(join.schema()),
            join,
            context,
            step_rows,
            waiting: vec![work],
            current: None,
            pace: Pace::new(),
        }
    }

    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            self.pace.tick().await;
            let Some(current) = &mut self.current else {
                match self.waiting.pop() {
                    Some(work) => self.begin(work).await?,
                    None => return self.coalescer.flush(),
                }
                continue;
            };
            match current.pass.step()? {
                Step::Rows(batch) => {
                    if let Some(batch) = self.coalescer.push(batch)? {
                        return Ok(Some(batch));
                    }
                }
                Step::Marks(batch) => {
                    if let Some(sink) = &self.join.marks {
                        sink(batch).await?;
                    }
                }
                Step::Busy => {}
                Step::Carried(batch) => {
                    current.carried.iter_mut().try_for_each(|it| it.push(&batch))?
                }
                Step::Hungry => {
                    current.feed(self.step_rows).await?;
                    if let Some(held) =
                        current.pass.index_memory().filter(|_| current.part.is_some())
                    {
                        let reserved = std::mem::replace(&mut current.index_bytes, held);
                        self.reservation.resize(self.reservation.size() - reserved + held);
                    }
                }
                Step::Done => self.end_pass()?,
            }
        }
    }

    async fn begin(&mut self, work: Work) -> Result<()> {
        let shape = self.join.shape.clone();
        let (part, mut build, mut chunk) = match work {
            Work::Shared(table) => {
                let probe = shape.rows_of(&self.join.probe).execute(0, self.context.clone())?;
                return self.begin_pass(table, Chunk::default(), probe, None);
            }
            Work::Part(part) => {
                let filter =
                    (!shape.yields_unmatched_build_rows()).then(|| shape.build_keys.clone());
                let build = Collector::new(part.build.open(&self.context)?, self.step_rows, filter);
                (part, build, Chunk::default())
            }
            Work::Chunks(rest) => *rest,
        };
        let mut rows = BuildRowsBuilder::new(self.join.build.schema(), &shape.build_keys.positions);
        let for_index =
            |rows: &RecordBatch| shape.searcher.as_ref().map_or(0, |it| it.memory_needed(rows));
        build.fill(&mut rows, &self.reservation, for_index).await?;
        chunk.has_more = !build.is_drained();
        if chunk.has_more && part.divisible {
            return self.divide(part, rows, build).await;
        }
        let table = JoinTable::from_chunks(shape.build_keys.clone(), rows).await?;
        let probe_bits = match &part.probe {
            Input::Disk(file) if chunk.has_more || chunk.is_later => file.rows / 8,
            _ => 0,
        };
        self.reservation.resize(table.memory().0 as usize + probe_bits);
        let probe = part.probe.open(&self.context)?;
        self.begin_pass(Arc::new(table), chunk, probe, Some((part, build)))
    }

    fn begin_pass(
        &mut self,
        table: Arc<JoinTable>,
        chunk: Chunk,
        probe: SendableRecordBatchStream,
        part: Option<(Part, Collector)>,
    ) -> Result<()> {
        let JoinExec { shape, counters, .. } = &self.join;
        let searcher = shape.searcher.as_ref().filter(|it| part.is_some() && it.may_index(&table));
        let index_bytes = searcher.map_or(0, |it| it.memory_needed(&*table.rows));
        self.reservation.grow(Pass::memory_needed(shape, &table) + index_bytes);
        let carried = shape.carrier.as_ref().filter(|_| chunk.has_more).map(|carrier| {
            let no_keys = KeyColumns::new(&[], pivotwell_protocol::Side::Probe, &carrier.schema)?;
            self.splitter(carrier.schema.clone(), &no_keys, 0)
        });
        let carried = carried.transpose()?;
        let pass = Pass::new(shape.clone(), table, counters.clone(), self.step_rows, chunk);
        self.current = Some(Current { pass, probe, excess: None, part, index_bytes, carried });
        Ok(())
    }

    fn end_pass(&mut self) -> Result<()> {
        if let Some(Current { pass, part: Some((mut part, build)), carried, .. }) =
            self.current.take()
            && pass.chunk.has_more
        {
            if let Some(file) =
                carried.map(Splitter::finish).transpose()?.and_then(|mut it| it.pop())
            {
                part.probe = Input::Disk(file);
            }
            let chunk = Chunk { is_later: true, ..pass.chunk };
            self.waiting.push(Work::Chunks(Box::new((part, build, chunk))));
        }
        self.reservation.free();
        Ok(())
    }

    /// Writes out a part, of whose build rows `held` are in memory and the `rest` still to come.
    async fn divide(
        &mut self,
        part: Part,
        held: BuildRowsBuilder,
        mut rest: Collector,
    ) -> Result<()> {
        let (shape, level) = (self.join.shape.clone(), part.level + 1);
        let mut builds = self.splitter(self.join.build.schema(), &shape.build_keys, level)?;
        for batch in held.into_chunks()? {
            builds.push(&batch?)?;
            self.pace.tick().await;
        }
        self.reservation.resize(BUFFER_BYTES);
        while let Some(batch) = rest.next().await? {
            builds.push(&widen_all(batch, &self.join.build.schema())?)?;
        }
        let builds = builds.finish()?;

        let mut probes = self.splitter(self.join.probe.schema(), &shape.probe_keys, level)?;
        let mut probe = part.probe.open(&self.context)?;
        while let Some(batch) = probe.try_next().await? {
            probes.push(&widen_all(batch, &shape.probe)?)?;
            self.pace.tick().await;
        }
        let probes = probes.finish()?;
        self.reservation.free();

        let build_rows: usize = builds.iter().map(|file| file.rows).sum();
        self.waiting.extend(builds.into_iter().zip(probes).map(|(build, probe)| {
            let divisible = build.rows * 2 <= build_rows;
            let (build, probe) = (Input::Disk(build), Input::Disk(probe));
            Work::Part(Part { build, probe, level, divisible })
        }));
        Ok(())
    }

    fn splitter(
        &self,
        schema: arrow::datatypes::SchemaRef,
        keys: &KeyColumns,
        level: u64,
    ) -> Result<Splitter> {
        Splitter::new(&self.context, schema, keys.clone(), level, self.join.counters.clone())
    }
}

impl Input {
    fn open(&self, context: &Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        match self {
            Self::Plan(plan) => plan.execute(0, context.clone()),
            Self::Disk(file) => file.read(),
        }
    }
}

impl Current {
    async fn feed(&mut self, step_rows: usize) -> Result<()> {
        let batch = match self.excess.take() {
            Some(excess) => Some(excess),
            None => self.probe.try_next().await?,
        };
        match batch {
            Some(batch) if batch.num_rows() > step_rows => {
                self.excess = Some(batch.slice(step_rows, batch.num_rows() - step_rows));
                self.pass.feed(batch.slice(0, step_rows)).await
            }
            Some(batch) => self.pass.feed(batch).await,
            None => {
                self.pass.finish();
                Ok(())
            }
        }
    }
}
