//! Neighbouring rows that have the same value, which is then stored once.
//!
//! The lines of an order lie together in their table, and a stable sort into buckets leaves them together. So
//! their key, and whatever a join has brought from the order, takes one bit in each row but the first.

use std::ops::Range;

use pivotwell_runtime::gather::gather;
use serde::{Deserialize, Serialize};

use super::numbers::Numbers;

/// A run notes the position of the stored value of one row in so many.
const ROWS_A_LANDMARK: usize = 512;
/// Whether rows repeat is judged from so many windows of so many rows.
const WINDOWS: usize = 16;
const ROWS_A_WINDOW: usize = 24;
/// The bits a row that must be saved, to pay for finding the repeats and for spelling them out.
const FEWEST_BITS_SAVED: usize = 6;

/// Says which of a column's stored values each row has.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Repeats {
    /// The byte at which each row has a bit, which is set if its value is the next one. That of row 0 is ignored.
    start: usize,
    first_bit: u8,
    /// A page is short, and has none.
    landmarks: Option<Numbers>,
}

impl Repeats {
    /// If enough of `values` repeat in this `order`: appends their bits to `out`, and returns the rows whose values
    /// must be stored. `width` gives the bits that each of some values would take.
    pub fn pack<T: Copy + PartialEq>(
        values: &[T],
        order: &[u32],
        width: impl Fn(&[T]) -> usize,
        out: &mut Vec<u8>,
    ) -> Option<(Self, Vec<u32>)> {
        let gap = Some(order.len() / WINDOWS).filter(|&gap| gap >= ROWS_A_WINDOW)?;
        let windows = order.chunks_exact(gap).take(WINDOWS).flat_map(|it| &it[..ROWS_A_WINDOW]);
        let sample = Vec::from_iter(windows.map(|&row| values[row as usize]));
        let repeated = sample.windows(2).filter(|pair| pair[0] == pair[1]).count();
        if repeated * width(&sample) < FEWEST_BITS_SAVED * sample.len() {
            return None;
        }
        let mut words = Vec::with_capacity(order.len().div_ceil(64));
        let (mut stored, mut last) = (vec![order[0]], values[order[0] as usize]);
        let mut fresh = [0; ROWS_A_LANDMARK];
        for rows in order.chunks(ROWS_A_LANDMARK) {
            let (own, mut count) = (gather(values, rows, |it| it), 0);
            for (own, rows) in own.chunks(64).zip(rows.chunks(64)) {
                let mut word = 0_u64;
                for (bit, (&value, &row)) in own.iter().zip(rows).enumerate() {
                    let differs = std::mem::replace(&mut last, value) != value;
                    word |= u64::from(differs) << bit;
                    fresh[count % ROWS_A_LANDMARK] = row;
                    count += usize::from(differs);
                }
                words.push(word);
            }
            stored.extend(&fresh[..count]);
        }
        Some((Self::of_bits(&words, out), stored))
    }

    /// Appends `words`, which have the bit of each row, to `out`. That of row 0 must not be set.
    pub fn of_bits(words: &[u64], out: &mut Vec<u8>) -> Self {
        let (start, mut landmarks, mut count) = (out.len(), Vec::new(), 0);
        for words in words.chunks(ROWS_A_LANDMARK / 64) {
            landmarks.push(count + (words[0] & 1));
            count += words.iter().map(|word| u64::from(word.count_ones())).sum::<u64>();
        }
        out.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        let landmarks = Numbers::pack_unsigned(count, &landmarks, |it| it, out);
        Self { start, first_bit: 0, landmarks: Some(landmarks) }
    }

    /// The stored values of `rows`.
    pub fn stored(self, bytes: &[u8], rows: &Range<usize>) -> Range<usize> {
        if rows.is_empty() {
            return 0..0;
        }
        let first = self.position(bytes, rows.start);
        match self.landmarks {
            Some(_) if rows.len() > ROWS_A_LANDMARK => {
                first..self.position(bytes, rows.end - 1) + 1
            }
            _ => first..first + self.count(bytes, rows.start + 1..rows.end) + 1,
        }
    }

    /// Appends for each of `rows` the position of its value, if that of the first row is `first`.
    pub fn positions(self, bytes: &[u8], rows: &Range<usize>, first: u32, out: &mut Vec<u32>) {
        out.extend(rows.clone().next().map(|_| first));
        let mut position = first;
        for (word, count) in self.words(bytes, rows.start + 1..rows.end) {
            out.extend((0..count).map(|bit| {
                position += (word >> bit) as u32 & 1;
                position
            }));
        }
    }

    /// Appends the value of each of `rows` to `out`, given those that are [`Self::stored`] for them. It is
    /// for values that many rows share.
    pub fn spell_out(self, bytes: &[u8], rows: &Range<usize>, stored: &[u32], out: &mut Vec<u32>) {
        let Some((&first, mut later)) = stored.split_first() else { return };
        let mut value = first;
        out.push(value);
        for (mut word, count) in self.words(bytes, rows.start + 1..rows.end) {
            // Filling a fixed length takes no branch, and the next value overwrites what is too much.
            let mut own = [value; 2 * 64];
            while word != 0 {
                (value, later) = (later[0], &later[1..]);
                own[word.trailing_zeros() as usize..][..64].fill(value);
                word &= word - 1;
            }
            out.extend_from_slice(&own[..count]);
        }
    }

    /// Appends the bits of `rows` to `out`.
    pub fn copy(self, bytes: &[u8], rows: &Range<usize>, out: &mut Vec<u8>) -> Self {
        let (bits, start) = (self.bit(rows.start)..self.bit(rows.end), out.len());
        out.extend_from_slice(&bytes[bits.start / 8..bits.end.div_ceil(8)]);
        Self { start, first_bit: (bits.start % 8) as u8, landmarks: None }
    }

    fn bit(self, row: usize) -> usize {
        8 * self.start + usize::from(self.first_bit) + row
    }

    fn position(self, bytes: &[u8], row: usize) -> usize {
        let landmark = row / ROWS_A_LANDMARK;
        let (from, known) = match self.landmarks {
            Some(all) => (landmark * ROWS_A_LANDMARK, all.get(bytes, landmark) as usize),
            None => (0, 0),
        };
        known + self.count(bytes, from + 1..row + 1)
    }

    fn count(self, bytes: &[u8], rows: Range<usize>) -> usize {
        self.words(bytes, rows).map(|(word, _)| word.count_ones() as usize).sum()
    }

    /// The bits of `rows`, a few at a time, each with how many they are.
    fn words(self, bytes: &[u8], rows: Range<usize>) -> impl Iterator<Item = (u64, usize)> {
        /// So many lie within one word, wherever they begin.
        const AT_A_TIME: usize = 56;
        rows.clone().step_by(AT_A_TIME).map(move |row| {
            let (bit, count) = (self.bit(row), AT_A_TIME.min(rows.end - row));
            let word = *bytes[bit / 8..].first_chunk().expect("a word is spare");
            (u64::from_le_bytes(word) >> (bit % 8) & ((1 << count) - 1), count)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_stretch_finds_its_values_in_a_run_and_in_a_copy() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..500 {
            let (count, mut value) = (random.random_range(400..3000), 0);
            let changes = [0.0, 0.01, 0.3, 0.6][random.random_range(0..4)];
            let draw = |_| {
                value += u32::from(random.random_bool(changes));
                value
            };
            let (values, order) = (Vec::from_iter((0..count).map(draw)), (0..count as u32).rev());
            let (order, mut bytes) = (Vec::from_iter(order), vec![0xff; 3]);
            let (repeats, stored) = Repeats::pack(&values, &order, |_| 64, &mut bytes).unwrap();
            bytes.extend([0xff; 8]);
            let start = random.random_range(0..count);
            let rows = start..random.random_range(start..count) + 1;
            let (mut copied, first) = (vec![0xff], repeats.stored(&bytes, &rows).start);
            let copy = repeats.copy(&bytes, &rows, &mut copied);
            copied.extend([0xff; 8]);
            let part = random.random_range(0..rows.len())..rows.len();
            for (repeats, bytes, own, skipped) in
                [(repeats, &bytes, rows.clone(), (0, 0)), (copy, &copied, part, (start, first))]
            {
                let (span, mut positions) = (repeats.stored(bytes, &own), Vec::new());
                repeats.positions(bytes, &own, span.start as u32, &mut positions);
                assert_eq!(positions.last(), Some(&(span.end as u32 - 1)));
                let found = positions.iter().map(|&at| stored[skipped.1 + at as usize]);
                let wanted = own.map(|row| order[skipped.0 + row]);
                let value = |row: u32| values[row as usize];
                assert!(found.map(value).eq(wanted.map(value)));
            }
        }
    }
}
