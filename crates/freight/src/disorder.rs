//! Moves a share of a table's rows to random places, as late arrivals and corrections do.
//!
//! A seeded permutation gives every place a rank. The places with the lowest ranks swap their rows
//! in pairs. So the row at any place is found without making the others, and none is lost.

use std::ops::Range;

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

    pub(crate) fn rows_at(&self, places: Range<u64>) -> Vec<u64> {
        let mut rows = Vec::from_iter(places);
        if self.moved == 0 {
            return rows;
        }
        let ranks = self.permute(rows.clone(), 0..ROUNDS);
        let moving = Vec::from_iter((0..rows.len()).filter(|&at| ranks[at] < self.moved));
        let partners = moving.iter().map(|&at| ranks[at] ^ 1).collect();
        for (at, row) in moving.into_iter().zip(self.permute(partners, (0..ROUNDS).rev())) {
            rows[at] = row;
        }
        rows
    }

    /// Permutes numbers below `rows`. The same rounds in reverse undo it. Each round takes all numbers, so
    /// that no hash waits for another.
    fn permute(
        &self,
        mut numbers: Vec<u64>,
        rounds: impl Iterator<Item = u64> + Clone,
    ) -> Vec<u64> {
        let (mask, mut open) = ((1 << self.half_bits) - 1, Vec::from_iter(0..numbers.len()));
        // The network permutes a larger range, so follow its cycles back into the table.
        while !open.is_empty() {
            for round in rounds.clone() {
                let [changed, kept] =
                    [round % 2, 1 - round % 2].map(|it| it as u32 * self.half_bits);
                for &at in &open {
                    let input = [self.key[0], self.key[1], round, numbers[at] >> kept & mask];
                    let hash =
                        xxhash_rust::xxh3::xxh3_64(input.map(u64::to_le_bytes).as_flattened());
                    numbers[at] ^= (hash & mask) << changed;
                }
            }
            let mut count = 0;
            for at in 0..open.len() {
                open[count] = open[at];
                count += usize::from(numbers[open[at]] >= self.rows);
            }
            open.truncate(count);
        }
        numbers
    }
}
