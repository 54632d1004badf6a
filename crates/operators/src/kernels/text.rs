//! Searches in text, with the vectorized search of `memchr`.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, ByteView, Int32Array, MAX_INLINE_VIEW_LEN,
    StringViewArray,
};
use arrow::buffer::BooleanBuffer;
use memchr::memmem::{self, Finder};

/// A text that begins at most so many bytes after the one before it is taken to be one of a run.
const LONGEST_GAP: usize = 64;
/// How far beyond such a text a search goes on.
const BYTES_AHEAD: usize = 2048;

/// Finds one needle in row after row. Texts from a scan or an exchange mostly lie one after another,
/// and starting a search costs more than a short text does. So one search answers for many rows.
struct ColumnSearch<'a> {
    texts: &'a StringViewArray,
    finder: Finder<'a>,
    /// The buffer of the last long text, and where that ended.
    last: (u32, usize),
    /// No match begins in this part of that buffer.
    clear: Range<usize>,
}

impl<'a> ColumnSearch<'a> {
    fn new(texts: &'a StringViewArray, needle: &'a str) -> Self {
        Self { texts, finder: Finder::new(needle), last: (u32::MAX, 0), clear: 0..0 }
    }

    /// The byte of the row's text at which its first match begins.
    #[inline(always)]
    fn find(&mut self, row: usize) -> Option<usize> {
        let (view, length) = (ByteView::from(self.texts.views()[row]), self.finder.needle().len());
        let latest_start = (view.length as usize).checked_sub(length)?;
        if view.length <= MAX_INLINE_VIEW_LEN {
            return self.finder.find(self.texts.value(row).as_bytes());
        }
        let (start, end) = (view.offset as usize, view.offset as usize + view.length as usize);
        let (buffer, last_end) = std::mem::replace(&mut self.last, (view.buffer_index, end));
        let is_beside = buffer == view.buffer_index;
        if is_beside && self.clear.start <= start && start + latest_start < self.clear.end {
            return None;
        }
        let follows = is_beside && start.wrapping_sub(last_end) <= LONGEST_GAP;
        let bytes = self.texts.data_buffers()[view.buffer_index as usize].as_slice();
        let searched = &bytes[start..bytes.len().min(end + usize::from(follows) * BYTES_AHEAD)];
        let found = self.finder.find(searched);
        self.clear = start..start + found.unwrap_or(searched.len() - length + 1);
        found.filter(|&at| at <= latest_start)
    }
}

/// The pieces between the `%`s of a pattern that begins with one, has another, and has no other
/// special character.
pub(super) fn pieces(pattern: &str) -> Option<Vec<String>> {
    let pieces: Vec<_> = pattern.strip_prefix('%')?.split('%').map(String::from).collect();
    (!pattern.contains(['_', '\\']) && pieces.len() > 1).then_some(pieces)
}

pub(super) fn like(texts: &ArrayRef, pieces: &[String], negated: bool) -> ArrayRef {
    let (texts, last) = (texts.as_string_view(), pieces.len() - 1);
    let (mut first, suffix) = (ColumnSearch::new(texts, &pieces[0]), pieces[last].as_bytes());
    let finders: Vec<_> = pieces[1..last].iter().map(Finder::new).collect();
    let mut matches = |row: usize| {
        let after_first = first.find(row)? + pieces[0].len();
        let rest = &texts.value(row).as_bytes()[after_first..];
        // To compare with an empty slice can take longer than all the rest.
        let between = if suffix.is_empty() { rest } else { rest.strip_suffix(suffix)? };
        let after = |from: usize, finder: &Finder| {
            Some(from + finder.find(&between[from..])? + finder.needle().len())
        };
        finders.iter().try_fold(0, after)
    };
    let passing = BooleanBuffer::collect_bool(texts.len(), |row| matches(row).is_some() != negated);
    Arc::new(BooleanArray::new(passing, texts.nulls().cloned()))
}

/// In characters, from 1, or 0.
fn position(text: &str, byte: Option<usize>) -> i32 {
    byte.map_or(0, |at| text[..at].chars().count() as i32 + 1)
}

pub(super) fn positions(texts: &ArrayRef, wanted: &ArrayRef) -> ArrayRef {
    let pairs = texts.as_string_view().iter().zip(wanted.as_string_view());
    let positions = pairs.map(|(text, wanted)| {
        Some(position(text?, memmem::find(text?.as_bytes(), wanted?.as_bytes())))
    });
    Arc::new(positions.collect::<Int32Array>())
}

pub(super) fn positions_of_constant(texts: &ArrayRef, wanted: &str) -> ArrayRef {
    let texts = texts.as_string_view();
    let mut search = ColumnSearch::new(texts, wanted);
    let positions = (0..texts.len()).map(|row| position(texts.value(row), search.find(row)));
    Arc::new(Int32Array::new(positions.collect(), texts.nulls().cloned()))
}

#[cfg(test)]
mod tests {
    use arrow::array::{StringViewBuilder, UInt32Array};
    use arrow::compute::take;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn random_text(random: &mut ChaCha8Rng, longest: usize) -> String {
        let length = random.random_range(0..=longest);
        (0..length).map(|_| ['a', 'b', 'c', 'é'][random.random_range(0..4)]).collect()
    }

    #[test]
    fn a_match_across_two_texts_counts_for_neither() {
        for seed in 0..400 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let mut texts = StringViewBuilder::new().with_fixed_block_size(1 << (8 + seed % 7));
            texts.extend((0..400).map(|row| (row % 11 > 0).then(|| random_text(random, 30))));
            let strays = [0.0, 0.1, 1.0][seed as usize % 3];
            let row =
                |row| if random.random_bool(strays) { random.random_range(0..400) } else { row };
            let texts =
                take(&texts.finish(), &UInt32Array::from_iter_values((0..400).map(row)), None);
            let texts = texts.unwrap();

            let needle = random_text(random, 5);
            let others: Vec<_> = (0..=seed % 2).map(|_| random_text(random, 2)).collect();
            let pattern = format!("%{needle}%{}", others.join("%"));
            let expected = arrow::compute::like(&texts, &StringViewArray::new_scalar(&pattern));
            let own = like(&texts, &pieces(&pattern).unwrap(), false);
            assert_eq!(own.as_boolean(), &expected.unwrap(), "seed {seed}");
            let needles: ArrayRef = Arc::new(StringViewArray::from(vec![&*needle; 400]));
            assert_eq!(&positions_of_constant(&texts, &needle), &positions(&texts, &needles));
        }
    }
}
