//! Keeps the bytes that short slices have fetched from buckets: samples, lookups, and small tables.
//! It also keeps those of tiny stored files, whose two holders would otherwise serve every lookup that
//! joins them.
//!
//! Such a slice is all waiting and no work, the rest of its query waits for it, and the next query
//! asks for the same again. A long scan hides its own waiting, and is never let in to crowd them out.
//!
//! Bytes are kept under their file's identity, so a rewritten file never meets old ones.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::execution::cache::lru_queue::LruQueue;
use datafusion::execution::memory_pool::MemoryReservation;
use parking_lot::Mutex;
use parquet::file::reader::ChunkReader;
use pivotwell_protocol::{File, FileRows};

use super::handle::Handle;

const SHORT_SLICE_ROWS: u64 = 1 << 17;
const TINY_FILE_ROWS: u64 = 4096;
/// No one row group may take more than such a share of the room.
const ROW_GROUPS_IN_ROOM: usize = 16;
/// What an entry takes besides its bytes.
const ENTRY_BYTES: usize = 512;

type Key = (Arc<File>, Range<u64>);

pub struct Kept {
    most_bytes: usize,
    entries: Mutex<LruQueue<Key, Bytes>>,
    reservation: MemoryReservation,
}

/// `is_by_keys` if a join's keys filter the scan, as in a lookup. Other scans run where their files are.
pub(super) fn is_worth_keeping<'a>(
    pieces: impl Iterator<Item = &'a FileRows>,
    is_by_keys: bool,
) -> bool {
    let suits = |it: &FileRows| {
        it.file.is_far() || is_by_keys && it.file.stored.is_some() && it.rows.end <= TINY_FILE_ROWS
    };
    let far_rows = |piece: &FileRows| suits(piece).then(|| piece.rows.end - piece.rows.start);
    pieces.map(far_rows).sum::<Option<u64>>().is_some_and(|rows| rows <= SHORT_SLICE_ROWS)
}

impl Kept {
    pub fn new(reservation: MemoryReservation, most_bytes: usize) -> Self {
        Self { most_bytes, entries: Mutex::new(LruQueue::new()), reservation }
    }

    /// Each of `ranges` after its position, if all are here.
    pub(super) fn get(&self, file: &File, ranges: &[Range<u64>]) -> Option<Vec<(u64, Bytes)>> {
        let (file, mut entries) = (Arc::new(file.identity()), self.entries.lock());
        let find = |range: &Range<u64>| {
            Some((range.start, entries.get(&(file.clone(), range.clone()))?.clone()))
        };
        ranges.iter().map(find).collect()
    }

    /// Copies those of `ranges` that `handle` has at hand, as far as there is memory for them.
    pub(super) fn put(&self, handle: &Handle, ranges: &[Range<u64>]) {
        let length = |range: &Range<u64>| (range.end - range.start) as usize;
        if ranges.iter().map(length).sum::<usize>() > self.most_bytes / ROW_GROUPS_IN_ROOM {
            return;
        }
        let (file, mut entries) = (Arc::new(handle.file().identity()), self.entries.lock());
        for range in ranges.iter().filter(|&range| handle.has(range.clone())) {
            let (key, cost) = ((file.clone(), range.clone()), length(range) + ENTRY_BYTES);
            if entries.contains_key(&key) {
                continue;
            }
            while self.reservation.size() + cost > self.most_bytes
                && let Some((_, oldest)) = entries.pop()
            {
                self.reservation.shrink(oldest.len() + ENTRY_BYTES);
            }
            if let Ok(bytes) = handle.get_bytes(range.start, length(range))
                && self.reservation.try_grow(cost).is_ok()
            {
                entries.put(key, Bytes::copy_from_slice(&bytes));
            }
        }
    }

    pub(super) fn forget(&self) {
        let mut entries = self.entries.lock();
        entries.clear();
        self.reservation.free();
    }
}
