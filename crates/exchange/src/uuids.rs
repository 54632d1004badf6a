//! Packed UUIDs, which take 16 bytes each. [`pivotwell_runtime::uuids`] says which texts count.

use std::ops::Range;

use pivotwell_runtime::prefetch::{AHEAD, prefetch};
use serde::{Deserialize, Serialize};

pub(super) const UUID_BYTES: usize = size_of::<u128>();

/// Says where some UUIDs lie in a buffer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Uuids {
    start: usize,
}

impl Uuids {
    /// Appends `words` to `out` in this `order`, and forgets them.
    pub fn pack(words: &mut Vec<u128>, order: &[u32], out: &mut Vec<u8>) -> Self {
        let start = out.len();
        out.reserve(order.len() * UUID_BYTES);
        for (at, &row) in order.iter().enumerate() {
            prefetch(words, order.get(at + AHEAD).map_or(0, |&later| later as usize));
            out.extend_from_slice(&words[row as usize].to_le_bytes());
        }
        words.clear();
        Self { start }
    }

    /// Appends the UUIDs of `rows` to `out`, still packed.
    pub fn copy(self, bytes: &[u8], rows: &Range<usize>, out: &mut Vec<u8>) -> Self {
        let start = out.len();
        out.extend_from_slice(self.at(bytes, rows).as_flattened());
        Self { start }
    }

    pub fn at<'a>(self, bytes: &'a [u8], rows: &Range<usize>) -> &'a [[u8; UUID_BYTES]] {
        &bytes[self.start..].as_chunks().0[rows.clone()]
    }
}
