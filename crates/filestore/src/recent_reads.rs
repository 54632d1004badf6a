//! Keeps the ranges of stored files that queries have lately read from other workers.
//!
//! A small table lies on a few workers, and every join in place reads it from all the others. So does every chunk that
//! has a hot key. Without this cache, those few holders would send the same bytes for each chunk of each query.
//!
//! Bytes are kept under their file's id and checksum, only in memory, and not for long after their last use. A query
//! may use them only once a holder [has vouched](crate::reader) for the file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use datafusion::execution::cache::lru_queue::LruQueue;
use parking_lot::Mutex;
use pivotwell_protocol::{FileId, Stored};
use tokio::sync::OnceCell;

/// A range of up to this length is always kept, and a longer one if there is room for several.
pub const SHORT_RANGE_BYTES: usize = 512 << 10;
const LONG_RANGES_IN_ROOM: usize = 4;
/// What an entry takes besides its bytes.
const ENTRY_BYTES: usize = 512;
/// How many of the ranges that begin before a wanted one are tested for holding it.
const NEIGHBOURS: usize = 4;
const LONGEST_UNUSED: Duration = Duration::from_secs(540);
const TIME_BETWEEN_SWEEPS: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Key {
    file: (FileId, u64),
    start: u64,
    end: u64,
}

/// Its first reader fills it while the others wait. If that one fails or is cancelled, the next tries.
type Slot = Arc<OnceCell<Bytes>>;

pub struct RecentReads {
    most_bytes: usize,
    entries: Mutex<Entries>,
}

struct Entries {
    slots: BTreeMap<Key, Slot>,
    used_at: LruQueue<Key, Instant>,
    /// Of all slots, whether their bytes have arrived or not.
    bytes: usize,
}

impl Key {
    fn length(&self) -> usize {
        (self.end - self.start) as usize
    }
}

impl RecentReads {
    pub fn new(most_bytes: usize) -> Arc<Self> {
        let entries = Entries { slots: BTreeMap::new(), used_at: LruQueue::new(), bytes: 0 };
        Arc::new(Self { most_bytes, entries: Mutex::new(entries) })
    }

    /// Where these bytes are, or should be put. The slot of a range that is too long to keep is not shared.
    pub fn slot(&self, file: &Stored, Range { start, end }: Range<u64>) -> Slot {
        let (key, now) = (Key { file: (file.id, file.checksum), start, end }, Instant::now());
        if key.length() > SHORT_RANGE_BYTES.max(self.most_bytes / LONG_RANGES_IN_ROOM) {
            return Slot::default();
        }
        let entries = &mut *self.entries.lock();
        if let Some((longer, bytes)) = entries.holding(key) {
            entries.used_at.put(longer, now);
            return Arc::new(bytes.into());
        }
        if entries.used_at.put(key, now).is_none() {
            entries.bytes += key.length() + ENTRY_BYTES;
        }
        let slot = entries.slots.entry(key).or_default().clone();
        while entries.bytes > self.most_bytes
            && let Some((oldest, _)) = entries.used_at.pop()
        {
            entries.remove(oldest);
        }
        slot
    }

    pub fn clear(&self) {
        self.drop_if(|_| true);
    }

    /// Ends when the cache has been dropped.
    pub async fn sweep_often(cache: Weak<Self>) {
        loop {
            tokio::time::sleep(TIME_BETWEEN_SWEEPS).await;
            let Some(cache) = cache.upgrade() else { return };
            cache.drop_if(|used_at| used_at.elapsed() >= LONGEST_UNUSED);
        }
    }

    fn drop_if(&self, is_old: impl Fn(Instant) -> bool) {
        let entries = &mut *self.entries.lock();
        let is_old = |key: &&Key| entries.used_at.peek(key).is_none_or(|&at| is_old(at));
        for key in entries.slots.keys().filter(is_old).copied().collect::<Vec<_>>() {
            entries.remove(key);
        }
    }
}

impl Entries {
    /// The bytes at `wanted`, if they have arrived as a part of some range.
    fn holding(&self, wanted: Key) -> Option<(Key, Bytes)> {
        let before = Key { start: 0, end: 0, ..wanted }..=Key { end: u64::MAX, ..wanted };
        self.slots.range(before).rev().take(NEIGHBOURS).find_map(|(key, slot)| {
            let bytes = slot.get().filter(|_| wanted.end <= key.end)?;
            let offset = (wanted.start - key.start) as usize;
            Some((*key, bytes.slice(offset..offset + wanted.length())))
        })
    }

    fn remove(&mut self, key: Key) {
        self.slots.remove(&key);
        self.used_at.remove(&key);
        self.bytes -= key.length() + ENTRY_BYTES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn zeros(range: &Range<u64>) -> Bytes {
        vec![0; (range.end - range.start) as usize].into()
    }

    #[test]
    fn a_range_that_is_read_again_and_again_outlasts_the_others() {
        let (cache, file) = (RecentReads::new(1 << 20), Stored::default());
        let is_new =
            |range: Range<u64>| cache.slot(&file, range.clone()).set(zeros(&range)).is_ok();
        assert!(is_new(0..1000));
        for start in (1..100).map(|it| it * 100_000) {
            assert!(is_new(start..start + 100_000));
            assert!(!is_new(0..1000));
            assert!(cache.entries.lock().bytes <= 1 << 20);
        }
        assert!(is_new(100_000..200_000), "the oldest has made room");
        assert!(is_new(0..600_000) && is_new(0..600_000), "a long range is not kept");
        cache.clear();
        assert_eq!(cache.entries.lock().bytes, 0);
        assert!(is_new(0..1000));
    }

    #[test]
    fn a_part_of_a_range_is_found_only_under_the_same_id_and_checksum() {
        let (cache, file) = (RecentReads::new(1 << 20), Stored::default());
        cache.slot(&file, 10..20).set(Bytes::from("0123456789")).unwrap();
        let found = |file, range| cache.slot(file, range).get().cloned();
        assert_eq!(found(&file, 13..20).unwrap(), "3456789");
        assert_eq!([found(&file, 13..21), found(&file, 9..12)], [None, None]);
        let other_id = Stored { id: FileId { part: 1, ..file.id }, ..file.clone() };
        let other_checksum = Stored { checksum: 1, ..file.clone() };
        assert_eq!([found(&other_id, 10..20), found(&other_checksum, 10..20)], [None, None]);
    }
}
