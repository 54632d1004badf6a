//! The text of the values that hold others, and of those that Arrow would print otherwise.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;

use super::arguments::{BYTES, TEXT, strictly};
use super::arrays::{as_list, item_type, positions};
use super::bytes::{UUID, hex, uuid_text};
use super::conversion::cast;
use super::json::{Json, json_texts};
use super::{Function, as_given, converted, define};

pub const ALL: [&Function; 1] = [&PRINT];

/// The text that a client would be sent. It is that of a cast, except that a boolean is `t` or `f`.
pub static PRINT: Function =
    LazyLock::new(|| define("print", as_given, |_| Ok(TEXT), |args, _| print(&args[0])));

/// Whether it is the type of `ROW(…)`, whose fields have no names of their own.
pub fn is_row(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(fields)
        if fields.iter().enumerate().all(|(at, field)| *field.name() == format!("c{at}")))
}

/// Whether a cast of it to text is [`PRINT`].
pub fn is_printed(data_type: &DataType) -> bool {
    data_type.is_binary()
        || item_type(data_type).is_some()
        || Json::of(data_type).is_some()
        || is_row(data_type)
}

pub fn print(values: &ArrayRef) -> Result<ArrayRef> {
    let (data_type, args) = (values.data_type(), std::slice::from_ref(values));
    match data_type {
        DataType::Boolean => {
            let letters = values.as_boolean().iter().map(|it| Some(if it? { "t" } else { "f" }));
            Ok(Arc::new(letters.collect::<StringViewArray>()))
        }
        _ if !is_printed(data_type) => converted(values, &TEXT),
        _ if Json::of(data_type).is_some() => json_texts(values),
        _ if data_type.is_binary() => {
            strictly::<StringViewArray, _>(&[cast(values, &BYTES)?], |row| {
                match *data_type == UUID {
                    true => Ok(Some(uuid_text(row.bytes(0)))),
                    false => Ok(Some(format!("\\x{}", hex(row.bytes(0))))),
                }
            })
        }
        DataType::Struct(_) => {
            let fields = values.as_struct().columns().iter().map(print);
            let fields = fields.collect::<Result<Vec<_>>>()?;
            strictly::<StringViewArray, _>(args, |row| {
                let texts = fields.iter().map(|field| text_at(field, row.at).map(as_field));
                let texts: Vec<_> = texts.map(Option::unwrap_or_default).collect();
                Ok(Some(format!("({})", texts.join(","))))
            })
        }
        _ => {
            let lists = as_list(values)?;
            let (items, is_nested) =
                (print(lists.values())?, item_type(&lists.value_type()).is_some());
            let item = |at| match text_at(&items, at) {
                None => "NULL".into(),
                Some(list) if is_nested => list.into(),
                Some(text) => as_item(text),
            };
            strictly::<StringViewArray, _>(args, |row| {
                let texts: Vec<_> = positions(&lists, row.at).map(item).collect();
                Ok(Some(format!("{{{}}}", texts.join(","))))
            })
        }
    }
}

pub fn text_at(texts: &ArrayRef, at: usize) -> Option<&str> {
    texts.is_valid(at).then(|| texts.as_string_view().value(at))
}

pub fn is_space(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0b'
}

fn needs_quotes(text: &str, brackets: &str) -> bool {
    text.is_empty()
        || text.contains(|it| is_space(it) || ",\"\\".contains(it) || brackets.contains(it))
}

fn as_item(text: &str) -> String {
    match needs_quotes(text, "{}") || text.eq_ignore_ascii_case("null") {
        true => format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\"")),
        false => text.into(),
    }
}

fn as_field(text: &str) -> String {
    match needs_quotes(text, "()") {
        true => format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\"\"")),
        false => text.into(),
    }
}
