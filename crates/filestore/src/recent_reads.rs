//! Keeps the short ranges of stored files that queries have lately read from other workers.
//!
//! In a join in place, every chunk that has a hot key reads the same pages of the build table. Without this
//! cache, the two holders of those pages would answer a call for each chunk on every worker.
//!
//! A range is kept for one query only, so that whether a table can be read never depends on earlier queries.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::execution::cache::lru_queue::LruQueue;
use parking_lot::Mutex;
use pivotwell_protocol::{File, FileId, QueryId};
use tokio::sync::OnceCell;

/// Longer ranges belong to scans, which read each once.
pub const LONGEST_RANGE_BYTES: usize = 512 << 10;
/// What an entry takes besides its bytes.
const ENTRY_BYTES: usize = 512;

type Key = (QueryId, Option<FileId>, Range<u64>);
/// Its first reader fills it while the others wait. If that one fails or is cancelled, the next tries.
type Slot = Arc<OnceCell<Bytes>>;

pub struct RecentReads {
    most_bytes: usize,
    /// With their bytes in all, whether they have arrived or not.
    entries: Mutex<(LruQueue<Key, Slot>, usize)>,
}

impl RecentReads {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, entries: Mutex::new((LruQueue::new(), 0)) }
    }

    /// Where these bytes are, or should be put. The slot of a long range is not shared.
    pub fn slot(&self, query: QueryId, file: &File, range: Range<u64>) -> Slot {
        let length = |key: &Key| (key.2.end - key.2.start) as usize;
        let key = (query, file.stored.as_ref().map(|stored| stored.id), range);
        if length(&key) > LONGEST_RANGE_BYTES {
            return Slot::default();
        }
        let (entries, bytes) = &mut *self.entries.lock();
        if let Some(slot) = entries.get(&key) {
            return slot.clone();
        }
        let slot = Slot::default();
        *bytes += length(&key) + ENTRY_BYTES;
        entries.put(key, slot.clone());
        while *bytes > self.most_bytes
            && let Some((oldest, _)) = entries.pop()
        {
            *bytes -= length(&oldest) + ENTRY_BYTES;
        }
        slot
    }

    pub fn clear(&self) {
        let (entries, bytes) = &mut *self.entries.lock();
        entries.clear();
        *bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_that_is_read_again_and_again_outlasts_the_others_of_its_query() {
        let (cache, file) = (RecentReads::new(1 << 20), File::default());
        let is_new =
            |query, range| cache.slot(QueryId(query), &file, range).set(Bytes::new()).is_ok();
        assert!(is_new(1, 0..1000));
        for start in (1..100).map(|it| it * 100_000) {
            assert!(is_new(1, start..start + 100_000));
            assert!(!is_new(1, 0..1000));
            assert!(cache.entries.lock().1 <= 1 << 20);
        }
        assert!(is_new(1, 100_000..200_000), "the oldest has made room");
        assert!(is_new(2, 0..1000), "another query reads for itself");
        assert!(is_new(1, 0..600_000) && is_new(1, 0..600_000), "a long range is not kept");
    }
}
