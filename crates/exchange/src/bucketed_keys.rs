//! Integer keys in the order of their buckets, without the bits that this order implies.
//!
//! A key follows from its high bits and its [prefix](pivotwell_runtime::bucket_hash). The rows of one
//! [cell](super::index) share the first 12 to 20 bits of that, which are stored once for all of them.
//!
//! ```text
//!   for each row    | the key's high bits | the prefix within the cell |    and a bit: is it in the next cell?
//!   for each cell   | the cell's number |
//! ```
//!
//! The prefixes are computed here from the values. So any numbers in any order come back, and others than
//! such keys would only save nothing.

use std::ops::Range;

use pivotwell_protocol::{PREFIX_BITS, PREFIXES};
use pivotwell_runtime::bucket_hash::{integer_of_prefix, prefix_of_integer};
use pivotwell_runtime::gather::gather;
use serde::{Deserialize, Serialize};

use super::numbers::{Number, Numbers, common_factor, extremes};
use super::repeats::Repeats;

/// So many fill whole bytes, and stay in the cache.
const AT_A_TIME: usize = 2048;
/// The bits a row that must be saved, to pay for permuting each key twice.
const FEWEST_BITS_SAVED: usize = 6;
/// A shorter stretch would spend what it saves on its header.
const FEWEST_ROWS: usize = 256;

/// Says that rows lie in the order of their cells, by the key in this `column` alone.
#[derive(Clone, Copy)]
pub(super) struct Bucketing {
    pub column: usize,
    /// A cell has two to this power prefixes.
    pub cell_bits: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct BucketedKeys {
    pub cell_bits: u8,
    rests: Numbers,
    /// Says which of the `cells` each row is in.
    changes: Repeats,
    cells: Numbers,
    /// What those two take for each row of the run, rounded up.
    bits_a_row: u8,
}

impl BucketedKeys {
    /// Appends `values` to `out` in this `order`, unless plain [`Numbers`] would be about as short.
    pub fn pack<T: Number>(
        values: &[T],
        order: &[u32],
        cell_bits: u8,
        out: &mut Vec<u8>,
    ) -> Option<Self> {
        let first_rows = order.get(..order.len().clamp(FEWEST_ROWS, AT_A_TIME))?;
        let (least, most) = extremes(values);
        let least_rest = least >> PREFIX_BITS << cell_bits;
        let widest =
            (most >> PREFIX_BITS << cell_bits).abs_diff(least_rest) | ((1 << cell_bits) - 1);
        let cell_of = |key: T| prefix_of_integer(key.into()) >> cell_bits;
        let first_cells = gather(values, first_rows, cell_of);
        let width = |most: u64| (u64::BITS - most.leading_zeros()) as usize;
        let cell_width = (PREFIX_BITS - u32::from(cell_bits)) as usize;
        let of_cells = cell_width * first_cells.chunk_by(u32::eq).count() / first_rows.len();
        let plain = most.abs_diff(least) / common_factor(values).max(1) as u64;
        if width(widest) + 1 + of_cells + FEWEST_BITS_SAVED > width(plain) {
            return None;
        }

        let rests = Numbers::pack_unsigned(widest, &[], |it| it, out).plus(least_rest);
        let (mut cells, mut changes) = (vec![first_cells[0]], Vec::new());
        // Each row's cell comes after that of the row before.
        let mut own_cells = [first_cells[0]; 1 + AT_A_TIME];
        for rows in order.chunks(AT_A_TIME) {
            let mut keys = gather(values, rows, Into::<i64>::into);
            for (key, cell) in keys.iter_mut().zip(&mut own_cells[1..]) {
                let prefix = prefix_of_integer(*key);
                *cell = prefix >> cell_bits;
                *key = (*key >> PREFIX_BITS << cell_bits) + i64::from(prefix % (1 << cell_bits));
            }
            Numbers::pack_unsigned(widest, &keys, |rest| (rest - least_rest) as u64, out);
            for (own, before) in own_cells[1..=rows.len()].chunks(64).zip(own_cells.chunks(64)) {
                let pairs = own.iter().zip(before).enumerate();
                let mut word = pairs.fold(0, |word, (bit, (a, b))| word | u64::from(a != b) << bit);
                changes.push(word);
                while word != 0 {
                    cells.push(own[word.trailing_zeros() as usize]);
                    word &= word - 1;
                }
            }
            own_cells[0] = own_cells[rows.len()];
        }
        let bits_a_row = 1 + (cell_width * cells.len()).div_ceil(order.len()) as u8;
        let cells =
            Numbers::pack_unsigned(((PREFIXES - 1) >> cell_bits).into(), &cells, u64::from, out);
        Some(Self { cell_bits, rests, changes: Repeats::of_bits(&changes, out), cells, bits_a_row })
    }

    /// Appends the keys at `rows` to `out`.
    pub fn unpack<T>(
        self,
        bytes: &[u8],
        rows: &Range<usize>,
        out: &mut Vec<T>,
        convert: impl Fn(i64) -> T,
    ) {
        let Self { cell_bits, rests, changes, cells, .. } = self;
        let (mut own_cells, mut firsts) = (Vec::new(), Vec::with_capacity(rows.len()));
        cells.unpack(bytes, &changes.stored(bytes, rows), &mut own_cells, |it| {
            (it as u32) << cell_bits
        });
        changes.spell_out(bytes, rows, &own_cells, &mut firsts);
        let mut own_rests = Vec::with_capacity(rows.len());
        rests.unpack(bytes, rows, &mut own_rests, |it| it);
        out.extend(own_rests.iter().zip(&firsts).map(|(&rest, &first)| {
            convert(integer_of_prefix(
                first | rest as u32 & ((1 << cell_bits) - 1),
                rest >> cell_bits,
            ))
        }));
    }

    /// Appends the keys at `rows` to `out`, still packed.
    pub fn copy(self, bytes: &[u8], rows: &Range<usize>, out: &mut Vec<u8>) -> Self {
        Self {
            rests: self.rests.copy(bytes, rows, out),
            changes: self.changes.copy(bytes, rows, out),
            cells: self.cells.copy(bytes, &self.changes.stored(bytes, rows), out),
            ..self
        }
    }

    /// About, since the cells of these rows are not counted.
    pub fn packed_bytes(self, rows: usize) -> usize {
        self.rests.packed_bytes(rows) + (rows * usize::from(self.bits_a_row)).div_ceil(8)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The order of their cells.
    fn order_of(keys: &[i64], cell_bits: u8) -> Vec<u32> {
        let mut order = Vec::from_iter(0..keys.len() as u32);
        order.sort_by_key(|&row| prefix_of_integer(keys[row as usize]) >> cell_bits);
        order
    }

    #[test]
    fn any_stretch_of_any_keys_comes_back_from_a_run_and_from_a_copy() {
        let (mut random, mut packed) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        for case in 0..900 {
            let (count, cell_bits) = (random.random_range(1..7000), (case / 65 % 9) as u8);
            let base = [0, i64::MIN, i64::MAX, random.random()][case % 4];
            let first = random.random_range(0..PREFIXES);
            let prefixes = (1 + count / random.random_range(1..200)) << cell_bits;
            let draw = |_| {
                let high = random.random::<u64>().unbounded_shr(case as u32 % 65) as i64;
                let prefix = (first + random.random_range(0..prefixes as u32)) % PREFIXES;
                integer_of_prefix(prefix, base.wrapping_add(high) >> PREFIX_BITS)
            };
            let keys = Vec::from_iter((0..count).map(draw));
            let (mut order, mut bytes) = (order_of(&keys, cell_bits), vec![7; 3]);
            // The last rows are in no order.
            order[count - count * (case % 3) / 4..].sort_unstable();
            let Some(own) = BucketedKeys::pack(&keys, &order, cell_bits, &mut bytes) else {
                assert_eq!(bytes.len(), 3);
                continue;
            };
            packed += 1;
            bytes.extend([u8::MAX; 8]);
            let start = random.random_range(0..count);
            for rows in [0..count, start..random.random_range(start..=count)] {
                let (mut back, mut copied) = (Vec::new(), vec![7]);
                own.unpack(&bytes, &rows, &mut back, |it| it);
                let copy = own.copy(&bytes, &rows, &mut copied);
                copied.extend([u8::MAX; 8]);
                for part in [0..rows.len() / 3, rows.len() / 3..rows.len()] {
                    copy.unpack(&copied, &part, &mut back, |it| it);
                }
                assert_eq!(back, gather(&keys, &order[rows], |it| it).repeat(2));
            }
        }
        assert!(packed > 400, "{packed}");
    }

    #[test]
    fn keys_with_a_large_factor_or_in_no_order_are_left_to_plain_numbers() {
        let packs = |factor: i64, is_sorted: bool| {
            let keys = Vec::from_iter((0..100_000).map(|it| it * 7919 % 100_000 * factor));
            let order = if is_sorted { order_of(&keys, 8) } else { (0..100_000).collect() };
            BucketedKeys::pack(&keys, &order, 8, &mut Vec::new()).is_some()
        };
        assert_eq!([packs(1, true), packs(1, false), packs(1_000_000, true)], [true, false, false]);
    }
}
