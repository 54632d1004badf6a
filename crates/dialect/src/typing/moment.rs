//! Constant dates and times as PostgreSQL reads them, in the spelling that Arrow does.
//!
//! A type takes the parts that it has, and ignores the others. JDBC relies on that: it sends every
//! date, time and timestamp with the offset of its own zone.

use std::sync::LazyLock;

use datafusion::arrow::datatypes::DataType;
use regex::Regex;

static MOMENT: LazyLock<Option<Regex>> = LazyLock::new(|| {
    let date = r"(\d{4})(?:[-/](\d\d?)[-/](\d\d?)|(\d\d)(\d\d))";
    let (clock, zone) = (r"(\d\d?):(\d\d)(:\d\d(?:\.\d+)?)?", r"([+-])(\d\d?)(:?\d\d)?|Z");
    Regex::new(&format!(r"^\s*(?:{date})?[ T]?(?:{clock})? ?(?:{zone})?\s*$")).ok()
});

/// `None` if the type is no date, time or interval, or the text has another form.
pub fn respell(text: &str, to: &DataType) -> Option<String> {
    if matches!(to, DataType::Interval(_)) {
        return crate::functions::respell_interval(text).ok();
    }
    let parts = MOMENT.as_ref().filter(|_| to.is_temporal())?.captures(text)?;
    let part = |at: usize| Some(parts.get(at)?.as_str());
    let date = || {
        let (month, day) = (part(2).or(part(4))?, part(3).or(part(5))?);
        Some(format!("{}-{month:0>2}-{day:0>2}", part(1)?))
    };
    let [hour, minute, rest] =
        [(6, "0"), (7, "00"), (8, ":00")].map(|(at, or)| part(at).unwrap_or(or));
    let clock = format!("{hour:0>2}:{minute}{rest}");
    let zone = || Some(format!("{}{:0>2}{}", part(9)?, part(10)?, part(11).unwrap_or_default()));
    match to {
        DataType::Date32 | DataType::Date64 => date(),
        DataType::Time32(_) | DataType::Time64(_) => part(6).map(|_| clock),
        DataType::Timestamp(_, None) => Some(format!("{} {clock}", date()?)),
        DataType::Timestamp(..) => {
            let zone = zone().or_else(|| text.contains('Z').then(|| "Z".into()));
            Some(format!("{} {clock}{}", date()?, zone.unwrap_or_default()))
        }
        _ => None,
    }
}
