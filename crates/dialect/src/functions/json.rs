//! Reading JSON that is kept as text. A part of a document comes out as it was written.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, ListBuilder, StringViewArray, StringViewBuilder};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_protocol::{Error, SqlState};
use serde_json::value::RawValue;

use super::text::{all_text, invalid, text_list, texts};
use super::{Function, Kernel, define};
use crate::error::raise;

pub const ALL: [&Function; 6] =
    [&EXTRACT, &EXTRACT_TEXT, &TYPE_OF, &ELEMENTS, &ELEMENTS_TEXT, &KEYS];

static EXTRACT: Function = LazyLock::new(|| {
    text_function("json_extract_path", |args, _| each_part(args, |it| Ok(Some(it.get().into()))))
});

static EXTRACT_TEXT: Function =
    LazyLock::new(|| text_function("json_extract_path_text", |args, _| each_part(args, as_text)));

static TYPE_OF: Function = LazyLock::new(|| {
    text_function("json_typeof", |args, _| each_part(args, |it| Ok(Some(kind(it).into()))))
});

static ELEMENTS: Function = LazyLock::new(|| {
    list_function("json_elements", |args, _| {
        each_list(args, |it| Ok(elements(it)?.iter().map(|it| Some(it.get().into())).collect()))
    })
});

static ELEMENTS_TEXT: Function = LazyLock::new(|| {
    list_function("json_elements_text", |args, _| {
        each_list(args, |it| elements(it)?.into_iter().map(as_text).collect())
    })
});

static KEYS: Function = LazyLock::new(|| {
    list_function("json_keys", |args, _| {
        each_list(args, |it| Ok(members(it)?.into_keys().map(Some).collect()))
    })
});

fn text_function(name: &'static str, kernel: Kernel) -> Arc<datafusion::logical_expr::ScalarUDF> {
    define(name, all_text, |_| Ok(DataType::Utf8View), kernel)
}

fn list_function(name: &'static str, kernel: Kernel) -> Arc<datafusion::logical_expr::ScalarUDF> {
    define(name, all_text, |_| Ok(text_list()), kernel)
}

fn each_part(
    args: &[ArrayRef],
    show: impl Fn(&RawValue) -> Result<Option<String>>,
) -> Result<ArrayRef> {
    let rows = (0..args[0].len()).map(|row| part(args, row)?.map_or(Ok(None), &show));
    Ok(Arc::new(rows.collect::<Result<StringViewArray>>()?))
}

fn each_list(
    args: &[ArrayRef],
    items: impl Fn(&RawValue) -> Result<Vec<Option<String>>>,
) -> Result<ArrayRef> {
    let mut lists = ListBuilder::new(StringViewBuilder::new());
    for row in 0..args[0].len() {
        lists.append_option(part(args, row)?.map(&items).transpose()?);
    }
    Ok(Arc::new(lists.finish()))
}

/// What the other arguments lead to in the first. A negative index counts from the end.
fn part(args: &[ArrayRef], row: usize) -> Result<Option<&RawValue>> {
    let mut texts = texts(args, row);
    let Some(document) = texts.next().flatten() else { return Ok(None) };
    let mut value: &RawValue = serde_json::from_str(document).map_err(malformed)?;
    for step in texts {
        let inner = match (step, kind(value)) {
            (Some(key), "object") => members(value)?.remove(key),
            (Some(index), "array") => {
                let elements = elements(value)?;
                let index = index.parse::<isize>().ok();
                let at = index
                    .and_then(|it| if it < 0 { elements.len() } else { 0 }.checked_add_signed(it));
                at.and_then(|at| elements.get(at).copied())
            }
            _ => None,
        };
        let Some(inner) = inner else { return Ok(None) };
        value = inner;
    }
    Ok(Some(value))
}

fn kind(value: &RawValue) -> &'static str {
    match value.get().bytes().next() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

fn as_text(value: &RawValue) -> Result<Option<String>> {
    match kind(value) {
        "string" | "null" => serde_json::from_str(value.get()).map_err(malformed),
        _ => Ok(Some(value.get().into())),
    }
}

fn elements(value: &RawValue) -> Result<Vec<&RawValue>> {
    serde_json::from_str(value.get()).map_err(|_| invalid("the JSON value is not an array"))
}

fn members(value: &RawValue) -> Result<BTreeMap<String, &RawValue>> {
    serde_json::from_str(value.get()).map_err(|_| invalid("the JSON value is not an object"))
}

fn malformed(error: serde_json::Error) -> datafusion::common::DataFusionError {
    let message = "invalid input syntax for type json";
    raise(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message).with_detail(error.to_string()))
}
