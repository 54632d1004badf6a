//! A small bitmap of integers that lie far apart, which rejects most rows without hashing them.
//!
//! The integers are wound around it, each turn with a shift of its own. So keys that are close have bits
//! that are close, and a scan in the order of its key stays in the cache.

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use pivotwell_protocol::Rows;
use pivotwell_runtime::bits::where_set;

use crate::join::packing::{Integer, with_integers};

const LEAST_BITS_PER_KEY: u64 = 16;

pub(super) struct FoldedBitmap {
    pub bitmap: Vec<u8>,
    place_bits: u32,
}

impl FoldedBitmap {
    /// Whatever lies under a NULL counts as a key, which only lets more rows pass.
    pub fn new(integers: &[ArrayRef], rows: Rows) -> Self {
        let place_bits = (rows.0 * LEAST_BITS_PER_KEY).next_power_of_two().ilog2().clamp(18, 31);
        let mut bitmap = vec![0; 1 << (place_bits - 3)];
        let mut set = |place: u32| bitmap[place as usize / 8] |= 1 << (place % 8);
        for column in integers {
            with_integers!(column, all => all.iter().for_each(|&it| set(place(it, place_bits))), ())
        }
        Self { bitmap, place_bits }
    }

    pub fn may_contain(&self, keys: &ArrayRef) -> BooleanBuffer {
        let bits = self.place_bits;
        with_integers!(
            keys,
            all => where_set(all, &self.bitmap, |key| place(key, bits)),
            BooleanBuffer::new_set(keys.len())
        )
    }
}

#[inline(always)]
fn place(key: impl Integer, bits: u32) -> u32 {
    let key = key.into() as u64;
    let shift = ((key >> bits) as u32).wrapping_mul(0x9e37_79b9);
    (key as u32).wrapping_add(shift) & ((1 << bits) - 1)
}
