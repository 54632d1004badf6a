//! Writes one attempt's output to one exchange, and measures it on the way.
//!
//! All work happens inside the caller's calls, so a cancelled attempt stops at once. A writer that
//! is dropped before it has finished leaves nothing behind.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::RecordBatch;
use arrow::compute::SortOptions;
use arrow::datatypes::{Field, Schema};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use pivotwell_protocol::{
    ALL_BUCKETS, AttemptId, BUCKETS, Bytes, ColumnId, Failure, HOT_BUCKET_DIVISOR, HotBucket,
    Layout, Output, QueryId, Rows, Sink, Size, SortKey, prefix_of,
};

use super::bookkeeping::Bookkeeping;
use super::flat;
use super::index::{CellIndex, buckets_of, step_for};
use super::interleave::{Interleaver, WORKSPACE_BYTES};
use super::keys::{KeyOrder, Samples};
use super::pack::Members;
use super::packer::Packer;
use super::run::Run;
use super::size::{Limit, array_bytes};
use super::store::{OutputKey, OutputStore, StoredOutput};
use pivotwell_runtime::bucket_hash::set_prefixes;
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::hash::hash_rows;
use pivotwell_runtime::hash_sample::HashSample;
use pivotwell_runtime::hot_keys::HotKeys;
use pivotwell_runtime::sketch::Sketcher;

/// A run this small is put in order within the processor's cache.
const SHORT_RUN_BYTES: usize = 2 << 20;
/// Each reader's visit to a run misses the cache a dozen times. So a run has this much for each of them,
/// up to one part in so many of a long one.
const RUN_BYTES_A_READER: usize = 16 << 10;
const SHORT_RUNS_IN_A_LONG_ONE: usize = 8;

/// Short runs wait to be [interleaved](super::interleave) until they have this much, or one part in so
/// many of the pool. Nobody can make a writer give that memory back.
const LONG_RUN_BYTES: usize = 64 << 20;
const LONG_RUNS_IN_POOL: usize = 10;

/// With so many readers, their visits to short runs in memory cost more than making long ones.
const READERS_WORTH_LONG_RUNS: u32 = 8192;
/// Fewer readers may all be on one machine, where a byte of a key is sent in less time than it is saved in.
const READERS_WORTH_BUCKETED_KEYS: u32 = 256;
/// Fewer short runs than this are not worth it for any number of readers.
const FEWEST_RUNS_TO_INTERLEAVE: usize = 3;

/// A writer takes this much even if the pool refuses, since it cannot work with less.
const MIN_RUN_BYTES: usize = 512 << 10;

/// For hashes, the sizes of buckets, and the buffer of a file.
const FIXED_BYTES: usize = 512 << 10;

/// Larger batches are taken in parts, so that none can swell a run.
const INTAKE: Limit = Limit { rows: 32 << 10, bytes: 1 << 20 };

/// What a row costs while its run is put in order.
const BUCKET_SORT_BYTES: usize = 8;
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
    key_sample: HashSample,
    /// Of the rows that it has taken, and of those that it shares.
    size: Size,
    shared: Size,
    /// The rows of the next short run.
    pending: Packer,
    /// The short runs that are to become the next long one, and their bytes.
    waiting: Vec<Arc<Run>>,
    waiting_bytes: usize,
    readers: u32,
    /// Of the next short run.
    run_bytes: usize,
    /// For the waiting runs, the pending rows, and their copy when they are put in order.
    reservation: MemoryReservation,
    hashes: Vec<u64>,
}

enum Arrangement {
    /// `prefixes` has one for each pending row. `sizes` is of the flat rows of all runs so far.
    Hashed {
        keys: Vec<usize>,
        prefixes: Vec<u32>,
        sizes: Vec<Size>,
    },
    Sorted(Samples),
    AsWritten,
    Discarded,
}

impl OutputStore {
    /// A writer for batches of the schema `input`, in which it finds the sink's columns by id.
    /// The output is laid out for about so many `readers`, and serves any number.
    ///
    /// Only a discard that comes after this call stops it.
    pub fn writer(
        &self,
        query: QueryId,
        attempt: AttemptId,
        sink: &Sink,
        input: &Schema,
        readers: u32,
    ) -> Result<OutputWriter> {
        let position = |id: &ColumnId| Ok(input.index_of(&id.to_string())?);
        let positions = |ids: &[ColumnId]| ids.iter().map(position).collect::<Result<Vec<_>>>();
        let schema_of = |columns: &[usize]| {
            let field = |&column: &usize| Field::clone(input.field(column)).with_nullable(true);
            Schema::new(columns.iter().map(field).collect::<Vec<_>>())
        };
        let mut columns = positions(&sink.columns)?;
        let schema = Arc::new(schema_of(&columns));

        let mut stored_keys = Vec::new();
        let (arrangement, sort_keys) = match &sink.layout {
            Layout::Hashed(keys) => {
                let (keys, sizes) = (positions(keys)?, vec![Size::default(); BUCKETS.into()]);
                stored_keys.extend(keys.iter().map(|&key| store_column(key, &mut columns)));
                (Arrangement::Hashed { keys, prefixes: Vec::new(), sizes }, Vec::new())
            }
            Layout::Sorted(keys) => {
                (Arrangement::Sorted(Samples::of(attempt)), store_keys(keys, input, &mut columns)?)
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
        let long_run_bytes = match self.pool().memory_limit() {
            _ if stored_keys.is_empty() && order.is_none() => 0,
            MemoryLimit::Finite(pool) => LONG_RUN_BYTES.min(pool / LONG_RUNS_IN_POOL),
            MemoryLimit::Infinite | MemoryLimit::Unknown => LONG_RUN_BYTES,
        };
        let (runs, old_lists, size, members, discarded) = Default::default();
        // A sort reads the keys of its runs, and the coordinator should spend nothing on a result.
        let pending = Packer::new(stored.clone(), !matches!(sink.layout, Layout::Hashed(_)));
        let entry = self.bookkeeping().charge(query, size_of::<StoredOutput>());
        let output = Arc::new(StoredOutput {
            query,
            schema: Bookkeeping::share(&entry, schema),
            stored: Bookkeeping::share(&entry, stored),
            entries: vec![entry].into(),
            order,
            bucketed_key: match stored_keys[..] {
                [only] if readers >= READERS_WORTH_BUCKETED_KEYS => Some(only),
                _ => None,
            },
            keys: stored_keys,
            step: step_for(readers),
            long_run_bytes,
            runs,
            old_lists,
            size,
            members,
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
            key_sample: HashSample::default(),
            size: Size::default(),
            shared: Size::default(),
            pending,
            waiting: Vec::new(),
            waiting_bytes: 0,
            readers,
            run_bytes: SHORT_RUN_BYTES,
            reservation: MemoryConsumer::new("output writer").register(self.pool()),
            hashes: Vec::new(),
        })
    }
}

/// Finds a `column` of the input among the stored `columns`, and appends it if it is missing.
fn store_column(column: usize, columns: &mut Vec<usize>) -> usize {
    columns.iter().position(|&own| own == column).unwrap_or_else(|| {
        columns.push(column);
        columns.len() - 1
    })
}

fn store_keys(
    keys: &[SortKey],
    input: &Schema,
    columns: &mut Vec<usize>,
) -> Result<Vec<(usize, SortOptions)>> {
    let stored = keys.iter().map(|key| {
        let position = store_column(input.index_of(&key.column.to_string())?, columns);
        Ok((position, SortOptions::new(key.descending, key.nulls_first)))
    });
    stored.collect()
}

impl OutputWriter {
    /// May block to write a run to disk. Fails with [`Failure::Cancelled`] after a discard.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.check_wanted()?;
        INTAKE.cut(batch).try_for_each(|(rows, bytes)| self.take(&rows, bytes))
    }

    /// Makes the output a [pack](super::pack). Their rows count toward its size, but toward no sketch or
    /// hot bucket. Only the first call has any effect.
    pub fn share(&mut self, members: Members) {
        if self.output.members.set(members.outputs).is_ok() {
            self.shared = members.size;
        }
    }

    /// `batch_bytes` is of all its columns.
    fn take(&mut self, batch: &RecordBatch, batch_bytes: usize) -> Result<()> {
        let rows = batch.num_rows();
        let visible = &self.columns[..self.output.schema.fields().len()];
        let is_whole = visible.len() == batch.num_columns()
            && (0..visible.len()).all(|it| visible.contains(&it));
        let bytes = match is_whole {
            true => batch_bytes,
            false => visible.iter().map(|&i| array_bytes(batch.column(i), 0..rows)).sum(),
        };
        self.size += Size { rows: Rows(rows as u64), bytes: Bytes(bytes as u64) };

        let is_kept = !matches!(self.arrangement, Arrangement::Discarded);
        let has_room = !is_kept || self.make_room(bytes + rows * self.sort_bytes())?;

        let hashed: &[usize] = match &self.arrangement {
            Arrangement::Hashed { keys, .. } => keys,
            _ => &[],
        };
        let keys = Vec::from_iter(hashed.iter().map(|&key| batch.column(key).clone()));
        if !keys.is_empty() {
            hash_rows(&keys, rows, &mut self.hashes)?;
            self.hot_keys.update(&keys, &self.hashes);
        }
        for (column, sketcher) in &mut self.sketches {
            if hashed == [*column] {
                sketcher.update_hashed(batch.column(*column), &self.hashes)?;
            } else {
                sketcher.update(batch.column(*column))?;
            }
        }
        if let Arrangement::Hashed { prefixes, .. } = &mut self.arrangement
            && !keys.is_empty()
        {
            set_prefixes(&keys, &mut self.hashes);
            self.key_sample.insert(&self.hashes);
            prefixes.extend(self.hashes.iter().map(|&hash| prefix_of(hash)));
        }
        if !is_kept {
            return Ok(());
        }

        self.pending.push(self.columns.iter().map(|&column| batch.column(column)), rows)?;
        if self.pending_bytes() >= if has_room { self.run_bytes } else { MIN_RUN_BYTES } {
            self.close_run(has_room)?;
        }
        Ok(())
    }

    fn sort_bytes(&self) -> usize {
        if self.output.order.is_some() { KEY_SORT_BYTES } else { BUCKET_SORT_BYTES }
    }

    fn pending_bytes(&self) -> usize {
        self.pending.used_bytes() + self.pending.rows() * self.sort_bytes()
    }

    /// Reserves for so many more pending bytes, before they are taken. Returns false if the pool refuses
    /// even after what it holds has been stored.
    fn make_room(&mut self, more: usize) -> Result<bool> {
        let needed = |it: &Self| it.pending.peak_bytes(it.pending_bytes() + more) + FIXED_BYTES;
        if self.reserve(needed(self)) {
            return Ok(true);
        }
        if self.pending_bytes() >= MIN_RUN_BYTES {
            self.close_run(false)?;
        }
        self.store_waiting()?;
        Ok(self.reserve(needed(self)))
    }

    fn reserve(&self, for_pending: usize) -> bool {
        let workspace = if self.waiting.is_empty() { 0 } else { WORKSPACE_BYTES };
        self.reservation.try_resize(self.waiting_bytes + for_pending.max(workspace)).is_ok()
    }

    /// Buffers that are kept for the next run are still in the cache then.
    fn close_run(&mut self, keeps_buffers: bool) -> Result<()> {
        let rows = self.pending.rows();
        if rows == 0 {
            return Ok(());
        }
        let mut readers = self.readers;
        let (index, order) = match (&mut self.arrangement, &self.output.order) {
            (Arrangement::Hashed { prefixes, .. }, _) if !prefixes.is_empty() => {
                let within = buckets_of(prefixes);
                readers = (f64::from(readers) * within.share_of(&ALL_BUCKETS)).ceil() as u32;
                let visits = if readers < READERS_WORTH_LONG_RUNS { readers as usize } else { 0 };
                let most = self.output.long_run_bytes / SHORT_RUNS_IN_A_LONG_ONE;
                self.run_bytes = (RUN_BYTES_A_READER * visits).min(most).max(SHORT_RUN_BYTES);
                let (index, order) = CellIndex::sort(prefixes, within.prefixes, self.output.step);
                prefixes.clear();
                (index, Some(order))
            }
            (Arrangement::Sorted(samples), Some(keys)) => {
                (CellIndex::single(rows), Some(keys.sort(&self.pending, samples)?))
            }
            _ => (CellIndex::single(rows), None),
        };
        let run = Arc::new(Run {
            rows: self.pending.pack(order, index.bucketing(self.output.bucketed_key))?,
            index,
        });
        if !keeps_buffers {
            self.pending.release();
        }
        if let Arrangement::Hashed { sizes, .. } = &mut self.arrangement {
            run.add_sizes(sizes);
        }
        let kept = self.pending.allocated_bytes();
        self.reserve_at_most(self.waiting_bytes + WORKSPACE_BYTES.max(kept + run.memory_bytes()));
        if readers < READERS_WORTH_LONG_RUNS && self.try_hold(&run) {
            return Ok(());
        }
        self.waiting_bytes += run.memory_bytes();
        self.waiting.push(run);
        if self.waiting_bytes >= self.output.long_run_bytes || !self.reserve(kept) {
            self.store_waiting()?;
        }
        Ok(())
    }

    fn try_hold(&self, run: &Arc<Run>) -> bool {
        self.store.hold(run).map(|place| self.output.add(place)).is_some()
    }

    /// Stores the waiting runs as one. From the first segment that memory cannot hold, it is a file.
    fn store_waiting(&mut self) -> Result<()> {
        if self.waiting.is_empty() {
            return Ok(());
        }
        if self.pending.rows() == 0 {
            self.pending.release();
        }
        let mut waiting = std::mem::take(&mut self.waiting);
        if waiting.len() < FEWEST_RUNS_TO_INTERLEAVE {
            waiting.retain(|run| !self.try_hold(run));
        }
        let is_held =
            |segment: &Result<Arc<Run>>| segment.as_ref().is_ok_and(|it| self.try_hold(it));
        let mut rest = Interleaver::new(waiting, &self.output).skip_while(is_held).peekable();
        if rest.peek().is_some() {
            self.output.add(self.store.write(rest, &self.output)?);
        }
        self.waiting_bytes = 0;
        self.reserve_at_most(self.pending.allocated_bytes());
        Ok(())
    }

    fn reserve_at_most(&self, bytes: usize) {
        self.reservation.resize(bytes.min(self.reservation.size()));
    }

    /// The most frequent keys so far. It forgets them.
    pub fn take_hot_keys(&mut self) -> Vec<(Vec<ScalarValue>, Rows)> {
        std::mem::take(&mut self.hot_keys).finish(self.size.rows)
    }

    /// Makes the output readable. Fails with [`Failure::Cancelled`] after a discard.
    pub fn finish(mut self) -> Result<Output> {
        self.check_wanted()?;
        self.close_run(false)?;
        self.store_waiting()?;
        self.check_wanted()?;
        let sketches = self.sketches.drain(..).map(|(_, sketcher)| sketcher.finish()).collect();
        let size = [self.size, self.shared].into_iter().sum();
        let mut output = Output { exchange: self.key.2, size, sketches, ..Output::default() };
        match std::mem::replace(&mut self.arrangement, Arrangement::Discarded) {
            Arrangement::Hashed { sizes, .. } => {
                output.hot_buckets = hot_buckets(&sizes, self.size);
                output.hot_keys =
                    std::mem::take(&mut self.key_sample).hot_keys(&output.hot_buckets);
            }
            Arrangement::Sorted(samples) => output.samples = samples.finish(),
            Arrangement::AsWritten => {}
            Arrangement::Discarded => return Ok(output),
        }
        self.output.size.get_or_init(|| output.size);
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
        if self.output.size.get().is_none() {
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
