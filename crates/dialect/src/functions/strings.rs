//! The functions of text that DataFusion has too, with other answers at their edges.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray, StringViewBuilder};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::ScalarUDF;
use pivotwell_protocol::SqlState;

use super::arguments::{INTEGER, TEXT, failure, strictly, taking};
use super::{Function, Kernel, define};
use crate::error::{out_of_range, raise};

pub const ALL: [&Function; 6] = [&UPPER, &LOWER, &INITCAP, &CHR, &OVERLAY, &TO_HEX];

static UPPER: Function = LazyLock::new(|| {
    of_text("upper", |args, _| {
        recase(args, |text, out| match text.is_ascii() {
            true => {
                out.push_str(text);
                out.make_ascii_uppercase();
            }
            false => out.extend(text.chars().map(upper)),
        })
    })
});

static LOWER: Function = LazyLock::new(|| {
    of_text("lower", |args, _| {
        recase(args, |text, out| match text.is_ascii() {
            true => {
                out.push_str(text);
                out.make_ascii_lowercase();
            }
            false => out.extend(text.chars().map(lower)),
        })
    })
});

static INITCAP: Function = LazyLock::new(|| {
    of_text("initcap", |args, _| {
        recase(args, |text, out| {
            let mut in_word = false;
            for character in text.chars() {
                out.push(if in_word { lower(character) } else { upper(character) });
                in_word = character.is_alphanumeric();
            }
        })
    })
});

fn of_text(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    define(name, |types| taking(types, &[TEXT], 1), |_| Ok(TEXT), kernel)
}

fn recase(args: &[ArrayRef], write: impl Fn(&str, &mut String)) -> Result<ArrayRef> {
    let mut results = StringViewBuilder::with_capacity(args[0].len());
    let mut result = String::new();
    for text in args[0].as_string_view() {
        result.clear();
        results.append_option(text.map(|text| write(text, &mut result)).map(|()| &result));
    }
    Ok(Arc::new(results.finish()))
}

/// One character stays one, so `ß` has no capital.
fn upper(character: char) -> char {
    let mut capital = character.to_uppercase();
    if capital.len() == 1 { capital.next().unwrap_or(character) } else { character }
}

fn lower(character: char) -> char {
    character.to_lowercase().next().unwrap_or(character)
}

static CHR: Function = LazyLock::new(|| {
    define(
        "chr",
        |types| taking(types, &[INTEGER], 1),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                let code = row.integer(0);
                match u32::try_from(code).ok().and_then(char::from_u32) {
                    Some(character) if code > 0 => Ok(Some(character.to_string())),
                    _ if code < 0 => Err(super::text::invalid("character number must be positive")),
                    _ => Err(failure(
                        SqlState::PROGRAM_LIMIT_EXCEEDED,
                        format!("text cannot have the character {code}"),
                    )),
                }
            })
        },
    )
});

pub static OVERLAY: Function = LazyLock::new(|| {
    define(
        "overlay",
        |types| taking(types, &[TEXT, TEXT, INTEGER, INTEGER], 3),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                let (text, patch, start) = (row.text(0), row.text(1), row.integer(2));
                if start < 1 {
                    let message = "negative substring length not allowed";
                    return Err(failure(SqlState::SUBSTRING_ERROR, message));
                }
                let length = row.having(3).map_or(patch.chars().count() as i64, |it| it.integer(3));
                let end = i32::try_from(start.saturating_add(length))
                    .map_err(|_| raise(out_of_range("integer")))?;
                let before = text.chars().take(start as usize - 1);
                let after = text.chars().skip(end.max(1) as usize - 1);
                Ok(Some(before.chain(patch.chars()).chain(after).collect::<String>()))
            })
        },
    )
});

/// A negative number has as many digits as its type.
static TO_HEX: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| match types {
        [DataType::Int8 | DataType::Int16 | DataType::Int32] => Some(vec![DataType::Int32]),
        _ => taking(types, &[INTEGER], 1),
    };
    define(
        "to_hex",
        accepts,
        |_| Ok(TEXT),
        |args, _| {
            let mask = if *args[0].data_type() == INTEGER { u64::MAX } else { u32::MAX.into() };
            strictly::<StringViewArray, _>(&[super::conversion::cast(&args[0], &INTEGER)?], |row| {
                Ok(Some(format!("{:x}", row.integer(0) as u64 & mask)))
            })
        },
    )
});
