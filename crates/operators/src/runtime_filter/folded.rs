//! A small bitmap of integers that lie far apart, which rejects most rows without hashing them.
//!
//! The integers are wound around it, each turn with a shift of its own. So keys that are close have bits
//! that are close, and a scan in the order of its key stays in the cache.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use pivotwell_protocol::Rows;
use pivotwell_runtime::bits::where_set;

use super::parts::{Words, in_parts};
use crate::join::Crew;
use crate::join::packing::{Integer, with_integers};

const LEAST_BITS_PER_KEY: u64 = 16;

pub(super) struct FoldedBitmap {
    pub bitmap: Vec<u8>,
    place_bits: u32,
}

impl FoldedBitmap {
    /// Whatever lies under a NULL counts as a key, which only lets more rows pass.
    pub async fn build(
        integers: &Arc<[ArrayRef]>,
        rows: Rows,
        crew: Option<&Crew>,
    ) -> Result<Self> {
        let place_bits = (rows.0 * LEAST_BITS_PER_KEY).next_power_of_two().ilog2().clamp(18, 31);
        let insert = move |column: &ArrayRef, bits: &Words<AtomicU8>| {
            bits.set_bits(&with_integers!(
                column,
                all => all.iter().map(|&key| place(key, place_bits)).collect(),
                Vec::new()
            ));
            Ok(())
        };
        Ok(Self {
            bitmap: in_parts(1 << (place_bits - 3), integers, crew, insert).await?,
            place_bits,
        })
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
