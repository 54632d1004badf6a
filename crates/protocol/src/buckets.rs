//! How hashed rows are divided.
//!
//! A row's *prefix* is the top 20 bits of its keys' hash, and a *bucket* is 256 neighbouring prefixes.
//! Sizes and skew are counted by bucket, and a slice may begin and end at any prefix. These are the same
//! in every exchange, so any two can be joined, and one output serves a shuffle of any width.

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub const BUCKET_BITS: u32 = 12;
pub const BUCKETS: u16 = 1 << BUCKET_BITS;
pub const PREFIX_BITS: u32 = 20;
pub const PREFIXES: u32 = 1 << PREFIX_BITS;
pub const PREFIXES_A_BUCKET: u32 = PREFIXES >> BUCKET_BITS;
pub const ALL_BUCKETS: BucketRange = BucketRange { prefixes: 0..PREFIXES };

#[inline]
pub fn bucket_of(hash: u64) -> u16 {
    (hash >> (64 - BUCKET_BITS)) as u16
}

/// Hash tables must use the other bits.
#[inline]
pub fn prefix_of(hash: u64) -> u32 {
    (hash >> (64 - PREFIX_BITS)) as u32
}

/// The widest power of two that divides all prefixes into at least so many `parts`.
pub fn prefix_step(parts: usize) -> u32 {
    PREFIXES / parts.clamp(1, PREFIXES as usize).next_power_of_two() as u32
}

/// Neighbouring buckets, of which the first and the last may be partial.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BucketRange {
    pub prefixes: Range<u32>,
}

impl From<Range<u16>> for BucketRange {
    fn from(Range { start, end }: Range<u16>) -> Self {
        Self { prefixes: u32::from(start) * PREFIXES_A_BUCKET..u32::from(end) * PREFIXES_A_BUCKET }
    }
}

impl BucketRange {
    pub fn of(bucket: u16) -> Self {
        (bucket..bucket + 1).into()
    }

    pub fn has_hash(&self, hash: u64) -> bool {
        self.prefixes.contains(&prefix_of(hash))
    }

    /// The buckets that it has any part of.
    pub fn touched(&self) -> Range<u16> {
        let Range { start, end } = self.prefixes;
        (start / PREFIXES_A_BUCKET) as u16..end.div_ceil(PREFIXES_A_BUCKET) as u16
    }

    /// What it shares with `other`, if anything.
    pub fn overlap(&self, other: &Self) -> Option<Self> {
        let (own, other) = (&self.prefixes, &other.prefixes);
        let prefixes = own.start.max(other.start)..own.end.min(other.end);
        (!prefixes.is_empty()).then_some(Self { prefixes })
    }

    /// How much of `whole` it has, from 0 to 1.
    pub fn share_of(&self, whole: &Self) -> f64 {
        let shared = self.overlap(whole).map(|shared| shared.prefixes.len());
        shared.map_or(0.0, |shared| shared as f64 / whole.prefixes.len() as f64)
    }
}
