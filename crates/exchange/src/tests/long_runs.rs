//! Runs on disk are long, though their writer has little memory and takes none unreserved.

use std::alloc::{GlobalAlloc, Layout as Allocation, System};
use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::execution::memory_pool::{MemoryLimit, MemoryReservation};
use pivotwell_protocol::SortKey;

use super::*;

#[derive(Clone, Copy, Debug, Default)]
struct Heap {
    held: isize,
    peak: isize,
    largest: isize,
}

thread_local! {
    static HEAP: Cell<Heap> = const { Cell::new(Heap { held: 0, peak: 0, largest: 0 }) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    let Heap { held, peak, largest } = HEAP.get();
    HEAP.set(Heap {
        held: held + bytes,
        peak: peak.max(held + bytes),
        largest: largest.max(bytes),
    });
}

// SAFETY: every call goes to the system's allocator unchanged, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Allocation) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Allocation, size: usize) -> *mut u8 {
        count(-(layout.size() as isize));
        count(size as isize);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.realloc(pointer, layout, size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Allocation) {
        count(-(layout.size() as isize));
        // SAFETY: the caller's promises are passed on.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Remembers the most that was reserved.
#[derive(Debug)]
struct WatchedPool(GreedyMemoryPool, AtomicUsize);

impl MemoryPool for WatchedPool {
    fn name(&self) -> &str {
        "watched"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.0.grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.1.fetch_max(self.reserved(), Relaxed);
        self.0.shrink(reservation, bytes);
    }

    fn try_grow(
        &self,
        reservation: &MemoryReservation,
        bytes: usize,
    ) -> datafusion::common::Result<()> {
        self.0.try_grow(reservation, bytes)
    }

    fn reserved(&self) -> usize {
        self.0.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.0.memory_limit()
    }
}

impl fmt::Display for WatchedPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An id in no order, a key that half of the rows share, and a text of so many bytes.
fn texts(rows: i64, bytes: usize) -> RecordBatch {
    let ids = Int64Array::from_iter_values((0..rows).map(|row| row * 7919 % rows));
    let keys: Int64Array = ids.unary(|id| id % 2 * id);
    let texts = ids.values().iter().map(|id| format!("{id:08}").repeat(bytes / 8));
    let texts = StringViewArray::from_iter_values(texts);
    batch_of(vec![Arc::new(ids), Arc::new(keys), Arc::new(texts)])
}

fn layouts() -> [Layout; 3] {
    let key = SortKey { column: ColumnId(1), descending: false, nulls_first: true };
    [Layout::Hashed(vec![ColumnId(1)]), Layout::Sorted(vec![key]), Layout::Result]
}

#[test]
fn a_writer_to_disk_makes_no_large_allocation_and_reserves_what_it_takes() {
    // That of a worker of 256 MiB.
    const POOL_BYTES: usize = 102 << 20;
    for rows in [texts(600_000, 80), texts(8000, 6000), texts(60, 800_000)] {
        for layout in layouts() {
            let dir = TempDir::new().unwrap();
            let pool = Arc::new(WatchedPool(GreedyMemoryPool::new(POOL_BYTES), 0.into()));
            let store = OutputStore::new(dir.path(), pool.clone(), ON_DISK).unwrap();
            let sink = sink(0..3, layout.clone());
            HEAP.take();
            let mut writer = store.writer(QUERY, AttemptId(0), &sink, &rows.schema(), 1).unwrap();
            writer.push(&rows).unwrap();
            writer.finish().unwrap();

            let (heap, reserved) = (HEAP.take(), pool.1.load(Relaxed));
            let case = format!("{layout:?} of {} rows: {heap:?}, {reserved}", rows.num_rows());
            assert!(heap.largest < 5 << 20, "{case}");
            assert!(heap.peak as usize <= reserved && reserved < POOL_BYTES / 4, "{case}");
            let files = std::fs::read_dir(dir.path()).unwrap().count();
            assert!(files <= 6 || layout == Layout::Result, "{files} files, {case}");
        }
    }
}

#[test]
fn a_long_run_has_each_row_once_however_wide_or_tied_its_rows_are() {
    for rows in [texts(300_000, 40), texts(40, 1_500_000)] {
        for layout in &layouts()[..2] {
            let mut cluster = Cluster::new(1, ON_DISK);
            let output = cluster.write(0, &sink(0..3, layout.clone()), &rows);
            assert_eq!(cluster.files(0).len(), 1);
            let inner = output.samples.iter().step_by(5).cloned().map(Some);
            let bounds: Vec<_> = [None].into_iter().chain(inner).chain([None]).collect();
            let selections: Vec<_> = match layout {
                Layout::Sorted(_) => (bounds.windows(2))
                    .map(|it| Selection::Keys { from: it[0].clone(), to: it[1].clone() })
                    .collect(),
                _ => (0..7)
                    .map(|it| BucketRange { prefixes: it * PREFIXES / 7..(it + 1) * PREFIXES / 7 })
                    .map(Selection::Buckets)
                    .collect(),
            };
            let read = |selection| cluster.read_as(0, selection, rows.schema()).unwrap();
            let read = selections.into_iter().flat_map(read).flat_map(|batch| ids(&batch));
            assert!(sorted(read.collect()) == all(0..rows.num_rows() as i64), "{layout:?}");
        }
    }
}
