//! A statement's text without the keys that it looks up: the whole numbers in `name = 7` or `name = $1`.
//!
//! This only proposes keys, and knows nothing of strings or comments. Planning then shows whether each
//! one ends up as a scan's filter, and nowhere else.

use arrow::datatypes::DataType;
use serde::Serialize;

use crate::session::{Parameter, Value, parameters};

const LONGEST_TEXT: usize = 4096;
pub const MOST_KEYS: usize = 16;

#[derive(Serialize)]
pub struct Pattern<'a> {
    /// The text before, between and after the keys.
    pieces: Vec<&'a str>,
    /// With a NULL for each that is a key.
    pub parameters: Vec<Parameter>,
    #[serde(skip)]
    pub keys: Vec<i64>,
}

impl<'a> Pattern<'a> {
    /// `None` if it has no keys. In a statement with parameters, numbers that are written out are no keys.
    pub fn of(text: &'a str, parameters: &[Parameter]) -> Option<Self> {
        if text.len() + parameters.iter().map(|it| it.value.bytes()).sum::<usize>() > LONGEST_TEXT {
            return None;
        }
        let mut pattern =
            Self { pieces: Vec::new(), parameters: parameters.to_vec(), keys: Vec::new() };
        let mut from = 0;
        for (at, _) in text.match_indices('=') {
            let rest = text[at + 1..].trim_ascii_start();
            let word =
                rest.split(|it: char| it.is_ascii_whitespace() || ");".contains(it)).next()?;
            let before = text[..at].trim_ascii_end();
            let number = parameters::index(word);
            let key = match number {
                _ if !before.ends_with(|it: char| it.is_alphanumeric() || "_\"".contains(it)) => {
                    None
                }
                Some(number) => parameters.get(number).and_then(whole_number),
                None => digits(word).filter(|_| parameters.is_empty()),
            };
            let Some(key) = key else { continue };
            if let Some(number) = number {
                pattern.parameters[number] = Parameter::null(Some(DataType::Int64));
            }
            pattern.pieces.push(&text[from..text.len() - rest.len()]);
            pattern.keys.push(key);
            from = text.len() - rest.len() + word.len();
        }
        pattern.pieces.push(&text[from..]);
        let is_used_elsewhere = |after_dollar: &str| {
            let digits = after_dollar.split(|it: char| !it.is_ascii_digit()).next();
            let number = digits.and_then(|it| it.parse::<usize>().ok()?.checked_sub(1));
            number.is_some_and(|it| pattern.parameters.get(it) != parameters.get(it))
        };
        let is_whole =
            !pattern.pieces.iter().flat_map(|it| it.split('$').skip(1)).any(is_used_elsewhere);
        (is_whole && (1..=MOST_KEYS).contains(&pattern.keys.len())).then_some(pattern)
    }

    /// The text, with the numbers from `first` on for its keys.
    pub fn text_with(&self, first: i64) -> String {
        let rest = (first..).zip(&self.pieces[1..]).map(|(key, piece)| format!("{key}{piece}"));
        rest.fold(self.pieces[0].to_owned(), |text, more| text + &more)
    }
}

fn digits(word: &str) -> Option<i64> {
    word.bytes().all(|it| it.is_ascii_digit()).then(|| word.parse().ok())?
}

/// `None` also for a number that its declared type cannot hold, which is an error.
fn whole_number(parameter: &Parameter) -> Option<i64> {
    let Value::Text(text) = &parameter.value else { return None };
    let most = match parameter.data_type {
        Some(DataType::Int16) => i16::MAX.into(),
        Some(DataType::Int32) => i32::MAX.into(),
        Some(DataType::Int64) | None => i64::MAX,
        Some(_) => return None,
    };
    digits(text).filter(|&number| number <= most)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(text: &str, values: &[&str]) -> Option<(String, Vec<i64>)> {
        let bound =
            |it: &&str| Parameter { value: Value::Text((*it).into()), ..Parameter::null(None) };
        let pattern = Pattern::of(text, &Vec::from_iter(values.iter().map(bound)))?;
        Some((pattern.text_with(100), pattern.keys))
    }

    #[test]
    fn only_a_whole_number_that_a_name_equals_is_a_key() {
        let text = |a, b| {
            format!("é={a} AND (\"b\" = {b}) AND c <= 3 AND d = 4.5 AND e = 6::text AND f =")
        };
        assert_eq!(cut(&text(1, 2), &[]), Some((text(100, 101), vec![1, 2])));
    }

    #[test]
    fn a_parameter_is_a_key_only_if_it_is_nothing_else() {
        let keyed = Some(("a = 100 AND b = 2 AND c = $2".into(), vec![7]));
        assert_eq!(cut("a = $1 AND b = 2 AND c = $2", &["7", "x"]), keyed);
        assert_eq!(cut("a = $1 AND b < $01 + 1", &["7"]), None);
    }
}
