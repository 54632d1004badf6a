//! Sorts rows by keys that are encoded so that they compare as bytes.
//!
//! Most of those bytes are the same in every row, so the first twelve that differ, and the row's number,
//! make one integer to sort. Rows that tie on it go round again with the bytes that follow.

use std::ops::Range;

use arrow::row::Rows;

/// How many bytes of the keys are searched for differences at a time.
const WINDOW_BYTES: usize = 64;
const DIGEST_BYTES: usize = 12;
/// Up to this many rows are compared by their whole keys.
const FEW_ROWS: usize = 24;
/// More rows than this are halved first, so that the thread can be given up in between.
const ROWS_A_STEP: usize = 1 << 17;

pub struct KeySort<'a> {
    keys: &'a Rows,
    /// Each has a row's number in its lowest 32 bits.
    entries: Vec<u128>,
    /// The last comes next.
    steps: Vec<(Range<usize>, SortStep)>,
}

enum SortStep {
    /// The keys agree on the bytes before this offset.
    Digest(usize),
    Sort,
    /// The digests are in order. Keys with the same one may differ from this offset on.
    Ties(usize),
}

impl<'a> KeySort<'a> {
    /// Sorts each of these disjoint `runs` of rows by itself.
    pub fn new(keys: &'a Rows, runs: impl Iterator<Item = Range<usize>>) -> Self {
        let entries = (0..keys.num_rows() as u128).collect();
        let mut sort = Self { keys, entries, steps: Vec::new() };
        runs.for_each(|run| sort.begin(run, 0));
        sort
    }

    /// Does a part of the work. Returns false if none was left.
    pub fn step(&mut self) -> bool {
        let Some((Range { start, end }, step)) = self.steps.pop() else { return false };
        let (keys, entries) = (self.keys, &mut self.entries[start..end]);
        match step {
            SortStep::Digest(offset) => {
                let next = digest(entries, offset, |entry| key_of(keys, entry));
                self.steps.extend(next.map(|offset| (start..end, SortStep::Ties(offset))));
                self.steps.push((start..end, SortStep::Sort));
            }
            SortStep::Sort if entries.len() <= ROWS_A_STEP => entries.sort_unstable(),
            SortStep::Sort => {
                let middle = start.midpoint(end);
                entries.select_nth_unstable(middle - start);
                self.steps.extend([start..middle, middle + 1..end].map(|it| (it, SortStep::Sort)));
            }
            SortStep::Ties(offset) => {
                let mut first = start;
                while let [entry, rest @ ..] = &self.entries[first..end] {
                    let count = 1 + rest.iter().take_while(|&it| it >> 32 == entry >> 32).count();
                    self.begin(first..first + count, offset);
                    first += count;
                }
            }
        }
        true
    }

    /// Does all the work that is left, and returns the rows' numbers in order.
    pub fn finish(mut self) -> Vec<u32> {
        while self.step() {}
        self.entries.into_iter().map(|entry| entry as u32).collect()
    }

    fn begin(&mut self, run: Range<usize>, offset: usize) {
        match run.len() {
            ..=FEW_ROWS => self.entries[run].sort_unstable_by_key(|&it| key_of(self.keys, it)),
            _ => self.steps.push((run, SortStep::Digest(offset))),
        }
    }
}

fn key_of(keys: &Rows, entry: u128) -> &[u8] {
    keys.row(entry as u32 as usize).data()
}

/// Puts the first bytes from `offset` on in which the keys differ above each entry's row number.
/// Returns where any further difference begins.
fn digest<'a>(
    entries: &mut [u128],
    offset: usize,
    key: impl Fn(u128) -> &'a [u8],
) -> Option<usize> {
    let rest = |entry| key(entry).get(offset..).unwrap_or_default();
    let first = rest(*entries.first()?);
    let (mut differences, mut longest) = ([0; WINDOW_BYTES], 0);
    // No key is the beginning of another, so two that differ do so before either ends.
    for own in entries.iter().map(|&entry| rest(entry)) {
        longest = longest.max(own.len());
        let (shared, beyond) = differences.split_at_mut(first.len().min(WINDOW_BYTES));
        shared.iter_mut().zip(own.iter().zip(first)).for_each(|(bits, (a, b))| *bits |= a ^ b);
        if own.len() > first.len() {
            beyond.iter_mut().zip(&own[first.len()..]).for_each(|(bits, byte)| *bits |= byte);
        }
    }
    let mut places = (0..WINDOW_BYTES).filter(|&at| differences[at] != 0);
    let chosen: Vec<usize> = places.by_ref().take(DIGEST_BYTES).collect();
    for entry in entries {
        let own = rest(*entry);
        let bytes = chosen.iter().map(|&at| u128::from(own.get(at).copied().unwrap_or(0)));
        *entry = bytes.fold(0, |digest, byte| digest << 8 | byte) << 32 | *entry as u32 as u128;
    }
    places.next().or((longest > WINDOW_BYTES).then_some(WINDOW_BYTES)).map(|at| offset + at)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Decimal128Array, StringViewArray};
    use arrow::row::{RowConverter, SortField};

    use super::*;

    #[test]
    fn each_run_is_sorted_by_itself() {
        let mixed = || (0..5000_usize).map(|it| it * 7919 % 1009);
        let columns: [ArrayRef; 2] = [
            Arc::new(Decimal128Array::from_iter_values(mixed().map(|it| it as i128 % 5 - 2))),
            Arc::new(StringViewArray::from_iter_values(
                mixed().map(|it| format!("{}{it}", "long ".repeat(it % 3 * 20))),
            )),
        ];
        let fields = columns.iter().map(|it| SortField::new(it.data_type().clone()));
        let keys = RowConverter::new(fields.collect()).unwrap().convert_columns(&columns).unwrap();
        let runs = [0..0, 0..1, 1..20, 20..100, 100..5000];
        let order = KeySort::new(&keys, runs.iter().cloned()).finish();
        for run in runs {
            let mut own = order[run.clone()].to_vec();
            assert!(own.is_sorted_by_key(|&row| keys.row(row as usize)));
            own.sort_unstable();
            assert!(own.into_iter().eq(run.map(|row| row as u32)));
        }
    }
}
