//! Translates the patterns of `LIKE` and `SIMILAR TO`. DataFusion knows no escape but the
//! backslash, and takes a `SIMILAR TO` pattern for a regular expression.

use std::sync::LazyLock;

use datafusion::arrow::array::{ArrayRef, StringViewArray};
use datafusion::common::Result;
use pivotwell_protocol::SqlState;

use super::arguments::{TEXT, failure, strictly, taking};
use super::{Function, Kernel, define};

pub const ALL: [&Function; 2] = [&LIKE_PATTERN, &SIMILAR_PATTERN];

/// `like_pattern(pattern, escape)` has the backslash for its escape.
pub static LIKE_PATTERN: Function =
    LazyLock::new(|| translator("like_pattern", |args, _| translate(args, like)));

/// `similar_pattern(pattern, escape)` is a regular expression.
pub static SIMILAR_PATTERN: Function =
    LazyLock::new(|| translator("similar_pattern", |args, _| translate(args, similar)));

fn translator(name: &'static str, kernel: Kernel) -> std::sync::Arc<super::ScalarUDF> {
    define(name, |types| taking(types, &[TEXT, TEXT], 2), |_| Ok(TEXT), kernel)
}

fn translate(
    args: &[ArrayRef],
    respelled: fn(&str, Option<char>) -> Result<String>,
) -> Result<ArrayRef> {
    strictly::<StringViewArray, _>(args, |row| {
        let mut escape = row.text(1).chars();
        match (escape.next(), escape.next()) {
            (escape, None) => respelled(row.text(0), escape).map(Some),
            _ => Err(failure(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid escape string")),
        }
    })
}

fn like(pattern: &str, escape: Option<char>) -> Result<String> {
    let (mut respelled, mut rest) = (String::new(), pattern.chars());
    while let Some(mut next) = rest.next() {
        let is_escaped = Some(next) == escape;
        if is_escaped {
            let message = "LIKE pattern must not end with escape character";
            next =
                rest.next().ok_or_else(|| failure(SqlState::INVALID_ESCAPE_SEQUENCE, message))?;
        }
        if next == '\\' || (is_escaped && "%_".contains(next)) {
            respelled.push('\\');
        }
        respelled.push(next);
    }
    Ok(respelled)
}

fn similar(pattern: &str, escape: Option<char>) -> Result<String> {
    let (mut regex, mut rest) = (String::new(), pattern.chars());
    let (mut in_set, mut separators) = (false, 0);
    while let Some(next) = rest.next() {
        match next {
            _ if Some(next) == escape => match rest.next() {
                Some('"') if !in_set => {
                    separators += 1;
                    regex.push_str(")(?:");
                }
                Some(escaped) => regex.extend(['\\', escaped]),
                None => {}
            },
            '\\' => regex.push_str(r"\\"),
            '%' if !in_set => regex.push_str(".*"),
            '_' if !in_set => regex.push('.'),
            '(' if !in_set => regex.push_str("(?:"),
            '.' | '^' | '$' if !in_set => regex.extend(['\\', next]),
            _ => {
                in_set = next == '[' || (in_set && next != ']');
                regex.push(next);
            }
        }
    }
    if separators > 2 {
        let message =
            "a SIMILAR TO pattern may not have more than two escape-double-quote separators";
        return Err(failure(SqlState::INVALID_USE_OF_ESCAPE_CHARACTER, message));
    }
    Ok(format!("^(?:{regex})$"))
}
