//! Searches in text, with the vectorized search of `memchr`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array};
use arrow::buffer::BooleanBuffer;
use memchr::memmem::{self, Finder};

/// The pieces between the `%`s of a pattern that begins with one and has no other special
/// character. For several, Arrow would compile a regular expression, again for each batch.
pub(super) fn pieces(pattern: &str) -> Option<Vec<String>> {
    let pieces: Vec<_> = pattern.strip_prefix('%')?.split('%').map(String::from).collect();
    let is_plain = !pattern.contains(['_', '\\']);
    (is_plain && pieces.iter().filter(|piece| !piece.is_empty()).count() > 1).then_some(pieces)
}

pub(super) fn like(texts: &ArrayRef, pieces: &[String], negated: bool) -> ArrayRef {
    let (texts, last) = (texts.as_string_view(), pieces.len() - 1);
    let suffix = pieces[last].as_bytes();
    let finders: Vec<_> = pieces[..last].iter().map(Finder::new).collect();
    let matches = |text: &[u8]| {
        // To compare with an empty slice can take longer than all the rest.
        let between = if suffix.is_empty() { text } else { text.strip_suffix(suffix)? };
        let after = |from: usize, finder: &Finder| {
            Some(from + finder.find(&between[from..])? + finder.needle().len())
        };
        finders.iter().try_fold(0, after)
    };
    let passes = |row| matches(texts.value(row).as_bytes()).is_some() != negated;
    let passing = BooleanBuffer::collect_bool(texts.len(), passes);
    Arc::new(BooleanArray::new(passing, texts.nulls().cloned()))
}

/// In characters, from 1, or 0.
pub(super) fn positions(texts: &ArrayRef, wanted: &ArrayRef) -> ArrayRef {
    let position = |(text, wanted): (Option<&str>, Option<&str>)| {
        let (text, wanted) = (text?, wanted?);
        let found = memmem::find(text.as_bytes(), wanted.as_bytes());
        Some(found.map_or(0, |at| text[..at].chars().count() as i32 + 1))
    };
    let pairs = texts.as_string_view().iter().zip(wanted.as_string_view());
    Arc::new(pairs.map(position).collect::<Int32Array>())
}
