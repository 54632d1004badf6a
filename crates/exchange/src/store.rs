//! The outputs that a worker holds.
//!
//! An output is entered when its writer is made, and can be read once that has finished. A discard
//! takes the entry away, so a writer that finishes afterwards has nowhere to leave anything. Every
//! run that the store keeps in memory is covered by its reservation.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use pivotwell_protocol::{AttemptId, Bytes, Error, ExchangeId, QueryId, Rows, SqlState};

use super::bookkeeping::{Bookkeeping, Entry};
use super::disk::{DiskRun, Folder};
use super::keys::KeyOrder;
use super::packed::{GROUP_ROWS, Packed};
use super::run::Run;
use pivotwell_runtime::disk::Disk;

/// So much of a store is filled with plain runs, which are quicker to write and to read.
const PLAIN_DIVISOR: usize = 8;

pub(super) type OutputKey = (QueryId, AttemptId, ExchangeId);

/// Cheap to clone.
#[derive(Clone)]
pub struct OutputStore(Arc<Shared>);

struct Shared {
    folder: Folder,
    disk: Arc<Disk>,
    bookkeeping: Arc<Bookkeeping>,
    pool: Arc<dyn MemoryPool>,
    /// One for all runs, so that the pool sees the store as the one large consumer that it is.
    reservation: Arc<MemoryReservation>,
    memory_limit: usize,
    outputs: Mutex<BTreeMap<OutputKey, Arc<StoredOutput>>>,
}

pub(super) struct StoredOutput {
    pub query: QueryId,
    /// The columns as they were written, and as they are read.
    pub schema: SchemaRef,
    /// Their flat types, and after them any sort key that is not among them.
    pub stored: SchemaRef,
    pub order: Option<KeyOrder>,
    pub is_hashed: bool,
    pub runs: Mutex<Vec<Place>>,
    /// Set when the writer finishes.
    pub rows: OnceLock<Rows>,
    pub discarded: AtomicBool,
    /// Its own, and one for each of its files.
    pub entries: Mutex<Vec<Entry>>,
}

impl StoredOutput {
    /// Flat rows of it, as they are sent or written. Those of a result or a sort stay plain.
    pub fn pack(&self, rows: RecordBatch) -> Result<Packed, ArrowError> {
        if self.is_hashed { Packed::of(&rows, GROUP_ROWS) } else { Ok(Packed::plain(rows)) }
    }
}

#[derive(Clone)]
pub(super) enum Place {
    Memory(Arc<HeldRun>),
    Disk(Arc<DiskRun>),
}

pub(super) struct HeldRun {
    pub run: Run,
    bytes: usize,
    reservation: Arc<MemoryReservation>,
}

impl Borrow<Run> for HeldRun {
    fn borrow(&self) -> &Run {
        &self.run
    }
}

impl Drop for HeldRun {
    fn drop(&mut self) {
        self.reservation.shrink(self.bytes);
    }
}

impl OutputStore {
    /// A store in `folder`, which is emptied. It keeps at most `memory_limit` of `pool`.
    pub fn new(
        folder: &Path,
        pool: Arc<dyn MemoryPool>,
        memory_limit: Bytes,
    ) -> pivotwell_protocol::Result<Self> {
        let endless = Bytes(u64::MAX);
        Self::on_disk(folder, pool, memory_limit, Disk::new(endless), Bookkeeping::new(endless))
    }

    /// The same, with its files counted against the budget of `disk`, and its entries charged.
    pub fn on_disk(
        folder: &Path,
        pool: Arc<dyn MemoryPool>,
        memory_limit: Bytes,
        disk: Arc<Disk>,
        bookkeeping: Arc<Bookkeeping>,
    ) -> pivotwell_protocol::Result<Self> {
        let folder = Folder::open(folder).map_err(|cause| {
            Error::new(SqlState::IO_ERROR, format!("cannot prepare {}: {cause}", folder.display()))
        })?;
        Ok(Self(Arc::new(Shared {
            folder,
            disk,
            bookkeeping,
            reservation: Arc::new(MemoryConsumer::new("stored outputs").register(&pool)),
            pool,
            memory_limit: memory_limit.0 as usize,
            outputs: Mutex::default(),
        })))
    }

    pub fn discard_output(&self, query: QueryId, attempt: AttemptId, exchange: ExchangeId) {
        self.discard((query, attempt, exchange)..=(query, attempt, exchange));
    }

    /// Drops all that the attempt has written, and stops the writers that it has now.
    pub fn discard_attempt(&self, query: QueryId, attempt: AttemptId) {
        self.discard((query, attempt, ExchangeId(0))..=(query, attempt, ExchangeId(u32::MAX)));
    }

    /// Drops all that the query has written, and stops the writers that it has now.
    pub fn discard_query(&self, query: QueryId) {
        self.discard_through(query, AttemptId(u32::MAX));
    }

    /// The same for the query's attempts up to `last`.
    pub fn discard_through(&self, query: QueryId, last: AttemptId) {
        self.discard((query, AttemptId(0), ExchangeId(0))..=(query, last, ExchangeId(u32::MAX)));
    }

    /// The query's attempts before `end` that have finished all their outputs.
    pub fn finished_before(&self, query: QueryId, end: AttemptId) -> Vec<AttemptId> {
        let mut finished = BTreeMap::new();
        let keys = (query, AttemptId(0), ExchangeId(0))..(query, end, ExchangeId(0));
        for (key, output) in self.0.outputs.lock().range(keys) {
            *finished.entry(key.1).or_insert(true) &= output.rows.get().is_some();
        }
        finished.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }

    fn discard(&self, keys: RangeInclusive<OutputKey>) {
        let outputs: Vec<_> = self.0.outputs.lock().extract_if(keys, |_, _| true).collect();
        outputs.iter().for_each(|(_, output)| output.discarded.store(true, Ordering::Relaxed));
    }

    /// The memory that stored runs hold now.
    pub fn memory_bytes(&self) -> Bytes {
        Bytes(self.0.reservation.size() as u64)
    }

    /// Moves runs to disk, those of the oldest queries first, until `wanted` is freed or none is
    /// left, and returns how much. It blocks while it writes. A reader may hold on to
    /// the one run that it is in the middle of.
    pub fn evict(&self, wanted: Bytes) -> Result<Bytes> {
        let outputs: Vec<_> = self.0.outputs.lock().values().cloned().collect();
        let mut freed = Bytes(0);
        for output in outputs {
            let count = output.runs.lock().len();
            for index in 0..count {
                if freed >= wanted {
                    return Ok(freed);
                }
                let Place::Memory(held) = output.runs.lock()[index].clone() else { continue };
                let written = self.write(&held.run, &output)?;
                let before = std::mem::replace(&mut output.runs.lock()[index], written);
                if matches!(before, Place::Memory(_)) {
                    freed += Bytes(held.bytes as u64);
                }
            }
        }
        Ok(freed)
    }

    /// Counts memory that serving the store takes, whether or not the pool has it to spare.
    pub fn charge(&self, purpose: &str, bytes: usize) -> MemoryReservation {
        let reservation = MemoryConsumer::new(purpose).register(&self.0.pool);
        reservation.grow(bytes);
        reservation
    }

    pub fn bookkeeping(&self) -> &Arc<Bookkeeping> {
        &self.0.bookkeeping
    }

    pub(super) fn pool(&self) -> &Arc<dyn MemoryPool> {
        &self.0.pool
    }

    /// Returns false if there already is such an output.
    pub(super) fn enter(&self, key: OutputKey, output: &Arc<StoredOutput>) -> bool {
        Arc::ptr_eq(self.0.outputs.lock().entry(key).or_insert_with(|| Arc::clone(output)), output)
    }

    pub(super) fn withdraw(&self, key: OutputKey, output: &Arc<StoredOutput>) {
        let mut outputs = self.0.outputs.lock();
        if outputs.get(&key).is_some_and(|entered| Arc::ptr_eq(entered, output)) {
            outputs.remove(&key);
        }
    }

    /// A finished output, and its rows.
    pub(super) fn get(&self, key: OutputKey) -> Option<(Arc<StoredOutput>, Rows)> {
        let output = self.0.outputs.lock().get(&key).cloned()?;
        let rows = *output.rows.get()?;
        Some((output, rows))
    }

    /// Whether memory is getting short, though there is some left.
    pub(super) fn is_filling(&self) -> bool {
        let (held, limit) = (self.0.reservation.size(), self.0.memory_limit);
        limit / PLAIN_DIVISOR < held && held < limit - limit / PLAIN_DIVISOR.pow(2)
    }

    /// Keeps a run of `output`, in memory if both the store's limit and the pool allow.
    pub(super) fn keep(&self, run: Run, output: &StoredOutput) -> Result<Place> {
        let (bytes, reservation) = (run.memory_bytes(), Arc::clone(&self.0.reservation));
        // No lock is held while the pool is asked, because its answer may be to evict.
        if reservation.try_grow(bytes).is_ok() {
            if reservation.size() <= self.0.memory_limit {
                return Ok(Place::Memory(Arc::new(HeldRun { run, bytes, reservation })));
            }
            reservation.shrink(bytes);
        }
        self.write(&run, output)
    }

    fn write(&self, run: &Run, output: &StoredOutput) -> Result<Place> {
        let run = self.0.folder.write(run, output, self.0.disk.claim(output.query))?;
        let entry = self.0.bookkeeping.charge(output.query, run.index_bytes());
        output.entries.lock().push(entry);
        Ok(Place::Disk(Arc::new(run)))
    }
}
