//! Constant dates and times as PostgreSQL reads them, in the spelling that Arrow does.
//!
//! A type takes the parts that it has, and ignores the others. JDBC relies on that: it sends every
//! date, time and timestamp with the offset of its own zone.

use std::sync::LazyLock;

use datafusion::arrow::datatypes::DataType;
use regex::Regex;

static MOMENT: LazyLock<Option<Regex>> = LazyLock::new(|| {
    let (date, clock) = (r"\d{4}-\d\d-\d\d", r"(\d\d:\d\d)(:\d\d(?:\.\d+)?)?");
    Regex::new(&format!(r"^\s*({date})?[ T]?(?:{clock})? ?([+-]\d\d(?::?\d\d)?|Z)?\s*$")).ok()
});

/// `None` if the type is no date or time, or the text has another form.
pub fn respell(text: &str, to: &DataType) -> Option<String> {
    let parts = MOMENT.as_ref().filter(|_| to.is_temporal())?.captures(text)?;
    let [date, minutes, seconds, zone] = [1, 2, 3, 4].map(|at| Some(parts.get(at)?.as_str()));
    let clock = format!("{}{}", minutes.unwrap_or("00:00"), seconds.unwrap_or(":00"));
    match to {
        DataType::Date32 | DataType::Date64 => date.map(String::from),
        DataType::Time32(_) | DataType::Time64(_) => minutes.map(|_| clock),
        DataType::Timestamp(_, None) => Some(format!("{} {clock}", date?)),
        DataType::Timestamp(..) => Some(format!("{} {clock}{}", date?, zone.unwrap_or_default())),
        _ => None,
    }
}
