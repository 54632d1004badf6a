//! Notices a column of numbers or dates that would be inferred as text, and so sort and compare as
//! text: because of a word such as `n/a` among them, or because they are written as in `1,200.5`,
//! `9%`, `9:00` or `01/12/2026`. What those mean is ambiguous, so the statement has to say.

use std::sync::LazyLock;

use regex::bytes::Regex;

/// Values that are read as they stand, and dates that sort rightly as text too.
static PLAIN: LazyLock<Regex> = LazyLock::new(|| {
    pattern(&[
        r"-?(0|[1-9][0-9]*)([eE][-+][0-9]+)?",
        r"-?(0|[1-9][0-9]*)?\.[0-9]+([eE][-+]?[0-9]+)?",
        r"[0-9]{4}[-/][0-9]{2}[-/][0-9]{2}([ T][0-9]{2}:.*)?",
    ])
});
static LOCAL: LazyLock<Regex> = LazyLock::new(|| {
    // Groups and decimals have different marks, which tells `1.200,5` from the address `10.100.100.5`.
    let groups = [
        r"(,[0-9]{2})*(,[0-9]{3})+(\.[0-9]+)?",
        r"(\.[0-9]{3})+(,[0-9]+)?",
        r"(['\u{a0}\u{202f}][0-9]{3})+([.,][0-9]+)?",
    ];
    let grouped = format!("[1-9][0-9]{{0,2}}({})", groups.join("|"));
    let day = "(0?[1-9]|[12][0-9]|3[01])";
    let year = "(1[5-9]|2[0-9])[0-9]{2}|9999";
    let month = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";
    let dates = [
        format!("{day}[-/. ]({day}|[A-Za-z]{{3,9}})[-/. ]({year})"),
        format!("{day}/{day}/[0-9]{{2}}"),
        format!("{day}[- ]{month}[- ][0-9]{{2}}"),
        format!("{month}[a-z]* {day}, ({year})"),
        format!("({year})[-/]{day}[-/]{day}"),
    ];
    let amount = r"[-+\u{2212}]?([0-9]+([., '\u{a0}\u{202f}][0-9]+)*|\.[0-9]+)";
    let currency = r"([A-Z]{0,2}\p{Sc}|USD|EUR|GBP|CHF|JPY|CNY|INR|[NS][OE]K|DKK|kr\.?)";
    let unit = format!(r"(\s?(%|‰|°[CF]?|{currency})|\s([kmc]?[gm]|lbs?|ms|s|min|h|[kKMGT]i?B))");
    pattern(&[
        &format!(r"([<>]=?|[≤≥~≈]|(?i:about|approx\.?|ca\.))\s?{amount}{unit}?"),
        &format!(r"{amount}(-| (CR|DR))"),
        &format!(r"[-+\u{{2212}}]?{currency}\s*{amount}|{amount}{unit}"),
        &format!(r"({currency}\s*)?\({currency}?{amount}{unit}?\)"),
        r"([0-9]|[1-9][0-9]{2,})(:[0-5][0-9]){1,2}(\.[0-9]+)?",
        r"[01]?[0-9](:[0-5][0-9]){1,2}\s?(?i:[ap]\.?m\.?)",
        r"-?[\d--0-9]+([.,\u{66b}\u{66c}][\d--0-9]+)*",
        &format!(r"[-+\u{{2212}}]?({grouped}|[0-9]+,[0-9]+|(0|[1-9][0-9]*)\.[0-9]*)"),
        r"\u{2212}[0-9]+",
        &format!("({})( [0-9]{{1,2}}:.*)?", dates.join("|")),
    ])
});
/// What sorts rightly as text while all are as long, and is as often a telephone number.
static OF_ONE_WIDTH: LazyLock<Regex> =
    LazyLock::new(|| pattern(&[r"-?[1-9][0-9]{0,2}( [0-9]{3})+([.,][0-9]+)?"]));
/// Times of day that sort rightly as text.
static CLOCK: LazyLock<Regex> =
    LazyLock::new(|| pattern(&[r"[0-9]{2}(:[0-5][0-9]){1,2}(\.[0-9]+)?"]));
/// The only error value of a spreadsheet that has a digit.
const DIVISION_BY_ZERO: &[u8] = b"#DIV/0!";
/// The letters of what programs write where they have no value, as in `n/a` or `-`.
const MARKS: [&str; 8] = ["", "inf", "infinity", "na", "nan", "nat", "nil", "null"];
/// These stand for no value as often as they name a category.
const VAGUE_WORDS: [&str; 5] = ["missing", "none", "tbd", "undefined", "unknown"];

/// How surely a field that is no number or date is meant as text.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Word {
    #[default]
    Mark,
    Vague,
    Real,
}

impl Word {
    pub(super) fn of(field: &[u8]) -> Self {
        let word = String::from_utf8_lossy(field);
        let letters = word.replace(|it: char| it.is_ascii_punctuation() || " –—".contains(it), "");
        let is_among = |all: &[&str]| all.iter().any(|it| letters.eq_ignore_ascii_case(it));
        let is_a_spreadsheets_error = word.starts_with('#') && word.ends_with(['!', '?']);
        match () {
            () if is_among(&MARKS) || word == r"\N" || is_a_spreadsheets_error => Self::Mark,
            () if is_among(&VAGUE_WORDS) => Self::Vague,
            () => Self::Real,
        }
    }
}

fn pattern(forms: &[&str]) -> Regex {
    Regex::new(&format!("^({})$", forms.join("|"))).expect("a valid pattern")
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
    surest_word: Word,
    first_local: Option<Vec<u8>>,
    first_spaced: Option<Vec<u8>>,
    /// The least and the most bytes of a value.
    widths: Option<(usize, usize)>,
    /// Whether a field was none of these, as a code or an address is.
    is_text: bool,
}

impl Lookalike {
    /// `has_type` says that the field is known to be a value of some type, which saves the patterns.
    pub(super) fn see(&mut self, field: &[u8], has_type: bool) {
        if self.is_text {
            return;
        }
        let has_digit =
            field.iter().any(u8::is_ascii_digit) || (!field.is_ascii() && LOCAL.is_match(field));
        if !has_digit || field == DIVISION_BY_ZERO {
            self.words += 1;
            if self.surest_word != Word::Real {
                self.surest_word = self.surest_word.max(Word::of(field));
            }
            return self.see_word(field);
        } else if !has_type && !PLAIN.is_match(field) {
            let first = if LOCAL.is_match(field) {
                &mut self.first_local
            } else if OF_ONE_WIDTH.is_match(field) {
                &mut self.first_spaced
            } else {
                self.is_text = !CLOCK.is_match(field);
                self.surest_word = Word::Real;
                return;
            };
            first.get_or_insert_with(|| field.to_vec());
        }
        self.values += 1;
        self.see_widths((field.len(), field.len()));
    }

    fn see_widths(&mut self, (least, most): (usize, usize)) {
        let known = self.widths.unwrap_or((least, most));
        self.widths = Some((known.0.min(least), known.1.max(most)));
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
        self.surest_word = self.surest_word.max(other.surest_word);
        other.first_word.iter().for_each(|word| self.see_word(word));
        self.first_local = self.first_local.take().or_else(|| other.first_local.clone());
        self.first_spaced = self.first_spaced.take().or_else(|| other.first_spaced.clone());
        other.widths.into_iter().for_each(|widths| self.see_widths(widths));
    }

    /// Whether no field so far tells what the column holds.
    pub(super) fn has_only_placeholders(&self) -> bool {
        self.values == 0 && self.surest_word != Word::Real
    }

    /// A field that keeps the column from being one of numbers or dates, if it looks like one.
    pub(super) fn obstacle(&self) -> Option<String> {
        let are_words_rare =
            !self.has_several_words || self.surest_word == Word::Mark || self.words <= self.values;
        let looks_typed = !self.is_text && self.values > 0 && are_words_rare;
        let spaced =
            self.first_spaced.as_ref().filter(|_| self.widths.is_some_and(|it| it.0 != it.1));
        let obstacle = self.first_local.as_ref().or(spaced).or(self.first_word.as_ref())?;
        looks_typed.then(|| String::from_utf8_lossy(obstacle).into_owned())
    }
}
