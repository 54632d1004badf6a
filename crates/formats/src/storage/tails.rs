//! The ends of far files that a coordinator has fetched for their footers.
//!
//! It hands each to a worker with the first slice of that file, which saves the slice a round trip
//! to the store. A worker that gets none, or has dropped it, fetches its own.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::execution::cache::lru_queue::LruQueue;
use parking_lot::Mutex;
use pivotwell_protocol::{File, Piece, Slice, WorkerId};

const MOST_BYTES: usize = 32 << 20;
/// What an entry takes besides its bytes.
const ENTRY_BYTES: usize = 1 << 10;
/// Other orders wait behind a task.
const MOST_BYTES_A_SLICE: usize = 1 << 20;

/// By the file's identity.
pub struct Tails(Mutex<(LruQueue<File, Arc<Tail>>, usize)>);

struct Tail {
    bytes: Bytes,
    told: Mutex<HashSet<WorkerId>>,
}

impl Default for Tails {
    fn default() -> Self {
        Self(Mutex::new((LruQueue::new(), 0)))
    }
}

impl Tails {
    pub fn keep(&self, file: &File, tail: &[u8]) {
        let (tails, total) = &mut *self.0.lock();
        let weight = |tail: &Arc<Tail>| tail.bytes.len() + ENTRY_BYTES;
        let tail = Arc::new(Tail { bytes: Bytes::copy_from_slice(tail), told: Mutex::default() });
        *total += weight(&tail);
        *total -= tails.put(file.identity(), tail).as_ref().map_or(0, weight);
        while *total > MOST_BYTES
            && let Some((_, oldest)) = tails.pop()
        {
            *total -= weight(&oldest);
        }
    }

    /// Adds to a `slice` that is on its way to `worker` the tails that it has not been sent.
    pub fn attach(&self, slice: &mut Slice, worker: WorkerId) {
        let mut attached = 0;
        for piece in &mut slice.pieces {
            if let Piece::Rows(rows) = piece
                && rows.file.is_far()
                && attached < MOST_BYTES_A_SLICE
                && let Some(tail) = self.0.lock().0.get(&rows.file.identity())
                && tail.told.lock().insert(worker)
            {
                attached += tail.bytes.len();
                Arc::make_mut(&mut rows.file).tail = tail.bytes.clone();
            }
        }
    }
}
