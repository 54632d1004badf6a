//! What an attempt tells the planner about the values that it wrote.

use hyperloglockless::HyperLogLog;
use serde::{Deserialize, Serialize};

use crate::{ColumnId, Rows, Size, Span};

/// A summary of one column. It works on the same hashes that choose buckets, so the heavy
/// hitters of two columns can be matched without their values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sketch {
    pub column: ColumnId,
    pub nulls: Rows,
    pub distinct: Distinct,
    pub span: Span,
    /// The hashes of the most frequent values, NULL aside, with about how many rows have each.
    /// At most [`MAX_HEAVY_HITTERS`], and only values that clearly stand out.
    pub heavy: Vec<(u64, Rows)>,
}

pub const MAX_HEAVY_HITTERS: usize = 16;

/// A bucket that stands out. Any that holds more than 1/[`HOT_BUCKET_DIVISOR`] of an output's rows
/// or bytes does, and in a large output so do lesser ones, which matter to a large cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotBucket {
    pub bucket: u16,
    pub size: Size,
}

pub const HOT_BUCKET_DIVISOR: u64 = 64;

/// Good to about 3%.
pub type Distinct = DistinctSketch<10>;
/// Good to about 1.6%, for a table's statistics.
pub type FineDistinct = DistinctSketch<12>;

/// A mergeable count of distinct hashes, in two to the power of `PRECISION` registers.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct DistinctSketch<const PRECISION: u8>(HyperLogLog);

impl<const PRECISION: u8> Default for DistinctSketch<PRECISION> {
    fn default() -> Self {
        Self(HyperLogLog::seeded(PRECISION, 0))
    }
}

impl<const PRECISION: u8> From<DistinctSketch<PRECISION>> for Vec<u8> {
    fn from(distinct: DistinctSketch<PRECISION>) -> Self {
        // Most outputs of a selective scan are empty, and so are their sketches.
        let registers = distinct.0.parts().0;
        registers[..registers.iter().rposition(|&rank| rank > 0).map_or(0, |last| last + 1)]
            .to_vec()
    }
}

impl<const PRECISION: u8> From<Vec<u8>> for DistinctSketch<PRECISION> {
    fn from(mut registers: Vec<u8>) -> Self {
        registers.resize(1 << PRECISION, 0);
        registers.iter_mut().for_each(|rank| *rank = (*rank).min(63));
        let zeros = registers.iter().filter(|&&rank| rank == 0).count();
        let sum = registers.iter().map(|&rank| 1.0 / (1u64 << rank) as f64).sum();
        let hasher = Self::default().0.parts().1.clone();
        Self(HyperLogLog::from_parts(registers.into(), hasher, zeros, sum))
    }
}

impl<const PRECISION: u8> DistinctSketch<PRECISION> {
    #[inline]
    pub fn insert(&mut self, hash: u64) {
        // The rows of one slice often share their top bits, which chose their bucket.
        let mixed = (hash ^ (hash >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = mixed ^ (mixed >> 32);
        // Hardly any hash raises its register, and looking costs a fraction of inserting.
        let register = self.0.parts().0[(mixed >> (64 - PRECISION)) as usize];
        if mixed.trailing_zeros() >= u32::from(register) {
            self.0.insert_hash(mixed);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        // It refuses only a sketch of another precision, and there are none.
        let _ = self.0.union(&other.0);
    }

    pub fn estimate(&self) -> f64 {
        self.0.raw_count()
    }
}

impl<const PRECISION: u8> PartialEq for DistinctSketch<PRECISION> {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().eq(other.0.iter())
    }
}

impl<const PRECISION: u8> std::fmt::Debug for DistinctSketch<PRECISION> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "~{:.0}", self.estimate())
    }
}
