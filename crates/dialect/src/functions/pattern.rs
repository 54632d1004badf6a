//! Translates the patterns of `LIKE … ESCAPE` and `SIMILAR TO`. DataFusion knows no escape but the
//! backslash, and takes a `SIMILAR TO` pattern for a regular expression.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;

use super::text::two_texts;
use super::{Function, define};

pub const ALL: [&Function; 2] = [&LIKE_PATTERN, &SIMILAR_PATTERN];

/// `like_pattern(pattern, escape)` has the backslash for its escape.
pub static LIKE_PATTERN: Function = LazyLock::new(|| {
    define("like_pattern", two_texts, |_| Ok(DataType::Utf8View), |args, _| translate(args, like))
});

/// `similar_pattern(pattern, escape)` is a regular expression.
pub static SIMILAR_PATTERN: Function = LazyLock::new(|| {
    define(
        "similar_pattern",
        two_texts,
        |_| Ok(DataType::Utf8View),
        |args, _| translate(args, similar),
    )
});

/// `respelled` takes each character with whether it was escaped.
fn translate(args: &[ArrayRef], respelled: fn(&[(char, bool)]) -> String) -> Result<ArrayRef> {
    let rows =
        args[0].as_string_view().iter().zip(args[1].as_string_view()).map(|(text, escape)| {
            let (mut characters, mut rest, escape) =
                (vec![], text?.chars(), escape?.chars().next());
            while let Some(next) = rest.next() {
                let escaped = (Some(next) == escape).then(|| rest.next()).flatten();
                characters.push((escaped.unwrap_or(next), escaped.is_some()));
            }
            Some(respelled(&characters))
        });
    Ok(Arc::new(rows.collect::<StringViewArray>()))
}

fn like(characters: &[(char, bool)]) -> String {
    let respelled = |&(next, escaped): &(char, bool)| match next {
        '\\' => r"\\".to_owned(),
        '%' | '_' if escaped => format!(r"\{next}"),
        _ => next.to_string(),
    };
    characters.iter().map(respelled).collect()
}

fn similar(characters: &[(char, bool)]) -> String {
    let (mut regex, mut in_class) = (String::new(), false);
    for &(next, escaped) in characters {
        match next {
            _ if escaped || next == '\\' => regex.extend(['\\', next]),
            '%' if !in_class => regex.push_str(".*"),
            '_' if !in_class => regex.push('.'),
            '.' | '^' | '$' if !in_class => regex.extend(['\\', next]),
            _ => {
                in_class = next == '[' || (in_class && next != ']');
                regex.push(next);
            }
        }
    }
    format!("(?s)^(?:{regex})$")
}
