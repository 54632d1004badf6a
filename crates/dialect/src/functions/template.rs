//! PostgreSQL's templates for printing and reading dates, such as `YYYY-MM-DD HH24:MI`.
//!
//! `to_char`, `to_date` and `to_timestamp` come here, unless their format has a `%` field in it. Then it
//! is one of `strftime`'s, and they stay DataFusion's.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use chrono::format::{Parsed, StrftimeItems, parse_and_remainder};
use chrono::{NaiveDate, NaiveDateTime};
use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray, TimestampMicrosecondArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_protocol::{Error, SqlState};

use super::conversion::cast;
use super::numeric::for_each_row;
use super::text::two_texts;
use super::time::{TIMESTAMP, moments};
use super::{Function, define};
use crate::error::raise;

pub const ALL: [&Function; 3] = [&FORMAT_MOMENT, &PARSE_DATE, &PARSE_TIMESTAMP];

/// A pattern comes before those that it starts with.
#[rustfmt::skip]
const PATTERNS: &[(&str, &str)] = &[
    ("YYYY", "%Y"), ("IYYY", "%G"), ("YY", "%y"), ("MONTH", "%B"), ("MON", "%b"), ("MM", "%m"),
    ("DAY", "%A"), ("DY", "%a"), ("DDD", "%j"), ("DD", "%d"), ("ID", "%u"), ("IW", "%V"),
    ("HH24", "%H"), ("HH12", "%I"), ("HH", "%I"), ("MI", "%M"), ("SS", "%S"), ("MS", "%3f"),
    ("US", "%6f"), ("AM", "%p"), ("PM", "%p"), ("TZ", "UTC"), ("OF", "+00"), ("Q", "%q"),
];

/// One field of a template, or text to copy.
struct Piece {
    format: String,
    /// The letters that the template has for it, whose case a name follows.
    written: String,
    padded: bool,
}

fn pieces(template: &str) -> Vec<Piece> {
    let (mut pieces, mut rest) = (vec![], template);
    while let Some(first) = rest.chars().next() {
        let starts_with = |text: &str, word: &str| {
            text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
        };
        let padded = !starts_with(rest, "FM");
        rest = if padded { rest } else { &rest[2..] };
        let (format, written, length) =
            match PATTERNS.iter().find(|(pattern, _)| starts_with(rest, pattern)) {
                Some((pattern, format)) => (*format, &rest[..pattern.len()], pattern.len()),
                None if !padded => continue,
                None if first == '"' => {
                    let quoted = rest[1..].split('"').next().unwrap_or_default();
                    (quoted, "", rest.len().min(quoted.len() + 2))
                }
                None => (&rest[..first.len_utf8()], "", first.len_utf8()),
            };
        pieces.push(Piece {
            format: if written.is_empty() { format.replace('%', "%%") } else { format.into() },
            written: written.into(),
            padded,
        });
        rest = &rest[length..];
    }
    pieces
}

fn print(moment: NaiveDateTime, pieces: &[Piece]) -> String {
    let mut text = String::new();
    for Piece { format, written, padded } in pieces {
        let mut field = moment.format(format).to_string();
        if !written.is_empty() && written.bytes().all(|letter| letter.is_ascii_lowercase()) {
            field.make_ascii_lowercase();
        } else if !written.is_empty() && written.bytes().all(|letter| letter.is_ascii_uppercase()) {
            field.make_ascii_uppercase();
        }
        let _ = match (format.as_str(), padded) {
            ("%B" | "%A", true) => write!(text, "{field:9}"),
            (_, false) if field.bytes().all(|digit| digit == b'0') => write!(text, "0"),
            (_, false) => write!(text, "{}", field.trim_start_matches('0')),
            (_, true) => write!(text, "{field}"),
        };
    }
    text
}

/// Fields that the text lacks are the first of their range.
fn read(text: &str, pieces: &[Piece]) -> Option<NaiveDateTime> {
    let (mut fields, mut rest) = (Parsed::new(), text.trim());
    for piece in pieces {
        rest = match piece.format.as_str() {
            _ if rest.is_empty() => break,
            _ if piece.written.is_empty() => {
                let separator =
                    piece.format.chars().zip(rest.chars()).take_while(|(_, c)| !c.is_ascii_digit());
                &rest[separator.map(|(_, c)| c.len_utf8()).sum()..]
            }
            format => {
                parse_and_remainder(&mut fields, rest.trim_start(), StrftimeItems::new(format))
                    .ok()?
            }
        };
    }
    let first_of_month = || {
        NaiveDate::from_ymd_opt(
            fields.year()?,
            fields.month().unwrap_or(1),
            fields.day().unwrap_or(1),
        )
    };
    let date = fields.to_naive_date().ok().or_else(first_of_month)?;
    let hour = 12 * fields.hour_div_12().unwrap_or(0) + fields.hour_mod_12().unwrap_or(0);
    let [minute, second, nanosecond] =
        [fields.minute(), fields.second(), fields.nanosecond()].map(|field| field.unwrap_or(0));
    date.and_hms_nano_opt(hour, minute, second, nanosecond)
}

/// Templates are nearly always constant, so the last one is kept translated.
fn with_templates<T>(
    templates: &ArrayRef,
    mut each: impl FnMut(usize, &[Piece]) -> T,
) -> Vec<Option<T>> {
    let mut last = ("", vec![]);
    let rows = templates.as_string_view().iter().enumerate().map(|(row, template)| {
        let template = template?;
        if last.0 != template {
            last = (template, pieces(template));
        }
        Some(each(row, &last.1))
    });
    rows.collect()
}

static FORMAT_MOMENT: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| {
        let value = Some(types.first()?.clone()).filter(DataType::is_numeric);
        Some(vec![value.unwrap_or(TIMESTAMP), DataType::Utf8View])
    };
    define(
        "format_moment",
        accepts,
        |_| Ok(DataType::Utf8View),
        |args, _| {
            if args[0].data_type().is_numeric() {
                return super::picture::print(args);
            }
            let moments = moments(&args[0])?;
            let texts = with_templates(&args[1], |row, pieces| {
                moments[row].map(|moment| print(moment, pieces))
            });
            Ok(Arc::new(texts.into_iter().map(Option::flatten).collect::<StringViewArray>()))
        },
    )
});

static PARSE_DATE: Function =
    LazyLock::new(|| define("parse_date", two_texts, |_| Ok(DataType::Date32), parse));

static PARSE_TIMESTAMP: Function = LazyLock::new(|| {
    let returns = |_: &[DataType]| {
        Ok(DataType::Timestamp(
            datafusion::arrow::datatypes::TimeUnit::Microsecond,
            Some(crate::session::UTC.into()),
        ))
    };
    define("parse_timestamp", two_texts, returns, parse)
});

fn parse(args: &[ArrayRef], to: &DataType) -> Result<ArrayRef> {
    let texts = args[0].as_string_view();
    let moments = with_templates(&args[1], |row, pieces| read(texts.value(row), pieces));
    let parsed: TimestampMicrosecondArray = for_each_row(args, |row| {
        let message = || format!("\"{}\" is not a date in the given format", texts.value(row));
        let moment = moments[row]
            .flatten()
            .ok_or_else(|| raise(Error::new(SqlState::INVALID_DATETIME_FORMAT, message())))?;
        Ok(moment.and_utc().timestamp_micros())
    })?;
    cast(&(Arc::new(parsed) as ArrayRef), to)
}
