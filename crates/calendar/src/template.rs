//! PostgreSQL's templates for printing and reading dates, such as `YYYY-MM-DD HH24:MI`.

mod format;
mod parse;

/// A pattern comes before those that it starts with.
#[rustfmt::skip]
const PATTERNS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2",
    "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY",
    "I", "J", "MI", "MM", "MONTH", "MON", "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS", "SS",
    "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY", "YYY", "YY", "Y",
];

const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

#[derive(Clone, Debug, Default)]
pub struct Template(Vec<Piece>);

#[derive(Clone, Copy, Debug)]
enum Piece {
    Pattern(Pattern),
    /// A space or a mark. In reading it stands for any other, or for none.
    Separator(char),
    Literal(char),
}

#[derive(Clone, Copy, Debug)]
struct Pattern {
    name: &'static str,
    case: Case,
    /// `FM`: no padding.
    is_trimmed: bool,
    /// `TM`: names in the locale's language, which is English, and without padding.
    is_translated: bool,
    /// `TH`
    ordinal: Option<Case>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    Upper,
    Lower,
    Capitalized,
}

impl Template {
    pub fn new(mut text: &str) -> Self {
        let mut pieces = vec![];
        loop {
            let is_trimmed = take(&mut text, "FM").is_some();
            let is_translated = !is_trimmed && take(&mut text, "TM").is_some();
            if let Some((name, case)) =
                PATTERNS.iter().find_map(|it| Some((*it, take(&mut text, it)?)))
            {
                let ordinal = take(&mut text, "TH");
                if ordinal.is_none() {
                    text = text.strip_prefix("SP").unwrap_or(text);
                }
                let pattern = Pattern { name, case, is_trimmed, is_translated, ordinal };
                pieces.push(Piece::Pattern(pattern));
                continue;
            }
            let is_escaped = text.starts_with("\\\"");
            let mut rest = text[usize::from(is_escaped)..].chars();
            match rest.next() {
                None => return Self(pieces),
                Some('"') if !is_escaped => {
                    while let Some(next) = rest.next().filter(|it| *it != '"') {
                        let escaped = (next == '\\').then(|| rest.next()).flatten();
                        pieces.push(Piece::Literal(escaped.unwrap_or(next)));
                    }
                }
                Some(mark) if is_separator(mark) => pieces.push(Piece::Separator(mark)),
                Some(other) => pieces.push(Piece::Literal(other)),
            }
            text = rest.as_str();
        }
    }
}

fn is_separator(character: char) -> bool {
    character.is_ascii_whitespace() || character.is_ascii_punctuation()
}

/// Takes a word from the start of `text`, if it is there in a case that has a meaning.
fn take(text: &mut &str, word: &str) -> Option<Case> {
    let (written, rest) = text.split_at_checked(word.len())?;
    let is_lower = |part: &str| !part.bytes().any(|it| it.is_ascii_uppercase());
    let case = match written.eq_ignore_ascii_case(word).then_some(written)? {
        _ if written == word => Case::Upper,
        _ if is_lower(written) => Case::Lower,
        "Day" | "Dy" | "Month" | "Mon" => Case::Capitalized,
        _ => return None,
    };
    *text = rest;
    Some(case)
}
