//! Notices a column of numbers or dates that would be inferred as text, and so sort and compare as
//! text: because of a word such as `n/a` among them, or because they are written as in `1,200.5` or
//! `01/12/2026`. What those mean is ambiguous, so the statement has to say.

use std::sync::LazyLock;

use regex::bytes::Regex;

static PLAIN: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?|[0-9]{4}-[0-9]{2}-[0-9]{2}([ T][0-9]{2}:.*)?")
});
static LOCAL: LazyLock<Regex> = LazyLock::new(|| {
    let number = r"-?[1-9][0-9]{0,2}([,.'\u{a0}\u{202f}][0-9]{3})+([.,][0-9]+)?|-?[0-9]+,[0-9]+";
    let date = r"[0-9]{1,2}[-/. ]([0-9]{1,2}|[A-Za-z]{3,9})[-/. ][0-9]{4}( [0-9]{1,2}:.*)?";
    pattern(&format!("{number}|{date}"))
});

fn pattern(whole: &str) -> Regex {
    Regex::new(&format!("^({whole})$")).expect("a valid pattern")
}

/// What the fields of one column look like.
#[derive(Clone, Default)]
pub struct Lookalike {
    /// Numbers and dates, however they are written.
    values: u64,
    /// Fields without a digit.
    words: u64,
    first_word: Option<Vec<u8>>,
    has_several_words: bool,
    first_local: Option<Vec<u8>>,
    /// Whether a field was none of these, as a code or an address is.
    is_text: bool,
}

impl Lookalike {
    /// `has_type` says that the field is known to be a value of some type, which saves the patterns.
    pub(super) fn see(&mut self, field: &[u8], has_type: bool) {
        if self.is_text {
            return;
        }
        if !field.iter().any(u8::is_ascii_digit) {
            self.words += 1;
            self.see_word(field);
        } else if has_type || PLAIN.is_match(field) {
            self.values += 1;
        } else if LOCAL.is_match(field) {
            self.values += 1;
            self.first_local.get_or_insert_with(|| field.to_vec());
        } else {
            self.is_text = true;
        }
    }

    fn see_word(&mut self, word: &[u8]) {
        self.has_several_words |= self.first_word.get_or_insert_with(|| word.to_vec()) != word;
    }

    /// Takes in the fields that `other` has seen.
    pub(super) fn add(&mut self, other: &Self) {
        self.values += other.values;
        self.words += other.words;
        self.is_text |= other.is_text;
        self.has_several_words |= other.has_several_words;
        other.first_word.iter().for_each(|word| self.see_word(word));
        self.first_local = self.first_local.take().or_else(|| other.first_local.clone());
    }

    /// A field that keeps the column from being one of numbers or dates, if it looks like one.
    pub(super) fn obstacle(&self) -> Option<String> {
        let are_words_rare = !self.has_several_words || self.words <= self.values;
        let looks_typed = !self.is_text && self.values > 0 && are_words_rare;
        let obstacle = self.first_local.as_ref().or(self.first_word.as_ref())?;
        looks_typed.then(|| String::from_utf8_lossy(obstacle).into_owned())
    }
}
