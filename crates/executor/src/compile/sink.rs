//! The root of every plan, which writes the attempt's outputs, and the counts that it reports.
//!
//! Outputs become readable only after the input has ended without an error.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::{AsArray, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::{FutureExt, StreamExt, TryStreamExt, future};
use parking_lot::Mutex;
use pivotwell_exchange::{Members, OutputStore, OutputWriter};
use pivotwell_operators::join::{JoinCounters, MarkSink};
use pivotwell_protocol::{
    AttemptId, AttemptUsage, Bytes, ColumnId, Counts, Finished, Fragment, JoinId, Layout, Output,
    QueryId, Rows, Sink, StepPositions, Task,
};
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::meter::Meter;
use pivotwell_runtime::pace::Pace;

/// What an attempt has done so far. It can be read from any thread while the attempt runs.
pub struct Progress {
    pub(super) scanned: Arc<AtomicU64>,
    pub(super) source: Arc<AtomicU64>,
    pub(super) shuffled: Arc<AtomicU64>,
    /// The bytes read for the broadcast tables and filters that this attempt began to build.
    pub broadcast: Arc<AtomicU64>,
    written: AtomicU64,
    /// The bytes written to spill files, by whatever operator.
    pub spilled: Arc<AtomicU64>,
    joins: Mutex<Vec<Arc<JoinCounters>>>,
    /// Those of the tries before this one.
    earlier_spills: Mutex<Vec<(JoinId, Bytes)>>,
    pub meter: Arc<Meter>,
    hot_keys: OnceLock<Vec<(String, Rows)>>,
}

impl Progress {
    pub fn new(fragment: &Fragment) -> Self {
        let (scanned, source, shuffled, broadcast, written, joins, earlier_spills, hot_keys) =
            Default::default();
        let spilled = Arc::new(AtomicU64::new(0));
        let meter = Arc::new(Meter::new(StepPositions::of(fragment).start, spilled.clone()));
        Self {
            scanned,
            source,
            shuffled,
            broadcast,
            written,
            spilled,
            joins,
            earlier_spills,
            meter,
            hot_keys,
        }
    }

    /// What the attempt has used since this was last asked.
    pub fn usage(&self) -> AttemptUsage {
        let hot_keys = self.hot_keys.get().cloned().unwrap_or_default();
        let mut spilled_joins = self.spills();
        spilled_joins.extend(&*self.earlier_spills.lock());
        AttemptUsage { hot_keys, spilled_joins, ..self.meter.report() }
    }

    fn spills(&self) -> Vec<(JoinId, Bytes)> {
        let joins = self.counts().joins.into_iter();
        joins.filter(|it| it.spilled.0 > 0).map(|it| (it.join, it.spilled)).collect()
    }

    pub(super) fn watch(&self, join: Arc<JoinCounters>) {
        self.joins.lock().push(join);
    }

    /// For an attempt that starts again from its beginning.
    pub fn restart(&self) {
        for count in [&*self.scanned, &*self.source, &*self.shuffled, &self.written, &*self.spilled]
        {
            count.store(0, Relaxed);
        }
        let spills = self.spills();
        self.earlier_spills.lock().extend(spills);
        self.joins.lock().clear();
        self.meter.restart();
    }

    pub fn counts(&self) -> Counts {
        let joins: Vec<_> = self.joins.lock().iter().map(|join| join.counts()).collect();
        Counts {
            busy: Default::default(),
            scanned: Rows(self.scanned.load(Relaxed)),
            source: Rows(self.source.load(Relaxed)),
            joins,
            written: Rows(self.written.load(Relaxed)),
            shuffled: Bytes(self.shuffled.load(Relaxed)),
            broadcast: Bytes(self.broadcast.load(Relaxed)),
            spilled: Bytes(self.spilled.load(Relaxed)),
        }
    }
}

/// A writer that can be finished once.
type Writer = Arc<Mutex<Option<OutputWriter>>>;

fn push(writer: &Writer, batch: &RecordBatch) -> Result<()> {
    writer.lock().as_mut().ok_or_else(run_twice)?.push(batch)
}

fn without_nulls(batch: RecordBatch, columns: &[usize]) -> Result<RecordBatch> {
    let nulls = columns.iter().map(|&column| batch.column(column).logical_nulls());
    let present = nulls.fold(None, |all, own| NullBuffer::union(all.as_ref(), own.as_ref()));
    match present.filter(|it| it.null_count() > 0) {
        Some(present) => Ok(filter_record_batch(&batch, &present.into_inner().into())?),
        None => Ok(batch),
    }
}

/// The values of a key as a user would write them, each cut short.
fn name_key(values: &[ScalarValue]) -> String {
    const MOST_CHARS: usize = 60;
    let name = |value: &ScalarValue| {
        let printed = value.to_array().and_then(|value| pivotwell_dialect::print(&value)).ok()?;
        let text = printed.as_string_view_opt()?.iter().next()??;
        let mut shown: String = text.chars().take(MOST_CHARS).collect();
        shown.extend((shown.len() < text.len()).then_some('…'));
        let quote = if value.data_type().is_numeric() { "" } else { "'" };
        Some(format!("{quote}{}{quote}", shown.replace('\'', "''").replace(char::is_control, " ")))
    };
    let names = values.iter().map(|value| match value.is_null() {
        true => "NULL".to_owned(),
        false => name(value).unwrap_or_else(|| "?".to_owned()),
    });
    names.collect::<Vec<_>>().join(", ")
}

fn run_twice() -> datafusion::error::DataFusionError {
    internal_datafusion_err!("an attempt's plan was run twice")
}

/// The outputs of one attempt.
pub(super) struct Outputs {
    query: QueryId,
    attempt: AttemptId,
    readers: u32,
    store: OutputStore,
    marks: Vec<Writer>,
    /// What the sink's output shares, and does not copy.
    pub members: Members,
}

impl Outputs {
    pub fn new(task: &Task, store: &OutputStore) -> Self {
        Self {
            query: task.query,
            attempt: task.attempt,
            readers: task.readers,
            store: store.clone(),
            marks: Vec::new(),
            members: Members::default(),
        }
    }

    /// For marks or diverted rows. Calls must come in the order of the fragment's steps.
    pub fn side_output(&mut self, sink: &Sink, schema: &Schema) -> Result<MarkSink> {
        let writer = self.writer(sink, schema)?;
        self.marks.push(writer.clone());
        Ok(Arc::new(move |batch| future::ready(push(&writer, &batch)).boxed()))
    }

    fn writer(&self, sink: &Sink, input: &Schema) -> Result<Writer> {
        Ok(Arc::new(Mutex::new(Some(self.store.writer(
            self.query,
            self.attempt,
            sink,
            input,
            self.readers,
        )?))))
    }
}

/// Runs its input to the end and yields no rows. What it wrote is then in [`Self::finished`].
#[derive(Clone)]
pub struct SinkExec {
    input: Plan,
    rows: Writer,
    /// The positions of the sink's required columns.
    required: Vec<usize>,
    is_result: bool,
    outputs: Arc<Outputs>,
    progress: Arc<Progress>,
    finished: Arc<Mutex<Option<Finished>>>,
}

impl SinkExec {
    pub(super) fn try_new(
        input: Plan,
        sink: &Sink,
        mut outputs: Outputs,
        progress: Arc<Progress>,
    ) -> Result<Self> {
        let rows = outputs.writer(sink, &input.schema())?;
        rows.lock().iter_mut().for_each(|it| it.share(std::mem::take(&mut outputs.members)));
        let position = |id: &ColumnId| input.schema().index_of(&id.to_string());
        Ok(Self {
            required: sink.required.iter().map(position).collect::<Result<_, _>>()?,
            rows,
            input,
            is_result: sink.layout == Layout::Result,
            outputs: Arc::new(outputs),
            progress,
            finished: Arc::default(),
        })
    }

    /// The attempt's report, once its stream has ended.
    pub fn finished(&self) -> Option<Finished> {
        self.finished.lock().take()
    }

    async fn write(self, mut batches: SendableRecordBatchStream) -> Result<()> {
        let mut pace = Pace::new();
        while let Some(batch) = batches.try_next().await? {
            let batch = without_nulls(batch, &self.required)?;
            push(&self.rows, &batch)?;
            self.progress.written.fetch_add(batch.num_rows() as u64, Relaxed);
            pace.tick().await;
        }
        drop(batches);

        let Outputs { query, attempt, store, marks, .. } = &*self.outputs;
        let hot_keys = self.rows.lock().as_mut().map(OutputWriter::take_hot_keys);
        let named = hot_keys.into_iter().flatten().map(|(key, rows)| (name_key(&key), rows));
        let _ = self.progress.hot_keys.set(named.collect());
        let finish = |writer: &Writer| writer.lock().take().ok_or_else(run_twice)?.finish();
        let outputs: Vec<Output> =
            [&self.rows].into_iter().chain(marks).map(finish).collect::<Result<_>>()?;
        let inline_result =
            self.is_result.then(|| store.inline_result(*query, *attempt, &outputs[0])).flatten();
        let counts = self.progress.counts();
        *self.finished.lock() = Some(Finished { counts, outputs, inline_result });
        Ok(())
    }
}

impl Exec for SinkExec {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::empty())
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let written = self.clone().write(self.input.execute(0, context)?);
        Ok(written.into_stream().try_filter_map(|()| future::ok(None)).boxed())
    }
}

impl fmt::Display for SinkExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SinkExec: {} of {}", self.outputs.attempt, self.outputs.query)
    }
}
