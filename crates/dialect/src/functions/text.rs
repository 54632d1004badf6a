//! `format`, `pg_size_pretty`, and the functions that find all matches of a regular expression.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    ArrayRef, AsArray, ListBuilder, StringViewArray, StringViewBuilder,
};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{DataFusionError, Result};
use datafusion::sql::sqlparser::keywords::{RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_protocol::{Error, SqlState};
use regex::{Regex, RegexBuilder};

use super::{Definition, Function, define};
use crate::error::raise;
use crate::size;

pub const ALL: [&Function; 4] = [&FORMAT, &PRETTY_SIZE, &REGEXP_SPLIT, &REGEXP_ALL];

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

/// Each field is `%[position$][-][width]kind`. `grow` is told of its size before it is written.
fn format(
    template: &str,
    values: &[Option<&str>],
    mut grow: impl FnMut(usize) -> Result<()>,
) -> Result<String> {
    let (mut text, mut rest, mut next) = (String::new(), template, 0);
    while let Some((before, field)) = rest.split_once('%') {
        text += before;
        let after = field.trim_start_matches(|it: char| it.is_ascii_digit() || "$-".contains(it));
        let mut options = &field[..field.len() - after.len()];
        let kind = after.chars().next().ok_or_else(|| invalid("unterminated format() field"))?;
        rest = &after[kind.len_utf8()..];
        if kind == '%' {
            text.push('%');
            continue;
        }
        if let Some((position, width)) = options.split_once('$') {
            (next, options) = (position.parse::<usize>().unwrap_or(0).wrapping_sub(1), width);
        }
        let value = *values.get(next).ok_or_else(|| invalid("too few arguments for format()"))?;
        next += 1;
        let value = match (kind, value) {
            ('s', value) => value.unwrap_or_default().into(),
            ('L', None) => "NULL".into(),
            ('L', Some(value)) => quote_literal(value),
            ('I', Some(name)) => quote_name(name),
            ('I', None) => return Err(invalid("null cannot be formatted as an SQL identifier")),
            _ => return Err(invalid(format!("unrecognized format() type specifier \"{kind}\""))),
        };
        let width: usize = options.trim_start_matches('-').parse().unwrap_or(0);
        grow(width.max(value.len()))?;
        let padding = " ".repeat(width.saturating_sub(value.chars().count()));
        text.extend(if options.starts_with('-') { [value, padding] } else { [padding, value] });
    }
    Ok(text + rest)
}

fn quote_literal(value: &str) -> String {
    let escapes = if value.contains('\\') { "E" } else { "" };
    format!("{escapes}'{}'", value.replace('\\', "\\\\").replace('\'', "''"))
}

/// The name in double quotes, if it needs them.
pub fn quote_name(name: &str) -> String {
    let is_reserved = matches!(Token::make_keyword(name), Token::Word(word)
        if RESERVED_FOR_TABLE_ALIAS.iter().chain(RESERVED_FOR_COLUMN_ALIAS).any(|it| *it == word.keyword));
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_');
    if is_plain && !is_reserved { name.into() } else { crate::names::quote_identifier(name) }
}

static PRETTY_SIZE: Function = LazyLock::new(|| {
    define(
        "pg_size_pretty",
        |_| Some(vec![DataType::Float64]),
        |_| Ok(DataType::Utf8View),
        |args, _| {
            let sizes = args[0].as_primitive::<Float64Type>().iter();
            Ok(Arc::new(sizes.map(|bytes| bytes.map(pretty_size)).collect::<StringViewArray>()))
        },
    )
});

fn pretty_size(bytes: f64) -> String {
    const UNITS: [&str; 6] = ["bytes", "kB", "MB", "GB", "TB", "PB"];
    let scaled = |power: usize| (bytes / 1024_f64.powi(power as i32)).round();
    let power =
        (0..UNITS.len()).find(|power| scaled(*power).abs() < 10_240.0).unwrap_or(UNITS.len() - 1);
    format!("{} {}", scaled(power), UNITS[power])
}

fn three_texts(types: &[DataType]) -> Option<Vec<DataType>> {
    all_text(types).filter(|types| types.len() == 3)
}

/// Calls `each` with every row's text, expression, and whether all matches are wanted. Patterns are
/// nearly always constant, so the last one is kept compiled.
fn with_patterns(
    args: &[ArrayRef],
    mut each: impl FnMut(Option<(&str, &Regex, bool)>),
) -> Result<()> {
    let mut last: Option<(&str, &str, Regex)> = None;
    for row in 0..args[0].len() {
        let [Some(text), Some(pattern), Some(flags)] = texts(args, row).collect::<Vec<_>>()[..]
        else {
            each(None);
            continue;
        };
        let (.., regex) = match last.take_if(|(p, f, _)| (*p, *f) == (pattern, flags)) {
            Some(same) => last.insert(same),
            None => last.insert((pattern, flags, compile(pattern, flags)?)),
        };
        each(Some((text, regex, flags.contains('g'))));
    }
    Ok(())
}

fn compile(pattern: &str, flags: &str) -> Result<Regex> {
    if let Some(unknown) = flags.chars().find(|flag| !"gicnms".contains(*flag)) {
        return Err(invalid(format!("invalid regular expression option: \"{unknown}\"")));
    }
    let by_line = flags.contains(['n', 'm']);
    let mut builder = RegexBuilder::new(pattern);
    builder
        .case_insensitive(flags.contains('i'))
        .multi_line(by_line)
        .dot_matches_new_line(!by_line);
    builder.build().map_err(|error| invalid(format!("invalid regular expression: {error}")))
}

/// An empty match splits nothing off either end.
static REGEXP_SPLIT: Function = LazyLock::new(|| {
    define(
        "regexp_split",
        three_texts,
        |_| Ok(text_list()),
        |args, _| {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            with_patterns(args, |row| {
                let Some((text, regex, _)) = row else { return lists.append_null() };
                let mut start = 0;
                for found in regex.find_iter(text) {
                    if found.end() > start && found.start() < text.len() {
                        lists.values().append_value(&text[start..found.start()]);
                        start = found.end();
                    }
                }
                lists.append_value([Some(&text[start..])]);
            })?;
            Ok(Arc::new(lists.finish()))
        },
    )
});

/// For each match, its groups, or the whole of it if there are none.
static REGEXP_ALL: Function = LazyLock::new(|| {
    define(
        "regexp_all",
        three_texts,
        |_| Ok(DataType::new_list(text_list(), true)),
        |args, _| {
            let mut lists = ListBuilder::new(ListBuilder::new(StringViewBuilder::new()));
            with_patterns(args, |row| {
                let Some((text, regex, all)) = row else { return lists.append_null() };
                for found in regex.captures_iter(text).take(if all { usize::MAX } else { 1 }) {
                    let groups = found.iter().skip(usize::from(found.len() > 1));
                    lists.values().append_value(groups.map(|group| Some(group?.as_str())));
                }
                lists.append(true);
            })?;
            Ok(Arc::new(lists.finish()))
        },
    )
});
