//! `format`, `quote_ident` and `pg_size_pretty`.

use std::num::IntErrorKind;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result};
use num_bigint::BigUint;
use pivotwell_protocol::{Error, SqlState};

use super::arguments::{INTEGER, TEXT, failure, strictly, taking};
use super::casts::to_number;
use super::decimal::Rounding;
use super::number::{Number, Numbers, is_number, plain_numeric};
use super::{Definition, Function, define};
use crate::error::{out_of_range, raise};
use crate::size;

pub const ALL: [&Function; 4] = [&FORMAT, &PRETTY_SIZE, &QUOTE_IDENT, &AT_LEAST_ZERO];

pub fn all_text(types: &[DataType]) -> Option<Vec<DataType>> {
    Some(vec![DataType::Utf8View; types.len()])
}

pub fn two_texts(types: &[DataType]) -> Option<Vec<DataType>> {
    all_text(types).filter(|types| types.len() == 2)
}

pub fn text_list() -> DataType {
    DataType::new_list(DataType::Utf8View, true)
}

/// The arguments' values in one row.
pub fn texts(args: &[ArrayRef], row: usize) -> impl Iterator<Item = Option<&str>> {
    args.iter().map(move |arg| arg.is_valid(row).then(|| arg.as_string_view().value(row)))
}

pub fn invalid(message: impl Into<String>) -> DataFusionError {
    raise(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
}

static FORMAT: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "format",
        all_text,
        |_| Ok(DataType::Utf8View),
        |args, _| {
            let mut bytes = 0;
            let rows = (0..args[0].len()).map(|row| {
                let values: Vec<_> = texts(args, row).collect();
                let grow = |more: usize| {
                    bytes = more.saturating_add(bytes);
                    size::check(row + 1, bytes)
                };
                values[0].map(|template| format(template, &values[1..], grow)).transpose()
            });
            Ok(Arc::new(rows.collect::<Result<StringViewArray>>()?))
        },
    );
    Definition { is_strict: false, ..definition }.build()
});

/// No text of PostgreSQL's is this long.
const LONGEST_FIELD: usize = (1 << 30) - 1;

/// Each field is `%[position$][-][width]kind`, and its width may be `*` or `*position$`. `grow` is
/// told of its size before it is written.
fn format(
    template: &str,
    values: &[Option<&str>],
    mut grow: impl FnMut(usize) -> Result<()>,
) -> Result<String> {
    let (mut text, mut rest, mut next) = (String::new(), template, 0);
    let mut value_at = |position: Option<usize>| {
        next = position.unwrap_or(next + 1);
        values
            .get(next.wrapping_sub(1))
            .copied()
            .ok_or_else(|| invalid("too few arguments for format()"))
    };
    while let Some((before, field)) = rest.split_once('%') {
        text += before;
        if let Some(after) = field.strip_prefix('%') {
            text.push('%');
            rest = after;
            continue;
        }
        let (position, field) = argument_position(field);
        let options = field.trim_start_matches('-');
        let (width, after) = match options.strip_prefix('*').map(argument_position) {
            Some((position, after)) => (value_at(position)?.unwrap_or("0").trim(), after),
            None => leading_digits(options),
        };
        let width = match width.parse::<i32>().map_err(|error| *error.kind()) {
            Ok(i32::MIN) | Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
                return Err(raise(out_of_range("integer")));
            }
            Ok(width) => i128::from(width),
            Err(_) if options.starts_with('*') => return Err(super::bytes::misspelled("integer")),
            Err(_) => 0,
        };
        let kind = after.chars().next().ok_or_else(|| invalid("unterminated format() field"))?;
        rest = &after[kind.len_utf8()..];
        let value = match (kind, value_at(position)?) {
            ('s', value) => value.unwrap_or_default().into(),
            ('L', None) => "NULL".into(),
            ('L', Some(value)) => quote_literal(value),
            ('I', Some(name)) => quote_name(name),
            ('I', None) => {
                let message = "null values cannot be formatted as an SQL identifier";
                return Err(failure(SqlState::NULL_VALUE_NOT_ALLOWED, message));
            }
            _ => return Err(invalid(format!("unrecognized format() type specifier \"{kind}\""))),
        };
        let (pads_right, width) =
            (width < 0 || field.starts_with('-'), width.unsigned_abs() as usize);
        if width >= LONGEST_FIELD {
            let message = format!("a field of format() cannot be {width} characters wide");
            return Err(super::failure(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        grow(width.max(value.len()))?;
        let padding = " ".repeat(width.saturating_sub(value.chars().count()));
        text.extend(if pads_right { [value, padding] } else { [padding, value] });
    }
    Ok(text + rest)
}

fn leading_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

/// Takes `position$` off the start, if it is there.
fn argument_position(field: &str) -> (Option<usize>, &str) {
    let (digits, rest) = leading_digits(field);
    digits.parse().ok().zip(rest.strip_prefix('$')).map_or((None, field), |it| (Some(it.0), it.1))
}

fn quote_literal(value: &str) -> String {
    let escapes = if value.contains('\\') { "E" } else { "" };
    format!("{escapes}'{}'", value.replace('\\', "\\\\").replace('\'', "''"))
}

/// The words that PostgreSQL quotes: all that `pg_get_keywords()` does not call unreserved.
const RESERVED: &str = "
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit
    boolean both case cast char character check coalesce collate collation column concurrently
    constraint create cross current_catalog current_date current_role current_schema current_time
    current_timestamp current_user dec decimal default deferrable desc distinct do else end except
    exists extract false fetch float for foreign freeze from full grant greatest group grouping
    having ilike in initially inner inout int integer intersect interval into is isnull join
    lateral leading least left like limit localtime localtimestamp national natural nchar none
    normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay
    placing position precision primary real references returning right row select session_user
    setof similar smallint some substring symmetric table tablesample then time timestamp to
    trailing treat trim true union unique user using values varchar variadic verbose when where
    window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse
    xmlpi xmlroot xmlserialize xmltable";

/// The name in double quotes, if it needs them.
pub fn quote_name(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_');
    let is_reserved = || RESERVED.split_whitespace().any(|word| word == name);
    if is_plain && !is_reserved() { name.into() } else { crate::names::quote_identifier(name) }
}

static QUOTE_IDENT: Function = LazyLock::new(|| {
    define(
        "quote_ident",
        |types| taking(types, &[TEXT], 1),
        |_| Ok(TEXT),
        |args, _| strictly::<StringViewArray, _>(args, |row| Ok(Some(quote_name(row.text(0))))),
    )
});

/// The length of `lpad` or `rpad`. DataFusion takes a negative one for a huge one.
pub static AT_LEAST_ZERO: Function = LazyLock::new(|| {
    define(
        "__at_least_zero",
        |_| Some(vec![INTEGER]),
        |_| Ok(INTEGER),
        |args, _| strictly::<Int64Array, _>(args, |row| Ok(Some(row.integer(0).max(0)))),
    )
});

static PRETTY_SIZE: Function = LazyLock::new(|| {
    define(
        "pg_size_pretty",
        |types| {
            Some(vec![Some(types.first()?.clone()).filter(is_number).unwrap_or(DataType::Int64)])
        },
        |_| Ok(DataType::Utf8View),
        |args, _| {
            let sizes = Numbers::of(&to_number(&args[0], &plain_numeric())?)?;
            strictly::<StringViewArray, _>(args, |row| Ok(Some(pretty_size(sizes.get(row.at)?))))
        },
    )
});

fn pretty_size(bytes: Number) -> String {
    const UNITS: [&str; 5] = ["kB", "MB", "GB", "TB", "PB"];
    let whole = bytes.clone().rounded(0, Rounding::TowardZero).digits;
    let is_short = |count: &BigUint| *count < BigUint::from(10_240_u32);
    if is_short(whole.magnitude()) {
        return format!("{bytes} bytes");
    }
    let count = |unit: usize| ((whole.magnitude() >> (10 * unit + 9)) + 1_u8) >> 1_u8;
    let unit = (0..UNITS.len()).find(|unit| is_short(&count(*unit))).unwrap_or(UNITS.len() - 1);
    format!("{}{} {}", if bytes.is_negative() { "-" } else { "" }, count(unit), UNITS[unit])
}
