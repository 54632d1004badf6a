//! Writes one attempt's output to one exchange, and measures it on the way.
//!
//! All work happens inside the caller's calls, so a cancelled attempt stops at once. A writer that
//! is dropped before it has finished leaves nothing behind.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::SortOptions;
use arrow::datatypes::{Field, Schema};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use pivotwell_protocol::{
    AttemptId, BUCKETS, Bytes, ColumnId, Failure, HOT_BUCKET_DIVISOR, HotBucket, Layout, Output,
    QueryId, Rows, Sink, Size, SortKey, bucket_of,
};

use super::bookkeeping::Bookkeeping;
use super::flat;
use super::keys::{KeyOrder, Samples};
use super::packed::Packed;
use super::run::{BucketIndex, Run};
use super::size::{Limit, array_bytes, bytes_of};
use super::store::{OutputKey, OutputStore, Place, StoredOutput};
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::hash::hash_rows;
use pivotwell_runtime::hot_keys::HotKeys;
use pivotwell_runtime::sketch::Sketcher;

/// A run this small is put in order within the processor's cache.
const MEMORY_RUN_BYTES: usize = 2 << 20;

/// On disk every reader reads at least one block of each run, so runs are few and long.
const DISK_RUN_BYTES: usize = 16 << 20;

/// A writer takes this much even if the pool refuses, since it cannot work with less.
const MIN_RUN_BYTES: usize = 512 << 10;

/// Larger batches are taken in parts, so that none can swell a run.
const INTAKE: Limit = Limit { rows: 32 << 10, bytes: 2 << 20 };

/// What a row costs while its run is put in order.
const BUCKET_SORT_BYTES: usize = 6;
const KEY_SORT_BYTES: usize = 32;

/// A bucket of this many rows also stands out if it is this many times the usual size.
const WARM_ROWS: Rows = Rows(256);
const WARM_FACTOR: u64 = 6;

pub struct OutputWriter {
    key: OutputKey,
    store: OutputStore,
    output: Arc<StoredOutput>,
    /// The position in the input of each stored column.
    columns: Vec<usize>,
    arrangement: Arrangement,
    sketches: Vec<(usize, Sketcher)>,
    hot_keys: HotKeys,
    size: Size,
    /// The flat rows of the next run, and what they cost.
    pending: Vec<RecordBatch>,
    pending_bytes: usize,
    /// Chosen on the guess that the next run goes where the last one went.
    run_bytes: usize,
    /// Twice the pending bytes, since putting them in order copies them.
    reservation: MemoryReservation,
    hashes: Vec<u64>,
}

enum Arrangement {
    /// `buckets` has one for each pending row. `sizes` is of the flat rows of all runs so far.
    Hashed {
        keys: Vec<usize>,
        buckets: Vec<u16>,
        sizes: Vec<Size>,
    },
    Sorted(Samples),
    AsWritten,
    Discarded,
}

impl OutputStore {
    /// A writer for batches of the schema `input`, in which it finds the sink's columns by id.
    ///
    /// Only a discard that comes after this call stops it.
    pub fn writer(
        &self,
        query: QueryId,
        attempt: AttemptId,
        sink: &Sink,
        input: &Schema,
    ) -> Result<OutputWriter> {
        let position = |id: &ColumnId| Ok(input.index_of(&id.to_string())?);
        let positions = |ids: &[ColumnId]| ids.iter().map(position).collect::<Result<Vec<_>>>();
        let schema_of = |columns: &[usize]| {
            let field = |&column: &usize| Field::clone(input.field(column)).with_nullable(true);
            Schema::new(columns.iter().map(field).collect::<Vec<_>>())
        };
        let mut columns = positions(&sink.columns)?;
        let schema = Arc::new(schema_of(&columns));

        let (arrangement, sort_keys) = match &sink.layout {
            Layout::Hashed(keys) => {
                let (keys, sizes) = (positions(keys)?, vec![Size::default(); BUCKETS.into()]);
                (Arrangement::Hashed { keys, buckets: Vec::new(), sizes }, Vec::new())
            }
            Layout::Sorted(keys) => {
                (Arrangement::Sorted(Samples::default()), store_keys(keys, input, &mut columns)?)
            }
            Layout::Result => (Arrangement::AsWritten, Vec::new()),
            Layout::Discarded => (Arrangement::Discarded, Vec::new()),
        };
        let stored = flat::schema(&schema_of(&columns));
        let order =
            (!sort_keys.is_empty()).then(|| KeyOrder::new(&stored, sort_keys)).transpose()?;
        let sketchers = sink.sketch.iter().map(|&id| Sketcher::new(id));
        let sketches = positions(&sink.sketch)?.into_iter().zip(sketchers).collect();

        let key = (query, attempt, sink.exchange);
        let (runs, rows, discarded) = Default::default();
        let is_hashed = matches!(sink.layout, Layout::Hashed(_));
        let entry = self.bookkeeping().charge(query, size_of::<StoredOutput>());
        let output = Arc::new(StoredOutput {
            query,
            schema: Bookkeeping::share(&entry, schema),
            stored: Bookkeeping::share(&entry, stored),
            entries: vec![entry].into(),
            order,
            is_hashed,
            runs,
            rows,
            discarded,
        });
        if !self.enter(key, &output) {
            return internal_err!("{attempt} of {query} writes to {} twice", sink.exchange);
        }
        Ok(OutputWriter {
            key,
            store: self.clone(),
            output,
            columns,
            arrangement,
            sketches,
            hot_keys: HotKeys::default(),
            size: Size::default(),
            pending: Vec::new(),
            pending_bytes: 0,
            run_bytes: MEMORY_RUN_BYTES,
            reservation: MemoryConsumer::new("output writer").register(self.pool()),
            hashes: Vec::new(),
        })
    }
}

/// Finds each key among the stored `columns` of `input`, and appends those that are missing.
fn store_keys(
    keys: &[SortKey],
    input: &Schema,
    columns: &mut Vec<usize>,
) -> Result<Vec<(usize, SortOptions)>> {
    let stored = keys.iter().map(|key| {
        let column = input.index_of(&key.column.to_string())?;
        let position = columns.iter().position(|&own| own == column).unwrap_or_else(|| {
            columns.push(column);
            columns.len() - 1
        });
        Ok((position, SortOptions::new(key.descending, key.nulls_first)))
    });
    stored.collect()
}

impl OutputWriter {
    /// May block to write a run to disk. Fails with [`Failure::Cancelled`] after a discard.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.check_wanted()?;
        INTAKE.cut(batch).try_for_each(|rows| self.take(&batch.slice(rows.start, rows.len())))
    }

    fn take(&mut self, batch: &RecordBatch) -> Result<()> {
        let rows = batch.num_rows();
        let visible = &self.columns[..self.output.schema.fields().len()];
        let bytes: usize = visible.iter().map(|&i| array_bytes(batch.column(i), 0..rows)).sum();
        self.size += Size { rows: Rows(rows as u64), bytes: Bytes(bytes as u64) };

        let (hashed, sort_bytes): (&[usize], _) = match &mut self.arrangement {
            Arrangement::Hashed { keys, buckets, .. } if !keys.is_empty() => {
                let columns: Vec<_> = keys.iter().map(|&key| batch.column(key).clone()).collect();
                hash_rows(&columns, rows, &mut self.hashes)?;
                self.hot_keys.update(&columns, &self.hashes);
                buckets.extend(self.hashes.iter().map(|&hash| bucket_of(hash)));
                (keys, BUCKET_SORT_BYTES)
            }
            Arrangement::Sorted(_) => (&[], KEY_SORT_BYTES),
            _ => (&[], 1),
        };
        for (column, sketcher) in &mut self.sketches {
            if hashed == [*column] {
                sketcher.update_hashed(batch.column(*column), &self.hashes)?;
            } else {
                sketcher.update(batch.column(*column))?;
            }
        }
        if matches!(self.arrangement, Arrangement::Discarded) {
            return Ok(());
        }

        let stored = &self.output.stored;
        let columns = self.columns.iter().zip(stored.fields());
        let columns = columns.map(|(&i, field)| flat::flatten(batch.column(i), field.data_type()));
        let flat = batch_of(stored.clone(), columns.collect::<Result<Vec<ArrayRef>, _>>()?, rows)?;
        self.pending_bytes += flat.get_array_memory_size() + size_of_val(&flat) + rows * sort_bytes;
        self.pending.push(flat);

        let refused = self.reservation.try_resize(2 * self.pending_bytes).is_err();
        if self.pending_bytes >= if refused { MIN_RUN_BYTES } else { self.run_bytes } {
            self.close_run()?;
        }
        Ok(())
    }

    fn close_run(&mut self) -> Result<()> {
        let batches = std::mem::take(&mut self.pending);
        let rows = batches.iter().map(RecordBatch::num_rows).sum();
        if rows == 0 {
            return Ok(());
        }
        let (index, order) = match (&mut self.arrangement, &self.output.order) {
            (Arrangement::Hashed { buckets, .. }, _) if !buckets.is_empty() => {
                let (index, order) = BucketIndex::sort(buckets);
                buckets.clear();
                (index, Some(order))
            }
            (Arrangement::Sorted(samples), Some(keys)) => {
                (BucketIndex::single(rows), Some(keys.sort(&batches, samples)?))
            }
            _ => (BucketIndex::single(rows), None),
        };
        let mut run = Run::gather(&self.output.stored, batches, order, index)?;
        if let Arrangement::Hashed { sizes, .. } = &mut self.arrangement {
            for (bucket, rows) in run.index.iter() {
                let bytes = Bytes(bytes_of(&run.rows.plain, rows.clone()) as u64);
                sizes[usize::from(bucket)] += Size { rows: Rows(rows.len() as u64), bytes };
            }
            if self.store.is_filling() {
                // Every bucket spans the run's values, so smaller groups would be no narrower.
                run.rows = Packed::of(&run.rows.plain, rows)?;
            }
        }
        self.reservation.resize(run.memory_bytes().min(self.reservation.size()));
        let place = self.store.keep(run, &self.output)?;
        self.run_bytes = match place {
            Place::Memory(_) => MEMORY_RUN_BYTES,
            Place::Disk(_) => DISK_RUN_BYTES,
        };
        self.output.runs.lock().push(place);
        self.reservation.free();
        self.pending_bytes = 0;
        Ok(())
    }

    /// The most frequent keys so far. It forgets them.
    pub fn take_hot_keys(&mut self) -> Vec<(Vec<ScalarValue>, Rows)> {
        std::mem::take(&mut self.hot_keys).finish(self.size.rows)
    }

    /// Makes the output readable. Fails with [`Failure::Cancelled`] after a discard.
    pub fn finish(mut self) -> Result<Output> {
        self.check_wanted()?;
        self.close_run()?;
        self.check_wanted()?;
        let sketches = self.sketches.drain(..).map(|(_, sketcher)| sketcher.finish()).collect();
        let mut output =
            Output { exchange: self.key.2, size: self.size, sketches, ..Output::default() };
        match std::mem::replace(&mut self.arrangement, Arrangement::Discarded) {
            Arrangement::Hashed { sizes, .. } => {
                output.hot_buckets = hot_buckets(&sizes, self.size)
            }
            Arrangement::Sorted(samples) => output.samples = samples.finish(),
            Arrangement::AsWritten => {}
            Arrangement::Discarded => return Ok(output),
        }
        self.output.rows.get_or_init(|| self.size.rows);
        Ok(output)
    }

    fn check_wanted(&self) -> Result<()> {
        if self.output.discarded.load(Ordering::Relaxed) {
            return Err(raise(Failure::Cancelled));
        }
        Ok(())
    }
}

impl Drop for OutputWriter {
    fn drop(&mut self) {
        if self.output.rows.get().is_none() {
            self.store.withdraw(self.key, &self.output);
        }
    }
}

/// Scales the flat `sizes` of the buckets so that they add up to the `reported` size.
fn hot_buckets(sizes: &[Size], reported: Size) -> Vec<HotBucket> {
    let flat: Size = sizes.iter().copied().sum();
    let scale = reported.bytes.0 as f64 / flat.bytes.0.max(1) as f64;
    let filled = sizes.iter().filter(|size| size.rows.0 > 0).count() as u64;
    let hot = |size: &Size| {
        let warm = if size.rows < WARM_ROWS { 0 } else { filled / WARM_FACTOR };
        let divisor = HOT_BUCKET_DIVISOR.max(warm);
        size.rows.0 * divisor > flat.rows.0 || size.bytes.0 * divisor > flat.bytes.0
    };
    let buckets = (0..).zip(sizes).filter(|(_, size)| hot(size));
    buckets
        .map(|(bucket, size)| {
            let bytes = Bytes((size.bytes.0 as f64 * scale).round() as u64);
            HotBucket { bucket, size: Size { rows: size.rows, bytes } }
        })
        .collect()
}
