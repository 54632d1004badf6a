//! `char(n)`. Its values are text without the spaces that pad them, so they sort, group and join as
//! any text does. The field of such a value has its `n`, for the few places where the spaces count.
//!
//! It is 0 where the values differ in theirs, as in PostgreSQL's `bpchar`. Such values keep their own
//! spaces, and typing trims them wherever they are compared or taken for text.

use std::sync::LazyLock;

use datafusion::arrow::array::StringViewArray;
use datafusion::arrow::datatypes::Field;

use super::arguments::{INTEGER, TEXT, strictly, taking};
use super::{Function, define};

const WIDTH: &str = "pivotwell.padded_width";
const VARYING: &str = "pivotwell.varying";

/// `__character(text, n)` is the cast.
pub static TO_CHARACTER: Function = LazyLock::new(|| {
    define(
        "__character",
        |_| Some(vec![TEXT, INTEGER]),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                Ok(Some(match row.integer(1) {
                    0 => row.text(0),
                    width => first(row.text(0), width).trim_end_matches(' '),
                }))
            })
        },
    )
});

/// `__varying(text, n)` is the cast to `varchar(n)`.
pub static TO_VARYING: Function = LazyLock::new(|| {
    define(
        "__varying",
        |types| taking(types, &[TEXT, INTEGER], 2),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| Ok(Some(first(row.text(0), row.integer(1)))))
        },
    )
});

/// `__with_spaces(text, n)` is a `char(n)` as it is shown.
pub static WITH_SPACES: Function = LazyLock::new(|| {
    define(
        "__with_spaces",
        |types| taking(types, &[TEXT, INTEGER], 2),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                let missing = (row.integer(1) as usize).saturating_sub(row.text(0).chars().count());
                Ok(Some(row.text(0).to_owned() + &" ".repeat(missing)))
            })
        },
    )
});

fn first(text: &str, characters: i64) -> &str {
    text.char_indices().nth(characters as usize).map_or(text, |(at, _)| &text[..at])
}

pub fn padded(field: Field, width: u32) -> Field {
    field.with_metadata([(WIDTH.to_owned(), width.to_string())].into())
}

pub fn padded_width(field: &Field) -> Option<u32> {
    field.metadata().get(WIDTH)?.parse().ok()
}

/// A `varchar`. It differs from `text` only beside a `char(n)`, where its last spaces do not count.
pub fn varying(field: Field) -> Field {
    field.with_metadata([(VARYING.to_owned(), String::new())].into())
}

pub fn is_varying(field: &Field) -> bool {
    field.metadata().contains_key(VARYING)
}
