//! Holds the fields of a column that a folder names too, as `depot=OSL` does, against that name.
//!
//! The field is what is read, and no filter goes by such a folder. So any spelling of its value will do.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::{DataType, Field};
use chrono::Month;
use percent_encoding::percent_decode_str;
use pivotwell_protocol::{Csv, File, Result, SqlState};
use unicode_normalization::UnicodeNormalization;

use super::lookalikes::Word;
use super::{Candidates, bad_line};
use crate::scan::{Cast, Rules, names_a_period};

const YEARS: std::ops::Range<u64> = 1900..2100;

/// Fails if one of a file's `texts` contradicts its folder.
pub(super) fn check_against_folder(
    texts: &StringViewArray,
    column: &Field,
    csv: &Csv,
    cast: Cast,
    file: &File,
    lines: &[u64],
) -> Result<()> {
    let name = column.name();
    let Some((_, given)) = file.constants.iter().find(|it| it.0 == *name) else { return Ok(()) };
    let (given, rules) = (given.as_deref().unwrap_or_default().trim(), Rules::of(column));
    let value = |text: &str, data_type: &DataType| {
        let text: ArrayRef = Arc::new(StringViewArray::from(vec![text]));
        cast(&text, data_type).ok()
    };
    let word = |text: &str| if text == csv.null { Word::Mark } else { Word::of(text.as_bytes()) };
    // A folder such as `kg=heavy` or `at=2026-03` gathers values, and is none of them.
    let data_type = column.data_type();
    if word(given) != Word::Mark
        && (names_a_period(given, data_type) || value(given, data_type).is_none())
    {
        return Ok(());
    }
    let agrees = |own: &str| {
        let is_equal_as =
            |it: &DataType| value(own, it).is_some_and(|own| Some(own) == value(given, it));
        (word(own) != Word::Real && word(given) != Word::Real)
            || is_respelt(own, given)
            || [data_type.clone(), type_of(own), type_of(given)].iter().any(is_equal_as)
    };
    let mut agreed = given;
    for (own, &line) in texts.iter().zip(lines) {
        let own = rules.trim(own.unwrap_or_default()).trim();
        if own != agreed && !agrees(own) {
            let what = format!("column \"{name}\" has another value than its folder's name");
            return Err(bad_line(SqlState::WRONG_OBJECT_TYPE, file, line, &what).with_hint(
                "Move the file, or name the folders after no column of the files. To read the files' own \
                 values, name one folder as the location, or declare all columns of an external table, \
                 and this one by another name.",
            ));
        }
        agreed = own;
    }
    Ok(())
}

/// Whether a folder's `name` has the letters and digits of a `field`, or names a period of it.
fn is_respelt(field: &str, name: &str) -> bool {
    let letters = |text: &str| -> String {
        let text = percent_decode_str(text).decode_utf8_lossy().to_lowercase();
        text.nfkd().filter(|it| it.is_alphanumeric()).collect()
    };
    // A number's sign and point matter.
    let is_a_number = field.parse::<f64>().is_ok() && !is_compact_date(field);
    match is_a_number {
        true => name.parse::<Month>().is_ok_and(|it| field.parse() == Ok(it.number_from_month())),
        false => letters(field) == letters(name) || is_within(field, name),
    }
}

/// Whether a `time`, however it is written, has all numbers of a `period`. Their order is known only
/// if both begin with the year.
fn is_within(time: &str, period: &str) -> bool {
    let is_of_a_time = |word: &str| ["", "T", "Z"].contains(&word) || word.parse::<Month>().is_ok();
    let (mut own, wanted) = (numbers(time), numbers(period));
    if wanted.is_empty() || !period.split(|it: char| !it.is_alphabetic()).all(is_of_a_time) {
        return false;
    } else if YEARS.contains(&wanted[0]) && own.first().is_some_and(|it| YEARS.contains(it)) {
        return own.starts_with(&wanted);
    }
    wanted.iter().all(|&number| {
        let is_its_year = |it: u64| YEARS.contains(&number) && it == number % 100;
        let found = own.iter().position(|&it| it == number || is_its_year(it));
        found.map(|at| own.swap_remove(at)).is_some()
    })
}

/// Those of a date or a time, in which the name of a month counts as one.
fn numbers(text: &str) -> Vec<u64> {
    let runs = text.as_bytes().chunk_by(|a, b| {
        (a.is_ascii_digit(), a.is_ascii_alphabetic())
            == (b.is_ascii_digit(), b.is_ascii_alphabetic())
    });
    let parts = runs.flat_map(str::from_utf8).flat_map(|run| match is_compact_date(run) {
        true => std::iter::once(&run[..4])
            .chain((4..run.len()).step_by(2).map(|at| &run[at..at + 2]))
            .collect(),
        false => vec![run],
    });
    let month = |part: &str| Some(part.parse::<Month>().ok()?.number_from_month().into());
    parts.filter_map(|part| part.parse().ok().or_else(|| month(part))).collect()
}

/// As `202603` and `20260301` are.
fn is_compact_date(text: &str) -> bool {
    [6, 8, 10, 12, 14].contains(&text.len())
        && text.bytes().all(|it| it.is_ascii_digit())
        && text[..4].parse().is_ok_and(|year| YEARS.contains(&year))
}

fn type_of(text: &str) -> DataType {
    let mut types = Candidates::default();
    types.see(text.as_bytes());
    types.best()
}
