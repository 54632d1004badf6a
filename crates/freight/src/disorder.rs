//! Moves a share of a table's rows to random places, as late arrivals and corrections do.
//!
//! A seeded permutation gives every place a rank. The places with the lowest ranks swap their rows
//! in pairs. So the row at any place is found without making the others, and none is lost.

use serde::{Deserialize, Serialize};

use crate::{Error, Freight, Table};

/// Four rounds make a Feistel network indistinguishable from a random permutation.
const ROUNDS: u64 = 4;

/// The share of each table's rows that are not at their place in the order of time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Disorder(pub(crate) f64);

impl Disorder {
    pub const NONE: Self = Self(0.0);

    pub fn new(share: f64) -> Result<Self, Error> {
        if (0.0..=1.0).contains(&share) { Ok(Self(share)) } else { Err(Error::Disorder(share)) }
    }
}

/// Says which row of one table is at each place.
pub(crate) struct Placement {
    rows: u64,
    /// An even number.
    moved: u64,
    /// The Feistel network permutes numbers of twice this many bits.
    half_bits: u32,
    key: [u64; 2],
}

impl Placement {
    pub(crate) fn new(freight: &Freight, table: Table, disorder: Disorder) -> Self {
        let rows = freight.rows(table);
        Self {
            rows,
            moved: (rows as f64 * disorder.0) as u64 & !1,
            half_bits: (rows.ilog2() + 1).div_ceil(2),
            key: [freight.seed, table as u64],
        }
    }

    pub(crate) fn row_at(&self, place: u64) -> u64 {
        if self.moved == 0 {
            return place;
        }
        let rank = self.permute(place, 0..ROUNDS);
        if rank < self.moved { self.permute(rank ^ 1, (0..ROUNDS).rev()) } else { place }
    }

    /// Permutes the numbers below `rows`. The same rounds in reverse undo it.
    fn permute(&self, mut number: u64, rounds: impl Iterator<Item = u64> + Clone) -> u64 {
        let mask = (1 << self.half_bits) - 1;
        // The network permutes a larger range, so follow its cycle back into the table.
        loop {
            let mut halves = [number & mask, number >> self.half_bits];
            for round in rounds.clone() {
                let changed = (round % 2) as usize;
                let input = [self.key[0], self.key[1], round, halves[1 - changed]];
                let hash = xxhash_rust::xxh3::xxh3_64(input.map(u64::to_le_bytes).as_flattened());
                halves[changed] ^= hash & mask;
            }
            number = halves[0] | halves[1] << self.half_bits;
            if number < self.rows {
                return number;
            }
        }
    }
}
