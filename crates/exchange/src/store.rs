//! The outputs that a worker holds.
//!
//! An output is entered when its writer is made, and can be read once that has finished. A discard
//! takes the entry away, so a writer that finishes afterwards has nowhere to leave anything. Every
//! run that the store keeps in memory is covered by its reservation.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use parking_lot::{Mutex, MutexGuard};
use pivotwell_protocol::{AttemptId, Bytes, Error, ExchangeId, QueryId, Size, SqlState};

use super::bookkeeping::{Bookkeeping, Entry};
use super::disk::{DiskRun, Folder};
use super::keys::KeyOrder;
use super::packed::Packed;
use super::run::Run;
use pivotwell_runtime::disk::Disk;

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
    evicting: Mutex<()>,
}

pub(super) struct StoredOutput {
    pub query: QueryId,
    /// The columns as they were written, and as they are read.
    pub schema: SchemaRef,
    /// Their flat types, and after them any key that is not among them.
    pub stored: SchemaRef,
    pub order: Option<KeyOrder>,
    /// Of a hashed output: where its keys are among the stored columns.
    pub keys: Vec<usize>,
    /// The one of those that is to be packed [without its bucket](super::bucketed_keys).
    pub bucketed_key: Option<usize>,
    /// See [`step_for`](super::index::step_for).
    pub step: u32,
    /// How much of its short runs make a long one. It is 0 for rows in no order, which are read whole.
    pub long_run_bytes: usize,
    pub runs: Mutex<Arc<RunList>>,
    /// The lists that an [eviction](super::evict) has replaced.
    pub old_lists: Mutex<Vec<Weak<RunList>>>,
    /// Set when the writer finishes.
    pub size: OnceLock<Size>,
    /// Of a [pack](super::pack).
    pub members: OnceLock<Vec<Arc<StoredOutput>>>,
    pub discarded: AtomicBool,
    /// Its own, and one for each of its files.
    pub entries: Mutex<Vec<Entry>>,
}

impl StoredOutput {
    pub fn add(&self, place: Place) {
        self.runs.lock().0.lock().push((place.prefixes(), place));
    }

    pub fn runs(&self) -> Arc<RunList> {
        self.runs.lock().clone()
    }
}

/// Each run with the prefixes that it spans, so that a reader passes over a segment without a visit.
#[derive(Default)]
pub(super) struct RunList(pub Mutex<Vec<(Range<u32>, Place)>>);

impl RunList {
    /// The first run from position `next` on that may have `wanted` prefixes. `next` moves past it.
    pub fn next_run(&self, next: &mut usize, wanted: &Range<u32>) -> Option<Place> {
        let runs = self.0.lock();
        let overlaps = |own: &Range<u32>| own.start < wanted.end && wanted.start < own.end;
        *next += 1 + runs[*next..].iter().position(|run| overlaps(&run.0))?;
        Some(runs[*next - 1].1.clone())
    }
}

#[derive(Clone)]
pub(super) enum Place {
    Memory(Arc<HeldRun>),
    Disk(Arc<DiskRun>),
}

impl Place {
    pub fn prefixes(&self) -> Range<u32> {
        match self {
            Self::Memory(held) => held.run.index.prefixes(),
            Self::Disk(run) => run.prefixes(),
        }
    }
}

pub(super) struct HeldRun {
    pub run: Arc<Run>,
    pub bytes: usize,
    reservation: Arc<MemoryReservation>,
}

impl AsRef<Packed> for HeldRun {
    fn as_ref(&self) -> &Packed {
        &self.run.rows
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
            evicting: Mutex::default(),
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
            *finished.entry(key.1).or_insert(true) &= output.size.get().is_some();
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

    /// All outputs, and a guard that keeps two evictions from writing the same rows twice.
    pub(super) fn begin_eviction(&self) -> (MutexGuard<'_, ()>, Vec<Arc<StoredOutput>>) {
        let turn = self.0.evicting.lock();
        let entered = Vec::from_iter(self.0.outputs.lock().values().cloned());
        // A pack's members may have been discarded. One that comes twice has nothing left the second time.
        (turn, entered.into_iter().flat_map(StoredOutput::with_members).collect())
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

    /// A finished output, and its size.
    pub(super) fn get(&self, key: OutputKey) -> Option<(Arc<StoredOutput>, Size)> {
        let output = self.0.outputs.lock().get(&key).cloned()?;
        let size = *output.size.get()?;
        Some((output, size))
    }

    /// Keeps a run in memory, if both the store's limit and the pool allow.
    pub(super) fn hold(&self, run: &Arc<Run>) -> Option<Place> {
        let (bytes, reservation) = (run.memory_bytes(), Arc::clone(&self.0.reservation));
        // No lock is held while the pool is asked, because its answer may be to evict.
        reservation.try_grow(bytes).ok()?;
        let held = HeldRun { run: run.clone(), bytes, reservation };
        (held.reservation.size() <= self.0.memory_limit).then(|| Place::Memory(Arc::new(held)))
    }

    pub(super) fn write(
        &self,
        segments: impl Iterator<Item = Result<Arc<Run>>>,
        output: &StoredOutput,
    ) -> Result<Place> {
        let run = self.0.folder.write(segments, output, self.0.disk.claim(output.query))?;
        let entry = self.0.bookkeeping.charge(output.query, run.index_bytes());
        output.entries.lock().push(entry);
        Ok(Place::Disk(Arc::new(run)))
    }
}
