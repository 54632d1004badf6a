//! Tests of `jsonb` (`@>`, `?`, `?|` and `?&`), and the paths of `json_extract`.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, ListBuilder, StringViewBuilder};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_protocol::Error;
use serde_json::value::RawValue;

use super::binary::order_key;
use super::{
    Json, as_text, each_document, elements, json_texts, kind, members, only_document, parse,
    text_function,
};
use crate::error::raise;
use crate::functions::arguments::{Row, TEXT, strictly, taking};
use crate::functions::conversion::cast;
use crate::functions::text::text_list;
use crate::functions::{Function, define};

pub const ALL: [&Function; 5] = [&JSON_CONTAINS, &HAS_ANY, &HAS_ALL, &STEPS, &SCALAR_TEXT];

/// `@>`.
pub static JSON_CONTAINS: Function = LazyLock::new(|| {
    let accepts = |_: &[DataType]| Some(vec![Json::Binary.data_type(); 2]);
    define("__json_contains", accepts, boolean, |args, _| {
        test(&args[0], json_texts(&args[1])?, |whole, row| {
            let part = parse(row.text(1))?;
            match (kind(whole), is_scalar(part)) {
                // Only at the top does an array contain a bare element.
                ("array", true) => any_contains(&elements(whole)?, part),
                _ => contains(whole, part),
            }
        })
    })
});

/// `?|`, and `?` with a list of one key.
static HAS_ANY: Function =
    LazyLock::new(|| define("__json_has_any", with_keys, boolean, |args, _| has_keys(args, false)));

/// `?&`.
static HAS_ALL: Function =
    LazyLock::new(|| define("__json_has_all", with_keys, boolean, |args, _| has_keys(args, true)));

/// The steps of a path such as `$.items[0]."unit price"`, for `#>`.
static STEPS: Function = LazyLock::new(|| {
    define(
        "__json_steps",
        |types| taking(types, &[TEXT], 1),
        |_| Ok(text_list()),
        |args, to| {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            for path in args[0].as_string_view() {
                let own =
                    path.map(|it| steps(it).ok_or_else(|| unsupported_path(it))).transpose()?;
                lists.append_option(own.map(|steps| steps.into_iter().map(Some)));
            }
            cast(&(Arc::new(lists.finish()) as ArrayRef), to)
        },
    )
});

/// The text of a scalar, and NULL for an array or an object.
static SCALAR_TEXT: Function = LazyLock::new(|| {
    text_function("__json_scalar_text", only_document, |args, _| {
        each_document(args, |it, _| Ok(as_text(it)?.filter(|_| is_scalar(it))))
    })
});

fn boolean(_: &[DataType]) -> Result<DataType> {
    Ok(DataType::Boolean)
}

fn with_keys(types: &[DataType]) -> Option<Vec<DataType>> {
    let [document, DataType::List(_) | DataType::Null] = types else { return None };
    Some([only_document(std::slice::from_ref(document))?, vec![text_list()]].concat())
}

fn test(
    documents: &ArrayRef,
    other: ArrayRef,
    passes: impl Fn(&RawValue, Row) -> Result<bool>,
) -> Result<ArrayRef> {
    let args = [json_texts(documents)?, other];
    strictly::<BooleanArray, _>(&args, |row| passes(parse(row.text(0))?, row).map(Some))
}

fn is_scalar(value: &RawValue) -> bool {
    !matches!(kind(value), "array" | "object")
}

#[recursive::recursive]
fn contains(whole: &RawValue, part: &RawValue) -> Result<bool> {
    match (kind(whole), kind(part)) {
        ("object", "object") => {
            let own = members(whole)?;
            members(part)?.into_iter().try_fold(true, |all, (key, wanted)| {
                let found = own.iter().find(|it| it.0 == key).map(|it| it.1);
                Ok(all && any_contains(found.as_slice(), wanted)?)
            })
        }
        ("array", "array") => {
            let own = elements(whole)?;
            elements(part)?.into_iter().try_fold(true, |all, it| Ok(all && any_contains(&own, it)?))
        }
        (one, other) => Ok(one == other && order_key(whole)? == order_key(part)?),
    }
}

fn any_contains(wholes: &[&RawValue], part: &RawValue) -> Result<bool> {
    wholes.iter().try_fold(false, |any, whole| Ok(any || contains(whole, part)?))
}

/// A key is that of a member, or a string in an array, or the whole string. A NULL among those asked for is skipped.
fn has_keys(args: &[ArrayRef], needs_all: bool) -> Result<ArrayRef> {
    test(&args[0], args[1].clone(), |document, row| {
        let strings = |values: Vec<&RawValue>| -> Result<Vec<_>> {
            values.into_iter().filter(|it| kind(it) == "string").map(as_text).collect()
        };
        let own = match kind(document) {
            "object" => members(document)?.into_iter().map(|it| Some(it.0)).collect(),
            "array" => strings(elements(document)?)?,
            _ => strings(vec![document])?,
        };
        let wanted = args[1].as_list::<i32>().value(row.at);
        let mut wanted = wanted.as_string_view().iter().flatten();
        let has = |key: &str| own.iter().flatten().any(|it| it == key);
        Ok(if needs_all { wanted.all(has) } else { wanted.any(has) })
    })
}

/// `None` for a path with wildcards, filters or escapes.
fn steps(path: &str) -> Option<Vec<&str>> {
    let (mut rest, mut steps) =
        (path.strip_prefix('$').filter(|it| !it.contains('\\'))?, Vec::new());
    while !rest.is_empty() {
        let between = |open: &str, close: &str| rest.strip_prefix(open)?.split_once(close);
        let position = || between("[", "]").filter(|it| it.0.parse::<i32>().is_ok());
        let word = || {
            let after = rest.strip_prefix('.')?;
            let length = after.find(|it: char| !it.is_alphanumeric() && it != '_');
            Some(after.split_at(length.unwrap_or(after.len()))).filter(|it| !it.0.is_empty())
        };
        let quoted = between(".\"", "\"").or(between("[\"", "\"]")).or(between("['", "']"));
        let (step, later) = quoted.or_else(position).or_else(word)?;
        steps.push(step);
        rest = later;
    }
    Some(steps)
}

fn unsupported_path(path: &str) -> datafusion::common::DataFusionError {
    let hint = "A path has only members and positions, as in '$.items[0].sku'.";
    raise(Error::unsupported(format!("the JSON path \"{path}\"")).with_hint(hint))
}
