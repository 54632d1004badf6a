//! What a write calls on each row, to keep a stored table's constraints.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, AsArray, BooleanArray, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::Result;
use pivotwell_protocol::SqlState;

use super::{Definition, Function, TEXT, define, failure};

pub const ALL: [&Function; 2] = [&FIT_LENGTH, &CHECK_UNIQUE];

/// `__fit_length(text, characters)` is the text. Only spaces may be cut off to make it fit.
pub static FIT_LENGTH: Function = LazyLock::new(|| {
    define(
        "__fit_length",
        |_| Some(vec![TEXT, DataType::Int64]),
        |_| Ok(TEXT),
        |args, _| {
            let rows = args[0].as_string_view().iter().zip(args[1].as_primitive::<Int64Type>());
            let fitted = rows.map(|(text, most)| {
                let Some((text, most)) = text.zip(most) else { return Ok(None) };
                let end = text.char_indices().nth(most as usize).map_or(text.len(), |(at, _)| at);
                if text[end..].bytes().all(|byte| byte == b' ') {
                    return Ok(Some(&text[..end]));
                }
                let message = format!("value too long for type character varying({most})");
                Err(failure(SqlState::STRING_DATA_RIGHT_TRUNCATION, message))
            });
            Ok(Arc::new(fitted.collect::<Result<StringViewArray>>()?))
        },
    )
});

/// `__check_unique(is_repeated, columns, key, …)` is true, or fails for a key that is repeated and has
/// no NULL.
pub static CHECK_UNIQUE: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__check_unique",
        |types| Some([&[DataType::Boolean, TEXT], types.get(2..)?].concat()),
        |_| Ok(DataType::Boolean),
        |args, _| {
            let (repeats, key) = (args[0].as_boolean(), &args[2..]);
            let is_whole = |row: &usize| key.iter().all(|part| part.is_valid(*row));
            let Some(row) = repeats.values().set_indices().find(is_whole) else {
                return Ok(Arc::new(BooleanArray::from(vec![true; repeats.len()])));
            };
            let values = key.iter().map(|part| array_value_to_string(part, row));
            let values = values.collect::<Result<Vec<_>, _>>()?.join(", ");
            let columns = args[1].as_string_view().value(row);
            let message =
                format!("duplicate key value violates unique constraint: ({columns})=({values})");
            Err(failure(SqlState::UNIQUE_VIOLATION, message))
        },
    );
    Definition { is_strict: false, ..definition }.build()
});
