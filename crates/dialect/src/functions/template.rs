//! PostgreSQL's templates for printing and reading dates, such as `YYYY-MM-DD HH24:MI`.
//!
//! `to_char`, `to_date` and `to_timestamp` come here, unless their format has a `%` field in it. Then it
//! is one of `strftime`'s, and they stay DataFusion's.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use chrono::format::{Parsed, StrftimeItems, parse_and_remainder};
use chrono::{Datelike, NaiveDate, NaiveDateTime, Timelike};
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

/// In place of a format, for the patterns that `strftime` lacks.
const OWN: &str = "";

/// A pattern comes before those that it starts with.
#[rustfmt::skip]
const PATTERNS: &[(&str, &str)] = &[
    ("YYYY", "%Y"), ("IYYY", "%G"), ("YY", "%y"), ("IY", "%g"), ("MONTH", "%B"), ("MON", "%b"),
    ("MM", "%m"), ("DAY", "%A"), ("DY", "%a"), ("DDD", "%j"), ("DD", "%d"), ("ID", "%u"),
    ("IW", "%V"), ("HH24", "%H"), ("HH12", "%I"), ("HH", "%I"), ("MI", "%M"),
    ("SSSSS", OWN), ("SSSS", OWN), ("SS", "%S"), ("MS", "%3f"), ("US", "%6f"),
    ("FF1", OWN), ("FF2", OWN), ("FF3", OWN), ("FF4", OWN), ("FF5", OWN), ("FF6", OWN),
    ("AM", "%p"), ("PM", "%p"), ("A.M.", OWN), ("P.M.", OWN), ("TZH", "+00"), ("TZM", "00"),
    ("TZ", "UTC"), ("OF", "+00"), ("Q", "%q"), ("WW", OWN), ("W", OWN), ("D", OWN), ("CC", OWN),
    ("J", OWN), ("TH", OWN),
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
                Some(("TH", _)) if pieces.last().is_none_or(|it: &Piece| it.written.is_empty()) => {
                    (&rest[..1], "", 1)
                }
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
        let mut field = match format.as_str() {
            OWN => print_own(moment, &written.to_ascii_uppercase(), &text),
            format => moment.format(format).to_string(),
        };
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

/// `before` is what has been printed so far.
fn print_own(moment: NaiveDateTime, pattern: &str, before: &str) -> String {
    const JULIAN_DAYS_BEFORE_CHRIST: i32 = 1_721_425;
    match pattern {
        "SSSS" | "SSSSS" => moment.num_seconds_from_midnight().to_string(),
        "A.M." | "P.M." => if moment.hour() < 12 { "A.M." } else { "P.M." }.into(),
        "WW" => format!("{:02}", moment.ordinal0() / 7 + 1),
        "W" => (moment.day0() / 7 + 1).to_string(),
        "D" => moment.weekday().number_from_sunday().to_string(),
        "CC" => format!("{:02}", (moment.year() + 99) / 100),
        "J" => (moment.num_days_from_ce() + JULIAN_DAYS_BEFORE_CHRIST).to_string(),
        "TH" => match before.as_bytes() {
            [.., b'1', b'0'..=b'9'] => "th",
            [.., b'1'] => "st",
            [.., b'2'] => "nd",
            [.., b'3'] => "rd",
            [.., b'0'..=b'9'] => "th",
            _ => "",
        }
        .into(),
        fraction => {
            format!("{:09}", moment.nanosecond()).chars().take(decimals(fraction)).collect()
        }
    }
}

/// How many digits of a second a pattern stands for.
fn decimals(pattern: &str) -> usize {
    match pattern.to_ascii_uppercase().as_bytes() {
        b"MS" => 3,
        b"US" => 6,
        [b'F', b'F', digit] => usize::from(digit - b'0'),
        _ => 0,
    }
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
            _ if decimals(&piece.written) > 0 => {
                let digits = rest.bytes().take(6).take_while(u8::is_ascii_digit).count();
                fields.set_nanosecond(format!("{:0<9}", &rest[..digits]).parse().ok()?).ok()?;
                &rest[digits..]
            }
            OWN if piece.written.eq_ignore_ascii_case("th") => rest.get(2..)?,
            OWN => return None,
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
