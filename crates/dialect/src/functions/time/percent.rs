//! Formats whose fields begin with `%`.
//!
//! `strftime` and `strptime` are DuckDB's. The `chrono` crate gives `%f` and `%g` other meanings, and finds no
//! time in an hour without minutes. DataFusion's functions use that crate, so their formats are completed.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use chrono::format::{Fixed, Item, Numeric, StrftimeItems};
use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, NaiveTime, Timelike};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_calendar::is_infinite;
use pivotwell_protocol::{Error, Result as Checked, SqlState};

use super::call::Call;
use crate::error::raise;
use crate::functions::{Definition, Function, Kernel, TEXT};

const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const DAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

enum Piece {
    Literal(char),
    Field { letter: char, is_padded: bool },
}

/// Fails for a field that is not among these `letters`.
fn pieces(format: &str, function: &str, letters: &str) -> Checked<Vec<Piece>> {
    let (mut all, mut rest) = (vec![], format.chars().peekable());
    while let Some(first) = rest.next() {
        if first != '%' || rest.next_if_eq(&'%').is_some() {
            all.push(Piece::Literal(first));
            continue;
        }
        let is_padded = rest.next_if_eq(&'-').is_none();
        match (rest.next(), is_padded) {
            (Some('c'), true) => all.extend(pieces("%x %X", function, letters)?),
            (Some('x'), true) => all.extend(pieces("%Y-%m-%d", function, letters)?),
            (Some('X' | 'T'), true) => all.extend(pieces("%H:%M:%S", function, letters)?),
            (Some(letter), _)
                if letters.contains(letter) && (is_padded || "dmyHIMSj".contains(letter)) =>
            {
                all.push(Piece::Field { letter, is_padded })
            }
            (other, _) => {
                let field = String::from_iter((!is_padded).then_some('-').into_iter().chain(other));
                return Err(Error::unsupported(format!("%{field} in the format of {function}"))
                    .with_hint("to_char and to_timestamp have more fields, such as time zones."));
            }
        }
    }
    if all.is_empty() {
        return Err(Error::unsupported(format!("an empty format of {function}")));
    }
    Ok(all)
}

pub fn strftime(call: &Call) -> Result<ArrayRef> {
    let formats = call.option(1, |it| pieces(it, "strftime", "aAwudbhBmyYGHIpMSfgjUWV"))?;
    let clock = call.whole(0);
    call.texts(|row, text| {
        if is_infinite(clock(row)) {
            text.push_str(if clock(row) < 0 { "-infinity" } else { "infinity" });
            return Ok(());
        }
        let at = DateTime::from_timestamp_micros(clock(row))
            .filter(|it| (1..=9999).contains(&it.year()));
        let at = at.ok_or_else(|| Error::unsupported("strftime of a year outside 1 to 9999"))?;
        formats.at(row).iter().for_each(|piece| print(piece, at.naive_utc(), text));
        Ok(())
    })
}

fn print(piece: &Piece, at: NaiveDateTime, text: &mut String) {
    let (letter, is_padded) = match *piece {
        Piece::Literal(character) => return text.push(character),
        Piece::Field { letter, is_padded } => (letter, is_padded),
    };
    let (weekday, month) = (at.weekday().num_days_from_sunday(), MONTHS[at.month0() as usize]);
    let (number, width) = match letter {
        'a' => return text.push_str(&DAYS[weekday as usize][..3]),
        'A' => return text.push_str(DAYS[weekday as usize]),
        'b' | 'h' => return text.push_str(&month[..3]),
        'B' => return text.push_str(month),
        'p' => return text.push_str(if at.hour() < 12 { "AM" } else { "PM" }),
        'w' => (weekday, 1),
        'u' => (at.weekday().number_from_monday(), 1),
        'd' => (at.day(), 2),
        'm' => (at.month(), 2),
        'y' => (at.year().unsigned_abs() % 100, 2),
        'Y' => (at.year().unsigned_abs(), 4),
        'G' => (at.iso_week().year().unsigned_abs(), 4),
        'H' => (at.hour(), 2),
        'I' => (at.hour12().1, 2),
        'M' => (at.minute(), 2),
        'S' => (at.second(), 2),
        'g' => (at.nanosecond() / 1_000_000, 3),
        'f' => (at.nanosecond() / 1_000, 6),
        'j' => (at.ordinal(), 3),
        'U' => ((at.ordinal0() + 7 - weekday) / 7, 2),
        'W' => ((at.ordinal0() + 7 - at.weekday().num_days_from_monday()) / 7, 2),
        _ => (at.iso_week().week(), 2),
    };
    let width = if is_padded { width } else { 1 };
    let _ = write!(text, "{number:0width$}");
}

pub fn strptime(call: &Call) -> Result<ArrayRef> {
    let formats = call.option(1, |it| pieces(it, "strptime", "aAdbhBmyYHIpMSfgj"))?;
    read_all(call, |row, text| Fields::read(text, formats.at(row))?.clock())
}

/// Trino's, with MySQL's fields. It keeps milliseconds, and begins in 1970.
pub fn date_parse(call: &Call) -> Result<ArrayRef> {
    let formats = call.option(1, mysql_pieces)?;
    read_all(call, |row, text| {
        let has = |wanted| {
            formats
                .at(row)
                .iter()
                .any(|it| matches!(it, Piece::Field { letter, .. } if *letter == wanted))
        };
        let mut fields = Fields::read(text, formats.at(row))?;
        fields.year =
            Some(fields.year.map_or(1970, |it| it + 100 * u32::from(it == 1969 && has('y'))));
        fields.is_afternoon = has('I').then(|| fields.is_afternoon.unwrap_or(0));
        fields.micros = fields.micros.map(|it| it / 1000 * 1000);
        fields.clock()
    })
}

/// A format of MySQL's, in DuckDB's fields.
fn mysql_pieces(format: &str) -> Checked<Vec<Piece>> {
    let (mut respelled, mut rest) = (String::new(), format.chars());
    while let Some(first) = rest.next() {
        respelled.push(first);
        if first == '%' {
            match rest.next() {
                Some('c') => respelled.push('m'),
                Some('e') => respelled.push('d'),
                Some('h' | 'l') => respelled.push('I'),
                Some('i') => respelled.push('M'),
                Some('k') => respelled.push('H'),
                Some('M') => respelled.push('B'),
                Some('r') => respelled.push_str("I:%M:%S %p"),
                Some('s') => respelled.push('S'),
                Some(same) if "bdfHIjmpSTYy%".contains(same) => respelled.push(same),
                other => {
                    let field = String::from_iter(other);
                    return Err(Error::unsupported(format!(
                        "%{field} in the format of date_parse"
                    )));
                }
            }
        }
    }
    pieces(&respelled, "date_parse", "bBdfHIjmMpSYy")
}

fn read_all(call: &Call, read: impl Fn(usize, &str) -> Option<NaiveDateTime>) -> Result<ArrayRef> {
    let (text, format) = (call.text(0), call.text(1));
    call.map(|row| {
        let at = read(row, text(row));
        at.map(|it| it.and_utc().timestamp_micros()).ok_or_else(|| {
            let message = format!("\"{}\" does not fit the format \"{}\"", text(row), format(row));
            Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
        })
    })
}

/// What a text says. The rest is that of 1900-01-01 00:00.
#[derive(Default)]
struct Fields {
    year: Option<u32>,
    month: Option<u32>,
    day: Option<u32>,
    day_of_year: Option<u32>,
    hour: Option<u32>,
    is_afternoon: Option<u32>,
    minute: Option<u32>,
    second: Option<u32>,
    micros: Option<u32>,
}

impl Fields {
    /// `None` also if the text gives a field two values.
    fn read(text: &str, format: &[Piece]) -> Option<Self> {
        let (mut all, mut rest) = (Self::default(), text.trim_ascii_start());
        let mut is_after_space = false;
        for piece in format {
            let is_space = matches!(piece, Piece::Literal(it) if it.is_ascii_whitespace());
            let letter = match (piece, std::mem::replace(&mut is_after_space, is_space)) {
                (_, true) if is_space => continue,
                _ if is_space => {
                    rest =
                        rest.strip_prefix(|it: char| it.is_ascii_whitespace())?.trim_ascii_start();
                    continue;
                }
                (Piece::Literal(character), _) => {
                    rest = rest.strip_prefix(*character)?;
                    continue;
                }
                (Piece::Field { letter, .. }, _) => *letter,
            };
            let rest = &mut rest;
            let (field, value) = match letter {
                'a' | 'A' => {
                    name(rest, DAYS.map(|it| if letter == 'a' { &it[..3] } else { it }))?;
                    continue;
                }
                'b' | 'h' => (&mut all.month, name(rest, MONTHS.map(|it| &it[..3]))? + 1),
                'B' => (&mut all.month, name(rest, MONTHS)? + 1),
                'p' => (&mut all.is_afternoon, name(rest, ["AM", "PM"])?),
                'Y' => (&mut all.year, digits(rest, 4)?.0),
                'y' => (&mut all.year, 1969 + (digits(rest, 2)?.0 + 31) % 100),
                'm' => (&mut all.month, digits(rest, 2)?.0),
                'd' => (&mut all.day, digits(rest, 2)?.0),
                'j' if all.day_of_year.is_some() => return None,
                'j' => (&mut all.day_of_year, digits(rest, 3)?.0),
                'H' => (&mut all.hour, digits(rest, 2)?.0),
                'I' => {
                    (&mut all.hour, Some(digits(rest, 2)?.0).filter(|it| (1..=12).contains(it))?)
                }
                'M' => (&mut all.minute, digits(rest, 2)?.0),
                'S' => (&mut all.second, digits(rest, 2)?.0),
                _ => {
                    let (fraction, count) = digits(rest, if letter == 'g' { 3 } else { 6 })?;
                    (&mut all.micros, fraction * 10_u32.pow(6 - count))
                }
            };
            field.replace(value).is_none_or(|earlier| earlier == value).then_some(())?;
        }
        rest.trim_ascii_start().is_empty().then_some(all)
    }

    fn clock(self) -> Option<NaiveDateTime> {
        let year = self.year.unwrap_or(1900) as i32;
        let date = match (self.day_of_year, self.month, self.day) {
            (Some(day), None, None) => NaiveDate::from_yo_opt(year, day)?,
            (Some(_), ..) => return None,
            (None, month, day) => {
                NaiveDate::from_ymd_opt(year, month.unwrap_or(1), day.unwrap_or(1))?
            }
        };
        let [hour, minute, second, micros] =
            [self.hour, self.minute, self.second, self.micros].map(Option::unwrap_or_default);
        let hour = match self.is_afternoon {
            Some(half) => (hour <= 12).then_some(hour % 12 + 12 * half)?,
            None => hour,
        };
        Some(date.and_time(NaiveTime::from_hms_micro_opt(hour, minute, second, micros)?))
    }
}

/// Takes a number of up to so many digits, and says how many it had.
fn digits(rest: &mut &str, most: usize) -> Option<(u32, u32)> {
    let count = rest.bytes().take(most).take_while(u8::is_ascii_digit).count();
    let (number, later) = rest.split_at(count);
    *rest = later;
    Some((number.parse().ok()?, count as u32))
}

/// Takes one of the names in any case, and says which.
fn name<const N: usize>(rest: &mut &str, names: [&str; N]) -> Option<u32> {
    let begins =
        |name: &&str| rest.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name));
    let at = names.iter().position(begins)?;
    *rest = &rest[names[at].len()..];
    Some(at as u32)
}

/// `__completed_text(text, format, …)` is the text, after an hour and a minute of 0 if a format lacks part of its time.
pub static COMPLETED_TEXT: Function = LazyLock::new(|| {
    completing("__completed_text", |args, _| {
        completed(args, |text, is_short| {
            Ok(format!("{}{text}", if is_short { "00:00 " } else { "" }))
        })
    })
});

/// `__completed_format(format, format, …)` is the first, as it reads that text. The others are all of the call's.
pub static COMPLETED_FORMAT: Function = LazyLock::new(|| {
    completing("__completed_format", |args, _| {
        completed(args, |format, is_short| {
            let [hour, minute] = missing(format)?;
            let added =
                format!("{}:{} ", if hour { "%H" } else { "00" }, if minute { "%M" } else { "00" });
            // Its `%f` counts nanoseconds, which is a fraction only if it has nine digits.
            let parts = format.split("%%").map(|it| it.replace(".%f", "%.f").replace("%f", "%9f"));
            Ok(if is_short { added } else { String::new() } + &parts.collect::<Vec<_>>().join("%%"))
        })
    })
});

fn completing(name: &'static str, kernel: Kernel) -> Arc<super::ScalarUDF> {
    let accepts = |types: &[DataType]| Some(vec![TEXT; types.len()]);
    Definition { is_strict: false, ..Definition::new(name, accepts, |_| Ok(TEXT), kernel) }.build()
}

fn completed(args: &[ArrayRef], complete: fn(&str, bool) -> Checked<String>) -> Result<ArrayRef> {
    // Most formats are the same in every row.
    let mut latest = vec![("", false); args.len()];
    let each = args[0].as_string_view().iter().enumerate().map(|(row, first)| {
        let Some(first) = first else { return Ok(None) };
        let mut is_short = false;
        for (formats, latest) in args[1..].iter().zip(&mut latest).filter(|it| it.0.is_valid(row)) {
            let format = formats.as_string_view().value(row);
            if format != latest.0 {
                *latest = (format, missing(format)?.contains(&true));
            }
            is_short |= latest.1;
        }
        complete(first, is_short).map(Some)
    });
    Ok(Arc::new(each.collect::<Checked<StringViewArray>>().map_err(raise)?))
}

/// Whether a format has part of a time but no hour, and whether no minute.
fn missing(format: &str) -> Checked<[bool; 2]> {
    let [mut hour, mut of_twelve, mut half, mut minute, mut second, mut fraction] = [false; 6];
    for item in StrftimeItems::new(format) {
        match item {
            Item::Numeric(Numeric::Hour, _) => hour = true,
            Item::Numeric(Numeric::Hour12, _) => of_twelve = true,
            Item::Fixed(Fixed::LowerAmPm | Fixed::UpperAmPm) => half = true,
            Item::Numeric(Numeric::Minute, _) => minute = true,
            Item::Numeric(Numeric::Second, _) => second = true,
            Item::Numeric(Numeric::Nanosecond, _)
            | Item::Fixed(
                Fixed::Nanosecond | Fixed::Nanosecond3 | Fixed::Nanosecond6 | Fixed::Nanosecond9,
            ) => fraction = true,
            // Seconds since 1970 are a whole time.
            Item::Numeric(Numeric::Timestamp, _) => return Ok([false; 2]),
            _ => {}
        }
    }
    // The crate does not say which of its items are `%3f`, `%6f` and `%9f`.
    fraction |= ["%3f", "%6f", "%9f"].iter().any(|it| format.contains(it));
    let needs = |what: &str| {
        let message = format!("the format \"{format}\" needs {what}");
        Err(Error::new(SqlState::INVALID_DATETIME_FORMAT, message))
    };
    if !hour && of_twelve != half {
        return needs("both %I and %p, or %H");
    } else if fraction && !second {
        return needs("%S for its fraction");
    }
    let (hour, has_time) = (hour || of_twelve, hour || of_twelve || minute || second);
    Ok([has_time && !hour, has_time && !minute])
}
