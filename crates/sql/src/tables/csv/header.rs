//! Notices that the first line of a CSV file may be a row, which a header by default would lose.
//!
//! `COPY … TO` writes no header unless asked, as in PostgreSQL. But `2025,2026` can be names too, so the
//! statement has to say.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::{DataType, Schema};
use itertools::Itertools;
use pivotwell_protocol::{Csv, Error, File, Result, SqlState};

use super::Survey;
use crate::tables::cast;
use crate::tables::schema::column_type;

/// Words that stand among numbers and dates, and name no column.
const VALUES: [&str; 6] = ["infinity", "-infinity", "null", "n/a", "#n/a", "\\n"];

/// What one field of a first line seems to be.
#[derive(PartialEq)]
enum Sign {
    Name,
    Value,
}

/// `declared` has no columns if they are to be inferred.
pub(super) fn check(
    declared: &Schema,
    surveys: &[Survey],
    files: &[File],
    csv: &Csv,
) -> Result<()> {
    let signs = |survey: &Survey| {
        (0..survey.names.len()).filter_map(|at| sign(survey, at, declared, csv)).collect_vec()
    };
    let fields = || surveys.iter().flat_map(|survey| &survey.names);
    let columns = || declared.fields().iter().map(|column| column.name());
    let is_named = |column: &String| fields().any(|it| it.trim().eq_ignore_ascii_case(column));
    if (!csv.is_inferred && columns().all(is_named))
        || surveys.iter().any(|survey| signs(survey).contains(&Sign::Name))
    {
        return Ok(());
    }
    // Among texts, nothing but the declared names or a line that all files share speaks for a header.
    let is_shared = surveys.len() == 1 && files.iter().filter(|it| it.size.0 > 0).count() > 1;
    let declared_words = columns().flat_map(|it| words(it)).collect_vec();
    let is_unexplained = |survey: &Survey| {
        let is_read_whole = survey.other_delimiters.as_ref().is_some_and(|it| it.best().is_some());
        survey.names.len() == declared.fields().len()
            && !is_shared
            && !is_read_whole
            && !fields().flat_map(|it| words(it)).any(|word| declared_words.contains(&word))
    };
    let doubtful = surveys.iter().find(|it| signs(it).contains(&Sign::Value) || is_unexplained(it));
    doubtful.map_or(Ok(()), |survey| {
        let message = format!("the first line of {} may be a row, and no header", survey.file.location);
        Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(
            "Add OPTIONS ('header' 'false') if it is a row, as after a COPY … TO without HEADER, or \
             ('header' 'true') if it names the columns.",
        ))
    })
}

fn sign(survey: &Survey, at: usize, declared: &Schema, csv: &Csv) -> Option<Sign> {
    let is_blank = |at| survey.title.is_blank_at_first(at);
    if is_blank(at) {
        // pandas leaves the names of its index empty, and spreadsheets those of unused columns.
        let is_of_an_index = (0..at).all(is_blank);
        let is_null = !is_of_an_index && !survey.types[at].is_empty();
        return (is_null || (0..survey.names.len()).all(is_blank)).then_some(Sign::Value);
    }
    let field = survey.names[at].trim();
    let is_a_value = VALUES.iter().any(|it| field.eq_ignore_ascii_case(it));
    let by_fit = |fits: bool| Some(if fits || is_a_value { Sign::Value } else { Sign::Name });
    let is_typed = |it: &DataType| !it.is_string() && !it.is_binary();
    if csv.is_inferred && !survey.types[at].is_empty() {
        let mut with_it = survey.types[at].clone();
        with_it.see(field.as_bytes());
        if is_typed(&with_it.best()) || is_typed(&survey.types[at].best()) {
            return by_fit(is_typed(&with_it.best()) || is_figure(field));
        }
    } else if survey.names.len() == declared.fields().len() {
        let data_type = column_type(declared.field(at).data_type());
        if is_typed(&data_type) {
            let text: ArrayRef = Arc::new(StringViewArray::from(vec![field]));
            // `cast` reads the month first.
            let may_be_dates = csv.day_first && (is_figure(field) || is_structured(field));
            return by_fit(may_be_dates || cast(&text, &data_type).is_ok());
        }
    }
    (is_figure(field) || is_structured(field) || survey.repeats_a_name).then_some(Sign::Value)
}

/// Whether it is JSON or an array, which are inferred as text. `[id]` is a name.
fn is_structured(field: &str) -> bool {
    (field.starts_with('{') && field.ends_with('}'))
        || serde_json::from_str::<Vec<serde_json::Value>>(field).is_ok()
}

/// Whether it has more digits than letters, as numbers, times and most keys do. `q12` may well be a name.
pub(super) fn is_figure(field: &str) -> bool {
    let digits = field.chars().filter(char::is_ascii_digit).count();
    let letters = field.chars().filter(|it| it.is_alphabetic()).count();
    (digits > letters && !field.starts_with(char::is_alphabetic))
        || uuid::Uuid::try_parse(field).is_ok()
}

fn words(name: &str) -> impl Iterator<Item = String> {
    let words = name.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
    let joined = words.clone().collect::<String>().to_lowercase();
    words.map(str::to_lowercase).chain([joined])
}
