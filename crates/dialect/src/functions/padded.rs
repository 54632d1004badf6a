//! `char(n)`. Its values are text without the spaces that pad them, so they sort, group and join as
//! any text does. The field of such a value has its `n`, for the few places where the spaces count.

use std::sync::LazyLock;

use datafusion::arrow::array::StringViewArray;
use datafusion::arrow::datatypes::Field;

use super::arguments::{INTEGER, TEXT, strictly, taking};
use super::{Function, define};

const WIDTH: &str = "pivotwell.padded_width";

/// `__character(text, n)` is the cast.
pub static TO_CHARACTER: Function = LazyLock::new(|| {
    define(
        "__character",
        |types| taking(types, &[TEXT, INTEGER], 2),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                Ok(Some(first(row.text(0), row.integer(1)).trim_end_matches(' ')))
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

fn first(text: &str, characters: i64) -> &str {
    text.char_indices().nth(characters as usize).map_or(text, |(at, _)| &text[..at])
}

pub fn padded(field: Field, width: u32) -> Field {
    field.with_metadata([(WIDTH.to_owned(), width.to_string())].into())
}

pub fn padded_width(field: &Field) -> Option<u32> {
    field.metadata().get(WIDTH)?.parse().ok()
}
